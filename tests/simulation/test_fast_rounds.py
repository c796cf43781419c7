"""Catch-up while rounds are shorter than a download, or than the delay before it."""

import pytest

from hubfleet.ledger.roster import Settings
from simulator import FleetConfig, Simulation, Site, create_sites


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


@pytest.mark.parametrize(
    ("link_mbit", "model_kilobytes", "chunk_count"), [(0.128, 100, 1), (0.5, 1000, 4), (1.0, 1000, 4)]
)
def test_peer_keeps_up_although_each_chunk_takes_several_rounds(link_mbit, model_kilobytes, chunk_count):
    config = FleetConfig(
        (*create_sites(3, 3), Site(1, link_mbit, link_mbit)),
        Settings(round_period=1.0, collect_timeout=2.0),
        training_time=0.1,
        coordinates_per_peer=36 * model_kilobytes,
        chunk_count=chunk_count,
        has_rates_in_roster=False,
        irregular_update_probability=0.0,
    )
    with Simulation(config) as simulation:
        simulation.start_all()
        simulation.run_for(90)
        round_number = simulation.history.latest_round
        simulation.run_for(60)
        assert simulation.hosts[-1].get_status().round >= round_number
