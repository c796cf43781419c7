"""Every round ends in time for promise P5, and no sooner than its updates need."""

from unittest.mock import Mock

import pytest

from hubfleet.consensus.follower import Follower
from hubfleet.consensus.messages import Flag
from hubfleet.coordinator.round import Phase
from hubfleet.ledger.genesis import Genesis
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.roster import COMMIT_INTERVAL_SECONDS
from tests.unit.core.builders import commit_round, create_roster
from tests.unit.core.round_script import (
    PEERS,
    RESULT,
    UNCHANGED_RESULT,
    USUAL_FLAGS,
    RoundScript,
    create_ledger,
)


def test_short_collect_timeout_closes_the_first_plan():
    script = RoundScript(create_ledger(collect_timeout=1.0))
    assert script.run_until(lambda: script.phase != Phase.COLLECT) == 1.0


def test_round_whose_shards_fail_under_every_ballot_closes_without_batches():
    script = RoundScript()
    while script.phase == Phase.COLLECT:
        assert script.now < COMMIT_INTERVAL_SECONDS
        script.submit()
        script.run_for(5.0)
        ballot = (script.ballot[0] + 1, 0, 0, 0)
        script = RoundScript(previous=script.heartbeat, now=script.now + 5.0, ballot=ballot)
    script.report_candidate({UNCHANGED_RESULT: PEERS})
    assert script.list_included_peers() == []
    assert COMMIT_INTERVAL_SECONDS - 30 < script.now < COMMIT_INTERVAL_SECONDS


def test_slow_round_without_a_failover_keeps_its_batches():
    script = RoundScript()
    script.submit()
    script.return_shards()
    script.report_candidate(is_advancing=True)
    script.run_for(2 * COMMIT_INTERVAL_SECONDS)
    script.report_candidate({RESULT: PEERS})
    assert script.list_included_peers() == [*PEERS]


@pytest.mark.parametrize(
    ("settings", "is_deferred"),
    [({}, True), ({"collect_timeout": 570.0}, False), ({"max_staleness": 0}, True)],
)
def test_slow_round_with_a_spare_deferral_keeps_the_commit_interval(settings, is_deferred):
    """Unless the settings rule promise P5 out."""
    script = RoundScript(create_ledger(**settings), remaining_deferral_count=1)
    script.submit()
    script.return_shards()
    script.report_candidate(is_advancing=True)
    script.run_for(COMMIT_INTERVAL_SECONDS - 10)
    script.report_candidate({UNCHANGED_RESULT if is_deferred else RESULT: PEERS})
    assert script.list_included_peers() == ([] if is_deferred else [*PEERS])


@pytest.mark.parametrize(
    ("rounds", "expected_count"),
    [
        ([(590.0, False)], 1),
        ([(590.0, False)] * 3, 0),
        ([(700.0, True)], 0),
        ([(700.0, True), (500.0, True)], 2),
    ],
)
def test_deferrals_are_renewed_only_by_a_round_with_batches_in_time(rounds, expected_count):
    """rounds has the duration of each round, and whether it includes its batches or defers them."""
    context, now = Mock(**{"ledger.round": 0}), 0.0
    follower = Follower(context, Mock(), Mock(), Mock())
    for seconds, has_batches in rounds:
        context.ledger.record.body.batches = [Mock()] * has_batches
        follower.commit_time, follower.heartbeat = now, Mock(late_failover_count=int(not has_batches))
        follower._measure_round(now := now + seconds)
    assert follower.remaining_deferral_count == expected_count


@pytest.mark.parametrize("is_resent", [False, True])
def test_failover_after_the_latest_close_waits_for_the_resend_of_a_quorum_within_p5(is_resent):
    script = RoundScript(commit_round(create_ledger(round_period=530.0)), open_time=530.0)
    script.flags = dict.fromkeys(PEERS, USUAL_FLAGS | Flag.PENDING)
    script.submit()
    script.run_until(lambda: script.phase == Phase.REDUCE)
    script.fail_shard(1)
    for peer_id in PEERS[: 3 + is_resent]:
        script.run_for(4.0)
        script.submit([peer_id])
    assert (script.phase == Phase.REDUCE) == is_resent
    script.run_until(lambda: script.phase == Phase.REDUCE)
    assert script.now < COMMIT_INTERVAL_SECONDS - 30


@pytest.mark.parametrize("max_staleness", [0, 288])
@pytest.mark.parametrize(("model_size", "collect_timeout"), [(64, 400.0), (80_000_000, 180.0)])
def test_restarted_coordinator_closes_as_early_as_one_that_saw_the_commit(
    model_size, collect_timeout, max_staleness
):
    ledger = create_ledger(
        model_size, round_period=300.0, collect_timeout=collect_timeout, max_staleness=max_staleness
    )
    close_times = []
    for is_restarted in (False, True):
        script = RoundScript(
            commit_round(ledger), open_time=300.0, remaining_deferral_count=2, is_restarted=is_restarted
        )
        script.submit(PEERS[:-1])
        close_times.append(script.run_until(lambda script=script: script.phase != Phase.COLLECT))
    assert close_times[1] == close_times[0] <= COMMIT_INTERVAL_SECONDS - 60


@pytest.mark.parametrize(
    ("missing_count", "is_current", "expected_seconds"),
    [(1, True, 0.0), (5, True, 5.0), (1, False, 0.0), (5, False, 0.47)],
)
def test_last_percent_gets_no_timeout_after_a_failover(missing_count, is_current, expected_seconds):
    """Stale updates get only the break-even wait."""
    roster = create_roster(*[1] * 101, round_period=0.0, hub_count=3)
    ledger = Ledger.from_genesis(Genesis.create(b"fleet id", roster, bytes(64)))
    script = RoundScript(ledger, live_peers=roster.by_id)
    script.flags = dict.fromkeys(roster.by_id, USUAL_FLAGS | Flag.PENDING | Flag.CURRENT * is_current)
    del script.flags[1]
    script.run_to_next_plan()
    script.run_for(2.0)
    script.submit(list(script.flags)[missing_count:])
    assert script.run_until(lambda: script.phase == Phase.REDUCE) == pytest.approx(expected_seconds, abs=0.1)
