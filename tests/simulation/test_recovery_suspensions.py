"""Every peer of the history that a recovery abandons is suspended once it is connected to the recovered fleet."""

from unittest import mock

import msgspec
import pytest

from hubfleet.consensus.state import STATE_PATH, Fence
from hubfleet.ledger.change import sign_change
from hubfleet.ledger.fork import Branch
from hubfleet.ledger.roster import Timeline
from hubfleet.storage.durable import encode_with_checksum
from hubfleet.transport.admission import EpochNotice
from simulator.keyring import sign_as_admin
from tests.simulation.test_bootstrap import read_state
from tests.simulation.test_membership import commit_change, run_fleet, run_rounds
from tests.simulation.test_recovery import (
    freeze_survivors,
    install_draft,
    is_suspended,
    open_simulation,
    recover_fleet,
    verify_history,
    wait_for_rounds,
    wait_until_suspended,
)
from tests.simulation.test_recovery_survivors import restart_survivors


@pytest.mark.parametrize("is_restarted", [False, True])
def test_lost_majority_is_suspended_through_its_only_peer_that_reaches_a_member(is_restarted):
    with open_simulation(*[1] * 9) as simulation:
        survivors, (bridge, *others) = simulation.hosts[:3], simulation.hosts[3:]
        restart_survivors(simulation, survivors)
        draft = recover_fleet(simulation, survivors[0])
        simulation.partition(survivors, others)
        if is_restarted:
            bridge.start()
            wait_until_suspended(simulation, [bridge])
            simulation.run_for(1.0)
            bridge.kill()

        for host in (*others, bridge):
            host.start()

        wait_until_suspended(simulation, others)
        wait_for_rounds(simulation, survivors, draft.parent.round + 10)


@pytest.mark.parametrize("recovery_count", [1, 2])
def test_lost_peer_that_was_enrolled_while_the_survivors_were_off_is_suspended(recovery_count):
    with run_fleet(*[1] * 8, spares=(0,), is_audited=False) as simulation:
        simulation.monitor.checkers.clear()
        survivors, (late,) = simulation.hosts[:3], simulation.operator.list_spares()
        for host in survivors:
            host.kill()
        commit_change(simulation, simulation.hosts[3], added_count=1)
        run_rounds(simulation, 1)
        # This callback assumes a single history of roster changes.
        simulation.start_callbacks.remove(simulation.operator.watch_roster)
        restart_survivors(simulation, survivors)
        draft = recover_fleet(simulation, survivors[0])
        if recovery_count == 2:
            wait_for_rounds(simulation, survivors, draft.parent.round + 3)
            survivors[2].wipe_disk()
            restart_survivors(simulation, survivors)
            recover_fleet(simulation, survivors[0])

        late.start()

        wait_until_suspended(simulation, [late])
        assert "`hubfleet members add`" in late.get_status().suspension_reason


def stop_as_halted(simulation, host, has_proof):
    """Leave the store of a suspended host as a halted one of store version 4. Versions 1 to 3 had no proof."""
    simulation.call_peer(host, lambda peer: peer.components.state.save())
    proof = msgspec.msgpack.encode([host.peer.components.context.installed_recovery]) if has_proof else b""
    write_legacy_state(host, fence=Fence("halted"), awaited_lineage_id=b"none", halt_proof=proof)


def write_legacy_state(host, **legacy_fields):
    host.kill()
    fields = msgspec.msgpack.decode(msgspec.msgpack.encode(read_state(host)))
    del fields["installed_recovery"], fields["frozen_epoch"]
    host.disk.files.overwrite_file(STATE_PATH, encode_with_checksum(fields | legacy_fields))


@pytest.mark.parametrize("has_proof", [False, True])
def test_halted_store_of_an_earlier_release_is_suspended_and_suspends_the_others(has_proof):
    with open_simulation(*[1] * 9) as simulation:
        survivors, (bridge, *others) = simulation.hosts[:3], simulation.hosts[3:]
        restart_survivors(simulation, survivors)
        recover_fleet(simulation, survivors[0])
        simulation.partition(survivors, others)
        bridge.start()
        wait_until_suspended(simulation, [bridge])
        stop_as_halted(simulation, bridge, has_proof)
        cut_id = simulation.partition(survivors, [bridge])
        bridge.start()
        simulation.run_for(30.0)
        assert is_suspended(bridge)
        if not has_proof:
            simulation.heal_partition(cut_id)
            simulation.run_for(30.0)

        for host in others:
            host.start()

        wait_until_suspended(simulation, others)


@pytest.mark.parametrize("is_installed", [False, True])
def test_frozen_stores_of_an_earlier_release_finish_or_repeat_their_recovery(is_installed):
    with open_simulation(*[1] * 7) as simulation:
        survivors = simulation.hosts[:3]
        restart_survivors(simulation, survivors)
        draft, order = freeze_survivors(simulation, survivors[0])
        source = simulation.hosts[draft.recovery_status.plan.source]
        frozen = [host for host in survivors if not (is_installed and host is source)]
        fence = Fence("frozen by `hubfleet recover`; if this lasts, run the command again")
        for host in frozen:
            write_legacy_state(host, fence=fence, awaited_lineage_id=order.epoch.timeline_id)
        if is_installed:
            install_draft(simulation, source, draft, order)
        for host in frozen:
            host.start()

        if not is_installed:
            simulation.run_for(30.0)
            assert all(map(is_suspended, frozen))
            draft = recover_fleet(simulation, survivors[0])

        verify_history(simulation, survivors, draft)


def test_several_peers_that_an_earlier_release_halted_without_the_proof_suspend_the_others():
    with open_simulation(3, 4, 3) as simulation:
        survivors, bridges, others = simulation.hosts[:3], simulation.hosts[3:7], simulation.hosts[7:]
        restart_survivors(simulation, survivors)
        recover_fleet(simulation, survivors[0])
        simulation.partition(survivors, others)
        for host in bridges:
            host.start()
            wait_until_suspended(simulation, [host])
            stop_as_halted(simulation, host, has_proof=False)
        for host in survivors:
            host.kill()
        for hosts, seconds in ((bridges, 6.0), (survivors, 45.0), (others, 1.0)):
            for host in hosts:
                host.start()
            simulation.run_for(seconds)

        wait_until_suspended(simulation, others[:1], 10)


def test_recovery_passes_between_suspended_peers():
    with open_simulation(*[1] * 11) as simulation:
        survivors, (first, second, *others) = simulation.hosts[:3], simulation.hosts[3:]
        restart_survivors(simulation, survivors)
        recover_fleet(simulation, survivors[0])
        first.start()
        second.start()
        wait_until_suspended(simulation, [first, second])
        stop_as_halted(simulation, second, has_proof=False)
        simulation.partition(survivors, [second, *others])
        simulation.partition([first], others)
        second.start()
        simulation.run_for(30.0)

        for host in others:
            host.start()

        wait_until_suspended(simulation, others)


@pytest.mark.parametrize(("is_id_reused", "has_proof"), [(False, False), (True, False), (True, True)])
def test_lost_majority_is_suspended_through_a_peer_that_only_it_has_enrolled(is_id_reused, has_proof):
    """With is_id_reused, the survivors accept the certificate of bridge, and so send it no denial."""
    with run_fleet(*[1] * 8, spares=(0,), is_audited=False) as simulation:
        simulation.monitor.checkers.clear()
        survivors, lost = simulation.hosts[:3], simulation.hosts[3:]
        (bridge,) = simulation.operator.list_spares()
        for host in survivors:
            host.kill()
        run_rounds(simulation, 3)
        commit_change(simulation, lost[0], added_count=1)
        run_rounds(simulation, 1)
        simulation.start_callbacks.remove(simulation.operator.watch_roster)
        restart_survivors(simulation, survivors)
        draft = recover_fleet(simulation, survivors[0])
        wait_for_rounds(simulation, survivors, draft.parent.round + 2)
        if is_id_reused:
            ledger = survivors[0].ledger
            signed = sign_change(ledger.roster, ledger.round, sign_as_admin, members=(bridge.member,))
            assert simulation.call_peer(survivors[0], lambda peer: peer.changes.submit(signed, 60.0)).round
        simulation.partition(survivors, lost)
        bridge.start()
        wait_until_suspended(simulation, [bridge])
        if not has_proof:
            stop_as_halted(simulation, bridge, has_proof=False)
            bridge.start()
            simulation.run_for(30.0)
        simulation.partition(survivors, [bridge])

        for host in lost:
            host.start()

        wait_until_suspended(simulation, lost)


def test_lost_peer_is_suspended_although_the_recovery_enrols_an_equal_member():
    with run_fleet(*[1] * 8, spares=(0,), is_audited=False) as simulation:
        simulation.monitor.checkers.clear()
        (late,), parent = simulation.operator.list_spares(), simulation.hosts[0].ledger
        commit_change(simulation, simulation.hosts[3], added_count=1)
        run_rounds(simulation, 1)
        recovery = sign_change(
            parent.roster,
            parent.round,
            sign_as_admin,
            members=(late.ledger.roster.by_id[late.id],),
            removed=(3, 4, 5, 6, 7),
            key_generations={late.id: late.keyring.key_generation + 1},
            timeline=Timeline(bytes(range(16)), parent.round + 1),
        )
        context = late.peer.components.context

        async def deny_after_a_fork(peer):
            context.branches = tuple(Branch(1, 1, bytes([index]) * 32, b"") for index in range(2))
            assert peer.get_status().fork
            notice = EpochNotice(recovery.decode().epoch, msgspec.msgpack.encode(recovery))
            context.messenger.admission.on_epoch_notice(mock.Mock(peer_id=0), notice)

        simulation.call_peer(late, deny_after_a_fork)

        assert is_suspended(late)
        assert late.get_status().fork is None
