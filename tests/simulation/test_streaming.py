"""Batches that are sent while their inputs arrive. finish() audits every model against the updates of its round."""

import asyncio
from contextlib import contextmanager

import pytest

from hubfleet.aggregation import vector_files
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
        if fault == "hung disk":
            victim.lose_power()
        simulation.finish()


@PRECISIONS
def test_stream_of_an_update_that_fails_its_signed_digest_never_becomes_final(precision, monkeypatch):
    with start_fleet(precision) as (simulation, frames, tree):
        root, relay, leaf = tree[0], tree[1], tree[-1]
        check_update = vector_files._check_update

        def fail_at_relay(manifest, block_digests):
            is_affected = manifest.keys == {(leaf.id, 1)} and asyncio._get_running_loop() is relay.loop
            check_update(manifest, block_digests[::-1] if is_affected else block_digests)

        monkeypatch.setattr(vector_files, "_check_update", fail_at_relay)

        assert len(run_to_round(simulation, 2).updates) == len(simulation.hosts)

        for source, kind in ((relay, VectorKind.BATCH), (root, VectorKind.SHARD)):
            offers = [frame.request for frame in list_offers(frames, kind) if frame.source is source]
            first = next(item for item in offers if (leaf.id, 1) in item.manifest.keys)
            writes = [frame.request for frame in list_writes(frames, source, kind)]
            patches = [item.patch for item in writes if item.manifest_id == first.stream_id]
            assert patches
            assert not any(patch and patch.final_digest for patch in patches)
            assert all(item.patch for item in offers if item.stream_id == first.stream_id)
        simulation.finish()


@pytest.mark.parametrize(
    ("precision", "has_same_codes"),
    [(Precision.EXACT, True), (Precision.COMPACT, True), (Precision.COMPACT, False)],
)
def test_next_root_resumes_a_stream_only_if_it_computes_the_same_chunks(
    precision, has_same_codes, monkeypatch
):
    config = create_config(
        (Site(3, 1.0 if precision == Precision.COMPACT else 8.0, 100.0), *[Site(2, 500.0, 500.0)] * 3),
        settings=Settings(round_period=0.0, collect_timeout=180.0, precision=precision, hub_count=3),
        training_time=10.0,
        dense_value_count=2**14,
        scaled_model_bytes=16e6,
    )
    with scale_flow_control(config.byte_scale), Simulation(config, 0) as simulation:
        root, successor, _ = list_site_tree(simulation, "s0", base_round=1)
        run_to_round(simulation, 1)
        frames = record_frames(simulation)
        if not has_same_codes:
            codec = successor.peer.components.vector_store.codec
            encode_chunks = codec.encode_chunks

            def encode_with_other_seed(chunks, values, rounding, is_update=False):
                rounding = rounding if is_update else rounding._replace(seed=b"other")
                return encode_chunks(chunks, values, rounding, is_update)

            monkeypatch.setattr(codec, "encode_chunks", encode_with_other_seed)

        def count_bytes(source):
            return sum(frame.payload_size for frame in list_writes(frames, source, VectorKind.SHARD))

        outputs = root.peer.components.relay._outputs
        simulation.run_until(
            lambda: outputs and outputs[0].upload and outputs[0].upload.remaining_share <= 0.5,
            120,
            "half an upload",
        )
        batch_size = outputs[0].upload._vector.chunk_layout.encoded_size
        root.lose_power()

        wait_for_updates(simulation, 1, 200)

        assert list_stream_ids(frames, successor, VectorKind.SHARD) == list_stream_ids(
            frames, root, VectorKind.SHARD
        )
        assert (count_bytes(successor) < 0.7 * batch_size) == has_same_codes
        simulation.finish()
