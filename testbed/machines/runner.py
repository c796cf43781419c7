"""Runs one machine's share of a scenario until it is interrupted."""

import os
import threading
import time
from collections.abc import Sequence
from contextlib import ExitStack, closing
from pathlib import Path

from hubfleet.cluster.resources import check_resources
from hubfleet.cluster.share import find_share
from hubfleet.provisioning.inventory import InventoryRow
from hubfleet.provisioning.peer_directory import PeerDirectory
from hubfleet.service.limits import raise_file_limit
from testbed.load import build_workload
from testbed.machines.faults import LocalFaults
from testbed.machines.meters import measure_core_bytes_per_second, measure_disk_bytes_per_second
from testbed.machines.monitor import MachineMonitor
from testbed.machines.network import create_machine_network
from testbed.machines.record import (
    HEARTBEAT_SECONDS,
    EventReader,
    EventWriter,
    FaultStarted,
    Heartbeat,
    PeerExited,
    RunnerStarted,
    SpeedMeasured,
)
from testbed.processes import PeerProcesses
from testbed.scenario import Scenario


def run_share(
    scenario: Scenario,
    rows: Sequence[InventoryRow],
    host: str,
    fleet_directory: Path,
    record_directory: Path,
    source_directory: Path | None,
) -> None:
    """An existing record is continued."""
    share = find_share(rows, host, fleet_directory)
    site_by_peer = {row.name: row.site for row in rows if row.name in share}
    first_directory = PeerDirectory(next(iter(share.values())))
    check_resources(len(share), first_directory.initial_model_path.stat().st_size, None)
    raise_file_limit()
    workload = {
        **build_workload(scenario),
        "entry_point": "testbed.machines.recorder:run_peer_with_recorder",
        "trainer": scenario.load.trainer,
        "record_directory": record_directory,
    }
    with ExitStack() as stack:
        with first_directory.lock():  # A second runner must fail before it changes the network or the record.
            network = stack.enter_context(
                closing(create_machine_network(scenario, rows, host, fleet_directory))
            )
        stack.enter_context(network.enter_management_network())
        processes = stack.enter_context(closing(PeerProcesses(source_directory)))
        namespace_paths = {name: network.get_namespace_path(site) for name, site in site_by_peer.items()}
        processes.create_group(
            share, namespace_paths, record_directory / "logs", workload, scenario.boxes.disk_mb_per_second
        )
        writer = stack.enter_context(closing(EventWriter(record_directory)))
        writer.write(RunnerStarted(host, len(os.sched_getaffinity(0)), str(processes.package_directory)))
        events = EventReader(record_directory).read_new_events()
        if not any(isinstance(event, SpeedMeasured) for event in events):
            speeds = measure_core_bytes_per_second(), measure_disk_bytes_per_second(fleet_directory)
            writer.write(SpeedMeasured(*speeds))
        applied_indexes = {event.fault_index for event in events if isinstance(event, FaultStarted)}
        stopped = threading.Event()
        stack.callback(stopped.set)
        processes.start_all()
        monitor = MachineMonitor(scenario, share, site_by_peer, network, processes, writer, stopped)
        monitor.start()
        faults = LocalFaults(scenario, rows, share, network, processes, writer, lambda: monitor.latest_round)
        for index in set(range(len(scenario.faults))) - applied_indexes:
            monitor.start_thread(faults.run_fault, index)
        _supervise_peers(processes, monitor, faults, writer)


def _supervise_peers(
    processes: PeerProcesses, monitor: MachineMonitor, faults: LocalFaults, writer: EventWriter
) -> None:
    exited_names: set[str] = set()
    while monitor.error is None:
        writer.write(Heartbeat())
        for name in faults.list_exited_peers() - exited_names:
            exited_names.add(name)
            (description,) = processes.describe_exits(name)
            writer.write(PeerExited(description))
            print(f"{time.time():.2f} {description}", flush=True)
        time.sleep(HEARTBEAT_SECONDS)
    raise monitor.error
