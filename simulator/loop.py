"""Virtual time, and one asyncio event loop per simulated process.

All loops share one Scheduler. A future or task schedules its callbacks on the loop that created it, so
every callback belongs to one process, which can be paused or stopped between any two callbacks.
Callbacks take no virtual time.
"""

import asyncio
import contextvars
import itertools
import math
from collections import deque
from collections.abc import Callable, Coroutine
from heapq import heapify, heappop, heappush
from typing import Any, TypeVar

from simulator.violation import Violation

ResultT = TypeVar("ResultT")

TIMER_LATENESS_SECONDS = 1e-6
"""Keeps time() at or above a timer's deadline despite rounding in the clock conversion."""
MAX_CONSECUTIVE_STEPS = 1_000_000
MAX_CANCEL_ATTEMPTS = 16
BUCKETS_PER_SECOND = 64

_Event = tuple[float, int, Callable[..., object], tuple[Any, ...]]

_set_running_loop = asyncio._set_running_loop


class Scheduler:
    """The global clock and event queue. Events with equal times run in the order of scheduling.

    Only the events of the current time bucket are in a heap. Later ones wait unsorted, so that the cost
    of an event does not grow with the pending timeouts of thousands of peers.
    """

    def __init__(self, max_events_per_second: int = 1_000_000) -> None:
        """More than max_events_per_second in one virtual second is a violation, which bounds memory."""
        self.now = 0.0
        self.step_count = 0
        self.violation: Violation | None = None
        self.ignored_checkers: set[str] = set()
        self.runnable_loops: deque[VirtualLoop] = deque()
        self._events: list[_Event] = []
        self._current_bucket = 0
        self._later_events: dict[int, list[_Event]] = {}
        self._later_buckets: list[int] = []
        self._sequence = itertools.count()
        self._max_events_per_second = max_events_per_second
        self._event_count = 0
        self._count_start_time = 0.0
        self._deadline = 0.0

    def call_at(self, time: float, function: Callable[..., object], *args: Any) -> None:
        event, bucket = (time, next(self._sequence), function, args), int(time * BUCKETS_PER_SECOND)
        if bucket <= self._current_bucket:
            heappush(self._events, event)
        elif (events := self._later_events.get(bucket)) is not None:
            events.append(event)
        else:
            self._later_events[bucket] = [event]
            heappush(self._later_buckets, bucket)

    def call_later(self, delay: float, function: Callable[..., object], *args: Any) -> None:
        self.call_at(self.now + delay, function, *args)

    def report_violation(self, checker: str, message: str) -> None:
        """Make run_until raise after the current event. Only the first violation is kept."""
        if self.violation is None and checker not in self.ignored_checkers:
            self.violation = Violation(checker, message, self.now)

    def interrupt(self) -> None:
        """Make run_until return after the events of the current instant."""
        self._deadline = self.now

    def run_until(self, deadline: float) -> None:
        """Run all events up to deadline, or up to a call of interrupt. Raises Violation."""
        self._deadline = deadline
        events, runnable_loops = self._events, self.runnable_loops
        try:
            while True:
                while runnable_loops:
                    runnable_loops.popleft().run_ready_callbacks()
                if self.violation is not None:
                    raise self.violation
                if not events and self._later_buckets:
                    self._current_bucket = heappop(self._later_buckets)
                    events += self._later_events.pop(self._current_bucket)
                    heapify(events)
                if not events or events[0][0] > self._deadline:
                    break
                self.now, _, function, args = heappop(events)
                function(*args)
                self._event_count += 1
                if self._event_count == self._max_events_per_second:
                    self._check_event_rate()
        finally:
            _set_running_loop(None)
        self.now = max(self.now, self._deadline)

    def _check_event_rate(self) -> None:
        if (seconds := self.now - self._count_start_time) < 1.0:
            self.report_violation("livelock", f"{self._event_count} frames and timers in {seconds:.3f} s")
        self._event_count, self._count_start_time = 0, self.now


class Handle:
    """A cheaper asyncio.TimerHandle."""

    __slots__ = ("args", "callback", "context", "deadline")
    deadline: float

    def __init__(self, callback: Any, args: tuple[Any, ...], context: contextvars.Context) -> None:
        self.callback = callback
        self.args = args
        self.context = context

    def cancel(self) -> None:
        self.callback = None
        self.args = ()

    def cancelled(self) -> bool:
        return self.callback is None

    def when(self) -> float:
        return self.deadline


class VirtualLoop(asyncio.AbstractEventLoop):
    """The event loop of one process. Its clock reads clock_offset + clock_rate * global time."""

    def __init__(
        self, scheduler: Scheduler, name: str, clock_offset: float = 0.0, clock_rate: float = 1.0
    ) -> None:
        self.name = name
        self.is_paused = False
        self.is_stopped = False
        self._scheduler = scheduler
        self._clock_offset = clock_offset
        self._clock_rate = clock_rate
        self._context = contextvars.Context()
        self._ready: deque[Handle] = deque()
        self._is_runnable = False
        self._remaining_steps = -1
        self._step_action: Callable[[], object] = lambda: None
        # Strong references: otherwise the garbage collector would run the finally blocks of a killed process.
        self._tasks: dict[asyncio.Task[Any], None] = {}
        self._max_task_count = 0

    def time(self) -> float:
        return self._clock_offset + self._clock_rate * self._scheduler.now

    def call_soon(self, callback: Any, *args: Any, context: Any = None) -> Any:
        handle = Handle(callback, args, self._context if context is None else context)
        self._ready.append(handle)
        if not self._is_runnable:
            self._is_runnable = True
            self._scheduler.runnable_loops.append(self)
        return handle

    def run_callback(self, callback: Any, *args: Any) -> None:
        """Like call_soon as the last action of a scheduler event, without the detour through the scheduler."""
        self._ready.append(Handle(callback, args, self._context))
        self.run_ready_callbacks()

    def call_later(self, delay: float, callback: Any, *args: Any, context: Any = None) -> Any:
        return self.call_at(self.time() + delay, callback, *args, context=context)

    def call_at(self, when: float, callback: Any, *args: Any, context: Any = None) -> Any:
        handle = Handle(callback, args, self._context if context is None else context)
        handle.deadline = when
        time = max((when - self._clock_offset) / self._clock_rate, self._scheduler.now)
        if time < math.inf:
            self._scheduler.call_at(time + TIMER_LATENESS_SECONDS, self._fire_timer, handle)
        return handle

    def create_future(self) -> asyncio.Future[Any]:
        return asyncio.Future(loop=self)

    def create_task(self, coro: Any, **options: Any) -> asyncio.Task[Any]:
        task = asyncio.Task(coro, loop=self, **options)
        if len(self._tasks) >= self._max_task_count:
            self._tasks = {pending: None for pending in self._tasks if not pending.done()}
            self._max_task_count = 2 * len(self._tasks) + 8
        self._tasks[task] = None
        return task

    def get_debug(self) -> bool:
        return False

    def is_running(self) -> bool:
        return True

    def is_closed(self) -> bool:
        return False

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        if not self.is_stopped:
            self.report_exception(context["message"], context.get("exception"))

    def report_exception(self, message: str, error: BaseException | None) -> None:
        if self._scheduler.violation is None:
            self._scheduler.violation = Violation(
                "exception", f"{self.name}: {message}: {error!r}", self._scheduler.now
            )
            self._scheduler.violation.__cause__ = error

    def spawn_task(self, coroutine: Coroutine[Any, Any, Any], description: str) -> None:
        """Run coroutine as a task of this process. An exception that escapes it is a violation."""

        def check_result(task: asyncio.Task[Any]) -> None:
            if task.cancelled():
                self.call_exception_handler({"message": f"{description} raised CancelledError"})
            elif task.exception():
                self.call_exception_handler({"message": description, "exception": task.exception()})

        self.create_task(coroutine).add_done_callback(check_result)

    def call_now(self, function: Callable[[], ResultT]) -> ResultT:
        """Call function with this loop as the running loop."""
        previous_loop = asyncio._get_running_loop()
        _set_running_loop(self)
        try:
            return function()
        finally:
            _set_running_loop(previous_loop)

    def call_after_steps(self, step_count: int, action: Callable[[], object]) -> None:
        """Call action right after this loop has run step_count (at least 1) more callbacks."""
        self._remaining_steps = step_count
        self._step_action = action

    def cancel_step_action(self) -> None:
        self._remaining_steps = -1

    def pause(self) -> None:
        self.is_paused = True

    def resume(self) -> None:
        if not self.is_stopped:
            self.is_paused = False
            self._scheduler.runnable_loops.append(self)

    def stop(self) -> None:
        """Never run another callback, as after SIGKILL."""
        self.is_stopped = self.is_paused = True

    def close(self) -> None:
        """Unwind the tasks after the simulation has ended, so that none is destroyed while pending."""
        self.stop()
        self.cancel_step_action()
        self.is_paused = False
        for _ in range(MAX_CANCEL_ATTEMPTS):
            if not [task.cancel() for task in self._tasks if not task.done()]:
                break
            self.call_now(self.run_ready_callbacks)

    def run_ready_callbacks(self) -> None:
        """Run callbacks until none is ready or the loop is paused."""
        _set_running_loop(self)
        self._is_runnable = True
        ready = self._ready
        step_count = 0
        while ready and not self.is_paused:
            handle = ready.popleft()
            if handle.callback is None:
                continue
            try:
                handle.context.run(handle.callback, *handle.args)
            except (Exception, asyncio.CancelledError) as error:
                self.call_exception_handler({"message": "exception in a callback", "exception": error})
            step_count += 1
            self._remaining_steps -= 1
            if self._remaining_steps == 0:
                self._step_action()
            if step_count == MAX_CONSECUTIVE_STEPS:
                self._scheduler.report_violation("livelock", f"{self.name} ran {step_count} steps in no time")
                self.stop()
        self._is_runnable = False
        self._scheduler.step_count += step_count

    def _fire_timer(self, handle: Handle) -> None:
        if handle.callback is not None and not self.is_stopped:
            self._ready.append(handle)
            self.run_ready_callbacks()
