"""P5: while a connected majority survives, rounds commit at least every 10 minutes."""

from simulator.checkers.base import Checker
from simulator.fleet import Fleet

MAX_COMMIT_GAP_SECONDS = 600.0


class ProgressChecker(Checker):
    name = "P5"

    def __init__(self, fleet: Fleet) -> None:
        super().__init__(fleet)
        self.longest_gap = 0.0
        """The longest time that a connected majority went without a commit."""
        self._commit_time = 0.0

    def check_new_round(self, round_number: int) -> None:
        self.check_deadlines()
        self._commit_time = self.history.get_latest_commit_time()

    def check_deadlines(self) -> None:
        majority_since = self.fleet.connectivity.majority_since
        self.longest_gap = max(self.longest_gap, self.fleet.now - max(majority_since, self._commit_time))
        if self.longest_gap > MAX_COMMIT_GAP_SECONDS:
            self.report_violation(
                f"no commit since {self._commit_time:.3f} s (latest round {self.history.latest_round}), "
                f"although a majority has been connected since {majority_since:.3f} s"
            )
