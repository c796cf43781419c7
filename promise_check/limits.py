"""Recomputes every `capped_sample_count` and `clip_factor` from what the clients sent (journal/faulty-updates.md).

The manual leaves open which of two middle values is the median, which of a peer's updates in one round is its
latest, whether a rejected update counts, and whether a round's own norms raise its peak. Each quantity is therefore
an interval that covers these readings, and is a single value where they agree.
"""

import math
import statistics
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from typing import NamedTuple

import numpy as np

from promise_check.record import History, get_update_key
from promise_check.running_variance import INITIAL_STATISTIC
from promise_check.settings import Settings
from promise_check.workload import create_initial_weights

MAX_COUNT_MEDIANS = 100
SPREAD_EXPONENT = 8
QUARTILE_TOLERANCE = 1e-3  # Relative. The manual does not say how the quartile is interpolated.
MAX_EXACT_QUARTILE_COUNT = 131_071  # The quartile of more values is that of a sample.
MIN_QUARTILE_SAMPLE_COUNT = 43_000
QUARTILE_STANDARD_ERRORS = 4
CLIP_THRESHOLDS = {"parameters": (15, 4), "statistics": (150, 40)}  # In medians, and in peaks.
NORM_TOLERANCE = 1e-5  # Relative. A peer may sum the squares in float32.
MEMORY_ROUNDING = 1.003  # A norm from an earlier round is rounded up by at most this factor.


class Interval(NamedTuple):
    low: float
    high: float


def is_limited(update: dict) -> bool:
    return update["clip_factor"] != 1 or update["capped_sample_count"] != update["sample_count"]


def _compute_median(intervals: Iterable[Interval]) -> Interval:
    lows, highs = zip(*intervals, strict=True)
    return Interval(statistics.median_low(lows), statistics.median_high(highs))


def _bound_median_ratio(ratio: int, values: Collection[Interval]) -> Interval:
    """Return the bounds of the multiple of the median to which the spread of `values` widens `ratio`."""
    max_ratio = ratio * min(max(1, len(values) / 10), ratio)
    median = _compute_median(values)
    central = [item for item in values if item.high >= median.low / ratio and item.low <= median.high * ratio]
    if any(item.low < median.high / ratio or item.high > median.low * ratio for item in central):
        return Interval(ratio, max_ratio)  # The readings differ in which values count for the spread.
    median = _compute_median(central)
    deviation = statistics.median_high(
        max(item.high / median.low, median.high / item.low) for item in central
    )
    return Interval(ratio, min(max_ratio, max(ratio, deviation**SPREAD_EXPONENT)))


class Table:
    """The first and the latest non-zero count or norm of each enrolled peer."""

    def __init__(self, memory_rounding: float) -> None:
        self.memory_rounding = memory_rounding
        self.first: dict[str, Interval] = {}
        self.previous: dict[str, Interval] = {}  # As of the previous round.
        self.latest: dict[str, Interval] = {}
        self._exact: dict[str, Interval] = {}

    def _round_up(self, interval: Interval) -> Interval:
        return Interval(interval.low, interval.high * self.memory_rounding)

    def advance_round(self, members: set[str], values: Iterable[tuple[str, float, bool]]) -> None:
        """`values` has the peer and the value of each settled update, and whether it is included."""
        self.previous = {peer: self._round_up(interval) for peer, interval in self._exact.items()}
        candidates, replaced_peers = defaultdict(list), set()
        for peer, value, is_included in values:
            if value:
                candidates[peer].append(value)
                replaced_peers |= {peer} if is_included else set()
        for peer, peer_values in candidates.items():
            peer_values += () if peer in replaced_peers else self._exact.get(peer, ())
            self._exact[peer] = Interval(min(peer_values), max(peer_values))
            self.first.setdefault(peer, self._round_up(self._exact[peer]))
        self.latest = {
            peer: interval if peer in replaced_peers else self._round_up(interval)
            for peer, interval in self._exact.items()
            if peer in members
        }


def _is_imbalanced(
    norms: dict[str, Interval], first: dict[str, Interval], counts: dict[str, Interval], is_certain: bool
) -> bool:
    """Whether, under every reading or under one, peers that grew twice as much have a third of the weighted norms."""
    if not (peers := norms.keys() & counts.keys()):
        return False
    own, other = (0, 1) if is_certain else (1, 0)  # Indices into the intervals.
    median, first_median, count_median = (
        _compute_median(map(table.get, peers)) for table in (norms, first, counts)
    )
    outgrown_sum = other_sum = 0
    for peer in peers:
        ratio = max(1, counts[peer][other] / count_median[own], first[peer][other] / first_median[own])
        if norms[peer][own] > 2 * ratio * median[other]:
            outgrown_sum += counts[peer][own] * norms[peer][own]
        else:
            other_sum += counts[peer][other] * norms[peer][other]
    return 2 * outgrown_sum > other_sum


class Floor:
    """The smallest `clip_factor` for one kind of tensor, which follows from its `values` in round 0."""

    def __init__(self, values: np.ndarray, model_value_count: int) -> None:
        rank_error = 0.0
        if values.size > MAX_EXACT_QUARTILE_COUNT:
            # The rank of a sample's quartile has this variance for any distribution, without replacement.
            variance = 0.75 * 0.25 * (1 / MIN_QUARTILE_SAMPLE_COUNT - 1 / values.size)
            rank_error = QUARTILE_STANDARD_ERRORS * math.sqrt(variance)
        low, high = map(float, np.quantile(np.abs(values), [0.75 - rank_error, 0.75 + rank_error]))
        self.quartile = Interval(low * (1 - QUARTILE_TOLERANCE), high * (1 + QUARTILE_TOLERANCE))
        self.value_count, self.model_value_count = values.size, model_value_count

    def compute_factor(self, rms: float, quartile: float) -> float:
        norm = rms * math.sqrt(self.value_count)
        model_norm = quartile * math.sqrt(self.model_value_count)
        return min(0.5, 2 * quartile / norm * min(1, model_norm / norm) ** 2)


class NormLimit:
    """The threshold above which one kind of norm is clipped, and the norm to which it is."""

    def __init__(self, kind: str, floor: Floor) -> None:
        self.kind, self.floor, self.table = kind, floor, Table(MEMORY_ROUNDING)
        self.peak = [0.0, 0.0]
        self.threshold, self.target = [math.inf, math.inf], [0.0, 0.0]

    def advance_round(self, members: set[str], values: list[tuple[str, float, bool]], counts: Table) -> None:
        table = self.table
        table.advance_round(members, values)
        if not table.latest:
            return
        median_count, peak_count = CLIP_THRESHOLDS[self.kind]
        base_count = CLIP_THRESHOLDS["parameters"][0]
        median_counts = [
            median_count / base_count * item
            for item in _bound_median_ratio(base_count, table.latest.values())
        ]
        sender_counts = [
            len(
                {
                    peer
                    for peer, value, is_included in values
                    if is_included and value > self.peak[1] * (1 + NORM_TOLERANCE)
                }
            ),
            len({peer for peer, value, _ in values if value > self.peak[0] * (1 - NORM_TOLERANCE)}),
        ]
        median, first_median = (
            _compute_median(table.latest.values()),
            _compute_median(map(table.first.get, table.latest)),
        )
        previous_peak = [max(bounds) for bounds in zip(self.peak, first_median, strict=True)]
        for index in (0, 1):  # The strictest reading, and the most permissive one.
            is_held = median[index] < median_counts[1 - index] * previous_peak[1 - index] and all(
                _is_imbalanced(
                    {peer: norms[peer] for peer in norms.keys() & members},
                    table.first,
                    counts.latest,
                    is_certain=bool(index),
                )
                for norms in (table.previous, table.latest)
            )
            norms = sorted((interval[index] for interval in table.latest.values()), reverse=True)
            if len(norms) > len(members) // 2 and not is_held:
                growth = 1 + min(1, sender_counts[index] / (len(members) // 2 + 1))
                majority_norm = min(norms[len(members) // 2], growth * self.peak[index] or math.inf)
                self.peak[index] = max(self.peak[index], majority_norm)
            peak = max(previous_peak[index], self.peak[index] if index else 0)
            self.target[index] = max(median[index], peak)
            self.threshold[index] = min(
                max(median_counts[index] * median[index], peak_count * peak),
                max(median_counts[index] * peak, 2 * median[index]) if is_held else math.inf,
            )


def _create_floors(settings: Settings) -> dict[str, Floor]:
    weights = create_initial_weights(settings.parameter_count)
    values = {
        "parameters": np.concatenate([tensor.ravel() for tensor in weights.values()]),
        "statistics": INITIAL_STATISTIC,
    }
    value_count = settings.parameter_count + settings.has_statistic * INITIAL_STATISTIC.size
    return {kind: Floor(kind_values, value_count) for kind, kind_values in values.items()}


def _list_capped_counts(
    sample_count: int, counts: list[int], median: Interval, ratios: Interval
) -> list[int]:
    """Return the allowed `capped_sample_count` for each reading of the median."""
    results = []
    for value in median:
        for ratio in ratios:
            cap, uncapped_sum = (
                MAX_COUNT_MEDIANS * value,
                sum(count for count in counts if count <= ratio * value),
            )
            results.append(sample_count if sample_count <= ratio * value else min(cap, uncapped_sum or cap))
    return results


def _list_clip_factors(
    update: dict, rms: dict[str, float], count_median: Interval, limits: dict[str, NormLimit]
) -> list[float]:
    """Return the `clip_factor` for the strictest and for the most permissive reading."""
    results = []
    for index, sign in enumerate((-1, 1)):
        tolerance = 1 + sign * NORM_TOLERANCE
        ratio = update["sample_count"] / count_median[1 - index]
        is_capped = update["capped_sample_count"] != update["sample_count"]
        growth = 1 if is_capped else max(1, math.sqrt(ratio), ratio / 10)
        factors = [1.0]
        for kind, value in rms.items():
            limit = limits[kind]
            if value > tolerance * growth * limit.threshold[index]:
                floor_factor = limit.floor.compute_factor(value, limit.floor.quartile[index])
                factors.append(max(tolerance * limit.target[index] / value, floor_factor))
        results.append(min(factors))
    return results


def _find_round_errors(
    history: History, record: dict, latest_counts: Collection[Interval], limits: dict[str, NormLimit]
) -> Iterator[str]:
    sites, shared_factors, wrong_factors = history.settings.assign_sites(), set(), []
    counts = [update["sample_count"] for update in record["updates"]]
    count_median = _compute_median(latest_counts)
    count_ratios = _bound_median_ratio(MAX_COUNT_MEDIANS, latest_counts)
    for update in record["updates"]:
        key, factor = get_update_key(update), update["clip_factor"]
        allowed = _list_capped_counts(update["sample_count"], counts, count_median, count_ratios)
        if not min(allowed) <= update["capped_sample_count"] <= max(allowed):
            yield f"{key} has capped_sample_count {update['capped_sample_count']}, expected {allowed}"
        low, high = _list_clip_factors(
            update, history.sends.get(key, {"rms": {}})["rms"], count_median, limits
        )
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
    counts = Table(memory_rounding=1)
    limits = {kind: NormLimit(kind, floor) for kind, floor in _create_floors(history.settings).items()}
    keys = {answer["update_id"]: get_update_key(answer) for answer in history.acknowledgements}
    for number, record in sorted(history.rounds.items()):
        settled = [(get_update_key(update), True) for update in record["updates"]]
        settled += [
            (keys[rejection["update_id"]], False)
            for rejection in record["rejected"]
            if rejection["update_id"] in history.outlier_ids
        ]
        if record.get("is_recovered") and not settled:
            continue  # The round of a recovery keeps the limits of its parent.
        members = history.get_members(number)
        counts.advance_round(members, [(key[0], key[2], is_included) for key, is_included in settled])
        for kind, limit in limits.items():
            norms = [
                (key[0], history.sends[key]["rms"].get(kind, 0), is_included)
                for key, is_included in settled
                if key in history.sends
            ]
            limit.advance_round(members, norms, counts)
        if counts.latest:
            for error in _find_round_errors(history, record, counts.latest.values(), limits):
                yield f"in round {number}, {error}"
