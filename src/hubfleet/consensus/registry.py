"""Which peers have started, and with which store (rule S10). No I/O.

A store gives no promise or vote until a quorum has durably registered it. Any later quorum can therefore tell a
directory that never started from a re-imaged one, and the current store of a peer from an earlier one.
journal/founding.md has the argument.
"""

import random
from typing import Annotated, Self, TypeAlias

import msgspec

from hubfleet.ledger.bitmap import decode_bitmap, encode_bitmap, make_bitmap
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.roster import PeerId

_RANDOM_BIT_COUNT = 32

Incarnation: TypeAlias = Annotated[int, msgspec.Meta(ge=0, le=2**62)]
"""Identifies one store of a peer: 0 for the provisioned one, and higher after each wipe, restore or move."""


class Registry(msgspec.Struct, frozen=True, array_like=True):
    """Grows only, so merging is safe in any order. An entry is true even if no quorum has it yet."""

    started: bytes = b""
    """Bitmap of the peers that may have promised or voted."""
    incarnations: dict[PeerId, Incarnation] = {}
    """The highest known incarnation of each peer for which it is not 0."""

    @classmethod
    def from_incarnations(cls, incarnations: dict[int, int]) -> Self:
        return cls(encode_bitmap(make_bitmap(incarnations)), incarnations)

    @property
    def bitmap(self) -> int:
        return decode_bitmap(self.started)

    def get_incarnation(self, peer_id: int) -> int:
        return self.incarnations.get(peer_id, 0)

    def add_started(self, bitmap: int) -> Self:
        return type(self)(encode_bitmap(self.bitmap | bitmap), self.incarnations)

    def merge(self, other: "Registry") -> Self:
        newer = self.select_newer(other)
        incarnations = self.incarnations | newer if newer else self.incarnations
        return type(self)(encode_bitmap(self.bitmap | other.bitmap), incarnations)

    def select_newer(self, other: "Registry") -> dict[int, int]:
        """Return the incarnations in other that exceed those in this registry."""
        return {key: value for key, value in other.incarnations.items() if value > self.get_incarnation(key)}

    def includes(self, other: "Registry", ledger: Ledger) -> bool:
        """Return whether other has no entry that both this registry and the record of ledger lack."""
        return not other.bitmap & ~self.bitmap & ~get_listed_peers(ledger) and not self.select_newer(other)

    def draw_incarnation(self, peer_id: int, rng: random.Random) -> int:
        """Return a higher incarnation for peer_id. Its random bits order two copies that draw concurrently."""
        number = (self.get_incarnation(peer_id) >> _RANDOM_BIT_COUNT) + 1
        return number << _RANDOM_BIT_COUNT | rng.getrandbits(_RANDOM_BIT_COUNT)


def get_listed_peers(ledger: Ledger) -> int:
    """Return the peers that the latest record lists as started. A quorum has stored it, which registers them."""
    return decode_bitmap(ledger.record.body.started)


def is_unfounded(ledger: Ledger, started: int, highest_round: int) -> bool:
    """Return whether no peer is known to have started. highest_round is the highest with a vote or a commit."""
    return not (started or highest_round or ledger.round)


def get_sponsors(ledger: Ledger, highest_round: int) -> int:
    """Return the survivors of a recovery if they are no quorum and no vote has followed it, or else 0.

    Until that vote, one of them is in each quorum that registers a peer, so together they know every new peer
    that has started.
    """
    roster = ledger.roster
    if roster.timeline is None or max(ledger.round, highest_round) != roster.timeline.first_round:
        return 0
    survivors = roster.bitmap & (1 << roster.epochs[-2].id_count) - 1
    return 0 if roster.is_quorum(survivors) else survivors
