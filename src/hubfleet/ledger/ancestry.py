"""The hashes of a record's ancestors, to which the record commits with one digest (rule S11). No I/O.

The list has 16 bytes per round and outlives the records, so any peer can tell whether a record of any earlier
round is on its branch. It starts at the last record without that digest: round 0, or the last round that a
release with store version 1 or 2 proposed.
"""

from dataclasses import dataclass
from functools import cached_property
from typing import Self

from hubfleet.runtime.buffers import DIGEST_SIZE, compute_digest

BLOCK_ROUND_COUNT = 256
"""Full blocks are shared between ledgers and hashed once, so a round's cost does not grow with the history."""


@dataclass(frozen=True)
class Ancestry:
    first_round: int
    blocks: tuple[bytes, ...] = ()
    blocks_digest: bytes = b""
    tail: bytes = b""
    """The hashes after blocks, fewer than BLOCK_ROUND_COUNT."""

    @property
    def tail_round(self) -> int:
        """The round of the first hash in tail."""
        return self.first_round + len(self.blocks) * BLOCK_ROUND_COUNT

    @property
    def stop_round(self) -> int:
        """The round of the record whose ancestors these are."""
        return self.tail_round + len(self.tail) // DIGEST_SIZE

    @cached_property
    def digest(self) -> bytes:
        return compute_digest(self.stop_round.to_bytes(8) + self.blocks_digest + self.tail)

    def extend(self, hashes: bytes) -> Self:
        """Return the list with hashes, the concatenated record hashes from stop_round on."""
        data, digest, block_size = self.tail + hashes, self.blocks_digest, BLOCK_ROUND_COUNT * DIGEST_SIZE
        full_size = len(data) - len(data) % block_size
        blocks = tuple(data[start : start + block_size] for start in range(0, full_size, block_size))
        for block in blocks:
            digest = compute_digest(digest + block)
        return type(self)(self.first_round, self.blocks + blocks, digest, data[full_size:])

    def get_hashes(self, start_round: int, stop_round: int) -> bytes:
        """Return the concatenated hashes of the rounds in [start_round, stop_round) that the list has."""
        start, stop = (
            max(0, number - self.first_round) * DIGEST_SIZE for number in (start_round, stop_round)
        )
        block_size = BLOCK_ROUND_COUNT * DIGEST_SIZE
        first_index, last_index = start // block_size, stop // block_size
        data = b"".join(self.blocks[first_index : last_index + 1])
        if first_index <= len(self.blocks) <= last_index:
            data += self.tail
        offset = first_index * block_size
        return data[start - offset : max(start, stop) - offset]
