"""The signals that stop a peer or a launcher."""

import asyncio
import os
import select
import signal
from collections.abc import Callable, Coroutine
from typing import Any

STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM)


async def run_until_signal(
    coroutine: Coroutine[Any, Any, None],
    on_stop: Callable[[], None] = lambda: None,
    has_blocking_output: bool = False,
) -> bool:
    """Run coroutine, and return whether a stop signal cancelled it. Repeated signals are ignored."""
    task = asyncio.create_task(coroutine)
    is_stopping = False

    def request_stop() -> None:
        nonlocal is_stopping
        if not is_stopping:
            is_stopping = True
            task.cancel()
            on_stop()

    for signal_number in STOP_SIGNALS:
        asyncio.get_running_loop().add_signal_handler(signal_number, request_stop)
        if has_blocking_output:  # The loop still learns of the signal, through its wakeup descriptor.
            signal.signal(signal_number, _discard_blocked_output)
    try:
        await task
    except asyncio.CancelledError:
        if not is_stopping:
            raise
    return is_stopping


def _discard_blocked_output(signal_number: int, frame: object) -> None:
    """Python repeats the write that the signal has interrupted, which then succeeds."""
    for descriptor in {1, 2}.difference(select.select((), (1, 2), (), 0)[1]):
        os.dup2(os.open(os.devnull, os.O_WRONLY), descriptor)


def raise_interrupt_on_signal() -> None:
    """Raise KeyboardInterrupt for SIGTERM too, and for SIGINT in a background job, which ignores it."""
    for signal_number in STOP_SIGNALS:
        signal.signal(signal_number, signal.default_int_handler)
