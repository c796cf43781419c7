"""Runs one machine's share of a scenario until it is interrupted."""

import functools
import itertools
import os
import time
from collections.abc import Mapping
from contextlib import closing
from pathlib import Path

from benchmarks.workload import TRAINER_SPEC, create_noise_table, register_trainer
from hubfleet.audit.checks import MIN_COPY_COUNT
from hubfleet.cluster.processes import ProcessGroup
from hubfleet.cluster.resources import check_resources
from hubfleet.provisioning.peer_directory import PeerDirectory
from testbed.machines.faults import LocalFault
from testbed.machines.record import (
    HEARTBEAT_SECONDS,
    CopiesFound,
    EventReader,
    EventWriter,
    FaultStarted,
    Heartbeat,
    PeerExited,
    Reported,
    RunnerStarted,
)
from testbed.machines.recorder import run_peer_with_recorder
from testbed.scenario import Scenario
from testbed.store import Store

POLL_SECONDS = 0.02


def run_share(scenario: Scenario, host: str, share: Mapping[str, Path], record_directory: Path) -> None:
    """share maps the peers of host to their directories. An existing record is continued."""
    first_directory = PeerDirectory(next(iter(share.values())))
    check_resources(len(share), len(first_directory.read_initial_model()), None)
    if scenario.load.trainer == TRAINER_SPEC:
        register_trainer()
        create_noise_table(scenario.seed, scenario.fleet.parameter_count)  # The peers share its pages.
    target = functools.partial(run_peer_with_recorder, seed=scenario.seed, record_directory=record_directory)
    stores = [Store(path) for path in share.values()]
    with (
        ProcessGroup(share, scenario.load.trainer, record_directory / "logs", target) as group,
        closing(EventWriter(record_directory)) as writer,
    ):
        with first_directory.lock():  # A second runner must fail before it writes to the record.
            writer.write(RunnerStarted(host, len(os.sched_getaffinity(0))))
        reader = EventReader(record_directory)
        applied_indexes = {e.fault_index for e in reader.read_new_events() if isinstance(e, FaultStarted)}
        faults = [
            LocalFault(index, fault, group, writer)
            for index, fault in enumerate(scenario.faults)
            if index not in applied_indexes
        ]
        group.start_all()
        latest_round, heartbeat_time, exited_names = -1, 0.0, set()
        while True:
            for event in reader.read_new_events():
                if isinstance(event, Reported) and event.round is not None and event.round > latest_round:
                    latest_round = event.round
                    writer.write(CopiesFound(event.round, _list_write_times(stores, event)))
                    print(f"{time.time():.2f} round {latest_round}", flush=True)
            for fault in faults:
                fault.advance(latest_round)
            if time.monotonic() >= heartbeat_time + HEARTBEAT_SECONDS:
                heartbeat_time = time.monotonic()
                writer.write(Heartbeat())
                for name in set(share).difference(
                    group.list_running(), exited_names, *(f.peers for f in faults)
                ):
                    exited_names.add(name)
                    writer.write(PeerExited(group.describe_exit(name)))
                    print(f"{time.time():.2f} {group.describe_exit(name)}", flush=True)
            time.sleep(POLL_SECONDS)


def _list_write_times(stores: list[Store], report: Reported) -> list[float]:
    """Return when the earliest files with the reported model were written."""
    times = {store: store.get_write_time(report.round, report.model_hash) for store in stores}
    candidates = sorted((store for store in stores if times[store]), key=times.__getitem__)
    verified = (times[store] for store in candidates if store.has_model(report.round, report.model_hash))
    return list(itertools.islice(verified, MIN_COPY_COUNT))
