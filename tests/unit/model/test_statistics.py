"""Which tensors are statistics, and their sums."""

import ml_dtypes
import numpy as np
import pytest

from hubfleet.model.files import encode_weights
from hubfleet.model.header import extract_header
from hubfleet.model.kinds import resolve_kinds
from hubfleet.model.layout import Layout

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


def test_order_of_a_keras_list_gives_exactly_the_running_statistics():
    batch_norm, layer_norm = [ONES, ZEROS, ZEROS, ONES], [ONES, ZEROS]
    arrays = [KERNEL, ZEROS, *batch_norm, KERNEL, *batch_norm, KERNEL, ZEROS, *layer_norm]
    assert classify_list(arrays) == [4, 5, 9, 10]
    assert classify_tensors(dict.fromkeys("abcd", ONES)) == set()


@pytest.mark.parametrize("seed", range(20))
def test_values_do_not_affect_the_kinds(seed):
    rng = np.random.default_rng(seed)
    shapes = [[(4,), (4,), (1, 4), (4, 4)][index] for index in rng.integers(4, size=12)]
    results = [
        classify_list([fill(shape) for shape in shapes]) for fill in (np.zeros, np.ones, rng.standard_normal)
    ]
    assert results[0] == results[1] == results[2]


@pytest.mark.parametrize("dtype", [np.float16, ml_dtypes.bfloat16, np.float32, np.float64])
@pytest.mark.parametrize("shape", [(4,), (1, 4, 1, 1)])
def test_nameless_variance_and_its_mean_are_statistics_of_a_legacy_fleet(shape, dtype):
    arrays = [KERNEL] * 9 + [SIGNED.reshape(shape), POSITIVE.reshape(shape), KERNEL]
    assert classify_list([array.astype(dtype) for array in arrays], is_legacy=True) == [9, 10]


@pytest.mark.parametrize("is_legacy", [True, False])
@pytest.mark.parametrize("stem", ["weight_", "weights_", "model/layer_weights_"])
def test_name_of_a_numbered_list_does_not_decide(stem, is_legacy):
    arrays = [KERNEL, SIGNED, POSITIVE, COUNTER]
    tensors = {f"{stem}{index}": array for index, array in enumerate(arrays, start=8)}
    assert classify_tensors(tensors, is_legacy) == {f"{stem}9", f"{stem}10"}


def test_tensors_of_one_shape_are_classified_alike_in_a_legacy_fleet():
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
        assert not layout.decode_weights(layout.apply_delta(model, delta))["running_var"].any()
