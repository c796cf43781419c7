"""Recoveries and removals in fleets whose members have changed their addresses."""

import msgspec
import pytest

from hubfleet.transport.messenger import Messenger
from tests.simulation.test_membership import commit_change, retire_hosts, run_rounds, submit_change
from tests.simulation.test_outbound_only_sites import run_fleet
from tests.simulation.test_recovery import recover_fleet, wait_until_suspended
from tests.simulation.test_removal_checks import get_refusal
from tests.simulation.test_rival_recoveries import allow_several_histories


def move_hosts(simulation, hosts):
    for index, host in enumerate(hosts):
        moved = [msgspec.structs.replace(host.member, address=f"new-{host}.invalid:1")]
        number = commit_change(simulation, hosts[index - 1], updated=moved)
        simulation.network.addresses[host.id] = moved[0].address
        simulation.wait_for_round(number, hosts)


def recover_cut_off_site(simulation, site, intact):
    """Return the id of the partition."""
    simulation.monitor.checkers.clear()
    allow_several_histories(simulation)
    for host in site:
        host.gets_seeds = False
    cut_id = simulation.partition(site, intact)
    simulation.run_for(60.0)
    recover_fleet(simulation, site[0])
    return cut_id


def test_site_rejoins_after_an_undo_at_addresses_that_it_was_not_provisioned_with():
    with run_fleet((2, 2), (3,)) as simulation:
        intact, site = simulation.hosts[:4], simulation.hosts[4:]
        move_hosts(simulation, intact)
        simulation.wait_for_round(simulation.history.latest_round + 1, simulation.hosts)
        simulation.heal_partition(recover_cut_off_site(simulation, site, intact))
        wait_until_suspended(simulation, intact)

        recover_fleet(simulation, intact[0])

        epoch = intact[0].peer.components.context.required_epoch
        simulation.run_until(
            lambda: all(host.is_running and host.ledger.epoch == epoch for host in site), 60, "the rejoin"
        )


def test_recovered_site_reaches_its_moved_majority_through_a_seed():
    with run_fleet((2, 2), (3,)) as simulation:
        intact, site = simulation.hosts[:4], simulation.hosts[4:]
        cut_id = recover_cut_off_site(simulation, site, intact)
        simulation.network.addresses |= {host.id: f"new-{host}.invalid:1" for host in intact}
        simulation.heal_partition(cut_id)

        site[0].gets_seeds = True

        wait_until_suspended(simulation, intact, timeout=60)


def test_survivors_that_have_moved_dial_the_lost_majority():
    with run_fleet((4, 3), ()) as simulation:
        lost, survivors = simulation.hosts[:4], simulation.hosts[4:]
        simulation.monitor.checkers.clear()
        for host in lost:
            host.lose_power()
        simulation.run_for(60.0)
        recover_fleet(simulation, survivors[0])
        simulation.run_for(60.0)
        move_hosts(simulation, survivors)
        allow_several_histories(simulation)

        for host in lost:
            host.start()

        wait_until_suspended(simulation, lost, timeout=60)


def test_successors_of_the_survivors_dial_the_lost_majority():
    with run_fleet((4, 3), (), spare_site_indexes=(1, 1, 1)) as simulation:
        lost, survivors = simulation.hosts[:4], simulation.hosts[4:]
        simulation.monitor.checkers.clear()
        for host in lost:
            host.lose_power()
        simulation.run_for(60.0)
        recover_fleet(simulation, survivors[0])
        simulation.run_for(60.0)
        for survivor in survivors:
            commit_change(simulation, survivor, added_count=1)
            run_rounds(simulation, 3)
            commit_change(simulation, simulation.hosts[-1], removed=[survivor])
            retire_hosts([survivor])
            run_rounds(simulation, 2)
        allow_several_histories(simulation)

        for host in lost:
            host.start()

        wait_until_suspended(simulation, lost, timeout=60)


def test_member_with_a_wrong_address_does_not_count_itself_as_dialable():
    with run_fleet((1, 1), (3,)) as simulation:
        via, dialable, other, *_ = simulation.hosts
        member = via.member
        moved = [msgspec.structs.replace(member, address="wrong.invalid:1")]
        simulation.wait_for_round(commit_change(simulation, other, updated=moved), simulation.hosts)
        simulation.network.addresses[via.id] = member.address

        assert "no member that stays dialable" in get_refusal(simulation, via, removed=[dialable])


@pytest.mark.parametrize("is_address_right", [True, False], ids=["no hairpin NAT", "another listener"])
def test_removal_through_a_moved_member_depends_on_whether_other_sites_reach_it(
    monkeypatch, is_address_right
):
    is_listening = Messenger.is_listening

    async def probe_port(messenger, peer_id, timeout):
        is_own = peer_id == messenger._peer_id
        return not is_address_right if is_own else await is_listening(messenger, peer_id, timeout)

    monkeypatch.setattr(Messenger, "is_listening", probe_port)
    with run_fleet((1, 1), (3,)) as simulation:
        via, dialable, other, *_ = simulation.hosts
        member = via.member
        moved = [msgspec.structs.replace(member, address="new.invalid:1")]
        simulation.wait_for_round(commit_change(simulation, other, updated=moved), simulation.hosts)
        simulation.network.addresses[via.id] = (moved[0] if is_address_right else member).address

        request = submit_change(simulation, via, removed=[dialable])
        simulation.run_until(lambda: request.round or request.error, 300, "the outcome of the removal")

        assert (request.error is None) == is_address_right
