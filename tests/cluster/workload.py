"""Submits known updates to a fleet through the HTTP API, and verifies the committed rounds against them."""

import time
from collections import Counter
from collections.abc import Callable, Collection
from contextlib import suppress
from dataclasses import dataclass
from typing import TypeAlias, TypeVar

import numpy as np
import safetensors.numpy

from hubfleet.api.admin_client import AdminClient
from hubfleet.api.schema import Status
from hubfleet.audit.live import run_audit
from hubfleet.errors import UnavailableError
from hubfleet.views import RoundView
from promise_check.workload import compute_weight
from testbed.fleet import Fleet
from tests.cluster.submission import submit_for_current_model

TIMEOUT_SECONDS = 60.0
NO_COLLECT_TIMEOUT = 500.0
"""With this collect_timeout, a round closes only once the test has submitted from every peer."""

Tensors: TypeAlias = dict[str, np.ndarray]
ResultT = TypeVar("ResultT")


def create_tensors(*seed: int) -> Tensors:
    """Return about 400 KB, which is more than one chunk."""
    rng = np.random.default_rng(seed)
    return {
        "dense.weight": rng.standard_normal((250, 400), np.float32),
        "dense.bias": rng.standard_normal(7, np.float32),
    }


def wait_until(function: Callable[[], ResultT], description: str) -> ResultT:
    """Return the first true result of function. An API that is unavailable counts as false."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with suppress(UnavailableError):
            if result := function():
                return result
        time.sleep(0.05)
    raise AssertionError(f"timed out after {TIMEOUT_SECONDS} s waiting until {description}")


@dataclass(frozen=True)
class SubmittedUpdate:
    peer: str
    base_round: int
    sample_count: int
    delta: Tensors


class Workload:
    def __init__(self, fleet: Fleet) -> None:
        self.fleet = fleet
        self.acknowledged: dict[str, SubmittedUpdate] = {}

    def get_status(self, name: str) -> Status:
        return wait_until(self.fleet.clients[name].get_status, f"the API of {name} answers")

    def wait_for_round(self, round_number: int, *names: str) -> int:
        """Wait until the named peers report at least round_number, and return their highest round."""
        return max(
            self.fleet.clients[name].wait_for_round(round_number, TIMEOUT_SECONDS).round for name in names
        )

    def is_voting(self, name: str) -> bool:
        status = self.get_status(name)
        return status.state == "active" and status.is_voter

    def wait_until_voting(self, *names: str) -> None:
        wait_until(lambda: all(map(self.is_voting, names)), f"{names} are active voters")

    def create_update(self, name: str, base_round: int) -> SubmittedUpdate:
        """The content depends only on the arguments. Sample counts differ by orders of magnitude."""
        index = self.fleet.names.index(name)
        sample_count = 3 ** ((index + base_round) % 5) + index
        return SubmittedUpdate(name, base_round, sample_count, create_tensors(1, index, base_round))

    def submit_update(self, name: str, base_round: int, timeout: float = TIMEOUT_SECONDS) -> str:
        update = self.create_update(name, base_round)
        update_id = submit_for_current_model(
            self.fleet.clients[name],
            update.delta,
            base_round,
            sample_count=update.sample_count,
            timeout=timeout,
        )
        self.acknowledged[update_id] = update
        return update_id

    def run_rounds(self, round_count: int = 1, names: Collection[str] | None = None) -> int:
        """Submit from names (default: the running peers) for each round. Return the round they reach."""
        names = self.fleet.list_running() if names is None else names
        round_number = self.wait_for_round(0, *names)
        self.wait_for_round(round_number, *names)
        for _ in range(round_count):
            for name in names:
                self.submit_update(name, round_number)
            round_number = self.wait_for_round(round_number + 1, *names)
            self.wait_for_round(round_number, *names)
        return round_number

    def run_rounds_until(self, predicate: Callable[[], object], description: str) -> None:
        wait_until(lambda: predicate() or not self.run_rounds(), description)

    def verify_history(self) -> list[RoundView]:
        """Assert that every acknowledged update is in exactly one round, in the ledger and in the weights."""
        names = self.fleet.list_running()
        client = self.fleet.clients[names[0]]
        pending, earlier_ids = set(self.acknowledged), set(self.acknowledged)

        def are_all_committed() -> bool:
            pending.difference_update(
                [i for i in pending if client.get_update_status(i).state == "committed"]
            )
            return not pending

        def commit_without_new_updates() -> bool:
            round_number = self.wait_for_round(0, *names)
            self.wait_for_round(round_number, *names)
            if are_all_committed():
                return True
            for name in names:
                self.fleet.clients[name].skip_round(round_number)
            self.wait_for_round(round_number + 1, *names)
            return False

        self.run_rounds_until(are_all_committed, "every acknowledged update is committed")
        pending.update(self.acknowledged.keys() - earlier_ids)
        wait_until(commit_without_new_updates, "the updates of those rounds are committed")
        last_round = self.wait_for_round(0, *names)
        self.wait_for_round(last_round, *names)
        clients = {
            name: AdminClient.from_peer_directory(self.fleet.get_peer_directory(name)) for name in names
        }
        report = run_audit(clients)
        assert (report.violations, report.skipped_peers) == ([], {}), report

        rounds = [client.get_round(round_number) for round_number in range(last_round + 1)]
        counts = Counter(update.update_id for view in rounds for update in view.updates)
        assert max(counts.values()) == 1
        previous = create_tensors(0)
        for view in rounds:
            assert view.rejected == []
            weights = safetensors.numpy.load(client.get_model_file(view.round))
            for name, expected in self._compute_expected_weights(previous, view, rounds).items():
                np.testing.assert_allclose(weights[name], expected, rtol=2e-7, atol=1e-6, err_msg=str(view))
            for update in view.updates:
                state = self.fleet.clients[names[-1]].get_update_status(update.update_id)
                assert (state.state, state.round) == ("committed", view.round)
            previous = weights
        return rounds

    def _compute_expected_weights(
        self, previous: Tensors, view: RoundView, rounds: list[RoundView]
    ) -> Tensors:
        updates = [self.acknowledged[update.update_id] for update in view.updates]
        listed = [(update.peer, update.base_round, update.sample_count) for update in view.updates]
        assert listed == [(update.peer, update.base_round, update.sample_count) for update in updates]
        assert all(
            (item.capped_sample_count, item.clip_factor) == (item.sample_count, 1) for item in view.updates
        )
        total_sample_count = sum(update.sample_count for update in updates)
        expected = {name: values.astype(np.float64) for name, values in previous.items()}
        for update in updates:
            unchanged_count = sum(not item.updates for item in rounds[update.base_round + 1 : view.round])
            weight = compute_weight(update.sample_count, update.base_round, view.round, unchanged_count)
            for name, values in update.delta.items():
                expected[name] += weight * values.astype(np.float64) / total_sample_count
        return expected


WorkloadFactory: TypeAlias = Callable[..., Workload]
