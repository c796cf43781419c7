"""The encoding of one chunk of a vector, on the wire and on disk, in both precisions.

A piece is the part of one tensor in one chunk. It is all-zero, raw or rounded. The size tells the format:

- No bytes: every piece is all-zero.
- The size of the chunk's values: they are those values. An encoding is never larger.
- Any other: _HEADER, a frame with one little-endian uint16 per piece, the codes of the rounded pieces, and the
  values of the raw ones. That uint16 is _ZERO, _RAW, or the upper half of the float32 step.

Decoding depends only on the tensors' boundaries and on chunk_size. It is exact, so every peer gets the same bytes.
"""

import struct
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from hubfleet.codec import entropy, quantization
from hubfleet.codec.quantization import Rounding
from hubfleet.model.header import Array
from hubfleet.model.layout import Layout
from hubfleet.runtime.buffers import Buffer, compute_digest

MAX_EXACT_VALUE_COUNT = 4096
"""A tensor of up to this many values is never rounded."""
_HEADER = struct.Struct("<II")
"""The sizes of the pieces' frame and of the codes."""
_ZERO, _RAW = 0, 0xFFFF


class CorruptChunkError(ValueError):
    pass


class EncodedChunk(NamedTuple):
    data: Buffer
    values: Buffer
    """Equal to what data decodes to."""
    variances: Array
    """The expected sum of the squared rounding errors, for each of ChunkCodec.rounded_tensor_names."""


class ChunkCodec:
    """Immutable; every method is blocking and thread-safe. A result can share the memory of an argument."""

    def __init__(self, layout: Layout, chunk_size: int) -> None:
        assert chunk_size % 8 == 0, "a float64 value must not span two chunks"
        self.layout = layout
        self.chunk_size = chunk_size
        ranges = {name: extent for name, extent in layout.tensor_ranges.items() if extent}
        self.rounded_tensor_names = layout.list_parameters(MAX_EXACT_VALUE_COUNT + 1)
        """The tensors that a Rounding applies to."""
        indices = {name: index for index, name in enumerate(self.rounded_tensor_names)}
        self._starts = np.array([extent.start for extent in ranges.values()], np.int64)
        self._rounded_indices = np.array([indices.get(name, -1) for name in ranges], np.int32)
        self._are_copies = np.array([name in layout.tied_copies for name in ranges], bool)

    def _list_pieces(self, index: int) -> tuple[slice, Array]:
        """Return the tensors of a chunk, and the offsets in it of their pieces and of its end."""
        start, stop = index * self.chunk_size, min((index + 1) * self.chunk_size, self.layout.vector_size)
        if not 0 <= start < stop:
            raise CorruptChunkError(f"a vector of {self.layout.vector_size} bytes has no chunk {index}")
        first, last = np.searchsorted(self._starts, [start + 1, stop]).tolist()
        return slice(first - 1, last), np.concatenate([[start], self._starts[first:last], [stop]]) - start

    def _get_values(self, index: int, data: Array, bounds: Array, piece: int) -> Array:
        is_float64 = index * self.chunk_size + bounds[piece] < self.layout.float64_size
        return data[bounds[piece] : bounds[piece + 1]].view("<f8" if is_float64 else "<f4")

    def _find_nonzero_pieces(self, index: int, values: Buffer, bounds: Array) -> Array:
        float64_section, float32_section = self.layout.split_range(index * self.chunk_size, values)
        is_nonzero = np.concatenate([(float64_section != 0).repeat(2), float32_section != 0])
        return np.logical_or.reduceat(is_nonzero, bounds[:-1] // 4)

    def encode(
        self,
        index: int,
        values: Buffer,
        rounding: Rounding | None = None,
        *,
        clears_tied_copies: bool = False,
    ) -> EncodedChunk:
        """Encode the finite values of a chunk. Without the last two arguments that is lossless. Raises RoundingError.

        With clears_tied_copies, a tensor that Layout.apply_delta overwrites with its tied original becomes zero.
        """
        tensors, bounds = self._list_pieces(index)
        assert len(values) == bounds[-1], f"chunk {index} has {bounds[-1]} bytes, not {len(values)}"
        is_kept = self._find_nonzero_pieces(index, values, bounds)
        is_cleared = is_kept & self._are_copies[tensors] & clears_tied_copies
        table = np.where(is_kept & ~is_cleared, _RAW, _ZERO).astype("<u2")
        source, variances = np.frombuffer(values, np.uint8), np.zeros(len(self.rounded_tensor_names))
        steps: dict[int, float] = {}
        if rounding:
            for piece in np.flatnonzero((table == _RAW) & (self._rounded_indices[tensors] >= 0)).tolist():
                inputs = self._get_values(index, source, bounds, piece)
                if step := quantization.choose_step(inputs, rounding.step_ratio):
                    steps[piece], table[piece] = step, np.float32(step).view(np.uint32) >> 16
        if (table == _RAW).all():
            return EncodedChunk(values, values, variances)
        if not table.any():
            return EncodedChunk(b"", bytes(len(values)), variances)

        raw_runs = [source[run] for run in _iterate_runs(table == _RAW, bounds)]
        output, encoded_codes = _assemble_raw_values(table, bounds, raw_runs), b""
        if rounding and steps:
            rng = np.random.default_rng([int.from_bytes(compute_digest(rounding.seed)), index])
            codes = []
            for piece, step in steps.items():
                inputs, outputs = (self._get_values(index, item, bounds, piece) for item in (source, output))
                codes.append(np.empty(len(inputs), np.int16))
                variance = quantization.round_values(inputs, step, rng, codes[-1], outputs)
                variances[self._rounded_indices[tensors][piece]] = variance
            encoded_codes = entropy.encode_codes(np.concatenate(codes))
        frame = entropy.compress_frame(table.tobytes())
        header = _HEADER.pack(len(frame), len(encoded_codes))
        data = b"".join([header, frame, encoded_codes, *(run.data for run in raw_runs)])
        return EncodedChunk(data if len(data) < len(values) else output.data, output.data, variances)

    def decode(self, index: int, data: Buffer) -> Buffer:
        """Return the values of a chunk. Raises CorruptChunkError. Only a raw value can be a NaN or an infinity."""
        _, bounds = self._list_pieces(index)
        if len(data) == bounds[-1]:
            return data
        if not len(data):
            return bytes(bounds[-1])
        if not _HEADER.size < len(data) < bounds[-1]:
            raise CorruptChunkError(f"chunk {index} of {bounds[-1]} bytes has an encoding of {len(data)}")
        try:
            return self._decode_pieces(index, memoryview(data), bounds).data
        except ValueError as error:
            raise CorruptChunkError(f"chunk {index} is corrupt: {error}") from error

    def _decode_pieces(self, index: int, data: memoryview, bounds: Array) -> Array:
        frame_size, code_size = _HEADER.unpack_from(data)
        frame_end = _HEADER.size + frame_size
        table = np.frombuffer(
            entropy.decompress_frame(data[_HEADER.size : frame_end], 2 * len(bounds[1:])), "<u2"
        )
        raw_values, raw_sizes = (
            np.frombuffer(data[frame_end + code_size :], np.uint8),
            np.diff(bounds)[table == _RAW],
        )
        if frame_end + code_size + raw_sizes.sum() != len(data):
            raise ValueError(f"its raw pieces have {len(raw_values)} bytes, expected {raw_sizes.sum()}")
        run_sizes = [run.stop - run.start for run in _iterate_runs(table == _RAW, bounds)]
        output = _assemble_raw_values(
            table, bounds, np.split(raw_values, np.cumsum(run_sizes, dtype=int))[:-1]
        )
        pieces = np.flatnonzero((table != _ZERO) & (table != _RAW)).tolist()
        if pieces:
            outputs = [self._get_values(index, output, bounds, piece) for piece in pieces]
            codes = entropy.decode_codes(data[frame_end : frame_end + code_size], sum(map(len, outputs)))
            for step, values in zip(
                (table[pieces].astype(np.uint32) << 16).view(np.float32), outputs, strict=True
            ):
                if not quantization.MIN_STEP <= step <= quantization.MAX_STEP:
                    raise ValueError(f"the step {step:g} is out of range")
                quantization.scale_codes(codes[: len(values)], step, values)
                codes = codes[len(values) :]
        return output


def _iterate_runs(is_selected: Array, bounds: Array) -> Iterator[slice]:
    """Yield the bytes of each longest run of selected pieces."""
    padded = np.concatenate([[False], is_selected, [False]])
    offsets = bounds[padded[1:] != padded[:-1]].tolist()
    return map(slice, offsets[::2], offsets[1::2])


def _assemble_raw_values(table: Array, bounds: Array, raw_runs: list[Array]) -> Array:
    """Return the bytes of a chunk whose rounded pieces are still to be written."""
    output = np.empty(bounds[-1], np.uint8)
    for run in _iterate_runs(table == _ZERO, bounds):
        output[run] = 0
    for run, values in zip(_iterate_runs(table == _RAW, bounds), raw_runs, strict=True):
        output[run] = values
    return output
