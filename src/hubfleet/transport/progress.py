"""The progress rule, which decides when any slow worker gets a backup. No I/O: time is an argument.

A worker is judged only by its count of finished chunks, so the rule covers every cause of slowness.
"""

import math
from collections import deque


class Progress:
    """The chunks that one worker has yet to finish."""

    def __init__(self, remaining_count: int, now: float, window_seconds: float) -> None:
        """The rate is measured over the last window_seconds, and no shorter delay is worth a backup."""
        self.remaining_count = remaining_count
        self.start_time = now
        self._window_seconds = window_seconds
        self._samples = deque([(now, remaining_count)])

    def set_remaining_count(self, count: int, now: float) -> None:
        if count > self.remaining_count:
            self._samples.clear()
        if count != self.remaining_count:
            self.remaining_count = count
            self._samples.append((now, count))

    def skip_chunks(self, count: int) -> None:
        """Subtract chunks that were finished before the start, and so show no rate."""
        self.remaining_count -= count
        self._samples = deque((time, remaining_count - count) for time, remaining_count in self._samples)

    @property
    def duration(self) -> float:
        """The seconds that the work took, or infinity while it is unfinished."""
        return math.inf if self.remaining_count else self._samples[-1][0] - self.start_time

    def estimate_chunk_seconds(self, now: float) -> float:
        """Return the recent time per chunk, assuming that the chunk in progress is about to finish."""
        while len(self._samples) > 1 and self._samples[1][0] <= now - self._window_seconds:
            self._samples.popleft()
        time, count = self._samples[0]
        return (now - time) / (count - self.remaining_count + 1)

    def estimate_remaining_seconds(self, now: float) -> float:
        return self.remaining_count * self.estimate_chunk_seconds(now)

    def needs_backup(self, now: float, expected_seconds: float, replacement_seconds: float) -> bool:
        """Return whether the work is overdue, and its rest takes longer than a replacement would."""
        return (
            now - self.start_time > max(self._window_seconds, expected_seconds)
            and self.estimate_remaining_seconds(now) > self._window_seconds + replacement_seconds
        )
