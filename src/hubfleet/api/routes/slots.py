"""Bounds the concurrent requests of one kind, so that they can starve neither the peer nor each other."""

import asyncio
import math
from collections.abc import AsyncIterator, Awaitable
from contextlib import asynccontextmanager
from typing import TypeVar

from aiohttp import web

from hubfleet.api.schema import RequestTimeoutError
from hubfleet.errors import UnavailableError
from hubfleet.runtime.tasks import Signal, get_time

ResultT = TypeVar("ResultT")

QUEUE_TIMEOUT_SECONDS = 30.0
"""A queued request is refused once no request has received a slot for this long."""
PREEMPTION_SECONDS = 2.0
"""How long, in total, the newest slot may wait for its client while other requests are queued."""


def release_tracebacks(error: BaseException | None) -> None:
    """Free the buffers in the frames of a handled error and its causes, which a slot no longer accounts for.

    An error that came through a future is in a reference cycle with those frames.
    """
    if error is not None and error.__traceback__ is not None:
        error.__traceback__ = None
        release_tracebacks(error.__cause__)
        release_tracebacks(error.__context__)


class Slot:
    def __init__(self, limit_seconds: float = PREEMPTION_SECONDS) -> None:
        self.limit_seconds = limit_seconds
        self._client_seconds = 0.0
        self._wait_start_time = 0.0
        self._timeout: asyncio.Timeout | None = None
        self._is_preempted = False

    async def wait_for_client(self, operation: Awaitable[ResultT], timeout: float | None = None) -> ResultT:
        """Await a read from or a write to the client. Raises RequestTimeoutError or UnavailableError.

        A write needs no timeout, since the server aborts a connection whose output makes no progress.
        """
        self._wait_start_time = get_time()
        try:
            async with asyncio.timeout(timeout) as self._timeout:
                return await operation
        except TimeoutError:
            if self._is_preempted:
                raise UnavailableError("the body arrives slowly while other requests are queued") from None
            raise RequestTimeoutError(f"no body bytes arrived for {timeout:g} s") from None
        finally:
            self._timeout = None
            self._client_seconds += get_time() - self._wait_start_time

    def preempt_if_slow(self) -> bool:
        """Return whether this call has preempted the slot."""
        now = get_time()
        is_slow = self._client_seconds + now - self._wait_start_time > self.limit_seconds
        if is_slow and self._timeout and not self._timeout.expired():
            self._is_preempted = True
            self._timeout.reschedule(now)
            return True
        return False

    def inherit_limit(self, previous: "Slot") -> None:
        """A retry that has preempted another request gets twice its time, so that one of two slow clients finishes."""
        if previous._is_preempted:
            self.limit_seconds = 2 * previous.limit_seconds


class RequestSlots:
    """Slots are granted in order of arrival.

    Only the newest slot can be preempted. So the queue always advances, and the older slow transfers finish.
    Two slow clients that retry would preempt each other in that slot for ever, so a request that arrives soon after
    a preemption uses Slot.inherit_limit. The requests that were queued before it are no retries, and do not.
    """

    def __init__(self, slot_count: int) -> None:
        self._slot_count = slot_count
        self._slots: list[Slot] = []
        self._queue = asyncio.Lock()
        self._released = Signal()
        self._grant_time = 0.0
        self._preemption_time = -math.inf
        self._limit_seconds = PREEMPTION_SECONDS
        """Of a request that preempts none. A queued one must not time out behind it."""

    @asynccontextmanager
    async def acquire(self, request: web.Request) -> AsyncIterator[Slot]:
        """Raises UnavailableError."""
        arrival_time = get_time()
        may_be_retry = arrival_time - self._preemption_time < QUEUE_TIMEOUT_SECONDS
        if not may_be_retry:
            self._limit_seconds = PREEMPTION_SECONDS
        slot = Slot(self._limit_seconds)
        async with self._queue:
            while request.transport and len(self._slots) >= self._slot_count:
                if get_time() > max(arrival_time, self._grant_time) + QUEUE_TIMEOUT_SECONDS:
                    raise UnavailableError(f"other requests held every slot for {QUEUE_TIMEOUT_SECONDS:g} s")
                if self._slots[-1].preempt_if_slow():
                    self._preemption_time = get_time()
                if may_be_retry:
                    slot.inherit_limit(self._slots[-1])
                await self._released.wait(PREEMPTION_SECONDS / 20)
            if request.transport is None:
                raise UnavailableError("the client has closed the connection")
            self._slots.append(slot)
            self._limit_seconds = min(max(self._limit_seconds, slot.limit_seconds), QUEUE_TIMEOUT_SECONDS / 2)
            self._grant_time = get_time()
        try:
            yield slot
        finally:
            self._slots.remove(slot)
            self._released.notify()
