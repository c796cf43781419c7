"""Fleets, variables and sequences of steps that several groups use."""

from typing import Any

from hubfleet.ledger.roster import Settings
from simulator.config import FleetConfig, Site
from simulator.host import Host
from simulator.scenarios.context import RoundNumber
from simulator.scenarios.hosts import ALL, COORDINATORS, HUBS, Hosts, Receivers, SiteOf, Variable
from simulator.scenarios.metrics import LateUpdateCount, RoundsBehind, UpdateCount
from simulator.scenarios.steps import Apply, Expect, ExpectWithin, Select, Step, WaitForRound, WaitForTransfer

MODEL_BYTES = 80e6
HUNG_SECONDS = 1e9
FAST_SITE = Site(1, 500.0, 500.0)

COORDINATOR, HUB, RELAY, SITE, TARGET = map(Variable, ("coordinator", "hub", "relay", "site", "target"))

WAIT_FOR_SPREAD = WaitForTransfer(SiteOf(HUBS), ALL - HUBS)
"""Updates travel towards the hubs, so payload that leaves a hub's site for any other peer is the new model."""


def create_config(sites: tuple[Site, ...], settings: Settings, **options: Any) -> FleetConfig:
    """Return a fleet whose trainers submit exactly one update per round."""
    return FleetConfig(sites, settings, irregular_update_probability=0.0, **options)


def create_slow_training_config(sites: tuple[Site, ...], hub_count: int = 2, **options: Any) -> FleetConfig:
    """Return a fleet whose updates arrive from 6 to 66 s into a round, which leaves time to inject a fault."""
    settings = Settings(round_period=0.0, collect_timeout=180.0, hub_count=hub_count)
    return create_config(sites, settings, **{"training_time": 30.0} | options)


def compute_transfer_seconds(rate_mbit: float, byte_count: float = MODEL_BYTES) -> float:
    return 8 * byte_count / (rate_mbit * 1e6)


def start_fleet(round_number: int) -> list[Step]:
    """Start every host, and wait until all hold round_number."""
    return [Apply(Host.start), WaitForRound(round_number, ALL)]


def select_coordinator(timeout: float = 0.0) -> Step:
    return Select(COORDINATOR, COORDINATORS, timeout, host_count=1)


def select_relay(site: Hosts) -> Step:
    """Set RELAY to the first peer to which its site has sent two updates since the mark."""
    return Select(RELAY, Receivers(site, min_size=1.99)[0] & site, timeout=120.0)


def expect_complete_round(round_number: int, peer_count: int) -> list[Step]:
    """The round must have every peer's update for the round before, and no other update."""
    return [
        WaitForRound(round_number, ALL),
        Expect(LateUpdateCount(ALL, round_number, round_number) == 0),
        Expect(UpdateCount(round_number) == peer_count),
    ]


def expect_commit(round_number: RoundNumber, seconds: float) -> Step:
    return ExpectWithin(seconds, RoundsBehind(round_number) == 0, "commit")


def expect_catch_up(round_number: RoundNumber, hosts: Hosts, seconds: float) -> Step:
    return ExpectWithin(seconds, RoundsBehind(round_number, hosts) == 0, "catch up")
