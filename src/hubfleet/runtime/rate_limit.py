"""Token buckets, one for each client. Time is passed in."""

from collections.abc import Hashable

MAX_CLIENT_COUNT = 8192


class RateLimiter:
    """Allows each client burst_size events at once, and events_per_second in the long run."""

    def __init__(self, events_per_second: float, burst_size: int) -> None:
        self._interval = 1 / events_per_second
        self._burst_seconds = (burst_size - 0.5) / events_per_second
        self._full_times: dict[Hashable, float] = {}
        """When each client's bucket is full again, in the order of last use."""

    def get_delay(self, client: Hashable, now: float) -> float:
        """Return the seconds until the client's next event is within the limit."""
        return max(0.0, self._full_times.get(client, now) - self._burst_seconds - now)

    def record_event(self, client: Hashable, now: float) -> None:
        self._full_times[client] = max(self._full_times.pop(client, now), now) + self._interval
        if len(self._full_times) > MAX_CLIENT_COUNT:
            del self._full_times[next(iter(self._full_times))]

    def admit_event(self, client: Hashable, now: float) -> bool:
        """Record an event and return True, unless it exceeds the limit."""
        if self.get_delay(client, now):
            return False
        self.record_event(client, now)
        return True
