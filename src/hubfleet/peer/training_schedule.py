"""When this peer's trainer starts, so that its update reaches the hubs as the round opens. No I/O.

The median training ends one upload before the opening, and a long one within the round's tolerance after that.
Quantiles estimate both, since one hung training would inflate a variance. See journal/timed-training.md.
"""

import math
import statistics
from collections import deque

from hubfleet.ledger.roster import Settings

HISTORY_LENGTH = 20
DURATIONS_PER_OUTLIER = 6
MAX_OUTLIER_COUNT = 2
SPREAD_FACTOR = 2.0
"""A long training exceeds the median by this multiple of what the longest one that is no outlier did."""


class TrainingSchedule:
    def __init__(self) -> None:
        self.durations: deque[float] = deque(maxlen=HISTORY_LENGTH)
        """From the start of each recent training to the acknowledgement of its update."""
        self._base_round = -1
        """Of the latest training."""
        self.start_time = -math.inf
        self._is_measuring = False

    def record_start(self, base_round: int, now: float) -> None:
        self._base_round, self.start_time, self._is_measuring = base_round, now, True

    def record_acknowledgement(self, base_round: int, now: float) -> None:
        if self._is_measuring and base_round == self._base_round:
            self.durations.append(now - self.start_time)
            self._is_measuring = False

    def _estimate_durations(self) -> tuple[float, float]:
        """Return the seconds of a median and of a long training."""
        durations = sorted(self.durations) or [0.0]
        median = statistics.median(durations)
        longest = durations[-1 - min(MAX_OUTLIER_COUNT, len(durations) // DURATIONS_PER_OUTLIER)]
        return median, median + SPREAD_FACTOR * (longest - median)

    def estimate_lead_seconds(self, settings: Settings) -> float:
        """Return how long before its upload a training must start. Without a history, that is infinite."""
        median_seconds, long_seconds = self._estimate_durations()
        lead_seconds = max(median_seconds, long_seconds - settings.tolerance_seconds)
        return lead_seconds if self.durations else math.inf

    def is_training(self, base_round: int, deadline: float, now: float) -> bool:
        """Return whether a training on base_round has started, is not overdue, and should end by deadline."""
        median_seconds, long_seconds = self._estimate_durations()
        return (
            base_round == self._base_round
            and now < self.start_time + SPREAD_FACTOR * long_seconds
            and self.start_time + median_seconds < deadline
        )
