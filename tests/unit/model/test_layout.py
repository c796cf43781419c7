import math
import subprocess
import sys
import tracemalloc

import ml_dtypes
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hubfleet.errors import InvalidUpdateError
from hubfleet.model.arithmetic import BLOCK_LENGTH, FLOAT32_MAX, FLOAT64_MAX, get_integer_range
from hubfleet.model.bfloat16 import BFLOAT16
from hubfleet.model.delta import compute_delta
from hubfleet.model.files import decode_file, encode_parts, encode_weights
from hubfleet.model.header import DTYPE_NAMES, extract_header, get_dtype, is_float_dtype
from hubfleet.model.layout import Layout
from tests.unit.model.reference import apply_delta

DTYPES = {code: get_dtype(code) for code in DTYPE_NAMES}
FLOAT_DTYPES = [dtype for dtype in DTYPES.values() if is_float_dtype(dtype)]
INTEGER_DTYPES = [dtype for dtype in DTYPES.values() if not is_float_dtype(dtype)]


def create_model(**weights):
    model = encode_weights(weights)
    return Layout(extract_header(model)), model


def create_mixed_weights(seed):
    generator = np.random.default_rng(seed)
    weights = {
        name: generator.integers(0, 2 if dtype.kind == "b" else 100, (3, 5)).astype(dtype)
        for name, dtype in DTYPES.items()
    }
    return weights | {
        "scalar": np.array(seed, np.float32),
        "counter": np.array(2**62 + seed, np.int64),
        "empty": np.zeros((0, 3), np.float32),
        "empty_integer": np.zeros(0, np.int32),
        "transposed": generator.integers(0, 100, (4, 6)).astype(np.float32).T[::-2],
    }


def assert_weights_equal(actual, expected):
    assert actual.keys() == expected.keys()
    for name, values in expected.items():
        assert (actual[name].dtype, actual[name].shape) == (values.dtype, values.shape), name
        assert actual[name].tobytes() == values.tobytes(), name


def test_every_kind_of_tensor_round_trips():
    layout, model = create_model(**create_mixed_weights(1))
    trained = create_mixed_weights(2)
    vector = layout.subtract_weights(trained, model)
    result = apply_delta(layout, model, layout.sum_weighted(0, [(0.25, vector), (0.75, vector)]))
    assert_weights_equal(layout.decode_weights(result), trained)
    assert result == encode_weights(trained)
    assert (len(vector), len(result)) == (layout.vector_size, layout.model_size)


def test_delta_file_gives_the_same_vector_as_subtraction():
    base, trained = create_mixed_weights(1), create_mixed_weights(2)
    layout, model = create_model(**base)
    delta_file = encode_weights(compute_delta(trained, base))
    assert layout.decode_delta_file(delta_file) == layout.subtract_weights(trained, model)


def test_vector_has_the_float64_section_first():
    layout, _ = create_model(a=np.zeros(1, np.float16), b=np.zeros(2, np.int8))
    vector = layout.decode_delta_file(encode_weights({"a": np.float16([3]), "b": np.int8([1, -2])}))
    assert layout.float64_size == 16
    assert vector == np.float64([1, -2]).tobytes() + np.float32([3]).tobytes()


def test_unaligned_model_is_supported():
    weights = create_mixed_weights(1)
    aligned = encode_weights(weights)
    header = extract_header(aligned)
    model = (len(header) - 7).to_bytes(8, "little") + header[8:] + b" " + aligned[len(header) :]
    layout = Layout(extract_header(model))
    result = apply_delta(layout, model, layout.subtract_weights(create_mixed_weights(2), model))
    assert_weights_equal(decode_file(result), create_mixed_weights(2))


@pytest.mark.parametrize("range_size", [8, 104, 2**20])
def test_sum_equals_a_float64_reference_for_any_range_size(range_size):
    length = 2 * BLOCK_LENGTH + 3 if range_size > 104 else 101
    layout, _ = create_model(wide=np.zeros(20), narrow=np.zeros(length, np.float32))
    generator = np.random.default_rng(0)
    deltas = [
        (generator.random(), generator.normal(size=20), generator.random(length, "f4")) for _ in range(7)
    ]
    vectors = [
        (coefficient, float64_section.tobytes() + float32_section.tobytes())
        for coefficient, float64_section, float32_section in deltas
    ]
    actual = b"".join(
        layout.sum_weighted(
            offset, ((weight, data[offset : offset + range_size]) for weight, data in vectors)
        )
        for offset in range(0, layout.vector_size, range_size)
    )
    expected_float64 = sum(coefficient * float64_section for coefficient, float64_section, _ in deltas)
    expected_float32 = sum(
        coefficient * float32_section.astype(np.float64) for coefficient, _, float32_section in deltas
    )
    assert actual == expected_float64.tobytes() + expected_float32.astype(np.float32).tobytes()


def test_sum_consumes_terms_lazily_and_accumulates_in_float64():
    layout, _ = create_model(a=np.zeros(1, np.float32))
    reused = np.zeros(1, np.float32)

    def generate_terms():
        for value in (2.0**30, 1.0, -(2.0**30)):
            reused[0] = value
            yield 1.0, reused.data.cast("B")

    assert layout.sum_weighted(0, generate_terms()) == np.float32(1).tobytes()


def test_sum_saturates():
    layout, _ = create_model(wide=np.zeros(1), narrow=np.zeros(1, np.float32))
    vector = np.float64(1e308).tobytes() + np.float32(-3e38).tobytes()
    total = layout.decode_vector(layout.sum_weighted(0, [(2.0, vector)]))
    assert (total["wide"][0], total["narrow"][0]) == (FLOAT64_MAX, -FLOAT32_MAX)
    assert all(
        map(math.isfinite, layout.measure_norms(layout.sum_weighted(0, [(9.0, vector), (-9.0, vector)])))
    )


@pytest.mark.parametrize(
    ("offset", "sizes"), [(4, [8]), (0, [4]), (16, [6]), (0, [40]), (-8, [8]), (0, [8, 16]), (0, [])]
)
def test_sum_refuses_a_wrong_range(offset, sizes):
    layout, _ = create_model(wide=np.zeros(2), narrow=np.zeros(4, np.float32))
    with pytest.raises(ValueError, match=r"range|term"):
        layout.sum_weighted(offset, [(1.0, bytes(size)) for size in sizes])


@pytest.mark.parametrize("dtype", INTEGER_DTYPES, ids=str)
@settings(derandomize=True, deadline=None, max_examples=60)
@given(data=st.data())
def test_integer_arithmetic_equals_python_integers(dtype, data):
    minimum, maximum = get_integer_range(dtype)
    integers = st.integers(minimum, maximum) | st.sampled_from([minimum, maximum])
    base, trained = data.draw(integers), data.draw(integers)
    delta = data.draw(st.floats(-3, 3) | st.floats(allow_nan=False, allow_infinity=False))
    layout, model = create_model(a=np.array(base, dtype))
    result = layout.decode_weights(apply_delta(layout, model, np.float64(delta).tobytes()))
    exact_delta = delta // 1 + 0.5 if abs(abs(delta) % 1 - 0.5) < 1e-10 else delta
    assert int(result["a"]) == min(maximum, max(minimum, base + round(exact_delta)))
    vector = layout.subtract_weights({"a": np.array(trained, dtype)}, model)
    assert layout.decode_vector(vector)["a"] == float(trained - base)


def test_tie_with_a_rounding_error_is_rounded_to_even():
    layout, model = create_model(a=np.zeros(4, np.int32))
    delta = np.array([11.499999999999998, -2.5000000000000004, 0.5000000000000001, 0.50000001])
    result = layout.decode_weights(apply_delta(layout, model, delta.tobytes()))
    assert result["a"].tolist() == [12, -2, 0, 1]


@pytest.mark.parametrize("dtype", FLOAT_DTYPES, ids=str)
def test_apply_saturates_floats(dtype):
    limit = float(ml_dtypes.finfo(dtype).max)
    layout, model = create_model(a=np.array([limit, -limit, 1], dtype))
    result = apply_delta(layout, model, layout.decode_delta_file(model))
    assert layout.decode_weights(result)["a"].astype(np.float64).tolist() == [limit, -limit, 2]


@pytest.mark.parametrize("dtype", [np.float32, np.float64, np.int32])
def test_apply_refuses_nan(dtype):
    layout, model = create_model(a=np.zeros(2, dtype))
    with pytest.raises(ValueError, match="NaN"):
        apply_delta(layout, model, b"\xff" * layout.vector_size)


def test_norm_covers_floats_only_and_stays_finite():
    layout, _ = create_model(a=np.zeros(4, np.float32), b=np.zeros(1), c=np.zeros(1, np.int64))

    def measure(a, b):
        delta = {"a": np.full(4, a, np.float32), "b": np.float64([b]), "c": np.int64([1000])}
        float_norm, integer_norm, statistic_norm = layout.measure_norms(
            layout.decode_delta_file(encode_weights(delta))
        )
        assert (integer_norm, statistic_norm) == (1000, 0)
        return float_norm

    assert measure(0, 0) == 0
    assert measure(2, 3) == 5
    assert measure(3e38, 0) == pytest.approx(6e38)
    assert measure(0, 1e308) == 1e308


@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf])
@pytest.mark.parametrize("name", ["F64", "F32", "F16", "BF16"])
def test_norm_names_the_non_finite_tensor(name, value):
    weights = create_mixed_weights(1)
    layout, model = create_model(**weights)
    weights[name][2, 4] = value
    with pytest.raises(InvalidUpdateError, match=f"'{name}' contains a NaN"):
        layout.measure_norms(layout.subtract_weights(weights, model))


def test_norm_refuses_a_wrong_size():
    layout, _ = create_model(a=np.zeros(4, np.float32))
    with pytest.raises(InvalidUpdateError, match="12 bytes, expected 16"):
        layout.measure_norms(bytes(12))


@pytest.mark.parametrize(
    ("model_dtype", "delta_dtype", "is_accepted"),
    [
        (BFLOAT16, "f4", True),
        ("f4", "f2", True),
        ("f8", "f4", True),
        ("?", "i1", True),
        ("u1", "i8", True),
        ("f4", "f8", False),
        ("f4", "i4", False),
        ("i8", "f8", False),
        ("i8", "?", False),
    ],
)
def test_delta_file_dtypes(model_dtype, delta_dtype, is_accepted):
    layout, _ = create_model(a=np.zeros(2, model_dtype))
    delta_file = encode_weights({"a": np.ones(2, delta_dtype)})
    if is_accepted:
        assert layout.decode_vector(layout.decode_delta_file(delta_file))["a"].tolist() == [1, 1]
    else:
        with pytest.raises(InvalidUpdateError, match="'a' has dtype"):
            layout.decode_delta_file(delta_file)


@pytest.mark.parametrize(
    ("delta", "message"),
    [
        ({}, "'a' is missing"),
        ({"a": np.zeros(2, "?"), "b": np.zeros(1)}, "'b' is not in the model"),
        ({"a": np.zeros((2, 1), "?")}, r"'a' has shape \(2, 1\), expected \(2,\)"),
        ({"a": np.int8([0, 2])}, "'a' has the value 2"),
    ],
)
def test_wrong_tensor_is_named(delta, message):
    layout, model = create_model(a=np.zeros(2, "?"))
    with pytest.raises(InvalidUpdateError, match=message):
        layout.decode_delta_file(encode_weights(delta))
    with pytest.raises(InvalidUpdateError, match=message):
        layout.subtract_weights(delta, model)


@pytest.mark.parametrize("dtypes", [["f4"], ["f4", "i8", "f8", "?", "u1"], ["f2", "f4", BFLOAT16]], ids=str)
def test_delta_file_becomes_the_vector_in_place_if_it_lines_up(dtypes):
    base = {f"{-index}": np.zeros((index, 3), dtypes[index % len(dtypes)]) for index in range(12)}
    weights = {
        name: (np.arange(item.size) % 3).astype(item.dtype).reshape(item.shape) for name, item in base.items()
    }
    layout, model = create_model(**base)
    delta = compute_delta(weights, base)
    data = np.frombuffer(b"".join(encode_parts(delta)), np.uint8).copy()
    assert bytes(data) == encode_weights(delta)
    vector = layout.decode_delta_file(data.data, may_overwrite=True)
    assert vector == layout.subtract_weights(weights, model)
    assert np.shares_memory(data, np.frombuffer(vector, np.uint8)) == ("f2" not in dtypes)


def test_ml_dtypes_is_loaded_only_for_a_bfloat16_model():
    code = (
        "import sys, hubfleet.peer.peer, hubfleet.api.client.client, hubfleet.model.files as files\n"
        "files.validate_model(sys.stdin.buffer.read()); print('ml_dtypes' in sys.modules)"
    )
    for dtype, expected in (("f4", b"False\n"), (BFLOAT16, b"True\n")):
        model = encode_weights({"a": np.ones(2, dtype)})
        assert subprocess.check_output([sys.executable, "-c", code], input=model) == expected


def test_float64_weights_are_subtracted_before_rounding():
    layout, model = create_model(a=np.ones(1, np.float32))
    assert layout.subtract_weights({"a": np.float64([1 + 2.0**-40])}, model) == np.float32(2.0**-40).tobytes()


@pytest.mark.parametrize("dtype", ["f4", BFLOAT16], ids=str)
def test_operations_allocate_at_most_one_vector(dtype):
    weights = {"a": np.ones(2_000_000, dtype)}
    layout, model = create_model(**weights)
    vector = layout.decode_delta_file(model)
    for operation in (
        lambda: layout.decode_delta_file(model),
        lambda: layout.subtract_weights(weights, model),
        lambda: layout.measure_norms(vector),
        lambda: apply_delta(layout, model, vector),
    ):
        tracemalloc.start()
        operation()
        _, peak_size = tracemalloc.get_traced_memory()
        tracemalloc.stop()
        assert peak_size < 1.1 * layout.vector_size
