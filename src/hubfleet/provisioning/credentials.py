"""The fleet's certificate authority and the certificates that it issues."""

import datetime
import time
from typing import Self

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from hubfleet.transport.credentials import Credentials, generate_key
from hubfleet.transport.tls_identity import PROVISIONAL_UNIT, format_common_name

# Valid at any clock reading: a box may boot at 1970. RFC 5280 reserves this end date for "no expiry".
_NOT_BEFORE = datetime.datetime(1950, 1, 1, tzinfo=datetime.UTC)
_NOT_AFTER = datetime.datetime(9999, 12, 31, 23, 59, 59, tzinfo=datetime.UTC)


def choose_key_generation(previous_generation: int = 0) -> int:
    """Return the Unix time in milliseconds, or more if that does not exceed previous_generation.

    So a certificate from a command that failed is superseded by the one from the retry, and shows its age.
    """
    return max(time.time_ns() // 10**6, previous_generation + 1)


class CertificateAuthority(Credentials):
    @classmethod
    def create(cls, fleet_id: bytes) -> Self:
        key = generate_key()
        name = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, f"hubfleet {fleet_id.hex()}")])
        builder = _start_certificate(name, name, key.public_key(), is_authority=True)
        return cls(builder.sign(key, hashes.SHA256()), key)

    def issue_credentials(
        self, peer_id: int, key_generation: int = 0, is_provisional: bool = False
    ) -> Credentials:
        key = generate_key()
        return Credentials(
            self.issue_certificate(peer_id, key_generation, key.public_key(), is_provisional), key
        )

    def issue_certificate(
        self,
        peer_id: int,
        key_generation: int,
        public_key: ec.EllipticCurvePublicKey,
        is_provisional: bool = False,
    ) -> x509.Certificate:
        unit = x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, PROVISIONAL_UNIT)
        subject = x509.Name(
            [
                x509.NameAttribute(NameOID.COMMON_NAME, format_common_name(peer_id)),
                x509.NameAttribute(NameOID.GENERATION_QUALIFIER, str(key_generation)),
                *([unit] if is_provisional else []),
            ]
        )
        purposes = x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH])
        builder = _start_certificate(subject, self.certificate.subject, public_key, is_authority=False)
        return builder.add_extension(purposes, critical=False).sign(self.key, hashes.SHA256())


def _start_certificate(
    subject: x509.Name, issuer: x509.Name, public_key: ec.EllipticCurvePublicKey, is_authority: bool
) -> x509.CertificateBuilder:
    constraints = x509.BasicConstraints(ca=is_authority, path_length=0 if is_authority else None)
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(issuer)
        .public_key(public_key)
        .serial_number(x509.random_serial_number())
        .not_valid_before(_NOT_BEFORE)
        .not_valid_after(_NOT_AFTER)
        .add_extension(constraints, critical=True)
    )
