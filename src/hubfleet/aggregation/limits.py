"""Caps mistaken sample counts, and scales down updates that are far larger than the usual ones. No I/O.

Every median is over the enrolled peers that have ever sent a non-zero value, with the latest value of each: from
the open round, or else from the last record. A minority therefore cannot move a limit, whatever it sends and
however few others are in its round. See journal/faulty-updates.md for the experiments behind the constants.
"""

import math
import statistics
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass
from itertools import zip_longest
from typing import NamedTuple, Self

import msgspec

from hubfleet.ledger.bitmap import decode_bitmap, encode_bitmap, make_bitmap
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.record import Adjustment, Update
from hubfleet.ledger.size_history import SizeHistory, decode_table, encode_table
from hubfleet.model.layout import Layout

MAX_COUNT_RATIO = 100
MAX_MEDIAN_RATIO = 15.0
MAX_PEAK_RATIO = 4.0
"""A box that meets a new class takes steps as large as the fleet's first ones, however small the median is now."""
MAX_PEAK_GROWTH = 2.0
"""Per round. The peak never falls, so one round of fleet-wide divergence must not set it."""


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


@dataclass(frozen=True)
class _NormLimit:
    values: dict[int, float]
    peak: float
    threshold: float
    """The largest ordinary norm for an update with the median count."""
    target: float
    """The norm to which a larger one is scaled. At threshold, one mistaken box would outweigh 15 others."""
    max_norm: float


class Limits:
    """The limits of one round."""

    def __init__(
        self,
        history: SizeHistory,
        updates: Iterable[MeasuredUpdate],
        peer_ids: Collection[int],
        value_count: int,
    ) -> None:
        """peer_ids are the enrolled peers, and value_count is the number of values in a delta."""
        self._history = history
        self._peer_ids = peer_ids
        self._updates = sorted(updates, key=lambda item: item.update.base_round)
        self._counts = self._merge_values(history.count_table, [u.sample_count for u, _ in self._updates])
        counts = list(self._counts.values()) or [math.inf]
        self.max_sample_count = MAX_COUNT_RATIO * statistics.median(counts)
        self._usual_count = statistics.median_low(counts)
        self._norm_limits = [
            self._compute_norm_limit(index, table or b"", peak or 0.0, value_count)
            for index, (_, table, peak) in enumerate(
                zip_longest(NORM_KINDS, history.norm_tables, history.peak_norms)
            )
        ]

    @classmethod
    def from_ledger(cls, ledger: Ledger, updates: Iterable[MeasuredUpdate], layout: Layout) -> Self:
        """Return the limits of the round after ledger.round. Without enrolled peers, nothing is limited."""
        if not ledger.roster.settings.has_update_limits:
            return cls(SizeHistory(), (), (), layout.value_count)
        history = ledger.record.size_history
        if ledger.record.body.scales and layout.statistics:  # Their norm includes the far larger statistics.
            history = msgspec.structs.replace(history, norm_tables=(), peak_norms=())
        return cls(history, updates, ledger.roster.by_id, layout.value_count)

    def _merge_values(self, table: bytes, values: Sequence[float]) -> dict[int, float]:
        """values has one item for each update. A zero says nothing about the usual size."""
        latest = {
            update.peer: value for (update, _), value in zip(self._updates, values, strict=True) if value
        }
        return {
            peer: value for peer, value in (decode_table(table) | latest).items() if peer in self._peer_ids
        }

    def _compute_norm_limit(self, index: int, table: bytes, peak: float, value_count: int) -> _NormLimit:
        kind = NORM_KINDS[index]
        max_norm = kind.max_rms * math.sqrt(value_count)
        norms = [norms[index] if index < len(norms) else 0.0 for _, norms in self._updates]
        values = self._merge_values(table, [norm if norm <= max_norm else 0.0 for norm in norms])
        descending = sorted(values.values(), reverse=True)
        if len(descending) > (majority_index := len(self._peer_ids) // 2):
            peak = max(peak, min(descending[majority_index], MAX_PEAK_GROWTH * peak or math.inf))
        if not peak:
            max_norm = kind.max_unconfirmed_rms * math.sqrt(value_count)
        median = statistics.median_low(descending or [math.inf])
        threshold = kind.tolerance * max(MAX_MEDIAN_RATIO * median, MAX_PEAK_RATIO * peak)
        return _NormLimit(
            values, peak, threshold, max(median, peak), max_norm if self._peer_ids else math.inf
        )

    def _get_allowance(self, update: Update) -> float:
        """More samples mean more steps, and a larger norm. A mistaken count earns no allowance."""
        if update.sample_count > self.max_sample_count:
            return 1.0
        return math.sqrt(min(max(1.0, update.sample_count / self._usual_count), MAX_COUNT_RATIO))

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
        return max(norm / limit.threshold for limit, norm in pairs) / self._get_allowance(item.update)

    def compute_clip_factor(self, item: MeasuredUpdate) -> float:
        allowance, pairs = self._get_allowance(item.update), zip(self._norm_limits, item.norms, strict=False)
        return min(
            (limit.target / norm for limit, norm in pairs if norm / limit.threshold / allowance > 1),
            default=1.0,
        )

    def can_weight_together(self, batch: Sequence[MeasuredUpdate]) -> bool:
        """Return whether one coefficient serves the sample-weighted mean of batch, or all of it is rejected."""
        rejected_count = sum(self.find_rejection_reason(item) is not None for item in batch)
        if rejected_count or len(batch) == 1:
            return rejected_count in (0, len(batch))
        is_capped = any(update.sample_count > self.max_sample_count for update, _ in batch)
        return not is_capped and len({self.measure_excess(item) > 1 for item in batch}) == 1

    def is_ordinary(self, item: MeasuredUpdate) -> bool:
        return (
            item.update.sample_count <= self.max_sample_count
            and self.measure_excess(item) <= 1
            and self.find_rejection_reason(item) is None
        )

    def compute_adjustments(self, batches: Sequence[Sequence[MeasuredUpdate]]) -> list[Adjustment]:
        """Return the adjustments of a round that includes batches, each of which satisfies can_weight_together.

        The clipped updates of one batch share the smallest factor, so a mistaken site still uploads one vector.
        """
        counts = [update.sample_count for batch in batches for update, _ in batch]
        # A second mistaken count must not raise the cap of the first.
        others_count = sum(count for count in counts if count <= self.max_sample_count)
        cap = min(self.max_sample_count, others_count or math.inf)
        adjustments = []
        for batch in batches:
            factor = min(map(self.compute_clip_factor, batch))
            for update, _ in batch:
                count = int(cap) if update.sample_count > self.max_sample_count else update.sample_count
                if factor < 1 or count < update.sample_count:
                    adjustments.append(Adjustment(update.peer, update.base_round, count, factor))
        return adjustments

    def build_history(self) -> SizeHistory:
        """Return the history for this round's record."""
        latest = {item.update.peer: item for item in self._updates}
        capped = {peer: item.update.sample_count > self.max_sample_count for peer, item in latest.items()}
        clipped = {
            peer: self.measure_excess(item) > 1 or self.find_rejection_reason(item) is not None
            for peer, item in latest.items()
        }
        return SizeHistory(
            encode_table(self._counts),
            tuple(encode_table(limit.values) for limit in self._norm_limits),
            tuple(limit.peak for limit in self._norm_limits),
            self._update_bitmap(self._history.capped_peers, capped),
            self._update_bitmap(self._history.clipped_peers, clipped),
        )

    def _update_bitmap(self, data: bytes, bits: Mapping[int, bool]) -> bytes:
        kept = decode_bitmap(data) & ~make_bitmap(bits)
        return encode_bitmap((kept | make_bitmap(filter(bits.get, bits))) & make_bitmap(self._peer_ids))
