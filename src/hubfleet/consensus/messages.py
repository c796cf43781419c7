"""The messages of a ballot: the coordinator broadcasts heartbeats, and the responses merge on the way back."""

import enum
from typing import Annotated, TypeAlias

import msgspec

from hubfleet.consensus.paxos import Ballot, Vote, choose_later_vote
from hubfleet.ledger.bitmap import make_bitmap
from hubfleet.ledger.record import Digest, RoundNumber
from hubfleet.ledger.roster import MAX_PEER_ID, PeerId
from hubfleet.overlay.plan import MAX_SHARE
from hubfleet.transport.channel import Message

FLAG_BIT_COUNT = 7


class Flag(enum.IntEnum):
    """A peer's state in HeartbeatResponse.entries."""

    HEALTHY = 1  # It has finished its quorum read and can write to its disk.
    CONTRIBUTING = 2  # The round should wait for its update.
    PROMISED = 4
    VOTED = 8
    STAGED = 16  # It has promised, and has the model of the heartbeat's staged record on its disk.
    FULL = 32  # Its disk has space for a vote, but for no further archive copy (rule S9).
    QUARANTINED = 64  # It has just found a wrong result or a failed read of its own.


def select_flagged(entries: tuple[int, ...], flag: Flag) -> int:
    """Return the bitmap of the peers that have flag in any of HeartbeatResponse.entries."""
    return make_bitmap(entry >> FLAG_BIT_COUNT for entry in entries if entry & flag)


class Condition(enum.IntEnum):
    """Something abnormal about a peer. It is shown to operators, and never affects the protocol."""

    FENCED = 0
    STORAGE_ERROR = 1
    TRAINER_ERROR = 2
    DEFERRED_UPDATE = 3
    LOW_DISK = 4
    EXPIRED_UPDATE = 10
    FULL_DISK = 11
    WRONG_RESULT = 16  # From HeartbeatResponse.faulty_peers.


Notice: TypeAlias = tuple[PeerId, Condition, RoundNumber]
"""A peer, its condition, and the base round of a deferred update or else 0."""


class Heartbeat(Message, frozen=True):
    """Phase 1 request, liveness check, lease renewal and plan; with proposal, also the phase 2 request."""

    is_coalescible = True

    round: RoundNumber
    ballot: Ballot
    sequence: int
    has_quorum: bool
    """The coordinator has fresh promises from a quorum for this ballot (rule S5)."""
    heard_peer_count: int
    hubs: tuple[PeerId, ...]
    shares: tuple[Annotated[int, msgspec.Meta(ge=1, le=MAX_SHARE)], ...]
    plan_id: int
    open_milliseconds: int
    """Time since the round first opened, negative before it opens."""
    left_milliseconds: int
    proposal: Digest | None = None
    is_stepping_down: bool = False
    staged: Digest | None = None
    """A record that changes the membership. Peers store its model, but do not vote yet (rule S1)."""
    quorum_age_milliseconds: Annotated[int, msgspec.Meta(ge=0)] = 0
    """With has_quorum, the age of the oldest promise that the quorum needs."""
    separated_peers: bytes = b""
    """See Plan.separated_peers."""

    def __post_init__(self) -> None:
        if not self.hubs or len(self.hubs) != len(self.shares):
            raise ValueError("a heartbeat needs at least one hub, and one share per hub")

    @property
    def candidate(self) -> bytes | None:
        """The hash of the record whose model peers should fetch."""
        return self.proposal or self.staged

    @property
    def is_abandoning_plan(self) -> bool:
        """The coordinator steps down without a model that its successor should propose again."""
        return self.is_stepping_down and bool(self.plan_id) and not self.candidate

    @property
    def coordinator(self) -> int:
        return self.ballot[2]


class Suspicion(Message, frozen=True):
    """The coordinator of ballot refused a connection after its heartbeat with this sequence number."""

    ballot: Ballot
    sequence: int


class HeartbeatResponse(Message, frozen=True):
    round: RoundNumber
    ballot: Ballot
    entries: tuple[Annotated[int, msgspec.Meta(ge=0, lt=MAX_PEER_ID + 1 << FLAG_BIT_COUNT)], ...]
    """For each peer, its id shifted left by FLAG_BIT_COUNT, with its flags."""
    latest_vote: Vote | None = None
    """The vote with the highest ballot among the peers that have promised."""
    higher_ballot: Ballot | None = None
    """The highest promise above ballot among the responding peers."""
    open_milliseconds: int | None = None
    """The maximum over the responding peers of the time since the round opened."""
    archived_rounds: tuple[RoundNumber, ...] = ()
    slow_peers: tuple[PeerId, ...] = ()
    """Peers that have measured a link too slow for a hub."""
    expiring_owners: tuple[PeerId, ...] = ()
    """The owners of held updates that expire unless this round includes them."""
    is_awaited: bool = False
    """A fenced peer can report nothing until this round commits, so it must close soon (promise P4)."""
    notices: tuple[Notice, ...] = ()
    lagging_hubs: tuple[PeerId, ...] = ()
    """Hubs that take a slice of one of these peers far more slowly than another hub did."""
    faulty_peers: tuple[PeerId, ...] = ()
    """Peers that a responding peer has recently found to compute or read wrongly."""
    objecting_peers: tuple[PeerId, ...] = ()
    """Peers at which the model of the heartbeat's candidate has failed a check."""


def merge_responses(first: HeartbeatResponse, second: HeartbeatResponse) -> HeartbeatResponse:
    if (first.round, first.ballot) != (second.round, second.ballot):
        return second
    open_times = [time for time in (first.open_milliseconds, second.open_milliseconds) if time is not None]
    return HeartbeatResponse(
        first.round,
        first.ballot,
        first.entries + second.entries,
        choose_later_vote(first.latest_vote, second.latest_vote),
        max(filter(None, (first.higher_ballot, second.higher_ballot)), default=None),
        max(open_times, default=None),
        first.archived_rounds + second.archived_rounds,
        first.slow_peers + second.slow_peers,
        first.expiring_owners + second.expiring_owners,
        first.is_awaited or second.is_awaited,
        first.notices + second.notices,
        first.lagging_hubs + second.lagging_hubs,
        first.faulty_peers + second.faulty_peers,
        first.objecting_peers + second.objecting_peers,
    )


class Votes(Message, frozen=True):
    """Gossip of a vote tally, so that a quorum is noticed even if the coordinator dies (rule S4)."""

    round: RoundNumber
    vote: Vote
    voters: bytes
