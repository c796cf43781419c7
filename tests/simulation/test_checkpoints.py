"""In the compact precision a peer stores deltas beside a checkpoint (rule S3), and they serve the catch-up."""

import dataclasses
import math

import msgspec
import pytest

from hubfleet.ledger.roster import Precision, Settings
from hubfleet.recovery.rejoin import finish_abandonment
from simulator import Simulation, create_sites, store
from simulator.deltas import create_delta
from simulator.traffic import record_transfers
from tests.simulation.fleets import create_config
from tests.simulation.test_membership import commit_change
from tests.simulation.test_model_replacement import choose_model, set_model

SETTINGS = Settings(round_period=4.0, collect_timeout=3.0, precision=Precision.COMPACT)
CONFIG = create_config(
    create_sites(3, *[1] * 12),
    settings=SETTINGS,
    training_time=0.2,
    coordinates_per_peer=16,
    dense_value_count=20_000,
)


def read_chain(host, simulation, round_number):
    return store.read_durable_chain(
        host.disk.files, round_number, simulation.history.reports[round_number].model_hash
    )


def count_deltas(host, simulation):
    return read_chain(host, simulation, host.get_status().round)[1]


def find_host_with_chain(simulation, min_length=3):
    """Return a peer without a role whose next round is no checkpoint either."""

    def list_hosts():
        hosts = simulation.list_other_hosts(simulation.find_hosts_with_role("hub"))
        return [host for host in hosts if min_length <= count_deltas(host, simulation) < 10]

    simulation.start_all()
    simulation.wait_for_round(1, simulation.hosts)
    simulation.run_until(list_hosts, 200, "a chain")
    return list_hosts()[0]


def test_peers_write_checkpoints_in_turn_and_the_archive_has_whole_models():
    """An archive copy is a checkpoint too, so long chains need a large fleet."""
    with Simulation(dataclasses.replace(CONFIG, sites=create_sites(27, *[1] * 5))) as simulation:
        lengths = set()
        simulation.start_all()
        for round_number in range(1, 21):
            simulation.wait_for_round(round_number, simulation.hosts)
            lengths.update(count_deltas(host, simulation) for host in simulation.hosts)

        assert 12 <= max(lengths) <= 16
        for number in range(1, 20):
            recent_path, archive_path = store.get_model_paths(
                number, simulation.history.reports[number].model_hash
            )
            writers = [
                host
                for host in simulation.hosts
                if host.synced_paths & {recent_path, archive_path} == {recent_path}
            ]
            assert all((number + host.id) % 15 == 0 for host in writers)
        for host in simulation.hosts:
            paths = host.disk.files.get_files()
            assert sum(path.endswith(".checkpoint") for path in paths) <= 2
            assert all(
                path.endswith((".record", ".safetensors"))
                for path in store.list_archive_paths(host.disk.files)
            )
        simulation.finish()


@pytest.mark.parametrize("seed", range(3))
def test_power_cut_at_any_write_loses_no_reported_round(seed):
    with Simulation(CONFIG, seed) as simulation:
        simulation.start_all()
        simulation.wait_for_round(1, simulation.hosts)
        cut_counts = set()

        def cut_power(host, operation_count):
            round_number = host.get_status().round
            host.lose_power()
            assert round_number is None or read_chain(host, simulation, round_number)
            cut_counts.add(operation_count)

        for first_count in range(0, 120, 5):  # A round takes a peer up to about 100 operations.
            victims = simulation.create_rng(f"victims {first_count}").sample(simulation.hosts, 5)
            for count, host in enumerate(victims, first_count):
                host.crash_inside_disk_function(count, lambda host, count=count: cut_power(host, count))
            simulation.run_until(lambda: not any(host.is_responsive for host in victims), 200, "the cuts")  # noqa: B023
            for host in victims:
                host.start()
            simulation.wait_for_round(simulation.history.latest_round + 1, simulation.hosts)
            assert not any(host.peer.components.state.fence for host in victims)

        assert len(cut_counts) == 120
        simulation.finish()


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("is_deleted", [False, True])
@pytest.mark.parametrize("target", ["checkpoint", "oldest delta", "newest delta"])
def test_damaged_chain_is_replaced_before_the_next_vote(target, is_deleted, is_restarted):
    with Simulation(CONFIG) as simulation:
        host = find_host_with_chain(simulation)
        simulation.wait_for_round(simulation.history.latest_round, simulation.hosts)
        held_round, length = host.get_status().round, count_deltas(host, simulation)
        number = held_round - {"checkpoint": length, "oldest delta": length - 1, "newest delta": 0}[target]
        model_hash = (
            simulation.history.reports[number].model_hash
            if number
            else store.hash_model(simulation.initial_model)
        )
        for path in store.list_model_paths(host.disk.files.get_files(), number, model_hash):
            host.flip_bit(path)
            if is_deleted:
                host.disk.run_now(lambda path=path: host.disk.remove(path))
        assert read_chain(host, simulation, held_round) is None
        if is_restarted:
            host.kill()
            host.start()
            simulation.run_until(lambda: host.peer.components.context.is_store_open, 1, "the start")
            is_fence_expected = is_deleted or target == "newest delta"  # Others are files of older rounds.
            assert bool(host.peer.components.state.fence) == is_fence_expected
            assert host.get_status().round is None

        simulation.run_until(lambda: (host.get_status().round or 0) > held_round, 60, "the next round")

        assert read_chain(host, simulation, host.get_status().round)
        simulation.finish()


def test_damaged_archive_copy_under_the_chain_fences_nobody_and_is_repaired():
    with Simulation(CONFIG) as simulation:

        def list_copies():
            """Return each host whose latest round derives from an archive copy, with that copy's round."""
            latest_round = simulation.history.latest_round
            hosts = [host for host in simulation.hosts if host.get_status().round == latest_round]
            bases = [(host, latest_round - count_deltas(host, simulation)) for host in hosts]
            return [
                (host, number)
                for host, number in bases
                if 0 < number <= latest_round - 2 and host.peer.components.store.is_archived(number)
            ]

        simulation.start_all()
        simulation.wait_for_round(4, simulation.hosts)
        host, number = list_copies()[0]
        held_round = host.get_status().round
        host.kill()
        host.flip_bit(store.get_model_paths(number, simulation.history.reports[number].model_hash)[1])
        host.start()

        simulation.run_until(lambda: host.get_status().round is not None, 60, "the download")
        assert host.get_status().round >= held_round
        assert not host.peer.components.state.fence and host.get_status().is_voter
        simulation.run_until(lambda: read_chain(host, simulation, number), 120, "the repair")
        simulation.finish()


def test_chain_leaves_the_space_that_voting_needs():
    """A full chain of this float32 model takes 1.8 models, so its checkpoint would not fit."""
    settings = msgspec.structs.replace(SETTINGS, keep_rounds=3)
    with Simulation(
        dataclasses.replace(CONFIG, sites=create_sites(3, 2, 2), settings=settings)
    ) as simulation:
        host = simulation.hosts[0]
        # Round 0 and the stable path take 2 models.
        host.set_space_limit(int(4.5 * len(simulation.initial_model)))
        simulation.start_all()

        for round_number in range(1, 35):
            simulation.run_until(lambda: (host.get_status().round or 0) >= round_number, 60, "the round")  # noqa: B023
        assert host.get_status().storage_error is None
        assert host.get_status().served_round >= 30


def test_prune_of_all_but_the_latest_round_keeps_its_chain():
    with Simulation(CONFIG) as simulation:
        host = find_host_with_chain(simulation)
        prune_round = commit_change(simulation, host, pruned_round_count=simulation.history.latest_round)
        simulation.wait_for_round(prune_round, simulation.hosts)
        simulation.run_for(1.0)
        rounds = {host: host.get_status().round for host in simulation.hosts}
        assert max(count_deltas(host, simulation) for host in simulation.hosts) >= 3

        for host in simulation.hosts:
            host.lose_power()
        simulation.partition(*([host] for host in simulation.hosts))
        simulation.start_all()
        simulation.run_for(30.0)

        for host in simulation.hosts:
            view = simulation.history.views[rounds[host]]
            model = simulation.call_peer(host, lambda peer, view=view: peer.get_model(view.round))
            assert (host.get_status().round, store.hash_model(bytes(model))) == (view.round, view.model_hash)
        simulation.finish()


def find_derived_parent(simulation):
    """Return a peer, and the view of the round before its latest, which it has only as a delta."""
    host = find_host_with_chain(simulation)
    return host, simulation.history.views[host.get_status().round - 1]


def test_whole_model_is_served_from_a_chain_after_it_has_left_the_memory():
    with Simulation(CONFIG) as simulation:
        host, view = find_derived_parent(simulation)
        key, model = (view.round, bytes.fromhex(view.model_hash)), simulation.history.models[view.round]

        data = simulation.call_peer(
            host, lambda peer: peer.components.store.read_model_range(*key, 1000, 5000)
        )

        assert data == model[1000:6000]
        assert read_chain(host, simulation, view.round) == (model, 0)
        simulation.finish()


def test_abandoned_rounds_are_kept_as_whole_models():
    with Simulation(CONFIG) as simulation:
        host, view = find_derived_parent(simulation)
        views = view, simulation.history.views[view.round + 1]
        simulation.allow_several_histories()
        host.peer.components.state.first_abandoned_round = view.round

        simulation.call_peer(host, lambda peer: finish_abandonment(peer.components))

        files = host.disk.files
        models = [files.read_durable(path) for path in files.get_files() if path.startswith("abandoned/")]
        assert {item.model_hash for item in views} <= set(map(store.hash_model, filter(None, models)))


def test_chain_is_rebuilt_after_a_change_of_the_format():
    with Simulation(CONFIG) as simulation:
        find_host_with_chain(simulation)
        peers = {host: host.peer for host in simulation.hosts}
        round_number = set_model(simulation, simulation.hosts[0], choose_model(simulation, "file")[0])
        simulation.wait_for_round(round_number, simulation.hosts)
        host = next(host for host in simulation.hosts if read_chain(host, simulation, round_number - 1)[1])
        assert host.peer is not peers[host]

        async def read_parent(peer):
            commit = await peer.components.store.read_commit(round_number - 1)
            return await peer.components.store.read_model(commit.round, commit.record.body.model)

        assert simulation.call_peer(host, read_parent) == simulation.history.models[round_number - 1]
        simulation.finish()


def measure_catch_up(missed_count, nonempty_count, precision=Precision.COMPACT):
    """Return the models that the first site imports, and the size of the missed deltas in models."""
    settings = msgspec.structs.replace(SETTINGS, precision=precision)
    with Simulation(
        dataclasses.replace(CONFIG, sites=create_sites(3, *[1] * 6), settings=settings)
    ) as simulation:
        site, others = simulation.hosts[:3], simulation.hosts[3:]
        simulation.start_all()
        simulation.wait_for_round(2, simulation.hosts)
        for host in site:
            host.lose_power()
        first_round, delta_bytes = simulation.history.latest_round + 1, 0
        for number in range(first_round, first_round + missed_count):
            simulation.workload.is_submitting = number < first_round + nonempty_count - 1
            simulation.wait_for_round(number, others)
            delta = others[0].ledger.record.body.delta
            delta_bytes += delta.encoded_size if delta else 0
        transfers = record_transfers(simulation)
        for host in site:
            host.start()
        simulation.wait_for_round(number, site)
        assert simulation.history.latest_round == number
        imported = sum(item.size for item in transfers if item.is_wan and item.destination in site)
        simulation.workload.is_submitting = True
        simulation.finish()
        return imported, delta_bytes / (4 * simulation.config.value_count)


@pytest.mark.parametrize(("missed_count", "nonempty_count"), [(1, 1), (3, 3), (12, 12), (100, 100), (100, 4)])
def test_site_catches_up_by_the_fewer_bytes(missed_count, nonempty_count):
    imported, deltas = measure_catch_up(missed_count, nonempty_count)

    assert (deltas > 1) == (nonempty_count > 10)
    assert math.isclose(imported, min(1, deltas), rel_tol=0.05)


def test_exact_site_catches_up_by_the_deltas_of_a_mostly_frozen_model(monkeypatch):
    def create_frozen_delta(config, submission):
        delta = create_delta(config, submission)
        delta[config.coordinate_count :] = 0
        return delta

    monkeypatch.setattr("simulator.workload.create_delta", create_frozen_delta)
    monkeypatch.setattr("simulator.checkers.rounded_tensor.create_dense_delta", lambda *arguments: 0.0)

    imported, deltas = measure_catch_up(20, 20, Precision.EXACT)

    assert math.isclose(imported, deltas, rel_tol=0.05)
    assert deltas < 0.2
