"""Uploads that start between the loss of a coordinator and its successor's plan have it as a replica."""

import pytest

from hubfleet.ledger.roster import Settings
from simulator import Simulation, Site, create_sites
from simulator.large_fleet import scale_flow_control
from tests.simulation.fleets import create_config, find_host_with_role, run_to_round


@pytest.mark.parametrize("seed", range(4))
def test_uploads_leave_the_lost_coordinator_although_no_link_rate_is_known(seed):
    settings = Settings(round_period=0.0, collect_timeout=500.0)
    with Simulation(create_config(create_sites(2, 2, 1), settings=settings), seed) as simulation:
        simulation.workload.fixed_training_times = dict.fromkeys(simulation.hosts, 10.0)
        simulation.start_all()
        simulation.run_for(9.0)

        find_host_with_role(simulation, "coordinator").lose_power()

        assert simulation.wait_for_round(1) < 5 * settings.failure_timeout


@pytest.mark.parametrize("seed", range(4))
def test_two_sites_that_each_saw_the_other_step_down_do_not_preempt_each_other_for_ever(seed):
    """A partition across the sites leaves that state. A promise here takes longer than a challenger waits."""
    with Simulation(create_config(create_sites(3, 3), training_time=1.0), seed) as simulation:
        run_to_round(simulation, 1)
        cut_id = simulation.partition(simulation.hosts[:3], simulation.hosts[3:])
        simulation.run_for(45.0)
        for host, other_host in zip(simulation.hosts, reversed(simulation.hosts), strict=True):
            host.peer.driver._failed_site = other_host.site
            host.set_extra_disk_latency(1.0)

        simulation.heal_partition(cut_id)

        round_number = simulation.history.latest_round + 1
        simulation.run_until(lambda: simulation.history.latest_round >= round_number, 300, "a commit")


@pytest.mark.parametrize("seed", range(3))
def test_successor_keeps_the_hubs_of_a_coordinator_that_dies_before_its_first_plan(seed):
    settings = Settings(round_period=0.0, hub_count=4)
    config = create_config(create_sites(*[1] * 16), settings=settings, training_time=3.0, disk_latency=0.1)
    with Simulation(config, seed) as simulation:
        run_to_round(simulation, 2)

        def find_first_heartbeat():
            heartbeats = (host.peer.components.follower.heartbeat for host in simulation.hosts)
            return next((item for item in heartbeats if item and item.round == 4), None)

        while not (heartbeat := find_first_heartbeat()):
            simulation.run_for(0.01)
        assert not heartbeat.plan_id

        simulation.hosts[heartbeat.coordinator].kill()

        simulation.run_until(lambda: 4 in simulation.history.views, 60, "round 4")
        live_hubs = {simulation.hosts[hub].name for hub in heartbeat.hubs if hub != heartbeat.coordinator}
        assert live_hubs <= set(simulation.history.views[4].hubs)


@pytest.mark.parametrize("seed", range(2))
def test_downloads_leave_the_sources_that_lose_power_with_the_coordinator(seed):
    sites = (Site(1, 500.0, 500.0),) * 6 + (Site(1, 100.0, 50.0),) * 12
    settings = Settings(round_period=0.0, hub_count=3)
    options = {"training_time": 1.0, "scaled_model_bytes": 8e6, "chunk_count": 12}
    config = create_config(sites, settings=settings, **options)
    with scale_flow_control(config.byte_scale), Simulation(config, seed) as simulation:
        run_to_round(simulation, 2)
        coordinator = find_host_with_role(simulation, "coordinator")
        follower = coordinator.peer.components.follower
        while not (follower.heartbeat and follower.heartbeat.candidate):
            simulation.run_for(0.01)
        simulation.run_for(1.0)
        fast_hosts = [host for host in simulation.hosts[:6] if host is not coordinator]

        for host in (coordinator, *fast_hosts[:3]):
            host.lose_power()

        assert simulation.wait_for_round(3) < settings.request_timeout
