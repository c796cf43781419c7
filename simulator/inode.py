"""The content of one file: what a read returns from the page cache, and what the device holds."""

import random
from dataclasses import dataclass
from functools import lru_cache

PAGE_BYTES = 4096
TORN_BLOCK_BYTES = 64
"""Far below a real sector, so that the small files of a simulation tear too."""


@dataclass(slots=True, eq=False)
class Inode:
    identity: str
    is_directory: bool = False
    data: bytes = b""
    durable_data: bytes = b""
    is_corrupt: bool = False
    has_replaced_attribute: bool = False
    """An extended attribute, so it survives replace_content."""
    link_count: int = 0
    """The names in the file system."""
    backup_link_count: int = 0
    """The names in hard-link backups."""
    change_time: int = 0
    """Like st_ctime, it advances with each write, link, unlink and rename."""
    lost_ranges: tuple[range, ...] = ()
    """The bytes that a failed fsync marked clean without writing them. A write makes its pages dirty again."""
    holes: tuple[range, ...] = ()
    """The bytes that no write has reached. They take no space, as in the file of a hub's shard."""

    @property
    def used_bytes(self) -> int:
        return len(self.data) - sum(map(len, self.holes))

    @property
    def is_durable(self) -> bool:
        return self.data is self.durable_data

    def write(self, offset: int, data: bytes) -> None:
        stop = offset + len(data)
        if self.holes or offset > len(self.data):
            self.holes = _subtract_range((*self.holes, range(len(self.data), offset)), offset, stop)
        self.data = self.data[:offset].ljust(offset, b"\0") + data + self.data[stop:]
        if self.lost_ranges and data:
            start, stop = offset - offset % PAGE_BYTES, stop + -stop % PAGE_BYTES
            self.lost_ranges = _subtract_range(self.lost_ranges, start, stop)

    def count_writable_bytes(self, offset: int, size: int, free_bytes: int) -> int:
        """Return how many of size bytes from offset can be written before they have taken free_bytes."""
        for item in (*self.holes, range(len(self.data), offset + size)):
            unallocated = range(max(item.start, offset), min(item.stop, offset + size))
            if len(unallocated) > free_bytes:
                return unallocated[free_bytes] - offset
            free_bytes -= len(unallocated)
        return size

    def replace_content(self, data: bytes) -> None:
        self.data = self.durable_data = data
        self.lost_ranges = self.holes = ()

    def sync(self) -> None:
        if not self.is_durable:
            self.durable_data = _intern_content(self._revert_lost_ranges())
            if self.durable_data == self.data:
                self.data, self.lost_ranges = self.durable_data, ()

    def fail_sync(self) -> None:
        """Linux reports a writeback error once, and leaves the pages clean and readable."""
        if not self.is_durable:
            self.lost_ranges = (range(len(self.data)),)

    def evict_clean_pages(self) -> None:
        if self.lost_ranges:
            self.data, self.lost_ranges = self._revert_lost_ranges(), ()
            if self.data == self.durable_data:
                self.data = self.durable_data

    def lose_power(self, rng: random.Random) -> None:
        """Keep, drop or tear the dirty content."""
        self.evict_clean_pages()
        if not self.is_durable:
            self.replace_content(self._select_surviving_content(rng))

    def _revert_lost_ranges(self) -> bytes:
        data = self.data
        for lost in self.lost_ranges:
            stored = self.durable_data[lost.start : lost.stop].ljust(len(lost), b"\0")
            data = data[: lost.start] + stored + data[lost.stop :]
        return data

    def _select_surviving_content(self, rng: random.Random) -> bytes:
        outcome = rng.choice(("dropped", "kept", "torn"))
        if outcome != "torn":
            return self.data if outcome == "kept" else self.durable_data
        versions = (self.data, self.durable_data.ljust(len(self.data), b"\0"))
        offsets = range(0, len(self.data), TORN_BLOCK_BYTES)
        data = b"".join(rng.choice(versions)[offset : offset + TORN_BLOCK_BYTES] for offset in offsets)
        return data[: rng.choice((len(data), rng.randint(len(self.durable_data), len(data))))]


def _subtract_range(ranges: tuple[range, ...], start: int, stop: int) -> tuple[range, ...]:
    parts = (
        part
        for item in ranges
        for part in (range(item.start, min(item.stop, start)), range(max(item.start, stop), item.stop))
    )
    return tuple(filter(None, parts))


@lru_cache(maxsize=256)
def _intern_content(data: bytes) -> bytes:
    """Return one object for equal contents, since every peer stores the same models and records."""
    return data
