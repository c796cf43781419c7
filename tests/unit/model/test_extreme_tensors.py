"""Large integer changes, and tensors whose values in round 0 do not show their kind."""

import numpy as np
import pytest

from hubfleet.errors import InvalidUpdateError
from hubfleet.model.delta import compute_delta
from hubfleet.model.files import encode_weights
from hubfleet.model.header import extract_header
from hubfleet.model.layout import Layout
from tests.unit.model.test_statistics import KERNEL, ONES, ZEROS, classify_list, classify_tensors


def apply_mean(base, delta, sample_counts=(1,)):
    model = encode_weights(base)
    layout = Layout(extract_header(model))
    vector = layout.decode_delta_file(encode_weights(delta))
    mean = layout.sum_weighted(0, [(count / sum(sample_counts), vector) for count in sample_counts])
    return layout.decode_weights(layout.apply_delta(model, mean))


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


def test_constant_tensor_and_its_nameless_alias_have_one_kind():
    assert classify_tensors({"norm.weight": ONES, "gain": ONES, "norm.bias": ZEROS}) == {
        "norm.weight",
        "gain",
    }


def test_nameless_variance_of_zeros_is_a_statistic():
    assert 2 in classify_list([KERNEL, ZEROS, ZEROS])


def test_nameless_alias_of_a_zero_mean_is_a_statistic():
    assert "center" in classify_tensors({"norm.running_mean": ZEROS, "center": ZEROS})


def test_equal_constant_tensors_have_one_kind_only_if_a_name_leaves_doubt():
    tensors = {"norm.running_mean": ZEROS, "norm.bias": ZEROS, "norm.weight": ONES}
    assert classify_tensors(tensors) == {"norm.running_mean"}
    assert classify_tensors(tensors | {"center": ZEROS}) == {"norm.running_mean", "norm.bias", "center"}


@pytest.mark.xfail(strict=True, reason="round 0 is the same as that of a layer with a bias")
def test_nameless_variance_of_zeros_without_a_mean_is_a_statistic():
    assert 1 in classify_list([KERNEL, ZEROS])


def test_named_parameter_that_is_tied_to_a_named_statistic_has_its_kind():
    centers = np.arange(-3, 3, dtype=np.float32).reshape(2, 3)
    tensors = {"head.weight": centers, "prior.mean": centers, "z": centers, "body.weight": 2 * centers}
    assert classify_tensors(tensors) == {"head.weight", "prior.mean", "z"}


@pytest.mark.parametrize(
    "shape",
    [
        (5, 8),
        pytest.param((8,), marks=pytest.mark.xfail(strict=True, reason="a new BatchNorm looks the same")),
    ],
    ids=str,
)
def test_zero_parameter_that_is_tied_to_a_named_statistic_has_its_kind(shape):
    zeros = np.zeros(shape, np.float32)
    assert classify_tensors({"head.bias": zeros, "prior.mean": zeros}) == {"head.bias", "prior.mean"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the dither depends on the flat index")
def test_transposed_copy_of_a_16_bit_tensor_stays_equal():
    ones, change = np.ones((4, 8), np.float16), np.full((4, 8), 2.0**-11, np.float16)
    result = apply_mean({"encoder": ones, "decoder": ones.T}, {"encoder": change, "decoder": change.T})
    assert result["encoder"].tolist() == result["decoder"].T.tolist()
