"""Rule S7: a store that goes back in time without a mark on its own files."""

import pytest

from simulator import Simulation
from tests.simulation.test_forks import (
    assert_sides,
    create_fork,
    list_hashes,
    open_simulation,
    run_rounds,
    start_hosts,
    stop_hosts,
    take_snapshot,
    wait_until_reported,
)
from tests.simulation.test_scenarios import create_config, start_fleet


@pytest.mark.parametrize("seed", range(3))
def test_rolled_back_peer_is_fenced_by_a_record_of_its_later_promise(seed):
    """The rolled-back peer and the two that missed its last votes are a quorum, and the other two are off."""
    with open_simulation(2, 2, 1, seed=seed) as simulation:
        hosts = simulation.hosts
        witnesses, restored, lagging = hosts[:2], hosts[2], hosts[3:]
        restore_snapshot = take_snapshot(restored)
        run_rounds(simulation, hosts, 2)
        stop_hosts(lagging)
        run_rounds(simulation, [*witnesses, restored], 3)
        stop_hosts(hosts)
        restore_snapshot()

        start_hosts([restored, *lagging])
        simulation.run_for(60.0)

        status = restored.get_status()
        assert (status.is_voter, status.round) == (False, None)
        assert "lacks this peer's promise" in status.fence_reason
        start_hosts(witnesses)
        simulation.run_until(lambda: restored.get_status().is_voter, 120, "the end of the fence")
        run_rounds(simulation, hosts, 2)
        assert not any(host.get_status().fork for host in hosts)


def test_fork_by_a_rollback_that_no_reachable_peer_has_witnessed_is_reported_at_the_first_contact():
    with open_simulation(2, 1, 2) as simulation:
        minority, majority = create_fork(simulation, (1, 1))
        expected_hashes = list_hashes(minority[0])
        assert majority[0].ledger.is_conflicting(minority[0].ledger.round, minority[0].ledger.record.hash)

        start_hosts(minority)

        wait_until_reported(simulation, simulation.hosts)
        assert_sides(minority, majority)
        assert list_hashes(minority[0])[: len(expected_hashes)] == expected_hashes


@pytest.mark.parametrize("seed", range(3))
def test_hard_link_backup_from_before_a_reported_round_is_fenced(seed):
    """The ledger of the round is saved before the backup, and its model is stored after it."""
    with Simulation(create_config(2, 2, 1), seed) as simulation:
        start_fleet(simulation)
        host, *others = simulation.hosts
        simulation.partition([host], others)
        latest_round = host.ledger.round + 3
        simulation.wait_for_round(latest_round, others)
        simulation.heal_all()
        while host.get_status().round < latest_round:
            if host.peer.components.disseminator.held_round < latest_round:
                backup = host.create_backup(uses_hard_links=True)
            simulation.run_for(0.0005)

        host.restore_backup(backup, "move")
        host.start()

        simulation.run_until(lambda: host.get_status().fence_reason, 10, "the fence")
