"""`hubfleet recover --inventory` with survivors that are no quorum of the new roster."""

import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

import pytest

from hubfleet import Client
from hubfleet.cluster.ports import LOOPBACK_HOST, reserve_ports
from hubfleet.consensus.state import State
from hubfleet.storage.durable import decode_with_checksum
from tests.cluster.admin_commands import parse_lines, run_as_admin
from tests.cluster.test_recover import destroy_peers
from tests.cluster.workload import NO_COLLECT_TIMEOUT, Workload, WorkloadFactory, wait_until
from tests.compatibility.stored_fleet import build_command

NEW_NAMES = ["new-1", "new-2", "new-3"]


@pytest.mark.parametrize("is_survivor_off", [False, True])
def test_new_peers_of_a_recovery_start_without_one_survivor(
    create_workload: WorkloadFactory, tmp_path: Path, is_survivor_off: bool
) -> None:
    start_new_peers(
        create_workload, tmp_path, lambda fleet, name: fleet.kill(name) if is_survivor_off else None
    )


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the new peers may be re-imaged ones")
def test_new_peers_of_a_recovery_start_without_the_first_of_two_survivors(
    create_workload: WorkloadFactory, tmp_path: Path
) -> None:
    with recover_with_new_peers(create_workload, tmp_path) as (workload, directories, start_process):
        first, second = workload.fleet.names[:2]
        wait_until(lambda: workload.get_status(second).roster_version, "the recovery is adopted")
        workload.fleet.kill(first)
        for directory in directories:
            start_process(directory)
        workload.wait_until_voting(second, *NEW_NAMES)


def test_reimaged_new_peers_do_not_vote_with_the_survivor_that_was_off(
    create_workload: WorkloadFactory, tmp_path: Path
) -> None:
    with recover_with_new_peers(create_workload, tmp_path) as (workload, directories, start_process):
        fleet, (first, second) = workload.fleet, workload.fleet.names[:2]
        wait_until(lambda: workload.get_status(second).roster_version, "the recovery is adopted")
        fleet.stop(second)
        images = [shutil.copytree(f"{path}/data", tmp_path / Path(path).name) for path in directories]
        processes = list(map(start_process, directories))
        workload.wait_until_voting(first, *NEW_NAMES)
        fleet.kill(first)
        for process in processes:
            process.kill()
            process.wait()

        fleet.start(second)
        for directory, image in zip(directories, images, strict=True):
            shutil.rmtree(f"{directory}/data")
            shutil.copytree(image, f"{directory}/data")
            start_process(directory)

        wait_until(lambda: workload.get_status(second).heard_peer_count == 4, "the four peers are connected")
        time.sleep(5)
        assert all(workload.get_status(name).is_store_unclaimed for name in NEW_NAMES)
        assert not workload.get_status(second).is_voter


def test_recovery_is_possible_if_the_first_survivor_is_lost_after_the_claims(
    create_workload: WorkloadFactory, tmp_path: Path
) -> None:
    with recover_with_new_peers(create_workload, tmp_path) as (workload, directories, start_process):
        fleet, (first, second) = workload.fleet, workload.fleet.names[:2]
        fleet.kill(second)
        for name, directory in zip(NEW_NAMES, directories, strict=True):
            process = start_process(directory)
            path = Path(directory, "data/state")
            wait_until(
                lambda path=path: (
                    path.exists() and not decode_with_checksum(path.read_bytes(), State).is_unused
                ),
                f"{name} has claimed its store",
            )
            process.kill()
            process.wait()
        fleet.kill(first)
        fleet.start(second)
        for directory in directories:
            start_process(directory)
        wait_until(
            lambda: all(
                (status.roster_version, status.heard_peer_count) == (1, 4)
                for status in map(workload.get_status, (second, *NEW_NAMES))
            ),
            "the four peers are connected",
        )

        result = run_as_admin(fleet, second, "recover", "--yes")

        assert result.returncode == 0, result
        workload.wait_until_voting(second, *NEW_NAMES)


@contextmanager
def recover_with_new_peers(
    create_workload: WorkloadFactory, tmp_path: Path
) -> Iterator[tuple[Workload, list[str], Callable[[str], subprocess.Popen[bytes]]]]:
    """Yield the workload, whose first two peers survive, the new directories, and a function that starts one."""
    workload = create_workload(collect_timeout=NO_COLLECT_TIMEOUT)
    fleet = workload.fleet
    first, _, *lost = fleet.names
    workload.run_rounds(2)
    destroy_peers(workload, *lost)

    with ExitStack() as stack:
        addresses = [f"{LOOPBACK_HOST}:{port}" for port in stack.enter_context(reserve_ports(6))]
        rows = [f"{name},new,{addresses.pop()},{addresses.pop()}" for name in NEW_NAMES]
        (tmp_path / "new.csv").write_text("\n".join(["name,site,address,api_address", *rows]))
        options = "--inventory", tmp_path / "new.csv", "--yes", "--json"
        [report] = parse_lines(run_as_admin(fleet, first, "recover", *options))

        def start_process(directory: str) -> subprocess.Popen[bytes]:
            process = stack.enter_context(subprocess.Popen(build_command("run", directory)))
            stack.callback(process.kill)
            fleet.clients[Path(directory).name] = Client.from_peer_directory(directory)
            return process

        yield workload, report["directories"], start_process


def start_new_peers(
    create_workload: WorkloadFactory,
    tmp_path: Path,
    change_survivor: Callable[[Any, str], None],
    restarts_alone: bool = False,
) -> None:
    with recover_with_new_peers(create_workload, tmp_path) as (workload, directories, start_process):
        fleet, (first, second) = workload.fleet, workload.fleet.names[:2]
        change_survivor(fleet, second)
        processes = list(map(start_process, directories))
        workload.wait_until_voting(first, *NEW_NAMES)

        if restarts_alone:
            fleet.kill(first)
            fleet.kill(second)
            for process in processes:
                process.kill()
                process.wait()
            for directory in directories:
                start_process(directory)
            workload.wait_until_voting(*NEW_NAMES)
