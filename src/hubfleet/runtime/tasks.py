"""Task ownership and change notification. Iteration order is deterministic, for the simulator."""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from typing import Any, TypeVar

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")


def get_time() -> float:
    """Return the monotonic time in seconds."""
    return asyncio.get_running_loop().time()


class TaskOwner:
    """Owns background tasks: the first failure ends run, and the end of run cancels them all."""

    def __init__(self) -> None:
        self._tasks: dict[asyncio.Task[Any], None] = {}
        self._error: BaseException | None = None
        self._failed = Signal()
        self._is_closed = False

    def spawn(self, coroutine: Coroutine[Any, Any, ResultT]) -> asyncio.Task[ResultT]:
        task = asyncio.create_task(coroutine)
        self._tasks[task] = None
        task.add_done_callback(self._on_done)
        if self._is_closed:
            task.cancel()
        return task

    def _on_done(self, task: asyncio.Task[Any]) -> None:
        del self._tasks[task]
        if not task.cancelled() and (error := task.exception()) and self._error is None:
            self._error = error
            self._failed.notify()

    async def run(self) -> None:
        try:
            while self._error is None:
                await self._failed.wait()
            raise self._error
        finally:
            self._is_closed = True
            for task in list(self._tasks):
                task.cancel()


async def run_concurrently(coroutines: Iterable[Coroutine[Any, Any, ResultT]]) -> list[ResultT]:
    """Return all results in order. The first exception cancels the others and is raised as it is."""
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    caller = asyncio.current_task()
    assert caller is not None
    cancel_count = caller.cancelling()
    try:
        return await asyncio.gather(*tasks)
    except Exception:
        # gather drops a cancellation that arrives just after a task has failed, and the caller might retry.
        if caller.cancelling() > cancel_count:
            raise asyncio.CancelledError from None
        raise
    finally:
        _cancel_and_clear(tasks)


async def collect_responses(
    peer_ids: Iterable[int],
    fetch_response: Callable[[int], Awaitable[ResultT]],
    max_concurrency: int,
    attempt_count: int = 1,
    retry_delay: float = 0.0,
) -> dict[int, ResultT]:
    """Return fetch_response(peer_id) in the order of peer_ids, except where every attempt raised OSError.

    Retry number n starts n * retry_delay seconds after the previous failure.
    """
    slots, peer_ids = asyncio.Semaphore(max_concurrency), list(peer_ids)
    responses: dict[int, ResultT] = {}

    async def store_response(peer_id: int) -> None:
        for attempt in range(attempt_count):
            if attempt:
                await asyncio.sleep(attempt * retry_delay)
            try:
                async with slots:
                    responses[peer_id] = await fetch_response(peer_id)
                return
            except OSError as error:
                logger.debug("a request to peer %d failed: %s", peer_id, error)

    await run_concurrently(map(store_response, peer_ids))
    return {peer_id: responses[peer_id] for peer_id in peer_ids if peer_id in responses}


async def run_until_first(*coroutines: Coroutine[Any, Any, ResultT]) -> ResultT:
    """Return the result, or raise the exception, of whichever ends first, and cancel the others."""
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        return next(task for task in tasks if task.done()).result()
    finally:
        _cancel_and_clear(tasks)


def _cancel_and_clear(tasks: list[asyncio.Task[ResultT]]) -> None:
    """A task's exception refers to the frame that has tasks. That cycle would keep every buffer of their frames."""
    for task in tasks:
        task.cancel()
    tasks.clear()


class Signal:
    """Tells waiters and subscribers that some state has changed. It remembers nothing."""

    def __init__(self, *sources: "Signal") -> None:
        """A notification of any of sources also notifies this signal."""
        self._waiters: dict[asyncio.Future[None], None] = {}
        self._callbacks: list[Callable[[], None]] = []
        for source in sources:
            source.subscribe(self.notify)

    def subscribe(self, callback: Callable[[], None]) -> None:
        self._callbacks.append(callback)

    def notify(self) -> None:
        for waiter in self._waiters:
            _resolve(waiter)
        for callback in self._callbacks:
            callback()

    async def wait(self, timeout: float = math.inf) -> None:
        """Return at the next notification or after timeout seconds."""
        loop = asyncio.get_running_loop()
        waiter: asyncio.Future[None] = loop.create_future()
        self._waiters[waiter] = None
        # The event loop's timers have a resolution of 1 ms, and a shorter timeout would spin.
        timer = loop.call_later(max(timeout, 0.001), _resolve, waiter) if timeout < math.inf else None
        try:
            await waiter
        finally:
            del self._waiters[waiter]
            if timer:
                timer.cancel()

    async def wait_until(self, predicate: Callable[[], object], timeout: float = math.inf) -> bool:
        """Return True once predicate holds, or False after timeout seconds."""
        deadline = get_time() + timeout
        while not predicate():
            remaining = deadline - get_time()
            if remaining <= 0:
                return False
            await self.wait(remaining)
        return True


def _resolve(waiter: asyncio.Future[None]) -> None:
    if not waiter.done():
        waiter.set_result(None)


class Debouncer:
    """Runs callback once, at the earliest time that any call of schedule asked for."""

    def __init__(self, callback: Callable[[], None]) -> None:
        self._callback = callback
        self._timer: asyncio.TimerHandle | None = None
        self._due_time = math.inf

    def schedule(self, delay: float) -> None:
        due_time = get_time() + delay
        if due_time < self._due_time:
            if self._timer:
                self._timer.cancel()
            self._due_time = due_time
            self._timer = asyncio.get_running_loop().call_later(delay, self._run)

    def _run(self) -> None:
        self._timer, self._due_time = None, math.inf
        self._callback()
