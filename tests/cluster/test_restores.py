"""Rule S7: every file-level restore is fenced, and taking a backup is not."""

import shutil
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from hubfleet import Client
from hubfleet.cluster.ports import LOOPBACK_HOST, reserve_ports
from hubfleet.provisioning.peer_directory import PeerDirectory
from hubfleet.runtime.buffers import DIGEST_SIZE, compute_digest
from testbed.fleet import Fleet
from tests.cluster.workload import NO_COLLECT_TIMEOUT, Workload, WorkloadFactory, wait_until
from tests.compatibility.stored_fleet import build_command

RESTORES = {
    "hard_links_moved_back": ("cp -al peer/data backup", "rm -r peer/data; mv backup peer/data"),
    "state_linked_back": ("ln peer/data/state backup", "ln -f backup peer/data/state"),
    "original_moved_back": (
        "mv peer/data backup; cp -a backup peer/data",
        "rm -r peer/data; mv backup peer/data",
    ),
    "copy": ("cp -a peer/data backup", "rm -r peer/data; cp -a backup peer/data"),
}
"""The commands that take a backup of the directory `peer`, and those that restore it."""


def run_script(fleet: Fleet, name: str, script: str) -> None:
    peer_directory = fleet.get_peer_directory(name)
    script = script.replace("backup", f"../{name}.backup").replace("peer", peer_directory.name)
    subprocess.run(["bash", "-e", "-c", script], cwd=peer_directory.parent, check=True)


def run_rounds_until_voting(workload: Workload, *names: str) -> None:
    workload.run_rounds_until(lambda: all(map(workload.is_voting, names)), f"{names} vote")


@pytest.mark.parametrize("method", RESTORES)
def test_restored_peer_is_fenced(create_workload: WorkloadFactory, method: str) -> None:
    """The restored peer and the two that missed its votes are a quorum, and the only other voters are off."""
    workload = create_workload(collect_timeout=NO_COLLECT_TIMEOUT)
    fleet, (back_up, restore) = workload.fleet, RESTORES[method]
    witnesses, victim, lagging = fleet.names[:2], fleet.names[2], fleet.names[3:]
    backup_round = workload.run_rounds()
    fleet.stop(victim)
    run_script(fleet, victim, back_up)
    fleet.start(victim)
    if method == "original_moved_back":  # The copy is fenced until the others commit a round.
        run_rounds_until_voting(workload, victim)
    workload.wait_until_voting(victim)
    fleet.kill(*lagging)
    latest_round = workload.run_rounds(2)
    assert latest_round > backup_round
    fleet.kill(victim, *witnesses)
    run_script(fleet, victim, restore)

    if method == "original_moved_back":
        # Only its neighbours know of the copy. If it reaches none in time, it reports its round as isolated.
        fleet.start(*lagging)
        wait_until(lambda: all(fleet.clients[name].get_overlay().links for name in lagging), "the link is up")
        fleet.start(victim)
    else:
        fleet.start(victim, *lagging)

    workload.get_status(victim)
    deadline = time.monotonic() + 3 * fleet.settings.failure_timeout
    while time.monotonic() < deadline:
        status = workload.get_status(victim)
        assert (status.is_voter, status.round) == (False, None)
        time.sleep(0.05)
    fleet.start(*witnesses)
    assert workload.wait_for_round(0, victim) >= latest_round
    assert workload.get_status(victim).fence_reason
    run_rounds_until_voting(workload, victim)
    wait_until(
        lambda: all(len(fleet.clients[victim].get_holders(item)) >= 3 for item in range(latest_round + 1)),
        "the archive has replaced the copies that the restore destroyed",
    )
    workload.verify_history()


def mark_state_as_version_2(path: Path) -> None:
    """The file keeps its inode, like one that release 0.2.4 left."""
    body = bytes([2]) + path.read_bytes()[DIGEST_SIZE + 1 :]
    path.write_bytes(compute_digest(body) + body)


def test_hard_link_backup_of_store_version_2_is_fenced(create_workload: WorkloadFactory) -> None:
    """That version did not mark the state file that it replaced. The other peers only have a backup taken."""
    workload = create_workload(collect_timeout=NO_COLLECT_TIMEOUT)
    fleet, (back_up, restore) = workload.fleet, RESTORES["hard_links_moved_back"]
    victim, *others = fleet.names
    workload.run_rounds()
    fleet.stop(*fleet.names)
    for name in fleet.names:
        mark_state_as_version_2(fleet.stores[name].path / "state")
        run_script(fleet, name, back_up)
    run_script(fleet, victim, restore)

    fleet.start(*fleet.names)

    workload.wait_until_voting(*others)
    workload.wait_for_round(0, victim)
    assert workload.get_status(victim).fence_reason == "the store is a restored copy"
    run_rounds_until_voting(workload, victim)


@pytest.fixture
def overlay_directory(tmp_path: Path) -> Iterator[Path]:
    """An overlayfs reuses the inode numbers of the file system below it, and hides their generations."""
    lower, upper, work, merged = paths = [tmp_path / name for name in ("lower", "upper", "work", "merged")]
    for path in paths:
        path.mkdir()
    options = f"lowerdir={lower},upperdir={upper},workdir={work}"
    result = subprocess.run(["mount", "-t", "overlay", "-o", options, "test", merged], capture_output=True)
    if result.returncode != 0:
        pytest.skip(f"mounting an overlayfs is not permitted: {result.stderr!r}")
    yield merged
    subprocess.run(["umount", "--lazy", merged], check=True)


def test_overwrite_is_fenced_when_it_meets_the_same_inode_number(
    overlay_directory: Path, create_workload: WorkloadFactory
) -> None:
    workload = create_workload(start=False, collect_timeout=NO_COLLECT_TIMEOUT)
    fleet, victim = workload.fleet, workload.fleet.names[0]
    data_path = fleet.stores[victim].path
    shutil.move(data_path, overlay_directory)
    data_path.symlink_to(overlay_directory / "data")
    fleet.start(*fleet.names)
    workload.run_rounds()
    fleet.stop(victim)
    state_path = data_path / "state"
    old_state, old_inode = state_path.read_bytes(), state_path.stat().st_ino
    placeholder_path = overlay_directory / "placeholder"
    placeholder_path.hardlink_to(state_path)  # Keeps other processes from taking the inode number meanwhile.
    fleet.start(victim)
    workload.run_rounds(2)
    fleet.stop(victim)
    placeholder_path.unlink()
    for index in range(10_000):
        (path := data_path / f"copy-{index}").write_bytes(old_state)
        if path.stat().st_ino == old_inode:
            break
    else:
        pytest.skip("the file system did not reuse the inode number")
    path.rename(state_path)

    fleet.start(victim)

    assert fleet.clients[victim].wait_for_round(0, 60).fence_reason == "the store is a restored copy"


def test_backups_and_metadata_changes_fence_nobody(create_workload: WorkloadFactory) -> None:
    workload = create_workload(collect_timeout=NO_COLLECT_TIMEOUT)
    fleet = workload.fleet
    workload.run_rounds()
    for name in fleet.names:
        fleet.pause(name)  # cp fails if a temporary file vanishes.
        run_script(fleet, name, "mkdir backup; cp -al peer/data backup/1; cp -a peer/data backup/2")
        fleet.resume(name)
    latest_round = workload.run_rounds()
    fleet.kill(*fleet.names)
    for name in fleet.names:
        run_script(fleet, name, "cp -al peer backup/3; rm -r backup/1; chmod -R g+r peer/data")
        run_script(
            fleet, name, "chown -R $(id -u) peer; touch peer/data/state; mv peer backup/4; mv backup/4 peer"
        )

    fleet.start(*fleet.names)

    workload.wait_until_voting(*fleet.names)
    assert workload.run_rounds() == latest_round + 1
    fleet.kill(*fleet.names)
    fleet.start(*fleet.names)
    workload.wait_until_voting(*fleet.names)


@contextmanager
def run_copy(fleet: Fleet, name: str, keeps_state_inode: bool = False) -> Iterator[Client]:
    """Run a copy of the directory of the running peer name, on other ports."""
    copy_directory = fleet.directory / "copy"
    fleet.pause(name)
    shutil.copytree(fleet.get_peer_directory(name), copy_directory)
    if keeps_state_inode:
        (copy_directory / "data" / "state").unlink()
        (copy_directory / "data" / "state").hardlink_to(fleet.stores[name].path / "state")
    fleet.resume(name)
    config = PeerDirectory(copy_directory).config
    text = (copy_directory / "peer.toml").read_text()
    with reserve_ports(2) as ports:
        for address, port in zip((config.listen_address, config.api_address), ports, strict=True):
            text = text.replace(address, f"{LOOPBACK_HOST}:{port}")
        (copy_directory / "peer.toml").write_text(text)
        process = subprocess.Popen(build_command("run", copy_directory))
        try:
            yield Client.from_peer_directory(copy_directory)
        finally:
            process.kill()
            process.wait()


def test_copy_beside_the_original_never_votes_with_it(create_workload: WorkloadFactory) -> None:
    workload = create_workload(collect_timeout=1.0)
    original = workload.fleet.names[0]
    workload.run_rounds()

    with run_copy(workload.fleet, original) as copy_client:
        wait_until(lambda: copy_client.get_status().is_voter, "the fence of the copy ends")
        status = workload.get_status(original)
        assert not (status.is_voter and copy_client.get_status().is_voter)
        assert "another copy" in (status.fence_reason or copy_client.get_status().fence_reason)

    workload.wait_until_voting(original)


def test_clone_beside_the_original_never_votes_with_it(create_workload: WorkloadFactory) -> None:
    """Like the clone of a disk image, the hard link keeps the identity of the state file. No round commits."""
    workload = create_workload(collect_timeout=NO_COLLECT_TIMEOUT)
    original, _, *paused = workload.fleet.names
    workload.run_rounds()
    time.sleep(
        workload.fleet.settings.failure_timeout
    )  # The promise for the next round replaces the state file.
    workload.fleet.pause(*paused)

    with run_copy(workload.fleet, original, keeps_state_inode=True) as clone_client:
        # Only an answer that arrives before the quorum is complete exposes the clone.
        wait_until(lambda: clone_client.get_overlay().links, "the clone has a link")
        time.sleep(2 * workload.fleet.settings.failure_timeout)
        workload.fleet.resume(*paused)
        wait_until(lambda: workload.get_status(original).fence_reason, "the original is fenced")

        assert "another copy" in workload.get_status(original).fence_reason
        assert not clone_client.get_status().is_voter
