"""Links that are slow, or become slow under a role. See journal/slow-links.md."""

from collections.abc import Iterator
from dataclasses import replace

from hubfleet.ledger.roster import Settings
from simulator.checkers.p5_progress import MAX_COMMIT_GAP_SECONDS
from simulator.config import Site, create_sites
from simulator.host import Host
from simulator.scenarios.context import Relative
from simulator.scenarios.hosts import (
    ALL,
    COORDINATORS,
    HUBS,
    RECEIVER,
    SENDER,
    SITE_WITHOUT_HUB,
    Receivers,
    RecordedHubs,
    SiteOf,
    WithStatus,
)
from simulator.scenarios.metrics import (
    AbsentPeerCount,
    AcknowledgedCount,
    BatchCount,
    CommitGap,
    HostCount,
    InclusionGap,
    LateUpdateCount,
    MaxLanReceiverCount,
    PendingCount,
    ReplacedHubCount,
    SentModels,
    UpdateCount,
)
from simulator.scenarios.runner import Scenario
from simulator.scenarios.steps import (
    Apply,
    Expect,
    ExpectWithin,
    Finish,
    Mark,
    ResetConnections,
    Select,
    SetLinkRate,
    SetPortDelay,
    SetTrainingTime,
    Sleep,
    WaitForRound,
    WaitForTransfer,
    WaitUntil,
)
from simulator.scenarios.table.common import (
    COORDINATOR,
    HUB,
    MODEL_BYTES,
    RELAY,
    SITE,
    TARGET,
    WAIT_FOR_SPREAD,
    compute_transfer_seconds,
    create_config,
    create_slow_training_config,
    expect_commit,
    select_coordinator,
    start_fleet,
)

SHORT_ROUNDS = create_config(
    (Site(1, 100.0, 100.0),) * 7,
    Settings(round_period=5.0, collect_timeout=4.0, hub_count=2),
    training_time=0.5,
    coordinates_per_peer=72_000,
    chunk_count=16,
)
NO_STALENESS = Settings(round_period=5.0, collect_timeout=4.0, hub_count=2, max_staleness=0)


def list_scenarios() -> Iterator[Scenario]:
    yield from _list_slow_site_scenarios()
    yield from _list_slow_role_scenarios()
    yield from _list_second_copy_scenarios()
    yield from _list_slow_fleet_scenarios()


def _list_slow_site_scenarios() -> Iterator[Scenario]:
    """A site that the roster shows as fast can be elected until learning_seconds have passed."""
    uplink_mbit, collect_timeout, duration, model_bytes = 0.4, 15.0, 450.0, 2**21
    upload_seconds = compute_transfer_seconds(uplink_mbit, model_bytes)
    settings = Settings(round_period=0.0, collect_timeout=collect_timeout)
    for name, stated_mbit, learning_seconds in (
        ("true", 0.4, 0.0),
        ("too-low", 0.04, 0.0),
        ("too-high", 10.0, 0.0),
        ("as-fast-as-others", 100.0, 300.0),
        ("missing", None, 300.0),
    ):
        slow_site = Site(2, uplink_mbit, 100.0, roster_rate_factor=(stated_mbit or uplink_mbit) / uplink_mbit)
        learn = [
            Sleep(learning_seconds),
            Expect(CommitGap(1) <= collect_timeout + 2 * upload_seconds, "CommitGap while learning"),
            Expect(AbsentPeerCount(ALL, 1) == 0),
        ]
        first_gap_round, first_complete_round = (Relative(1), Relative(2)) if learning_seconds else (2, 2)
        yield Scenario(
            f"slow-site-stated-rate-{name}",
            create_config(
                (slow_site, *[Site(2, 100.0, 100.0)] * 3),
                settings,
                coordinates_per_peer=model_bytes // 32,
                chunk_count=8,
                has_rates_in_roster=stated_mbit is not None,
            ),
            [
                Apply(Host.start),
                *(learn if learning_seconds else []),
                Mark(),
                Sleep(duration),
                Expect(CommitGap(first_gap_round) <= collect_timeout + settings.heartbeat_interval),
                Expect(LateUpdateCount(ALL[2:], first_complete_round) == 0),
                Expect(BatchCount(ALL[:2], Relative(1)) >= 0.8 * duration / upload_seconds),
                Expect(BatchCount(ALL[:2], 1) <= (learning_seconds + duration) / upload_seconds),
                Finish(),
            ],
        )
    yield Scenario(
        "both-directions-at-1-mbit",  # One model takes 19 s each way.
        create_config(
            (*[Site(2, 100.0, 100.0)] * 3, Site(1, 100.0, 100.0)),
            Settings(round_period=5.0, collect_timeout=4.0),
            training_time=0.5,
            coordinates_per_peer=85_000,
            chunk_count=16,
            has_rates_in_roster=False,
        ),
        [
            *start_fleet(3),
            SetLinkRate(ALL[-1], "uplink", 1.0),
            SetLinkRate(ALL[-1], "downlink", 1.0),
            Mark(),
            Sleep(150.0),
            Expect(InclusionGap(ALL[-1]) <= 60.0),
        ],
    )


def _list_slow_role_scenarios() -> Iterator[Scenario]:
    slow_down_coordinator = [
        *start_fleet(3),
        Sleep(2.5),
        select_coordinator(),
        SetLinkRate(COORDINATOR, "uplink", 0.1),
        Mark(),
    ]
    yield Scenario(
        "coordinator-holds-second-copies",
        SHORT_ROUNDS,
        [
            *slow_down_coordinator,
            WaitUntil(PendingCount(ALL - COORDINATOR) > 0),
            ExpectWithin(60, PendingCount(ALL - COORDINATOR) == 0, "include the acknowledged updates"),
        ],
    )
    yield Scenario(
        "coordinator-at-128-kbit-in-20-s-rounds",
        replace(SHORT_ROUNDS, settings=Settings(round_period=20.0, collect_timeout=15.0, hub_count=2)),
        [
            *start_fleet(2),
            Sleep(2.5),
            select_coordinator(),
            SetLinkRate(COORDINATOR, "uplink", 0.128),
            Mark(),
            ExpectWithin(60, PendingCount(ALL - COORDINATOR) == 0, "include the acknowledged updates"),
            WaitForRound(6),
            Expect(CommitGap(3, 6) <= 60),
        ],
    )
    yield Scenario(
        "slow-hub-does-not-disqualify-its-senders",
        create_config(
            (Site(3, 100.0, 100.0), Site(3, 100.0, 100.0), Site(1, 100.0, 100.0)),
            Settings(round_period=20.0, collect_timeout=15.0, hub_count=2),
            training_time=0.5,
            coordinates_per_peer=5_000,
            chunk_count=16,
        ),
        [
            *start_fleet(2),
            SetLinkRate(ALL[-1], "uplink", 0.128),
            SetLinkRate(ALL[-1], "downlink", 0.128),
            expect_commit(12, 600),
            *(Expect(HostCount(RecordedHubs(number, number) - ALL[-1]) > 0) for number in range(3, 13)),
        ],
        test_seed=7,
    )
    yield Scenario(
        "slow-coordinator-is-not-elected-again",
        SHORT_ROUNDS,
        [
            *slow_down_coordinator,
            WaitForRound(4),
            SetLinkRate(COORDINATOR, "uplink", 100.0),
            expect_commit(13, 120),
            Expect(HostCount(RecordedHubs(6, 13) & COORDINATOR) == 0, "elections in rounds 6 to 13"),
            ExpectWithin(200, HostCount(HUBS & COORDINATOR) == 1, "elect it again"),
        ],
    )
    yield Scenario(
        "failover-with-unacknowledged-update",  # No round waits for it.
        replace(SHORT_ROUNDS, settings=NO_STALENESS),
        [
            *start_fleet(3),
            Select(HUB, HUBS, 1.0, host_count=2),
            SetLinkRate((WithStatus("held_update_count", 0) - HUB)[0], "uplink", 0.1),
            Apply(Host.kill, HUB[0]),
            expect_commit(4, 20),
        ],
    )
    yield Scenario(
        "failover-with-silent-site",
        replace(
            SHORT_ROUNDS,
            sites=(Site(2, 100.0, 100.0),) * 5,
            settings=NO_STALENESS,
            coordinates_per_peer=50_000,
        ),
        [
            *start_fleet(3),
            Select(HUB, HUBS, 1.0, host_count=2),
            Select(SITE, SITE_WITHOUT_HUB),
            SetLinkRate(SITE, "uplink", 0.15),
            Sleep(30.0),
            WaitUntil(AcknowledgedCount(SITE, base_round=3) == 2),
            Apply(Host.kill, COORDINATORS[0]),
            Sleep(6.0),
            Apply(Host.pause, SITE),
            Sleep(16.0),
            SetLinkRate(SITE, "uplink", 100.0),
            Apply(Host.resume, SITE),
            ExpectWithin(30, AbsentPeerCount(SITE, 4, base_round=3) == 0, "include the updates"),
        ],
    )
    yield Scenario(
        "relay-port-slow-after-acknowledgement",
        replace(SHORT_ROUNDS, sites=(Site(3, 100.0, 100.0),) * 4, lan_mbit=1000.0),
        [
            *start_fleet(3),
            Mark(),
            Select(RELAY, (Receivers(ALL, min_size=1.99) - HUBS)[0], timeout=5.0),
            SetLinkRate(RELAY, "uplink", 0.2, is_lan=True),
            SetPortDelay(RELAY, 1.0),
            ExpectWithin(
                40, AbsentPeerCount(SiteOf(RELAY) - RELAY, 4, base_round=3) == 0, "include the updates"
            ),
        ],
    )
    for uplink_mbit, delay, site_size in ((1.5, 3, 3), (3.0, 3, 3), (1.5, 2, 6)):
        yield Scenario(
            f"uplink-{uplink_mbit:g}-mbit-in-mid-spread-sites-of-{site_size}",
            create_config(
                (Site(site_size, 100.0, 100.0),) * 4,
                Settings(hub_count=3),
                chunk_count=80,
                scaled_model_bytes=MODEL_BYTES,
            ),
            [
                *start_fleet(1),
                WAIT_FOR_SPREAD,
                select_coordinator(),
                Sleep(delay),
                SetLinkRate(COORDINATOR, "uplink", uplink_mbit),
                WaitForRound(2, ALL),
                Expect(CommitGap(2, 2) < MAX_COMMIT_GAP_SECONDS),
                Expect(UpdateCount(2) >= 3 * site_size),
            ],
        )


def _list_second_copy_scenarios() -> Iterator[Scenario]:
    """Each fault starts with the first byte of a second copy."""
    is_acknowledged = AcknowledgedCount(SENDER, base_round=1) == 1
    yield Scenario(
        "relay-port-slow-before-acknowledgement",
        create_slow_training_config(create_sites(3, 3, 3), coordinates_per_peer=2**17, lan_mbit=1000.0),
        [
            *start_fleet(1),
            Sleep(1.0),
            WaitForTransfer(SITE_WITHOUT_HUB, is_wan=False),
            SetLinkRate(RECEIVER, "downlink", 0.5, is_lan=True),
            ExpectWithin(15, is_acknowledged, "acknowledge"),
        ],
    )
    config = create_slow_training_config((Site(1, 100.0, 100.0),) * 6, coordinates_per_peer=2**17)
    start = [*start_fleet(1), Sleep(1.0), Mark(), Select(TARGET, (ALL - HUBS)[0])]
    yield Scenario(
        "sender-uplink-slow",  # One copy takes 50 s, so there is no time to start again with another replica.
        config,
        [
            *start,
            SetLinkRate(TARGET, "uplink", 0.5),
            WaitForTransfer(TARGET),
            ExpectWithin(60, is_acknowledged, "acknowledge"),
            Expect(SentModels(SENDER, RECEIVER) >= 1, "models sent to the first holder"),
        ],
    )
    measure_slow_uplink = [
        SetLinkRate(TARGET, "uplink", 0.4),
        WaitUntil(AcknowledgedCount(TARGET, base_round=1) == 1, 180),
        SetLinkRate(TARGET, "uplink", 100.0),
        SetTrainingTime(ALL, 60.0),  # Else the next transfer of TARGET may be another peer's batch.
        SetTrainingTime(TARGET, 10.0),
        WaitForRound(2, ALL),
        Sleep(1.0),
    ]
    for suffix, setup, base_round in (("", [], 1), ("-after-slow-uplink", measure_slow_uplink, 2)):
        yield Scenario(
            f"holder-downlink-slow{suffix}",
            config,
            [
                *start,
                *setup,
                WaitForTransfer(TARGET),
                SetLinkRate(RECEIVER, "downlink", 0.7),
                ExpectWithin(14, AcknowledgedCount(SENDER, base_round) == 1, "acknowledge"),
            ],
        )
    yield Scenario(
        "long-upload-resumes",  # One copy takes 25 s.
        config,
        [
            *start,
            SetLinkRate(TARGET, "uplink", 1.0),
            WaitForTransfer(TARGET),
            Sleep(18.0),
            ResetConnections(SENDER, RECEIVER),
            ExpectWithin(15, is_acknowledged, "acknowledge"),
        ],
    )


def _list_slow_fleet_scenarios() -> Iterator[Scenario]:
    """Slow links without a fault must not be taken for one."""
    yield Scenario(
        "lan-slow-for-all",
        create_config(
            (Site(9, 10.0, 100.0), Site(1, 100.0, 100.0)),
            Settings(),
            scaled_model_bytes=MODEL_BYTES,
            lan_mbit=50.0,
        ),
        [
            Apply(Host.start),
            Sleep(60.0),
            WaitUntil(AcknowledgedCount(ALL[:9], base_round=0) <= 2),
            Expect(MaxLanReceiverCount(ALL[:9]) == 1),
        ],
    )
    yield Scenario(
        "slow-sites-and-slow-lan",
        create_config(
            (Site(2, 10.0, 30.0),) * 3 + (Site(2, 100.0, 100.0),) * 3,
            Settings(),
            chunk_count=40,
            scaled_model_bytes=MODEL_BYTES,
            lan_mbit=50.0,
        ),
        [*start_fleet(2), Expect(CommitGap(1, 2) <= 478), Expect(AbsentPeerCount(ALL, 1, 2) == 0)],
    )
    yield Scenario(
        "unstated-10-mbit-links",
        create_config(
            (Site(2, 10.0, 30.0),) * 6,
            Settings(),
            chunk_count=40,
            scaled_model_bytes=MODEL_BYTES,
            has_rates_in_roster=False,
        ),
        [
            Apply(Host.start),
            expect_commit(1, MAX_COMMIT_GAP_SECONDS),
            Expect(UpdateCount(1) == 12),
            Expect(ReplacedHubCount() == 0),
        ],
        test_seed=1,
    )
