"""Reuses the pages of model-sized buffers, whose first touch costs many copies (journal/update-costs.md)."""

import mmap
import weakref
from collections import deque

import numpy as np

from hubfleet.model.arithmetic import allocate_buffer

MIN_RECYCLED_BYTES = 8 * 2**20
"""The C allocator reuses a smaller buffer by itself."""


def allocate_small_pages(size: int) -> mmap.mmap:
    """Return size writable bytes. The huge pages of np.empty can take 300 ms to fault in after a pause."""
    return mmap.mmap(-1, max(1, size), access=mmap.ACCESS_COPY)


class BufferRecycler:
    """Keeps the pages of one buffer after its last view is gone. Thread-safe.

    It is for the user's process: the memory limit of a peer has no room for an idle buffer.
    """

    def __init__(self) -> None:
        self._spares: deque[mmap.mmap] = deque(maxlen=1)

    def allocate(self, size: int) -> memoryview:
        """Return size writable bytes with undefined content."""
        if size < MIN_RECYCLED_BYTES:
            return allocate_buffer(size)
        pages = self._take_spare()
        if pages is None or len(pages) < size:
            pages = allocate_small_pages(size)
        owner = np.frombuffer(pages, np.uint8, size)  # Every view of the result keeps this array alive.
        weakref.finalize(owner, self._spares.append, pages).atexit = False
        return owner.data

    def _take_spare(self) -> mmap.mmap | None:
        try:
            return self._spares.pop()
        except IndexError:
            return None
