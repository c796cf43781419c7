"""A rateless erasure code over GF(2). No I/O. journal/erasure-code.md compares it with the alternatives.

Each STRIPE_BYTES of a payload are split into BLOCK_COUNT blocks. A symbol has, for every stripe, the XOR of the DEGREE
blocks that a hash of its seed and its index selects. So each peer computes symbols of its own without coordination,
and any REQUIRED_SYMBOL_COUNT distinct symbols decode the payloads. The constants are part of the store format.
"""

import itertools
from collections.abc import Mapping, Sequence
from typing import TypeAlias

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from hubfleet.runtime.buffers import Buffer

BLOCK_COUNT = 1024
DEGREE = 31
"""Odd, since rows of even weight never reach full rank."""
REQUIRED_SYMBOL_COUNT = BLOCK_COUNT + 32
"""Each spare symbol halves the probability of a rank below BLOCK_COUNT."""
STRIPE_WIDTH = 512
STRIPE_BYTES = BLOCK_COUNT * STRIPE_WIDTH
GROUP_SIZE = 24  # The blocks of so many symbols fit the L2 cache. It is no part of the format.

ByteMatrix: TypeAlias = NDArray[np.uint8]


def compute_symbol_size(payload_size: int) -> int:
    return -(-payload_size // BLOCK_COUNT)


def _select_blocks(seed: bytes, symbol_count: int) -> NDArray[np.intp]:
    """Return DEGREE block indexes for each symbol. An index that occurs twice cancels."""
    words = np.frombuffer(blake3(seed).digest(2 * DEGREE * symbol_count), "<u2")
    return np.array(words % BLOCK_COUNT, np.intp).reshape(symbol_count, DEGREE)


def encode_symbols(payloads: Sequence[Buffer], seed: bytes, symbol_count: int) -> memoryview:
    """Return the first symbol_count symbols of seed, concatenated."""
    indexes, column = _select_blocks(seed, symbol_count), 0
    groups = {row: indexes[row : row + GROUP_SIZE].T.copy() for row in range(0, symbol_count, GROUP_SIZE)}
    symbols = np.empty((symbol_count, sum(compute_symbol_size(len(item)) for item in payloads)), np.uint8)
    for payload in payloads:
        for start in range(0, len(payload), STRIPE_BYTES):
            stripe = np.frombuffer(payload, np.uint8)[start : start + STRIPE_BYTES]
            if padding_size := -len(stripe) % BLOCK_COUNT:
                stripe = np.concatenate([stripe, np.zeros(padding_size, np.uint8)])
            blocks = stripe.reshape(BLOCK_COUNT, -1)
            output, column = symbols[:, column : column + blocks.shape[1]], column + blocks.shape[1]
            for row, group in groups.items():
                output[row : row + GROUP_SIZE] = np.bitwise_xor.reduce(blocks.take(group, axis=0))
    return symbols.reshape(-1).data


def _invert_rows(rows: NDArray[np.intp]) -> ByteMatrix:
    """Return, for each block, the little-endian bitmap of the rows whose XOR it is. Raises ValueError."""
    row_count = len(rows)
    pivots: dict[int, int] = {}  # By leading bit. The bits from row_count on are blocks, and the others rows.
    for row_index, block_indexes in enumerate(rows.tolist()):
        equation = 1 << row_index
        for block_index in block_indexes:
            equation ^= 1 << row_count + block_index
        while (leading_bit := equation.bit_length() - 1) in pivots:
            equation ^= pivots[leading_bit]
        if leading_bit >= row_count:
            pivots[leading_bit] = equation
    if len(pivots) < BLOCK_COUNT:
        raise ValueError(f"{row_count} symbols have rank {len(pivots)}, and decoding needs {BLOCK_COUNT}")
    solutions: list[bytes] = []
    for bit in sorted(pivots):
        equation = pivots[bit] ^ 1 << bit
        while (leading_bit := equation.bit_length() - 1) >= row_count:
            equation ^= pivots[leading_bit]
        pivots[bit] = equation | 1 << bit
        solutions.append(equation.to_bytes((row_count + 7) // 8, "little"))
    return np.frombuffer(b"".join(solutions), np.uint8).reshape(BLOCK_COUNT, -1)


def _multiply_matrices(inverse: ByteMatrix, symbols: ByteMatrix) -> ByteMatrix:
    """The method of four Russians: one table has every XOR of 8 symbols, and a byte of inverse indexes it."""
    blocks, table = (np.zeros((count, symbols.shape[1]), np.uint8) for count in (BLOCK_COUNT, 256))
    for byte_index, table_indexes in enumerate(inverse.T):
        for bit, symbol in enumerate(symbols[8 * byte_index : 8 * byte_index + 8]):
            np.bitwise_xor(table[: 1 << bit], symbol, out=table[1 << bit : 2 << bit])
        blocks ^= table.take(table_indexes, axis=0)
    return blocks


def decode_symbols(symbols_by_seed: Mapping[bytes, Buffer], payload_sizes: Sequence[int]) -> list[bytearray]:
    """Return the payloads, which the caller must verify. Raises ValueError if the symbols do not determine them."""
    offsets = [0, *itertools.accumulate(map(compute_symbol_size, payload_sizes))]
    groups = [np.frombuffer(data, np.uint8).reshape(-1, offsets[-1]) for data in symbols_by_seed.values()]
    inverse = _invert_rows(np.vstack(list(map(_select_blocks, symbols_by_seed, map(len, groups)))))
    payloads = [bytearray() for _ in payload_sizes]
    for payload, size, (start, stop) in zip(
        payloads, payload_sizes, itertools.pairwise(offsets), strict=True
    ):
        for column in range(start, stop, STRIPE_WIDTH):
            stripe = np.vstack([group[:, column : min(column + STRIPE_WIDTH, stop)] for group in groups])
            payload += _multiply_matrices(inverse, stripe).tobytes()
        del payload[size:]
    return payloads
