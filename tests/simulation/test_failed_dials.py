"""A peer that cannot dial, as while its name server is down, is still dialled by others (promise P4)."""

import itertools

import pytest

from hubfleet.ledger.roster import Settings
from hubfleet.overlay.links import REDRAW_HEARTBEATS
from simulator import FleetConfig, Simulation, create_sites
from tests.simulation.test_membership import commit_change

SETTINGS = Settings(round_period=300.0, collect_timeout=15.0)


@pytest.mark.parametrize("seed", range(3))
def test_site_that_cannot_dial_out_catches_up_over_its_inbound_links(seed):
    with Simulation(FleetConfig(create_sites(4, 4, 4, 4), SETTINGS), seed) as simulation:
        others, site = simulation.hosts[:12], simulation.hosts[12:]
        simulation.start_all()
        simulation.wait_for_round(1, simulation.hosts)
        for host in site:
            host.kill()
        simulation.run_for(10.0)
        round_number = commit_change(simulation, others[0], settings=Settings(300.0, 20.0))
        simulation.network.dropped_dials.update(
            (source.id, target.id) for source, target in itertools.product(site, others)
        )
        simulation.run_for(35.0)

        for host in site:
            host.start()

        simulation.run_until(
            lambda: all(host.get_status().round == round_number for host in site), 60, "the catch-up"
        )


def test_peer_that_is_no_gateway_and_cannot_dial_is_found_without_a_roster_change():
    with Simulation(FleetConfig(create_sites(8, 8), Settings(20.0, 15.0))) as simulation:
        *others, absent = simulation.hosts
        simulation.start_all()
        simulation.wait_for_round(1, simulation.hosts)
        absent.kill()
        simulation.network.dropped_dials.update((absent.id, host.id) for host in others)
        simulation.wait_for_round(4, others)

        absent.start()

        simulation.run_until(lambda: (absent.get_status().round or 0) >= 4, 40, "the catch-up")


@pytest.mark.parametrize(("is_in_liveness_check", "seed"), [(False, 0), *((True, seed) for seed in range(6))])
def test_site_whose_peers_cannot_dial_each_other_catches_up(is_in_liveness_check, seed):
    with Simulation(FleetConfig(create_sites(12, 12, 12), SETTINGS), seed) as simulation:
        others, site = simulation.hosts[:24], simulation.hosts[24:]
        simulation.start_all()
        simulation.wait_for_round(1, simulation.hosts)
        while is_in_liveness_check and simulation.history.latest_round < 2:
            simulation.run_for(0.01)
        for host in site:
            host.kill()
        simulation.wait_for_round(2, others)
        simulation.network.dropped_dials.update(
            (source.id, target.id) for source, target in itertools.product(site, simulation.hosts)
        )
        simulation.run_for(35.0)

        for host in site:
            host.start()

        simulation.run_until(lambda: all(host.get_status().round == 2 for host in site), 60, "the catch-up")


def test_peers_that_cannot_dial_keep_their_last_link_when_its_dialler_retires_it():
    with Simulation(FleetConfig(create_sites(6, 6, 6), Settings(30.0, 15.0))) as simulation:
        others, site = simulation.hosts[:12], simulation.hosts[12:]
        simulation.start_all()
        simulation.wait_for_round(1, simulation.hosts)
        for host in site:
            host.kill()
        simulation.wait_for_round(3, others)
        simulation.network.dropped_dials.update(
            (source.id, target.id) for source, target in itertools.product(site, simulation.hosts)
        )
        for host in site:
            host.start()
        simulation.run_for(60.0)

        for _ in range(4 * REDRAW_HEARTBEATS):
            simulation.run_for(simulation.settings.heartbeat_interval)
            assert all(host.peer.components.links.channels for host in site)
        assert all(host.get_status().state == "active" for host in site)
