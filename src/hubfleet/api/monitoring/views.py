"""The bodies of the monitoring routes. docs/reference.md describes the fields."""

from typing import Literal, TypeAlias

import msgspec

from hubfleet.api.schema import Status
from hubfleet.ledger.round_report import RoundPhase

DEFAULT_SITE_ROUND_COUNT = 20
MAX_SITE_ROUND_COUNT = 1000

Level: TypeAlias = Literal["healthy", "degraded", "stalled"]
Phase: TypeAlias = Literal[
    "locked_out",
    "joining",
    "forked",
    "suspended",
    "waiting_for_start",
    "no_quorum",
    "too_few_voters",
    "archive_full",
    "no_coordinator",
    "polling",
    "roll_call",
    "paused",
    "waiting_for_period",
    "waiting_for_updates",
    "combining",
    "voting",
]
SiteState: TypeAlias = Literal["healthy", "lagging", "degraded", "unreachable", "unknown"]


class Health(Status, frozen=True, kw_only=True):
    """The status, with a diagnosis of the part of the fleet that this peer can reach."""

    level: Level
    phase: Phase
    progress: str
    problems: list[str]
    summary: str
    """level, progress, the peer counts and problems in one line."""
    unreachable_sites: list[str]
    capped_peers: list[str]
    """The peers whose latest update had its sample_count capped."""
    clipped_peers: list[str]
    """The peers whose latest update was scaled down, or rejected for its size."""
    awaited_peers: list[str]
    """In the phase waiting_for_start, the peers that are absent or cannot vote."""
    down_since: dict[str, float]
    """The Unix time at which each unreachable peer has left the fleet, by this peer's clock, if that is known."""
    last_heard: dict[str, float]
    """For the other unreachable peers, the latest time at which they are known to have answered."""


class RoundTimes(msgspec.Struct, frozen=True):
    """Empty for round 0, for a round of a recovery, and for one of release 0.3.0 or earlier."""

    time: float | None = None
    """The Unix time of the commit, by the coordinator's clock."""
    duration_seconds: float | None = None
    """Since the previous commit. None after a restart of a whole quorum whose clocks differ."""
    phase_seconds: dict[RoundPhase, float] = {}
    slowest_phase: RoundPhase | None = None
    """Apart from period."""
    waited_for: list[str] = []
    """The sites that ended slowest_phase. Empty if they are unknown, or the phase has taken no time."""
    failed_sites: list[str] = []
    """Those of the coordinator or the hubs that the last failover replaced."""
    replaced_update_count: int = 0
    """The updates that the round's new model has rejected, among the members that have answered so far."""
    change: str | None = None
    """As in RoundSummary."""


class RoundSummary(msgspec.Struct, frozen=True):
    round: int
    update_count: int
    late_update_count: int
    """Included updates whose base model is older than the parent's."""
    rejected_update_count: int
    present_peer_count: int
    metrics: dict[str, float]
    change: str | None = None
    """What the round's signed change has done, if it has one."""
    times: RoundTimes | None = None
    """Only in the recent rounds."""


class SiteStatistics(msgspec.Struct, frozen=True):
    """Over a range of rounds. A share counts the site's peers in each round that has any update.

    A change does not wait for updates, so its round counts only for their owners. The last round of a span of
    TrainingHistory also counts for the peers without an update in that span.
    """

    name: str
    peer_count: int
    round_count: int
    """Of the rounds that the figures cover."""
    included_share: float | None
    late_share: float | None
    """Both are None if no round counts for the site, as after a long pause."""
    rejected_share: float
    """Each update that a new model has rejected adds 1 to its numerator and its denominator."""
    median_arrival_seconds: float | None
    max_arrival_seconds: float | None
    """Both from the opening of a round."""
    last_count: int
    """The rounds in which the site arrived last, or which closed while they waited for it."""
    wan_sent_bytes: int
    wan_received_bytes: int
    metrics: dict[str, float]
    missing_metrics: list[str]
    """Those of the last round with the site's update, for which the site had no finite value."""
    metric_round_count: int
    """Of the rounds that the metrics cover: those after the latest replacement of the model."""


class SiteView(SiteStatistics, frozen=True):
    state: SiteState
    heard_peer_count: int
    lag: int | None
    """Rounds since the site's newest settled update was due, without those of changes and pauses. None if it has no
    update in the staleness window."""
    problems: list[str]
    peers: list[str]
    down_since: dict[str, float]
    last_heard: dict[str, float]
    """Both as in Health."""


class ColumnComparison(msgspec.Struct, frozen=True):
    median: float | None
    unusual_sites: list[str]


class SiteComparison(msgspec.Struct, frozen=True):
    fields: dict[str, ColumnComparison]
    """By the name of a field of SiteStatistics."""
    metrics: dict[str, ColumnComparison]


class HubView(msgspec.Struct, frozen=True):
    peer: str
    site: str
    is_coordinator: bool


class UpdateIssue(msgspec.Struct, frozen=True):
    state: Literal["deferred", "rejected"]
    peer: str
    site: str
    base_round: int
    reason: str


class Overview(msgspec.Struct, frozen=True):
    health: Health
    committed_round: int
    """The latest round known to be committed, which this peer may not hold yet."""
    commit_age_seconds: float | None
    rounds: list[RoundSummary]
    """Ascending: every recent round, and a sample of the older ones."""
    hubs: list[HubView]
    sites: list[SiteView]
    """With the statistics of the last DEFAULT_SITE_ROUND_COUNT rounds."""
    site_comparison: SiteComparison
    reachable_site_count: int | None
    """None if this peer cannot know. update_issues then lacks the deferred updates of other peers."""
    pinned_rounds: dict[str, int]
    """The round that each pinned site is to serve."""
    replacement_rounds: list[int]
    """The latest rounds that `model set` has given another model."""
    update_issues: list[UpdateIssue]
    """At most MAX_ISSUE_COUNT of each state."""
    deferred_update_count: int
    rejected_update_count: int
    """In the recent rounds."""
