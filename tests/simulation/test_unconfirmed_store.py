"""A peer does not deny a round before a quorum has confirmed its store."""

from operator import methodcaller

import pytest

from hubfleet.errors import NotFoundError, UnavailableError
from tests.simulation.test_membership import run_fleet, run_rounds


def test_wiped_peer_without_a_quorum_does_not_deny_a_committed_round():
    with run_fleet(2, 2, 1) as simulation:
        host = simulation.hosts[-1]
        cut_id = simulation.partition([host], simulation.list_other_hosts([host]))
        host.wipe_disk()
        host.start()
        simulation.run_for(30.0)
        with pytest.raises(UnavailableError, match="no quorum has confirmed"):
            simulation.call_peer(host, methodcaller("get_round", 1))

        simulation.heal_partition(cut_id)
        simulation.run_for(30.0)
        run_rounds(simulation, 2)
        assert simulation.call_peer(host, methodcaller("get_round", 1)).round == 1
        with pytest.raises(NotFoundError):
            simulation.call_peer(host, methodcaller("get_round", 10**6))
