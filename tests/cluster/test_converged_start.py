"""The update limits on real peers, in a fleet whose updates are tiny from its first round on."""

from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import numpy as np
import pytest

from hubfleet.ledger.roster import Settings
from hubfleet.model.files import encode_weights
from testbed.fleet import Fleet
from testbed.network.loopback import LoopbackNetwork
from testbed.network.provider import Site
from tests.cluster.test_update_limits import commit_round, read_weights
from tests.cluster.workload import NO_COLLECT_TIMEOUT, Workload

FEATURE_COUNT, CLASS_COUNT, PEER_COUNT = 64, 5, 5
CENTERS = 2 * np.random.default_rng(0).normal(size=(CLASS_COUNT, FEATURE_COUNT))
CENTERS[-1] = CENTERS[0] + 0.7 * CENTERS[-1]


def train_weights(
    rng: np.random.Generator, weights: np.ndarray, class_count: int, step_count: int = 4
) -> np.ndarray:
    trained = weights.copy()
    for _ in range(step_count):
        labels = rng.integers(class_count, size=32)
        features = CENTERS[labels] + rng.normal(size=(32, FEATURE_COUNT))
        logits = features @ trained
        errors = np.exp(logits - logits.max(axis=1, keepdims=True))
        errors = errors / errors.sum(axis=1, keepdims=True) - np.eye(CLASS_COUNT)[labels]
        trained -= 0.1 * features.T @ errors / 32
    return trained


@pytest.fixture
def workload(tmp_path: Path) -> Iterator[Workload]:
    """Round 0 is a logistic regression that has converged without the last class."""
    zeros = np.zeros((FEATURE_COUNT, CLASS_COUNT), np.float32)
    model = encode_weights({"weight": train_weights(np.random.default_rng(1), zeros, CLASS_COUNT - 1, 5_000)})
    sites = (Site("a", 2), Site("b", 2), Site("c", 1))
    settings = Settings(round_period=0.0, collect_timeout=NO_COLLECT_TIMEOUT, heartbeat_interval=0.4)
    with (
        closing(LoopbackNetwork(sites)) as network,
        closing(Fleet(tmp_path, sites, network, model, settings)) as fleet,
    ):
        fleet.start(*fleet.names)
        workload = Workload(fleet)
        workload.wait_until_voting(*fleet.names)
        yield workload


def test_fleet_learns_a_class_that_one_peer_meets(workload: Workload) -> None:
    rng = np.random.default_rng(2)
    for base_round in range(40):
        weights = read_weights(workload, base_round)["weight"]
        class_counts = [CLASS_COUNT - (index > 0) for index in range(PEER_COUNT)]
        deltas = [{"weight": train_weights(rng, weights, count) - weights} for count in class_counts]
        commit_round(workload, deltas, [128] * PEER_COUNT)

    labels = np.arange(5_000) % CLASS_COUNT
    features = CENTERS[labels] + rng.normal(size=(len(labels), FEATURE_COUNT))
    predictions = (features @ read_weights(workload, 40)["weight"]).argmax(axis=1)
    assert min(np.mean(predictions[labels == label] == label) for label in range(CLASS_COUNT)) > 0.95


def test_minority_that_inflates_the_model_cannot_raise_its_bound(workload: Workload) -> None:
    """Two peers stay just below the model's norm, where their bound is largest."""
    initial = read_weights(workload, 0)["weight"]
    direction = initial / np.linalg.norm(initial)
    norms = [np.linalg.norm(initial)]
    for base_round in range(25):
        scales = [0.9 * norms[-1]] * 2 + [1e-5] * 3
        commit_round(workload, [{"weight": scale * direction} for scale in scales], [10] * PEER_COUNT)
        norms.append(np.linalg.norm(read_weights(workload, base_round + 1)["weight"]))

    assert np.diff(norms).max() < 2 / PEER_COUNT * 2.1 * np.quantile(np.abs(initial), 0.75)
