"""Rule S11: no peer, record or update passes from one branch of a fork to the other."""

from unittest import mock

import msgspec
import pytest

from hubfleet.aggregation.vector_store import VectorKind
from hubfleet.aggregation.weighted_sum import WeightedSum
from hubfleet.errors import ConflictError, InvalidUpdateError
from hubfleet.ledger.settled_lists import LIST_LENGTH
from hubfleet.recovery import rejoin
from hubfleet.transport.channel import RefusedError
from simulator import store
from tests.simulation.test_forks import (
    commit_change,
    create_fork,
    end_old_release,  # noqa: F401
    open_simulation,
    recover_fleet,
    run_rounds,
    start_hosts,
    stop_hosts,
    wait_until_reported,
)


def remove_records(hosts, rounds):
    for host in hosts:
        for path in (path for number in rounds for path in store.get_record_paths(number)):
            host.disk.files.remove(path)


def submit_zeros(simulation, host, base_round, record_hash=None):
    vector = bytes(host.peer.layout.vector_size)
    return simulation.call_peer(host, lambda peer: peer.submit_update(base_round, 1, vector, {}, record_hash))


def submit_current_zeros(simulation, host, base_round):
    return submit_zeros(simulation, host, base_round, host.ledger.find_record_hash(base_round))


@pytest.fixture
def first_rounds(monkeypatch):
    """A list that receives the first abandoned round of each peer that moves its files aside."""
    rounds, move_files = [], rejoin._move_files

    def record_move(disk, rounds_by_directory, timeline_id):
        rounds.append(min(rounds_by_directory.values()))
        move_files(disk, rounds_by_directory, timeline_id)

    monkeypatch.setattr(rejoin, "_move_files", record_move)
    return rounds


def test_peer_with_a_damaged_state_does_not_adopt_a_round_that_it_does_not_store():
    with open_simulation(2, 1, 2) as simulation:
        (damaged, _), majority = create_fork(simulation, (12, 0))
        stored_round = damaged.ledger.round
        damaged.flip_bit("state")
        remove_records([damaged], range(1, stored_round - 1))

        damaged.start()
        simulation.run_for(10.0)

        assert damaged.ledger.round == 0 < majority[0].ledger.round < stored_round - 1
        simulation.run_until(lambda: damaged.get_status().fork, 600, "the report")


def test_update_does_not_pass_to_a_peer_that_has_not_noticed_the_fork():
    with open_simulation(2, 1, 2) as simulation:
        minority, majority = create_fork(simulation, (3, 3))
        stop_hosts(majority)
        simulation.partition(minority, majority)
        start_hosts([*minority, majority[0]])
        simulation.run_until(lambda: minority[0].peer.components.replicator.list_own(), 120, "an update")
        sender, receiver = minority[0].peer.components, majority[0].peer.components
        entry = sender.replicator.list_own()[0]
        for components in (sender, receiver):
            components.records.conflict_callbacks.clear()  # The comparison of the branches is still to come.
        simulation.heal_all()

        with pytest.raises(RefusedError, match=r"another branch|does not know base round"):
            simulation.call_peer(
                minority[0],
                lambda _: sender.replicator._transfers._send_offer(
                    WeightedSum.from_entries([entry]), majority[0].id, VectorKind.UPDATE, False
                ),
            )


def test_delta_for_an_abandoned_round_is_refused_unless_it_names_the_current_record():
    with open_simulation(2, 1, 2) as simulation:
        minority, majority = create_fork(simulation, (8, 0))
        host, last_abandoned_round = minority[0], minority[0].ledger.round
        start_hosts(minority)
        wait_until_reported(simulation, simulation.hosts)
        recover_fleet(simulation, majority[0])
        simulation.run_until(lambda: host.is_running and host.ledger.roster.timeline, 120, "the recovery")
        base_round = host.ledger.roster.timeline.first_round - 1
        host.kill()
        simulation.workload.is_submitting = False
        host.start()
        simulation.run_until(lambda: host.get_status().round, 60, "the catch-up")
        assert base_round <= last_abandoned_round and host.ledger.settled.is_open((host.id, base_round))

        with pytest.raises(InvalidUpdateError, match="abandoned"):
            submit_zeros(simulation, host, base_round)

        assert submit_current_zeros(simulation, host, base_round)


def rejoin_with_sparse_archive(simulation, minority, majority, kept_rounds):
    """Return the first host of minority once it has left its branch with a damaged state file.

    Of its records it keeps the latest and kept_rounds. The continuing branch has reached the same round number.
    """
    host, other = minority
    stored_round = host.ledger.round
    other.start()
    wait_until_reported(simulation, [other, *majority])
    host.flip_bit("state")
    remove_records([host], set(range(1, stored_round)) - set(kept_rounds))
    recover_fleet(simulation, majority[0])
    run_rounds(simulation, majority, stored_round - majority[0].ledger.round)
    simulation.workload.is_submitting = False
    host.start()
    simulation.run_until(lambda: host.is_running and host.get_status().round, 120, "the catch-up")
    assert host.ledger.roster.timeline and host.ledger.round == stored_round
    return host


@pytest.mark.parametrize("kept_rounds", [(), (2,), (1, 2, 3, 4), (2, 5)], ids=str)
def test_delta_for_an_abandoned_round_without_a_stored_record_is_refused(kept_rounds, first_rounds):
    """The branches differ from round 3 on."""
    with open_simulation(2, 1, 2) as simulation:
        host = rejoin_with_sparse_archive(simulation, *create_fork(simulation, (8, 0)), kept_rounds)

        with pytest.raises(InvalidUpdateError, match="abandoned"):
            submit_zeros(simulation, host, host.ledger.round - 1)

        assert first_rounds[-1] == (3 if kept_rounds else 1)


def test_stored_update_for_an_abandoned_round_without_a_stored_record_is_moved_aside():
    with open_simulation(2, 1, 2) as simulation:
        host, update_ids = simulation.hosts[0], []

        def submit_pending_update(side):
            if host in side:
                simulation.workload.submit_delays[host] = 3600.0  # Keeps the host's base rounds open.
                run_rounds(simulation, side, 8)
                update_ids.append(submit_zeros(simulation, host, host.ledger.round - 1))

        rejoin_with_sparse_archive(simulation, *create_fork(simulation, (0, 0), submit_pending_update), ())
        (update_id,) = update_ids
        simulation.workload.is_submitting = True

        run_rounds(simulation, simulation.hosts, 3)

        view = simulation.call_peer(host, lambda peer: peer.get_update(update_id))
        assert (view.state, view.holders, view.is_lost) == ("deferred", [], True)
        files = host.disk.files.get_files()
        assert any(path.startswith("abandoned/") and path.endswith(update_id) for path in files)

        run_rounds(simulation, simulation.hosts, LIST_LENGTH + simulation.settings.max_staleness + 2)

        assert simulation.call_peer(host, lambda peer: peer.get_update(update_id)).state == "rejected"


@pytest.mark.parametrize("lost_round_count", [1, 2])
def test_migrated_round_without_a_reachable_record_is_not_skipped_unchecked(
    end_old_release,  # noqa: F811
    lost_round_count,
):
    with open_simulation(2, 1, 2) as simulation:
        (returning, _), majority = create_fork(simulation, (0, 8))
        stored_round = returning.ledger.round
        end_old_release()
        run_rounds(simulation, majority, 2)
        stop_hosts(majority)
        remove_records(majority, range(stored_round, stored_round + lost_round_count))
        start_hosts(majority)
        run_rounds(simulation, majority, 1)

        returning.start()
        simulation.run_for(60.0)

        assert returning.ledger.round == stored_round
        assert returning.get_status().fork or lost_round_count == 2


def test_migrated_rounds_that_cannot_be_compared_are_abandoned(end_old_release, first_rounds):  # noqa: F811
    """The branches differ from round 3 on, and the continuing one has lost its records of rounds 3 to 9."""
    with open_simulation(2, 1, 2) as simulation:
        minority, majority = create_fork(simulation, (8, 12))
        end_old_release()
        run_rounds(simulation, majority, 2)
        stop_hosts(majority)
        remove_records(majority, range(3, 10))
        start_hosts(simulation.hosts)
        wait_until_reported(simulation, simulation.hosts)
        host = minority[0]

        recover_fleet(simulation, majority[0])

        simulation.run_until(lambda: host.is_running and host.ledger.roster.timeline, 120, "the recovery")
        assert set(first_rounds) == {3}


def start_unproven_survivors(simulation, end_old_release):  # noqa: F811
    """Return three survivors. No record of the last two proves the migrated round of the first."""
    stale, *others = simulation.hosts
    stale.kill()
    stale_round = stale.ledger.round
    run_rounds(simulation, others, 6)
    end_old_release()
    run_rounds(simulation, others, 2)
    stop_hosts(others)
    remove_records(others[:2], range(1, stale_round + 2))
    start_hosts([stale, *others[:2]])
    simulation.run_for(30.0)
    return [stale, *others[:2]]


def test_survivor_adopts_a_recovery_although_no_record_proves_its_migrated_round(end_old_release):  # noqa: F811
    """The patch stands for a proof that is lost after the survey."""
    with open_simulation(*[1] * 7) as simulation:
        stale, via, _ = survivors = start_unproven_survivors(simulation, end_old_release)

        with mock.patch("hubfleet.recovery.status.check_migrated_survivors"):
            recover_fleet(simulation, via)

        run_rounds(simulation, survivors, 2)
        assert stale.get_status().is_voter


def test_recovery_includes_an_unproven_survivor_once_its_rounds_are_abandoned(end_old_release):  # noqa: F811
    with open_simulation(*[1] * 7) as simulation:
        stale, via, _ = survivors = start_unproven_survivors(simulation, end_old_release)
        with pytest.raises(ConflictError, match="may be on another branch"):
            recover_fleet(simulation, via)
        files = stale.disk.files.copy_files()
        stale.restore_disk({f"abandoned/{path.split('/')[-1]}": data for path, data in files.items()})
        stale.start()
        simulation.run_for(30.0)

        recover_fleet(simulation, via)

        run_rounds(simulation, survivors, 2)
        assert stale.get_status().is_voter


def test_recovery_includes_a_lagging_survivor_whose_migrated_round_is_pruned(end_old_release):  # noqa: F811
    with open_simulation(*[1] * 7) as simulation:
        stale, *others = simulation.hosts
        stale.kill()
        run_rounds(simulation, others, 6)
        end_old_release()
        run_rounds(simulation, others, 4)
        commit_change(simulation, others[0], pruned_round_count=others[0].ledger.round - 1)
        run_rounds(simulation, others, 2)
        stop_hosts(others[2:])
        stale.start()
        context = stale.peer.components.context
        may_adopt = context.may_adopt
        context.may_adopt = lambda ledger: may_adopt(ledger) and ledger.roster.version != 1
        simulation.run_for(30.0)

        recover_fleet(simulation, others[0])

        run_rounds(simulation, [stale, *others[:2]], 2)


@pytest.mark.parametrize(
    ("first_lost_round", "reason"), [(6, "has another record of round 5"), (3, "may be on another branch")]
)
def test_recovery_refuses_a_survivor_of_another_migrated_branch(end_old_release, first_lost_round, reason):  # noqa: F811
    """The branches differ from round 3 on."""
    with open_simulation(2, 1, 2) as simulation:
        (stale, _), majority = create_fork(simulation, (4, 10))
        end_old_release()
        run_rounds(simulation, majority, 2)
        stop_hosts(majority)
        remove_records(majority, range(first_lost_round, stale.ledger.round + 2))
        start_hosts([stale, *majority[:2]])
        simulation.run_for(30.0)
        majority[1].flip_bit("state")
        stop_hosts(majority[1:2])
        majority[1].start()
        simulation.run_for(30.0)

        with pytest.raises(ConflictError, match=f"{stale.name} {reason}"):
            recover_fleet(simulation, majority[0])


def test_stored_record_of_another_branch_does_not_stop_the_start():
    with open_simulation(2, 1, 2) as simulation:
        (other, wiped), (host, *majority) = create_fork(simulation, (12, 0))
        wiped.wipe_disk()
        wiped.start()
        simulation.run_until(lambda: wiped.get_status().is_voter, 120, "the end of the fence")
        state = wiped.peer.components.state
        simulation.run_until(lambda: state.saved.fence is None, 1, "the write of the state without its fence")
        majority.append(wiped)
        stop_hosts([host, *majority])
        next_round = host.ledger.round + 1
        files = other.disk.files.copy_files()
        names = [path for path in files if path.startswith(f"archive/{next_round:010}")]
        assert len(names) == 2
        for path in names:
            host.disk.files.overwrite_file(path, files[path])

        start_hosts([host, *majority])

        simulation.run_for(1.0)
        run_rounds(simulation, [host, *majority], 4)
        assert not host.get_status().fork
        view = simulation.call_peer(host, lambda peer: peer.get_round(next_round))
        assert view.record_hash == majority[0].ledger.find_record_hash(next_round).hex()


def test_record_ahead_of_an_intact_state_file_does_not_block_an_earlier_round():
    """The returning peer stores a record that its only neighbours have not seen committed, and then stops."""
    with open_simulation(2, 1, 2) as simulation:
        returning, *others = simulation.hosts
        returning.kill()
        run_rounds(simulation, others, 5)
        lagging, ahead = others[0], others[1:]
        lagging.kill()
        lagging_round = lagging.ledger.round
        run_rounds(simulation, ahead, 2)
        stop_hosts(ahead)
        recent_path, _ = store.get_record_paths(lagging_round + 2)
        files = {path: data for host in ahead for path, data in host.disk.files.copy_files().items()}
        data = next(files[path] for path in store.get_record_paths(lagging_round + 2) if path in files)
        returning.disk.files.overwrite_file(recent_path, data)

        start_hosts([returning, lagging])
        simulation.run_for(20.0)

        assert returning.get_status().fence_reason is None
        assert returning.ledger.round == lagging.ledger.round


@pytest.mark.parametrize("absent_count", [0, 2])
def test_one_dead_peer_is_removed_after_an_older_release_has_deleted_pruned_records(
    end_old_release,  # noqa: F811
    absent_count,
):
    with open_simulation(*[1] * 9) as simulation:
        dead, *others = simulation.hosts
        run_rounds(simulation, simulation.hosts, 8)
        end_old_release()
        settings = msgspec.structs.replace(simulation.settings, max_staleness=2)
        commit_change(simulation, others[0], settings=settings)
        commit_change(simulation, others[0], pruned_round_count=4, extends_window=False)
        run_rounds(simulation, simulation.hosts, 2)
        stop_hosts(simulation.hosts)
        remove_records(simulation.hosts, range(4))
        others = others[absent_count:]
        start_hosts(others)
        run_rounds(simulation, others, 2)

        commit_change(simulation, others[0], removed=(dead.id,), abandoned_update_owners=(dead.id,))

        assert dead.id not in others[0].ledger.roster.by_id


@pytest.mark.parametrize(("store_version", "group_size"), [(2, 3), (3, 1)])
def test_records_that_an_older_release_has_deleted_block_no_series_of_removals(
    end_old_release,  # noqa: F811
    store_version,
    group_size,
):
    """store_version is that of the first prune. The second one keeps its records."""
    with open_simulation(*[1] * 9) as simulation:
        hosts = list(simulation.hosts)
        run_rounds(simulation, hosts, 10)
        if store_version == 3:
            end_old_release()
        settings = msgspec.structs.replace(simulation.settings, max_staleness=2)
        commit_change(simulation, hosts[0], settings=settings)
        commit_change(simulation, hosts[0], pruned_round_count=4, extends_window=False)
        end_old_release()
        run_rounds(simulation, hosts, 2)
        stop_hosts(hosts)
        remove_records(hosts, range(4))
        start_hosts(hosts)
        run_rounds(simulation, hosts, 2)
        commit_change(simulation, hosts[0], pruned_round_count=9)

        while len(hosts) > 6:
            hosts, dead = hosts[:-group_size], hosts[-group_size:]
            stop_hosts(dead)
            removed = tuple(host.id for host in dead)
            commit_change(simulation, hosts[0], removed=removed, abandoned_update_owners=removed)

        assert len(hosts[0].ledger.roster.members) == 6
