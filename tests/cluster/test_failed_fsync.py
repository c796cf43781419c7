"""An update is acknowledged only with two files whose fsync has succeeded since they were last written."""

import os
import shutil
from contextlib import closing

import pytest

from hubfleet.errors import UnavailableError
from hubfleet.ledger.roster import Settings
from hubfleet.model.files import encode_weights
from tests.cluster import fsync_faults
from tests.cluster.operated_fleet import OperatedFleet
from tests.cluster.workload import TIMEOUT_SECONDS, create_tensors, wait_until
from tests.compatibility.stored_fleet import FIXTURE_DIRECTORY, copy_fixture, open_fleet

OWNER, HOLDER, STOPPED = "north-1", "north-2", "north-3"


@pytest.fixture
def fleet(tmp_path, monkeypatch):
    """Only OWNER and HOLDER run, so both must store an update, and no round can commit it."""
    shutil.copy(fsync_faults.__file__, tmp_path / "sitecustomize.py")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with closing(OperatedFleet(tmp_path, {"north": 3}, Settings(heartbeat_interval=0.3))) as fleet:
        fleet.provision(fleet.names, encode_weights(create_tensors(0)))
        fleet.start(*fleet.names)
        fleet.wait_until_voting(*fleet.names)
        fleet.kill(STOPPED)
        yield fleet


def submit_update(fleet, timeout):
    return fleet.clients[OWNER].submit_update(
        create_tensors(1), base_round=0, sample_count=1, timeout=timeout
    )


@pytest.mark.parametrize(
    ("name", "fault", "restarts"),
    [(OWNER, "error", False), (OWNER, "error", True), (HOLDER, "error", True), (HOLDER, "kill", True)],
)
def test_file_is_written_again_after_a_failed_fsync(fleet, name, fault, restarts):
    directory = fleet.get_peer_directory(name)
    (directory / fsync_faults.FAULT_NAME).write_text(fault)

    def has_fsync_failed():
        with pytest.raises(UnavailableError):
            submit_update(fleet, timeout=0.0)
        return any(directory.glob(f"{fsync_faults.LOST_PREFIX}*"))

    wait_until(has_fsync_failed, "an fsync has failed")
    if restarts:
        fleet.kill(name)
    (directory / fsync_faults.FAULT_NAME).unlink()
    if restarts:
        fleet.start(name)

    update_id = submit_update(fleet, TIMEOUT_SECONDS)

    inode = (directory / "data" / "updates" / update_id).stat().st_ino
    assert not (directory / f"{fsync_faults.LOST_PREFIX}{inode}").exists()


def test_update_in_a_store_of_version_2_is_written_again(tmp_path):
    """That version named a file before its fsync."""
    copy_fixture(FIXTURE_DIRECTORY / "store-v2", tmp_path / "fleet")
    [path] = (tmp_path / "fleet" / "peers" / "a" / "data" / "updates").iterdir()
    os.utime(path, (0, 0))
    with open_fleet(tmp_path / "fleet") as fleet:
        fleet.start("a")
        assert wait_until(fleet.clients["a"].list_held_updates, "the store is open") == [path.name]
        assert path.stat().st_mtime > 0
