"""An older version of a unique file never passes as the original, whatever step a power loss interrupts."""

import os
import random
import subprocess
from contextlib import closing, suppress

import pytest

from hubfleet.storage.durable import decode_with_checksum, encode_with_checksum
from hubfleet.storage.local_disk import LocalDisk
from hubfleet.storage.unique_file import is_same_identity, read_unique_file, replace_unique_file
from simulator.backup import Backup
from simulator.disk import VirtualDisk, _ProcessCrash

PATH = "state"


def write_version(disk, version):
    replace_unique_file(disk, PATH, lambda identity: encode_with_checksum((version, identity)))


def read_version(disk):
    """Return the version, and whether the file passes as the original."""
    data, is_replaced = read_unique_file(disk, PATH)
    version, identity = decode_with_checksum(data, tuple[int, str])
    return version, not is_replaced and is_same_identity(identity, disk.get_identity(PATH))


@pytest.mark.parametrize(
    ("back_up", "restore"),
    [
        ("cp -al data backup", "rm -r data; mv backup data"),
        ("cp -al data backup; chmod a-w backup/state", "cp -alf backup/. data"),
        ("cp -al data backup", "cp backup/state data/state"),
        ("cp -al data backup; cp -r data copy", "rm -r data; mv backup data; cp -r copy/. data"),
        ("cp -al data backup; cp -a data copy", "cp -a copy/. backup; mv backup/state data/state"),
        ("cp -a data backup", "cp -a backup/. data"),
        ("cp -a data backup", "mv backup/state data/state"),
        ("tar -cf backup data", "tar -xf backup"),
        ("tar -cf backup data", "tar --overwrite -xf backup"),
    ],
)
@pytest.mark.parametrize("write_count", [1, 2])
def test_restored_version_is_readable_and_recognized(tmp_path, back_up, restore, write_count):
    with closing(LocalDisk(tmp_path / "data")) as disk:
        write_version(disk, 0)
        subprocess.run(["bash", "-e", "-c", back_up], cwd=tmp_path, check=True)
        assert read_version(disk) == (0, True)
        for version in range(1, write_count + 1):
            write_version(disk, version)
        assert (read_version(disk), os.listdir(tmp_path / "data")) == ((write_count, True), [PATH])

        subprocess.run(["bash", "-e", "-c", restore], cwd=tmp_path, check=True)

        assert read_version(disk) == (0, False)


def test_write_without_a_backup_syncs_one_file_and_one_directory(tmp_path, monkeypatch):
    calls = []
    with closing(LocalDisk(tmp_path)) as disk:
        write_version(disk, 0)
        for name in ("fsync", "fdatasync"):
            monkeypatch.setattr(os, name, lambda descriptor, name=name: calls.append(name))
        write_version(disk, 1)
    assert calls == ["fdatasync", "fsync"]


@pytest.mark.parametrize("operation_count", range(14))
def test_power_loss_neither_damages_the_file_nor_leaves_its_backup_valid(operation_count):
    for seed in range(30):
        disk = VirtualDisk(0.0, random.Random(seed))

        def interrupt_and_continue(disk=disk, rng=random.Random(seed)):  # noqa: B008
            write_version(disk, 0)
            backup = Backup(disk.files, uses_hard_links=True)
            disk.crash_after_operations(operation_count, lambda: None)
            with suppress(_ProcessCrash):
                write_version(disk, 1)
            disk.cancel_crash()
            disk.files.lose_power(rng)
            assert read_version(disk) in ((0, True), (1, True))
            write_version(disk, 2)
            disk.files.lose_power(rng)
            assert read_version(disk) == (2, True)
            backup.restore("merge", [PATH])
            assert read_version(disk) == (0, False)

        disk.run_now(interrupt_and_continue)


def test_identity_without_a_birth_time_matches_the_same_inode():
    assert is_same_identity("12", "12@5.000000001") and not is_same_identity("13", "12@5.000000001")
    assert not is_same_identity("12@5.000000001", "12@5.000000002")
