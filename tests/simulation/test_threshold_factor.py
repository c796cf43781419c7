"""The clipping threshold grows with an uncapped sample count, which can hide an oversized update."""

from simulator.runner import run_seed


def test_seed_with_an_oversized_update_of_a_large_uncapped_count_passes():
    assert run_seed(700001925).violation is None
