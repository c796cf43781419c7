"""A lossy 8-bit encoding of a range of a vector.

Each tensor of the float32 section is divided into groups of GROUP_LENGTH values, counted from its own start. The
scale of a group is its largest magnitude, also where the range has only a part of it. A decoded value thus depends on
its tensor alone, so tied tensors stay equal. Its error is at most scale / 254, and encoding it again changes nothing.

The encoding is: the float64 values unchanged; one float32 scale per group; the float32 values of the statistics,
which stay exact; one int8 per float32 value.
"""

import functools
from collections.abc import Iterator

import numpy as np

from hubfleet.model.arithmetic import BLOCK_LENGTH, allocate_buffer
from hubfleet.model.header import Array, DType
from hubfleet.model.layout import Layout
from hubfleet.runtime.buffers import Buffer

GROUP_LENGTH = 128
MARGIN_BYTES = 4 * GROUP_LENGTH
"""How far a group can extend beyond a range."""
_MAX_CODE = 127


def quantize(layout: Layout, offset: int, size: int, data_offset: int, data: Buffer) -> Buffer:
    """Encode the size bytes of a finite vector from offset. Raises ValueError for a wrong range.

    data is the vector from data_offset. It covers the range and MARGIN_BYTES on both sides, where they exist.
    """
    encoding = _Encoding(layout, offset, size)
    float64_section, float32_section = layout.split_range(
        offset, memoryview(data)[offset - data_offset :][:size]
    )
    result = allocate_buffer(encoding.size)
    encoded_float64, scales, statistics, codes = encoding.split_parts(result)
    encoded_float64[:] = float64_section
    if len(float32_section):
        bounds = encoding.group_bounds
        values = np.frombuffer(
            data, "<f4", bounds[-1] - bounds[0], layout.float64_size + 4 * bounds[0] - data_offset
        )
        scales[:] = np.maximum.reduceat(np.abs(values), bounds[:-1] - bounds[0])
        statistics[:] = float32_section[encoding.statistic_indices]
        for block, block_scales in encoding.iterate_scales(np.where(scales > 0, scales, 1)):
            codes[block] = np.rint(float32_section[block] / block_scales * _MAX_CODE)
    return result


def dequantize(layout: Layout, offset: int, size: int, data: Buffer) -> Buffer:
    """Decode data to the size bytes of a vector from offset. Raises ValueError for an invalid encoding."""
    encoding = _Encoding(layout, offset, size)
    if len(data) != encoding.size:
        raise ValueError(f"the quantized range has {len(data)} bytes, expected {encoding.size}")
    encoded_float64, scales, statistics, codes = encoding.split_parts(data)
    if not all(np.isfinite(values).all() for values in (encoded_float64, scales, statistics)):
        raise ValueError("the quantized range contains a NaN or an infinity")
    if codes.min(initial=0) < -_MAX_CODE:
        raise ValueError(f"the quantized range contains a code below {-_MAX_CODE}")
    result = allocate_buffer(size)
    float64_section, float32_section = layout.split_range(offset, result)
    float64_section[:], float32_section[:] = encoded_float64, codes
    float32_section /= _MAX_CODE
    for block, block_scales in encoding.iterate_scales(scales):
        float32_section[block] *= block_scales
    float32_section[encoding.statistic_indices] = statistics
    return result


class _Encoding:
    """The structure of the encoding of one range. Indices count the values of the float32 section."""

    def __init__(self, layout: Layout, offset: int, size: int) -> None:
        float64_count, float32_count = layout.count_range_values(offset, size)
        bounds, start = _list_group_bounds(layout), max(0, offset - layout.float64_size) // 4
        first = int(np.searchsorted(bounds, start, "right")) - 1
        last = int(np.searchsorted(bounds, start + float32_count)) if float32_count else first
        self.group_bounds = bounds[first : last + 1]
        """Of the whole groups that overlap the range."""
        self.group_lengths = np.diff(self.group_bounds.clip(start, start + float32_count))
        """The number of each group's values that are in the range."""
        self.statistic_indices = layout.list_statistic_indices(offset, size)[1]
        self._parts: list[tuple[DType, int]] = [
            (np.dtype("<f8"), float64_count),
            (np.dtype("<f4"), len(self.group_lengths)),
            (np.dtype("<f4"), len(self.statistic_indices)),
            (np.dtype("i1"), float32_count),
        ]
        self.size = sum(dtype.itemsize * length for dtype, length in self._parts)

    def iterate_scales(self, scales: Array) -> Iterator[tuple[slice, Array]]:
        """Yield blocks of the range's float32 values that fit the L2 cache, with the scale of each value."""
        start, step = 0, BLOCK_LENGTH // GROUP_LENGTH
        for first in range(0, len(scales), step):
            block_scales = scales[first : first + step].repeat(self.group_lengths[first : first + step])
            yield slice(start, start + len(block_scales)), block_scales
            start += len(block_scales)

    def split_parts(self, data: Buffer) -> list[Array]:
        arrays: list[Array] = []
        for dtype, length in self._parts:
            arrays.append(np.frombuffer(data, dtype, length, sum(array.nbytes for array in arrays)))
        return arrays


@functools.lru_cache(maxsize=1)
def _list_group_bounds(layout: Layout) -> Array:
    """Return the index in the float32 section of each group's start, and of the section's end."""
    extents = [extent for extent in layout.tensor_ranges.values() if extent.start >= layout.float64_size]
    starts = [np.arange(extent.start, extent.stop, 4 * GROUP_LENGTH) for extent in extents]
    bounds: Array = (np.concatenate([*starts, [layout.vector_size]]) - layout.float64_size) // 4
    return bounds
