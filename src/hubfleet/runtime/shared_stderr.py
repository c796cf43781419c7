"""One stderr for log entries and the output of child processes, in which each entry starts a line.

Only one thread writes to the descriptor, so a reader that stalls blocks nobody else. Output is dropped instead.
"""

import contextlib
import io
import logging
import os
import select
import threading
from collections import deque
from typing import IO

MAX_QUEUED_BYTES = 2**20
MAX_QUEUED_CHILD_BYTES = 2**18
"""A child's output is queued only below this size, so that it cannot displace log entries."""
STALL_TIMEOUT_SECONDS = 2.0
"""How long a child's output waits for space in the queue, and an exit for an empty queue."""

_logger = logging.getLogger(__name__)


class SharedStderr(io.TextIOBase):
    def __init__(self) -> None:
        self.reset()

    def reset(self) -> None:
        self._changed = threading.Condition()
        self._queue: deque[tuple[bytes, bool]] = deque()  # The data, and whether it is a child's.
        self._queued_bytes = self._dropped_bytes = 0
        self._writer = threading.Thread(target=self._write_queue, daemon=True)

    def write(self, text: str) -> int:
        """Never blocks."""
        self._enqueue(text.encode(errors="backslashreplace"), is_from_child=False)
        return len(text)

    def drain(self) -> None:
        """Call this before the process exits."""
        with self._changed:
            oldest_item = next(iter(self._queue), None)
            self._changed.wait_for(lambda: not self._queued_bytes, STALL_TIMEOUT_SECONDS)
            if self._queue and self._queue[0] is not oldest_item:
                # The reader is slow, not stalled. It gets the log entries first, which name the cause of the exit.
                self._queue = deque(sorted(self._queue, key=lambda item: item[1]))
                self._changed.wait_for(lambda: not self._queued_bytes, STALL_TIMEOUT_SECONDS)

    def start_copying(self, pipe: IO[bytes]) -> threading.Thread:
        """Copy pipe unchanged until its end, and close it."""
        thread = threading.Thread(target=self._copy_output, args=(pipe,), daemon=True)
        thread.start()
        return thread

    def _copy_output(self, pipe: IO[bytes]) -> None:
        with pipe:
            while data := os.read(pipe.fileno(), select.PIPE_BUF):
                self._enqueue(data, is_from_child=True)

    def _enqueue(self, data: bytes, is_from_child: bool) -> None:
        limit = MAX_QUEUED_CHILD_BYTES if is_from_child else MAX_QUEUED_BYTES
        with self._changed:
            timeout = STALL_TIMEOUT_SECONDS if is_from_child and not self._dropped_bytes else 0
            if not self._changed.wait_for(lambda: self._queued_bytes < limit, timeout):
                self._dropped_bytes += len(data)
                return
            self._queue.append((data, is_from_child))
            self._queued_bytes += len(data)
            self._changed.notify_all()
            if not self._writer.ident:
                self._writer.start()

    def _write_queue(self) -> None:
        is_child_line_open = False
        while True:
            with self._changed:
                self._changed.wait_for(lambda: self._queue)
                data, is_from_child = self._queue.popleft()
                dropped_bytes = 0 if self._queue else self._dropped_bytes
                self._dropped_bytes -= dropped_bytes
            if dropped_bytes:
                _logger.warning(
                    "dropped %d bytes of output, since stderr was not read in time", dropped_bytes
                )
            remainder = b"\n" + data if is_child_line_open and not is_from_child else data
            is_child_line_open = is_from_child and not data.endswith(b"\n")
            with contextlib.suppress(OSError):
                while remainder:
                    select.select((), (2,), ())  # Another process may have set O_NONBLOCK.
                    remainder = remainder[os.write(2, remainder) :]
            with self._changed:
                self._queued_bytes -= len(data)
                self._changed.notify_all()


shared_stderr = SharedStderr()
os.register_at_fork(after_in_child=shared_stderr.reset)
