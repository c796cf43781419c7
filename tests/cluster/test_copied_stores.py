"""Files that an operator has copied into a store are durable before the peer relies on them (promises P2 and P3)."""

import shutil
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from tests.cluster.workload import NO_COLLECT_TIMEOUT, WorkloadFactory
from tests.compatibility.stored_fleet import build_command


@contextmanager
def mount_image(image: Path, path: Path) -> Iterator[None]:
    path.mkdir()
    result = subprocess.run(["mount", "-o", "loop", image, path], capture_output=True, text=True)
    if result.returncode != 0:
        pytest.skip(f"mounting an image is not permitted: {result.stderr.strip()}")
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", path], check=True)


def read_archive(data_path: Path) -> dict[str, bytes]:
    return {path.name: path.read_bytes() for path in (data_path / "archive").iterdir()}


def test_moved_store_survives_a_power_loss_once_its_peer_votes(
    create_workload: WorkloadFactory, tmp_path: Path
) -> None:
    if shutil.which("mkfs.ext4") is None:
        pytest.skip("mkfs.ext4 is not installed")
    workload = create_workload(5, collect_timeout=NO_COLLECT_TIMEOUT)
    fleet, name = workload.fleet, workload.fleet.names[-1]
    workload.run_rounds(4)
    fleet.stop(name)
    subprocess.run(build_command("prepare-move", str(fleet.get_peer_directory(name))), check=True)
    data_path, image, snapshot = fleet.stores[name].path, tmp_path / "disk.img", tmp_path / "snapshot.img"
    source_path = data_path.rename(data_path.with_name("source"))
    subprocess.run(["mkfs.ext4", "-q", image, "64M"], check=True)

    with mount_image(image, data_path):
        shutil.copytree(source_path, data_path, dirs_exist_ok=True)
        fleet.start(name)
        workload.wait_until_voting(name)
        fleet.kill(name)
        shutil.copy(image, snapshot)  # The image lacks the dirty pages of its file system.

    with mount_image(snapshot, tmp_path / "snapshot"):
        expected, actual = read_archive(source_path), read_archive(tmp_path / "snapshot")
    assert expected and [item for item in expected if actual.get(item) != expected[item]] == []
