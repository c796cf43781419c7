"""Derives the faults of a merged history: outages of machines, the runners' faults, and declared partitions."""

import itertools
import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from hubfleet.errors import ConfigurationError
from testbed.history import CatchUp, Condition, FaultEvent, History, Sample
from testbed.machines.merge import MachineRecord, iterate_events
from testbed.machines.record import HEARTBEAT_SECONDS, FaultEnded, FaultStarted, Reported, RunnerStarted
from testbed.scenario import Scenario

_STOPPING_ACTIONS = ("start", "outage", "kill")


@dataclass(frozen=True)
class Partition:
    """From start_time to end_time, no packet passed between hosts and the other machines."""

    start_time: float
    end_time: float
    hosts: frozenset[str]


def parse_partition(text: str) -> Partition:
    try:
        start_text, end_text, *hosts = text.split(",")
        partition = Partition(float(start_text), float(end_text), frozenset(hosts))
        if hosts and partition.start_time < partition.end_time:
            return partition
    except ValueError:
        pass
    raise ConfigurationError(f"--partition {text!r} is not START,END,HOST,... with Unix times START < END")


def add_faults(
    history: History, scenario: Scenario, records: Sequence[MachineRecord], partitions: Sequence[Partition]
) -> None:
    """Set history.conditions and history.faults, and mark in history.samples when each peer was stopped."""
    faults = [fault for record in records for fault in _iterate_local_faults(history, scenario, record)]
    faults += [_convert_partition(history, records, partition) for partition in partitions]
    faults.sort(key=lambda fault: fault.start_time)
    times = {history.load_start_time, *(time for f in faults for time in (f.start_time, f.end_time))}
    history.conditions = [_build_condition(history, faults, time) for time in sorted(times)]
    for fault in faults:
        for name in fault.peers if fault.action in _STOPPING_ACTIONS else ():
            history.samples[name].append(Sample(fault.start_time, None))
    for samples in history.samples.values():
        samples.sort(key=lambda sample: sample.time)
    history.faults = _combine_faults([fault for fault in faults if fault.action != "start"])
    for fault in history.faults:
        fault.catch_up = _measure_catch_up(history, records, fault)
    applied_indexes = {event.fault_index for event in iterate_events(records, FaultStarted)}
    for index, fault in enumerate(scenario.faults):
        if index not in applied_indexes:
            history.errors.append(f"no peer matched the phase and the target of {fault}")


def _get_latest_round(history: History, time: float) -> int:
    return max((number for number, first in history.first_report_times.items() if first <= time), default=0)


def _create_fault(
    history: History, action: str, target: str, peers: list[str], start_time: float, end_time: float
) -> FaultEvent:
    return FaultEvent(action, target, peers, _get_latest_round(history, start_time) + 1, start_time, end_time)


def _iterate_local_faults(
    history: History, scenario: Scenario, record: MachineRecord
) -> Iterator[FaultEvent]:
    """The action "start" stands for the time before the first start of this machine."""
    previous_time, open_faults = None, {}
    for event in record.events:
        match event:
            case RunnerStarted() if previous_time is None:
                yield _create_fault(history, "start", "", record.peers, history.load_start_time, event.time)
            case RunnerStarted():
                start_time = min(previous_time + HEARTBEAT_SECONDS, event.time)
                yield _create_fault(history, "outage", "machines", record.peers, start_time, event.time)
                while open_faults:
                    open_faults.popitem()[1].end_time = event.time
            case FaultStarted(index, peers, held_update_count):
                if index >= len(scenario.faults):
                    raise ConfigurationError(
                        f"{record.host} applied faults.{index}, which the scenario lacks"
                    )
                action, target = scenario.faults[index].action, scenario.faults[index].target
                end_time = max(event.time, history.end_time)
                fault = open_faults[index] = _create_fault(
                    history, action, target, peers, event.time, end_time
                )
                fault.held_update_count = held_update_count
                yield fault
            case FaultEnded(index):
                open_faults.pop(index).end_time = event.time
        previous_time = event.time


def _convert_partition(
    history: History, records: Sequence[MachineRecord], partition: Partition
) -> FaultEvent:
    if unknown := partition.hosts.difference(record.host for record in records):
        raise ConfigurationError(f"--partition names the hosts {sorted(unknown)}, which the inventory lacks")
    if not history.load_start_time <= partition.start_time <= history.end_time:
        raise ConfigurationError(
            f"--partition starts at {partition.start_time}, outside the run "
            f"({history.load_start_time:.0f} to {history.end_time:.0f})"
        )
    peers = [name for record in records if record.host in partition.hosts for name in record.peers]
    site_by_peer = history.site_by_peer
    sites = {site_by_peer[name] for name in peers}
    if split_sites := sites & {site_by_peer[name] for name in site_by_peer.keys() - peers}:
        raise ConfigurationError(f"--partition splits the sites {sorted(split_sites)}, expected whole sites")
    return _create_fault(history, "partition", "machines", peers, partition.start_time, partition.end_time)


def _build_condition(history: History, faults: Sequence[FaultEvent], time: float) -> Condition:
    stopped, paused, blocked = set(), set(), set()
    for fault in faults:
        if not fault.start_time <= time < fault.end_time:
            continue
        if fault.action == "partition":
            side = {history.site_by_peer[name] for name in fault.peers}
            others = set(history.site_by_peer.values()) - side
            blocked.update(itertools.product(side, others), itertools.product(others, side))
        elif fault.action in _STOPPING_ACTIONS:
            stopped.update(fault.peers)
        elif fault.action == "pause":  # Every promise still applies to a starved peer or a throttled site.
            paused.update(fault.peers)
    return Condition(time, frozenset(stopped), frozenset(paused), blocked=frozenset(blocked))


def _combine_faults(faults: Sequence[FaultEvent]) -> list[FaultEvent]:
    """Overlapping faults of one kind on several machines are one fault, which ends with the earliest."""
    combined: list[FaultEvent] = []
    for fault in faults:
        for earlier in combined:
            is_same_kind = (earlier.action, earlier.target) == (fault.action, fault.target)
            if is_same_kind and fault.start_time < earlier.end_time:
                earlier.peers = [*earlier.peers, *fault.peers]
                earlier.end_time = min(earlier.end_time, fault.end_time)
                break
        else:
            combined.append(fault)
    return combined


def _measure_catch_up(history: History, records: Sequence[MachineRecord], fault: FaultEvent) -> CatchUp:
    result = CatchUp(_get_latest_round(history, fault.end_time))

    def find_arrival_time(name: str) -> float:
        arrival_time = math.inf
        for sample in history.samples[name]:
            if sample.round is None and sample.time <= fault.end_time:
                arrival_time = math.inf
            elif sample.round is not None and sample.round >= result.target_round:
                arrival_time = min(arrival_time, sample.time)
        return arrival_time

    end_time = max(fault.end_time, *map(find_arrival_time, fault.peers))
    if end_time == math.inf:
        return result
    result.seconds = end_time - fault.end_time
    numbers = range(result.target_round + 1, _get_latest_round(history, end_time) + 2)
    hubs = {hub for view in filter(None, map(history.rounds.get, numbers)) for hub in view.hubs}
    previous_reports: dict[str, Reported] = {}
    for report in iterate_events(records, Reported):
        previous = previous_reports.get(report.peer)
        if previous and report.time > fault.end_time and previous.time < end_time:
            served_bytes = max(0, report.catch_up_served_bytes - previous.catch_up_served_bytes)
            result.served_bytes += served_bytes
            result.hub_served_bytes += served_bytes if report.peer in hubs else 0
        previous_reports[report.peer] = report
    return result
