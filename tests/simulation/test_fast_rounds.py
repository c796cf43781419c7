"""Catch-up while rounds are shorter than the delay before a catch-up download."""

import pytest

from hubfleet.ledger.roster import Settings
from simulator import FleetConfig, Simulation, create_sites


@pytest.mark.parametrize("seed", range(4))
def test_peer_alone_in_its_site_catches_up_between_fast_rounds(seed):
    config = FleetConfig(
        create_sites(*[1] * 7),
        Settings(round_period=0.5, collect_timeout=0.1),
        training_time=0.01,
        wan_latency=0.0001,
        irregular_update_probability=0.0,
    )
    with Simulation(config, seed) as simulation:
        simulation.start_all()
        simulation.wait_for_round(3, simulation.hosts)
        for host in simulation.hosts[:3]:
            host.kill()
            simulation.wait_for_round(simulation.history.latest_round + 4)
            round_number = simulation.history.latest_round
            host.start()
            simulation.run_until(
                lambda: (host.get_status().round or 0) >= round_number,  # noqa: B023
                5.0,
                f"the catch-up of {host}",
            )
        simulation.finish()
