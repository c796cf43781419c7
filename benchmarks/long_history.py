"""Measure what peers and commands cost in a fleet whose stores have a long history.

    python -m benchmarks.long_history --rounds 100000 --changes 10000 [--keep-rounds 100]

The fleet commits its first rounds itself. The others are written into its stores while it is stopped, by the rules of
the ledger, and every change is a pin. The last peer lacks the last ABSENT_ROUND_COUNT rounds.
The last line on stdout is the result as JSON. journal/long-history.md has the results.
"""

import argparse
import json
import os
import resource
import shutil
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec
import psutil
from prometheus_client.parser import text_string_to_metric_families

from benchmarks.operated_fleet import OperatedFleet
from hubfleet.api.admin_client import AdminClient
from hubfleet.archive.placement import ReplicaPlacement
from hubfleet.consensus.paxos import Acceptor
from hubfleet.consensus.state import ANCESTRY_PATH, CHANGES_PATH, STATE_PATH, State
from hubfleet.ledger.change import sign_change
from hubfleet.ledger.head import encode_head
from hubfleet.ledger.ledger import Ledger, StoredCommit
from hubfleet.ledger.record import Batch, Commit, Update
from hubfleet.ledger.roster import ALL_SITES
from hubfleet.provisioning.admin import AdminDirectory
from hubfleet.runtime.buffers import DIGEST_SIZE
from hubfleet.storage.durable import decode_with_checksum, encode_with_checksum
from hubfleet.storage.local_disk import LocalDisk
from hubfleet.storage.unique_file import replace_unique_file
from hubfleet.store.files import ARCHIVE_DIRECTORY, RECENT_DIRECTORY, format_model_name, format_record_name
from testbed.workload import create_seeded_model

SITE_SIZES = 2, 2, 2, 1
ABSENT_ROUND_COUNT = 50
ROUND_PERIOD = 8
LINKED_ROUND_COUNT = 4096
"""The rounds whose models are hard links to one file."""
COMMANDS = (
    "status",
    "members",
    "rounds",
    "sites",
    "updates",
    "tensors",
    "config show",
    "keys list",
    "export --output exported",
    "audit",
    "config set step=1",
    "model unpin",
    "prune --keep 10",
)


def iterate_ledgers(ledger: Ledger, admin: AdminDirectory, arguments: argparse.Namespace) -> Iterator[Ledger]:
    """Yield the ledger of each later round. Those without a change include an update of every member."""
    members, model = ledger.roster.bitmap, ledger.record.body.model
    while (number := ledger.round + 1) <= arguments.rounds:
        change, batches = None, []
        if number > arguments.rounds - ABSENT_ROUND_COUNT:
            members = ledger.roster.bitmap >> 1
        if ledger.roster.version < arguments.changes * number // arguments.rounds:
            change = sign_change(ledger.roster, ledger.round, admin.sign, pins={ALL_SITES: ledger.round})
        else:
            updates = (Update(item, ledger.round, 1, os.urandom(DIGEST_SIZE)) for item in ledger.roster.by_id)
            batches = [Batch(tuple(updates))]
        record = ledger.build_record(
            model, batches=batches, live_peers=members, archived_round_count=number - 1, change=change
        )
        yield (ledger := ledger.advance(Commit(record, members)))


def write_state(data_path: Path, ledger: Ledger) -> None:
    (data_path / CHANGES_PATH).write_bytes(encode_with_checksum(ledger.changes))
    (data_path / ANCESTRY_PATH).write_bytes(encode_with_checksum(b"".join(ledger.ancestry.blocks)))
    state = msgspec.structs.replace(
        decode_with_checksum((data_path / STATE_PATH).read_bytes(), State),
        snapshot=ledger.to_snapshot(ledger.ancestry.tail_round),
        acceptor=Acceptor(ledger.round + 1),
        held_round=ledger.round,
        own_base_rounds=(ledger.round,),
    )
    disk = LocalDisk(data_path)
    replace_unique_file(
        disk, STATE_PATH, lambda value: encode_with_checksum(msgspec.structs.replace(state, identity=value))
    )
    disk.close()


def write_history(fleet: OperatedFleet, first: Ledger, model: bytes, arguments: argparse.Namespace) -> None:
    data_paths = [fleet.get_peer_directory(name) / "data" for name in fleet.names]
    last_rounds = [arguments.rounds] * (len(data_paths) - 1) + [arguments.rounds - ABSENT_ROUND_COUNT]
    ledger = first
    placement = ReplicaPlacement(first.roster, lambda number: ledger.get_sharing_round(number))
    model_path = fleet.directory / "model"
    for ledger in iterate_ledgers(first, AdminDirectory(fleet.admin_directory), arguments):
        number, record_path = ledger.round, fleet.directory / "record"
        record_path.write_bytes(encode_with_checksum(StoredCommit.from_commit(ledger.commit)))
        if number % LINKED_ROUND_COUNT == 0:
            model_path.unlink()
            model_path.write_bytes(model)
        replicas = placement.select_replicas(number, lambda item: number <= last_rounds[item])  # noqa: B023
        for peer_id, (path, last_round) in enumerate(zip(data_paths, last_rounds, strict=True)):
            if peer_id in replicas or number == last_round:
                directory = path / (ARCHIVE_DIRECTORY if peer_id in replicas else RECENT_DIRECTORY)
                os.link(record_path, directory / format_record_name(number))
                if not arguments.keep_rounds or number > last_round - 2 * arguments.keep_rounds:
                    os.link(
                        model_path, directory / format_model_name(number, ledger.record.body.model.sha256)
                    )
            if number == last_round:
                write_state(path, ledger)
        record_path.unlink()


def read_usage(fleet: OperatedFleet, name: str) -> tuple[float, float]:
    """Return the CPU seconds and the received bytes of a peer."""
    families = text_string_to_metric_families(fleet.create_client(name).get_metrics())
    samples = (item for family in families for item in family.samples)
    byte_count = sum(item.value for item in samples if item.name == "hubfleet_received_bytes_total")
    return sum(psutil.Process(fleet.processes[name].pid).cpu_times()[:2]), byte_count


def measure_start(fleet: OperatedFleet, names: list[str], round_number: int) -> dict[str, float]:
    start_time = time.monotonic()
    fleet.start(*names, trainer="noop")
    fleet.wait_until(lambda: fleet.has_round(round_number, *names), "the start")
    cpu_seconds, byte_count = read_usage(fleet, names[0])
    return {"seconds": time.monotonic() - start_time, "cpu_seconds": cpu_seconds, "kb": byte_count / 1e3}


def measure_rounds(fleet: OperatedFleet, seconds: float) -> dict[str, float]:
    """The longest answer to a status request bounds the stalls of the event loop."""
    name, latencies = fleet.names[1], []
    client, first_usage, deadline = (
        fleet.create_client(name),
        read_usage(fleet, name),
        time.monotonic() + seconds,
    )
    while (start_time := time.monotonic()) < deadline:
        client.get_status()
        latencies.append(time.monotonic() - start_time)
        time.sleep(0.1)
    cpu_seconds, byte_count = (
        new - old for new, old in zip(read_usage(fleet, name), first_usage, strict=True)
    )
    memory = psutil.Process(fleet.processes[name].pid).memory_info()
    return {
        "cpu_percent": 100 * cpu_seconds / seconds,
        "kb_per_second": byte_count / seconds / 1e3,
        "max_status_seconds": max(latencies),
        "anonymous_mb": (memory.rss - memory.shared) / 1e6,
    }


def measure_command(fleet: OperatedFleet, command: str) -> dict[str, float]:
    start_time, first_cpu_seconds = time.monotonic(), sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    fleet.run_command(command)
    cpu_seconds = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - first_cpu_seconds
    return {"seconds": time.monotonic() - start_time, "cpu_seconds": cpu_seconds}


def iterate_results(fleet: OperatedFleet, arguments: argparse.Namespace) -> Iterator[tuple[str, Any]]:
    yield "start", measure_start(fleet, fleet.names[:-1], arguments.rounds)
    yield "return", measure_start(fleet, fleet.names[-1:], arguments.rounds)
    yield "first_rounds", measure_rounds(fleet, arguments.seconds)
    yield "later_rounds", measure_rounds(fleet, arguments.seconds)
    ledger = AdminClient.from_peer_directory(fleet.get_peer_directory(fleet.names[0])).get_whole_ledger()
    yield "ledger_of_a_command", {"kb": len(encode_head(ledger, ledger.round)) / 1e3}
    for command in COMMANDS:
        yield command, measure_command(fleet, command)
    address, api_address = fleet.allocate_addresses()
    command = f"members add new --site s3 --address {address} --api-address {api_address}"
    yield "members add", measure_command(fleet, command)
    genesis_size = (fleet.get_peer_directory("new") / "genesis.msgpack").stat().st_size
    yield "new_member", measure_start(fleet, ["new"], arguments.rounds) | {"genesis_kb": genesis_size / 1e3}
    fleet.kill_all()
    yield "second_start", measure_start(fleet, fleet.names, arguments.rounds)


def run_benchmark(arguments: argparse.Namespace, directory: Path) -> dict[str, Any]:
    options = f"--round-period {ROUND_PERIOD} --collect-timeout {ROUND_PERIOD}"
    options += f" --keep-rounds {arguments.keep_rounds}" if arguments.keep_rounds else ""
    with OperatedFleet(directory, SITE_SIZES, create_seeded_model(0, 1000), options) as fleet:
        fleet.start(*fleet.names)
        fleet.wait_until(lambda: fleet.has_round(0), "the founding")
        fleet.run_command("config set step=0")
        client = AdminClient.from_peer_directory(fleet.get_peer_directory(fleet.names[0]))
        ledger = client.get_whole_ledger()
        fleet.wait_until(lambda: fleet.has_round(ledger.round), "the first change")
        fleet.wait_until(lambda: len(client.get_holders(ledger.round)) >= 5, "its copies")
        model = client.get_model_file(ledger.round)
        fleet.kill_all()
        write_history(fleet, ledger, model, arguments)
        results = {}
        for name, values in iterate_results(fleet, arguments):
            results[name] = {key: round(value, 2) for key, value in values.items()}
            print(name, results[name], file=sys.stderr, flush=True)
        return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rounds", type=int, default=100_000)
    parser.add_argument("--changes", type=int, default=10_000)
    parser.add_argument("--keep-rounds", type=int, default=0)
    parser.add_argument(
        "--seconds", type=float, default=64.0, help="of each measurement of the running fleet"
    )
    parser.add_argument("--log-directory", type=Path, help="keep the peers' logs in this directory")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        try:
            print(json.dumps(run_benchmark(arguments, Path(directory))))
        finally:
            for path in Path(directory).glob("*.log") if arguments.log_directory else ():
                shutil.copy(path, arguments.log_directory)


if __name__ == "__main__":
    main()
