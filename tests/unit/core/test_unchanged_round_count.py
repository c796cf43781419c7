"""Every peer gives its trainer the same count of unchanged rounds, whatever the round of its ledger."""

from types import SimpleNamespace

import pytest

from hubfleet.ledger.unchanged_rounds import UnchangedRounds
from hubfleet.peer.peer import Peer

UNCHANGED_ROUNDS = (2, 3, 4, 7, 8, 12)


def create_set(last_round):
    rounds = UnchangedRounds()
    for number in UNCHANGED_ROUNDS:
        rounds = rounds.add(number if number <= last_round else None, ())
    return rounds


@pytest.mark.parametrize("base_round", range(14))
def test_count_is_exact_or_unknown_and_known_one_round_ahead_of_the_ledger(base_round):
    body = SimpleNamespace(round=base_round, unchanged_digest=create_set(base_round).digest)
    disseminator = SimpleNamespace(held=SimpleNamespace(record=SimpleNamespace(body=body)))
    for ledger_round in range(14):
        ledger = SimpleNamespace(round=ledger_round, unchanged_rounds=create_set(ledger_round))
        peer = SimpleNamespace(
            _context=SimpleNamespace(ledger=ledger), components=SimpleNamespace(disseminator=disseminator)
        )
        is_known = not any(ledger_round < number < base_round for number in UNCHANGED_ROUNDS)
        expected = sum(number <= base_round for number in UNCHANGED_ROUNDS) if is_known else None
        assert Peer.count_unchanged_rounds(peer, base_round) == expected
