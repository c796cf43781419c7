"""The progress rule, which decides when any slow worker gets a backup. No I/O: time is an argument.

A worker is judged only by its count of finished chunks, so the rule covers every cause of slowness.
"""

import math
from collections import deque
from collections.abc import Callable


class Progress:
    """The chunks that one worker has yet to finish."""

    def __init__(self, remaining_count: int, now: float, window_seconds: float) -> None:
        """The rate is measured over the last window_seconds, and no shorter delay is worth a backup."""
        self.remaining_count = remaining_count
        self._start_time = now
        self._window_seconds = window_seconds
        self._samples = deque([(now, remaining_count)])

    def set_remaining_count(self, count: int, now: float) -> None:
        if count > self.remaining_count:
            self._samples.clear()
        if count != self.remaining_count:
            self.remaining_count = count
            self._samples.append((now, count))

    @property
    def duration(self) -> float:
        """The seconds that the work took, or infinity while it is unfinished."""
        return math.inf if self.remaining_count else self._samples[-1][0] - self._start_time

    def estimate_chunk_seconds(self, now: float) -> float:
        """Return the recent time per chunk, assuming that the chunk in progress is about to finish."""
        while len(self._samples) > 1 and self._samples[1][0] <= now - self._window_seconds:
            self._samples.popleft()
        time, count = self._samples[0]
        return (now - time) / (count - self.remaining_count + 1)

    def estimate_remaining_seconds(self, now: float) -> float:
        return self.remaining_count * self.estimate_chunk_seconds(now)

    def estimate_duration(self, now: float) -> float:
        return min(self.duration, now - self._start_time + self.estimate_remaining_seconds(now))

    def needs_backup(self, now: float, expected_seconds: float, replacement_seconds: float) -> bool:
        """Return whether the work is overdue, and its rest takes longer than a replacement would."""
        return (
            now - self._start_time > max(self._window_seconds, expected_seconds)
            and self.estimate_remaining_seconds(now) > self._window_seconds + replacement_seconds
        )


class RateMeter:
    """The bytes per second of one direction of a link."""

    def __init__(self, get_window_seconds: Callable[[], float]) -> None:
        self.total_bytes = 0
        self._get_window_seconds = get_window_seconds
        self._samples: deque[tuple[float, int]] = deque()
        """The time of each addition within the window, and total_bytes before it."""

    def add_bytes(self, size: int, now: float) -> None:
        self._samples.append((now, self.total_bytes))
        self.total_bytes += size
        self._drop_samples(now)

    def get_rate(self, now: float) -> float:
        self._drop_samples(now)
        return (self.total_bytes - self._samples[0][1]) / self._get_window_seconds() if self._samples else 0.0

    def _drop_samples(self, now: float) -> None:
        while self._samples and self._samples[0][0] < now - self._get_window_seconds():
            self._samples.popleft()
