"""The parameters of one simulated run, and its result file."""

from pathlib import Path

import msgspec


class Parameters(msgspec.Struct, frozen=True, kw_only=True):
    """Times are in seconds."""

    sites_file: str = "benchmarks/fleets/sites-4000.csv"
    peer_count: int | None = None
    """The sites of sites_file are repeated, or cut off, to reach it."""
    max_site_size: int | None = None
    """Removes the further peers of each site. The hub count stays that of the whole fleet."""
    round_count: int = 36
    seed: int = 1
    model_bytes: float = 80e6
    round_period: float = 300.0
    heartbeat_interval: float = 2.0
    request_factor: int = 1
    training_time: float = 30.0
    """The median. Peers take from 0.2 to 2.2 times as long."""
    faults: tuple[str, ...] = ()
    has_daily_outages: bool = False
    has_dense_outages: bool = False
    counts_message_types: bool = False
    time_limit: float | None = None
    """Of wall time. A run that reaches it ends without the audit."""


class Usage(msgspec.Struct):
    """Totals by peer id."""

    wan_sent_bytes: list[float]
    wan_received_bytes: list[float]
    wan_message_count: list[float]
    sent_message_count: list[float]
    vector_written_bytes: list[float]
    """Models, updates, batches and slices."""
    metadata_written_bytes: list[float]
    """Records and the state file."""


class RoundResult(msgspec.Struct):
    """Covers the time since the previous commit."""

    round: int
    commit_time: float
    gap_seconds: float
    update_count: int
    record_bytes: int
    mean_sent_message_count: float
    max_handled_message_count: float
    """Sent and received by the busiest peer."""
    max_handled_messages_per_second: float
    max_wan_bytes: float
    """Sent and received by the busiest peer."""
    roles: dict[str, dict[str, float]] = {}
    """See RoleMeter.close_round."""


class ElectionResult(msgspec.Struct):
    """A peer's cycles count until its hubs last changed, within the first heartbeats of its election."""

    round: int
    attempt: int
    peer_count: int
    median_cycle_count: float
    max_cycle_count: int
    max_seconds: float
    agreeing_share: float
    """Of the peers, those with the most frequent top-ranked hub."""


class Outage(msgspec.Struct):
    kind: str
    start_time: float
    peer_count: int
    end_time: float | None = None


class RunResult(msgspec.Struct, kw_only=True):
    """Round 1 is a warm-up: its traffic, writes and updates are left out, and rounds and elections list it."""

    parameters: Parameters
    is_audited: bool
    cpu_seconds: float
    peak_memory_bytes: int
    link_bound_seconds: float
    sites: list[str]
    """By peer id."""
    rounds: list[RoundResult]
    elections: list[ElectionResult]
    outages: list[Outage]
    usage: Usage | None
    """From the commit of round 1 to the last commit in rounds."""
    latencies: dict[str, list[float]]
    """By site."""
    acknowledged_count: int
    """The updates that were handed in for a round in rounds."""
    included_count: int
    on_time_count: int
    """Included in the round after their base round."""
    catch_up_seconds: dict[str, list[float]]
    """By kind of outage, for each peer that returned without the latest round or restarted."""
    message_types: dict[str, tuple[int, float, int, float]]
    """By type, over the time of usage: messages and bytes, then messages and bytes between sites."""
    violation_counts: dict[str, int]
    violations: list[str]


def write_result(result: RunResult, path: Path) -> None:
    temporary_path = path.with_suffix(".tmp")
    temporary_path.write_bytes(msgspec.json.encode(result))
    temporary_path.replace(path)


def read_result(path: Path) -> RunResult:
    return msgspec.json.decode(path.read_bytes(), type=RunResult)
