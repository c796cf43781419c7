"""The keys that were included or rejected inside the staleness window."""

from collections.abc import Iterable
from functools import cached_property
from typing import Self

import msgspec

from hubfleet.ledger.bitmap import decode_bitmap, encode_bitmap
from hubfleet.ledger.record import Update, UpdateKey
from hubfleet.runtime.buffers import compute_digest


class SettledKeys(msgspec.Struct, frozen=True, dict=True):
    """One bitmap of peers per base round. Each record commits to the digest of this set."""

    oldest_base_round: int = 0
    """An unsettled update with a lower base round has expired."""
    bitmaps: dict[int, bytes] = {}

    @cached_property
    def digest(self) -> bytes:
        return compute_digest(msgspec.msgpack.encode((self.oldest_base_round, sorted(self.bitmaps.items()))))

    def is_open(self, key: UpdateKey) -> bool:
        """Return whether an update with this key can still be included."""
        peer, base_round = key
        if base_round < self.oldest_base_round:
            return False
        bitmap = self.bitmaps.get(base_round, b"")
        return peer >> 3 >= len(bitmap) or not bitmap[peer >> 3] >> (peer & 7) & 1

    def add(self, updates: Iterable[Update], round_number: int, max_staleness: int) -> Self:
        """Return the set after round_number settles updates. Raises ValueError if a key is not open.

        max_staleness is that of the round after round_number.
        """
        changed: dict[int, int] = {}
        for update in updates:
            base_round, bit = update.base_round, 1 << update.peer
            bitmap = changed.get(base_round)
            if bitmap is None:
                if not self.oldest_base_round <= base_round < round_number:
                    raise ValueError(f"update {update.id} is outside the window of round {round_number}")
                bitmap = decode_bitmap(self.bitmaps.get(base_round, b""))
            if bitmap & bit:
                raise ValueError(f"the key of update {update.id} is already settled")
            changed[base_round] = bitmap | bit
        oldest_base_round = max(self.oldest_base_round, round_number - max_staleness)
        bitmaps = self.bitmaps | {base_round: encode_bitmap(bitmap) for base_round, bitmap in changed.items()}
        for base_round in range(self.oldest_base_round, oldest_base_round):
            bitmaps.pop(base_round, None)
        return type(self)(oldest_base_round, bitmaps)
