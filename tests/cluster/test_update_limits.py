"""Mistaken counts and oversized updates through the HTTP API of real processes, under the default limits."""

import json
import subprocess
import sys
from collections.abc import Sequence

import numpy as np
import pytest
import safetensors.numpy

from hubfleet.views import RoundView
from tests.cluster.workload import NO_COLLECT_TIMEOUT, Tensors, Workload, WorkloadFactory, create_tensors

FEATURE_COUNT, CLASS_COUNT = 64, 5


def read_weights(workload: Workload, round_number: int) -> Tensors:
    return safetensors.numpy.load(
        workload.fleet.clients[workload.fleet.names[0]].get_model_file(round_number)
    )


def commit_round(workload: Workload, deltas: Sequence[Tensors], counts: Sequence[int]) -> RoundView:
    """Submit one update from each peer, with the peer's index as a metric."""
    fleet = workload.fleet
    base_round = workload.wait_for_round(0, *fleet.names)
    for index, (name, delta, count) in enumerate(zip(fleet.names, deltas, counts, strict=True)):
        fleet.clients[name].submit_update(
            delta, base_round=base_round, sample_count=count, metrics={"index": index}
        )
    workload.wait_for_round(base_round + 1, *fleet.names)
    return fleet.clients[fleet.names[-1]].get_round(base_round + 1)


def run_round(
    workload: Workload, scales: Sequence[float], counts: Sequence[int] | None = None
) -> tuple[RoundView, np.ndarray]:
    """Return the round, and the coefficient of each peer's unscaled delta in the change of the model.

    The deltas are disjoint rows, so the coefficients are measured in the weights and not read from the record.
    """
    deltas = [{name: np.zeros_like(values) for name, values in create_tensors(0).items()} for _ in scales]
    for index, (delta, scale) in enumerate(zip(deltas, scales, strict=True)):
        delta["dense.weight"][index] = scale
    view = commit_round(workload, deltas, counts or [10] * len(scales))
    before, after = (read_weights(workload, view.round - age)["dense.weight"] for age in (1, 0))
    return view, (after.astype(np.float64) - before)[: len(scales)].mean(axis=1)


def list_limits(workload: Workload, view: RoundView) -> list[tuple[int, float]]:
    updates = sorted(view.updates, key=lambda update: workload.fleet.names.index(update.peer))
    return [(update.capped_sample_count, update.clip_factor) for update in updates]


def run_command(workload: Workload, *arguments: str) -> str:
    directory = workload.fleet.get_peer_directory(workload.fleet.names[-1])
    command = [sys.executable, "-m", "hubfleet", *arguments, "--peer-directory", str(directory)]
    return subprocess.run(command, capture_output=True, text=True, check=True).stdout


def test_mistaken_counts_are_capped_and_uneven_ones_are_not(create_workload: WorkloadFactory) -> None:
    workload = create_workload(peer_count=6, site_count=2, collect_timeout=NO_COLLECT_TIMEOUT)
    cases = [
        ([78_400, 100, 100, 100, 100, 100], [500, 100, 100, 100, 100, 100]),
        ([10, 5, 1_500, 20, 1, 20], None),
        ([10, 2**40, 900, 10, 900, 10], [10, 1_830, 900, 10, 900, 10]),
        ([10, 10, 990, 10, 5_000_000, 10], [10, 10, 990, 10, 1_000, 10]),
        ([10**7, 10**8, 10, 10, 10, 10], [40, 40, 10, 10, 10, 10]),
        ([10**6] * 6, None),
    ]
    for counts, capped_counts in cases:
        expected = np.array(capped_counts or counts)
        view, coefficients = run_round(workload, [1.0] * 6, counts)

        np.testing.assert_allclose(coefficients, expected / expected.sum(), atol=1e-6)
        assert list_limits(workload, view) == [(count, 1) for count in expected]
        assert view.metrics["index"] == pytest.approx(np.average(range(6), weights=expected))
        names = [
            name
            for name, *pair in zip(workload.fleet.names, counts, expected, strict=True)
            if pair[0] > pair[1]
        ]
        summary = run_command(workload, "status").splitlines()[0]
        if names:
            assert summary.startswith("degraded") and f"sample count capped: {', '.join(names)}" in summary
        else:
            assert "capped" not in summary


def test_minority_cannot_raise_the_limit_by_growing(create_workload: WorkloadFactory) -> None:
    workload = create_workload(peer_count=10, site_count=3, collect_timeout=NO_COLLECT_TIMEOUT)
    rounds = []
    for scale in [*(4.0**exponent for exponent in range(16)), *[1.0] * 20, 1e8]:
        view, coefficients = run_round(workload, [scale, 1, 1, 1, 1, scale, 1, 1, 1, 1])
        rounds.append((scale, view, coefficients))
    assert max(10 * coefficients.max() for _, _, coefficients in rounds) < 15
    for scale, view, coefficients in rounds:
        np.testing.assert_allclose(
            10 * coefficients, [scale if scale <= 15 else 1, 1, 1, 1, 1] * 2, rtol=0.01
        )
        factors = [factor for _, factor in list_limits(workload, view)]
        assert factors[1:5] == factors[6:] == [1] * 4
        assert factors[0] * scale == pytest.approx(10 * coefficients[0], rel=1e-4)
    names = workload.fleet.names[::5]
    summary = run_command(workload, "status").splitlines()[0]
    assert summary.startswith("degraded") and f"oversized update clipped: {', '.join(names)}" in summary
    for site in map(json.loads, run_command(workload, "sites", "--json").splitlines()):
        assert ("oversized update clipped" in str(site["problems"])) == bool({*names} & {*site["peers"]})
    assert run_command(workload, "rounds").splitlines()[-1].split()[2:6] == ["10", "0", "2", "0"]
    row = json.loads(run_command(workload, "updates", "--peer", names[0], "--json").splitlines()[-1])
    assert (row["capped_sample_count"], row["clip_factor"]) == (10, pytest.approx(1e-8, rel=0.01))


def test_only_an_impossible_update_is_rejected(create_workload: WorkloadFactory) -> None:
    workload = create_workload(peer_count=6, site_count=2, collect_timeout=NO_COLLECT_TIMEOUT)
    # In round 1 the first two peers are most of their site, whose relay has nothing else to compare them with.
    cases = [
        ([1e4, 1e4, 1, 1, 1, 1], [1 / 6] * 6),
        ([1, 3e38, 1, 1, 1, 1], [0.2, 0, 0.2, 0.2, 0.2, 0.2]),
        ([0, 0, 3e38, 0, 0, 0], [0] * 6),
        ([0, 0, 0, 1e6, 0, 0], [0, 0, 0, 1 / 6, 0, 0]),
        ([6_000] * 6, [1_000] * 6),
        ([6_000, 6_000, 6_000, 6_000, 6e6, 6_000], [1_000] * 6),
    ]
    for scales, expected in cases:
        view, coefficients = run_round(workload, scales)

        np.testing.assert_allclose(coefficients, expected, rtol=0.01)
        assert (len(view.updates), len(view.rejected)) == ((5, 1) if 3e38 in scales else (6, 0))
        for rejection in view.rejected:
            status = workload.fleet.clients[workload.fleet.names[0]].get_update_status(rejection.update_id)
            assert (status.state, status.reason) == ("rejected", rejection.reason)
            assert status.reason.startswith("outlier: norm")


def test_setting_turns_the_limits_off_and_on(create_workload: WorkloadFactory) -> None:
    workload = create_workload(peer_count=4, site_count=2, collect_timeout=NO_COLLECT_TIMEOUT)
    admin_directory = workload.fleet.get_peer_directory(workload.fleet.names[0]).parent.parent / "admin"
    for option, expected in (
        ("--no-update-limits", [997, 0.001, 0.001, 0.001]),
        ("--update-limits", [0.5] + [1 / 6] * 3),
    ):
        run_command(workload, "members", "update", option, "--admin-directory", str(admin_directory))
        workload.wait_for_round(workload.wait_for_round(0, *workload.fleet.names), *workload.fleet.names)
        _, coefficients = run_round(workload, [1_000, 1, 1, 1], [997, 1, 1, 1])
        np.testing.assert_allclose(coefficients, expected, rtol=0.01)


def test_converged_fleet_learns_a_class_that_two_peers_meet(create_workload: WorkloadFactory) -> None:
    """Logistic regression in a corner of the model. By round 150 the usual update has shrunk about 1,000-fold."""
    workload = create_workload(peer_count=10, site_count=3, collect_timeout=NO_COLLECT_TIMEOUT)
    rng = np.random.default_rng(0)
    centers = 2 * rng.normal(size=(CLASS_COUNT, FEATURE_COUNT))
    centers[-1] = centers[0] + 0.7 * centers[-1]
    corner = np.s_[:FEATURE_COUNT, :CLASS_COUNT]
    initial = create_tensors(0)["dense.weight"][corner]

    def train_delta(weights: np.ndarray, class_count: int) -> Tensors:
        trained = weights.copy()
        for _ in range(4):
            labels = rng.integers(class_count, size=32)
            features = centers[labels] + rng.normal(size=(32, FEATURE_COUNT))
            logits = features @ trained
            errors = np.exp(logits - logits.max(axis=1, keepdims=True))
            errors = errors / errors.sum(axis=1, keepdims=True) - np.eye(CLASS_COUNT)[labels]
            trained -= 0.1 * features.T @ errors / 32
        delta = {name: np.zeros_like(values) for name, values in create_tensors(0).items()}
        delta["dense.weight"][corner] = trained - weights
        return delta

    weights = np.zeros_like(initial)
    for round_number in range(1, 171):
        class_counts = [CLASS_COUNT - (round_number <= 150 or index >= 2) for index in range(10)]
        view = commit_round(workload, [train_delta(weights, count) for count in class_counts], [128] * 10)
        weights = read_weights(workload, view.round)["dense.weight"][corner] - initial
        assert (len(view.updates), view.rejected) == (10, [])
        assert all(update.weight == 128 for update in view.updates)
    predictions = ((centers[-1] + rng.normal(size=(1_000, FEATURE_COUNT))) @ weights).argmax(axis=1)
    assert np.mean(predictions == CLASS_COUNT - 1) > 0.95
