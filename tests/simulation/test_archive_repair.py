"""When the archive repairs, verifies and hands over its copies (rule S9), in virtual time."""

from contextlib import contextmanager

import pytest

from hubfleet.archive import replicas as archive_replicas
from hubfleet.errors import PrunedError
from hubfleet.ledger.roster import Settings
from simulator import Simulation, store
from tests.simulation.test_membership import commit_change
from tests.simulation.test_retention import flip_last_bit
from tests.simulation.test_scenarios import create_config, start_fleet

SETTINGS = Settings(round_period=20.0, collect_timeout=15.0)
REPAIR_SECONDS = 60.0


@contextmanager
def run_fleet(*site_sizes, round_count=6):
    """Yield a fleet in which the rounds up to round_count are on their 5 replicas only."""
    with Simulation(create_config(*site_sizes, settings=SETTINGS)) as simulation:
        start_fleet(simulation, round_count + 3)
        simulation.run_until(
            lambda: {len(hosts) for hosts in list_replicas(simulation, round_count)} == {5},
            600,
            "the archive",
        )
        yield simulation


def list_replicas(simulation, round_count=6):
    return [simulation.list_round_replicas(number) for number in range(1, round_count + 1)]


def corrupt_model(simulation, host, round_number):
    for path in store.get_model_paths(round_number, simulation.history.reports[round_number].model_hash):
        if inode := host.disk.files.find_inode(path):
            host.corrupt_file(path, flip_last_bit(inode.data))


def has_intact_model(simulation, host, round_number):
    model_hash = simulation.history.reports[round_number].model_hash
    return store.has_durable_model(host.disk.files, round_number, model_hash)


def test_sites_that_lose_the_wan_copy_nothing_during_the_outage_or_after_it():
    with run_fleet(*[4] * 5) as simulation:
        replicas, written_paths = list_replicas(simulation), []
        for host in simulation.hosts:
            host.disk.on_write = lambda path, size: written_paths.append(path)

        simulation.partition(*(simulation.hosts[start : start + 4] for start in range(0, 20, 4)))
        simulation.run_for(16 * SETTINGS.round_period)
        simulation.heal_all()
        simulation.run_for(REPAIR_SECONDS)

        assert list_replicas(simulation) == replicas
        assert not [path for path in written_paths if path.startswith("rounds/") and int(path[7:17]) <= 6]


def force_substitute_copy(simulation):
    """Kill 3 of the 5 replicas of round 1, and wait for a substitute's copy. Return the original replicas."""
    replicas = simulation.list_round_replicas(1)
    for host in replicas[:3]:
        host.kill()
    simulation.run_until(lambda: len(simulation.list_round_replicas(1)) > 5, REPAIR_SECONDS, "a third copy")
    return replicas


def test_round_with_two_reachable_copies_gets_a_third_at_once_and_no_fourth():
    with run_fleet(*[1] * 11) as simulation:
        replicas = force_substitute_copy(simulation)

        simulation.run_for(2 * REPAIR_SECONDS)
        assert len(simulation.list_round_replicas(1)) == 6
        simulation.heal_all()
        simulation.run_until(lambda: simulation.list_round_replicas(1) == replicas, 600, "the release")


def test_replica_is_replaced_only_after_its_grace_period(monkeypatch):
    assert archive_replicas.compute_grace_period(Settings()) == 6 * 3600
    monkeypatch.setattr(archive_replicas, "MAX_GRACE_SECONDS", 300.0)
    with run_fleet(*[1] * 7) as simulation:
        simulation.list_round_replicas(1)[0].wipe_disk()

        seconds = simulation.run_until(lambda: len(simulation.list_round_replicas(1)) == 5, 600, "the repair")

        assert 300 < seconds < 300 + REPAIR_SECONDS


def test_scrub_finds_every_damaged_copy_in_one_cycle():
    with run_fleet(*[1] * 5, round_count=12) as simulation:
        host, rounds = simulation.hosts[0], range(1, 13)
        for number in rounds:
            corrupt_model(simulation, host, number)
        step_count = 2 * (simulation.history.latest_round + 2)  # The archive grows by one round in two steps.

        simulation.run_until(
            lambda: all(has_intact_model(simulation, host, number) for number in rounds),
            step_count * SETTINGS.round_period / 2,
            "the scrub",
        )


def test_concurrent_requests_share_a_hash_that_begins_after_them():
    with run_fleet(*[1] * 5) as simulation:
        host, read_paths = simulation.hosts[0], []
        read = host.disk.read
        host.disk.read = lambda path, *arguments: (
            read_paths.append((path, *arguments)) or read(path, *arguments)
        )
        host.disk.latency = 0.1

        tasks = [item.loop.create_task(item.peer.get_holders(1)) for item in simulation.hosts * 2]
        simulation.run_until(lambda: all(task.done() for task in tasks), 60, "the answers")

        assert all(host.name in task.result() for task in tasks)
        hash_count = sum(
            path.startswith("archive/0000000001-") and start == 0 for path, start, _ in read_paths
        )
        assert 1 <= hash_count <= 3
        corrupt_model(simulation, host, 1)
        assert host.name not in simulation.call_peer(host, lambda peer: peer.get_holders(1))


def run_drain(simulation, leaving):
    via = next(host for host in simulation.list_other_hosts(leaving) if host.is_running)
    roster = via.ledger.build_roster(simulation.operator.sign_change(via, removed=leaving))

    async def advance_to_end(peer):
        drain = peer.components.archive.start_drain()
        while (report := await drain.advance(roster)).pending_count:
            pass
        return report

    return simulation.call_peer(via, advance_to_end)


@pytest.mark.parametrize("is_running", [True, False])
def test_drain_verifies_the_copies_that_stay(is_running):
    with run_fleet(*[1] * 9) as simulation:
        leaving, *others = simulation.list_round_replicas(1)
        for host in others:
            corrupt_model(simulation, host, 1)
        if not is_running:
            leaving.kill()

        report = run_drain(simulation, [leaving])

        intact_count = sum(
            has_intact_model(simulation, host, 1) for host in simulation.list_other_hosts([leaving])
        )
        assert (report.unavailable_rounds, report.unplaced_rounds) == ([] if is_running else [1], [])
        assert intact_count >= 3 if is_running else intact_count == 0


def test_drain_does_not_wait_for_a_replica_with_a_slow_disk():
    with run_fleet(*[1] * 9) as simulation:
        leaving, absent, *staying = simulation.list_round_replicas(1)
        absent.kill()
        slow = staying[-1]
        slow.set_extra_disk_latency(100.0)
        start_time = simulation.now

        report = run_drain(simulation, [leaving])

        assert simulation.now - start_time < 30
        assert (report.unavailable_rounds, report.unplaced_rounds) == ([], [])
        others = simulation.list_other_hosts([leaving, absent, slow])
        assert sum(has_intact_model(simulation, host, 1) for host in others) >= 3


def test_drain_names_the_rounds_whose_replicas_are_all_off():
    with run_fleet(*[1] * 11) as simulation:
        leaving = simulation.list_round_replicas(1)
        for host in leaving:
            host.kill()

        report = run_drain(simulation, leaving)

        counts = [len(set(hosts) - set(leaving)) for hosts in list_replicas(simulation)]
        assert {number for number, count in enumerate(counts, 1) if count < 3} <= set(
            report.unavailable_rounds
        )
        assert 1 in report.unavailable_rounds and not any(
            counts[n - 1] for n in report.unavailable_rounds if n
        )


def test_records_of_a_pruned_staleness_window_are_repaired_like_any_copy():
    with run_fleet(*[1] * 9) as simulation:
        replicas, via = simulation.list_round_replicas(1), simulation.hosts[0]
        update = simulation.history.views[1].updates[0]
        commit_change(simulation, via, pruned_round_count=6)
        simulation.run_for(10.0)

        for host in replicas:
            host.wipe_disk()
            host.start()
            simulation.run_until(
                lambda host=host: store.has_durable_record(host.disk.files, 1), 600, "the repair"
            )
            simulation.run_until(lambda host=host: host.is_intact, 600, "the end of the fence")

        assert not any(has_intact_model(simulation, host, 1) for host in simulation.hosts)
        assert simulation.call_peer(via, lambda peer: peer.get_update(update.update_id)).round == 1
        with pytest.raises(PrunedError):
            simulation.call_peer(via, lambda peer: peer.get_round(1))


@pytest.mark.parametrize("peer_count", [5, 8])
def test_searches_for_many_rounds_wait_only_once_for_a_paused_replica(peer_count):
    with run_fleet(*[1] * peer_count, round_count=20) as simulation:
        paused = simulation.list_round_replicas(1)[0]
        via = simulation.list_other_hosts([paused])[0]
        history = via.peer.components.history
        paused.pause()
        start_time = simulation.now

        for number in range(1, 21):
            simulation.call_peer(via, lambda peer, number=number: peer.get_model(number))
            assert len(simulation.call_peer(via, lambda _, number=number: history.find_replicas(number))) >= 4

        assert simulation.now - start_time < 6 * SETTINGS.request_timeout
        paused.resume()
        simulation.run_for(SETTINGS.heartbeat_interval)
        assert paused.id in simulation.call_peer(via, lambda _: history.find_replicas(1))


def test_search_for_replicas_reports_a_prune_that_commits_meanwhile():
    with run_fleet(*[1] * 5) as simulation:
        via = simulation.hosts[0]
        history, signed = (
            via.peer.components.history,
            simulation.operator.sign_change(via, pruned_round_count=3),
        )
        search_replicas = history._search_replicas

        async def search_after_prune(*arguments):
            history._search_replicas = search_replicas
            await via.peer.changes.submit(signed, 60.0)
            return await search_replicas(*arguments)

        history._search_replicas = search_after_prune

        with pytest.raises(PrunedError):
            simulation.call_peer(via, lambda _: history.find_replicas(1))
