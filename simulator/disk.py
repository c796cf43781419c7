"""The Disk interface on a FileSystem, with latency, a capacity, failing reads and fsyncs, and crashes."""

import asyncio
import errno
import random
import zlib
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any, TypeVar

from hubfleet.runtime.buffers import Buffer
from hubfleet.storage.disk import BulkQueue
from simulator.filesystem import FileSystem, make_os_error

ResultT = TypeVar("ResultT")

SLOW_DISK_POLL_SECONDS = 1.0
DEFAULT_FREE_BYTES = 2**40


def flip_random_bit(data: bytes, rng: random.Random) -> bytes:
    flipped = bytearray(data)
    flipped[rng.randrange(len(data))] ^= 1 << rng.randrange(8)
    return bytes(flipped)


class _ProcessCrash(BaseException):
    """Unwinds a run function. Every further file operation raises it too, so no cleanup takes effect."""


@dataclass
class DiskFault:
    """Affects each read, or each fsync, of a path that starts with one of prefixes."""

    code: int | None
    """The errno of the failure. With None, a read succeeds and returns a flipped bit."""
    prefixes: tuple[str, ...] = ("",)
    probability: float = 1.0
    on_error: Callable[[str], None] = lambda path: None
    """Called with the path, inside the operation."""
    error_count: int = 0


class VirtualDisk:
    """Implements hubfleet.storage.disk.Disk. Run functions finish in any order but do not interleave."""

    def __init__(self, latency: float, rng: random.Random) -> None:
        self.files = FileSystem()
        self.latency = latency
        """The mean time that one run call takes."""
        self.extra_latency = 0.0
        """Added to latency. Once it is 0 again, no call that it delayed waits much longer."""
        self.min_latency = 0.0
        """Added to the random time of each run call."""
        self.get_write_seconds: Callable[[str, int], float] = lambda path, size: 0.0
        """The device time of one write. A run call that writes returns after all earlier writes and its own."""
        self._write_seconds = 0.0
        self._idle_time = 0.0
        self._idle_time_loop: asyncio.AbstractEventLoop | None = None
        self.is_full = False
        self.free_bytes = DEFAULT_FREE_BYTES
        """The result of get_free_bytes unless is_full. Writes neither reduce it nor fail because of it."""
        self.capacity_bytes: int | None = None
        """If set, it replaces free_bytes, and a write fails when the files would exceed it."""
        self.space_limit: int | None = None
        """Like capacity_bytes, but a fault: what another program leaves of the disk."""
        self.read_fault: DiskFault | None = None
        self.sync_fault: DiskFault | None = None
        self.on_write: Callable[[str, int], None] = lambda path, size: None
        self.on_space_error: Callable[[str], None] = lambda path: None
        """Called with the path of each operation that fails with ENOSPC, except for sync_fault."""
        self.read_errno: int | None = None
        """While set, read raises an OSError with this errno. No content changes."""
        self._rng = rng
        self._is_inside_run = False
        self._remaining_operations = 0
        self._crash_action: Callable[[], None] | None = None

    @property
    def max_bytes(self) -> int | None:
        if self.capacity_bytes is None or self.space_limit is None:
            return self.capacity_bytes if self.space_limit is None else self.space_limit
        return min(self.capacity_bytes, self.space_limit)

    async def run(self, function: Callable[[], ResultT]) -> ResultT:
        loop = asyncio.get_running_loop()
        future: asyncio.Future[ResultT] = loop.create_future()
        delay = self.min_latency + (self.latency + self.extra_latency) * self._rng.expovariate(1.0)
        self._schedule_function(delay, function, future)
        return await future

    async def run_bulk(self, function: Callable[[], ResultT], queue: BulkQueue) -> ResultT:
        return await self.run(function)

    def run_now(self, function: Callable[[], ResultT]) -> ResultT:
        """Run function without latency, as a tool does on the directory of a stopped peer."""
        self._is_inside_run = True
        try:
            return function()
        finally:
            self._is_inside_run = False

    def crash_after_operations(self, operation_count: int, action: Callable[[], None]) -> None:
        """Let operation_count more modifying operations succeed, then abort the function and call action."""
        self._remaining_operations = operation_count
        self._crash_action = action

    def cancel_crash(self) -> None:
        self._crash_action = None

    def create_space_error(self, path: str) -> OSError:
        self.on_space_error(path)
        return make_os_error(errno.ENOSPC, path)

    def make_directory(self, path: str) -> None:
        self._begin_change()
        if self.is_full and path != "." and self.files.find_inode(path) is None:
            raise self.create_space_error(path)
        self.files.make_directory(path)

    def list_directory(self, path: str) -> list[str]:
        self._begin_read()
        return self.files.list_directory(path)

    def create(self, path: str) -> None:
        self._begin_new_name(path)
        self.files.create(path)

    def get_identity(self, path: str) -> str:
        self._begin_read()
        return self.files.get_inode(path).identity

    def get_version(self, path: str) -> str:
        """A change of the cached content counts as a write."""
        return f"{self.get_identity(path)}:{zlib.crc32(self.files.get_file(path).data)}"

    def get_change_time(self, path: str) -> int:
        self._begin_read()
        return self.files.get_file(path).change_time

    def is_shared(self, path: str) -> bool:
        self._begin_read()
        inode = self.files.get_file(path)
        return inode.link_count + inode.backup_link_count > 1

    def is_relinked(self, path: str) -> bool:
        """Like a file system without birth times."""
        return False

    def set_replaced_attribute(self, path: str) -> None:
        self._begin_change()
        self.files.get_file(path).has_replaced_attribute = True

    def has_replaced_attribute(self, path: str) -> bool:
        self._begin_read()
        return self.files.get_file(path).has_replaced_attribute

    def get_free_bytes(self) -> int:
        self._begin_read()
        if self.is_full:
            return 0
        if (max_bytes := self.max_bytes) is None:
            return self.free_bytes
        return max(0, max_bytes - self.files.count_used_bytes())

    def get_free_inode_count(self) -> int | None:
        self._begin_read()
        return None

    def write(self, path: str, offset: int, buffers: Sequence[Buffer]) -> None:
        self._begin_change()
        data = b"".join(buffers)
        if self.is_full and data:
            self.files.write(path, offset, data[: self._rng.randrange(len(data))])
            raise self.create_space_error(path)
        if self.max_bytes is not None:
            max_size = self.files.get_file(path).count_writable_bytes(
                offset, len(data), self.get_free_bytes()
            )
            if len(data) > max_size:
                if max_size:
                    self.files.write(path, offset, data[:max_size])
                raise self.create_space_error(path)
        self.files.write(path, offset, data)
        self.on_write(path, len(data))
        self._write_seconds += self.get_write_seconds(path, len(data))

    def read(self, path: str, offset: int = 0, size: int | None = None) -> bytes:
        self._begin_read()
        if self.read_errno is not None:
            raise make_os_error(self.read_errno, path)
        data = self.files.get_file(path).data[offset : None if size is None else offset + size]
        if data and (fault := self._draw_fault(self.read_fault, path)):
            if fault.code is not None:
                raise make_os_error(fault.code, path)
            return flip_random_bit(data, self._rng)
        return data

    def evict_cache(self, path: str) -> None:
        self._begin_read()
        self.files.get_file(path).evict_clean_pages()

    def sync_file(self, path: str) -> None:
        self._begin_change()
        inode = self.files.get_file(path)
        if fault := self._draw_fault(self.sync_fault, path):
            inode.fail_sync()
            raise make_os_error(fault.code or errno.EIO, path)
        self.files.sync_file(path)

    def sync_directory(self, path: str) -> None:
        self._begin_change()
        if fault := self._draw_fault(self.sync_fault, f"{path}/"):
            raise make_os_error(fault.code or errno.EIO, path)
        self.files.sync_directory(path)

    def rename(self, source: str, target: str) -> None:
        self._begin_change()
        self.files.rename(source, target)

    def make_public(self, path: str) -> None:
        self.get_identity(path)

    def link(self, source: str, target: str) -> None:
        self._begin_change()
        self.files.link(source, target)

    def remove(self, path: str) -> None:
        self._begin_change()
        self.files.remove(path)

    def _draw_fault(self, fault: DiskFault | None, path: str) -> DiskFault | None:
        """Return fault if it affects this operation on path."""
        if fault is None or not path.startswith(fault.prefixes) or self._rng.random() >= fault.probability:
            return None
        fault.error_count += 1
        fault.on_error(path)
        return fault

    def _begin_new_name(self, path: str) -> None:
        self._begin_change()
        if self.is_full and self._rng.random() < 0.5:
            raise self.create_space_error(path)

    def _begin_read(self) -> None:
        if not self._is_inside_run:
            raise RuntimeError("a blocking Disk method was called on the event loop, outside Disk.run")

    def _begin_change(self) -> None:
        self._begin_read()
        if self._crash_action is not None:
            self._remaining_operations -= 1
            if self._remaining_operations < 0:
                raise _ProcessCrash

    def _schedule_function(
        self, delay: float, function: Callable[[], Any], future: asyncio.Future[Any]
    ) -> None:
        if self.extra_latency and delay > SLOW_DISK_POLL_SECONDS:
            remaining_delay = delay - SLOW_DISK_POLL_SECONDS
            future.get_loop().call_later(
                SLOW_DISK_POLL_SECONDS,
                lambda: self._schedule_function(
                    remaining_delay if self.extra_latency else 0.0, function, future
                ),
            )
        else:
            future.get_loop().call_later(delay, self._execute_function, function, future)

    def _execute_function(self, function: Callable[[], Any], future: asyncio.Future[Any]) -> None:
        self._write_seconds = 0.0
        try:
            result = self.run_now(function)
        except _ProcessCrash:
            action, self._crash_action = self._crash_action, None
            assert action is not None
            action()
        except Exception as error:
            if not future.done():
                future.set_exception(error)
        else:
            if self._write_seconds:
                self._queue_writes(future, result)
            else:
                _resolve_future(future, result)

    def _queue_writes(self, future: asyncio.Future[Any], result: object) -> None:
        loop = future.get_loop()
        if loop is not self._idle_time_loop:  # Each process has a clock of its own.
            self._idle_time, self._idle_time_loop = 0.0, loop
        self._idle_time = max(self._idle_time, loop.time()) + self._write_seconds
        loop.call_at(self._idle_time, _resolve_future, future, result)


def _resolve_future(future: asyncio.Future[Any], result: object) -> None:
    if not future.done():
        future.set_result(result)
