"""What `hubfleet recover` leaves behind: frozen peers, damaged copies and missing rounds."""

import pytest

from hubfleet.api.recovery_client import RecoveryClient
from hubfleet.ledger.roster import Settings, compute_staleness_limit
from hubfleet.provisioning.recovery import RecoveryDraft
from hubfleet.provisioning.validation import InventoryRow
from hubfleet.recovery.status import collect_recovery_status
from simulator import Simulation, store
from simulator.recovery import create_freeze_order
from tests.simulation.test_recovery import (
    collect_status,
    freeze_survivors,
    open_simulation,
    recover_fleet,
    verify_history,
    wait_for_rounds,
)
from tests.simulation.test_recovery_survivors import commit_without, damage_model, restart_survivors
from tests.simulation.test_scenarios import create_config, start_fleet


def test_published_model_replaces_the_damaged_copy_of_the_latest_round():
    with open_simulation(*[1] * 7) as simulation:
        replica, *stale = survivors = simulation.hosts[:3]
        latest_round = commit_without(simulation, stale, 4)
        simulation.run_for(1.0)
        restart_survivors(simulation, [replica])
        damage_model(replica, latest_round)
        restart_survivors(simulation, survivors)

        draft = recover_fleet(simulation, replica)

        assert draft.recovery_status.plan.model_round == latest_round
        views = verify_history(simulation, survivors, draft)
        assert views[latest_round + 1].model_hash == views[latest_round].model_hash


@pytest.mark.parametrize("has_silent_member", [False, True])
def test_update_state_does_not_depend_on_a_missing_round_that_did_not_include_it(has_silent_member):
    with open_simulation(*[1] * 7) as simulation:
        late_host, observer = simulation.hosts[:2]
        first_round = simulation.history.latest_round + 1
        others = simulation.list_other_hosts([late_host, observer])
        cut_id = simulation.partition([late_host, observer], others)
        simulation.wait_for_round(first_round + 3, others)
        simulation.heal_partition(cut_id)
        simulation.wait_for_round(first_round + 12, simulation.hosts)
        round_number, update = next(
            (number, update)
            for number, view in simulation.history.views.items()
            for update in view.updates
            if update.base_round < number - 2
        )
        for host in simulation.hosts:
            host.kill()
            for number in (update.base_round + 1, round_number - 1, round_number + 1):
                for path in filter(host.disk.files.find_inode, store.get_record_paths(number)):
                    host.flip_bit(path)
        restart_survivors(simulation, simulation.hosts)
        if has_silent_member:
            simulation.hosts[-1].lose_power()

        view = simulation.call_peer(observer, lambda peer: peer.get_update(update.update_id))

        assert (view.state, view.round) == ("committed", round_number)


def test_frozen_peers_keep_their_updates_through_the_repeated_command():
    with open_simulation(3, 2, 2) as simulation:
        frozen, others = simulation.hosts[:3], simulation.hosts[3:]
        for host in others:
            host.kill()
        simulation.run_for(60.0)
        update_ids = simulation.call_peer(frozen[0], lambda peer: peer.list_held_updates())
        freeze_survivors(simulation, frozen[0])
        restart_survivors(simulation, others)
        simulation.wait_for_round(simulation.history.latest_round + 2, others)
        restart_survivors(simulation, simulation.hosts)

        assert all("run the command again" in host.get_status().suspension_reason for host in frozen)
        draft = recover_fleet(simulation, frozen[0])

        assert (draft.edit.removed, draft.is_history_complete) == ([], True)
        wait_for_rounds(simulation, simulation.hosts, simulation.history.latest_round + 4)
        views = [
            simulation.call_peer(others[0], lambda peer, key=key: peer.get_update(key)) for key in update_ids
        ]
        assert {view.state for view in views} == {"committed"}


def test_old_round_whose_surviving_copies_are_damaged_is_listed_as_missing():
    with open_simulation(*[1] * 5) as simulation:
        survivors = simulation.hosts[:2]
        commit_without(simulation, [], 8)
        restart_survivors(simulation, survivors)
        for host in survivors:
            damage_model(host, 2)

        assert 2 in collect_status(simulation, survivors[0]).plan.missing_rounds


def test_old_round_with_one_intact_copy_is_not_listed_as_missing():
    with open_simulation(*[1] * 5) as simulation:
        survivors = simulation.hosts[:2]
        commit_without(simulation, [], 8)
        restart_survivors(simulation, survivors)
        for host, rounds in zip(survivors, [(1, 2), (3, 4)], strict=True):
            for round_number in rounds:
                damage_model(host, round_number)

        plan = collect_status(simulation, survivors[0]).plan

        assert (plan.missing_rounds, plan.unverified_rounds) == ([], ())


def test_damaged_rounds_of_every_page_are_still_listed_after_the_freeze(monkeypatch):
    monkeypatch.setattr("hubfleet.recovery.verification.PAGE_SECONDS", 1e-6)
    with open_simulation(*[1] * 5) as simulation:
        via, _ = survivors = simulation.hosts[:2]
        commit_without(simulation, [], 8)
        restart_survivors(simulation, survivors)
        for host in survivors:
            for round_number in (1, 6):
                damage_model(host, round_number)
        client, remaining_counts = RecoveryClient("unused:1"), []
        client.get_recovery_status = lambda first_round=0: simulation.call_peer(
            via, lambda peer: collect_recovery_status(peer.components, peer.genesis, None, first_round)
        )

        preview = client.get_verified_recovery_status(remaining_counts.append)
        restart_survivors(simulation, survivors)  # A start indexes the damaged files again.
        rows = [InventoryRow("new", "s0", "new:7000")]
        order = create_freeze_order(simulation, RecoveryDraft(preview, rows))
        plan = RecoveryDraft(collect_status(simulation, via, order), rows, preview).recovery_status.plan

        assert len(remaining_counts) > 1
        assert (plan.missing_rounds, plan.unverified_rounds) == ([1, 6], ())


@pytest.mark.parametrize("is_deleted", [False, True])
def test_initial_round_is_restored_from_the_provisioned_model(is_deleted):
    with open_simulation(*[1] * 7) as simulation:
        survivors = simulation.hosts[:3]
        commit_without(simulation, [], 8)
        for host in simulation.hosts:
            host.kill()
            for path in [path for path in host.disk.files.get_files() if f"/{0:010}" in path]:
                (host.disk.files.remove if is_deleted else host.flip_bit)(path)
        restart_survivors(simulation, survivors)

        draft = recover_fleet(simulation, survivors[0])

        assert draft.recovery_status.plan.missing_rounds == []
        wait_for_rounds(simulation, survivors, draft.parent.round + 8)
        replicas = simulation.call_peer(survivors[2], lambda peer: peer.components.history.find_replicas(0))
        assert len(replicas) == 3


def lose_majority_during_removal(simulation, survivors, via):
    """Leave the survivors with a vote for the removal of the first one."""
    for host in survivors:
        host.peer.components.context.may_adopt = lambda ledger: ledger.roster.version == 0
    simulation.operator.submit(via, simulation.operator.sign_change(via, removed=survivors[:1]))

    def has_voted_for_removal():
        record = survivors[1].peer.components.state.saved.acceptor.decode_voted_record()
        return record and record.body.change

    simulation.run_until(has_voted_for_removal, 600, "a survivor's vote")
    restart_survivors(simulation, survivors)


def test_survivor_that_the_kept_round_removes_does_not_prove_the_history_complete():
    with open_simulation(*[1] * 9) as simulation:
        survivors, lost = simulation.hosts[:4], simulation.hosts[4:]
        lose_majority_during_removal(simulation, survivors, lost[0])

        draft = RecoveryDraft(collect_status(simulation, survivors[1]), [])

        assert len(draft.parent.roster.members) == 8
        assert not draft.is_history_complete


def test_copies_of_a_survivor_that_the_kept_round_removes_do_not_count():
    with open_simulation(*[1] * 9) as simulation:
        survivors = simulation.hosts[:4]
        commit_without(simulation, [], 8)
        lose_majority_during_removal(simulation, survivors, simulation.hosts[4])
        round_number = min(set(survivors[0].peer.components.store.archived_rounds) - {0})
        for host in survivors[1:]:
            damage_model(host, round_number)

        plan = collect_status(simulation, survivors[1]).plan

        assert round_number in plan.missing_rounds
        assert plan.leaving == (survivors[0].id,)


@pytest.mark.parametrize("max_staleness", [1, 0])
def test_update_in_its_last_round_survives_a_recovery(max_staleness):
    settings = Settings(round_period=0.0, collect_timeout=15.0, max_staleness=max_staleness)
    with Simulation(create_config(*[1] * 7, settings=settings)) as simulation:
        start_fleet(simulation, 3)
        simulation.monitor.checkers.clear()
        survivors = simulation.hosts[:3]
        restart_survivors(simulation, survivors)
        via = survivors[0]
        update_id = simulation.call_peer(via, lambda peer: peer.list_held_updates())[0]

        draft = recover_fleet(simulation, via)

        wait_for_rounds(simulation, survivors, draft.parent.round + 3)
        assert simulation.call_peer(via, lambda peer: peer.get_update(update_id)).state == "committed"


def test_pruned_round_is_listed_as_missing_if_its_kept_record_is_lost():
    with open_simulation(*[1] * 5) as simulation:
        via, _ = survivors = simulation.hosts[:2]
        commit_without(simulation, [], 8)
        request = simulation.operator.submit(via, simulation.operator.sign_change(via, pruned_round_count=6))
        simulation.run_until(lambda: request.round, 600, "the prune")
        commit_without(simulation, [], 2)
        for host in simulation.hosts:
            host.kill()
            host.disk.files.remove(store.get_record_paths(2)[1])
            host.flip_bit(store.get_record_paths(4)[1])
        restart_survivors(simulation, survivors)

        assert collect_status(simulation, via).plan.missing_rounds == [2, 4]


def test_recovery_with_new_peers_lowers_max_staleness_to_their_limit():
    limit = compute_staleness_limit(8)
    settings = Settings(round_period=0.0, collect_timeout=15.0, max_staleness=limit)
    with Simulation(create_config(4, 4, settings=settings)) as simulation:
        start_fleet(simulation)
        restart_survivors(simulation, simulation.hosts[:2])
        recovery_status = collect_status(simulation, simulation.hosts[0])

    draft = RecoveryDraft(recovery_status, [InventoryRow("new", "new", "10.9.0.1:7400")])

    assert draft.edit.get_changed_settings().max_staleness == compute_staleness_limit(9) < limit
