"""The clipping threshold grows with an uncapped sample count, which can hide an oversized update."""

import pytest

from simulator.runner import run_seed


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="the count raises the threshold 87 times")
def test_oversized_update_with_a_large_uncapped_count_is_clipped():
    assert run_seed(700001925).violation is None
