"""Merges the records of all machines into the History that the checker and the measurements read."""

import itertools
import math
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from hubfleet.audit.checks import MIN_COPY_COUNT, RoundClaim, Violation, compute_quorum_size
from hubfleet.cluster.share import group_by_host
from hubfleet.errors import ConfigurationError
from hubfleet.provisioning.inventory import InventoryRow
from testbed.history import History, Sample, Submission
from testbed.load import find_slowed_fits
from testbed.machines.probes import check_probes
from testbed.machines.record import (
    Acknowledged,
    BytesCounted,
    Collection,
    CopiesFound,
    Event,
    EventReader,
    HubPlanned,
    PeerExited,
    Refused,
    Reported,
    RunnerStarted,
    Submitted,
    Trained,
    UplinkBusy,
    read_collection,
)
from testbed.scenario import Scenario


@dataclass(frozen=True)
class MachineRecord:
    host: str
    peers: list[str]
    events: list[Event]
    collection: Collection


def read_records(rows: Sequence[InventoryRow], record_directories: Sequence[Path]) -> list[MachineRecord]:
    """Raises ConfigurationError unless there is one record per host, all collected up to the same round."""
    names_by_host, records = group_by_host(rows), []
    for directory in record_directories:
        events = EventReader(directory).read_new_events()
        hosts = {event.host for event in events if isinstance(event, RunnerStarted)}
        if len(hosts) != 1 or not hosts <= names_by_host.keys():
            raise ConfigurationError(
                f"{directory} has the hosts {sorted(hosts)}, expected one of the inventory"
            )
        host = hosts.pop()
        records.append(MachineRecord(host, names_by_host[host], events, read_collection(directory)))
    for host in names_by_host:
        if (count := sum(record.host == host for record in records)) != 1:
            raise ConfigurationError(f"there are {count} records of host {host}, expected 1")
    if len(last_rounds := {record.collection.last_round for record in records}) > 1:
        raise ConfigurationError(
            f"the records were collected with different --last-round: {sorted(last_rounds)}"
        )
    return records


def iterate_events(records: Sequence[MachineRecord], event_type: type) -> Iterator:
    return (event for record in records for event in record.events if isinstance(event, event_type))


def merge_records(
    scenario: Scenario, rows: Sequence[InventoryRow], records: Sequence[MachineRecord]
) -> History:
    """Return the history without its conditions and faults, which conditions.add_faults derives."""
    history = History({row.name: row.site for row in rows}, scenario.settings.max_staleness)
    history.outbound_only_sites = frozenset(row.site for row in rows if row.outbound_only)
    history.errors += [event.description for event in iterate_events(records, PeerExited)]
    for collection in (record.collection for record in records):
        history.violations += collection.violations
        history.claims += collection.claims
        for view in collection.rounds:
            history.rounds[view.round] = view
            history.claims.append(RoundClaim("a ledger", view.round, view.model_hash, view.record_hash))
    last_round = records[0].collection.last_round
    _add_reports(history, records, max([last_round, *history.rounds]))
    _add_copy_counts(history, records)
    _add_submissions(history, records)
    history.slowed_fits = find_slowed_fits(scenario, history)
    _add_observations(history, records)
    history.load_start_time = min(event.time for event in iterate_events(records, RunnerStarted))
    history.load_end_time = history.first_report_times[last_round]
    history.end_time = min(record.collection.time for record in records)
    model_probes = {n: probe for record in records for n, probe in record.collection.model_probes.items()}
    delta_probes = {
        (e.peer, e.base_round, e.sample_count): e.probe for e in iterate_events(records, Submitted)
    }
    history.violations += check_probes(
        history.rounds, model_probes, delta_probes, bool(scenario.settings.max_update_norm)
    )
    return history


def _add_reports(history: History, records: Sequence[MachineRecord], final_round: int) -> None:
    history.samples = {name: [] for name in history.site_by_peer}
    times, peaks = history.first_report_times, history.peak_rss_bytes
    last_round = records[0].collection.last_round
    for event in sorted(iterate_events(records, Reported), key=lambda event: event.time):
        history.samples[event.peer].append(Sample(event.time, event.round))
        if event.round is not None and event.round <= last_round and event.usage:
            # Later, the collection fetches models through the peers.
            history.usages.setdefault(event.peer, {}).setdefault(event.round, event.usage)
            peaks[event.peer] = max(event.usage.peak_rss_bytes, peaks.get(event.peer, 0))
        if event.round is not None and event.coordinator:
            history.coordinator_reports.setdefault(event.round + 1, []).append(event.coordinator)
        if event.round is not None:
            history.claims.append(RoundClaim(event.peer, event.round, event.model_hash))
            times.update(dict.fromkeys(range(len(times), min(event.round, final_round) + 1), event.time))


def _add_observations(history: History, records: Sequence[MachineRecord]) -> None:
    """A hub counts as planned if half of the machines saw it, since one machine may run only one site."""
    for event in iterate_events(records, BytesCounted):
        history.byte_counts.setdefault(event.site, {}).setdefault(event.round, event.byte_count)
    history.upload_intervals = [(e.time - e.seconds, e.time) for e in iterate_events(records, UplinkBusy)]
    for event in iterate_events(records, CopiesFound):
        earliest_time = history.first_copy_times.get(event.round, math.inf)
        history.first_copy_times[event.round] = min([earliest_time, *event.write_times])
    for (number, hub), count in Counter(
        (e.round, e.hub) for e in iterate_events(records, HubPlanned)
    ).items():
        if 2 * count >= len(records):
            history.planned_hubs.setdefault(number, set()).add(hub)


def _add_copy_counts(history: History, records: Sequence[MachineRecord]) -> None:
    """A machine that was down or cut off did not look for copies, although its peers may have voted."""
    found = [{e.round: e.write_times for e in iterate_events([record], CopiesFound)} for record in records]
    quorum_size = compute_quorum_size(len(history.site_by_peer))
    for number, report_time in itertools.islice(history.first_report_times.items(), 1, None):
        copy_count = sum(time <= report_time for times in found for time in times.get(number, ()))
        unseen_count = sum(
            len(r.peers) for r, times in zip(records, found, strict=True) if number not in times
        )
        required_count = min(MIN_COPY_COUNT, quorum_size - unseen_count)
        history.missing_copy_counts[number] = max(0, required_count - copy_count)


def _add_submissions(history: History, records: Sequence[MachineRecord]) -> None:
    """The trainers go on during the collection, so only the acknowledgements that it saw are checked."""
    submissions: dict[tuple[str, int, int], Submission] = {}
    for record in records:
        collection, last_fits = record.collection, {}
        for event in record.events:
            match event:
                case Trained(peer, _, seconds):
                    last_fits[peer] = event.time, seconds
                case Submitted(peer, base_round, sample_count):
                    key = peer, base_round, sample_count
                    submit_time, seconds = last_fits.get(peer, (event.time, None))
                    submissions.setdefault(key, Submission(*key, submit_time, training_seconds=seconds))
                case Acknowledged(peer, base_round, sample_count, update_id):
                    if update_id in collection.final_states:
                        submission = submissions[peer, base_round, sample_count]
                        submission.update_id = update_id
                        submission.final_state = collection.final_states[update_id]
                case Refused(peer, base_round, message):
                    expiry_round = base_round + history.max_staleness + 1
                    if event.time < history.first_report_times.get(expiry_round, math.inf):
                        message = f"{peer} refused its valid update for base round {base_round}: {message}"
                        history.violations.append(Violation("P3", "update_refused", message))
    history.submissions = list(submissions.values())
