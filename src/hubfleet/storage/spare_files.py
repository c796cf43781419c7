"""Reuses obsolete model-sized files. Overwriting allocated blocks takes half the time of a new file."""

import itertools
import posixpath

from hubfleet.storage.disk import Disk

SCRATCH_DIRECTORY = "scratch"
"""Emptied at each start."""
MIN_FREE_BYTES = 4 * 2**30
"""A disk with less free space keeps no further spare file."""


class SpareFiles:
    """The methods block, and may run in several threads at once."""

    def __init__(self, disk: Disk, name: str, max_count: int, *, syncs_removal: bool = True) -> None:
        """Without syncs_removal, a power loss can bring a removed name back with other content."""
        self._syncs_removal = syncs_removal
        self._disk = disk
        self._name = name
        self._max_count = max_count
        self._paths: list[str] = []
        self._numbers = itertools.count()

    def remove(self, path: str) -> None:
        """Remove path if it exists, and keep its blocks unless a backup or a reader shares them."""
        disk = self._disk
        try:
            if (
                len(self._paths) < self._max_count
                and disk.get_free_bytes() >= MIN_FREE_BYTES
                and not disk.is_shared(path)
            ):
                spare_path = f"{SCRATCH_DIRECTORY}/{self._name}-{next(self._numbers)}"
                disk.rename(path, spare_path)
                if self._syncs_removal:
                    disk.sync_directory(SCRATCH_DIRECTORY)
                    disk.sync_directory(posixpath.dirname(path))
                self._paths.append(spare_path)
                return
        except OSError:
            pass  # A full disk may refuse the rename, and removal is what frees space.
        disk.remove(path)

    def create(self, path: str) -> None:
        """Create path. It is empty or has the content of a removed file, which the caller must overwrite."""
        try:
            self._disk.rename(self._paths.pop(), path)
        except (IndexError, FileNotFoundError):
            self._disk.create(path)
