"""The rounds that include no update and keep their parent's model, such as those of a pin or a pause. No I/O.

They do not lower a weight, and do not take the place of a trained model in keep_rounds. A round that a release with
store version 7 or earlier proposed is never listed, so its weights and expiries stay. See journal/unchanged-rounds.md.
"""

import bisect
from functools import cached_property
from typing import Self

import msgspec

from hubfleet.ledger.bitmap import decode_bitmap, encode_bitmap
from hubfleet.ledger.roster import Roster
from hubfleet.runtime.buffers import compute_message_digest


class UnchangedRounds(msgspec.Struct, frozen=True, array_like=True, dict=True):
    """Each record commits to the digest of this set."""

    bitmap: bytes = b""
    """By round number."""
    first_kept_rounds: tuple[int, ...] = ()
    """For the last entries of Roster.expiries, the result of find_first_kept_round when each was added."""

    @cached_property
    def digest(self) -> bytes:
        """Empty for the empty set, which is that of every record of store versions 1 to 7."""
        return compute_message_digest(self) if self.bitmap or self.first_kept_rounds else b""

    def __contains__(self, round_number: int) -> bool:
        index = round_number >> 3
        return 0 <= index < len(self.bitmap) and bool(self.bitmap[index] >> (round_number & 7) & 1)

    def find_changed_round(self, round_number: int) -> int:
        """Return the latest round up to round_number that is not listed."""
        if round_number not in self:
            return round_number
        index = round_number >> 3
        if clear_bits := ~self.bitmap[index] & (1 << (round_number & 7)) - 1:
            return 8 * index + clear_bits.bit_length() - 1
        earlier = self.bitmap[:index].rstrip(b"\xff")  # Round 0 is never listed.
        return 8 * (len(earlier) - 1) + (earlier[-1] ^ 0xFF).bit_length() - 1

    def count_after(self, round_number: int) -> int:
        start_round = round_number + 1
        return (decode_bitmap(self.bitmap[start_round >> 3 :]) >> (start_round & 7)).bit_count()

    def count_admin_rounds(self, roster: Roster, last_round: int) -> int:
        """Return how many rounds up to last_round are in a pause, or have a change and no update.

        roster must have each change up to last_round, and this set each round up to the last of those changes.
        """
        bounds = [min(number, last_round) for number in (*roster.pause_rounds, last_round)]
        paused_count = sum(end - start for start, end in zip(bounds[::2], bounds[1::2], strict=False))
        change_rounds = (item.first_round - 1 for item in roster.versions[1:])
        empty_rounds = {*filter(self.__contains__, change_rounds), *roster.replacement_rounds}
        return paused_count + sum(
            number <= last_round and roster.get_sharing_round(number) == number for number in empty_rounds
        )

    def find_first_kept_round(self, keep_rounds: int, latest_round: int) -> int:
        """Return the oldest of the last keep_rounds rounds that are not listed. Round 0 has no trained model."""

        def is_kept(round_number: int) -> bool:
            return latest_round - round_number - self.count_after(round_number) < keep_rounds

        return bisect.bisect_left(range(latest_round + 1), True, lo=1, key=is_kept)

    def add(self, round_number: int | None, first_kept_rounds: tuple[int, ...]) -> Self:
        """Return the set with round_number, unless that is None, and with further first_kept_rounds."""
        bitmap = self.bitmap
        if round_number is not None:
            bitmap = encode_bitmap(decode_bitmap(bitmap) | 1 << round_number)
        return type(self)(bitmap, self.first_kept_rounds + first_kept_rounds)
