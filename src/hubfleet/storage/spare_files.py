"""Reuses obsolete model-sized files. Overwriting allocated blocks takes half the time of a new file."""

import contextlib
import itertools

from hubfleet.storage.disk import Disk
from hubfleet.storage.durable import TEMPORARY_SUFFIX

SPARE_PREFIX = "spare-"
MIN_FREE_BYTES = 4 * 2**30
"""A disk with less free space keeps no further spare file."""


class SpareFiles:
    """The methods block, and may run in several threads at once.

    All paths must be in directory, since Linux runs one rename between directories at a time per file system.
    Spare files have TEMPORARY_SUFFIX, and the owner of directory removes those at each start.
    """

    def __init__(self, disk: Disk, directory: str, max_count: int, *, syncs_removal: bool = True) -> None:
        """Without syncs_removal, a power loss can bring a removed name back with other content."""
        self._disk = disk
        self._directory = directory
        self._max_count = max_count
        self._syncs_removal = syncs_removal
        self._paths: list[str] = []
        self._numbers = itertools.count()

    def remove(self, path: str) -> None:
        """Remove path if it exists, and keep its blocks unless a backup or a reader shares them."""
        disk = self._disk
        with contextlib.suppress(OSError):  # A full disk may refuse the rename, and removal frees space.
            has_room = len(self._paths) < self._max_count and disk.get_free_bytes() >= MIN_FREE_BYTES
            if has_room and not disk.is_shared(path):
                spare_path = f"{self._directory}/{SPARE_PREFIX}{next(self._numbers)}{TEMPORARY_SUFFIX}"
                disk.rename(path, spare_path)
                if self._syncs_removal:
                    disk.sync_directory(self._directory)
                self._paths.append(spare_path)
                return
        disk.remove(path)

    def create(self, path: str) -> None:
        """Create path. It is empty or has the content of a removed file, which the caller must overwrite."""
        try:
            self._disk.rename(self._paths.pop(), path)
        except (IndexError, FileNotFoundError):
            self._disk.create(path)
