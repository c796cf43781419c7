"""When this peer's trainer starts, so that its update reaches the hubs as the round opens. No I/O.

A typical training ends one upload before the opening, and a long one within the round's tolerance after that.
Both estimates omit outliers, since one hung training would inflate a variance. See journal/timed-training.md.
"""

import math
import statistics
from collections import deque

from hubfleet.ledger.roster import Settings

HISTORY_LENGTH = 20
DURATIONS_PER_OUTLIER = 6
MAX_OUTLIER_COUNT = 2
OUTLIER_RATIO = 3.0
"""In a history too short for an outlier by rank, the longest duration is one if it exceeds the next by this factor."""
SPREAD_FACTOR = 2.0
"""A long training exceeds the typical one by this multiple of what the longest one that is no outlier did."""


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
        """Return the seconds of a typical training, which is the trimmed mean, and of a long one."""
        durations = sorted(self.durations) or [0.0]
        if outlier_count := min(MAX_OUTLIER_COUNT, len(durations) // DURATIONS_PER_OUTLIER):
            durations = durations[outlier_count:-outlier_count]
        elif len(durations) > 1 and durations[-1] > OUTLIER_RATIO * durations[-2]:
            durations.pop()
        mean = statistics.fmean(durations)
        return mean, mean + SPREAD_FACTOR * (durations[-1] - mean)

    def estimate_lead_seconds(self, settings: Settings) -> float:
        """Return how long before its upload a training must start. Without a history, that is infinite."""
        typical_seconds, long_seconds = self._estimate_durations()
        lead_seconds = max(typical_seconds, long_seconds - settings.tolerance_seconds)
        return lead_seconds if self.durations else math.inf

    def is_training(self, base_round: int, deadline: float, now: float) -> bool:
        """Return whether a training on base_round has started, is not overdue, and should end by deadline."""
        typical_seconds, long_seconds = self._estimate_durations()
        return (
            base_round == self._base_round
            and now < self.start_time + SPREAD_FACTOR * long_seconds
            and self.start_time + typical_seconds < deadline
        )
