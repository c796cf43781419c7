"""Survivors that are blocked in their start, or that fail during the installation of a recovery."""

import asyncio

import pytest

from hubfleet.errors import ConflictError
from hubfleet.provisioning.recovery import RecoveryDraft
from hubfleet.recovery.status import install_recovery
from simulator import store
from simulator.keyring import sign_as_admin
from tests.simulation.test_recovery import (
    collect_status,
    freeze_survivors,
    get_vote,
    lose_majority_after_votes,
    open_simulation,
    recover_fleet,
    verify_history,
    wait_for_rounds,
)
from tests.simulation.test_recovery_survivors import commit_without, restart_survivors


@pytest.mark.parametrize("is_hung", [False, True], ids=["full disk", "hung disk"])
def test_survivor_that_cannot_open_its_store_is_not_taken_for_lost(is_hung):
    with open_simulation(*[1] * 7) as simulation:
        *stale, blocked = survivors = simulation.hosts[:4]
        last_round = commit_without(simulation, stale, 5)
        restart_survivors(simulation, stale)
        blocked.restore_disk(blocked.disk.files.copy_files())
        blocked.set_disk_full(not is_hung)
        blocked.set_extra_disk_latency(200.0 * is_hung)
        blocked.start()
        simulation.run_for(10.0)

        with pytest.raises(ConflictError, match=f"running, but .*{blocked.name}"):
            recover_fleet(simulation, stale[0])

        blocked.set_disk_full(False)
        blocked.set_extra_disk_latency(0.0)
        simulation.run_for(300.0)
        draft = recover_fleet(simulation, stale[0])
        assert draft.parent.round >= last_round and draft.recovery_status.plan.survivors == [0, 1, 2, 3]
        assert not draft.edit.removed  # A quorum has answered.
        verify_history(simulation, survivors, draft)


def interrupt_installation(simulation):
    """Crash the source of a recovery once it has saved a proposal with only its vote. others[:2] are frozen."""
    hosts = simulation.hosts

    def cut_power_after_first_vote(host):
        if host.peer.components.state.saved.acceptor.vote and not voters:
            voters.append(host)
            simulation.scheduler.call_later(0, lambda: [item.lose_power() for item in hosts])

    voters = []
    simulation.run_until(
        lambda: not any(host.peer.components.state.saved.acceptor.vote for host in hosts), 60, "a commit"
    )
    for host in hosts:
        host.peer.components.state.changed.subscribe(lambda host=host: cut_power_after_first_vote(host))
    simulation.run_until(lambda: voters and not voters[0].is_running, 600, "the first vote")
    source, *others = [*voters, *simulation.list_other_hosts(voters)]
    restart_survivors(simulation, [source, *others[:2]])
    return source, others, crash_after_parent(simulation, source)


def crash_after_parent(simulation, source):
    """Return the round of the proposal whose record source has stored, without that of the recovery."""
    assert get_vote(source)
    draft, order = freeze_survivors(simulation, source)
    round_store, voted_round = source.peer.components.store, draft.parent.round
    save_commits = round_store.save_commits

    async def cut_power_after_parent(commits):
        await save_commits([commit for commit in commits if commit.round <= voted_round])
        if round_store.has_record(voted_round):
            simulation.scheduler.call_later(0, source.lose_power)
            await asyncio.Future()

    round_store.save_commits = cut_power_after_parent
    installation = draft.create_installation(order, sign_as_admin, {})
    simulation.operator._on_roster_changed = lambda host: None
    cut_id = simulation.partition([source], simulation.list_other_hosts([source]))
    source.loop.spawn_task(install_recovery(source.peer.components, installation), "installation")
    simulation.run_for(10.0)
    simulation.heal_partition(cut_id)
    assert not source.is_running and store.has_durable_record(source.disk.files, voted_round)
    return voted_round


def delete_state_file(host):
    host.kill()
    files = host.disk.files
    host.restore_disk(
        {path: files.read_durable(path) for path in files.get_files() if path != store.STATE_PATH}
    )


@pytest.mark.parametrize("seed", range(4))
def test_returning_majority_does_not_adopt_the_voted_round_of_an_unfinished_recovery(seed):
    with open_simulation(*[1] * 7, seed=seed) as simulation:
        source, others, voted_round = interrupt_installation(simulation)
        returning = others[2]
        restart_survivors(simulation, [source, returning])
        simulation.run_for(30.0)

        assert source.ledger.round == returning.ledger.round == voted_round - 1
        assert get_vote(source) and not source.peer.components.store.has_record(voted_round)


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize(
    "remedy", ["recover through the source", "recover through the majority", "delete state"]
)
def test_voted_round_of_an_unfinished_recovery_is_no_fork(seed, remedy):
    with open_simulation(*[1] * 7, seed=seed) as simulation:
        source, others, voted_round = interrupt_installation(simulation)
        voted_hash = source.peer.components.state.saved.acceptor.vote.record_hash
        restart_survivors(simulation, others[2:])
        wait_for_rounds(simulation, others[2:], voted_round + 2)
        assert others[2].ledger.is_conflicting(voted_round, voted_hash)
        frozen = [source, *others[:2]]
        for host in frozen:
            host.start()
        simulation.run_for(30.0)

        if remedy == "delete state":
            for host in frozen:
                delete_state_file(host)
                host.start()
        else:
            draft = recover_fleet(simulation, source if "source" in remedy else others[2])
            assert draft.parent.round >= voted_round + 2 and not draft.edit.removed

        simulation.run_until(
            lambda: all(host.get_status().is_voter for host in frozen), 300, "the end of the fences"
        )
        assert not any(host.get_status().fork for host in simulation.hosts)
        view = simulation.call_peer(source, lambda peer: peer.get_round(voted_round))
        assert view.record_hash == others[2].ledger.find_record_hash(voted_round).hex()


@pytest.mark.parametrize("seed", range(4))
def test_round_that_an_unfinished_recovery_has_kept_is_served_with_its_voters(seed):
    """The majority has committed the same record. The source restarts as soon as it has skipped that round."""
    with open_simulation(*[1] * 7, seed=seed) as simulation:
        survivors, voted_round = lose_majority_after_votes(simulation)
        source = simulation.hosts[
            RecoveryDraft(collect_status(simulation, survivors[0]), []).recovery_status.plan.source
        ]
        crash_after_parent(simulation, source)
        lost = simulation.list_other_hosts(survivors)
        restart_survivors(simulation, lost)
        wait_for_rounds(simulation, lost, voted_round + 4)
        delete_state_file(source)
        source.start()
        state = source.peer.components.state
        simulation.run_until(
            lambda: state.saved and state.saved.acceptor.round > voted_round + 1, 60, "the skip"
        )
        source.kill()

        source.start()

        view = simulation.call_peer(source, lambda peer: peer.get_round(voted_round))
        assert len(view.voters) >= simulation.quorum_size
