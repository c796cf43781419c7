"""Scripts for the state machine of one ballot. round_script.PEERS describes the fleet."""

import msgspec
import pytest

from hubfleet.aggregation.reduction import RoundInputs
from hubfleet.consensus.messages import Flag
from hubfleet.consensus.paxos import Vote
from hubfleet.coordinator.round import STALL_TIMEOUT_FACTOR, Outcome, Phase
from hubfleet.coordinator.round_timing import COMMIT_RESERVE_SECONDS, DEGRADED_BYTES_PER_SECOND
from hubfleet.ledger.bitmap import decode_bitmap, list_bits
from hubfleet.ledger.record import Rejection
from hubfleet.ledger.roster import COMMIT_INTERVAL_SECONDS, Settings
from hubfleet.overlay.plan import CandidateProgress
from hubfleet.transport.channel import RefusedError
from tests.unit.core.builders import commit_round, create_update
from tests.unit.core.round_script import (
    DISSEMINATION_SECONDS,
    PEERS,
    RESULT,
    UNCHANGED_RESULT,
    USUAL_FLAGS,
    WRONG_RESULT,
    RoundScript,
    create_ledger,
)

QUORUM = (3, 4, 5, 6)
REPLACEMENT_SECONDS = DISSEMINATION_SECONDS + Settings().request_timeout
"""What a backup needs for a shard of a small model, with the resending of its chunks."""
BACKUP_SECONDS = Settings().progress_window + REPLACEMENT_SECONDS


def run_to_phase(phase, **options):
    script = RoundScript(**options)
    steps = script.submit, script.return_shards, lambda: script.report_candidate({RESULT: QUORUM})
    for step in steps[: phase - Phase.COLLECT]:
        step()
    assert script.phase == phase
    return script


def list_excluded_peers(script):
    return list_bits(decode_bitmap(script.heartbeat.excluded_peers))


# PREPARE


def test_round_passes_through_every_phase_without_waiting():
    script = RoundScript()
    assert (script.phase, script.heartbeat.hubs) == (Phase.COLLECT, (0, 1, 2))
    script.submit(PEERS[:-1])
    assert script.phase == Phase.COLLECT
    script.submit(PEERS[-1:])
    assert script.phase == Phase.REDUCE
    shards = {hub: (item.first_chunk, item.chunk_count) for hub, item in script.shard_requests.items()}
    assert shards == {0: (0, 2), 1: (2, 2), 2: (4, 2)}
    script.return_shards(0, 2)
    assert (script.phase, script.heartbeat.candidate) == (Phase.REDUCE, None)
    script.return_shards(1)
    candidate = script.heartbeat.candidate
    assert (script.phase, len(candidate.delta.chunk_digests)) == (Phase.DISSEMINATE, 6)
    script.report_candidate({RESULT: QUORUM})
    assert (script.phase, script.heartbeat.proposal) == (Phase.ACCEPT, script.record.hash)
    assert (script.record.body.model, script.record.body.delta) == (RESULT.model, candidate.delta)
    assert (script.list_included_peers(), script.now) == ([*PEERS], 0.0)


def test_no_plan_is_published_before_a_quorum_has_promised():
    script = RoundScript(live_peers=range(3))
    script.flags[3] = Flag.HEALTHY
    script.respond()
    script.flags[3] = USUAL_FLAGS
    script.respond(ballot=(0, 0, 1, 0))
    script.flags[3] = Flag.HEALTHY
    script.run_for(5.0)
    assert (script.phase, script.heartbeat.plan_id, script.heartbeat.has_quorum) == (Phase.PREPARE, 0, False)
    script.flags[3] = USUAL_FLAGS
    script.respond()
    assert (script.phase, script.heartbeat.has_quorum) == (Phase.COLLECT, True)


def test_latest_vote_of_the_promises_goes_straight_to_accept():
    script = RoundScript(live_peers=range(2), ballot=(3, 0, 0, 0))
    script.respond(latest_vote=Vote((2, 0, 1, 0), b"later"))
    script.flags = dict.fromkeys(PEERS, USUAL_FLAGS)
    script.respond(latest_vote=Vote((1, 0, 2, 0), b"earlier"))
    assert (script.phase, script.heartbeat.proposal) == (Phase.ACCEPT, b"later")
    assert (script.heartbeat.plan_id, script.record) == (0, None)


def test_full_archive_holds_the_round_in_prepare_until_a_change_needs_it():
    script = RoundScript(live_peers=())
    script.flags = dict.fromkeys(PEERS, USUAL_FLAGS | Flag.FULL)
    script.run_for(600.0)
    assert script.phase == Phase.PREPARE
    script.propose_change(settings=script.settings)
    assert script.phase == Phase.COLLECT


# COLLECT


def test_round_closes_at_the_collect_timeout_without_a_straggler():
    script = RoundScript()
    script.submit(PEERS[:-1])
    assert script.run_until(lambda: script.phase == Phase.REDUCE) == script.settings.collect_timeout
    with pytest.raises(RefusedError, match="not collecting"):
        script.submit(PEERS[-1:])


@pytest.mark.parametrize("flags", [None, Flag.HEALTHY | Flag.PROMISED], ids=["dead", "skipping"])
def test_round_does_not_wait_for_a_peer_that_will_not_contribute(flags):
    script = RoundScript()
    script.submit(PEERS[:-1])
    del script.flags[6]
    script.flags |= {6: flags} if flags else {}
    assert script.run_until(lambda: script.phase == Phase.REDUCE) <= script.settings.failure_timeout + 0.5


def test_round_without_updates_needs_no_shards_and_keeps_the_quorum_rule():
    script = RoundScript()
    script.run_until(lambda: script.phase != Phase.COLLECT)
    assert (script.phase, script.shard_requests, script.heartbeat.candidate.delta) == (
        Phase.DISSEMINATE,
        {},
        None,
    )
    script.report_candidate({UNCHANGED_RESULT: QUORUM})
    assert script.list_included_peers() == []


@pytest.mark.parametrize("arrived_count", [2, 6])
def test_round_waits_past_its_timeout_while_that_costs_less_than_a_further_round(arrived_count):
    script = RoundScript(create_ledger(collect_timeout=2.0))
    script.flags = dict.fromkeys(PEERS, USUAL_FLAGS | Flag.PENDING)
    script.respond()
    script.run_for(script.settings.collect_timeout + 10.0)
    assert script.phase == Phase.COLLECT, "no update has arrived"
    script.submit(PEERS[:arrived_count])
    expected_seconds = DISSEMINATION_SECONDS * (len(PEERS) - arrived_count) / arrived_count
    expected_seconds = max(expected_seconds, DISSEMINATION_SECONDS)
    assert script.run_until(lambda: script.phase == Phase.REDUCE) == pytest.approx(expected_seconds, abs=0.5)


@pytest.mark.parametrize("has_current_update", [False, True])
def test_stale_update_completes_a_round_unless_its_peer_has_submitted_a_current_one(has_current_update):
    script = RoundScript(commit_round(create_ledger()))
    script.flags[6] |= Flag.PENDING | Flag.CURRENT * has_current_update
    script.respond()
    script.submit(staleness=1)
    if has_current_update:
        script.run_for(10.0)
        assert script.phase == Phase.COLLECT
        script.submit([6])
    assert script.phase == Phase.REDUCE


@pytest.mark.parametrize(
    ("slow_count", "expected_seconds"), [(1, DISSEMINATION_SECONDS), (5, Settings().failure_timeout)]
)
def test_round_waits_longer_for_its_last_update_if_most_uploads_were_slow(slow_count, expected_seconds):
    script = RoundScript(create_ledger(collect_timeout=2.0))
    script.flags[6] |= Flag.PENDING
    script.respond()
    script.submit(PEERS[:slow_count], upload_seconds=30.0)
    script.submit(PEERS[slow_count:6])
    assert script.run_until(lambda: script.phase == Phase.REDUCE) == pytest.approx(expected_seconds, abs=0.5)


def test_pending_updates_that_never_arrive_do_not_delay_the_rotation_of_the_hubs():
    script = RoundScript()
    script.flags = dict.fromkeys(PEERS, USUAL_FLAGS | Flag.PENDING)
    close_time = script.run_until(lambda: script.phase != Phase.COLLECT)
    assert close_time == pytest.approx(script.settings.collect_timeout, abs=0.5)


def test_only_update_of_a_round_does_not_hold_it_past_p5():
    script = RoundScript(create_ledger(max_staleness=0))
    script.flags[6] |= Flag.PENDING
    script.respond()
    close_time = script.run_until(lambda: script.phase != Phase.COLLECT)
    assert close_time + DISSEMINATION_SECONDS <= COMMIT_INTERVAL_SECONDS


def test_fenced_peer_that_waits_for_the_commit_closes_the_round_early():
    script = RoundScript()
    script.submit([1])
    script.respond(is_awaited=True)
    assert script.heartbeat.left_milliseconds == 1000 * script.settings.request_timeout
    assert script.run_until(lambda: script.phase == Phase.REDUCE) == script.settings.request_timeout


def test_batches_are_grouped_by_their_shard_map():
    script = RoundScript()
    script.submit(PEERS[:-1])
    script.submit(PEERS[-1:], shard_owners=(4, 5))
    for request in script.shard_requests.values():
        groups = {shard_map: len(terms) for shard_map, terms in request.groups}
        assert groups == {((0, 2), (1, 2), (2, 2)): 6, ((4, 3), (5, 3)): 1}
        assert request.groups == script.shard_requests[0].groups


# The close time under promise P5


def measure_close_time(script):
    script.submit([1])
    script.run_until(lambda: script.phase == Phase.REDUCE)
    return script.now


def create_late_script(model_size, open_time=300.0):
    """The round opens a round_period after the previous commit."""
    ledger = create_ledger(model_size, round_period=open_time)
    return RoundScript(commit_round(ledger), open_time=open_time)


def test_small_model_gets_the_whole_collect_timeout():
    assert measure_close_time(create_late_script(4_000_000)) == 480.0


def test_large_model_closes_in_time_to_cross_degraded_links_twice():
    close_time = measure_close_time(create_late_script(80_000_000))
    failover_seconds = 2 * 80_000_000 / DEGRADED_BYTES_PER_SECOND
    assert 400 < close_time <= COMMIT_INTERVAL_SECONDS - COMMIT_RESERVE_SECONDS - failover_seconds


def test_huge_model_still_leaves_the_peers_a_round_period():
    assert measure_close_time(create_late_script(800_000_000)) == 300.0


def test_settings_that_rule_out_p5_do_not_shorten_the_collect_timeout():
    assert measure_close_time(create_late_script(80_000_000, open_time=900.0)) == 1080.0


def test_time_for_resending_extends_the_round_but_ends_early_enough_to_commit():
    script = create_late_script(80_000_000)
    first_close_time = measure_close_time(script)
    script.fail_shard(1)
    script.submit([2])
    resend_seconds = script.run_until(lambda: script.phase == Phase.REDUCE)
    assert resend_seconds > 80_000_000 * len(PEERS) / 3 / 12.5e6, "the new hub receives a third of each batch"
    script.return_shards()
    script.report_candidate(is_advancing=True)
    script.run_for(510.0 - first_close_time - resend_seconds)
    del script.flags[2]
    script.run_to_next_plan()
    close_limit = COMMIT_INTERVAL_SECONDS - COMMIT_RESERVE_SECONDS
    assert script.now + script.settings.request_timeout < measure_close_time(script) <= close_limit


def test_slow_upload_does_not_hold_the_round_past_the_limit_of_p5():
    """Its upload needs 400 s."""
    script = RoundScript(create_ledger(5_000_000, max_staleness=0, last_mbit=0.1))
    script.flags[6] |= Flag.PENDING
    script.submit(PEERS[:6])
    script.run_until(lambda: script.phase != Phase.COLLECT)
    assert script.now <= COMMIT_INTERVAL_SECONDS - COMMIT_RESERVE_SECONDS


def test_successor_keeps_the_hubs_and_the_close_time_of_its_predecessor():
    first = RoundScript()
    first.run_for(100.0)
    script = RoundScript(live_peers=PEERS[1:], previous=first.heartbeat, now=110.0, ballot=(2, 0, 5, 0))
    assert script.heartbeat.hubs == (5, 1, 2)
    assert measure_close_time(script) == script.settings.collect_timeout


# Failover


@pytest.mark.parametrize("phase", [Phase.COLLECT, Phase.REDUCE, Phase.DISSEMINATE])
def test_lost_hub_is_replaced_at_its_index_under_a_new_plan(phase):
    script = run_to_phase(phase)
    old_plan_id = script.heartbeat.plan_id
    del script.flags[1]
    assert script.run_to_next_plan() <= script.settings.failure_timeout + 0.5
    assert (script.phase, script.heartbeat.hubs, list_excluded_peers(script)) == (
        Phase.COLLECT,
        (0, 3, 2),
        [1],
    )
    with pytest.raises(RefusedError, match="not collecting"):
        script.round.check_collecting(old_plan_id)
    script.submit(script.flags)
    script.return_shards(0, 3, 2)
    script.report_candidate({RESULT: QUORUM})
    assert (script.record.body.hubs, script.list_included_peers()) == ((0, 3, 2), [*script.flags])


def test_hubs_that_fail_in_turn_do_not_postpone_the_close_for_ever():
    script = RoundScript()
    replaced = []
    while len(hubs := script.heartbeat.hubs) > 1:
        assert hubs[-1] not in replaced
        replaced.append(hubs[-1])
        script.flags = dict.fromkeys(PEERS, USUAL_FLAGS) | {hubs[-1]: USUAL_FLAGS & ~Flag.HEALTHY}
        script.run_to_next_plan()
    assert sorted(replaced) == list(PEERS[1:])


def test_lost_former_hub_is_excluded_and_the_hubs_stay():
    script = RoundScript()
    script.submit([6], shard_owners=(4, 5))
    del script.flags[4]
    script.run_to_next_plan()
    assert (script.heartbeat.hubs, list_excluded_peers(script)) == ((0, 1, 2), [4])


@pytest.mark.parametrize(("failed_shard_owner", "hubs"), [(None, (0, 3, 2)), (5, (0, 1, 2))])
def test_failed_sum_excludes_its_shard_owner_at_once(failed_shard_owner, hubs):
    script = RoundScript()
    script.submit(PEERS[:-1])
    script.submit(PEERS[-1:], shard_owners=(4, 5))
    script.fail_shard(1, failed_shard_owner)
    assert (script.phase, script.heartbeat.hubs, script.now) == (Phase.COLLECT, hubs, 0.0)
    assert list_excluded_peers(script) == [failed_shard_owner or 1]


def test_failed_shard_owner_without_chunks_of_the_shard_excludes_the_hub():
    script = run_to_phase(Phase.REDUCE)
    script.fail_shard(1, failed_shard_owner=5)
    assert (script.phase, script.heartbeat.hubs, list_excluded_peers(script)) == (
        Phase.COLLECT,
        (0, 3, 2),
        [1],
    )


def test_failover_after_an_early_close_waits_for_the_repeated_submissions():
    script = RoundScript(create_ledger(max_staleness=0))
    script.respond(is_awaited=True)
    script.submit(PEERS[:-1])
    script.run_until(lambda: script.phase == Phase.REDUCE)
    script.fail_shard(1)
    script.run_for(script.settings.request_timeout - 0.5)
    assert script.phase == Phase.COLLECT
    script.submit(PEERS[:-1])
    script.run_until(lambda: script.phase == Phase.REDUCE)
    script.return_shards()
    script.report_candidate({RESULT: QUORUM})
    assert script.list_included_peers() == [*PEERS[:-1]]


def test_slow_hub_gets_a_backup_in_reduce_and_the_next_one_gets_longer():
    script, delays = RoundScript(), []
    for slow_hub, backup in ((1, 3), (3, 4)):
        script.submit()
        script.run_for(1.0)
        script.return_shards(0, 2)
        delays.append(1.0 + script.run_to_next_plan())
        assert (script.phase, script.heartbeat.hubs) == (Phase.COLLECT, (0, backup, 2))
        assert slow_hub in list_bits(decode_bitmap(script.heartbeat.slow_peers))
    assert delays == pytest.approx([BACKUP_SECONDS, BACKUP_SECONDS + REPLACEMENT_SECONDS], abs=0.6)


def test_hub_whose_shard_does_not_leave_its_site_gets_a_backup_in_disseminate():
    script = run_to_phase(Phase.DISSEMINATE)
    candidate = script.heartbeat.candidate
    script.report_candidate(exported_chunks=[0, 1, 2, 3])
    assert script.settings.progress_window < script.run_to_next_plan() < BACKUP_SECONDS
    assert (script.phase, script.heartbeat.hubs, list_excluded_peers(script)) == (
        Phase.COLLECT,
        (0, 1, 3),
        [2],
    )
    assert script.heartbeat.candidate == candidate


def test_hub_that_is_lost_after_exporting_its_shard_is_not_replaced():
    script = run_to_phase(Phase.DISSEMINATE)
    del script.flags[1]
    script.report_candidate(is_advancing=True)
    script.run_for(script.settings.failure_timeout + 2.0)
    script.report_candidate({RESULT: QUORUM})
    assert script.record.body.hubs == (0, 1, 2)


def start_backup_of_a_candidate():
    """The candidate delta lacks the update of peer 6."""
    script = RoundScript()
    script.submit(PEERS[:-1])
    script.run_until(lambda: script.phase == Phase.REDUCE)
    script.return_shards()
    script.report_candidate(exported_chunks=[0, 1, 2, 3])
    script.run_to_next_plan()
    return script, script.heartbeat.candidate


@pytest.mark.parametrize("phase", [Phase.COLLECT, Phase.REDUCE])
def test_earlier_candidate_wins_if_a_quorum_reports_it_first(phase):
    script, candidate = start_backup_of_a_candidate()
    script.submit(PEERS if phase == Phase.REDUCE else [6])
    assert script.phase == phase
    script.report_candidate({RESULT: QUORUM})
    assert (script.phase, script.record.body.delta, script.record.body.hubs) == (
        Phase.ACCEPT,
        candidate.delta,
        (0, 1, 2),
    )
    assert script.list_included_peers() == [*PEERS[:-1]]


def test_backup_recomputes_the_same_delta_and_keeps_the_reports():
    script, candidate = start_backup_of_a_candidate()
    script.report_candidate({RESULT: QUORUM[:-1]})
    script.submit(reversed(PEERS))
    script.return_shards()
    assert (script.heartbeat.candidate.id, script.heartbeat.candidate.hubs) == (candidate.id, (0, 1, 3))
    script.report_candidate({RESULT: QUORUM[-1:]})
    assert script.list_included_peers() == [*PEERS[:-1]]


def test_repeated_close_keeps_the_separated_peers():
    script, _ = start_backup_of_a_candidate()
    script.round.admission.separated_peers = 1 << 6
    script.submit(PEERS[:-1])
    script.fail_shard(1)
    assert list_bits(decode_bitmap(script.heartbeat.separated_peers)) == [6]


def test_reports_of_a_replaced_candidate_do_not_count_for_the_next():
    script, candidate = start_backup_of_a_candidate()
    script.report_candidate({RESULT: QUORUM[:-1]})
    script.submit(PEERS[:3])
    script.run_until(lambda: script.phase == Phase.REDUCE)
    script.return_shards()
    assert script.heartbeat.candidate.id != candidate.id
    script.report_candidate({RESULT: PEERS}, candidate=candidate)
    script.report_candidate({RESULT: QUORUM[-1:]})
    assert script.record is None
    script.report_candidate({RESULT: QUORUM})
    assert script.list_included_peers() == [*PEERS[:3]]


def succeed_coordinator(successor):
    """The coordinator is lost once its candidate delta has left the hubs. Return the new script and that delta."""
    first = run_to_phase(Phase.REDUCE)
    has_template = successor in first.shard_requests
    first.return_shards()
    template = msgspec.msgpack.decode(
        first.round.build_template(first.now), type=tuple[RoundInputs, object, object]
    )
    script = RoundScript(
        live_peers=(),
        previous=first.heartbeat,
        round_inputs=template[0] if has_template else None,
        now=7.0,
        ballot=(2, 0, successor, 0),
    )
    script.flags = dict.fromkeys(PEERS[1:], USUAL_FLAGS)
    return script, first.heartbeat.candidate


def test_succeeding_hub_finishes_the_candidate_without_a_submission():
    script, candidate = succeed_coordinator(1)
    script.report_candidate({RESULT: QUORUM[:-1]}, candidate=candidate)
    assert (script.phase, script.heartbeat.candidate) == (Phase.DISSEMINATE, candidate)
    script.report_candidate({RESULT: QUORUM})
    assert (script.record.body.delta, script.list_included_peers()) == (candidate.delta, [*PEERS])


def test_succeeding_hub_proposes_a_reported_vote_instead_of_the_candidate():
    script, candidate = succeed_coordinator(1)
    script.candidate_progress = CandidateProgress(candidate.id, b"", False, ((RESULT, QUORUM),))
    script.respond(latest_vote=Vote((1, 0, 0, 0), b"voted"))
    assert (script.heartbeat.proposal, script.record) == (b"voted", None)


def test_succeeding_hub_proposes_nothing_before_a_quorum_has_promised():
    script, candidate = succeed_coordinator(1)
    script.flags = dict.fromkeys(PEERS[1:], Flag.HEALTHY) | dict.fromkeys(QUORUM[1:], USUAL_FLAGS)
    script.report_candidate({RESULT: PEERS}, candidate=candidate)
    assert (script.phase, script.record) == (Phase.PREPARE, None)


def test_successor_without_the_members_of_the_candidate_collects_again():
    script, candidate = succeed_coordinator(5)
    script.report_candidate({RESULT: QUORUM}, candidate=candidate)
    assert (script.phase, script.heartbeat.candidate, script.record) == (Phase.COLLECT, None, None)


# DISSEMINATE and ACCEPT


def test_no_proposal_until_a_quorum_reports_the_same_result():
    script = run_to_phase(Phase.DISSEMINATE)
    for _ in range(2):  # A repeated report counts once.
        script.report_candidate({WRONG_RESULT: (0, 1, 2), RESULT: (3, 4, 5)})
    script.run_for(30.0)
    assert (script.record, script.heartbeat.proposal) == (None, None)
    script.report_candidate({RESULT: (6,)})
    assert script.record.body.model == RESULT.model


@pytest.mark.parametrize("flags", [None, Flag.HEALTHY, Flag.PROMISED], ids=["dead", "outbid", "unhealthy"])
def test_report_of_a_peer_that_cannot_vote_does_not_count(flags):
    script = run_to_phase(Phase.DISSEMINATE)
    del script.flags[6]
    script.flags |= {6: flags} if flags else {}
    script.report_candidate({RESULT: (6,)})
    script.run_for(script.settings.failure_timeout + 1.0)
    script.report_candidate({RESULT: QUORUM})
    assert script.record is None
    script.report_candidate({RESULT: (0,)})
    assert script.phase == Phase.ACCEPT


def test_proposal_is_final_although_a_hub_is_lost():
    script = run_to_phase(Phase.ACCEPT)
    del script.flags[1]
    script.run_for(30.0)
    assert (script.phase, script.heartbeat.proposal) == (Phase.ACCEPT, script.record.hash)


# Rule S1


def start_removal():
    """Peers 0 to 4 are a quorum of the old roster, but only 2 of the 3 that the new roster needs."""
    script = RoundScript()
    script.submit([1])
    assert script.propose_change(removed=(0, 1, 2)) == 4
    assert script.run_until(lambda: script.phase == Phase.REDUCE) == script.settings.heartbeat_interval
    script.return_shards()
    script.report_candidate({RESULT: range(5), WRONG_RESULT: (5,)})
    assert script.record is None
    return script


def test_change_is_proposed_once_a_quorum_of_the_new_roster_has_the_model():
    script = start_removal()
    script.report_candidate({RESULT: (6,)})
    assert script.record.body.change.decode().removed == (0, 1, 2)


def test_change_is_left_out_if_the_new_roster_loses_its_live_quorum():
    script = start_removal()
    del script.flags[5], script.flags[6]
    assert script.run_until(lambda: script.record) <= script.settings.failure_timeout + 0.5
    assert script.record.body.change is None


def test_change_is_left_out_if_the_new_roster_does_not_store_the_model():
    script = start_removal()
    stall_timeout = STALL_TIMEOUT_FACTOR * script.settings.failure_timeout
    assert script.run_until(lambda: script.record) == pytest.approx(stall_timeout, abs=0.6)
    assert (script.record.body.change, script.outcome) == (None, None)


@pytest.mark.parametrize(("live_count", "is_probe"), [(2, False), (4, True)])
def test_probe_or_change_without_a_live_quorum_has_no_effect(live_count, is_probe):
    script = RoundScript(live_peers=range(3 + live_count))
    script.run_for(10.0)
    assert script.propose_change(is_probe, removed=(0, 1, 2)) == live_count
    script.run_for(10.0)
    script.submit(script.flags)
    script.return_shards()
    script.report_candidate({RESULT: script.flags})
    assert script.record.body.change is None


def test_second_change_and_change_after_the_proposal_are_refused():
    with pytest.raises(RefusedError, match="another change"):
        start_removal().propose_change(removed=(6,))
    with pytest.raises(RefusedError, match="already being decided"):
        run_to_phase(Phase.ACCEPT).propose_change(removed=(6,))


# Rule S5


@pytest.mark.parametrize("phase", [*Phase][1:])
@pytest.mark.parametrize("outcome", [Outcome.STEPPED_DOWN, Outcome.PREEMPTED])
def test_coordinator_without_a_quorum_ends_its_ballot(phase, outcome):
    script = run_to_phase(phase)
    script.flags = dict.fromkeys(range(3), USUAL_FLAGS)
    script.respond(higher_ballot=(9, 0, 5, 0) if outcome == Outcome.PREEMPTED else None)
    assert script.run_until(lambda: script.outcome) <= 2 * script.settings.failure_timeout + 0.5
    assert (script.outcome, script.heartbeat.is_stepping_down) == (outcome, outcome == Outcome.STEPPED_DOWN)
    assert script.round.highest_ballot_number == (9 if outcome == Outcome.PREEMPTED else 1)


def test_higher_promise_of_a_minority_does_not_end_the_ballot():
    script = RoundScript()
    script.flags[6] = Flag.HEALTHY
    script.respond(higher_ballot=(9, 0, 5, 0))
    script.run_for(60.0)
    assert (script.phase, script.outcome) == (Phase.COLLECT, None)


@pytest.mark.parametrize("phase", [Phase.DISSEMINATE, Phase.ACCEPT])
def test_coordinator_steps_down_after_a_stall(phase):
    script = run_to_phase(Phase.DISSEMINATE)
    script.report_candidate(is_advancing=True)
    script.run_for(200.0)
    script.report_candidate({RESULT: QUORUM} if phase == Phase.ACCEPT else None)
    stall_timeout = STALL_TIMEOUT_FACTOR * script.settings.failure_timeout
    assert script.run_until(lambda: script.outcome) == pytest.approx(stall_timeout, abs=2.5)
    assert (script.phase, script.outcome, script.heartbeat.candidate) == (phase, Outcome.STEPPED_DOWN, None)


@pytest.mark.parametrize("cause", ["failed shard", "slow shard", "reported fault", "fence"])
def test_coordinator_that_cannot_be_a_hub_steps_down(cause):
    script = run_to_phase(Phase.REDUCE)
    script.return_shards(1, 2)
    if cause == "failed shard":
        script.fail_shard(0)
    elif cause == "reported fault":
        script.respond(faulty_peers=(0,))
    script.is_voter = cause != "fence"
    assert script.run_until(lambda: script.outcome) <= (BACKUP_SECONDS + 0.6) * (cause == "slow shard") + 0.5
    assert (script.outcome, script.heartbeat.is_stepping_down) == (Outcome.STEPPED_DOWN, True)


def test_proposal_rejects_a_lost_update_unless_it_was_submitted_again():
    script = RoundScript()
    script.round.lost_updates = {(peer_id, 0): create_update(peer_id) for peer_id in (5, 6)}
    script.submit(PEERS[:6])
    script.run_until(lambda: script.phase == Phase.REDUCE)
    script.return_shards()
    script.report_candidate({RESULT: QUORUM})
    assert script.list_included_peers() == [*PEERS[:6]]
    assert script.record.body.rejections == (Rejection(create_update(6), "lost"),)


@pytest.mark.parametrize(("min_hub_count", "phase"), [(3, Phase.COLLECT), (4, Phase.PREPARE)])
def test_large_plan_starts_with_a_quorum_of_promises(min_hub_count, phase, monkeypatch):
    monkeypatch.setattr("hubfleet.overlay.plan.MIN_LARGE_HUB_COUNT", min_hub_count)
    assert RoundScript(live_peers=range(4)).phase == phase
