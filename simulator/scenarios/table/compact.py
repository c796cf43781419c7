"""The compact precision: its sizes, F1 to F3, slow links, and switches. Finish checks the rounded weights."""

from collections.abc import Iterator

import msgspec

from hubfleet.ledger.roster import Precision, Settings
from simulator.config import FleetConfig, Site
from simulator.host import Host
from simulator.scenarios.context import Context, Relative
from simulator.scenarios.hosts import ALL, COORDINATORS, HUBS, Hosts, SiteOf, expression
from simulator.scenarios.metrics import (
    AbsentPeerCount,
    AcknowledgedCount,
    CommitGap,
    InclusionGap,
    LateUpdateCount,
    MaxSiteTraffic,
    PendingCount,
    ReplacedHubCount,
    UpdateCount,
    select_some,
)
from simulator.scenarios.runner import Scenario
from simulator.scenarios.steps import (
    Apply,
    Expect,
    ExpectWithin,
    Finish,
    Heal,
    HealAll,
    Mark,
    Partition,
    Select,
    SetCatchUpTimeout,
    SetLinkRate,
    Sleep,
    Step,
    UseEvenSampleCounts,
    WaitForRound,
    WaitUntil,
)
from simulator.scenarios.table.common import (
    COORDINATOR,
    HUB,
    MODEL_BYTES,
    TARGET,
    WAIT_FOR_SPREAD,
    compute_transfer_seconds,
    create_config,
    expect_catch_up,
    expect_commit,
    expect_complete_round,
    select_coordinator,
    start_fleet,
)

SITES = (
    Site(4, 500.0, 500.0),
    Site(4, 500.0, 500.0),
    Site(3, 100.0, 100.0),
    Site(3, 15.0, 100.0),
    Site(2, 10.0, 30.0),
)
SCALE = 0.2
"""Of the model and of every rate. With 16 chunks, the vector's headers then add as little as in a real one."""
SLOW_SITE = ALL[-2:]
ROUND_SECONDS = 12.0
"""Of 80 MB on these links, without training time."""
MAX_FAILOVER_SECONDS = 3.0
MAX_OUTAGE_FACTOR = 1.5
"""For the rounds of F2 and F3, and those after the return."""
MAX_UPLOAD_SIZE, MAX_DOWNLOAD_SIZE = 0.1, 0.12
"""In models. A site's upload depends on its share of the round's samples."""
MIN_SIZE = 0.04
"""Real deltas need more, so a workload that compresses below it would not load the links."""


@expression
class SetPrecision(Step):
    """Submit the change through the first of via, and wait for its commit."""

    precision: Precision
    via: Hosts = ALL

    def execute(self, context: Context) -> None:
        simulation, host = context.simulation, select_some(context, self.via)[0]
        settings = msgspec.structs.replace(simulation.settings, precision=self.precision)
        request = simulation.operator.submit(host, simulation.operator.sign_change(host, settings=settings))
        context.wait_until(lambda: request.round, 300.0, str(self), follows_traffic=False)


def create_compact_config(
    sites: tuple[Site, ...] = SITES, precision: Precision = Precision.COMPACT, collect_timeout: float = 180.0
) -> FleetConfig:
    """sites have the rates for 80 MB."""
    return create_config(
        tuple(Site(site.peer_count, SCALE * site.uplink_mbit, SCALE * site.downlink_mbit) for site in sites),
        Settings(round_period=0.0, collect_timeout=collect_timeout, hub_count=2, precision=precision),
        training_time=0.0,
        coordinates_per_peer=4,
        dense_value_count=2**17,
        chunk_count=12,
        scaled_model_bytes=SCALE * MODEL_BYTES,
        lan_mbit=SCALE * 1000.0,
    )


def list_scenarios() -> Iterator[Scenario]:
    uploaded, downloaded = MaxSiteTraffic(SLOW_SITE), MaxSiteTraffic(SLOW_SITE, "destination")
    yield Scenario(
        "sizes-and-round-time",
        create_compact_config(),
        [
            UseEvenSampleCounts(),
            *start_fleet(1),
            Mark(),
            WaitForRound(5, ALL),
            Expect(uploaded <= 4 * MAX_UPLOAD_SIZE, "models uploaded in 4 rounds"),
            Expect(uploaded >= 4 * MIN_SIZE, "models uploaded in 4 rounds"),
            Expect(downloaded <= 4 * MAX_DOWNLOAD_SIZE, "models downloaded in 4 rounds"),
            Expect(downloaded >= 4 * MIN_SIZE, "models downloaded in 4 rounds"),
            Expect(CommitGap(2, 5) <= ROUND_SECONDS),
            Expect(LateUpdateCount(ALL, 2, 5) == 0),
            Expect(ReplacedHubCount() == 0),
            Finish(),
        ],
        chunk_count=16,
    )
    yield from _list_failure_scenarios()
    yield from _list_slow_link_scenarios()
    yield from _list_switch_scenarios()


def _list_failure_scenarios() -> Iterator[Scenario]:
    """Each fault starts while the slow site uploads."""
    config = create_compact_config()
    start = [*start_fleet(2), Mark(), WaitUntil(MaxSiteTraffic(SLOW_SITE) >= MIN_SIZE / 2, ROUND_SECONDS)]
    for role, hosts in (("hub", HUBS - COORDINATORS), ("coordinator", COORDINATORS)):
        yield Scenario(
            f"F1-{role}-loses-power",
            config,
            [
                *start,
                Select(HUB, hosts, host_count=1),
                Apply(Host.lose_power, HUB),
                WaitForRound(3),
                Expect(CommitGap(3, 3) <= ROUND_SECONDS + MAX_FAILOVER_SECONDS),
                Expect(LateUpdateCount(ALL - HUB, 3, 3) == 0),
                Finish(),
            ],
        )
    for name, select, fault in (
        ("F2-partition-splits-the-hubs", SiteOf(COORDINATORS), Partition(TARGET, ALL - TARGET)),
        ("F3-two-sites-lose-power", ALL[-5:], Apply(Host.lose_power, TARGET)),
    ):
        yield Scenario(
            name,
            config,
            [
                *start,
                Select(TARGET, select),
                fault,
                WaitForRound(5),
                Expect(CommitGap(3, 5) <= MAX_OUTAGE_FACTOR * ROUND_SECONDS),
                Expect(LateUpdateCount(ALL - TARGET, 3, 5) == 0),
                HealAll(),
                Mark(),
                expect_catch_up(5, TARGET, 20.0),
                WaitForRound(Relative(3), ALL),
                Expect(CommitGap(Relative(1)) <= MAX_OUTAGE_FACTOR * ROUND_SECONDS),
                Expect(PendingCount(ALL) == 0),
                Finish(),
            ],
        )


def _list_slow_link_scenarios() -> Iterator[Scenario]:
    upload_seconds, collect_timeout = compute_transfer_seconds(1.0, MAX_UPLOAD_SIZE * MODEL_BYTES), 15.0
    yield Scenario(
        "site-at-1-mbit-delays-no-round",
        create_compact_config(
            (*[Site(2, 100.0, 100.0)] * 3, Site(2, 1.0, 30.0)), collect_timeout=collect_timeout
        ),
        [
            UseEvenSampleCounts(),
            *start_fleet(1),
            Mark(),
            Sleep(3 * upload_seconds),
            Expect(CommitGap(2) <= collect_timeout + ROUND_SECONDS / 2),
            Expect(LateUpdateCount(ALL - SLOW_SITE, 2) == 0),
            Expect(InclusionGap(SLOW_SITE) <= upload_seconds + 2 * collect_timeout),
            Finish(),
        ],
    )
    yield Scenario(
        "coordinator-uplink-1.5-mbit-in-mid-spread",
        create_compact_config((Site(3, 100.0, 100.0),) * 4),
        [
            *start_fleet(1),
            WAIT_FOR_SPREAD,
            select_coordinator(),
            SetLinkRate(COORDINATOR, "uplink", SCALE * 1.5),
            Mark(),
            expect_commit(Relative(1), compute_transfer_seconds(1.5, MAX_DOWNLOAD_SIZE * MODEL_BYTES)),
            Expect(UpdateCount(Relative(1)) >= 9),
            SetLinkRate(COORDINATOR, "uplink", SCALE * 100.0),
            Finish(),
        ],
    )
    yield Scenario(
        "eight-boxes-at-10-mbit",  # A box that is alone in its site sends its second copy over the uplink.
        create_compact_config((Site(1, 10.0, 10.0),) * 8),
        [
            SetCatchUpTimeout(ALL, 64.0 + 18.0),
            *start_fleet(3),
            Expect(CommitGap(1, 3) <= 60.0),
            Expect(LateUpdateCount(ALL, 1, 3) == 0),
            Finish(),
        ],
    )


def _list_switch_scenarios() -> Iterator[Scenario]:
    for first, second in ((Precision.EXACT, Precision.COMPACT), (Precision.COMPACT, Precision.EXACT)):
        yield Scenario(
            f"switch-to-{second}-with-a-site-cut-off",
            create_compact_config((Site(2, 500.0, 500.0),) * 4, first),
            [
                *start_fleet(1),
                WaitUntil(AcknowledgedCount(SLOW_SITE, base_round=1) == 2, 30.0),
                Partition(SLOW_SITE, ALL - SLOW_SITE),
                SetPrecision(second),
                Mark(),
                WaitUntil(PendingCount(SLOW_SITE) == 2),
                Heal(),
                ExpectWithin(60.0, PendingCount(ALL) == 0, "include the pending updates"),
                Mark(),
                *expect_complete_round(Relative(3), 8),
                Finish(),
            ],
        )
        # One upload takes about a minute.
        uplink_mbit = 10.0 if first is Precision.EXACT else 0.6
        sites = (*[Site(1, 500.0, 500.0)] * 5, Site(2, uplink_mbit, 500.0))
        yield Scenario(
            f"switch-to-{second}-in-mid-upload",
            create_compact_config(sites, first, collect_timeout=15.0),
            [
                *start_fleet(1),
                Select(HUB, HUBS[0], 5.0),
                SetPrecision(second, ALL[:5] - HUB),
                WaitUntil(AbsentPeerCount(SLOW_SITE, 1) == 2),
                Apply(Host.lose_power, HUB),
                ExpectWithin(180.0, AbsentPeerCount(SLOW_SITE, 1, base_round=0) == 0, "include the updates"),
                SetLinkRate(SLOW_SITE, "uplink", SCALE * 500.0),
                Finish(),
            ],
        )
