"""A disk that is read-only, or hangs on one file, still serves what it can (promises P2 and P3)."""

import asyncio
import errno

import pytest

from hubfleet.errors import ConflictError
from simulator import store
from simulator.filesystem import make_os_error
from tests.simulation import test_update_durability
from tests.simulation.test_archive_repair import run_fleet
from tests.simulation.test_failed_disks import find_copies
from tests.simulation.test_membership import run_rounds
from tests.simulation.test_recovery import collect_status
from tests.simulation.test_storage_limits import wait_for_inclusion

WRITE_METHODS = ("create", "write", "rename", "link", "remove", "set_replaced_attribute")


def restart_read_only(monkeypatch, host, is_aborted=False):
    """A file system that is_aborted has become read-only after an error, and also fails each fsync."""

    def raise_read_only(path, *arguments):
        raise make_os_error(errno.EROFS, path)

    host.kill()
    for directory in ("rounds", "updates", "scratch"):
        host.disk.files.create(f"{directory}/1.tmp")
    host.fail_syncs(errno.EROFS, prefixes=("",) if is_aborted else ())
    for name in WRITE_METHODS:
        monkeypatch.setattr(host.disk, name, raise_read_only)
    host.start()


@pytest.mark.parametrize("is_aborted", [False, True])
def test_last_copy_of_an_update_is_included_after_a_restart_on_a_read_only_disk(monkeypatch, is_aborted):
    with test_update_durability.run_fleet() as simulation:
        update_id, owner, replica = find_copies(simulation)
        replica.lose_power()
        restart_read_only(monkeypatch, owner, is_aborted)

        wait_for_inclusion(simulation, update_id)

        assert "Read-only" in owner.get_status().storage_error and not owner.get_status().is_voter
        monkeypatch.undo()
        owner.repair_syncs()
        simulation.run_until(lambda: owner.get_status().is_voter, 60, "the end of the storage error")


@pytest.mark.parametrize("is_aborted", [False, True])
def test_second_copy_of_an_update_is_included_after_a_restart_on_a_read_only_disk(monkeypatch, is_aborted):
    with test_update_durability.run_fleet() as simulation:
        update_id, owner, replica = find_copies(simulation)
        owner.lose_power()
        restart_read_only(monkeypatch, replica, is_aborted)

        wait_for_inclusion(simulation, update_id)


def test_update_of_an_older_store_version_is_included_after_a_restart_on_a_read_only_disk(monkeypatch):
    with test_update_durability.run_fleet() as simulation:
        update_id, owner, replica = find_copies(simulation)
        owner.lose_power()
        monkeypatch.setattr("hubfleet.aggregation.vector_files.FIRST_SYNCING_STORE_VERSION", 255)
        restart_read_only(monkeypatch, replica)

        wait_for_inclusion(simulation, update_id)


def prevent_rewrite(monkeypatch, host, update_id, cause, code):
    """Make host rewrite the file of update_id because of cause, and fail each write to it with the errno code."""
    path, write = store.get_update_path(update_id), host.disk.write

    def write_other_files(target, *arguments):
        if target == path:
            raise make_os_error(code, path)
        write(target, *arguments)

    monkeypatch.setattr(host.disk, "write", write_other_files)
    if cause == "trailer":
        data, size = host.disk.files.read_durable(path), host.peer.layout.vector_size
        host.corrupt_file(path, data[:size] + bytes(len(data) - size))
    else:
        monkeypatch.setattr("hubfleet.aggregation.vector_files.FIRST_SYNCING_STORE_VERSION", 255)
        host.kill()
        host.start()


@pytest.mark.parametrize("code", [errno.EIO, errno.ENOSPC, errno.EROFS], ids=errno.errorcode.get)
@pytest.mark.parametrize("cause", ["version", "trailer"])
@pytest.mark.parametrize("is_owner", [True, False], ids=["owner", "replica"])
def test_last_copy_of_an_update_is_included_although_its_rewrite_fails(monkeypatch, is_owner, cause, code):
    with test_update_durability.run_fleet() as simulation:
        update_id, owner, replica = find_copies(simulation)
        failing, lost = (owner, replica) if is_owner else (replica, owner)
        cut_id = simulation.partition([failing], simulation.list_other_hosts([failing]))
        lost.lose_power()
        prevent_rewrite(monkeypatch, failing, update_id, cause, code)
        simulation.run_for(20.0)

        simulation.heal_partition(cut_id)

        wait_for_inclusion(simulation, update_id)


@pytest.mark.parametrize("cause", ["version", "trailer"])
@pytest.mark.parametrize("is_owner", [True, False], ids=["owner", "replica"])
def test_update_file_counts_as_no_copy_until_its_rewrite_succeeds(monkeypatch, is_owner, cause):
    with test_update_durability.run_fleet() as simulation:
        update_id, owner, replica = find_copies(simulation)
        failing = owner if is_owner else replica

        async def is_stored(peer):
            vector_store = peer.components.vector_store
            return await vector_store.is_stored(vector_store.find_update(update_id))

        prevent_rewrite(monkeypatch, failing, update_id, cause, errno.EROFS)
        simulation.run_for(60.0)

        assert not simulation.call_peer(failing, is_stored)
        assert (
            len(test_update_durability.list_replicas(simulation.list_other_hosts([failing]), update_id)) == 2
        )
        monkeypatch.undo()
        simulation.run_for(10.0)
        assert simulation.call_peer(failing, is_stored)


def test_repeated_write_of_an_update_fails_while_its_directory_cannot_be_synced(monkeypatch):
    with test_update_durability.run_fleet() as simulation:
        update_id, owner, _ = find_copies(simulation)
        restart_read_only(monkeypatch, owner, is_aborted=True)

        async def repeat_write(peer):
            await peer.wait_for_start()
            vector_store = peer.components.vector_store
            with pytest.raises(OSError, match="Read-only"):
                await vector_store.write(vector_store.find_update(update_id), range(0), b"")

        simulation.call_peer(owner, repeat_write)


def test_recovery_does_not_lock_out_the_last_replica_after_its_restart_on_a_read_only_disk(monkeypatch):
    with run_fleet(*[1] * 7) as simulation:
        replica, *lost = simulation.list_round_replicas(1)
        via = simulation.list_other_hosts([replica, *lost])[0]
        for host in lost:
            host.lose_power()
        restart_read_only(monkeypatch, replica)
        simulation.run_for(30.0)

        with pytest.raises(ConflictError, match=f"{replica.name} cannot write"):
            collect_status(simulation, via)

        assert simulation.call_peer(via, lambda peer: peer.get_model(1))


def hang_next_archive_read(host):
    """Return a list that gets the event which ends the read."""
    disk, run, events = host.disk, host.disk.run, []
    read, paths = disk.read, []

    def record_read(path, *arguments):
        paths.append(path)
        return read(path, *arguments)

    async def run_or_hang(function):
        def run_function():
            paths.clear()
            return function(), any(path.startswith("archive/") for path in paths)

        result, has_read_archive = await run(run_function)
        if has_read_archive and host.peer.components.history._verification_lock.locked() and not events:
            events.append(asyncio.Event())
            await events[0].wait()
        return result

    disk.read, disk.run = record_read, run_or_hang
    return events


async def get_disk_error(peer):
    return peer.components.context.write_failures.get_error()


def test_hung_verification_blocks_no_cleanup_and_is_reported():
    with run_fleet(*[1] * 7) as simulation:
        host = simulation.list_round_replicas(1)[0]
        events = hang_next_archive_read(host)
        simulation.run_until(lambda: events, 120, "the hung read")

        run_rounds(simulation, 30)

        assert max(len(item.peer.components.store.recent_rounds) for item in simulation.hosts) <= 5
        assert "has not finished" in simulation.call_peer(host, get_disk_error)

        async def end_read(peer):
            events[0].set()

        archived_count = len(store.list_archive_paths(host.disk.files))
        simulation.call_peer(host, end_read)
        run_rounds(simulation, 5)
        assert simulation.call_peer(host, get_disk_error) is None
        assert len(store.list_archive_paths(host.disk.files)) > archived_count


def test_old_update_that_is_only_in_the_page_cache_survives_failed_rewrites(monkeypatch):
    """Store version 2 confirmed a file after a failed fsync and a restart."""
    with test_update_durability.run_fleet() as simulation:
        update_id, owner, replica = find_copies(simulation)
        cut_id = simulation.partition([replica], simulation.list_other_hosts([replica]))
        owner.lose_power()
        replica.kill()
        files, path = replica.disk.files, store.get_update_path(update_id)
        data = files.read_durable(path)
        files.overwrite_file(path, bytes(len(data)))
        files.write(path, 0, data)
        files.get_file(path).fail_sync()
        monkeypatch.setattr("hubfleet.aggregation.vector_files.FIRST_SYNCING_STORE_VERSION", 255)
        replica.fail_syncs(errno.EIO, prefixes=(path,))
        replica.start()
        simulation.run_for(20.0)

        replica.repair_syncs()
        simulation.run_for(10.0)

        assert files.read_durable(path) == data
        simulation.heal_partition(cut_id)
        wait_for_inclusion(simulation, update_id)


@pytest.mark.parametrize("directory", ["rounds", "archive", "updates"])
def test_start_names_a_failing_directory_fsync_for_as_long_as_it_waits(directory):
    with run_fleet(*[1] * 5) as simulation:
        host = simulation.hosts[0]
        host.kill()
        host.fail_syncs(errno.EIO, prefixes=(f"{directory}/",))
        host.start()
        simulation.run_for(5.0)

        for _ in range(200):
            simulation.run_for(0.1)
            assert f"Input/output error: '{directory}'" in str(host.get_status().storage_error)

        host.repair_syncs()
        simulation.run_until(lambda: host.get_status().is_voter, 60, "the end of the storage error")
