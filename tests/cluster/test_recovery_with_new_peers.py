"""`hubfleet recover --inventory` with survivors that are no quorum of the new roster."""

import shutil
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest

from hubfleet import Client
from hubfleet.cluster.ports import LOOPBACK_HOST, reserve_ports
from tests.cluster.admin_commands import parse_lines, run_as_admin
from tests.cluster.test_recover import destroy_peers
from tests.cluster.workload import NO_COLLECT_TIMEOUT, WorkloadFactory
from tests.compatibility.stored_fleet import build_command

NEW_NAMES = ["new-1", "new-2", "new-3"]


@pytest.mark.parametrize(
    "is_survivor_off",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the new peers may be re-imaged ones"
            ),
        ),
    ],
)
def test_new_peers_of_a_recovery_start_without_one_survivor(
    create_workload: WorkloadFactory, tmp_path: Path, is_survivor_off: bool
) -> None:
    start_new_peers(
        create_workload, tmp_path, lambda fleet, name: fleet.kill(name) if is_survivor_off else None
    )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the moved survivor may be an old copy")
def test_new_peers_of_a_recovery_start_with_a_moved_survivor(
    create_workload: WorkloadFactory, tmp_path: Path
) -> None:
    def move_survivor(fleet: Any, name: str) -> None:
        while not fleet.clients[name].get_status().roster_version:
            time.sleep(0.1)
        fleet.stop(name)
        directory = fleet.get_peer_directory(name)
        subprocess.run(build_command("prepare-move", directory), check=True)
        shutil.copytree(shutil.move(directory / "data", tmp_path / "source"), directory / "data")
        fleet.start(name)

    start_new_peers(create_workload, tmp_path, move_survivor)


def test_joined_new_peers_restart_without_the_survivors_before_the_first_vote(
    create_workload: WorkloadFactory, tmp_path: Path
) -> None:
    start_new_peers(create_workload, tmp_path, lambda fleet, name: None, restarts_alone=True)


def start_new_peers(
    create_workload: WorkloadFactory,
    tmp_path: Path,
    change_survivor: Callable[[Any, str], None],
    restarts_alone: bool = False,
) -> None:
    workload = create_workload(collect_timeout=NO_COLLECT_TIMEOUT)
    fleet = workload.fleet
    first, second, *lost = fleet.names
    workload.run_rounds(2)
    destroy_peers(workload, *lost)

    with ExitStack() as stack:
        addresses = [f"{LOOPBACK_HOST}:{port}" for port in stack.enter_context(reserve_ports(6))]
        rows = [f"{name},new,{addresses.pop()},{addresses.pop()}" for name in NEW_NAMES]
        (tmp_path / "new.csv").write_text("\n".join(["name,site,address,api_address", *rows]))
        options = "--inventory", tmp_path / "new.csv", "--yes", "--json"
        [report] = parse_lines(run_as_admin(fleet, first, "recover", *options))
        change_survivor(fleet, second)

        def start_process(directory: str) -> subprocess.Popen[bytes]:
            process = stack.enter_context(subprocess.Popen(build_command("run", directory)))
            stack.callback(process.kill)
            fleet.clients[Path(directory).name] = Client.from_peer_directory(directory)
            return process

        processes = list(map(start_process, report["directories"]))
        workload.wait_until_voting(first, *NEW_NAMES)

        if restarts_alone:
            fleet.kill(first)
            fleet.kill(second)
            for process in processes:
                process.kill()
                process.wait()
            for directory in report["directories"]:
                start_process(directory)
            workload.wait_until_voting(*NEW_NAMES)
