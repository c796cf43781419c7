"""Unbiased rounding to integer multiples of a step, and the steps of the compact precision.

A step ratio is a step divided by the RMS of the values that it rounds. The expected squared error of a value is
at most a quarter of the squared step, and usually a sixth. Values with a larger one get a finer step.
See journal/chunk-format.md.
"""

import functools
import math
from typing import NamedTuple

import numpy as np

from hubfleet.model import arithmetic
from hubfleet.model.header import Array

UPDATE_STEP_RATIO = 0.25
RELAY_STEP_RATIO = 0.125
"""For a sum inside a site, which a deep tree rounds several times."""
SITE_STEP_RATIO = 1.0
"""The same for every site, since any batch can dominate its round. See journal/compact-error-above-half.md."""
CHANGE_STEP_RATIO = 0.5
MAX_VARIANCE_RATIO = 0.174
"""The mean squared error of a rounding over the square of compute_step. Up to this, the error of a round with the
step ratios above is below half of its change."""
VARIANCE_SAMPLE_COUNT = 4096
"""For smooth values, MAX_VARIANCE_RATIO is then 6 standard errors above the sample's 1/6."""
MAX_NORM_GROWTH = 1.25
"""Of a delta, through all roundings of a round. It is usually 1.1, and its expectation is at most 1.17."""
MIN_AVERAGED_VALUE_COUNT = 1024
"""Fewer values get a finer step, so that the error of a single one cannot exceed MAX_NORM_GROWTH."""
MIN_STEP, MAX_STEP = 2.0**-50, 2.0**50
"""Between these, the square of a step is a normal float32."""
MAX_CODE = 2**14
_STEP_MASK = np.uint32(0xFFFF0000)
_DITHER_PERIOD = 2**16
_MAX_RESIDUAL_STEPS = 1 + 2.0**-7
"""Above 1, since a float32 code of up to MAX_CODE is itself rounded."""


class RoundingError(ArithmeticError):
    """This machine has computed a rounding that is more than a step from its input."""


class Rounding(NamedTuple):
    step_ratio: float
    seed: bytes
    """Must differ between the roundings that a sum combines, or their errors are correlated."""


def compute_step(values: Array, step_ratio: float) -> float:
    is_float64 = values.dtype == np.float64
    norm = (arithmetic.measure_float64_norm if is_float64 else arithmetic.measure_float32_norm)(values)
    return norm * max(step_ratio / math.sqrt(max(len(values), MIN_AVERAGED_VALUE_COUNT)), 2 / MAX_CODE)


def _estimate_variance_ratio(values: Array, step: float) -> float:
    """Return the expected squared error of a value, over the squared step. It does not depend on the dither."""
    # An odd stride visits every column of a matrix whose width is a power of 2.
    fractions = values[:: len(values) // VARIANCE_SAMPLE_COUNT | 1] * (1 / _truncate_step(step))
    fractions -= np.floor(fractions)
    return float(fractions.dot(1 - fractions)) / len(fractions)


def choose_step(values: Array, step_ratio: float) -> float | None:
    """Return a step, or None if values are too small or too large to round.

    It has 8 significant bits, so its product with a code is exact in float32 on every processor.
    """
    if not MIN_STEP <= (step := compute_step(values, step_ratio)) <= MAX_STEP:
        return None
    if _estimate_variance_ratio(values, step) > MAX_VARIANCE_RATIO:
        step = max(MIN_STEP, step * math.sqrt(4 * MAX_VARIANCE_RATIO))  # No values exceed the limit with it.
    return _truncate_step(step)


def _truncate_step(step: float) -> float:
    return float((np.float32(step).view(np.uint32) & _STEP_MASK).view(np.float32))


def scale_codes(codes: Array, step: float, output: Array) -> None:
    output[:] = codes
    output *= step


@functools.cache
def _generate_dither_table() -> Array:
    """Return a permutation of all int16 values, and then its first block again."""
    permutation = np.random.default_rng(0).permutation(_DITHER_PERIOD).astype(np.int16)
    return np.resize(permutation, _DITHER_PERIOD + arithmetic.BLOCK_LENGTH)


def round_values(values: Array, step: float, rng: np.random.Generator, codes: Array) -> float:
    """Fill the int16 codes, and return the sum of the squared errors. A zero stays zero. Raises RoundingError.

    The upper 16 bits of a value's dither are the sum of two random windows of a table, and the lower bits are drawn
    once per block. So each dither is uniform, and independent of those of any other rounding.
    """
    squared_error, table = 0.0, _generate_dither_table()
    for block in arithmetic.iterate_blocks(len(values)):
        inputs, (first, second, lower_bits) = values[block], rng.random(3).tolist()
        windows = [table[int(item * _DITHER_PERIOD) :][: len(inputs)] for item in (first, second)]
        dither = (windows[0] + windows[1]).astype(values.dtype)
        dither += lower_bits
        dither *= 1 / _DITHER_PERIOD
        scratch = inputs * (1 / step)
        scratch += dither
        codes[block] = np.rint(scratch, out=scratch)
        scale_codes(codes[block], step, scratch)
        scratch -= inputs
        residuals = np.abs(scratch, out=scratch)
        if not (residual := float(residuals[residuals.argmax()])) <= _MAX_RESIDUAL_STEPS * step:
            raise RoundingError(f"a rounding to the step {step:g} has the residual {residual:g}")
        # The expectation can be far from this sum if few values have an error, as in a sparse or a rounded input.
        squared_error += float(residuals.dot(residuals))
    return squared_error
