"""`hubfleet recover --inventory` with survivors that are no quorum of the new roster."""

import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from hubfleet import Client
from hubfleet.cluster.ports import LOOPBACK_HOST, reserve_ports
from tests.cluster.admin_commands import parse_lines, run_as_admin
from tests.cluster.test_recover import destroy_peers
from tests.cluster.workload import NO_COLLECT_TIMEOUT, Workload, WorkloadFactory, wait_until
from tests.compatibility.stored_fleet import build_command

NEW_NAMES = ["new-1", "new-2", "new-3"]
Process = subprocess.Popen[bytes]


def start_new_peers(
    workload: Workload, directories: list[str], start_process: Callable[[str], Process]
) -> list[Process]:
    processes = list(map(start_process, directories))
    for name in NEW_NAMES:
        workload.get_status(name)
    return processes


def kill_processes(processes: list[Process]) -> None:
    for process in processes:
        process.kill()
        process.wait()


@pytest.mark.parametrize("survivor_state", ["running", "off", "moved"])
@pytest.mark.parametrize("survivor_index", [0, 1])
def test_start_activates_the_new_peers_of_a_recovery_without_either_survivor(
    create_workload: WorkloadFactory, tmp_path: Path, survivor_state: str, survivor_index: int
) -> None:
    with recover_with_new_peers(create_workload, tmp_path) as (workload, directories, start_process):
        fleet = workload.fleet
        changed, other = fleet.names[survivor_index], fleet.names[1 - survivor_index]
        if survivor_state != "running":
            fleet.kill(changed)
        if survivor_state == "moved":
            data_path = fleet.stores[changed].path
            shutil.copytree(shutil.move(data_path, tmp_path / "source"), data_path)
            fleet.start(changed)
        start_new_peers(workload, directories, start_process)
        wait_until(
            lambda: "`hubfleet start`" in fleet.clients[other].get_health().summary, "the status names it"
        )

        [report] = parse_lines(run_as_admin(fleet, other, "start", "--json"))

        assert {other, *NEW_NAMES} <= set(report["founders"])
        workload.wait_until_voting(other, *NEW_NAMES)
        assert parse_lines(run_as_admin(fleet, other, "start", "--json"))[0]["is_changed"] is False


def test_start_through_a_new_peer_that_has_reached_no_survivor_names_that_cause(
    create_workload: WorkloadFactory, tmp_path: Path
) -> None:
    with recover_with_new_peers(create_workload, tmp_path) as (workload, directories, start_process):
        fleet = workload.fleet
        fleet.kill(*fleet.names[:2])
        start_new_peers(workload, directories, start_process)

        result = run_as_admin(fleet, NEW_NAMES[0], "start")

        assert result.returncode == 1 and "reaches a running member or survivor" in result.stderr


def test_joined_new_peers_restart_without_the_survivors_before_the_first_vote(
    create_workload: WorkloadFactory, tmp_path: Path
) -> None:
    with recover_with_new_peers(create_workload, tmp_path) as (workload, directories, start_process):
        fleet = workload.fleet
        processes = start_new_peers(workload, directories, start_process)
        fleet.bootstrap_fleet(NEW_NAMES[0])
        workload.wait_until_voting(*NEW_NAMES)
        fleet.kill(*fleet.names[:2])
        kill_processes(processes)

        start_new_peers(workload, directories, start_process)

        workload.wait_until_voting(*NEW_NAMES)


def test_reimaged_new_peers_do_not_vote_with_the_survivor_that_was_off(
    create_workload: WorkloadFactory, tmp_path: Path
) -> None:
    with recover_with_new_peers(create_workload, tmp_path) as (workload, directories, start_process):
        fleet, (first, second) = workload.fleet, workload.fleet.names[:2]
        fleet.stop(second)
        images = [shutil.copytree(f"{path}/data", tmp_path / Path(path).name) for path in directories]
        processes = start_new_peers(workload, directories, start_process)
        fleet.bootstrap_fleet(first)
        workload.wait_until_voting(first, *NEW_NAMES)
        parse_lines(run_as_admin(fleet, first, "members", "update", "--max-staleness", "20", "--json"))
        fleet.kill(first)
        kill_processes(processes)

        fleet.start(second)
        for directory, image in zip(directories, images, strict=True):
            shutil.rmtree(f"{directory}/data")
            shutil.copytree(image, f"{directory}/data")
        start_new_peers(workload, directories, start_process)

        wait_until(lambda: workload.get_status(second).heard_peer_count == 4, "the four peers are connected")
        time.sleep(5)
        result = run_as_admin(fleet, second, "start")
        assert result.returncode == 1 and "has seen later rounds" in result.stderr
        assert all(workload.get_status(name).is_store_unclaimed for name in NEW_NAMES)
        assert not workload.get_status(second).is_voter


@pytest.mark.parametrize("command", [["start"], ["recover", "--yes"]], ids=["start", "recover"])
def test_fleet_continues_if_a_survivor_and_the_stores_of_the_new_peers_are_lost(
    create_workload: WorkloadFactory, tmp_path: Path, command: list[str]
) -> None:
    """An empty store is a founder only while every member runs, so only `recover` works without that survivor."""
    with recover_with_new_peers(create_workload, tmp_path) as (workload, directories, start_process):
        fleet, (first, second) = workload.fleet, workload.fleet.names[:2]
        fleet.kill(first)
        for directory in directories:
            shutil.rmtree(f"{directory}/data")
        start_new_peers(workload, directories, start_process)
        wait_until(
            lambda: all(workload.get_status(name).roster_version for name in NEW_NAMES), "the enrolment"
        )
        result = run_as_admin(fleet, second, "start")
        assert result.returncode == 1 and "`hubfleet recover`" in result.stderr
        if command == ["start"]:
            fleet.start(first)
            workload.get_status(first)

        result = run_as_admin(fleet, second, *command)

        assert result.returncode == 0, result
        workload.wait_until_voting(second, *NEW_NAMES)


@contextmanager
def recover_with_new_peers(
    create_workload: WorkloadFactory, tmp_path: Path
) -> Iterator[tuple[Workload, list[str], Callable[[str], Process]]]:
    """Yield the workload, whose first two peers survive, the new directories, and a function that starts one."""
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
        wait_until(lambda: workload.get_status(second).roster_version, "the recovery is adopted")

        def start_process(directory: str) -> Process:
            process = stack.enter_context(subprocess.Popen(build_command("run", directory)))
            stack.callback(process.kill)
            fleet.clients[Path(directory).name] = Client.from_peer_directory(directory)
            return process

        yield workload, report["directories"], start_process
