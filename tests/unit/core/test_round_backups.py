"""The evidence on which a coordinator replaces a live hub. round_script.PEERS describes the fleet."""

import pytest

from hubfleet.consensus.messages import Flag
from hubfleet.coordinator.round import MAX_SELECTIVE_BALLOT_NUMBER, Phase
from hubfleet.ledger.bitmap import decode_bitmap, list_bits
from tests.unit.core.round_script import PEERS, RESULT, USUAL_FLAGS, RoundScript, create_ledger
from tests.unit.core.test_round import BACKUP_SECONDS, QUORUM, list_excluded_peers


def report_hub(script, hub, senders, site_count=12):
    for sender in senders:
        script.round.assignment.add_slow_report(sender, hub, site_count, script.now)
    script.advance()


@pytest.mark.parametrize(("site_count", "senders"), [(12, (4, 5, 5)), (4, (4, 4))])
def test_hub_is_replaced_once_two_sites_and_a_quarter_of_its_senders_report_it(site_count, senders):
    script = RoundScript(create_ledger(80_000_000))
    script.respond()
    report_hub(script, 1, senders, site_count)
    assert script.heartbeat.hubs == (0, 1, 2)
    report_hub(script, 1, [2], site_count)
    assert (script.heartbeat.hubs, list_excluded_peers(script)) == ((0, 3, 2), [1])


def test_report_ends_when_its_site_submits_a_batch():
    script = RoundScript(create_ledger(80_000_000))
    script.respond()
    for sender in (2, 4, 5):
        report_hub(script, 1, [sender])
        script.submit([sender])
    assert (script.heartbeat.hubs, script.heartbeat.slow_peers) == ((0, 1, 2), b"")


def test_reports_do_not_count_while_no_quorum_has_answered_a_liveness_check():
    script = RoundScript(create_ledger(80_000_000))
    script.flags = dict.fromkeys([0, 4, 5], USUAL_FLAGS)
    script.round.start_liveness_check()
    script.advance()
    report_hub(script, 1, [4, 5], site_count=4)
    assert (script.heartbeat.hubs, script.heartbeat.slow_peers) == ((0, 1, 2), b"")


def test_reported_hub_stays_if_only_a_slower_peer_can_replace_it():
    script = RoundScript(create_ledger(80_000_000, last_mbit=1.0))
    script.flags = {item: USUAL_FLAGS | Flag.QUARANTINED * (2 < item < 6) for item in PEERS}
    script.respond()
    report_hub(script, 1, QUORUM)
    assert script.heartbeat.hubs == (0, 1, 2)


def test_overdue_hubs_are_replaced_together():
    script = RoundScript(create_ledger(hub_count=4))
    script.submit()
    script.return_shards(0)
    assert script.run_to_next_plan() == pytest.approx(BACKUP_SECONDS, abs=0.6)
    assert script.heartbeat.hubs == (0, 4, 5, 6)


def test_stall_of_all_hubs_excludes_their_former_hub():
    """With slow links, the progress rule expects no gain from a resend, and the stall timeout comes first."""
    script = RoundScript(create_ledger(model_size=80_000_000, last_mbit=8.0))
    script.submit(shard_owners=(5,))
    script.run_until(lambda: script.outcome or script.phase == Phase.COLLECT)
    assert (script.outcome, script.heartbeat.hubs, list_excluded_peers(script)) == (None, (0, 1, 2), [5])


def test_hub_that_waits_for_a_former_hub_stays():
    script = RoundScript()
    script.submit(PEERS[:-1])
    script.submit(PEERS[-1:], shard_owners=(0, 5, 2))
    script.return_shards(0, 2)
    script.run_to_next_plan()
    assert (script.heartbeat.hubs, list_excluded_peers(script)) == ((0, 1, 2), [5])
    assert list_bits(decode_bitmap(script.heartbeat.slow_peers)) == []


@pytest.mark.parametrize(
    ("hub_count", "quarantined_peers", "expected_hubs"),
    [(1, (0,), (1,)), (3, (0,), (3, 1, 2)), (1, PEERS, (0,))],
)
def test_quarantined_coordinator_of_a_high_ballot_gives_its_shard_to_a_candidate(
    hub_count, quarantined_peers, expected_hubs
):
    script = RoundScript(
        create_ledger(hub_count=hub_count), ballot=(MAX_SELECTIVE_BALLOT_NUMBER + 1, 0, 0, 0)
    )
    script.flags.update(dict.fromkeys(quarantined_peers, USUAL_FLAGS | Flag.QUARANTINED))
    script.respond()
    plan_id = script.heartbeat.plan_id
    script.run_for(30.0)
    assert (script.outcome, script.heartbeat.hubs, script.heartbeat.plan_id) == (None, expected_hubs, plan_id)
    script.submit()
    script.return_shards()
    script.report_candidate({RESULT: PEERS})
    assert script.list_included_peers() == [*PEERS]


def test_quarantined_coordinator_is_the_hub_again_if_the_last_candidate_is_lost():
    script = RoundScript(create_ledger(hub_count=1), ballot=(MAX_SELECTIVE_BALLOT_NUMBER + 1, 0, 0, 0))
    script.flags = {peer_id: USUAL_FLAGS | Flag.QUARANTINED * (peer_id != 1) for peer_id in PEERS}
    script.respond()
    assert script.heartbeat.hubs == (1,)
    del script.flags[1]
    script.run_to_next_plan()
    assert (script.heartbeat.hubs, list_excluded_peers(script)) == ((0,), [1])
