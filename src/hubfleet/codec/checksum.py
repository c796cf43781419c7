"""A linear checksum of a vector, which follows the vector through every weighted sum.

A cell is the part of one chunk of the vector with one precision and one kind of coefficient (parameters or statistics).
For each cell, the checksum has the projection sum(weight[i] * value[i]) and the magnitude sum(|weight[i] * value[i]|).

Rounding changes each value by at most a relative error, so it changes the projection by at most that error
times the magnitude. The tolerance is this worst case, once per level of summation. A correct sum therefore
always passes, provided that its coefficients are not negative and add up to about 1 or less.

This module shares no kernel with hubfleet.model, whose results it checks. See journal/checked-sums.md.
"""

import bisect
import functools
from collections.abc import Iterable, Iterator, Sequence
from itertools import pairwise
from typing import Annotated, Self

import msgspec
import numpy as np
from blake3 import blake3

from hubfleet.codec.chunks import MAX_EXACT_VALUE_COUNT, Piece
from hubfleet.model.header import Array
from hubfleet.model.layout import Coefficient, Layout, expand_coefficient
from hubfleet.runtime.buffers import Buffer

FLOAT32_ERROR = 2.0**-23
"""Per level: 2^-24 for the rounding of the result, and as much for its accumulation in float64."""
FLOAT64_ERROR = 2.0**-34
"""Per level: 2^-53 for each of the operations on 2^16 terms, and for those of the projection itself."""
WEIGHT_PERIOD = 32749
"""A prime, so that values that move by whole blocks meet other weights."""
BLOCK_LENGTH = 2**15
"""The values of the smallest chunk."""
WEIGHT_SCALE = 2.0**-64
"""Keeps the projection of the largest float64 values finite."""
MAX_PERIOD_COUNT = 16
"""Of the codes that are added up before they meet their common weight."""
MAX_EXACT_MAGNITUDE = 2.0**22 * WEIGHT_SCALE
"""A weight has 32 significant bits, so below this every partial sum of its products with integers is exact."""


class Checksum(msgspec.Struct, frozen=True, array_like=True):
    data: bytes
    """The projection and the magnitude of each cell, as little-endian float64."""
    level_count: Annotated[int, msgspec.Meta(ge=1, le=2**16)] = 1
    """How often the vector has been rounded since its terms were measured, plus 1."""
    variances: bytes = b""
    """The sum of the squared errors of all roundings, for each of ChunkCodec.rounded_tensor_names,
    as little-endian float64. Empty if all are 0."""

    @classmethod
    def from_cells(cls, cells: Array, level_count: int = 1, variances: Array | None = None) -> Self:
        encoded = variances.astype("<f8").tobytes() if variances is not None and variances.any() else b""
        return cls(cells.astype("<f8").tobytes(), level_count, encoded)

    @property
    def cells(self) -> Array:
        """One row of projection and magnitude per cell."""
        return np.frombuffer(self.data, "<f8").reshape(-1, 2)


def combine_checksums(
    terms: Sequence[tuple[Coefficient, Checksum]], are_statistics: Array | bool = False
) -> Checksum:
    """Return the checksum of a weighted sum. are_statistics has the cells that take the second of two coefficients."""
    cells, variances = np.zeros(1), np.zeros(1)
    for coefficient, checksum in terms:
        first, second = expand_coefficient(coefficient)
        cells = cells + np.where(are_statistics, second, first).reshape(-1, 1) * checksum.cells
        if checksum.variances:  # The roundings of the terms are independent.
            variances = variances + first * first * np.frombuffer(checksum.variances, "<f8")
    return Checksum.from_cells(cells, 1 + max(checksum.level_count for _, checksum in terms), variances)


def join_checksums(parts: Sequence[Checksum], unrounded: Checksum) -> Checksum:
    """Return the checksum of a vector after its rounding. parts cover disjoint chunks, and all or none of them."""
    earlier_errors = Checksum(bytes(len(unrounded.data)), 1, unrounded.variances)
    return combine_checksums([(1.0, item) for item in (*parts, earlier_errors)]) if parts else unrounded


@functools.cache
def _generate_weights() -> tuple[Array, Array, Array]:
    """Return periodic weights from +-[1, 2) * WEIGHT_SCALE, their magnitudes, and the unscaled weights in float32.

    Every peer must have the same ones.
    """
    integers = np.frombuffer(blake3(b"hubfleet checksum").digest(4 * WEIGHT_PERIOD), "<i4")
    weights = np.resize(np.copysign(1 + np.abs(integers / 2.0**31), integers), WEIGHT_PERIOD + BLOCK_LENGTH)
    return weights * WEIGHT_SCALE, np.abs(weights) * WEIGHT_SCALE, weights.astype(np.float32)


def _list_pieces(offset: int, data: Buffer | list[Piece]) -> list[Piece]:
    return data if isinstance(data, list) else [Piece(range(offset, offset + len(data)), data)]


def _fold_codes(codes: Array, dtype: type[np.number]) -> Array:
    """Return the sums, in dtype, of the codes that are whole periods apart and so have the same weight."""
    if len(codes) <= WEIGHT_PERIOD:
        return codes
    remainder = len(codes) % WEIGHT_PERIOD
    total: Array = np.add.reduce(codes[: len(codes) - remainder].reshape(-1, WEIGHT_PERIOD), dtype=dtype)
    total[:remainder] += codes[len(codes) - remainder :]
    return total


def _measure_codes(codes: Array, weights: Array, magnitudes: Array) -> tuple[float, float]:
    """Return the projection and the magnitude. BLAS adds only exact sums, since its order varies by processor."""
    sizes = np.abs(codes, dtype=np.int16)
    dtype = np.int16 if len(codes) <= WEIGHT_PERIOD or sizes.max() < 2**15 // MAX_PERIOD_COUNT else np.int32
    codes, sizes = _fold_codes(codes, dtype), _fold_codes(sizes, dtype)
    if (magnitude := magnitudes.dot(sizes)) < MAX_EXACT_MAGNITUDE:
        return weights.dot(codes), magnitude
    return (weights * codes).sum(), (magnitudes * sizes).sum()


class ChecksumCalculator:
    """Measures and verifies the vectors of one layout. Immutable; every method is blocking and thread-safe."""

    def __init__(self, layout: Layout, chunk_size: int) -> None:
        self.layout = layout
        self.chunk_size = chunk_size
        size, statistics = layout.vector_size, layout.statistic_ranges
        range_offsets = range(0, size, chunk_size)
        starts, stops = (
            {item.start for item in statistics if item},
            {item.stop for item in statistics if item},
        )
        statistic_offsets = sorted(starts ^ stops)  # Adjacent statistics are one run.
        # A run is a contiguous part of one cell.
        self._run_offsets = sorted({*range_offsets, *statistic_offsets, layout.float64_size, size})
        self._run_cells: list[int] = []
        indexes: dict[tuple[int, bool, bool], int] = {}
        value_counts = np.zeros(len(self._run_offsets))
        for start, stop in pairwise(self._run_offsets):
            range_offset = range_offsets[bisect.bisect_right(range_offsets, start) - 1]
            is_float64 = start < layout.float64_size
            is_statistic = bisect.bisect_right(statistic_offsets, start) % 2 == 1
            self._run_cells.append(indexes.setdefault((range_offset, is_float64, is_statistic), len(indexes)))
            value_counts[self._run_cells[-1]] += (stop - start) // (8 if is_float64 else 4)
        self.cell_count = len(indexes)
        self._range_offsets, self._are_float64, self.are_statistics = map(
            np.array, zip(*indexes, strict=True)
        )
        self._variances_size = 8 * len(layout.list_parameters(MAX_EXACT_VALUE_COUNT + 1))
        self._relative_errors = np.where(self._are_float64, FLOAT64_ERROR, FLOAT32_ERROR)
        # Below the smallest normal number the error is absolute, and a processor may flush the value to 0.
        smallest_products = np.where(self._are_float64, 2.0**-1022, 2.0**-126 * WEIGHT_SCALE)
        self._absolute_errors = 4 * smallest_products * value_counts[: self.cell_count]

    def _iterate_blocks(
        self, pieces: Iterable[Piece], max_count: int
    ) -> Iterator[tuple[int, Array, float, slice]]:
        """Yield the cell, the values or codes, the step and the indices of the weights of each block of pieces.

        A block has up to max_count values. One of codes can have several periods, and has the indices of the first.
        """
        for extent, raw_values, step, codes in pieces:
            offset = extent.start
            limit = max_count if codes is None else MAX_PERIOD_COUNT * WEIGHT_PERIOD
            for values in self.layout.split_range(offset, raw_values) if codes is None else [codes]:
                while len(values):
                    run = bisect.bisect_right(self._run_offsets, offset) - 1
                    size = self.layout.get_value_size(offset)
                    count = min(len(values), (self._run_offsets[run + 1] - offset) // size, limit)
                    first = offset // size % WEIGHT_PERIOD
                    stop = first + (count if codes is None else min(count, WEIGHT_PERIOD))
                    yield self._run_cells[run], values[:count], step, slice(first, stop)
                    values, offset = values[count:], offset + count * size

    def measure_range(self, offset: int, data: Buffer | list[Piece]) -> Array:
        """Return the cells of data, the range of a vector from offset. The cells of its pieces add up to them.

        Ids cover the cells, so they are the same on every processor.
        """
        cells, (weights, magnitudes, _) = np.zeros((self.cell_count, 2)), _generate_weights()
        with np.errstate(all="ignore"):
            for cell, values, step, indices in self._iterate_blocks(
                _list_pieces(offset, data), WEIGHT_PERIOD
            ):
                if step:
                    projection, magnitude = _measure_codes(values, weights[indices], magnitudes[indices])
                    cells[cell] += step * projection, step * magnitude
                else:
                    values = values.astype(np.float64)
                    values *= weights[indices]
                    cells[cell] += values.sum(), np.abs(values, out=values).sum()
        return cells

    def locate_cells(self, chunks: range) -> slice:
        """Return the bytes of Checksum.data that belong to chunks."""
        offsets = [chunks.start * self.chunk_size, chunks.stop * self.chunk_size]
        first, stop = self._range_offsets.searchsorted(offsets).tolist()
        return slice(16 * first, 16 * stop)

    def compute_checksum(self, vector: Buffer) -> Checksum:
        return Checksum.from_cells(self.measure_range(0, vector))

    def is_well_formed(self, checksum: Checksum | None) -> bool:
        """Return whether a checksum from another peer can be one of this layout."""
        if checksum is None or len(checksum.data) != 16 * self.cell_count:
            return False
        if len(checksum.variances) not in (0, self._variances_size):
            return False
        variances = np.frombuffer(checksum.variances, "<f8")
        return bool(np.isfinite(checksum.cells).all() and ((variances >= 0) & (variances < np.inf)).all())

    def compute_tolerances(self, checksum: Checksum) -> Array:
        """Return, for each cell, how far the projection of a correct vector can be from that in checksum."""
        errors: Array = self._relative_errors * checksum.cells[:, 1] + self._absolute_errors
        return checksum.level_count * errors

    def find_wrong_offsets(self, checksum: Checksum, offset: int, data: Buffer | list[Piece]) -> set[int]:
        """Return the offsets of the chunks that do not match checksum. data has whole chunks, from offset.

        A projection in float32 takes a third of the time, and its usual error is far below the tolerance. Its worst
        is not, so only one in float64 shows a mismatch.
        """
        pieces, (weights, _, float32_weights) = _list_pieces(offset, data), _generate_weights()
        first, stop = self._range_offsets.searchsorted([offset, pieces[-1].extent.stop])
        expected, tolerances = checksum.cells[first:stop, 0], self.compute_tolerances(checksum)[first:stop]
        with np.errstate(all="ignore"):
            for float32_cells in (~self._are_float64, np.zeros(self.cell_count, bool)):
                projections = np.zeros(self.cell_count)
                for cell, values, step, indices in self._iterate_blocks(pieces, BLOCK_LENGTH):
                    if step:
                        values = _fold_codes(values, np.int16 if values.itemsize == 1 else np.float32)
                    if float32_cells[cell]:
                        projection = float(float32_weights[indices].dot(values)) * WEIGHT_SCALE
                    else:
                        projection = weights[indices].dot(values)
                    projections[cell] += projection * (step or 1)
                if (are_correct := np.abs(projections[first:stop] - expected) <= tolerances).all():
                    return set()
        return set(self._range_offsets[first:stop][~are_correct].tolist())
