"""Gives one peer process a disk of limited write rate, without slowing the file system that others share."""

import os
import threading
import time
from collections.abc import Callable
from typing import Any

import psutil


def limit_fsync_rate(bytes_per_second: float) -> None:
    """Make each fsync of this process wait in one FIFO queue, for as long as its bytes take.

    Those are the bytes that the process has written and not yet been charged for, up to the file's size.
    Reads, and files that are never fsynced, cost nothing, as in a large page cache.
    """
    process, lock = psutil.Process(), threading.Lock()
    charged_bytes, idle_time = process.io_counters().write_bytes, 0.0

    def wrap_sync(sync: Callable[[Any], None]) -> Callable[[Any], None]:
        def sync_slowly(file: Any) -> None:
            nonlocal charged_bytes, idle_time
            file_size = os.fstat(file if isinstance(file, int) else file.fileno()).st_size
            with lock:
                byte_count = min(file_size, process.io_counters().write_bytes - charged_bytes)
                charged_bytes += byte_count
                end_time = idle_time = max(idle_time, time.monotonic()) + byte_count / bytes_per_second
            time.sleep(max(0, end_time - time.monotonic()))
            sync(file)

        return sync_slowly

    os.fsync, os.fdatasync = wrap_sync(os.fsync), wrap_sync(os.fdatasync)
