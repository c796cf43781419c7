"""Byte buffers and the hash that protects them."""

from typing import TypeAlias

import msgspec
from blake3 import blake3

Buffer: TypeAlias = bytes | bytearray | memoryview
"""Contiguous bytes. A memoryview has format "B", so that len() is its size in bytes."""

DIGEST_SIZE = 16


def compute_digest(data: Buffer) -> bytes:
    """Return the 128-bit BLAKE3 digest of data."""
    return blake3(data).digest(DIGEST_SIZE)


def compute_message_digest(value: object) -> bytes:
    """Return the digest of the MessagePack encoding of value."""
    return compute_digest(msgspec.msgpack.encode(value))


def compute_block_digests(data: Buffer, block_size: int) -> list[bytes]:
    """Return the digest of each block_size bytes of data. The last block may be shorter."""
    view = memoryview(data)
    return [compute_digest(view[start : start + block_size]) for start in range(0, len(view), block_size)]
