"""The state of an update id whose base round has not committed."""

from operator import methodcaller

import pytest

from hubfleet.errors import NotFoundError
from tests.simulation.test_update_durability import find_update, run_fleet


def test_id_with_a_future_base_round_is_not_found_instead_of_lost():
    with run_fleet() as simulation:
        owner, asked_host = simulation.hosts[0], simulation.hosts[-1]
        update_id = find_update(simulation, owner)
        assert simulation.call_peer(asked_host, methodcaller("get_update", update_id)).state == "deferred"

        with pytest.raises(NotFoundError, match="base round 2"):
            simulation.call_peer(asked_host, methodcaller("get_update", update_id.replace("-1-", "-2-")))
