"""Files that an operator has copied into a store are durable before the peer relies on them (promises P2 and P3)."""

import os
import shutil
import socket
import subprocess
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from hubfleet.provisioning.files import sync_file_system, sync_path
from hubfleet.provisioning.peer_directory import PeerDirectory
from hubfleet.transport.address import parse_address
from tests.cluster.test_stores import fill_disk, mount_tmpfs  # noqa: F401
from tests.cluster.workload import NO_COLLECT_TIMEOUT, WorkloadFactory, wait_until

RUN_WITH_HUNG_SYNC = """
import sys, threading
from hubfleet.provisioning.peer_directory import PeerDirectory
from hubfleet.service.process import run_peer

PeerDirectory.sync_files = lambda *arguments: threading.Event().wait()
run_peer(sys.argv[1], None)
"""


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
    data_path, image, snapshot = fleet.stores[name].path, tmp_path / "disk.img", tmp_path / "snapshot.img"
    source_path = data_path.rename(data_path.with_name("source"))
    subprocess.run(["mkfs.ext4", "-q", image, "64M"], check=True)

    with mount_image(image, data_path):
        shutil.copytree(source_path, data_path, dirs_exist_ok=True)
        fleet.start(name)
        workload.run_rounds_until(lambda: workload.is_voting(name), f"{name} votes")
        fleet.kill(name)
        shutil.copy(image, snapshot)  # The image lacks the dirty pages of its file system.

    with mount_image(snapshot, tmp_path / "snapshot"):
        expected, actual = read_archive(source_path), read_archive(tmp_path / "snapshot")
    assert expected and [item for item in expected if actual.get(item) != expected[item]] == []


@pytest.mark.parametrize("is_running", [False, True], ids=["stopped", "running"])
def test_restored_round_survives_a_power_loss_once_its_peer_confirms_it(
    create_workload: WorkloadFactory, tmp_path: Path, is_running: bool
) -> None:
    if shutil.which("mkfs.ext4") is None:
        pytest.skip("mkfs.ext4 is not installed")
    workload = create_workload(5, start=False, collect_timeout=NO_COLLECT_TIMEOUT)
    fleet, name = workload.fleet, workload.fleet.names[-1]
    data_path, image, snapshot = fleet.stores[name].path, tmp_path / "disk.img", tmp_path / "snapshot.img"
    source_path = data_path.rename(data_path.with_name("source"))
    subprocess.run(["mkfs.ext4", "-q", image, "64M"], check=True)

    with mount_image(image, data_path):
        shutil.copytree(source_path, data_path, dirs_exist_ok=True)
        fleet.start(*fleet.names)
        workload.run_rounds(4)
        wait_until(lambda: len(list(data_path.glob("archive/0000000001*"))) == 2, "round 1 is archived")
        if not is_running:
            fleet.stop(name)
        expected = {path.name: path.read_bytes() for path in data_path.glob("archive/0000000001*")}
        for file_name, content in expected.items():
            (data_path / "archive" / file_name).unlink()
            sync_path(data_path / "archive")  # Otherwise the power loss restores the former file.
            (data_path / "archive" / file_name).write_bytes(content)
        if not is_running:
            fleet.start(name)
        wait_until(lambda: name in fleet.clients[name].get_holders(1), f"{name} confirms round 1")
        fleet.kill(name)
        shutil.copy(image, snapshot)

    with mount_image(snapshot, tmp_path / "snapshot"):
        actual = read_archive(tmp_path / "snapshot")
    assert [item for item in expected if actual.get(item) != expected[item]] == []


def test_peer_listens_while_the_sync_of_its_files_hangs(create_workload: WorkloadFactory) -> None:
    fleet = create_workload(3, start=False).fleet
    directory = PeerDirectory(fleet.get_peer_directory(fleet.names[0]))

    def is_listening() -> bool:
        with socket.socket() as connection:
            return connection.connect_ex(parse_address(directory.config.listen_address)) == 0

    with subprocess.Popen([sys.executable, "-c", RUN_WITH_HUNG_SYNC, directory.path]) as process:
        try:
            assert wait_until(is_listening, "the peer listens")
        finally:
            process.kill()


def test_only_files_of_the_peer_are_synced(
    create_workload: WorkloadFactory, monkeypatch: pytest.MonkeyPatch
) -> None:
    fleet = create_workload(3, start=False).fleet
    directory = PeerDirectory(fleet.get_peer_directory(fleet.names[0]).resolve())
    root, synced_paths = directory.path, set()
    for path in (root / "data/updates/file", root / "data/archive/file", root / "images/file"):
        path.parent.mkdir()
        path.touch()
    (root / "data/state").touch()
    os.mkfifo(root / "data/updates/fifo")
    monkeypatch.setattr(os, "fsync", lambda fd: synced_paths.add(Path(f"/proc/self/fd/{fd}").readlink()))

    directory.sync_files(["updates", "rounds"])

    names = ["peer.toml", "ca.crt", "peer.crt", "peer.key", "api.token", "genesis.msgpack", "data"]
    names += ["initial.safetensors", "data/state", "data/updates", "data/updates/file"]
    assert synced_paths >= {root, root.parent, *(root / name for name in names)}
    assert synced_paths.isdisjoint(root / name for name in ("images/file", "data/archive/file"))


def test_copy_whose_fsync_fails_is_read_from_the_device(
    tmp_path: Path,
    mount_tmpfs: Callable[[Path], None],  # noqa: F811
    caplog: pytest.LogCaptureFixture,
) -> None:
    if shutil.which("mkfs.ext4") is None:
        pytest.skip("mkfs.ext4 is not installed")
    (device_path := tmp_path / "device").mkdir()
    mount_tmpfs(device_path)
    subprocess.run(["mkfs.ext4", "-q", "-O", "^has_journal", device_path / "image", "64M"], check=True)
    directory, content = PeerDirectory(tmp_path / "peer"), os.urandom(2**20)

    with mount_image(device_path / "image", directory.path):
        (path := directory.data_path / "updates/copy").parent.mkdir(parents=True)
        path.touch()
        sync_file_system(directory.path)
        fill_disk(device_path / "ballast")  # The sparse image now refuses each write to a new block.
        path.write_bytes(content)

        directory.sync_files(["updates"])

        assert f"cannot sync {path}" in caplog.text
        is_intact = False
        with suppress(OSError):  # The device returns an error or zeros.
            is_intact = path.read_bytes() == content
        assert not is_intact
