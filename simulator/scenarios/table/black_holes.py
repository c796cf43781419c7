"""A path with a wrong MTU passes heartbeats, but no update or model. See journal/black-holes.md."""

import itertools
from collections.abc import Iterator

from hubfleet.ledger.roster import Settings
from simulator.config import Site, create_sites
from simulator.scenarios.context import Relative
from simulator.scenarios.hosts import ALL, HUBS, RecordedHubs, SiteOf, WithStatus
from simulator.scenarios.metrics import HostCount, PendingCount, RoundsBehind, SilentPeerCount
from simulator.scenarios.runner import Scenario
from simulator.scenarios.steps import (
    Expect,
    ExpectWithin,
    Finish,
    Heal,
    Mark,
    Partition,
    Select,
    Sleep,
    UseLargeHandshakes,
)
from simulator.scenarios.table.common import COORDINATOR, HUB, create_config, select_coordinator, start_fleet

ROUND_COUNT = 12
FAULTY_HOSTS = {"coordinator": COORDINATOR, "hub": HUB, "site-mates": SiteOf(HUB)[:2], "site": SiteOf(HUB)}
LAYOUTS = {
    **{name: (hosts, ALL - hosts, ALL - hosts) for name, hosts in FAULTY_HOSTS.items()},
    "tunnel": (SiteOf(HUB), SiteOf(COORDINATOR), ALL),
}
"""The two sides of the black hole, and the hosts that stay connected to a quorum."""
VARIANTS = {
    "staleness-1": (1, []),
    "large-handshakes": (1, [UseLargeHandshakes()]),
    "staleness-288": (288, []),
}


def list_scenarios() -> Iterator[Scenario]:
    for layout, direction, variant in itertools.product(LAYOUTS, ("both", "inbound", "outbound"), VARIANTS):
        (first, second, connected), (max_staleness, setup) = LAYOUTS[layout], VARIANTS[variant]
        sides = (second, first) if direction == "inbound" else (first, second)
        yield Scenario(
            f"{layout}-{direction}-{variant}",
            create_config(
                create_sites(3, 3, 3, 3),
                Settings(round_period=0.0, collect_timeout=2.0, max_staleness=max_staleness),
                training_time=0.5,
                scaled_model_bytes=1e6,
            ),
            [
                *setup,
                *start_fleet(3),
                select_coordinator(timeout=10.0),
                Select(HUB, (HUBS - COORDINATOR)[0], timeout=1.0),
                Mark("fault"),
                Mark(),
                Partition(*sides, is_one_way=direction != "both", is_black_hole=True),
                Sleep(60.0),
                Expect(SilentPeerCount(connected) == 0),
                Mark(),
                ExpectWithin(
                    10 * ROUND_COUNT,
                    RoundsBehind(Relative(1 + ROUND_COUNT), connected) == 0,
                    f"commit {ROUND_COUNT} rounds",
                ),
                Expect(PendingCount(connected, since="fault") == 0),
                Expect(
                    HostCount(RecordedHubs(Relative(1), Relative(ROUND_COUNT)) - connected) == 0,
                    "faulty hubs",
                ),
                Finish(),
            ],
            has_scaled_flow_control=False,
        )
    for heartbeat_interval, uplink_mbit in ((2.0, 0.128), (0.25, 1.0)):
        yield Scenario(
            f"repair-at-{uplink_mbit:g}-mbit",
            create_config(
                (Site(6, uplink_mbit, 10.0), *[Site(4, 100.0, 100.0)] * 3),
                Settings(round_period=20.0, collect_timeout=15.0, heartbeat_interval=heartbeat_interval),
                wan_latency=0.01,
            ),
            [
                *start_fleet(3),
                Partition(ALL[:6], ALL[6:], is_black_hole=True),
                Sleep(20.0),
                Heal(),
                Sleep(120.0),
                Expect(HostCount(WithStatus("state", "active")) == 18, "active peers"),
            ],
        )
