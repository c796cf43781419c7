"""Measures a link's rate as the confirmed bytes over the time in which bytes moved.

So neither an outage, a hung receiver, a wait for the sender's own input nor a concurrent transfer lowers it.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import NamedTuple

from hubfleet.runtime.tasks import get_time


class MeterReading(NamedTuple):
    byte_count: int
    seconds: float


class LinkMeter:
    def __init__(self, get_max_gap_seconds: Callable[[], float]) -> None:
        """A time without any progress counts for at most get_max_gap_seconds."""
        self.reading = MeterReading(0, 0.0)
        """Only the difference of two readings has a meaning."""
        self._get_max_gap_seconds = get_max_gap_seconds
        self._request_count = 0
        self._progress_time = 0.0

    def note_progress(self, byte_count: int = 0) -> None:
        """Call this at least once in get_max_gap_seconds while a long request advances."""
        if self._request_count:
            gap_seconds = min(get_time() - self._progress_time, self._get_max_gap_seconds())
            self.reading = MeterReading(
                self.reading.byte_count + byte_count, self.reading.seconds + gap_seconds
            )
            self._progress_time = get_time()

    @contextmanager
    def measure_request(self, byte_count: int) -> Iterator[None]:
        """Enclose a request with that payload. Its bytes count unless it raises."""
        if not self._request_count:
            self._progress_time = get_time()
        self._request_count += 1
        try:
            yield
            self.note_progress(byte_count)
        finally:
            self._request_count -= 1
