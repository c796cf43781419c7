"""A roster change at the coordinator of one ballot (rule S1). No I/O: time is an argument.

The old roster alone decides a change. Before a record that changes the membership is proposed, it is
staged: a majority of the new roster stores the parent record and the candidate model. Otherwise the new
roster could be bound to a round that none of its live members holds.
"""

from hubfleet.consensus.liveness import LivenessTracker
from hubfleet.ledger.change import SignedChange
from hubfleet.ledger.record import RoundNumber
from hubfleet.ledger.roster import Roster
from hubfleet.overlay.plan import CandidateDelta
from hubfleet.transport.channel import Message


class ProposeChange(Message, frozen=True):
    """Answered with the number of live voters in the new roster. With a quorum, the change is accepted."""

    round: RoundNumber
    change: SignedChange
    is_probe: bool = False
    """Return the number of live voters without accepting the change."""
    was_offered: bool = False
    """An earlier ballot of this round may have the change, so only the round's commit can show its outcome."""
    candidate: CandidateDelta | None = None
    """Set exactly if change has a Replacement."""
    may_wait: bool = False
    """Refuse the change while an early commit could make a site miss promise P4."""


class PendingRosterChange:
    def __init__(
        self, change: SignedChange, old_roster: Roster, roster: Roster, liveness: LivenessTracker
    ) -> None:
        """roster results from applying change to old_roster."""
        self.change = change
        self._priority = change.decode().priority
        self.changes_membership = roster.bitmap != old_roster.bitmap
        self._roster = roster
        self._liveness = liveness

    def displaces(self, other: "PendingRosterChange") -> bool:
        """Otherwise a signing key that is in constant use could block its own revocation."""
        return self._priority > other._priority

    def get_live(self, now: float) -> int:
        """Return the bitmap of the members of the new roster that could vote now."""
        return self._liveness.get_possible_voters(now) & self._roster.bitmap

    def has_live_quorum(self, now: float) -> bool:
        return self._roster.is_quorum(self.get_live(now))

    def has_healthy_quorum(self, now: float) -> bool:
        """Like has_live_quorum, but a fenced member counts too."""
        return self._roster.is_quorum(self._liveness.get_healthy(now))

    def is_staged(self, replicas: int, now: float) -> bool:
        """replicas is the bitmap of the peers that have the model on disk. A promise shows the parent record."""
        return self._roster.is_quorum(replicas & self.get_live(now))
