"""Which tensors are statistics, and their sums."""

import ml_dtypes
import numpy as np
import pytest

from hubfleet.model.files import encode_weights
from hubfleet.model.header import extract_header
from hubfleet.model.layout import Layout
from hubfleet.model.statistics import find_statistics

KERNEL = np.random.default_rng(0).standard_normal((4, 3, 3, 3), np.float32)
ONES, ZEROS, COUNTER = np.ones(4, np.float32), np.zeros(4, np.float32), np.array(0)
SIGNED, POSITIVE = np.float32([0.5, -1, 2, 0]), np.float32([0.3, 0, 7, 1e-30])


def classify_tensors(tensors, has_values=True):
    model = encode_weights(tensors)
    return set(find_statistics(extract_header(model), model if has_values else None))


def classify_list(arrays, has_values=True):
    """Return the indices of the statistics among arrays, named as FlowerTrainer does."""
    names = classify_tensors({f"parameter_{index}": array for index, array in enumerate(arrays)}, has_values)
    return sorted(int(name.removeprefix("parameter_")) for name in names)


@pytest.mark.parametrize("has_values", [True, False])
@pytest.mark.parametrize(
    ("parameter_names", "statistic_names"),
    [
        (["bn.weight", "bn.bias"], ["bn.running_mean", "bn.running_var"]),
        (["bn/gamma:0", "bn/beta:0"], ["bn/moving_mean:0", "bn/moving_variance:0"]),
        (["params/bn/scale", "params/bn/bias"], ["batch_stats/bn/mean", "batch_stats/bn/var"]),
        (["embedding_bn_gamma"], ["embedding_bn_moving_mean", "embedding_bn_moving_var"]),
        (["mean.weight", "running_head.in_proj_bias", "w", "logit_scale"], []),
    ],
)
def test_telling_name_decides(parameter_names, statistic_names, has_values):
    tensors = dict.fromkeys(parameter_names, ONES) | dict.fromkeys(statistic_names, SIGNED)
    assert classify_tensors(tensors | {"bn.num_batches_tracked": COUNTER}, has_values) == set(statistic_names)


@pytest.mark.parametrize("has_values", [True, False])
@pytest.mark.parametrize(("mean", "variance"), [(ZEROS, ONES), (SIGNED, POSITIVE), (2 * POSITIVE, POSITIVE)])
def test_order_of_a_state_dict_gives_exactly_the_running_statistics(mean, variance, has_values):
    layer = [KERNEL, ZEROS, ONES, ZEROS, mean, variance, COUNTER]
    arrays = [*layer, *layer, KERNEL, mean, variance, COUNTER]
    assert classify_list(arrays, has_values) == [4, 5, 11, 12, 15, 16]


@pytest.mark.parametrize("has_values", [True, False])
@pytest.mark.parametrize("dtype", [np.float16, ml_dtypes.bfloat16, np.float32, np.float64])
@pytest.mark.parametrize("shape", [(4,), (1, 4, 1, 1)])
def test_nameless_variance_and_its_mean_are_statistics(shape, dtype, has_values):
    arrays = [KERNEL] * 9 + [SIGNED.reshape(shape), POSITIVE.reshape(shape), KERNEL]
    assert classify_list([array.astype(dtype) for array in arrays], has_values) == [9, 10]


@pytest.mark.parametrize("has_values", [True, False])
@pytest.mark.parametrize("stem", ["weight_", "weights_", "model/layer_weights_"])
def test_name_of_a_numbered_list_does_not_decide(stem, has_values):
    tensors = {f"{stem}{index}": array for index, array in enumerate([KERNEL, SIGNED, POSITIVE], start=8)}
    assert classify_tensors(tensors, has_values) == {f"{stem}9", f"{stem}10"}


def test_variance_in_the_position_of_a_bias_is_a_statistic():
    mean, variance, bias, weight = SIGNED, POSITIVE, ZEROS, ONES
    assert {1, 2} <= set(classify_list([KERNEL, mean, variance, bias, weight, COUNTER]))


def test_nameless_copy_of_a_named_tensor_has_its_kind_unless_it_is_constant():
    tensors = {"a": POSITIVE, "b.weight": POSITIVE, "c": SIGNED, "d.mean": SIGNED, "e": ONES, "f.gamma": ONES}
    assert classify_tensors(tensors) == {"c", "d.mean", "e", "f.gamma"}


def test_variance_of_another_shape_needs_a_mean():
    assert classify_list([np.zeros((3, 3)), np.ones((3, 3)), np.ones((2, 2)), np.ones((2, 2))]) == [0, 1]


def test_tensor_that_cannot_be_a_variance_is_a_parameter():
    assert classify_list([KERNEL, ZEROS, SIGNED, ZEROS, COUNTER, np.ones(4, np.int32), np.ones(0)]) == []


def test_tied_tensors_are_classified_alike():
    assert classify_list([SIGNED, ONES, KERNEL, SIGNED, KERNEL, 2 * SIGNED]) == [0, 1, 3]
    assert classify_list([SIGNED, ONES, KERNEL, SIGNED], has_values=False) == [0, 1, 3]


@pytest.mark.parametrize("range_size", [8, 24, 1000])
def test_statistics_have_coefficients_of_their_own(range_size):
    tensors = {name: np.ones(3, np.float64 if name < "d" else np.float32) for name in "abcdefg"}
    model = encode_weights(tensors)
    layout = Layout(extract_header(model), ["b", "e", "g"])
    vector = layout.decode_delta_file(model)
    pieces = {offset: vector[offset : offset + range_size] for offset in range(0, len(vector), range_size)}
    total = b"".join(
        layout.sum_weighted(offset, [((0.5, 0.0), data), ((0.25, 2.0), data), (1.0, data)])
        for offset, data in pieces.items()
    )
    for name, values in layout.decode_vector(total).items():
        assert values.tolist() == [3.0 if name in "beg" else 1.75] * 3


def test_float64_variance_that_falls_to_zero_is_not_negative():
    base = np.random.default_rng(0).random(1000)
    model = encode_weights({"running_var": base})
    layout = Layout(extract_header(model))
    mean = layout.sum_weighted(0, [(count / 31, (-base).tobytes()) for count in (3, 7, 9, 12)])
    for delta in (mean, np.nextafter(-base, -1).tobytes()):
        assert not layout.decode_weights(layout.apply_delta(model, delta))["running_var"].any()
