"""What the documented limits allow a record to cap and to clip, from the submissions and not from the record."""

import math
import statistics
from collections.abc import Iterator

from hubfleet.views import IncludedUpdate, RoundView
from promise_check.rounding import COMPACT_NORM_SHARE
from simulator.fleet import Fleet
from simulator.history import Submission

MAX_COUNT_RATIO = 100
MAX_MEDIAN_RATIO = 15
SPREAD_EXPONENT = 8
NORM_ERROR = 1e-6
DENSE_NORM_ERROR = 1e-5
"""Of a norm that sums thousands of float32 squares. That of a single value is exact."""
MEMORY_PRECISION = 1.003
"""A record remembers the norm of a peer that is not in the round to within this factor."""


class LimitModel:
    def __init__(self, fleet: Fleet) -> None:
        self._fleet = fleet
        self._latest_counts: dict[str, int] = {}
        self._included: set[Submission] = set()
        self._max_ordinary_value = 0.0
        self._first_base_round = 0

    def check_round(self, view: RoundView) -> Iterator[str]:
        """Yield the violations of view. Call it for each round in order."""
        history = self._fleet.history
        if view.is_replaced:
            self._latest_counts, self._first_base_round = {}, view.round
        pairs = [
            (update, submission)
            for update in sorted(view.updates, key=lambda update: update.base_round)
            if (submission := history.find_submission(update.peer, update.base_round, update.sample_count))
        ]
        for update, submission in pairs:
            self._included.add(submission)
            self._latest_counts[update.peer] = update.sample_count
            if not submission.is_absurd:
                self._max_ordinary_value = max(self._max_ordinary_value, abs(submission.value))
        low, high, widening = self._bound_count_limit(view.round) if pairs else (0, 0, 1)
        norm_error = DENSE_NORM_ERROR if self._fleet.config.dense_value_count else 0.0
        uncapped = sum(
            item.sample_count for item in view.updates if item.capped_sample_count == item.sample_count
        )
        for update, submission in pairs:
            if update.capped_sample_count == update.sample_count:
                is_count_right = update.sample_count <= widening * high
            else:
                min_cap, max_cap = (min(limit, uncapped or limit) for limit in (low, high))
                is_count_right = (
                    update.sample_count > low and min_cap <= update.capped_sample_count <= max_cap
                )
            if not is_count_right:
                yield f"has the wrong count in {update}: 100 medians are {low} to {high}, the others {uncapped}"
            effective_value = abs(submission.value) * update.clip_factor
            max_norm = self._find_max_norm(
                view, update, submission, effective_value / (1 + NORM_ERROR + norm_error)
            )
            if abs(submission.value) * (1 + norm_error) <= max_norm:
                if not submission.is_absurd and update.clip_factor != 1:
                    yield f"clips the ordinary {update}"
            elif (
                not (0 if submission.is_absurd else 1 - NORM_ERROR - norm_error)
                < effective_value / max_norm
                < 1 + NORM_ERROR + norm_error
            ):
                yield f"scales {submission} to {effective_value}, and max_update_norm is {max_norm}"
            is_limited = 0 < effective_value <= self._get_max_value()
            if submission.is_absurd and not is_limited and not self._has_plausible_norm(update, submission):
                yield f"includes the absurd {submission} with the value {effective_value}"

    def _find_max_norm(
        self, view: RoundView, update: IncludedUpdate, submission: Submission, effective_value: float
    ) -> float:
        """After a switch to exact, an update has the margin of compact exactly if it was rounded.

        Only where the submissions do not determine that, effective_value shows which of the two limits to check.
        """
        settings = self._fleet.membership.get_version(view.round).settings
        max_norm = settings.max_update_norm or math.inf
        has_margin = settings.is_compact or self._is_rounded(view, submission)
        if has_margin is None:
            has_margin = update.clip_factor != 1 and effective_value <= COMPACT_NORM_SHARE * max_norm
        return max_norm * (COMPACT_NORM_SHARE if has_margin else 1)

    def _is_rounded(self, view: RoundView, submission: Submission) -> bool | None:
        """Return None if that depends on the timing of a relay, or on which attempt of the owner was stored."""
        fleet = self._fleet
        if not fleet.config.dense_value_count:
            return False
        if (
            submission.owner_precisions == {True} and not submission.is_absurd
        ):  # That may be too large to round.
            return True
        first_round = submission.base_round
        if not any(host.damage_count for host in fleet.all_hosts):
            first_round = max(first_round, submission.min_ledger_round + 1)
        versions = map(fleet.membership.get_version, range(first_round, view.round))
        may_be_rounded = True in submission.owner_precisions or any(
            item.settings.is_compact for item in versions
        )
        return None if may_be_rounded and view.precision == "compact" else False

    def _has_plausible_norm(self, update: IncludedUpdate, submission: Submission) -> bool:
        """The documented threshold follows the count of a peer that is one of two in the upper half of the counts."""
        counts = [
            self._latest_counts[host.name]
            for host in self._fleet.all_hosts
            if host.is_enrolled and host.name in self._latest_counts
        ]
        if update.capped_sample_count < update.sample_count or update.clip_factor != 1 or not counts:
            return False
        large_count = sum(count >= statistics.median_high(counts) for count in counts)
        growth = update.sample_count / statistics.median_low(counts) / math.sqrt(MAX_COUNT_RATIO)
        return large_count <= 2 and abs(submission.value) <= MAX_MEDIAN_RATIO * self._get_max_value() * growth

    def _get_max_value(self) -> float:
        return MEMORY_PRECISION * max(self._max_ordinary_value, 2.0)

    def _bound_count_limit(self, round_number: int) -> tuple[int, float, float]:
        """The coordinator may also have seen any update that is not included so far, and has ignored removed peers."""
        candidates = {peer: [count] for peer, count in self._latest_counts.items()}
        for (peer, base_round), submissions in self._fleet.history.submissions.items():
            counts = [item.sample_count for item in submissions if item not in self._included]
            if counts and self._first_base_round <= base_round < round_number:
                candidates.setdefault(peer, []).extend(counts)
        certain = self._latest_counts.keys() & {
            host.name for host in self._fleet.all_hosts if host.is_enrolled
        }
        bounds = []
        for select in (min, max):
            required = [select(candidates[peer]) for peer in certain]
            optional = sorted(
                (select(candidates[peer]) for peer in candidates.keys() - certain), reverse=select is max
            )
            sets = (required + optional[:count] for count in range(len(optional) + 1))
            bounds.append(MAX_COUNT_RATIO * select(statistics.median(counts) for counts in sets if counts))
        widening = min(max(1.0, len(candidates) / 10), MAX_COUNT_RATIO)
        if candidates.keys() == certain and all(len(set(counts)) == 1 for counts in candidates.values()):
            widening = min(widening, _compute_widening([counts[0] for counts in candidates.values()]))
        return int(bounds[0]), bounds[1], widening


def _compute_widening(counts: list[int]) -> float:
    """Return the largest factor by which the spread of counts may widen MAX_COUNT_RATIO."""
    median = statistics.median_low(counts)
    central = [count for count in counts if max(count / median, median / count) <= MAX_COUNT_RATIO]
    median = statistics.median_low(central)
    deviation = statistics.median_high(max(count / median, median / count) for count in central)
    return max(1.0, deviation**SPREAD_EXPONENT / MAX_COUNT_RATIO)
