"""Updates on their way to the hubs: bytes per site, and relays that fail."""

from collections.abc import Iterator

from hubfleet.ledger.roster import Settings
from simulator.config import Site, create_sites
from simulator.host import Host
from simulator.scenarios.hosts import (
    ALL,
    COORDINATORS,
    HUBS,
    RECEIVER,
    SITE_WITHOUT_HUB,
    RecordedHubs,
    Senders,
    SiteOf,
    WithStatus,
)
from simulator.scenarios.metrics import (
    AbsentPeerCount,
    AcknowledgedCount,
    CommitDelay,
    HostCount,
    LatestRound,
    MaxPeerTraffic,
    MaxSiteTraffic,
    SentModels,
)
from simulator.scenarios.runner import Scenario
from simulator.scenarios.steps import (
    Apply,
    DelayNextUpdate,
    Expect,
    ExpectWithin,
    Finish,
    Heal,
    Mark,
    Partition,
    Select,
    SetDiskLatency,
    Sleep,
    Step,
    UseEvenSampleCounts,
    WaitForRound,
    WaitForTransfer,
    WaitUntil,
)
from simulator.scenarios.table.common import (
    HUB,
    HUNG_SECONDS,
    RELAY,
    SITE,
    TARGET,
    WAIT_FOR_SPREAD,
    create_config,
    create_slow_training_config,
    expect_commit,
    expect_complete_round,
    select_relay,
    start_fleet,
)


def list_scenarios() -> Iterator[Scenario]:
    yield from _list_volume_scenarios()
    yield from _list_relay_scenarios()
    yield from _list_hung_disk_scenarios()


def _list_volume_scenarios() -> Iterator[Scenario]:
    def run_round(round_number: int, peer_count: int) -> list[Step]:
        return [Mark(), WAIT_FOR_SPREAD, Mark("spread"), *expect_complete_round(round_number, peer_count)]

    steps = start_fleet(1)
    for number in (2, 3, 4):
        others = ALL - RecordedHubs(number)
        steps += [
            *run_round(number, 8),
            Expect(MaxSiteTraffic(others, until="spread") == 1, "models uploaded by a site"),
            Expect(SentModels(others, others, until="spread") == 0, "models uploaded to no hub"),
        ]
    yield Scenario("one-peer-sites", create_slow_training_config(create_sites(*[1] * 8)), [*steps, Finish()])

    steps = [UseEvenSampleCounts(), *start_fleet(1)]
    for number in (2, 3, 4):
        others = ALL - SiteOf(RecordedHubs(number))
        steps += [
            *run_round(number, 19),
            Expect(MaxSiteTraffic(others, until="spread") == 1, "models uploaded by a site"),
            # The excess is the header of the safetensors file.
            Expect(MaxSiteTraffic(others, "destination") <= 1.0001, "models received by a site"),
        ]
    yield Scenario(
        "one-model-each-way",
        create_slow_training_config(
            # From 20 peers on, a round need not wait for the last one.
            (*[Site(4, 50.0, 100.0)] * 4, Site(3, 50.0, 100.0)),
            coordinates_per_peer=2**14,
            chunk_count=10,
            lan_mbit=1000.0,
        ),
        [*steps, Finish()],
    )
    yield Scenario(
        "site-of-100",
        create_slow_training_config(create_sites(100), training_time=3.0, coordinates_per_peer=8),
        [
            UseEvenSampleCounts(),
            *start_fleet(1),
            Mark(),
            *expect_complete_round(2, 100),
            # An update and a batch from each of 8 peers, a hub's slices, and the model with its header.
            Expect(MaxPeerTraffic(ALL, "destination") <= 17 + 1.025, "models received by a peer"),
            Finish(),
        ],
    )


def _list_relay_scenarios() -> Iterator[Scenario]:
    select_site = [*start_fleet(1), Sleep(3.0), Mark(), Select(SITE, SITE_WITHOUT_HUB)]
    yield Scenario(
        "relay-cut-from-its-site",  # It and its successor both reach the hubs, with overlapping batches.
        create_slow_training_config(create_sites(6, 6, 6)),
        [
            *select_site,
            DelayNextUpdate(HUBS[0], 100.0),
            select_relay(SITE),
            Sleep(0.5),
            Partition(RELAY, SITE - RELAY),
            *expect_complete_round(2, 18),
            Finish(),
        ],
    )
    for name, hub in (("hub", (HUBS - COORDINATORS)[0]), ("coordinator", COORDINATORS)):
        yield Scenario(
            f"relay-cut-from-{name}",
            create_slow_training_config(create_sites(4, 4, 4)),
            [
                *select_site,
                Select(HUB, hub, host_count=1),
                select_relay(SITE),
                Partition(RELAY, HUB),
                *expect_complete_round(2, 12),
                Expect(HostCount(HUB - RecordedHubs(2)) == 0, "replaced hubs"),
                Finish(),
            ],
        )

    large_site, config = ALL[:7], create_slow_training_config(create_sites(7, 2, 2))
    select_large_relay = [
        *start_fleet(1),
        Mark(),
        DelayNextUpdate(ALL[-1], 100.0),
        select_relay(large_site),
        Sleep(0.5),
    ]
    yield Scenario(
        "relay-paused",
        config,
        [
            *select_large_relay,
            Select(TARGET, Senders(RELAY) & large_site),
            Apply(Host.pause, RELAY),
            Mark(),
            ExpectWithin(30, HostCount(TARGET - Senders(ALL - RELAY)) == 0, "bypass the relay"),
            WaitUntil(LatestRound() == 1),
            Apply(Host.resume, RELAY),
            *expect_complete_round(2, 11),
            Finish(),
        ],
    )
    yield Scenario(
        "relay-cut-from-large-site",  # Its routes to the hubs may end in a link that is cut.
        config,
        [*select_large_relay, Partition(RELAY, large_site - RELAY), *expect_complete_round(2, 11), Finish()],
    )
    config = create_slow_training_config(create_sites(3, 2, 2), training_time=3.0)
    for index in range(3):  # One of the three is the relay.
        peer, others = ALL[index], ALL[:3] - ALL[index]
        yield Scenario(
            f"second-copy-in-other-site-p{index}",
            config,
            [
                *start_fleet(1),
                DelayNextUpdate(others, 40.0),
                Partition(peer, others),
                ExpectWithin(38, AcknowledgedCount(peer, base_round=1) == 1, "acknowledge"),
                Heal(),
                *expect_complete_round(2, 7),
                Expect(CommitDelay(2) <= config.settings.failure_timeout),
                Finish(),
            ],
        )
    yield Scenario(
        "late-update-does-not-repeat",
        create_config(create_sites(4, 3, 2), Settings(round_period=10.0, collect_timeout=8.0)),
        [
            *start_fleet(2),
            Partition(ALL[:7], ALL[7:]),
            WaitForRound(6),
            Heal(),
            WaitForRound(14, ALL),
            *expect_complete_round(13, 9),
        ],
    )


def _list_hung_disk_scenarios() -> Iterator[Scenario]:
    has_no_error = WithStatus("storage_error", None)
    for name, hub in (("coordinator", COORDINATORS), ("hub", (HUBS - COORDINATORS)[0])):
        yield Scenario(
            f"hung-disk-of-{name}",
            create_slow_training_config(create_sites(3, 2, 2, 2)),
            [
                *start_fleet(2),
                Sleep(3.0),  # The promises are durable, so the next write is that of a vector.
                Select(HUB, hub, host_count=1),
                SetDiskLatency(HUB, HUNG_SECONDS),
                WaitForRound(4, ALL - HUB),
                Expect(HostCount(HUB - has_no_error) == 1, "storage errors"),
                Expect(AbsentPeerCount(ALL - HUB, 3, 3) == 0),
                Expect(AbsentPeerCount(ALL - HUB, 4, 4) == 0),
                SetDiskLatency(HUB, 0.0),
                ExpectWithin(10, HostCount(HUB - has_no_error) == 0, "clear the error"),
                Finish(),
            ],
        )
    yield Scenario(
        "hung-disk-of-second-holder",
        # Every update is submitted before the replica can report its error, 32.5 s after the first.
        create_slow_training_config(create_sites(3, 3, 3), training_time=15.0),
        [
            *start_fleet(1),
            Sleep(3.0),
            WaitForTransfer(SITE_WITHOUT_HUB, is_wan=False),
            SetDiskLatency(RECEIVER, HUNG_SECONDS),
            WaitUntil(HostCount(RECEIVER - has_no_error) == 1, 120),
            expect_commit(2, 5),
            Expect(AbsentPeerCount(SiteOf(RECEIVER) - RECEIVER, 2, 2) == 0),
        ],
    )
