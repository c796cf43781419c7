"""Ends a child process together with everything that it has started."""

import contextlib
import os
import signal

import psutil


def kill_session(leader_pid: int) -> None:
    """Kill each process group in the session of leader_pid, and in the sessions of its descendants."""
    with contextlib.suppress(OSError):  # Unlike the signal below, the search needs a free file descriptor.
        _kill_related_groups(leader_pid)
    with contextlib.suppress(ProcessLookupError):
        os.killpg(leader_pid, signal.SIGKILL)


def _kill_related_groups(leader_pid: int) -> None:
    session_ids = {leader_pid}
    with contextlib.suppress(psutil.Error):
        for child in psutil.Process(leader_pid).children(recursive=True):
            with contextlib.suppress(ProcessLookupError):
                session_ids.add(os.getsid(child.pid))
    for pid in psutil.pids():
        with contextlib.suppress(ProcessLookupError, PermissionError):
            if os.getsid(pid) in session_ids:
                os.killpg(os.getpgid(pid), signal.SIGKILL)
