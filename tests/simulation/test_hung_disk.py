"""A disk whose writes never return reports no error, while its peer still answers from memory."""

import pytest

from hubfleet.ledger.roster import Settings
from simulator import FleetConfig, Simulation, create_sites
from tests.simulation.test_data_path import create_config, list_site_tree, run_to_round

HUNG_LATENCY_SECONDS = 1e9


@pytest.mark.parametrize("role", ["coordinator", "hub"])
@pytest.mark.parametrize("seed", range(2))
def test_rounds_include_the_other_peers_while_the_disk_of_a_hub_hangs(seed, role):
    settings = Settings(round_period=0.0, collect_timeout=180.0)
    config = FleetConfig(
        create_sites(3, 2, 2, 2), settings=settings, training_time=30.0, irregular_update_probability=0.0
    )
    with Simulation(config, seed) as simulation:
        simulation.start_all()
        simulation.wait_for_round(2, simulation.hosts)
        simulation.run_for(3)  # The promises are durable, so the next write is that of a vector.
        (coordinator,) = simulation.find_hosts_with_role("coordinator")
        hubs = [host for host in simulation.find_hosts_with_role("hub") if host is not coordinator]
        hung = coordinator if role == "coordinator" else hubs[0]
        others = [host for host in simulation.hosts if host is not hung]

        hung.set_extra_disk_latency(HUNG_LATENCY_SECONDS)
        simulation.wait_for_round(4, others)
        simulation.run_until(lambda: 4 in simulation.history.views, 10, "the view of round 4")

        assert "has not finished" in hung.get_status().storage_error
        for round_number in (3, 4):
            included = {update.peer for update in simulation.history.views[round_number].updates}
            assert included >= {host.name for host in others}

        hung.set_extra_disk_latency(0.0)
        simulation.run_until(lambda: hung.get_status().storage_error is None, 10, "the end of the error")
        simulation.finish()


def test_update_leaves_its_second_holder_when_that_reports_a_hung_disk():
    config = create_config(create_sites(3, 3, 3))
    with Simulation(config) as simulation:
        run_to_round(simulation, 1)
        simulation.run_for(3)
        hubs = simulation.find_hosts_with_role("hub")
        trees = (list_site_tree(simulation, site, base_round=1) for site in simulation.roster.by_site)
        holder, *senders = next(tree for tree in trees if tree[0] not in hubs)
        holder.set_extra_disk_latency(HUNG_LATENCY_SECONDS)
        simulation.run_until(lambda: holder.get_status().storage_error, 120, "the storage error")
        assert simulation.history.latest_round == 1

        simulation.run_until(lambda: 2 in simulation.history.views, 5, "round 2")

        assert {update.peer for update in simulation.history.views[2].updates} >= {
            host.name for host in senders
        }
