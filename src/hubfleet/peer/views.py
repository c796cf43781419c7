"""What a peer tells its local users. The field names are those of the HTTP API."""

from typing import Literal

import msgspec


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


class HubFrequency(msgspec.Struct, frozen=True):
    peer: str
    frequency: int


class OverlayView(msgspec.Struct, frozen=True):
    links: list[str]
    hubs: list[HubFrequency]


class IncludedUpdate(msgspec.Struct, frozen=True):
    update_id: str
    peer: str
    base_round: int
    sample_count: int
    weight: float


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


class UpdateView(msgspec.Struct, frozen=True, omit_defaults=True):
    as_of_round: int
    state: Literal["committed", "rejected", "deferred"]
    round: int | None = None
    reason: str | None = None
    holders: list[str] | None = None


class TrafficView(msgspec.Struct, frozen=True):
    """Frame bytes since the process started, without TLS and TCP overhead."""

    sent_bytes: int
    received_bytes: int
    sent_message_count: int
    catch_up_served_bytes: int
    """Bytes of committed models served to peers that were more than one round behind."""
