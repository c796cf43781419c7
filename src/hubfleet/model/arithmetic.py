"""Kernels on flat arrays.

They work in blocks that fit the L2 cache and use only IEEE 754 basic operations in a fixed order (no BLAS
or fused multiply-add for a value), so the same input gives the same bits on every peer.
"""

import math
from collections.abc import Iterator

import numpy as np

from hubfleet.model.header import Array, DType, is_bfloat16, is_float_dtype
from hubfleet.runtime.buffers import Buffer

BLOCK_LENGTH = 2**15
FLOAT64_MAX = float(np.finfo(np.float64).max)
FLOAT32_MAX = float(np.finfo(np.float32).max)
BFLOAT16_MAX = (2 - 2.0**-7) * 2.0**127
TIE_TOLERANCE = 1e-10
MEAN_TOLERANCE = 2.0**-49
"""Coefficients whose sum is this close to 1 are those of a mean, each rounded a few times."""
MAX_RESIDUE_RATIO = 2.0**-8
"""The largest relative rounding error of a delta, that of bfloat16."""
_MIN_FLOAT32_SQUARES = 1e-30  # A smaller sum of squares may have lost terms to underflow.
_FLOAT64_EXPONENT_MASK = np.uint64(0x7FF << 52)
_DITHER_ROUND_STEP = 2654435769  # 2^32 / the golden ratio.
_DITHER_INDEX_STEP = 1779033703  # 2^32 * (sqrt(2) - 1).


def iterate_blocks(length: int) -> Iterator[slice]:
    for start in range(0, length, BLOCK_LENGTH):
        yield slice(start, min(start + BLOCK_LENGTH, length))


def allocate_buffer(size: int) -> memoryview:
    """Return size writable bytes. Unlike a bytearray they are not zeroed, and may use huge pages."""
    return np.empty(size, np.uint8).data


def copy_buffer(data: Buffer) -> memoryview:
    """Return a writable copy. Unlike an assignment to a memoryview, it releases the GIL."""
    return np.frombuffer(data, np.uint8).copy().data


def is_finite(values: Array) -> bool:
    with np.errstate(invalid="ignore"):
        return all(np.isfinite(values[block]).all() for block in iterate_blocks(len(values)))


def measure_float32_norm(values: Array) -> float:
    """Return the L2 norm to about 6 digits, which is finite exactly if every value is.

    It uses BLAS, since a norm is computed by one peer, and never compared bit by bit.
    """
    total = 0.0
    with np.errstate(all="ignore"):
        for block in iterate_blocks(len(values)):
            part = values[block]
            squares = float(part.dot(part))
            if not _MIN_FLOAT32_SQUARES < squares < math.inf and part.any():
                squares = float(np.square(part, dtype=np.float64).sum())
            total += squares
    return math.sqrt(total)


def measure_float64_norm(values: Array) -> float:
    """Return the L2 norm, saturated at the largest float64, or NaN unless every value is finite."""
    norm = 0.0
    for block in iterate_blocks(len(values)):
        peak = float(np.abs(values[block]).max())
        if not math.isfinite(peak):
            return math.nan
        if peak > 0:
            norm = math.hypot(norm, peak * math.sqrt(np.square(values[block] / peak).sum()))
    return min(norm, FLOAT64_MAX)


def accumulate_float32(total: Array, coefficient: float, values: Array) -> None:
    """Add coefficient * values to the start of the float64 array total."""
    for block in iterate_blocks(len(values)):
        products = values[block].astype(np.float64)
        products *= coefficient
        total[block] += products


class Float64Sum:
    """A weighted sum of float64 arrays. A mean stays within the range of its terms, so that of equal ones is exact."""

    def __init__(self, length: int) -> None:
        self._total = np.zeros(length)
        self._minimum, self._maximum = np.full(length, np.inf), np.full(length, -np.inf)
        self._coefficients: list[float] = []

    def add_term(self, coefficient: float, values: Array) -> None:
        with np.errstate(over="ignore"):
            self._total += values * coefficient
        self._total.clip(-FLOAT64_MAX, FLOAT64_MAX, out=self._total)  # Opposite infinities would give NaN.
        np.minimum(self._minimum, values, out=self._minimum)
        np.maximum(self._maximum, values, out=self._maximum)
        self._coefficients.append(coefficient)

    def compute_total(self) -> Array:
        is_mean = abs(math.fsum(self._coefficients) - 1) <= MEAN_TOLERANCE
        return self._total.clip(self._minimum, self._maximum) if is_mean else self._total


def round_to_float32(total: Array, output: Array) -> None:
    """Store the float64 array total in output, saturating."""
    try:
        with np.errstate(over="raise"):
            output[:] = total
    except FloatingPointError:
        output[:] = total.clip(-FLOAT32_MAX, FLOAT32_MAX)


def subtract_floats(values: Array, base: Array, output: Array) -> None:
    """Store values - base in output, in the wider of the dtypes of values and output. The caller sets np.errstate."""
    dtype = np.float64 if max(values.itemsize, output.itemsize) > 4 else np.float32
    np.subtract(values, base, out=output, dtype=dtype)


def add_values(base: Array, delta: Array, output: Array, round_number: int, first_index: int) -> None:
    """Call add_floats or add_integers for one non-empty block. output shares no memory with base."""
    if is_float_dtype(base.dtype):
        add_floats(base, delta, output, round_number, first_index)
    else:
        add_integers(base, delta, output)


def add_floats(base: Array, delta: Array, output: Array, round_number: int, first_index: int = 0) -> None:
    """Store base + delta in output, saturating. Raises ValueError for a NaN.

    A 16-bit base is the part of one tensor from first_index, and round_number selects its dither.
    """
    limit = BFLOAT16_MAX if is_bfloat16(base.dtype) else float(np.finfo(base.dtype).max)
    total = output if base.dtype == delta.dtype else np.empty(len(base), np.float64)
    with np.errstate(over="ignore", invalid="ignore"):
        # Unlike base + delta, base - (0 - delta) keeps a base of -0.0 where delta is 0.
        np.subtract(0, delta, out=total)
        np.subtract(base, total, out=total, dtype=total.dtype)
        if not float(total.dot(total)) < limit * limit:  # One pass shows that no value needs the slow path.
            if np.isnan(total).any():
                raise ValueError("the model or the delta contains a NaN")
            total.clip(-limit, limit, out=total)
        if total is not output:
            dither = compute_dither(slice(first_index, first_index + len(base)), round_number)
            output[:] = _round_with_dither(total, base.dtype, dither)


def compute_dither(indices: slice, round_number: int) -> Array:
    """Return a value in [0, 1) for each index of a tensor, which over the rounds is a golden-ratio sequence.

    It depends on no name or offset, so tied tensors get the same. See journal/sixteen-bit-rounding.md.
    """
    phases = np.arange(indices.start, indices.stop).astype(np.uint32)
    phases *= np.uint32(_DITHER_INDEX_STEP)
    phases += np.uint32(round_number * _DITHER_ROUND_STEP % 2**32)
    return phases * 2.0**-32


def _round_with_dither(values: Array, dtype: DType, dither: Array) -> Array:
    """Return one of the two nearest values of the 16-bit dtype, so that the mean over dither is values."""
    mantissa_bits, min_exponent = (7, -126) if is_bfloat16(dtype) else (10, -14)
    powers_of_two = (values.view(np.uint64) & _FLOAT64_EXPONENT_MASK).view(np.float64)
    spacings = np.maximum(powers_of_two, 2.0**min_exponent) * 2.0**-mantissa_bits
    rounded: Array = np.copysign(np.floor(values / spacings + dither) * spacings, values)
    return rounded


def clear_negative_residues(base: Array, output: Array) -> None:
    """Set the negative values of output to 0, if base has none and the rounding of deltas explains them all."""
    is_negative = output < 0
    if is_negative.any() and not (base < 0).any():
        limits = -MAX_RESIDUE_RATIO * base[is_negative].astype(np.float64)
        if (output[is_negative].astype(np.float64) >= limits).all():
            output[is_negative] = 0


def get_integer_range(dtype: DType) -> tuple[int, int]:
    if dtype.kind == "b":
        return 0, 1
    limits = np.iinfo(dtype)
    return int(limits.min), int(limits.max)


def _get_bias(dtype: DType) -> np.uint64:
    """Adding the bias modulo 2^64 maps the range of dtype, in order, to uint64 values from 0."""
    return np.uint64(-get_integer_range(dtype)[0])


def subtract_integers(values: Array, base: Array, output: Array) -> None:
    """Store values - base in float64: the exact difference, rounded once. values fit the dtype of base."""
    bias = _get_bias(base.dtype)
    for block in iterate_blocks(len(base)):
        new, old = values[block].astype(np.uint64) + bias, base[block].astype(np.uint64) + bias
        magnitude = (np.maximum(new, old) - np.minimum(new, old)).astype(np.float64)
        output[block] = np.where(new < old, -magnitude, magnitude)


def _round_half_to_even(magnitudes: Array) -> Array:
    """Weights such as 1/6 are inexact, so the mean of a tie differs slightly from the midpoint."""
    fractions, integers = np.modf(magnitudes)
    rounded: Array = np.rint(np.where(np.abs(fractions - 0.5) < TIE_TOLERANCE, integers + 0.5, magnitudes))
    return rounded


def add_integers(base: Array, delta: Array, output: Array) -> None:
    """Store base + round(delta) in output, exactly and saturating. Raises ValueError for a NaN."""
    minimum, maximum = get_integer_range(base.dtype)
    bias, span = _get_bias(base.dtype), np.uint64(maximum - minimum)
    if np.isnan(delta).any():
        raise ValueError("the delta contains a NaN")
    rounded = _round_half_to_even(np.abs(delta))
    overflows = rounded >= 2.0**64
    magnitude = np.where(overflows, span, np.where(overflows, 0, rounded).astype(np.uint64))
    old = base.astype(np.uint64) + bias
    raised, lowered = old + np.minimum(magnitude, span - old), old - np.minimum(magnitude, old)
    output[:] = np.where(delta > 0, raised, lowered) - bias
