"""Bounds the payload bytes that all senders of vectors together have in flight to one peer.

A payload is in memory from its first byte until it is verified. So each reply gives its sender a window, and the
windows share one budget. Refusing a payload instead would waste the sender's uplink. See journal/hub-admission.md.

A shard that stays in memory needs that memory anyway. So the windows of shards first use the free space of the hub's
shard buffer, and only the excess counts against the budget. See journal/queue-at-the-slowest-hub.md.
"""

from collections.abc import AsyncIterator, Callable, Hashable
from contextlib import asynccontextmanager
from dataclasses import dataclass

from hubfleet.runtime.tasks import Signal
from hubfleet.transport.pacer import MAX_REQUEST_BYTES

BUDGET_REQUEST_COUNT = 32
"""The sum of all windows, in requests of MAX_REQUEST_BYTES. A sender without a window still sends single blocks."""
WINDOW_REQUEST_COUNT = 4
"""The largest window, in the same unit."""


def get_receive_budget() -> int:
    return BUDGET_REQUEST_COUNT * MAX_REQUEST_BYTES


@dataclass
class _Grant:
    remaining_bytes: int
    held_bytes: int
    """What the sender may have in flight. After a smaller window, it shrinks only as its payloads arrive."""
    expiry_time: float
    is_shard: bool


class ReceiveWindows:
    """No I/O: time is an argument. A key identifies one sender of one vector."""

    def __init__(self, get_free_buffer_bytes: Callable[[], int] = lambda: 0) -> None:
        self._get_free_buffer_bytes = get_free_buffer_bytes
        self._grants: dict[Hashable, _Grant] = {}
        """In the order of their renewals."""
        self._held_bytes = self._held_shard_bytes = 0

    def open_window(
        self, key: Hashable, byte_count: int, now: float, timeout: float, is_shard: bool = False
    ) -> int:
        """Return the window of a sender that has byte_count bytes to send. Its share ends after timeout seconds."""
        self.close_window(key)
        return self._grant_window(key, byte_count, 0, now, timeout, is_shard)

    def renew_window(
        self, key: Hashable, payload_bytes: int, now: float, timeout: float, is_shard: bool = False
    ) -> int:
        """Return the window after a payload of payload_bytes has left the memory, or entered the shard buffer."""
        grant = self._grants.get(key) or _Grant(WINDOW_REQUEST_COUNT * MAX_REQUEST_BYTES, 0, now, is_shard)
        self.close_window(key)
        remaining_bytes = grant.remaining_bytes - payload_bytes
        return self._grant_window(
            key, remaining_bytes, grant.held_bytes - payload_bytes, now, timeout, is_shard
        )

    def close_window(self, key: Hashable) -> None:
        if grant := self._grants.pop(key, None):
            self._held_bytes -= grant.held_bytes
            self._held_shard_bytes -= grant.held_bytes if grant.is_shard else 0

    def _grant_window(
        self,
        key: Hashable,
        remaining_bytes: int,
        in_flight_bytes: int,
        now: float,
        timeout: float,
        is_shard: bool,
    ) -> int:
        while self._grants and self._grants[oldest := next(iter(self._grants))].expiry_time < now:
            self.close_window(oldest)
        budget = get_receive_budget()
        free_bytes = budget - self._held_bytes + min(self._held_shard_bytes, self._get_free_buffer_bytes())
        # Any sender may use the first half of the budget, and the second half is for equal shares.
        share = min(free_bytes, max(budget // (len(self._grants) + 1), free_bytes - budget // 2))
        window_bytes = max(0, min(share, WINDOW_REQUEST_COUNT * MAX_REQUEST_BYTES))
        if remaining_bytes > 0:
            held_bytes = min(max(window_bytes, in_flight_bytes), remaining_bytes)
            self._grants[key] = _Grant(remaining_bytes, held_bytes, now + timeout, is_shard)
            self._held_bytes += held_bytes
            self._held_shard_bytes += held_bytes if is_shard else 0
        return window_bytes


class SendWindow:
    """The sender's side, which the workers of one transfer share."""

    def __init__(self, window_bytes: int) -> None:
        self.window_bytes = window_bytes
        """From the latest reply."""
        self._in_flight_bytes = 0
        self._changed = Signal()

    @asynccontextmanager
    async def reserve(self, size: int) -> AsyncIterator[None]:
        """Wait for room for a payload of size bytes. One payload is always allowed."""
        await self._changed.wait_until(
            lambda: not self._in_flight_bytes or self._in_flight_bytes + size <= self.window_bytes
        )
        self._in_flight_bytes += size
        try:
            yield
        finally:
            self._in_flight_bytes -= size
            self._changed.notify()
