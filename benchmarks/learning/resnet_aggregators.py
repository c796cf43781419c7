"""Two ways to commit the rounds of a PyTorch task: real peers, and plain averaging in this process."""

import math
from collections.abc import Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from benchmarks.learning.torch_task import STEP_COUNTS_BY_SITE, Tensors
from hubfleet.ledger.roster import Settings
from hubfleet.model.files import decode_file
from testbed.fleet import Fleet
from testbed.network.provider import Site
from testbed.runner import create_network
from testbed.scenario import NetworkTable, Scenario

TIMEOUT_SECONDS = 600.0


@dataclass(frozen=True)
class Submission:
    peer: str
    base_round: int
    sample_count: int
    delta: Tensors


@dataclass(frozen=True)
class CommittedRound:
    weights: Tensors
    updates: list[dict[str, Any]]
    """As in GET /v1/rounds/{round}."""
    rejected_count: int = 0
    rounded_tensor_count: int = 0


class PlainAverage:
    """The weighted mean for every tensor, without limits and without a rule for statistics."""

    def __init__(self, initial_weights: Tensors) -> None:
        self._weights = initial_weights

    def commit_round(self, round_number: int, submissions: Sequence[Submission]) -> CommittedRound:
        total_count = sum(item.sample_count for item in submissions)
        coefficients = [
            item.sample_count / math.sqrt(round_number - item.base_round) / total_count
            for item in submissions
        ]
        weights = {}
        for name, base in self._weights.items():
            mean = sum(c * item.delta[name] for c, item in zip(coefficients, submissions, strict=True))
            weights[name] = np.asarray(base + (mean if base.dtype.kind == "f" else np.rint(mean)), base.dtype)
        self._weights = weights
        updates = [
            {"peer": item.peer, "base_round": item.base_round, "sample_count": item.sample_count}
            for item in submissions
        ]
        return CommittedRound(weights, updates)


class PeerFleet:
    """One peer process for each box. The updates arrive through the HTTP API."""

    network_table = NetworkTable(provider="loopback")

    def __init__(
        self, initial_model: bytes, stack: ExitStack, directory: Path, settings_fields: Mapping[str, Any]
    ) -> None:
        """stack stops the peers."""
        sites = [Site(name, len(step_counts)) for name, step_counts in STEP_COUNTS_BY_SITE.items()]
        network = stack.enter_context(closing(create_network(Scenario(network=self.network_table), sites)))
        stack.enter_context(network.enter_management_network())
        fields = {"round_period": 0.0, "collect_timeout": 300.0, "keep_rounds": 12, **settings_fields}
        fleet = Fleet(directory, sites, network, initial_model, msgspec.convert(fields, Settings))
        self._fleet, self._clients = stack.enter_context(closing(fleet)), fleet.clients
        self._pool = stack.enter_context(ThreadPoolExecutor(len(fleet.names)))
        self._absent_peers: set[str] = set()
        fleet.start(*fleet.names)

    def _list_present_peers(self) -> list[str]:
        return [name for name in self._fleet.names if name not in self._absent_peers]

    def _wait_for_round(self, round_number: int) -> None:
        for name in self._list_present_peers():
            self._clients[name].wait_for_round(round_number, TIMEOUT_SECONDS)

    def _submit_updates(self, submissions: Iterable[Submission]) -> None:
        def submit_update(item: Submission) -> None:
            self._clients[item.peer].submit_update(
                item.delta,
                base_round=item.base_round,
                sample_count=item.sample_count,
                timeout=TIMEOUT_SECONDS,
            )

        list(self._pool.map(submit_update, (s for s in submissions if s.peer not in self._absent_peers)))

    def _fetch_round(self, round_number: int) -> CommittedRound:
        client = self._clients[self._list_present_peers()[0]]
        client.wait_for_round(round_number, TIMEOUT_SECONDS)
        view = client.get_round(round_number)
        weights = decode_file(client.get_model_file(round_number))
        return CommittedRound(
            weights, msgspec.to_builtins(view.updates), len(view.rejected), len(view.error_bounds)
        )

    def commit_round(self, round_number: int, submissions: Sequence[Submission]) -> CommittedRound:
        """The stale updates go first, since the round closes once every peer has contributed or skipped."""
        base_round = round_number - 1
        self._wait_for_round(base_round)
        fresh = [item for item in submissions if item.base_round == base_round]
        self._submit_updates(item for item in submissions if item.base_round < base_round)
        self._submit_updates(fresh)
        for name in set(self._list_present_peers()) - {item.peer for item in fresh}:
            self._clients[name].skip_round(base_round)
        return self._fetch_round(round_number)
