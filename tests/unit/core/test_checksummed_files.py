import errno
import random

import pytest

from hubfleet.consensus.paxos import Acceptor
from hubfleet.errors import ConfigurationError
from hubfleet.runtime.buffers import DIGEST_SIZE, compute_digest
from hubfleet.storage.durable import (
    STORE_VERSION,
    CorruptionError,
    decode_with_checksum,
    encode_with_checksum,
    is_damage,
    replace_file,
    stage_replacement,
)
from simulator.disk import VirtualDisk

OLD_VALUE, NEW_VALUE = Acceptor(round=1), Acceptor(round=1, promised=(2, 0, 3, 4))
ENCODED = encode_with_checksum(NEW_VALUE)


def write_value(disk, value):
    disk.run_now(lambda: replace_file(disk, "state", encode_with_checksum(value)))


def read_value(disk):
    return decode_with_checksum(disk.run_now(lambda: disk.read("state")), Acceptor)


def test_every_bit_flip_truncation_and_extension_is_detected():
    assert decode_with_checksum(ENCODED, Acceptor) == NEW_VALUE
    number = int.from_bytes(ENCODED)
    flipped = [(number ^ 1 << bit).to_bytes(len(ENCODED)) for bit in range(8 * len(ENCODED))]
    truncated = [ENCODED[:size] for size in range(len(ENCODED))]
    for data in (*flipped, *truncated, ENCODED + b"\0", compute_digest(b"")):
        with pytest.raises(CorruptionError, match="checksum mismatch"):
            decode_with_checksum(data, Acceptor)


def test_value_of_another_type_is_refused_but_is_no_damage():
    with pytest.raises(ConfigurationError, match="no valid Acceptor: Expected") as raised:
        decode_with_checksum(encode_with_checksum("text"), Acceptor)
    assert not isinstance(raised.value, OSError)


def test_corrupt_inode_of_ext4_is_damage():
    assert is_damage(OSError(errno.EUCLEAN, "Structure needs cleaning"))


def test_other_store_version_is_a_configuration_error():
    body = bytes([STORE_VERSION + 1]) + ENCODED[DIGEST_SIZE + 1 :]
    with pytest.raises(ConfigurationError, match=f"has version {STORE_VERSION + 1}"):
        decode_with_checksum(compute_digest(body) + body, Acceptor)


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
            disk.write(temporary_path, 0, [ENCODED])

    with pytest.raises(OSError, match="No space left"):
        disk.run_now(write_to_full_disk)
    assert read_value(disk) == OLD_VALUE
    assert list(disk.files.get_files()) == ["state"]
