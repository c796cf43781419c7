"""Large integer changes."""

import numpy as np
import pytest

from hubfleet.errors import InvalidUpdateError
from hubfleet.model.delta import compute_delta
from hubfleet.model.files import encode_weights
from hubfleet.model.header import extract_header
from hubfleet.model.layout import Layout
from tests.unit.model.reference import apply_delta


def apply_mean(base, delta, sample_counts=(1,)):
    model = encode_weights(base)
    layout = Layout(extract_header(model))
    vector = layout.decode_delta_file(encode_weights(delta))
    mean = layout.sum_weighted(0, [(count / sum(sample_counts), vector) for count in sample_counts])
    return layout.decode_weights(apply_delta(layout, model, mean))


@pytest.mark.parametrize(
    ("dtype", "old", "new"), [("u8", 0, 15 << 60), ("u8", 15 << 60, 0), ("i8", -(2**63), 2**61)]
)
def test_change_beyond_the_int64_range_is_applied(dtype, old, new):
    base, trained = {"hash": np.array([old, 1], dtype)}, {"hash": np.array([new, 2], dtype)}
    assert apply_mean(base, compute_delta(trained, base))["hash"].tolist() == [new, 2]


def test_fractional_delta_of_an_integer_tensor_is_refused():
    with pytest.raises(InvalidUpdateError, match="'count' has dtype float64"):
        apply_mean({"count": np.zeros(2, "i8")}, {"count": np.array([0.5, 2.0**63])})


def test_mean_of_equal_integer_deltas_below_2_to_the_53_is_exact():
    delta = np.random.default_rng(0).integers(2**50, 2**53, 100)
    weights = apply_mean({"count": np.zeros(100, "i8")}, {"count": delta}, (3, 7, 9, 12))
    assert np.array_equal(weights["count"], delta)
