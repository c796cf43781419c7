"""Ends a child process together with everything that it has started."""

import contextlib
import os
import signal

import psutil


def kill_session(leader_pid: int) -> None:
    """Kill each process group in the session of leader_pid, and in the sessions of its descendants."""
    session_ids = {leader_pid}
    with contextlib.suppress(psutil.Error):
        for child in psutil.Process(leader_pid).children(recursive=True):
            with contextlib.suppress(ProcessLookupError):
                session_ids.add(os.getsid(child.pid))
    for pid in psutil.pids():
        with contextlib.suppress(ProcessLookupError, PermissionError):
            if os.getsid(pid) in session_ids:
                os.killpg(os.getpgid(pid), signal.SIGKILL)
