"""A block-level rollback forks the history. The fleet reports it, and `hubfleet recover` ends it (rule S11)."""

import json
import os
import shutil
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest

from tests.cluster.admin_commands import parse_lines, run_as_admin, run_through_peer
from tests.cluster.workload import NO_COLLECT_TIMEOUT, Workload, WorkloadFactory, wait_until
from tests.programs import find_program

IMAGE_BYTES = 1024 * 2**20  # Sparse. A smaller disk would count as low.


class LoopDisk:
    """An ext4 image. A copy of the unmounted image has the same inodes and times, as a block-level snapshot has."""

    def __init__(self, directory: Path) -> None:
        self._image_path, self._snapshot_path = directory / "disk.img", directory / "snapshot.img"
        self._mount_path: Path | None = None
        with self._image_path.open("wb") as file:
            file.truncate(IMAGE_BYTES)
        subprocess.run([find_program("mkfs.ext4"), "-q", "-O", "^has_journal", self._image_path], check=True)

    def replace_directory(self, path: Path) -> None:
        """Mount the image at path, with the content that path had."""
        original = path.rename(path.with_name("original"))
        path.mkdir()
        self._mount_path = path
        self._mount_image()
        (path / "lost+found").rmdir()
        shutil.copytree(original, path, dirs_exist_ok=True)

    def take_snapshot(self) -> None:
        self._copy_unmounted(self._image_path, self._snapshot_path)

    def restore_snapshot(self) -> None:
        self._copy_unmounted(self._snapshot_path, self._image_path)

    def close(self) -> None:
        if self._mount_path and self._mount_path.is_mount():
            subprocess.run(["umount", "--lazy", self._mount_path], check=True)
        self._image_path.unlink()
        self._snapshot_path.unlink(missing_ok=True)

    def _mount_image(self) -> None:
        subprocess.run(["mount", "-o", "loop", self._image_path, self._mount_path], check=True)

    def _copy_unmounted(self, source: Path, target: Path) -> None:
        # Another process's mount namespace can keep the file system alive after umount. It then flushes
        # nothing, and mounting the same inode again would find the old loop device with its cache.
        subprocess.run(["sync", "--file-system", self._mount_path], check=True)
        subprocess.run(["umount", self._mount_path], check=True)
        target.unlink(missing_ok=True)
        subprocess.run(["cp", "--sparse=always", source, target], check=True)
        self._mount_image()


@pytest.fixture
def loop_disk(tmp_path: Path) -> Iterator[LoopDisk]:
    if os.geteuid() != 0:
        pytest.skip("mounting a disk image needs root")
    if not Path("/dev/loop-control").exists() and os.environ.get("CI") != "true":
        pytest.skip("mounting a disk image needs loop devices")
    disk = LoopDisk(tmp_path)
    yield disk
    disk.close()


@dataclass(frozen=True)
class ForkedFleet:
    workload: Workload
    first_round: int
    minority: list[str]
    majority: list[str]
    minority_hashes: list[str]
    """The record hashes of the minority's rounds, from first_round on."""
    majority_hashes: list[str]
    minority_workload: Workload


def create_fork(
    create_workload: WorkloadFactory, disk: LoopDisk, minority_round_count: int, majority_round_count: int
) -> ForkedFleet:
    """Two peers commit rounds with a third. That one is rolled back, and commits others with the remaining two."""
    workload = create_workload(start=False, collect_timeout=NO_COLLECT_TIMEOUT)
    fleet = workload.fleet
    minority, restored, others = fleet.names[:2], fleet.names[2], fleet.names[3:]
    disk.replace_directory(fleet.stores[restored].path)
    fleet.start(*fleet.names)
    workload.wait_until_voting(*fleet.names)
    workload.run_rounds(2)
    first_round = len(workload.verify_history())  # A deferred update could start that round before the stop.
    fleet.stop(*fleet.names)
    disk.take_snapshot()
    hashes, workloads = [], []
    for names, round_count in ((minority, minority_round_count), (others, majority_round_count)):
        disk.restore_snapshot()
        fleet.start(*names, restored)
        workloads.append(side := Workload(fleet))
        side.acknowledged = dict(workload.acknowledged)
        side.wait_until_voting(*names, restored)
        assert side.wait_for_round(0, *names, restored) == first_round - 1
        rounds = range(first_round, side.run_rounds(round_count) + 1)
        hashes.append([fleet.clients[restored].get_round(number).record_hash for number in rounds])
        if names is minority:
            fleet.stop(*names, restored)
    assert hashes[0][0] != hashes[1][0]
    fleet.start(*minority)
    return ForkedFleet(workloads[1], first_round, minority, [restored, *others], *hashes, workloads[0])


def wait_until_reported(forked: ForkedFleet, names: list[str]) -> None:
    """Every peer names the round, both sides and the next step."""
    expected_parts = [f"forked in round {forked.first_round}", "hubfleet recover"]
    expected_parts += [", ".join(sorted(side)) for side in (forked.minority, forked.majority)]
    clients = forked.workload.fleet.clients
    for name in names:
        wait_until(
            lambda name=name: all(part in clients[name].get_health().summary for part in expected_parts),
            f"{name} reports the fork",
        )
        assert clients[name].get_health().level != "healthy"
        assert "\nhubfleet_forked 1.0" in clients[name].get_metrics()


def list_hashes(forked: ForkedFleet, name: str, count: int) -> list[str]:
    client = forked.workload.fleet.clients[name]
    return [client.get_round(forked.first_round + index).record_hash for index in range(count)]


def assert_minority_is_stopped(forked: ForkedFleet) -> None:
    for name in forked.minority:
        last_round = forked.workload.wait_for_round(0, name)
        assert last_round == forked.first_round + len(forked.minority_hashes) - 1
        assert list_hashes(forked, name, len(forked.minority_hashes)) == forked.minority_hashes
        assert not forked.workload.get_status(name).is_voter


def assert_fleet_is_whole(forked: ForkedFleet, workload: Workload, expected_hashes: list[str]) -> None:
    fleet = workload.fleet
    wait_until(lambda: not any(workload.get_status(name).fork for name in fleet.names), "the fork has ended")
    workload.wait_until_voting(*fleet.names)
    for _ in range(2):
        base_round = workload.wait_for_round(0, *fleet.names)
        workload.wait_for_round(base_round, *fleet.names)
        for name in fleet.names:  # A rejoined peer takes updates only for a model that it has served.
            fleet.clients[name].get_model_file(base_round)
        last_round = workload.run_rounds()
    for name in fleet.names:
        assert list_hashes(forked, name, len(expected_hashes)) == expected_hashes
        published_path = fleet.stores[name].path / "model.safetensors"
        model = fleet.clients[name].get_model_file(last_round)
        wait_until(
            lambda path=published_path, model=model: path.read_bytes() == model, "the model is published"
        )
    client = fleet.clients[fleet.names[0]]
    wait_until(
        lambda: all(len(client.get_holders(n)) == 5 for n in range(last_round)), "the archive is repaired"
    )
    workload.verify_history()
    wait_until(lambda: client.get_health().level == "healthy", "the fleet is healthy")


def count_abandoned_records(forked: ForkedFleet, name: str) -> int:
    return len(list(forked.workload.fleet.stores[name].path.glob("abandoned/*/*.record")))


def test_returning_minority_stops_and_rejoins_after_a_recovery(
    loop_disk: LoopDisk, create_workload: WorkloadFactory
) -> None:
    forked = create_fork(create_workload, loop_disk, minority_round_count=2, majority_round_count=5)
    workload, fleet = forked.workload, forked.workload.fleet

    workload.wait_for_round(0, *forked.minority)
    assert_minority_is_stopped(forked)
    wait_until_reported(forked, fleet.names)
    workload.run_rounds(1, forked.majority)  # Promise P5.
    for name in (forked.minority[0], forked.majority[1]):
        result = run_through_peer(fleet, name, "audit", "--all", "--json")
        assert result.returncode == 1 and json.loads(result.stdout)["violations"][0]["check"] == "fork", (
            result
        )

    for side in (forked.minority, forked.majority):  # Each side remembers the fork without the other.
        fleet.kill(*fleet.list_running())
        fleet.start(*side)
        wait_until_reported(forked, side)
    workload.wait_until_voting(*forked.majority)
    fleet.start(forked.minority[0])
    wait_until_reported(forked, forked.minority[:1])

    preview = run_as_admin(fleet, forked.majority[0], "recover").stdout
    assert f"rounds {forked.first_round} to {forked.first_round + 1} of {forked.minority[0]}." in preview, (
        preview
    )
    assert f"{forked.minority[1]}, which did not answer" in preview and "Nothing has changed" in preview
    assert not workload.get_status(forked.minority[0]).fence_reason
    [report] = parse_lines(run_as_admin(fleet, forked.majority[0], "recover", "--yes", "--json"))

    assert (report["removed"], report["fork"]["rejoining"]) == ([], forked.minority[:1])
    workload.wait_until_voting(*forked.majority, forked.minority[0])
    fleet.start(forked.minority[1])  # It was off during the recovery.
    wait_until(lambda: workload.get_status(forked.minority[1]).roster_version == 1, "it has the recovery")
    workload.run_rounds_until(lambda: workload.is_voting(forked.minority[1]), "its fence ends")
    assert_fleet_is_whole(forked, workload, forked.majority_hashes)
    assert [count_abandoned_records(forked, name) for name in fleet.names] == [2, 2, 0, 0, 0]


def test_operator_keeps_the_shorter_branch_of_the_minority(
    loop_disk: LoopDisk, create_workload: WorkloadFactory
) -> None:
    forked = create_fork(create_workload, loop_disk, minority_round_count=2, majority_round_count=4)
    fleet = forked.workload.fleet
    wait_until_reported(forked, fleet.names)
    forked.workload.wait_until_voting(*forked.majority)
    forked.workload.submit_update(forked.majority[0], forked.first_round + 3)  # It must not be included.

    [report] = parse_lines(run_as_admin(fleet, forked.minority[0], "recover", "--yes", "--json"))

    assert (report["round"], report["removed"], report["missing_rounds"]) == (forked.first_round + 2, [], [])
    assert report["fork"]["last_abandoned_round"] == forked.first_round + 3
    assert_fleet_is_whole(forked, forked.minority_workload, forked.minority_hashes)
    assert [count_abandoned_records(forked, name) for name in fleet.names] == [0, 0, 4, 4, 4]
