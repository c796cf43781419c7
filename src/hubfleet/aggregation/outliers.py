"""Decides which updates are too large, compared with those of other peers, to be included. No I/O.

An update has three measures: the norm of its floating-point tensors, the norm of its integer tensors, and its
sample count. Each is compared with the median of a reference set: the updates of the same base round, filled
up to REFERENCE_SIZE peers from the nearest base rounds and from the samples in the last record. A peer counts
once in that set, so one peer cannot move the median out of the others' range. A median that is itself far above
the remembered one counts only once scale_change.py confirms it. A value of 0 says nothing about scale and is left
out. See journal/faulty-updates.md.
"""

import heapq
import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from itertools import zip_longest

from hubfleet.aggregation.manifest import Manifest, Measures
from hubfleet.aggregation.scale_change import ScaleChange, ScaleVote
from hubfleet.ledger.bitmap import make_bitmap
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.record import Rejection, Update, UpdateKey
from hubfleet.ledger.scale import Sample, Scale

REFERENCE_SIZE = 3
MEASURE_NAMES = ("norm", "integer norm", "sample_count")
MAX_MEDIAN_RATIOS = (200.0, 1e4, 1e6)
MAX_PERCENTILE_RATIO = 20.0
"""An update within this multiple of the 90th percentile of the smaller ones is never an outlier."""
MAX_STEP_RATIO = 4.0
"""Nor is one within this multiple of the next smaller one: the norms of a converged fleet have a long tail."""
SPREAD_MARGIN = 10.0
"""The allowed ratio to the median is at least this multiple of one that two peers have recently reached."""
SPREAD_DECAY = 0.999  # Per round.
MAX_UNREFERENCED_RMS = 1e4
"""The limit for the root mean square of a delta when no other peer has ever sent a non-zero one."""
MAX_UNREFERENCED_INTEGER_NORM = 2.0**53
SEPARATION_MARGIN = 4.0
"""A relay sees only its site, so it keeps an update out of the site's batch this much earlier."""
MAX_MEDIAN_COUNT = 24


@dataclass(frozen=True)
class Verdict:
    excluded: frozenset[UpdateKey]
    """The outliers. One that is not in rejections stays deferred, and is judged again in the next round."""
    rejections: tuple[Rejection, ...]
    scales: tuple[Scale, ...]
    """For the next record."""


def judge_updates(ledger: Ledger, updates: Sequence[tuple[Update, Measures]], value_count: int) -> Verdict:
    """Judge the updates of the round after ledger.round. value_count is the number of values in a delta."""
    fallback_limits = (MAX_UNREFERENCED_RMS * math.sqrt(value_count), MAX_UNREFERENCED_INTEGER_NORM, math.inf)
    excluded: set[UpdateKey] = set()
    rejections: dict[UpdateKey, Rejection] = {}
    scales = []
    for index, scale in enumerate(_list_scales(ledger)):
        samples = [Sample(item.peer, item.base_round, values[index]) for item, values in updates]
        limits, undecided_base_rounds, next_scale = _judge_measure(
            ledger, scale, samples, _get_max_ratio(index, scale), fallback_limits[index]
        )
        scales.append(next_scale)
        for update, values in updates:
            value, limit = values[index], limits.get(update.base_round, math.inf)
            if value <= limit:
                continue
            excluded.add(update.key)
            # A single update may be the first of a fleet-wide change of scale, which the next round shows.
            sample = Sample(update.peer, update.base_round, value)
            is_new = sample in scales[-1].samples and sample not in scale.samples
            is_undecided = update.base_round in undecided_base_rounds or (len(updates) == 1 and is_new)
            if not (is_undecided and _outlasts_round(ledger, update.base_round)):
                reason = f"outlier: {MEASURE_NAMES[index]} {value:.3g} exceeds the limit of {limit:.3g}"
                rejections.setdefault(update.key, Rejection(update, reason))
    return Verdict(frozenset(excluded), tuple(rejections.values()), tuple(scales))


def select_ordinary(ledger: Ledger, manifests: Sequence[Manifest]) -> list[Manifest]:
    """Return at least one of manifests: those that a relay can sum without risking a rejection of the batch."""
    limits = []
    for index, scale in enumerate(_list_scales(ledger)):
        smallest = min(item.peak_measures[index] for item in manifests)
        recent = _find_median(sorted(sample.value for sample in scale.samples)) if scale.samples else 0.0
        reference = max(smallest, recent, scale.get_peak_median(manifests[0].base_round))
        limits.append(reference * _get_max_ratio(index, scale) / SEPARATION_MARGIN)
    ordinary = [
        item
        for item in manifests
        if all(value <= limit for value, limit in zip(item.peak_measures, limits, strict=True))
    ]
    return ordinary or [min(manifests, key=lambda item: item.peak_measures)]


def _judge_measure(
    ledger: Ledger, scale: Scale, all_samples: Sequence[Sample], max_ratio: float, fallback_limit: float
) -> tuple[dict[int, float], set[int], Scale]:
    """Return the limits by base round, the base rounds whose change of scale is undecided, and the next scale."""
    samples = [sample for sample in all_samples if sample.value]
    limits, medians = _compute_limits(samples, scale, max_ratio, fallback_limit)
    jump_limits = _compute_jump_limits(samples, scale, max_ratio, fallback_limit)
    exceeding = make_bitmap(item.peer for item in samples if item.value > jump_limits[item.base_round])
    vote, undecided_base_rounds = ScaleVote(ledger, scale, all_samples, exceeding), set()
    for base_round in [number for number, median in medians.items() if median > jump_limits[number]]:
        change = vote.judge_change(base_round)
        if change != ScaleChange.CONFIRMED:
            limits[base_round] = jump_limits[base_round]
            del medians[base_round]
        if change == ScaleChange.UNDECIDED:
            undecided_base_rounds.add(base_round)
    # A minority with very small values must not make the other peers' scale look like a jump.
    floor = scale.medians[-1][1] * MAX_STEP_RATIO / max_ratio if scale.medians else 0.0
    if not vote.is_majority(make_bitmap(item.peer for item in samples if item.value < floor)):
        medians = {number: median for number, median in medians.items() if median >= floor}
    next_scale = Scale(
        _select_samples(samples, scale),
        _merge_medians(scale, medians, ledger),
        _select_spreads(samples, scale, limits, medians),
        vote.build_ordinary_peers(limits),
    )
    return limits, undecided_base_rounds, next_scale


def _get_max_ratio(index: int, scale: Scale) -> float:
    spread = scale.spreads[1].value if len(scale.spreads) > 1 else 0.0
    return max(MAX_MEDIAN_RATIOS[index], SPREAD_MARGIN * spread)


def _outlasts_round(ledger: Ledger, base_round: int) -> bool:
    """Return whether an update of base_round can still be included after the open round."""
    return ledger.roster.get_last_round(base_round) > ledger.round + 1


def _list_scales(ledger: Ledger) -> list[Scale]:
    return [scale or Scale() for _, scale in zip_longest(MEASURE_NAMES, ledger.record.body.scales)]


def _find_median(sorted_values: Sequence[float]) -> float:
    """Of two values this is the smaller one."""
    return sorted_values[(len(sorted_values) - 1) // 2]


def _compute_limits(
    samples: Sequence[Sample], scale: Scale, max_ratio: float, fallback_limit: float
) -> tuple[dict[int, float], dict[int, float]]:
    """Return by base round the largest acceptable value, and the median if several peers determine it."""
    known = _group_by_base_round([*samples, *scale.samples])
    limits, medians = {}, {}
    for base_round, reference in _group_by_base_round(samples).items():
        if len(reference) < REFERENCE_SIZE:
            nearest = sorted(known, key=lambda other: (other < base_round, abs(other - base_round)))
            reference = _take_distinct_peers(sample for other in nearest for sample in known[other])
        values = sorted(sample.value for sample in reference)
        if len(values) == 1:
            limits[base_round] = fallback_limit
            continue
        medians[base_round] = median = _find_median(values)
        limits[base_round] = _extend_limit(max_ratio * max(median, scale.get_peak_median(base_round)), values)
    return limits, medians


def _extend_limit(limit: float, sorted_values: Sequence[float]) -> float:
    """A fleet whose values spread without a gap is heterogeneous, not faulty."""
    for count, value in enumerate(sorted_values):
        if count and value > limit:
            percentile, previous = sorted_values[count * 9 // 10], sorted_values[count - 1]
            limit = max(limit, MAX_PERCENTILE_RATIO * percentile, MAX_STEP_RATIO * previous)
            if value > limit:
                break
    return limit


def _compute_jump_limits(
    samples: Sequence[Sample], scale: Scale, max_ratio: float, fallback_limit: float
) -> dict[int, float]:
    """Return by base round the largest value that the remembered medians alone allow."""
    limits = dict.fromkeys((sample.base_round for sample in samples), fallback_limit)
    values = sorted(sample.value for sample in samples)
    for base_round in limits if scale.medians else ():
        median = scale.get_peak_median(base_round) or scale.medians[-1][1]
        limit = max_ratio * median
        limits[base_round] = limit if values[-1] <= limit else _extend_limit(limit, sorted([median, *values]))
    return limits


def _group_by_base_round(samples: Iterable[Sample]) -> dict[int, list[Sample]]:
    groups: dict[int, list[Sample]] = {}
    for sample in samples:
        groups.setdefault(sample.base_round, []).append(sample)
    return groups


def _take_distinct_peers(samples: Iterable[Sample]) -> list[Sample]:
    """Return the first sample of each of the first REFERENCE_SIZE peers."""
    selected: dict[int, Sample] = {}
    for sample in samples:
        selected.setdefault(sample.peer, sample)
        if len(selected) == REFERENCE_SIZE:
            break
    return list(selected.values())


def _select_samples(samples: Sequence[Sample], scale: Scale) -> tuple[Sample, ...]:
    """Outliers count too, so that a change of scale is noticed even if its updates arrive one per round."""
    candidates = []
    for group in _group_by_base_round(samples).values():
        group.sort(key=lambda sample: sample.value)
        candidates += [group[(len(group) - 1) * tenths // 10] for tenths in (5, 7, 8)] + group[
            :REFERENCE_SIZE
        ]
    candidates += scale.samples
    return tuple(_take_distinct_peers(sorted(candidates, key=lambda sample: -sample.base_round)))


def _select_spreads(
    samples: Sequence[Sample], scale: Scale, limits: dict[int, float], medians: dict[int, float]
) -> tuple[Sample, ...]:
    """As a fleet converges, most updates shrink, while a peer that meets a rare sample still sends a large one."""
    spreads = [Sample(item.peer, item.base_round, SPREAD_DECAY * item.value) for item in scale.spreads]
    for base_round, group in _group_by_base_round(samples).items():
        if len(group) >= REFERENCE_SIZE and base_round in medians:
            included = (item for item in group if item.value <= limits[base_round])
            for item in heapq.nlargest(2, included, key=lambda item: item.value):
                spreads.append(Sample(item.peer, base_round, item.value / medians[base_round]))
    return tuple(_take_distinct_peers(sorted(spreads, key=lambda item: -item.value))[:2])


def _merge_medians(scale: Scale, medians: dict[int, float], ledger: Ledger) -> tuple[tuple[int, float], ...]:
    """Keep, to within a factor of 2, the largest median since each base round of the window, and the latest."""
    merged: list[tuple[int, float]] = []
    pairs = sorted([*scale.medians, *medians.items()])
    for base_round, median in pairs:
        if base_round < pairs[-1][0] and not _outlasts_round(ledger, base_round):
            continue
        while merged and merged[-1][1] <= median:
            merged.pop()
        if merged and (merged[-1][1] <= 2 * median or len(merged) == MAX_MEDIAN_COUNT):
            median = merged.pop()[1]
        merged.append((base_round, median))
    return tuple(merged)
