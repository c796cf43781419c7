"""The verdict and the measurements of a run on separate machines."""

from collections.abc import Sequence
from pathlib import Path
from typing import Any

from hubfleet.errors import ConfigurationError
from hubfleet.provisioning.inventory import InventoryRow
from testbed.machines.conditions import Partition, add_faults
from testbed.machines.merge import MachineRecord, iterate_events, merge_records
from testbed.machines.record import RunnerStarted
from testbed.measurements import Measurements, compute_link_bound
from testbed.scenario import Scenario, build_sites
from testbed.summary import build_summary
from testbed.verdict import check_history


def build_report(
    scenario: Scenario,
    rows: Sequence[InventoryRow],
    records: Sequence[MachineRecord],
    partitions: Sequence[Partition] = (),
    record_path: Path | None = None,
) -> dict[str, Any]:
    """The key before_faults covers the rounds from the warm-up to the first fault; the others cover all."""
    first_round, collection = scenario.load.warm_up_round_count + 1, records[0].collection
    if collection.last_round < first_round:
        raise ConfigurationError(f"the records end at round {collection.last_round}, inside the warm-up")
    history = merge_records(scenario, rows, records)
    add_faults(history, scenario, records, partitions)
    sites = build_sites(scenario.fleet)
    measurements = Measurements(history, range(first_round, collection.last_round + 1), collection.model_size)
    stop_round = min([collection.last_round + 1, *(fault.open_round for fault in history.faults)])
    steady = Measurements(history, range(first_round, stop_round), collection.model_size)
    steady_summary = steady.summarize_rounds()
    result = {
        **check_history(history, scenario.deadlines, record_path),
        "package_directories": sorted({e.package_directory for e in iterate_events(records, RunnerStarted)}),
        "machine_count": len(records),
        "core_count": sum({e.host: e.core_count for e in iterate_events(records, RunnerStarted)}.values()),
        "seed": scenario.seed,
        "trainer": scenario.load.trainer,
        "peer_count": len(rows),
        "site_count": len({row.site for row in rows}),
        "model_bytes": collection.model_size,
        "first_round_seconds": history.first_report_times[1] - history.load_start_time,
        "before_faults": {
            **{key: value for key, value in steady_summary.items() if key != "rounds"},
            **steady.summarize_updates(),
            **steady.summarize_usage(),
        },
        **measurements.summarize_run(sites, compute_link_bound(scenario, sites, collection.model_size)),
    }
    return result | {"summary": build_summary(result)}
