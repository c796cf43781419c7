"""A bit flips in the cached parent of a peer whose result the quorum needs."""

import io

import numpy as np
import pytest

from hubfleet.ledger.roster import Precision, Settings
from simulator import Simulation, create_sites
from tests.simulation.fleets import create_config, find_host_with_role, run_to_round
from tests.simulation.test_faulty_machines import list_accused


def flip_cached_bit(simulation, host, round_number):
    host.has_had_hardware_fault = True
    cached_model = simulation.call_peer(host, lambda peer: peer.get_model(round_number)).obj
    np.frombuffer(cached_model, np.uint8)[-1] ^= 0x20


def create_simulation(peer_count, precision, timeline):
    settings = Settings(round_period=15.0, precision=precision)
    config = create_config(create_sites(peer_count), settings=settings, training_time=1.0)
    return Simulation(config, 1, timeline, True)


@pytest.mark.parametrize("precision", list(Precision))
def test_changed_parent_delays_no_round_of_a_bare_quorum(precision):
    timeline = io.StringIO()
    with create_simulation(3, precision, timeline) as simulation:
        run_to_round(simulation, 2)
        start_time, host = simulation.now, simulation.hosts[1]
        simulation.run_for(4.0)
        flip_cached_bit(simulation, host, 2)

        run_to_round(simulation, 3)

        assert simulation.now - start_time < 20
        simulation.finish()
    assert list_accused(timeline) == [host.name]


def test_peer_with_a_changed_parent_is_named_if_the_spare_peer_fails_in_the_same_round():
    timeline = io.StringIO()
    with create_simulation(4, Precision.EXACT, timeline) as simulation:
        run_to_round(simulation, 2)
        simulation.run_for(4.0)
        coordinator = find_host_with_role(simulation, "coordinator")
        host, spare_host, _ = (item for item in simulation.hosts if item is not coordinator)
        flip_cached_bit(simulation, host, 2)
        spare_host.kill()

        simulation.wait_for_round(3, simulation.list_other_hosts([spare_host]))

        assert list_accused(timeline) == [host.name]
        spare_host.start()
        simulation.finish()
