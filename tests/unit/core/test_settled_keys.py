"""Which keys the ledger takes for open, against a model that keeps every settled key."""

import random

import msgspec
import pytest

from hubfleet.ledger.record import Commit, EncodedRecord
from hubfleet.ledger.settled import SettledKeys
from hubfleet.ledger.settled_lists import add_keys, list_base_rounds
from tests.unit.core.builders import (
    build_next_record,
    commit_round,
    create_ledger,
    create_manifest,
    create_roster,
    create_update,
)

LIST_LENGTH = 24


@pytest.mark.parametrize("seed", range(20))
def test_key_is_open_until_it_is_settled_or_has_a_full_list_of_later_keys_below_the_window(seed):
    rng, settled, window_start = random.Random(seed), SettledKeys(), 0
    settled_rounds = {peer_id: set() for peer_id in (0, 1, 9)}
    probabilities = {peer_id: rng.choice((0.1, 0.6, 0.95)) for peer_id in settled_rounds}

    def is_open(peer_id, base_round):
        later_count = sum(base_round < item < window_start for item in settled_rounds[peer_id])
        return base_round not in settled_rounds[peer_id] and later_count < LIST_LENGTH

    for round_number in range(1, 90):
        keys = {(item, round_number - 1) for item in settled_rounds if rng.random() < probabilities[item]}
        keys |= {(item, rng.randrange(round_number)) for item in settled_rounds if rng.random() < 0.2}
        max_staleness = rng.choice((0, 3, 40))
        for key in [key for key in keys if not is_open(*key)]:
            keys.remove(key)
            with pytest.raises(ValueError, match="already settled or closed"):
                settled.add([create_update(*key)], round_number, max_staleness)
        updates = [create_update(*key) for key in keys]
        expected_digest = settled.add(updates[::-1], round_number, max_staleness).digest
        encoded = msgspec.msgpack.encode(settled.add(updates, round_number, max_staleness))
        settled = msgspec.msgpack.decode(encoded, type=SettledKeys)
        window_start = max(window_start, round_number - max_staleness)
        for peer_id, base_round in keys:
            settled_rounds[peer_id].add(base_round)

        assert settled.digest == expected_digest
        for key in (
            (peer_id, base_round) for peer_id in settled_rounds for base_round in range(round_number)
        ):
            assert settled.is_open(key) == is_open(*key)
            assert not settled.is_known_settled(key) or key[1] in settled_rounds[key[0]]


@pytest.mark.parametrize("seed", range(20))
def test_list_has_the_highest_base_rounds_that_were_added(seed):
    rng = random.Random(seed)
    start_round = rng.choice((0, 2**47))
    base_rounds = rng.sample(range(start_round, start_round + rng.choice((60, 2**40))), rng.randrange(60))

    lists = add_keys((), {base_round: [3] for base_round in base_rounds})

    assert list_base_rounds(lists, 3) == sorted(base_rounds)[-LIST_LENGTH:]
    assert list_base_rounds(lists, 2) == list_base_rounds(lists, 4) == []


def test_lists_of_4000_peers_that_miss_one_round_in_a_hundred_take_under_8_bytes_each():
    rng = random.Random(0)
    owners = {100_000 + index: [item for item in range(4000) if rng.random() > 0.01] for index in range(30)}

    assert len(msgspec.msgpack.encode(add_keys((), owners))) < 8 * 4000


def build_legacy_commit(ledger, *manifests):
    """Return the next round as store versions 1 to 4 proposed it."""
    record = build_next_record(ledger, *manifests)
    settled = ledger.advance(Commit(record, 0)).settled
    digest = SettledKeys(settled.oldest_base_round, settled.bitmaps).digest
    return Commit(EncodedRecord.encode(msgspec.structs.replace(record.body, settled_digest=digest)), 0)


def test_keys_that_an_earlier_release_has_closed_stay_closed_and_its_pending_ones_stay_open():
    ledger = create_ledger(create_roster(3, max_staleness=2))
    for base_round in range(5):
        ledger = ledger.advance(build_legacy_commit(ledger, create_manifest(0, base_round=base_round)))

    for _ in range(10):
        assert [ledger.settled.is_open((1, item)) for item in range(5)] == [False] * 3 + [True] * 2
        assert not any(ledger.settled.is_open((0, item)) for item in range(5))
        ledger = commit_round(ledger)


def test_record_of_an_earlier_release_cannot_follow_one_of_this_release():
    ledger = commit_round(create_ledger(create_roster(3, max_staleness=0)))

    with pytest.raises(ValueError, match="commits to other settled keys"):
        ledger.advance(build_legacy_commit(ledger))
