"""When a round closes, and how long its transfers should take. No I/O. See journal/round-state-machine.md."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field

from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.roster import COMMIT_INTERVAL_SECONDS, Settings

COMMIT_RESERVE_SECONDS = 60.0
"""The least time that a round leaves after its close, under promise P5."""
EXPORT_SECONDS = 60.0  # Promise P4.
TRANSFER_MARGIN = 1.5
DEGRADED_BYTES_PER_SECOND = 1.25e6
"""Every uplink may fall to this rate during a round, which no stated or earlier rate predicts."""


@dataclass
class RoundTiming:
    ledger: Ledger
    settings: Settings
    """PeerContext.settings at the start of the ballot."""
    vector_size: int
    open_time: float
    """When the round first opened, or will open, under any coordinator (rule S5). Infinite while unknown."""
    commit_time: float
    """Of the previous round, or of the restart of a whole quorum after it. Known whenever open_time is."""
    dissemination_seconds: float | None
    """From the candidate delta to the commit of the last round with updates, if this peer has seen one."""
    remaining_deferral_count: int = 0
    """See Follower.remaining_deferral_count."""
    early_close_time: float = math.inf
    """Set for a roster change or a fenced peer, which wait for the commit."""
    plan_time: float = -math.inf
    """When the senders were last asked to submit again."""
    resend_seconds: float = 0.0
    """How long they need for that."""
    submit_time: float = -math.inf
    """When the latest batch was accepted."""
    typical_upload_seconds: float = 0.0
    """The lower median of the upload times of the batches that this ballot has accepted."""
    parent_known_time: float = math.inf
    """A time at which the previous round had certainly committed."""
    parent_record_time: float = math.inf
    """The Unix time in the previous round's record, on this peer's monotonic clock."""
    _link_seconds: dict[tuple[int, ...], tuple[float, float]] = field(default_factory=dict)
    """The results of _estimate_link_seconds, which every event needs several times."""

    @property
    def outage_seconds(self) -> float:
        """From the previous commit to commit_time. Only two clocks can measure that, after a whole quorum's restart."""
        is_restarted = self.parent_known_time < self.commit_time < math.inf
        return max(0.0, self.commit_time - self.parent_record_time) if is_restarted else 0.0

    @property
    def _interval_start_time(self) -> float:
        """When the interval of promise P5 began. A longer outage than that interval starts a new one."""
        return self.commit_time - (
            self.outage_seconds if self.outage_seconds < COMMIT_INTERVAL_SECONDS else 0.0
        )

    @property
    def empty_close_time(self) -> float:
        """The latest close under promise P5 for a round without batches, which needs no bulk transfer."""
        settings = self.settings
        reserve_seconds = min(COMMIT_RESERVE_SECONDS, 2 * settings.failure_timeout + settings.request_timeout)
        return self._interval_start_time + COMMIT_INTERVAL_SECONDS - reserve_seconds

    @property
    def export_end_time(self) -> float:
        """Until when the round may stay open for its parent to leave a slow site."""
        limit = min(self.empty_close_time - COMMIT_RESERVE_SECONDS, self.early_close_time)
        return min(self.open_time + EXPORT_SECONDS, limit)

    @property
    def _min_close_seconds(self) -> float:
        """Peers always get as long after a commit as they do when every round lasts until its timeout."""
        return max(self.settings.round_period, self.settings.collect_timeout)

    @property
    def max_resend_seconds(self) -> float:
        """The upper bound of the wait for resend_seconds."""
        return max(self.settings.collect_timeout, 2 * self.settings.failure_timeout)

    @property
    def may_defer_batches(self) -> bool:
        """Whether the settings allow promise P5, and the previous rounds suggest that the fleet can keep it."""
        return (
            self._min_close_seconds + COMMIT_RESERVE_SECONDS < COMMIT_INTERVAL_SECONDS
            and self.remaining_deferral_count > 0
        )

    def get_spare_seconds(self, now: float) -> float:
        """Return how long the round can go on under promise P5."""
        return min(
            max(0.0, self._interval_start_time + COMMIT_INTERVAL_SECONDS - now), COMMIT_INTERVAL_SECONDS
        )

    def get_close_time(
        self,
        hubs: Sequence[int],
        missing_ratio: float = 0.0,
        is_quorum_resending: bool = False,
        due_time: float = math.inf,
    ) -> float:
        """Return the end of the collect timeout, or the latest of the times that closing then would waste.

        missing_ratio is the number of updates that are still on their way, per update that has arrived. Closing
        delays the former by a dissemination, and waiting delays the latter, so the wait ends when both cost the
        same. is_quorum_resending says that a failover has left the round without the updates of a quorum, so it
        reserves no time for a further failover. due_time ends the collect timeout and the resend early, after a flush.
        """
        settings, dissemination_seconds = (
            self.settings,
            self.estimate_dissemination_seconds(hubs),
        )
        timeout_time, close_limit = self._get_limits(hubs, is_empty=missing_ratio == math.inf)
        resend_seconds = min(self.resend_seconds, self.max_resend_seconds)
        if is_quorum_resending:
            # Without the lost peers, the quorum may need the slowest downlink.
            rate = min(member.downlink_bytes_per_second for member in self.ledger.roster.members)
            transfer_seconds = max(dissemination_seconds, self.vector_size / rate)
            commit_seconds = settings.failure_timeout + TRANSFER_MARGIN * transfer_seconds
            close_limit = max(close_limit, self.empty_close_time - commit_seconds)
        # Updates that take longer than a whole upload are stuck, and the next round's hubs may help.
        upload_seconds = self.estimate_resend_seconds(hubs, 1.0) + settings.failure_timeout
        wait_seconds = min(missing_ratio * dissemination_seconds, upload_seconds + dissemination_seconds)
        # On busy links, batches arrive up to one dissemination, or one copy and one upload, apart.
        gap_seconds = max(dissemination_seconds, 2 * self.typical_upload_seconds)
        if missing_ratio and gap_seconds > settings.heartbeat_interval:
            wait_seconds = max(wait_seconds, min(gap_seconds, settings.failure_timeout))
        extended_time = max(
            min(self.plan_time + resend_seconds, due_time),
            max(self.submit_time, self.plan_time) + wait_seconds,
        )
        return min(max(min(timeout_time, due_time), min(extended_time, close_limit)), self.early_close_time)

    def _get_limits(self, hubs: Sequence[int], is_empty: bool) -> tuple[float, float]:
        """Return the end of the collect timeout, and the latest close. See promise P5.

        The first leaves time to lose all hubs, and the second to commit. Closing a round that is_empty gains nothing.
        """
        settings, dissemination_seconds = (
            self.settings,
            self.estimate_dissemination_seconds(hubs),
        )
        timeout_time = self.open_time + settings.collect_timeout
        commit_limit = self._interval_start_time + COMMIT_INTERVAL_SECONDS
        min_time = self._interval_start_time + self._min_close_seconds
        if max(min_time + COMMIT_RESERVE_SECONDS, self.plan_time) >= commit_limit:
            return timeout_time, math.inf  # The settings rule the promise out, or it is already missed.
        reserve_seconds = self._get_reserve_seconds(hubs)
        timeout_time = min(timeout_time, self._interval_start_time + self._get_max_timeout_seconds(hubs))
        reserve_seconds = settings.failure_timeout + (
            TRANSFER_MARGIN * dissemination_seconds if is_empty else reserve_seconds
        )
        return timeout_time, max(commit_limit - reserve_seconds, self.plan_time + settings.request_timeout)

    def _get_reserve_seconds(self, hubs: Sequence[int]) -> float:
        return max(COMMIT_RESERVE_SECONDS, TRANSFER_MARGIN * self.estimate_dissemination_seconds(hubs))

    def _get_max_timeout_seconds(self, hubs: Sequence[int]) -> float:
        """Return the latest end of the collect timeout, in seconds after _interval_start_time."""
        failover_seconds = self.estimate_resend_seconds(hubs, 1.0) + self.estimate_dissemination_seconds(hubs)
        failover_seconds = max(failover_seconds, 2 * self.vector_size / DEGRADED_BYTES_PER_SECOND)
        spare_seconds = COMMIT_INTERVAL_SECONDS - self._get_reserve_seconds(hubs) - failover_seconds
        return max(self._min_close_seconds, spare_seconds)

    def estimate_resend_seconds(self, hubs: Sequence[int], share: float) -> float:
        """Return how long all sites need to send this share of their batches at once, by the stated rates."""
        roster, size = self.ledger.roster, self.vector_size
        seconds = max(
            self._estimate_link_seconds(hubs)[0],
            share * size / roster.slowest_uplink_bytes_per_second,
            # A site of one peer can lose its second copy with a hub, and then sends the whole update again.
            size / roster.slowest_lone_uplink_bytes_per_second,
        )
        return self.settings.request_timeout + TRANSFER_MARGIN * seconds

    def estimate_replacement_seconds(self, hubs: Sequence[int]) -> float:
        """Return how long a new one of hubs needs to receive its shard from every site, and to spread it."""
        return self.estimate_resend_seconds(hubs, 1 / len(hubs)) + self.estimate_dissemination_seconds(hubs)

    def estimate_dissemination_seconds(self, hubs: Sequence[int]) -> float:
        """Return the time for a whole delta on the link of the slowest hub, or the measured time if longer."""
        return max(self._estimate_link_seconds(hubs)[1], self.dissemination_seconds or 0.0)

    def _estimate_link_seconds(self, hubs: Sequence[int]) -> tuple[float, float]:
        """Return the time for the intake of all batches, and for one vector on the link of the slowest hub."""
        if (key := tuple(hubs)) not in self._link_seconds:
            roster, size = self.ledger.roster, self.vector_size
            rate = min(roster.by_id[hub].hub_bytes_per_second for hub in hubs)
            self._link_seconds[key] = roster.estimate_intake_seconds(hubs, size), size / rate
        return self._link_seconds[key]

    def estimate_shard_seconds(self, hubs: Sequence[int]) -> float:
        """Return when a hub is overdue with its shard. Without any rate, nothing suggests that it is soon."""
        roster = self.ledger.roster
        if self.dissemination_seconds is None and any(roster.by_id[hub].uplink_mbit is None for hub in hubs):
            return self.settings.collect_timeout / 2
        return self.estimate_dissemination_seconds(hubs)
