"""The pure rules of the archive: its watermark, and what a low disk gives up."""

import pytest

from hubfleet.archive import progress as archive_progress
from hubfleet.archive.progress import MAX_CONFIRMATION_LAG, compute_progress, is_archived
from hubfleet.archive.space import SpaceState, compute_reserve, compute_space_state, list_unshared_rounds
from hubfleet.ledger.record import Commit
from tests.unit.core.builders import build_next_record, create_ledger, create_roster

MODEL_SIZE = 80_000_000
RESERVE = 32 * MODEL_SIZE


def commit_rounds(ledger, round_count, lost_rounds=()):
    """Every round so far is confirmed, except lost_rounds."""
    for _ in range(round_count):
        count, unarchived = compute_progress(ledger, set(range(ledger.round + 1)) - set(lost_rounds))
        record = build_next_record(ledger, archived_round_count=count, unarchived_rounds=unarchived)
        ledger = ledger.advance(Commit(record, 0))
    return ledger


def test_watermark_waits_for_a_round_and_then_lists_it_as_an_exception():
    ledger = commit_rounds(create_ledger(create_roster(5)), 3 + MAX_CONFIRMATION_LAG, lost_rounds=[3])
    assert (ledger.record.body.archived_round_count, ledger.record.body.unarchived_rounds) == (3, ())

    ledger = commit_rounds(ledger, 1, lost_rounds=[3])

    assert [n for n in range(ledger.round) if not is_archived(ledger.record.body, n)] == [3]
    assert commit_rounds(ledger, 1).record.body.unarchived_rounds == ()


def test_watermark_stops_when_the_list_of_exceptions_is_full(monkeypatch):
    monkeypatch.setattr(archive_progress, "MAX_UNARCHIVED_COUNT", 2)
    body = commit_rounds(create_ledger(create_roster(5)), 40, lost_rounds=[3, 5, 8]).record.body
    assert (body.archived_round_count, body.unarchived_rounds) == (8, (3, 5))


def test_reserve_follows_the_model_size():
    assert [compute_reserve(size) for size in (400, MODEL_SIZE)] == [256 * 2**20, RESERVE]


@pytest.mark.parametrize(
    ("state", "free_bytes", "expected"),
    [
        (SpaceState(), RESERVE, SpaceState()),
        (SpaceState(), RESERVE - 1, SpaceState(True, 110)),  # 9 copies restore 1.25 reserves.
        (SpaceState(True, 110), 2 * RESERVE - 1, SpaceState(True, 110)),
        (SpaceState(True, 110), 2 * RESERVE, SpaceState()),
        (SpaceState(True, 110), 0, SpaceState(True, 0)),
    ],
)
def test_low_disk_gives_up_its_newest_copies(state, free_bytes, expected):
    assert compute_space_state(state, free_bytes, MODEL_SIZE, list(range(0, 200, 10))) == expected


def test_low_disk_counts_the_rounds_that_share_a_file_as_one_copy():
    models = {0: [], 1: [], 2: [b"a"], 3: [b"b"]} | {number: [b"c"] for number in range(4, 1000)}

    assert list_unshared_rounds(reversed(models), models.get) == [0, 1, 2, 3, 4]
