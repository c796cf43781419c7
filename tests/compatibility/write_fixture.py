"""Writes a store fixture with whichever release of hubfleet is importable.

    python -m tests.compatibility.write_fixture tests/fixtures/store-vN

It uses only documented commands and the Client, so PYTHONPATH can name the src directory of a release.
Never rewrite a fixture: its purpose is that later versions open the bytes of an earlier one.

Release 0.2.4 with store version 2 wrote two fixtures with --last-program, the command of store version 3:
store-v2-window-pruned with the other defaults, and store-v2-without-limits with --oldest-round 0.
"""

import argparse
import json
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

import msgspec
import safetensors.numpy

from tests.compatibility.stored_fleet import (
    API_PORT,
    PEER_PORT,
    SITE_BY_PEER,
    StoredFleet,
    build_command,
    create_tensors,
    install_test_keys,
    open_fleet,
)

ROUND_COUNT = 9
CHANGE_BASE_ROUND = 2
PRUNE_BASE_ROUND = 7
SETTLE_SECONDS = 3.0
OMITTED_NAMES = ("*.key", "api.token", "scratch", "*.tmp")


def provision_fleet(directory: Path, site_by_peer: dict[str, str]) -> Path:
    rows = [
        f"{name},{site},127.86.1.{number}:{PEER_PORT},127.86.1.{number}:{API_PORT}"
        for number, (name, site) in enumerate(site_by_peer.items(), 1)
    ]
    (directory / "peers.csv").write_text("\n".join(["name,site,address,api_address", *rows]))
    safetensors.numpy.save_file(create_tensors(0), directory / "initial.safetensors")
    # With this collect timeout, a round closes only once every running peer has contributed.
    options = (
        "--inventory peers.csv --model initial.safetensors --output-directory fleet "
        "--round-period 0 --collect-timeout 500 --heartbeat-interval 0.4 --max-staleness 3"
    )
    subprocess.run(build_command("init", *options.split()), cwd=directory, check=True)
    install_test_keys(directory / "fleet")
    return directory / "fleet"


def record_history(fleet: StoredFleet, oldest_round: int, last_program: Path | None) -> dict[str, object]:
    """Commit ROUND_COUNT rounds with a roster change and a prune, leave an update unsettled, and return the history."""
    commands = {
        CHANGE_BASE_ROUND: "members update --max-staleness 4",
        PRUNE_BASE_ROUND: (
            f"prune --before {oldest_round} --yes" if oldest_round else "members update --no-update-limits"
        ),
    }
    fleet.start(*SITE_BY_PEER)
    fleet.wait_for_round(0)
    rounds = [fleet.clients["a"].get_round(0)]
    for base_round in range(ROUND_COUNT):
        time.sleep(SETTLE_SECONDS)  # Every peer answers the liveness check, and the archive confirms.
        if base_round in commands:
            options = f"{commands[base_round]} --peer-directory peers/a --admin-directory admin"
            program = [last_program] if last_program and base_round == PRUNE_BASE_ROUND else build_command()
            subprocess.run([*program, *options.split()], cwd=fleet.directory, check=True)
        else:
            for name in SITE_BY_PEER:
                fleet.submit_update(name, base_round)
        fleet.wait_for_round(base_round + 1)
        rounds.append(fleet.clients["a"].get_round(base_round + 1))
    fleet.stop("c", "d")  # Two peers can acknowledge an update, but cannot commit it.
    unsettled_id = fleet.submit_update("a", ROUND_COUNT)
    return {
        "oldest_round": oldest_round,
        "rounds": msgspec.to_builtins(rounds),
        "unsettled_update": {"update_id": unsettled_id, "peer": "a", "base_round": ROUND_COUNT},
    }


def export_fleet(fleet_directory: Path, output_directory: Path, expected: dict[str, object]) -> None:
    shutil.copytree(fleet_directory, output_directory, ignore=shutil.ignore_patterns(*OMITTED_NAMES))
    (output_directory / "expected.json").write_text(json.dumps(expected, indent=1) + "\n")


def write_fixture(output_directory: Path, oldest_round: int, last_program: Path | None) -> None:
    with tempfile.TemporaryDirectory() as temporary_directory:
        fleet_directory = provision_fleet(Path(temporary_directory), SITE_BY_PEER)
        with open_fleet(fleet_directory) as fleet:
            expected = record_history(fleet, oldest_round, last_program)
        export_fleet(fleet_directory, output_directory, expected)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("output_directory", type=Path, help="must not exist")
    parser.add_argument(
        "--oldest-round",
        type=int,
        default=6,
        help="of the prune; at most 3 for release 0.2.4; 0 turns off the update limits instead",
    )
    parser.add_argument("--last-program", type=Path, help="the hubfleet command that signs the last change")
    write_fixture(**vars(parser.parse_args()))
