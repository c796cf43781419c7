"""Unbiased rounding to integer multiples of a step, and the steps of the compact precision.

A step ratio is a step divided by the RMS of the values that it rounds. The expected squared error of a value is
at most a quarter of the squared step, and usually a sixth. See journal/chunk-format.md.
"""

import functools
import math
from typing import NamedTuple

import numpy as np

from hubfleet.model import arithmetic
from hubfleet.model.header import Array

UPDATE_STEP_RATIO = 0.25
SITE_STEP_RATIO = 1.0
"""For a site of the mean size."""
MAX_SITE_STEP_RATIO = 2.0
"""A batch can be alone in its round, and its error is then that of the round."""
CHANGE_STEP_RATIO = 0.5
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


def compute_site_step_ratio(size_ratio: float, sample_ratio: float) -> float:
    """Return a step ratio with which each site adds the same error to the round, so that small sites send few bits.

    The arguments are those of the mean site over those of this one: the number of peers, and the sum of the squared
    sample counts. The second comes from earlier rounds, so it only keeps a heavy batch from a coarse step.
    """
    ratio = SITE_STEP_RATIO * math.sqrt(min(size_ratio, max(1.0, sample_ratio)))
    return min(max(ratio, UPDATE_STEP_RATIO), MAX_SITE_STEP_RATIO)


def choose_step(values: Array, step_ratio: float) -> float | None:
    """Return a step, or None if values are too small or too large to round.

    It has 8 significant bits, so its product with a code is exact in float32 on every processor.
    """
    is_float64 = values.dtype == np.float64
    norm = (arithmetic.measure_float64_norm if is_float64 else arithmetic.measure_float32_norm)(values)
    step = norm * max(step_ratio / math.sqrt(len(values)), 2 / MAX_CODE)
    if not MIN_STEP <= step <= MAX_STEP:
        return None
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
    """Fill the int16 codes, and return the expected sum of the squared errors. A zero stays zero. Raises RoundingError.

    The upper 16 bits of a value's dither are the sum of two random windows of a table, and the lower bits are drawn
    once per block. So each dither is uniform, and independent of those of any other rounding.
    """
    variance, table = 0.0, _generate_dither_table()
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
        # A value at the distances a and step - a from its two neighbours has the variance a * (step - a).
        variance += float(residuals.dot(np.subtract(step, residuals, out=dither)))
    return max(variance, 0.0)
