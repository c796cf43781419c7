"""Rules S6 to S9: which restarts are fenced, a full disk, and the repair of the archive."""

import errno
import random
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from hubfleet.errors import UnavailableError
from testbed.store import Store
from tests.cluster.workload import NO_COLLECT_TIMEOUT, Workload, WorkloadFactory, wait_until

ARCHIVE_COPY_COUNT = 5


def copy_in_place(store: Store) -> None:
    """Give every file a new identity, as a move to another disk does."""
    store.back_up()
    store.restore()


def reprovision_store(store: Store) -> None:
    store.wipe()
    store.path.mkdir()
    (store.path / "unused").touch()


DAMAGES: dict[str, Callable[[Store], None]] = {
    "wiped": Store.wipe,
    "restored": Store.restore,
    "unused_bundle": reprovision_store,
    "flipped_state": lambda store: store.flip_bit("state", random.Random(1)),
    "truncated_state": lambda store: (store.path / "state").write_bytes(b""),
}


def run_rounds_with_all_voting(workload: Workload, round_count: int) -> int:
    """Return the last round once the next is open, and waits for the test's updates."""
    round_number = workload.run_rounds(round_count)
    workload.wait_until_voting(*workload.fleet.names)
    return round_number


@pytest.mark.parametrize("damage", DAMAGES)
def test_damaged_store_is_fenced_and_rejoins(create_workload: WorkloadFactory, damage: str) -> None:
    workload = create_workload(collect_timeout=NO_COLLECT_TIMEOUT)
    fleet, victim = workload.fleet, workload.fleet.names[-1]
    workload.run_rounds()
    fleet.pause(victim)
    fleet.stores[victim].back_up()
    fleet.resume(victim)
    latest_round = run_rounds_with_all_voting(workload, 3)
    fleet.kill(victim)
    DAMAGES[damage](fleet.stores[victim])

    for _ in range(2):  # A restart does not lift the fence.
        fleet.kill(victim)
        fleet.start(victim)
        status = fleet.clients[victim].wait_for_round(0, 60)
        assert status.round == latest_round
        assert not status.is_voter
        assert status.fence_reason

    next_round = workload.run_rounds()
    assert victim not in fleet.clients[fleet.names[0]].get_round(next_round).voters
    workload.run_rounds_until(lambda: workload.is_voting(victim), "the fence is lifted")
    assert workload.get_status(victim).fence_reason is None
    workload.verify_history()


def test_fenced_peer_does_not_complete_a_quorum(create_workload: WorkloadFactory) -> None:
    workload = create_workload(collect_timeout=1.0)
    fleet = workload.fleet
    intact, victim, stopped = fleet.names[:2], fleet.names[2], fleet.names[3:]
    workload.run_rounds(2)
    fleet.kill(victim, *stopped)
    wait_until(lambda: all(workload.get_status(n).state == "isolated" for n in intact), "both are isolated")
    stalled_round = workload.wait_for_round(0, *intact)
    fleet.stores[victim].wipe()

    fleet.start(victim)

    time.sleep(5 * fleet.settings.collect_timeout + 2 * fleet.settings.failure_timeout)
    assert workload.wait_for_round(0, *intact) == stalled_round
    status = workload.get_status(victim)
    assert (status.state, status.round, status.is_voter) == ("recovering", None, False)
    fleet.start(*stopped)
    workload.wait_until_voting(victim)

    fleet.kill(*stopped)  # Now its vote completes the quorum.
    round_number = workload.run_rounds(3)
    assert victim in fleet.clients[victim].get_round(round_number).voters
    fleet.start(*stopped)
    workload.wait_until_voting(*stopped)
    workload.verify_history()


def test_flipped_model_is_never_served_or_built_on(create_workload: WorkloadFactory) -> None:
    workload = create_workload(collect_timeout=NO_COLLECT_TIMEOUT)
    fleet, victim = workload.fleet, workload.fleet.names[0]
    latest_round = run_rounds_with_all_voting(workload, 3)
    fleet.kill(victim)
    fleet.stores[victim].flip_bit("*/*.safetensors", random.Random(1))

    fleet.start(victim)

    status = fleet.clients[victim].wait_for_round(latest_round, 60)
    assert fleet.stores[victim].has_model(status.round, status.model_hash)
    workload.run_rounds_until(lambda: workload.is_voting(victim), "the victim votes")
    workload.run_rounds(2)
    workload.verify_history()  # It reads every model through the victim.


@pytest.mark.parametrize("restart", ["kill", "stop"])
def test_ordinary_restart_is_not_fenced(create_workload: WorkloadFactory, restart: str) -> None:
    workload = create_workload(collect_timeout=NO_COLLECT_TIMEOUT)
    fleet, name = workload.fleet, workload.fleet.names[-1]
    latest_round = run_rounds_with_all_voting(workload, 2)
    (fleet.kill if restart == "kill" else fleet.stop)(name)

    fleet.start(name)

    workload.wait_until_voting(name)  # No round commits meanwhile, so a fence would stay.
    status = workload.get_status(name)
    assert (status.round, status.fence_reason) == (latest_round, None)
    workload.run_rounds()
    workload.verify_history()

    fleet.kill(name)
    copy_in_place(fleet.stores[name])
    fleet.start(name)
    assert fleet.clients[name].wait_for_round(0, 60).fence_reason


@pytest.fixture
def mount_tmpfs() -> Iterator[Callable[[Path], None]]:
    mount_points: list[Path] = []

    def mount(path: Path) -> None:
        command = ["mount", "-t", "tmpfs", "-o", "size=32m", "hubfleet-test", path]
        result = subprocess.run(command, capture_output=True, text=True)
        if result.returncode != 0:
            pytest.skip(f"mounting a tmpfs is not permitted: {result.stderr.strip()}")
        mount_points.append(path)

    yield mount
    for path in mount_points:
        subprocess.run(["umount", "--lazy", path], check=True)


def fill_disk(path: Path) -> None:
    with path.open("ab", buffering=0) as file, pytest.raises(OSError) as error:
        while True:
            file.write(bytes(4096))
    assert error.value.errno == errno.ENOSPC


def test_full_disk_acknowledges_nothing_and_recovers(
    create_workload: WorkloadFactory, mount_tmpfs: Callable[[Path], None]
) -> None:
    workload = create_workload(start=False, collect_timeout=3.0)
    fleet = workload.fleet
    *others, victim = fleet.names
    data_path = fleet.stores[victim].path
    mount_tmpfs(data_path)
    (data_path / "unused").touch()
    fleet.start(*fleet.names)
    base_round = run_rounds_with_all_voting(workload, 2)

    for _ in range(10):  # The peer frees space when it deletes the updates of the last round.
        fill_disk(data_path / "filler")
        time.sleep(0.1)

    with pytest.raises(UnavailableError, match="No space left"):
        workload.submit_update(victim, base_round, timeout=0)
    # A refused vector withdraws no vote. The state write that it triggers does.
    assert "No space left" in wait_until(lambda: workload.get_status(victim).storage_error, "the error")
    round_number = workload.run_rounds(2, others)
    assert victim not in fleet.clients[others[0]].get_round(round_number).voters
    assert (workload.get_status(victim).round or 0) < round_number

    (data_path / "filler").unlink()

    workload.wait_for_round(round_number, victim)
    workload.submit_update(victim, base_round)
    workload.run_rounds_until(lambda: workload.is_voting(victim), "the victim votes")
    # The stable path is written apart from the vote, and is tried again only once per heartbeat.
    wait_until(lambda: workload.get_status(victim).storage_error is None, "the storage error ends")
    workload.verify_history()


@pytest.mark.parametrize("is_replaced", [True, False])
def test_round_outlives_its_archive_holders(create_workload: WorkloadFactory, is_replaced: bool) -> None:
    workload = create_workload(peer_count=12, site_count=12, round_period=0.5, collect_timeout=0.5)
    fleet = workload.fleet
    workload.run_rounds(2)
    view = next(view for view in workload.verify_history() if view.updates)

    def list_copies() -> list[str]:
        return [name for name in fleet.names if fleet.stores[name].has_model(view.round, view.model_hash)]

    wait_until(lambda: len(list_copies()) == ARCHIVE_COPY_COUNT, "only the archive holders have the round")
    copy_count = ARCHIVE_COPY_COUNT if is_replaced else 3  # A holder that is off has a grace period.
    for holder in list_copies():
        fleet.kill(holder)
        fleet.stores[holder].wipe()
        if is_replaced:
            fleet.start(holder)
            workload.wait_until_voting(holder)
        wait_until(lambda: len(list_copies()) >= copy_count, f"the copy of {holder} is repaired")

    client = fleet.clients[fleet.list_running()[0]]
    assert client.get_round(view.round).record_hash == view.record_hash
    assert len(client.get_holders(view.round)) >= 3
    workload.verify_history()
