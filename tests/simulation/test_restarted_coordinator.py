"""A coordinator that has not seen the previous commit keeps the close time of its predecessor."""

import math

import pytest

from hubfleet.ledger.roster import Settings
from simulator import Simulation, Site
from tests.simulation.fleets import create_config


@pytest.mark.parametrize("first_round_seconds", [5.0, 260.0])
def test_rolling_restart_moves_the_close_neither_before_the_collect_timeout_nor_past_p5(first_round_seconds):
    config = create_config((Site(1, 100.0, 100.0),) * 5, settings=Settings(collect_timeout=400.0))
    with Simulation(config) as simulation:
        hosts, views = simulation.hosts, simulation.history.views
        simulation.workload.fixed_training_times = dict.fromkeys(hosts, first_round_seconds)
        simulation.start_all()
        simulation.run_for(first_round_seconds)
        simulation.workload.fixed_training_times = dict.fromkeys(hosts, 1.0) | {hosts[0]: 1e9}
        simulation.run_until(lambda: 1 in views, 60, "round 1")
        commit_time = simulation.now
        for host in hosts:
            simulation.run_for(10.0)
            host.kill()
            simulation.run_for(10.0)
            host.start()
        simulation.run_until(lambda: 2 in views, 800, "round 2")
        assert 400 <= simulation.now - commit_time < 540
        assert len(views[2].updates) == 4


def test_restarted_majority_learns_the_time_of_the_commit_from_one_peer():
    config = create_config((Site(1, 100.0, 100.0),) * 5, settings=Settings(collect_timeout=400.0))
    with Simulation(config) as simulation:
        hosts, views = simulation.hosts, simulation.history.views
        simulation.workload.fixed_training_times = dict.fromkeys(hosts, 5.0)
        simulation.start_all()
        simulation.run_for(5.0)
        simulation.workload.fixed_training_times[hosts[0]] = 1e9
        simulation.run_until(lambda: 1 in views, 60, "round 1")
        commit_time = simulation.now
        for restarted_hosts in (hosts[:4], hosts[1:]):
            simulation.run_for(60.0)
            for host in restarted_hosts:
                host.kill()
            simulation.start_all()
        simulation.run_until(lambda: 2 in views, 800, "round 2")
        assert 400 <= simulation.now - commit_time < 540
        assert len(views[2].updates) == 4


def test_restart_of_every_peer_does_not_move_the_close_past_the_commit_interval():
    config = create_config((Site(1, 100.0, 100.0),) * 5, settings=Settings(collect_timeout=400.0))
    with Simulation(config) as simulation:
        hosts, views = simulation.hosts, simulation.history.views
        simulation.workload.fixed_training_times = dict.fromkeys(hosts, 5.0)
        simulation.start_all()
        simulation.run_for(5.0)
        simulation.workload.fixed_training_times[hosts[0]] = 1e9
        simulation.run_until(lambda: 1 in views, 60, "round 1")
        commit_time = simulation.now
        simulation.run_for(290.0)
        for host in hosts:
            host.kill()
        simulation.start_all()
        simulation.run_until(lambda: 2 in views, 800, "round 2")
        assert simulation.now - commit_time < 600
        assert len(views[2].updates) == 4


def test_second_coordinator_after_a_restart_keeps_the_commit_interval_although_it_has_missed_the_parent():
    config = create_config((Site(1, 100.0, 100.0),) * 7, settings=Settings(collect_timeout=400.0))
    with Simulation(config) as simulation:
        hosts, views = simulation.hosts, simulation.history.views
        simulation.workload.fixed_training_times = dict.fromkeys(hosts, 5.0)
        simulation.start_all()
        simulation.run_for(5.0)
        simulation.workload.fixed_training_times |= dict.fromkeys(hosts[:2], 1e9)
        simulation.run_until(lambda: 1 in views, 60, "round 1")
        commit_time = simulation.now
        simulation.run_for(290.0)
        for host in hosts:
            host.kill()
        simulation.start_all()
        simulation.run_for(20.0)
        (first,) = simulation.find_hosts_with_role("coordinator")
        hub_names = first.get_status().hubs
        second = simulation.hosts_by_name[next(name for name in hub_names if name != first.name)]
        second.peer.components.follower.load_time = math.inf  # As after a download of the parent.

        first.kill()

        simulation.run_for(20.0)
        assert simulation.find_hosts_with_role("coordinator") == [second]
        simulation.run_until(lambda: 2 in views, 800, "round 2")
        assert simulation.now - commit_time < 600


@pytest.mark.parametrize("clock_offset", [-3600.0, 3600.0])
def test_fleet_that_restarts_with_wrong_clocks_waits_for_its_collect_timeout(clock_offset):
    config = create_config((Site(1, 100.0, 100.0),) * 5, settings=Settings(collect_timeout=100.0))
    with Simulation(config) as simulation:
        hosts, views = simulation.hosts, simulation.history.views
        simulation.workload.fixed_training_times = dict.fromkeys(hosts, 5.0)
        simulation.start_all()
        simulation.run_for(5.0)
        simulation.workload.fixed_training_times[hosts[0]] = 1e9
        simulation.run_until(lambda: 1 in views, 60, "round 1")
        simulation.run_for(20.0)
        for host in hosts:
            host.kill()
            host.set_wall_clock_offset(clock_offset)
        simulation.start_all()
        assert 100 < simulation.run_until(lambda: 2 in views, 800, "round 2") < 130
