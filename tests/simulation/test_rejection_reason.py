"""The reason of a rejection is the first event that has closed the update's key."""

from simulator.runner import run_seed


def test_update_that_expires_before_a_model_replacement_is_reported_as_expired():
    assert run_seed(1_540_000_047, (5, 12)).violation is None
