"""Every peer of the history that a recovery abandons halts once it is connected to the recovered fleet."""

import pytest

from simulator import Violation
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


@pytest.mark.xfail(
    reason="halted peers occupy each other's only channel to an unknown peer", raises=Violation
)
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
