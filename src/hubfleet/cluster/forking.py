"""Forks many children of this process on several cores. One fork takes about 8 ms. Linux only."""

import ctypes
import mmap
import os
import select
import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from typing import NoReturn

_PR_SET_CHILD_SUBREAPER = 36
_subreaper_lock = threading.Lock()


def fork_children(
    names: Sequence[str], run_child: Callable[[str], NoReturn], forker_count: int, pids: dict[str, int]
) -> None:
    """Add a child for each name to pids, each in a process group of its own. Raises OSError if a fork fails.

    Each of forker_count processes forks a share and exits, and this process adopts the orphans. They call
    run_child together once that is done, or once this process has ended, which run_child must check. The main
    thread adopts them, so their parent-death signal does not fire when the calling thread ends. In a process group of
    its own, a child does not receive the terminal's Ctrl-C.
    """
    shared_pids = memoryview(mmap.mmap(-1, 4 * len(names))).cast("i")
    read_end, write_end = os.pipe()

    def run_forker(first_index: int) -> NoReturn:
        try:
            os.close(write_end)
            for index in range(first_index, len(names), forker_count):
                if (pid := os.fork()) == 0:
                    poller = select.poll()
                    poller.register(read_end, select.POLLIN)
                    poller.poll()
                    run_child(names[index])
                shared_pids[index] = pid
                os.setpgid(pid, pid)
        finally:
            os._exit(0)

    try:
        with _subreaper_lock, _adopt_orphans():
            forker_pids: list[int] = []
            try:
                for first_index in range(forker_count):
                    forker_pids.append(os.fork() or run_forker(first_index))
            finally:
                for forker_pid in forker_pids:
                    os.waitpid(forker_pid, 0)
    finally:
        pids.update((name, pid) for name, pid in zip(names, shared_pids, strict=True) if pid)
        os.write(write_end, b"\0")  # Closing is not enough: another thread's fork may have inherited it.
        os.close(write_end)
        os.close(read_end)
    if missing_count := shared_pids.tolist().count(0):
        raise OSError(f"{missing_count} of {len(names)} processes could not be forked")


@contextmanager
def _adopt_orphans() -> Iterator[None]:
    """Only inside the context, since nothing here would reap the orphans of the children."""

    def set_subreaper(is_enabled: bool) -> None:
        if ctypes.CDLL(None, use_errno=True).prctl(_PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(is_enabled)) != 0:
            raise OSError(ctypes.get_errno(), "prctl(PR_SET_CHILD_SUBREAPER) failed")

    set_subreaper(True)
    try:
        yield
    finally:
        set_subreaper(False)
