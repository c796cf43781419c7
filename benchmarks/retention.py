"""Times `hubfleet prune` and `hubfleet recover` on real processes, and checks their results."""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import closing
from pathlib import Path
from typing import Any

import numpy as np

from hubfleet.ledger.roster import Settings
from hubfleet.model.files import encode_weights
from testbed.fleet import Fleet
from testbed.network.loopback import LoopbackNetwork
from testbed.scenario import FleetTable, build_sites

TIMEOUT_SECONDS = 900.0
MAX_STALENESS = 8


def run_admin_command(fleet: Fleet, *arguments: object) -> dict[str, Any]:
    peer_directory, admin_directory = (
        fleet.get_peer_directory(fleet.names[0]),
        fleet.directory / "fleet" / "admin",
    )
    options = "--peer-directory", peer_directory, "--admin-directory", admin_directory, "--yes", "--json"
    command = [sys.executable, "-m", "hubfleet", *map(str, (*arguments, *options))]
    return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)


def wait_until(predicate: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"no result after {TIMEOUT_SECONDS} s")
        time.sleep(0.05)


def measure_pruning(fleet: Fleet, round_count: int) -> dict[str, float]:
    fleet.clients[fleet.names[0]].wait_for_round(round_count + MAX_STALENESS, TIMEOUT_SECONDS)
    start_time = time.monotonic()
    assert run_admin_command(fleet, "prune", "--before", round_count)["round_count"] == round_count
    command_seconds = time.monotonic() - start_time
    paths = lambda: (path for store in fleet.stores.values() for path in store.path.glob("*/00*"))  # noqa: E731
    wait_until(lambda: all(int(path.name[:10]) >= round_count for path in paths()))
    return {"prune_command_seconds": command_seconds, "all_deleted_seconds": time.monotonic() - start_time}


def measure_recovery(fleet: Fleet) -> dict[str, float]:
    """The lost peers are paused, so that each request to them waits for its timeout."""
    survivors = fleet.names[: len(fleet.names) // 2]
    client = fleet.clients[survivors[0]]
    view = client.get_round(client.get_status().round)
    fleet.pause(*fleet.names[len(survivors) :])
    time.sleep(2 * fleet.settings.failure_timeout)
    start_time = time.monotonic()
    report = run_admin_command(fleet, "recover")
    command_seconds = time.monotonic() - start_time
    for name in survivors:
        fleet.clients[name].wait_for_round(report["round"] + 1, TIMEOUT_SECONDS)
    commit_seconds = time.monotonic() - start_time
    assert report["survivors"] == survivors and client.get_round(view.round).record_hash == view.record_hash
    return {"recover_command_seconds": command_seconds, "next_commit_seconds": commit_seconds}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--peers", type=int, default=60)
    parser.add_argument("--parameters", type=int, default=100_000)
    parser.add_argument("--rounds", type=int, default=100, help="how many rounds to prune")
    options = parser.parse_args()
    sites = build_sites(FleetTable(options.peers, max(3, options.peers // 5)))
    model = encode_weights({"weights": np.zeros(options.parameters, np.float32)})
    settings = Settings(round_period=0.0, collect_timeout=0.01, max_staleness=MAX_STALENESS)
    with (
        tempfile.TemporaryDirectory() as directory,
        closing(LoopbackNetwork(sites)) as network,
        closing(Fleet(Path(directory), sites, network, model, settings)) as fleet,
    ):
        fleet.start(*fleet.names)
        results = measure_pruning(fleet, options.rounds) | measure_recovery(fleet)
    print(json.dumps(vars(options) | {name: round(value, 1) for name, value in results.items()}))


if __name__ == "__main__":
    main()
