"""A lossy 8-bit encoding of a range of a vector.

The encoding is: the float64 values unchanged; one float32 scale per GROUP_LENGTH float32 values, which is
the group's largest magnitude; one int8 per float32 value. The error of a value is at most scale / 254.
"""

import numpy as np

from hubfleet.model.arithmetic import allocate_buffer, iterate_blocks
from hubfleet.model.header import Array
from hubfleet.model.layout import Layout
from hubfleet.runtime.buffers import Buffer

GROUP_LENGTH = 128
"""Divides arithmetic.BLOCK_LENGTH, so that no group spans two blocks."""
_MAX_CODE = 127


def compute_quantized_size(layout: Layout, offset: int, size: int) -> int:
    """Return the size in bytes of the encoding of size bytes from offset. Raises ValueError."""
    wide_count, narrow_count = layout.count_range_values(offset, size)
    return 8 * wide_count + 4 * _count_groups(narrow_count) + narrow_count


def quantize(layout: Layout, offset: int, data: Buffer) -> Buffer:
    """Encode data, the range of a finite vector from offset. Raises ValueError for a wrong range."""
    wide, narrow = layout.split_range(offset, data)
    result = allocate_buffer(compute_quantized_size(layout, offset, len(data)))
    encoded_wide, scales, codes = _split_encoding(result, len(wide), len(narrow))
    encoded_wide[:] = wide
    for block in iterate_blocks(len(narrow)):
        values = narrow[block]
        peaks = np.maximum.reduceat(np.abs(values), np.arange(0, len(values), GROUP_LENGTH))
        scales[_get_group_range(block)] = peaks
        ratios = values / np.where(peaks > 0, peaks, 1).repeat(GROUP_LENGTH)[: len(values)]
        ratios *= _MAX_CODE
        codes[block] = np.rint(ratios, out=ratios)
    return result


def dequantize(layout: Layout, offset: int, size: int, data: Buffer) -> Buffer:
    """Decode data to the size bytes of a vector from offset. Raises ValueError for an invalid encoding."""
    expected_size = compute_quantized_size(layout, offset, size)
    if len(data) != expected_size:
        raise ValueError(f"the quantized range has {len(data)} bytes, expected {expected_size}")
    result = allocate_buffer(size)
    wide, narrow = layout.split_range(offset, result)
    encoded_wide, scales, codes = _split_encoding(data, len(wide), len(narrow))
    if not (np.isfinite(encoded_wide).all() and np.isfinite(scales).all()):
        raise ValueError("the quantized range contains a NaN or an infinity")
    if codes.min(initial=0) < -_MAX_CODE:
        raise ValueError(f"the quantized range contains a code below {-_MAX_CODE}")
    wide[:] = encoded_wide
    for block in iterate_blocks(len(narrow)):
        values = narrow[block]
        values[:] = codes[block]
        values /= _MAX_CODE
        values *= scales[_get_group_range(block)].repeat(GROUP_LENGTH)[: len(values)]
    return result


def _count_groups(value_count: int) -> int:
    return -(-value_count // GROUP_LENGTH)


def _get_group_range(block: slice) -> slice:
    return slice(block.start // GROUP_LENGTH, _count_groups(block.stop))


def _split_encoding(data: Buffer, wide_count: int, narrow_count: int) -> tuple[Array, Array, Array]:
    wide = np.frombuffer(data, "<f8", wide_count)
    scales = np.frombuffer(data, "<f4", _count_groups(narrow_count), wide.nbytes)
    return wide, scales, np.frombuffer(data, np.int8, narrow_count, wide.nbytes + scales.nbytes)
