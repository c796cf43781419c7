"""How the coordinator divides the 10 minutes of promise P5 among the phases of a round. See journal/failover.md."""

import math

from hubfleet.aggregation.lag import DEGRADED_BYTES_PER_SECOND
from hubfleet.distribution.import_policy import IMPORT_FAN_OUT
from hubfleet.ledger.roster import COMMIT_INTERVAL_SECONDS
from hubfleet.peer.components import PeerComponents
from hubfleet.peer.hub_plan import HubPlan
from hubfleet.runtime.tasks import get_time

COMMIT_RESERVE_SECONDS = 60.0
"""The least time that a round leaves for the sum, the spread and the votes."""
TRANSFER_MARGIN = 1.5
DEGRADED_TRANSFER_COUNT = 2  # Models that the sum and the spread cost at DEGRADED_BYTES_PER_SECOND.


class RoundBudget:
    def __init__(self, components: PeerComponents, hub_plan: HubPlan) -> None:
        self.commit_time = components.follower.commit_time
        """When the interval began: at the previous commit, or when the fleet started."""
        self._components = components
        self._hub_plan = hub_plan
        self._ledger = components.context.ledger
        self._settings = self._ledger.roster.settings
        self._model_size = self._ledger.record.body.model.size
        roster = self._ledger.roster
        lone_members = (roster.by_id[ids[0]] for ids in roster.by_site.values() if len(ids) == 1)
        self._copy_seconds = max(
            (self._model_size / item.uplink_bytes_per_second for item in lone_members), default=0.0
        )
        """A site of one peer loses its second copy with a hub, and sends the whole update again."""

    def get_slowest_upload_seconds(self) -> float:
        return self._model_size / self._ledger.roster.slowest_uplink_bytes_per_second

    def get_usual_seconds(self) -> float:
        """Return how long one model may need between sites, by the previous round and by the stated rates."""
        return max(self.get_slowest_upload_seconds(), self._components.follower.dissemination_seconds)

    def estimate_resend_seconds(self, share: float) -> float:
        """Return how long all sites need to send this share of their batches at once."""
        roster, hubs = self._ledger.roster, self._hub_plan.hubs
        hub_rate = min(roster.by_id[hub].downlink_bytes_per_second for hub in hubs)
        hub_seconds = len(roster.by_site) * self._model_size / len(hubs) / hub_rate
        upload_seconds = max(share * self.get_slowest_upload_seconds(), self._copy_seconds)
        seconds = TRANSFER_MARGIN * max(hub_seconds, upload_seconds)
        return min(self._settings.collect_timeout, self._settings.request_timeout + seconds)

    def _estimate_commit_seconds(self) -> float:
        """Return the time for the sums, and for a model that several importers read from this site at once."""
        by_id, dissemination_seconds = (
            self._ledger.roster.by_id,
            self._components.follower.dissemination_seconds,
        )
        hub_rate = min(by_id[hub].uplink_bytes_per_second for hub in self._hub_plan.hubs)
        upload_seconds = self._model_size / self._components.context.member.uplink_bytes_per_second
        sum_seconds = max(upload_seconds, self._model_size / hub_rate) / 2
        return sum_seconds + max(
            IMPORT_FAN_OUT * upload_seconds,
            dissemination_seconds if math.isfinite(dissemination_seconds) else 0.0,
        )

    def _get_start_time(self, open_time: float) -> float:
        """The previous commit was at most one round period before open_time."""
        return max(self.commit_time, open_time - (self._settings.round_period if self._ledger.round else 0))

    def get_collect_deadline(self, open_time: float) -> float:
        """Return the end of the collect timeout, or an earlier time after which all hubs can still be lost.

        Peers always get as long after a commit as they do when every round lasts until its timeout.
        """
        settings, start_time = self._settings, self._get_start_time(open_time)
        timeout_time = open_time + settings.collect_timeout
        min_seconds = max(settings.round_period, settings.collect_timeout)
        max_seconds = COMMIT_INTERVAL_SECONDS - COMMIT_RESERVE_SECONDS
        if min_seconds >= max_seconds or self.commit_time == -math.inf:
            return timeout_time  # The settings rule out promise P5, or the start of its interval is unknown.
        reserve_seconds = max(
            self.estimate_resend_seconds(1.0) + 2 * self._estimate_commit_seconds(),
            DEGRADED_TRANSFER_COUNT * self._model_size / DEGRADED_BYTES_PER_SECOND,
        )
        return min(timeout_time, start_time + max(min_seconds, max_seconds - reserve_seconds))

    def get_close_limit(self, open_time: float) -> float:
        """Return when the extensions of the collect deadline end, unless P5 is out of reach or long missed."""
        commit_limit = self._get_start_time(open_time) + COMMIT_INTERVAL_SECONDS
        collect_deadline = self.get_collect_deadline(open_time)
        if (
            max(self._hub_plan.start_time, collect_deadline, get_time() - COMMIT_RESERVE_SECONDS)
            >= commit_limit
        ):
            return math.inf
        reserve_seconds = max(COMMIT_RESERVE_SECONDS, self._estimate_commit_seconds())
        reserve_seconds += self._settings.failure_timeout  # To detect the loss of the closing coordinator.
        return max(commit_limit - reserve_seconds, collect_deadline)
