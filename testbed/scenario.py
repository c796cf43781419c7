"""The scenario file: the fleet, its network, the load and the faults. testbed/README.md lists every key."""

import csv
import math
import re
import tomllib
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Annotated, Any, Literal, TypeAlias

import msgspec

from hubfleet.errors import ConfigurationError
from hubfleet.ledger.roster import Settings
from promise_check.rounding import COMPACT_NORM_SHARE
from testbed.network.provider import Site
from testbed.workload import DEFAULT_PROFILE, Profile, Stragglers

Positive: TypeAlias = Annotated[float, msgspec.Meta(gt=0)]
Seconds: TypeAlias = Annotated[float, msgspec.Meta(ge=0)]
Count: TypeAlias = Annotated[int, msgspec.Meta(ge=1)]
Action: TypeAlias = Literal["kill", "pause", "wipe", "restore", "bit_flip", "partition", "starve", "throttle"]
Target: TypeAlias = Literal[
    "busiest_hub",
    "hub",
    "coordinator",
    "relay",
    "all_hubs",
    "half_of_hubs",
    "sites",
    "random_peers",
    "all_peers",
]
PartitionShape: TypeAlias = Literal["sides", "one_way", "three_way", "two_sites"]


class _Table(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    pass


class FleetTable(_Table, frozen=True):
    peer_count: Annotated[int, msgspec.Meta(ge=3)] = 12
    site_count: Count = 4
    uplink_mbit: Positive | None = None
    downlink_mbit: Positive | None = None
    sites_file: str | None = None
    """A CSV file, relative to the scenario file, which replaces the four keys above."""
    rate_scale: Positive = 1.0
    nat_max_uplink_mbit: Annotated[float, msgspec.Meta(ge=0)] = 0.0
    """The sites with at most this uplink, before rate_scale, are outbound-only and behind NAT."""
    inventory_rates: Literal["true", "wrong", "none"] = "true"
    parameter_count: Count = 10_000
    adapter_rank: Annotated[int, msgspec.Meta(ge=0)] = 0
    """Of the LoRA matrices in the seeded model. They are part of parameter_count."""


class NetworkTable(_Table, frozen=True):
    provider: Literal["namespaces", "loopback"] = "namespaces"
    queue_seconds: Positive = 0.1
    congestion_control: Annotated[str, msgspec.Meta(pattern=r"^[a-z0-9_]+$")] = "cubic"
    mtu: Annotated[int, msgspec.Meta(ge=1500, le=9000)] = 1500
    """Larger frames save CPU between machines. Rates and byte counts stay those of an MTU of 1500."""
    nat_idle_seconds: Count = 10


class BoxesTable(_Table, frozen=True):
    """Impairments of every box, which are no faults: each promise and deadline still applies."""

    stall_seconds: Seconds = 0.0
    mean_stall_interval: Positive = 30.0
    disk_mb_per_second: Positive | None = None


class LoadTable(_Table, frozen=True):
    kind: Literal["api", "trainer"] = "api"
    trainer: Literal["seeded", "synthetic"] = "seeded"
    """For the kind "trainer". Only separate machines support "synthetic"."""
    training_seconds: Seconds = 0.5
    """An API client waits a random time of up to this before each update."""
    single_update_sites: tuple[str, ...] = ()
    """Their API clients submit only for round 0, and the load lasts until that is acknowledged."""
    training_range_seconds: tuple[Seconds, Seconds] = (0.0, 0.0)
    """The seeded trainer of each peer draws its mean training time from this range."""
    hung_share: Annotated[float, msgspec.Meta(ge=0, le=1)] = 0.0
    slow_share: Annotated[float, msgspec.Meta(ge=0, le=1)] = 0.0
    first_straggler_round: Count = 1
    sample_count_range: tuple[Count, Count] = (20, 2000)
    trained_pattern: str = DEFAULT_PROFILE.trained_pattern
    warm_up_round_count: Annotated[int, msgspec.Meta(ge=0)] = 1
    round_count: Annotated[int, msgspec.Meta(ge=0)] = 3
    idle_seconds: Seconds = 0.0

    def __post_init__(self) -> None:
        try:
            re.compile(self.trained_pattern)
        except re.error as error:
            raise ValueError(f"trained_pattern {self.trained_pattern!r} is invalid: {error}") from error

    @property
    def profile(self) -> Profile:
        return Profile(self.sample_count_range, self.trained_pattern)

    @property
    def stragglers(self) -> Stragglers:
        return Stragglers(self.hung_share, self.slow_share, self.first_straggler_round)


class Deadlines(_Table, frozen=True):
    catch_up: Positive = 60.0
    commit_gap: Positive = 600.0
    settle: Positive = 120.0
    """For the last updates to be included, once the faults are healed and the load has stopped."""


class Fault(_Table, frozen=True):
    action: Action
    target: Target
    share: Annotated[float, msgspec.Meta(gt=0, le=1)] = 0.3
    sites: tuple[str, ...] = ()
    """Replaces the random choice of the target "sites"."""
    round: Count | None = None
    phase: Literal["open", "collect", "vote"] = "open"
    time: Seconds | None = None
    delay: Seconds = 0.0
    min_held_update_count: Count = 2
    duration: Seconds = 0.0
    duration_round_count: Annotated[int, msgspec.Meta(ge=0)] = 0
    shape: PartitionShape = "sides"
    flap_interval: Positive | None = None
    factor: Annotated[float, msgspec.Meta(gt=0, lt=1)] = 0.25
    file_pattern: str = "state"

    def __post_init__(self) -> None:
        if (self.round is None) == (self.time is None):
            raise ValueError("exactly one of round and time must be set")
        if Path(self.file_pattern).is_absolute() or ".." in self.file_pattern:
            raise ValueError(f"file_pattern {self.file_pattern!r} must stay inside the data directory")


class RandomFaults(_Table, frozen=True):
    duration: Positive
    mean_interval: Positive = 10.0
    max_fault_duration: Positive = 20.0
    actions: Annotated[tuple[Action, ...], msgspec.Meta(min_length=1)] = (
        "kill",
        "pause",
        "wipe",
        "restore",
        "bit_flip",
        "partition",
    )


class Scenario(_Table, frozen=True):
    seed: int = 0
    fleet: FleetTable = FleetTable()
    network: NetworkTable = NetworkTable()
    boxes: BoxesTable = BoxesTable()
    settings: Settings = msgspec.field(default_factory=Settings)
    load: LoadTable = LoadTable()
    deadlines: Deadlines = Deadlines()
    faults: tuple[Fault, ...] = ()
    random_faults: RandomFaults | None = None

    def __post_init__(self) -> None:
        actions = [fault.action for fault in self.faults]
        actions += self.random_faults.actions if self.random_faults else ()
        if "partition" in actions and self.network.provider == "loopback":
            raise ValueError('the action "partition" needs network.provider = "namespaces"')
        if self.fleet.nat_max_uplink_mbit and self.network.provider == "loopback":
            raise ValueError('fleet.nat_max_uplink_mbit needs network.provider = "namespaces"')

    @property
    def precision(self) -> str:
        """In a compact fleet, each round's record states its own precision."""
        return "compact" if self.settings.is_compact else "exact"

    @property
    def max_update_norm(self) -> float:
        return (self.settings.max_update_norm or math.inf) * (
            COMPACT_NORM_SHARE if self.settings.is_compact else 1
        )


def _apply_override(document: dict[str, Any], override: str) -> None:
    path, separator, text = override.partition("=")
    if not separator:
        raise ConfigurationError(f"--set {override!r} is not of the form KEY=VALUE")
    value = text
    with suppress(tomllib.TOMLDecodeError):  # Anything that is not a TOML value is an unquoted string.
        value = tomllib.loads(f"value = {text}")["value"]
    *parents, key = (int(part) if part.isdigit() else part for part in path.split("."))
    node: Any = document
    try:
        for parent in parents:
            node = node[parent] if isinstance(parent, int) else node.setdefault(parent, {})
        node[key] = value
    except (LookupError, TypeError, AttributeError) as error:
        raise ConfigurationError(f"--set {override!r}: the scenario has no table for {path}") from error


def _read_document(path: Path, descendants: tuple[Path, ...] = ()) -> dict[str, Any]:
    """Return the file's keys on top of those of the file that its key `extends` names."""
    if path.resolve() in descendants:
        raise ConfigurationError(f"{path} extends itself")
    document = tomllib.loads(path.read_text(encoding="utf-8"))
    if isinstance(fleet := document.get("fleet"), dict) and isinstance(fleet.get("sites_file"), str):
        fleet["sites_file"] = str(path.parent / fleet["sites_file"])
    if "extends" not in document:
        return document
    merged = _read_document(path.parent / str(document.pop("extends")), (*descendants, path.resolve()))
    for key, value in document.items():
        are_tables = isinstance(value, dict) and isinstance(merged.get(key), dict)
        merged[key] = merged[key] | value if are_tables else value
    return merged


def read_scenario(path: Path, overrides: Sequence[str] = ()) -> Scenario:
    """Read path. Each override is KEY=VALUE with a dotted key, such as faults.0.action=pause."""
    try:
        document = _read_document(path)
        for override in overrides:
            _apply_override(document, override)
        scenario = msgspec.convert(document, Scenario)
    except (OSError, tomllib.TOMLDecodeError, msgspec.ValidationError) as error:
        raise ConfigurationError(f"{path}: {error}") from error
    if unknown := set(document.get("settings", ())).difference(Settings.__struct_fields__):
        raise ConfigurationError(f"{path}: unknown keys in [settings]: {sorted(unknown)}")
    return scenario


def build_sites(fleet: FleetTable) -> list[Site]:
    """Return the sites with their true link rates, after rate_scale."""
    if fleet.sites_file is None:
        if fleet.site_count > fleet.peer_count:
            raise ConfigurationError(f"site_count {fleet.site_count} exceeds peer_count {fleet.peer_count}")
        sizes = [len(range(index, fleet.peer_count, fleet.site_count)) for index in range(fleet.site_count)]
        rows = [
            (f"site{i:03d}", size, fleet.uplink_mbit, fleet.downlink_mbit) for i, size in enumerate(sizes)
        ]
    else:
        try:
            with open(fleet.sites_file, newline="", encoding="utf-8") as file:
                rows = [
                    (
                        row["site"],
                        int(row["peer_count"]),
                        float(row["uplink_mbit"]),
                        float(row["downlink_mbit"]),
                    )
                    for row in csv.DictReader(file)
                ]
        except (OSError, KeyError, ValueError) as error:
            raise ConfigurationError(f"cannot read sites_file {fleet.sites_file}: {error!r}") from error
    scale = fleet.rate_scale
    return [
        Site(
            name,
            size,
            up and up * scale,
            down and down * scale,
            (up or math.inf) <= fleet.nat_max_uplink_mbit,
        )
        for name, size, up, down in rows
    ]
