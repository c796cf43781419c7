"""Faults between the start-up quorum read of a peer and the end of its download (promise P4)."""

from hubfleet.ledger.roster import Settings
from simulator import Simulation, Site
from simulator.large_fleet import scale_flow_control
from simulator.scenarios.table.common import create_config


def test_intact_peer_reports_its_own_round_after_a_cut_in_its_download():
    """The site's downlink carries one model in 40 s."""
    sites = Site(1, 100.0, 0.8), *[Site(2, 100.0, 100.0)] * 2
    config = create_config(sites, Settings(150.0, 30.0), chunk_count=16, scaled_model_bytes=4e6)
    with scale_flow_control(config.byte_scale), Simulation(config) as simulation:
        returning, *others = simulation.hosts
        simulation.start_all()
        simulation.wait_for_round(1, simulation.hosts)
        returning.kill()
        simulation.wait_for_round(2, others)
        returning.start()
        simulation.run_until(lambda: returning.get_status().is_voter, 20, "the quorum read")
        simulation.run_for(20)
        assert returning.get_status().state == "recovering"

        simulation.partition([returning], others)
        simulation.run_for(20)

        status = returning.get_status()
        assert (status.state, status.round) == ("isolated", 1)


def test_peer_catches_up_in_time_while_the_rest_of_its_site_is_paused():
    """The site's downlink carries one model in 40 s."""
    sites = Site(7, 100.0, 0.8), *[Site(4, 100.0, 100.0)] * 2
    config = create_config(sites, Settings(150.0, 30.0), chunk_count=16, scaled_model_bytes=4e6)
    with scale_flow_control(config.byte_scale), Simulation(config) as simulation:
        returning, *others = simulation.hosts
        simulation.start_all()
        simulation.wait_for_round(1, simulation.hosts)
        returning.kill()
        simulation.wait_for_round(2, others)
        for host in others[:6]:
            host.pause()

        returning.start()

        simulation.run_until(lambda: returning.get_status().is_voter, 60, "the quorum read")
        seconds = simulation.run_until(lambda: returning.get_status().round == 2, 60, "round 2")
        assert seconds < 48  # Real links need up to 12 s more, for packet headers and timeouts.
