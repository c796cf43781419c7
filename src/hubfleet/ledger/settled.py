"""The keys that can no longer be included: one bitmap per base round of the staleness window, and lists below it."""

from collections.abc import Sequence
from functools import cached_property
from typing import Self

import msgspec

from hubfleet.ledger.bitmap import decode_bitmap, encode_bitmap, list_bits
from hubfleet.ledger.record import Update, UpdateKey, index_keys
from hubfleet.ledger.settled_lists import SettledLists, add_keys, is_open_below_window, list_base_rounds
from hubfleet.runtime.buffers import compute_message_digest


class SettledKeys(msgspec.Struct, frozen=True, dict=True):
    """Each record commits to the digest of this set."""

    oldest_base_round: int = 0
    """The start of the staleness window. An owner takes no new update with a lower base round."""
    bitmaps: dict[int, bytes] = {}
    """For each base round of the window, the peers whose key is settled."""
    closed_round_count: int | None = None
    """Every key with a lower base round is closed. None in round 0, and after a record of store versions 1 to 4,
    which closed every key below the window."""
    lists: SettledLists = ()
    replacement_round: int = 0
    """Every key with a lower base round is closed, since this round has replaced the model."""

    @cached_property
    def digest(self) -> bytes:
        window = self.oldest_base_round, sorted(self.bitmaps.items())
        is_legacy = self.closed_round_count is None
        fields = window if is_legacy else (*window, self.closed_round_count, self.lists)
        return compute_message_digest((fields, self.replacement_round) if self.replacement_round else fields)

    @property
    def lowest_open_base_round(self) -> int:
        return self.oldest_base_round if self.closed_round_count is None else self.closed_round_count

    def is_open(self, key: UpdateKey) -> bool:
        """Return whether an update with this key can still be included."""
        return key[1] >= self.replacement_round and self.is_unsettled(key)

    def is_unsettled(self, key: UpdateKey) -> bool:
        """Return whether key is open, or only a replacement of the model has closed it."""
        if key[1] >= self.oldest_base_round:
            return not self.is_known_settled(key)
        return key[1] >= self.lowest_open_base_round and is_open_below_window(self.lists, *key)

    def is_known_settled(self, key: UpdateKey) -> bool:
        """If key is closed and this is False, only the records show whether it was settled or has expired."""
        peer, base_round = key
        if base_round < self.oldest_base_round:
            return base_round in list_base_rounds(self.lists, peer)
        bitmap = self.bitmaps.get(base_round, b"")
        return peer >> 3 < len(bitmap) and bool(bitmap[peer >> 3] >> (peer & 7) & 1)

    def list_later_base_rounds(self, key: UpdateKey) -> list[int]:
        """Return the base rounds above that of key whose keys of the same owner are known to be settled."""
        peer, base_round = key
        candidates = (*list_base_rounds(self.lists, peer), *self.bitmaps)
        return [item for item in candidates if item > base_round and self.is_known_settled((peer, item))]

    def add(
        self, updates: Sequence[Update], round_number: int, max_staleness: int, replacement_round: int = 0
    ) -> Self:
        """Return the set after round_number settles updates. Raises ValueError if a key is not open.

        max_staleness and replacement_round are those of the round after round_number.
        """
        added = index_keys(updates)
        if sum(map(int.bit_count, added.values())) < len(updates):
            raise ValueError(f"a key is already settled by another update of round {round_number}")
        for base_round, owners in added.items():
            if base_round >= round_number:
                raise ValueError(f"base round {base_round} is too new for round {round_number}")
            if base_round >= max(self.oldest_base_round, self.replacement_round):
                owners &= decode_bitmap(self.bitmaps.get(base_round, b""))  # The other keys are open.
            if closed := [peer for peer in list_bits(owners) if not self.is_open((peer, base_round))]:
                raise ValueError(f"the key {closed[0], base_round} is already settled or closed")
        bitmaps = self.bitmaps | {
            base_round: encode_bitmap(bitmap | decode_bitmap(self.bitmaps.get(base_round, b"")))
            for base_round, bitmap in added.items()
        }
        oldest_base_round = max(self.oldest_base_round, round_number - max_staleness)
        owners_below_window = {
            base_round: list_bits(decode_bitmap(bitmaps.pop(base_round)))
            for base_round in (*added, *range(self.oldest_base_round, oldest_base_round))
            if base_round < oldest_base_round and base_round in bitmaps
        }
        lists = add_keys(self.lists, owners_below_window)
        return type(self)(oldest_base_round, bitmaps, self.lowest_open_base_round, lists, replacement_round)

    def to_legacy(self) -> Self:
        """Return the set with every key below the window closed, as store versions 1 to 4 had it."""
        return type(self)(self.oldest_base_round, self.bitmaps)
