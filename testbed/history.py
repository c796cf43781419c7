"""What a run records. Times are seconds on the machine's monotonic clock, or Unix times on separate machines."""

import msgspec

from hubfleet.audit.checks import RoundClaim, Violation
from testbed.network.provider import ByteCount, SitePair
from testbed.verification import RoundErrors
from testbed.views import RoundView, UpdateView


class Condition(msgspec.Struct, frozen=True):
    """The faults in force from time until the next condition.

    A fault is recorded after it is applied, and its end before it is undone, so the fleet was never more
    connected than recorded.
    """

    time: float
    stopped: frozenset[str] = frozenset()
    paused: frozenset[str] = frozenset()
    damaged: frozenset[str] = frozenset()
    """Peers whose store was damaged, until they report that they are voters again."""
    blocked: frozenset[SitePair] = frozenset()


class Sample(msgspec.Struct, frozen=True, array_like=True):
    """A change of the round in a peer's status. None: it is recovering or does not answer."""

    time: float
    round: int | None


class Submission(msgspec.Struct):
    """One update that a client handed in, through any number of identical requests."""

    peer: str
    base_round: int
    sample_count: int
    time: float
    update_id: str | None = None
    """Set once the update is acknowledged."""
    final_state: UpdateView | None = None
    training_seconds: float | None = None


class Usage(msgspec.Struct, frozen=True, array_like=True):
    """The kernel's counters of one peer process, from its start."""

    pid: int
    cpu_seconds: float
    written_bytes: int
    peak_rss_bytes: int


class CatchUp(msgspec.Struct):
    """How the peers of one fault reached the round that was the latest when the fault ended."""

    target_round: int
    seconds: float | None = None
    """Until the last of them reported it. None if one did not within the deadline."""
    served_bytes: int = 0
    hub_served_bytes: int = 0
    """By the peers that were hubs at any time during the catch-up."""
    site_down_bytes: dict[str, int] = {}
    site_model_counts: dict[str, int] = {}
    """How many different rounds the peers of each site adopted meanwhile."""


class FaultEvent(msgspec.Struct):
    action: str
    target: str
    peers: list[str]
    open_round: int
    start_time: float
    end_time: float | None = None
    held_update_count: int | None = None
    """Of the busiest hub or the relay, when the phase "collect" triggered the fault."""
    catch_up: CatchUp | None = None


class History(msgspec.Struct):
    site_by_peer: dict[str, str]
    max_staleness: int
    outbound_only_sites: frozenset[str] = frozenset()
    conditions: list[Condition] = []
    faults: list[FaultEvent] = []
    samples: dict[str, list[Sample]] = {}
    claims: list[RoundClaim] = []
    first_report_times: dict[int, float] = {}
    """When any peer first reported each round, or a later one."""
    missing_copy_counts: dict[int, int] = {}
    """For each round, how many of the 3 required model files were not on disk at its first report."""
    byte_counts: dict[str, dict[int, ByteCount]] = {}
    """For each site and round, the link's counters when the site first reported the round."""
    peak_rss_bytes: dict[str, int] = {}
    usages: dict[str, dict[int, Usage]] = {}
    """For each peer and round, its counters when it first reported the round."""
    first_copy_times: dict[int, float] = {}
    """When the first file with each round's model was written."""
    upload_intervals: list[tuple[float, float]] = []
    """When one of the slowest uplinks was busy."""
    planned_hubs: dict[int, set[str]] = {}
    """For each round, the peers that the fleet named as its hubs at any time before its commit."""
    coordinator_reports: dict[int, list[str]] = {}
    """For each round, the coordinator that each peer named when it reported the round before."""
    round_errors: list[RoundErrors] = []
    submissions: list[Submission] = []
    slowed_fits: set[tuple[str, int]] = set()
    """The peer and the base round of each fit that the scenario makes slow, or hang."""
    destroyed_copies: dict[str, list[tuple[str, float]]] = {}
    """For each update id, the peer and the time of each copy that a fault has destroyed."""
    members_after_round: dict[int, list[str]] = {}
    """In ascending order from round -1. Empty if every peer is a member throughout."""
    rounds: dict[int, RoundView] = {}
    violations: list[Violation] = []
    """Found by checks that need the live fleet or the models."""
    errors: list[str] = []
    """Why the run did not do what its scenario says, such as a fault that was never triggered."""
    load_start_time: float = 0.0
    load_end_time: float = 0.0
    end_time: float = 0.0
