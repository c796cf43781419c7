"""The virtual disk loses what the Disk interface allows it to lose, and nothing else."""

import errno
import random

import pytest

from hubfleet.storage.durable import replace_file
from simulator.disk import VirtualDisk
from simulator.loop import Scheduler, VirtualLoop

OLD_CONTENT = b"o" * 300
NEW_CONTENT = b"n" * 300


def create_disk(seed=0):
    disk = VirtualDisk(0.01, random.Random(seed))
    disk.files.replace_files({"a/file": OLD_CONTENT, "b/other": b""})
    return disk


def collect_outcomes(change_files):
    """Return every state that a power loss after change_files(disk) leaves, over 200 seeds."""
    outcomes = []
    for seed in range(200):
        disk = create_disk(seed)
        disk.run_now(lambda disk=disk: change_files(disk))
        disk.files.lose_power(random.Random(seed))
        files = disk.files.copy_files()
        del files["b/other"]
        if files not in outcomes:
            outcomes.append(files)
    return outcomes


def test_unsynced_content_is_dropped_kept_or_torn():
    contents = [
        files["a/file"] for files in collect_outcomes(lambda disk: disk.write("a/file", 0, [NEW_CONTENT]))
    ]
    assert OLD_CONTENT in contents
    assert NEW_CONTENT in contents
    assert any(b"o" in content and b"n" in content for content in contents)


def test_synced_replacement_always_survives():
    outcomes = collect_outcomes(lambda disk: replace_file(disk, "a/file", NEW_CONTENT))
    assert outcomes == [{"a/file": NEW_CONTENT}]


def test_unsynced_directory_operations_are_dropped_independently():
    def create_files(disk):
        disk.create("a/first")
        disk.create("a/second")
        disk.remove("a/file")

    assert len(collect_outcomes(create_files)) == 8


def test_unsynced_rename_is_atomic():
    outcomes = collect_outcomes(lambda disk: disk.rename("a/file", "b/file"))
    assert sorted(outcomes, key=list) == [{"a/file": OLD_CONTENT}, {"b/file": OLD_CONTENT}]


def test_synced_file_is_lost_with_its_unsynced_directory():
    def write_into_new_directory(disk):
        disk.make_directory("c")
        replace_file(disk, "c/file", NEW_CONTENT)
        assert disk.files.read_durable("c/file") is None

    assert {"c/file" in files for files in collect_outcomes(write_into_new_directory)} == {True, False}


def test_identity_survives_rename_and_power_loss_but_not_a_copy():
    disk = create_disk()
    identity = disk.files.get_file("a/file").identity
    disk.run_now(lambda: (disk.rename("a/file", "b/file"), disk.sync_directory("b")))
    disk.files.lose_power(random.Random(0))
    assert disk.run_now(lambda: disk.get_identity("b/file")) == identity
    disk.files.replace_files(disk.files.copy_files())
    assert disk.run_now(lambda: disk.get_identity("b/file")) != identity


def test_crash_inside_a_function_prevents_its_cleanup():
    scheduler, disk = Scheduler(), create_disk()
    loop = VirtualLoop(scheduler, "p0")

    def write_temporary_file():
        try:
            disk.create("a/temporary")
            disk.write("a/temporary", 0, [NEW_CONTENT])
        finally:
            disk.remove("a/temporary")

    disk.crash_after_operations(1, loop.stop)
    task = loop.create_task(disk.run(write_temporary_file))
    scheduler.run_until(10.0)
    assert loop.is_stopped
    assert not task.done()
    assert disk.files.copy_files()["a/temporary"] == b""
    loop.close()


def test_full_disk_refuses_writes():
    disk = create_disk()
    disk.is_full = True
    with pytest.raises(OSError, match="No space") as error:
        disk.run_now(lambda: disk.write("b/other", 0, [NEW_CONTENT]))
    assert error.value.errno == errno.ENOSPC
    assert len(disk.files.get_file("b/other").data) < len(NEW_CONTENT)


def test_blocking_call_outside_run_is_refused():
    with pytest.raises(RuntimeError, match=r"outside Disk\.run"):
        create_disk().read("a/file")


def test_slow_call_ends_when_the_disk_is_fast_again():
    scheduler, disk = Scheduler(), create_disk()
    disk.extra_latency = 1e6
    task = VirtualLoop(scheduler, "p0").create_task(disk.run(lambda: disk.read("a/file")))
    scheduler.run_until(100.0)
    assert not task.done()
    disk.extra_latency = 0.0
    scheduler.run_until(101.1)
    assert task.result() == OLD_CONTENT


@pytest.mark.parametrize("is_content_synced", [True, False])
def test_file_that_survives_a_power_loss_counts_as_durable_only_if_its_content_was_synced(is_content_synced):
    survival_count = 0
    for seed in range(50):
        files, durable_paths = create_disk().files, []
        files.on_durable = durable_paths.append
        files.create("a/new")
        files.write("a/new", 0, NEW_CONTENT)
        if is_content_synced:
            files.sync_file("a/new")
        files.lose_power(random.Random(seed))
        assert durable_paths == []
        files.sync_directory("a")
        has_survived = files.find_inode("a/new") is not None
        assert durable_paths == (["a/new"] if has_survived and is_content_synced else [])
        survival_count += has_survived
    assert survival_count > 0


def test_restored_copy_does_not_count_as_a_file_that_survived_a_power_loss():
    for seed in range(50):
        files, durable_paths = create_disk().files, []
        files.on_durable = durable_paths.append
        files.create("a/new")
        files.lose_power(random.Random(seed))
        files.replace_files({"a/new": OLD_CONTENT})
        files.sync_directory("a")
        assert durable_paths == []


def test_free_bytes_are_settable_and_zero_on_a_full_disk():
    disk = create_disk()
    disk.free_bytes = 1234
    assert disk.run_now(disk.get_free_bytes) == 1234
    disk.is_full = True
    assert disk.run_now(disk.get_free_bytes) == 0
