"""Every peer of the history that a recovery abandons halts once it is connected to the recovered fleet."""

import pytest

from hubfleet.context import encode_proof
from hubfleet.ledger.change import sign_change
from hubfleet.ledger.fork import Branch
from hubfleet.ledger.roster import Timeline
from hubfleet.transport.admission import Denied
from simulator.keyring import sign_as_admin
from tests.simulation.test_membership import commit_change, run_fleet, run_rounds
from tests.simulation.test_recovery import open_simulation, recover_fleet, wait_for_rounds
from tests.simulation.test_recovery_survivors import restart_survivors


def wait_until_halted(simulation, hosts):
    simulation.run_until(
        lambda: all(host.peer.components.context.is_halted for host in hosts), 120, "the halt"
    )


@pytest.mark.parametrize("is_restarted", [False, True])
def test_lost_majority_halts_through_its_only_peer_that_reaches_a_member(is_restarted):
    with open_simulation(*[1] * 9) as simulation:
        survivors, (bridge, *others) = simulation.hosts[:3], simulation.hosts[3:]
        restart_survivors(simulation, survivors)
        draft = recover_fleet(simulation, survivors[0])
        simulation.partition(survivors, others)
        if is_restarted:
            bridge.start()
            wait_until_halted(simulation, [bridge])
            simulation.run_for(1.0)
            bridge.kill()

        for host in (*others, bridge):
            host.start()

        wait_until_halted(simulation, others)
        wait_for_rounds(simulation, survivors, draft.parent.round + 10)


@pytest.mark.parametrize("recovery_count", [1, 2])
def test_lost_peer_that_was_enrolled_while_the_survivors_were_off_halts(recovery_count):
    with run_fleet(*[1] * 8, spares=(0,), is_audited=False) as simulation:
        simulation.monitor.checkers.clear()
        survivors, (late,) = simulation.hosts[:3], simulation.operator.list_spares()
        for host in survivors:
            host.kill()
        commit_change(simulation, simulation.hosts[3], added_count=1)
        run_rounds(simulation, 1)
        # This callback assumes a single history of roster changes.
        simulation.start_callbacks.remove(simulation.operator._watch_roster)
        restart_survivors(simulation, survivors)
        draft = recover_fleet(simulation, survivors[0])
        if recovery_count == 2:
            wait_for_rounds(simulation, survivors, draft.parent.round + 3)
            survivors[2].wipe_disk()
            restart_survivors(simulation, survivors)
            recover_fleet(simulation, survivors[0])

        late.start()

        wait_until_halted(simulation, [late])


def test_peer_that_halted_without_the_proof_fetches_it_and_halts_the_others():
    """Store versions 1 to 3 have no halt_proof."""
    with open_simulation(*[1] * 9) as simulation:
        survivors, (bridge, *others) = simulation.hosts[:3], simulation.hosts[3:]
        restart_survivors(simulation, survivors)
        recover_fleet(simulation, survivors[0])
        simulation.partition(survivors, others)
        bridge.start()
        wait_until_halted(simulation, [bridge])
        bridge.peer.components.state.halt_proof = b""
        simulation.call_peer(bridge, lambda peer: peer.components.state.save())
        assert not bridge.peer.components.state.saved.halt_proof
        bridge.kill()
        bridge.start()
        simulation.run_for(30.0)

        for host in others:
            host.start()

        wait_until_halted(simulation, others)


def test_several_peers_that_halted_without_the_proof_halt_the_others():
    with open_simulation(3, 4, 3) as simulation:
        survivors, bridges, others = simulation.hosts[:3], simulation.hosts[3:7], simulation.hosts[7:]
        restart_survivors(simulation, survivors)
        recover_fleet(simulation, survivors[0])
        simulation.partition(survivors, others)
        for host in bridges:
            host.start()
            wait_until_halted(simulation, [host])
            host.peer.components.state.halt_proof = b""
            simulation.call_peer(host, lambda peer: peer.components.state.save())
            host.kill()
        for host in survivors:
            host.kill()
        for hosts, seconds in ((bridges, 6.0), (survivors, 45.0), (others, 1.0)):
            for host in hosts:
                host.start()
            simulation.run_for(seconds)

        simulation.run_until(lambda: others[0].peer.components.context.is_halted, 10, "the halt")


def stop_without_proof(simulation, host):
    """Leave the store of a halted host as store versions 1 to 3 have it."""
    host.peer.components.state.halt_proof = b""
    simulation.call_peer(host, lambda peer: peer.components.state.save())
    assert not host.peer.components.state.saved.halt_proof
    host.kill()


def test_proof_passes_between_halted_peers():
    with open_simulation(*[1] * 11) as simulation:
        survivors, (first, second, *others) = simulation.hosts[:3], simulation.hosts[3:]
        restart_survivors(simulation, survivors)
        recover_fleet(simulation, survivors[0])
        first.start()
        second.start()
        wait_until_halted(simulation, [first, second])
        stop_without_proof(simulation, second)
        simulation.partition(survivors, [second, *others])
        simulation.partition([first], others)
        second.start()
        simulation.run_for(30.0)

        for host in others:
            host.start()

        wait_until_halted(simulation, others)


@pytest.mark.parametrize(("is_id_reused", "has_proof"), [(False, False), (True, False), (True, True)])
def test_lost_majority_halts_through_a_peer_that_only_it_has_enrolled(is_id_reused, has_proof):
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
        simulation.start_callbacks.remove(simulation.operator._watch_roster)
        restart_survivors(simulation, survivors)
        draft = recover_fleet(simulation, survivors[0])
        wait_for_rounds(simulation, survivors, draft.parent.round + 2)
        if is_id_reused:
            ledger = survivors[0].ledger
            signed = sign_change(ledger.roster, ledger.round, sign_as_admin, members=(bridge.member,))
            assert simulation.call_peer(survivors[0], lambda peer: peer.changes.submit(signed, 60.0)).round
        simulation.partition(survivors, lost)
        bridge.start()
        wait_until_halted(simulation, [bridge])
        if not has_proof:
            stop_without_proof(simulation, bridge)
            bridge.start()
            simulation.run_for(30.0)
        simulation.partition(survivors, [bridge])

        for host in lost:
            host.start()

        wait_until_halted(simulation, lost)


def test_lost_peer_halts_although_the_recovery_enrols_an_equal_member():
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
            for callback in context.messenger.admission.denial_callbacks:
                callback(Denied("superseded", late.keyring.key_generation, encode_proof([recovery])))

        simulation.call_peer(late, deny_after_a_fork)

        assert context.is_halted
        assert late.get_status().fork is None
