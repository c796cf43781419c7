"""The response types of a peer's local API. The field names are those of the HTTP API."""

from typing import Literal

import msgspec

from hubfleet.ledger.roster import Settings


class BranchView(msgspec.Struct, frozen=True):
    round: int
    record_hash: str
    """The record hash of round, which identifies the branch."""
    peers: list[str]
    has_quorum: bool
    is_own: bool


class ForkView(msgspec.Struct, frozen=True):
    round: int
    """The first round that has more than one record."""
    branches: list[BranchView]
    is_stopped: bool
    """This peer is not on the only branch with a quorum, so it does not vote."""
    summary: str
    """The round, the peers and the next step in one line."""


class StatusView(msgspec.Struct, frozen=True):
    peer: str
    site: str
    state: Literal["recovering", "active", "isolated"]
    is_voter: bool
    round: int | None
    model_hash: str | None
    hubs: list[str]
    coordinator: str | None
    roles: list[str]
    held_update_count: int
    fence_reason: str | None
    """Why the store is fenced (rule S7), if it is."""
    storage_error: str | None
    """Why the last write failed, until a write succeeds."""
    peer_count: int
    quorum_size: int
    heard_peer_count: int
    """Peers that recently answered the coordinator which this peer follows."""
    roster_version: int = 0
    membership: Literal["joining", "member", "removed"] = "member"
    """This peer's state in its own copy of the roster."""
    denial_reason: str | None = None
    """Why another peer has recently locked this one out. A removed peer may never see its removal."""
    oldest_round: int = 0
    """An operator has pruned the rounds below this one."""
    free_disk_bytes: int | None = None
    is_disk_low: bool = False
    fork: ForkView | None = None
    """Set on every peer that knows of a fork, until a recovery (rule S11)."""
    suspension_reason: str | None = None
    """Which recovery this peer's history lacks, and what ends the wait (rule S11)."""
    expired_update_count: int = 0
    """Updates on this peer's disk that it has found to be expired in the last hour."""
    is_disk_full: bool = False
    """The disk takes no further archive copy. The peer still votes."""
    rounds_until_disk_full: int | None = None
    seconds_until_disk_full: float | None = None
    is_store_unclaimed: bool = False
    """The directory is unused, and the fleet has not yet shown that it is no old copy (rule S10)."""
    is_fleet_unfounded: bool = False
    """This peer knows of no founder that has started, so it may wait for `hubfleet start`."""
    is_ancestry_unproven: bool = False
    """This peer's round is of store version 1 or 2, and no reachable record shows it as the fleet's (rule S11)."""
    trainer_warning: str | None = None
    """How the statistics and tied tensors of this peer's trainer contradict those of the fleet."""
    served_round: int | None = None
    """The round of data/model.safetensors, once this process has written or verified it."""
    pinned_round: int | None = None
    """The pin of this peer's site."""
    is_paused: bool = False
    release: str | None = None
    upgrade_error: str | None = None
    """Why this peer has not switched to the release of a committed upgrade."""


class HubFrequency(msgspec.Struct, frozen=True):
    peer: str
    frequency: int


class OverlayView(msgspec.Struct, frozen=True):
    links: list[str]
    hubs: list[HubFrequency]


class IncludedUpdate(msgspec.Struct, frozen=True, omit_defaults=True):
    update_id: str
    peer: str
    base_round: int
    sample_count: int
    capped_sample_count: int
    clip_factor: float
    weight: float
    unchanged_round_count: int = 0
    """The rounds after base_round that do not count as staleness, since they had no update and kept the model."""


class RejectedUpdate(msgspec.Struct, frozen=True):
    update_id: str
    reason: str


class RoundView(msgspec.Struct, frozen=True):
    round: int
    record_hash: str
    parent_hash: str
    model_hash: str
    hubs: list[str]
    voters: list[str]
    metrics: dict[str, float]
    updates: list[IncludedUpdate]
    rejected: list[RejectedUpdate]
    roster_version: int | None = None
    """This and the next two fields describe the roster that decided the round."""
    peer_count: int | None = None
    max_staleness: int | None = None
    is_recovered: bool = False
    """`hubfleet recover` adopted the round, so it has no voters."""
    evaluated_round: int | None = None
    """The round whose model the evaluation metrics describe, normally the parent. None if they mix several."""
    is_replaced: bool = False
    """`hubfleet model set` chose the model: that of source_round, or else a file."""
    source_round: int | None = None
    server_learning_rate: float = 1.0
    server_momentum: float = 0.0
    momentum_round: int | None = None
    is_momentum_lost: bool = False
    """These four are the fields of the record's ServerStep."""
    precision: Literal["exact", "compact"] = "exact"
    error_bounds: dict[str, float] = {}
    """For each tensor with a rounded input, the bound on its expected RMS error against the formula."""


class UpdateView(msgspec.Struct, frozen=True, omit_defaults=True):
    as_of_round: int
    state: Literal["committed", "rejected", "deferred"]
    round: int | None = None
    reason: str | None = None
    holders: list[str] | None = None
    is_lost: bool = False
    """The update is deferred, and every member has answered that it has no data of it."""


class MemberView(msgspec.Struct, frozen=True):
    name: str
    site: str
    address: str
    peer_id: int
    uplink_mbit: float | None
    downlink_mbit: float | None
    outbound_only: bool
    is_present: bool | None
    """Whether the peer answered the liveness check of the latest round. None in round 0, which had none."""


class RosterView(msgspec.Struct, frozen=True):
    round: int
    roster_version: int
    quorum_size: int
    settings: Settings
    members: list[MemberView]


class ChangeView(msgspec.Struct, frozen=True, omit_defaults=True):
    state: Literal["committed", "pending"]
    round: int | None = None
    """The round whose record holds the change."""
    waiting_for: str | None = None
    roster_version: int | None = None
    """The version that results from the committed change."""
