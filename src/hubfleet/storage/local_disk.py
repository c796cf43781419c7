"""The production disk: one directory of a Linux file system."""

import contextlib
import ctypes
import errno
import fcntl
import os
import struct
from collections.abc import Callable, Sequence
from pathlib import Path

from hubfleet.runtime.buffers import Buffer
from hubfleet.storage.disk import UNKNOWN_FREE_BYTES, BulkQueue, ResultT
from hubfleet.storage.unique_file import BIRTH_TIME_SEPARATOR
from hubfleet.storage.worker_pool import WorkerPool

MAX_THREAD_COUNT = 12  # More than the fsyncs of a relay, so that its reads do not wait for them.
BULK_THREAD_COUNT = 1  # A second one competes for the GIL with the verification (journal/intake-waits.md).
_CREATE_FLAGS = os.O_WRONLY | os.O_CREAT | os.O_EXCL
_IOV_MAX = os.sysconf("SC_IOV_MAX")
_LONG_SIZE = struct.calcsize("l")
_FS_IOC_GETVERSION = 0x80007601 | _LONG_SIZE << 16  # _IOR('v', 1, long) in linux/fs.h
_UNSUPPORTED_IOCTL_ERRORS = (errno.ENOTTY, errno.EOPNOTSUPP, errno.EINVAL, errno.ENOSYS)
_REPLACED_ATTRIBUTE = "user.hubfleet.replaced"
_UNAVAILABLE_ATTRIBUTE_ERRORS = (errno.ENODATA, errno.EOPNOTSUPP, errno.ENOSYS, errno.ENOSPC, errno.EDQUOT)
_AT_EMPTY_PATH = 0x1000
_STATX_BTIME = 0x800
_STATX = struct.Struct("=I76xqI164x")  # stx_mask and stx_btime of struct statx in linux/stat.h
_statx = getattr(ctypes.CDLL(None), "statx", None)


def measure_free_bytes(path: str | Path) -> int:
    usage = os.statvfs(path)
    is_known = usage.f_blocks > 0 and usage.f_bavail >= 0  # ramfs and many FUSE file systems report 0 of 0.
    return usage.f_bavail * usage.f_frsize if is_known else UNKNOWN_FREE_BYTES


class LocalDisk:
    """Implements disk.Disk under root, which is created if it is missing."""

    def __init__(self, root: Path) -> None:
        self._root = str(root.absolute())
        self._pool = WorkerPool(MAX_THREAD_COUNT)
        self._bulk_pools = {queue: WorkerPool(BULK_THREAD_COUNT) for queue in BulkQueue}
        if not root.is_dir():
            root.mkdir(mode=0o700, parents=True, exist_ok=True)
            self.sync_directory("..")

    async def run(self, function: Callable[[], ResultT]) -> ResultT:
        return await self._pool.submit(function)

    async def run_bulk(self, function: Callable[[], ResultT], queue: BulkQueue) -> ResultT:
        return await self._bulk_pools[queue].submit(function)

    def close(self) -> None:
        """Block until the work passed to run has finished, and stop the threads."""
        for pool in (self._pool, *self._bulk_pools.values()):
            pool.close()

    def get_free_bytes(self) -> int:
        return measure_free_bytes(self._root)

    def get_free_inode_count(self) -> int | None:
        usage = os.statvfs(self._root)
        is_known = usage.f_files > 0 and usage.f_favail >= 0  # Btrfs reports 0 of 0, and CephFS -1.
        return usage.f_favail if is_known else None

    def make_directory(self, path: str) -> None:
        Path(self._resolve_path(path)).mkdir(mode=0o700, exist_ok=True)

    def list_directory(self, path: str) -> list[str]:
        return sorted(os.listdir(self._resolve_path(path)))

    def create(self, path: str) -> None:
        try:
            descriptor = os.open(self._resolve_path(path), _CREATE_FLAGS, 0o600)
        except FileExistsError:
            self.remove(path)  # Truncating would keep the identity and destroy hard-linked backups.
            descriptor = os.open(self._resolve_path(path), _CREATE_FLAGS, 0o600)
        os.close(descriptor)

    def get_identity(self, path: str) -> str:
        with self._open_file(path, os.O_RDONLY) as descriptor:
            return _read_identity(descriptor)

    def get_version(self, path: str) -> str:
        status = os.stat(self._resolve_path(path))
        return f"{status.st_ino}:{status.st_size}:{status.st_ctime_ns}"

    def get_change_time(self, path: str) -> int:
        return os.stat(self._resolve_path(path)).st_ctime_ns

    def is_shared(self, path: str) -> bool:
        return os.stat(self._resolve_path(path)).st_nlink > 1

    def is_relinked(self, path: str) -> bool:
        """link(2) and rename(2) set st_ctime, which excludes a file created after the clock was set back."""
        with (
            self._open_file(path, os.O_RDONLY) as descriptor,
            self._open_file(os.path.dirname(path), os.O_RDONLY | os.O_DIRECTORY) as directory,
        ):
            file_time, directory_time = _read_birth_time(descriptor), _read_birth_time(directory)
            change_time = divmod(os.fstat(descriptor).st_ctime_ns, 10**9)
        return bool(file_time and directory_time and file_time < directory_time <= change_time)

    def set_replaced_attribute(self, path: str) -> None:
        with self._open_file(path, os.O_RDONLY) as descriptor:
            try:
                os.setxattr(descriptor, _REPLACED_ATTRIBUTE, b"1")
            except OSError as error:
                if error.errno not in _UNAVAILABLE_ATTRIBUTE_ERRORS:
                    raise
            else:
                os.fsync(descriptor)  # fdatasync may omit extended attributes.

    def has_replaced_attribute(self, path: str) -> bool:
        try:
            os.getxattr(self._resolve_path(path), _REPLACED_ATTRIBUTE)
        except OSError as error:
            if error.errno not in _UNAVAILABLE_ATTRIBUTE_ERRORS:
                raise
            return False
        return True

    def write(self, path: str, offset: int, buffers: Sequence[Buffer]) -> None:
        views = [memoryview(buffer) for buffer in buffers if len(buffer)]
        index = 0
        with self._open_file(path, os.O_WRONLY) as descriptor:
            while index < len(views):
                size = os.pwritev(descriptor, views[index : index + _IOV_MAX], offset)
                if not size:
                    raise OSError(errno.EIO, f"pwritev wrote no bytes at offset {offset}", path)
                offset += size
                while index < len(views) and size >= len(views[index]):
                    size -= len(views[index])
                    index += 1
                if size:
                    views[index] = views[index][size:]

    def read(self, path: str, offset: int = 0, size: int | None = None) -> bytes:
        with self._open_file(path, os.O_RDONLY) as descriptor:
            remaining = os.fstat(descriptor).st_size - offset
            if size is not None:
                remaining = min(remaining, size)
            parts = []
            while remaining > 0 and (part := os.pread(descriptor, remaining, offset)):
                parts.append(part)
                offset += len(part)
                remaining -= len(part)
            return b"".join(parts)  # No copy for a single part.

    def evict_cache(self, path: str) -> None:
        with self._open_file(path, os.O_RDONLY) as descriptor:
            os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)

    def sync_file(self, path: str) -> None:
        with self._open_file(path, os.O_RDONLY) as descriptor:
            os.fdatasync(descriptor)  # Covers the size and the blocks, and omits only timestamps.

    def sync_directory(self, path: str) -> None:
        with self._open_file(path, os.O_RDONLY | os.O_DIRECTORY) as descriptor:
            os.fsync(descriptor)

    def rename(self, source: str, target: str) -> None:
        os.replace(self._resolve_path(source), self._resolve_path(target))

    def make_public(self, path: str) -> None:
        os.chmod(self._resolve_path(path), 0o644)

    def link(self, source: str, target: str) -> None:
        os.link(self._resolve_path(source), self._resolve_path(target))
        if not os.access(self._resolve_path(target), os.W_OK):  # A hard-linked backup was made read-only.
            os.chmod(self._resolve_path(target), 0o600)

    def remove(self, path: str) -> None:
        with contextlib.suppress(FileNotFoundError):
            os.unlink(self._resolve_path(path))

    def _resolve_path(self, path: str) -> str:
        return f"{self._root}/{path}"

    def _open_file(self, path: str, flags: int) -> "_OpenFile":
        return _OpenFile(self._resolve_path(path), flags)


class _OpenFile:
    """Yields a descriptor. A round opens about 100 files, and a generator as context manager costs twice as much."""

    __slots__ = ("_descriptor", "_path")

    def __init__(self, path: str, flags: int) -> None:
        self._path, self._descriptor = path, os.open(path, flags)

    def __enter__(self) -> int:
        return self._descriptor

    def __exit__(self, error_type: object, error: BaseException | None, traceback: object) -> None:
        os.close(self._descriptor)
        if isinstance(error, OSError):  # The error of a call on a descriptor has no filename.
            error.filename = error.filename or self._path


def _read_identity(descriptor: int) -> str:
    """Return INODE:GENERATION, or INODE@BIRTH_TIME on a file system without generations (tmpfs, overlayfs).

    The second part distinguishes a restored copy that was given the original's inode number. st_dev and
    st_ctime are excluded because a reboot can change the first and chown changes the second.
    """
    inode = os.fstat(descriptor).st_ino
    try:
        version = fcntl.ioctl(descriptor, _FS_IOC_GETVERSION, bytes(_LONG_SIZE))
    except OSError as error:
        if error.errno not in _UNSUPPORTED_IOCTL_ERRORS:
            raise
        if birth_time := _read_birth_time(descriptor):
            return f"{inode}{BIRTH_TIME_SEPARATOR}{birth_time[0]}.{birth_time[1]:09}"
        return str(inode)
    return f"{inode}:{struct.unpack_from('I', version)[0]}"


def _read_birth_time(descriptor: int) -> tuple[int, int] | None:
    """Return seconds and nanoseconds, or None if the C library, the kernel or the file system has no birth time."""
    buffer = ctypes.create_string_buffer(_STATX.size)
    if _statx is None or _statx(descriptor, b"", _AT_EMPTY_PATH, _STATX_BTIME, buffer) != 0:
        return None
    mask, seconds, nanoseconds = _STATX.unpack(buffer.raw)
    return (seconds, nanoseconds) if mask & _STATX_BTIME else None
