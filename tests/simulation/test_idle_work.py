"""No pass over the parent model competes with the download of a delta, or with the next hand-in."""

import asyncio
import math
from collections import Counter

import numpy as np
import pytest

from hubfleet.aggregation.vector_store import VectorKind
from hubfleet.aggregation.weighted_sum import WeightedSum
from hubfleet.archive.symbol_transfer import SymbolTransfer
from hubfleet.dissemination.download import Download
from hubfleet.ledger.roster import Precision, Settings
from hubfleet.store import cache
from hubfleet.store.files import StoreFiles, format_model_name
from hubfleet.store.round_store import RoundStore
from simulator import Simulation, create_sites, store
from tests.simulation.fleets import create_config, run_to_round


@pytest.fixture(autouse=True)
def treat_model_as_large(monkeypatch):
    monkeypatch.setattr("hubfleet.dissemination.idle_time.MIN_MODEL_BYTES_PER_SECOND", 1.0)


def create_simulation(round_period=0.0, **options):
    settings = Settings(round_period=round_period, precision=Precision.COMPACT, **options)
    sites = create_sites(3, 3, 2)
    return Simulation(create_config(sites, settings=settings, training_time=8.0, dense_value_count=20_000))


def get_disseminator(host):
    return host.peer.components.disseminator


def test_parent_is_copied_only_for_a_reader_that_still_has_a_view(monkeypatch):
    copy_buffer, copies = cache.copy_buffer, []
    monkeypatch.setattr(cache, "copy_buffer", lambda data: copies.append(len(data)) or copy_buffer(data))
    with create_simulation() as simulation:
        run_to_round(simulation, 2)
        copies.clear()
        run_to_round(simulation, 3)
        assert not copies

        model = simulation.call_peer(simulation.hosts[0], lambda peer: peer.get_model(3))
        tail = np.frombuffer(model[100:], np.uint8)[100:]
        del model
        run_to_round(simulation, 4)

        assert len(copies) == 1
        assert tail.tobytes() == simulation.history.models[3][200:]
        simulation.finish()


@pytest.mark.parametrize("damage", [None, "overwritten", "deleted"])
def test_chain_is_read_before_the_candidate_and_again_only_after_a_change(damage, monkeypatch):
    check_chunks, checked_stores = StoreFiles.check_chunks, []
    monkeypatch.setattr(
        StoreFiles,
        "check_chunks",
        lambda files, *arguments: checked_stores.append(files) or check_chunks(files, *arguments),
    )
    with create_simulation() as simulation:
        view = run_to_round(simulation, 3)
        host = next(
            item
            for item in simulation.hosts
            if store.read_durable_chain(item.disk.files, 3, view.model_hash)[1]
        )
        files = host.peer.components.store.files
        checked_stores.clear()
        simulation.run_until(lambda: files in checked_stores, 30, "the check")
        assert get_disseminator(host).get_candidate_progress() is None
        checked_stores.clear()
        for path in store.list_model_paths(host.disk.files.get_files(), 3, view.model_hash) if damage else ():
            host.flip_bit(path)
            if damage == "deleted":
                host.disk.run_now(lambda path=path: host.disk.remove(path))

        view = run_to_round(simulation, 4)

        assert damage or files not in checked_stores
        assert store.read_durable_chain(host.disk.files, 4, view.model_hash)
        simulation.finish()


@pytest.mark.parametrize(("round_period", "is_deferred"), [(0.0, True), (30.0, False), (300.0, False)])
def test_stable_path_is_deferred_only_in_back_to_back_rounds(round_period, is_deferred):
    def count_published():
        """Count the hosts that have published the round of view, or a later one."""
        hashes = {item.model_hash for item in simulation.history.views.values() if item.round >= view.round}
        models = (host.disk.files.get_file(store.STABLE_PATH).data for host in simulation.hosts)
        return sum(store.hash_model(model) in hashes for model in models)

    with create_simulation(round_period) as simulation:
        view = run_to_round(simulation, 3)
        simulation.run_for(1.0)
        assert count_published() == (0 if is_deferred else len(simulation.hosts))
        simulation.run_until(
            lambda: count_published() == len(simulation.hosts), 30, "a publication under load"
        )

        simulation.workload.is_submitting = False
        simulation.run_for(30.0)  # The last round with updates commits.
        view = simulation.history.views[simulation.history.latest_round]
        simulation.run_until(lambda: count_published() == len(simulation.hosts), 30, "the publication")
        simulation.finish()


def record_publications(simulation):
    """Return a list that gets the host and its held round at each write of the stable path."""
    writes = []

    def record_write(host, path):
        if path == store.STABLE_PATH:
            writes.append((host, get_disseminator(host).held_round))

    simulation.rename_callbacks.append(record_write)
    return writes


def test_peers_write_the_stable_path_in_different_rounds():
    with create_simulation() as simulation:
        writes = record_publications(simulation)
        run_to_round(simulation, 9)

    counts = Counter(number for _, number in writes if number > 1)
    assert len({host for host, number in writes if number > 5}) == len(simulation.hosts)
    assert max(counts.values()) < len(simulation.hosts) - 1


def test_checkpoint_is_written_in_the_idle_time(monkeypatch):
    delays, shorten_chain = [], RoundStore.shorten_chain

    async def record_delay(round_store, round_number, sha256):
        host = simulation.hosts_by_name[asyncio.get_running_loop().name]
        if round_number > 1:
            delays.append(host.loop.time() - get_disseminator(host).idle_estimator.idle_time)
        await shorten_chain(round_store, round_number, sha256)

    monkeypatch.setattr(RoundStore, "shorten_chain", record_delay)
    with create_simulation() as simulation:
        run_to_round(simulation, 4)

    assert min(delays) > -0.01


def test_restarted_peer_checks_each_file_once_and_publishes_no_outdated_round(monkeypatch):
    names = []
    for method in (StoreFiles.check_chunks, StoreFiles.check_hash):

        def record_check(files, first, second, method=method):
            if files is host.peer.components.store.files and get_disseminator(host).held_round < 6:
                names.append(first if isinstance(first, str) else format_model_name(first, second))
            method(files, first, second)

        monkeypatch.setattr(StoreFiles, method.__name__, record_check)
    with create_simulation() as simulation:
        host = simulation.hosts[1]
        run_to_round(simulation, 4)
        host.kill()
        simulation.wait_for_round(6)
        writes = record_publications(simulation)
        names.clear()
        host.start()
        simulation.run_until(lambda: get_disseminator(host).held_round >= 6, 20, "the catch-up")
        simulation.run_for(1.0)

        assert set(Counter(names).values()) == {1}
        assert [number for writer, number in writes if writer is host] == [6]
        simulation.finish()


@pytest.mark.parametrize("download_seconds", [10, 100])
def test_training_waits_for_a_committed_round_for_a_limited_time(monkeypatch, download_seconds):
    """A restarted peer trained on each round of its catch-up, which slowed that, and made its updates late."""
    with create_simulation(collect_timeout=20.0) as simulation:
        simulation.workload.fixed_training_times[simulation.hosts[1]] = 1e6
        run_to_round(simulation, 3)
        host, request_chunks = simulation.hosts[1], Download.request_chunks
        disseminator = get_disseminator(host)
        end_time = math.inf

        def request_chunks_late(download, *arguments):
            if download._context is not host.peer.components.context or simulation.now > end_time:
                request_chunks(download, *arguments)

        monkeypatch.setattr(Download, "request_chunks", request_chunks_late)
        simulation.run_until(lambda: host.ledger.round == 4, 300, "the commit")
        end_time = simulation.now + download_seconds
        assert disseminator.held_round == 3

        base_round = simulation.call_peer(host, lambda peer: peer.wait_for_training(-1))

        assert (base_round > 3) == (download_seconds == 10)
        assert simulation.now < end_time + 5


@pytest.mark.parametrize("download_seconds", [10, 100])
def test_restarted_relays_sum_their_stored_updates_after_the_catch_up_or_a_timeout(
    monkeypatch, download_seconds
):
    """Those sums made the relays the last boxes of a restart to hold the latest round."""
    encode, request_chunks, sums = WeightedSum.encode, Download.request_chunks, []

    async def record_sum(vector, *arguments):
        host = simulation.hosts_by_name[asyncio.get_running_loop().name]
        if host in site:
            sums.append((simulation.now - start_time, get_disseminator(host).held_round))
        await encode(vector, *arguments)

    def request_chunks_late(download, *arguments):
        host = simulation.hosts_by_name[asyncio.get_running_loop().name]
        if host not in site or simulation.now > start_time + download_seconds:
            request_chunks(download, *arguments)

    def count_updates(host):
        entries = host.peer.components.vector_store.list_complete(VectorKind.UPDATE)
        return sum(entry.is_durable and entry.manifest.base_round == 2 for entry in entries)

    with create_simulation() as simulation:
        run_to_round(simulation, 2)
        site = simulation.hosts[:3]
        for host in site:
            host.peer.components.batch_barrier.wait_for_senders = lambda *_: asyncio.sleep(1e6)
        simulation.run_until(lambda: sum(map(count_updates, site)) == 6, 60, "the second copies")
        for host in site:
            host.kill()
        simulation.wait_for_round(4)
        start_time = simulation.now
        monkeypatch.setattr(WeightedSum, "encode", record_sum)
        monkeypatch.setattr(Download, "request_chunks", request_chunks_late)
        for host in site:
            host.start()

        simulation.run_until(lambda: sums, 35, "the first sum")

        seconds, held_round = sums[0]
        assert (held_round >= 4 and seconds < 20) if download_seconds == 10 else seconds > 29
        monkeypatch.setattr(Download, "request_chunks", request_chunks)
        simulation.finish()


def test_training_starts_at_once_after_a_restart_without_a_missed_round():
    with create_simulation(300.0) as simulation:
        host = simulation.hosts[1]
        simulation.workload.fixed_training_times[host] = 1e6
        run_to_round(simulation, 1)
        host.kill()
        host.start()
        start_time = simulation.now

        assert simulation.call_peer(host, lambda peer: peer.wait_for_training(0)) == 1
        assert simulation.now < start_time + 10


def test_surplus_symbols_are_rebuilt_in_the_idle_time_and_not_during_a_catch_up(monkeypatch):
    encode_copy, rebuilds = SymbolTransfer.encode_copy, []

    async def record_rebuild(transfer, commit, owner, *arguments):
        host = simulation.hosts_by_name[asyncio.get_running_loop().name]
        disseminator, round_store = get_disseminator(host), host.peer.components.store
        is_older = commit.round < disseminator.held_round
        if owner == host.id and is_older and round_store.is_derived(commit.round):
            is_idle = host.loop.time() >= disseminator.idle_estimator.idle_time
            rebuilds.append((host, is_idle and disseminator.held_round == host.ledger.round))
        return await encode_copy(transfer, commit, owner, *arguments)

    monkeypatch.setattr(SymbolTransfer, "encode_copy", record_rebuild)
    settings = Settings(round_period=0.0, precision=Precision.COMPACT)
    config = create_config(
        create_sites(5, 4, 4), settings=settings, training_time=4.0, dense_value_count=20_000
    )
    with Simulation(config) as simulation:
        run_to_round(simulation, 4)
        restarted = simulation.hosts[-4:]
        for host in restarted:
            host.kill()
        simulation.wait_for_round(7)
        for host in restarted:
            host.start()
        simulation.wait_for_round(12, simulation.hosts)

        assert {host in restarted for host, _ in rebuilds} == {True, False}
        assert [host for host, is_idle in rebuilds if not is_idle] == []
        simulation.finish()
