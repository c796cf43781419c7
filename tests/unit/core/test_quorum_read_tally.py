"""Rule S10: which answers register the entries that a generation writes."""

import pytest

from hubfleet.consensus.quorum_read_tally import Generation, QuorumReadResponse
from hubfleet.consensus.registry import Registry
from hubfleet.ledger.bitmap import decode_bitmap, encode_bitmap, make_bitmap
from hubfleet.ledger.record import Commit
from tests.unit.core.builders import build_next_record, create_ledger, create_roster

NEW_PEERS, LISTED_PEERS = (0, 1), (2, 3, 4)
REGISTRY = Registry(encode_bitmap(make_bitmap(NEW_PEERS + LISTED_PEERS)))


@pytest.fixture
def ledger():
    parent = create_ledger(create_roster(5))
    return parent.advance(Commit(build_next_record(parent, promised=make_bitmap(LISTED_PEERS)), 0))


def add_answers(generation, ledger, intact, **fields):
    """Return the bitmap of the registered peers."""
    generation.add_response(QuorumReadResponse(0, generation.number, intact=intact, **fields))
    result = generation.build_result(ledger)
    return decode_bitmap(result.registered) if result else 0


def test_quorum_of_listed_writers_needs_no_confirmation(ledger):
    assert add_answers(Generation(1, frozenset(), REGISTRY), ledger, LISTED_PEERS) == REGISTRY.bitmap


@pytest.mark.parametrize(("confirming", "expected"), [((0, 1), REGISTRY.bitmap), ((0,), 0)])
def test_writer_that_no_record_lists_counts_only_after_its_confirmation(ledger, confirming, expected):
    """Peer 1 may be re-imaged, and claim its new store, before peer 2 saves the entry of peer 0."""
    first = Generation(1, frozenset(), REGISTRY)
    assert add_answers(first, ledger, (0, 1, 2)) == 0
    assert first.is_finished(ledger) and first.needs_confirmation(ledger)

    second = first.build_next_generation(ledger, frozenset())

    assert add_answers(second, ledger, (0, 1, 2), confirming=confirming) == expected


def test_confirmation_waits_for_the_writers_of_the_previous_generation(ledger):
    first = Generation(1, frozenset(), REGISTRY)
    add_answers(first, ledger, (0, 1, 2))
    second = first.build_next_generation(ledger, frozenset())

    assert add_answers(second, ledger, (0, 1, 3), confirming=(0, 1)) == 0
    assert not second.is_finished(ledger)
    assert add_answers(second, ledger, (2,)) == REGISTRY.bitmap


def test_writer_whose_store_another_writer_reports_as_replaced_does_not_count(ledger):
    generation = Generation(1, frozenset(), REGISTRY)

    assert add_answers(generation, ledger, LISTED_PEERS, known=Registry.from_incarnations({2: 1 << 32})) == 0
