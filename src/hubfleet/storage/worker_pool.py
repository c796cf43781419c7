"""Runs blocking functions in a few threads, at a lower cost than run_in_executor (journal/disk.md)."""

import asyncio
import contextlib
import threading
from collections.abc import Callable
from queue import SimpleQueue
from typing import Any, TypeVar

ResultT = TypeVar("ResultT")


class WorkerPool:
    """Starts a thread only when all existing ones are busy. Call it from the event loop's thread only."""

    def __init__(self, max_thread_count: int) -> None:
        self._max_thread_count = max_thread_count
        self._jobs: SimpleQueue[tuple[Callable[[], Any], asyncio.Future[Any]] | None] = SimpleQueue()
        self._threads: list[threading.Thread] = []
        self._unfinished_count = 0
        self._is_closed = False

    def submit(self, function: Callable[[], ResultT]) -> asyncio.Future[ResultT]:
        """Queue function. It runs even if the returned future is cancelled."""
        if self._is_closed:
            raise OSError("the disk is closed")
        if len(self._threads) <= self._unfinished_count and len(self._threads) < self._max_thread_count:
            thread = threading.Thread(target=self._run_jobs, name="hubfleet-disk", daemon=True)
            thread.start()
            self._threads.append(thread)
        future: asyncio.Future[ResultT] = asyncio.get_running_loop().create_future()
        self._unfinished_count += 1
        self._jobs.put((function, future))
        return future

    def close(self) -> None:
        """Block until the queued functions have returned. Idempotent."""
        self._is_closed = True
        for _ in self._threads:
            self._jobs.put(None)
        while self._threads:
            self._threads.pop().join()

    def _run_jobs(self) -> None:
        while job := self._jobs.get():
            self._run_job(*job)
            del job  # An idle thread must not keep the last job's buffers alive.

    def _run_job(self, function: Callable[[], Any], future: asyncio.Future[Any]) -> None:
        result: Any = None
        failure: BaseException | None = None
        try:
            result = function()
        except StopIteration as error:  # A future cannot hold StopIteration.
            failure = RuntimeError(f"{function!r} raised StopIteration")
            failure.__cause__ = error
        except BaseException as error:
            failure = error
        with contextlib.suppress(RuntimeError):  # The event loop is closed, so nothing awaits the future.
            future.get_loop().call_soon_threadsafe(self._finish_job, future, result, failure)

    def _finish_job(self, future: asyncio.Future[Any], result: Any, failure: BaseException | None) -> None:
        self._unfinished_count -= 1
        if future.cancelled():
            return
        if failure is None:
            future.set_result(result)
        else:
            future.set_exception(failure)
