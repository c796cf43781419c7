"""Of two recoveries that do not know of each other, the higher epoch counts, and one more command corrects that."""

import pytest

from hubfleet.errors import ConflictError
from hubfleet.provisioning.admin_record import AdminRecord
from hubfleet.provisioning.recovery import RecoveryDraft
from hubfleet.recovery import participant
from tests.simulation.test_membership import commit_change, run_rounds
from tests.simulation.test_recovery import (
    collect_status,
    freeze_survivors,
    is_suspended,
    lose_majority_after_votes,
    open_simulation,
    recover_fleet,
    wait_for_rounds,
    wait_until_suspended,
)
from tests.simulation.test_recovery_survivors import commit_without, restart_survivors


def allow_several_histories(simulation):
    """This callback assumes a single history of roster changes."""
    simulation.start_callbacks.remove(simulation.operator.watch_roster)
    simulation.operator._on_roster_changed = lambda host: None  # For the running processes.


def wait_until_voting(simulation, hosts):
    simulation.run_until(
        lambda: all(host.is_running and host.get_status().is_voter for host in hosts), 300, f"{hosts} to vote"
    )
    wait_for_rounds(simulation, hosts, hosts[0].ledger.round + 3)


def correct_recovery(simulation, members):
    """Continue the history of members, which a recovery by other peers has suspended, and require that it is whole."""
    wait_until_suspended(simulation, members)
    ledger = max((host.ledger for host in members), key=lambda item: item.round)
    preview = RecoveryDraft(collect_status(simulation, members[0]), [])
    with pytest.raises(ConflictError, match=r"a later recovery has taken effect.*--abandon-newer-history"):
        preview.check_history_is_newest(AdminRecord())

    draft = recover_fleet(simulation, members[0])

    assert not draft.edit.removed and draft.parent.find_record_hash(ledger.round) == ledger.record.hash
    wait_until_voting(simulation, members)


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


def test_wiped_member_rejoins_after_meeting_a_peer_of_an_abandoned_recovery():
    with open_simulation(3, 4, 2) as simulation:
        abandoned, (*members, wiped) = recover_two_sites(simulation)
        epoch = members[0].ledger.epoch
        suspensions = []
        for host in members:
            host.peer.components.context.epoch_changed.subscribe(lambda host=host: suspensions.append(host))

        restart_wiped_member(simulation, wiped, abandoned[:1])

        wait_until_voting(simulation, [*members, wiped])
        assert wiped.ledger.epoch == epoch and not suspensions


def test_abandoned_recovery_with_a_clock_ahead_stops_the_fleet_until_one_more_command():
    with open_simulation(3, 4, 2) as simulation:
        abandoned, (*members, wiped) = recover_two_sites(simulation, first_clock_offset=3600.0)

        restart_wiped_member(simulation, wiped, abandoned[:1])

        correct_recovery(simulation, [*members, wiped])


@pytest.mark.parametrize("is_wiped", [False, True])
def test_recovery_by_removed_peers_stops_the_fleet_only_until_one_more_command(is_wiped):
    with open_simulation(3, 5) as simulation:
        removed, (*members, bridge) = simulation.hosts[:3], simulation.hosts[3:]
        commit_without(simulation, removed, 2)
        commit_change(simulation, members[0], removed=removed, skips_drain=True)
        run_rounds(simulation, 1)
        record = AdminRecord.from_ledger(members[0].ledger)
        allow_several_histories(simulation)
        restart_survivors(simulation, removed)
        with pytest.raises(ConflictError, match="the admin directory has seen roster version 1"):
            RecoveryDraft(collect_status(simulation, removed[0]), []).check_history_is_newest(record)
        recover_fleet(simulation, removed[0])
        if is_wiped:
            bridge.wipe_disk()

        bridge.start()
        simulation.run_for(60.0)
        for host in members:
            host.start()
        simulation.run_for(120.0)

        correct_recovery(simulation, [*members, bridge])


@pytest.mark.parametrize("is_stalled", [False, True])
@pytest.mark.parametrize(("rounds_apart", "has_fenced_member"), [(0, False), (6, False), (6, True)])
def test_mistaken_recovery_of_a_cut_off_minority_is_undone_without_loss(
    rounds_apart, has_fenced_member, is_stalled
):
    """With has_fenced_member, the majority is a quorum, but its intact peers are none.

    A majority that commits until its suspension may hold no update then. With is_stalled, it always holds some.
    """
    with open_simulation(3, 5) as simulation:
        minority, majority = simulation.hosts[:3], simulation.hosts[3:]
        allow_several_histories(simulation)
        cut_id = simulation.partition(minority, majority)
        simulation.run_for(30.0)
        draft = recover_fleet(simulation, minority[0])
        wait_for_rounds(simulation, minority, draft.parent.round + 1 + rounds_apart)
        if is_stalled:
            simulation.partition(majority[:2], majority[2:])
            simulation.run_for(30.0)
        simulation.heal_partition(cut_id)
        wait_until_suspended(simulation, majority)
        simulation.heal_all()
        update_ids = {
            update_id
            for host in majority
            for update_id in simulation.call_peer(host, lambda peer: peer.list_held_updates())
        }
        assert update_ids or not is_stalled
        if has_fenced_member:
            restart_wiped_member(simulation, majority[-1], simulation.hosts)
        simulation.run_until(lambda: majority[0].get_status().denial_reason, 60, "a denial")
        assert "locked out" in majority[0].get_status().suspension_reason

        correct_recovery(simulation, majority)

        wait_until_voting(simulation, simulation.hosts)
        assert len({host.ledger.epoch for host in simulation.hosts}) == 1
        assert not any(host.get_status().denial_reason or is_suspended(host) for host in simulation.hosts)
        for update_id in update_ids:
            view = simulation.call_peer(majority[0], lambda peer, item=update_id: peer.get_update(item))
            assert view.state == "committed"
        view = simulation.call_peer(majority[0], lambda peer: peer.get_round(majority[0].ledger.round))
        assert view.updates


def test_proposal_that_an_undone_recovery_kept_is_served_with_its_voters():
    with open_simulation(3, 2, 2) as simulation:
        allow_several_histories(simulation)
        site, number = lose_majority_after_votes(simulation)
        majority = simulation.list_other_hosts(site)
        recover_fleet(simulation, site[0])
        wait_until_voting(simulation, site)
        assert not simulation.call_peer(site[0], lambda peer: peer.get_round(number)).voters
        for host in majority:
            host.start()

        correct_recovery(simulation, majority)

        wait_until_voting(simulation, simulation.hosts)
        simulation.run_for(120.0)
        for host in simulation.hosts:
            view = simulation.call_peer(host, lambda peer: peer.get_round(number))
            assert len(view.voters) >= 4 and not view.is_recovered
        assert len(simulation.list_round_replicas(number)) >= 5


def test_link_to_a_peer_of_the_abandoned_history_does_not_refuse_the_correction(monkeypatch):
    """A survivor's dial counts as a link until the denial arrives."""
    with open_simulation(3, 5) as simulation:
        minority, majority = simulation.hosts[:3], simulation.hosts[3:]
        allow_several_histories(simulation)
        simulation.partition(minority, majority)
        simulation.run_for(30.0)
        wait_for_rounds(simulation, minority, recover_fleet(simulation, minority[0]).parent.round + 1)
        simulation.heal_all()
        wait_until_suspended(simulation, majority)
        restart_wiped_member(simulation, majority[-1], simulation.hosts)
        report_type = participant.StoreReport
        monkeypatch.setattr(
            participant,
            "StoreReport",
            lambda neighbours, **fields: report_type(neighbours=(*neighbours, minority[0].id), **fields),
        )

        correct_recovery(simulation, majority)


def test_member_that_is_frozen_on_a_branch_which_locked_out_the_fleet_rejoins_after_one_more_command():
    with open_simulation(4, 5) as simulation:
        minority, majority = simulation.hosts[:4], simulation.hosts[4:]
        allow_several_histories(simulation)
        cut_id = simulation.partition(minority, majority)
        simulation.run_for(30.0)
        draft = recover_fleet(simulation, minority[0])
        wait_for_rounds(simulation, minority, draft.parent.round + 2)
        for host in minority[2:]:
            host.wipe_disk()
            host.start()
        simulation.run_for(30.0)
        freeze_survivors(simulation, minority[0], clock_offset=3600.0)
        for host in minority[1:]:
            host.kill()
        simulation.heal_partition(cut_id)

        correct_recovery(simulation, majority)

        wait_until_voting(simulation, [*majority, minority[0]])


def test_recovered_majority_is_suspended_by_a_later_recovery_in_a_lower_round():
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

        wait_until_suspended(simulation, lost)
