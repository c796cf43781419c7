"""A live hub is replaced only on evidence that another would be faster."""

import io
import re

import pytest

from hubfleet.ledger.roster import Settings
from simulator import Simulation, Site
from simulator.large_fleet import scale_flow_control
from simulator.runner import run_seed
from tests.simulation.fleets import create_config, find_host_with_role, run_to_round


def list_slow_hubs(timeline):
    return re.findall(r"hub (\S+) needs a backup", timeline.getvalue())


def create_mixed_config(uplink_mbit, has_rates_in_roster=True):
    """Nine peers, a quorum, are in three fast sites."""
    return create_config(
        (*[Site(3, 100.0, 100.0)] * 3, *[Site(2, uplink_mbit, 50.0)] * 4),
        settings=Settings(hub_count=2),
        training_time=1.0,
        chunk_count=40,
        scaled_model_bytes=80e6,
        has_rates_in_roster=has_rates_in_roster,
    )


def submit_backlog(simulation, hosts, base_rounds):
    for host in hosts:
        for base_round in base_rounds:
            submission = simulation.workload._choose_submission(host, base_round)
            host.loop.spawn_task(simulation.workload._submit_once(host, submission), "backlog")


@pytest.mark.parametrize("seed", range(2))
def test_backlog_of_the_slow_sites_replaces_no_hub(seed):
    config, timeline = create_mixed_config(6.0), io.StringIO()
    with scale_flow_control(config.byte_scale), Simulation(config, seed, timeline, True) as simulation:
        simulation.workload.is_submitting = False
        run_to_round(simulation, 7)
        simulation.workload.is_submitting = True
        submit_backlog(simulation, simulation.hosts[9:], range(7))
        start_time = simulation.now
        view = run_to_round(simulation, 8)
        assert list_slow_hubs(timeline) == []
        assert simulation.now - start_time < 600
        assert {update.peer for update in view.updates} >= {host.name for host in simulation.hosts[:9]}


@pytest.mark.parametrize("seed", range(2))
def test_replacement_of_a_dead_hub_is_not_replaced_for_the_senders_uplinks(seed):
    config, timeline = create_mixed_config(10.0), io.StringIO()
    with scale_flow_control(config.byte_scale), Simulation(config, seed, timeline, True) as simulation:
        run_to_round(simulation, 1)
        simulation.run_for(120.0)
        find_host_with_role(simulation, "hub").kill()
        simulation.wait_for_round(2)
        assert list_slow_hubs(timeline) == []


@pytest.mark.parametrize("has_rates_in_roster", [True, False])
def test_hub_with_a_slow_downlink_is_replaced_before_the_close(has_rates_in_roster):
    config, timeline = create_mixed_config(100.0, has_rates_in_roster), io.StringIO()
    with scale_flow_control(config.byte_scale), Simulation(config, 0, timeline, True) as simulation:
        simulation.workload.fixed_training_times = dict.fromkeys(simulation.hosts, 10.0)
        run_to_round(simulation, 1)
        simulation.run_for(2.0)
        hub = find_host_with_role(simulation, "hub")
        downlink = simulation.network.site_ports[config.site_indexes[hub.id]].downlink
        downlink.set_rate(1.0)
        simulation.run_until(lambda: list_slow_hubs(timeline), 120, "a backup")
        downlink.set_rate(100.0)
        assert f"hub {hub.name} needs a backup, since it receives too slowly" in timeline.getvalue()
        assert len(run_to_round(simulation, 2).updates) == len(simulation.hosts)
        assert list_slow_hubs(timeline) == [hub.name]


def test_seed_that_had_three_hubs_with_slow_disks_has_no_violation():
    assert run_seed(25002804).violation is None
