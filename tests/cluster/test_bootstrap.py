"""Rule S10: unused directories found a fleet only all together within a day, or on the order of `hubfleet start`."""

import shutil
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

import msgspec
import pytest

from hubfleet import Client
from hubfleet.cluster.ports import LOOPBACK_HOST, reserve_ports
from hubfleet.errors import UnavailableError
from hubfleet.provisioning.peer_directory import PeerDirectory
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


def age_directories(directory: Path, hours: float) -> None:
    """Let the peer directories under directory appear as if `init` had written them hours ago."""
    for path in directory.iterdir():
        peer = PeerDirectory(path)
        genesis = msgspec.structs.replace(peer.read_genesis(), creation_time=time.time() - 3600 * hours)
        peer.genesis_path.unlink()
        peer.genesis_path.write_bytes(msgspec.msgpack.encode(genesis))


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


def test_status_of_waiting_reimaged_peers_names_a_remedy_that_prevents_a_second_bootstrap(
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

    remedy = "stop this peer and see docs/runbooks.md"
    assert "delete its unused `data/`" in (Path(__file__).parents[2] / "docs" / "runbooks.md").read_text()
    assert remedy in run_through_peer(fleet, first, "status").stdout
    fleet.stop(first)
    shutil.rmtree(fleet.stores[first].path)
    fleet.start(*fleet.names)

    assert_nothing_is_reported(workload, first, *others)
    assert remedy not in fleet.clients[first].get_health().summary


@pytest.mark.parametrize("cause", ["expired", "empty"])
def test_status_of_a_fleet_that_cannot_found_itself_leads_to_a_running_fleet(
    create_workload: WorkloadFactory, cause: str
) -> None:
    workload = create_workload(start=False, collect_timeout=NO_COLLECT_TIMEOUT)
    fleet, via = workload.fleet, workload.fleet.names[0]
    if cause == "expired":
        age_directories(fleet.directory / "fleet" / "peers", 24.1)
    else:
        for name in fleet.names:
            shutil.rmtree(fleet.stores[name].path)
    fleet.start(*fleet.names)
    assert_nothing_is_reported(workload, *fleet.names)
    summary = run_through_peer(fleet, via, "status").stdout
    assert "the fleet waits for `hubfleet start`" in summary and "24 hours" in summary

    [report] = parse_lines(run_as_admin(fleet, via, "start", "--json"))

    assert report == {"is_changed": True, "founders": fleet.names, "absent": []}
    workload.wait_until_voting(*fleet.names)
    workload.run_rounds(2)
    workload.verify_history()


def test_reimaged_first_roster_neither_founds_nor_starts_the_fleet_again(
    create_workload: WorkloadFactory,
) -> None:
    """The later members reach the re-imaged boxes only afterwards, and the history continues without a recovery."""
    workload = create_workload(3, start=False, collect_timeout=NO_COLLECT_TIMEOUT)
    fleet, founders = workload.fleet, list(workload.fleet.names)
    image_directory, _ = start_and_train(workload)
    age_directories(image_directory, 24.1)
    with ExitStack() as stack:
        addresses = [f"{LOOPBACK_HOST}:{port}" for port in stack.enter_context(reserve_ports(8))]
        added, processes = [f"new-{index}" for index in range(4)], []

        def start_process(name: str) -> None:
            directory = fleet.get_peer_directory(name)
            processes.append(stack.enter_context(subprocess.Popen(build_command("run", directory))))
            stack.callback(processes[-1].kill)
            fleet.clients[name] = Client.from_peer_directory(directory)

        for names in (added[:2], added[2:]):
            rows = [f"{name},new,{addresses.pop()},{addresses.pop()}" for name in names]
            (path := fleet.directory / "new.csv").write_text(
                "\n".join(["name,site,address,api_address", *rows])
            )
            parse_lines(run_as_admin(fleet, founders[0], "members", "add", "--inventory", path, "--json"))
            for name in names:
                start_process(name)
            workload.wait_until_voting(*names)
        latest = fleet.clients[founders[0]].get_round(fleet.clients[founders[0]].get_status().round)
        wait_until(
            lambda: all(fleet.clients[name].get_status().roster_version == 2 for name in added), "the roster"
        )
        for process in processes:
            process.kill()
            process.wait()
        fleet.kill(*founders)
        reimage_peers(fleet, image_directory, *founders)

        fleet.start(*founders)

        assert_nothing_is_reported(workload, *founders)
        result = run_as_admin(fleet, founders[0], "start")
        assert result.returncode == 1 and "has seen later rounds" in result.stderr
        for name in added:
            start_process(name)
        workload.wait_until_voting(*added)
        parse_lines(run_as_admin(fleet, added[0], "members", "update", "--max-staleness", "20", "--json"))
        for name in founders:
            assert workload.wait_for_round(latest.round + 1, name) and workload.get_status(name).fork is None
        assert fleet.clients[founders[0]].get_round(latest.round).record_hash == latest.record_hash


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
    # Its API answers before its store is open, and until then the command is refused for a missing report.
    wait_until(lambda: workload.get_status(intact[0]).heard_peer_count > 1, "the intact peer hears another")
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
    fleet.bootstrap_fleet(via)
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
        fleet.bootstrap_fleet("new-0")
        workload.wait_until_voting(*survivors, "new-0")
        assert workload.run_rounds(names=[*survivors, "new-0"]) > latest_round + 1
