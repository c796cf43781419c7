"""Directories that an earlier release has prepared for a move, or has never run, lead to a running fleet."""

import json
import shutil
import subprocess

import pytest

from tests.cluster.workload import wait_until
from tests.compatibility.stored_fleet import (
    FIXTURE_DIRECTORY,
    SITE_BY_PEER,
    build_command,
    copy_fixture,
    open_fleet,
)
from tests.compatibility.test_stored_fleets import run_audit, verify_stored_rounds, verify_weights


def run_named_command(fleet, *arguments):
    """Run the command once the status names it."""
    client = fleet.clients["d"]
    wait_until(
        lambda: f"`hubfleet {arguments[0]}`" in client.get_health().summary, "the status names the command"
    )
    wait_until(lambda: client.get_health().heard_peer_count == len(SITE_BY_PEER), "every peer runs")
    assert not any(item.get_status().is_voter for item in fleet.clients.values())
    options = "--peer-directory", "peers/d", "--admin-directory", "admin"
    subprocess.run(build_command(*arguments, *options), cwd=fleet.directory, check=True)


def commit_round(fleet, base_round, skipped_names=()):
    fleet.wait_for_round(base_round)
    for name in SITE_BY_PEER:
        if name not in skipped_names:
            fleet.submit_update(name, base_round)
    fleet.wait_for_round(base_round + 1)


def assert_history_continues(fleet, expected, update_ids):
    """The updates in update_ids are pending, and the fleet holds the last round that it has committed."""
    oldest_round, client = expected.get("oldest_round", 0), fleet.clients["c"]
    wait_until(lambda: all(item.get_status().is_voter for item in fleet.clients.values()), "every peer votes")
    base_round = max(item.wait_for_round(0, 60).round for item in fleet.clients.values())
    for number in (base_round, base_round + 1):
        commit_round(fleet, number)
    included_ids = [
        update.update_id
        for number in range(len(expected["rounds"]), base_round + 3)
        for update in client.get_round(number).updates
    ]
    assert [included_ids.count(update_id) for update_id in update_ids] == [1] * len(update_ids)
    verify_stored_rounds(fleet, expected["rounds"][oldest_round:])
    run_audit(fleet.directory)


def test_prepared_minority_is_fenced_until_the_next_commit(tmp_path):
    copy_fixture(FIXTURE_DIRECTORY / "store-v4-moved", directory := tmp_path / "fleet", copied_names=["b"])
    expected = json.loads((directory / "expected.json").read_text())
    stored_round = expected["rounds"][-1]["round"]

    with open_fleet(directory) as fleet:
        fleet.start(*SITE_BY_PEER)
        fleet.wait_for_round(stored_round)
        is_fenced = [bool(client.get_status().fence_reason) for client in fleet.clients.values()]
        assert is_fenced == [False, True, False, False]

        commit_round(fleet, stored_round, skipped_names=["a", "b"])

        assert_history_continues(fleet, expected, expected["unsettled_update_ids"])
        verify_weights(fleet, [], stored_round + 3)


@pytest.mark.parametrize("has_source", [False, True], ids=["destination", "source"])
def test_recover_continues_a_fleet_without_a_quorum_of_unprepared_stores(tmp_path, has_source):
    """With has_source, a runs from the directory that its move has left behind. b has the copy of its update."""
    copy_fixture(
        FIXTURE_DIRECTORY / "store-v4-moved", directory := tmp_path / "fleet", copied_names=["b", "c"]
    )
    expected = json.loads((directory / "expected.json").read_text())
    if has_source:
        shutil.rmtree(directory / "peers" / "a" / "data")
        (directory / "sources" / "a").rename(directory / "peers" / "a" / "data")

    with open_fleet(directory) as fleet:
        fleet.start(*SITE_BY_PEER)

        run_named_command(fleet, "recover", "--yes")

        assert_history_continues(fleet, expected, expected["unsettled_update_ids"])


@pytest.mark.parametrize("fixture_name", ["store-v1", "store-v2-pruned", "store-v4"])
def test_recover_continues_a_fleet_whose_stores_are_all_prepared(tmp_path, fixture_name):
    copy_fixture(FIXTURE_DIRECTORY / fixture_name, directory := tmp_path / "fleet", copied_names=SITE_BY_PEER)
    expected = json.loads((directory / "expected.json").read_text())

    with open_fleet(directory) as fleet:
        fleet.start(*SITE_BY_PEER)

        run_named_command(fleet, "recover", "--yes")

        assert_history_continues(fleet, expected, [expected["unsettled_update"]["update_id"]])


def test_start_founds_a_fleet_whose_directories_have_no_creation_time(tmp_path):
    copy_fixture(FIXTURE_DIRECTORY / "store-v4-unused", directory := tmp_path / "fleet")

    with open_fleet(directory) as fleet:
        fleet.start(*SITE_BY_PEER)
        wait_until(lambda: fleet.clients["d"].get_health().awaited_peers == list(SITE_BY_PEER), "all answer")

        run_named_command(fleet, "start")

        commit_round(fleet, 0)
        verify_weights(fleet, [], 1)
