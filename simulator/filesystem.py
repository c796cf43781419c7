"""An in-memory file system that tracks what is durable, and loses the rest on power loss.

It gives only the guarantees of hubfleet.storage.disk: content is durable after sync_file, and a name
after sync_directory of its parent. A rename is atomic, and belongs to the directory of its target.
"""

import errno
import itertools
import os
import random
from collections.abc import Callable
from dataclasses import dataclass

from simulator.inode import Inode


@dataclass(slots=True)
class _NameChange:
    """An unsynced create, rename (with source) or remove (with no inode) of path."""

    sequence: int
    path: str
    inode: Inode | None
    source: str | None = None


def get_parent(path: str) -> str:
    return path.rpartition("/")[0] or "."


def make_os_error(code: int, path: str) -> OSError:
    return OSError(code, os.strerror(code), path)


class FileSystem:
    def __init__(self) -> None:
        self.on_durable: Callable[[str], None] = lambda path: None
        """Called when a sync leaves both the name and the content of a file durable."""
        self.on_remove: Callable[[str], None] = lambda path: None
        self.on_rename: Callable[[str], None] = lambda target: None
        self._sequence = itertools.count()
        self._change_times = itertools.count(1)
        self._root = self.create_inode(is_directory=True)
        self._directories: dict[str, dict[str, Inode]] = {".": {}}
        self._durable_inodes: dict[str, Inode] = {}
        self._changes: dict[str, list[_NameChange]] = {}
        self._surviving_changes: dict[str, list[_NameChange]] = {}
        """Unsynced names of synced content that a power loss kept. The next directory sync reports them."""

    def find_inode(self, path: str) -> Inode | None:
        return self._directories.get(get_parent(path), {}).get(path)

    def get_inode(self, path: str) -> Inode:
        """Return a file or a directory."""
        inode = self._root if path == "." else self.find_inode(path)
        if inode is None:
            raise make_os_error(errno.ENOENT, path)
        return inode

    def get_file(self, path: str) -> Inode:
        inode = self.find_inode(path)
        if inode is None or inode.is_directory:
            raise make_os_error(errno.EISDIR if inode else errno.ENOENT, path)
        return inode

    def get_files(self) -> dict[str, Inode]:
        entries = itertools.chain.from_iterable(entries.items() for entries in self._directories.values())
        return {path: inode for path, inode in entries if not inode.is_directory}

    def count_used_bytes(self) -> int:
        inodes = {inode for entries in self._directories.values() for inode in entries.values()}
        return sum(inode.used_bytes for inode in inodes)

    def create_inode(self, data: bytes = b"", is_directory: bool = False) -> Inode:
        """Return an inode with a new identity, durable content and no name."""
        return Inode(f"inode-{next(self._sequence)}", is_directory, data, data)

    def update_change_time(self, inode: Inode) -> None:
        inode.change_time = next(self._change_times)

    def read_durable(self, path: str) -> bytes | None:
        """Return the content of path if it survives any power loss now, under this name or its last one."""
        inode = self.find_inode(path)
        if inode is None or not inode.is_durable:
            return None
        changes = self._changes.get(get_parent(path), ())
        sources = [change.source for change in changes if change.path == path and change.source]
        for name in (path, *sources):
            parent = get_parent(name)
            durable_inode = self._durable_inodes.get(name)
            is_parent_durable = parent == "." or parent in self._durable_inodes
            if is_parent_durable and durable_inode and durable_inode.durable_data == inode.data:
                return inode.data
        return None

    def make_directory(self, path: str) -> None:
        if path not in self._directories:
            self._link(path, self.create_inode(is_directory=True))
            self._directories[path] = {}

    def list_directory(self, path: str) -> list[str]:
        return sorted(name.rpartition("/")[2] for name in self._get_entries(path))

    def create(self, path: str) -> None:
        self._link(path, self.create_inode())

    def link(self, source: str, target: str) -> None:
        if self.find_inode(target) is not None:
            raise make_os_error(errno.EEXIST, target)
        self._link(target, self.get_file(source))

    def write(self, path: str, offset: int, data: bytes) -> None:
        inode = self.get_file(path)
        inode.write(offset, data)
        self.update_change_time(inode)

    def sync_file(self, path: str) -> None:
        inode = self.get_file(path)
        inode.sync()
        if inode.is_durable and self._durable_inodes.get(path) is inode:
            self.on_durable(path)

    def sync_directory(self, path: str) -> None:
        self._get_entries(path)
        changes = self._changes.pop(path, [])
        for change in changes:
            self._commit_change(change)
        survivors = self._surviving_changes.pop(path, [])
        for change in changes + [c for c in survivors if self.find_inode(c.path) is c.inode]:
            if change.inode and not change.inode.is_directory and self.read_durable(change.path) is not None:
                self.on_durable(change.path)

    def rename(self, source: str, target: str) -> None:
        inode = self.get_file(source)
        if self.find_inode(target) is not inode:  # rename(2) leaves two links to one file as they are.
            self._link(target, inode, source)
            self._unlink(source)
            self.on_rename(target)

    def remove(self, path: str) -> None:
        if self.find_inode(path) is not None:
            self.get_file(path)
            self._unlink(path)
            self._changes.setdefault(get_parent(path), []).append(
                _NameChange(next(self._sequence), path, None)
            )
            self.on_remove(path)

    def lose_power(self, rng: random.Random) -> None:
        """Keep or drop each unsynced name change independently, and keep, drop or tear unsynced content."""
        keep_probability = rng.choice((0.0, 0.5, 0.9))
        changes = sorted(itertools.chain.from_iterable(self._changes.values()), key=lambda c: c.sequence)
        self._changes = {}
        for change in changes:
            if rng.random() < keep_probability:
                self._commit_change(change)
                if change.inode and change.inode.is_durable:
                    self._surviving_changes.setdefault(get_parent(change.path), []).append(change)
        for inode in self._durable_inodes.values():
            inode.lose_power(rng)
        self._mount(self._durable_inodes)

    def evict_clean_pages(self) -> None:
        for inode in self.get_files().values():
            inode.evict_clean_pages()

    def copy_files(self) -> dict[str, bytes]:
        return {path: inode.data for path, inode in self.get_files().items()}

    def replace_files(self, files: dict[str, bytes]) -> None:
        """Replace everything with durable copies of files, which get new identities."""
        self._root, self._changes = self.create_inode(is_directory=True), {}
        self._mount({})
        for path, data in files.items():
            self.insert_file(path, self.create_inode(data))

    def insert_file(self, path: str, inode: Inode) -> None:
        """Move inode to path from outside the file system, and sync both."""
        if (parent := get_parent(path)) not in self._directories:
            self.insert_file(parent, self.create_inode(is_directory=True))
        if inode.is_directory:
            self._directories[path] = {}
        inode.sync()
        self._link(path, inode)
        for change in self._changes.pop(parent):
            self._commit_change(change)

    def overwrite_file(self, path: str, data: bytes) -> None:
        """Like cp and sync: an existing file keeps its identity, and all its hard links show data."""
        if (inode := self.find_inode(path)) is None:
            self.insert_file(path, self.create_inode(data))
        else:
            inode.replace_content(data)
            self.update_change_time(inode)
            for change in self._changes.pop(get_parent(path), []):
                self._commit_change(change)

    def corrupt_file(self, path: str, data: bytes) -> None:
        """Change the content of a file in place, keeping its identity."""
        inode = self.get_file(path)
        is_synced = inode.is_durable
        inode.data, inode.holes = data, ()
        inode.is_corrupt = True
        if is_synced:
            inode.durable_data = inode.data

    def _get_entries(self, path: str) -> dict[str, Inode]:
        if path not in self._directories:
            raise make_os_error(errno.ENOENT, path)
        return self._directories[path]

    def _link(self, path: str, inode: Inode, source: str | None = None) -> None:
        parent = get_parent(path)
        entries = self._get_entries(parent)
        if path in entries:
            self._unlink(path)
        entries[path] = inode
        inode.link_count += 1
        self.update_change_time(inode)
        self._changes.setdefault(parent, []).append(_NameChange(next(self._sequence), path, inode, source))

    def _unlink(self, path: str) -> None:
        inode = self._directories[get_parent(path)].pop(path)
        inode.link_count -= 1
        self.update_change_time(inode)

    def _commit_change(self, change: _NameChange) -> None:
        if change.source is not None:
            # The changes that led to the source name cannot be applied after the rename.
            source_changes = self._changes.get(get_parent(change.source), [])
            for earlier in [c for c in source_changes if c.path == change.source]:
                if earlier.sequence < change.sequence:
                    source_changes.remove(earlier)
                    self._commit_change(earlier)
            if self._durable_inodes.get(change.source) is change.inode:
                del self._durable_inodes[change.source]
        if change.inode is None:
            self._durable_inodes.pop(change.path, None)
        else:
            self._durable_inodes[change.path] = change.inode

    def _mount(self, inodes: dict[str, Inode]) -> None:
        for inode in (*self.get_files().values(), *inodes.values()):
            inode.link_count = 0
        self._directories = {".": {}}
        self._durable_inodes = {}
        for path, inode in sorted(inodes.items()):
            if get_parent(path) in self._directories:
                self._directories[get_parent(path)][path] = self._durable_inodes[path] = inode
                inode.link_count += 1
                if inode.is_directory:
                    self._directories[path] = {}
