"""Batches that are sent while their inputs arrive. finish() audits every model against the updates of its round."""

import asyncio
from contextlib import contextmanager

import pytest

from hubfleet.aggregation.transfer import Offer, WriteBlocks
from hubfleet.aggregation.vector_store import VectorKind
from hubfleet.ledger.roster import Precision, Settings
from simulator import Simulation, Site
from simulator.large_fleet import scale_flow_control
from tests.simulation.fleets import create_config, run_to_round, wait_for_updates
from tests.simulation.internals import list_offers, list_site_tree, record_frames

PRECISIONS = pytest.mark.parametrize("precision", list(Precision))
SITE_SIZE = 11
"""The root has 8 children, and its first child 2."""


@contextmanager
def start_fleet(precision, seed=0):
    """Yield the simulation, its frames and the tree of the large site, whose last leaf hands in last in round 2."""
    config = create_config(
        (Site(SITE_SIZE, 20.0, 100.0), *[Site(1, 500.0, 500.0)] * 3),
        settings=Settings(round_period=0.0, collect_timeout=180.0, precision=precision, hub_count=3),
        training_time=10.0,
        dense_value_count=2**14,
        scaled_model_bytes=16e6,
        lan_mbit=100.0,
    )
    with scale_flow_control(config.byte_scale), Simulation(config, seed) as simulation:
        tree = list_site_tree(simulation, "s0", base_round=1)
        run_to_round(simulation, 1)
        simulation.workload.submit_delays[tree[-1]] = 30.0
        yield simulation, record_frames(simulation), tree


def list_writes(frames, source, kind):
    return [
        frame
        for frame in frames
        if frame.source is source and isinstance(frame.request, WriteBlocks) and frame.request.kind == kind
    ]


def list_stream_ids(frames, source, kind):
    offers = [
        frame.request for frame in frames if frame.source is source and isinstance(frame.request, Offer)
    ]
    return {item.stream_id for item in offers if item.kind == kind and item.manifest.base_round == 1}


def run_to_first_shard(simulation, frames, root):
    """Return the hub that has received chunks under a provisional manifest."""

    def find_hub():
        return next(
            (
                host
                for host in simulation.hosts
                for entry in host.peer.components.vector_store.entries.values()
                if entry.is_shard
                and len(entry.manifest.updates) == SITE_SIZE
                and entry.described_count is not None
                and entry.verified_chunks
            ),
            None,
        )

    simulation.run_until(lambda: list_writes(frames, root, VectorKind.SHARD), 120, "the root's first chunk")
    simulation.run_until(find_hub, 10, "a provisional shard")
    return find_hub()


@PRECISIONS
def test_first_chunk_leaves_the_site_before_the_last_update_has_left_its_owner(precision):
    with start_fleet(precision) as (simulation, frames, tree):
        root, relay, leaf = tree[0], tree[1], tree[-1]

        view = run_to_round(simulation, 2)

        assert len(view.updates) == len(simulation.hosts)
        first_shard = list_writes(frames, root, VectorKind.SHARD)[0]
        assert first_shard.time < list_writes(frames, leaf, VectorKind.UPDATE)[-1].time
        assert len(list_stream_ids(frames, root, VectorKind.SHARD)) == 1
        assert len(list_stream_ids(frames, relay, VectorKind.BATCH)) == 1
        simulation.finish()


def test_stall_of_an_input_does_not_restart_the_stream():
    with start_fleet(Precision.EXACT) as (simulation, frames, tree):
        run_to_first_shard(simulation, frames, tree[0])
        store, end_time = tree[-1].peer.components.vector_store, simulation.now + 4.0
        read_entries = store.read_entries

        async def read_after_stall(*arguments):
            await asyncio.sleep(end_time - simulation.now)
            return await read_entries(*arguments)

        store.read_entries = read_after_stall

        assert len(run_to_round(simulation, 2).updates) == len(simulation.hosts)

        hubs = [
            frame.destination for frame in list_offers(frames, VectorKind.SHARD) if frame.source is tree[0]
        ]
        assert len(hubs) == len(set(hubs))


@PRECISIONS
@pytest.mark.parametrize("loses_power", [False, True])
def test_hub_forwards_the_update_of_a_single_box_before_it_is_complete(precision, loses_power):
    config = create_config(
        (Site(1, 5.0, 100.0), *[Site(2, 500.0, 500.0)] * 3),
        settings=Settings(round_period=0.0, collect_timeout=180.0, precision=precision, hub_count=3),
        training_time=3.0,
        dense_value_count=2**14,
        scaled_model_bytes=16e6,
    )
    with scale_flow_control(config.byte_scale), Simulation(config, 0) as simulation:
        box, *others = simulation.hosts
        run_to_round(simulation, 1)
        frames = record_frames(simulation)

        def list_shard_offers():
            offers = list_offers(frames, VectorKind.SHARD)
            return [frame for frame in offers if frame.request.manifest.keys == {(box.id, 1)}]

        simulation.run_until(list_shard_offers, 120, "the first shard of the box's update")
        if loses_power:
            box.lose_power()
            simulation.wait_for_round(2, others)
            box.start()

        wait_for_updates(simulation, 1, 300)

        assert list_shard_offers()[0].request.patch
        assert list_shard_offers()[0].time < list_writes(frames, box, VectorKind.UPDATE)[-1].time
        simulation.finish()


@PRECISIONS
@pytest.mark.parametrize("fault", ["lose_power", "pause", "hung disk"])
@pytest.mark.parametrize("role", ["owner", "relay", "root", "hub"])
def test_failure_in_the_middle_of_a_stream_delays_no_other_update(role, fault, precision):
    with start_fleet(precision) as (simulation, frames, tree):
        hub = run_to_first_shard(simulation, frames, tree[0])
        victim = {"owner": tree[-1], "relay": tree[1], "root": tree[0], "hub": hub}[role]
        if fault == "hung disk":
            victim.set_extra_disk_latency(1e9)
        else:
            getattr(victim, fault)()

        simulation.wait_for_round(2)
        simulation.run_until(lambda: 2 in simulation.history.views, 10, "the round's view")

        included = {update.peer for update in simulation.history.views[2].updates}
        assert included >= {host.name for host in simulation.list_other_hosts([victim])}
