"""A testbed load in which each peer runs the synthetic trainer, and each round is recomputed afterwards."""

import functools
import multiprocessing
import os
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import safetensors.numpy

from benchmarks.learning.task import Task, UpdateKey, Vector, decode_model
from hubfleet.audit.checks import Violation
from hubfleet.service.limits import limit_blas_threads
from hubfleet.service.process import run_peer
from hubfleet.training.loader import BUILT_IN_FACTORIES
from hubfleet.training.synthetic import SyntheticTrainer
from hubfleet.training.trainer import FitContext, FitResult, Weights
from hubfleet.views import RoundView
from promise_check.rounding import compute_rms, list_rounding_violations
from testbed.history import History
from testbed.load import TrainerLoad
from testbed.recording import EventRecorder
from testbed.scenario import Scenario
from testbed.verification import EXACT_RMS_ERROR

MAX_RELATIVE_ERROR = 1e-4
"""Of the L2 norm of a round's change. One wrong update among 200 causes about 1e-2."""
MAX_WORKER_COUNT = 8
FINAL_DELAY_SECONDS = 5
"""Of each fit after the last round. The fleet cannot be stopped while the testbed reads its history."""


def count_rounds(scenario: Scenario) -> int:
    return scenario.load.warm_up_round_count + scenario.load.round_count


def create_process_pool() -> ProcessPoolExecutor:
    """One BLAS thread, as in a peer, makes training repeat bit for bit."""
    worker_count = min(MAX_WORKER_COUNT, len(os.sched_getaffinity(0)))
    return ProcessPoolExecutor(worker_count, multiprocessing.get_context("spawn"), limit_blas_threads)


class _DelayedTrainer(SyntheticTrainer):
    def __init__(self, name: str, site: str, settings: Mapping[str, Any]) -> None:
        super().__init__(name, site, settings)
        self._delays = dict(settings["delays"])
        self._last_round = settings["last_round"]

    def fit(self, weights: Weights, context: FitContext) -> FitResult:
        is_finished = context.base_round > self._last_round
        time.sleep(FINAL_DELAY_SECONDS if is_finished else self._delays.get(context.base_round, 0))
        return super().fit(weights, context)


def run_synthetic_peer(peer_directory: Path, workload: Mapping[str, Any]) -> None:
    BUILT_IN_FACTORIES["synthetic"] = _DelayedTrainer
    recorder = EventRecorder(Path(workload["event_directory"], f"{peer_directory.name}.jsonl"))
    run_peer(peer_directory, "synthetic", trainer_settings=workload, observer=recorder)


def check_round(
    task: Task,
    vectors: Mapping[int, Vector],
    round_number: int,
    keys: Sequence[UpdateKey],
    error_bounds: Mapping[str, float],
) -> tuple[float, list[str]]:
    """Recompute a round. Return the relative error of its exact tensors, and the violations of error_bounds.

    The error is relative to the L2 norm of the round's change.
    """
    expected = task.compute_round(vectors, round_number, keys)
    errors, change = vectors[round_number] - expected, expected - vectors[round_number - 1]
    tensor_errors, changes, tensors = map(task.split_vector, (errors, change, expected))
    messages = []
    for name, bound in error_bounds.items():
        dtype_error = EXACT_RMS_ERROR * compute_rms(tensors[name])
        violations = list_rounding_violations(tensor_errors[name], changes[name], bound, dtype_error)
        messages += [f"tensor {name} {violation}" for violation in violations]
        tensor_errors[name].fill(0)
    return float(np.linalg.norm(errors)) / (float(np.linalg.norm(change)) or 1.0), messages


class SyntheticLoad(TrainerLoad):
    """delays maps a base round to the seconds that every trainer waits before it trains on that round."""

    def __init__(
        self, scenario: Scenario, directory: Path, delays: Mapping[int, float] | None = None
    ) -> None:
        super().__init__(scenario, directory)
        self.task = Task.from_scenario(scenario)
        self.initial_model = safetensors.numpy.save(self.task.split_vector(self.task.initial_vector))
        self.workload |= {
            "entry_point": f"{__name__}:run_synthetic_peer",
            "delays": [*(delays or {}).items()],
            "last_round": count_rounds(scenario),
        }
        self.round_errors: dict[int, float] = {}
        """The relative error of each checked round."""
        self._count_samples = functools.cache(self.task.count_samples)

    def compute_sample_count(self, name: str, base_round: int) -> int:
        return self._count_samples(name, base_round)

    def check_weights(
        self, history: History, views: Sequence[RoundView], read_model: Callable[[int], bytes]
    ) -> Iterator[Violation]:
        read_vector = functools.cache(lambda number: decode_model(read_model(number)))
        futures = {}
        with create_process_pool() as pool:
            for view in views[1:]:
                keys = [(update.peer, update.base_round) for update in view.updates]
                numbers = {view.round - 1, view.round, *(base_round for _, base_round in keys)}
                vectors = {number: read_vector(number) for number in numbers}
                bounds = view.error_bounds if self._scenario.settings.is_compact else {}
                futures[view.round] = pool.submit(check_round, self.task, vectors, view.round, keys, bounds)
        for number, future in futures.items():
            error, messages = future.result()
            self.round_errors[number] = error
            yield from (Violation("P3", "weights", f"round {number}: {message}") for message in messages)
            if not error <= MAX_RELATIVE_ERROR:
                message = f"round {number} has a relative error of {error:.3g}, expected at most {MAX_RELATIVE_ERROR}"
                yield Violation("P3", "weights", message)
