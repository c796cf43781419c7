"""After a late failover a round closes in time for promise P5, and the updates that miss it stay includable."""

import pytest

from hubfleet.coordinator.round import Phase
from hubfleet.ledger.record import Commit
from tests.unit.core.builders import commit_round, create_manifest
from tests.unit.core.round_script import PEERS, RESULT, RoundScript, create_ledger


def assert_update_is_included_later(script, peer_id):
    """Commit the round of script without the update of peer_id, and 300 further rounds, and then submit it."""
    script.run_until(lambda: script.phase == Phase.REDUCE)
    script.return_shards()
    script.report_candidate({RESULT: tuple(script.flags)})
    assert peer_id not in script.list_included_peers()
    body = script.record.body
    record = script.ledger.build_record(script.ledger.record.body.model, batches=body.batches)
    ledger = script.ledger.advance(Commit(record, 0))
    for _ in range(300):
        ledger = commit_round(ledger, create_manifest(0, base_round=ledger.round))
    later = RoundScript(ledger)
    later.submit([peer_id], staleness=ledger.round - script.ledger.round)
    later.run_until(lambda: later.phase == Phase.REDUCE)
    later.return_shards()
    later.report_candidate({RESULT: PEERS})
    assert [update.key for update in later.record.updates] == [(peer_id, script.ledger.round)]


def close_late_round(max_staleness=0, **options):
    """Return a script that has closed with every update, 530 s after the previous commit."""
    ledger = commit_round(create_ledger(max_staleness=max_staleness, round_period=530.0))
    script = RoundScript(ledger, open_time=530.0, **options)
    script.submit()
    script.run_until(lambda: script.phase == Phase.REDUCE)
    return script


@pytest.mark.parametrize("failover_time", [0.0, 5.0, 175.0])
def test_update_of_a_site_that_falls_silent_before_the_coordinator_fails_is_included_later(failover_time):
    first = RoundScript(create_ledger(max_staleness=0))
    first.run_for(failover_time)
    script = RoundScript(first.ledger, PEERS[:6], first.heartbeat, now=first.now, ballot=(2, 0, 0, 0))
    script.run_until(lambda: script.phase == Phase.COLLECT)
    script.submit(PEERS[:6])

    assert script.run_until(lambda: script.phase != Phase.COLLECT) < 20.0
    assert_update_is_included_later(script, 6)


def test_accepted_update_of_a_site_with_an_outage_in_a_late_failover_is_included_later():
    script = close_late_round()
    del script.flags[6]
    script.fail_shard(1)
    script.submit(PEERS[:6])

    assert script.run_until(lambda: script.phase == Phase.REDUCE) <= 2 * script.settings.failure_timeout
    assert_update_is_included_later(script, 6)


def test_successor_does_not_wait_for_a_dead_site_past_the_latest_close():
    first = close_late_round()
    first.return_shards()
    script = RoundScript(
        first.ledger,
        PEERS[:6],
        first.heartbeat,
        first.round._candidate.inputs,
        555.0,
        (2, 0, 0, 0),
        open_time=530.0,
    )
    del script.flags[2]  # A hub fails too, so the candidate delta cannot finish.
    script.run_until(lambda: script.phase == Phase.COLLECT)
    script.submit(script.flags)
    script.run_until(lambda: script.phase == Phase.REDUCE)
    assert script.now < 590


def test_accepted_update_of_a_dead_hub_does_not_override_the_latest_close():
    script = close_late_round()
    del script.flags[2]
    script.run_to_next_plan()
    script.submit(script.flags)
    assert script.run_until(lambda: script.phase == Phase.REDUCE) <= 2 * script.settings.failure_timeout


@pytest.mark.parametrize("max_staleness", [0, 288])
def test_late_failover_closes_within_the_commit_interval_without_a_slow_update(max_staleness):
    """Peer 6 responds, but its resend does not arrive."""
    script = close_late_round(max_staleness, remaining_deferral_count=2)
    for _ in range(2):
        script.fail_shard(script.heartbeat.hubs[-1])
        script.submit(PEERS[:6])
        script.run_until(lambda: script.phase != Phase.COLLECT)
    assert script.now < 600
    assert_update_is_included_later(script, 6)
