"""Reproducible deltas, and the aggregation formula of the HTTP API's documentation."""

import functools
import hashlib
import math
import zlib
from collections.abc import Iterable

import numpy as np

Weights = dict[str, np.ndarray]

OFFSET_COUNT = 1 << 20
BIAS_SIZE = 10
SAMPLE_COUNTS = range(50, 1500)
# A reserved sample count selects a multiple of the ordinary delta, so that a record still determines the delta.
SAMPLE_COUNTS_BY_SCALE = {0: 40, 0.001: 41, 150: 42, 300: 43, 1e30: 44}
SCALES_BY_SAMPLE_COUNT = {count: scale for scale, count in SAMPLE_COUNTS_BY_SCALE.items()}
OVERSIZED_STATISTIC_SAMPLE_COUNT = 45
MAX_SAMPLE_COUNT = 1 << 40
# Each of these counts selects the scale 2^(count mod 64 - 16).
SCALED_SAMPLE_COUNTS = range(1536, MAX_SAMPLE_COUNT)
EXPONENTS = range(-16, 48)


def encode_exponent(sample_count: int, exponent: int) -> int:
    """Return a count near `sample_count`, and at least 1,536, whose delta has the scale 2^`exponent`."""
    sample_count = max(sample_count, SCALED_SAMPLE_COUNTS.start)
    return sample_count - sample_count % len(EXPONENTS) + EXPONENTS.index(exponent)


def get_scale(sample_count: int) -> float:
    if sample_count in SCALED_SAMPLE_COUNTS:
        return 2.0 ** EXPONENTS[sample_count % len(EXPONENTS)]
    return SCALES_BY_SAMPLE_COUNT.get(sample_count, 1)


@functools.cache
def _create_value_pool(parameter_count: int) -> np.ndarray:
    return np.random.default_rng(0).normal(0, 0.05, parameter_count + OFFSET_COUNT).astype(np.float32)


def create_delta(parameter_count: int, peer: str, base_round: int, sample_count: int) -> Weights:
    """Return a delta that depends only on fields which a round's record lists for the update."""
    offset = zlib.crc32(f"{peer}/{base_round}/{sample_count}".encode()) % OFFSET_COUNT
    values = _create_value_pool(parameter_count)[offset : offset + parameter_count]
    if (scale := get_scale(sample_count)) != 1:
        values = values * np.float32(scale)
    return {"bias": values[:BIAS_SIZE], "kernel": values[BIAS_SIZE:].reshape(-1, BIAS_SIZE)}


def create_initial_weights(parameter_count: int) -> Weights:
    return create_delta(parameter_count, "initial", 0, 0)


def create_metrics(sample_count: int) -> dict[str, float]:
    return {"loss": 1.0 + sample_count % 7}


def hash_weights(weights: Weights) -> str:
    return hashlib.sha256(b"".join(weights[name].tobytes() for name in sorted(weights))).hexdigest()


def compute_weight(
    sample_count: int, base_round: int, round_number: int, unchanged_round_count: int
) -> float:
    """Return the weight of an update that is neither capped nor clipped."""
    staleness = max(0, round_number - 1 - base_round - unchanged_round_count)
    return sample_count / math.sqrt(1 + staleness)


def compute_update_weight(round_number: int, update: dict) -> float:
    """The check `limits` verifies the `clip_factor` and the `capped_sample_count` of `update`."""
    unchanged_count = update.get("unchanged_round_count", 0)
    weight = compute_weight(
        update["capped_sample_count"], update["base_round"], round_number, unchanged_count
    )
    return update["clip_factor"] * weight


def compute_rms(tensors: Iterable[np.ndarray]) -> float:
    values = np.concatenate([tensor.ravel() for tensor in tensors], dtype=np.float64)
    return math.sqrt(np.einsum("i,i", values, values) / values.size)


def compute_changes(record: dict, models: dict[int, Weights], trainer_peers: set[str]) -> Weights:
    """Return the formula's change of each tensor in the round of `record`, in float64.

    `models` has the previous round, and the base rounds of the updates of `trainer_peers`.
    """
    changes = {name: np.zeros(tensor.shape) for name, tensor in models[record["round"] - 1].items()}
    parameter_count = sum(tensor.size for tensor in changes.values())
    total_sample_count = sum(update["capped_sample_count"] for update in record["updates"])
    for update in record["updates"]:
        factor = np.float64(compute_update_weight(record["round"], update) / total_sample_count)
        delta = create_delta(parameter_count, update["peer"], update["base_round"], update["sample_count"])
        for name, tensor in delta.items():
            if update["peer"] in trainer_peers:
                # The trainer adds the delta in float32, and its peer subtracts the base again.
                base = models[update["base_round"]][name]
                tensor = (base + tensor) - base
            changes[name] += factor * tensor
    return changes


def apply_server_step(record: dict, models: dict[int, Weights], means: Weights) -> Weights:
    """Return the round's change. `models` has the record's `momentum_round` and its parent."""
    changes = {name: record.get("server_learning_rate", 1) * mean for name, mean in means.items()}
    if (number := record.get("momentum_round")) is not None and not record["is_momentum_lost"]:
        for name, change in changes.items():
            change += record["server_momentum"] * (
                models[number][name].astype(np.float64) - models[number - 1][name]
            )
    return changes


def compute_formula_error(record: dict, models: dict[int, Weights], changes: Weights) -> float:
    """Return the largest |actual - expected| / (1 + |expected|) in the tensors for which `record` has no bound."""
    previous, actual = models[record["round"] - 1], models[record["round"]]
    expected = {
        name: previous[name] + changes[name] for name in changes.keys() - record.get("error_bounds", {})
    }
    errors = [
        np.max(np.abs(actual[name] - tensor) / (1 + np.abs(tensor))) for name, tensor in expected.items()
    ]
    return float(np.max(errors, initial=0))
