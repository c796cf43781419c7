"""The freeze order of an interrupted `hubfleet recover` does not outlast the repeated command."""

import pytest

from hubfleet.errors import ConflictError
from hubfleet.provisioning.recovery import RecoveryDraft
from hubfleet.recovery.status import install_recovery
from simulator.keyring import sign_as_admin
from simulator.recovery import create_freeze_order
from tests.simulation.test_forks import (
    assert_one_history,
    create_fork,
    list_hashes,
    open_simulation,
    recover_fleet,
    run_rounds,
    start_hosts,
    stop_hosts,
    wait_until_reported,
)
from tests.simulation.test_recovery import collect_status, freeze_survivors


def create_order(simulation, via):
    return create_freeze_order(simulation, RecoveryDraft(collect_status(simulation, via), []))


def install_draft(simulation, via, draft, order):
    installation = draft.create_installation(order, sign_as_admin, {})
    simulation.call_peer(via, lambda peer: install_recovery(peer.components, installation))


def lose_majority(simulation):
    survivor_count = simulation.quorum_size - 1
    run_rounds(simulation, simulation.hosts, 2)
    stop_hosts(simulation.hosts[survivor_count:])
    simulation.run_for(30.0)
    return simulation.hosts[:survivor_count]


def test_late_order_does_not_replace_the_freeze_of_the_repeated_command():
    with open_simulation(*[1] * 7) as simulation:
        via, *_ = survivors = lose_majority(simulation)
        late_order = create_order(simulation, via)
        draft, order = freeze_survivors(simulation, via)

        collect_status(simulation, via, late_order)

        install_draft(simulation, via, draft, order)
        run_rounds(simulation, survivors, 3)


def test_later_command_wins_whichever_order_arrives_first():
    with open_simulation(*[1] * 7) as simulation:
        via, *_ = survivors = lose_majority(simulation)
        earlier_order, order = create_order(simulation, via), create_order(simulation, via)
        earlier_draft = RecoveryDraft(collect_status(simulation, via, earlier_order), [])
        draft = RecoveryDraft(collect_status(simulation, via, order), [])

        with pytest.raises(ConflictError, match="not frozen for this recovery"):
            install_draft(simulation, via, earlier_draft, earlier_order)

        install_draft(simulation, via, draft, order)
        run_rounds(simulation, survivors, 3)


def test_command_can_be_repeated_after_a_later_one_has_preceded_its_freeze():
    with open_simulation(*[1] * 7) as simulation:
        via, *_ = survivors = lose_majority(simulation)
        order, later_order = create_order(simulation, via), create_order(simulation, via)
        collect_status(simulation, via, later_order)
        draft = RecoveryDraft(collect_status(simulation, via, order), [])
        with pytest.raises(ConflictError, match="another run"):
            install_draft(simulation, via, draft, order)

        recover_fleet(simulation, via)

        run_rounds(simulation, survivors, 3)


def test_late_order_for_the_longer_branch_does_not_freeze_the_recovered_fleet():
    with open_simulation(2, 1, 2) as simulation:
        minority, majority = create_fork(simulation, (0, 12))
        start_hosts(minority)
        wait_until_reported(simulation, simulation.hosts)
        late_order, expected_hashes = create_order(simulation, majority[0]), list_hashes(minority[0])
        recover_fleet(simulation, minority[0])
        assert_one_history(simulation, simulation.hosts, expected_hashes)
        assert minority[0].ledger.round < late_order.last_round

        assert collect_status(simulation, majority[0], late_order).plan.suspended == ()


@pytest.mark.parametrize("absent_index", [0, 4], ids=["abandoned branch", "continuing branch"])
def test_frozen_member_that_misses_the_repeated_command_rejoins(absent_index):
    with open_simulation(2, 1, 2) as simulation:
        minority, (via, *_) = create_fork(simulation, (1, 2))
        start_hosts(minority)
        wait_until_reported(simulation, simulation.hosts)
        freeze_survivors(simulation, via)
        absent, expected_hashes = simulation.hosts[absent_index], list_hashes(via)
        absent.lose_power()
        recover_fleet(simulation, via)
        simulation.run_for(60.0)

        absent.start()

        assert_one_history(simulation, simulation.hosts, expected_hashes)


def test_frozen_survivor_does_not_adopt_the_recovery_of_an_earlier_command():
    """The first command took effect on one peer, which returns between the second one's freeze and installation."""
    with open_simulation(*[1] * 9) as simulation:
        survivors = lose_majority(simulation)
        draft, order = freeze_survivors(simulation, survivors[0])
        source = survivors.pop(draft.recovery_status.plan.source)
        cut_id = simulation.partition([source], survivors)
        install_draft(simulation, source, draft, order)
        simulation.run_for(30.0)
        freeze_survivors(simulation, survivors[0])

        simulation.heal_partition(cut_id)
        simulation.run_for(60.0)

        assert source.ledger.timeline_id == order.epoch.timeline_id
        assert not any(host.ledger.timeline_id for host in survivors)
