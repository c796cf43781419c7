"""Fleets without a failure, measured against what their links allow."""

from collections.abc import Iterator
from dataclasses import replace

import msgspec

from hubfleet.ledger.roster import Precision, Settings
from simulator.config import FleetConfig, Site
from simulator.host import Host
from simulator.scenarios.context import Relative
from simulator.scenarios.hosts import ALL
from simulator.scenarios.metrics import (
    CommitGap,
    LateUpdateCount,
    ReplacedHubCount,
    RoundsBehind,
    ThroughputShare,
)
from simulator.scenarios.runner import Scenario
from simulator.scenarios.steps import (
    Apply,
    Expect,
    ExpectWithin,
    Mark,
    SetCatchUpTimeout,
    SetDiskRate,
    SetTrainingTime,
    Sleep,
    Stall,
    Step,
    UseClientLoops,
    WaitForRound,
)
from simulator.scenarios.table.common import MODEL_BYTES, compute_transfer_seconds, create_config

MIN_THROUGHPUT_SHARE = 0.8
MAX_LINK_BOUND_FACTOR = 1.15
REFERENCE_SITES = (
    *(Site(size, 10.0, 30.0, round_trip_time=0.07) for size in (1, 1, 2, 2)),
    *(Site(size, 15.0, 100.0, round_trip_time=0.05) for size in (1, 1, 2, 2)),
    *(Site(size, 100.0, 100.0, round_trip_time=0.03) for size in (1, 2, 2, 3, 4)),
    *(Site(size, 500.0, 500.0, round_trip_time=0.02) for size in (2, 4, 6)),
)
"""The four classes of benchmarks/fleets/sites-1000.csv in about its proportions, with 36 peers."""


def compute_link_bound(config: FleetConfig) -> float:
    """Return the seconds in which each site can upload one model and then download one, with any choice of hubs."""
    uplinks = [site.uplink_mbit for site in config.sites]
    downlinks = [site.downlink_mbit for site in config.sites]
    copy_count = len(config.sites) - 1
    collect_mbit = min(*uplinks, sum(downlinks) / copy_count)
    spread_mbit = min(*downlinks, sum(uplinks) / copy_count)
    return sum(
        compute_transfer_seconds(rate, config.scaled_model_bytes) for rate in (collect_mbit, spread_mbit)
    )


def list_scenarios() -> Iterator[Scenario]:
    yield from _list_throughput_scenarios()
    yield from _list_reference_scenarios()
    yield Scenario(
        "eight-boxes-at-10-mbit",
        create_config((Site(1, 10.0, 10.0),) * 8, Settings(), chunk_count=77, scaled_model_bytes=MODEL_BYTES),
        [
            SetCatchUpTimeout(ALL, 64.0 + 18.0),  # One download, and the time that P4 allows for timeouts.
            Apply(Host.start),
            ExpectWithin(4 * 300.0, RoundsBehind(4) == 0, "commit 4 rounds"),
            Expect(LateUpdateCount(ALL, 1, 4) == 0),
        ],
    )


def _create_throughput_scenario(name: str, config: FleetConfig, round_count: int, *setup: Step) -> Scenario:
    """The links allow one update per peer in each round period or link bound, whichever is longer."""
    round_seconds = max(config.settings.round_period, compute_link_bound(config))
    return Scenario(
        name,
        config,
        [
            *setup,
            Apply(Host.start),
            WaitForRound(1),
            Mark(),
            Sleep((round_count - 0.5) * round_seconds),
            Mark("end"),
            WaitForRound(Relative(1, "end")),  # The interval runs from one commit to another.
            Expect(ThroughputShare(round_seconds) >= MIN_THROUGHPUT_SHARE),
        ],
    )


def _list_throughput_scenarios() -> Iterator[Scenario]:
    for name, rate_mbit, model_bytes, settings, training_time, round_count in (
        ("H1-overload", 20.0, 8e5, Settings(round_period=6.0, collect_timeout=3.6), 2.0, 12),
        ("H1-overload-default-timing", 2.0, 4e6, Settings(), 100.0, 3),
    ):
        config = create_config(
            (Site(2, rate_mbit, rate_mbit),) * 20, settings, chunk_count=16, scaled_model_bytes=model_bytes
        )
        setup = UseClientLoops(), SetTrainingTime(ALL, training_time)
        yield _create_throughput_scenario(name, config, round_count, *setup)

    settings = Settings(round_period=30.0, collect_timeout=18.0)
    config = create_config(
        (Site(2, 1.0, 3.0),) * 8, settings, training_time=1.0, chunk_count=16, scaled_model_bytes=8e6
    )
    needed_mbit = compute_link_bound(config) / settings.round_period
    for percent in (400, 200, 140, 100, 70, 50, 35, 25):
        uplink_mbit = needed_mbit * percent / 100
        sites = (Site(2, uplink_mbit, 3 * uplink_mbit),) * 8
        name, config = f"sweep-{percent}-percent", replace(config, sites=sites)
        yield _create_throughput_scenario(name, config, 8)
        if percent in (100, 25):
            yield _create_throughput_scenario(f"{name}-client-loops", config, 8, UseClientLoops())
        if percent in (100, 70):  # The exact precision misses the limit on some seeds.
            compact_settings = msgspec.structs.replace(settings, precision=Precision.COMPACT)
            fleet = replace(
                config, settings=compact_settings, coordinates_per_peer=4, dense_value_count=2**17
            )
            yield replace(_create_throughput_scenario(f"{name}-compact", fleet, 8), chunk_count=16)
            if percent == 100:
                loops = _create_throughput_scenario(
                    f"{name}-client-loops-compact", fleet, 8, UseClientLoops()
                )
                yield replace(loops, chunk_count=16)


def _list_reference_scenarios() -> Iterator[Scenario]:
    config = create_config(
        REFERENCE_SITES,
        Settings(round_period=0.0),
        training_time=0.0,
        coordinates_per_peer=1024,  # So that the headers of files add little to their scaled sizes.
        chunk_count=77,
        scaled_model_bytes=MODEL_BYTES,
        lan_mbit=1000.0,
    )
    max_seconds = MAX_LINK_BOUND_FACTOR * compute_link_bound(config)
    for name, faults, limits in (
        ("link-bound", [], [Expect(CommitGap(1, 3) <= max_seconds)]),
        ("stalls-of-2-s", [Stall(ALL, 2.0, mean_interval=20.0)], []),
        ("disks-of-10-mb-per-s", [SetDiskRate(ALL, 10e6)], []),
    ):
        yield Scenario(
            f"reference-{name}",
            config,
            [
                Apply(Host.start),
                *faults,
                WaitForRound(3),
                *limits,
                Expect(ReplacedHubCount() == 0),
                Expect(LateUpdateCount(ALL, 1, 3) == 0),
            ],
        )
