"""What consensus requires of the model dissemination, which implements it without being imported here."""

from typing import Protocol

from hubfleet.consensus.paxos import Ballot
from hubfleet.ledger.record import Commit, EncodedRecord
from hubfleet.overlay.plan import CandidateDelta, CandidateProgress
from hubfleet.runtime.tasks import Signal


class ModelProvider(Protocol):
    held: Commit | None
    """The commit of held_round."""
    held_changed: Signal
    result_changed: Signal
    """Notified when get_candidate_progress has a new result."""

    @property
    def held_round(self) -> int:
        """The latest committed round whose record and model are on this peer's disk, or -1."""

    def is_catch_up_critical(self) -> bool: ...

    def is_exporting(self) -> bool:
        """See Flag.EXPORTING."""

    def set_proposal(self, record: EncodedRecord) -> None:
        """Start to fetch, verify and store the model of a proposed record."""

    def set_candidate(self, candidate: CandidateDelta, ballot: Ballot) -> None:
        """Start to fetch the delta of the open round, and to compute and store its model."""

    def get_candidate_progress(self) -> CandidateProgress | None:
        """Return this peer's progress with the latest candidate delta of the open round."""
