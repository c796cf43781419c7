"""Every peer rebuilds the same model, in which the rounding residues of variances were cleared."""

import ml_dtypes
import numpy as np
import pytest

from hubfleet.codec.checksum import WEIGHT_PERIOD
from hubfleet.model.files import encode_weights
from tests.unit.codec.test_checksum import assert_rebuild_is_deterministic, create_calculator


@pytest.mark.parametrize("dtype", [np.float16, np.float32, np.float64])
@pytest.mark.parametrize("length", [51, 2 * WEIGHT_PERIOD + 51])
def test_residues_are_cleared_in_every_block_of_adjacent_statistics(length, dtype):
    weights = dict.fromkeys("abc", np.linspace(0.1, 9, length).astype(dtype))
    layout, parent = create_calculator(weights, statistics=("b", "c")).layout, encode_weights(weights)
    deltas = {name: (-values).astype(ml_dtypes.bfloat16) for name, values in weights.items()}
    delta = layout.decode_delta_file(encode_weights(deltas))
    model = assert_rebuild_is_deterministic(layout, parent, delta)

    result = layout.decode_weights(model)
    assert result["a"].min() < 0 == result["b"].min() == result["c"].min()
