"""Single-decree Paxos for one round: the acceptor and the proposer's tally. No I/O."""

from typing import Self, TypeAlias

import msgspec

from hubfleet.ledger.record import Digest, EncodedRecord, RoundNumber
from hubfleet.ledger.roster import PeerId, Roster

Ballot: TypeAlias = tuple[RoundNumber, int, PeerId, int]
"""Number, priority, proposer and a random nonce. The nonce ties a ballot to one process lifetime (rule S2)."""


class Vote(msgspec.Struct, frozen=True, array_like=True):
    ballot: Ballot
    record_hash: Digest


def choose_later_vote(first: Vote | None, second: Vote | None) -> Vote | None:
    return first if second is None or (first is not None and first.ballot >= second.ballot) else second


class Acceptor(msgspec.Struct, frozen=True):
    """What a peer has promised and voted in one round. A new state must be durable before it is reported."""

    round: RoundNumber
    promised: Ballot | None = None
    vote: Vote | None = None
    voted_record: bytes | None = None
    """The record that vote names, so that any later quorum contains a peer that can serve it (rule S3)."""

    def decode_voted_record(self) -> EncodedRecord | None:
        return EncodedRecord.decode(self.voted_record) if self.voted_record else None

    def can_accept(self, ballot: Ballot) -> bool:
        return self.promised is None or self.promised <= ballot

    def promise(self, ballot: Ballot) -> Self:
        if not self.can_accept(ballot):
            raise ValueError(f"ballot {ballot} is below the promised {self.promised}")
        return msgspec.structs.replace(self, promised=ballot)

    def cast_vote(self, vote: Vote, record: bytes) -> Self:
        return msgspec.structs.replace(self.promise(vote.ballot), vote=vote, voted_record=record)


class PromiseTally:
    """Phase 1 of one ballot."""

    def __init__(self, roster: Roster) -> None:
        self.promised = 0
        self.latest_vote: Vote | None = None
        """With a quorum of promises, the only value that the ballot may propose, if any."""
        self._roster = roster

    def add(self, promised: int, latest_vote: Vote | None) -> None:
        """latest_vote must cover every peer in promised."""
        self.promised |= promised
        self.latest_vote = choose_later_vote(self.latest_vote, latest_vote)

    @property
    def has_quorum(self) -> bool:
        return self._roster.is_quorum(self.promised)


class VoteTally:
    """Grow-only bitmaps of the voters of each (ballot, record) in one round (rule S4)."""

    MAX_BALLOT_COUNT = 8

    def __init__(self) -> None:
        self.voters: dict[Vote, int] = {}

    def add(self, vote: Vote, voters: int) -> int:
        """Return all known voters for vote."""
        merged = self.voters[vote] = self.voters.get(vote, 0) | voters
        if len(self.voters) > self.MAX_BALLOT_COUNT:
            del self.voters[min(self.voters, key=lambda item: item.ballot)]
        return merged
