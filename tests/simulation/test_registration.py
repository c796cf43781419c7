"""Rule S10: a store that is replaced or copied while it first registers must not let a vote be forgotten."""

import msgspec
import pytest

from hubfleet.consensus.registry import Registry
from hubfleet.consensus.state import STATE_PATH
from hubfleet.provisioning.recovery import RecoveryDraft
from hubfleet.storage.durable import encode_with_checksum
from simulator import Simulation
from tests.simulation.test_bootstrap import read_state, run_until_durable, start_hosts
from tests.simulation.test_membership import run_rounds
from tests.simulation.test_recovery import collect_status, freeze_survivors, install_draft, recover_fleet
from tests.simulation.test_scenarios import create_config, start_fleet


def test_store_that_was_set_aside_before_its_registration_is_fenced():
    with Simulation(create_config(2, 2, 1)) as simulation:
        *founders, late = simulation.hosts
        start_hosts(simulation, founders)
        simulation.bootstrap_fleet(founders[0])
        simulation.wait_for_round(1, founders)
        late.start()
        run_until_durable(simulation, lambda state: not state.is_unused, 5)
        late.kill()
        backup = late.create_backup(uses_hard_links=True)
        late.restore_unused_bundle()
        start_hosts(simulation, [late])
        assert late.get_status().is_voter

        late.restore_backup(backup, "move")
        late.start()

        simulation.run_until(lambda: "old copy" in (late.get_status().fence_reason or ""), 10, "the fence")
        simulation.finish()


@pytest.mark.parametrize("seed", range(4))
def test_destination_of_an_interrupted_move_is_fenced_after_its_source_has_voted(seed):
    """Both draw an incarnation from the same predecessor, and either may be the higher."""
    with Simulation(create_config(2, 2, 1), seed) as simulation:
        start_fleet(simulation)
        host = simulation.hosts[0]
        host.move_store()
        source = host.disk.files.copy_files()
        host.start()
        run_until_durable(simulation, lambda state: state.incarnation, 1)
        host.kill()
        destination = host.create_backup(uses_hard_links=True)
        host.restore_disk(source)
        start_hosts(simulation, [host])
        run_rounds(simulation, 3)
        assert host.get_status().is_voter

        assert_store_is_fenced_until_a_commit(simulation, host, destination)
        simulation.finish()


def test_store_that_a_destroyed_one_may_supersede_is_not_intact():
    """The first replacement's incarnation reaches one peer, which is off while the second one registers."""
    fence_count = 0
    for seed in range(6):
        with Simulation(create_config(2, 2, 1), seed) as simulation:
            start_fleet(simulation)
            host, witness = simulation.hosts[:2]
            host.wipe_disk()
            host.start()
            run_until_durable(simulation, lambda state: state.incarnation, 1)
            incarnation = read_state(host).incarnation
            host.wipe_disk()
            witness.kill()
            state = msgspec.structs.replace(
                read_state(witness), registry=Registry.from_incarnations({host.id: incarnation})
            )
            witness.disk.files.overwrite_file(STATE_PATH, encode_with_checksum(state))
            host.start()
            simulation.wait_for_round(simulation.history.latest_round + 4, [host])
            second_incarnation = read_state(host).incarnation
            is_lower = second_incarnation < incarnation
            assert host.is_intact != is_lower

            start_hosts(simulation, [witness])

            fence_count += is_lower
            assert (read_state(host).incarnation != second_incarnation) == is_lower
            simulation.finish()
    assert fence_count


def run_until_saved(simulation, host, predicate):
    """Stop in the millisecond in which predicate holds for the durable state of host."""
    deadline = simulation.now + 30
    while not ((state := read_state(host)) and predicate(state)):
        if simulation.now > deadline:
            raise TimeoutError(f"{host.name} has not saved the expected state")
        simulation.run_for(0.001)


@pytest.mark.parametrize("is_activation_saved", [False, True])
def test_store_that_was_swapped_twice_during_its_registration_does_not_vote(is_activation_saved):
    """Both stores have incarnation 0. With is_activation_saved, the second stops before it announces that."""
    with Simulation(create_config(2, 2, 1)) as simulation:
        *founders, late = simulation.hosts
        start_hosts(simulation, founders)
        simulation.bootstrap_fleet(founders[0])
        simulation.wait_for_round(1, founders)
        late.start()
        run_until_saved(simulation, late, lambda state: not state.is_unused)
        late.kill()
        first_store = late.create_backup(uses_hard_links=True)
        late.restore_unused_bundle()
        late.start()
        run_until_saved(
            simulation, late, lambda state: state.is_activated if is_activation_saved else not state.is_unused
        )
        late.kill()
        second_store = late.create_backup(uses_hard_links=True)
        late.restore_backup(first_store, "move")
        late.start()
        run_until_saved(simulation, late, lambda state: state.is_activated)
        simulation.run_until(lambda: read_state(late).acceptor.promised, 600, "a promise of the first store")

        late.restore_backup(second_store, "move")
        late.start()

        simulation.run_until(
            lambda: late.get_status().is_voter or late.get_status().fence_reason, 10, "the quorum read"
        )
        assert "old copy" in (late.get_status().fence_reason or "")


def assert_store_is_fenced_until_a_commit(simulation, host, backup):
    host.kill()
    latest_round = simulation.history.latest_round
    host.restore_backup(backup, "move")
    host.start()
    simulation.run_until(lambda: host.get_status().is_voter or host.get_status().fence_reason, 10, "the read")
    assert host.get_status().fence_reason
    simulation.run_until(lambda: host.get_status().is_voter, 120, "the end of the fence")
    assert host.ledger.round > latest_round


@pytest.mark.parametrize("has_incarnation", [False, True])
def test_copy_that_was_set_aside_between_a_recovery_and_its_registration_is_fenced(has_incarnation):
    """The recovery has ended its fence. Its replacement votes, but the latest record lists no promise of it."""
    with Simulation(create_config(2, 2, 1)) as simulation:
        start_fleet(simulation)
        host, *others = simulation.hosts
        simulation.monitor.checkers.clear()  # A recovery's round has no votes.
        for item in simulation.hosts:
            item.move_store()
        start_hosts(simulation, simulation.hosts)
        recover_fleet(simulation, others[0])
        run_until_saved(
            simulation, host, lambda state: not state.fence and bool(state.incarnation) == has_incarnation
        )
        host.kill()
        if has_incarnation:  # That of the replacement has the same number, and must not supersede it.
            state = msgspec.structs.replace(
                read_state(host), incarnation=read_state(host).incarnation | 2**32 - 1
            )
            host.disk.files.overwrite_file(STATE_PATH, encode_with_checksum(state))
        backup = host.create_backup(uses_hard_links=True)
        host.wipe_disk()
        start_hosts(simulation, [host])
        simulation.run_until(lambda: read_state(host).acceptor.promised, 120, "a promise of the replacement")
        host.kill()
        simulation.wait_for_round(others[0].ledger.round + 3, others)

        assert_store_is_fenced_until_a_commit(simulation, host, backup)


def recover_moved_fleet(simulation):
    """Return the original store of the first host, once the recovery has ended the fence of its copy."""
    start_fleet(simulation)
    simulation.monitor.checkers.clear()  # A recovery's round has no votes.
    host = simulation.hosts[0]
    host.lose_power()
    original = host.create_backup(uses_hard_links=True)
    for item in simulation.hosts:
        item.move_store()
    start_hosts(simulation, simulation.hosts)
    recover_fleet(simulation, simulation.hosts[1])
    run_until_saved(simulation, host, lambda state: not state.fence)
    assert read_state(host).incarnation is None
    return original


@pytest.mark.parametrize("seed", range(3))
def test_copy_that_a_recovery_has_unfenced_does_not_forget_a_promise_of_its_original(seed):
    """The original returns before the copy is registered, and the two are swapped again after its first promise."""
    with Simulation(create_config(2, 2, 1), seed) as simulation:
        original, host = recover_moved_fleet(simulation), simulation.hosts[0]
        host.kill()
        copy, recovery_round = host.create_backup(uses_hard_links=True), simulation.hosts[1].ledger.round
        host.restore_backup(original, "move")
        host.start()
        run_until_saved(
            simulation, host, lambda state: state.acceptor.promised and state.acceptor.round > recovery_round
        )

        assert_store_is_fenced_until_a_commit(simulation, host, copy)


@pytest.mark.parametrize("is_second_recovery", [False, True])
def test_recovery_that_does_not_list_a_frozen_copy_leaves_it_fenced(is_second_recovery):
    """The copy's answer to the freeze is lost, or it misses a second recovery. So its original is not fenced."""
    with Simulation(create_config(2, 2, 1)) as simulation:
        start_fleet(simulation)
        simulation.monitor.checkers.clear()
        *others, host = simulation.hosts
        via = others[0]
        host.lose_power()
        original = host.create_backup(uses_hard_links=True)
        for item in simulation.hosts:
            item.move_store()
        start_hosts(simulation, simulation.hosts)
        draft, order = freeze_survivors(simulation, via)
        host.lose_power()
        copy = host.create_backup(uses_hard_links=True)
        if is_second_recovery:
            install_draft(simulation, via, draft, order)
            simulation.run_for(10.0)
            for item in others:
                item.move_store()
            start_hosts(simulation, others)
            recovery_round = recover_fleet(simulation, via).parent.round + 1
        else:
            draft = RecoveryDraft(collect_status(simulation, via, order), [], draft.recovery_status)
            recovery_round = install_draft(simulation, via, draft, order)
        host.restore_backup(original, "move")
        host.start()
        run_until_saved(
            simulation, host, lambda state: state.acceptor.promised and state.acceptor.round > recovery_round
        )
        host.restore_backup(copy, "move")
        latest_round = via.ledger.round

        host.start()

        simulation.run_until(lambda: host.get_status().is_voter, 120, "the end of the fence")
        assert host.ledger.round > latest_round


def test_unregistered_copy_that_keeps_running_is_fenced_after_later_rounds():
    """A replacement may have voted while the copy was paused."""
    with Simulation(create_config(2, 2, 1)) as simulation:
        recover_moved_fleet(simulation)
        host, *others = simulation.hosts
        host.pause()
        simulation.wait_for_round(others[0].ledger.round + 3, others)

        host.resume()

        simulation.run_until(
            lambda: host.get_status().is_voter or host.get_status().fence_reason, 60, "the read"
        )
        assert host.get_status().fence_reason


def test_interrupted_move_is_fenced_although_its_incarnation_has_replaced_that_of_its_source():
    """The destination's incarnation is the higher, and has reached one peer, which is off while the source votes."""
    with Simulation(create_config(2, 2, 1)) as simulation:
        start_fleet(simulation)
        host, witness = simulation.hosts[:2]
        host.move_store()
        source = host.disk.files.copy_files()
        host.start()
        run_until_saved(simulation, host, lambda state: state.incarnation)
        host.kill()
        witness.kill()
        incarnation = read_state(host).incarnation | 2**32 - 1
        registry = read_state(witness).registry.merge(Registry.from_incarnations({host.id: incarnation}))
        for item, fields in ((host, {"incarnation": incarnation}), (witness, {"registry": registry})):
            state = msgspec.structs.replace(read_state(item), **fields)
            item.disk.files.overwrite_file(STATE_PATH, encode_with_checksum(state))
        destination = host.create_backup(uses_hard_links=True)
        host.restore_disk(source)
        start_hosts(simulation, [host])
        simulation.wait_for_round(simulation.history.latest_round + 3, [host])
        assert host.get_status().is_voter
        host.kill()
        start_hosts(simulation, [witness])

        assert_store_is_fenced_until_a_commit(simulation, host, destination)


def test_registry_keeps_no_claim_id_of_an_activated_store():
    with Simulation(create_config(2, 2, 1)) as simulation:
        start_fleet(simulation)

        assert [read_state(host).registry.claim_ids for host in simulation.hosts] == [{}] * 5
