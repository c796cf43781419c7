"""A revocable key that signs only pins and config, so that no automated job needs the admin key."""

from pathlib import Path

from cryptography.hazmat.primitives import serialization

from hubfleet.provisioning.files import SECRET_MODE, sync_path, write_file
from hubfleet.transport.credentials import encode_key, generate_key, read_key, sign_data


class SigningKey:
    def __init__(self, path: Path) -> None:
        """Raises ConfigurationError."""
        self._key = read_key(path)
        self.public_key = self._key.public_key().public_bytes(
            serialization.Encoding.X962, serialization.PublicFormat.CompressedPoint
        )

    @classmethod
    def create(cls, path: Path) -> "SigningKey":
        """Raises OSError, also if path exists."""
        write_file(path, encode_key(generate_key()), SECRET_MODE)
        sync_path(path)
        return cls(path)

    def sign(self, purpose: str, data: bytes) -> bytes:
        return sign_data(self._key, purpose, data)
