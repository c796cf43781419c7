"""`hubfleet recover` with survivors that are damaged, behind, or connected only through other peers."""

import itertools
import random

import pytest

from hubfleet.consensus.state import DurableState
from hubfleet.errors import ConflictError, UnavailableError
from simulator import store
from tests.simulation.test_recovery import (
    SEED_COUNT,
    collect_status,
    freeze_survivors,
    get_vote,
    install_draft,
    lose_majority_after_votes,
    open_simulation,
    recover_fleet,
    verify_history,
)


def restart_survivors(simulation, survivors):
    for host in simulation.hosts:
        host.kill()
    for host in survivors:
        host.start()
    simulation.run_for(30.0)


def commit_without(simulation, absent, round_count):
    """Stop absent, commit round_count rounds, and return the latest round."""
    for host in absent:
        host.kill()
    latest_round = simulation.history.latest_round + round_count
    simulation.wait_for_round(latest_round, simulation.list_other_hosts(absent))
    return latest_round


def list_model_paths(host, round_number):
    parsed = {path: store.parse_model_path(path) for path in host.disk.files.get_files()}
    return [path for path, key in parsed.items() if key and key[0] == round_number]


def damage_model(host, round_number):
    for path in list_model_paths(host, round_number):
        host.flip_bit(path)


@pytest.mark.parametrize("are_models_damaged", [False, True])
def test_recovery_is_refused_behind_the_rounds_of_a_survivor_with_a_damaged_state_file(are_models_damaged):
    with open_simulation(*[1] * 11) as simulation:
        damaged, *stale = survivors = simulation.hosts[:3]
        latest_round = commit_without(simulation, stale, 20)
        damaged.kill()
        damaged.flip_bit(store.STATE_PATH)
        for number in range(1, latest_round + 1) if are_models_damaged else ():
            damage_model(damaged, number)
        restart_survivors(simulation, survivors)
        assert damaged.ledger.round < latest_round

        for via in survivors:
            with pytest.raises(ConflictError, match=f"peer {damaged.name} has stored round {latest_round}"):
                freeze_survivors(simulation, via)

        assert not any(host.get_status().fence_reason for host in stale)
        files = damaged.disk.files
        old_paths = [
            path
            for number in range(stale[0].ledger.round + 1)
            for path in (*store.get_record_paths(number), *list_model_paths(damaged, number))
        ]
        damaged.restore_disk({path: files.read_durable(path) for path in old_paths if files.find_inode(path)})
        restart_survivors(simulation, survivors)
        verify_history(simulation, survivors, recover_fleet(simulation, stale[0]))


@pytest.mark.parametrize("via_index", [0, 1])
def test_newest_intact_model_is_used_if_the_latest_is_damaged_while_its_replica_runs(via_index):
    with open_simulation(*[1] * 7) as simulation:
        replica, *stale = survivors = simulation.hosts[:3]
        latest_round = commit_without(simulation, stale, 12)
        restart_survivors(simulation, [replica])
        damage_model(replica, latest_round)
        replica.overwrite_stable_path(b"damaged")
        for host in stale:
            host.start()
        simulation.run_for(30.0)

        draft = recover_fleet(simulation, survivors[via_index])

        plan = draft.recovery_status.plan
        assert (plan.model_round, plan.missing_rounds[-1]) == (latest_round - 1, latest_round)
        views = verify_history(simulation, survivors, draft)
        assert views[latest_round + 1].model_hash == views[latest_round - 1].model_hash


def test_recovery_continues_from_the_model_of_a_pruned_round():
    with open_simulation(*[1] * 7) as simulation:
        survivors, via = simulation.hosts[:3], simulation.hosts[-1]
        held = survivors[0].get_status()
        latest_round = commit_without(simulation, survivors, 6)
        signed = simulation.operator.sign_change(via, pruned_round_count=latest_round - 1)
        request = simulation.operator.submit(via, signed)
        simulation.run_until(lambda: request.round, 600, "the prune")
        simulation.wait_for_round(request.round, [via])  # The survivors learn of the prune from its disk.
        for host in simulation.hosts:
            host.kill()
        for number in range(request.round + 2):
            damage_model(via, number)
        restart_survivors(simulation, [*survivors, via])
        via.kill()
        assert survivors[0].ledger.roster.pruned_round_count > held.round

        draft = recover_fleet(simulation, survivors[0])

        assert draft.recovery_status.plan.model_round == held.round
        assert draft.recovery_status.model.sha256.hex() == held.model_hash
        simulation.wait_for_round(draft.parent.round + 3, survivors)


def test_voted_round_is_kept_if_its_model_is_damaged():
    with open_simulation(3, 2, 2) as simulation:
        survivors, round_number = lose_majority_after_votes(simulation)
        announced = simulation.history.views[round_number]
        for host in survivors:
            damage_model(host, round_number)

        draft = recover_fleet(simulation, survivors[0])

        assert draft.parent.record.hash.hex() == announced.record_hash
        plan = draft.recovery_status.plan
        assert (plan.model_round, plan.missing_rounds) == (round_number - 1, [round_number])
        verify_history(simulation, survivors, draft)
        for host in survivors:
            view = simulation.call_peer(host, lambda peer: peer.get_round(round_number))
            assert (view.record_hash, view.updates) == (announced.record_hash, announced.updates)
            with pytest.raises(UnavailableError, match="no holder of the model"):
                simulation.call_peer(host, lambda peer: peer.get_model(round_number))


def test_last_copy_of_a_round_survives_the_adoption_of_a_voted_round():
    with open_simulation(*[1] * 11) as simulation:
        old_round = simulation.history.latest_round
        simulation.wait_for_round(old_round + 1, simulation.hosts)
        recent_path = store.get_record_paths(old_round)[0]
        survivors = [host for host in simulation.hosts if host.disk.files.find_inode(recent_path)][:3]
        voter = survivors[0]
        voter.peer.components.context.may_adopt = lambda ledger: False
        simulation.run_until(lambda: voter.peer.components.state.saved.acceptor.vote, 600, "the vote")
        for host in survivors[1:]:
            host.wipe_disk()
        restart_survivors(simulation, survivors)
        assert get_vote(voter) and list_model_paths(voter, old_round)

        draft = recover_fleet(simulation, voter)

        assert old_round in verify_history(simulation, survivors, draft)


def test_stale_survivor_keeps_its_rounds_when_it_catches_up_without_a_quorum():
    with open_simulation(*[1] * 11) as simulation:
        old_round = simulation.history.latest_round
        simulation.wait_for_round(old_round + 1, simulation.hosts)
        recent_path = store.get_record_paths(old_round)[0]
        survivors = [host for host in simulation.hosts if host.disk.files.find_inode(recent_path)][:3]
        commit_without(simulation, survivors[:1], 6)
        restart_survivors(simulation, survivors)

        draft = recover_fleet(simulation, survivors[0])

        assert old_round in verify_history(simulation, survivors, draft)


def test_running_majority_behind_other_peers_is_not_locked_out():
    with open_simulation(3, 4) as simulation:
        via = simulation.hosts[0]
        simulation.partition([via], simulation.hosts[3:])
        simulation.run_for(60.0)

        with pytest.raises(ConflictError, match="this peer hears a quorum"):
            collect_status(simulation, via)


def test_start_through_an_indirectly_connected_peer_finds_the_fleet_running():
    with open_simulation(3, 4) as simulation:
        via = simulation.hosts[0]
        simulation.partition([via], simulation.hosts[3:])
        simulation.run_for(60.0)

        start_status = simulation.call_peer(via, lambda peer: peer.bootstrap.collect_start_status())

        assert start_status.process_ids == {}


def test_survivor_that_only_other_survivors_reach_is_not_locked_out():
    with open_simulation(4, 5) as simulation:
        survivors = simulation.hosts[:4]
        simulation.partition(survivors[:1], survivors[-1:])
        restart_survivors(simulation, survivors)

        with pytest.raises(ConflictError, match=f"links to {survivors[-1].name}, which did not answer"):
            collect_status(simulation, survivors[0])

        draft = recover_fleet(simulation, survivors[1])
        assert draft.survivor_count == 4
        verify_history(simulation, survivors, draft)


def test_recovered_rounds_are_withheld_until_they_have_three_copies():
    with open_simulation(3, 2, 2) as simulation:
        survivors, voted_round = lose_majority_after_votes(simulation)
        update_id = simulation.history.views[voted_round].updates[0].update_id
        draft, order = freeze_survivors(simulation, survivors[0])
        source = simulation.all_hosts[draft.recovery_status.plan.source]
        absent = next(host for host in survivors if host is not source)
        absent.kill()
        published = source.disk.files.read_durable(store.STABLE_PATH)

        install_draft(simulation, source, draft, order)
        restart_survivors(simulation, [host for host in survivors if host is not absent])

        assert (source.ledger.round, source.get_status().round) == (voted_round + 1, None)
        assert source.disk.files.read_durable(store.STABLE_PATH) == published
        for request in (
            lambda peer: peer.get_round(voted_round),
            lambda peer: peer.get_model(voted_round + 1),
            lambda peer: peer.get_update(update_id),
        ):
            with pytest.raises(UnavailableError, match="3 copies"):
                simulation.call_peer(source, request)
        absent.start()
        verify_history(simulation, survivors, draft)


def test_update_of_a_saved_round_stays_committed_while_the_recovery_is_withheld():
    with open_simulation(3, 2, 2) as simulation:
        survivors, saved_round = simulation.hosts[:3], simulation.history.latest_round + 1
        simulation.wait_for_round(saved_round, simulation.hosts)
        update_id = simulation.history.views[saved_round].updates[0].update_id
        restart_survivors(simulation, survivors)
        draft, order = freeze_survivors(simulation, survivors[0])
        source = simulation.all_hosts[draft.recovery_status.plan.source]
        for host in survivors:
            if host is not source:
                host.kill()

        install_draft(simulation, source, draft, order)

        assert (source.ledger.round, source.get_status().round) == (saved_round + 1, None)
        view = simulation.call_peer(source, lambda peer: peer.get_update(update_id))
        assert (view.state, view.round) == ("committed", saved_round)


def damage_survivor(host, rng):
    """Return whether host can still replay its state, without which a recovery may be refused."""
    paths = [path for path, inode in host.disk.files.get_files().items() if inode.data]
    kind = rng.choice(("latest model", "some files", "state", "wipe"))
    if kind == "wipe":
        host.wipe_disk()
    elif kind == "latest model":
        damage_model(host, host.ledger.round)
    else:
        damaged_paths = [store.STATE_PATH] if kind == "state" else rng.sample(paths, 3)
        for path in damaged_paths:
            host.flip_bit(path)
        return {store.STATE_PATH, store.CHANGES_PATH}.isdisjoint(damaged_paths)
    return True


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_recovery_with_random_damage_and_link_outages_keeps_what_any_survivor_has(seed):
    rng = random.Random(seed)
    with open_simulation(*rng.choice([[1] * 9, (6, 4, 1), (3, 3, 3)]), seed=seed) as simulation:
        survivors = rng.sample(simulation.hosts, rng.randint(3, simulation.quorum_size - 1))
        commit_without(simulation, survivors[: rng.randrange(len(survivors))], rng.randint(1, 6))
        if rng.random() < 0.5:
            simulation.run_until(lambda: any(map(get_vote, simulation.hosts)), 600, "a vote")
        for host in simulation.list_other_hosts(survivors):
            host.lose_power()
        damaged = rng.sample(survivors, rng.randint(0, len(survivors) - 1))
        are_states_intact = all([damage_survivor(host, rng) for host in damaged])  # noqa: C419
        center = rng.choice(survivors)  # It keeps a direct connection to every survivor.
        for pair in itertools.combinations(survivors, 2):
            if center not in pair and rng.random() < 0.3:
                simulation.partition(pair[:1], pair[1:])
        for host in survivors:
            if rng.random() < 0.5:
                host.kill()
            host.start()
        simulation.run_for(30.0)
        reported = dict(simulation.history.views)
        recorded_rounds = [
            number
            for number in reported
            if any(store.has_durable_record(host.disk.files, number) for host in survivors)
        ]
        stored_rounds = [
            number
            for number in recorded_rounds
            for host in survivors
            if store.has_durable_record(host.disk.files, number)
            and store.has_durable_model(host.disk.files, number, reported[number].model_hash)
        ]

        for via in (rng.choice(survivors), center):
            try:
                draft = recover_fleet(simulation, via)
                break
            except ConflictError as error:
                refusal = str(error)
        else:
            assert not are_states_intact and "has stored round" in refusal, refusal
            return

        assert draft.survivor_count == len(survivors)
        views = verify_history(simulation, survivors, draft)
        assert views.keys() >= set(stored_rounds)
        for number in views.keys() & recorded_rounds:
            assert views[number].record_hash == reported[number].record_hash


def test_rounds_that_continue_a_fetched_ledger_are_kept_after_damage_to_the_state_file():
    with open_simulation(*[1] * 5) as simulation:
        damaged, *stale = survivors = simulation.hosts[:3]
        commit_without(simulation, [], 4)
        latest_round = commit_without(simulation, stale, 4)
        damaged.kill()
        for path in filter(damaged.disk.files.find_inode, (store.STATE_PATH, *store.get_record_paths(1))):
            damaged.flip_bit(path)
        restart_survivors(simulation, survivors)

        draft = recover_fleet(simulation, stale[0])

        assert draft.parent.round == latest_round
        verify_history(simulation, survivors, draft)


def test_recovery_is_refused_while_a_survivor_holds_an_update_for_an_abandoned_round():
    with open_simulation(*[1] * 5) as simulation:
        damaged, *stale = survivors = simulation.hosts[:3]
        commit_without(simulation, stale, 4)
        replicator = damaged.peer.components.replicator
        simulation.run_until(lambda: any(item.is_durable for item in replicator.list_own()), 120, "an update")
        files = damaged.disk.files.copy_files()
        damaged.restore_disk(
            {path: files[path] for path in files if path.startswith(store.get_update_path(""))}
        )
        restart_survivors(simulation, survivors)

        with pytest.raises(ConflictError, match=f"peer {damaged.name} holds an update for round"):
            freeze_survivors(simulation, stale[0])

        damaged.wipe_disk()
        restart_survivors(simulation, survivors)
        verify_history(simulation, survivors, recover_fleet(simulation, stale[0]))


@pytest.mark.parametrize("restarts", [False, True])
def test_wiped_survivor_shows_no_earlier_round_before_it_has_the_recovered_model(monkeypatch, restarts):
    with open_simulation(*[1] * 6) as simulation:
        via, *_, slow = simulation.hosts
        for host in simulation.hosts[3:]:
            host.kill()
            host.wipe_disk()
        set_held = DurableState.set_held

        def skip_download(state, commit):
            if state._context.member.name != slow.name or commit.round == 0:
                set_held(state, commit)

        with monkeypatch.context() as patch:
            patch.setattr(DurableState, "set_held", skip_download)
            restart_survivors(simulation, simulation.hosts)
            draft = recover_fleet(simulation, via)
            if restarts:
                simulation.run_for(1.0)
                restart_survivors(simulation, [slow])
            for _ in range(300):
                simulation.run_for(0.1)
                assert slow.get_status().round is None
                assert slow.disk.files.find_inode(store.STABLE_PATH) is None
        restart_survivors(simulation, simulation.hosts)
        verify_history(simulation, simulation.hosts, draft)
