"""This version opens the stores of every release, serves their history and continues it."""

import hashlib
import json
import subprocess
from pathlib import Path

import msgspec
import numpy as np
import pytest
import safetensors.numpy

from hubfleet.api.admin_client import AdminClient
from hubfleet.consensus.state import State
from hubfleet.errors import PrunedError
from hubfleet.ledger.change import CommittedChange
from hubfleet.storage.durable import STORE_VERSION, decode_with_checksum, encode_with_checksum
from hubfleet.store.round_store import StoredCommit
from hubfleet.updates.expiry_log import Expiry
from tests.cluster.workload import wait_until
from tests.compatibility.stored_fleet import (
    FIXTURE_DIRECTORY,
    SITE_BY_PEER,
    StoredFleet,
    build_command,
    copy_fixture,
    create_delta,
    create_tensors,
    get_sample_count,
    open_fleet,
)
from tests.compatibility.write_segmented_fixture import commit_change, describe_logs

FIXTURE_NAMES = [
    "store-v1",
    "store-v2",
    "store-v2-pruned",
    "store-v2-window-pruned",
    "store-v2-without-limits",
    "store-v3",
    "store-v4",
    "store-v5",
    "store-v6",
    "store-v7",
    "store-v8",
    "store-v9",
    "store-v10",
]
RECOVERED_FIXTURE_NAMES = [
    "store-v4-recovered",
    "store-v5-recovered",
    "store-v6-recovered",
    "store-v7-recovered",
    "store-v8-recovered",
    "store-v9-recovered",
    "store-v10-recovered",
]
SEGMENTED_FIXTURE_NAMES = ["store-v10-segmented"]
MOVE_FIXTURE_NAMES = ["store-v4-moved", "store-v4-unused"]
"""Those of test_moved_fleets."""
VALUE_TYPE_BY_PATTERN = {
    "state": State,
    "changes": tuple[CommittedChange, ...],
    "ancestry": bytes,
    "expired": list[Expiry],
    "*/*.record": StoredCommit,
}


def verify_stored_rounds(fleet: StoredFleet, expected_rounds: list[dict]) -> None:
    for client in fleet.clients.values():
        for expected in expected_rounds:
            actual = msgspec.to_builtins(client.get_round(expected["round"]))
            actual["voters"] = expected["voters"]  # Each peer reports the quorum that it saw.
            for update in expected["updates"]:  # Store versions 1 and 2 have no limits.
                update.setdefault("capped_sample_count", update["sample_count"])
                update.setdefault("clip_factor", 1.0)
            assert {key: actual[key] for key in expected} == expected
            model = client.get_model_file(expected["round"])
            assert hashlib.sha256(model).hexdigest() == expected["model_hash"]
            for update in expected["updates"]:
                state = client.get_update_status(update["update_id"])
                assert (state.state, state.round) == ("committed", expected["round"])


def verify_weights(fleet: StoredFleet, pruned_rounds: list[dict], last_round: int) -> None:
    client, expected = fleet.clients["d"], create_tensors(0)
    for round_number in range(1, last_round + 1):
        is_pruned = round_number < len(pruned_rounds)
        view = pruned_rounds[round_number] if is_pruned else client.get_round(round_number)
        updates = msgspec.to_builtins(view)["updates"]
        total_sample_count = sum(get_sample_count(update["peer"]) for update in updates)
        for update in updates:
            for name, values in create_delta(update["peer"], update["base_round"]).items():
                expected[name] = expected[name] + update["weight"] * values / total_sample_count
        if is_pruned:
            with pytest.raises(PrunedError):
                client.get_model_file(round_number)
            continue
        for name, values in safetensors.numpy.load(client.get_model_file(round_number)).items():
            np.testing.assert_allclose(values, expected[name], atol=1e-5)


def run_audit(directory: Path) -> None:
    command = build_command("audit", "--fleet-directory", directory, "--all")
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result


def test_every_fixture_is_tested() -> None:
    names = {path.name for path in FIXTURE_DIRECTORY.glob("store-*")}
    assert names == {*FIXTURE_NAMES, *RECOVERED_FIXTURE_NAMES, *SEGMENTED_FIXTURE_NAMES, *MOVE_FIXTURE_NAMES}


@pytest.mark.parametrize("pattern", VALUE_TYPE_BY_PATTERN)
def test_fixture_of_the_current_store_version_has_every_field(pattern: str) -> None:
    """Fails if a stored field is added, removed or reordered without a new STORE_VERSION and fixture."""
    paths = list(FIXTURE_DIRECTORY.glob(f"store-v{STORE_VERSION}-recovered/peers/*/data/{pattern}"))
    assert paths
    for path in paths:
        content = path.read_bytes()
        assert encode_with_checksum(decode_with_checksum(content, VALUE_TYPE_BY_PATTERN[pattern])) == content


@pytest.mark.parametrize("fixture_name", FIXTURE_NAMES)
def test_stored_fleet_keeps_its_history_and_continues(tmp_path: Path, fixture_name: str) -> None:
    directory = tmp_path / "fleet"
    copy_fixture(FIXTURE_DIRECTORY / fixture_name, directory)
    expected = json.loads((directory / "expected.json").read_text())
    stored_round, unsettled = expected["rounds"][-1]["round"], expected["unsettled_update"]
    oldest_round = expected.get("oldest_round", 0)
    pruned_rounds, stored_rounds = expected["rounds"][:oldest_round], expected["rounds"][oldest_round:]
    assert list(directory.glob("peers/*/data/archive/*.safetensors"))

    with open_fleet(directory) as fleet:
        fleet.start(*SITE_BY_PEER)
        clients = fleet.clients.values()
        wait_until(lambda: all(client.get_status().is_voter for client in clients), "every peer votes")
        fleet.wait_for_round(stored_round)
        assert {client.get_status().round for client in clients} == {stored_round}
        verify_stored_rounds(fleet, stored_rounds)
        assert fleet.clients["c"].get_update_status(unsettled["update_id"]).state == "deferred"

        update_ids = [unsettled["update_id"]]
        for base_round in range(stored_round, stored_round + 3):
            update_ids += [
                fleet.submit_update(name, base_round)
                for name in SITE_BY_PEER
                if (name, base_round) != (unsettled["peer"], unsettled["base_round"])
            ]
            fleet.wait_for_round(base_round + 1)

        states = [fleet.clients["c"].get_update_status(update_id) for update_id in update_ids[:4]]
        assert [state.state for state in states] == ["committed"] * 4
        verify_stored_rounds(fleet, stored_rounds)
        verify_weights(fleet, pruned_rounds, stored_round + 3)
        run_audit(directory)


@pytest.mark.parametrize("fixture_name", RECOVERED_FIXTURE_NAMES)
def test_recovered_fleet_keeps_its_expiry_window_and_halt(tmp_path: Path, fixture_name: str) -> None:
    directory = tmp_path / "fleet"
    copy_fixture(FIXTURE_DIRECTORY / fixture_name, directory)
    expected = json.loads((directory / "expected.json").read_text())
    stored_round, halted_peer = expected["rounds"][-1]["round"], expected["halted_peer"]

    with open_fleet(directory) as fleet:
        fleet.start(halted_peer)
        halted_client = fleet.clients.pop(halted_peer)
        reason = wait_until(lambda: halted_client.get_status().suspension_reason, "the halted store is open")
        assert f"lacks the recovery of round {stored_round}" in reason
        fleet.stop(halted_peer)

        fleet.start(*fleet.clients)
        clients = fleet.clients.values()
        wait_until(lambda: all(client.get_status().is_voter for client in clients), "every survivor votes")
        fleet.wait_for_round(stored_round)
        assert {client.get_status().round for client in clients} == {stored_round}
        verify_stored_rounds(fleet, expected["rounds"])
        expiries = AdminClient.from_peer_directory(directory / "peers" / "a").list_expired_updates()
        assert [expiry.update_id for expiry in expiries] == [expected["expired_update_id"]]

        # A round waits for one update of each peer, so a second one of a would race with its stored update.
        first_ids = [
            expected["unsettled_update_id"],
            *(fleet.submit_update(name, stored_round) for name in "bc"),
        ]
        fleet.wait_for_round(stored_round + 1)
        second_ids = [fleet.submit_update(name, stored_round + 1) for name in "abc"]
        fleet.wait_for_round(stored_round + 2)
        for round_number, update_ids in enumerate((first_ids, second_ids), stored_round + 1):
            for update_id in update_ids:
                state = fleet.clients["c"].get_update_status(update_id)
                assert (state.state, state.round) == ("committed", round_number)
        run_audit(directory)


@pytest.mark.parametrize("fixture_name", SEGMENTED_FIXTURE_NAMES)
def test_fleet_with_continuation_files_keeps_its_logs_and_continues(
    tmp_path: Path, fixture_name: str
) -> None:
    """The fixture's peers have equal logs, so none could fetch from another what it fails to read."""
    directory = tmp_path / "fleet"
    copy_fixture(FIXTURE_DIRECTORY / fixture_name, directory)
    expected = json.loads((directory / "expected.json").read_text())
    stored_round, peer_directories = expected["rounds"][-1]["round"], list(directory.glob("peers/*"))
    for path in peer_directories:
        assert list(path.glob("data/changes-*")) and list(path.glob("data/ancestry-*"))

    with open_fleet(directory) as fleet:
        clients = fleet.clients.values()
        for step in range(2):  # The second start reads what the first has appended.
            fleet.start(*fleet.clients)
            wait_until(lambda: all(client.get_status().is_voter for client in clients), "every peer votes")
            fleet.wait_for_round(stored_round + step)
            for path in peer_directories:
                assert describe_logs(path, stored_round) == expected["logs"]
            verify_stored_rounds(fleet, expected["rounds"])

            commit_change(fleet, f"config set restart_count={step}")
            fleet.wait_for_round(stored_round + step + 1)
            run_audit(directory)
            fleet.stop()
