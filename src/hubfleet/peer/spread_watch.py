"""The coordinator's view of how fast a new model leaves its site, before any vote can show it."""

from hubfleet.aggregation.lag import (
    DEGRADED_BYTES_PER_SECOND,
    get_measurement_seconds,
    is_lagging,
    is_overdue,
)
from hubfleet.distribution.import_policy import MAX_IMPORT_FAN_OUT
from hubfleet.ledger.bitmap import list_bits
from hubfleet.ledger.record import EncodedRecord
from hubfleet.overlay.gateways import GATEWAY_COUNT
from hubfleet.peer.components import PeerComponents
from hubfleet.runtime.tasks import get_time

PROGRESS_SHARE = 1 / 3  # Of the model. With less, a trickle would keep a slow coordinator from stalling.


class SpreadWatch:
    def __init__(self, components: PeerComponents, record: EncodedRecord) -> None:
        self._components = components
        self._record = record
        self._model_size = record.body.model.size
        self._start_time = self._window_time = self._progress_time = get_time()
        self._start_bytes = components.disseminator.remote_served_bytes
        self._window_share = self._progress_share = 0.0

    def _get_sent_share(self) -> float:
        return (self._components.disseminator.remote_served_bytes - self._start_bytes) / self._model_size

    def poll_progress_time(self) -> float:
        """Return when a poll last found another PROGRESS_SHARE sent, up to what all importers need."""
        if self._progress_share + PROGRESS_SHARE <= (share := self._get_sent_share()) <= MAX_IMPORT_FAN_OUT:
            self._progress_share, self._progress_time = share, get_time()
        return self._progress_time

    def is_too_slow(self, remote: int, usual_seconds: float, spare_seconds: float) -> bool:
        """Judge the rate since the last verdict. remote is the bitmap of live peers in other sites.

        See is_lagging for spare_seconds.
        """
        context, elapsed_seconds = self._components.context, get_time() - self._window_time
        sent_bytes, total_seconds = self._get_sent_share() * self._model_size, get_time() - self._start_time
        idle_seconds = get_time() - self._progress_time
        if 2 * PROGRESS_SHARE * self._model_size < DEGRADED_BYTES_PER_SECOND * idle_seconds:
            sent_bytes = 0.0  # A fast start must not hide the current rate.
        is_late = is_overdue(context.settings, sent_bytes, total_seconds, usual_seconds, spare_seconds)
        if is_late and not self._components.disseminator.has_remote_source(self._record):
            return True  # Bytes count as sent once they are queued, so the rate below can be far too high.
        if elapsed_seconds < 2 * get_measurement_seconds(context.settings):
            return False
        earlier_share = self._window_share
        self._window_time, self._window_share = get_time(), self._get_sent_share()
        if self._window_share >= 1 or 0 < earlier_share == self._window_share:
            return False  # The importers may have the rest from other peers of this site.
        downlink_rate = max(
            context.roster.by_id[item].downlink_bytes_per_second for item in list_bits(remote)
        )
        stated_seconds = self._model_size / min(context.member.uplink_bytes_per_second, downlink_rate)
        # The site's gateways serve the model too, and each may have sent as much as this peer.
        sender_count = min(GATEWAY_COUNT, len(context.site_peer_ids))
        share = sender_count * (self._window_share - earlier_share) / (1 - earlier_share)
        return is_lagging(context.settings, share, elapsed_seconds, stated_seconds, spare_seconds)
