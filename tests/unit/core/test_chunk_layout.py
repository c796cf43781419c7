import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hubfleet.aggregation.manifest import ChunkLayout, encode_shard_map, list_placed_chunks
from hubfleet.overlay.plan import split_into_shards
from hubfleet.transport.channel import RefusedError
from hubfleet.transport.pacer import MAX_REQUEST_BYTES


def test_replacement_hub_takes_the_shard_of_the_lost_hub():
    before, after = (split_into_shards(31, hubs) for hubs in ([3, 5, 7], [3, 9, 7]))
    assert after == {3: before[3], 9: before[5], 7: before[7]}


def test_hubs_without_a_chunk_are_omitted():
    assert split_into_shards(len(ChunkLayout(4).chunks), [3, 5, 7]) == {7: range(1)}


@settings(derandomize=True, database=None, deadline=None)
@given(st.integers(1, 100) | st.integers(1, 200_000_000), st.integers(1, 20))
def test_shards_are_aligned_and_equal_and_cover_the_vector_once(value_count, hub_count):
    chunk_layout, offset = ChunkLayout(4 * value_count), 0
    assert chunk_layout.chunk_size <= MAX_REQUEST_BYTES
    for chunks in split_into_shards(len(chunk_layout.chunks), range(hub_count)).values():
        blocks = chunk_layout.get_blocks(chunks)
        assert chunk_layout.get_covering_chunks(blocks) == chunks
        assert chunk_layout.get_offset(blocks) == offset
        assert offset % 8 == 0
        assert chunk_layout.get_size(blocks) > 0
        assert abs(len(chunks) - len(chunk_layout.chunks) / hub_count) < 1
        offset += chunk_layout.get_size(blocks)
    assert offset == chunk_layout.vector_size


@given(st.lists(st.integers(0, 3), min_size=1), st.data())
def test_shard_map_returns_the_shard_owner_of_each_chunk_of_any_range(shard_owners, data):
    start = data.draw(st.integers(0, len(shard_owners) - 1))
    chunks = range(start, data.draw(st.integers(start + 1, len(shard_owners))))
    runs = list_placed_chunks(encode_shard_map(shard_owners), chunks)
    assert [(index, shard_owner) for shard_owner, run in runs for index in run] == [
        (i, shard_owners[i]) for i in chunks
    ]


def test_popped_chunks_are_consecutive_and_fit_the_size_limit():
    chunk_layout, missing = ChunkLayout(2**22), [0, 1, 2, 4, 5, 7]
    sizes = [2 * chunk_layout.chunk_size, MAX_REQUEST_BYTES, 1, MAX_REQUEST_BYTES]
    assert [list(chunk_layout.pop_chunks(missing, size)) for size in sizes] == [[0, 1], [2], [4], [5]]
    assert missing == [7]


@pytest.mark.parametrize(("first", "count"), [(-1, 2), (0, 0), (3, -1), (7, 2)])
def test_chunks_outside_the_vector_are_refused(first, count):
    chunk_layout = ChunkLayout(64)
    assert chunk_layout.get_chunks(7, 1) == range(7, 8)
    with pytest.raises(RefusedError, match="do not fit"):
        chunk_layout.get_chunks(first, count)


@settings(derandomize=True, database=None, deadline=None)
@given(st.integers(1, 100) | st.integers(1, 2_000_000), st.data())
def test_blocks_of_any_encoding_cover_each_chunk_once(value_count, data):
    raw_layout = ChunkLayout(4 * value_count)
    sizes = [data.draw(st.sampled_from([0, size]) | st.integers(0, size)) for size in raw_layout.sizes]
    chunk_layout, offset = raw_layout.with_sizes(sizes), 0
    for index, size in enumerate(sizes):
        blocks = chunk_layout.get_blocks(chunks := range(index, index + 1))
        block_sizes = [chunk_layout.get_size(range(block, block + 1)) for block in blocks]
        assert (chunk_layout.get_offset(blocks), sum(block_sizes)) == (offset, size)
        assert max(block_sizes) <= raw_layout.block_size
        assert {chunk_layout.get_covering_chunks(range(block, block + 1)) for block in blocks} == {chunks}
        offset += size
    assert (chunk_layout.encoded_size, chunk_layout.blocks.stop) == (offset, blocks.stop)


@pytest.mark.parametrize("sizes", [[8] * 7, [8] * 9, [8] * 7 + [9], [2**40] * 8])
def test_chunk_sizes_that_no_encoding_has_are_refused(sizes):
    with pytest.raises(RefusedError, match="do not fit 8 chunks of 8 bytes"):
        ChunkLayout(64).with_sizes(sizes)
