"""The signals that stop a peer or a launcher."""

import asyncio
import os
import select
import signal
from collections.abc import Callable, Coroutine
from typing import Any

STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM)


class StopFlag:
    """Records a stop signal also while no event loop runs. The handler that uvloop leaves behind would discard it."""

    def __init__(self) -> None:
        self.is_set = False

    def record_signal(self, signal_number: int, frame: object) -> None:
        self.is_set = True


def defer_stop_signals() -> None:
    """Keep a later signal pending across an exec, until the new program unblocks it.

    If another thread takes it before the exec has ended that thread, its default action ends the process.
    """
    signal.pthread_sigmask(signal.SIG_BLOCK, STOP_SIGNALS)
    for signal_number in STOP_SIGNALS:
        signal.signal(signal_number, signal.SIG_DFL)


async def run_until_signal(
    coroutine: Coroutine[Any, Any, None],
    on_stop: Callable[[], None] = lambda: None,
    has_blocking_output: bool = False,
    stop_flag: StopFlag | None = None,
) -> bool:
    """Run coroutine, and return whether a stop signal cancelled it. Repeated signals are ignored.

    stop_flag records every signal from this call on, and cancels coroutine if it is set already.
    """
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
        elif stop_flag:
            signal.signal(signal_number, stop_flag.record_signal)
            signal.siginterrupt(signal_number, False)
    if stop_flag and stop_flag.is_set:
        request_stop()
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
