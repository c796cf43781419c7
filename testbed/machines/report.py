"""The verdict and the measurements of a run on separate machines."""

import statistics
from collections.abc import Sequence
from typing import Any

from hubfleet.errors import ConfigurationError
from hubfleet.provisioning.inventory import InventoryRow
from testbed.checker import check_history
from testbed.load import build_timelines
from testbed.machines.conditions import Partition, add_faults
from testbed.machines.merge import MachineRecord, iterate_events, merge_records
from testbed.machines.record import Reported, RunnerStarted
from testbed.measurements import Measurements, summarize_verdict
from testbed.scenario import Scenario

_WHOLE_RUN_KEYS = ("rounds", "longest_majority_commit_gap_seconds")


def build_report(
    scenario: Scenario,
    rows: Sequence[InventoryRow],
    records: Sequence[MachineRecord],
    partitions: Sequence[Partition] = (),
) -> dict[str, Any]:
    """The key before_faults covers the rounds from the warm-up to the first fault; the others cover all."""
    first_round, collection = scenario.load.warm_up_round_count + 1, records[0].collection
    if collection.last_round < first_round:
        raise ConfigurationError(f"the records end at round {collection.last_round}, inside the warm-up")
    history = merge_records(scenario, rows, records)
    add_faults(history, scenario, records, partitions)
    timelines = build_timelines(history)
    measurements = Measurements(history, range(first_round, collection.last_round + 1), collection.model_size)
    stop_round = min([collection.last_round + 1, *(fault.open_round for fault in history.faults)])
    steady_rounds = range(first_round, stop_round)
    steady = Measurements(history, steady_rounds, collection.model_size)
    steady_summary = steady.summarize_rounds()
    return {
        **summarize_verdict(history, check_history(history, scenario.deadlines)),
        "machine_count": len(records),
        "core_count": sum({e.host: e.core_count for e in iterate_events(records, RunnerStarted)}.values()),
        "seed": scenario.seed,
        "trainer": scenario.load.trainer,
        "peer_count": len(rows),
        "site_count": len({row.site for row in rows}),
        "model_bytes": collection.model_size,
        "first_round_seconds": history.first_report_times[1] - history.load_start_time,
        "before_faults": {
            **{key: value for key, value in steady_summary.items() if key not in _WHOLE_RUN_KEYS},
            **steady.summarize_updates(timelines),
            "cpu_seconds_per_peer_and_round": _compute_cpu_seconds(records, steady_rounds),
        },
        **measurements.summarize_updates(timelines),
        "peak_rss_mib": measurements.summarize_memory(),
        **measurements.summarize_rounds(),
        "fault_count": len(history.faults),
        "faults": measurements.summarize_faults(),
    }


def _compute_cpu_seconds(records: Sequence[MachineRecord], rounds: range) -> float | None:
    """Return the mean over the peers that reported both the round before rounds and the last of them."""
    first, last = {}, {}
    for report in iterate_events(records, Reported):
        if report.round in (rounds.start - 1, rounds.stop - 1):
            (first if report.round < rounds.start else last).setdefault(report.peer, report.cpu_seconds)
    differences = [last[name] - first[name] for name in first.keys() & last.keys()]
    return statistics.fmean(differences) / len(rounds) if differences else None
