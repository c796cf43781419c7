"""Stands in for certificates: a signature is a hash of the signer and the data, so a run stays deterministic."""

import struct

from blake3 import blake3

from hubfleet.transport.keyring import SIGNATURE_BYTES, Identity, Signature, encode_signed_data

_CERTIFICATE = struct.Struct("<IQ")


def _compute_signature(signer: bytes, purpose: str, data: bytes) -> bytes:
    return blake3(signer + encode_signed_data(purpose, data)).digest(SIGNATURE_BYTES)


def sign_as_admin(purpose: str, data: bytes) -> bytes:
    return _compute_signature(b"admin", purpose, data)


def sign_with_key(public_key: bytes, purpose: str, data: bytes) -> bytes:
    return _compute_signature(b"key " + public_key, purpose, data)


class SimulatedKeyring:
    """Implements hubfleet.transport.keyring.Keyring."""

    def __init__(self, peer_id: int, key_generation: int = 0) -> None:
        self.key_generation = key_generation
        self._peer_id = peer_id

    def sign(self, purpose: str, data: bytes) -> Signature:
        certificate = _CERTIFICATE.pack(self._peer_id, self.key_generation)
        return Signature(certificate, _compute_signature(certificate, purpose, data))

    def find_signer(self, purpose: str, data: bytes, signature: Signature) -> Identity | None:
        if signature.value != _compute_signature(signature.certificate, purpose, data):
            return None
        return Identity(*_CERTIFICATE.unpack(signature.certificate))

    def verify_admin(self, purpose: str, data: bytes, signature: bytes) -> bool:
        return signature == sign_as_admin(purpose, data)

    def verify_key(self, public_key: bytes, purpose: str, data: bytes, signature: bytes) -> bool:
        return bool(public_key) and signature == sign_with_key(public_key, purpose, data)
