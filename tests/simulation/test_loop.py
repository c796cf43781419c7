"""The virtual event loop."""

import asyncio

import pytest

from simulator.loop import Scheduler, VirtualLoop
from simulator.violation import Violation


async def record_ticks(scheduler, times):
    while True:
        await asyncio.sleep(1.0)
        times.append(round(scheduler.now, 3))


@pytest.fixture
def scheduler():
    return Scheduler()


@pytest.fixture
def loop(scheduler):
    loop = VirtualLoop(scheduler, "p0")
    yield loop
    loop.close()


def test_clock_has_its_own_offset_and_rate(scheduler):
    loop = VirtualLoop(scheduler, "p0", clock_offset=3600.0, clock_rate=2.0)
    times = []
    loop.spawn_task(record_ticks(scheduler, times), "ticks")
    scheduler.run_until(1.75)
    assert times == [0.5, 1.0, 1.5]
    assert loop.time() == 3603.5
    loop.close()


def test_pause_delays_only_the_paused_loop(scheduler, loop):
    other_loop = VirtualLoop(scheduler, "p1")
    times, other_times = [], []
    loop.spawn_task(record_ticks(scheduler, times), "ticks")
    other_loop.spawn_task(record_ticks(scheduler, other_times), "ticks")
    scheduler.call_at(1.5, loop.pause)
    scheduler.call_at(3.5, loop.resume)
    scheduler.run_until(4.75)
    assert times == [1.0, 3.5, 4.5]
    assert other_times == [1.0, 2.0, 3.0, 4.0]
    other_loop.close()


def test_stop_after_steps_runs_no_further_callback_or_finally_block(scheduler, loop):
    events = []

    async def count_steps():
        try:
            for index in range(10):
                events.append(index)
                await asyncio.sleep(0)
        finally:
            events.append("finally")

    loop.spawn_task(count_steps(), "steps")
    loop.call_after_steps(3, loop.stop)
    scheduler.run_until(1.0)
    assert events == [0, 1, 2]


def test_asyncio_timeout_uses_virtual_time(scheduler, loop):
    async def wait_for_timeout():
        with pytest.raises(TimeoutError):
            async with asyncio.timeout(86_400):
                await asyncio.Event().wait()
        return scheduler.now

    task = loop.create_task(wait_for_timeout())
    scheduler.run_until(100_000)
    assert task.result() == pytest.approx(86_400)


def test_exception_in_a_callback_is_a_violation(scheduler, loop):
    loop.call_later(1.0, lambda: 1 / 0)
    with pytest.raises(Violation, match=r"exception at 1\.000 s: p0: .*ZeroDivisionError"):
        scheduler.run_until(2.0)


def test_exception_in_a_task_is_a_violation(scheduler, loop):
    async def raise_error():
        raise KeyError("missing")

    loop.spawn_task(raise_error(), "failing task")
    with pytest.raises(Violation, match="failing task: KeyError"):
        scheduler.run_until(1.0)


def test_busy_loop_is_a_violation(scheduler, loop):
    def reschedule_callback():
        loop.call_soon(reschedule_callback)

    reschedule_callback()
    with pytest.raises(Violation, match="livelock"):
        scheduler.run_until(1.0)
