"""Uploads that start between the loss of a coordinator and its successor's plan have it as a replica."""

import pytest

from hubfleet.ledger.roster import Settings
from simulator import Simulation, create_sites
from tests.simulation.fleets import create_config, find_host_with_role


@pytest.mark.parametrize("seed", range(4))
def test_uploads_leave_the_lost_coordinator_although_no_link_rate_is_known(seed):
    settings = Settings(round_period=0.0, collect_timeout=500.0)
    with Simulation(create_config(create_sites(2, 2, 1), settings=settings), seed) as simulation:
        simulation.workload.fixed_training_times = dict.fromkeys(simulation.hosts, 10.0)
        simulation.start_all()
        simulation.run_for(9.0)

        find_host_with_role(simulation, "coordinator").lose_power()

        assert simulation.wait_for_round(1) < 5 * settings.failure_timeout
