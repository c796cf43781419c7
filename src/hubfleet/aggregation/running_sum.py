"""The sum of one chunk over the rounded batches of one base round that have arrived, so that few are decoded again.

A batch is added with its sample count as its weight. At the close, the coefficient of an ordinary batch is its weight
times a common factor, and any other batch is subtracted again. A batch is added only if float64 holds the new total
exactly, so neither the order of arrival nor a subtracted batch leaves a trace. See journal/running-sums.md.

Every partial sum is exact too, so BLAS may add the codes of several batches in one matrix product.
"""

import math
import statistics
import threading
from collections.abc import Callable, Collection, Iterator, Sequence
from typing import Generic, NamedTuple, TypeAlias, TypeVar

import numpy as np

from hubfleet.aggregation.encoding import VectorCodec
from hubfleet.codec.chunks import Piece
from hubfleet.model.arithmetic import BLOCK_LENGTH, allocate_buffer, round_to_float32
from hubfleet.model.header import Array
from hubfleet.model.layout import Coefficient, expand_coefficient
from hubfleet.model.recycling import update_buffers
from hubfleet.runtime.buffers import Buffer

KeyT = TypeVar("KeyT")

MAX_TOTAL_STEPS = 2.0**45
"""A step has 8 significant bits, and a float64 53."""
MAX_EXACT_SHARE = 1 / 16
"""Of a chunk's bytes. The tensors that are never rounded stay in memory, and are summed in order after the close."""
COEFFICIENT_TOLERANCE = 2.0**-48
MAX_SIZE_RATIO = 2.75
"""Of the memory to the chunk's size. The float64 total has 2, and the 8-bit codes of a term 0.25."""
MAX_SHARED_SIZE_RATIO = 0.5
"""Up to this, as in a site of two, the idle buffer of the peer's own update fits beside the sums."""

_Codes: TypeAlias = dict[range, tuple[float, Array]]
"""For the extent of each rounded piece of a term, the product of its weight and its step, and its codes."""


def _weight_codes(weight: int, pieces: Sequence[Piece]) -> _Codes:
    return {extent: (weight * step, codes) for extent, _, step, codes in pieces if codes is not None}


def _compute_code_bound(codes: Array) -> int:
    """The range of int16 would leave too few bits for the weights."""
    return 128 if codes.dtype == np.int8 else max(int(codes.max()), -int(codes.min()))


def accumulate_codes(total: Array, coefficients: Sequence[float], rows: Sequence[Array]) -> None:
    """Add the products of coefficients and rows to the start of total."""
    matrix, vector, length = np.stack(rows), np.array(coefficients), BLOCK_LENGTH // 2
    for start in range(0, matrix.shape[1], length):
        products = vector @ matrix[:, start : start + length].astype(np.float64)
        total[start : start + len(products)] += products


class _Term(NamedTuple):
    weight: int
    exact_values: Sequence[Buffer]
    """For each of RunningSum._exact_ranges."""


class RunningSum(Generic[KeyT]):
    """The methods block, and are thread-safe."""

    def __init__(self, codec: VectorCodec, index: int) -> None:
        self.terms: dict[KeyT, _Term] = {}
        self.index = index
        self.byte_count = 0
        """The memory of _total and _pending."""
        self._codec = codec
        self._offset = index * codec.chunk_layout.chunk_size
        rounded_ranges, self._exact_ranges = codec.chunk_codec.split_ranges(range(index, index + 1))
        self._total: Array | None = None
        self._pending: list[_Codes] = []
        """The terms that are not in _total yet. Most relays never allocate _total."""
        self._limits = {
            item: (0.0, math.inf) for item in rounded_ranges if item.start >= codec.layout.float64_size
        }
        """A bound on the magnitudes of the sum, and the smallest step. Invariant: their ratio <= MAX_TOTAL_STEPS."""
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
                    limits[extent] = bound + weight * step * _compute_code_bound(codes), min(min_step, step)
                elif codes is not None or (
                    raw_values and not self._copy_raw_values(extent, raw_values, exact_values)
                ):
                    return
            if key not in self.terms and all(
                bound <= MAX_TOTAL_STEPS * step for bound, step in limits.values()
            ):
                self._append_codes(_weight_codes(weight, pieces))
                self._limits, self.terms[key] = limits, _Term(weight, exact_values)

    def _append_codes(self, term: _Codes) -> None:
        self._pending.append(term)
        self.byte_count += sum(codes.nbytes for _, codes in term.values())
        if self.byte_count > MAX_SHARED_SIZE_RATIO * self._codec.chunk_layout.sizes[self.index]:
            update_buffers.release_pages()
        if self.byte_count > MAX_SIZE_RATIO * self._codec.chunk_layout.sizes[self.index]:
            self._total, self._pending = self._add_codes(self._total, self._pending), []
            self.byte_count = self._total.nbytes

    def _copy_raw_values(self, extent: range, raw_values: Buffer, exact_values: list[bytearray]) -> bool:
        """Return whether extent is inside one of _exact_ranges."""
        for item, output in zip(self._exact_ranges, exact_values, strict=True):
            if item.start <= extent.start and extent.stop <= item.stop:
                output[extent.start - item.start : extent.stop - item.start] = raw_values
                return True
        return False

    def _add_codes(self, total: Array | None, terms: Sequence[_Codes]) -> Array:
        """Add terms to total in place, and return it. None stands for zeros."""
        total = np.zeros(self._codec.chunk_layout.sizes[self.index] // 4) if total is None else total
        for extent in self._limits:
            if pairs := [term[extent] for term in terms if extent in term]:
                accumulate_codes(total[(extent.start - self._offset) // 4 :], *zip(*pairs, strict=True))
        return total

    def saves_reads(self, keys: Collection[KeyT]) -> bool:
        """Return whether a sum of keys has more of the added terms than must be subtracted from it."""
        return 2 * sum(key in self.terms for key in keys) > len(self.terms)

    def compute_total(
        self, terms: Sequence[tuple[Coefficient, KeyT]], read_chunk: Callable[[KeyT, range], Buffer]
    ) -> tuple[float, Array, dict[KeyT, Sequence[Buffer]]]:
        """Return the common factor of most of terms, their total without it, and their _Term.exact_values."""
        chunks = range(self.index, self.index + 1)
        with self._lock:
            total = self._add_codes(None if self._total is None else self._total.copy(), self._pending)
            added = dict(self.terms)
        ratios = {key: expand_coefficient(pair)[0] / added[key].weight for pair, key in terms if key in added}
        factor = statistics.median_low(ratios.values() or [0.0])
        exact_values = {
            key: added[key].exact_values
            for key, ratio in ratios.items()
            if math.isclose(ratio, factor, rel_tol=COEFFICIENT_TOLERANCE)
        }
        for key, term in added.items():
            if key not in exact_values:
                pieces = self._codec.decode_pieces(chunks, [read_chunk(key, chunks)])
                self._add_codes(total, [_weight_codes(-term.weight, pieces)])
        return factor, total, exact_values


def compute_sum(
    codec: VectorCodec,
    running_sums: Sequence[RunningSum[KeyT]],
    terms: Sequence[tuple[Coefficient, KeyT]],
    variances: bytes,
    read_chunk: Callable[[KeyT, range], Buffer],
) -> Buffer:
    """Like VectorCodec.add_terms, whether or not terms have been added. variances is that of the sum's Checksum.

    running_sums are of one chunk, and share no key.
    """
    chunks = range(index := running_sums[0].index, index + 1)
    offset, (_, exact_ranges) = index * codec.chunk_layout.chunk_size, codec.chunk_codec.split_ranges(chunks)
    slices = [slice(item.start - offset, item.stop - offset) for item in exact_ranges]
    totals = [item.compute_total(terms, read_chunk) for item in running_sums]
    exact_values = {key: values for _, _, by_key in totals for key, values in by_key.items()}

    def iterate_terms() -> Iterator[tuple[Coefficient, Buffer]]:
        for factor, total, _ in totals:
            upper_bits = total.astype(np.float32)
            for part in (upper_bits, (total - upper_bits).astype(np.float32)):
                yield factor, part.data.cast("B")
        for pair, key in terms:
            if key not in exact_values:
                values = memoryview(codec.decode_chunks(chunks, [read_chunk(key, chunks)]))
                exact_values[key] = [bytes(values[item]) for item in slices]
                yield pair, values

    _, extents = codec.chunk_codec.split_ranges(chunks, variances)
    if len(totals[0][2]) == len(terms) and extents == exact_ranges:  # The usual case needs only the factor.
        (factor, total, _), result = totals[0], allocate_buffer(codec.chunk_layout.sizes[index])
        round_to_float32(np.multiply(total, factor, out=total), np.frombuffer(result, np.float32))
    else:
        result = memoryview(codec.sum_twice(offset, iterate_terms(), extents))
    for position, item in enumerate(slices):
        exact_terms = ((pair, exact_values[key][position]) for pair, key in terms)
        result[item] = codec.sum_twice(offset + item.start, exact_terms)
    return result
