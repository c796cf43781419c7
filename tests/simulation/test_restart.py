"""What a peer answers before it knows the latest round: never an error that a client takes as final."""

import pytest

from hubfleet.errors import InvalidUpdateError, UnavailableError
from simulator import Simulation
from tests.simulation.test_scenarios import create_config, start_fleet


@pytest.mark.parametrize(
    ("send_request", "expected"),
    [
        (lambda peer: peer.get_round(3), lambda view: view.round == 3),
        (lambda peer: peer.get_model(3), len),
        (lambda peer: peer.submit_skip(3), lambda result: result is None),
    ],
    ids=["round", "model", "skip"],
)
def test_request_waits_for_the_store_to_open(send_request, expected):
    with Simulation(create_config(2, 2, 1)) as simulation:
        start_fleet(simulation, 4)
        host = simulation.hosts[0]
        host.kill()
        host.start()

        assert expected(simulation.call_peer(host, send_request))


def test_skip_of_an_unknown_round_is_refused_for_good_only_with_a_quorum():
    with Simulation(create_config(2, 2, 1)) as simulation:
        start_fleet(simulation, 2)
        host = simulation.hosts[0]
        with pytest.raises(InvalidUpdateError, match="in the future"):
            simulation.call_peer(host, lambda peer: peer.submit_skip(100))

        for other in simulation.list_other_hosts([host]):
            other.kill()
        simulation.run_until(lambda: host.get_status().state == "isolated", 60, "the isolation")

        with pytest.raises(UnavailableError, match="hears no quorum"):
            simulation.call_peer(host, lambda peer: peer.submit_skip(100))
