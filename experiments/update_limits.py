"""Compares rules for oversized updates on real training, in one process. See journal/faulty-updates.md.

python -m experiments.update_limits logistic|pretrained|synthetic|feedback [--seeds 3] [--jobs 4]
"""

import os

os.environ["OPENBLAS_NUM_THREADS"] = "1"

import argparse
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from itertools import product

import numpy as np

from hubfleet.aggregation.limits import Limits, MeasuredUpdate
from hubfleet.ledger.record import Update, get_adjustment
from hubfleet.ledger.size_history import SizeHistory
from hubfleet.training.synthetic import SyntheticTrainer, create_initial_weights, evaluate_weights

PEER_COUNT, FEATURE_COUNT, CLASS_COUNT, LATE_ROUND = 10, 64, 5, 150
# The clip factors, from the norms, their median and the largest median so far.
ALTERNATIVES: dict[str, Callable] = {
    "plain": lambda norms, median, peak: np.ones(len(norms)),
    "clip to 3 medians": lambda norms, median, peak: np.minimum(1, 3 * median / norms),
    "clip to 15 medians": lambda norms, median, peak: np.minimum(1, 15 * median / norms),
    "clip to 100 medians": lambda norms, median, peak: np.minimum(1, 100 * median / norms),
    "clip to the threshold": lambda norms, median, peak: np.minimum(1, max(15 * median, 4 * peak) / norms),
}
RULES = (*ALTERNATIVES, "hubfleet")
# The floor of a clipped update's norm, from the norms, their median, and the first model's magnitude and norm.
FLOORS: dict[str, Callable] = {
    "no floor": lambda norms, median, magnitude, model_norm: 0.0,
    "0.3% of the model": lambda norms, median, magnitude, model_norm: 0.003 * model_norm,
    "1 magnitude": lambda norms, median, magnitude, model_norm: magnitude,
    "2 magnitudes": lambda norms, median, magnitude, model_norm: 2 * magnitude,
    "2 magnitudes, at most 100 medians": lambda norms, median, magnitude, model_norm: min(
        2 * magnitude, 100 * median
    ),
    "2 magnitudes, at most a quarter": lambda norms, median, magnitude, model_norm: np.minimum(
        2 * magnitude, norms / 4
    ),
    "2 magnitudes, at most half": lambda norms, median, magnitude, model_norm: np.minimum(
        2 * magnitude, norms / 2
    ),
}

# The factor of every peer's step, by round.
SCHEDULES: dict[str, Callable] = {
    "warm-up": lambda round_number: min(1, 1e-3 * 1.1**round_number),
    "10-fold jump": lambda round_number: 0.1 if round_number < 100 else 1,
    "restarts": lambda round_number: 0.01 + (round_number % 50) / 50,
}


class Aggregator:
    def __init__(self, rule: str, model: np.ndarray) -> None:
        self._magnitude, self._model_norm = float(np.quantile(np.abs(model), 0.75)), np.linalg.norm(model)
        self.limited_count, self.max_median_ratio, self.max_peak_ratio = 0, 0.0, 0.0
        self._rule, self._history, self._peak = rule, SizeHistory(), 0.0

    def compute_step(self, deltas: list[np.ndarray], counts: list[int]) -> np.ndarray:
        norms = np.array([max(1e-30, float(np.linalg.norm(delta))) for delta in deltas])
        median = np.sort(norms)[(len(norms) - 1) // 2]
        self._peak = max(self._peak, median)
        self.max_median_ratio = max(self.max_median_ratio, norms.max() / median)
        self.max_peak_ratio = max(self.max_peak_ratio, norms.max() / self._peak)
        if self._rule in ALTERNATIVES:
            factors, capped = ALTERNATIVES[self._rule](norms, median, self._peak), np.array(counts)
        elif self._rule in FLOORS:
            floors = FLOORS[self._rule](norms, median, self._magnitude, self._model_norm)
            factors = np.minimum(1, np.maximum(self._peak, floors) / norms)
            factors, capped = np.where(norms > max(15 * median, 4 * self._peak), factors, 1), np.array(counts)
        else:
            updates = [
                MeasuredUpdate(Update(peer, 0, counts[peer], b""), (norms[peer],))
                for peer in range(len(norms))
            ]
            limits = Limits(self._history, updates, range(len(updates)), deltas[0].size)
            self._history = limits.build_history().add_magnitudes([self._magnitude])
            by_key = {item.key: item for item in limits.compute_adjustments([[item] for item in updates])}
            adjustments = [get_adjustment(by_key, update) for update, _ in updates]
            factors = np.array([item.clip_factor for item in adjustments])
            capped = np.array([item.capped_sample_count for item in adjustments])
        self.limited_count += int(np.sum(factors * capped < counts))
        return np.tensordot(factors * capped / capped.sum(), deltas, 1)


def run_logistic(
    rule: str, separation: float, scenario: str, late_rate: float, round_counts: tuple[int, ...], seed: int
) -> str:
    """Return the recall of the new class, or else the accuracy, after each of round_counts rounds of scenario.

    late_rate is the learning rate during scenario. A mistaken peer has wrong labels, and a step that is 1,000 times
    too large, or 100 times at a lower rate.
    """
    rng = np.random.default_rng(seed)
    centers = separation * rng.normal(size=(CLASS_COUNT, FEATURE_COUNT))
    centers[-1] = centers[0] + 0.7 * centers[-1]

    def draw_samples(count: int, class_count: int) -> tuple[np.ndarray, np.ndarray]:
        labels = rng.integers(class_count, size=count)
        return np.c_[centers[labels] + rng.normal(size=(count, FEATURE_COUNT)), np.ones(count)], labels

    def train_delta(peer: int, is_active: bool) -> np.ndarray:
        trained, is_mistaken = weights.copy(), is_active and peer == 0 and "new" not in scenario
        for _ in range(4):
            features, labels = draw_samples(
                32, CLASS_COUNT - (not (is_active and peer < 2 and "new" in scenario))
            )
            labels = (labels + 1) % (CLASS_COUNT - 1) if is_mistaken else labels
            logits = features @ trained
            errors = np.exp(logits - logits.max(axis=1, keepdims=True))
            errors = errors / errors.sum(axis=1, keepdims=True) - np.eye(CLASS_COUNT)[labels]
            trained -= (late_rate if is_active else 0.1) * features.T @ errors / 32
        return (trained - weights) * ((1000 if late_rate == 0.1 else 100) if is_mistaken else 1)

    weights, first_round = (
        np.zeros((FEATURE_COUNT + 1, CLASS_COUNT)),
        0 if "early" in scenario else LATE_ROUND,
    )
    aggregator, scores = Aggregator("plain" if "pretrained" in scenario else rule, weights), []
    for round_number in range(first_round + max(round_counts)):
        if round_number == first_round and "pretrained" in scenario:
            aggregator = Aggregator(rule, weights)
        deltas = [train_delta(peer, round_number >= first_round) for peer in range(PEER_COUNT)]
        weights += aggregator.compute_step(deltas, [128] * PEER_COUNT)
        if round_number + 1 - first_round in round_counts:
            features, labels = draw_samples(5000, CLASS_COUNT)
            is_right = (features @ weights).argmax(axis=1) == labels
            scores.append(is_right[(labels == CLASS_COUNT - 1) == ("new" in scenario)].mean())
    return " ".join(f"{score:.2f}" for score in scores)


def run_synthetic(rule: str, scenario: str, seed: int) -> str:
    weights = create_initial_weights(20_000, seed)
    aggregator = Aggregator(rule, np.concatenate([values.ravel() for values in weights.values()]))
    peer_count = 5 if scenario == "ordinary" else PEER_COUNT
    trainers = [
        SyntheticTrainer(f"peer{index}", f"yard{index % 4}", {"seed": seed}) for index in range(peer_count)
    ]
    first_round, round_count = {"ordinary": (0, 3000), "late noise": (300, 330)}.get(
        scenario, (0, 150 if scenario in SCHEDULES else 60)
    )
    rng, offsets = np.random.default_rng(seed), np.cumsum([values.size for values in weights.values()])[:-1]
    for round_number in range(round_count):
        deltas, counts = [], []
        rate = SCHEDULES.get(scenario, lambda _: 1.0)(round_number)
        for trainer in trainers:
            trained = {name: values.copy() for name, values in weights.items()}
            counts.append(trainer.train_weights(trained, round_number)[0])
            deltas.append(
                rate * np.concatenate([(trained[name] - weights[name]).ravel() for name in weights])
            )
        if "noise" in scenario and round_number >= first_round:
            deltas[0] = rng.normal(size=deltas[0].size)
        elif scenario == "pixel count":
            counts[0] *= 784
        for values, step in zip(
            weights.values(), np.split(aggregator.compute_step(deltas, counts), offsets), strict=True
        ):
            values += step.reshape(values.shape)
    return (
        f"accuracy {evaluate_weights(weights)['accuracy']:.2f}, {aggregator.limited_count} limited, largest norm "
        f"{aggregator.max_median_ratio:.0f} medians and {aggregator.max_peak_ratio:.1f} peaks"
    )


def run_feedback(faulty_count: int, growth: float, rate: float, seed: int) -> str:
    """Return the largest error of a least-squares model, relative to its first, while a minority grows 1e9-fold.

    rate is the share of the error that an honest update removes, so honest norms grow with the damage.
    """
    rng = np.random.default_rng(seed)
    optimum, direction = rng.normal(size=(2, 100))
    weights, max_error = np.zeros(100), 0.0
    aggregator = Aggregator("hubfleet", weights)
    for round_number in range(int(np.log(1e9) / np.log(growth))):
        deltas = [rate * (optimum + 0.1 * rng.normal(size=100) - weights) for _ in range(PEER_COUNT)]
        deltas[:faulty_count] = [rate * growth**round_number * direction] * faulty_count
        weights += aggregator.compute_step(deltas, [1] * PEER_COUNT)
        max_error = max(max_error, np.linalg.norm(weights - optimum) / np.linalg.norm(optimum))
    return f"{max_error:.1g}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("task", choices=("logistic", "pretrained", "synthetic", "feedback"))
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    if arguments.task == "logistic":
        function = run_logistic
        scenarios = (
            "new class",
            "pretrained, new class",
            "early mistake",
            "late mistake",
            "pretrained, mistake",
        )
        cases = list(product(RULES, (0.4, 2.0), scenarios, [0.1], [(30,)]))
    elif arguments.task == "feedback":
        function, cases = run_feedback, list(product((2, 3), (1.2, 2, 4), (0.1, 0.5, 0.9)))
    elif arguments.task == "pretrained":
        function = run_logistic
        settings = [
            *((separation, "pretrained, new class", 0.1) for separation in (1.0, 2.0, 4.0)),
            *((0.4, "pretrained, mistake", rate) for rate in (0.1, 0.01, 0.001)),
        ]
        cases = [(rule, *item, (30, 120)) for item in settings for rule in ("plain", *FLOORS, "hubfleet")]
    else:
        function = run_synthetic
        rules = ("plain", "clip to 15 medians", "hubfleet")
        cases = [
            *product(["hubfleet"], ("ordinary", *SCHEDULES)),
            *product(rules, ("no fault", "early noise", "late noise", "pixel count")),
        ]
    with ProcessPoolExecutor(arguments.jobs) as pool:
        runs = [[pool.submit(function, *case, seed) for seed in range(arguments.seeds)] for case in cases]
        for case, futures in zip(cases, runs, strict=True):
            print(case, [future.result() for future in futures], flush=True)


if __name__ == "__main__":
    main()
