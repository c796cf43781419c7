"""The two loads: API clients whose updates each have a coordinate, and the seeded in-process trainer."""

import itertools
import math
import random
import threading
import time
import zlib
from collections.abc import Callable, Iterator, Sequence
from itertools import pairwise
from pathlib import Path
from typing import Any, Protocol

import numpy as np
import safetensors.numpy

from hubfleet.audit.checks import Violation
from hubfleet.errors import ConflictError, InvalidUpdateError, UnavailableError
from hubfleet.views import RoundView
from promise_check.rounding import MAX_EXACT_VALUE_COUNT, compute_rms, list_rounding_violations
from promise_check.workload import compute_weight
from testbed.history import History, Submission
from testbed.recording import read_timelines
from testbed.run_state import RunState
from testbed.scenario import Scenario
from testbed.verification import EXACT_RMS_ERROR, RoundErrors, VerificationError, verify_rounds
from testbed.workload import compute_sample_count, create_seeded_model

TENSOR_NAME = "weights"
DENSE_TENSOR_NAME = "dense"
RETRY_SECONDS = 0.2
BACKGROUND_VALUE = 2.0**-80
"""In place of zero. An all-zero part of a chunk is not sent, so a sparse delta would not load the links."""
NEGLIGIBLE_VALUE = 2.0**-56


def create_model(parameter_count: int, dense_count: int = 0) -> bytes:
    """Return zeros, on which float32 resolves the smallest update."""
    sizes = {TENSOR_NAME: parameter_count, DENSE_TENSOR_NAME: dense_count}
    return safetensors.numpy.save({name: np.zeros(size, np.float32) for name, size in sizes.items() if size})


def build_workload(scenario: Scenario) -> dict[str, Any]:
    """Return the settings of the seeded trainer."""
    return {
        "seed": scenario.seed,
        "parameter_count": scenario.fleet.parameter_count,
        "training_range_seconds": scenario.load.training_range_seconds,
        "profile": scenario.load.profile,
        "stragglers": scenario.load.stragglers,
    }


def find_slowed_fits(scenario: Scenario, history: History) -> set[tuple[str, int]]:
    stragglers, keys = (
        scenario.load.stragglers,
        itertools.product(history.site_by_peer, history.first_report_times),
    )
    return {key for key in keys if stragglers.compute_slowdown(scenario.seed, *key) > 1}


def check_seeded_weights(
    views: Sequence[RoundView],
    read_model: Callable[[int], bytes],
    scenario: Scenario,
    round_errors: list[RoundErrors],
) -> Iterator[Violation]:
    """Append to round_errors if the weights are right."""
    try:
        round_errors += verify_rounds(
            views,
            read_model,
            scenario.seed,
            scenario.precision,
            scenario.max_update_norm,
            scenario.load.profile,
        )
    except VerificationError as error:
        yield Violation("P3", "weights", str(error))


class Load(Protocol):
    workload: dict[str, Any] | None
    """What Fleet needs to run a trainer in each peer."""
    initial_model: bytes

    def start(self, state: RunState) -> None: ...

    def update_submissions(self, state: RunState) -> None:
        """Complete history.submissions. Called after the load has stopped, and after each new round."""

    def check_weights(
        self, history: History, views: Sequence[RoundView], read_model: Callable[[int], bytes]
    ) -> Iterator[Violation]:
        """Check the model of each of the consecutive views against the one before it."""


class ApiLoad:
    """One client per peer. Its update for a base round is 1 at a coordinate of its own, and negligible elsewhere.

    In a compact fleet that tensor is small enough to be exact, and a dense one has the other parameters.
    """

    workload = None

    def __init__(self, scenario: Scenario) -> None:
        parameter_count = scenario.fleet.parameter_count
        is_compact = scenario.precision == "compact"
        self._coordinate_count = (
            min(parameter_count, MAX_EXACT_VALUE_COUNT) if is_compact else parameter_count
        )
        self._dense_count = parameter_count - self._coordinate_count
        self.initial_model = create_model(self._coordinate_count, self._dense_count)
        self._scenario = scenario
        self._threads: list[threading.Thread] = []

    def start(self, state: RunState) -> None:
        self._threads = [state.start_thread(self._run_client, state, name) for name in state.fleet.names]

    def _compute_coordinate(self, peer_index: int, peer_count: int, base_round: int) -> int:
        return (base_round * peer_count + peer_index) % self._coordinate_count

    def _create_dense_delta(self, name: str, base_round: int) -> np.ndarray:
        """Return values with the norm 1."""
        rng = np.random.default_rng([self._scenario.seed, zlib.crc32(name.encode()), base_round])
        values = rng.standard_normal(self._dense_count)
        return (values / np.linalg.norm(values)).astype(np.float32)

    def _run_client(self, state: RunState, name: str) -> None:
        rng = random.Random(f"{self._scenario.seed} {name}")
        base_round = -1
        if state.history.site_by_peer[name] in self._scenario.load.single_update_sites:
            return self._submit_update(state, name, 0)
        while state.wait_during_load(lambda after=base_round: state.get_round(name) > after, interval=0.02):
            reported_round = state.get_round(name)
            if reported_round <= base_round:
                continue
            base_round = reported_round
            if not state.load_stopped.wait(rng.uniform(0, self._scenario.load.training_seconds)):
                self._submit_update(state, name, base_round)

    def _submit_update(self, state: RunState, name: str, base_round: int) -> None:
        delta = np.full(self._coordinate_count, BACKGROUND_VALUE, np.float32)
        delta[self._compute_coordinate(state.fleet.names.index(name), len(state.fleet.names), base_round)] = 1
        deltas = {TENSOR_NAME: delta}
        if self._dense_count:
            deltas[DENSE_TENSOR_NAME] = self._create_dense_delta(name, base_round)
        sample_count = compute_sample_count(
            self._scenario.seed, name, base_round, self._scenario.load.profile
        )
        submission = Submission(name, base_round, sample_count, time.monotonic())
        state.history.submissions.append(submission)
        while True:
            try:
                submission.update_id = state.fleet.clients[name].submit_update(
                    deltas, base_round=base_round, sample_count=sample_count, timeout=0
                )
                return
            except UnavailableError:
                if state.load_stopped.wait(RETRY_SECONDS):
                    return
            except (ConflictError, InvalidUpdateError) as error:
                if state.latest_round + 1 - base_round <= state.history.max_staleness:
                    message = f"{name} refused its valid update for base round {base_round}: {error}"
                    state.history.violations.append(Violation("P3", "update_refused", message))
                return

    def update_submissions(self, state: RunState) -> None:
        for thread in self._threads:  # A request in flight may still be acknowledged.
            thread.join()

    def check_weights(
        self, history: History, views: Sequence[RoundView], read_model: Callable[[int], bytes]
    ) -> Iterator[Violation]:
        indexes = {name: index for index, name in enumerate(history.site_by_peer)}
        clip_factor = min(1.0, self._scenario.max_update_norm / math.sqrt(2 if self._dense_count else 1))
        models = (safetensors.numpy.load(read_model(view.round)) for view in views)
        for view, (previous, model) in zip(views[1:], pairwise(models), strict=True):
            expected, actual = previous[TENSOR_NAME].astype(np.float64), model[TENSOR_NAME]
            dense_change = np.zeros(self._dense_count)
            total_sample_count = sum(update.sample_count for update in view.updates)
            for update in view.updates:
                if update.peer in indexes and update.base_round < view.round:  # Else another check fails.
                    coordinate = self._compute_coordinate(
                        indexes[update.peer], len(indexes), update.base_round
                    )
                    weight = compute_weight(
                        update.sample_count, update.base_round, view.round, update.unchanged_round_count
                    )
                    expected[coordinate] += clip_factor * weight / total_sample_count
                    if self._dense_count:
                        delta = self._create_dense_delta(update.peer, update.base_round)
                        dense_change += np.float64(clip_factor * weight / total_sample_count) * delta
            if self._dense_count:
                yield from _check_dense_tensor(
                    view, previous[DENSE_TENSOR_NAME], model[DENSE_TENSOR_NAME], dense_change
                )
            wrong = np.flatnonzero(~np.isclose(actual, expected, rtol=2e-6, atol=NEGLIGIBLE_VALUE))
            if wrong.size:
                message = (
                    f"{wrong.size} weights of round {view.round} are wrong; coordinate {wrong[0]} is "
                    f"{actual[wrong[0]]}, expected {expected[wrong[0]]}"
                )
                yield Violation("P3", "weights", message)


def _check_dense_tensor(
    view: RoundView, previous: np.ndarray, actual: np.ndarray, change: np.ndarray
) -> Iterator[Violation]:
    errors = actual - (previous + change)
    dtype_error = EXACT_RMS_ERROR * max(compute_rms(actual), 1 / math.sqrt(actual.size))
    if (bound := view.error_bounds.get(DENSE_TENSOR_NAME)) is not None:
        messages = list(list_rounding_violations(errors, change, bound, dtype_error))
    else:
        messages = (
            [] if compute_rms(errors) <= dtype_error else ["is inexact, and the record has no bound for it"]
        )
    for message in messages:
        yield Violation("P3", "weights", f"tensor {DENSE_TENSOR_NAME} of round {view.round} {message}")


class TrainerLoad:
    """Each peer trains with the seeded trainer, which writes the time of each update to a file."""

    def __init__(self, scenario: Scenario, directory: Path) -> None:
        self.initial_model = create_seeded_model(
            scenario.seed, scenario.fleet.parameter_count, scenario.fleet.adapter_rank
        )
        self._scenario = scenario
        self._event_directory = directory / "events"
        self._event_directory.mkdir()
        self.workload = {**build_workload(scenario), "event_directory": str(self._event_directory)}

    def start(self, state: RunState) -> None:
        pass  # The trainers start with their peers.

    def compute_sample_count(self, name: str, base_round: int) -> int:
        return compute_sample_count(self._scenario.seed, name, base_round, self._scenario.load.profile)

    def update_submissions(self, state: RunState) -> None:
        """The trainers cannot be stopped, so only updates for the measured rounds count as acknowledged."""
        history = state.history
        ids = {(u.peer, u.base_round): u.update_id for view in history.rounds.values() for u in view.updates}
        submissions = []
        for name, timeline in read_timelines(self._event_directory).items():
            for base_round, submit_time in timeline.submit_times.items():
                sample_count = self.compute_sample_count(name, base_round)
                submission = Submission(name, base_round, sample_count, submit_time)
                submission.training_seconds = timeline.training_seconds[base_round]
                if history.first_report_times.get(base_round + 1, math.inf) <= history.load_end_time:
                    submission.update_id = ids.get((name, base_round)) or self._find_id(state, submission)
                submissions.append(submission)
        history.submissions = submissions
        history.slowed_fits = find_slowed_fits(self._scenario, history)

    def _find_id(self, state: RunState, submission: Submission) -> str | None:
        """Return the id of an update that is in no round, or None if a kill may have preceded its write."""
        prefix = f"{state.fleet.names.index(submission.peer)}-{submission.base_round}-"
        for update_id in state.fleet.stores[submission.peer].list_update_ids():
            if update_id.startswith(prefix):
                return update_id
        later_conditions = (c for c in state.history.conditions if c.time > submission.time)
        was_stopped = any(submission.peer in condition.stopped for condition in later_conditions)
        return None if was_stopped else f"{prefix}unknown"

    def check_weights(
        self, history: History, views: Sequence[RoundView], read_model: Callable[[int], bytes]
    ) -> Iterator[Violation]:
        return check_seeded_weights(views, read_model, self._scenario, history.round_errors)
