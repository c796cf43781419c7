"""Delay-based flow control for bulk transfers.

TCP alone fills whatever queue a modem has, and control traffic then waits behind it. A pacer limits
the bytes in flight, over all connections in one direction, to what completes in TARGET_DELAY.
"""

import bisect
import enum
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager

from hubfleet.runtime.tasks import Signal, get_time

TARGET_DELAY = 0.5
CONGESTED_DELAY = 2.0
MAX_ROUND_TRIP_SECONDS = 0.8
"""Of a satellite link. If no reply was faster, they have all waited in a queue."""
MIN_WINDOW_BYTES = 128 * 2**10
MIN_SMALL_MODEL_WINDOW_BYTES = 16 * 2**10
MAX_WINDOW_BYTES = 8 * 2**20
MAX_REQUEST_BYTES = 2**20
MIN_REQUEST_COUNT = 16
MIN_BYTES_PER_SECOND = 16_000
INITIAL_BYTES_PER_SECOND = 2e6


class Priority(enum.IntEnum):
    """A request waits while any with a lower value is queued or in flight. Control messages bypass the pacer."""

    ROUND = 0
    CATCH_UP = 1
    ARCHIVE = 2


class Pacer:
    def __init__(self, initial_window_bytes: int | None = None, model_size: float = math.inf) -> None:
        """With a small model_size the window can be smaller, since a link of very low rate can carry that model."""
        self._model_size = model_size
        self._min_window_bytes = min(MIN_WINDOW_BYTES, max(MIN_SMALL_MODEL_WINDOW_BYTES, model_size / 8))
        self._min_bytes_per_second = MIN_BYTES_PER_SECOND * self._min_window_bytes / MIN_WINDOW_BYTES
        # A request cannot be withdrawn, so it must be short even on the slowest link that can carry the model.
        self._max_request_bytes = min(
            MAX_REQUEST_BYTES, max(MIN_WINDOW_BYTES, model_size / MIN_REQUEST_COUNT)
        )
        self.window_bytes = float(initial_window_bytes or 2 * MIN_WINDOW_BYTES)
        self._bytes_per_second = INITIAL_BYTES_PER_SECOND
        self._min_round_trip_seconds = math.inf
        self._in_flight_bytes = 0
        self._in_flight_counts: Counter[Priority] = Counter()
        self._queues: defaultdict[Priority, list[tuple[int, int]]] = defaultdict(list)
        self._sequence = itertools.count()
        self._changed = Signal()

    @property
    def request_bytes(self) -> int:
        """The size that the next request should have."""
        return int(min(self._max_request_bytes, self.window_bytes / 4))

    @property
    def has_latency(self) -> bool:
        """Whether the round trip alone takes over half of TARGET_DELAY."""
        return TARGET_DELAY / 2 < self._min_round_trip_seconds <= MAX_ROUND_TRIP_SECONDS

    @property
    def is_latency_bound(self) -> bool:
        """Whether requests have their largest size, and still spend most of their time on the round trip."""
        return self.has_latency and self.request_bytes >= MAX_REQUEST_BYTES

    @property
    def has_queue(self) -> bool:
        return any(self._queues.values())

    def has_room(self, priority: Priority, extra_count: int = 0) -> bool:
        """Two requests and extra_count more are always allowed, so that one slow peer cannot stop the others."""
        if any(self._in_flight_counts[item] or self._queues[item] for item in Priority if item < priority):
            return False
        return self._in_flight_counts[priority] < 2 + extra_count or self._in_flight_bytes < self.window_bytes

    def get_extra_timeout(self) -> float:
        """Return a generous estimate of the time that the bytes in flight need."""
        return 2 * self._in_flight_bytes / self._bytes_per_second

    def start(self, size: int, priority: Priority) -> float:
        """Count size bytes as in flight, and return the start time to pass to finish."""
        self._in_flight_bytes += size
        self._in_flight_counts[priority] += 1
        return get_time()

    def finish(self, size: int, priority: Priority, start_time: float, error: BaseException | None) -> None:
        delay = max(get_time() - start_time, 1e-3)
        if error is None:
            self._bytes_per_second = max(self._min_bytes_per_second, self._in_flight_bytes / delay)
        elif isinstance(error, TimeoutError):
            self._bytes_per_second = max(
                self._min_bytes_per_second, min(self._bytes_per_second, INITIAL_BYTES_PER_SECOND) / 2
            )
        if error is None or delay > CONGESTED_DELAY:
            self._adjust_window(size, delay)
        self._in_flight_bytes -= size
        self._in_flight_counts[priority] -= 1
        self._changed.notify()

    def limit_window(self, bytes_per_second: float) -> None:
        """Restart from a window that a link of that rate carries in CONGESTED_DELAY. Prompt replies widen it."""
        self.window_bytes = min(self.window_bytes, bytes_per_second * CONGESTED_DELAY)

    def note_round_trip(self, seconds: float) -> None:
        self._min_round_trip_seconds = min(self._min_round_trip_seconds, seconds)

    def _adjust_window(self, size: int, delay: float) -> None:
        if self._min_round_trip_seconds <= MAX_ROUND_TRIP_SECONDS:
            # Latency counts for at most half of TARGET_DELAY, since no smaller window would shorten it.
            delay -= max(0.0, self._min_round_trip_seconds - TARGET_DELAY / 2)
        # A long round trip alone must not shrink the window below MIN_WINDOW_BYTES.
        window_bytes, min_bytes = self.window_bytes, min(self.window_bytes, MIN_WINDOW_BYTES)
        if delay > CONGESTED_DELAY:
            # A small model never fills a large window, which would take a whole transfer to shrink.
            window_bytes, min_bytes = min(window_bytes, self._model_size / 4), self._min_window_bytes
        window_bytes += size * (TARGET_DELAY - delay) / max(TARGET_DELAY, delay)
        self.window_bytes = min(MAX_WINDOW_BYTES, max(min_bytes, window_bytes))

    def note_late_reply(self, size: int, start_time: float) -> None:
        """Lengthen the timeouts after a request has succeeded that finish had counted as timed out."""
        rate = size / max(get_time() - start_time, 1e-3)
        self._bytes_per_second = max(self._min_bytes_per_second, min(self._bytes_per_second, rate))

    @asynccontextmanager
    async def reserve(
        self, size: int, priority: Priority, order: int = 0
    ) -> AsyncIterator[Callable[[int], None]]:
        """Wait for room for one request of size bytes. Each priority serves the lowest order first, then by arrival.

        Yields a function that corrects size, so that a short reply does not widen the window as a full one would.
        """

        def correct_size(actual_size: int) -> None:
            nonlocal size
            self._in_flight_bytes += actual_size - size
            size = actual_size

        ticket, queue = (order, next(self._sequence)), self._queues[priority]
        bisect.insort(queue, ticket)
        try:
            await self._changed.wait_until(lambda: queue[0] is ticket and self.has_room(priority))
        finally:
            queue.remove(ticket)
            self._changed.notify()
        start_time = self.start(size, priority)
        try:
            yield correct_size
        except BaseException as error:
            self.finish(size, priority, start_time, error)
            raise
        self.finish(size, priority, start_time, None)
