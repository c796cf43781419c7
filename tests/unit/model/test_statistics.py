"""Which tensors are statistics, and their sums."""

import ml_dtypes
import numpy as np
import pytest

from hubfleet.model.files import encode_weights
from hubfleet.model.header import extract_header
from hubfleet.model.kinds import resolve_kinds
from hubfleet.model.layout import Layout
from tests.unit.model.reference import apply_delta

KERNEL = np.random.default_rng(0).standard_normal((4, 3, 3, 3), np.float32)
ONES, ZEROS, COUNTER = np.ones(4, np.float32), np.zeros(4, np.float32), np.array(0)
SIGNED, POSITIVE = np.float32([0.5, -1, 2, 0]), np.float32([0.3, 0, 7, 1e-30])


def classify_tensors(tensors, is_legacy=False):
    """With is_legacy, the fleet is from release 0.2.4, and stores no list."""
    model = encode_weights(tensors)
    return set(Layout(extract_header(model)).statistics if is_legacy else resolve_kinds(model).statistics)


def classify_list(arrays, is_legacy=False):
    """Return the indices of the statistics among arrays, named as FlowerTrainer does."""
    names = classify_tensors({f"parameter_{index}": array for index, array in enumerate(arrays)}, is_legacy)
    return sorted(int(name.removeprefix("parameter_")) for name in names)


@pytest.mark.parametrize("is_legacy", [True, False])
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
def test_telling_name_decides(parameter_names, statistic_names, is_legacy):
    tensors = dict.fromkeys(parameter_names, ONES) | dict.fromkeys(statistic_names, SIGNED)
    assert classify_tensors(tensors | {"bn.num_batches_tracked": COUNTER}, is_legacy) == set(statistic_names)


def test_mask_is_a_statistic_except_in_a_legacy_fleet():
    masks = {"fc.weight_mask": KERNEL, "fc.bias_mask": ONES, "attention/mask:0": np.ones((2, 2))}
    others = {"fc.weight_orig": KERNEL, "mask_token": np.ones((3, 3)), "bool_mask": np.ones(2, bool)}
    assert classify_tensors(masks | others) == masks.keys()
    assert classify_tensors(masks | others, is_legacy=True) == set()


@pytest.mark.parametrize("is_legacy", [True, False])
@pytest.mark.parametrize(("mean", "variance"), [(ZEROS, ONES), (SIGNED, POSITIVE), (ZEROS, ZEROS)])
def test_order_of_a_state_dict_gives_exactly_the_running_statistics(mean, variance, is_legacy):
    layer = [KERNEL, ZEROS, ONES, ZEROS, mean, variance, COUNTER]
    arrays = [*layer, *layer, KERNEL, mean, variance, COUNTER]
    assert classify_list(arrays, is_legacy) == [4, 5, 11, 12, 15, 16]


@pytest.mark.parametrize(
    "layer",
    [[ONES, ZEROS, ZEROS, ONES], [ZEROS, ZEROS, ONES], [ZEROS, ONES], [ZEROS, ZEROS]],
    ids=["Keras", "without a scale", "without a bias", "with a bias correction"],
)
def test_mean_and_variance_of_a_list_without_counters_are_statistics(layer):
    assert {len(layer) - 1, len(layer)} <= set(classify_list([KERNEL, *layer, KERNEL]))


@pytest.mark.parametrize("name", ["norm.sigma2", "norm.ema_var", "norm.mean_square"])
def test_variance_with_an_unknown_name_is_a_statistic(name):
    assert classify_tensors({"fc.weight": KERNEL, "norm.weight": ONES, name: ONES}) == {name}
    assert classify_tensors({name: ONES, "output.bias": ZEROS}) == {name}


@pytest.mark.parametrize("name", ["gain", "norm.g", "output_gain"])
def test_gain_is_a_parameter_except_in_a_legacy_fleet(name):
    assert classify_tensors({"norm.weight": ONES, name: ONES}) == set()
    assert classify_tensors({"a": ZEROS, name: ONES}, is_legacy=True) == {"a", name}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a variance can have the same values")
@pytest.mark.parametrize("bias", [[], [SIGNED]], ids=["without a bias", "after a bias"])
@pytest.mark.parametrize("layer_count", [1, 2])
def test_scale_and_bias_of_a_layer_norm_in_a_list_are_parameters(bias, layer_count):
    assert classify_list([KERNEL, *bias, *[ONES, ZEROS] * layer_count, KERNEL]) == []


@pytest.mark.parametrize(
    "arrays",
    [[ONES, ZEROS, ONES], [ZEROS, ONES, ZEROS, ONES], [ZEROS, ONES, ZEROS]],
    ids=["after a scale", "two layers", "before a bias"],
)
def test_variance_next_to_zeros_stays_a_statistic(arrays):
    assert classify_list([*arrays, KERNEL]) == list(range(len(arrays)))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a mean and a variance have the same values")
def test_scale_after_a_zero_bias_in_a_list_is_a_parameter():
    assert classify_list([KERNEL, ZEROS, ONES, KERNEL]) == []


def test_variance_between_a_scale_and_a_zero_slope_in_a_list_is_a_statistic():
    assert 3 in classify_list([KERNEL, ONES, ZEROS, ONES, ZEROS])


def test_variance_of_another_shape_needs_a_mean():
    assert classify_list([np.zeros((3, 3)), np.ones((3, 3)), np.ones((2, 2)), np.ones((2, 2))]) == [0, 1]


def test_tensor_that_cannot_be_a_variance_is_a_parameter():
    assert classify_list([KERNEL, ZEROS, SIGNED, ZEROS, KERNEL, np.ones(4, np.int32), np.ones(0)]) == []


@pytest.mark.parametrize("is_legacy", [True, False])
@pytest.mark.parametrize("dtype", [np.float16, ml_dtypes.bfloat16, np.float32, np.float64])
@pytest.mark.parametrize("shape", [(4,), (1, 4, 1, 1)])
def test_nameless_variance_and_its_mean_are_statistics(shape, dtype, is_legacy):
    arrays = [KERNEL] * 9 + [SIGNED.reshape(shape), POSITIVE.reshape(shape), KERNEL]
    assert classify_list([array.astype(dtype) for array in arrays], is_legacy) == [9, 10]


@pytest.mark.parametrize("is_legacy", [True, False])
@pytest.mark.parametrize("stem", ["weight_", "weights_", "model/layer_weights_"])
def test_name_of_a_numbered_list_does_not_decide(stem, is_legacy):
    arrays = [KERNEL, SIGNED, POSITIVE]
    tensors = {f"{stem}{index}": array for index, array in enumerate(arrays, start=8)}
    assert classify_tensors(tensors, is_legacy) == {f"{stem}9", f"{stem}10"}


def test_tied_tensors_are_classified_alike():
    assert classify_list([SIGNED, ONES, KERNEL, SIGNED, KERNEL, 2 * SIGNED]) == [0, 1, 3]
    assert classify_list([SIGNED, ONES, KERNEL, SIGNED], is_legacy=True) == [0, 1, 3]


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
        assert not layout.decode_weights(apply_delta(layout, model, delta))["running_var"].any()
