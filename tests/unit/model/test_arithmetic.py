"""Rounding of the sum of a model and a delta."""

import ml_dtypes
import numpy as np
import pytest

from hubfleet.model.arithmetic import add_floats


@pytest.mark.parametrize(("dtype", "spacing"), [(np.float16, 2**-10), (ml_dtypes.bfloat16, 2**-7)])
def test_sum_just_above_a_midpoint_is_rounded_up(dtype, spacing):
    output = np.zeros(1, dtype)
    add_floats(np.ones(1, dtype), np.array([spacing / 2 + 2**-30], np.float32), output)
    assert float(output[0]) == 1 + spacing
