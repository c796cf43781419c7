"""A file of which only the latest version, in its own inode, passes as the original (rule S7).

Each version is a new inode, and contains that inode's identity, so a copy or an overwrite with an older version
does not match. A hard link keeps the identity, so a replaced inode that still has another name is marked in place:
in its content, which works on any file system, and by an attribute, which survives an overwrite with an unmarked copy.
The functions block, so call them in Disk.run. journal/restores.md compares the alternatives.
"""

import contextlib
import posixpath
from collections.abc import Callable

from hubfleet.runtime.buffers import DIGEST_SIZE, Buffer, compute_digest
from hubfleet.storage.disk import Disk
from hubfleet.storage.durable import stage_replacement

REPLACED_SUFFIX = ".replaced"
REPLACED_MARKER = b"replaced"
"""Overwrites the start of the checksum. The remainder still verifies the content, which a recovery may need."""
BIRTH_TIME_SEPARATOR = "@"


def is_same_identity(first: str, second: str) -> bool:
    """An identity of store version 2 has no birth time, which then is not compared."""
    return all(
        left == right
        for left, right in zip(
            first.split(BIRTH_TIME_SEPARATOR), second.split(BIRTH_TIME_SEPARATOR), strict=False
        )
    )


def find_identity(disk: Disk, path: str) -> str | None:
    try:
        return disk.get_identity(path)
    except FileNotFoundError:
        return None


def read_unique_file(disk: Disk, path: str) -> tuple[bytes, bool]:
    """Return the content of a file that encode_with_checksum encoded, and whether it is marked as replaced."""
    data = disk.read(path)
    if data.startswith(REPLACED_MARKER):
        return compute_digest(data[DIGEST_SIZE:])[: len(REPLACED_MARKER)] + data[len(REPLACED_MARKER) :], True
    return data, disk.has_replaced_attribute(path)


def replace_unique_file(disk: Disk, path: str, encode: Callable[[str], Buffer]) -> str:
    """Replace path durably with encode(identity of the new file), and return that identity."""
    _retire_replaced_file(disk, path)
    with stage_replacement(disk, path) as temporary_path:
        disk.create(temporary_path)
        identity = disk.get_identity(temporary_path)
        disk.write(temporary_path, 0, [encode(identity)])
        # This name lets the next call finish the work after a crash that follows the rename.
        with contextlib.suppress(FileNotFoundError):
            is_shared = disk.is_shared(path)
            disk.link(path, path + REPLACED_SUFFIX)
            if is_shared:
                disk.sync_directory(posixpath.dirname(path) or ".")
    _retire_replaced_file(disk, path)
    return identity


def _retire_replaced_file(disk: Disk, path: str) -> None:
    replaced_path = path + REPLACED_SUFFIX
    try:
        is_shared = disk.is_shared(replaced_path)
    except FileNotFoundError:
        return
    if is_shared and disk.get_identity(replaced_path) != find_identity(disk, path):
        # After a failed sync of the rename, a power loss could give the marked inode its first name back.
        disk.sync_directory(posixpath.dirname(path) or ".")
        disk.write(replaced_path, 0, [REPLACED_MARKER])
        disk.sync_file(replaced_path)
        disk.set_replaced_attribute(replaced_path)
    disk.remove(replaced_path)
