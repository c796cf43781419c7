"""The synthetic task of one fleet and seed in one process. It shares no arithmetic with the peers."""

import math
from collections.abc import Iterable, Mapping
from typing import Self, TypeAlias

import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from hubfleet.training.synthetic import SyntheticTrainer, create_initial_weights, evaluate_weights
from testbed.scenario import Scenario, build_sites

EVALUATION_IMAGES_PER_CLASS = 2000
METRICS = ("accuracy", "defect_recall")

Vector: TypeAlias = NDArray[np.float32]
"""All tensors of a model, flattened and in the order of their names."""
UpdateKey: TypeAlias = tuple[str, int]
"""A peer's name and a base round."""
Scores: TypeAlias = dict[str, float]


def flatten_weights(weights: Mapping[str, NDArray[np.float32]]) -> Vector:
    return np.concatenate([weights[name].ravel() for name in sorted(weights)])


def decode_model(model: bytes) -> Vector:
    return flatten_weights(safetensors.numpy.load(model))


def convert_to_percent(scores: Scores) -> Scores:
    return {name: round(100 * scores[name], 2) for name in METRICS}


def subtract_scores(scores: Scores, reference: Scores) -> Scores:
    """Return the differences in percentage points."""
    return convert_to_percent({name: scores[name] - reference[name] for name in METRICS})


class Task:
    def __init__(self, site_by_peer: Mapping[str, str], parameter_count: int, seed: int) -> None:
        self.seed = seed
        self.peers = list(site_by_peer)
        self.peers_by_site: dict[str, list[str]] = {}
        for peer, site in site_by_peer.items():
            self.peers_by_site.setdefault(site, []).append(peer)
        self._trainers = {p: SyntheticTrainer(p, site, {"seed": seed}) for p, site in site_by_peer.items()}
        weights = create_initial_weights(parameter_count, seed)
        self._shapes = {name: weights[name].shape for name in sorted(weights)}
        self.initial_vector = flatten_weights(weights)

    @classmethod
    def from_scenario(cls, scenario: Scenario) -> Self:
        """The peers have the names that the testbed gives them, which select their data."""
        sites = build_sites(scenario.fleet)
        site_by_peer = {name: site.name for site in sites for name in site.list_peer_names()}
        return cls(site_by_peer, scenario.fleet.parameter_count, scenario.seed)

    def split_vector(self, vector: Vector) -> dict[str, NDArray[np.float32]]:
        """Return views of the tensors in vector."""
        offsets = np.cumsum([math.prod(shape) for shape in self._shapes.values()])
        parts = zip(self._shapes.items(), np.split(vector, offsets[:-1]), strict=True)
        return {name: part.reshape(shape) for (name, shape), part in parts}

    def count_samples(self, peer: str, base_round: int) -> int:
        return len(self._trainers[peer].draw_labels(base_round)[0])

    def train_vector(self, vector: Vector, peer: str, base_round: int) -> tuple[Vector, int]:
        """Return a trained copy of vector, and the sample count."""
        trained = vector.copy()
        return trained, self._trainers[peer].train_weights(self.split_vector(trained), base_round)[0]

    def compute_round(
        self,
        vectors: Mapping[int, Vector],
        round_number: int,
        keys: Iterable[UpdateKey],
        discount_exponent: float = 0.5,
    ) -> Vector:
        """Train the updates keys on their base rounds in vectors, and apply the aggregation formula.

        An update's weight is sample_count / (1 + staleness) ** discount_exponent.
        """
        total, total_sample_count = np.zeros(len(self.initial_vector)), 0
        for peer, base_round in keys:
            trained, sample_count = self.train_vector(vectors[base_round], peer, base_round)
            weight = sample_count / (round_number - base_round) ** discount_exponent
            total += np.multiply(trained - vectors[base_round], weight, dtype=np.float64)
            total_sample_count += sample_count
        return (vectors[round_number - 1] + total / max(1, total_sample_count)).astype(np.float32)

    def evaluate_vector(self, vector: Vector) -> Scores:
        """Return the loss, accuracy and defect_recall on images of sites outside the fleet."""
        scores = evaluate_weights(self.split_vector(vector), EVALUATION_IMAGES_PER_CLASS)
        return {name: round(value, 5) for name, value in scores.items()}
