"""Formats the breakdown of a run's rounds as Markdown. testbed/README.md explains the columns."""

import statistics
from collections import Counter
from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np

from hubfleet.errors import ConfigurationError
from hubfleet.provisioning.inventory import InventoryRow
from testbed.history import History
from testbed.machines.breakdown import PHASES, WHOLE_ROUND, PhaseSummary, compute_role_costs, summarize_phase
from testbed.machines.conditions import Partition, add_faults
from testbed.machines.limits import Limits, compute_limits
from testbed.machines.merge import MachineRecord, iterate_events, merge_records
from testbed.machines.record import RunnerStarted
from testbed.machines.timelines import Timelines
from testbed.measurements import Measurements
from testbed.scenario import Scenario, build_sites

MIN_LISTED_SHARE = 0.15
"""Of the last 10% of a phase. A rarer cause, machine or uplink is not named."""


def _format_table(header: Sequence[str], rows: Iterable[Sequence[str]]) -> str:
    return "\n".join(f"| {' | '.join(row)} |" for row in (header, ["---"] * len(header), *rows))


def _format_range(values: Iterable[float], number_format: str) -> str:
    median, low, high = (format(value, number_format) for value in np.percentile(list(values), [50, 0, 100]))
    return f"{median} ({low} to {high})"


def _format_shares(counts: Counter[Any], template: str = "{}") -> str:
    shares = ((key, count / counts.total()) for key, count in counts.most_common() if key is not None)
    return ", ".join(
        f"{template.format(key)} {share:.0%}" for key, share in shares if share >= MIN_LISTED_SHARE
    )


def _format_phase(summary: PhaseSummary) -> list[str]:
    seconds = sum(summary.mean_split)
    locations = _format_shares(summary.tail_uplinks, "{:g} Mbit/s"), _format_shares(summary.tail_hosts)
    return [
        summary.phase.name,
        f"{summary.count_per_round:.0f}",
        *(f"{value:.1f}" for value in summary.end_seconds),
        f"{seconds:.2f}",
        *(f"{value / seconds:.0%}" for value in summary.mean_split),
        summary.phase.awaited,
        _format_shares(summary.tail_causes),
        ", ".join(filter(None, locations)),
    ]


def _list_overview_rows(
    timelines: Timelines, history: History, records: Sequence[MachineRecord], rounds: range
) -> list[tuple[str, str]]:
    times, model_size = history.first_report_times, records[0].collection.model_size
    core_counts = {event.host: event.core_count for event in iterate_events(records, RunnerStarted)}
    all_limits = [
        compute_limits(timelines, n, history.rounds[n].hubs, model_size, core_counts) for n in rounds
    ]
    limits = Limits(*np.median(all_limits, axis=0).tolist())
    durations, interval = [times[n] - times[n - 1] for n in rounds], (times[rounds[0] - 1], times[rounds[-1]])
    shares = [timelines.compute_core_shares(record.host, *interval) for record in records]
    updates = Measurements(history, rounds, model_size).summarize_updates()

    def format_latency(key: str) -> str:
        return "{p50:.1f} / {p99:.1f}".format(**updates[key]) if updates[key] else "none"

    return [
        (
            "peers; machines; cores",
            f"{len(history.site_by_peer)}; {len(records)}; {sum(core_counts.values())}",
        ),
        (f"seconds per round, {rounds[0]} to {rounds[-1]}", _format_range(durations, ".1f")),
        ("limit, s", f"{limits.overlapped_seconds:.2f}"),
        ("round over limit", f"{statistics.median(durations) / limits.overlapped_seconds:.1f}"),
        ("limit of the links: upload + download, s", f"{limits.upload:.2f} + {limits.download:.2f}"),
        ("of the cores: median; slowest machine, s", f"{limits.cores:.2f}; {limits.slowest_cores:.2f}"),
        ("of the median disk, s", f"{limits.disk:.2f}"),
        ("update latency p50 / p99, s", format_latency("update_latency_seconds")),
        ("the same from the start of training, s", format_latency("latency_with_training_seconds")),
        ("updates in their first round", f"{updates['on_time_share']:.2%}"),
        ("machines: cores busy", _format_range((item.busy for item in shares), ".0%")),
        ("machines: time stolen", _format_range((item.stolen for item in shares), ".0%")),
        ("machines: slowdown", _format_range(timelines.compute_slowdowns(*interval).values(), ".2f")),
    ]


def format_breakdown(
    scenario: Scenario,
    rows: Sequence[InventoryRow],
    records: Sequence[MachineRecord],
    partitions: Sequence[Partition],
    rounds: range,
) -> str:
    """Raises ConfigurationError unless the records have all of rounds."""
    if not rounds or rounds[-1] > records[0].collection.last_round:
        raise ConfigurationError(
            f"expected rounds within 1 to {records[0].collection.last_round}, "
            f"got {rounds.start} to {rounds.stop - 1}"
        )
    history = merge_records(scenario, rows, records)
    add_faults(history, scenario, records, partitions)
    timelines = Timelines(records, history.site_by_peer, build_sites(scenario.fleet))
    times = history.first_report_times
    slowdowns = {number: timelines.compute_slowdowns(times[number - 1], times[number]) for number in rounds}
    summaries = (summarize_phase(timelines, history, phase, slowdowns) for phase in (*PHASES, WHOLE_ROUND))
    phase_header = (
        *("phase", "count", "50%", "90%", "last", "mean s", "computing", "run queue", "disk", "link"),
        *("waiting", "for", "why the last 10% were last", "where they were"),
    )
    role_rows = (
        (role, f"{cpu:.2f}", f"{max_cpu:.2f}", f"{messages:.0f}", f"{max_messages:.0f}")
        for role, (cpu, max_cpu, messages, max_messages) in compute_role_costs(
            timelines, history, rounds
        ).items()
    )
    tables = (
        _format_table(("measure", "value"), _list_overview_rows(timelines, history, records, rounds)),
        _format_table(phase_header, map(_format_phase, filter(None, summaries))),
        _format_table(("role", "CPU s per round", "busiest", "messages sent", "busiest"), role_rows),
    )
    return "\n\n".join(tables)
