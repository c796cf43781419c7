"""A real peer whose read of an archived file never returns."""

import os
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest

from tests.cluster.workload import NO_COLLECT_TIMEOUT, TIMEOUT_SECONDS, WorkloadFactory, wait_until
from tests.compatibility.stored_fleet import build_command


def test_sigterm_ends_a_peer_whose_disk_read_hangs(create_workload: WorkloadFactory, tmp_path: Path) -> None:
    workload = create_workload(3, collect_timeout=NO_COLLECT_TIMEOUT)
    fleet, name = workload.fleet, workload.fleet.names[0]
    workload.run_rounds(4)
    record_path, log_path = fleet.stores[name].path / "archive" / "0000000001.record", tmp_path / "peer.log"
    wait_until(record_path.exists, "round 1 is archived")
    fleet.kill(name)
    record_path.unlink()
    os.mkfifo(record_path)  # Opening it blocks.
    command = build_command("run", fleet.get_peer_directory(name))
    with log_path.open("w") as log_file, subprocess.Popen(command, stderr=log_file) as process:
        try:
            wait_until(lambda: workload.get_status(name).storage_error, "the peer reports the hung read")

            process.terminate()

            assert process.wait(TIMEOUT_SECONDS) == 1
        finally:
            process.kill()
    assert "has not stopped" in log_path.read_text()
    record_path.unlink()
    fleet.start(name)
    workload.wait_until_voting(name)


@pytest.mark.parametrize("file_name", ["genesis.msgpack", "peer.key"])
def test_sigterm_ends_a_peer_whose_disk_hangs_during_its_start(create_workload, file_name):
    fleet = create_workload(3, collect_timeout=NO_COLLECT_TIMEOUT).fleet
    name = fleet.names[0]
    fleet.kill(name)
    path = fleet.get_peer_directory(name) / file_name
    original_path = path.rename(path.with_name("original"))
    os.mkfifo(path, 0o600)

    def open_writer():
        with suppress(OSError):  # It fails until the peer opens the file.
            return os.fdopen(os.open(path, os.O_WRONLY | os.O_NONBLOCK), "wb")

    with subprocess.Popen(build_command("run", path.parent)) as process:
        try:
            with wait_until(open_writer, "the peer reads the file"):
                process.terminate()

                assert process.wait(TIMEOUT_SECONDS) == 1
        finally:
            process.kill()
    original_path.rename(path)
    fleet.start(name)
