"""A buffer's pages are reused, but never while any view of it exists."""

import weakref

import numpy as np
import pytest

from hubfleet.aggregation.encoding import VectorCodec
from hubfleet.aggregation.running_sum import RunningSum
from hubfleet.codec.quantization import UPDATE_STEP_RATIO
from hubfleet.model.files import encode_weights
from hubfleet.model.header import extract_header
from hubfleet.model.layout import Layout
from hubfleet.model.recycling import MIN_RECYCLED_BYTES, BufferRecycler, update_buffers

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


def track_pages(references):
    def allocate_pages(size):
        references.append(weakref.ref(pages := np.empty(size, np.uint8)))
        return pages.data

    return allocate_pages


def test_release_frees_idle_pages_and_those_in_use_with_their_last_view():
    recycler, references = BufferRecycler(), []
    used = recycler.allocate(SIZE, track_pages(references))
    recycler.allocate(SIZE, track_pages(references))
    assert all(item() is not None for item in references)

    recycler.release_pages()
    assert [item() is None for item in references] == [False, True]
    del used
    assert references[0]() is None


@pytest.mark.parametrize("size", [8, SIZE, 4 * SIZE])
def test_idle_pages_are_freed_when_the_model_gets_another_size(size):
    recycler, references = BufferRecycler(max_size=3 * SIZE), []
    recycler.allocate(3 * SIZE, track_pages(references))
    recycler.allocate(size, track_pages(references))
    assert [index for index, item in enumerate(references) if item() is not None] == [1] * (size == SIZE)


def test_running_sum_releases_the_idle_update_buffer_at_its_third_term():
    references, values = [], np.ones(5000, np.float32)
    codec = VectorCodec(Layout(extract_header(encode_weights({"weight": values})), ()))
    chunk = codec.encode_update((0, 0), 1, values.tobytes(), {}, UPDATE_STEP_RATIO).chunks[0]
    update_buffers.release_pages()
    update_buffers.allocate(SIZE, track_pages(references))
    running_sum = RunningSum(codec, 0)
    for key in range(3):
        assert references[0]() is not None
        running_sum.add_term(key, 1, codec.decode_pieces(range(1), [chunk]))
    assert references[0]() is None
