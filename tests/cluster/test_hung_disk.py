"""A real peer whose read of an archived file never returns."""

import os
import subprocess
from pathlib import Path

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
