"""The bodies of GET /v1/health and GET /v1/overview. docs/monitoring.md describes the fields."""

from typing import Literal, TypeAlias

import msgspec

from hubfleet.api.schema import Status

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


class RoundSummary(msgspec.Struct, frozen=True):
    round: int
    interval_seconds: float | None
    """Since the previous commit, if this peer saw both happen."""
    update_count: int
    late_update_count: int
    """Included updates that had been deferred by at least one round."""
    rejected_update_count: int
    present_peer_count: int
    metrics: dict[str, float]


class SiteView(msgspec.Struct, frozen=True):
    name: str
    state: SiteState
    peer_count: int
    heard_peer_count: int
    lag: int | None
    """Rounds since the site's newest settled update was due, or None if it has none in the staleness window."""
    problems: list[str]
    peers: list[str]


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
    round_period: float
    rounds: list[RoundSummary]
    """Ascending: every recent round, and a sample of the older ones."""
    hubs: list[HubView]
    sites: list[SiteView]
    update_issues: list[UpdateIssue]
    """At most MAX_ISSUE_COUNT of each state."""
    deferred_update_count: int
    rejected_update_count: int
    """In the recent rounds."""
