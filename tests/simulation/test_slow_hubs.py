"""A live hub is replaced only on evidence that another would be faster."""

import io
import re

import pytest

from hubfleet.aggregation.manifest import MAX_BLOCK_BYTES
from hubfleet.ledger.roster import Settings
from simulator import Simulation, Site
from simulator.large_fleet import scale_flow_control
from simulator.runner import run_seed
from tests.simulation.fleets import create_config, find_host_with_role, run_to_round, wait_for_updates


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


@pytest.mark.parametrize("uplink_mbit", [0.28, 0.2])
def test_slow_uplink_of_a_hub_neither_expires_its_update_nor_misses_the_commit_interval(uplink_mbit):
    """One upload takes at least 457 s, so the site has no time to export a shard as well."""
    config = create_config(
        (Site(2, 10.0, 10.0),) * 3,
        settings=Settings(round_period=10.0, collect_timeout=15.0, max_staleness=0, hub_count=2),
        training_time=3.0,
        coordinates_per_peer=4096,
        chunk_count=64,
        scaled_model_bytes=16e6,
    )
    timeline = io.StringIO()
    with scale_flow_control(config.byte_scale), Simulation(config, 0, timeline, True) as simulation:
        run_to_round(simulation, 1)
        hub = find_host_with_role(simulation, "hub")
        simulation.network.site_ports[config.site_indexes[hub.id]].uplink.set_rate(uplink_mbit)

        wait_for_updates(simulation, 1, 1200)

        assert simulation.monitor.progress.longest_gap < 600


def test_slow_uplink_of_a_hub_delivers_its_update_with_the_real_block_size(monkeypatch):
    monkeypatch.setattr("simulator.large_fleet.BLOCK_BYTES", MAX_BLOCK_BYTES)
    test_slow_uplink_of_a_hub_neither_expires_its_update_nor_misses_the_commit_interval(0.28)


@pytest.mark.parametrize(("site_sizes", "model_bytes"), [((3, 3, 3, 2), 1.2e6), ((3, 3, 1), 2.4e6)])
@pytest.mark.parametrize("seed", range(2))
def test_site_whose_link_slows_down_under_a_hub_is_not_elected_again(site_sizes, model_bytes, seed):
    """Its transfers go to one remote site, and end before the progress rule applies."""
    config = create_config(
        tuple(Site(size, 1000.0, 1000.0) for size in site_sizes),
        settings=Settings(round_period=1.0, collect_timeout=2.0),
        training_time=0.5,
        chunk_count=16,
        coordinates_per_peer=int(model_bytes / 4 / sum(site_sizes)),
        has_rates_in_roster=False,
    )
    with Simulation(config, seed) as simulation:
        slow_hosts, ports = (
            simulation.hosts[-site_sizes[-1] :],
            simulation.network.site_ports[len(site_sizes) - 1],
        )
        run_to_round(simulation, 1)
        simulation.run_until(
            lambda: any(host in slow_hosts for host in simulation.find_hosts_with_role("hub")), 120, "a hub"
        )
        ports.uplink.set_rate(1.0)
        ports.downlink.set_rate(1.0)
        simulation.run_for(45.0)
        first_round = max(simulation.history.views) + 2
        simulation.run_for(60.0)
        views = [view for number, view in simulation.history.views.items() if number >= first_round]
        assert len(views) >= 3
        assert {hub for view in views for hub in view.hubs} & {host.name for host in slow_hosts} == set()


def test_seed_that_had_three_hubs_with_slow_disks_has_no_violation():
    assert run_seed(25002804).violation is None
