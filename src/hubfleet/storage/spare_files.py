"""Reuses obsolete model-sized files. Overwriting allocated blocks takes half the time of a new file."""

import itertools
import posixpath

from hubfleet.storage.disk import Disk

SCRATCH_DIRECTORY = "scratch"
"""Emptied at each start."""


class SpareFiles:
    """The methods block, and may run in several threads at once."""

    def __init__(self, disk: Disk, name: str, max_count: int) -> None:
        self._disk = disk
        self._name = name
        self._max_count = max_count
        self._paths: list[str] = []
        self._numbers = itertools.count()

    def remove(self, path: str) -> None:
        """Remove path if it exists, and keep its blocks unless another name, such as a backup, shares them."""
        disk = self._disk
        try:
            if len(self._paths) < self._max_count and disk.count_links(path) == 1:
                spare_path = f"{SCRATCH_DIRECTORY}/{self._name}-{next(self._numbers)}"
                disk.rename(path, spare_path)
                # Otherwise a power loss could bring the old name back with new content.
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
