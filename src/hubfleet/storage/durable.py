"""Checksummed values and crash-safe file replacement. The functions block, so call them in Disk.run."""

import errno
import logging
import posixpath
from collections.abc import Iterator
from contextlib import contextmanager
from typing import TypeVar

import msgspec

from hubfleet.errors import ConfigurationError
from hubfleet.runtime.buffers import DIGEST_SIZE, Buffer, compute_digest
from hubfleet.storage.disk import Disk

logger = logging.getLogger(__name__)

ValueT = TypeVar("ValueT")

STORE_VERSION = 10
MIN_STORE_VERSION = 1
TEMPORARY_SUFFIX = ".tmp"
_DAMAGE_ERRORS = (errno.ENOENT, errno.EISDIR, errno.ENOTDIR, errno.EIO, errno.EBADMSG, errno.EUCLEAN)


class CorruptionError(OSError):
    """Stored bytes are not those that were written."""


class StoreFormatError(ConfigurationError, ValueError):
    """Stored bytes are intact, but this release cannot interpret them, so they must not be discarded."""


class NewerStoreError(ConfigurationError):
    """A later release has written the file."""


def is_damage(error: OSError) -> bool:
    """Tell lost data from a failure that says nothing about the file, such as EMFILE, ENOMEM or EACCES."""
    return isinstance(error, CorruptionError) or error.errno in _DAMAGE_ERRORS


def encode_with_checksum(value: object) -> bytearray:
    """Return the digest of what follows, one byte with STORE_VERSION, and value as MessagePack."""
    data = bytearray([*bytes(DIGEST_SIZE), STORE_VERSION])
    msgspec.msgpack.Encoder().encode_into(value, data, len(data))  # A large value is copied only once.
    data[:DIGEST_SIZE] = compute_digest(memoryview(data)[DIGEST_SIZE:])
    return data


def decode_with_checksum(data: bytes, value_type: type[ValueT]) -> ValueT:
    body = memoryview(data)[DIGEST_SIZE:]
    if not body or compute_digest(body) != data[:DIGEST_SIZE]:
        raise CorruptionError("checksum mismatch")
    if not MIN_STORE_VERSION <= body[0] <= STORE_VERSION:
        raise (NewerStoreError if body[0] > STORE_VERSION else ConfigurationError)(
            f"the store has version {body[0]}, and this release reads versions "
            f"{MIN_STORE_VERSION} to {STORE_VERSION}"
        )
    try:
        return msgspec.msgpack.decode(body[1:], type=value_type)
    except msgspec.DecodeError as error:
        raise StoreFormatError(
            f"an intact file of store version {body[0]} holds no valid {value_type.__name__}: {error}"
        ) from error


def clean_directory(disk: Disk, directory: str, suffix: str = TEMPORARY_SUFFIX) -> None:
    """Create directory if it is missing, and remove its files with suffix. A failed removal only costs space."""
    if directory not in disk.list_directory("."):
        disk.make_directory(directory)
    for name in disk.list_directory(directory):
        if name.endswith(suffix):
            try:
                disk.remove(f"{directory}/{name}")
            except OSError as error:
                logger.warning("cannot remove a temporary file: %s", error)


@contextmanager
def suppress_read_only() -> Iterator[None]:
    """Suppress EROFS. A file system that an error has made read-only also fails each fsync with it."""
    try:
        yield
    except OSError as error:
        if error.errno != errno.EROFS:
            raise


@contextmanager
def stage_replacement(disk: Disk, path: str) -> Iterator[str]:
    """Yield a temporary path for the caller to create and write, then move it to path atomically and durably.

    The caller must not run two replacements of one path at the same time.
    """
    temporary_path = path + TEMPORARY_SUFFIX
    try:
        yield temporary_path
        disk.sync_file(temporary_path)
        disk.rename(temporary_path, path)
        disk.sync_directory(posixpath.dirname(path) or ".")
    except OSError:
        disk.remove(temporary_path)
        raise


def replace_file(disk: Disk, path: str, data: Buffer) -> None:
    with stage_replacement(disk, path) as temporary_path:
        disk.create(temporary_path)
        disk.write(temporary_path, 0, [data])
