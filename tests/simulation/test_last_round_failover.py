"""A new coordinator waits for an acknowledged update in its last round, although its site answers late."""

import pytest

from hubfleet.ledger.roster import Settings
from simulator import Simulation, Site
from tests.simulation.fleets import create_config, find_host_with_role, run_to_round


@pytest.mark.parametrize("is_majority_restarted", [False, True])
@pytest.mark.parametrize("seed", range(2))
def test_update_that_is_acknowledged_just_before_a_failover_is_included(is_majority_restarted, seed):
    config = create_config(
        (Site(2, 100.0, 100.0),) * 4, settings=Settings(round_period=0.0, max_staleness=0, hub_count=2)
    )
    with Simulation(config, seed) as simulation:
        workload = simulation.workload
        workload.fixed_training_times = dict.fromkeys(simulation.hosts, 1e9)
        run_to_round(simulation, 1)
        simulation.run_for(10.0)
        hub_sites = {config.site_indexes[host.id] for host in simulation.find_hosts_with_role("hub")}
        site_hosts = [host for host in simulation.hosts if config.site_indexes[host.id] not in hub_sites][:2]
        other_hosts = [host for host in simulation.hosts if host not in site_hosts]
        acknowledgements = simulation.monitor.exactly_once.acknowledgements
        for index, host in enumerate([*other_hosts, site_hosts[0]]):
            workload._start_submit(host, workload._choose_submission(host, 1))
            simulation.run_until(lambda index=index: len(acknowledgements) > index, 10, "the 202")

        cut_id = simulation.network.partition(
            [host.id for host in site_hosts], [host.id for host in other_hosts]
        )
        if is_majority_restarted:
            for host in other_hosts:
                host.kill()
            simulation.start_all()
        else:
            find_host_with_role(simulation, "coordinator").kill()
        simulation.run_for(60.0)
        simulation.network.heal(cut_id)

        assert {update.update_id for update in run_to_round(simulation, 2).updates} == set(acknowledgements)
