"""The total order of recoveries (rule S11). It only stops peers, and never chooses between rounds. No I/O."""

from typing import NamedTuple


class Epoch(NamedTuple):
    """The rounds from one recovery to the next. Along one history, the epochs increase."""

    generation: int = 0
    first_round: int = 0
    """Orders the recoveries of store versions 1 to 3, whose generation is 0. Otherwise it is 0, since the freeze
    order names the epoch before the recovery's round is known."""
    timeline_id: bytes = b""

    def get_successor(self) -> "Epoch":
        """Return the lowest value above this one. No recovery has it, since timeline ids have a fixed length."""
        return self._replace(timeline_id=self.timeline_id + b"\0")


FIRST_EPOCH = Epoch()
"""That of a history without a recovery."""
