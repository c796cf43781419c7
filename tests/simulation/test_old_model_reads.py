"""Clients that read old models share their site's link with its catch-up (promise P4)."""

import pytest

from hubfleet.api.routes.core import MAX_CONCURRENT_FETCHES
from hubfleet.ledger.roster import Settings
from simulator import Simulation, Site
from simulator.large_fleet import scale_flow_control
from simulator.scenarios.table.common import create_config


@pytest.mark.parametrize("seed", range(2))
def test_reads_of_old_models_leave_a_slow_site_time_to_catch_up(seed):
    """The site's downlink carries one model in 36 s."""
    sites = Site(2, 100.0, 0.9), *[Site(1, 100.0, 100.0)] * 6
    config = create_config(sites, Settings(60.0, 10.0), chunk_count=16, scaled_model_bytes=4e6)
    with scale_flow_control(config.byte_scale), Simulation(config, seed) as simulation:
        site, read_rounds = simulation.hosts[:2], []
        simulation.start_all()
        simulation.wait_for_round(5, simulation.hosts)

        async def repeat_reads(peer, round_number):
            while True:
                await peer.get_model(round_number)
                read_rounds.append(round_number)

        async def start_readers(peer):
            round_number = next(number for number in range(1, 4) if not peer.has_model(number))
            for _ in range(MAX_CONCURRENT_FETCHES):
                peer.components.context.tasks.spawn(repeat_reads(peer, round_number))

        for host in site:
            simulation.call_peer(host, start_readers)
        simulation.wait_for_round(6)

        simulation.run_until(lambda: all(host.get_status().round >= 6 for host in site), 60, "round 6")
        simulation.run_until(lambda: len(read_rounds) >= len(site) * MAX_CONCURRENT_FETCHES, 600, "the reads")
