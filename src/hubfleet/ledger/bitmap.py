"""Sets of peer ids as bitmaps: bit i of an int, or of little-endian bytes, stands for peer i."""

from collections.abc import Iterable

import numpy as np

MAX_SHIFTED_BIT_COUNT = 64  # Each shift copies the bitmap, so more bits take quadratic time.


def make_bitmap(peer_ids: Iterable[int]) -> int:
    bitmap, indexes = 0, list(peer_ids)
    if len(indexes) > MAX_SHIFTED_BIT_COUNT:
        return decode_bitmap(np.packbits(np.bincount(indexes) > 0, bitorder="little").tobytes())
    for peer_id in indexes:
        bitmap |= 1 << peer_id
    return bitmap


def has_bit(bitmap: int, index: int) -> bool:
    return bool(bitmap >> index & 1)


def list_bits(bitmap: int) -> list[int]:
    bits = np.unpackbits(np.frombuffer(encode_bitmap(bitmap), np.uint8), bitorder="little")
    indexes: list[int] = bits.nonzero()[0].tolist()
    return indexes


def encode_bitmap(bitmap: int) -> bytes:
    return bitmap.to_bytes((bitmap.bit_length() + 7) // 8, "little")


def decode_bitmap(data: bytes) -> int:
    return int.from_bytes(data, "little")
