"""The dither table, which is part of the chunk format, and the subtraction of a dither from codes.

Each block of WINDOW_LENGTH values takes its dither from one window of the table. A subtractive piece has codes of
LEVEL_COUNT steps each. It stores the start of each window, and the decoder subtracts the dither, rounded to a whole
step. That halves the variance of the error, so a code can be 1.4 times as coarse. See journal/subtractive-dither.md.

The side data of such a piece is one little-endian uint16 per window, and then one bit per value, set for an exact zero.
"""

import functools
import struct
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from blake3 import blake3

from hubfleet.model.header import Array
from hubfleet.runtime.buffers import Buffer

PERIOD = 2**16
WINDOW_LENGTH = 2**15
LEVEL_COUNT = 7
_MAX_INT8_CODE = (127 - LEVEL_COUNT // 2) // LEVEL_COUNT


class DitherTable(NamedTuple):
    """Each array has PERIOD values, and then its first window again."""

    fractions: Array
    """A permutation of the multiples of 1 / PERIOD in [-0.5, 0.5), as float32."""
    levels: Array
    """The fractions in units of 1 / LEVEL_COUNT, rounded so that their mean is exactly 0, as int8."""
    signs: Array
    """Of the levels, with 1 for 0. Codes are stored times their sign, which skews all alike and saves bits."""


@functools.cache
def generate_table() -> DitherTable:
    """Stored chunks depend on every value, so it uses no generator of NumPy."""
    keys = np.frombuffer(blake3(b"hubfleet dither").digest(8 * PERIOD), "<u8")
    permutation = np.resize(keys.argsort(kind="stable"), PERIOD + WINDOW_LENGTH)
    levels = LEVEL_COUNT * (2 * permutation + 1) // (2 * PERIOD) - LEVEL_COUNT // 2
    return DitherTable(
        (permutation / PERIOD - 0.5).astype(np.float32),
        levels.astype(np.int8),
        np.where(levels < 0, -1, 1).astype(np.int8),
    )


@functools.cache
def _generate_terms(dtype: type[np.integer]) -> tuple[Array, Array]:
    """Return the factor of a stored code, and the level. Operands of one dtype need no buffered cast."""
    table = generate_table()
    return (LEVEL_COUNT * table.signs).astype(dtype), table.levels.astype(dtype, copy=False)


def _count_windows(value_count: int) -> int:
    return -(-value_count // WINDOW_LENGTH)


def draw_windows(value_count: int, seed: bytes) -> tuple[Sequence[int], list[float]]:
    """Return the start of each window, and a uniform number in [0, 1 / PERIOD) to add to its fractions."""
    count = _count_windows(value_count)
    integers = struct.unpack(f"<{count}H{count}I", blake3(seed).digest(6 * count))
    return integers[:count], [item / (PERIOD * 2**32) for item in integers[count:]]


def iterate_windows(value_count: int, starts: Sequence[int]) -> Iterator[tuple[slice, slice]]:
    """Yield the indices of each block, and those of its window in the table."""
    for index, start in zip(range(0, value_count, WINDOW_LENGTH), starts, strict=True):
        length = min(WINDOW_LENGTH, value_count - index)
        yield slice(index, index + length), slice(start, start + length)


def measure_side_data(value_count: int) -> int:
    return 2 * _count_windows(value_count) + -(-value_count // 8)


def encode_side_data(starts: Sequence[int], is_zero: Array) -> bytes:
    return struct.pack(f"<{len(starts)}H", *starts) + np.packbits(is_zero).tobytes()


def subtract_dither(stored_codes: Array, side_data: Buffer) -> Array:
    """Return the values of a subtractive piece in steps, as int8 if they surely fit and otherwise as int16."""
    starts = struct.unpack_from(f"<{_count_windows(count := len(stored_codes))}H", side_data)
    fits_int8 = stored_codes.min() >= -_MAX_INT8_CODE and stored_codes.max() <= _MAX_INT8_CODE
    dtype = np.int8 if fits_int8 else np.int16
    codes: Array = stored_codes.astype(dtype)
    factors, levels = _generate_terms(dtype)
    for block, window in iterate_windows(count, starts):
        part = codes[block]
        part *= factors[window]
        part -= levels[window]
    zero_bits = np.frombuffer(side_data, np.uint8, offset=2 * len(starts))
    if np.count_nonzero(zero_bits):
        codes *= np.unpackbits(~zero_bits, count=count).view(np.int8)
    return codes
