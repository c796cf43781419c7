"""Promise P5 at the default settings, when faults hit a round that has waited for a straggler."""

import contextlib
import io

import pytest

from hubfleet.ledger.roster import Settings
from simulator import FleetConfig, Simulation, Site
from simulator.checkers.p5_progress import MAX_COMMIT_GAP_SECONDS
from simulator.large_fleet import scale_flow_control

HUNG_SECONDS = 1e9
MIXED_SITES = (Site(1, 10.0, 30.0),) * 6 + (Site(1, 100.0, 100.0),) * 9


@contextlib.contextmanager
def run_round_with_straggler(sites=MIXED_SITES, settings=None, chunk_count=20, seed=0, model_bytes=80e6):
    """Yield a fleet just after round 2, and require round 3 in time. One trainer never finishes its update."""
    config = FleetConfig(
        sites,
        settings or Settings(),
        irregular_update_probability=0.0,
        chunk_count=chunk_count,
        scaled_model_bytes=model_bytes,
    )
    with scale_flow_control(config.byte_scale), Simulation(config, seed) as simulation:
        simulation.start_all()
        simulation.wait_for_round(1, simulation.hosts)
        simulation.run_for(30.0)
        simulation.workload._training_times[0] = HUNG_SECONDS
        simulation.wait_for_round(2, simulation.hosts)
        commit_time = simulation.history.get_latest_commit_time()
        yield simulation
        simulation.wait_for_round(3)
        assert simulation.history.reports[3].time - commit_time < MAX_COMMIT_GAP_SECONDS
        simulation.run_until(lambda: 3 in simulation.history.views, 10, "the view of round 3")
        assert simulation.history.views[3].updates


def wait_for_closing_coordinator(simulation):
    """Return the coordinator of round 3 once it has closed the round."""

    def list_closing():
        running = [host for host in simulation.hosts if host.is_running and host.peer.driver.coordinator]
        return [host for host in running if host.peer.driver.coordinator._collection._combining]

    simulation.run_until(list_closing, MAX_COMMIT_GAP_SECONDS, "the round to close")
    return list_closing()[0]


def test_round_commits_in_time_if_the_disk_of_its_coordinator_hangs_at_the_deadline():
    with run_round_with_straggler() as simulation:
        wait_for_closing_coordinator(simulation).set_extra_disk_latency(HUNG_SECONDS)
    assert len(simulation.history.views[3].updates) > len(simulation.hosts) / 2


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(("loss_count", "min_update_count"), [(1, 14), (2, 8), (3, 1), (4, 1)])
def test_round_commits_in_time_if_coordinators_lose_power_while_they_combine(
    loss_count, min_update_count, seed
):
    with run_round_with_straggler(seed=seed) as simulation:
        for _ in range(loss_count):
            wait_for_closing_coordinator(simulation).lose_power()
        views = simulation.history.views
        simulation.run_until(lambda: 4 in views, 2 * MAX_COMMIT_GAP_SECONDS, "the view of round 4")
        included = {item.peer for number in (3, 4) for item in views[number].updates if item.base_round == 2}
        assert included >= {f"p{host.id}" for host in simulation.hosts[1:] if host.is_running}
    assert len(views[3].updates) >= min_update_count


def test_round_includes_every_survivor_if_all_hubs_lose_power_while_they_combine():
    with run_round_with_straggler() as simulation:
        wait_for_closing_coordinator(simulation)
        for hub in simulation.find_hosts_with_role("hub"):
            hub.lose_power()
    assert len(simulation.history.views[3].updates) == 12


@pytest.mark.parametrize(("model_bytes", "min_seconds", "max_seconds"), [(4e6, 478, 481), (80e6, 400, 413)])
def test_only_a_large_model_shortens_the_wait_for_a_straggler(model_bytes, min_seconds, max_seconds):
    with run_round_with_straggler((Site(2, 500.0, 500.0),) * 3, model_bytes=model_bytes) as simulation:
        wait_for_closing_coordinator(simulation)
        assert min_seconds < simulation.now - simulation.history.reports[2].time < max_seconds


@pytest.mark.parametrize("is_closing", [False, True])
def test_round_commits_in_time_if_every_uplink_falls_to_10_mbit(is_closing):
    with run_round_with_straggler((Site(1, 200.0, 200.0),) * 8, chunk_count=80, seed=1) as simulation:
        if is_closing:
            wait_for_closing_coordinator(simulation)
        for port in simulation.network.site_ports:
            port.uplink.set_rate(10.0)
    assert len(simulation.history.views[3].updates) == 7


@pytest.mark.parametrize(("model_bytes", "uplink_mbit"), [(4e6, 0.3), (20e6, 1.0)])
def test_round_commits_in_time_if_the_coordinator_of_a_small_model_becomes_slow(model_bytes, uplink_mbit):
    with run_round_with_straggler((Site(1, 200.0, 200.0),) * 8, model_bytes=model_bytes) as simulation:
        simulation.network.site_ports[wait_for_closing_coordinator(simulation).id].uplink.set_rate(
            uplink_mbit
        )


def test_round_commits_in_time_if_the_coordinator_becomes_slow_after_a_fast_start():
    with run_round_with_straggler(
        (Site(1, 200.0, 200.0),) * 8, chunk_count=64, model_bytes=40e6
    ) as simulation:
        coordinator = wait_for_closing_coordinator(simulation)
        simulation.run_until(
            lambda: coordinator.peer.components.follower.heartbeat.proposal, 60, "the proposal"
        )
        simulation.run_for(1.4)
        simulation.network.site_ports[coordinator.id].uplink.set_rate(0.3)
    assert simulation.history.reports[3].time - simulation.history.reports[2].time < 530


def test_round_commits_in_time_if_slow_sites_are_most_of_a_bare_quorum():
    with run_round_with_straggler(
        (Site(1, 10.0, 50.0),) * 3 + (Site(1, 100.0, 100.0),) * 4, seed=8
    ) as simulation:
        for host in simulation.hosts[4:]:
            host.kill()
        wait_for_closing_coordinator(simulation)
        assert simulation.now - simulation.history.reports[2].time < 400
    assert {"p1", "p2", "p3"} <= {item.peer for item in simulation.history.views[3].updates}


def test_shortened_wait_does_not_expire_an_acknowledged_update():
    sites = (Site(2, 10.0, 50.0),) + (Site(2, 100.0, 100.0),) * 3
    config = FleetConfig(
        sites,
        Settings(max_staleness=0),
        irregular_update_probability=0.0,
        chunk_count=20,
        scaled_model_bytes=80e6,
    )
    with scale_flow_control(config.byte_scale), Simulation(config) as simulation:
        simulation.start_all()
        simulation.wait_for_round(1, simulation.hosts)
        simulation.run_for(30.0)
        simulation.workload._draw_training_time = lambda host: 3.0 if host.id else 330.0

        simulation.run_until(lambda: 3 in simulation.history.views, 2 * MAX_COMMIT_GAP_SECONDS, "round 3")

        assert len(simulation.history.views[3].updates) == 8


def test_late_failover_leaves_the_new_hub_time_to_receive_the_slices_of_all_sites():
    with run_round_with_straggler((Site(1, 100.0, 100.0),) * 12) as simulation:
        wait_for_closing_coordinator(simulation).lose_power()
    assert len(simulation.history.views[3].updates) == 11


def test_coordinator_does_not_step_down_while_its_slow_uplink_sends_the_model():
    config = FleetConfig(
        (Site(2, 10.0, 30.0),) * 6,
        Settings(),
        irregular_update_probability=0.0,
        chunk_count=40,
        scaled_model_bytes=80e6,
        has_rates_in_roster=False,
    )
    timeline = io.StringIO()
    with scale_flow_control(config.byte_scale), Simulation(config, 1, timeline, True) as simulation:
        simulation.start_all()
        simulation.run_until(lambda: 1 in simulation.history.views, MAX_COMMIT_GAP_SECONDS, "round 1")
        assert len(simulation.history.views[1].updates) == 12
        assert "stepping down" not in timeline.getvalue()
