"""Which peers have started, and with which store (rule S10). No I/O.

A store gives no promise or vote until a quorum has durably registered it. Any later quorum can therefore tell a
directory that never started from a re-imaged one, and the current store of a peer from an earlier one.
A store then saves its activation, which exposes any copy from before that. Of the stores of incarnation 0, at most
one is activated. journal/founding.md and journal/swapped-stores.md have the argument.
"""

import random
from typing import Annotated, Self, TypeAlias

import msgspec

from hubfleet.ledger.bitmap import decode_bitmap, encode_bitmap, has_bit, make_bitmap
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.roster import PeerId

_RANDOM_BIT_COUNT = 32

Incarnation: TypeAlias = Annotated[int, msgspec.Meta(ge=0, le=2**62)]
"""Identifies one store of a peer: 0 for the provisioned one, and higher after each wipe or copy."""

ClaimId: TypeAlias = Annotated[int, msgspec.Meta(ge=0, lt=2**_RANDOM_BIT_COUNT)]
"""A random number that distinguishes the stores of incarnation 0 until one of them is activated."""
CONFLICTING_CLAIM_ID = 0
"""The merge of two different claim ids. No store has it."""


def get_incarnation_round(incarnation: int) -> int:
    """Return a round that no earlier store of the peer had exceeded, or -1 for the provisioned store."""
    return (incarnation >> _RANDOM_BIT_COUNT) - 1


def derive_claim_id(nonce: int) -> int:
    return 1 + nonce % ((1 << _RANDOM_BIT_COUNT) - 1)


class Registry(msgspec.Struct, frozen=True, array_like=True):
    """Grows only, a claim id into an activation, so merges commute."""

    started: bytes = b""
    """Bitmap of the peers that may have promised or voted."""
    incarnations: dict[PeerId, Incarnation] = {}
    """The highest known incarnation of each peer for which it is not 0."""
    activated: bytes = b""
    """Bitmap of the peers whose store of incarnation 0 is activated. It supersedes their inactive stores."""
    reserved: bytes = b""
    """Unused. It keeps the indexes of the following fields in store version 4."""
    claim_ids: dict[PeerId, ClaimId] = {}
    """Only of the peers with neither an activation nor an incarnation, so it is empty in a running fleet."""

    @classmethod
    def from_incarnations(cls, incarnations: dict[int, int]) -> Self:
        return cls(encode_bitmap(make_bitmap(incarnations)), incarnations)

    @property
    def bitmap(self) -> int:
        return decode_bitmap(self.started)

    @property
    def activated_bitmap(self) -> int:
        return decode_bitmap(self.activated)

    def get_incarnation(self, peer_id: int) -> int:
        return self.incarnations.get(peer_id, 0)

    def add_started(self, bitmap: int) -> Self:
        return self.merge(Registry(encode_bitmap(bitmap)))

    def add_store(self, peer_id: int, incarnation: int, is_activated: bool, claim_id: int | None) -> Self:
        """Return the registry with the entry of a claimed store."""
        if incarnation:
            return self.merge(Registry.from_incarnations({peer_id: incarnation}))
        if claim_id is not None:
            return self.merge(Registry(claim_ids={peer_id: claim_id}))
        bitmap = encode_bitmap(is_activated << peer_id)
        return self.merge(Registry(bitmap, activated=bitmap))

    def merge(self, other: "Registry") -> Self:
        newer = self.select_newer(other)
        incarnations = self.incarnations | newer if newer else self.incarnations
        activated = self.activated_bitmap | other.activated_bitmap
        claim_ids = self.claim_ids | self.select_new_claim_ids(other)
        return type(self)(
            encode_bitmap(self.bitmap | other.bitmap),
            incarnations,
            encode_bitmap(activated),
            b"",
            {
                key: value
                for key, value in claim_ids.items()
                if key not in incarnations and not has_bit(activated, key)
            },
        )

    def remove_unstarted_claim_ids(self) -> Self:
        """A claim id spreads only with its bit in started, or it would fence a founder that is re-imaged before."""
        started = self.bitmap
        claim_ids = {key: value for key, value in self.claim_ids.items() if has_bit(started, key)}
        return msgspec.structs.replace(self, claim_ids=claim_ids)

    def select_new_claim_ids(self, other: "Registry") -> dict[int, int]:
        """Return the entries of claim_ids that the claim ids in other add or change."""
        if other.claim_ids.items() <= self.claim_ids.items():
            return {}
        activated = self.activated_bitmap
        return {
            key: CONFLICTING_CLAIM_ID if key in self.claim_ids else value
            for key, value in other.claim_ids.items()
            if self.claim_ids.get(key) not in (value, CONFLICTING_CLAIM_ID)
            and key not in self.incarnations
            and not has_bit(activated, key)
        }

    def select_newer(self, other: "Registry") -> dict[int, int]:
        """Return the incarnations in other that exceed those in this registry."""
        return {key: value for key, value in other.incarnations.items() if value > self.get_incarnation(key)}

    def select_superseded(self, other: "Registry") -> int:
        """Return the bitmap of the peers for which other has a new incarnation, claim id or activation."""
        entries = self.select_newer(other) | self.select_new_claim_ids(other)
        return make_bitmap(entries) | other.activated_bitmap & ~self.activated_bitmap

    def includes(self, other: "Registry", ledger: Ledger) -> bool:
        """Return whether other has no entry that both this registry and the record of ledger lack."""
        return not (other.bitmap & ~self.bitmap & ~get_listed_peers(ledger) or self.select_superseded(other))

    def has_other_claim(self, peer_id: int, claim_id: int) -> bool:
        """Return whether peer_id has a store of incarnation 0 besides the inactive one with claim_id."""
        return has_bit(self.activated_bitmap, peer_id) or self.claim_ids.get(peer_id, claim_id) != claim_id

    def draw_incarnation(self, peer_id: int, highest_round: int, rng: random.Random) -> int:
        """Return a higher incarnation for peer_id, whose get_incarnation_round is at least highest_round.

        Its random bits order two copies that draw concurrently.
        """
        number = max(self.get_incarnation(peer_id) >> _RANDOM_BIT_COUNT, highest_round) + 1
        return number << _RANDOM_BIT_COUNT | rng.getrandbits(_RANDOM_BIT_COUNT)


def get_listed_peers(ledger: Ledger) -> int:
    """Return the peers that the latest record lists as started. A quorum has stored it, which registers them."""
    return decode_bitmap(ledger.record.body.started)


def get_founders(ledger: Ledger) -> int:
    """Return the first roster, or the peers that a recovery has added, while ledger has no later round. Else 0."""
    roster = ledger.roster
    if roster.timeline and ledger.round == roster.timeline.first_round:
        first_id = roster.versions[-2].id_count
        return roster.bitmap >> first_id << first_id
    return roster.bitmap if ledger.round == 0 else 0


def is_unfounded(ledger: Ledger, started: int, highest_round: int) -> bool:
    """Return whether no founder is known to have started. highest_round is the highest with a vote or a commit."""
    founders = get_founders(ledger)
    return bool(founders) and not started & founders and highest_round <= ledger.round
