"""The working space must cover what a round really writes: vectors, and an inode for each file."""

import os

import numpy as np
import pytest

from hubfleet.archive.space import compute_usable_bytes, count_rounds_until_full
from hubfleet.storage.local_disk import LocalDisk
from tests.unit.core.builders import create_roster

MODEL_SIZE = 2**20


@pytest.mark.parametrize(("vector_count", "round_count"), [(5, 0), (16, 0), (17, 8)])
def test_working_space_of_an_int8_model_is_counted_in_vectors(vector_count, round_count):
    vector_size = MODEL_SIZE * np.dtype(np.float64).itemsize
    free_bytes = vector_count * vector_size
    assert (
        count_rounds_until_full(create_roster(3, 2), free_bytes, MODEL_SIZE, vector_size, 1.0) == round_count
    )


@pytest.mark.parametrize(
    ("inode_count", "free_inode_count", "round_count"),
    [(300, 0, 0), (300, 20, 10), (3000, 2000, 900), (0, 0, 900), (300, -1, 900), (-1, 0, 900)],
    ids=["none free", "few free", "bytes are scarcer", "no inode limit", "CephFS", "unknown total"],
)
def test_scarcer_of_bytes_and_inodes_is_usable(
    tmp_path, monkeypatch, inode_count, free_inode_count, round_count
):
    usage = os.statvfs_result(
        (MODEL_SIZE, MODEL_SIZE, 1000, 900, 900, inode_count, free_inode_count, free_inode_count, 0, 255)
    )
    monkeypatch.setattr(os, "statvfs", lambda path: usage)
    disk = LocalDisk(tmp_path)
    usable_bytes = compute_usable_bytes(disk.get_free_bytes(), disk.get_free_inode_count(), MODEL_SIZE)
    assert usable_bytes == round_count * MODEL_SIZE
