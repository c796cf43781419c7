"""The parent process of a fleet's peers. It reads one JSON request per line, and exits at end of input.

It is separate from the harness so that peers are forked from a small process without threads, and so that
it can import hubfleet from another checkout. It therefore uses little of hubfleet's interface.
"""

import json
import pkgutil
import sys
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import msgspec

import hubfleet
from hubfleet.cluster.processes import ProcessGroup
from hubfleet.errors import ConfigurationError, HubfleetError
from hubfleet.ledger.roster import Settings
from hubfleet.provisioning.fleet import create_fleet
from hubfleet.provisioning.inventory import InventoryRow
from hubfleet.service.process import run_peer
from testbed.network.netns import join_namespace
from testbed.recording import EventRecorder
from testbed.slow_disk import limit_fsync_rate
from testbed.workload import TRAINER_SPEC, create_noise_table, register_trainer


def write_reply(reply: object) -> None:
    print(json.dumps(reply), flush=True)


def provision_fleet(
    rows: list[dict[str, Any]], model_path: str, settings: dict[str, Any], output_directory: str
) -> None:
    if unknown := set(settings).difference(Settings.__struct_fields__):
        raise ConfigurationError(f"{hubfleet.__file__} does not have the settings {sorted(unknown)}")
    inventory, model = [InventoryRow(**row) for row in rows], Path(model_path).read_bytes()
    create_fleet(inventory, model, msgspec.convert(settings, Settings), Path(output_directory))


def run_seeded_peer(peer_directory: Path, workload: Mapping[str, Any]) -> None:
    """Only the trainer records events. The harness observes the peer from outside."""
    recorder = EventRecorder(Path(workload["event_directory"], f"{peer_directory.name}.jsonl"))
    register_trainer(recorder.on_submit)
    run_peer(peer_directory, TRAINER_SPEC, trainer_settings=workload)


def create_group(
    peer_directories: dict[str, str],
    namespace_paths: dict[str, str | None],
    log_directory: str,
    workload: dict[str, Any] | None,
    disk_mb_per_second: float | None,
) -> ProcessGroup:
    entry_point = run_seeded_peer
    if workload and "entry_point" in workload:
        entry_point = pkgutil.resolve_name(workload["entry_point"])
    if workload and "parameter_count" in workload:
        create_noise_table(workload["seed"], workload["parameter_count"])  # The peers share its pages.

    def run_in_namespace(peer_directory: Path, trainer_spec: str | None) -> None:
        if path := namespace_paths[peer_directory.name]:
            join_namespace(path)
        if disk_mb_per_second:
            limit_fsync_rate(disk_mb_per_second * 1e6)
        if workload is None:
            run_peer(peer_directory, trainer_spec)
        else:
            entry_point(peer_directory, workload)

    paths = {name: Path(path) for name, path in peer_directories.items()}
    return ProcessGroup(paths, None, Path(log_directory), run_in_namespace)


def serve_requests() -> None:
    """A request is a method and its arguments. The methods of the group need create_group first."""
    group = None
    try:
        for line in sys.stdin:
            method, arguments = json.loads(line)
            if method == "provision_fleet":
                write_reply(provision_fleet(**arguments))
            elif method == "create_group":
                group = create_group(**arguments)
                write_reply(hubfleet.__file__)
            elif method in ("get_pid", "describe_exit"):
                write_reply([getattr(group, method)(name) for name in arguments])
            else:
                write_reply(getattr(group, method)(*arguments))
    except HubfleetError as error:
        write_reply({"error": str(error)})
    finally:
        if group:
            group.kill(*group.peer_directories)


if __name__ == "__main__":
    serve_requests()
