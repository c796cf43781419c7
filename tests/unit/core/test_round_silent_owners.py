"""A new coordinator waits for the expiring updates that its predecessor has waited for (promise P3)."""

import pytest

from hubfleet.peer.round import Phase
from tests.unit.core.round_script import PEERS, USUAL_FLAGS, RoundScript, create_ledger
from tests.unit.core.test_extended_window import commit_empty_round
from tests.unit.core.test_round_deadlines import commit_round


def start_successor(previous):
    """Return a later ballot that has the updates of all peers but the last, which has not responded to it."""
    ballot = (previous.ballot[0] + 1, 0, 0, 0)
    script = RoundScript(previous.ledger, PEERS[:6], previous.heartbeat, now=previous.now, ballot=ballot)
    script.run_until(lambda: script.phase == Phase.COLLECT)
    script.submit(PEERS[:6])
    script.run_for(20.0, lambda: script.phase != Phase.COLLECT)
    return script


@pytest.mark.parametrize("failover_count", [1, 2])
@pytest.mark.parametrize("failover_time", [5.0, 185.0])
def test_successor_waits_for_the_expiring_update_of_a_silent_peer(failover_time, failover_count):
    script = RoundScript(create_ledger(max_staleness=0))
    script.respond(expiring_owners=(6,))
    script.run_for(failover_time)
    for _ in range(failover_count):
        script = start_successor(script)
        assert script.phase == Phase.COLLECT
    script.flags[6] = USUAL_FLAGS
    script.submit([6])
    assert script.phase == Phase.REDUCE


def test_successor_does_not_wait_for_a_silent_peer_without_an_update():
    script = RoundScript(create_ledger(max_staleness=0))
    script.run_for(5.0)
    assert start_successor(script).phase == Phase.REDUCE


def test_successor_waits_for_an_update_that_was_awaited_just_before_the_failover():
    script = RoundScript(create_ledger(max_staleness=0))
    script.run_for(5.0)
    assert script.round.on_expiring_update((6, 0), script.now)
    script.advance()
    seconds = script.run_until(lambda: (6, 0) in script.round.broadcast_keys)  # The 202 waits for this.
    assert seconds < script.settings.heartbeat_interval / 4
    assert start_successor(script).phase == Phase.COLLECT


def test_coordinator_after_a_restart_of_the_majority_waits_for_an_expiring_update():
    script = RoundScript(create_ledger(max_staleness=0))
    script.respond(expiring_owners=(6,))
    script.run_for(5.0)
    script.heartbeat = None
    assert start_successor(script).phase == Phase.COLLECT


def test_successor_does_not_repeat_the_wait_for_the_update_of_a_dead_site():
    script = RoundScript(create_ledger(max_staleness=0))
    script.respond(expiring_owners=(6,))
    script.run_for(script.settings.collect_timeout + 30.0)
    assert start_successor(script).phase == Phase.REDUCE


def test_inherited_update_of_a_dead_site_does_not_override_the_latest_close():
    ledger = commit_round(create_ledger(max_staleness=0, round_period=530.0))
    first = RoundScript(ledger, open_time=530.0)
    first.respond(expiring_owners=tuple(PEERS))
    first.submit()
    first.run_until(lambda: first.phase == Phase.REDUCE)
    first.return_shards()
    script = RoundScript(
        ledger, PEERS[:6], first.heartbeat, first.round._draft[1], 555.0, (2, 0, 0, 0), open_time=530.0
    )
    del script.flags[2]  # A hub fails too, so the draft cannot finish.
    script.run_until(lambda: script.phase == Phase.COLLECT)
    script.submit(script.flags)
    script.run_until(lambda: script.phase == Phase.REDUCE)
    assert script.now < 590


def test_restarted_coordinator_keeps_the_wait_for_an_expiring_update():
    """The previous round committed at time 0, 200 s after it opened."""
    ledger = commit_round(create_ledger(max_staleness=0, round_period=300.0, collect_timeout=240.0))
    script = RoundScript(ledger, now=150.0, open_time=100.0, is_restarted=True)
    script.respond(expiring_owners=(6,))
    script.submit(PEERS[:6])
    script.run_until(lambda: script.phase != Phase.COLLECT)
    assert script.now >= 340.0 + 32.5


def test_accepted_update_of_a_dead_hub_does_not_override_the_latest_close():
    script = RoundScript(commit_round(create_ledger(max_staleness=0, round_period=530.0)), open_time=530.0)
    script.respond(expiring_owners=tuple(PEERS[:6]))
    script.submit(PEERS[:6])
    script.run_until(lambda: script.phase == Phase.REDUCE)
    script.respond(expiring_owners=())
    del script.flags[2]
    script.run_to_next_plan()
    script.submit(script.flags)
    assert script.run_until(lambda: script.phase == Phase.REDUCE) <= 2 * script.settings.failure_timeout


def test_successor_waits_for_an_update_whose_window_a_recovery_has_extended():
    script = RoundScript(commit_empty_round(create_ledger(max_staleness=0), extends_window=True))
    script.respond(extended_keys=((6, 0),))
    script.run_for(5.0)
    assert start_successor(script).phase == Phase.COLLECT


def test_restarted_coordinator_does_not_wait_if_every_member_responds():
    script = RoundScript(commit_round(create_ledger(max_staleness=1)), is_restarted=True)
    script.submit()
    assert script.phase == Phase.REDUCE


def test_hub_failover_does_not_repeat_the_wait_for_the_update_of_a_dead_site():
    script = RoundScript(create_ledger(max_staleness=0), PEERS[:6])
    script.round.on_expiring_update((6, 0), script.now)
    script.run_until(lambda: script.phase == Phase.COLLECT)
    script.submit(PEERS[:6])
    script.run_until(lambda: script.phase == Phase.REDUCE)
    script.fail_shard(1)
    script.submit(PEERS[:6])
    assert script.run_until(lambda: script.phase == Phase.REDUCE) <= script.settings.failure_timeout + 0.5


@pytest.mark.parametrize("is_accepted", [False, True])
def test_successor_waits_for_a_silent_site_whose_upload_has_outlasted_the_collect_timeout(is_accepted):
    script = RoundScript(create_ledger(max_staleness=0, collect_timeout=10.0))
    script.respond(expiring_owners=(6,))
    for _ in range(20):
        script.round.on_expiring_update((6, 0), script.now, is_uploading=True)
        script.run_for(5.0)
    if is_accepted:
        script.submit()
        script.return_shards()
        script.report_draft(is_advancing=True)
        script.run_for(60.0)
    assert start_successor(script).phase == Phase.COLLECT


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an outage and a dead site look the same")
def test_late_failover_waits_for_the_accepted_update_of_a_site_with_an_outage():
    script = RoundScript(commit_round(create_ledger(max_staleness=0, round_period=530.0)), open_time=530.0)
    script.respond(expiring_owners=tuple(PEERS))
    script.submit()
    script.run_until(lambda: script.phase == Phase.REDUCE)
    del script.flags[6]
    script.respond(expiring_owners=tuple(PEERS[:6]))
    script.fail_shard(1)
    script.submit(PEERS[:6])
    script.run_for(25.0)
    assert script.phase == Phase.COLLECT


@pytest.mark.parametrize(
    "failover_delay",
    [
        pytest.param(
            0.0,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="no heartbeat has named it"),
        ),
        5.0,
    ],
)
def test_successor_waits_for_an_acknowledged_update_that_was_reported_just_before_the_failover(
    failover_delay,
):
    """The update got its 202 earlier, as on an isolated site, so no heartbeat has had to name it."""
    script = RoundScript(create_ledger(max_staleness=0))
    script.run_for(5.0)
    script.round.on_expiring_update((6, 0), script.now, is_uploading=True)
    script.run_for(failover_delay)
    assert start_successor(script).phase == Phase.COLLECT


@pytest.mark.parametrize(
    "max_staleness",
    [
        pytest.param(
            0, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="P3 takes precedence")
        ),
        288,
    ],
)
def test_late_failover_closes_within_the_commit_interval_without_a_slow_update(max_staleness):
    """Peer 6 responds, but its resend does not arrive."""
    ledger = commit_round(create_ledger(max_staleness=max_staleness, round_period=530.0))
    script = RoundScript(ledger, open_time=530.0, spare_deferral_count=2)
    script.respond(expiring_owners=() if max_staleness else tuple(PEERS))
    script.submit()
    script.run_until(lambda: script.phase == Phase.REDUCE)
    for _ in range(2):
        script.fail_shard(script.heartbeat.hubs[-1])
        script.submit(PEERS[:6])
        script.run_until(lambda: script.phase != Phase.COLLECT)
    assert script.now < 600
