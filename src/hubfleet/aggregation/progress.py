"""Lets a sender leave a replica that confirms a vector and does nothing with it. No cause is diagnosed."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import contextmanager

from hubfleet.aggregation.vector_store import VectorStore
from hubfleet.context import PeerContext
from hubfleet.overlay.plan import CurrentPlan
from hubfleet.runtime.tasks import get_time

HUNG_COUNT = -1  # In place of the count of a peer with an overdue disk operation.
MAX_HELD_ROUND_COUNT = 2
CONGESTED_LAN_SECONDS = 0.5
MAX_PLAN_AGE_HEARTBEATS = 1.5
STALL_TIMEOUT_FACTOR = 2  # In failure timeouts. By then, the replica has left its own failed hub or relay.


class RelayProgress:
    """For each base round, a count that grows while this peer moves the vectors that it holds towards a hub."""

    def __init__(self, context: PeerContext, vector_store: VectorStore) -> None:
        self.replica_counts: defaultdict[int, Counter[int]] = defaultdict(Counter)
        """For each base round, the count in the latest reply of each peer."""
        self._vector_store = vector_store
        self._counts: Counter[int] = Counter()
        self._wait_counts: Counter[int] = Counter()
        context.ledger_changed.subscribe(self._forget_unheld_rounds)

    def _forget_unheld_rounds(self) -> None:
        held_rounds = {entry.manifest.base_round for entry in self._vector_store.entries.values()}
        for base_round in {*self._counts, *self.replica_counts} - held_rounds:
            self._counts.pop(base_round, None)
            self.replica_counts.pop(base_round, None)

    def note_progress(self, base_round: int) -> None:
        self._counts[base_round] += 1

    @contextmanager
    def count_as_progress(self, base_round: int) -> Iterator[None]:
        """Enclose an intended wait, which ends with the round at the latest."""
        self._wait_counts[base_round] += 1
        try:
            yield
        finally:
            self._wait_counts -= Counter([base_round])

    def read_count(self, base_round: int) -> int:
        if base_round in self._wait_counts:
            self.note_progress(base_round)
        return self._counts[base_round]


class BusyTimer:
    """Measures the time during which none of several overlapping activities runs."""

    def __init__(self) -> None:
        self._active_count = 0
        self._idle_seconds = self._change_time = 0.0

    def get_idle_seconds(self) -> float:
        """Only the difference of two results has a meaning."""
        return self._idle_seconds + (0.0 if self._active_count else get_time() - self._change_time)

    @contextmanager
    def count_as_busy(self) -> Iterator[None]:
        self._idle_seconds = self.get_idle_seconds()
        self._active_count += 1
        try:
            yield
        finally:
            self._active_count -= 1
            self._change_time = get_time()


class StallMonitor:
    """Follows the RelayProgress count of one replica of one vector."""

    def __init__(self, context: PeerContext, current_plan: CurrentPlan) -> None:
        self._context = context
        self._current_plan = current_plan
        self._count = 0
        self._start_round = self._progress_round = context.ledger.round
        self._start_time = get_time()
        self._stalled_seconds = 0.0
        self._may_restart_timeout = True

    def check_progress(self, count: int) -> bool:
        """Call once per heartbeat. Return whether count has changed, or raise TimeoutError if the replica stalls.

        The timeout runs while a plan collects updates, once the vector has missed a commit, and always at HUNG_COUNT.
        It stops while no heartbeat confirms the plan: the site's link may be down, which stalls every replica.
        A long outage restarts it, but only once for each count, or repeated outages would keep a stalled replica.
        """
        context, current_plan, ledger = self._context, self._current_plan, self._context.ledger
        if count != self._count:
            self._count, self._progress_round, self._stalled_seconds = count, ledger.round, 0.0
            self._may_restart_timeout = True
            return True
        plan_age = get_time() - current_plan.publish_time
        is_outage = plan_age > context.settings.progress_window  # Longer than a failover.
        if is_outage and self._stalled_seconds and self._may_restart_timeout:  # The replica must dial again.
            self._stalled_seconds, self._may_restart_timeout = 0.0, False
        is_collecting = current_plan.plan and plan_age < MAX_PLAN_AGE_HEARTBEATS * context.heartbeat_interval
        is_late = is_collecting and ledger.round > self._progress_round
        if (is_late or count == HUNG_COUNT) and not ledger.roster.is_paused:
            self._stalled_seconds += context.heartbeat_interval
        if self._stalled_seconds > STALL_TIMEOUT_FACTOR * context.settings.failure_timeout:
            raise TimeoutError(f"the holder has made no progress for {self._stalled_seconds:.0f} s")
        return False

    def check_rounds(self, replica: int, offer_seconds: float) -> None:
        """Raise TimeoutError if replica makes progress, but too slowly. offer_seconds is its latest response time."""
        context, ledger = self._context, self._context.ledger
        is_late = (
            ledger.round - self._start_round >= MAX_HELD_ROUND_COUNT
            and get_time() - self._start_time > context.settings.progress_window
        )
        # Another relay shares the site's uplink, so it helps only if this one's own port is congested.
        can_bypass = not context.is_in_site(replica) or offer_seconds > CONGESTED_LAN_SECONDS
        # A round without any update says nothing about this replica.
        if is_late and ledger.record.body.batches and can_bypass:
            raise TimeoutError(f"the vector is still unsettled in round {ledger.round}")
