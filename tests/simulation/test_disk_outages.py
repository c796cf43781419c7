"""A disk that fails, hangs or recovers must not keep models from the healthy peers."""

import errno

import pytest

from hubfleet.api.metrics import PeerMetrics
from hubfleet.ledger.roster import Settings
from simulator import Simulation
from simulator.config import create_sites
from simulator.filesystem import make_os_error
from simulator.store import get_model_paths
from tests.simulation.fleets import create_config, run_to_round
from tests.simulation.test_archive_repair import run_fleet
from tests.simulation.test_failed_disks import hang_disk
from tests.simulation.test_membership import commit_change
from tests.simulation.test_recovery import open_simulation, recover_fleet


def test_saved_round_is_served_while_the_disk_of_its_first_replica_hangs():
    with run_fleet(*[1] * 7) as simulation:
        via = simulation.list_other_hosts(simulation.list_round_replicas(1))[0]
        first_name = simulation.call_peer(via, lambda peer: peer.get_holders(1))[0]
        hang_disk(simulation.hosts_by_name[first_name])
        start_time = simulation.now

        assert len(simulation.call_peer(via, lambda peer: peer.get_holders(1))) >= 4
        assert simulation.now - start_time < 10 * Settings().heartbeat_interval


def test_model_is_read_while_the_disks_of_all_replicas_but_the_last_hang():
    with run_fleet(*[1] * 11, round_count=12) as simulation:
        via = simulation.list_other_hosts(simulation.list_round_replicas(1))[0]
        for peer_id in via.peer.components.history.select_live_replicas(1)[:-1]:
            hang_disk(simulation.hosts[peer_id])
        start_time = simulation.now

        async def fetch_model(peer):
            history = peer.components.history
            return await history.fetch_model(await history.fetch_commit(1))

        assert simulation.call_peer(via, fetch_model)
        assert simulation.now - start_time < 15 * Settings().heartbeat_interval


@pytest.mark.parametrize("prefix", ["archive/0000000001-", "archive/0000000001."], ids=["model", "record"])
def test_round_returns_after_a_transient_read_error_on_all_replicas(prefix):
    with run_fleet(*[1] * 7) as simulation:
        replicas = simulation.list_round_replicas(1)
        for host in replicas:
            host.corrupt_reads(errno.EIO, (prefix,))
        assert simulation.call_peer(replicas[0], lambda peer: peer.components.history.find_replicas(1)) == []
        simulation.run_for(60.0)
        for host in replicas:
            host.repair_reads()

        simulation.run_for(120.0)

        assert len(simulation.call_peer(replicas[0], lambda peer: peer.get_holders(1))) == 5


@pytest.mark.parametrize("has_votes", [False, True], ids=["parent model", "voted model"])
def test_fleet_continues_after_a_transient_read_error_on_all_peers(has_votes):
    with run_fleet(*[1] * 5) as simulation:
        hosts = simulation.hosts
        if has_votes:
            for host in hosts:  # No peer learns of a commit, so the next ballot must report the votes.
                host.peer.components.records.commit = lambda record_hash, voters: None
            simulation.run_until(
                lambda: all(host.peer.components.state.saved.acceptor.vote for host in hosts), 60, "the votes"
            )
        for host in hosts:
            host.corrupt_reads(errno.EIO, ("rounds/", "archive/"))
            host.loop.create_task(host.peer.components.history.verify_round(host.ledger.round))
        simulation.run_for(200.0)
        for host in hosts:
            host.repair_reads()
            vars(host.peer.components.records).pop("commit", None)

        simulation.wait_for_round(simulation.history.latest_round + 3, hosts)

        assert len(simulation.call_peer(hosts[0], lambda peer: peer.get_holders(1))) == 5


def test_failed_removal_of_a_pruned_model_is_retried(monkeypatch):
    with run_fleet(*[1] * 5) as simulation:
        host = simulation.hosts[0]

        def list_pruned_models():
            return [
                name for name in host.disk.files.list_directory("archive") if name.startswith("0000000001-")
            ]

        def remove_unless_archived(path, remove=host.disk.remove):
            if path.startswith("archive/"):
                raise make_os_error(errno.EIO, path)
            remove(path)

        with monkeypatch.context() as patch:
            patch.setattr(host.disk, "remove", remove_unless_archived)
            commit_change(simulation, host, pruned_round_count=3)
            simulation.run_for(30.0)
            assert list_pruned_models()

        simulation.run_for(30.0)

        assert not list_pruned_models()


def restart_quorum_with_an_unreadable_vote(simulation, monkeypatch, do_replacements_fail):
    """Leave 3 of 5 peers running, the first of which cannot read its voted model. Return the voted record."""
    victim, *_ = hosts = simulation.hosts[:3]
    for host in simulation.hosts[3:]:
        host.kill()
    for host in hosts:  # No peer learns of a commit, so the next ballot must report the votes.
        host.peer.components.records.commit = lambda record_hash, voters: None
    simulation.run_until(
        lambda: all(host.peer.components.state.saved.acceptor.vote for host in hosts), 60, "the votes"
    )
    record = victim.peer.components.state.acceptor.decode_voted_record()
    for host in hosts:
        host.kill()
    victim.start()
    simulation.run_for(5.0)
    path = get_model_paths(record.round, record.body.model.sha256.hex())[0]
    files, read = victim.disk.files, victim.disk.read
    bad_inode = files.find_inode(path)

    def read_unless_bad(name, *arguments):
        if files.find_inode(name) is bad_inode or (do_replacements_fail and name == path):
            raise OSError(errno.EIO, "Input/output error")
        return read(name, *arguments)

    monkeypatch.setattr(victim.disk, "read", read_unless_bad)
    for host in hosts[1:]:
        host.start()
    return record


def test_bare_quorum_commits_although_the_file_of_one_voted_model_stays_unreadable(monkeypatch):
    with run_fleet(*[1] * 5) as simulation:
        record = restart_quorum_with_an_unreadable_vote(simulation, monkeypatch, do_replacements_fail=False)

        simulation.wait_for_round(record.round + 1, simulation.hosts[:3])
        assert simulation.history.views[record.round].record_hash == record.hash.hex()


def test_peer_that_can_read_no_copy_of_its_voted_model_reports_its_disk(monkeypatch):
    async def get_metric(peer):
        return PeerMetrics(peer).registry.get_sample_value("hubfleet_storage_failing")

    with run_fleet(*[1] * 5) as simulation:
        hosts = simulation.hosts[:3]
        record = restart_quorum_with_an_unreadable_vote(simulation, monkeypatch, do_replacements_fail=True)
        simulation.run_for(30.0)

        for _ in range(20):
            simulation.run_for(0.7)
            assert [simulation.call_peer(host, get_metric) for host in hosts] == [1, 0, 0]
        monkeypatch.undo()
        simulation.wait_for_round(record.round + 1, hosts)
        assert simulation.call_peer(hosts[0], get_metric) == 0


def test_fleet_continues_after_a_transient_read_error_during_the_start_of_all_peers():
    with run_fleet(*[1] * 5) as simulation:
        for host in simulation.hosts:
            host.kill()
            host.corrupt_reads(errno.EIO, ("rounds/", "archive/"))
            host.start()
        simulation.run_for(30.0)
        last_round = simulation.history.latest_round
        for host in simulation.hosts:
            host.repair_reads()

        simulation.run_for(600.0)

        assert simulation.history.latest_round > last_round


def restart_with_read_errors(host, prefixes):
    host.kill()
    host.corrupt_reads(errno.EIO, prefixes)
    host.start()


def test_votes_that_are_unreadable_at_the_start_are_reported_once_the_reads_succeed():
    with run_fleet(*[1] * 5) as simulation:
        hosts = simulation.hosts
        for host in hosts:  # No peer learns of a commit, so the next ballot must report the votes.
            host.peer.components.records.commit = lambda record_hash, voters: None
        simulation.run_until(
            lambda: all(host.peer.components.state.saved.acceptor.vote for host in hosts), 60, "the votes"
        )
        record = hosts[0].peer.components.state.acceptor.decode_voted_record()
        for host in hosts:
            restart_with_read_errors(host, ("rounds/", "archive/"))
        simulation.run_for(100.0)
        assert [host.get_status().fence_reason for host in hosts] == [None] * len(hosts)
        assert max(host.ledger.round for host in hosts) < record.round
        for host in hosts:
            host.repair_reads()

        simulation.wait_for_round(record.round + 1, hosts)

        assert simulation.history.views[record.round].record_hash == record.hash.hex()


def test_isolated_peer_does_not_report_the_round_before_an_unreadable_one():
    """Each round has updates, so no earlier round has the same model."""
    with Simulation(create_config(create_sites(*[1] * 5)), 0) as simulation:
        run_to_round(simulation, 4)
        host, *others = simulation.hosts
        for other in others:
            other.kill()
        simulation.run_for(10.0)
        held_round = host.get_status().round
        restart_with_read_errors(host, tuple(f"{name}/{held_round:010}-" for name in ("rounds", "archive")))
        simulation.run_for(100.0)
        assert (host.get_status().round, host.get_status().fence_reason) == (None, None)

        host.repair_reads()

        simulation.run_until(lambda: host.get_status().round == held_round, 120, "the held round")


def test_recovery_ends_a_lasting_read_error_of_the_latest_model_on_every_peer():
    async def get_disk_error(peer):
        return peer.components.context.write_failures.get_error()

    with open_simulation(*[1] * 5) as simulation:
        hosts = simulation.hosts
        simulation.run_for(1.0)
        held_round = max(host.get_status().round for host in hosts)
        assert {host.get_status().round for host in hosts} == {held_round}
        prefixes = *(f"{name}/{held_round:010}-" for name in ("rounds", "archive")), "model.safetensors"
        for host in hosts:
            restart_with_read_errors(host, prefixes)
        simulation.run_for(100.0)
        assert [host.get_status().round for host in hosts] == [None] * len(hosts)
        errors = [simulation.call_peer(host, get_disk_error) for host in hosts]

        recover_fleet(simulation, hosts[0])

        simulation.wait_for_round(held_round + 3, hosts)
        assert all(f"cannot read round {held_round}" in error for error in errors)
