"""Writes a store fixture with the files and fields that only faults and a long history produce.

    python -m tests.compatibility.write_recovered_fixture tests/fixtures/store-vN-recovered

It has an expired update, a re-registered store, the ancestry file, a prune, a recovery, a halted peer,
a config, deltas beside checkpoints, and a pending update below the staleness window. See also write_fixture.
"""

import argparse
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

import msgspec

from hubfleet.ledger.settled_lists import LIST_LENGTH
from tests.cluster.workload import wait_until
from tests.compatibility.stored_fleet import (
    SITE_BY_PEER,
    TIMEOUT_SECONDS,
    StoredFleet,
    build_command,
    open_fleet,
)
from tests.compatibility.write_fixture import SETTLE_SECONDS, export_fleet, provision_fleet

SURVIVORS = "a", "b", "c"
HALTED_PEER = TRAINING_PEER = "d"
SITE_BY_DESTROYED_PEER = {"e": "east", "f": "east"}
MAX_STALENESS = 2
ANCESTRY_ROUND_COUNT = 256
"""The ancestry file is written once in this many rounds."""


def run_admin_command(fleet: StoredFleet, command: str) -> None:
    options = f"{command} --peer-directory peers/a --admin-directory admin"
    subprocess.run(build_command(*options.split()), cwd=fleet.directory, check=True)


def commit_rounds(fleet: StoredFleet, round_count: int, *names: str, owner: str = TRAINING_PEER) -> int:
    """Commit round_count rounds with the peers in names, and return the last round."""
    first_round = max(fleet.clients[name].wait_for_round(0, TIMEOUT_SECONDS).round for name in names)
    for base_round in range(first_round, first_round + round_count):
        fleet.wait_for_round(base_round, *names)
        for name in names:
            if name == owner:
                fleet.submit_update(name, base_round)
            else:
                fleet.clients[name].skip_round(base_round, TIMEOUT_SECONDS)
    fleet.wait_for_round(first_round + round_count, *names)
    return first_round + round_count


def expire_update(fleet: StoredFleet, base_round: int) -> str:
    """Peer b loses its store and trains on, while peer a is off with the other copy of its update."""
    others = list(fleet.clients)[2:]
    fleet.stop(*others)
    update_id = fleet.submit_update("b", base_round)
    fleet.stop("a", "b")
    shutil.rmtree(fleet.directory / "peers" / "b" / "data")
    fleet.start(*others)
    commit_rounds(fleet, 1, *others)
    fleet.start("b")
    commit_rounds(fleet, LIST_LENGTH + MAX_STALENESS + 2, "b", *others, owner="b")
    fleet.start("a")
    wait_until(lambda: fleet.clients["a"].get_status().expired_update_count, "the update has expired")
    return update_id


def record_history(fleet: StoredFleet) -> dict[str, object]:
    fleet.start(*fleet.clients)
    fleet.wait_for_round(0)
    run_admin_command(fleet, f"members update --max-staleness {MAX_STALENESS} --precision compact")
    run_admin_command(fleet, "config set learning_rate=0.5")
    expired_id = expire_update(fleet, commit_rounds(fleet, ANCESTRY_ROUND_COUNT, *fleet.clients))

    fleet.stop("c")
    shutil.rmtree(fleet.directory / "peers" / "c" / "data")
    fleet.start("c")
    oldest_round = commit_rounds(fleet, 4, *fleet.clients)
    wait_until(lambda: fleet.clients["c"].get_status().is_voter, "the wiped peer votes")
    run_admin_command(fleet, f"prune --before {oldest_round} --yes")
    last_round = commit_rounds(fleet, MAX_STALENESS, *fleet.clients)
    time.sleep(SETTLE_SECONDS)

    fleet.stop(HALTED_PEER, *SITE_BY_DESTROYED_PEER)
    unsettled_id = fleet.submit_update("a", last_round - MAX_STALENESS)
    run_admin_command(fleet, "recover --yes")
    fleet.wait_for_round(last_round + 1, *SURVIVORS)
    fleet.start(HALTED_PEER)
    wait_until(lambda: fleet.clients[HALTED_PEER].get_status().suspension_reason, "the suspension")
    time.sleep(SETTLE_SECONDS)
    rounds = [fleet.clients["a"].get_round(number) for number in range(oldest_round, last_round + 2)]
    return {
        "rounds": msgspec.to_builtins(rounds),
        "expired_update_id": expired_id,
        "unsettled_update_id": unsettled_id,
        "halted_peer": HALTED_PEER,
    }


def write_fixture(output_directory: Path) -> None:
    with tempfile.TemporaryDirectory() as temporary_directory:
        fleet_directory = provision_fleet(Path(temporary_directory), SITE_BY_PEER | SITE_BY_DESTROYED_PEER)
        with open_fleet(fleet_directory) as fleet:
            expected = record_history(fleet)
        for name in SITE_BY_DESTROYED_PEER:
            shutil.rmtree(fleet_directory / "peers" / name)
        export_fleet(fleet_directory, output_directory, expected)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("output_directory", type=Path, help="must not exist")
    write_fixture(parser.parse_args().output_directory)
