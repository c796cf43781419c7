"""A fleet of 7 to 10 has no symbols, so a removal leaves each round on more peers than a minority (promise P2)."""

import pytest

from tests.simulation.test_membership import PERIODIC, commit_change, run_fleet, run_rounds


@pytest.mark.parametrize(("peer_count", "removed_count"), [(10, 1), (10, 2), (9, 2)])
def test_no_minority_has_every_copy_when_a_removal_commits(peer_count, removed_count):
    with run_fleet(*[1] * peer_count, settings=PERIODIC) as simulation:
        run_rounds(simulation, 20)
        leaving, rounds = simulation.list_round_replicas(1)[:removed_count], range(1, 18)

        commit_change(simulation, simulation.list_other_hosts(leaving)[0], removed=leaving)

        minority_size = len(simulation.hosts) - simulation.quorum_size
        assert min(len(simulation.list_round_replicas(number)) for number in rounds) > minority_size
