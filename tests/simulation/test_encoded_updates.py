"""A pending update keeps its id and its first encoding, and chunks cost only their encoded bytes."""

import asyncio
import contextlib
from operator import methodcaller

import numpy as np
import pytest

from hubfleet.aggregation.reduction import ShardReducer
from hubfleet.aggregation.transfer import WriteBlocks
from hubfleet.aggregation.upload import Upload
from hubfleet.aggregation.vector_store import VectorKind
from hubfleet.ledger.roster import Precision, Settings
from hubfleet.model.files import decode_file
from hubfleet.updates.updates import Updates
from simulator import Simulation, create_sites, store
from simulator.deltas import DENSE_TENSOR_NAME
from simulator.workload import Workload
from tests.simulation.fleets import create_config, run_to_round
from tests.simulation.internals import record_frames

DENSE_COUNT = 2**16
MAX_BITS = 4.5
"""Per value of a whole vector."""


@contextlib.contextmanager
def run_fleet(monkeypatch, precision, site_sizes=(2, 2, 2)):
    """Yield a fleet without trainers, whose round 1 stays open until every peer has contributed."""
    settings = Settings(round_period=0.0, collect_timeout=180.0, precision=precision)
    config = create_config(create_sites(*site_sizes), settings=settings, dense_value_count=DENSE_COUNT)
    monkeypatch.setattr(Workload, "_run_trainer", lambda workload, host: asyncio.sleep(0))
    with Simulation(config, 0) as simulation:
        simulation.monitor.checkers.remove(
            simulation.monitor.exactly_once
        )  # It knows only Workload's updates.
        simulation.start_all()
        simulation.run_for(3.0)
        yield simulation


def create_vector(simulation, host, trained_count=DENSE_COUNT):
    vector = np.zeros(simulation.config.value_count, np.float32)
    vector[-trained_count:] = np.random.default_rng(host.id).standard_normal(trained_count)
    return vector


def submit_update(simulation, host, trained_count=DENSE_COUNT):
    vector = create_vector(simulation, host, trained_count).tobytes()
    return simulation.call_peer(host, methodcaller("submit_update", 0, 10, vector))


def measure_first_round(simulation, trained_count=DENSE_COUNT):
    """Return the view of round 1, which must have every update, and the RMS error of its dense tensor."""
    view, host = run_to_round(simulation, 1), simulation.hosts[-1]
    assert len(view.updates) == len(simulation.hosts)
    parent, model = (decode_file(simulation.call_peer(host, methodcaller("get_model", n))) for n in (0, 1))
    mean = np.mean([create_vector(simulation, host, trained_count) for host in simulation.hosts], axis=0)
    return view, np.std(model[DENSE_TENSOR_NAME] - parent[DENSE_TENSOR_NAME] - mean[-DENSE_COUNT:])


@pytest.mark.parametrize("fault", [None, "restart", "lost file"])
@pytest.mark.parametrize(("first_ratio", "second_ratio"), [(None, 0.25), (0.25, None), (0.25, 1.0)])
def test_retry_in_another_encoding_is_the_same_update(monkeypatch, first_ratio, second_ratio, fault):
    with run_fleet(monkeypatch, Precision.COMPACT if first_ratio else Precision.EXACT) as simulation:
        owner, replica = simulation.hosts[:2]
        monkeypatch.setattr(Updates, "_choose_step_ratio", lambda updates: first_ratio)
        path = store.get_update_path(update_id := submit_update(simulation, owner))
        first_file = replica.disk.files.read_durable(path)
        if fault:
            owner.lose_power()
            if fault == "lost file":
                owner.disk.files.remove(path)
            owner.start()
            simulation.run_for(1.0)
        monkeypatch.setattr(Updates, "_choose_step_ratio", lambda updates: second_ratio)

        assert submit_update(simulation, owner) == update_id

        assert replica.disk.files.read_durable(path) == first_file
        assert (owner.disk.files.read_durable(path)[:1000] == first_file[:1000]) == (fault != "lost file")
        monkeypatch.setattr(Updates, "_choose_step_ratio", lambda updates: None)
        for host in simulation.hosts[1:]:
            submit_update(simulation, host)
        view, error = measure_first_round(simulation)
    assert view.precision == ("compact" if first_ratio else "exact")
    assert error == pytest.approx(view.error_bounds.get(DENSE_TENSOR_NAME, 0), rel=0.02, abs=1e-6)


def test_partial_copy_of_another_encoding_is_replaced(monkeypatch):
    with run_fleet(monkeypatch, Precision.COMPACT) as simulation:
        owner, replica = simulation.hosts[:2]
        vector_store, vector = (
            replica.peer.components.vector_store,
            create_vector(simulation, owner).tobytes(),
        )
        manifest, chunks, _ = vector_store.codec.encode_update((owner.id, 0), 10, vector, {}, 2.0)

        async def write_first_chunk(peer):
            entry = vector_store.open_entry(manifest, VectorKind.UPDATE)
            await vector_store.write(entry, entry.chunk_layout.get_blocks(range(1)), chunks[:1])
            return entry

        partial_entry = simulation.call_peer(replica, write_first_chunk)
        for host in simulation.hosts:
            submit_update(simulation, host)

        assert partial_entry.verified_chunks and not vector_store.contains(partial_entry)
        view, error = measure_first_round(simulation)
    assert error == pytest.approx(view.error_bounds[DENSE_TENSOR_NAME], rel=0.02)


@pytest.mark.parametrize("is_remote", [False, True], ids=["shards on the hubs", "shards on other peers"])
@pytest.mark.parametrize(
    ("precision", "trained_count"),
    [(Precision.COMPACT, DENSE_COUNT), (Precision.EXACT, DENSE_COUNT // 10)],
    ids=["compact", "frozen"],
)
def test_no_payload_between_sites_is_raw(monkeypatch, precision, trained_count, is_remote):
    initialize_upload, fetch_sum, fetched_chunks = Upload.__init__, ShardReducer._fetch_sum, []

    def place_on_next_site(upload, context, current_plan, transfers, *arguments):
        initialize_upload(upload, context, current_plan, transfers, *arguments)
        upload._shard_owners = [(context.peer_id + 2) % 7] * len(transfers.chunk_layout.chunks)

    def record_fetch(reducer, shard_owner, terms, chunks):
        fetched_chunks.extend(chunks)
        return fetch_sum(reducer, shard_owner, terms, chunks)

    monkeypatch.setattr(ShardReducer, "_fetch_sum", record_fetch)
    if is_remote:
        monkeypatch.setattr(Upload, "__init__", place_on_next_site)
    with run_fleet(monkeypatch, precision, (2, 2, 2, 1)) as simulation:
        frames = record_frames(simulation)
        for host in simulation.hosts:
            submit_update(simulation, host, trained_count)
        view, error = measure_first_round(simulation, trained_count)
    assert bool(fetched_chunks) == is_remote
    assert error == pytest.approx(view.error_bounds.get(DENSE_TENSOR_NAME, 0), rel=0.02, abs=1e-6)
    wan_frames = [frame for frame in frames if frame.is_wan]
    assert 8 * max(frame.payload_size for frame in wan_frames) < MAX_BITS * DENSE_COUNT
    sent_bytes = sum(frame.payload_size for frame in wan_frames if isinstance(frame.request, WriteBlocks))
    assert 0 < 8 * sent_bytes < 5 * MAX_BITS * DENSE_COUNT
