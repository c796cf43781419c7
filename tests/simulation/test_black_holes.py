"""A path with a wrong MTU passes liveness checks and offers, but no update or model."""

import pytest

from simulator.runner import run_seed

"""The time in which the report of an acknowledged update reaches the coordinator."""


@pytest.mark.parametrize("seed", range(3_000_000, 3_000_008))
def test_random_faults_with_black_holes_violate_no_promise(seed):
    result = run_seed(seed, (5, 20), has_black_holes=True)
    assert result.violation is None
    assert "drop_large_frames" in result.faults
