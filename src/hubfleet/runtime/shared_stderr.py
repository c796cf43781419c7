"""One stderr for log entries and the output of child processes, in which each entry starts a line."""

import contextlib
import os
import select
import sys
import threading
from typing import IO


class SharedStderr:
    def __init__(self) -> None:
        self._lock = threading.RLock()
        self._is_line_open = False
        self._is_pending_line_open = False
        """Of the output that is being written, which can precede or follow an entry. No entry waits for it."""

    def write(self, entry: str) -> None:
        """entry must end with a newline."""
        with self._lock:
            sys.stderr.write("\n" + entry if self._is_line_open or self._is_pending_line_open else entry)
            sys.stderr.flush()
            self._is_line_open = False

    def start_copying(self, pipe: IO[bytes]) -> threading.Thread:
        """Copy pipe unchanged until its end, and close it."""
        thread = threading.Thread(target=self._copy_output, args=(pipe,), daemon=True)
        thread.start()
        return thread

    def _copy_output(self, pipe: IO[bytes]) -> None:
        # A daemon thread that holds the lock of sys.stderr aborts the interpreter at its exit.
        with pipe:
            while data := os.read(pipe.fileno(), select.PIPE_BUF):
                with self._lock:
                    self._is_pending_line_open = not data.endswith(b"\n")
                with contextlib.suppress(OSError):
                    while data:
                        data = data[os.write(2, data) :]
                with self._lock:
                    self._is_line_open, self._is_pending_line_open = self._is_pending_line_open, False


shared_stderr = SharedStderr()
