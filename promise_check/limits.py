"""Recomputes every `capped_sample_count` and `clip_factor` from what the clients sent (docs/training.md).

The manual leaves open which of two middle values is the median, which of a peer's updates in one round is its
latest, whether a rejected update counts, and whether a round's own norms raise its peak. Each quantity is therefore
an interval that covers these readings, and is a single value where they agree.
"""

import math
import statistics
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np

from promise_check.record import History, get_update_key
from promise_check.running_variance import INITIAL_STATISTIC
from promise_check.settings import Settings
from promise_check.workload import create_initial_weights

MAX_COUNT_MEDIANS = 100
QUARTILE_TOLERANCE = 1e-3  # Relative. The manual does not say how the quartile is interpolated.
CLIP_THRESHOLDS = {"parameters": (15, 4), "statistics": (150, 40)}  # In medians, and in peaks.
NORM_TOLERANCE = 1e-5  # Relative. A peer may sum the squares in float32.
MEMORY_ROUNDING = 1.003  # A norm from an earlier round is rounded up by at most this factor.


class Interval(NamedTuple):
    low: float
    high: float


def is_limited(update: dict) -> bool:
    return update["clip_factor"] != 1 or update["capped_sample_count"] != update["sample_count"]


class Baseline:
    """The latest non-zero count or norm of each enrolled peer, with their median and peak."""

    def __init__(self, memory_rounding: float) -> None:
        self.memory_rounding = memory_rounding
        self.first: dict[str, Interval] = {}
        self.latest: dict[str, Interval] = {}
        self.median = self.peak = Interval(0, 0)
        self.stored_peak = Interval(0, 0)

    def advance_round(self, members: set[str], values: Iterable[tuple[str, float, bool]]) -> None:
        """`values` has the peer and the value of each settled update, and whether it is included."""
        candidates, replaced_peers = defaultdict(list), set()
        for peer, value, is_included in values:
            if value:
                candidates[peer].append(value)
                replaced_peers |= {peer} if is_included else set()
        for peer, peer_values in candidates.items():
            peer_values += () if peer in replaced_peers else self.latest.get(peer, ())
            self.latest[peer] = Interval(min(peer_values), max(peer_values))
            if peer in replaced_peers:
                self.first.setdefault(peer, self.latest[peer])
        self.latest = {peer: interval for peer, interval in self.latest.items() if peer in members}
        if not self.latest:
            return
        intervals = [
            (low, high if peer in replaced_peers else high * self.memory_rounding)
            for peer, (low, high) in self.latest.items()
        ]
        lows, highs = (sorted(bounds, reverse=True) for bounds in zip(*intervals, strict=True))
        self.median = Interval(statistics.median_low(lows), statistics.median_high(highs))
        previous = self.stored_peak
        if len(lows) > (index := len(members) // 2):
            self.stored_peak = Interval(
                *(
                    max(peak, min(2 * peak or math.inf, bounds[index]))
                    for peak, bounds in zip(previous, (lows, highs), strict=True)
                )
            )
        first = [self.first.get(peer, interval) for peer, interval in self.latest.items()]
        self.peak = Interval(
            max(previous.low, statistics.median_low(low for low, _ in first)),
            max(
                self.stored_peak.high,
                self.memory_rounding * statistics.median_high(high for _, high in first),
            ),
        )


class Floor:
    """The smallest `clip_factor` for one kind of tensor, which follows from its `values` in round 0."""

    def __init__(self, values: np.ndarray, model_value_count: int) -> None:
        self.quartile = float(np.quantile(np.abs(values), 0.75))
        self.value_count, self.model_value_count = values.size, model_value_count

    def compute_factor(self, rms: float, tolerance: float) -> float:
        quartile, norm = tolerance * self.quartile, rms * math.sqrt(self.value_count)
        model_norm = quartile * math.sqrt(self.model_value_count)
        return min(0.5, 2 * quartile / norm * min(1, model_norm / norm) ** 2)


def _create_floors(settings: Settings) -> dict[str, Floor]:
    weights = create_initial_weights(settings.parameter_count)
    values = {
        "parameters": np.concatenate([tensor.ravel() for tensor in weights.values()]),
        "statistics": INITIAL_STATISTIC,
    }
    value_count = settings.parameter_count + settings.has_statistic * INITIAL_STATISTIC.size
    return {kind: Floor(kind_values, value_count) for kind, kind_values in values.items()}


def _list_capped_counts(sample_count: int, counts: list[int], median: Interval) -> list[int]:
    """Return the allowed `capped_sample_count` for each reading of the median."""
    results = []
    for limit in (MAX_COUNT_MEDIANS * value for value in median):
        uncapped_sum = sum(count for count in counts if count <= limit)
        results.append(sample_count if sample_count <= limit else min(limit, uncapped_sum or limit))
    return results


def _list_clip_factors(
    update: dict, rms: dict[str, float], baselines: dict[str, Baseline], floors: dict[str, Floor]
) -> list[float]:
    """Return the `clip_factor` for the strictest and for the most permissive reading."""
    results = []
    for index, tolerance in enumerate((1 - NORM_TOLERANCE, 1 + NORM_TOLERANCE)):
        ratio = update["sample_count"] / baselines["count"].median[1 - index]
        is_capped = update["capped_sample_count"] != update["sample_count"]
        growth = 1 if is_capped else max(1, math.sqrt(ratio), ratio / 10)
        factors = [1.0]
        for kind, value in rms.items():
            median, peak = (
                tolerance * bounds[index] for bounds in (baselines[kind].median, baselines[kind].peak)
            )
            median_count, peak_count = CLIP_THRESHOLDS[kind]
            if value > growth * max(median_count * median, peak_count * peak):
                floor_factor = floors[kind].compute_factor(value, 1 + (2 * index - 1) * QUARTILE_TOLERANCE)
                factors.append(max(median / value, peak / value, floor_factor))
        results.append(min(factors))
    return results


def _find_round_errors(
    history: History, record: dict, baselines: dict[str, Baseline], floors: dict[str, Floor]
) -> Iterator[str]:
    sites, shared_factors, wrong_factors = history.settings.assign_sites(), set(), []
    counts = [update["sample_count"] for update in record["updates"]]
    for update in record["updates"]:
        key, factor = get_update_key(update), update["clip_factor"]
        allowed = _list_capped_counts(update["sample_count"], counts, baselines["count"].median)
        if not min(allowed) <= update["capped_sample_count"] <= max(allowed):
            yield f"{key} has capped_sample_count {update['capped_sample_count']}, expected {allowed}"
        low, high = _list_clip_factors(update, history.sends.get(key, {"rms": {}})["rms"], baselines, floors)
        if low <= factor <= high:
            shared_factors.add((sites.get(update["peer"]), factor))
        else:
            wrong_factors.append((update, low, high))
    for update, low, high in wrong_factors:
        # A clipped update may have the smaller factor of another one of its site.
        factor = update["clip_factor"]
        if not (factor < low < 1 and (sites.get(update["peer"]), factor) in shared_factors):
            yield f"{get_update_key(update)} has clip_factor {factor}, expected {low} to {high}"


def check_limits(history: History) -> Iterator[str]:
    baselines = {"count": Baseline(1), **{kind: Baseline(MEMORY_ROUNDING) for kind in CLIP_THRESHOLDS}}
    floors = _create_floors(history.settings)
    keys = {answer["update_id"]: get_update_key(answer) for answer in history.acknowledgements}
    for number, record in sorted(history.rounds.items()):
        settled = [(get_update_key(update), True) for update in record["updates"]]
        settled += [
            (keys[rejection["update_id"]], False)
            for rejection in record["rejected"]
            if rejection["update_id"] in history.outlier_ids
        ]
        members = history.get_members(number)
        baselines["count"].advance_round(members, [(key[0], key[2], included) for key, included in settled])
        for kind in CLIP_THRESHOLDS:
            baselines[kind].advance_round(
                members,
                [
                    (key[0], history.sends[key]["rms"].get(kind, 0), is_included)
                    for key, is_included in settled
                    if key in history.sends
                ],
            )
        if baselines["count"].latest:
            for error in _find_round_errors(history, record, baselines, floors):
                yield f"in round {number}, {error}"
