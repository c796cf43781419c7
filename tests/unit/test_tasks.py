"""Cancellation of the task combinators."""

import asyncio
import gc
import weakref
from contextlib import suppress

import pytest

from hubfleet.runtime.tasks import run_concurrently, run_until_first


async def raise_refusal():
    raise ConnectionRefusedError


@pytest.mark.parametrize("iteration_count", range(1, 8))
@pytest.mark.parametrize(
    "run_attempt",
    [
        lambda: run_concurrently([raise_refusal(), asyncio.sleep(60)]),
        lambda: run_until_first(raise_refusal(), asyncio.sleep(60)),
    ],
    ids=["run_concurrently", "run_until_first"],
)
def test_cancellation_ends_a_retry_loop_whose_attempt_has_just_failed(run_attempt, iteration_count):
    async def retry_attempts():
        for _ in range(100):
            with suppress(OSError):
                await run_attempt()

    async def cancel_retries():
        task = asyncio.create_task(retry_attempts())
        for _ in range(iteration_count):
            await asyncio.sleep(0)
        task.cancel()
        await asyncio.wait([task])
        return task.cancelled()

    assert asyncio.run(cancel_retries())


def test_error_during_the_cleanup_of_a_cancelled_task_is_raised():
    async def run_with_cleanup():
        asyncio.current_task().cancel()
        try:
            await asyncio.sleep(60)
        finally:
            await run_concurrently([raise_refusal()])

    with pytest.raises(ConnectionRefusedError):
        asyncio.run(run_with_cleanup())


@pytest.mark.parametrize(
    "run_both", [lambda *items: run_concurrently(items), run_until_first], ids=["concurrently", "until_first"]
)
@pytest.mark.parametrize("is_nested_call_cancelled", [False, True])
def test_buffer_of_an_ended_task_is_freed_without_a_garbage_collection(run_both, is_nested_call_cancelled):
    references = []

    async def hold_buffer():
        buffer = memoryview(bytes(8))
        references.append(weakref.ref(buffer))
        await (run_until_first(asyncio.sleep(60)) if is_nested_call_cancelled else raise_refusal())

    async def is_buffer_freed():
        with suppress(OSError):
            await run_both(hold_buffer(), raise_refusal())
        for _ in range(10):
            await asyncio.sleep(0)
        return references[0]() is None

    gc.disable()
    try:
        assert asyncio.run(is_buffer_freed())
    finally:
        gc.enable()
