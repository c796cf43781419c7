"""Writes a store fixture whose logs have the continuation files `changes-N` and `ancestry-N`.

    python -m tests.compatibility.write_segmented_fixture tests/fixtures/store-vN-segmented

The peers start a new file after 2 changes or 256 rounds, which keeps the fixture small. A reader does not depend on
these lengths. See also write_fixture.
"""

import argparse
import hashlib
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from unittest import mock

import msgspec

from hubfleet.api.admin_client import AdminClient
from hubfleet.ledger.ancestry import BLOCK_ROUND_COUNT
from tests.compatibility import stored_fleet
from tests.compatibility.stored_fleet import StoredFleet, build_command, open_fleet
from tests.compatibility.write_fixture import SETTLE_SECONDS, export_fleet, provision_fleet

SITE_BY_PEER = {"a": "north", "b": "north", "c": "south"}
PRUNED_ROUND_COUNT = 2 * BLOCK_ROUND_COUNT + 4
PEER_SOURCE = f"""
import runpy
from hubfleet.consensus import state

state.SEGMENT_CHANGE_COUNT, state.SEGMENT_HASH_COUNT = 2, {BLOCK_ROUND_COUNT}
runpy.run_module("hubfleet", run_name="__main__")
"""


def commit_change(fleet: StoredFleet, command: str) -> None:
    options = f"{command} --peer-directory peers/a --admin-directory admin"
    subprocess.run(build_command(*options.split()), cwd=fleet.directory, check=True)


def commit_round(fleet: StoredFleet, base_round: int) -> None:
    fleet.wait_for_round(base_round)
    for name in fleet.clients:
        fleet.submit_update(name, base_round)
    fleet.wait_for_round(base_round + 1)


def describe_logs(peer_directory: Path, last_round: int) -> dict[str, object]:
    """Return the changes and the record hashes up to last_round, as the peer serves them."""
    ledger = AdminClient.from_peer_directory(peer_directory).get_whole_ledger()
    record_hashes = b"".join(ledger.find_record_hash(number) for number in range(last_round + 1))
    return {
        "changes": {
            str(entry.round): hashlib.sha256(entry.signed.data).hexdigest()
            for entry in ledger.changes
            if entry.round <= last_round
        },
        "ancestry_sha256": hashlib.sha256(record_hashes).hexdigest(),
    }


def record_history(fleet: StoredFleet) -> dict[str, object]:
    with mock.patch.object(
        stored_fleet, "build_command", lambda *arguments: [sys.executable, "-c", PEER_SOURCE, *arguments]
    ):
        fleet.start(*fleet.clients)
    fleet.wait_for_round(0)
    client = AdminClient.from_peer_directory(fleet.directory / "peers" / "a")
    for step in range(4):
        commit_change(fleet, f"config set step={step}")
    while (base_round := client.get_ledger().round) <= PRUNED_ROUND_COUNT:
        commit_round(fleet, base_round)
    time.sleep(SETTLE_SECONDS)
    commit_change(fleet, f"prune --before {PRUNED_ROUND_COUNT} --yes")
    commit_round(fleet, client.get_ledger().round)
    time.sleep(3 * SETTLE_SECONDS)  # The peers delete the pruned rounds.
    last_round = client.get_ledger().round
    rounds = [client.get_round(number) for number in range(PRUNED_ROUND_COUNT, last_round + 1)]
    return {
        "rounds": msgspec.to_builtins(rounds),
        "logs": describe_logs(fleet.directory / "peers" / "a", last_round),
    }


def write_fixture(output_directory: Path) -> None:
    with tempfile.TemporaryDirectory() as temporary_directory:
        fleet_directory = provision_fleet(Path(temporary_directory), SITE_BY_PEER)
        with open_fleet(fleet_directory) as fleet:
            expected = record_history(fleet)
        export_fleet(fleet_directory, output_directory, expected)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("output_directory", type=Path, help="must not exist")
    write_fixture(**vars(parser.parse_args()))
