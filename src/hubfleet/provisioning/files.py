"""Creates the files of a peer directory, with their final mode from the start."""

import ctypes
import errno
import itertools
import os
import shutil
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

SECRET_MODE, PUBLIC_MODE, IMMUTABLE_MODE = 0o600, 0o644, 0o444


def write_file(path: Path, data: bytes, mode: int) -> None:
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode), "wb") as file:
        file.write(data)


@contextmanager
def open_descriptor(path: Path, flags: int = os.O_RDONLY) -> Iterator[int]:
    descriptor = os.open(path, flags)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def sync_path(path: Path) -> None:
    """A failed fsync leaves the pages clean, so drop them: the next read then reaches the device."""
    with open_descriptor(path) as descriptor:
        try:
            os.fsync(descriptor)
        except OSError as error:
            if error.errno != errno.EROFS:
                os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
            raise


def replace_path(path: Path, data: bytes, attribute: tuple[str, bytes] | None = None) -> None:
    """Create or replace path atomically and durably, with an extended attribute if possible. Raises OSError."""
    partial_path = path.with_name(f".{path.name}.{os.getpid()}.partial")
    try:
        partial_path.unlink(missing_ok=True)
        with partial_path.open("xb") as file:
            file.write(data)
            file.flush()
            if attribute:
                with suppress(OSError):  # Not every file system has extended attributes.
                    os.setxattr(file.fileno(), *attribute)
            os.fsync(file.fileno())
        partial_path.replace(path)
        sync_path(path.parent)
    finally:
        partial_path.unlink(missing_ok=True)


def list_tree(directory: Path) -> list[Path]:
    """Return directory and everything under it. Symbolic links under it are listed, but not entered."""
    return [directory, *directory.rglob("*")]


def list_ancestors(path: Path) -> list[Path]:
    """Return the readable directories on the file system of path that lead to it. Raises OSError."""
    device = path.stat().st_dev
    ancestors = itertools.takewhile(lambda parent: parent.stat().st_dev == device, path.resolve().parents)
    return [parent for parent in ancestors if os.access(parent, os.R_OK)]


def sync_file_system(directory: Path) -> None:
    """Make everything under directory durable, at less cost than an fsync for each file. Raises OSError.

    Unlike os.sync, it reports errors, and does not wait for the machine's other file systems. It does wait
    for the dirty data of all other programs on this one, so nothing with a deadline may call it.
    """
    with open_descriptor(directory, os.O_RDONLY | os.O_DIRECTORY) as descriptor:
        if ctypes.CDLL(None, use_errno=True).syncfs(descriptor) != 0:
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), str(directory))


def link_or_copy(source: Path, destination: Path) -> None:
    """Create a hard link. Only a destination on another file system gets a copy."""
    try:
        os.link(source, destination)
    except OSError as error:
        if error.errno != errno.EXDEV:
            raise
        shutil.copy(source, destination)
