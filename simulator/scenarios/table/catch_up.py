"""Promise P4: peers that return, lose a source, or are slower than the rounds. See journal/catch-up.md."""

from collections.abc import Iterator

from hubfleet.ledger.roster import Settings
from simulator.checkers.p4_catch_up import CATCH_UP_TIMEOUT_SECONDS
from simulator.config import FleetConfig, Site, create_sites
from simulator.host import Host
from simulator.scenarios.context import Relative
from simulator.scenarios.hosts import ALL, RECEIVER, SENDER, Hosts, LinkedTo, Receivers, Senders, WithStatus
from simulator.scenarios.metrics import (
    ControlByteRate,
    HostCount,
    RecentModelCount,
    RoundsBehind,
    SentModels,
    UnarchivedRoundCount,
)
from simulator.scenarios.runner import Scenario
from simulator.scenarios.steps import (
    Apply,
    Expect,
    ExpectWithin,
    Finish,
    Heal,
    Mark,
    Partition,
    Select,
    SetFirewall,
    SetLinkRate,
    Sleep,
    Step,
    StopTraining,
    WaitForRound,
    WaitForTransfer,
    WaitUntil,
)
from simulator.scenarios.table.common import (
    FAST_SITE,
    MODEL_BYTES,
    RELAY,
    TARGET,
    WAIT_FOR_SPREAD,
    compute_transfer_seconds,
    create_config,
    expect_catch_up,
    start_fleet,
)

SLOW_SITE = Site(1, 8.0, 30.0)
LAGGING_PEER_CONFIG = create_config(
    (*create_sites(3, 3), Site(1, 100.0, 100.0)),
    Settings(round_period=1.0, collect_timeout=0.5),
    training_time=0.1,
    coordinates_per_peer=3600,
    chunk_count=13,
    has_rates_in_roster=False,
)
DOWNLOAD_SECONDS = compute_transfer_seconds(30.0)
PEER, OTHERS = ALL[0], ALL[1:]
MISS_ROUND_2 = [*start_fleet(1), Apply(Host.lose_power, PEER), WaitForRound(2, OTHERS)]


def _create_fleet(*sites: Site, heartbeat_interval: float = 2.0) -> FleetConfig:
    settings = Settings(round_period=150.0, collect_timeout=100.0, heartbeat_interval=heartbeat_interval)
    return create_config(sites, settings, chunk_count=77, scaled_model_bytes=MODEL_BYTES)


def list_scenarios() -> Iterator[Scenario]:
    yield from _list_source_scenarios()
    yield from _list_site_scenarios()
    yield from _list_partial_return_scenarios()
    yield from _list_fast_round_scenarios()


def _list_source_scenarios() -> Iterator[Scenario]:
    def catch_up_beside(neighbours: Hosts) -> list[Step]:
        """For its first second, PEER can link to neighbours only."""
        return [
            SetFirewall(PEER, OTHERS - neighbours, "reject"),
            SetFirewall(OTHERS - neighbours, PEER, "reject"),
            Apply(Host.start, PEER),
            Sleep(1.0),
            SetFirewall(ALL, ALL, "accept"),
            expect_catch_up(2, PEER, 1.3 * DOWNLOAD_SECONDS - 1.0),
        ]

    def interrupt_download(seconds: float) -> list[Step]:
        return [Apply(Host.start, PEER), Sleep(2.0), Partition(PEER, OTHERS), Sleep(seconds), Heal()]

    config = _create_fleet(*[SLOW_SITE] * 7, *[FAST_SITE] * 8)
    yield Scenario("all-neighbours-slow", config, [*MISS_ROUND_2, *catch_up_beside(ALL[1:6])])
    yield Scenario(
        "fast-neighbour-congested",
        config,
        [*MISS_ROUND_2, SetLinkRate(ALL[7], "uplink", 0.5), *catch_up_beside(ALL[3:8])],
    )
    config = _create_fleet(*[SLOW_SITE] * 5, FAST_SITE)
    expect_round_2 = expect_catch_up(2, PEER, 1.5 * DOWNLOAD_SECONDS)
    yield Scenario(
        "only-fast-source-timed-out", config, [*MISS_ROUND_2, *interrupt_download(12.0), expect_round_2]
    )
    yield Scenario(
        "only-fast-source-was-slow",  # It is a hub of round 2, which takes it out of the elections.
        config,
        [
            *start_fleet(1),
            Apply(Host.lose_power, PEER),
            SetLinkRate(ALL[-1], "uplink", 2.0),
            WaitForRound(2),
            SetLinkRate(ALL[-1], "uplink", 500.0),
            WaitForRound(2, OTHERS),
            Apply(Host.start, PEER),
            expect_round_2,
        ],
    )
    yield Scenario(
        "sources-cut-after-outage",  # The requests that time out in the outage lengthen the timeouts.
        _create_fleet(SLOW_SITE, *[FAST_SITE] * 8),
        [
            *MISS_ROUND_2,
            *interrupt_download(30.0),
            WaitForTransfer(OTHERS, PEER),
            Mark(),
            Sleep(1.0),
            Partition(PEER, OTHERS - (OTHERS - Senders(PEER) - SENDER)),
            expect_round_2,
        ],
    )
    yield Scenario(
        "outage-in-download-heartbeat-10",
        _create_fleet(Site(1, 10.0, 30.0), *[SLOW_SITE] * 3, *[FAST_SITE] * 5, heartbeat_interval=10.0),
        [
            *start_fleet(1),
            WaitForRound(2),
            Partition(PEER, OTHERS),
            Sleep(60.0),
            Heal(),
            expect_catch_up(2, PEER, CATCH_UP_TIMEOUT_SECONDS),
        ],
    )
    settings = Settings(round_period=0.0, collect_timeout=15.0)
    yield Scenario(
        "source-cut-in-mid-request",
        create_config(create_sites(*[1] * 7), settings),
        [
            *start_fleet(2),
            WAIT_FOR_SPREAD,
            Partition(SENDER, RECEIVER),
            expect_catch_up(3, RECEIVER, 2 * settings.failure_timeout),
        ],
    )


def _list_site_scenarios() -> Iterator[Scenario]:
    site, others = ALL[:3], ALL[3:]
    for heartbeat_interval in (2.0, 5.0):
        yield Scenario(
            f"outdated-download-heartbeat-{heartbeat_interval:g}",
            _create_fleet(Site(3, 100.0, 18.0), *[FAST_SITE] * 6, heartbeat_interval=heartbeat_interval),
            [
                *start_fleet(1),
                Mark(),
                WaitUntil(SentModels(others, site) >= 0.05, 200.0),
                Partition(site, others),
                WaitForRound(3, others),
                Heal(),
                expect_catch_up(3, site, 1.3 * compute_transfer_seconds(18.0)),
            ],
        )
    yield Scenario(
        "partial-model-deleted-everywhere",
        create_config(
            (Site(3, downlink_mbit=20.0), *create_sites(*[1] * 8)),
            Settings(round_period=20.0, collect_timeout=10.0),
            chunk_count=16,
            scaled_model_bytes=8e6,
        ),
        [
            *start_fleet(2),
            Mark(),
            WaitForRound(3),
            WaitUntil(SentModels(others, site) >= 0.5, 5.0),
            Partition(site, others),
            WaitForRound(9, others),
            WaitUntil(HostCount(site & WithStatus("round", 2)) == 3),
            Heal(),
            expect_catch_up(9, site, CATCH_UP_TIMEOUT_SECONDS),
            Finish(),
        ],
        has_scaled_flow_control=False,
    )
    site, others = ALL[:4], ALL[4:]
    steps = [*start_fleet(1), Apply(Host.lose_power, site), WaitForRound(2, others)]
    for peer in (site[index] for index in range(4)):
        steps += [
            Apply(Host.start, peer),
            expect_catch_up(2, peer, 1.6 * DOWNLOAD_SECONDS),
            Apply(Host.lose_power, peer),
        ]
    yield Scenario(
        "rest-of-site-is-off",
        _create_fleet(Site(4, 100.0, 30.0), *[FAST_SITE] * 6, heartbeat_interval=8.0),
        steps,
    )
    yield Scenario(
        "site-repairs-its-archive",  # With five sites, each round has an archive replica in the wiped one.
        _create_fleet(Site(4, 100.0, 30.0), *[Site(2, 500.0, 500.0)] * 4),
        [
            *start_fleet(1),
            Apply(Host.wipe_disk, site),
            WaitForRound(3, others),
            Apply(Host.start, site),
            expect_catch_up(3, site, 1.3 * DOWNLOAD_SECONDS),
        ],
    )
    # Peer 30 is the last of its site that would import round 2.
    peer, bridge = ALL[30], ALL[-1]
    for name, absent, blocked in (("alone", peer, []), ("with-its-site", ALL[:32], [ALL[:32] - peer])):
        others = ALL - absent
        yield Scenario(
            f"only-path-{name}",
            _create_fleet(Site(32, 100.0, 30.0), *[Site(12, 500.0, 500.0)] * 3),
            [
                *start_fleet(1),
                Partition(absent, others),
                WaitForRound(2, others),
                Partition(absent, others - bridge),
                *(Partition(hosts, others) for hosts in blocked),
                Heal(),
                ExpectWithin(20, HostCount(LinkedTo(peer) & bridge) == 1, "link"),
                expect_catch_up(2, absent, 1.4 * DOWNLOAD_SECONDS),
            ],
        )
    site, others = ALL[:96], ALL[96:]
    yield Scenario(
        "site-of-96-restarts",  # The relays start last, so the others copy their updates to the root's LAN port.
        create_config(
            (Site(96, 10.0, 100.0), *[Site(14, 500.0, 500.0)] * 7),
            Settings(),
            coordinates_per_peer=16,
            chunk_count=77,
            scaled_model_bytes=MODEL_BYTES,
            lan_mbit=1000.0,
        ),
        [
            Apply(Host.start),
            Sleep(30.0),  # The site's updates are acknowledged, and its batch is under way.
            Select(TARGET, Senders(others) & site),
            Select(RELAY, (Receivers(site, min_size=1.99) & site) - TARGET),
            Apply(Host.kill, site),
            StopTraining(),
            WaitForRound(1, others),
            *(
                step
                for hosts in (TARGET, site - RELAY, RELAY)
                for step in (Apply(Host.start, hosts), Sleep(0.5))
            ),
            expect_catch_up(1, site, CATCH_UP_TIMEOUT_SECONDS / 2),
        ],
    )


def _list_partial_return_scenarios() -> Iterator[Scenario]:
    """The site's downlink carries one model in 40 s, and P4 allows 42 s."""

    def create_fleet(peer_count: int) -> FleetConfig:
        sites = Site(peer_count, 100.0, 0.8), *[Site(peer_count // 2 + 1, 100.0, 100.0)] * 2
        return create_config(sites, Settings(150.0, 30.0), chunk_count=16, scaled_model_bytes=4e6)

    site, others = ALL[:8], ALL[8:]
    for count in (1, 2):
        returning = ALL[8 - count : 8]
        yield Scenario(
            f"{count}-of-8-peers-return",
            create_fleet(8),
            [
                *start_fleet(1),
                Apply(Host.lose_power, site),
                WaitForRound(3, others),
                Apply(Host.start, returning),
                expect_catch_up(3, returning, CATCH_UP_TIMEOUT_SECONDS),
            ],
        )
    for index in range(2):
        peer = ALL[index]
        yield Scenario(
            f"peer-{index}-returns-during-delta-import",
            create_fleet(2),
            [
                *start_fleet(1),
                Apply(Host.lose_power, peer),
                WaitForRound(3),
                Apply(Host.start, peer),
                expect_catch_up(3, ALL[:2], CATCH_UP_TIMEOUT_SECONDS),
            ],
        )


def _list_fast_round_scenarios() -> Iterator[Scenario]:
    steps = start_fleet(3)
    for peer in (ALL[index] for index in range(3)):
        steps += [Apply(Host.kill, peer), Mark(), WaitForRound(Relative(4)), Mark()]
        steps += [Apply(Host.start, peer), expect_catch_up(Relative(), peer, 5.0)]
    yield Scenario(
        "rounds-of-half-a-second",
        create_config(
            create_sites(*[1] * 7),
            Settings(round_period=0.5, collect_timeout=0.1),
            training_time=0.01,
            wan_latency=0.0001,
        ),
        [*steps, Finish()],
    )
    peer = ALL[-1]
    for link_mbit, model_kilobytes, chunk_count in ((0.128, 100, 1), (0.5, 1000, 4), (1.0, 1000, 4)):
        yield Scenario(
            f"chunk-outlasts-rounds-at-{link_mbit:g}-mbit",
            create_config(
                (*create_sites(3, 3), Site(1, link_mbit, link_mbit)),
                Settings(round_period=1.0, collect_timeout=2.0),
                training_time=0.1,
                coordinates_per_peer=36 * model_kilobytes,
                chunk_count=chunk_count,
                has_rates_in_roster=False,
            ),
            [Apply(Host.start), Sleep(90.0), Mark(), expect_catch_up(Relative(), peer, 60.0)],
        )
    lag = [*start_fleet(3), SetLinkRate(peer, "downlink", 0.05), Sleep(40.0)]  # One model takes 16 s.
    repair_link = SetLinkRate(peer, "downlink", 100.0)
    yield Scenario(
        "lagging-peer-finishes-downloads",
        LAGGING_PEER_CONFIG,
        [*lag, *[Mark(), Sleep(40.0), Expect(RoundsBehind(Relative(), peer) == 0)] * 3],
    )
    yield Scenario(
        "lagging-peer-control-traffic",
        LAGGING_PEER_CONFIG,
        [
            *lag,
            Mark(),
            Sleep(24.0),
            Expect(ControlByteRate(peer) <= 2500),  # 40% of its downlink.
            Expect(HostCount(peer & WithStatus("state", "active")) == 1, "active peers"),
            repair_link,
            Sleep(10.0),
            Mark(),
            expect_catch_up(Relative(1), peer, 2.0),
        ],
    )
    yield Scenario(
        "lagging-peer-archive",
        LAGGING_PEER_CONFIG,
        [
            *lag,
            Sleep(30.0),
            Expect(RecentModelCount(PEER) < 12),
            Mark(),
            repair_link,
            ExpectWithin(120, UnarchivedRoundCount(peer, Relative()) == 0, "archive the skipped rounds"),
        ],
    )
