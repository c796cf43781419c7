"""Raises a heartbeat interval that is too short for the network, up to the default.

Every timeout follows the interval, and changing the setting needs a commit. So the peers agree on a longer
interval by gossip, which no safety rule depends on. See journal/settings-that-stop-the-fleet.md.
"""

import asyncio
import logging
import math
from typing import Annotated

import msgspec

from hubfleet.context import PeerContext
from hubfleet.ledger.roster import DEFAULT_HEARTBEAT_SECONDS
from hubfleet.overlay.links import Links
from hubfleet.runtime.tasks import get_time
from hubfleet.transport.channel import Channel, Message

logger = logging.getLogger(__name__)

BACKOFF_INTERVALS = tuple(DEFAULT_HEARTBEAT_SECONDS / divisor for divisor in (8, 4, 2, 1))
SLOW_HANDSHAKE_HEARTBEATS = 2  # A handshake takes two round trips.
SAMPLE_COUNT = 3  # The fastest counts, so that a pause or a lost packet raises no interval.
SAMPLE_TIMEOUT_SECONDS = (
    20.0  # A timeout ends the renewals, so it must exceed two round trips of a full queue.
)
RENEWAL_SECONDS = 20.0
LEASE_SECONDS = 60.0
MAX_MONITORED_PEER_COUNT = 4


class BackoffLease(Message, frozen=True):
    """The heartbeat interval is at least BACKOFF_INTERVALS[interval_index] for remaining_seconds."""

    interval_index: Annotated[int, msgspec.Meta(ge=0, lt=len(BACKOFF_INTERVALS))]
    remaining_seconds: Annotated[float, msgspec.Meta(ge=0, le=LEASE_SECONDS)]


class HeartbeatBackoff:
    def __init__(self, context: PeerContext, links: Links) -> None:
        self._context = context
        self._links = links
        self._handshake_seconds: dict[int, float] = {}
        """For each monitored peer. It is 0 during the first measurement."""
        self._expiry_times: dict[int, float] = {}
        """For each interval_index that has a lease."""
        context.messenger.on_dial_ended = self._on_dial_ended
        context.messenger.subscribe(BackoffLease, self._add_lease)
        links.up_callbacks.append(self._send_leases)

    def _is_slow(self, handshake_seconds: float) -> bool:
        interval = self._context.roster.settings.clamp_heartbeat_interval().heartbeat_interval
        return interval < min(handshake_seconds / SLOW_HANDSHAKE_HEARTBEATS, BACKOFF_INTERVALS[-1])

    def _on_dial_ended(self, peer_id: int, seconds: float, has_stalled: bool) -> None:
        if not self._context.is_in_site(peer_id):
            self._links.start_backoff(seconds)
            self._links.dial_backoff.note_dial(peer_id, seconds, has_stalled)
        monitored = self._handshake_seconds
        # While another monitor renews the longest interval, further handshakes would only fill the slow link.
        is_renewed = (
            self._expiry_times.get(len(BACKOFF_INTERVALS) - 1, -math.inf) > get_time() + LEASE_SECONDS / 2
        )
        has_slot = peer_id not in monitored and len(monitored) < MAX_MONITORED_PEER_COUNT
        if self._is_slow(seconds) and has_slot and not is_renewed:
            monitored[peer_id] = 0.0
            self._context.tasks.spawn(self._monitor_peer(peer_id))

    async def _monitor_peer(self, peer_id: int) -> None:
        """Renew the lease until the handshakes with peer_id are fast or fail, or a monitored peer is slower."""
        context, monitored = self._context, self._handshake_seconds
        while self._is_slow(
            seconds := await self._measure_handshake(peer_id, 1 if monitored[peer_id] else SAMPLE_COUNT)
        ):
            monitored[peer_id] = seconds
            index = sum(interval < seconds for interval in BACKOFF_INTERVALS[:-1])
            if BACKOFF_INTERVALS[index] > context.heartbeat_interval:
                logger.warning(
                    "a handshake with %s takes %.2f s, which is too long for --heartbeat-interval %g; using %g",
                    context.get_name(peer_id),
                    seconds,
                    context.roster.settings.heartbeat_interval,
                    BACKOFF_INTERVALS[index],
                )
            self._add_lease(None, BackoffLease(index, LEASE_SECONDS))
            await asyncio.sleep(RENEWAL_SECONDS)
            if seconds < max(monitored.values()):
                break
        del monitored[peer_id]

    async def _measure_handshake(self, peer_id: int, sample_count: int) -> float:
        """Return the shortest time of up to sample_count dials, or 0 if one fails."""
        seconds = math.inf
        for _ in range(sample_count):
            start_time = get_time()
            try:
                async with asyncio.timeout(SAMPLE_TIMEOUT_SECONDS):
                    await self._context.messenger.probe_handshake(peer_id)
            except OSError:
                return 0.0
            if not self._is_slow(seconds := min(seconds, get_time() - start_time)):
                break
        return seconds

    def _add_lease(self, source: Channel | None, lease: BackoffLease) -> None:
        """Ignore a small extension, since each hop adds its latency and the gossip would never end."""
        index, expiry_time = lease.interval_index, get_time() + lease.remaining_seconds
        if expiry_time < self._expiry_times.get(index, get_time()) + RENEWAL_SECONDS / 2:
            return
        if index not in self._expiry_times:
            self._context.tasks.spawn(self._expire_lease(index))
        self._expiry_times[index] = expiry_time
        self._links.broadcast(lease, skipped=source)
        self._apply_leases()

    async def _expire_lease(self, index: int) -> None:
        expiry_time = None
        while expiry_time != self._expiry_times[index]:
            expiry_time = self._expiry_times[index]
            await asyncio.sleep(expiry_time - get_time())
        del self._expiry_times[index]
        self._apply_leases()

    def _apply_leases(self) -> None:
        intervals = (BACKOFF_INTERVALS[index] for index in self._expiry_times)
        self._context.set_min_heartbeat_interval(max(intervals, default=0.0))

    def _send_leases(self, channel: Channel) -> None:
        for index, expiry_time in self._expiry_times.items():
            channel.send(BackoffLease(index, min(max(0.0, expiry_time - get_time()), LEASE_SECONDS)))
