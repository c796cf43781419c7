import itertools

import pytest

from hubfleet.consensus.paxos import Acceptor, PromiseTally, Vote, VoteTally
from hubfleet.ledger.bitmap import make_bitmap
from tests.unit.core.builders import create_roster


def create_ballot(number, nonce=0):
    return number, 0, 0, nonce


def create_vote(number, record_hash=b"a"):
    return Vote(create_ballot(number), record_hash)


def test_acceptor_refuses_promises_and_votes_below_its_promise():
    acceptor = Acceptor(round=1).promise(create_ballot(2))
    assert acceptor.promise(create_ballot(2)) == acceptor
    with pytest.raises(ValueError, match="below the promised"):
        acceptor.promise(create_ballot(1))
    with pytest.raises(ValueError, match="below the promised"):
        acceptor.cast_vote(create_vote(1), b"record")


def test_vote_raises_the_promise_and_survives_a_later_promise():
    acceptor = Acceptor(round=1).promise(create_ballot(1)).cast_vote(create_vote(3), b"record")
    assert not acceptor.can_accept(create_ballot(2))
    assert acceptor.promise(create_ballot(4)) == Acceptor(1, create_ballot(4), create_vote(3), b"record")


def test_nonce_orders_ballots_of_one_proposer_with_one_number():
    acceptor = Acceptor(round=1).promise(create_ballot(1, nonce=7))
    assert not acceptor.can_accept(create_ballot(1, nonce=6))
    assert acceptor.can_accept(create_ballot(1, nonce=8))


@pytest.mark.parametrize(("peer_count", "quorum_size"), [(3, 3), (4, 3), (5, 3), (6, 4), (20, 11)])
def test_quorum_is_a_majority_of_at_least_three_distinct_enrolled_peers(peer_count, quorum_size):
    tally = PromiseTally(create_roster(peer_count))
    tally.add(make_bitmap(range(quorum_size - 1)), None)
    tally.add(make_bitmap([0, peer_count]), None)
    assert not tally.has_quorum
    tally.add(make_bitmap([quorum_size - 1]), None)
    assert tally.has_quorum


def test_promise_tally_keeps_the_vote_with_the_highest_ballot_in_any_arrival_order():
    for votes in itertools.permutations([None, create_vote(1, b"z"), create_vote(2, b"a")]):
        tally = PromiseTally(create_roster(5))
        for peer_id, vote in enumerate(votes):
            tally.add(1 << peer_id, vote)
        assert tally.latest_vote == create_vote(2, b"a")


def test_votes_merge_only_within_one_ballot_and_record():
    tally = VoteTally()
    assert tally.add(create_vote(1, b"a"), 0b0011) == 0b0011
    assert tally.add(create_vote(2, b"a"), 0b0100) == 0b0100
    assert tally.add(create_vote(1, b"b"), 0b0100) == 0b0100
    assert tally.add(create_vote(1, b"a"), 0b1010) == 0b1011


def test_full_vote_tally_evicts_the_lowest_ballot():
    tally, numbers = VoteTally(), range(VoteTally.MAX_BALLOT_COUNT + 1, 0, -1)
    for number in numbers:
        tally.add(create_vote(number), 1)
    assert set(tally.voters) == {create_vote(number) for number in numbers[:-1]}
