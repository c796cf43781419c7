"""A buffer's pages are reused, but never while any view of it exists."""

import numpy as np
import pytest

from hubfleet.model.recycling import MIN_RECYCLED_BYTES, BufferRecycler

SIZE = MIN_RECYCLED_BYTES


def get_address(buffer):
    return np.frombuffer(buffer, np.uint8).ctypes.data


def test_released_buffer_is_reused_unless_it_is_too_small():
    recycler = BufferRecycler()
    address = get_address(recycler.allocate(SIZE + 8))
    other_buffer = BufferRecycler().allocate(SIZE + 8)  # It would get the address if the pages were unmapped.

    assert get_address(recycler.allocate(SIZE)) == address != get_address(other_buffer)
    assert [len(recycler.allocate(size)) for size in (SIZE, 2 * SIZE, 0)] == [SIZE, 2 * SIZE, 0]


@pytest.mark.parametrize(
    "create_view",
    [
        lambda buffer: buffer[8:16],
        lambda buffer: memoryview(buffer).toreadonly()[8:16],
        lambda buffer: np.frombuffer(buffer, np.uint8, 64).reshape(8, 8)[1],
    ],
    ids=["slice", "read-only", "tensor"],
)
def test_view_keeps_its_content(create_view):
    recycler = BufferRecycler()
    buffer = recycler.allocate(SIZE)
    buffer[8:16] = b"expected"
    view = create_view(buffer)
    del buffer

    recycler.allocate(SIZE)[:] = bytes(SIZE)

    assert bytes(view) == b"expected"
