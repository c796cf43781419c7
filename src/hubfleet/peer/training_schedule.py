"""When this peer's trainer starts, so that its update reaches the hubs as the round opens. No I/O.

A typical training ends about one upload before the opening, and a long one before the round stops waiting.
Both estimates omit outliers, since one hung training would inflate a variance. See journal/timed-training.md and
journal/hand-in-timing.md.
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
ORDINARY_VARIATION = 0.25
"""Of the mean duration. A fleet's trainers vary alike, so a round waits for this much, and a margin would only make
the trainers that have been unlucky the earliest ones."""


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

    def _estimate_durations(self) -> tuple[float, float, float]:
        """Return the seconds of a typical training, of the longest one that is no outlier, and of a long one."""
        durations = sorted(self.durations) or [0.0]
        if outlier_count := min(MAX_OUTLIER_COUNT, len(durations) // DURATIONS_PER_OUTLIER):
            durations = durations[outlier_count:-outlier_count]
        elif len(durations) > 1 and durations[-1] > OUTLIER_RATIO * durations[-2]:
            durations.pop()
        mean = statistics.fmean(durations)
        # The earliest hand-in waits for the latest, so the middle of the range counts as much as the mean.
        ordinary = [
            *durations,
            *(item for item in self.durations if abs(item - mean) < ORDINARY_VARIATION * mean),
        ]
        typical_seconds = (mean + (min(ordinary) + max(ordinary)) / 2) / 2
        return typical_seconds, durations[-1], mean + SPREAD_FACTOR * (durations[-1] - mean)

    def estimate_lead_seconds(self, settings: Settings) -> float:
        """Return how long before its upload a training must start. Without a history, that is infinite."""
        typical_seconds, max_seconds, long_seconds = self._estimate_durations()
        tolerance_seconds = settings.tolerance_seconds
        allowed_seconds = max(tolerance_seconds, ORDINARY_VARIATION * typical_seconds)
        lead_seconds = max(typical_seconds, max_seconds - tolerance_seconds, long_seconds - allowed_seconds)
        return lead_seconds if self.durations else math.inf

    def is_training(self, base_round: int, deadline: float, now: float) -> bool:
        """Return whether a training on base_round has started, is not overdue, and should end by deadline."""
        typical_seconds, _, long_seconds = self._estimate_durations()
        return (
            base_round == self._base_round
            and now < self.start_time + SPREAD_FACTOR * long_seconds
            and self.start_time + typical_seconds < deadline
        )

    def is_finishing(self, base_round: int, now: float) -> bool:
        """Return whether a training on base_round is within ORDINARY_VARIATION of its typical end."""
        typical_seconds, _, _ = self._estimate_durations()
        excess_seconds = now - self.start_time - typical_seconds
        return base_round == self._base_round and abs(excess_seconds) < ORDINARY_VARIATION * typical_seconds
