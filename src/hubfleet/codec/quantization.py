"""Unbiased rounding to integer multiples of a step, and the steps of the compact precision.

A step ratio is a step divided by the RMS of the values that it rounds. The expected squared error of a value is
at most a quarter of the squared step, and usually a sixth. Values with a larger one get a finer step.
A subtractive rounding has that sixth for any values, with fewer bits. See journal/chunk-format.md and codec/dither.py.
"""

import math
import struct
from typing import NamedTuple

import numpy as np

from hubfleet.codec import dither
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
MIN_ERROR_VALUE_COUNT = 64
"""A piece states at least the squared error of this many values with its largest error. The squared errors of several
roundings add up only on average, which fails if few values have one. A smooth piece has more than that anyway."""
MIN_STEP, MAX_STEP = 2.0**-50, 2.0**50
"""Between these, the square of a step is a normal float32."""
MAX_CODE = 2**14
_LOCAL_STEP_RATIOS = (UPDATE_STEP_RATIO, RELAY_STEP_RATIO)
"""Never subtractive. Inside a site, codes that fit 8 bits save a relay more than fewer bytes would."""
MIN_SUBTRACTIVE_VARIANCE_RATIO = 0.15
"""Values with a smaller error are sparse or mostly tiny, and a subtractive rounding would add to it."""
_SUBTRACTIVE_STEP_FACTOR = math.sqrt(2 / (dither.LEVEL_COUNT**2 + 1))
"""The variance of a subtractive rounding is (LEVEL_COUNT^2 + 1) / 12 squared steps. With this factor it stays 1/6."""
_FLOAT32 = struct.Struct("<f")
_MAX_RESIDUAL_STEPS = 1 + 2.0**-7
"""Above 1, since a float32 code of up to MAX_CODE is itself rounded."""


class RoundingError(ArithmeticError):
    """This machine has computed a rounding that is more than a step from its input."""


class Rounding(NamedTuple):
    step_ratio: float
    seed: bytes
    """Must differ between the roundings that a sum combines, or their errors are correlated."""


class Step(NamedTuple):
    size: float
    """It has 8 significant bits, so its product with a code is exact in float32 on every processor."""
    is_subtractive: bool = False


class RoundedValues(NamedTuple):
    codes: Array
    """The rounded values, in steps."""
    squared_error: float
    side_data: bytes
    max_error: float


def _compute_norm_ratio(values: Array, step_ratio: float) -> float:
    """Return the step over the norm of values, before the lower limit that MAX_CODE sets."""
    return step_ratio / math.sqrt(max(len(values), MIN_AVERAGED_VALUE_COUNT))


def compute_step(values: Array, step_ratio: float) -> float:
    is_float64 = values.dtype == np.float64
    norm = (arithmetic.measure_float64_norm if is_float64 else arithmetic.measure_float32_norm)(values)
    return norm * max(_compute_norm_ratio(values, step_ratio), 2 / MAX_CODE)


def _estimate_variance_ratio(values: Array, step: float) -> float:
    """Return the expected squared error of a value, over the squared step. It does not depend on the dither."""
    # An odd stride visits every column of a matrix whose width is a power of 2.
    fractions = values[:: len(values) // VARIANCE_SAMPLE_COUNT | 1] * (1 / _truncate_step(step))
    fractions -= np.floor(fractions)
    return float(fractions.dot(1 - fractions)) / len(fractions)


def choose_step(values: Array, step_ratio: float) -> Step | None:
    """Return None if values are too small or too large to round."""
    if not MIN_STEP <= (step := compute_step(values, step_ratio)) <= MAX_STEP:
        return None
    variance_ratio, subtractive_step = _estimate_variance_ratio(values, step), step * _SUBTRACTIVE_STEP_FACTOR
    if (
        step_ratio not in _LOCAL_STEP_RATIOS
        and variance_ratio >= MIN_SUBTRACTIVE_VARIANCE_RATIO
        and subtractive_step >= MIN_STEP
        and _compute_norm_ratio(values, step_ratio) * _SUBTRACTIVE_STEP_FACTOR >= 1 / MAX_CODE
    ):
        return Step(_truncate_step(subtractive_step), is_subtractive=True)
    if variance_ratio > MAX_VARIANCE_RATIO:
        step = max(MIN_STEP, step * math.sqrt(4 * MAX_VARIANCE_RATIO))  # No values exceed the limit with it.
    return Step(_truncate_step(step))


def _truncate_step(step: float) -> float:
    truncated: float = _FLOAT32.unpack(bytes(2) + _FLOAT32.pack(step)[2:])[0]
    return truncated


def scale_codes(codes: Array, step: float, output: Array) -> None:
    output[:] = codes
    output *= step


def round_values(values: Array, step: Step, seed: bytes, stored_codes: Array) -> RoundedValues:
    """Fill the int16 stored_codes. A zero stays zero. Raises RoundingError.

    The upper 16 bits of a value's dither come from a random window of a table, and the lower bits are drawn once per
    block. So each dither is uniform, and independent of those of any other rounding.
    """
    table, count = dither.generate_table(), len(values)
    starts, lower_bits = dither.draw_windows(count, seed)
    buffer = np.empty(min(count, dither.WINDOW_LENGTH), values.dtype)
    level_count = dither.LEVEL_COUNT if step.is_subtractive else 1
    windows = list(dither.iterate_windows(count, starts))
    for (block, window), fraction in zip(windows, lower_bits, strict=True):
        scratch, block_codes = buffer[: block.stop - block.start], stored_codes[block]
        np.multiply(values[block], 1 / (level_count * step.size), out=scratch)
        scratch += table.fractions[window]
        scratch += fraction
        block_codes[:] = np.rint(scratch, out=scratch)
        if step.is_subtractive:
            block_codes *= table.signs[window]
    side_data = dither.encode_side_data(starts, values == 0) if step.is_subtractive else b""
    codes = dither.subtract_dither(stored_codes, side_data) if side_data else stored_codes
    squared_error = max_error = 0.0
    max_residual = (level_count + 1) / 2 * _MAX_RESIDUAL_STEPS * step.size
    for block, _ in reversed(windows):  # The last blocks are still in the cache.
        scale_codes(codes[block], step.size, scratch := buffer[: block.stop - block.start])
        scratch -= values[block]
        residuals = np.abs(scratch, out=scratch)
        if not (residual := float(residuals[residuals.argmax()])) <= max_residual:
            raise RoundingError(f"a rounding to the step {step.size:g} has the residual {residual:g}")
        # The expectation can be far from this sum if few values have an error, as in a sparse or a rounded input.
        squared_error += float(residuals.dot(residuals))
        max_error = max(max_error, residual)
    return RoundedValues(codes, squared_error, side_data, max_error)
