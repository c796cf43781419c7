"""Runs one scenario with one seed, and summarizes the results of many seeds."""

import time
import traceback
from collections.abc import Sequence
from contextlib import ExitStack
from dataclasses import dataclass
from typing import TextIO
from unittest import mock

from hubfleet.aggregation import manifest
from simulator.config import FleetConfig
from simulator.large_fleet import scale_flow_control, share_immutable_values
from simulator.scenarios.context import Context, Measurement
from simulator.scenarios.steps import Step
from simulator.simulation import Simulation
from simulator.violation import Violation

MAX_ERROR_CHARACTERS = 110
MAX_LISTED_SEED_COUNT = 8


@dataclass(frozen=True)
class Scenario:
    name: str
    config: FleetConfig
    steps: Sequence[Step]
    test_seed: int = 0
    """The seed with which pytest runs it."""
    has_scaled_flow_control: bool = True
    """Whether the peers' windows and request sizes follow config.scaled_model_bytes."""
    chunk_count: int | None = None
    """About how many chunks a vector has, if fewer than usual. config.byte_scale also multiplies their headers."""


@dataclass(frozen=True)
class ScenarioResult:
    seed: int
    measurements: tuple[Measurement, ...]
    error: str | None
    """The violation, the trigger that timed out or the exception that ended the run."""
    cpu_seconds: float

    @property
    def failures(self) -> list[str]:
        failures = [str(measurement) for measurement in self.measurements if not measurement.is_passed]
        return [*failures, self.error] if self.error else failures


def run_scenario(
    scenario: Scenario, seed: int, timeline: TextIO | None = None, has_peer_logs: bool = False
) -> ScenarioResult:
    start_time, error_text = time.process_time(), None
    with ExitStack() as stack:
        if scenario.config.scaled_model_bytes and scenario.has_scaled_flow_control:
            stack.enter_context(scale_flow_control(scenario.config.byte_scale))
        if scenario.chunk_count:
            stack.enter_context(mock.patch.object(manifest, "USUAL_CHUNK_COUNT", scenario.chunk_count))
        stack.enter_context(share_immutable_values())
        simulation = stack.enter_context(Simulation(scenario.config, seed, timeline, has_peer_logs))
        context = Context(simulation)
        try:
            for step in scenario.steps:
                simulation.write_line("scenario", str(step))
                step.execute(context)
        except Exception as error:
            is_violation = isinstance(error, Violation)
            error_text = str(error) if is_violation else f"exception: {error!r}"
            if cause := error.__cause__ if is_violation else error:
                simulation.write_line("scenario", "".join(traceback.format_exception(cause)))
            simulation.write_host_states()
        for number, view in sorted(simulation.history.views.items()):
            simulation.write_line("record", f"round {number}: hubs {view.hubs}, {len(view.updates)} updates")
    return ScenarioResult(seed, tuple(context.measurements), error_text, time.process_time() - start_time)


def summarize_results(results: Sequence[ScenarioResult]) -> str:
    """Return the passes, the measurement that is worst against its limit, and the failing seeds."""
    failed_seeds = [result.seed for result in results if result.failures]
    parts = [f"{len(results) - len(failed_seeds):>2}/{len(results)}"]
    if measurements := [item for result in results for item in result.measurements]:
        parts.append(str(min(measurements, key=lambda measurement: measurement.margin)))
    if failed_seeds:
        ellipsis = ",..." * (len(failed_seeds) > MAX_LISTED_SEED_COUNT)
        parts.append(f"failed: {','.join(map(str, failed_seeds[:MAX_LISTED_SEED_COUNT]))}{ellipsis}")
    if result := next((result for result in results if result.error), None):
        parts.append(f"[seed {result.seed}: {result.error[:MAX_ERROR_CHARACTERS]}]")
    return "  ".join(parts)
