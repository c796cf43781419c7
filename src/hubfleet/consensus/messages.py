"""The messages of a ballot: the coordinator broadcasts heartbeats, and the responses merge on the way back."""

import enum
from collections import defaultdict
from typing import Annotated, TypeAlias

import msgspec

from hubfleet.consensus.paxos import Ballot, Vote, choose_later_vote
from hubfleet.ledger.bitmap import decode_bitmap, encode_bitmap
from hubfleet.ledger.record import Digest, RoundNumber
from hubfleet.ledger.roster import MAX_PEER_ID, PeerId
from hubfleet.ledger.round_report import SiteTraffic
from hubfleet.overlay.plan import CandidateDelta, CandidateProgress, merge_progress
from hubfleet.transport.channel import Message

FLAG_BIT_COUNT = 14
MAX_ENTRY_COUNT = 64  # A merged response with more has one bitmap for each combination of flags.


class Flag(enum.IntEnum):
    """A peer's state in HeartbeatResponse.entries."""

    HEALTHY = 1  # It has finished its quorum read and can write to its disk.
    CONTRIBUTING = 2  # The round should wait for its update.
    PROMISED = 4
    VOTED = 8
    FULL = 16  # Its disk has space for a vote, but for no further archive copy (rule S9).
    QUARANTINED = 32  # It has just computed or read wrongly, or had no space for a vector.
    PENDING = 64  # It has an own update that is not settled.
    ACCEPTING = 128  # It can vote in this ballot, although its promise may not be durable yet.
    CURRENT = 256  # One of its pending updates has the latest round as its base.
    TRAINING = 512  # It trains on the latest round, in time for the close, while an older update is pending.
    UNENCODED = 1024  # See Record.unencoded_peer_count.
    INCOMPLETE = 2048  # See Record.incomplete_peer_count.
    EXPORTING = (
        4096  # Its and the coordinator's links are slow, and no faster neighbour has the latest round.
    )
    CATCHING_UP = 8192  # It downloads the latest round, and would miss promise P4 with a further model.


class PeerGroup(msgspec.Struct, frozen=True, array_like=True):
    flags: int
    bitmap: Annotated[bytes, msgspec.Meta(max_length=(MAX_PEER_ID + 1) // 8)]


Entry: TypeAlias = PeerGroup | Annotated[int, msgspec.Meta(ge=0, lt=MAX_PEER_ID + 1 << FLAG_BIT_COUNT)]
"""An int is one peer's id shifted left by FLAG_BIT_COUNT, with its flags."""


def _decode_entry(entry: Entry) -> tuple[int, int]:
    if isinstance(entry, int):
        return entry % (1 << FLAG_BIT_COUNT), 1 << (entry >> FLAG_BIT_COUNT)
    return entry.flags, decode_bitmap(entry.bitmap)


def group_entries(entries: tuple[Entry, ...]) -> dict[int, int]:
    """Return the bitmap of the peers for each combination of flags. The last entry of a peer counts."""
    groups, listed_peers = defaultdict[int, int](int), 0
    for flags, peers in map(_decode_entry, reversed(entries)):
        groups[flags] |= peers & ~listed_peers
        listed_peers |= peers
    return groups


def select_flagged(entries: tuple[Entry, ...], flag: Flag) -> int:
    """Return the bitmap of the peers that have flag in any of entries."""
    bitmap = 0
    for flags, peers in map(_decode_entry, entries):
        bitmap |= peers if flags & flag else 0
    return bitmap


class Condition(enum.IntEnum):
    """Something abnormal about a peer. It is shown to operators, and never affects the protocol."""

    FENCED = 0
    STORAGE_ERROR = 1
    TRAINER_ERROR = 2
    DEFERRED_UPDATE = 3
    LOW_DISK = 4
    EXPIRED_UPDATE = 10
    FULL_DISK = 11
    BEHIND = 12
    OTHER_KINDS = 13
    NOT_UPGRADED = 14
    SEEN_NOT_UPGRADED = 15  # Reported by another peer, since this one may have another wire version.
    WRONG_RESULT = 16  # From HeartbeatResponse.faulty_peers.
    PIN_NOT_SERVED = 17
    NO_TRAINER = 18
    WAS_STOPPED = 19  # It was restarted or paused while the notice's round was open.
    STOPPED_WITH_QUORUM = 20  # It has loaded the parent before Heartbeat.commit_milliseconds, an estimate.


Notice: TypeAlias = tuple[PeerId, Condition, RoundNumber]
"""A peer, its condition, and the base round of a deferred update, the round of a stop, or else 0."""


class Heartbeat(Message, frozen=True):
    """Phase 1 request, liveness check, lease renewal and plan; with proposal, also the phase 2 request."""

    is_coalescible = True

    round: RoundNumber
    ballot: Ballot
    sequence: int
    has_quorum: bool
    """The coordinator has fresh promises from a quorum for this ballot (rule S5)."""
    heard_peer_count: int
    hubs: Annotated[tuple[PeerId, ...], msgspec.Meta(min_length=1)]
    plan_id: int
    open_milliseconds: int
    """Time since the round first opened, negative before it opens."""
    left_milliseconds: int
    candidate: CandidateDelta | None = None
    proposal: Digest | None = None
    is_stepping_down: bool = False
    quorum_age_milliseconds: Annotated[int, msgspec.Meta(ge=0)] = 0
    """With has_quorum, the age of the oldest promise that the quorum needs."""
    has_pending_quorum: bool = False
    """Without has_quorum, a quorum has just responded with Flag.ACCEPTING. Only the peers' statuses read it."""
    separated_peers: bytes = b""
    """See Plan.separated_peers."""
    excluded_peers: bytes = b""
    """See Plan.excluded_peers."""
    slow_peers: bytes = b""
    """Bitmap of the peers whose site has needed a backup in this round. They withdraw from the next elections."""
    has_expired_update: bool = False
    """A peer has reported Condition.EXPIRED_UPDATE to this ballot. Only monitoring reads it."""
    late_failover_count: Annotated[int, msgspec.Meta(ge=0)] = 0
    """The failovers of this round, under any ballot, that came after a close or after the collect timeout."""
    commit_milliseconds: Annotated[int, msgspec.Meta(ge=0)] = 0
    """With has_quorum, the time since the previous round committed."""
    lost_peers: bytes | None = None
    """Bitmap of the latest record's live_peers that no longer respond. Set once in SEARCH_HEARTBEATS."""
    flush_milliseconds: int | None = None
    """The time until the relays stop waiting for peers that are still training, once it is known."""
    check_count: int = 0
    """The liveness checks of this ballot after its first heartbeat. Each is flooded, and answered at once."""
    backoff: Annotated[float, msgspec.Meta(ge=1, le=16)] = 1.0
    """See FailureDetector.backoff."""
    template_hash: Digest | None = None
    patch: bytes = b""
    """Turns the template into the record of proposal. See dissemination/record_patch.py."""

    def __post_init__(self) -> None:
        if len(set(self.hubs)) < len(self.hubs):
            raise ValueError("a heartbeat names a hub twice")

    @property
    def is_closed(self) -> bool:
        """Whether the round is past its collect phase, and waits for the peers' responses."""
        return bool(self.candidate or self.proposal)

    @property
    def coordinator(self) -> int:
        return self.ballot[2]


class Suspicion(Message, frozen=True):
    """The coordinator of ballot seems to have failed. A heartbeat with a higher check_count refutes that."""

    is_coalescible = True

    ballot: Ballot
    check_count: int


class HeartbeatResponse(Message, frozen=True):
    round: RoundNumber
    ballot: Ballot
    entries: tuple[Entry, ...]
    latest_vote: Vote | None = None
    """The vote with the highest ballot among the peers that have promised."""
    higher_ballot: Ballot | None = None
    """The highest promise above ballot among the responding peers."""
    open_milliseconds: int | None = None
    """The maximum over the responding peers of the time since the round opened."""
    archived_rounds: tuple[RoundNumber, ...] = ()
    is_awaited: bool = False
    """A fenced peer can report nothing until this round commits, so it must close soon (promise P4)."""
    notices: tuple[Notice, ...] = ()
    faulty_peers: tuple[PeerId, ...] = ()
    """Peers that a responding peer has recently found to compute or read wrongly."""
    candidate_progress: CandidateProgress | None = None
    has_pending_fence: bool = False
    """The fence of a responding peer cannot end before this round commits."""
    commit_milliseconds: Annotated[int, msgspec.Meta(ge=0)] = 0
    """With open_milliseconds, the maximum of the time since the previous round committed."""
    site_traffic: tuple[SiteTraffic, ...] = ()
    is_commit_time_estimated: bool = False
    """A responding peer had loaded the previous round before its commit time, so a whole quorum has restarted."""


def merge_responses(first: HeartbeatResponse, second: HeartbeatResponse) -> HeartbeatResponse:
    if (first.round, first.ballot) != (second.round, second.ballot):
        return second
    entries = first.entries + second.entries
    if len(entries) > MAX_ENTRY_COUNT or not all(isinstance(entry, int) for entry in entries):
        # This drops a promise or a vote that a peer's later entry lacks, as the loss of a message would.
        entries = tuple(
            PeerGroup(flags, encode_bitmap(peers)) for flags, peers in group_entries(entries).items()
        )
    open_times = [time for time in (first.open_milliseconds, second.open_milliseconds) if time is not None]
    return HeartbeatResponse(
        first.round,
        first.ballot,
        entries,
        choose_later_vote(first.latest_vote, second.latest_vote),
        max(filter(None, (first.higher_ballot, second.higher_ballot)), default=None),
        max(open_times, default=None),
        first.archived_rounds + second.archived_rounds,
        first.is_awaited or second.is_awaited,
        first.notices + second.notices,
        first.faulty_peers + second.faulty_peers,
        merge_progress(first.candidate_progress, second.candidate_progress),
        first.has_pending_fence or second.has_pending_fence,
        max(first.commit_milliseconds, second.commit_milliseconds),
        first.site_traffic + second.site_traffic,
        first.is_commit_time_estimated or second.is_commit_time_estimated,
    )


class Votes(Message, frozen=True):
    """Gossip of a vote tally, so that a quorum is noticed even if the coordinator dies (rule S4)."""

    round: RoundNumber
    vote: Vote
    voters: bytes
