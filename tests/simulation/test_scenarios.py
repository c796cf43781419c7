"""Scripted faults. The checkers run throughout, and finish() heals the fleet and audits its history."""

import hashlib
import itertools

import pytest

from hubfleet.consensus.state import mark_portable
from hubfleet.distribution.archive_holders import compute_grace_period
from hubfleet.errors import UnavailableError
from hubfleet.ledger.roster import Settings
from simulator import FleetConfig, Host, Simulation, create_sites

STOPS = [Host.kill, Host.lose_power, Host.pause]


def create_config(*site_sizes, **options):
    return FleetConfig(create_sites(*site_sizes), irregular_update_probability=0.0, **options)


def start_fleet(simulation, round_number=2):
    simulation.start_all()
    simulation.wait_for_round(round_number, simulation.hosts)


def list_included_peers(simulation, round_number):
    view = simulation.history.views[round_number]
    return {update.peer for update in view.updates}


def measure_second_commit_time(seed, stop):
    """Return when round 2 commits, with every hub stopped for good after half of the updates arrived."""
    config = create_config(5, 4, 4, 2, 1, settings=Settings(hub_count=3), training_time=30.0)
    with Simulation(config, seed) as simulation:
        start_fleet(simulation, 1)
        acknowledgements = simulation.monitor.exactly_once.acknowledgements
        simulation.run_until(lambda: len(acknowledgements) >= 2 * 16 - 1, 600, "the updates of round 2")
        hubs = simulation.find_hosts_with_role("hub")
        assert len(hubs) == 3
        for hub in hubs if stop else ():
            stop(hub)
        simulation.wait_for_round(2, simulation.list_other_hosts(hubs))
        simulation.run_for(1.0)
        assert list_included_peers(simulation, 2) >= {host.name for host in simulation.list_other_hosts(hubs)}
        return simulation.history.reports[2].time


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("stop", STOPS)
def test_losing_all_hubs_delays_a_round_by_at_most_30_seconds(seed, stop):
    assert measure_second_commit_time(seed, stop) - measure_second_commit_time(seed, None) <= 30.0


def test_default_period_has_no_gap_over_600_seconds():
    """Each round waits for the collect timeout, and loses three coordinators in a row."""
    with Simulation(create_config(3, 2, 2, settings=Settings(), training_time=400.0)) as simulation:
        start_fleet(simulation, 1)
        for stop in STOPS:
            next_round = simulation.history.latest_round + 1
            simulation.run_for(270.0)
            for _ in range(3):
                simulation.run_until(
                    lambda: simulation.find_hosts_with_role("coordinator"), 60, "a coordinator"
                )
                stop(simulation.find_hosts_with_role("coordinator")[0])
                simulation.run_for(10.0)
            simulation.wait_for_round(next_round)
            simulation.heal_all()
        simulation.finish()
        commit_times = [report.time for report in simulation.history.reports.values()]
        assert max(later - earlier for earlier, later in itertools.pairwise(commit_times)) <= 600.0


@pytest.mark.parametrize("is_restarted", [False, True])
def test_round_survives_the_destruction_of_its_archive_holders_one_after_another(is_restarted):
    with Simulation(create_config(3, 3, 2, 2, 2, 1)) as simulation:
        start_fleet(simulation)
        simulation.run_until(lambda: len(simulation.list_round_holders(1)) == 5, 600, "round 1 to be pruned")
        holders = simulation.list_round_holders(1)
        assert len({host.site for host in holders}) == 5
        copy_count = 5 if is_restarted else 3  # A holder that is off is replaced only after its grace period.
        for holder in holders:
            holder.wipe_disk()
            if is_restarted:
                holder.start()
            simulation.run_until(
                lambda: len(simulation.list_round_holders(1)) >= copy_count, 600, "the repair"
            )
        timeout = compute_grace_period(simulation.settings) + 600
        simulation.run_until(lambda: len(simulation.list_round_holders(1)) >= 5, timeout, "5 copies")
        reader = simulation.list_other_hosts(holders)[0]
        model = simulation.call_peer(reader, lambda peer: peer.get_model(1))
        assert hashlib.sha256(model).hexdigest() == simulation.history.reports[1].model_hash
        simulation.finish()


@pytest.mark.parametrize("side_size", [2, 10])
def test_two_sides_commit_through_one_bridge_peer(side_size):
    with Simulation(create_config(side_size, 1, side_size)) as simulation:
        start_fleet(simulation)
        simulation.partition(simulation.hosts[:side_size], simulation.hosts[-side_size:])
        last_round = simulation.history.latest_round + 6
        simulation.wait_for_round(last_round, simulation.hosts)
        simulation.run_for(1.0)
        included_peers = [list_included_peers(simulation, last_round - offset) for offset in range(3)]
        assert set.union(*included_peers) == set(simulation.hosts_by_name)
        simulation.finish()


def test_minority_commits_nothing_and_its_updates_are_included_after_the_heal():
    with Simulation(create_config(4, 3)) as simulation:
        start_fleet(simulation)
        majority, minority = simulation.hosts[:4], simulation.hosts[4:]
        simulation.partition(majority, minority)
        simulation.wait_for_round(8, majority)
        statuses = [host.get_status() for host in minority]
        assert {(status.state, status.round) for status in statuses} == {("isolated", 2)}
        simulation.finish()
        updates = [
            update for view in simulation.history.views.values() if view.round > 8 for update in view.updates
        ]
        assert {update.peer for update in updates if update.base_round == 2} == {
            host.name for host in minority
        }


@pytest.mark.parametrize("stop", [Host.kill, Host.lose_power])
def test_bare_majority_commits_after_a_fleet_wide_restart(stop):
    with Simulation(create_config(4, 3, 2)) as simulation:
        start_fleet(simulation)
        for host in simulation.hosts:
            stop(host)
        for host in simulation.hosts[:4]:
            host.start()
        simulation.run_for(100.0)
        assert simulation.history.latest_round == 2
        simulation.hosts[-1].start()
        simulation.wait_for_round(5, [*simulation.hosts[:4], simulation.hosts[-1]])
        simulation.finish()


def test_peer_with_a_full_disk_says_why_acknowledges_nothing_and_recovers():
    with Simulation(create_config(3, 2)) as simulation:
        start_fleet(simulation)
        host = simulation.hosts[0]
        host.set_disk_full(True)
        simulation.wait_for_round(5, simulation.hosts[1:])
        simulation.run_for(1.0)
        status = host.get_status()
        assert "No space left" in status.storage_error
        assert not status.is_voter
        assert host.name not in simulation.history.views[5].voters
        vector = bytes(host.peer.layout.vector_size)
        with pytest.raises(UnavailableError):
            simulation.call_peer(host, lambda peer: peer.submit_update(status.round, 1, vector))
        host.set_disk_full(False)
        simulation.wait_for_round(7, simulation.hosts)
        status = host.get_status()
        assert (status.storage_error, status.fence_reason, status.is_voter) == (None, None, True)
        simulation.finish()


@pytest.mark.parametrize("is_prepared", [True, False])
def test_copied_directory_is_fenced_unless_it_was_prepared_for_a_move(is_prepared):
    with Simulation(create_config(3, 2)) as simulation:
        start_fleet(simulation)
        host = simulation.hosts[0]
        host.kill()
        if is_prepared:
            host.disk.run_now(lambda: mark_portable(host.disk))
            host.disk.files.replace_files(host.disk.files.copy_files())
        else:
            host.restore_disk(host.disk.files.copy_files())
        host.start()
        simulation.run_for(0.5)
        assert (host.get_status().fence_reason is None) == is_prepared
        simulation.finish()
