"""Pins, config changes and pauses cost no trained model, no weight and no part of the staleness window."""

import random

import msgspec
import pytest

from hubfleet.ledger.record import Commit, EncodedRecord
from hubfleet.ledger.roster import ALL_SITES, compute_staleness_limit
from tests.unit.core.builders import commit_round, create_ledger, create_manifest, create_roster
from tests.unit.core.test_change import commit_change


def commit_trained_round(ledger):
    return commit_round(ledger, create_manifest(0, base_round=ledger.round))


def commit_legacy_round(ledger, *manifests):
    """Commit the record that a release with store version 7 would have proposed."""
    body = commit_round(ledger, *manifests).record.body
    body = msgspec.structs.replace(body, unchanged_digest=b"", unchanged_round_counts={})
    return ledger.advance(Commit(EncodedRecord.encode(body), 0))


def list_kept_rounds(ledger):
    return [number for number in range(ledger.round + 1) if not ledger.is_pruned(number)]


def test_changes_and_a_pause_expire_no_trained_model():
    ledger = create_ledger(create_roster(3, keep_rounds=3))
    for _ in range(4):
        ledger = commit_trained_round(ledger)
    for _ in range(5):
        ledger = commit_change(ledger, pins={ALL_SITES: None})
    ledger = commit_change(ledger, is_paused=True)
    for _ in range(10):
        ledger = commit_round(ledger)
    assert list_kept_rounds(ledger) == [2, 3, 4, 18, 19, 20]
    assert commit_change(ledger, pins={ALL_SITES: 2}).roster.pins == {ALL_SITES: 2}
    for number in (1, 5):
        with pytest.raises(ValueError, match=f"round {number} was pruned"):
            commit_change(ledger, pins={ALL_SITES: number})


def test_rounds_of_an_earlier_release_keep_their_expiries_and_weights():
    ledger = commit_legacy_round(create_ledger(create_roster(3, keep_rounds=2)), create_manifest(0))
    for _ in range(3):
        ledger = commit_legacy_round(ledger)
    assert list_kept_rounds(ledger) == [3, 4]
    ledger = commit_round(commit_round(ledger), create_manifest(1, base_round=1))
    assert list_kept_rounds(ledger) == [4, 5, 6]
    assert ledger.record.body.unchanged_round_counts == {1: 1}


@pytest.mark.parametrize("seed", range(40))
def test_retention_and_window_follow_their_definitions(seed):
    rng, first = random.Random(seed), create_ledger(create_roster(3, keep_rounds=2, max_staleness=2))
    ledgers, trained, counted, expired, oldest_base_round = [first], [], [], set(), 0
    multiples = set()
    for number in range(1, 60):
        ledger, kind = ledgers[-1], rng.choice(["trained", "trained", "empty", "pin", "settings", "prune"])
        if kind == "settings":
            keep_rounds = rng.choice([msgspec.UNSET, 1, 2, 5])
            values = {
                "keep_rounds": keep_rounds,
                "keep_every": rng.choice([0, 3, 4]),
                "max_staleness": rng.randrange(4),
            }
            ledger = commit_change(ledger, settings=msgspec.structs.replace(ledger.roster.settings, **values))
        elif kind == "pin":
            ledger = commit_change(ledger, pins={ALL_SITES: rng.choice([None, *list_kept_rounds(ledger)])})
        elif kind == "prune" and not ledger.roster.pins and number > 45:
            ledger = commit_change(ledger, pruned_round_count=number - 1)
            assert ledger.roster.oldest_record_round == oldest_base_round
            expired.update(range(number - 1))
        else:
            ledger = commit_trained_round(ledger) if kind == "trained" else commit_round(ledger)
            trained += [number] * (kind == "trained")
            counted.append(number)
        ledgers.append(ledger)
        settings = ledger.roster.settings
        if count := settings.keep_rounds:
            multiples.update(range(0, number + 1 - count, settings.keep_every) if settings.keep_every else ())
            kept = {*trained[-count:], *multiples, *ledger.roster.pins.values()}
            expired.update(set(range(number + 1 - count)) - kept)
        oldest_base_round = max(
            [oldest_base_round, *counted[: max(0, len(counted) - settings.max_staleness)]]
        )

        assert set(range(number + 1)).difference(list_kept_rounds(ledger)) == expired
        assert ledger.settled.oldest_base_round == oldest_base_round
        assert first.skip_to(ledger.to_snapshot(), ledger.changes) == ledger
    for base_round in range(oldest_base_round):
        expected = next(item.round for item in ledgers if item.settled.oldest_base_round > base_round)
        assert ledgers[-1].roster.get_last_round(base_round) == expected


def test_changes_extend_the_window_only_as_far_as_its_keys_fit_into_a_frame():
    ledger, limit = create_ledger(create_roster(2**16, max_staleness=0)), compute_staleness_limit(2**16)
    versions = [msgspec.structs.replace(ledger.roster.list_versions()[0], first_round=0)]
    versions += [
        msgspec.structs.replace(versions[0], first_round=number + 1) for number in range(1, 2 * limit)
    ]
    roster = msgspec.structs.replace(ledger.roster, versions=tuple(versions), legacy_change_count=0)
    assert roster.compute_max_base_age(2 * limit) == limit
    assert roster.get_last_round(0) == limit + 1


def test_snapshot_or_record_with_other_unchanged_rounds_is_refused():
    first = create_ledger(create_roster(3))
    ledger = commit_change(first, pins={ALL_SITES: 0})
    snapshot = msgspec.structs.replace(ledger.to_snapshot(), unchanged_rounds=first.unchanged_rounds)
    with pytest.raises(ValueError, match="does not match its record"):
        first.skip_to(snapshot, ledger.changes)
    with pytest.raises(ValueError, match="other unchanged rounds"):
        commit_legacy_round(ledger)


@pytest.mark.parametrize("keep_every", [3, 0])
def test_new_keep_every_applies_only_to_later_rounds(keep_every):
    ledger = create_ledger(create_roster(3, keep_rounds=2, keep_every=4))
    for _ in range(13):
        ledger = commit_trained_round(ledger)
    settings = msgspec.structs.replace(ledger.roster.settings, keep_every=keep_every)

    ledger = commit_change(ledger, settings=settings)
    for _ in range(6):
        ledger = commit_trained_round(ledger)

    assert list_kept_rounds(ledger) == [0, 4, 8, *([12, 15, 18] if keep_every else []), 19, 20]
