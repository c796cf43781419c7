"""The fleet's certificate authority and the certificates that it issues."""

import datetime
from dataclasses import dataclass
from typing import Self

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from hubfleet.transport.tls_identity import format_common_name

# Valid at any clock reading: a box may boot at 1970. RFC 5280 reserves this end date for "no expiry".
_NOT_BEFORE = datetime.datetime(1950, 1, 1, tzinfo=datetime.UTC)
_NOT_AFTER = datetime.datetime(9999, 12, 31, 23, 59, 59, tzinfo=datetime.UTC)


@dataclass(frozen=True)
class Credentials:
    """A certificate and its private key. journal/transport.md compares the key types."""

    certificate: x509.Certificate
    key: ec.EllipticCurvePrivateKey

    def encode_certificate(self) -> bytes:
        return self.certificate.public_bytes(serialization.Encoding.PEM)

    def encode_key(self) -> bytes:
        return self.key.private_bytes(
            serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
        )


class CertificateAuthority(Credentials):
    @classmethod
    def create(cls, fleet_id: bytes) -> Self:
        key = ec.generate_private_key(ec.SECP256R1())
        name = _make_name(f"hubfleet {fleet_id.hex()}")
        return cls(_start_certificate(name, name, key, is_authority=True).sign(key, hashes.SHA256()), key)

    def issue_credentials(self, peer_id: int) -> Credentials:
        key = ec.generate_private_key(ec.SECP256R1())
        subject = _make_name(format_common_name(peer_id))
        purposes = x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH])
        builder = _start_certificate(subject, self.certificate.subject, key, is_authority=False)
        return Credentials(
            builder.add_extension(purposes, critical=False).sign(self.key, hashes.SHA256()), key
        )


def _make_name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _start_certificate(
    subject: x509.Name, issuer: x509.Name, key: ec.EllipticCurvePrivateKey, is_authority: bool
) -> x509.CertificateBuilder:
    constraints = x509.BasicConstraints(ca=is_authority, path_length=0 if is_authority else None)
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(issuer)
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(_NOT_BEFORE)
        .not_valid_after(_NOT_AFTER)
        .add_extension(constraints, critical=True)
    )
