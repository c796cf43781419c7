"""Lost hubs and coordinators, live ones that must stay, and partitions. See journal/failover.md."""

import itertools
from collections.abc import Iterator
from dataclasses import replace

from hubfleet.ledger.roster import Settings
from simulator.checkers.p5_progress import MAX_COMMIT_GAP_SECONDS
from simulator.config import FleetConfig, Site, create_sites
from simulator.host import Host
from simulator.scenarios.context import Relative
from simulator.scenarios.hosts import (
    ALL,
    COORDINATORS,
    HUBS,
    Avoiding,
    Following,
    Hosts,
    LinkedTo,
    RecordedHubs,
    Running,
    SiteOf,
    WithStatus,
)
from simulator.scenarios.metrics import (
    AbsentPeerCount,
    AcknowledgedCount,
    CommitDelay,
    CommitGap,
    HostCount,
    LatestRound,
    LateUpdateCount,
    MaxSiteTraffic,
    ReplacedHubCount,
    RoundsBehind,
    SecondsSinceCommit,
    UpdateCount,
    WanModels,
)
from simulator.scenarios.runner import Scenario
from simulator.scenarios.steps import (
    Apply,
    Expect,
    ExpectThroughout,
    ExpectWithin,
    Finish,
    HealAll,
    Mark,
    Partition,
    ResetConnections,
    Select,
    SetCatchUpTimeout,
    SetDiskLatency,
    SetFirewall,
    SetLinkRate,
    SetMinDiskLatency,
    Sleep,
    Stall,
    Step,
    UseEvenSampleCounts,
    WaitForRound,
    WaitUntil,
)
from simulator.scenarios.table.common import (
    COORDINATOR,
    FAST_SITE,
    HUB,
    HUNG_SECONDS,
    TARGET,
    WAIT_FOR_SPREAD,
    create_config,
    create_slow_training_config,
    expect_commit,
    select_coordinator,
    start_fleet,
)

STOPS = {"killed": Host.kill, "lose-power": Host.lose_power, "paused": Host.pause}
MAX_FAILOVER_SECONDS = 30.0


def list_scenarios() -> Iterator[Scenario]:
    yield from _list_coordinator_scenarios()
    yield from _list_hub_scenarios()
    yield from _list_partition_scenarios()
    yield from _list_reachability_scenarios()


def _list_coordinator_scenarios() -> Iterator[Scenario]:
    config = create_slow_training_config(create_sites(*[2] * 8), hub_count=4)
    failure_timeout = config.settings.failure_timeout
    start = [*start_fleet(2), Sleep(5.0), select_coordinator()]
    is_followed = HostCount(Following(COORDINATOR)) == 16
    yield Scenario(
        "killed-hubs-are-replaced",
        config,
        [
            *start,
            Select(TARGET, HUBS, host_count=4),
            Apply(Host.kill, TARGET),
            ExpectWithin(failure_timeout, HostCount(Avoiding(TARGET)) == 12, "name other hubs"),
            Finish(),
        ],
    )
    yield Scenario(
        "firewall-before-coordinator",
        config,
        [
            *start,
            Select(TARGET, LinkedTo(COORDINATOR)[0]),
            SetFirewall(TARGET, COORDINATOR, "reject"),
            SetFirewall(COORDINATOR, TARGET, "reject"),
            ResetConnections(COORDINATOR, TARGET),
            ExpectThroughout(failure_timeout + 1.5, is_followed, "followers"),
            WaitForRound(3),
            Expect(ReplacedHubCount(3) == 0),
            Finish(),
        ],
    )
    yield Scenario(
        "every-disk-hangs-before-promises",
        config,
        [
            *start,
            WaitForRound(3),
            SetDiskLatency(ALL, HUNG_SECONDS),
            Sleep(config.settings.request_timeout),
            select_coordinator(),
            ExpectThroughout(3 * failure_timeout, is_followed, "followers"),
            Finish(),
        ],
    )
    yield Scenario(
        "every-disk-takes-4-s",
        create_config(create_sites(3, 2, 2), Settings(round_period=0.0, collect_timeout=15.0)),
        [*start_fleet(2), SetDiskLatency(ALL, 4.0), expect_commit(3, 164), Finish()],
    )
    yield Scenario(
        "coordinator-in-minority",
        config,
        [
            *start,
            Select(TARGET, ALL - (ALL - COORDINATOR)[6:]),
            Partition(TARGET, ALL - TARGET),
            ExpectWithin(13.0, HostCount(TARGET & WithStatus("state", "isolated")) == 7, "report isolated"),
        ],
    )
    for suffix, slow_down_disks in (("", SetDiskLatency), ("-constant-delay", SetMinDiskLatency)):
        yield Scenario(
            f"no-survivor-is-isolated{suffix}",
            config,
            [
                *start,
                slow_down_disks(ALL, 2.5),
                Apply(Host.lose_power, HUBS),
                ExpectThroughout(30.0, HostCount(WithStatus("state", "isolated")) == 0, "isolated peers"),
            ],
        )
    steps = start_fleet(1)
    for stop in STOPS.values():
        lose_coordinator = [Select(TARGET, COORDINATORS[0], 60.0), Apply(stop, TARGET), Sleep(10.0)]
        steps += [Mark(), Sleep(270.0), *lose_coordinator * 3, WaitForRound(Relative(1)), HealAll()]
    yield Scenario(
        "three-coordinators-per-round",  # Each round also waits for the collect timeout.
        create_config(create_sites(3, 2, 2), Settings(), training_time=400.0),
        [*steps, Finish(), Expect(CommitGap(2) <= MAX_COMMIT_GAP_SECONDS)],
    )
    steps = []
    for number in (1, 3, 5):
        steps += [*start_fleet(number), Sleep(3.0), select_coordinator()]
        steps += [Apply(Host.kill, COORDINATOR), WaitForRound(number + 1)]
    yield Scenario(
        "no-slow-successor",
        create_slow_training_config(
            (Site(2, 500.0, 500.0),) * 4 + (Site(2, 10.0, 20.0),) * 6, hub_count=3, training_time=10.0
        ),
        [
            *steps,
            Finish(),
            Mark(),
            Expect(HostCount(RecordedHubs(1, Relative()) & ALL[8:]) == 0, "slow hubs"),
        ],
    )
    yield Scenario(
        "no-slow-first-coordinator",  # Every site runs its first election before it has heard of another.
        FleetConfig((FAST_SITE,) * 2 + (Site(2, 15.0, 100.0),) * 6),
        [
            *(Partition(ALL[:end], ALL[end:]) for end in (1, *range(2, 14, 2))),
            Apply(Host.start),
            Sleep(5.0),
            HealAll(),
            WaitForRound(1, ALL),
            Expect(HostCount(RecordedHubs(1)[0] & ALL[2:]) == 0, "slow coordinators"),
        ],
    )


def _list_hub_scenarios() -> Iterator[Scenario]:
    for (name, stop), period in itertools.product(STOPS.items(), (300.0, 0.0)):
        # Round 2 opens one period after the start. A killed process refuses connections, which shows at once.
        max_delay = 10.0 if stop is Host.kill else MAX_FAILOVER_SECONDS
        is_in_time = (
            SecondsSinceCommit(0) <= period + MAX_FAILOVER_SECONDS if period else CommitDelay(2) <= max_delay
        )
        yield Scenario(
            f"all-hubs-{name}-period-{period:g}",
            create_config(create_sites(5, 4, 4, 2, 1), Settings(period, hub_count=3), training_time=30.0),
            [
                *start_fleet(1),
                WaitUntil(AcknowledgedCount(ALL, base_round=1) >= 15, 600),
                Select(TARGET, HUBS, host_count=3),
                Mark(),
                Apply(stop, TARGET),
                WaitForRound(2),
                Expect(is_in_time),
                WaitForRound(2, ALL - TARGET),
                Expect(AbsentPeerCount(ALL - TARGET, 2, 2) == 0),
            ],
        )
    for name, hubs in (
        ("hub-killed", HUBS - COORDINATORS),
        ("hub-paused", HUBS - COORDINATORS),
        ("hubs-paused", HUBS),
    ):
        yield Scenario(
            f"short-timeout-{name}",
            create_config(
                create_sites(*[3] * 4),
                Settings(round_period=0.0, collect_timeout=2.0, hub_count=2),
                training_time=0.3,
            ),
            [
                *start_fleet(3),
                Mark(),
                WaitUntil(WanModels() >= 3, 2.0),  # Every site has sent its batch, and no hub has its sum.
                Select(TARGET, hubs),
                Apply(STOPS[name.partition("-")[2]], TARGET),
                expect_commit(4, 30),
                Expect(UpdateCount(4) > 0),
                Expect(HostCount(RecordedHubs(4) & TARGET) == 0, "failed hubs in the record"),
            ],
        )
    # No site may send more than its batch and the lost hub's shard of it once more.
    yield Scenario(
        "H3-hub-killed-on-shaped-links",
        create_config(
            (Site(3, 10.0, 30.0),) * 8 + (Site(3, 100.0, 100.0),) * 8,
            Settings(round_period=30.0, collect_timeout=18.0, hub_count=4),
            chunk_count=16,
            scaled_model_bytes=12e6,
            lan_mbit=1000.0,
        ),
        [
            UseEvenSampleCounts(),
            *start_fleet(2),
            Stall(ALL, 1.0, mean_interval=15.0),
            Mark(),
            WaitUntil(MaxSiteTraffic(ALL[:24]) >= 0.5, 30.0),
            Select(HUB, (HUBS - COORDINATORS)[0]),
            Apply(Host.kill, HUB),
            WAIT_FOR_SPREAD,
            Mark("spread"),
            WaitForRound(3),
            Expect(ReplacedHubCount(3) == 1),
            Expect(
                MaxSiteTraffic(ALL[:24], until="spread") <= 1.1 * (1 + 1 / 4), "models uploaded by a site"
            ),
            Expect(LateUpdateCount(ALL - HUB, 3, 3) == 0),
            Expect(CommitGap(3, 3) <= 30.0 + 2 * Settings().failure_timeout),
        ],
    )


def _list_partition_scenarios() -> Iterator[Scenario]:
    settings = Settings(round_period=0.0, collect_timeout=15.0)
    for size in (2, 10):
        yield Scenario(
            f"bridge-between-sides-of-{size}",
            create_config(create_sites(size, 1, size), settings),
            [
                *start_fleet(2),
                Partition(ALL[:size], ALL[-size:]),
                Mark(),
                WaitForRound(Relative(6), ALL),
                Expect(AbsentPeerCount(ALL, Relative(4), Relative(6)) == 0),
                Finish(),
            ],
        )
    is_isolated = WithStatus("state", "isolated") & WithStatus("round", 2)
    yield Scenario(
        "minority-commits-nothing",
        create_config(create_sites(4, 3), settings),
        [
            *start_fleet(2),
            Partition(ALL[:4], ALL[4:]),
            WaitForRound(8, ALL[:4]),
            Expect(HostCount(ALL[4:] & is_isolated) == 3, "isolated peers in round 2"),
            Finish(),
            Expect(AbsentPeerCount(ALL[4:], 9, base_round=2) == 0),
        ],
    )
    for name in ("killed", "lose-power"):
        yield Scenario(
            f"bare-majority-after-all-{name}",
            create_config(create_sites(4, 3, 2), settings),
            [
                *start_fleet(2),
                Apply(STOPS[name]),
                Apply(Host.start, ALL[:4]),
                ExpectThroughout(100.0, LatestRound() == 2, "latest round"),
                Apply(Host.start, ALL[-1]),
                WaitForRound(5, Running()),
                Finish(),
            ],
        )


def _list_reachability_scenarios() -> Iterator[Scenario]:
    """Each fault may cost what the loss of all hubs may, and only once."""
    period, round_count = 20.0, 8
    config = create_config(
        (Site(3, 500.0, 500.0),) * 2 + (Site(3, 100.0, 100.0),) * 4,
        Settings(round_period=period, collect_timeout=12.0, hub_count=2),
        chunk_count=8,
        scaled_model_bytes=4e6,
    )

    def expect_rounds(hosts: Hosts, max_replaced_count: int) -> list[Step]:
        return [
            Mark(),
            ExpectWithin(
                round_count * period + MAX_FAILOVER_SECONDS,
                RoundsBehind(Relative(round_count)) == 0,
                f"commit {round_count} rounds",
            ),
            Expect(CommitGap(Relative(1)) <= period + MAX_FAILOVER_SECONDS),
            Expect(ReplacedHubCount(Relative(1)) <= max_replaced_count),
            Expect(LateUpdateCount(hosts, Relative(3)) == 0),
        ]

    slow_sites = (Site(3, 500.0, 500.0),) * 2 + (Site(3, 20.0, 20.0),) * 6
    for name, fleet in (
        ("fast", config),
        ("slow", replace(config, sites=slow_sites, scaled_model_bytes=10e6)),
    ):
        yield Scenario(
            f"H2-fastest-sites-cut-others-{name}",
            fleet,
            [*start_fleet(2), Partition(ALL[:3], ALL[3:6]), *expect_rounds(ALL, 1), Finish()],
        )
    for name, fault in (
        ("nothing", [Partition(ALL - TARGET, TARGET, is_one_way=True)]),
        # One model needs 53 minutes at that rate, which is outside promise P4.
        (
            "only-heartbeats",
            [SetLinkRate(TARGET, "downlink", 0.01, is_lan=True), SetCatchUpTimeout(TARGET, HUNG_SECONDS)],
        ),
    ):
        yield Scenario(
            f"H3-hubs-receive-{name}",
            replace(config, lan_mbit=1000.0),
            [
                *start_fleet(2),
                Sleep(5.0),
                Select(TARGET, HUBS, host_count=2),
                *fault,
                *expect_rounds(ALL - TARGET, 2),
            ],
        )
    yield Scenario(
        "H4-three-of-four-sites-only-dial-out",
        replace(config, sites=(Site(3, 100.0, 100.0),) * 4),
        [
            *(SetFirewall(ALL - SiteOf(ALL[index]), SiteOf(ALL[index]), "drop") for index in (3, 6, 9)),
            Apply(Host.start),
            *expect_rounds(ALL, 2),
            Expect(HostCount(RecordedHubs(3, round_count) - ALL[:3]) == 0, "unreachable hubs"),
            Finish(),
        ],
    )
