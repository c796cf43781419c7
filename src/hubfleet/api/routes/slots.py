"""Bounds the concurrent requests of one kind, so that they can starve neither the peer nor each other."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Hashable
from contextlib import asynccontextmanager
from typing import TypeVar

from aiohttp import web

from hubfleet.api.schema import RequestTimeoutError
from hubfleet.errors import UnavailableError
from hubfleet.runtime.lru_cache import LruCache
from hubfleet.runtime.tasks import Signal, get_time

ResultT = TypeVar("ResultT")

QUEUE_TIMEOUT_SECONDS = 30.0
"""A queued request is refused once no request has received a slot for this long."""
PREEMPTION_SECONDS = 2.0
"""How long, in total, the newest slot may wait for its client while other requests are queued."""
MAX_RETRY_KEY_COUNT = 1024
"""Twice the API's connections."""


class PreemptedError(UnavailableError):
    """The slot has waited too long for its client while another request was queued."""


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
        self.is_preempted = False

    async def wait_for_client(self, operation: Awaitable[ResultT], timeout: float | None = None) -> ResultT:
        """Await a read from or a write to the client. Raises RequestTimeoutError or PreemptedError.

        A write needs no timeout, since the server aborts a connection whose output makes no progress.
        """
        self._wait_start_time = get_time()
        try:
            async with asyncio.timeout(timeout) as self._timeout:
                return await operation
        except TimeoutError:
            if self.is_preempted:
                raise PreemptedError("the body arrives slowly while other requests are queued") from None
            raise RequestTimeoutError(f"no body bytes arrived for {timeout:g} s") from None
        finally:
            self._timeout = None
            self._client_seconds += get_time() - self._wait_start_time

    def preempt_if_slow(self) -> None:
        now = get_time()
        is_slow = self._client_seconds + now - self._wait_start_time > self.limit_seconds
        if is_slow and self._timeout and not self._timeout.expired():
            self.is_preempted = True
            self._timeout.reschedule(now)


class RequestSlots:
    """Slots are granted in order of arrival, and only the newest can be preempted.

    So the queue always advances, and the older slow transfers finish. One that is preempted finishes too, whatever the
    other clients do. Either it keeps its work and queues again, so that each turn advances it. Or it has a retry_key,
    and each preemption doubles the limit of that key, until that exceeds its duration.
    """

    def __init__(self, slot_count: int) -> None:
        self._slot_count = slot_count
        self._slots: list[Slot] = []
        self._queue = asyncio.Lock()
        self._released = Signal()
        self._grant_time = 0.0
        self._retry_limits = LruCache[Hashable, float](MAX_RETRY_KEY_COUNT, lambda seconds: 1)

    def _get_limit(self, retry_key: Hashable) -> float:
        return self._retry_limits.get(retry_key) or PREEMPTION_SECONDS

    @asynccontextmanager
    async def acquire(self, request: web.Request, retry_key: Hashable = None) -> AsyncIterator[Slot]:
        """retry_key is equal for the attempts of a transfer that a preemption costs work. Raises UnavailableError."""
        arrival_time, slot = get_time(), Slot(self._get_limit(retry_key))
        async with self._queue:
            while request.transport and len(self._slots) >= self._slot_count:
                if get_time() > max(arrival_time, self._grant_time) + QUEUE_TIMEOUT_SECONDS:
                    raise UnavailableError(f"other requests held every slot for {QUEUE_TIMEOUT_SECONDS:g} s")
                self._slots[-1].preempt_if_slow()
                await self._released.wait(PREEMPTION_SECONDS / 20)
            if request.transport is None:
                raise UnavailableError("the client has closed the connection")
            self._slots.append(slot)
            self._grant_time = get_time()
        try:
            yield slot
        finally:
            if slot.is_preempted and retry_key is not None:
                self._retry_limits.put(retry_key, max(self._get_limit(retry_key), 2 * slot.limit_seconds))
            self._slots.remove(slot)
            self._released.notify()
