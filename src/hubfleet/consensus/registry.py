"""Which peers have started, and with which store (rule S10). No I/O.

A store gives no promise or vote until a quorum has durably registered it. Any later quorum can therefore tell a
directory that never started from a re-imaged one, and the current store of a peer from an earlier one.
A store then saves its activation, which exposes any copy from before that. journal/founding.md has the argument.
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
    """Grows only, a candidate into a started peer, so merging is safe in any order."""

    started: bytes = b""
    """Bitmap of the peers that may have promised or voted."""
    incarnations: dict[PeerId, Incarnation] = {}
    """The highest known incarnation of each peer for which it is not 0."""
    activated: bytes = b""
    """Bitmap of the peers whose store of incarnation 0 is activated. It supersedes their inactive stores."""
    candidates: bytes = b""
    """Bitmap of the peers whose unused store a quorum has heard, and which may therefore have claimed it."""

    @classmethod
    def from_incarnations(cls, incarnations: dict[int, int]) -> Self:
        return cls(encode_bitmap(make_bitmap(incarnations)), incarnations)

    @property
    def bitmap(self) -> int:
        return decode_bitmap(self.started)

    @property
    def activated_bitmap(self) -> int:
        return decode_bitmap(self.activated)

    @property
    def candidate_bitmap(self) -> int:
        return decode_bitmap(self.candidates)

    def get_incarnation(self, peer_id: int) -> int:
        return self.incarnations.get(peer_id, 0)

    def add_started(self, bitmap: int) -> Self:
        return self.merge(Registry(encode_bitmap(bitmap)))

    def add_store(self, peer_id: int, incarnation: int, is_activated: bool) -> Self:
        """Return the registry with the entry of a claimed store. An inactive one of incarnation 0 adds none."""
        if incarnation:
            return self.merge(Registry.from_incarnations({peer_id: incarnation}))
        bitmap = encode_bitmap(is_activated << peer_id)
        return self.merge(Registry(bitmap, activated=bitmap))

    def merge(self, other: "Registry") -> Self:
        newer = self.select_newer(other)
        incarnations = self.incarnations | newer if newer else self.incarnations
        started = self.bitmap | other.bitmap
        return type(self)(
            encode_bitmap(started),
            incarnations,
            encode_bitmap(self.activated_bitmap | other.activated_bitmap),
            encode_bitmap((self.candidate_bitmap | other.candidate_bitmap) & ~started),
        )

    def select_newer(self, other: "Registry") -> dict[int, int]:
        """Return the incarnations in other that exceed those in this registry."""
        return {key: value for key, value in other.incarnations.items() if value > self.get_incarnation(key)}

    def select_superseded(self, other: "Registry") -> int:
        """Return the bitmap of the peers for which other has a later incarnation or a new activation."""
        return make_bitmap(self.select_newer(other)) | other.activated_bitmap & ~self.activated_bitmap

    def includes(self, other: "Registry", ledger: Ledger) -> bool:
        """Return whether other has no entry that both this registry and the record of ledger lack."""
        unknown = other.bitmap | other.candidate_bitmap & ~self.candidate_bitmap
        return not (unknown & ~self.bitmap & ~get_listed_peers(ledger) or self.select_superseded(other))

    def has_sibling(self, peer_id: int, incarnation: int) -> bool:
        """Return whether another store of peer_id has drawn its incarnation from the same predecessor."""
        known = self.get_incarnation(peer_id)
        return known != incarnation and known >> _RANDOM_BIT_COUNT == incarnation >> _RANDOM_BIT_COUNT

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
