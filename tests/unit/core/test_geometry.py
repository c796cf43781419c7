import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hubfleet.aggregation.manifest import Geometry, encode_placement, list_placed_chunks
from hubfleet.overlay.plan import split_into_shards
from hubfleet.transport.channel import RefusedError
from hubfleet.transport.pacer import MAX_REQUEST_BYTES


def test_replacement_hub_takes_the_shard_of_the_lost_hub():
    before, after = (split_into_shards(31, hubs) for hubs in ([3, 5, 7], [3, 9, 7]))
    assert after == {3: before[3], 9: before[5], 7: before[7]}


def test_hubs_without_a_chunk_are_omitted():
    assert split_into_shards(len(Geometry(4).chunks), [3, 5, 7]) == {7: range(1)}


@settings(derandomize=True, database=None, deadline=None)
@given(st.integers(1, 100) | st.integers(1, 200_000_000), st.integers(1, 20))
def test_shards_are_aligned_and_equal_and_cover_the_vector_once(value_count, hub_count):
    geometry, offset = Geometry(4 * value_count), 0
    assert geometry.chunk_size <= MAX_REQUEST_BYTES
    for chunks in split_into_shards(len(geometry.chunks), range(hub_count)).values():
        blocks = geometry.get_blocks(chunks)
        assert geometry.get_covering_chunks(blocks) == chunks
        assert geometry.get_offset(blocks) == offset
        assert offset % 8 == 0
        assert geometry.get_size(blocks) > 0
        assert abs(len(chunks) - len(geometry.chunks) / hub_count) < 1
        offset += geometry.get_size(blocks)
    assert offset == geometry.vector_size


@given(st.lists(st.integers(0, 3), min_size=1), st.data())
def test_placement_returns_the_holder_of_each_chunk_of_any_range(holders, data):
    start = data.draw(st.integers(0, len(holders) - 1))
    chunks = range(start, data.draw(st.integers(start + 1, len(holders))))
    runs = list_placed_chunks(encode_placement(holders), chunks)
    assert [(index, holder) for holder, run in runs for index in run] == [(i, holders[i]) for i in chunks]


def test_popped_chunks_are_consecutive_and_fit_the_size_limit():
    geometry, missing = Geometry(2**22), [0, 1, 2, 4, 5, 7]
    sizes = [2 * geometry.chunk_size, MAX_REQUEST_BYTES, 1, MAX_REQUEST_BYTES]
    assert [list(geometry.pop_chunks(missing, size)) for size in sizes] == [[0, 1], [2], [4], [5]]
    assert missing == [7]


@pytest.mark.parametrize(("first", "count"), [(-1, 2), (0, 0), (3, -1), (7, 2)])
def test_chunks_outside_the_vector_are_refused(first, count):
    geometry = Geometry(64)
    assert geometry.get_chunks(7, 1) == range(7, 8)
    with pytest.raises(RefusedError, match="do not fit"):
        geometry.get_chunks(first, count)
