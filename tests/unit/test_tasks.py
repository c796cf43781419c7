"""Cancellation of the task combinators."""

import asyncio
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
