import random

import pytest

from hubfleet.consensus.paxos import Acceptor
from hubfleet.errors import ConfigurationError
from hubfleet.runtime.buffers import DIGEST_SIZE, compute_digest
from hubfleet.storage.durable import (
    STORE_VERSION,
    CorruptionError,
    replace_file,
    seal_value,
    stage_replacement,
    unseal_value,
)
from simulator.disk import VirtualDisk

OLD_VALUE, NEW_VALUE = Acceptor(round=1), Acceptor(round=1, promised=(2, 0, 3, 4))
SEALED = seal_value(NEW_VALUE)


def write_value(disk, value):
    disk.run_now(lambda: replace_file(disk, "state", seal_value(value)))


def read_value(disk):
    return unseal_value(disk.run_now(lambda: disk.read("state")), Acceptor)


def test_every_bit_flip_truncation_and_extension_is_detected():
    assert unseal_value(SEALED, Acceptor) == NEW_VALUE
    number = int.from_bytes(SEALED)
    flipped = [(number ^ 1 << bit).to_bytes(len(SEALED)) for bit in range(8 * len(SEALED))]
    truncated = [SEALED[:size] for size in range(len(SEALED))]
    for data in (*flipped, *truncated, SEALED + b"\0", compute_digest(b"")):
        with pytest.raises(CorruptionError, match="checksum mismatch"):
            unseal_value(data, Acceptor)


def test_value_of_another_type_is_corrupt():
    with pytest.raises(CorruptionError, match="Expected"):
        unseal_value(seal_value("text"), Acceptor)


def test_other_store_version_is_a_configuration_error():
    body = bytes([STORE_VERSION + 1]) + SEALED[DIGEST_SIZE + 1 :]
    with pytest.raises(ConfigurationError, match=f"has version {STORE_VERSION + 1}"):
        unseal_value(compute_digest(body) + body, Acceptor)


def test_replaced_file_survives_a_power_loss():
    for seed in range(30):
        disk = VirtualDisk(0.0, random.Random(seed))
        write_value(disk, OLD_VALUE)
        write_value(disk, NEW_VALUE)
        disk.files.lose_power(random.Random(seed))
        assert read_value(disk) == NEW_VALUE


@pytest.mark.parametrize("operation", ["write", "sync_file", "rename", "sync_directory"])
def test_power_loss_during_a_replacement_leaves_the_old_or_the_new_value(monkeypatch, operation):
    def interrupt_operation(*arguments):
        raise RuntimeError("power loss")

    values = set()
    for seed in range(30):
        disk = VirtualDisk(0.0, random.Random(seed))
        write_value(disk, OLD_VALUE)
        monkeypatch.setattr(disk, operation, interrupt_operation)
        with pytest.raises(RuntimeError, match="power loss"):
            write_value(disk, NEW_VALUE)
        disk.files.lose_power(random.Random(seed))
        values.add(read_value(disk))
    assert values == ({OLD_VALUE, NEW_VALUE} if operation == "sync_directory" else {OLD_VALUE})


def test_full_disk_keeps_the_old_value_and_leaves_no_temporary_file():
    disk = VirtualDisk(0.0, random.Random(0))
    write_value(disk, OLD_VALUE)

    def write_to_full_disk():
        with stage_replacement(disk, "state") as temporary_path:
            disk.create(temporary_path)
            disk.is_full = True
            disk.write(temporary_path, 0, [SEALED])

    with pytest.raises(OSError, match="No space left"):
        disk.run_now(write_to_full_disk)
    assert read_value(disk) == OLD_VALUE
    assert list(disk.files.get_files()) == ["state"]
