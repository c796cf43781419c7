"""The simulated read, fsync, capacity, restore and arithmetic faults do what their real counterparts do."""

import errno
import hashlib
import random

import numpy as np
import pytest

from hubfleet.ledger.record import ModelManifest
from simulator import FleetConfig, Simulation, create_sites
from simulator.arithmetic import SUM_ERRORS
from simulator.backup import Backup
from simulator.disk import DiskFault, VirtualDisk
from simulator.inode import PAGE_BYTES
from tests.unit.model.reference import apply_delta

OLD_CONTENT = b"o" * 2 * PAGE_BYTES
NEW_CONTENT = b"n" * 2 * PAGE_BYTES


@pytest.fixture
def disk():
    disk = VirtualDisk(0.01, random.Random(0))
    disk.files.replace_files({"a/file": OLD_CONTENT, "b/other": b"b"})
    return disk


def read_file(disk, path="a/file"):
    return disk.run_now(lambda: disk.read(path))


def write_and_sync(disk, data, path="a/file"):
    disk.run_now(lambda: (disk.write(path, 0, [data]), disk.sync_file(path)))


def fail_one_sync(disk):
    disk.sync_fault = DiskFault(errno.ENOSPC)
    with pytest.raises(OSError, match="No space"):
        write_and_sync(disk, NEW_CONTENT)
    disk.sync_fault = None


def test_corrupt_read_flips_one_bit_under_its_prefixes_and_changes_no_content(disk):
    disk.read_fault = DiskFault(None, ("a/",))
    assert (int.from_bytes(read_file(disk)) ^ int.from_bytes(OLD_CONTENT)).bit_count() == 1
    assert read_file(disk, "b/other") == b"b"
    disk.read_fault = None
    assert read_file(disk) == OLD_CONTENT


@pytest.mark.parametrize("loses_power", [False, True])
def test_pages_of_a_failed_fsync_are_readable_until_they_are_dropped(disk, loses_power):
    fail_one_sync(disk)
    write_and_sync(disk, b"x" * 100)
    assert read_file(disk) == b"x" * 100 + NEW_CONTENT[100:]
    assert disk.files.read_durable("a/file") is None
    if loses_power:
        disk.files.lose_power(random.Random(0))
    else:
        disk.files.evict_clean_pages()
    assert read_file(disk) == b"x" * 100 + NEW_CONTENT[100:PAGE_BYTES] + OLD_CONTENT[PAGE_BYTES:]


def test_writing_again_after_a_failed_fsync_is_durable(disk):
    fail_one_sync(disk)
    write_and_sync(disk, NEW_CONTENT)
    assert disk.files.read_durable("a/file") == NEW_CONTENT


def test_write_beyond_the_capacity_fails_until_a_file_is_removed(disk):
    disk.capacity_bytes = len(OLD_CONTENT) + 101
    assert disk.run_now(disk.get_free_bytes) == 100
    write_and_sync(disk, NEW_CONTENT)
    with pytest.raises(OSError, match="No space"):
        write_and_sync(disk, NEW_CONTENT, "b/other")
    assert disk.run_now(disk.get_free_bytes) == 0
    disk.run_now(lambda: disk.remove("a/file"))
    write_and_sync(disk, NEW_CONTENT, "b/other")


@pytest.mark.parametrize(
    ("method", "expected_file", "keeps_directories"),
    [("copy", "new", False), ("move", "old", False), ("overwrite", "current", True), ("merge", "old", True)],
)
def test_restore_method_decides_which_identities_survive(disk, method, expected_file, keeps_directories):
    files = disk.files
    identities, directory = {files.get_file("a/file").identity: "old"}, files.get_inode("a").identity
    backup = Backup(files, uses_hard_links=True)
    assert disk.run_now(lambda: disk.is_shared("a/file"))
    disk.run_now(lambda: (disk.create("a/file"), disk.create("a/newer")))
    identities[files.get_file("a/file").identity] = "current"
    backup.restore(method)
    assert read_file(disk) == OLD_CONTENT
    assert identities.get(files.get_file("a/file").identity, "new") == expected_file
    assert (files.get_inode("a").identity == directory) == keeps_directories
    assert (files.find_inode("a/newer") is not None) == keeps_directories
    assert not disk.run_now(lambda: disk.is_shared("a/file"))


@pytest.mark.parametrize("kind", [*SUM_ERRORS, "model", "sha256"])
def test_wrong_arithmetic_affects_only_its_host(kind):
    with Simulation(FleetConfig(create_sites(4))) as simulation:
        simulation.start_all()
        faulty, healthy = simulation.hosts[:2]
        layout, model = healthy.peer.components.layout, simulation.initial_model
        vector = np.ones(simulation.config.coordinate_count, np.float32).tobytes()

        def compute_results():
            total = layout.sum_weighted(0, [(0.5, vector), (0.25, vector)])
            return (
                bytes(total),
                bytes(apply_delta(layout, model, vector)),
                ModelManifest.from_model(model).sha256,
            )

        expected = compute_results()
        fault = faulty.corrupt_arithmetic(kind)
        assert faulty.loop.call_now(compute_results) != expected
        assert healthy.loop.call_now(compute_results) == expected
        assert faulty.loop.call_now(lambda: hashlib.sha256(model).digest()) == expected[2]
        assert fault.error_count == 1


@pytest.mark.parametrize("seed", range(5))
def test_overwriting_restore_survives_a_power_loss(disk, seed):
    backup = Backup(disk.files, uses_hard_links=False)
    disk.run_now(lambda: (disk.create("a/newer"), disk.rename("a/newer", "a/file")))
    identity = disk.files.get_file("a/file").identity
    backup.restore("overwrite")
    disk.files.lose_power(random.Random(seed))
    assert disk.files.get_file("a/file").identity == identity
    assert read_file(disk) == OLD_CONTENT
