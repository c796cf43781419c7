"""The working space must cover what a round really writes: vectors, and an inode for each file."""

import os

import numpy as np
import pytest

from hubfleet.distribution.archive_space import count_rounds_until_full
from hubfleet.storage.local_disk import LocalDisk
from tests.unit.core.builders import create_roster


@pytest.mark.xfail(reason="the working space is counted in model files", raises=AssertionError, strict=True)
def test_disk_with_space_for_five_vectors_of_an_int8_model_is_full():
    model_size = 2**20
    vector_size = model_size * np.dtype(np.float64).itemsize
    assert count_rounds_until_full(create_roster(3, 2), 5 * vector_size, model_size, 1.0) == 0


@pytest.mark.xfail(reason="only bytes are measured", raises=AssertionError, strict=True)
def test_disk_without_free_inodes_has_no_free_space(tmp_path, monkeypatch):
    usage = os.statvfs_result((4096, 4096, 1000, 900, 900, 300, 0, 0, 0, 255))
    monkeypatch.setattr(os, "statvfs", lambda path: usage)
    assert LocalDisk(tmp_path).get_free_bytes() == 0
