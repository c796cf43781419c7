"""The disk as a peer sees it. A directory implements it in production, memory in simulation."""

import enum
import errno
from collections.abc import Callable, Sequence
from typing import Protocol, TypeVar

from hubfleet.runtime.buffers import Buffer

ResultT = TypeVar("ResultT")
UNKNOWN_FREE_BYTES = 2**63  # Passes every check for space, so that only a failed write shows a full disk.


def is_out_of_space(error: OSError) -> bool:
    return error.errno in (errno.ENOSPC, errno.EDQUOT)


class BulkQueue(enum.Enum):
    SHARDS = enum.auto()
    RELAY_INPUTS = enum.auto()


class Disk(Protocol):
    """Files under one data directory, named by relative paths such as "rounds/x". The root is ".".

    Every method but run blocks and may raise OSError, so call them inside run. A power loss may
    drop any write before sync_file, and any create, rename or remove before sync_directory.
    """

    async def run(self, function: Callable[[], ResultT]) -> ResultT:
        """Run blocking work (file operations, hashing, arithmetic) off the event loop.

        Calls may run concurrently and finish in any order. Cancellation may not stop the function.
        """

    async def run_bulk(self, function: Callable[[], ResultT], queue: BulkQueue) -> ResultT:
        """Like run, for work that arrives in bursts of hundreds of calls. It waits only for other work in queue."""

    def get_free_bytes(self) -> int:
        """Return the space that this peer can still write, or UNKNOWN_FREE_BYTES."""

    def get_free_inode_count(self) -> int | None:
        """Return how many files this peer can still create, or None if the file system reports no such limit."""

    def make_directory(self, path: str) -> None:
        """Create a directory unless it exists."""

    def list_directory(self, path: str) -> list[str]:
        """Return the names in a directory, sorted."""

    def create(self, path: str) -> None:
        """Create an empty file in place of any existing one. It has a new identity."""

    def get_identity(self, path: str) -> str:
        """Return a value that survives rename and reboot, and differs for a copy of the file."""

    def get_version(self, path: str) -> str:
        """Return a value that changes when the file is written or replaced. It may change at other times too."""

    def get_change_time(self, path: str) -> int:
        """Return a positive value that orders the files by their latest write or rename, unless the clock was set."""

    def is_shared(self, path: str) -> bool:
        """Return whether a file has another hard link."""

    def is_relinked(self, path: str) -> bool:
        """Return whether a file is known to have been linked or moved into a directory that is newer than it."""

    def set_replaced_attribute(self, path: str) -> None:
        """Durably mark the inode, not its content, as replaced, if the file system can store such an attribute."""

    def has_replaced_attribute(self, path: str) -> bool:
        """Return whether set_replaced_attribute has marked the inode. Overwriting the file keeps the attribute."""

    def write(self, path: str, offset: int, buffers: Sequence[Buffer]) -> None:
        """Write buffers consecutively at offset of an existing file, extending it as needed."""

    def read(self, path: str, offset: int = 0, size: int | None = None) -> bytes:
        """Return size bytes from offset, or fewer at the end of the file. None reads to the end."""

    def evict_cache(self, path: str) -> None:
        """Drop the clean cached pages of a file, so that the next read shows what the device holds."""

    def sync_file(self, path: str) -> None:
        """Make the content of a file durable."""

    def sync_directory(self, path: str) -> None:
        """Make the names in a directory durable."""

    def rename(self, source: str, target: str) -> None:
        """Move a file atomically, replacing target."""

    def make_public(self, path: str) -> None:
        """Let other users read a file."""

    def link(self, source: str, target: str) -> None:
        """Give a file the second name target, which must not exist, and let this process write to it."""

    def remove(self, path: str) -> None:
        """Remove a file if it exists."""
