"""What the peers have reported and what the workload has submitted."""

import math
from dataclasses import dataclass, field

from hubfleet.ledger.record import Record
from hubfleet.views import RoundView


@dataclass(frozen=True)
class RoundReport:
    """The first time that any peer reported a round."""

    time: float
    peer: str
    model_hash: str


@dataclass(eq=False)
class Submission:
    """An update whose delta has the norm abs(value). See deltas.py."""

    peer: str
    base_round: int
    sample_count: int
    coordinate: int
    value: float
    submit_time: float
    base_record_hash: bytes | None = None
    update_id: str | None = None
    """Set by the first acknowledgement."""
    is_absurd: bool = False
    """It must be clipped or rejected."""
    owner_precisions: set[bool] = field(default_factory=set)
    """Settings.is_compact of its peer, at the start and at the end of each attempt to submit it."""
    min_ledger_round: int = 0
    """No peer has had an older ledger since it was first submitted, unless a disk was damaged."""


@dataclass
class History:
    latest_round: int = 0
    reports: dict[int, RoundReport] = field(default_factory=dict)
    """Rounds from 1, in the order of their first report."""
    views: dict[int, RoundView] = field(default_factory=dict)
    models: dict[int, bytes] = field(default_factory=dict)
    """Copies from the disks, for the audit of rounds that are pruned or lost."""
    replacements: dict[int, bytes] = field(default_factory=dict)
    """The operator's model of each round that `hubfleet model set` has decided."""
    destroyed_rounds: set[int] = field(default_factory=set)
    """The rounds of which a fault has left only symbols, until the operator has restored them."""
    submissions: dict[tuple[str, int], list[Submission]] = field(default_factory=dict)
    """By peer name and base round. The submissions of one key have distinct sample counts."""
    adopted_hashes: dict[int, bytes] = field(default_factory=dict)
    """The model hash of each round, from the instant at which the first peer adopts it."""
    unchanged_rounds: set[int] = field(default_factory=set)
    """Those of adopted_hashes that include no update, and have their parent's model."""

    def add_record(self, record: Record) -> None:
        if record.round not in self.adopted_hashes:
            self.adopted_hashes[record.round] = record.model.sha256
            if not record.batches and record.model.sha256 == self.adopted_hashes.get(record.round - 1):
                self.unchanged_rounds.add(record.round)

    def compute_staleness(self, base_round: int, round_number: int) -> int:
        return sum(number not in self.unchanged_rounds for number in range(base_round + 1, round_number))

    def find_submission(self, peer: str, base_round: int, sample_count: int) -> Submission | None:
        candidates = self.submissions.get((peer, base_round), ())
        return next(
            (submission for submission in candidates if submission.sample_count == sample_count), None
        )

    def find_replacement_round(self, base_round: int) -> float:
        """Return the round that has replaced the model of base_round, or infinity."""
        return min((item for item in self.replacements if item > base_round), default=math.inf)

    def get_latest_round_at(self, time: float) -> int:
        rounds = range(self.latest_round, 0, -1)
        return next((item for item in rounds if item in self.reports and self.reports[item].time <= time), 0)

    def get_latest_commit_time(self) -> float:
        return self.reports[self.latest_round].time if self.reports else 0.0
