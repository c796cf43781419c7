"""Rule S10: unused directories found a fleet only all together, or on the order of `hubfleet start`."""

import shutil
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

import pytest

from hubfleet import Client
from hubfleet.cluster.ports import LOOPBACK_HOST, reserve_ports
from hubfleet.errors import UnavailableError
from testbed.fleet import Fleet
from tests.cluster.admin_commands import (
    copy_admin_with_other_key,
    parse_lines,
    run_as_admin,
    run_through_peer,
)
from tests.cluster.workload import NO_COLLECT_TIMEOUT, Workload, WorkloadFactory, wait_until
from tests.compatibility.stored_fleet import build_command


def save_images(fleet: Fleet) -> Path:
    """Copy the peer directories as `init` wrote them."""
    return shutil.copytree(fleet.directory / "fleet" / "peers", fleet.directory / "images")


def reimage_peers(fleet: Fleet, image_directory: Path, *names: str) -> None:
    for name in names:
        shutil.rmtree(fleet.get_peer_directory(name))
        shutil.copytree(image_directory / name, fleet.get_peer_directory(name))


def assert_nothing_is_reported(workload: Workload, *names: str) -> None:
    """Watch for longer than a peer with an intact store waits before it reports as isolated."""
    fleet = workload.fleet
    for name in names:
        workload.get_status(name)
    deadline = time.monotonic() + 3 * fleet.settings.failure_timeout
    while time.monotonic() < deadline:
        for name in names:
            status = workload.get_status(name)
            assert (status.state, status.round, status.is_voter) == ("recovering", None, False)
        time.sleep(0.1)
    assert not any((fleet.stores[name].path / "model.safetensors").exists() for name in names)


def start_and_train(workload: Workload) -> tuple[Path, int]:
    """Return the unused images, and the latest round."""
    fleet, image_directory = workload.fleet, save_images(workload.fleet)
    fleet.start(*fleet.names)
    workload.wait_until_voting(*fleet.names)
    return image_directory, workload.run_rounds(2)


def test_status_of_waiting_reimaged_peers_names_a_remedy_that_prevents_a_second_founding(
    create_workload: WorkloadFactory,
) -> None:
    workload = create_workload(peer_count=4, start=False, collect_timeout=NO_COLLECT_TIMEOUT)
    fleet = workload.fleet
    image_directory, _ = start_and_train(workload)
    fleet.kill(*fleet.names)
    reimage_peers(fleet, image_directory, *fleet.names)
    first, *others = fleet.names
    fleet.start(first)
    wait_until(lambda: workload.get_status(first).is_fleet_unfounded, f"{first} waits")

    remedy = "stop this peer, delete its unused data/ and start it"
    assert remedy in run_through_peer(fleet, first, "status").stdout
    fleet.stop(first)
    shutil.rmtree(fleet.stores[first].path)
    fleet.start(*fleet.names)

    assert_nothing_is_reported(workload, first, *others)
    assert remedy not in fleet.clients[first].get_health().summary


def test_reimaged_majority_does_not_found_the_fleet_again(create_workload: WorkloadFactory) -> None:
    workload = create_workload(start=False, collect_timeout=NO_COLLECT_TIMEOUT)
    fleet = workload.fleet
    image_directory, latest_round = start_and_train(workload)
    reimaged, intact = fleet.names[:3], fleet.names[3:]
    first_hash = fleet.clients[intact[0]].get_round(1).record_hash
    fleet.kill(*fleet.names)
    reimage_peers(fleet, image_directory, *reimaged)

    fleet.start(*reimaged)

    assert_nothing_is_reported(workload, *reimaged)
    fleet.start(intact[0])
    workload.get_status(intact[0])
    result = run_as_admin(fleet, reimaged[0], "start")
    assert result.returncode == 1 and "already started" in result.stderr
    wait_until(lambda: all(workload.get_status(n).fence_reason for n in reimaged), "the images are fenced")
    fleet.start(intact[1])
    workload.wait_for_round(latest_round, *intact)
    parse_lines(run_as_admin(fleet, intact[0], "recover", "--yes", "--json"))
    workload.wait_until_voting(*fleet.names)
    assert {fleet.clients[name].get_round(1).record_hash for name in fleet.names} == {first_hash}


def test_reimaged_peer_reports_nothing_until_it_has_caught_up(create_workload: WorkloadFactory) -> None:
    workload = create_workload(start=False, collect_timeout=NO_COLLECT_TIMEOUT)
    fleet = workload.fleet
    image_directory, latest_round = start_and_train(workload)
    victim, *others = fleet.names
    latest_model = fleet.clients[victim].get_model_file(latest_round)
    fleet.kill(*fleet.names)
    reimage_peers(fleet, image_directory, victim)

    fleet.start(victim)

    assert_nothing_is_reported(workload, victim)
    with pytest.raises(TimeoutError):
        fleet.clients[victim].wait_for_model(timeout=0.5)
    with pytest.raises(UnavailableError):
        fleet.clients[victim].get_model_file(0)
    fleet.start(*others)
    assert workload.wait_for_round(0, victim) == latest_round
    stable_path = fleet.stores[victim].path / "model.safetensors"
    wait_until(stable_path.exists, "the model is published")
    assert stable_path.read_bytes() == latest_model
    assert workload.get_status(victim).fence_reason


def test_start_founds_a_fleet_without_its_absent_peers(create_workload: WorkloadFactory) -> None:
    workload = create_workload(start=False, collect_timeout=NO_COLLECT_TIMEOUT)
    fleet = workload.fleet
    founders, absent = fleet.names[:3], fleet.names[3:]
    via = founders[0]
    fleet.start(*founders[:2])
    workload.get_status(via)
    result = run_as_admin(fleet, via, "start")
    assert result.returncode == 1 and "founding the fleet needs 3" in result.stderr
    fleet.start(founders[2])

    assert_nothing_is_reported(workload, *founders)
    wait_until(lambda: fleet.clients[via].get_health().awaited_peers == absent, "the absent peers are named")
    summary = run_through_peer(fleet, via, "status").stdout
    assert "`hubfleet start`" in summary and all(name in summary for name in absent)
    assert "its fleet has not started" in run_through_peer(fleet, via, "members").stderr
    assert "`hubfleet start`" in run_as_admin(fleet, via, "recover").stdout
    result = run_through_peer(fleet, via, "start", "--admin-directory", copy_admin_with_other_key(fleet))
    assert result.returncode == 1 and "admin key" in result.stderr

    [report] = parse_lines(run_as_admin(fleet, via, "start", "--json"))

    assert report == {"is_changed": True, "founders": founders, "absent": absent}
    workload.wait_until_voting(*founders)
    latest_round = workload.run_rounds(2)
    assert parse_lines(run_as_admin(fleet, via, "start", "--json"))[0]["is_changed"] is False
    fleet.start(*absent)
    assert workload.wait_for_round(0, absent[0]) == latest_round
    workload.wait_until_voting(*absent)  # No round commits meanwhile, so a fence would stay.
    fleet.kill(*founders[1:])
    assert workload.run_rounds() == latest_round + 1


def test_status_names_the_unused_directories_that_wait_for_a_quorum(create_workload: WorkloadFactory) -> None:
    workload = create_workload(start=False, collect_timeout=NO_COLLECT_TIMEOUT)
    fleet = workload.fleet
    (via, founder, absent), unused = fleet.names[:3], fleet.names[3:]
    fleet.start(via, founder, absent)
    workload.get_status(via)
    fleet.found_fleet(via)
    workload.wait_until_voting(via, founder, absent)
    fleet.kill(via, founder, absent)

    fleet.start(via, founder, *unused)

    workload.get_status(via)
    expected = f"waiting for a quorum of started peers: {', '.join(unused)}; start the unreachable peers"
    wait_until(
        lambda: expected in run_through_peer(fleet, via, "status").stdout, "the status names the cause"
    )
    assert run_through_peer(fleet, via, "status").stdout.startswith("stalled: only 2 peers can vote")
    fleet.start(absent)
    workload.wait_until_voting(*fleet.names)


def test_recovered_fleet_continues_before_all_its_new_peers_have_started(
    create_workload: WorkloadFactory,
) -> None:
    workload = create_workload(collect_timeout=NO_COLLECT_TIMEOUT)
    fleet, survivors = workload.fleet, workload.fleet.names[:2]
    latest_round = workload.run_rounds()
    fleet.kill(*fleet.names[2:])
    with ExitStack() as stack:
        addresses = [f"{LOOPBACK_HOST}:{port}" for port in stack.enter_context(reserve_ports(6))]
        rows = [f"new-{index},new,{addresses.pop()},{addresses.pop()}" for index in range(3)]
        (inventory_path := fleet.directory / "new.csv").write_text(
            "\n".join(["name,site,address,api_address", *rows])
        )
        [report] = parse_lines(
            run_as_admin(fleet, survivors[0], "recover", "--inventory", inventory_path, "--yes", "--json")
        )

        process = stack.enter_context(subprocess.Popen(build_command("run", report["directories"][0])))
        stack.callback(process.kill)

        fleet.clients["new-0"] = Client.from_peer_directory(report["directories"][0])
        fleet.names.append("new-0")
        workload.get_status("new-0")
        fleet.found_fleet("new-0")
        workload.wait_until_voting(*survivors, "new-0")
        assert workload.run_rounds(names=[*survivors, "new-0"]) > latest_round + 1
