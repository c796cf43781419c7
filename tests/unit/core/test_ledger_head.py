"""The part of a ledger that a command downloads answers as the whole ledger does."""

import dataclasses
import random

import msgspec
import pytest

from hubfleet.ledger.head import decode_head, encode_head
from hubfleet.ledger.roster import ALL_SITES
from hubfleet.ledger.unchanged_rounds import UnchangedRounds
from tests.unit.core.builders import commit_round, create_ledger, create_roster
from tests.unit.core.test_change import commit_change


def build_random_ledger(rng, round_count):
    ledger = create_ledger(create_roster(3, 2))
    for _ in range(round_count):
        settings = msgspec.structs.replace(
            ledger.roster.settings, max_staleness=rng.randint(1, 300), keep_rounds=rng.randint(1, 9)
        )
        fields = rng.choice(
            [
                None,
                {"pins": {ALL_SITES: ledger.round}},
                {"settings": settings},
                {"is_paused": rng.random() < 0.5},
            ]
        )
        ledger = commit_change(ledger, **fields) if fields else commit_round(ledger)
    return ledger


@pytest.mark.parametrize("seed", range(20))
def test_decoded_head_answers_as_the_ledger(seed):
    rng = random.Random(seed)
    ledger = build_random_ledger(rng, rng.choice([0, 1, 40, 300]))
    first_round = rng.randint(0, ledger.round + 1)

    head = decode_head(encode_head(ledger, first_round))

    assert (head.commit, head.roster, head.roster.digest) == (
        ledger.commit,
        ledger.roster,
        ledger.roster.digest,
    )
    assert head.admin_changes == tuple(item for item in ledger.changes if not item.signed.decode().pins)
    for number in range(ledger.round + 1):
        assert head.is_pruned(number) == ledger.is_pruned(number)
        has_hash = number >= min(first_round, ledger.round)
        assert head.find_record_hash(number) == (ledger.find_record_hash(number) if has_hash else None)


@pytest.mark.parametrize("seed", range(20))
def test_damaged_head_is_refused(seed):
    rng = random.Random(seed)
    data = encode_head(build_random_ledger(rng, 10), 0)

    with pytest.raises(ValueError, match="decompress"):
        decode_head(data[: rng.randrange(len(data))])


def test_head_with_another_roster_than_its_record_is_refused():
    ledger = build_random_ledger(random.Random(0), 10)
    roster = msgspec.structs.replace(ledger.roster, pins={"s0": 1})

    with pytest.raises(ValueError, match="does not match its record"):
        decode_head(encode_head(dataclasses.replace(ledger, roster=roster), 0))


@pytest.mark.parametrize("seed", range(20))
def test_unchanged_round_shares_with_the_latest_changed_one(seed):
    rng, unchanged, expected = random.Random(seed), UnchangedRounds(), [0]
    unchanged_share = rng.choice([0.3, 0.9, 1.0])
    for number in range(1, 100):
        is_unchanged = rng.random() < unchanged_share
        unchanged = unchanged.add(number if is_unchanged else None, ())
        expected.append(expected[-1] if is_unchanged else number)

    assert list(map(unchanged.find_changed_round, range(101))) == [*expected, 100]
