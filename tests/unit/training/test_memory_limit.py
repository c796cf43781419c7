"""memory_limit_mb omits a mapped file on a tmpfs like any other, and counts shared memory without a name."""

import os
import tempfile

import pytest

from tests.unit.training.test_trainer_lifecycle import configure_runner, run_rounds, write_trainer

__all__ = ["configure_runner"]


def test_mapped_data_set_on_a_tmpfs_does_not_count():
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as file:
        if (usage := os.statvfs(file.name)).f_bavail * usage.f_frsize < 10**9:
            pytest.skip("/dev/shm has less than 1 GB free")
        file.truncate(300 * 10**6)
        write_trainer(
            f"self.data = np.memmap({file.name!r}, mode='r')", "self.data[::4096].sum(); time.sleep(1)"
        )
        assert run_rounds(1, memory_limit_mb=250)[1] is None


def test_anonymous_shared_mapping_counts():
    write_trainer(
        "import mmap; self.data = np.frombuffer(mmap.mmap(-1, 300 * 10**6), np.uint8)",
        "self.data[::4096] = 1; time.sleep(30)",
    )
    assert "memory_limit_mb=250" in run_rounds(1, memory_limit_mb=250)[1]


def test_mapping_of_a_replaced_file_on_a_tmpfs_counts():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        if (usage := os.statvfs(directory)).f_bavail * usage.f_frsize < 10**9:
            pytest.skip("/dev/shm has less than 1 GB free")
        path = f"{directory}/data set"
        write_trainer(
            f"self.data = np.memmap({path!r}, mode='w+', shape=300 * 10**6); "
            f"os.unlink({path!r}); open({path!r}, 'w').close()",
            "self.data[::4096] = 1; time.sleep(30)",
        )
        assert "memory_limit_mb=250" in str(run_rounds(1, memory_limit_mb=250)[1])
