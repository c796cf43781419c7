"""A statistic that the clients measure, and the rule by which the training guide aggregates it."""

import zlib

import numpy as np

from promise_check.record import get_update_key
from promise_check.workload import OVERSIZED_STATISTIC_SAMPLE_COUNT, compute_update_weight, get_scale

STATISTIC_NAME = "norm.running_var"
INITIAL_STATISTIC = np.ones(32, np.float32)
FLOAT32_ROUNDING = 2.0**-24


def create_statistic_delta(update: dict, base: np.ndarray) -> np.ndarray:
    """The measured variance falls 20-fold every 8 rounds, so that a repeated change would make it negative."""
    if get_scale(update["sample_count"]) == 0:
        return np.zeros_like(base)
    level = 1 if update["base_round"] % 8 >= 4 else 0.05
    if update["sample_count"] == OVERSIZED_STATISTIC_SAMPLE_COUNT:
        level = 1e6
    generator = np.random.default_rng(zlib.crc32(str(get_update_key(update)).encode()))
    return (level * generator.uniform(0.8, 1.2, base.shape)).astype(np.float32) - base


def list_statistic_errors(record: dict, statistics: dict[int, np.ndarray]) -> list[str]:
    """`statistics` has the value of every round up to that of `record`."""
    number = record["round"]
    previous, actual = statistics.get(number - 1, INITIAL_STATISTIC), statistics[number]
    updates = [
        update
        for update in record["updates"]
        if all(np.array_equal(statistics[other], previous) for other in range(update["base_round"], number))
    ]
    sample_count = sum(update["capped_sample_count"] for update in updates)
    terms = [
        np.float64(compute_update_weight(number, update) / sample_count)
        * create_statistic_delta(update, previous)
        for update in updates
    ]
    expected = previous + sum(terms)
    # The result is rounded to float32, and so are a site's sum and a hub's mean.
    tolerance = FLOAT32_ROUNDING * (np.abs(expected) + 2 * sum(map(np.abs, terms))) if updates else 0
    is_correct = (np.abs(actual - expected) <= tolerance) & (actual > 0)
    return [
        f"{STATISTIC_NAME}[{index}] went from {previous[index]} to {actual[index]}, expected {expected[index]} "
        f"from {len(updates)} of {len(record['updates'])} updates"
        for index in np.flatnonzero(~is_correct)[:1]
    ]
