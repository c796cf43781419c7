"""The sum of one chunk over the rounded batches that have arrived, so that few are decoded again for the sum.

A batch is added with its sample count as its weight. At the close, the coefficient of an ordinary batch is its weight
times a common factor, and any other batch is subtracted again. A batch is added only if float64 holds the new total
exactly, so neither the order of arrival nor a subtracted batch leaves a trace. See journal/running-sums.md.
"""

import math
import statistics
import threading
from collections.abc import Callable, Collection, Iterator, Sequence
from typing import Generic, NamedTuple, TypeVar

import numpy as np

from hubfleet.aggregation.encoding import VectorCodec
from hubfleet.codec.chunks import Piece
from hubfleet.model.arithmetic import accumulate_float32
from hubfleet.model.header import Array
from hubfleet.model.layout import Coefficient, expand_coefficient
from hubfleet.runtime.buffers import Buffer

KeyT = TypeVar("KeyT")

MAX_TOTAL_STEPS = 2.0**45
"""A step has 8 significant bits, and a float64 53."""
MAX_EXACT_SHARE = 1 / 16
"""Of a chunk's bytes. The tensors that are never rounded stay in memory, and are summed in order after the close."""
COEFFICIENT_TOLERANCE = 2.0**-48


class _Term(NamedTuple):
    weight: int
    exact_values: Sequence[Buffer]
    """For each of RunningSum._exact_ranges."""


class RunningSum(Generic[KeyT]):
    """The methods block, and are thread-safe."""

    def __init__(self, codec: VectorCodec, index: int) -> None:
        self.terms: dict[KeyT, _Term] = {}
        self._codec = codec
        self._index = index
        self._offset = index * codec.chunk_layout.chunk_size
        rounded_ranges, self._exact_ranges = codec.chunk_codec.split_ranges(range(index, index + 1))
        self._total = np.zeros(codec.chunk_layout.sizes[index] // 4)
        self._limits = {
            item: (0.0, math.inf) for item in rounded_ranges if item.start >= codec.layout.float64_size
        }
        """A bound on the magnitudes in _total, and the smallest step. Invariant: their ratio <= MAX_TOTAL_STEPS."""
        self._lock = threading.Lock()

    def add_term(self, key: KeyT, weight: int, pieces: Sequence[Piece]) -> None:
        """A term that does not fit is left out."""
        if sum(map(len, self._exact_ranges)) > MAX_EXACT_SHARE * self._codec.chunk_layout.chunk_size:
            return
        exact_values = [bytearray(len(item)) for item in self._exact_ranges]
        with self._lock:
            limits = dict(self._limits)
            for extent, raw_values, step, codes in pieces:
                if codes is not None and extent in limits:
                    bound, min_step = limits[extent]
                    limits[extent] = bound - weight * step * np.iinfo(codes.dtype).min, min(min_step, step)
                elif codes is not None or (
                    raw_values and not self._copy_raw_values(extent, raw_values, exact_values)
                ):
                    return
            if key not in self.terms and all(
                bound <= MAX_TOTAL_STEPS * step for bound, step in limits.values()
            ):
                self._accumulate_codes(self._total, weight, pieces)
                self._limits, self.terms[key] = limits, _Term(weight, exact_values)

    def _copy_raw_values(self, extent: range, raw_values: Buffer, exact_values: list[bytearray]) -> bool:
        """Return whether extent is inside one of _exact_ranges."""
        for item, output in zip(self._exact_ranges, exact_values, strict=True):
            if item.start <= extent.start and extent.stop <= item.stop:
                output[extent.start - item.start : extent.stop - item.start] = raw_values
                return True
        return False

    def _accumulate_codes(self, total: Array, weight: int, pieces: Sequence[Piece]) -> None:
        for extent, _, step, codes in pieces:
            if codes is not None:
                accumulate_float32(total[(extent.start - self._offset) // 4 :], weight * step, codes)

    def saves_reads(self, keys: Collection[KeyT]) -> bool:
        """Return whether a sum of keys has more terms in _total than must be subtracted from it."""
        return 2 * sum(key in self.terms for key in keys) > len(self.terms)

    def compute_sum(
        self,
        terms: Sequence[tuple[Coefficient, KeyT]],
        variances: bytes,
        read_chunk: Callable[[KeyT, range], Buffer],
    ) -> Buffer:
        """Like VectorCodec.add_terms, whether or not terms have been added. variances is that of the sum's Checksum."""
        codec, chunks = self._codec, range(self._index, self._index + 1)
        with self._lock:
            total, added = self._total.copy(), dict(self.terms)
        ratios = {key: expand_coefficient(pair)[0] / added[key].weight for pair, key in terms if key in added}
        factor = statistics.median_low(ratios.values() or [0.0])
        exact_values = {
            key: added[key].exact_values
            for key, ratio in ratios.items()
            if math.isclose(ratio, factor, rel_tol=COEFFICIENT_TOLERANCE)
        }

        slices = [slice(item.start - self._offset, item.stop - self._offset) for item in self._exact_ranges]

        def iterate_terms() -> Iterator[tuple[Coefficient, Buffer]]:
            upper_bits = total.astype(np.float32)
            for part in (upper_bits, (total - upper_bits).astype(np.float32)):
                yield factor, part.data.cast("B")
            for pair, key in terms:
                if key not in exact_values:
                    values = memoryview(codec.decode_chunks(chunks, [read_chunk(key, chunks)]))
                    exact_values[key] = [bytes(values[item]) for item in slices]
                    yield pair, values

        for key, term in added.items():
            if key not in exact_values:
                self._accumulate_codes(
                    total, -term.weight, codec.decode_pieces(chunks, [read_chunk(key, chunks)])
                )
        _, extents = codec.chunk_codec.split_ranges(chunks, variances)
        result = memoryview(codec.sum_twice(self._offset, iterate_terms(), extents))
        for position, item in enumerate(slices):
            exact_terms = ((pair, exact_values[key][position]) for pair, key in terms)
            result[item] = codec.sum_twice(self._offset + item.start, exact_terms)
        return result
