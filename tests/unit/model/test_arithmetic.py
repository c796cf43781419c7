"""Rounding of the sum of a model and a delta."""

import ml_dtypes
import numpy as np
import pytest

from hubfleet.model.arithmetic import add_floats, clear_negative_residues

SIXTEEN_BIT_DTYPES = (np.float16, ml_dtypes.bfloat16)


@pytest.mark.parametrize("fraction", [0.003, 0.4, 0.5, 0.64, -0.1, -1.3])
@pytest.mark.parametrize(
    ("dtype", "start", "spacing"),
    [(np.float16, 1536, 1), (np.float16, 0, 2**-24), (ml_dtypes.bfloat16, -192 * 2**-20, 2**-20)],
)
def test_every_value_accumulates_small_deltas(dtype, start, spacing, fraction):
    round_count = min(1000, int(55 / abs(fraction)))
    values, delta = np.full(500, start, dtype), np.full(500, fraction * spacing, np.float32)
    for round_number in range(10**6, 10**6 + round_count):
        add_floats(values.copy(), delta, values, round_number)
    errors = (values.astype(np.float64) - start) / spacing - round_count * fraction
    assert np.abs(errors).max() < 4
    assert abs(errors.mean()) < 0.05


@pytest.mark.parametrize("dtype", SIXTEEN_BIT_DTYPES)
def test_result_is_a_neighbour_of_the_exact_sum(dtype):
    generator = np.random.default_rng(0)
    base = (generator.standard_normal(10**5) * 10.0 ** generator.integers(-9, 4, 10**5)).astype(dtype)
    delta = (generator.standard_normal(10**5) * 10.0 ** generator.integers(-9, 4, 10**5)).astype(np.float32)
    output, exact = np.empty_like(base), base.astype(np.float64) + delta
    add_floats(base, delta, output, 7)
    below, above = (np.nextafter(output, dtype(limit)).astype(np.float64) for limit in (-np.inf, np.inf))
    assert ((below < exact) & (exact < above)).all()


@pytest.mark.parametrize("zero", [0.0, -0.0])
@pytest.mark.parametrize("dtype", [*SIXTEEN_BIT_DTYPES, np.float32, np.float64])
def test_value_without_a_change_keeps_its_bits(dtype, zero):
    values = np.arange(2**16, dtype=np.uint16).view(dtype if dtype in SIXTEEN_BIT_DTYPES else np.float16)
    with np.errstate(invalid="ignore"):
        base = values[np.isfinite(values)].astype(dtype)
    output = np.empty_like(base)
    for round_number in range(20):
        add_floats(base, np.full(len(base), zero, np.promote_types(dtype, np.float32)), output, round_number)
        assert output.tobytes() == base.tobytes()


def test_only_a_rounding_residue_below_zero_is_cleared():
    for base, values, expected in (
        ([1.0, 1.0, 1.0], [-1e-16, -3e-3, 1e-16], [0, 0, 1e-16]),
        ([1.0, 1.0], [-1e-16, -5e-3], [-1e-16, -5e-3]),
        ([1.0, -1.0], [-1e-16, 1], [-1e-16, 1]),
    ):
        clear_negative_residues(np.array(base), output := np.array(values))
        assert output.tolist() == expected
