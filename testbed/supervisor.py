"""The parent process of a fleet's peers. It reads one JSON request per line, and exits at end of input.

It is separate from the harness so that peers are forked from a small process without threads, and so that
it can import hubfleet from another checkout. It therefore uses little of hubfleet's interface.
"""

import json
import pkgutil
import sys
from pathlib import Path
from typing import Any

import hubfleet
from benchmarks.recording import run_recorded_peer
from benchmarks.workload import create_noise_table
from hubfleet.cluster.processes import ProcessGroup
from hubfleet.errors import HubfleetError
from hubfleet.ledger.roster import Settings
from hubfleet.provisioning.fleet import create_fleet
from hubfleet.provisioning.inventory import InventoryRow
from hubfleet.service.process import run_peer
from testbed.network.netns import join_namespace


def write_reply(reply: object) -> None:
    print(json.dumps(reply), flush=True)


def provision_fleet(request: dict[str, Any]) -> ProcessGroup:
    directory = Path(request["directory"])
    rows = [InventoryRow(**row) for row in request["rows"]]
    model = Path(request["model_path"]).read_bytes()
    create_fleet(rows, model, Settings(**request["settings"]), directory / "fleet")
    workload, entry_point = request["workload"], None
    if workload and "entry_point" in workload:
        entry_point = pkgutil.resolve_name(workload["entry_point"])
    elif workload:
        create_noise_table(workload["seed"], workload["parameter_count"])  # The peers share its pages.

    def run_in_namespace(peer_directory: Path, trainer_spec: str | None) -> None:
        if path := request["namespace_paths"][peer_directory.name]:
            join_namespace(path)
        if workload is None:
            run_peer(peer_directory, trainer_spec)
        elif entry_point:
            entry_point(peer_directory, workload)
        else:
            run_recorded_peer(peer_directory, workload["seed"], Path(workload["event_directory"]))

    peer_directories = {row.name: directory / "fleet" / "peers" / row.name for row in rows}
    return ProcessGroup(peer_directories, None, directory / "logs", run_in_namespace)


def serve_requests() -> None:
    try:
        group = provision_fleet(json.loads(sys.stdin.readline()))
    except HubfleetError as error:
        write_reply({"error": str(error)})
        return
    write_reply({"package_path": hubfleet.__file__})
    try:
        for line in sys.stdin:
            method, names = json.loads(line)
            if method in ("get_pid", "describe_exit"):
                write_reply([getattr(group, method)(name) for name in names])
            else:
                write_reply(getattr(group, method)(*names))
    finally:
        group.kill(*group.peer_directories)


if __name__ == "__main__":
    serve_requests()
