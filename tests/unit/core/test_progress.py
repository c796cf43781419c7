import math

import pytest

from hubfleet.transport.progress import Progress

WINDOW_SECONDS = 10.0


def finish_chunks(progress, times):
    for time in times:
        progress.set_remaining_count(progress.remaining_count - 1, time)
    return progress


def create_progress(chunk_count, times=()):
    return finish_chunks(Progress(chunk_count, 0.0, WINDOW_SECONDS), times)


def test_estimate_follows_a_constant_rate():
    progress = create_progress(100, range(2, 42, 2))
    assert progress.estimate_chunk_seconds(42.0) == 2.0
    assert progress.estimate_remaining_seconds(42.0) == 160.0


def test_fast_start_does_not_hide_a_later_stall():
    progress = create_progress(100, [index / 90 for index in range(1, 91)])
    assert not progress.needs_backup(10.5, 5.0, 5.0)
    assert progress.needs_backup(11.5, 5.0, 5.0)


def test_slow_start_is_forgotten_after_one_window():
    progress = create_progress(100, [50.0, *range(51, 62)])
    assert progress.estimate_chunk_seconds(62.0) == 1.0


@pytest.mark.parametrize(("expected_seconds", "backup_time"), [(1.0, WINDOW_SECONDS), (30.0, 30.0)])
def test_stalled_worker_needs_a_backup_after_both_the_window_and_the_expected_time(
    expected_seconds, backup_time
):
    progress = create_progress(8)
    assert not progress.needs_backup(backup_time, expected_seconds, 20.0)
    assert progress.needs_backup(backup_time + 0.1, expected_seconds, 20.0)


def test_overdue_worker_is_kept_if_it_finishes_before_a_replacement_would():
    progress = create_progress(50, range(1, 20))  # At 20 s, 31 chunks of 1 s remain.
    assert not progress.needs_backup(20.0, 5.0, 21.5)
    assert progress.needs_backup(20.0, 5.0, 20.5)


def test_finished_worker_needs_no_backup():
    assert not create_progress(2, [1.0, 2.0]).needs_backup(1000.0, 0.0, 0.0)


def test_repeated_count_is_no_progress():
    progress = create_progress(2, [1.0])
    progress.set_remaining_count(1, 30.0)
    assert progress.estimate_remaining_seconds(31.0) == 30.0


def test_lost_chunks_restart_the_measurement():
    progress = create_progress(4, [1.0, 2.0, 3.0, 4.0])
    progress.set_remaining_count(4, 5.0)
    assert (progress.duration, progress.estimate_remaining_seconds(7.0)) == (math.inf, 8.0)


def test_duration_is_extrapolated_until_the_work_is_finished():
    progress = create_progress(4, [2.0, 4.0])
    assert progress.estimate_remaining_seconds(6.0) == 4.0
    assert finish_chunks(progress, [6.0, 7.0]).duration == 7.0
