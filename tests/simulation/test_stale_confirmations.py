"""A pin, a lease or an acknowledgement must not rely on outdated state (promises P2 and P3)."""

import errno

import numpy as np
import pytest

from hubfleet.aggregation.transfer import Transfers
from hubfleet.aggregation.vector_store import UPDATE_DIRECTORY, VectorKind
from hubfleet.archive.replicas import CopyState
from hubfleet.errors import ConflictError, UnavailableError
from hubfleet.ledger.change import LEASE_TIMEOUT_FACTOR
from hubfleet.ledger.roster import Settings
from tests.simulation import test_update_durability
from tests.simulation.test_absent_replicas import submit_update
from tests.simulation.test_membership import PERIODIC, commit_change, run_fleet, run_rounds, submit_change


def delay_commits(host):
    """Keep host at its ledger, with its links open. Return a function that ends the delay."""
    records = host.peer.components.records
    records.commit = lambda record_hash, voters: None
    records._list_later_sources = list

    def resume_commits():
        del records.commit, records._list_later_sources

    return resume_commits


def stop_updates(simulation):
    simulation.workload.is_submitting = False
    run_rounds(simulation, 2)


def start_undecided_vote(simulation, via, **fields):
    for host in simulation.hosts:
        host.peer.components.voter._may_vote = lambda heartbeat, proposal: False
    submit_change(simulation, via, **fields)
    follower = via.peer.components.follower
    simulation.run_until(lambda: follower.heartbeat and follower.heartbeat.proposal, 60, "the vote")


def test_replica_that_is_one_roster_version_behind_keeps_a_confirmed_pin():
    with run_fleet(2, 2, 1, is_audited=False) as simulation:
        run_rounds(simulation, 3)
        via, replica = simulation.hosts[:2]
        resume_commits = delay_commits(replica)
        commit_change(simulation, via, settings=PERIODIC)

        def request_pin():
            states = simulation.call_peer(
                via,
                lambda peer: peer.components.archive._replicas.request_copies(
                    [1], lambda *_: [replica.id], verified_since=0.0, is_pinned=True
                ),
            )
            return states[1][replica.id] == CopyState.KEPT

        is_confirmed = request_pin()
        assert replica.ledger.roster.version == 0
        resume_commits()
        simulation.run_until(lambda: replica.ledger.roster.version, 120, "the new roster")

        assert is_confirmed or request_pin()
        assert replica.peer.components.archive._copies.is_pinned(1)


def test_lagging_leaving_peer_acknowledges_nothing_during_the_vote_on_its_removal():
    with run_fleet(3, 2, 2, settings=PERIODIC, is_audited=False) as simulation:
        stop_updates(simulation)
        leaving, via = simulation.hosts[0], simulation.hosts[-1]
        resume_commits = delay_commits(leaving)
        simulation.wait_for_round(via.ledger.round + 1, [via])
        start_undecided_vote(simulation, via, removed=[leaving])
        assert leaving.peer.components.drain.is_leaving and leaving.ledger.round < via.ledger.round
        latest_round = via.ledger.round
        via.kill()
        simulation.run_for((LEASE_TIMEOUT_FACTOR + 1) * PERIODIC.failure_timeout)

        resume_commits()
        simulation.network.reset_connections(leaving.id)
        simulation.wait_for_round(latest_round, [leaving])

        with pytest.raises(UnavailableError, match="removing this peer"):
            submit_update(simulation, leaving)


def test_update_whose_directory_fsync_failed_cannot_supersede_an_acknowledged_one(monkeypatch):
    with run_fleet(3, settings=PERIODIC, is_audited=False) as simulation:
        stop_updates(simulation)
        owner = simulation.hosts[0]
        sync_directory = owner.disk.sync_directory

        def fail_update_sync(path):
            if path == UPDATE_DIRECTORY:
                raise OSError(errno.EIO, "Input/output error")
            sync_directory(path)

        monkeypatch.setattr(owner.disk, "sync_directory", fail_update_sync)
        for _ in range(2):
            with pytest.raises(UnavailableError, match="cannot write"):
                submit_update(simulation, owner)
            simulation.run_for(8.0)
        monkeypatch.undo()

        vector = np.ones(simulation.config.coordinate_count, np.float32).tobytes()
        with pytest.raises(ConflictError, match="already pending"):
            simulation.call_peer(owner, lambda peer: peer.submit_update(owner.ledger.round, 1, vector))
        assert submit_update(simulation, owner)


def test_retry_is_not_acknowledged_while_the_update_has_no_second_copy():
    with run_fleet(2, 2, 1, settings=Settings(), is_audited=False) as simulation:
        stop_updates(simulation)
        owner, replica, *others = simulation.hosts
        update_id = submit_update(simulation, owner)
        cut_id = simulation.network.partition([owner.id], [host.id for host in others])
        replica.wipe_disk()
        simulation.run_for(30.0)
        assert test_update_durability.list_replicas(simulation.hosts, update_id) == [owner]

        with pytest.raises(UnavailableError, match="no second peer"):
            submit_update(simulation, owner)

        simulation.network.heal(cut_id)
        simulation.run_for(30.0)
        assert submit_update(simulation, owner) == update_id


def test_drained_peer_does_not_complete_the_partial_copy_of_an_absent_owner(monkeypatch):
    with run_fleet(2, 3, 2, settings=Settings(), is_audited=False) as simulation:
        stop_updates(simulation)
        owner, replica, *others = simulation.hosts
        components = replica.peer.components

        async def wait_for_drain(transfers):
            await components.drain.changed.wait_until(lambda: is_voting)

        is_voting = False
        monkeypatch.setattr(Transfers, "_throttle_site_senders", wait_for_drain)
        for host in others:
            host.peer.components.replicator._transfers.takes_updates = lambda: False
        with pytest.raises(UnavailableError, match="no second peer"):
            submit_update(simulation, owner)
        assert components.vector_store.entries and not components.vector_store.list_complete(
            VectorKind.UPDATE
        )

        def refuse_preparation():
            raise TimeoutError("the owner does not answer PrepareChange")

        owner.peer.components.vector_store.check_responsive = refuse_preparation
        start_undecided_vote(
            simulation, others[-1], removed=[owner, replica], abandoned_update_owners=(owner.id,)
        )
        del owner.peer.components.vector_store.check_responsive
        assert components.drain.is_active and not owner.peer.components.drain.is_active
        is_voting = True
        components.drain.changed.notify()

        with pytest.raises(UnavailableError, match="no second peer"):
            submit_update(simulation, owner)


def list_update_files(host):
    return [name for name in host.disk.files.list_directory(UPDATE_DIRECTORY) if not name.endswith(".tmp")]


def test_copy_that_a_drain_removes_during_its_last_write_leaves_no_file():
    with run_fleet(2, 3, settings=PERIODIC, is_audited=False) as simulation:
        stop_updates(simulation)
        owner, replica = simulation.hosts[:2]
        components = replica.peer.components

        def start_drain(path, size):
            if path.startswith(UPDATE_DIRECTORY) and not components.drain.is_active:
                components.drain._start_lease("test", frozenset())

        replica.disk.on_write = start_drain
        submit_update(simulation, owner)
        simulation.run_for(2.0)

        assert components.drain.is_active
        assert list_update_files(replica) == []


def test_copy_whose_directory_fsync_failed_is_deleted_once_its_update_is_settled():
    with run_fleet(2, 3, settings=PERIODIC, is_audited=False) as simulation:
        replica = simulation.hosts[1]
        sync_directory = replica.disk.sync_directory

        def fail_update_sync(path):
            if path == UPDATE_DIRECTORY:
                raise OSError(errno.EIO, "Input/output error")
            sync_directory(path)

        replica.disk.sync_directory = fail_update_sync
        simulation.run_until(
            lambda: any(name.startswith("0-") for name in list_update_files(replica)), 600, "the copy"
        )
        simulation.run_for(10.0)

        stop_updates(simulation)
        del replica.disk.sync_directory
        run_rounds(simulation, 3)
        simulation.run_for(5.0)

        assert list_update_files(replica) == []
