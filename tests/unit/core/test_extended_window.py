"""The round of a recovery or another change may include no update, so none expires with it."""

import random
import sys

import msgspec
import pytest

from hubfleet.consensus.messages import Flag
from hubfleet.ledger.change import list_record_limits, sign_change
from hubfleet.ledger.record import Commit
from hubfleet.peer.change_loss import get_expiring_base_rounds
from hubfleet.peer.round import Outcome, Phase
from tests.unit.core.round_script import PEERS, RESULT, USUAL_FLAGS, RoundScript, create_ledger


def commit_empty_round(ledger, **fields):
    change = sign_change(ledger.roster, ledger.round, lambda *_: b"", **fields) if fields else None
    return ledger.advance(Commit(ledger.build_record(ledger.record.body.model, change=change), 0))


@pytest.mark.parametrize("max_staleness", [0, 2])
@pytest.mark.parametrize("recovery_rounds", [(4,), (4, 5), (4, 6)])
def test_update_expires_with_the_first_ordinary_round_at_the_end_of_its_window(
    max_staleness, recovery_rounds
):
    ledgers = [create_ledger(max_staleness=max_staleness)]
    for number in range(1, 11):
        ledgers.append(
            commit_empty_round(ledgers[-1], **{"extends_window": True} if number in recovery_rounds else {})
        )
    roster = ledgers[-1].roster

    for base_round in range(7):
        expected = min(set(range(base_round + 1 + max_staleness, 11)).difference(recovery_rounds))
        assert roster.get_last_round(base_round) == expected
        assert ledgers[expected - 1].is_last_round(base_round)
        assert not ledgers[expected].settled.is_open((0, base_round))
        assert expected - 1 - base_round <= roster.get_max_staleness(expected)
        assert expected - base_round > roster.get_max_staleness(expected + 1)


def test_prune_after_a_recovery_keeps_the_records_of_the_extended_window():
    ledger = commit_empty_round(commit_empty_round(create_ledger(max_staleness=0)), extends_window=True)
    assert commit_empty_round(ledger, pruned_round_count=2).roster.oldest_record_round == 1


def test_round_after_a_recovery_stays_open_for_an_extended_update():
    ledger = commit_empty_round(create_ledger(max_staleness=0), extends_window=True)

    def measure_collect_seconds(**fields):
        script = RoundScript(ledger)
        script.respond(**fields)
        return script.run_until(lambda: script.phase != Phase.COLLECT)

    expected = measure_collect_seconds(expiring_owners=(6,))
    assert measure_collect_seconds(extended_keys=((6, 0),)) == expected > measure_collect_seconds()


@pytest.mark.parametrize("seed", range(20))
def test_roster_and_settled_keys_agree_on_the_window_after_random_changes(seed):
    rng, ledgers = random.Random(seed), [create_ledger(max_staleness=2)]
    for _ in range(40):
        ledger = ledgers[-1]
        settings = msgspec.structs.replace(ledger.roster.settings, max_staleness=rng.choice((0, 1, 2, 5)))
        fields = rng.choice([{}, {"settings": settings}, {"pruned_round_count": ledger.round}])
        ledgers.append(following := commit_empty_round(ledger, **fields))
        expired = range(ledger.settled.oldest_base_round, following.settled.oldest_base_round)
        if fields:
            assert expired == get_expiring_base_rounds(ledger, following.roster.settings.max_staleness)
        assert following.roster.oldest_record_round <= ledger.settled.oldest_base_round
    last = ledgers[-1]

    for base_round in range(last.settled.oldest_base_round):
        expected = next(item.round for item in ledgers if not item.settled.is_open((0, base_round)))
        assert last.roster.get_last_round(base_round) == expected
        assert expected - 1 - base_round <= last.roster.get_max_staleness(expected)
    assert list_record_limits(last.roster, last.changes, 0)[-1][1] == last.roster.oldest_record_round
    assert ledgers[0].skip_to(last.to_snapshot(), last.changes).roster == last.roster


def test_window_extends_over_more_consecutive_changes_than_the_recursion_limit():
    count = 2 * sys.getrecursionlimit()
    roster = create_ledger(max_staleness=0).roster
    roster = msgspec.structs.replace(roster, extended_rounds=tuple(range(2, count + 2)))
    assert roster.get_max_staleness(count + 1) == count


def start_change_without_vector_space():
    """Peer 6 holds an update in its last round."""
    script = RoundScript(create_ledger(max_staleness=0), live_peers=())
    script.flags = dict.fromkeys(PEERS, USUAL_FLAGS | Flag.FULL)
    script.flags[5] |= Flag.QUARANTINED
    script.respond(expiring_owners=(6,))
    script.propose_change(settings=script.settings)
    return script


def test_refused_uploads_do_not_keep_the_round_of_a_change_open():
    script = start_change_without_vector_space()
    for _ in range(3):
        script.round.on_expiring_update((6, 0), script.now, is_uploading=True)
        script.run_for(script.settings.heartbeat_interval)
    assert script.phase > Phase.COLLECT


def test_successor_does_not_propose_the_draft_of_a_change_without_it_on_a_full_archive():
    first = start_change_without_vector_space()
    first.run_until(lambda: first.phase == Phase.DISSEMINATE)
    draft, members = first.round._draft
    script = RoundScript(
        first.ledger, live_peers=(), previous=first.heartbeat, members=members, now=7.0, ballot=(2, 0, 1, 0)
    )
    script.flags = dict.fromkeys(PEERS[1:], USUAL_FLAGS | Flag.FULL)
    script.respond(expiring_owners=(6,))

    script.report_draft({RESULT: PEERS[1:]}, draft=draft)

    assert (script.record, script.outcome, script.heartbeat.draft) == (None, Outcome.STEPPED_DOWN, None)
