"""One run of the synthetic task on real peer processes, checked by the testbed."""

import tempfile
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec

from benchmarks.learning.load import SyntheticLoad, count_rounds
from benchmarks.learning.task import Task, Vector, decode_model
from hubfleet.views import RoundView
from testbed.history import History
from testbed.runner import run_scenario
from testbed.scenario import Scenario
from testbed.verification import VerificationError


@dataclass(frozen=True)
class FleetRun:
    task: Task
    views: list[RoundView]
    """From round 0 to the scenario's last round."""
    vectors: dict[int, Vector]
    summary: dict[str, Any]


def run_fleet(scenario: Scenario, delays: Mapping[int, float] | None = None) -> FleetRun:
    """Raise VerificationError if a promise is violated, a fault is missed or an update is rejected."""
    with tempfile.TemporaryDirectory(prefix="learning-") as path:
        directory = Path(path).resolve()
        load = SyntheticLoad(scenario, directory, delays)
        report = run_scenario(scenario, directory, load=load)
        if not report["passed"]:
            raise VerificationError(f"violations: {report['violations']}, errors: {report['errors']}")
        history = msgspec.json.decode((directory / "history.json").read_bytes(), type=History)
        views = [history.rounds[number] for number in range(count_rounds(scenario) + 1)]
        vectors = {v.round: decode_model((directory / "models" / str(v.round)).read_bytes()) for v in views}
    if rejected := [rejection for view in history.rounds.values() for rejection in view.rejected]:
        raise VerificationError(f"{len(rejected)} honest updates were rejected, first {rejected[0]}")
    stalenesses = [view.round - 1 - update.base_round for view in views for update in view.updates]
    summary = {
        "peer_count": report["peer_count"],
        "core_count": report["core_count"],
        "parameter_count": len(vectors[0]),
        "seconds": round(history.first_report_times[views[-1].round] - history.load_start_time, 1),
        "update_count": len(stalenesses),
        "stale_update_count": sum(staleness > 0 for staleness in stalenesses),
        "max_staleness": max(stalenesses),
        "rejected_update_count": len(rejected),
        "rounded_round_count": sum(bool(view.error_bounds) for view in views),
        "max_relative_error": max(load.round_errors.values()),
        "faults": [
            {"action": f.action, "target": f.target, "round": f.open_round, "peer_count": len(f.peers)}
            for f in history.faults
        ],
        "update_counts": [len(view.updates) for view in views],
        "curve": [load.task.evaluate_vector(vector) for vector in vectors.values()],
    }
    return FleetRun(load.task, views, vectors, summary)
