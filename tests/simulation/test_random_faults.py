"""Each hardware, restore, capacity and operator fault of the random seeds exposes a planted bug."""

import errno
import re
from dataclasses import replace
from types import SimpleNamespace

import msgspec
import pytest

from hubfleet.aggregation import encoding
from hubfleet.aggregation.vector_files import VectorFiles
from hubfleet.archive.drain import ArchiveDrain, DrainReport
from hubfleet.archive.space import ArchiveSpace
from hubfleet.codec.checksum import ChecksumCalculator
from hubfleet.consensus.catch_up import StartupCatchUp
from hubfleet.dissemination import latest_model
from hubfleet.fault_table import FaultTable
from hubfleet.membership import member_drain
from hubfleet.membership.member_drain import MemberDrain
from hubfleet.peer.peer import Peer
from hubfleet.storage import durable
from simulator.disk import VirtualDisk
from simulator.runner import run_seed

PEER_RANGE = (6, 7)
MAX_SEED_COUNT = 60


def plant_enomem_taken_for_damage(monkeypatch):
    monkeypatch.setattr(durable, "_DAMAGE_ERRORS", (*durable._DAMAGE_ERRORS, errno.ENOMEM))


def plant_unchecked_sums(monkeypatch):
    monkeypatch.setattr(ChecksumCalculator, "find_wrong_offsets", lambda *args: set())
    monkeypatch.setattr(
        encoding, "compute_verified_sum", lambda layout, *args: layout.sum_weighted(*args[:2])
    )


def plant_blame_of_the_next_peer(monkeypatch):
    report_fault = FaultTable.report_fault
    monkeypatch.setattr(
        FaultTable,
        "report_fault",
        lambda table, peer_id, reason: report_fault(table, int(not peer_id), reason),
    )


def plant_repeated_fsync(monkeypatch):
    sync_file = VirtualDisk.sync_file

    def sync_twice(disk, path):
        try:
            sync_file(disk, path)
        except OSError:
            disk.files.sync_file(path)

    monkeypatch.setattr(VirtualDisk, "sync_file", sync_twice)


def plant_unseen_hard_links(monkeypatch):
    monkeypatch.setattr(VirtualDisk, "is_shared", lambda disk, path: False)


def plant_trust_in_unused_bundles(monkeypatch):
    monkeypatch.setattr(StartupCatchUp, "_check_store", lambda catch_up: None)
    monkeypatch.setattr(StartupCatchUp, "_is_sufficient", lambda catch_up, result: True)
    is_registered = StartupCatchUp._is_registered

    def is_registered_with_any_claim_id(catch_up, result):
        """The activation of the earlier store also keeps this one's claim id out of the registry."""
        claim_ids = {catch_up._context.peer_id: catch_up._state.claim_id}
        known = msgspec.structs.replace(result.known, claim_ids=claim_ids)
        return is_registered(catch_up, SimpleNamespace(known=known, registered=result.registered))

    monkeypatch.setattr(StartupCatchUp, "_is_registered", is_registered_with_any_claim_id)


def plant_publication_before_catch_up(monkeypatch):
    monkeypatch.setattr(Peer, "_get_published", lambda peer: peer.components.disseminator.held)


def plant_stable_path_linked_to_the_store(monkeypatch):
    write_public_file = latest_model._write_public_file

    def link_model(disk, public_path, model):
        if not public_path.startswith(latest_model.LATEST_MODEL_PATH):
            return write_public_file(disk, public_path, model)
        path = next(
            path for path, inode in disk.files.get_files().items() if "/" in path and inode.data == model
        )
        disk.remove(public_path)
        return disk.link(path, public_path)

    monkeypatch.setattr(latest_model, "_write_public_file", link_model)


def plant_deletion_to_free_space(monkeypatch):
    measure_space = ArchiveSpace.measure_space

    async def delete_when_full(space):
        await measure_space(space)
        for round_number in list(space._store.archived_rounds) if space.is_full else ():
            await space._store.remove_round(round_number)

    monkeypatch.setattr(ArchiveSpace, "measure_space", delete_when_full)


def plant_removal_without_drain(monkeypatch):
    monkeypatch.setattr(MemberDrain, "is_needed", lambda drain, round_number: False)


def plant_unread_updates(monkeypatch):
    monkeypatch.setattr(VectorFiles, "read_device_block", lambda *args: None)


def plant_removal_that_ignores_silent_replicas(monkeypatch):
    explain_refusal = member_drain.explain_refusal
    monkeypatch.setattr(
        member_drain,
        "explain_refusal",
        lambda ledger, change, loss: explain_refusal(ledger, change, replace(loss, unverified_owners=())),
    )


def plant_trust_in_an_old_round_list(monkeypatch):
    async def keep_round_list(drain):
        pass

    advance = ArchiveDrain.advance

    async def advance_until_complete(drain, roster):
        if drain._last_round < 0 or drain.has_pending_rounds:
            return await advance(drain, roster)
        return DrainReport(0, [], [])

    monkeypatch.setattr(ArchiveDrain, "advance", advance_until_complete)
    monkeypatch.setattr(ArchiveDrain, "list_again", keep_round_list)
    monkeypatch.setattr(ArchiveDrain, "is_complete", lambda drain, change_round: True)


@pytest.mark.parametrize(
    ("plant_bug", "fault_name", "message_pattern"),
    [
        (plant_enomem_taken_for_damage, "corrupt_reads", "fencing .* is fenced with an undamaged store"),
        (plant_unchecked_sums, "corrupt_arithmetic", "P3 .* weight"),
        (plant_blame_of_the_next_peer, "corrupt_arithmetic", "blame"),
        (plant_repeated_fsync, "fail_syncs", "P2 .* is durable only on|P3 .* stored only on"),
        (plant_unseen_hard_links, "restore_backups", "fencing .* is a voter|publication|P4 .* after round"),
        (plant_trust_in_unused_bundles, "reimage_hosts", "fencing .* is a voter"),
        (plant_trust_in_unused_bundles, "erase_majority", "fencing .* is a voter"),
        (plant_publication_before_catch_up, "reimage_hosts", "publication .* after round"),
        (plant_stable_path_linked_to_the_store, "overwrite_stable_path", "P2|fencing"),
        (plant_deletion_to_free_space, "shrink_disks", "P2 .* removes archive/"),
        (plant_removal_without_drain, "remove_replicas", "removal"),
        (plant_unread_updates, "fail_disk_of_isolated_replica", "P3 .* is not replaced"),
        (plant_removal_that_ignores_silent_replicas, "remove_partner_of_reimaged_host", "removal"),
    ],
)
def test_random_fault_exposes_the_planted_bug(monkeypatch, plant_bug, fault_name, message_pattern):
    """The seeds run until the first match, so the test survives a change of the random numbers."""
    plant_bug(monkeypatch)
    violations = (
        run_seed(seed, PEER_RANGE, change_probability=1.0, fault_names=[fault_name]).violation or ""
        for seed in range(MAX_SEED_COUNT)
    )
    assert any(re.match(message_pattern, violation) for violation in violations)


def test_outage_during_a_removal_exposes_trust_in_an_old_round_list(monkeypatch):
    """The leaving hosts must be a quorum, and enough for all copies of a round."""
    plant_trust_in_an_old_round_list(monkeypatch)
    violations = (
        run_seed(seed, (9, 10), change_probability=1.0, fault_names=["interrupt_removal"]).violation or ""
        for seed in range(MAX_SEED_COUNT)
    )
    assert any(violation.startswith("P2") for violation in violations)


def test_one_recovery_ends_the_freeze_of_a_rival_one():
    assert run_seed(1730004629, (5, 12)).violation is None
