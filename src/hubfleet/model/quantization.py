"""A lossy 8-bit encoding of a range of a vector.

Each tensor of the float32 section is divided into groups of GROUP_LENGTH values, counted from its own start. The
scale of a group is its largest magnitude, also where the range has only a part of it. A decoded value thus depends on
its tensor alone, so tied tensors stay equal. Its error is at most scale / 254, and encoding it again changes nothing.

The encoding is: the float64 values and the statistics unchanged; one float32 scale per group; one int8 per other value.
"""

import functools
from dataclasses import dataclass

import numpy as np

from hubfleet.model.arithmetic import allocate_buffer
from hubfleet.model.header import Array
from hubfleet.model.layout import Layout
from hubfleet.runtime.buffers import Buffer

GROUP_LENGTH = 128
MARGIN_BYTES = 4 * GROUP_LENGTH
"""How far a group can extend beyond a range."""
_MAX_CODE = 127


@functools.lru_cache(maxsize=1)
def _list_groups(layout: Layout) -> tuple[Array, Array]:
    """Return the bounds of the groups as indices of the float32 section, and which groups are quantized."""
    starts, is_quantized = [], []
    for name, extent in layout.tensor_ranges.items():
        if extent.start >= layout.wide_size:
            starts.append(np.arange(extent.start, extent.stop, 4 * GROUP_LENGTH))
            is_quantized.append(np.full(len(starts[-1]), name not in layout.statistics))
    bounds = (np.concatenate([*starts, [layout.vector_size]]) - layout.wide_size) // 4
    return bounds, np.concatenate([*is_quantized, [False]])


@dataclass(frozen=True)
class _Groups:
    """The groups that overlap a range of a vector."""

    wide_count: int
    bounds: Array
    """Of the whole groups, as indices of the float32 section."""
    lengths: Array
    """The number of each group's values that are in the range."""
    is_quantized: Array

    @classmethod
    def from_range(cls, layout: Layout, offset: int, size: int) -> "_Groups":
        wide_count, narrow_count = layout.count_range_values(offset, size)
        bounds, is_quantized = _list_groups(layout)
        start = max(0, offset - layout.wide_size) // 4
        first = int(np.searchsorted(bounds, start, "right")) - 1
        stop = int(np.searchsorted(bounds, start + narrow_count)) if narrow_count else first
        bounds = bounds[first : stop + 1]
        return cls(
            wide_count, bounds, np.diff(bounds.clip(start, start + narrow_count)), is_quantized[first:stop]
        )

    @property
    def parts(self) -> list[tuple[str, int]]:
        """The dtype and the length of each part of the encoding."""
        return [
            ("<f8", self.wide_count),
            ("<f4", int(self.lengths[~self.is_quantized].sum())),
            ("<f4", int(self.is_quantized.sum())),
            ("i1", int(self.lengths[self.is_quantized].sum())),
        ]

    @property
    def encoded_size(self) -> int:
        return sum(np.dtype(dtype).itemsize * length for dtype, length in self.parts)

    def split_encoding(self, data: Buffer) -> list[Array]:
        arrays: list[Array] = []
        for dtype, length in self.parts:
            arrays.append(np.frombuffer(data, dtype, length, sum(array.nbytes for array in arrays)))
        return arrays

    def get_value_mask(self) -> Array:
        """Return whether each float32 value of the range is quantized."""
        return self.is_quantized.repeat(self.lengths)

    def repeat_scales(self, scales: Array) -> Array:
        return scales.repeat(self.lengths[self.is_quantized])


def quantize(layout: Layout, offset: int, size: int, data_offset: int, data: Buffer) -> Buffer:
    """Encode the size bytes of a finite vector from offset. Raises ValueError for a wrong range.

    data is the vector from data_offset. It covers the range and MARGIN_BYTES on both sides, where they exist.
    """
    groups = _Groups.from_range(layout, offset, size)
    wide, narrow = layout.split_range(offset, memoryview(data)[offset - data_offset :][:size])
    result = allocate_buffer(groups.encoded_size)
    encoded_wide, exact_values, scales, codes = groups.split_encoding(result)
    encoded_wide[:] = wide
    if len(narrow):
        group_offset = layout.wide_size + 4 * int(groups.bounds[0]) - data_offset
        group_values = np.frombuffer(data, "<f4", groups.bounds[-1] - groups.bounds[0], group_offset)
        peaks = np.maximum.reduceat(np.abs(group_values), groups.bounds[:-1] - groups.bounds[0])
        scales[:] = peaks[groups.is_quantized]
        mask = groups.get_value_mask()
        exact_values[:] = narrow[~mask]
        ratios = narrow[mask] / groups.repeat_scales(np.where(scales > 0, scales, 1))
        ratios *= _MAX_CODE
        codes[:] = np.rint(ratios, out=ratios)
    return result


def dequantize(layout: Layout, offset: int, size: int, data: Buffer) -> Buffer:
    """Decode data to the size bytes of a vector from offset. Raises ValueError for an invalid encoding."""
    groups = _Groups.from_range(layout, offset, size)
    if len(data) != groups.encoded_size:
        raise ValueError(f"the quantized range has {len(data)} bytes, expected {groups.encoded_size}")
    encoded_wide, exact_values, scales, codes = groups.split_encoding(data)
    if not all(np.isfinite(values).all() for values in (encoded_wide, exact_values, scales)):
        raise ValueError("the quantized range contains a NaN or an infinity")
    if codes.min(initial=0) < -_MAX_CODE:
        raise ValueError(f"the quantized range contains a code below {-_MAX_CODE}")
    result = allocate_buffer(size)
    wide, narrow = layout.split_range(offset, result)
    wide[:] = encoded_wide
    values = codes.astype(np.float32)
    values /= _MAX_CODE
    values *= groups.repeat_scales(scales)
    mask = groups.get_value_mask()
    narrow[mask], narrow[~mask] = values, exact_values
    return result
