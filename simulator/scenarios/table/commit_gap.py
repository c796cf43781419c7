"""Promise P5 at the default settings, when a fault hits a round that has waited for a straggler."""

from collections.abc import Iterator

from hubfleet.ledger.roster import Settings
from simulator.checkers.p5_progress import MAX_COMMIT_GAP_SECONDS
from simulator.config import Site
from simulator.host import Host
from simulator.scenarios.hosts import ALL, HUBS, Running, SiteOf
from simulator.scenarios.metrics import AbsentPeerCount, CommitGap, SecondsSinceCommit, UpdateCount
from simulator.scenarios.runner import Scenario
from simulator.scenarios.steps import (
    Apply,
    Expect,
    Select,
    SetCatchUpTimeout,
    SetDiskLatency,
    SetLinkRate,
    SetTrainingTime,
    Sleep,
    Step,
    WaitForRound,
    WaitForStoredModel,
    WaitForTransfer,
    WaitUntil,
)
from simulator.scenarios.table.common import (
    COORDINATOR,
    FAST_SITE,
    HUNG_SECONDS,
    MODEL_BYTES,
    TARGET,
    WAIT_FOR_SPREAD,
    create_config,
    expect_commit,
    select_coordinator,
    start_fleet,
)

MIXED_SITES = (Site(1, 10.0, 30.0),) * 6 + (Site(1, 100.0, 100.0),) * 9
FAST_SITES = (Site(1, 200.0, 200.0),) * 8
STRAGGLER = ALL[0]

WAIT_FOR_CLOSE = [
    WaitUntil(SecondsSinceCommit(2) >= Settings().round_period, MAX_COMMIT_GAP_SECONDS),
    WaitForTransfer(HUBS, is_after_close=True),
    select_coordinator(),
]
"""Ends at the first payload of a hub after round 3 has closed without STRAGGLER."""


def _create_scenario(
    name: str,
    sites: tuple[Site, ...],
    faults: list[Step],
    limits: tuple[Step, ...] = (),
    hub_count: int = 2,
    chunk_count: int = 20,
    model_bytes: float = MODEL_BYTES,
    test_seed: int = 0,
) -> Scenario:
    """faults start once every host holds round 2. Round 3 must be in time and not empty."""
    return Scenario(
        name,
        create_config(
            sites, Settings(hub_count=hub_count), chunk_count=chunk_count, scaled_model_bytes=model_bytes
        ),
        [
            *start_fleet(1),
            Sleep(30.0),
            SetTrainingTime(STRAGGLER, HUNG_SECONDS),
            WaitForRound(2, ALL),
            *faults,
            WaitForRound(3),
            Expect(CommitGap(3, 3) < MAX_COMMIT_GAP_SECONDS),
            Expect(UpdateCount(3) > 0),
            *limits,
        ],
        test_seed,
    )


def list_scenarios() -> Iterator[Scenario]:
    yield from _list_lost_hub_scenarios()
    yield from _list_slow_link_scenarios()
    yield from _list_deferral_scenarios()
    yield from _list_close_time_scenarios()


def _list_lost_hub_scenarios() -> Iterator[Scenario]:
    lose_coordinator = Apply(Host.lose_power, COORDINATOR)
    yield _create_scenario(
        "coordinator-disk-hangs",
        MIXED_SITES,
        [*WAIT_FOR_CLOSE, SetDiskLatency(COORDINATOR, HUNG_SECONDS)],
        (Expect(UpdateCount(3) > 15 / 2),),
    )
    lose_successor = [Sleep(1.0), WaitForStoredModel(3), select_coordinator(timeout=30.0), lose_coordinator]
    for loss_count, min_update_count in ((1, 14), (2, 8), (3, 1), (4, 1)):
        yield _create_scenario(
            f"coordinator-loses-power-{loss_count}-times",
            MIXED_SITES,
            [*WAIT_FOR_CLOSE, lose_coordinator, *lose_successor * (loss_count - 1)],
            (
                Expect(UpdateCount(3) >= min_update_count),
                WaitForRound(4),
                Expect(AbsentPeerCount(Running() - STRAGGLER, 3, 4, base_round=2) == 0),
            ),
        )
    yield _create_scenario(
        "all-hubs-lose-power",
        MIXED_SITES,
        [*WAIT_FOR_CLOSE, Apply(Host.lose_power, HUBS)],
        (Expect(UpdateCount(3) >= 12), Expect(AbsentPeerCount(Running() - STRAGGLER, 3, 3) == 0)),
    )
    yield _create_scenario(
        "successor-receives-from-12-sites",
        (Site(1, 100.0, 100.0),) * 12,
        [*WAIT_FOR_CLOSE, lose_coordinator],
        (Expect(UpdateCount(3) == 11),),
    )


def _list_slow_link_scenarios() -> Iterator[Scenario]:
    sites = (Site(2, 10.0, 30.0), Site(1, 50.0, 100.0), *[Site(2, 200.0, 200.0)] * 3, *[FAST_SITE] * 2)
    triggers = {
        "upload": [select_coordinator(timeout=10.0)],
        "sum": WAIT_FOR_CLOSE,
        "spread": [*WAIT_FOR_CLOSE, WAIT_FOR_SPREAD],
    }
    targets = {"coordinator": COORDINATOR, "hub": (HUBS - COORDINATOR)[0]}
    for role, direction, phase in (
        ("hub", "downlink", "upload"),
        ("hub", "uplink", "sum"),
        ("coordinator", "uplink", "upload"),
        ("coordinator", "downlink", "sum"),
        ("coordinator", "uplink", "spread"),
    ):
        # One model needs 21 minutes on such a downlink, which is outside promise P4.
        exemptions = [SetCatchUpTimeout(SiteOf(TARGET), HUNG_SECONDS)] if direction == "downlink" else []
        yield _create_scenario(
            f"{role}-{direction}-slow-in-{phase}",
            sites,
            [
                *triggers[phase],
                Select(TARGET, targets[role]),
                SetLinkRate(TARGET, direction, 0.5),
                *exemptions,
            ],
            (Expect(UpdateCount(3) > 11 / 2),),
            hub_count=3,
            chunk_count=80,
        )
    slow_down_all = SetLinkRate(ALL, "uplink", 10.0)
    for phase, trigger in (("upload", []), ("sum", WAIT_FOR_CLOSE)):
        yield _create_scenario(
            f"all-uplinks-slow-in-{phase}",
            FAST_SITES,
            [*trigger, slow_down_all],
            (Expect(UpdateCount(3) == 7),),
            chunk_count=80,
            test_seed=1,
        )
    yield _create_scenario(
        "all-uplinks-slow-sites-of-3", (Site(3, 200.0, 200.0),) * 4, [slow_down_all], chunk_count=80
    )
    for model_bytes, uplink_mbit in ((4e6, 0.3), (20e6, 1.0)):
        yield _create_scenario(
            f"coordinator-slow-with-{model_bytes / 1e6:g}-mb",
            FAST_SITES,
            [*WAIT_FOR_CLOSE, SetLinkRate(COORDINATOR, "uplink", uplink_mbit)],
            model_bytes=model_bytes,
        )
    yield _create_scenario(
        "coordinator-slow-after-fast-start",
        FAST_SITES,
        [*WAIT_FOR_CLOSE, WAIT_FOR_SPREAD, Sleep(1.4), SetLinkRate(COORDINATOR, "uplink", 0.3)],
        (Expect(CommitGap(3, 3) < 530),),
        chunk_count=64,
        model_bytes=40e6,
    )


def _list_deferral_scenarios() -> Iterator[Scenario]:
    """The links need about 10 minutes for a delta or more, which is outside promise P4."""
    config = create_config(
        (*[Site(1, 8.0, 30.0)] * 5, FAST_SITE),
        Settings(round_period=150.0, collect_timeout=100.0),
        chunk_count=77,
        scaled_model_bytes=MODEL_BYTES,
    )
    start = [*start_fleet(1), Apply(Host.lose_power, ALL[0]), SetCatchUpTimeout(ALL, HUNG_SECONDS)]
    yield Scenario(
        "only-fast-uplink-stays-slow",
        config,
        [
            *start,
            SetLinkRate(ALL[-1], "uplink", 1.6),
            *(expect_commit(number, MAX_COMMIT_GAP_SECONDS) for number in range(2, 9)),
            Expect(AbsentPeerCount(ALL[1:-1], 3, 8) == 0),
        ],
    )


def _list_close_time_scenarios() -> Iterator[Scenario]:
    close_time, label = SecondsSinceCommit(2), "seconds to close"
    for model_bytes, min_seconds, max_seconds in ((4e6, 478, 481), (80e6, 400, 413)):
        yield _create_scenario(
            f"close-time-with-{model_bytes / 1e6:g}-mb",
            (Site(2, 500.0, 500.0),) * 3,
            [
                *WAIT_FOR_CLOSE,
                Expect(close_time > min_seconds, label),
                Expect(close_time < max_seconds, label),
            ],
            model_bytes=model_bytes,
        )
    yield _create_scenario(
        "bare-quorum-of-slow-sites",
        (Site(1, 10.0, 50.0),) * 3 + (Site(1, 100.0, 100.0),) * 4,
        [Apply(Host.kill, ALL[4:]), *WAIT_FOR_CLOSE, Expect(close_time < 400, label)],
        (Expect(AbsentPeerCount(ALL[1:4], 3, 3) == 0),),
        test_seed=8,
    )
    yield Scenario(
        "early-close-expires-no-update",
        create_config(
            (Site(2, 10.0, 50.0),) + (Site(2, 100.0, 100.0),) * 3,
            Settings(max_staleness=0),
            chunk_count=20,
            scaled_model_bytes=MODEL_BYTES,
        ),
        [
            *start_fleet(1),
            Sleep(30.0),
            SetTrainingTime(ALL, 3.0),
            SetTrainingTime(STRAGGLER, 330.0),
            expect_commit(3, 2 * MAX_COMMIT_GAP_SECONDS),
            expect_commit(4, MAX_COMMIT_GAP_SECONDS),
            Expect(AbsentPeerCount(ALL, 3, 4, base_round=2) == 0),
        ],
    )
    yield Scenario(
        "round-after-fleet-wide-restart",  # No peer knows the time of the previous commit.
        create_config(
            (Site(2, 10.0, 50.0),) + (Site(2, 100.0, 100.0),) * 3,
            Settings(),
            chunk_count=20,
            scaled_model_bytes=MODEL_BYTES,
        ),
        [
            *start_fleet(1),
            Apply(Host.lose_power),
            Apply(Host.start),
            expect_commit(2, MAX_COMMIT_GAP_SECONDS),
            Expect(UpdateCount(2) > 0),
        ],
    )
