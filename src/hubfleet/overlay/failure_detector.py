"""Finds a failed hub, relay or coordinator long before failure_timeout, while a round depends on it.

Waiting for a silent peer and replacing it both cost time, so the timeout follows the cost of the replacement. Each
false suspicion lengthens the timeouts of the whole fleet, which adapts them to long paths and overloaded machines.
See journal/fast-failover.md.
"""

import asyncio
import math
from collections.abc import Callable

from hubfleet.context import PeerContext
from hubfleet.runtime.tasks import get_time
from hubfleet.transport.black_holes import Probe

MIN_TIMEOUT_SECONDS = 1.0
MIN_TIMEOUT_HEARTBEATS = 0.5
RESEND_SHARE = 0.5  # Of the time for sending a failed peer's chunks again.
BACKOFF_FACTOR = 1.5
DECAY_PER_ROUND = 0.95


class FailureDetector:
    def __init__(self, context: PeerContext, get_open_time: Callable[[], float | None]) -> None:
        """get_open_time returns Follower.open_time."""
        self.backoff = 1.0
        """Multiplies each timeout. The coordinator raises it, and its heartbeats spread it."""
        self._context = context
        self._get_open_time = get_open_time
        context.ledger_changed.subscribe(self._decay_backoff)

    @property
    def hub_timeout(self) -> float:
        """The timeout of a hub or the coordinator, whose shard every site would send again."""
        roster, body = self._context.roster, self._context.ledger.record.body
        shard_bytes = (body.delta or body.model).encoded_size / roster.hub_count
        return self._compute_timeout(shard_bytes / roster.slowest_uplink_bytes_per_second)

    @property
    def confirmation_timeout(self) -> float:
        """How long a suspect has to answer through the overlay."""
        return min(self.hub_timeout / 2, self._context.heartbeat_interval)

    def _compute_timeout(self, resend_seconds: float) -> float:
        min_timeout = max(MIN_TIMEOUT_SECONDS, MIN_TIMEOUT_HEARTBEATS * self._context.heartbeat_interval)
        return self.backoff * max(min_timeout, RESEND_SHARE * resend_seconds)

    def record_false_suspicion(self) -> None:
        if self.hub_timeout < self._context.settings.failure_timeout:
            self.backoff *= BACKOFF_FACTOR

    def _decay_backoff(self) -> None:
        self.backoff = max(1.0, DECAY_PER_ROUND * self.backoff)

    async def _ping(self, peer_id: int, timeout: float) -> bool:
        """Return whether peer_id answers within timeout."""
        context = self._context
        try:
            async with asyncio.timeout(timeout):
                await context.messenger.call(
                    peer_id, Probe(b""), bytes, may_forward=not context.is_in_site(peer_id)
                )
        except OSError:
            return False
        return True

    async def wait_for_relay_failure(self, peer_id: int, get_upload_seconds: Callable[[], float]) -> None:
        """Return once a peer of this site has missed two pings in quick succession. It is silent, or very slow."""

        def get_timeout() -> float:
            return self._compute_timeout(get_upload_seconds() / 2)  # On average, half of the upload is done.

        miss_time = -math.inf
        while True:
            await self.wait_for_suspicion(peer_id, get_timeout)
            if get_time() - miss_time < 2 * get_timeout():
                return
            miss_time = get_time()

    async def wait_for_suspicion(self, peer_id: int, get_timeout: Callable[[], float]) -> int:
        """Return peer_id once a ping has taken half of get_timeout(). The other half is for a confirmation.

        Pings start one progress_window before the round opens, so an idle fleet sends none.
        """
        while True:
            settings, timeout, open_time = self._context.settings, get_timeout(), self._get_open_time()
            idle_seconds = (math.inf if open_time is None else open_time) - get_time()
            if idle_seconds > settings.progress_window or timeout >= settings.failure_timeout:
                await asyncio.sleep(settings.heartbeat_interval)
                continue
            await asyncio.sleep(timeout / 4)
            if not await self._ping(peer_id, timeout / 2):
                return peer_id
