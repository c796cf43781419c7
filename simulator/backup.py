"""File-level backups of a data directory, and the ways in which an operator puts them back."""

from collections.abc import Iterable
from typing import Literal, TypeAlias

from simulator.filesystem import FileSystem
from simulator.inode import Inode

RestoreMethod: TypeAlias = Literal["copy", "move", "overwrite", "merge"]
"""copy:      rm -r data; cp -r backup data.  All inodes are new.
move:      rm -r data; mv backup data.  The directories are new, and the files are the backup's inodes.
overwrite: cp -r backup/. data.  Existing files keep their inodes, and newer files stay.
merge:     mv of each file into data.  The directories and the newer files stay.
"""


class Backup:
    def __init__(self, files: FileSystem, uses_hard_links: bool) -> None:
        """Like cp -al with uses_hard_links, so that a later write in place also changes the backup. Else cp -r."""
        self._files = files
        self.inodes: dict[str, Inode] = {
            path: inode if uses_hard_links else files.create_inode(inode.data)
            for path, inode in files.get_files().items()
        }
        self._change_link_counts(1)

    def delete(self) -> None:
        self._change_link_counts(-1)
        self.inodes = {}

    def restore(self, method: RestoreMethod, paths: Iterable[str] | None = None) -> None:
        """Put back paths, by default all, durably. "move" and "merge" consume the backup."""
        files = self._files
        inodes = self.inodes if paths is None else {path: self.inodes[path] for path in paths}
        if method == "copy":
            files.replace_files({path: inode.data for path, inode in inodes.items()})
        elif method == "overwrite":
            for path, inode in inodes.items():
                files.overwrite_file(path, inode.data)
        else:
            if method == "move":
                files.replace_files({})
            for path, inode in inodes.items():
                files.insert_file(path, inode)
            self.delete()

    def _change_link_counts(self, step: int) -> None:
        for inode in self.inodes.values():
            inode.backup_link_count += step
            self._files.update_change_time(inode)
