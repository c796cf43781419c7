"""The two loads: API clients whose updates each have a coordinate, and the seeded in-process trainer."""

import math
import random
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from itertools import pairwise
from pathlib import Path
from typing import Any, Protocol

import numpy as np
import safetensors.numpy

from hubfleet.audit.checks import Violation
from hubfleet.errors import ConflictError, InvalidUpdateError, UnavailableError
from hubfleet.views import RoundView
from promise_check.workload import compute_weight
from testbed.history import History, Submission
from testbed.recording import read_timelines
from testbed.run_state import RunState
from testbed.scenario import Scenario
from testbed.verification import VerificationError, verify_rounds
from testbed.workload import compute_sample_count, create_seeded_model

TENSOR_NAME = "weights"
RETRY_SECONDS = 0.2
BACKGROUND_VALUE = 2.0**-80
"""In place of zero. An all-zero part of a chunk is not sent, so a sparse delta would not load the links."""
NEGLIGIBLE_VALUE = 2.0**-56


def create_model(parameter_count: int) -> bytes:
    """Return zeros, on which float32 resolves the smallest update."""
    return safetensors.numpy.save({TENSOR_NAME: np.zeros(parameter_count, np.float32)})


def build_workload(scenario: Scenario) -> dict[str, Any]:
    """Return the settings of the seeded trainer."""
    return {
        "seed": scenario.seed,
        "parameter_count": scenario.fleet.parameter_count,
        "training_range_seconds": scenario.load.training_range_seconds,
    }


def check_seeded_weights(
    views: Sequence[RoundView], read_model: Callable[[int], bytes], scenario: Scenario
) -> Iterator[Violation]:
    try:
        verify_rounds(views, read_model, scenario.seed, scenario.precision, scenario.max_update_norm)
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
    """One client per peer. Its update for a base round is 1 at a coordinate of its own, and negligible elsewhere."""

    workload = None

    def __init__(self, scenario: Scenario) -> None:
        self.initial_model = create_model(scenario.fleet.parameter_count)
        self._scenario = scenario
        self._threads: list[threading.Thread] = []

    def start(self, state: RunState) -> None:
        self._threads = [state.start_thread(self._run_client, state, name) for name in state.fleet.names]

    def _compute_coordinate(self, peer_index: int, peer_count: int, base_round: int) -> int:
        return (base_round * peer_count + peer_index) % self._scenario.fleet.parameter_count

    def _run_client(self, state: RunState, name: str) -> None:
        rng = random.Random(f"{self._scenario.seed} {name}")
        base_round = -1
        while state.wait_during_load(lambda after=base_round: state.get_round(name) > after, interval=0.02):
            reported_round = state.get_round(name)
            if reported_round <= base_round:
                continue
            base_round = reported_round
            if not state.load_stopped.wait(rng.uniform(0, self._scenario.load.training_seconds)):
                self._submit_update(state, name, base_round)

    def _submit_update(self, state: RunState, name: str, base_round: int) -> None:
        delta = np.full(self._scenario.fleet.parameter_count, BACKGROUND_VALUE, np.float32)
        delta[self._compute_coordinate(state.fleet.names.index(name), len(state.fleet.names), base_round)] = 1
        sample_count = compute_sample_count(self._scenario.seed, name, base_round)
        submission = Submission(name, base_round, sample_count, time.monotonic())
        state.history.submissions.append(submission)
        while True:
            try:
                submission.update_id = state.fleet.clients[name].submit_update(
                    {TENSOR_NAME: delta}, base_round=base_round, sample_count=sample_count, timeout=0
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
        clip_factor = min(1.0, self._scenario.max_update_norm)  # Every delta has the norm 1.
        models = (safetensors.numpy.load(read_model(view.round))[TENSOR_NAME] for view in views)
        for view, (previous, actual) in zip(views[1:], pairwise(models), strict=True):
            expected = previous.astype(np.float64)
            total_sample_count = sum(update.sample_count for update in view.updates)
            for update in view.updates:
                if update.peer in indexes and update.base_round < view.round:  # Else another check fails.
                    coordinate = self._compute_coordinate(
                        indexes[update.peer], len(indexes), update.base_round
                    )
                    weight = compute_weight(update.sample_count, update.base_round, view.round)
                    expected[coordinate] += clip_factor * weight / total_sample_count
            wrong = np.flatnonzero(~np.isclose(actual, expected, rtol=2e-6, atol=NEGLIGIBLE_VALUE))
            if wrong.size:
                message = (
                    f"{wrong.size} weights of round {view.round} are wrong; coordinate {wrong[0]} is "
                    f"{actual[wrong[0]]}, expected {expected[wrong[0]]}"
                )
                yield Violation("P3", "weights", message)


class TrainerLoad:
    """Each peer trains with the seeded trainer, which writes the time of each update to a file."""

    def __init__(self, scenario: Scenario, directory: Path) -> None:
        self.initial_model = create_seeded_model(scenario.seed, scenario.fleet.parameter_count)
        self._scenario = scenario
        self._event_directory = directory / "events"
        self._event_directory.mkdir()
        self.workload = {**build_workload(scenario), "event_directory": str(self._event_directory)}

    def start(self, state: RunState) -> None:
        pass  # The trainers start with their peers.

    def compute_sample_count(self, name: str, base_round: int) -> int:
        return compute_sample_count(self._scenario.seed, name, base_round)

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
        return check_seeded_weights(views, read_model, self._scenario)
