"""Changes of store version 4 kept the start of the staleness window for a round, and still replay."""

import random
import sys

import msgspec
import pytest

from hubfleet.ledger.change import sign_change
from hubfleet.ledger.record import Commit
from tests.unit.core.round_script import create_ledger


def commit_empty_round(ledger, **fields):
    change = (
        sign_change(ledger.roster, ledger.round, lambda *_: b"", ends_legacy_rules=False, **fields)
        if fields
        else None
    )
    return ledger.advance(Commit(ledger.build_record(ledger.record.body.model, change=change), 0))


@pytest.mark.parametrize("max_staleness", [0, 2])
@pytest.mark.parametrize("recovery_rounds", [(4,), (4, 5), (4, 6)])
def test_base_round_leaves_the_window_with_the_first_ordinary_round_at_its_end(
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
        assert ledgers[expected - 1].settled.oldest_base_round <= base_round
        assert ledgers[expected].settled.oldest_base_round > base_round
        assert expected - 1 - base_round <= roster.get_max_staleness(expected)
        assert expected - base_round > roster.get_max_staleness(expected + 1)


def test_prune_after_a_recovery_keeps_the_records_of_the_extended_window():
    ledger = commit_empty_round(commit_empty_round(create_ledger(max_staleness=0)), extends_window=True)
    assert commit_empty_round(ledger, pruned_round_count=2).roster.oldest_record_round == 1


@pytest.mark.parametrize("seed", range(20))
def test_roster_and_settled_keys_agree_on_the_window_after_random_changes(seed):
    rng, ledgers = random.Random(seed), [create_ledger(max_staleness=2)]
    for _ in range(40):
        ledger = ledgers[-1]
        settings = msgspec.structs.replace(ledger.roster.settings, max_staleness=rng.choice((0, 1, 2, 5)))
        fields = rng.choice([{}, {"settings": settings}, {"pruned_round_count": ledger.round}])
        if (
            fields
            and fields.get("settings", ledger.roster.settings).max_staleness
            >= ledger.roster.settings.max_staleness
        ):
            fields["extends_window"] = rng.random() < 0.7
        ledgers.append(following := commit_empty_round(ledger, **fields))
        assert following.roster.oldest_record_round <= ledger.settled.oldest_base_round
    last = ledgers[-1]

    for base_round in range(last.settled.oldest_base_round):
        expected = next(item.round for item in ledgers if item.settled.oldest_base_round > base_round)
        assert last.roster.get_last_round(base_round) == expected
        assert expected - 1 - base_round <= last.roster.get_max_staleness(expected)
    assert ledgers[0].skip_to(last.to_snapshot(), last.changes).roster == last.roster


def test_window_extends_over_more_consecutive_changes_than_the_recursion_limit():
    count = 2 * sys.getrecursionlimit()
    roster = create_ledger(max_staleness=0).roster
    roster = msgspec.structs.replace(roster, extended_rounds=tuple(range(2, count + 2)))
    assert roster.get_max_staleness(count + 1) == count
