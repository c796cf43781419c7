"""Converts runs of consecutive chunks between their values and their encoding. No I/O."""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from hubfleet.aggregation.manifest import (
    ChunkLayout,
    Manifest,
    Metrics,
    compute_encoding_digest,
    compute_update_digest,
)
from hubfleet.codec.checksum import Checksum, ChecksumCalculator
from hubfleet.codec.chunks import ChunkCodec, CorruptChunkError, Piece
from hubfleet.codec.quantization import MIN_ERROR_VALUE_COUNT, Rounding, RoundingError
from hubfleet.codec.recomputation import compute_verified_sum
from hubfleet.ledger.record import Update, UpdateKey
from hubfleet.model.files import encode_weights
from hubfleet.model.header import extract_header
from hubfleet.model.layout import Coefficient, Layout
from hubfleet.runtime.buffers import Buffer

REFERENCE_VALUE_COUNT = 2**16


class WrongSumError(ArithmeticError):
    """This peer's sum does not match the checksums of its terms. It is no OSError, since a retry is no remedy."""


class EncodedRun(NamedTuple):
    chunks: list[Buffer]
    checksum: Checksum | None
    """Of the decoded chunks, with the variances of this rounding alone. None if the values are unchanged."""
    value_digests: Sequence[bytes] = ()
    """Of the blocks of an update's values."""


class EncodedUpdate(NamedTuple):
    manifest: Manifest
    chunks: list[Buffer]
    block_digests: list[bytes]


class VectorCodec:
    """Immutable; every method is blocking and thread-safe."""

    def __init__(self, layout: Layout) -> None:
        self.layout = layout
        self.chunk_layout = ChunkLayout(layout.vector_size)
        self.calculator = ChecksumCalculator(layout, self.chunk_layout.chunk_size)
        self.chunk_codec = ChunkCodec(layout, self.chunk_layout.chunk_size)

    def encode_chunks(
        self, chunks: range, values: Buffer, rounding: Rounding | None, is_update: bool = False
    ) -> EncodedRun:
        """Raises RoundingError. An update gets its first checksum and its digests, and loses its tied copies."""
        encoded, checksum, is_measured = [], None, bool(rounding) or is_update
        cells = np.zeros((self.calculator.cell_count, 2))
        variances = np.zeros(len(self.chunk_codec.rounded_tensor_names))
        raw_layout, value_digests = self.chunk_layout, []
        for index, part in zip(chunks, self.chunk_layout.split_chunks(chunks, values), strict=True):
            if is_update:  # This pass brings part into the cache for the others.
                value_digests += raw_layout.compute_digests(
                    raw_layout.get_blocks(range(index, index + 1)), part
                )
            chunk = self.chunk_codec.encode(index, part, rounding, clears_tied_copies=is_update)
            encoded.append(chunk.data)
            if is_measured and len(chunk.data):
                cells += self.calculator.measure_range(index * self.chunk_layout.chunk_size, chunk.pieces)
                variances += np.maximum(chunk.variances, MIN_ERROR_VALUE_COUNT * chunk.max_errors**2)
        if is_measured:
            checksum = Checksum.from_cells(cells, variances=variances)
        return EncodedRun(encoded, checksum, value_digests)

    def encode_update(
        self, key: UpdateKey, sample_count: int, vector: Buffer, metrics: Metrics, step_ratio: float | None
    ) -> EncodedUpdate:
        """The id and the norms are those of vector, whatever step_ratio. Raises InvalidUpdateError or RoundingError."""
        raw_layout, norms = self.chunk_layout, self.layout.measure_norms(vector)
        # No sum has two updates of one key.
        rounding = Rounding(step_ratio, msgspec.msgpack.encode((key, sample_count))) if step_ratio else None
        chunks, checksum, digests = self.encode_chunks(raw_layout.chunks, vector, rounding, is_update=True)
        update = Update(*key, sample_count, compute_update_digest(digests, sample_count))
        assert checksum is not None
        manifest = Manifest.from_update(update, metrics, norms, checksum)
        chunk_layout = raw_layout.with_sizes([len(chunk) for chunk in chunks])
        # Otherwise chunks are the bytes of vector, which the digests of the id already cover.
        if chunk_layout.chunk_sizes or rounding or self.layout.tied_copies:
            digests = [
                digest
                for index, chunk in enumerate(chunks)
                for digest in chunk_layout.compute_digests(
                    chunk_layout.get_blocks(range(index, index + 1)), chunk
                )
            ]
            digest = compute_encoding_digest(digests, chunk_layout.chunk_sizes)
            manifest = msgspec.structs.replace(
                manifest, encoding_digests=(digest,), chunk_sizes=chunk_layout.chunk_sizes
            )
        return EncodedUpdate(manifest, chunks, list(digests))

    def decode_chunks(self, chunks: range, encoded: Sequence[Buffer]) -> Buffer:
        """Return the values of chunks. Raises CorruptChunkError."""
        parts = [self.chunk_codec.decode(*item) for item in zip(chunks, encoded, strict=True)]
        return parts[0] if len(parts) == 1 else b"".join(parts)

    def decode_stream(self, chunk_layout: ChunkLayout, chunks: range, data: Buffer) -> Buffer:
        """Like decode_chunks, for the concatenated chunks of a vector with chunk_layout."""
        if len(data) == self.chunk_layout.measure_chunks(chunks):
            return data
        return self.decode_chunks(chunks, chunk_layout.split_chunks(chunks, data))

    def decode_pieces(self, chunks: range, encoded: Sequence[Buffer]) -> list[Piece]:
        """Like decode_chunks, for a caller that needs no values."""
        pairs = zip(chunks, encoded, strict=True)
        return [piece for item in pairs for piece in self.chunk_codec.decode_pieces(*item)]

    def matches_checksum(self, chunks: range, values: Buffer | list[Piece], checksum: Checksum) -> bool:
        offset = chunks.start * self.chunk_layout.chunk_size
        return not self.calculator.find_wrong_offsets(checksum, offset, values)

    def add_terms(
        self,
        chunks: range,
        terms: Iterable[tuple[Coefficient, Buffer]],
        checksum: Checksum | None,
        is_single: bool,
    ) -> Buffer:
        """Return the sum of terms, which are values of chunks. Raises WrongSumError.

        is_single says that the only term has the coefficient 1. A sum is computed twice, except for the tensors with
        rounding errors: a wrong value that checksum does not show is of their size.
        """
        if is_single:
            total = next(iter(terms))[1]
        else:
            _, extents = self.chunk_codec.split_ranges(chunks, checksum.variances if checksum else b"")
            total = self.sum_twice(chunks.start * self.chunk_layout.chunk_size, terms, extents)
        if checksum and not self.matches_checksum(chunks, total, checksum):
            raise WrongSumError("its sum does not match the updates' checksums")
        return total

    def sum_twice(
        self, offset: int, terms: Iterable[tuple[Coefficient, Buffer]], extents: Sequence[range] | None = None
    ) -> Buffer:
        if (total := compute_verified_sum(self.layout, offset, terms, extents)) is None:
            raise WrongSumError("two computations of its sum differ")
        return total


def can_encode_reference(step_ratio: float | None) -> bool:
    """Return whether this machine encodes and decodes a fixed, ordinary update correctly. Blocks."""
    values = np.random.default_rng(0).standard_normal(REFERENCE_VALUE_COUNT, np.float32)
    codec = VectorCodec(Layout(extract_header(encode_weights({"weight": values})), ()))
    chunks = codec.chunk_layout.chunks
    try:
        manifest, encoded, _ = codec.encode_update((0, 0), 1, values.tobytes(), {}, step_ratio)
        return codec.matches_checksum(chunks, codec.decode_pieces(chunks, encoded), manifest.get_checksum())
    except (RoundingError, CorruptChunkError):
        return False
