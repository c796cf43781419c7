"""The encoding of one chunk of a vector, on the wire and on disk, in both precisions.

A piece is the part of one tensor in one chunk. It is all-zero, raw or rounded. The size tells the format:

- No bytes: every piece is all-zero.
- The size of the chunk's values: they are those values. An encoding is never larger.
- Any other: _HEADER, a frame with one little-endian uint16 per piece, the codes of the rounded pieces, and the
  values of the raw ones. That uint16 is _ZERO, _RAW, or the upper half of the float32 step. A negative step marks
  a subtractive piece. If there is one, the codes start with _SIDE_HEADER and a frame with the side data of each.

Decoding depends only on the tensors' boundaries and on chunk_size. It is exact, so every peer gets the same bytes.
"""

import functools
import itertools
import struct
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from hubfleet.codec import dither, entropy, quantization
from hubfleet.codec.quantization import Rounding, Step
from hubfleet.model.arithmetic import allocate_buffer
from hubfleet.model.header import Array
from hubfleet.model.layout import Layout
from hubfleet.runtime.buffers import Buffer

MAX_EXACT_VALUE_COUNT = 4096
"""A tensor of up to this many values is never rounded."""
_HEADER = struct.Struct("<II")
"""The sizes of the pieces' frame and of the codes."""
_SIDE_HEADER = struct.Struct("<I")
"""The size of the side data's frame."""
_ZERO, _RAW = 0, 0xFFFF
_SUBTRACTIVE_BIT = 0x8000


class CorruptChunkError(ValueError):
    pass


class Piece(NamedTuple):
    """A rounded piece, or a run of raw or of all-zero ones."""

    extent: range
    """Its bytes in the vector."""
    raw_values: Buffer = b""
    step: float = 0.0
    codes: Array | None = None


class EncodedChunk(NamedTuple):
    data: Buffer
    pieces: list[Piece]
    """They have the values that data decodes to."""
    variances: Array
    """The sum of the squared rounding errors, for each of ChunkCodec.rounded_tensor_names."""
    max_errors: Array
    """The largest rounding error, for each of them."""


class _ChunkPieces(NamedTuple):
    bounds: list[int]
    """The offsets in the chunk of its pieces and of its end."""
    first_words: Array
    """The index of each piece, in units of 4 bytes."""
    tensor_indices: dict[int, int]
    """For each piece that a Rounding applies to, its index in ChunkCodec.rounded_tensor_names."""
    copies: list[int]
    """The pieces of Layout.tied_copies."""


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
        self._list_pieces = functools.cache(self._find_pieces)

    def _find_pieces(self, index: int) -> _ChunkPieces:
        start, stop = index * self.chunk_size, min((index + 1) * self.chunk_size, self.layout.vector_size)
        if not 0 <= start < stop:
            raise CorruptChunkError(f"a vector of {self.layout.vector_size} bytes has no chunk {index}")
        first, last = np.searchsorted(self._starts, [start + 1, stop]).tolist()
        bounds = [0, *(self._starts[first:last] - start).tolist(), stop - start]
        indices = self._rounded_indices[first - 1 : last].tolist()
        return _ChunkPieces(
            bounds,
            np.array(bounds[:-1], np.intp) // 4,
            {piece: item for piece, item in enumerate(indices) if item >= 0},
            np.flatnonzero(self._are_copies[first - 1 : last]).tolist(),
        )

    def split_ranges(self, chunks: range, variances: bytes | None = None) -> tuple[list[range], list[range]]:
        """Return the bytes of each piece that a Rounding applies to, and those of each run of other pieces.

        With the variances of a Checksum, a piece of a tensor without a rounding error is among the others.
        """
        edges = [chunks.start * self.chunk_size]
        for index in chunks if variances != b"" else ():
            bounds, _, tensor_indices, _ = self._list_pieces(index)
            for piece, tensor_index in tensor_indices.items():
                if variances is None or np.frombuffer(variances, "<f8")[tensor_index]:
                    edges += [index * self.chunk_size + item for item in bounds[piece : piece + 2]]
        edges.append(min(chunks.stop * self.chunk_size, self.layout.vector_size))
        ranges = list(itertools.starmap(range, itertools.pairwise(edges)))
        return ranges[1::2], [item for item in ranges[::2] if item]

    def _get_values(self, index: int, data: Buffer, start: int, stop: int) -> Array:
        size = self.layout.get_value_size(index * self.chunk_size + start)
        return np.frombuffer(data, f"<f{size}", (stop - start) // size, start)

    def _classify_pieces(self, index: int, values: Buffer, first_words: Array) -> list[int]:
        """Return _RAW or _ZERO for each piece."""
        # The first value of each piece decides, unless it is 0.
        if np.count_nonzero(np.frombuffer(values, "<u4")[first_words] << 1) == len(first_words):
            return [_RAW] * len(first_words)
        float64_section, float32_section = self.layout.split_range(index * self.chunk_size, values)
        is_nonzero = np.concatenate([(float64_section != 0).repeat(2), float32_section != 0])
        table: list[int] = np.where(np.logical_or.reduceat(is_nonzero, first_words), _RAW, _ZERO).tolist()
        return table

    def encode(
        self,
        index: int,
        values: Buffer,
        rounding: Rounding | None = None,
        *,
        clears_tied_copies: bool = False,
    ) -> EncodedChunk:
        """Encode the finite values of a chunk. Without the last two arguments that is lossless. Raises RoundingError.

        With clears_tied_copies, a tensor that Layout.finish_addition overwrites with its tied original becomes zero.
        """
        bounds, first_words, tensor_indices, copies = self._list_pieces(index)
        assert len(values) == bounds[-1], f"chunk {index} has {bounds[-1]} bytes, not {len(values)}"
        table = self._classify_pieces(index, values, first_words)
        cleared = [piece for piece in copies if table[piece] == _RAW and clears_tied_copies]
        for piece in cleared:
            table[piece] = _ZERO
        source, (variances, max_errors) = memoryview(values), np.zeros((2, len(self.rounded_tensor_names)))
        offset, side_data = index * self.chunk_size, []
        codes, code_count = np.empty(len(values) // 4 if rounding else 0, np.int16), 0
        codes_by_start: dict[int, tuple[float, Array]] = {}
        for piece, tensor_index in tensor_indices.items():
            if not rounding or table[piece] != _RAW:
                continue
            inputs = self._get_values(index, source, *bounds[piece : piece + 2])
            if step := quantization.choose_step(inputs, rounding.step_ratio):
                seed = rounding.seed + (offset + bounds[piece]).to_bytes(8, "little")
                rounded = quantization.round_values(inputs, step, seed, codes[code_count:][: len(inputs)])
                table[piece], variances[tensor_index] = _encode_step(step), rounded.squared_error
                max_errors[tensor_index] = rounded.max_error
                codes_by_start[bounds[piece]] = step.size, rounded.codes
                side_data.append(rounded.side_data)
                code_count += len(inputs)
        if (is_raw := table.count(_RAW) == len(table)) or not any(table):
            data = values if is_raw else b""
            return EncodedChunk(
                data, [Piece(range(offset, offset + len(values)), data)], variances, max_errors
            )

        pieces, encoded_codes = [], b""
        if code_count:
            encoded_codes = _join_side_data(b"".join(side_data), entropy.encode_codes(codes[:code_count]))
        for kind, start, stop in _iterate_runs(table, bounds):
            extent, raw_values = (
                range(offset + start, offset + stop),
                source[start:stop] if kind == _RAW else b"",
            )
            pieces.append(Piece(extent, raw_values, *codes_by_start.get(start, (0.0, None))))
        frame = entropy.compress_frame(struct.pack(f"<{len(table)}H", *table))
        header = _HEADER.pack(len(frame), len(encoded_codes))
        data = b"".join([header, frame, encoded_codes, *(item.raw_values for item in pieces)])
        if len(data) >= len(
            values
        ):  # A lossless raw chunk is values itself, including the sign of each zero.
            data = self.join_pieces(pieces) if code_count or cleared else values
        return EncodedChunk(data, pieces, variances, max_errors)

    def decode(self, index: int, data: Buffer) -> Buffer:
        """Return the values of a chunk. Raises CorruptChunkError. Only a raw value can be a NaN or an infinity."""
        return self.join_pieces(self.decode_pieces(index, data))

    def join_pieces(self, pieces: list[Piece]) -> Buffer:
        """Return the values of all pieces of a chunk."""
        if len(pieces) == 1 and len(pieces[0].raw_values):
            return pieces[0].raw_values
        index, offset = pieces[0].extent.start // self.chunk_size, pieces[0].extent.start
        output = allocate_buffer(pieces[-1].extent.stop - offset)
        for extent, raw_values, step, codes in pieces:
            start, stop = extent.start - offset, extent.stop - offset
            if codes is None:
                output[start:stop] = raw_values or bytes(len(extent))
            else:
                quantization.scale_codes(codes, step, self._get_values(index, output, start, stop))
        return output

    def decode_pieces(self, index: int, data: Buffer) -> list[Piece]:
        """Like decode, but the codes are not multiplied by their steps."""
        bounds, offset = self._list_pieces(index).bounds, index * self.chunk_size
        if len(data) in (0, bounds[-1]):
            return [Piece(range(offset, offset + bounds[-1]), data)]
        if not _HEADER.size < len(data) < bounds[-1]:
            raise CorruptChunkError(f"chunk {index} of {bounds[-1]} bytes has an encoding of {len(data)}")
        try:
            return list(self._iterate_pieces(memoryview(data), [offset + item for item in bounds]))
        except ValueError as error:
            raise CorruptChunkError(f"chunk {index} is corrupt: {error}") from error

    def _iterate_pieces(self, data: memoryview, bounds: list[int]) -> Iterator[Piece]:
        frame_size, code_size = _HEADER.unpack_from(data)
        frame_end = _HEADER.size + frame_size
        table = entropy.decompress_frame(data[_HEADER.size : frame_end], 2 * (len(bounds) - 1))
        runs = list(_iterate_runs(np.frombuffer(table, "<u2").tolist(), bounds))
        raw_values = data[frame_end + code_size :]
        raw_size = sum(stop - start for kind, start, stop in runs if kind == _RAW)
        if frame_end + code_size + raw_size != len(data):
            raise ValueError(f"its raw pieces have {len(raw_values)} bytes, expected {raw_size}")
        counts = [
            0 if kind in (_ZERO, _RAW) else (stop - start) // self.layout.get_value_size(start)
            for kind, start, stop in runs
        ]
        side_sizes = [
            dither.measure_side_data(count) if kind & _SUBTRACTIVE_BIT else 0
            for (kind, _, _), count in zip(runs, counts, strict=True)
        ]
        side_data, encoded_codes = _split_side_data(data[frame_end : frame_end + code_size], sum(side_sizes))
        if any(counts):
            codes = entropy.decode_codes(encoded_codes, sum(counts))
        for (kind, start, stop), count, side_size in zip(runs, counts, side_sizes, strict=True):
            if count:
                piece_codes, codes = codes[:count], codes[count:]
                if side_size:
                    piece_codes = dither.subtract_dither(piece_codes, side_data[:side_size])
                    side_data = side_data[side_size:]
                yield Piece(range(start, stop), b"", _decode_step_size(kind), piece_codes)
            else:
                size = stop - start if kind == _RAW else 0
                yield Piece(range(start, stop), raw_values[:size])
                raw_values = raw_values[size:]


def _encode_step(step: Step) -> int:
    return int.from_bytes(struct.pack("<f", step.size)[2:], "little") | _SUBTRACTIVE_BIT * step.is_subtractive


def _decode_step_size(kind: int) -> float:
    size: float = struct.unpack("<f", ((kind & ~_SUBTRACTIVE_BIT) << 16).to_bytes(4, "little"))[0]
    if not quantization.MIN_STEP <= size <= quantization.MAX_STEP:
        raise ValueError(f"the step {size:g} is out of range")
    return size


def _join_side_data(side_data: bytes, encoded_codes: bytes) -> bytes:
    if not side_data:
        return encoded_codes
    frame = entropy.compress_frame(side_data)
    return b"".join([_SIDE_HEADER.pack(len(frame)), frame, encoded_codes])


def _split_side_data(data: memoryview, size: int) -> tuple[memoryview, memoryview]:
    """Return the size bytes of side data at the start of data, and the rest of data. Raises ValueError."""
    if not size:
        return data[:0], data
    if len(data) < _SIDE_HEADER.size:
        raise ValueError(f"the side data has only {len(data)} bytes")
    frame_end = _SIDE_HEADER.size + _SIDE_HEADER.unpack_from(data)[0]
    return memoryview(entropy.decompress_frame(data[_SIDE_HEADER.size : frame_end], size)), data[frame_end:]


def _iterate_runs(table: list[int], bounds: list[int]) -> Iterator[tuple[int, int, int]]:
    """Yield the uint16 and the byte range of each rounded piece, and of each longest run of zero or of raw ones."""
    start = bounds[0]
    for kind, next_kind, stop in zip(table, [*table[1:], None], bounds[1:], strict=True):
        if kind != next_kind or kind not in (_ZERO, _RAW):
            yield kind, start, stop
            start = stop
