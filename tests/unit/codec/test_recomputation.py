"""The second implementation accepts every result of the kernels, and no result that differs in one value."""

import ml_dtypes
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hubfleet.codec.addition import ModelAdder, WrongModelError
from hubfleet.codec.recomputation import compute_verified_sum
from hubfleet.model import arithmetic
from hubfleet.model.files import encode_weights
from hubfleet.model.header import DTYPE_NAMES, extract_header, get_dtype, is_float_dtype
from hubfleet.model.layout import Layout
from tests.unit.model.reference import apply_delta

DTYPES = [get_dtype(code) for code in DTYPE_NAMES]
LENGTH = 257
SPECIAL_VALUES = [
    0.0,
    -0.0,
    0.5,
    -1.5,
    2.5 + 1e-11,
    1,
    2.0**-24,
    2.0**-133,
    2.0**53,
    -(2.0**63),
    2.0**64,
    3.4e38,
]


def draw_values(rng, dtype):
    """Half of the values are arbitrary bits, and the others small or at the limits."""
    if dtype.kind == "b":
        return rng.random(LENGTH) < 0.5
    values = np.frombuffer(rng.bytes(LENGTH * dtype.itemsize), dtype).copy()
    if is_float_dtype(dtype):
        limit = float(ml_dtypes.finfo(dtype).max)
        choices = np.clip([*SPECIAL_VALUES, limit, -limit, *rng.normal(0, 100, 10)], -limit, limit).astype(
            dtype
        )
        with np.errstate(invalid="ignore"):
            values[~np.isfinite(values)] = 0
    else:
        choices = np.array([0, 1, 100, np.iinfo(dtype).min, np.iinfo(dtype).max], dtype)
    return np.where(rng.random(LENGTH) < 0.5, values, rng.choice(choices, LENGTH)).astype(dtype)


def create_model(rng):
    weights = {f"{dtype}.{kind}": draw_values(rng, dtype) for dtype in DTYPES for kind in ("weight", "mean")}
    model = encode_weights(weights)
    return Layout(extract_header(model)), model


def draw_vector(rng, layout):
    vector = bytearray(layout.vector_size)
    for values in layout.decode_vector(vector).values():
        values[:] = draw_values(rng, values.dtype)
    return vector


def add_verified(layout, parent, vector, round_number=1):
    model = memoryview(bytearray(parent))
    adder = ModelAdder(layout, model, round_number, is_verified=True)
    adder.add_range(0, vector)
    adder.finish()
    return bytes(model)


@settings(derandomize=True, deadline=None, max_examples=150)
@given(st.integers(0, 2**32), st.integers(0, 2**40))
def test_correct_model_is_accepted(seed, round_number):
    rng = np.random.default_rng(seed)
    layout, parent = create_model(rng)
    vector = draw_vector(rng, layout)
    model = apply_delta(layout, parent, vector, round_number)
    assert add_verified(layout, parent, vector, round_number) == bytes(model)


@settings(derandomize=True, deadline=None, max_examples=150)
@given(st.integers(0, 2**32), st.integers(1, 5), st.sampled_from([1.0, 0.3, 0.0]))
def test_correct_sum_is_accepted(seed, term_count, statistic_factor):
    rng = np.random.default_rng(seed)
    layout, _ = create_model(rng)
    offset, stop = sorted((8 * rng.choice(layout.vector_size // 8, 2, replace=False)).tolist())
    counts = rng.integers(1, 100, term_count).tolist()
    terms = [
        ((count / sum(counts), statistic_factor * count / sum(counts)), draw_vector(rng, layout)[offset:stop])
        for count in counts
    ]
    assert compute_verified_sum(layout, offset, terms) == layout.sum_weighted(offset, terms)


@pytest.mark.parametrize("dtype", DTYPES, ids=str)
@pytest.mark.parametrize("index", [1, 40_001, 70_000])
def test_lowest_bit_of_one_value_of_a_model_is_checked(dtype, index, monkeypatch):
    parent = encode_weights({"weight": np.zeros(70_001, dtype)})
    layout = Layout(extract_header(parent))
    vector = layout.subtract_weights({"weight": np.ones(70_001, dtype)}, parent)
    add_values = arithmetic.add_values

    def add_wrongly(base, delta, output, round_number, first_index):
        add_values(base, delta, output, round_number, first_index)
        if 0 <= index - first_index < len(output):
            output.view(f"u{dtype.itemsize}")[index - first_index] ^= 1

    monkeypatch.setattr(arithmetic, "add_values", add_wrongly)
    with pytest.raises(WrongModelError):
        add_verified(layout, parent, vector)


@pytest.mark.parametrize("dtype", [np.float16, ml_dtypes.bfloat16])
def test_ignored_delta_below_the_spacing_of_16_bits_is_found(dtype, monkeypatch):
    parent = encode_weights({"weight": np.ones(1000, dtype)})
    vector = np.full(1000, 1e-4, np.float32).tobytes()
    monkeypatch.setattr(arithmetic, "add_values", lambda *arguments: None)
    with pytest.raises(WrongModelError):
        add_verified(Layout(extract_header(parent)), parent, vector)


@pytest.mark.parametrize("name", ["float32.weight", "float32.mean", "float64.weight", "int64.weight"])
def test_lowest_bit_of_one_value_of_a_sum_is_checked(name, monkeypatch):
    rng = np.random.default_rng(0)
    layout, _ = create_model(rng)
    terms, sum_weighted = [(0.5, draw_vector(rng, layout)) for _ in range(2)], layout.sum_weighted

    def sum_wrongly(offset, terms):
        total = sum_weighted(offset, terms)
        total[layout.tensor_ranges[name].start] ^= 1
        return total

    monkeypatch.setattr(layout, "sum_weighted", sum_wrongly)
    assert compute_verified_sum(layout, 0, terms) is None
