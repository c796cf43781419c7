"""Caps mistaken sample counts, and scales down updates that are far larger than the usual ones. No I/O.

Settings.max_update_norm is the only bound. The other limits are heuristics, since the updates themselves move them.
Every median is over the enrolled peers that have ever sent a non-zero value, with the latest value of each: from
the open round, or else from the last record. A minority therefore cannot move a limit directly, whatever it
sends and however few others are in its round. Every relay computes them, so they use arrays by peer id.
See journal/faulty-updates.md for the experiments behind the constants.
"""

import math
import operator
from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass
from typing import NamedTuple, Self, TypeVar

import msgspec
import numpy as np

from hubfleet.aggregation.imbalance import MAX_GROWTH_RATIO, find_medians, is_imbalanced
from hubfleet.codec.quantization import MAX_NORM_GROWTH
from hubfleet.ledger.bitmap import decode_bitmap, encode_bitmap, make_bitmap
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.record import Adjustment, Update
from hubfleet.ledger.size_history import SizeHistory, Table, decode_table, encode_counts, encode_table
from hubfleet.model.layout import Layout

MAX_COUNT_RATIO = 100
MAX_MEDIAN_RATIO = 15.0
REFERENCE_PEER_COUNT = 10
"""The size of the fleet for which those two ratios were measured. See _compute_median_ratio."""
SPREAD_EXPONENT = 8
"""For log-normal values, the median deviation to this power is 5.4 standard deviations."""
MAX_PEAK_RATIO = 4.0
"""A box that meets a new class takes steps as large as the fleet's first ones, however small the median is now."""
MAX_PEAK_GROWTH = 2.0
"""Per round in which a majority exceeds the peak. That never falls, so one diverged round must not set it."""
FLOOR_MAGNITUDES = 2.0
"""A clipped norm keeps this many model magnitudes, since a fleet that starts converged has no large peak."""
MAX_FLOOR_FACTOR = 0.5
"""An update above the threshold is scaled down even if it is below the floor."""
MAX_SHARED_FACTOR_RATIO = 8.0
"""For the clip factors of one batch. Twice batching.MAX_NORM_RATIO, since a relay has other medians."""

_Item = TypeVar("_Item")


class NormKind(NamedTuple):
    name: str
    tolerance: float
    """Multiplies MAX_MEDIAN_RATIO and MAX_PEAK_RATIO."""
    max_rms: float
    """A larger root mean square, over all values of the delta, cannot come from training."""
    max_unconfirmed_rms: float
    """Replaces max_rms until a majority of the enrolled peers has sent a non-zero norm of this kind."""


NORM_KINDS = (
    NormKind("parameters", 1.0, 1e12, 1e4),
    NormKind("integer tensors", 50.0, math.inf, 2.0**53),
    NormKind("statistics", 10.0, 1e24, 1e12),
)


class MeasuredUpdate(NamedTuple):
    update: Update
    norms: Sequence[float]
    """In the order of NORM_KINDS. A missing one is 0."""
    needs_margin: bool = False
    """Its batch was rounded before a switch to exact, whose max_update_norm has no margin for rounding errors."""


@dataclass(frozen=True)
class _NormLimit:
    values: Table
    first_values: Table
    peak: float
    threshold: float
    """The largest ordinary norm for an update with the median count."""
    target: float
    """The norm to which a larger one is scaled. At threshold, one mistaken box would outweigh 15 others."""
    max_norm: float
    floor: float
    model_norm: float
    large_half_ratio: float
    """The median norm of the half of the peers with the larger counts, over that of all. At least 1."""

    def compute_clip_factor(self, norm: float) -> float:
        """norm is above threshold. The floor fades above model_norm, since no new class needs such a step."""
        ratio = min(1.0, self.model_norm / norm)
        floor_factor = self.floor / norm * (ratio * ratio)
        return max(self.target / norm, min(floor_factor, MAX_FLOOR_FACTOR))


def _get_item(items: Sequence[_Item], index: int, default: _Item) -> _Item:
    return items[index] if index < len(items) else default


def _compute_norm_growth(count_ratio: float) -> float:
    """Beyond MAX_COUNT_RATIO, which only an uneven fleet reaches, a norm can grow in proportion to its count."""
    return max(1.0, math.sqrt(count_ratio), count_ratio / math.sqrt(MAX_COUNT_RATIO))


def _compute_median_ratio(values: Table, min_ratio: float) -> float:
    """Return the largest ordinary multiple of the median of values, from min_ratio to its square.

    A large, uneven fleet has a long tail, which the deviations of its majority predict. Values that are beyond
    min_ratio do not count for that, and one peer never gets more weight than in a fleet of REFERENCE_PEER_COUNT.
    """
    if len(values := values[values > 0]) <= REFERENCE_PEER_COUNT:
        return min_ratio
    median, _ = find_medians(values)
    central = values[(median / min_ratio <= values) & (values <= median * min_ratio)]
    median, _ = find_medians(central)
    deviation, _ = find_medians(np.maximum(central / median, median / central))
    max_ratio = min_ratio * min(min_ratio, len(values) / REFERENCE_PEER_COUNT)
    return max(min_ratio, min(max_ratio, math.prod([deviation] * SPREAD_EXPONENT)))


class Limits:
    """The limits of one round."""

    def __init__(
        self,
        history: SizeHistory,
        updates: Iterable[MeasuredUpdate],
        peer_ids: Collection[int],
        value_count: int,
        max_update_norm: float = math.inf,
    ) -> None:
        """peer_ids are the enrolled peers, and value_count is the number of values in a delta."""
        self._max_update_norm = max_update_norm
        self._history = history
        self._peer_ids = peer_ids
        self._is_enrolled = np.bincount(np.fromiter(peer_ids, int), minlength=1) > 0
        self._updates = sorted(updates, key=lambda item: item.update.base_round)
        self._owners = np.array([item.update.peer for item in self._updates], int)
        counts = np.array([item.update.sample_count for item in self._updates], float)
        self._counts = self._merge_values(self._select_enrolled(history.sample_counts), counts)
        self._usual_count, self._upper_median_count = find_medians(self._counts)
        median_count = (self._usual_count + self._upper_median_count) / 2
        self.max_sample_count = _compute_median_ratio(self._counts, MAX_COUNT_RATIO) * median_count
        self._capped_count = MAX_COUNT_RATIO * median_count
        with np.errstate(over="ignore", under="ignore"):
            self._norm_limits = [
                self._compute_norm_limit(index, value_count) for index in range(len(NORM_KINDS))
            ]
        self._small_norms = [min(limit.threshold, limit.max_norm) for limit in self._norm_limits]
        self._small_norms[0] = min(self._small_norms[0], max_update_norm)

    @classmethod
    def from_ledger(cls, ledger: Ledger, updates: Iterable[MeasuredUpdate], layout: Layout) -> Self:
        """Return the limits of the round after ledger.round. Without enrolled peers, no heuristic applies."""
        max_update_norm = ledger.roster.settings.max_update_norm or math.inf
        if ledger.roster.settings.is_compact:
            max_update_norm /= MAX_NORM_GROWTH
        if not ledger.roster.settings.has_update_limits:
            return cls(SizeHistory(), (), (), layout.value_count, max_update_norm)
        history = ledger.record.size_history
        if ledger.record.body.scales and layout.statistics:  # Their norm includes the far larger statistics.
            history = msgspec.structs.replace(history, norm_tables=(), peak_norms=())
        return cls(history, updates, ledger.roster.by_id, layout.value_count, max_update_norm)

    def _select_enrolled(self, values: Sequence[float] | Table) -> Table:
        """values is by peer id. The result has the length of _is_enrolled."""
        table = np.zeros(size := len(self._is_enrolled))
        table[: len(values)] = values[:size]
        return np.where(self._is_enrolled, table, 0.0)

    def _merge_values(self, known: Table, values: Table) -> Table:
        """values has one item for each update. A zero says nothing about the usual size."""
        owners, indexes = np.unique(self._owners[values > 0][::-1], return_index=True)
        merged = np.pad(known, (0, owners.max(initial=0)))
        merged[owners] = values[values > 0][::-1][indexes]
        return self._select_enrolled(merged)

    def _compute_norm_limit(self, index: int, value_count: int) -> _NormLimit:
        kind, history = NORM_KINDS[index], self._history
        peak = _get_item(history.peak_norms, index, 0.0)
        max_norm = kind.max_rms * math.sqrt(value_count)
        norms = np.array([_get_item(item.norms, index, 0.0) for item in self._updates], float)
        norms[norms > max_norm] = 0.0
        previous_values = self._select_enrolled(decode_table(_get_item(history.norm_tables, index, b"")))
        values = self._merge_values(previous_values, norms)
        descending = np.sort(values[values > 0])[::-1]
        median, _ = find_medians(descending)
        median_ratio = _compute_median_ratio(descending, MAX_MEDIAN_RATIO)
        # The peak needs a majority, which may never train, or only after convergence.
        known = self._select_enrolled(decode_table(_get_item(history.first_norm_tables, index, b"")))
        first_values = np.where((known > 0) & (values > 0), known, values)
        early_norm = max(peak, find_medians(first_values, 0.0)[0])
        # A minority that is clipped at held_threshold cannot raise the median that far.
        held_threshold = kind.tolerance * median_ratio * early_norm
        is_held = median < held_threshold and all(
            is_imbalanced(table, first_values, self._counts) for table in (values, previous_values)
        )
        if not is_held and len(descending) > (majority_index := len(self._peer_ids) // 2):
            # Remembered norms are no new evidence, or each empty round would repeat a diverged one.
            sender_count = len(set(self._owners[norms > peak].tolist()))
            growth = 1 + (MAX_PEAK_GROWTH - 1) * min(1.0, sender_count / (majority_index + 1))
            peak = max(peak, min(float(descending[majority_index]), growth * peak or math.inf))
            early_norm = max(early_norm, peak)
        if not peak:
            max_norm = kind.max_unconfirmed_rms * math.sqrt(value_count)
        threshold = kind.tolerance * max(median_ratio * median, MAX_PEAK_RATIO * early_norm)
        if is_held:
            threshold = min(threshold, max(held_threshold, MAX_GROWTH_RATIO * median))
        magnitude = _get_item(history.model_magnitudes, index, 0.0)
        _, large_norm = find_medians(values[self._counts >= self._upper_median_count], 0.0)
        return _NormLimit(
            values,
            first_values,
            peak,
            threshold,
            target=max(median, early_norm),
            max_norm=max_norm if self._peer_ids else math.inf,
            floor=FLOOR_MAGNITUDES * magnitude,
            model_norm=magnitude * math.sqrt(value_count),
            large_half_ratio=max(1.0, large_norm / median),
        )

    def _compute_threshold_factor(self, update: Update, limit: _NormLimit) -> float:
        """More samples mean more steps, and a larger norm. The factor of a capped count is 1."""
        if update.sample_count > self.max_sample_count:
            return 1.0
        ratio = update.sample_count / self._usual_count
        # If half of the fleet has far larger counts, its norms show whether they grow in proportion.
        upper_growth = _compute_norm_growth(update.sample_count / self._upper_median_count)
        growth = min(_compute_norm_growth(ratio), limit.large_half_ratio * upper_growth)
        return max(math.sqrt(ratio), growth)

    def _is_small(self, item: MeasuredUpdate) -> bool:
        """A fast test that implies is_ordinary, since no threshold factor is below 1. Most updates pass it."""
        is_capped = item.update.sample_count > self.max_sample_count
        return not (is_capped or item.needs_margin) and all(map(operator.le, item.norms, self._small_norms))

    def find_rejection_reason(self, item: MeasuredUpdate) -> str | None:
        for kind, limit, norm in zip(NORM_KINDS, self._norm_limits, item.norms, strict=False):
            if norm > limit.max_norm:
                return (
                    f"outlier: norm {norm:.3g} of the {kind.name} exceeds the limit of {limit.max_norm:.3g}"
                )
        return None

    def measure_excess(self, item: MeasuredUpdate) -> float:
        """Return the largest ratio of a norm to its threshold. The update is clipped if that is above 1."""
        pairs = zip(self._norm_limits, item.norms, strict=False)
        return max(self._compute_excess(item.update, limit, norm) for limit, norm in pairs)

    def _compute_excess(self, update: Update, limit: _NormLimit, norm: float) -> float:
        return norm / limit.threshold / self._compute_threshold_factor(update, limit)

    def compute_clip_factor(self, item: MeasuredUpdate) -> float:
        if self._is_small(item):
            return 1.0
        pairs = zip(self._norm_limits, item.norms, strict=False)
        exceeded = [pair for pair in pairs if self._compute_excess(item.update, *pair) > 1]
        factor = self._compute_max_norm(item) / item.norms[0] if self.exceeds_max_norm(item) else 1.0
        return min([factor, *(limit.compute_clip_factor(norm) for limit, norm in exceeded)])

    def exceeds_max_norm(self, item: MeasuredUpdate) -> bool:
        """Only parameters count: the change of a variance has the scale of the data, whatever the step size."""
        return _get_item(item.norms, 0, 0.0) > self._compute_max_norm(item)

    def _compute_max_norm(self, item: MeasuredUpdate) -> float:
        return self._max_update_norm / (MAX_NORM_GROWTH if item.needs_margin else 1)

    def needs_own_batch(self, item: MeasuredUpdate) -> bool:
        """Return whether no other update can share the coefficient of item, or its rejection."""
        is_capped = item.update.sample_count > self.max_sample_count
        return is_capped or self.exceeds_max_norm(item) or self.find_rejection_reason(item) is not None

    def can_weight_together(self, batch: Sequence[MeasuredUpdate]) -> bool:
        """Return whether one coefficient serves the sample-weighted mean of batch, or all of it is rejected."""
        if all(map(self._is_small, batch)):
            return True
        rejected_count = sum(self.find_rejection_reason(item) is not None for item in batch)
        if rejected_count or len(batch) == 1:
            return rejected_count in (0, len(batch))
        if (
            any(map(self.needs_own_batch, batch))
            or len({self.measure_excess(item) > 1 for item in batch}) > 1
        ):
            return False
        factors = list(map(self.compute_clip_factor, batch))
        return max(factors) <= MAX_SHARED_FACTOR_RATIO * min(factors)

    def is_ordinary(self, item: MeasuredUpdate) -> bool:
        return self.measure_excess(item) <= 1 and not self.needs_own_batch(item)

    def compute_adjustments(self, batches: Sequence[Sequence[MeasuredUpdate]]) -> list[Adjustment]:
        """Return the adjustments of a round that includes batches, each of which satisfies can_weight_together.

        The clipped updates of one batch share the smallest factor, so a mistaken site still uploads one vector.
        """
        counts = [item.update.sample_count for batch in batches for item in batch]
        # A second mistaken count must not raise the cap of the first.
        others_count = sum(count for count in counts if count <= self.max_sample_count)
        cap = min(self._capped_count, others_count or math.inf)
        adjustments = []
        for batch in batches:
            factor = min(map(self.compute_clip_factor, batch))
            for update in (item.update for item in batch):
                count = int(cap) if update.sample_count > self.max_sample_count else update.sample_count
                if factor < 1 or count < update.sample_count:
                    adjustments.append(Adjustment(update.peer, update.base_round, count, factor))
        return adjustments

    def build_history(self) -> SizeHistory:
        """Return the history for this round's record."""
        latest = {item.update.peer: item for item in self._updates}
        large = [item for item in latest.values() if not self._is_small(item)]
        capped = [item for item in large if item.update.sample_count > self.max_sample_count]
        clipped = [
            item for item in large if self.compute_clip_factor(item) < 1 or self.find_rejection_reason(item)
        ]
        senders, enrolled = make_bitmap(latest), make_bitmap(self._peer_ids)

        def update_bitmap(data: bytes, items: Iterable[MeasuredUpdate]) -> bytes:
            owners = make_bitmap(item.update.peer for item in items)
            return encode_bitmap((decode_bitmap(data) & ~senders | owners) & enrolled)

        return SizeHistory(
            encode_counts(self._counts),
            tuple(encode_table(limit.values) for limit in self._norm_limits),
            tuple(limit.peak for limit in self._norm_limits),
            update_bitmap(self._history.capped_peers, capped),
            update_bitmap(self._history.clipped_peers, clipped),
            tuple(encode_table(limit.first_values) for limit in self._norm_limits),
            self._history.model_magnitudes,
        )
