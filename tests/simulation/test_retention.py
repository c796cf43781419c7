"""The archive with a lost round and with low disks, in virtual time."""

import pytest

from hubfleet.archive import history
from hubfleet.archive.progress import MAX_CONFIRMATION_LAG
from hubfleet.archive.replicas import CopyState, KeepRounds
from hubfleet.archive.space import MIN_RESERVE_BYTES
from hubfleet.ledger.roster import Settings
from simulator import FleetConfig, Simulation, Site, store
from tests.simulation.test_scenarios import create_config, start_fleet


def get_record(host):
    return host.peer.components.context.ledger.record.body


def count_copies(simulation, rounds, hosts):
    return sum(host in hosts for number in rounds for host in simulation.list_round_replicas(number))


def flip_last_bit(data):
    """The same bit in every copy, since a repair joins the intact chunks of different copies."""
    return bytes(data[:-1]) + bytes([data[-1] ^ 1])


@pytest.mark.parametrize("corrupt_data", [flip_last_bit, lambda data: bytes(len(data))], ids=["bit", "zeros"])
def test_unreachable_round_does_not_stop_deletion_and_is_archived_when_a_copy_returns(corrupt_data):
    with Simulation(create_config(*[1] * 9)) as simulation:
        start_fleet(simulation, 3)
        for host in simulation.hosts:  # The archive cannot confirm round 4 before its copies are damaged.
            host.peer.components.archive._is_first_replica = lambda number: number < 4
        simulation.wait_for_round(7, simulation.hosts)
        absent, *others = simulation.hosts
        absent.kill()
        for host in others:
            del host.peer.components.archive._is_first_replica
            for path in store.get_model_paths(4, simulation.history.reports[4].model_hash):
                if inode := host.disk.files.find_inode(path):
                    host.corrupt_file(path, corrupt_data(inode.data))

        simulation.wait_for_round(MAX_CONFIRMATION_LAG + 10, others)

        assert get_record(others[0]).unarchived_rounds == (4,)
        assert [len(simulation.list_round_replicas(number)) for number in range(10, 20)] == [5] * 10
        absent.start()
        simulation.run_until(
            lambda: not get_record(others[0]).unarchived_rounds, 600, "round 4 to be archived"
        )
        simulation.finish()


@pytest.mark.parametrize("low_count", [2, 6, 9])
def test_low_disks_give_their_copies_to_others_and_five_remain(low_count):
    with Simulation(create_config(*[1] * 9), seed=low_count) as simulation:
        start_fleet(simulation, 14)
        low_hosts, rounds = simulation.hosts[:low_count], range(1, 10)
        initial_count = count_copies(simulation, rounds, low_hosts)
        expected_count = len(rounds) * max(0, low_count - 4)
        copy_counts = []
        simulation.remove_callbacks.append(
            lambda host, path: copy_counts.extend(
                len(simulation.list_round_replicas(item)) for item in rounds
            )
        )

        for host in low_hosts:
            host.disk.free_bytes = MIN_RESERVE_BYTES - 1
        simulation.wait_for_round(30)
        simulation.run_until(
            lambda: count_copies(simulation, rounds, low_hosts) == expected_count, 600, "the copies to move"
        )

        assert all(host.peer.components.archive.space.state.is_low for host in low_hosts)
        for host in low_hosts:
            host.disk.free_bytes = 2 * MIN_RESERVE_BYTES
        simulation.run_until(
            lambda: count_copies(simulation, rounds, low_hosts) == initial_count, 600, "the copies to return"
        )
        assert min(copy_counts) >= 5
        simulation.finish()


@pytest.mark.parametrize("is_confirmed_meanwhile", [False, True])
def test_copy_that_was_confirmed_during_its_release_is_not_deleted(is_confirmed_meanwhile):
    with Simulation(create_config(*[1] * 9)) as simulation:
        start_fleet(simulation, 6)
        host, other = simulation.list_round_replicas(1)[:2]
        copies = host.peer.components.archive._copies
        request = KeepRounds((1,), host.peer.components.history.get_branch(1), max_age=0.0)

        async def collect_confirmations():
            if is_confirmed_meanwhile:
                assert await copies._serve_keep_rounds(other.id, request, b"") == ([CopyState.KEPT], b"")
            return [1]

        async def release_round(peer):
            await copies.release_rounds([1], collect_confirmations)
            return peer.components.store.is_archived(1)

        assert simulation.call_peer(host, release_round) == is_confirmed_meanwhile


@pytest.mark.parametrize(("cache_bytes", "is_fetched_once"), [(history.CACHE_BYTES, True), (0, False)])
def test_old_record_is_fetched_once_for_all_of_its_updates(monkeypatch, cache_bytes, is_fetched_once):
    monkeypatch.setattr(history, "CACHE_BYTES", cache_bytes)
    with Simulation(create_config(*[1] * 9)) as simulation:
        start_fleet(simulation, 14)
        replica, *_ = replicas = simulation.list_round_replicas(2)
        host, *_ = simulation.list_other_hosts(replicas)
        updates = simulation.call_peer(replica, lambda peer: peer.get_round(2)).updates
        request_sources = []
        simulation.network.taps.append(
            lambda source_id, _, header, payload: b"GetCommit" in header and request_sources.append(source_id)
        )

        async def get_rounds(peer):
            return [(await peer.get_update(update.update_id)).round for update in updates]

        assert simulation.call_peer(host, get_rounds) == [2] * 9
        assert request_sources.count(host.id) == (1 if is_fetched_once else 9)


def test_repair_continues_soon_after_a_long_pause_of_its_process():
    config = FleetConfig(
        (Site(1, 1.0, 100.0),) * 9,
        Settings(round_period=100.0, collect_timeout=50.0),
        irregular_update_probability=0.0,
        coordinates_per_peer=2**14,
        chunk_count=16,
    )
    with Simulation(config) as simulation:
        start_fleet(simulation, 8)
        simulation.run_for(30.0)
        host, *_ = simulation.list_other_hosts(simulation.list_round_replicas(1))
        commit = simulation.call_peer(host, lambda peer: peer.components.history.fetch_commit(1))
        repair = host.loop.create_task(host.peer.components.history.fetch_model(commit, is_repair=True))
        simulation.run_for(2.0)
        assert not repair.done()

        host.pause()
        simulation.run_for(300.0)
        host.resume()

        simulation.run_until(repair.done, 60, "the repair")
        assert commit.record.body.model.matches(repair.result())


def test_low_disks_keep_a_copy_outside_the_only_site_with_space():
    with Simulation(create_config(3, 3, 5)) as simulation:
        start_fleet(simulation, 14)
        low_hosts, rounds = simulation.hosts[:6], range(1, 25)
        for host in low_hosts:
            host.disk.free_bytes = MIN_RESERVE_BYTES - 1
        simulation.wait_for_round(30)
        simulation.run_until(
            lambda: count_copies(simulation, rounds, low_hosts) <= len(rounds), 600, "the copies to move"
        )
        simulation.wait_for_round(simulation.history.latest_round + 10)

        assert {count_copies(simulation, [number], low_hosts) for number in rounds} == {1}
