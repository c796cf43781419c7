"""Reads the kernel's counters of a peer process and of its machine, and measures the machine's speed."""

import hashlib
import math
import os
import tempfile
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
import zstandard

PROBE_VALUE_COUNT = 2**21
PROBE_BLOCK_LENGTH = 2**16
PROBE_REPEAT_COUNT = 3
DISK_PROBE_BYTES = 32 * 2**20


class ProcessMeter:
    """Replaces os.fsync and os.fdatasync, so a process can have only one."""

    def __init__(self) -> None:
        self._descriptors: dict[int, int] = {}
        self._run_queue_nanoseconds: dict[int, int] = {}
        self._lock = threading.Lock()
        self._syncing_count, self._sync_seconds, self._change_time = 0, 0.0, 0.0
        os.fsync, os.fdatasync = self._wrap_sync(os.fsync), self._wrap_sync(os.fdatasync)

    def _wrap_sync(self, sync: Callable[[Any], None]) -> Callable[[Any], None]:
        def run_timed_sync(file: Any) -> None:
            self._change_syncing_count(1)
            try:
                sync(file)
            finally:
                self._change_syncing_count(-1)

        return run_timed_sync

    def _change_syncing_count(self, change: int) -> None:
        with self._lock:
            now = time.monotonic()
            self._sync_seconds += (now - self._change_time) * bool(self._syncing_count)
            self._syncing_count, self._change_time = self._syncing_count + change, now

    def read_sync_seconds(self) -> float:
        """Return for how long at least one thread has been in an fsync."""
        self._change_syncing_count(0)
        return self._sync_seconds

    def read_run_queue_seconds(self) -> float:
        """Return the sum over the threads of the time that each was runnable without a core."""
        for thread_id in filter(None, (thread.native_id for thread in threading.enumerate())):
            with suppress(FileNotFoundError, ProcessLookupError):  # The thread has just ended.
                if thread_id not in self._descriptors:
                    path = f"/proc/self/task/{thread_id}/schedstat"
                    self._descriptors[thread_id] = os.open(path, os.O_RDONLY)
                fields = os.pread(self._descriptors[thread_id], 128, 0).split()
                self._run_queue_nanoseconds[thread_id] = int(fields[1])
        return sum(self._run_queue_nanoseconds.values()) / 1e9


def measure_core_bytes_per_second() -> float:
    """Return the model bytes per second at which one core does the passes that every compact round needs.

    They are the copy for the trainer, the subtraction, the rounding, the compression, the decompression, the
    addition and SHA-256. Only libraries are timed, in blocks that fit the cache, so the product has no effect.
    """
    rng = np.random.default_rng(0)
    model, trained = rng.standard_normal((2, PROBE_VALUE_COUNT), np.float32)
    dither, seconds = rng.random(PROBE_BLOCK_LENGTH, np.float32), math.inf
    compressor, decompressor = zstandard.ZstdCompressor(1), zstandard.ZstdDecompressor()
    for _ in range(PROBE_REPEAT_COUNT):
        start_time, digest = time.thread_time(), hashlib.sha256()
        for start in range(0, PROBE_VALUE_COUNT, PROBE_BLOCK_LENGTH):
            block = slice(start, start + PROBE_BLOCK_LENGTH)
            weights = model[block].copy()
            integers = np.floor((trained[block] - weights) * np.float32(2) + dither).astype(np.int8)
            decoded = np.frombuffer(decompressor.decompress(compressor.compress(integers.data)), np.int8)
            weights += decoded * np.float32(0.5)
            digest.update(weights.data)
        seconds = min(seconds, time.thread_time() - start_time)
    return model.nbytes / seconds


def measure_disk_bytes_per_second(directory: Path) -> float:
    """Return the rate of one sequential write with an fsync."""
    data = np.random.default_rng(0).bytes(DISK_PROBE_BYTES)
    with tempfile.TemporaryFile(dir=directory, buffering=0) as file:
        start_time = time.monotonic()
        file.write(data)
        os.fsync(file.fileno())
        return len(data) / (time.monotonic() - start_time)
