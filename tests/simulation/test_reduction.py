"""The concurrency of a hub that computes its shard."""

import asyncio
from collections import Counter

import pytest

from hubfleet.aggregation.reduction import ReduceShard, Shard, ShardReducer
from hubfleet.aggregation.upload import Upload
from hubfleet.transport.channel import RefusedError
from simulator import Simulation, create_sites
from tests.simulation.fleets import assert_round_includes_every_peer, create_config


def test_17_groups_are_summed_correctly_and_at_most_16_at_a_time(monkeypatch):
    """The next peer holds all chunks of each batch, so no two shard maps are equal. finish() audits the model."""
    initialize_upload, sum_group = Upload.__init__, ShardReducer._sum_group
    active_counts, observed_counts, shard_maps = Counter(), set(), set()

    def place_on_next_peer(upload, context, current_plan, transfers, *arguments):
        initialize_upload(upload, context, current_plan, transfers, *arguments)
        upload._shard_owners = [(context.peer_id + 1) % 34] * len(transfers.chunk_layout.chunks)

    async def count_groups(reducer, shard_map, terms, chunks):
        shard_maps.add(shard_map)
        active_counts[reducer, chunks] += 1
        observed_counts.add(active_counts[reducer, chunks])
        try:
            return await sum_group(reducer, shard_map, terms, chunks)
        finally:
            active_counts[reducer, chunks] -= 1

    monkeypatch.setattr(Upload, "__init__", place_on_next_peer)
    monkeypatch.setattr(ShardReducer, "_sum_group", count_groups)
    with Simulation(create_config(create_sites(*[2] * 17), training_time=3.0), 0) as simulation:
        assert_round_includes_every_peer(simulation, 1)
        assert len(shard_maps) >= 17
        simulation.finish()
    assert max(observed_counts) == 16


def test_repeated_request_joins_the_computation_and_a_later_plan_cancels_it(monkeypatch):
    pending_ids = []

    async def block_sum(reducer, terms, chunks, finish):
        ((_, batch_id),) = terms
        pending_ids.append(batch_id)
        try:
            await asyncio.Event().wait()
        finally:
            pending_ids.remove(batch_id)

    monkeypatch.setattr(ShardReducer, "_sum_entries", block_sum)
    with Simulation(create_config(create_sites(1, 1, 1), training_time=5000.0), 0) as simulation:
        simulation.start_all()
        simulation.run_for(10.0)
        caller, hub, _ = simulation.hosts
        store = hub.peer.components.vector_store
        checksum = store.calculator.compute_checksum(bytes(store.chunk_layout.vector_size))

        def request_shard(batch_id):
            group = ((hub.id, len(store.chunk_layout.chunks)),), (((1.0, 1.0), batch_id),)
            request = ReduceShard(1, 0, 1, (group,), checksum)
            messenger = caller.peer.components.context.messenger
            task = caller.loop.create_task(messenger.call(hub.id, request, Shard, extra_timeout=60.0))
            simulation.run_for(1.0)
            return task

        tasks = [request_shard(b"first") for _ in range(2)]
        assert pending_ids == [b"first"]

        request_shard(b"second").cancel()

        assert pending_ids == [b"second"]
        for task in tasks:
            with pytest.raises(RefusedError, match="replaced the request"):
                task.result()
