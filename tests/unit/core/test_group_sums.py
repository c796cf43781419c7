"""A hub adds up the partial results of batches that different peers hold."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest

from hubfleet.aggregation.encoding import VectorCodec
from hubfleet.aggregation.reduction import ReduceShard, ShardReducer
from hubfleet.codec.checksum import Checksum
from hubfleet.model.files import encode_weights
from hubfleet.model.header import extract_header
from hubfleet.model.layout import Layout


@pytest.mark.parametrize("group_count", [1, 2, 7, 40])
def test_mean_of_equal_large_integer_deltas_is_exact_in_any_number_of_groups(group_count):
    rng = np.random.default_rng(group_count)
    layout = Layout(extract_header(encode_weights({"count": np.zeros(1000, np.int64)})))
    vector = rng.integers(2**50, 2**53, 1000).astype(np.float64).tobytes()
    codec, counts, shards = VectorCodec(layout), rng.integers(1, 1000, (group_count, 3)), []
    chunk_layout, calculator = codec.chunk_layout, codec.calculator
    store = SimpleNamespace(codec=codec, run_on_disk=asyncio.to_thread)
    reducer = ShardReducer(
        mock.Mock(), mock.Mock(), store, lambda round_number, first, chunks: shards.append(b"".join(chunks))
    )

    async def sum_group(shard_map, terms, chunks):
        return layout.sum_weighted(0, [(pair, vector) for pair, _ in terms])

    reducer._sum_group = sum_group
    groups = tuple(
        ((), tuple(((share, share), b"") for share in row)) for row in (counts / counts.sum()).tolist()
    )
    checksum = Checksum(calculator.compute_checksum(vector).data, 4)
    request = ReduceShard(1, 0, len(chunk_layout.chunks), groups, checksum)

    asyncio.run(reducer._reduce_shard(request, chunk_layout.chunks))

    assert shards == [vector]
