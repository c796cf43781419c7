"""A peer's certificate and key, and the signatures that are made and checked with them."""

import functools
from dataclasses import dataclass
from pathlib import Path
from typing import Self

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.utils import decode_dss_signature, encode_dss_signature
from cryptography.x509.oid import NameOID

from hubfleet.errors import ConfigurationError
from hubfleet.transport.keyring import SIGNATURE_BYTES, Identity, Signature, encode_signed_data
from hubfleet.transport.tls_identity import parse_identity

MAX_PEM_BYTES = 2**20
_ECDSA = ec.ECDSA(hashes.SHA256())
_SCALAR_BYTES = SIGNATURE_BYTES // 2
_CERTIFICATE_CACHE_SIZE = 256
"""Fits one site or a small fleet. In a large fleet, a peer coordinates too rarely to benefit from more entries."""


@dataclass(frozen=True)
class Credentials:
    """A certificate and its private key. journal/transport.md compares the key types."""

    certificate: x509.Certificate
    key: ec.EllipticCurvePrivateKey

    @classmethod
    def read(cls, certificate_path: Path, key_path: Path) -> Self:
        credentials = cls(read_certificate(certificate_path), read_key(key_path))
        if credentials.key.public_key() != credentials.certificate.public_key():
            raise ConfigurationError(f"{key_path} is not the key of the certificate {certificate_path}")
        return credentials

    def encode_certificate(self) -> bytes:
        return self.certificate.public_bytes(serialization.Encoding.PEM)

    def encode_key(self) -> bytes:
        return encode_key(self.key)

    def sign(self, purpose: str, data: bytes) -> bytes:
        return sign_data(self.key, purpose, data)


class CertificateKeyring:
    """Implements keyring.Keyring. The admin key is the key of the fleet's CA."""

    def __init__(self, authority: x509.Certificate, credentials: Credentials) -> None:
        self.authority = authority
        self.credentials = credentials
        self.verify_certificate = functools.lru_cache(_CERTIFICATE_CACHE_SIZE)(self._verify_certificate)

    def sign(self, purpose: str, data: bytes) -> Signature:
        certificate = self.credentials.certificate.public_bytes(serialization.Encoding.DER)
        return Signature(certificate, self.credentials.sign(purpose, data))

    def find_signer(self, purpose: str, data: bytes, signature: Signature) -> Identity | None:
        holder = self.verify_certificate(signature.certificate)
        return holder[0] if holder and _verify_signature(holder[1], purpose, data, signature.value) else None

    def verify_admin(self, purpose: str, data: bytes, signature: bytes) -> bool:
        return _verify_signature(self.authority.public_key(), purpose, data, signature)

    def verify_key(self, public_key: bytes, purpose: str, data: bytes, signature: bytes) -> bool:
        key = ec.EllipticCurvePublicKey.from_encoded_point(ec.SECP256R1(), public_key)
        return _verify_signature(key, purpose, data, signature)

    def _verify_certificate(self, der: bytes) -> tuple[Identity, object] | None:
        """Return the holder and the public key, or None unless the CA issued der to a peer."""
        try:
            certificate = x509.load_der_x509_certificate(der)
            certificate.verify_directly_issued_by(self.authority)
            return get_identity(certificate), certificate.public_key()
        except (ValueError, TypeError, InvalidSignature, UnsupportedAlgorithm, x509.InvalidVersion):
            return None


def encode_key(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def sign_data(key: ec.EllipticCurvePrivateKey, purpose: str, data: bytes) -> bytes:
    scalars = decode_dss_signature(key.sign(encode_signed_data(purpose, data), _ECDSA))
    return b"".join(scalar.to_bytes(_SCALAR_BYTES) for scalar in scalars)


def _verify_signature(public_key: object, purpose: str, data: bytes, signature: bytes) -> bool:
    if not isinstance(public_key, ec.EllipticCurvePublicKey) or len(signature) != SIGNATURE_BYTES:
        return False
    scalars = int.from_bytes(signature[:_SCALAR_BYTES]), int.from_bytes(signature[_SCALAR_BYTES:])
    try:
        public_key.verify(encode_dss_signature(*scalars), encode_signed_data(purpose, data), _ECDSA)
    except InvalidSignature:
        return False
    return True


def get_identity(certificate: x509.Certificate) -> Identity:
    """Raises ValueError if certificate is not a peer's."""
    values = {attribute.oid: str(attribute.value) for attribute in certificate.subject}
    return parse_identity(
        values.get(NameOID.COMMON_NAME, ""),
        values.get(NameOID.GENERATION_QUALIFIER),
        values.get(NameOID.ORGANIZATIONAL_UNIT_NAME),
    )


def generate_key() -> ec.EllipticCurvePrivateKey:
    return ec.generate_private_key(ec.SECP256R1())


def read_certificate(path: Path) -> x509.Certificate:
    try:
        return x509.load_pem_x509_certificate(_read_file(path))
    except ValueError:
        raise ConfigurationError(f"{path} is not a PEM certificate") from None


def read_key(path: Path) -> ec.EllipticCurvePrivateKey:
    try:
        key = serialization.load_pem_private_key(_read_file(path), password=None)
    except (ValueError, TypeError, UnsupportedAlgorithm):
        key = None  # The library's message may quote the file.
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise ConfigurationError(f"{path} is not an unencrypted elliptic-curve key in PEM format")
    return key


def _read_file(path: Path) -> bytes:
    try:
        with path.open("rb") as file:
            data = file.read(MAX_PEM_BYTES + 1)
    except OSError as error:
        raise ConfigurationError(f"cannot read {path}: {error.strerror}") from error
    if len(data) > MAX_PEM_BYTES:
        raise ConfigurationError(f"{path} has over {MAX_PEM_BYTES} bytes, so it is no key or certificate")
    return data
