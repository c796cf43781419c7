"""Chunks that a target already holds show nothing about its rate."""

from hubfleet.transport.progress import Progress


def test_resumed_copy_is_projected_from_the_chunks_that_it_has_sent():
    resumed, fresh = Progress(64, 0.0, 10.0), Progress(56, 0.0, 10.0)

    resumed.skip_chunks(8)
    for progress in resumed, fresh:
        progress.set_remaining_count(55, 5.0)

    assert resumed.estimate_remaining_seconds(5.0) == fresh.estimate_remaining_seconds(5.0) == 55 * 2.5
