"""Lossless compression of small integers, to within a few percent of their entropy.

A symbol has 2, 4 or 8 bits, and its highest value is an escape: that code is in a second stream. The codes are cut
into 8 / bit_count equal parts, and byte i has symbol i of each. Zstandard then gives each byte a Huffman code.
"""

import struct
import threading

import numpy as np
import zstandard

from hubfleet.model.header import Array
from hubfleet.runtime.buffers import Buffer

_HEADER = struct.Struct("<BI")
"""The bit count of a symbol, and the size of the symbols' frame. The escaped codes' frame follows that."""
_MAX_MEAN_SQUARE_BY_BIT_COUNT = {2: 0.5, 4: 14.0, 8: float("inf")}
"""With larger codes, the escapes cost more than the packing saves. See journal/chunk-format.md."""
_SAMPLE_STRIDE = 37
_PARAMETERS = zstandard.ZstdCompressionParameters(
    strategy=zstandard.STRATEGY_FAST, window_log=17, hash_log=6, chain_log=6, search_log=1, min_match=7
)
"""Matches among random symbols cost time and bytes, so these find little but runs."""


class _Contexts(threading.local):
    """A Zstandard context is not thread-safe, and takes longer to create than a small frame to process."""

    def __init__(self) -> None:
        self.compressor = zstandard.ZstdCompressor(compression_params=_PARAMETERS)
        self.decompressor = zstandard.ZstdDecompressor()


_contexts = _Contexts()


def compress_frame(data: Buffer) -> bytes:
    return _contexts.compressor.compress(data)


_EMPTY_FRAME = compress_frame(b"")


def decompress_frame(frame: Buffer, size: int) -> bytes:
    """Raises ValueError unless frame has size bytes. No more than those are allocated."""
    try:
        if (stated_size := zstandard.frame_content_size(frame)) != size:
            raise ValueError(f"a frame states {stated_size} bytes, expected {size}")
        return _contexts.decompressor.decompress(frame, allow_extra_data=False)
    except zstandard.ZstdError as error:
        raise ValueError(f"a frame is corrupt: {error}") from error


def encode_codes(codes: Array) -> bytes:
    """codes is a non-empty int16 array, with magnitudes below 2^15 - 2^7."""
    sample = np.minimum(np.abs(codes[::_SAMPLE_STRIDE], dtype=np.int64), 16)
    mean_square = int(sample @ sample) / len(sample)
    bit_count = next(count for count, limit in _MAX_MEAN_SQUARE_BY_BIT_COUNT.items() if mean_square <= limit)
    escape, part_count = 2**bit_count - 1, 8 // bit_count
    shifted = (codes + escape // 2).view(np.uint16)  # A code below the range wraps around to above it.
    parts = np.empty((part_count, -(-len(codes) // part_count)), np.uint8)
    symbols, escaped_frame = parts.reshape(-1), _EMPTY_FRAME
    symbols[: len(codes)], symbols[len(codes) :] = shifted, 0
    if shifted.max() >= escape:
        (indices,) = (shifted >= escape).nonzero()
        symbols[indices] = escape
        escaped_frame = compress_frame(codes[indices].astype("<i2").view(np.uint8).reshape(-1, 2).T.tobytes())
    for index in range(1, part_count):
        parts[index] *= np.uint8(1 << bit_count * index)
        parts[0] |= parts[index]
    frame = compress_frame(parts[0].data)
    return b"".join([_HEADER.pack(bit_count, len(frame)), frame, escaped_frame])


def decode_codes(data: memoryview, count: int) -> Array:
    """Return count codes, as int8 if they fit and otherwise as int16. Raises ValueError."""
    if len(data) < _HEADER.size:
        raise ValueError(f"the codes have only {len(data)} bytes")
    bit_count, frame_size = _HEADER.unpack_from(data)
    if bit_count not in _MAX_MEAN_SQUARE_BY_BIT_COUNT:
        raise ValueError(f"a symbol cannot have {bit_count} bits")
    escape, part_count, frame_end = 2**bit_count - 1, 8 // bit_count, _HEADER.size + frame_size
    packed = np.frombuffer(
        decompress_frame(data[_HEADER.size : frame_end], -(-count // part_count)), np.uint8
    )
    symbols = _unpack_symbols(packed, bit_count)[:count]
    codes: Array = (symbols - np.uint8(escape // 2)).view(np.int8)
    if data[frame_end:] == _EMPTY_FRAME and symbols.max() < escape:
        return codes
    (indices,) = (symbols == escape).nonzero()
    byte_planes = np.frombuffer(decompress_frame(data[frame_end:], 2 * len(indices)), np.uint8)
    escaped = byte_planes.reshape(2, -1).T.copy().view("<i2").reshape(-1)
    if escaped.min(initial=0) < -128 or escaped.max(initial=0) > 127:
        codes = codes.astype(np.int16)
    codes[indices] = escaped
    return codes


def _unpack_symbols(packed: Array, bit_count: int) -> Array:
    if bit_count == 8:
        return packed
    parts, mask = np.empty((8 // bit_count, len(packed)), np.uint8), np.uint8(2**bit_count - 1)
    np.bitwise_and(packed, mask, out=parts[0])
    for index in range(1, len(parts)):  # Unlike a shift of bytes, their division is vectorized.
        np.floor_divide(packed, np.uint8(1 << bit_count * index), out=parts[index])
    if len(parts) > 2:
        parts[1:-1] &= mask
    return parts.reshape(-1)
