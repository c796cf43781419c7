"""Rule S11: which branch of a fork goes on voting. README.md lists the properties and the abstractions.

The search calls hubfleet.ledger.fork itself. Only the contacts of ForkMonitor are modelled.
"""

import itertools
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from hubfleet.ledger import fork
from hubfleet.ledger.bitmap import encode_bitmap, make_bitmap
from hubfleet.ledger.fork import Branch, Branches
from hubfleet.ledger.roster import Roster

FORK_ROUND = 1


@dataclass(frozen=True, eq=False)
class Peer:
    """A running peer, with the part of Ledger that hubfleet.ledger.fork reads."""

    id: int
    record_hash: bytes | None
    """Of FORK_ROUND, or None if the peer is behind that round."""
    roster: Roster

    def find_record_hash(self, round_number: int) -> bytes | None:
        return self.record_hash

    def is_conflicting(self, round_number: int, record_hash: bytes) -> bool:
        return self.record_hash not in (None, record_hash)

    def build_branch(self, bitmap: int, has_quorum: bool = False) -> Branch:
        return Branch(FORK_ROUND, FORK_ROUND, self.record_hash, encode_bitmap(bitmap), has_quorum)

    def merge_message(self, state: Branches, message: Branches) -> Branches:
        return fork.merge_branches((*state, *message), self, self.id)


@dataclass(frozen=True)
class SearchResult:
    state_count: int
    violated_properties: set[str]
    voting_branches: set[bytes]
    """The branches on which a peer may vote in some state in which it knows of a fork."""
    stopped_branches: set[bytes]
    """The branches on which a peer may not vote once it has received every reachable message."""


def iterate_contacts(peer: Peer, peers: Sequence[Peer]) -> Iterator[Branches]:
    """Yield what ForkMonitor adds to the state of peer after a contact with each of peers."""
    id_count = peer.roster.list_versions()[-1].id_count
    for other in peers:
        if other.record_hash is None or not peer.is_conflicting(FORK_ROUND, other.record_hash):
            continue
        own = (peer.build_branch(1 << peer.id),) if peer.record_hash else ()
        if other.roster.find_removal_round(peer.id):
            yield *own, other.build_branch(1 << other.id, has_quorum=True)
        elif peer.id not in other.roster.by_id:
            continue  # An unknown peer is served nothing, so it cannot compare the records.
        elif other.id in peer.roster.by_id or other.id >= id_count:
            yield *own, other.build_branch(1 << other.id)


def find_reachable_states(peers: Sequence[Peer]) -> tuple[dict[Peer, set[Branches]], bool]:
    """Return the states of each peer, and whether any message ends the stop of an outvoted peer."""
    states: dict[Peer, set[Branches]] = {peer: {()} for peer in peers}
    can_resume, state_count = False, 0
    while state_count != (state_count := sum(map(len, states.values()))):
        for peer in peers:
            messages = set(iterate_contacts(peer, peers)).union(*states.values())
            for state in tuple(states[peer]):
                successors = {peer.merge_message(state, message) for message in messages}
                states[peer] |= successors
                if fork.list_outvoting_branches(state, peer):
                    can_resume |= not all(fork.list_outvoting_branches(item, peer) for item in successors)
    return states, can_resume


def search_states(peers: Sequence[Peer]) -> SearchResult:
    states, can_resume = find_reachable_states(peers)
    pairs = [(peer, state) for peer in peers for state in states[peer] if state]
    voters = [(peer, state) for peer, state in pairs if fork.may_vote(state, peer)]
    all_messages = tuple({branch for _, state in pairs for branch in state})
    voting_branches = {voter.record_hash for voter, _ in voters}
    quorum_branches = {
        peer.record_hash
        for peer in peers
        if peer.roster.is_quorum(
            make_bitmap(item.id for item in peers if item.record_hash == peer.record_hash)
        )
    }
    is_violated = {
        "ONE_BRANCH_AFTER_GOSSIP": any(
            peer.record_hash != voter.record_hash and fork.may_vote(peer.merge_message(state, message), peer)
            for (voter, message), (peer, state) in itertools.product(voters, pairs)
        ),
        "STOP_IS_PERMANENT": can_resume,
        "QUORUM_IS_RUNNING": not voting_branches <= quorum_branches,
    }
    return SearchResult(
        sum(map(len, states.values())),
        {name for name, value in is_violated.items() if value},
        voting_branches,
        {
            peer.record_hash
            for peer in peers
            if peer.record_hash and not fork.may_vote(peer.merge_message((), all_messages), peer)
        },
    )
