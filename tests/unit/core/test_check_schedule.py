"""When a periodic check of the archive extends from its sample to all rounds."""

import pytest

from hubfleet.archive.check_schedule import NEWEST_ROUND_COUNT, SAMPLE_ROUND_COUNT, CheckSchedule
from hubfleet.archive.replicas import CopyState

ROUNDS = list(range(10_000))


def run_check(schedule, missing_rounds):
    """Return the checked rounds. Replica 4 lacks missing_rounds."""
    checked = []
    for part in schedule.iterate_due_rounds(ROUNDS):
        checked += part
        for number in part:
            last_state = CopyState.PENDING if number in missing_rounds else CopyState.KEPT
            schedule.record_result(number, dict.fromkeys(range(4), CopyState.KEPT) | {4: last_state})
    return checked


def create_schedule(offset=0):
    return CheckSchedule(0, ROUNDS, lambda: 0, set, offset)


@pytest.mark.parametrize("offset", range(0, 40, 7))
@pytest.mark.parametrize("missing_count", [0, 1, 10, 50, 64, 65, 500, 10_000])
def test_first_check_finds_every_missing_copy_of_the_newest_rounds(offset, missing_count):
    missing_rounds = range(len(ROUNDS) - missing_count, len(ROUNDS))

    checked = run_check(create_schedule(offset), missing_rounds)

    assert set(missing_rounds) <= set(checked) and len(checked) == len(set(checked))
    if missing_count <= 10:
        assert len(checked) <= SAMPLE_ROUND_COUNT + NEWEST_ROUND_COUNT


def test_successive_samples_cover_all_rounds():
    schedule = create_schedule()
    check_count = -(-len(ROUNDS) // SAMPLE_ROUND_COUNT)

    assert {number for _ in range(check_count) for number in run_check(schedule, ())} == set(ROUNDS)


def test_loss_that_a_replica_reports_only_in_the_second_check_extends_that_check_to_all_rounds():
    schedule = create_schedule()
    for part in schedule.iterate_due_rounds(ROUNDS):
        for number in part:
            schedule.record_result(number, {0: CopyState.UNREACHABLE})
    first_sample = set(part[: SAMPLE_ROUND_COUNT // 2])

    assert len(run_check(schedule, first_sample)) == len(ROUNDS)
    assert len(run_check(schedule, ())) < len(ROUNDS)
