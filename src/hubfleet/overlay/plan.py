"""The coordinator's plan for a round, as the data path sees it."""

import math

import msgspec

from hubfleet.ledger.record import RoundNumber
from hubfleet.ledger.roster import PeerId
from hubfleet.runtime.tasks import Signal


class Plan(msgspec.Struct, frozen=True, array_like=True):
    round: RoundNumber
    coordinator: PeerId
    hubs: tuple[PeerId, ...]
    id: int
    """Changes whenever the coordinator forgets what was submitted, so that senders submit it again."""


class PlanBoard:
    """Holds the plan under which updates are being collected now, if any."""

    def __init__(self) -> None:
        self.plan: Plan | None = None
        self.deadline = math.inf
        """The monotonic time at which the round closes at the latest."""
        self.changed = Signal()

    def publish(self, plan: Plan | None, deadline: float = math.inf) -> None:
        self.deadline = deadline
        if plan != self.plan:
            self.plan = plan
            self.changed.notify()
