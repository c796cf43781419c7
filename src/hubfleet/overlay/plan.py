"""The coordinator's plan for a round, as the data path sees it."""

import math
from collections.abc import Sequence

import msgspec

from hubfleet.ledger.record import RoundNumber
from hubfleet.ledger.roster import PeerId, Roster
from hubfleet.runtime.tasks import Signal

MAX_SHARE = 4
PHASE_ONE_HEARTBEATS = 0.5  # The longest that the syncs of updates give way to the promises of a new round.


def compute_shares(hubs: Sequence[int], roster: Roster) -> tuple[int, ...]:
    """Give each hub a slice in proportion to its downlink."""
    rates = [roster.by_id[hub].downlink_bytes_per_second for hub in hubs]
    return tuple(math.ceil(MAX_SHARE * rate / max(rates)) for rate in rates)


class Plan(msgspec.Struct, frozen=True, array_like=True):
    round: RoundNumber
    coordinator: PeerId
    hubs: tuple[PeerId, ...]
    shares: tuple[int, ...]
    """The relative size of each hub's slice of the model."""
    id: int
    """Changes whenever the coordinator forgets what was submitted, so that senders submit it again."""
    separated_peers: int = 0
    """Bitmap of the peers whose updates need a coefficient of their own, and must not be summed with others."""


class CurrentPlan:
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
