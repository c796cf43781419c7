"""Pruning and key renewal as random faults, and the checks that cover them."""

import asyncio
import errno

import pytest

from hubfleet.archive.history import History
from hubfleet.archive.pruning import Pruner
from hubfleet.archive.space import ArchiveSpace
from hubfleet.errors import PrunedError
from hubfleet.ledger.roster import Settings
from simulator import Violation
from simulator.runner import run_seed
from tests.simulation.test_membership import commit_change, run_fleet

SETTINGS = Settings(round_period=0.0, collect_timeout=15.0, max_staleness=1)


def test_seeds_that_prune_and_renew_have_no_violation():
    results = [
        run_seed(seed, (5, 8), change_probability=1.0, maintenance_probability=1.0)
        for seed in range(971000, 971010)
    ]
    assert [(result.seed, result.violation) for result in results if result.violation] == []
    assert any(result.pruned_round_count for result in results)
    assert any(result.renewed_peer_count for result in results)


def run_prune():
    with run_fleet(3, 3, settings=SETTINGS) as simulation:
        simulation.wait_for_round(6, simulation.hosts)
        commit_change(simulation, simulation.hosts[0], pruned_round_count=4)


def test_prune_passes_the_audit():
    run_prune()


def test_pruned_round_that_stays_on_a_disk_is_a_violation(monkeypatch):
    monkeypatch.setattr(Pruner, "_remove_pruned_rounds", lambda pruner: asyncio.sleep(0))
    with pytest.raises(Violation, match=r"the pruned round \d still has files"):
        run_prune()


def test_deletion_before_the_commit_of_a_prune_is_a_violation_on_a_disk_with_space(monkeypatch):
    monkeypatch.setattr(ArchiveSpace, "lacks_working_space", True)
    with pytest.raises(Violation, match=r"P2.*removes"):
        run_prune()


def order_prune_while_syncs_fail(code):
    """Return the replicas of round 1 after every fsync has failed with the errno code during a prune of it."""
    with run_fleet(3, 3, settings=SETTINGS, is_audited=False) as simulation:
        simulation.wait_for_round(6, simulation.hosts)
        for host in simulation.hosts:
            host.fail_syncs(code)
        via = simulation.hosts[0]
        request = simulation.operator.submit(via, simulation.operator.sign_change(via, pruned_round_count=4))
        simulation.run_for(30.0)
        assert request.round is None and len(simulation.list_round_replicas(4)) >= 5
        return simulation.list_round_replicas(1)


@pytest.mark.parametrize(("code", "replica_count"), [(errno.ENOSPC, 0), (errno.EDQUOT, 0), (errno.EIO, 5)])
def test_pending_prune_deletes_only_if_an_fsync_reports_a_lack_of_space(code, replica_count):
    assert len(order_prune_while_syncs_fail(code)) == replica_count


def test_deletion_before_the_commit_of_a_prune_is_a_violation_after_another_fsync_error(monkeypatch):
    monkeypatch.setattr("hubfleet.consensus.state.is_out_of_space", lambda error: True)
    with pytest.raises(Violation, match=r"P2.*removes"):
        order_prune_while_syncs_fail(errno.EIO)


def test_deletion_for_a_prune_that_is_signed_after_the_last_space_error_is_a_violation(monkeypatch):
    monkeypatch.setattr(ArchiveSpace, "lacks_working_space", True)
    with pytest.raises(Violation, match=r"P2.*removes"), run_fleet(3, 3, settings=SETTINGS) as simulation:
        faults = [host.fail_syncs() for host in simulation.hosts]
        simulation.run_until(lambda: all(fault.error_count for fault in faults), 120, "ENOSPC on each host")
        for host in simulation.hosts:
            host.repair_syncs()
        simulation.wait_for_round(6, simulation.hosts)
        commit_change(simulation, simulation.hosts[0], pruned_round_count=4)


def test_retained_round_that_is_reported_as_pruned_is_a_violation(monkeypatch):
    monkeypatch.setattr(
        History, "is_pruned", lambda history, number: 0 < number == history._context.roster.pruned_round_count
    )
    with pytest.raises(Exception, match=r"P2|was pruned"):
        run_prune()


def test_revoked_key_is_locked_out_and_the_renewed_one_is_not():
    with run_fleet(3, 3, is_audited=False) as simulation:
        renewed, outdated = simulation.hosts[1:3]
        for host in (renewed, outdated):
            host.renew_key()
        round_number = commit_change(simulation, simulation.hosts[0], renewed=[renewed, outdated])
        outdated.kill()
        outdated.keyring.key_generation = 0
        outdated.start()

        simulation.wait_for_round(round_number + 2, [renewed])

        assert "superseded" in outdated.get_status().denial_reason
        assert renewed.get_status().denial_reason is None


def test_update_of_a_retained_round_that_is_reported_as_pruned_is_a_violation():
    with run_fleet(3, 3, settings=SETTINGS, is_audited=False) as simulation:
        host, checker = simulation.hosts[0], simulation.monitor.exactly_once
        host.pause()
        simulation.wait_for_round(simulation.history.latest_round + 1)
        host.resume()
        simulation.wait_for_round(8, simulation.hosts)
        round_number, update = next(
            (view.round, update)
            for view in simulation.history.views.values()
            for update in view.updates
            if update.base_round + 1 < view.round
        )
        commit_change(simulation, host, pruned_round_count=round_number)
        assert (
            simulation.call_peer(host, lambda peer: peer.get_update(update.update_id)).round == round_number
        )

        with pytest.raises(Violation, match="was refused"):
            submission = checker.acknowledgements[update.update_id].submission
            checker.check_refusal(host, submission, PrunedError("pruned"), host.reported_round)
            simulation.run_for(1.0)


@pytest.mark.parametrize("suffix", [".record", ".safetensors"])
def test_prune_deletes_a_file_whose_directory_fsync_failed(suffix, monkeypatch):
    with run_fleet(3, 3, 3, settings=SETTINGS) as simulation:
        simulation.wait_for_round(8, simulation.hosts)
        host, *_ = simulation.list_other_hosts(simulation.list_round_replicas(1))

        def fail_sync(path):
            raise OSError(errno.ENOSPC, "No space left on device", path)

        async def store_file(peer):
            commit = await peer.components.history.fetch_commit(1)
            model = await peer.components.history.fetch_model(commit)
            with monkeypatch.context() as patches, pytest.raises(OSError, match="'rounds'"):
                patches.setattr(host.disk, "sync_directory", fail_sync)
                if suffix == ".record":
                    await peer.components.store.save_commit(commit)
                else:
                    await peer.components.store.save_model(1, commit.record.body.model.sha256, model)
            return list_paths()

        def list_paths():
            return [path for path in host.disk.files.get_files() if "/0000000001" in path]

        (path,) = simulation.call_peer(host, store_file)
        assert path.endswith(suffix)

        commit_change(simulation, host, pruned_round_count=4)

        simulation.run_until(lambda: not list_paths(), 30, f"the deletion of {path}")
