"""A directory whose enrolment never committed does not act as the member that got its peer id."""

import shutil
from contextlib import closing

import pytest

from hubfleet.errors import HubfleetError
from hubfleet.ledger.roster import Settings
from hubfleet.model.files import encode_weights
from hubfleet.provisioning.admin import AdminDirectory
from hubfleet.provisioning.enrolment import Enrolment
from hubfleet.provisioning.key_store import replace_credentials
from hubfleet.provisioning.peer_directory import PeerDirectory
from hubfleet.provisioning.roster_edit import RosterEdit
from hubfleet.provisioning.validation import InventoryRow
from tests.cluster.operated_fleet import OperatedFleet
from tests.cluster.workload import create_tensors, wait_until

SETTINGS = Settings(round_period=300.0, collect_timeout=180.0, heartbeat_interval=0.5)
FOUNDERS = ("north-1", "north-2", "north-3")
CONTESTED_ID = len(FOUNDERS)


@pytest.fixture
def fleet(tmp_path):
    with closing(OperatedFleet(tmp_path, {"north": 3, "south": 2}, SETTINGS)) as fleet:
        fleet.provision(FOUNDERS, encode_weights(create_tensors(0)))
        fleet.start(*FOUNDERS)
        fleet.wait_until_voting(*FOUNDERS)
        yield fleet


def enrol_concurrently(fleet, uncommitted_name, is_earlier_release=False):
    """Add south-1, and return a later directory for uncommitted_name with the same peer id."""
    admin, ledger = (
        AdminDirectory(fleet.directory / "fleet" / "admin"),
        fleet.clients["north-1"].get_whole_ledger(),
    )
    fleet.run_script(f"hubfleet members add --inventory {fleet.write_inventory('new.csv', ['south-1'])}")
    edit = RosterEdit(ledger.roster)
    address, api_address = fleet.addresses[uncommitted_name]
    edit.add_member(InventoryRow(uncommitted_name, "south", address, api_address=api_address))
    enrolment = Enrolment(admin, ledger, edit.added, fleet.directory / "uncommitted")
    enrolment.write_directories(edit.build_members())
    path = enrolment.pending_directory / uncommitted_name
    if is_earlier_release:
        credentials = admin.authority.issue_credentials(CONTESTED_ID, enrolment.key_generations[CONTESTED_ID])
        replace_credentials(PeerDirectory(path), credentials)
    return path


def assert_locked_out(fleet, name):
    client = fleet.clients[name]

    def get_final_status():
        status = client.get_status()
        return status if status.denial_reason or status.membership != "joining" else None

    status = wait_until(get_final_status, f"{name} has contacted the fleet")
    assert status.membership != "member" and not status.is_voter
    directory = fleet.get_peer_directory(name)
    assert "locked out" in fleet.run_script(f"hubfleet status --peer-directory {directory} || true")
    base_round = fleet.clients["north-1"].get_status().round
    with pytest.raises(HubfleetError):
        client.submit_update(create_tensors(1), base_round=base_round, sample_count=1, timeout=3.0)


@pytest.mark.parametrize("is_earlier_release", [False, True])
def test_directory_of_another_inventory_does_not_displace_the_member(fleet, is_earlier_release):
    enrol_concurrently(fleet, "south-2", is_earlier_release).rename(fleet.get_peer_directory("south-2"))
    fleet.start("south-1")
    fleet.wait_until_voting("south-1")
    for _ in range(2):
        fleet.start("south-2")
        assert_locked_out(fleet, "south-2")
        fleet.stop("south-2")
        assert fleet.clients["south-1"].get_status().is_voter


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its certificate looks like a renewed one")
def test_uncommitted_directory_of_an_earlier_release_with_the_name_of_the_member_is_locked_out(fleet):
    uncommitted, directory = enrol_concurrently(fleet, "south-1", True), fleet.get_peer_directory("south-1")
    shutil.rmtree(directory)
    uncommitted.rename(directory)
    fleet.start("south-1")
    assert_locked_out(fleet, "south-1")


def test_only_the_committed_directory_of_a_repeated_command_joins(fleet):
    uncommitted, directory = enrol_concurrently(fleet, "south-1"), fleet.get_peer_directory("south-1")
    committed = directory.rename(fleet.directory / "committed")
    uncommitted.rename(directory)
    fleet.start("south-1")
    assert_locked_out(fleet, "south-1")
    assert "no committed change" in fleet.clients["south-1"].get_status().denial_reason
    assert "Renewed 0 of 1" in fleet.run_script("hubfleet certificates renew south-1 || true")
    fleet.stop("south-1")

    shutil.rmtree(directory)
    committed.rename(directory)
    fleet.start("south-1")
    fleet.wait_until_voting("south-1")
    fleet.run_script("hubfleet certificates renew south-1")
    fleet.stop("south-1")
    fleet.start("south-1")
    fleet.wait_until_voting("south-1")
