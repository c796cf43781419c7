"""The coordinator's view of how fast a new model leaves its site, before any vote can show it."""

from hubfleet.aggregation.lag import MIN_MEASUREMENT_SECONDS, is_lagging
from hubfleet.distribution.import_policy import MAX_IMPORT_FAN_OUT
from hubfleet.ledger.bitmap import list_bits, make_bitmap
from hubfleet.overlay.gateways import GATEWAY_COUNT
from hubfleet.peer.parts import Parts
from hubfleet.runtime.tasks import get_time


class SpreadWatch:
    def __init__(self, parts: Parts, model_size: int) -> None:
        self._parts = parts
        self._model_size = model_size
        self._start_time = self._progress_time = get_time()
        self._start_bytes = parts.spread.remote_served_bytes
        self._sent_share = 0.0

    def _get_sent_share(self) -> float:
        return (self._parts.spread.remote_served_bytes - self._start_bytes) / self._model_size

    def poll_progress_time(self) -> float:
        """Return when a poll last found more bytes sent. Beyond what all importers need, they are no progress."""
        if self._sent_share < (share := self._get_sent_share()) <= MAX_IMPORT_FAN_OUT:
            self._sent_share, self._progress_time = share, get_time()
        return self._progress_time

    def is_too_slow(self, healthy: int, voters: int, spare_seconds: float) -> bool:
        """healthy and voters are bitmaps of peers. See is_lagging for spare_seconds."""
        context, elapsed_seconds = self._parts.context, get_time() - self._start_time
        if elapsed_seconds < MIN_MEASUREMENT_SECONDS:
            return False
        remote = healthy & context.roster.bitmap & ~make_bitmap(context.site_peer_ids)
        if not remote or voters & remote:
            return False
        downlink_rate = max(
            context.roster.by_id[item].downlink_bytes_per_second for item in list_bits(remote)
        )
        stated_seconds = self._model_size / min(context.member.uplink_bytes_per_second, downlink_rate)
        # The site's gateways serve the model too, and each may have sent as much as this peer.
        share = self._get_sent_share() * min(GATEWAY_COUNT, len(context.site_peer_ids))
        return is_lagging(context.settings, share, elapsed_seconds, stated_seconds, spare_seconds)
