"""What a peer knows of a fork, and which branch may vote (rule S11). No I/O.

Each peer adds itself to the branch that its ledger is on, and the sets only grow. A branch votes once its peers
are a quorum, so promise P5 holds for a majority. If two branches have a quorum, of different rosters, both stop.
"""

from collections.abc import Iterable
from typing import Self, TypeAlias

import msgspec

from hubfleet.ledger.bitmap import decode_bitmap, encode_bitmap
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.record import Digest, RoundNumber

MAX_BRANCH_COUNT = 64


class Branch(msgspec.Struct, frozen=True, array_like=True):
    """One side of a fork."""

    first_round: RoundNumber
    """The earliest round in which another branch is known to have another record."""
    round: RoundNumber
    """first_round, unless that precedes the branch's Ancestry."""
    record_hash: Digest
    """The record hash of round, which identifies the branch."""
    peers: bytes
    """Bitmap of the peers that have added themselves to the branch."""
    has_quorum: bool = False
    """Set by a peer on the branch, since another branch may have another roster."""

    @classmethod
    def from_ledger(cls, ledger: Ledger, first_round: int, peer_id: int) -> Self | None:
        """Return the branch of ledger with only peer_id on it, or None if ledger precedes first_round."""
        record_hash = ledger.find_branch_id(first_round)
        round_number = max(first_round, ledger.ancestry.first_round)
        return (
            cls(first_round, round_number, record_hash, encode_bitmap(1 << peer_id)) if record_hash else None
        )

    def contains(self, ledger: Ledger) -> bool:
        return ledger.find_record_hash(self.round) == self.record_hash

    def is_other_box(self, peer_id: int, ledger: Ledger) -> bool:
        """Return whether ledger has issued peer_id after the fork, so that this branch lists another box with it."""
        roster = ledger.roster
        is_reused = roster.get_parameters(self.first_round).id_count <= peer_id < roster.id_count
        return is_reused and ledger.is_conflicting(self.round, self.record_hash)


Branches: TypeAlias = tuple[Branch, ...]
"""Sorted by round, and empty unless a fork is known."""


def merge_branches(branches: Iterable[Branch], ledger: Ledger, peer_id: int) -> Branches:
    """Return the union of branches, with peer_id added to those that its ledger is on."""
    merged: dict[tuple[int, bytes], Branch] = {}
    for branch in branches:
        known = merged.get(key := (branch.round, branch.record_hash), branch)
        peers = decode_bitmap(known.peers) | decode_bitmap(branch.peers)
        has_quorum = known.has_quorum or branch.has_quorum
        if branch.contains(ledger):
            peers |= 1 << peer_id
            has_quorum = has_quorum or ledger.roster.is_quorum(peers)
        merged[key] = Branch(
            min(known.first_round, branch.first_round), *key, encode_bitmap(peers), has_quorum
        )
    return tuple(merged[key] for key in sorted(merged)[:MAX_BRANCH_COUNT])


def find_own_branch(branches: Branches, ledger: Ledger) -> Branch | None:
    """Return the latest of branches that ledger is on, or None if it precedes the fork."""
    return next((branch for branch in reversed(branches) if branch.contains(ledger)), None)


def list_outvoting_branches(branches: Branches, ledger: Ledger) -> list[Branch]:
    """Return the branches that have a quorum and conflict with ledger."""
    return [
        item for item in branches if item.has_quorum and ledger.is_conflicting(item.round, item.record_hash)
    ]


def may_vote(branches: Branches, ledger: Ledger) -> bool:
    if not branches:
        return True
    own = find_own_branch(branches, ledger)
    return own is not None and own.has_quorum and not list_outvoting_branches(branches, ledger)
