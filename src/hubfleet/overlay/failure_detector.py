"""Finds a failed hub, relay or coordinator long before failure_timeout, while a round depends on it.

Waiting for a silent peer and replacing it both cost time, so the timeout follows the cost of the replacement. Each
false suspicion lengthens the timeouts of the whole fleet, which adapts them to long paths and overloaded machines.
See journal/fast-failover.md.
"""

import asyncio
import math
from collections.abc import Callable

from hubfleet.context import PeerContext
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import get_time
from hubfleet.transport.channel import Message
from hubfleet.transport.messenger import Reply

MIN_TIMEOUT_SECONDS = 1.0
MIN_TIMEOUT_HEARTBEATS = 0.5
RESEND_SHARE = 0.5  # Of the time for sending a failed peer's chunks again.
BACKOFF_FACTOR = 1.5
MAX_BACKOFF = 8.0  # Every timeout is then beyond failure_timeout.
DECAY_PER_ROUND = 0.95
PASSIVE_INTERVAL_COUNT = 1.5  # For this many ping intervals, a peer's own ping replaces those to it.


class Ping(Message, frozen=True):
    """Answered with True."""


class FailureDetector:
    def __init__(self, context: PeerContext, get_open_time: Callable[[], float | None]) -> None:
        """get_open_time returns Follower.open_time."""
        self.backoff = 1.0
        """Multiplies each timeout. The coordinator raises it, and its heartbeats spread it."""
        self._context = context
        self._get_open_time = get_open_time
        self._ping_times: dict[int, float] = {}
        """When each peer's latest ping arrived."""
        context.ledger_changed.subscribe(self._decay_backoff)
        context.messenger.serve(Ping, self._serve_ping)

    @property
    def hub_timeout(self) -> float:
        """The timeout of a hub or the coordinator, whose shard every site would send again."""
        roster, body = self._context.roster, self._context.ledger.record.body
        shard_bytes = (body.delta or body.model).encoded_size / roster.hub_count
        return self._compute_timeout(shard_bytes / roster.slowest_uplink_bytes_per_second)

    @property
    def confirmation_timeout(self) -> float:
        """How long a suspect has to answer through the overlay."""
        return min(self.hub_timeout / 2, self.backoff * self._context.heartbeat_interval)

    def _compute_timeout(self, resend_seconds: float) -> float:
        min_timeout = max(MIN_TIMEOUT_SECONDS, MIN_TIMEOUT_HEARTBEATS * self._context.heartbeat_interval)
        return self.backoff * max(min_timeout, RESEND_SHARE * resend_seconds)

    def record_false_suspicion(self) -> None:
        self.backoff = min(MAX_BACKOFF, BACKOFF_FACTOR * self.backoff)

    def _decay_backoff(self) -> None:
        self.backoff = max(1.0, DECAY_PER_ROUND * self.backoff)

    async def wait_for_relay_failure(self, peer_id: int, get_upload_seconds: Callable[[], float]) -> None:
        """Return once a peer of this site has missed two pings in quick succession. It is silent, or very slow."""

        def get_timeout() -> float:
            return self._compute_timeout(get_upload_seconds() / 2)  # On average, half of the upload is done.

        miss_time = -math.inf
        while True:
            await self.wait_for_suspicion(peer_id, get_timeout)
            if self._context.messenger.has_frame_progress(peer_id, get_time() - get_timeout() / 2):
                continue  # The ping has waited behind that frame.
            if get_time() - miss_time < 2 * get_timeout():
                return
            miss_time = get_time()

    async def wait_for_suspicion(
        self, peer_id: int, get_timeout: Callable[[], float], on_response: Callable[[], None] = lambda: None
    ) -> int:
        """Return peer_id once a ping fails, or takes half of get_timeout(). The other half is for a confirmation.

        Pings start one progress_window before the round opens, so an idle fleet sends none.
        """
        context, may_forward = self._context, not self._context.is_in_site(peer_id)
        while True:
            timeout, open_time = get_timeout(), self._get_open_time()
            if open_time is None or open_time - get_time() > context.settings.progress_window:
                await asyncio.sleep(context.heartbeat_interval)
                continue
            await asyncio.sleep(interval := min(timeout / 4, self.backoff * context.heartbeat_interval / 2))
            passive_seconds = PASSIVE_INTERVAL_COUNT * interval
            while (delay := self._ping_times.get(peer_id, -math.inf) + passive_seconds - get_time()) > 0:
                on_response()
                await asyncio.sleep(max(delay, 0.001))
            try:
                async with asyncio.timeout(timeout / 2):
                    await context.messenger.call(
                        peer_id, Ping(), bool, may_forward=may_forward, extra_timeout=timeout
                    )
            except OSError:
                return peer_id
            on_response()

    async def _serve_ping(self, sender: int, request: Ping, payload: Buffer) -> Reply:
        self._ping_times[sender] = get_time()
        return True, b""
