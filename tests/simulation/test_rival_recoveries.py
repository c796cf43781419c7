"""Of two recoveries that do not know of each other, the later command counts, whatever their round numbers."""

import pytest

from hubfleet.context import encode_proof
from hubfleet.ledger.change import CommittedChange, apply_changes, sign_change
from hubfleet.ledger.roster import Timeline
from simulator.keyring import sign_as_admin
from tests.simulation.test_membership import commit_change, run_fleet, run_rounds
from tests.simulation.test_recovery import open_simulation, recover_fleet, wait_for_rounds
from tests.simulation.test_recovery_halts import wait_until_halted
from tests.simulation.test_recovery_survivors import commit_without, restart_survivors


def allow_several_histories(simulation):
    """This callback assumes a single history of roster changes."""
    simulation.start_callbacks.remove(simulation.operator._watch_roster)


def is_halted(host):
    return host.peer.components.context.is_halted


def recover_two_sites(simulation, first_clock_offset=0.0):
    """Recover one site and lose it. Then recover a second site, in a lower round. Return the hosts of both."""
    first_site, second_site = simulation.hosts[:3], simulation.hosts[3:7]
    commit_without(simulation, second_site, 5)
    allow_several_histories(simulation)
    recovery_rounds = []
    for survivors, clock_offset in ((first_site, first_clock_offset), (second_site, 0.0)):
        restart_survivors(simulation, survivors)
        recovery_rounds.append(recover_fleet(simulation, survivors[0], clock_offset).parent.round + 1)
        wait_for_rounds(simulation, survivors, recovery_rounds[-1] + 2)
    assert recovery_rounds[1] < recovery_rounds[0]
    return first_site, second_site


def restart_wiped_member(simulation, wiped, reachable_hosts):
    """The wiped host has only its first roster, and meets reachable_hosts before any other peer."""
    wiped.kill()
    wiped.wipe_disk()
    simulation.partition([wiped], simulation.list_other_hosts([wiped, *reachable_hosts]))
    for host in (*reachable_hosts, wiped):
        host.start()
    simulation.run_for(60.0)
    simulation.heal_all()


@pytest.mark.parametrize("first_clock_offset", [0.0, 3600.0])
def test_abandoned_recovery_does_not_halt_the_members_of_a_later_one(first_clock_offset):
    with open_simulation(3, 4, 2) as simulation:
        abandoned, (*members, wiped) = recover_two_sites(simulation, first_clock_offset)

        restart_wiped_member(simulation, wiped, abandoned[:1])
        simulation.run_for(120.0)

        assert not any(map(is_halted, members))
        wait_for_rounds(simulation, members, members[0].ledger.round + 3)


@pytest.mark.xfail(strict=True, reason="a wiped store cannot know that a later recovery has kept its peer")
def test_wiped_member_rejoins_after_meeting_a_peer_of_an_abandoned_recovery():
    with open_simulation(3, 4, 2) as simulation:
        abandoned, (*_, wiped) = recover_two_sites(simulation)

        restart_wiped_member(simulation, wiped, abandoned[:1])
        simulation.run_for(120.0)

        assert not is_halted(wiped)


@pytest.mark.parametrize(
    "is_wiped",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="a lost majority gets the same proof from a member"
            ),
        ),
    ],
)
def test_recovery_by_removed_peers_does_not_halt_the_fleet_through_a_member(is_wiped):
    with open_simulation(3, 5) as simulation:
        removed, (*members, bridge) = simulation.hosts[:3], simulation.hosts[3:]
        commit_without(simulation, removed, 2)
        commit_change(simulation, members[0], removed=removed, skips_drain=True)
        run_rounds(simulation, 1)
        allow_several_histories(simulation)
        restart_survivors(simulation, removed)
        recover_fleet(simulation, removed[0])
        if is_wiped:
            bridge.wipe_disk()

        bridge.start()
        simulation.run_for(60.0)
        for host in members:
            host.start()
        simulation.run_for(120.0)

        assert list(filter(is_halted, members)) == []


def test_recovery_that_continues_one_by_removed_peers_halts_no_later_member():
    with run_fleet(*[1] * 7, spares=(0,), is_audited=False) as simulation:
        removed, staying = simulation.hosts[:3], simulation.hosts[3:]
        (late,), roster = simulation.operator.list_spares(), staying[0].ledger.roster
        commit_change(simulation, staying[0], removed=removed)
        commit_change(simulation, staying[0], added_count=1)
        run_rounds(simulation, 1)
        recoveries = []
        for number, removed_ids in ((1, tuple(host.id for host in staying)), (2, ())):
            timeline = Timeline(bytes([number]) * 16, number)
            recoveries.append(
                sign_change(roster, number - 1, sign_as_admin, removed=removed_ids, timeline=timeline)
            )
            roster = apply_changes(roster, [CommittedChange(number, recoveries[-1])])

        async def show_proof(peer):
            peer.components.context.messenger.admission.on_unknown_proof(encode_proof(recoveries))

        simulation.call_peer(late, show_proof)

        assert not is_halted(late)


def test_recovered_majority_halts_for_a_later_recovery_in_a_lower_round():
    with open_simulation(3, 6) as simulation:
        survivors, lost = simulation.hosts[:3], simulation.hosts[3:]
        backups = [host.create_backup() for host in survivors]
        commit_without(simulation, [], 5)
        allow_several_histories(simulation)
        for host in lost[:5]:
            host.kill()
            host.wipe_disk()
        restart_survivors(simulation, simulation.hosts)
        first_draft = recover_fleet(simulation, survivors[0])
        assert not first_draft.edit.removed
        wait_for_rounds(simulation, simulation.hosts, first_draft.parent.round + 3)
        for host, backup in zip(survivors, backups, strict=True):
            host.restore_backup(backup, "copy")
        restart_survivors(simulation, survivors)
        assert recover_fleet(simulation, survivors[0]).parent.round < first_draft.parent.round

        for host in lost:
            host.start()

        wait_until_halted(simulation, lost)
