"""The signature interface of a peer. Certificates implement it in production, keyed hashes in simulation."""

from typing import Annotated, NamedTuple, Protocol

import msgspec

SIGNATURE_BYTES = 64
MAX_CERTIFICATE_BYTES = 1024


class Identity(NamedTuple):
    """The holder's identity in a certificate."""

    peer_id: int
    key_generation: int
    """Higher in each later certificate of the peer. The roster names the lowest one that it accepts."""
    is_provisional: bool = False
    """The certificate was issued before the change that enrols it, so another change may have taken peer_id."""


def is_generation_accepted(key_generation: int, is_provisional: bool, roster_generation: int) -> bool:
    """A renewed certificate is valid before its change commits, since only the member itself has the key."""
    return key_generation == roster_generation if is_provisional else key_generation >= roster_generation


class Signature(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A member's signature, with the certificate that verifies it."""

    certificate: Annotated[bytes, msgspec.Meta(max_length=MAX_CERTIFICATE_BYTES)]
    value: Annotated[bytes, msgspec.Meta(max_length=SIGNATURE_BYTES)]


class Keyring(Protocol):
    """purpose names the kind of data, so that a signature of one kind is never valid for another."""

    def sign(self, purpose: str, data: bytes) -> Signature:
        """Sign with this peer's key."""

    def find_signer(self, purpose: str, data: bytes, signature: Signature) -> Identity | None:
        """Return who signed data, or None if the signature is invalid or of another fleet.

        The caller checks the result against the roster.
        """

    def verify_admin(self, purpose: str, data: bytes, signature: bytes) -> bool:
        """Return whether this fleet's admin key signed data."""

    def verify_key(self, public_key: bytes, purpose: str, data: bytes, signature: bytes) -> bool:
        """Return whether the signing key with public_key signed data. Raises ValueError for an invalid key."""


def encode_signed_data(purpose: str, data: bytes) -> bytes:
    """The prefix separates these bytes from a certificate or a TLS handshake, which the same keys sign."""
    return b"hubfleet\0" + purpose.encode() + b"\0" + data
