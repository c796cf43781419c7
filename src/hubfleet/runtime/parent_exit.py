"""Ties the life of a child process to that of its parent. Linux only."""

import ctypes
import os
import signal

_PR_SET_PDEATHSIG = 1


def request_kill_on_parent_exit(parent_pid: int) -> None:
    """Have the kernel send SIGKILL when the thread that created this process ends, or exit if it has."""
    if ctypes.CDLL(None, use_errno=True).prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL)) != 0:
        raise OSError(ctypes.get_errno(), "prctl(PR_SET_PDEATHSIG) failed")
    if os.getppid() != parent_pid:
        os._exit(1)
