"""A peer that cannot know yet whether something exists waits or answers 503, and never 404."""

import pytest

from hubfleet.errors import NotFoundError, UnavailableError
from simulator import Simulation
from tests.simulation.test_scenarios import create_config, start_fleet


def test_restarted_peer_does_not_deny_the_round_that_it_reported():
    with Simulation(create_config(3, 2)) as simulation:
        start_fleet(simulation, 3)
        host = simulation.hosts[0]
        round_number = host.get_status().round
        host.kill()
        host.start()

        assert simulation.call_peer(host, lambda peer: peer.get_round(round_number)).round == round_number
        simulation.finish()


def test_isolated_peer_does_not_deny_the_update_of_a_member_that_it_may_have_missed():
    with Simulation(create_config(3, 2)) as simulation:
        start_fleet(simulation, 3)
        host, update_id = simulation.hosts[0], f"5-3-{'0' * 32}"
        with pytest.raises(NotFoundError):
            simulation.call_peer(host, lambda peer: peer.get_update(update_id))
        simulation.partition([host], simulation.hosts[1:])
        with pytest.raises(UnavailableError):
            simulation.call_peer(host, lambda peer: peer.get_update(update_id))
        simulation.run_until(lambda: host.get_status().state == "isolated", 60, "the isolation")

        with pytest.raises(UnavailableError):
            simulation.call_peer(host, lambda peer: peer.get_update(update_id))
        simulation.finish()
