"""Finds out whether a slow push is limited by its target or by this site's uplink.

Another target helps only in the first case, and otherwise wastes what was sent. See journal/slow-links.md.
"""

import math

from hubfleet.context import PeerContext
from hubfleet.ledger.bitmap import has_bit
from hubfleet.runtime.tasks import get_time
from hubfleet.transport.black_holes import Probe
from hubfleet.transport.pacer import MAX_PIECE_BYTES

PROBE_SECONDS = 1.0
MIN_SPEEDUP_FACTOR = 3
FIRST_CACHE_SECONDS = 10.0
CONFIRMED_CACHE_SECONDS = 600.0


class UplinkProbe:
    def __init__(self, context: PeerContext) -> None:
        self._context = context
        self._saturated_bytes_per_second = math.inf
        """The rate of the push during the latest probe that was too slow. Valid until _expiry_time."""
        self._expiry_time = -math.inf
        self._cache_seconds = FIRST_CACHE_SECONDS

    def note_delivery(self, size: int, delay: float) -> None:
        """Forget a saturation that the delivery of size bytes in delay seconds disproves."""
        if size > MIN_SPEEDUP_FACTOR * self._saturated_bytes_per_second * delay:
            self._expiry_time, self._cache_seconds = -math.inf, FIRST_CACHE_SECONDS

    async def has_spare_bandwidth(
        self, target: int, bytes_per_second: float, unsent_share: float
    ) -> bool | None:
        """Return whether a third site can be reached so much faster than target that starting again is cheaper.

        bytes_per_second and unsent_share describe the push to target. The result is None if no probe can tell.
        """
        required_rate = MIN_SPEEDUP_FACTOR * bytes_per_second / unsent_share
        if get_time() < self._expiry_time and required_rate > self._saturated_bytes_per_second:
            return False
        if required_rate * PROBE_SECONDS > MAX_PIECE_BYTES or (peer_id := self._choose_peer(target)) is None:
            return None
        try:
            await self._measure_delay(peer_id, 0.0)  # Keeps the handshake out of the measurement.
            rate = bytes_per_second  # It grows in steps, since a probe cannot be withdrawn.
            while await self._measure_delay(peer_id, rate) < PROBE_SECONDS:
                if rate >= required_rate:
                    return True
                rate = min(2 * rate, required_rate)
        except OSError:
            return None
        # The first result expires soon, since peer_id may be slow too.
        self._saturated_bytes_per_second, self._expiry_time = (
            bytes_per_second,
            get_time() + self._cache_seconds,
        )
        self._cache_seconds = CONFIRMED_CACHE_SECONDS
        return False

    def _choose_peer(self, target: int) -> int | None:
        context, roster = self._context, self._context.roster
        excluded_sites = context.member.site, roster.all_by_id.get(target, context.member).site
        peer_ids = [
            peer_id
            for peer_id in sorted(roster.well_connected)
            if roster.by_id[peer_id].site not in excluded_sites
            and has_bit(context.ledger.record.live_peers, peer_id)
        ]
        return context.rng.choice(peer_ids) if peer_ids else None

    async def _measure_delay(self, peer_id: int, bytes_per_second: float) -> float:
        """Send the bytes of PROBE_SECONDS at that rate, which peer_id discards. Raises OSError."""
        messenger, start_time = self._context.messenger, get_time()
        payload = bytes(int(bytes_per_second * PROBE_SECONDS))
        await messenger.call(peer_id, Probe(b""), bytes, payload, extra_timeout=messenger.request_timeout)
        return get_time() - start_time
