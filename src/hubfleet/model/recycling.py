"""Reuses the pages of model-sized buffers, whose first touch costs many copies (journal/update-costs.md)."""

import math
import mmap
import weakref
from collections import deque
from collections.abc import Callable

import numpy as np

from hubfleet.model.arithmetic import allocate_buffer
from hubfleet.runtime.buffers import Buffer

MIN_RECYCLED_BYTES = 8 * 2**20
"""The C allocator reuses a smaller buffer by itself."""
MAX_UPDATE_BUFFER_BYTES = 220 * 2**20
"""The memory of a relay's running sums."""


def allocate_small_pages(size: int) -> memoryview:
    """Return size writable bytes. The huge pages of np.empty can take 300 ms to fault in after a pause."""
    return memoryview(mmap.mmap(-1, max(1, size), access=mmap.ACCESS_COPY))[:size]


class BufferRecycler:
    """Keeps the pages of one buffer after its last view is gone. Thread-safe."""

    def __init__(self, max_size: float = math.inf) -> None:
        self._max_size = max_size
        self._spares: deque[memoryview] = deque(maxlen=1)

    def allocate(
        self, size: int, allocate_pages: Callable[[int], memoryview] = allocate_small_pages
    ) -> memoryview:
        """Return size writable bytes with undefined content."""
        if not MIN_RECYCLED_BYTES <= size <= self._max_size:
            self.release_pages()
            return allocate_buffer(size) if size < MIN_RECYCLED_BYTES else allocate_pages(size)
        pages = self._take_spare()
        if pages is None or not size <= len(pages) <= 2 * size:
            pages = allocate_pages(size)
        owner = np.frombuffer(pages, np.uint8, size)  # Every view of the result keeps this array alive.
        weakref.finalize(owner, self._spares.append, pages).atexit = False
        return owner.data

    def copy_buffer(self, data: Buffer) -> memoryview:
        """Return a writable copy. It releases the GIL."""
        output = self.allocate(len(data), allocate_buffer)
        np.copyto(np.frombuffer(output, np.uint8), np.frombuffer(data, np.uint8))
        return output

    def release_pages(self) -> None:
        """Free the idle pages now, and those of each buffer in use with its last view."""
        spares, self._spares = self._spares, deque(maxlen=1)
        spares.clear()

    def _take_spare(self) -> memoryview | None:
        try:
            return self._spares.pop()
        except IndexError:
            return None


update_buffers = BufferRecycler(MAX_UPDATE_BUFFER_BYTES)
"""For a peer's own updates. The idle pages borrow the memory of the running sums, which release them."""
