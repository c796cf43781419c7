"""The proof of a committed upgrade, and the greeting that carries it between releases. No I/O.

    greeting    = release [proof]
    proof       = order round:u64 witness_signature:64 witness_certificate
    order       = release recovery_generation:u64 admin_signature:64
    release     = major:u16 minor:u16 patch:u16

Integers are little-endian. A signature covers the fields before it. No release may change this format or the purposes.
"""

import re
import struct
from collections.abc import Callable
from typing import NamedTuple, Self

from hubfleet.transport.keyring import SIGNATURE_BYTES, Identity, Keyring, Signature

ORDER_PURPOSE, WITNESS_PURPOSE = "upgrade-order", "upgrade-commit"
_RELEASE = struct.Struct("<3H")
_ORDER_FIELDS = struct.Struct("<3HQ")
_ORDER_SIZE = _ORDER_FIELDS.size + SIGNATURE_BYTES
_COMMIT_SIZE = _ORDER_SIZE + 8
_RELEASE_PATTERN = re.compile(r"\.".join(["(0|[1-9][0-9]{0,3})"] * 3))


class Release(NamedTuple):
    major: int
    minor: int
    patch: int

    @classmethod
    def parse(cls, text: str) -> Self | None:
        """Return None unless text is MAJOR.MINOR.PATCH."""
        match = _RELEASE_PATTERN.fullmatch(text)
        return cls(*map(int, match.groups())) if match else None

    def __str__(self) -> str:
        return ".".join(map(str, self))


class Proof(NamedTuple):
    """A witness, any peer, states that its own ledger has the admin's order, or its decision, in round."""

    data: bytes

    @classmethod
    def sign(cls, order: bytes, round_number: int, keyring: Keyring) -> Self:
        signature = keyring.sign(WITNESS_PURPOSE, commit := order + round_number.to_bytes(8, "little"))
        return cls(commit + signature.value + signature.certificate)

    @property
    def release(self) -> Release:
        return decode_release(self.data)

    @property
    def order(self) -> bytes:
        return self.data[:_ORDER_SIZE]

    @property
    def recovery_generation(self) -> int:
        """Epoch.generation of the ledger for which the order was signed."""
        return int.from_bytes(self.data[_RELEASE.size : _ORDER_FIELDS.size], "little")

    @property
    def round(self) -> int:
        return int.from_bytes(self.data[_ORDER_SIZE:_COMMIT_SIZE], "little")

    def find_witness(self, keyring: Keyring) -> Identity | None:
        """Return None unless both signatures are valid. The caller checks the result against the roster."""
        data, size, end = self.data, _ORDER_FIELDS.size, _COMMIT_SIZE + SIGNATURE_BYTES
        if len(data) <= end or not keyring.verify_admin(ORDER_PURPOSE, data[:size], data[size:_ORDER_SIZE]):
            return None
        signature = Signature(data[end:], data[_COMMIT_SIZE:end])
        return keyring.find_signer(WITNESS_PURPOSE, data[:_COMMIT_SIZE], signature)


def encode_decision(release: Release) -> bytes:
    """Return the value for Change.upgrade that precedes the order. It switches no peer, and no proof can hold it."""
    return _RELEASE.pack(*release)


def is_order(data: bytes) -> bool:
    return len(data) == _ORDER_SIZE


def sign_order(release: Release, recovery_generation: int, sign: Callable[[str, bytes], bytes]) -> bytes:
    """Return the value for Change.upgrade. Call it only once the decision has committed.

    Any certificate of the fleet can witness an order, and a peer cannot know of every removal.
    """
    fields = _ORDER_FIELDS.pack(*release, recovery_generation)
    return fields + sign(ORDER_PURPOSE, fields)


def decode_release(data: bytes) -> Release:
    """Return the release of a greeting, a decision, an order or a proof, or 0.0.0 if data is empty."""
    return Release(*_RELEASE.unpack_from(data.ljust(_RELEASE.size, b"\0")))


def encode_greeting(running: Release, proof: Proof) -> bytes:
    return _RELEASE.pack(*running) + proof.data


def decode_greeting(data: bytes) -> tuple[Release, Proof]:
    return decode_release(data), Proof(data[_RELEASE.size :])
