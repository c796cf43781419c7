"""Roster changes in the ledger: what a change may do, and what stays resolvable afterwards."""

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from hubfleet.ledger.bitmap import list_bits
from hubfleet.ledger.change import Change, SignedChange, sign_change
from hubfleet.ledger.record import Commit, EncodedRecord
from hubfleet.ledger.roster import Member, Settings
from tests.unit.core.builders import build_next_record, commit_round, create_ledger, create_roster


def create_member(peer_id, name=None):
    return Member(peer_id, name or f"p{peer_id}", "new", f"p{peer_id}.invalid:1")


def sign(ledger, **fields):
    return sign_change(ledger.roster, ledger.round, lambda purpose, data: b"signature", **fields)


def commit_change(ledger, **fields):
    return ledger.advance(Commit(build_next_record(ledger, change=sign(ledger, **fields)), 0))


def test_first_roster_keeps_the_encoding_of_store_version_1():
    assert list(msgspec.msgpack.decode(create_roster(3).encoded)) == ["members", "settings", "version"]


def test_removed_members_stay_resolvable_and_their_ids_are_not_reused():
    ledger = commit_change(commit_round(create_ledger(create_roster(5))), removed=(4,))
    roster = commit_change(ledger, members=(create_member(5, "p4"),)).roster
    assert (list(roster.by_id), roster.by_name["p4"].id, roster.get_name(4)) == ([0, 1, 2, 3, 5], 5, "p4")
    electorates = [list_bits(roster.get_electorate(number)) for number in (2, 3, 4)]
    assert electorates == [[0, 1, 2, 3, 4], [0, 1, 2, 3], [0, 1, 2, 3, 5]]
    assert [roster.is_owner(4, base_round) for base_round in (1, 2)] == [True, False]
    with pytest.raises(ValueError, match="peer 4 is not enrolled"):
        sign(ledger, members=(create_member(4),))


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"removed": (0, 1)}, "leaves 2 members"),
        ({"removed": (0, 0)}, "peer 0 is not enrolled"),
        ({"members": (create_member(5),)}, "peer 5 is not enrolled"),
        ({"members": (create_member(0, "other"),)}, "name of peer 'p0' cannot change"),
        ({"key_generations": {0: 1}}, "cannot decrease"),
        ({"key_generations": {7: 1}}, "peer 7 is not enrolled"),
        ({"pruned_round_count": 0}, "must be from 1 to 2"),
        ({"pruned_round_count": 3}, "must be from 1 to 2"),
        ({"members": (create_member(0),) * 10**5}, "split it"),
    ],
)
def test_invalid_change_is_refused(fields, message):
    ledger = commit_round(create_ledger(create_roster(4)))
    with pytest.raises(ValueError, match=message):
        sign(commit_change(ledger, key_generations={0: 2}, pruned_round_count=1), **fields)


def test_change_cannot_be_replayed_even_after_it_is_undone():
    first = create_ledger(create_roster(5))
    signed = sign(first, settings=Settings(max_staleness=1))
    ledger = commit_change(
        first.advance(Commit(build_next_record(first, change=signed), 0)), settings=Settings()
    )
    assert (ledger.roster.members, ledger.roster.settings) == (first.roster.members, first.roster.settings)
    with pytest.raises(ValueError, match="signed for roster version 0"):
        ledger.build_roster(signed)


def test_uncommitted_change_expires():
    ledger = create_ledger(create_roster(5))
    signed = sign(ledger, removed=(0,))
    while ledger.round < signed.decode().last_round:
        assert ledger.build_roster(signed).version == 1
        ledger = commit_round(ledger)
    with pytest.raises(ValueError, match="expired with round 12"):
        ledger.build_roster(signed)


def test_record_cannot_name_a_roster_that_its_change_does_not_give():
    ledger = create_ledger(create_roster(5))
    body = build_next_record(ledger, change=sign(ledger, removed=(0,))).body
    for change in (None, sign(ledger, removed=(1,))):
        with pytest.raises(ValueError, match="changes the roster"):
            ledger.advance(Commit(EncodedRecord.encode(msgspec.structs.replace(body, change=change)), 0))


def test_change_with_an_unknown_field_is_refused():
    roster = create_roster(3)
    fields = msgspec.msgpack.decode(msgspec.msgpack.encode(Change(0, roster.digest, 9))) | {"quorum": 1}
    with pytest.raises(ValueError, match="unknown field"):
        SignedChange(msgspec.msgpack.encode(fields), b"").decode()


def test_skipping_needs_the_whole_log_and_ignores_newer_entries():
    ledgers = [create_ledger(create_roster(5))]
    for peer_id in range(3):
        ledgers.append(commit_change(ledgers[-1], removed=(peer_id,), members=(create_member(5 + peer_id),)))
    log = ledgers[-1].changes
    for ledger in ledgers:
        assert ledgers[0].skip_to(ledger.to_snapshot(), log) == ledger
    for incomplete in (log[:2], log[1:], log[::2]):
        with pytest.raises(ValueError, match=r"does not match|not the current roster"):
            ledgers[0].skip_to(ledgers[-1].to_snapshot(), incomplete)


@given(st.integers(0, 5), st.lists(st.none() | st.integers(0, 5), max_size=12))
def test_last_round_of_a_base_round_is_where_it_leaves_the_window(first_staleness, steps):
    """Each step commits a round, with a new max_staleness unless it is None."""
    ledgers = [create_ledger(create_roster(3, max_staleness=first_staleness))]
    for value in (*steps, *[None] * 7):
        ledger = ledgers[-1]
        settings = Settings(max_staleness=value or 0)
        ledgers.append(commit_round(ledger) if value is None else commit_change(ledger, settings=settings))
    roster = ledgers[-1].roster
    for base_round in range(len(steps) + 1):
        last_round = max(item.round + 1 for item in ledgers if item.settled.oldest_base_round <= base_round)
        assert roster.get_last_round(base_round) == last_round
        for round_number in range(base_round + 1, last_round + 1):
            staleness = sum(not item.record.body.change for item in ledgers[base_round + 1 : round_number])
            assert staleness <= roster.get_max_staleness(round_number)
