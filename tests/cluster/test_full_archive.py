"""Rule S9 on real peers with small disks: the fleet stops before its disks fill, and a prune always works."""

import re
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import pytest

from hubfleet.api.client.probing_client import ProbingClient
from hubfleet.cluster.ports import LOOPBACK_HOST, reserve_ports
from hubfleet.errors import PrunedError
from hubfleet.fault_table import QUARANTINE_TIMEOUT_FACTOR
from hubfleet.model.files import encode_weights
from hubfleet.runtime.buffers import DIGEST_SIZE, compute_digest
from tests.cluster.admin_commands import parse_lines, run_as_admin, run_through_peer
from tests.cluster.test_retention import resize_tmpfs
from tests.cluster.test_stores import fill_disk, mount_tmpfs  # noqa: F401
from tests.cluster.workload import NO_COLLECT_TIMEOUT, Workload, WorkloadFactory, create_tensors, wait_until
from tests.compatibility.stored_fleet import build_command

MODEL_SIZE = len(encode_weights(create_tensors(0)))
DELTA_SIZE = sum(values.nbytes for values in create_tensors(0).values())


@pytest.fixture
def start_small_fleet(
    create_workload: WorkloadFactory,
    mount_tmpfs: Callable[[Path], None],  # noqa: F811
) -> Callable[[list[int]], Workload]:
    def start_fleet(model_counts: list[int]) -> Workload:
        """Each peer's disk holds its number of models."""
        workload = create_workload(len(model_counts), start=False, collect_timeout=NO_COLLECT_TIMEOUT)
        fleet = workload.fleet
        for name, model_count in zip(fleet.names, model_counts, strict=True):
            mount_tmpfs(path := fleet.stores[name].path)
            resize_tmpfs(path, str(model_count * MODEL_SIZE))
            (path / "unused").touch()
        fleet.start(*fleet.names)
        workload.wait_until_voting(*fleet.names)
        return workload

    return start_fleet


def run_rounds_until_stalled(workload: Workload) -> int:
    """Return the last round. Every peer has an acknowledged update for it."""
    fleet = workload.fleet
    client = ProbingClient.from_peer_directory(fleet.get_peer_directory(fleet.names[0]))
    for round_number in range(100):
        workload.wait_for_round(round_number, *fleet.names)
        for name in fleet.names:
            workload.submit_update(name, round_number)
        wait_until(
            lambda: client.get_status().round > round_number or client.get_health().level == "stalled",  # noqa: B023
            "the round commits or the fleet stalls",
        )
        if client.get_status().round == round_number:
            return round_number
    raise AssertionError("the fleet did not stall")


def prune_and_resume(workload: Workload) -> None:
    """Prune all but 3 rounds, which is far inside the staleness window, and check every update's outcome."""
    fleet = workload.fleet
    result = run_as_admin(fleet, fleet.names[0], "prune", "--keep", 3, "--yes", "--json", "--timeout", 60)
    [report] = parse_lines(result)
    workload.wait_for_round(report["round"], *fleet.names)
    workload.wait_until_voting(*fleet.names)
    workload.run_rounds(2)
    # For this long after a lack of space, no round waits for that peer. Later rounds must take its updates.
    time.sleep(QUARANTINE_TIMEOUT_FACTOR * fleet.settings.failure_timeout)
    last_round = workload.run_rounds(3)

    client = fleet.clients[fleet.names[-1]]
    assert {client.get_update_status(update_id).state for update_id in workload.acknowledged} == {"committed"}
    with pytest.raises(PrunedError):
        client.get_round(report["oldest_round"] - 1)
    for round_number in range(report["oldest_round"], last_round + 1):
        client.get_model_file(round_number)
    assert run_through_peer(fleet, fleet.names[0], "audit", "--all").returncode == 0


@pytest.mark.parametrize("peer_count", [5, 8])
def test_fleet_without_archive_space_waits_for_a_prune(start_small_fleet, peer_count: int) -> None:
    workload = start_small_fleet([32] * peer_count)
    fleet = workload.fleet
    forecast = run_through_peer(fleet, fleet.names[0], "status").stdout

    last_round = run_rounds_until_stalled(workload)

    summary = run_through_peer(fleet, fleet.names[0], "status").stdout
    assert "stalled: the archive is full" in summary and "hubfleet prune" in summary
    assert all(map(workload.is_voting, fleet.names))
    for round_number in range(last_round + 1):
        assert len(fleet.clients[fleet.names[0]].get_holders(round_number)) >= 3
    parse_lines(run_as_admin(fleet, fleet.names[0], "members", "update", "--hub-count", 3, "--json"))
    prune_and_resume(workload)
    assert last_round / 2 < int(re.search(r"full in (\d+) rounds", forecast)[1]) < 2 * last_round


def test_fleet_without_free_inodes_waits_for_a_prune(start_small_fleet) -> None:
    workload = start_small_fleet([1000] * 5)
    fleet = workload.fleet
    for store in fleet.stores.values():
        subprocess.run(["mount", "-o", "remount,nr_inodes=100", store.path], check=True)

    run_rounds_until_stalled(workload)

    assert "stalled: the archive is full" in run_through_peer(fleet, fleet.names[0], "status").stdout
    prune_and_resume(workload)


def test_disk_of_100_int8_models_has_no_space_for_16_vectors(start_small_fleet, monkeypatch) -> None:
    tensors = {"weight": np.zeros(MODEL_SIZE, np.int8)}
    monkeypatch.setattr("tests.cluster.conftest.create_tensors", lambda seed: tensors)
    workload = start_small_fleet([200] * 4 + [100])

    statuses = map(workload.get_status, workload.fleet.names)

    assert [status.is_disk_full for status in statuses] == [False] * 4 + [True]


def test_dead_box_is_removed_from_a_full_archive_without_the_loss_of_a_round(start_small_fleet) -> None:
    workload = start_small_fleet([32] * 5)
    fleet = workload.fleet
    via, *_, dead = fleet.names
    last_round = run_rounds_until_stalled(workload)
    # No full disk takes this round into its archive.
    parse_lines(run_as_admin(fleet, via, "members", "update", "--hub-count", 3, "--json"))
    fleet.kill(dead)

    parse_lines(run_as_admin(fleet, via, "members", "remove", dead, "--accept-update-loss", dead, "--json"))

    for round_number in range(last_round + 2):
        assert len(fleet.clients[via].get_holders(round_number)) >= 3


def test_one_full_disk_keeps_voting_and_stops_nothing(start_small_fleet) -> None:
    workload = start_small_fleet([200] * 4 + [24])
    small = workload.fleet.names[-1]

    workload.run_rounds(30)

    status = workload.get_status(small)
    assert (status.is_voter, status.storage_error, status.is_disk_full) == (True, None, True)
    workload.verify_history()


def mark_as_version_2(path: Path) -> None:
    """Change the store version in the trailer of an update, which a start must then migrate."""
    data = path.read_bytes()
    start = DELTA_SIZE + 4
    stop = start + int.from_bytes(data[DELTA_SIZE:start], "little")
    body = bytes([2]) + data[start + DIGEST_SIZE + 1 : stop]
    path.write_bytes(data[:start] + compute_digest(body) + body)


def test_prune_works_on_disks_without_a_free_byte(start_small_fleet) -> None:
    """So are the disks that release 0.2.4, or another program, has filled."""
    workload = start_small_fleet([100] * 5)
    fleet = workload.fleet
    last_round = workload.run_rounds(30)
    for name in fleet.names[:-1]:
        workload.submit_update(name, last_round)
    fleet.kill(*fleet.names)
    for name in fleet.names:
        for path in fleet.stores[name].path.glob("**/*.tmp"):  # A start would free these.
            path.unlink()
        for path in fleet.stores[name].path.glob("updates/*"):
            mark_as_version_2(path)
        fill_disk(fleet.stores[name].path / "filler")

    fleet.start(*fleet.names)

    wait_until(
        lambda: all(workload.get_status(name).storage_error for name in fleet.names), "every write fails"
    )
    prune_and_resume(workload)


def test_init_says_when_the_disks_will_be_full(tmp_path: Path) -> None:
    rows = [f"p{index},s{index},127.0.0.1:{7000 + index}" for index in range(10)]
    (tmp_path / "peers.csv").write_text("\n".join(["name,site,address", *rows]))
    (tmp_path / "model").write_bytes(encode_weights(create_tensors(0)))
    options = "--inventory", "peers.csv", "--model", "model", "--output-directory", "fleet"

    result = subprocess.run(build_command("init", *options), capture_output=True, text=True, cwd=tmp_path)

    match = re.search(r"([\d.]+) MB per day.* is full in [\d,]+ rounds \(about", result.stdout)
    assert match and float(match[1]) == pytest.approx(288 * MODEL_SIZE / 2 / 1e6, rel=0.05), result


def test_new_peers_of_a_recovery_copy_every_round_while_the_archive_stays_full(
    start_small_fleet: Callable[[list[int]], Workload], tmp_path: Path
) -> None:
    workload = start_small_fleet([26] * 5)
    fleet, (survivor, *lost) = workload.fleet, workload.fleet.names
    last_round = run_rounds_until_stalled(workload)
    fleet.kill(*lost)

    with ExitStack() as stack:
        addresses = [f"{LOOPBACK_HOST}:{port}" for port in stack.enter_context(reserve_ports(4))]
        rows = [f"{name},new,{addresses.pop()},{addresses.pop()}" for name in ("new-1", "new-2")]
        (tmp_path / "new.csv").write_text("\n".join(["name,site,address,api_address", *rows]))
        options = "--inventory", tmp_path / "new.csv", "--yes", "--json"
        [report] = parse_lines(run_as_admin(fleet, survivor, "recover", *options))
        for directory in report["directories"]:
            stack.callback(stack.enter_context(subprocess.Popen(build_command("run", directory))).kill)
        wait_until(lambda: fleet.clients[survivor].get_status().heard_peer_count == 3, "the new peers run")
        fleet.bootstrap_fleet(survivor)

        client = fleet.clients[survivor]
        wait_until(
            lambda: all(len(client.get_holders(number)) == 3 for number in range(last_round + 1)),
            f"each round up to {last_round} has 3 holders",
        )
        assert (
            client.get_status().is_disk_full
            and client.wait_for_round(report["round"], 60).round == report["round"]
        )
