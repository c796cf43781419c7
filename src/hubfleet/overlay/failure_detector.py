"""Finds a failed hub, relay or coordinator long before failure_timeout, while a round depends on it.

Waiting for a silent peer and replacing it both cost time, so the timeout follows the cost of the replacement. Each
false suspicion lengthens the timeouts of the whole fleet, which adapts them to long paths and overloaded machines.
See journal/fast-failover.md.

A process that gets almost no CPU time answers each ping a little late, as a busy or a distant one does. Only that
process can tell the difference, so it reports it in its pings and responses. See journal/starved-peers.md.
"""

import asyncio
import math
from collections.abc import Callable
from time import process_time

from hubfleet.context import PeerContext
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import Signal, get_time, run_until_first
from hubfleet.transport.channel import Message
from hubfleet.transport.messenger import Reply

MIN_TIMEOUT_SECONDS = 1.0
MIN_TIMEOUT_HEARTBEATS = 0.5
RESEND_SHARE = 0.5  # Of the time for sending a failed peer's chunks again.
BACKOFF_FACTOR = 1.5
MAX_BACKOFF = 8.0  # Every timeout is then beyond failure_timeout.
DECAY_PER_ROUND = 0.95
PASSIVE_INTERVAL_COUNT = 1.5  # For this many ping intervals, a peer's own ping replaces those to it.
STALL_SAMPLE_SECONDS = 0.1
MIN_STALL_SECONDS = 0.5
MAX_STALL_CPU_SHARE = 0.1  # Of one core. An event loop that is late at a higher share is busy.
STARVED_STALL_COUNT = 3


class Ping(Message, frozen=True, omit_defaults=True):
    """Answered with the receiver's is_starved."""

    is_starved: bool = False
    """The sender's FailureDetector.is_starved."""


class FailureDetector:
    def __init__(self, context: PeerContext, get_open_time: Callable[[], float | None]) -> None:
        """get_open_time returns Follower.open_time."""
        self.backoff = 1.0
        """Multiplies each timeout. The coordinator raises it, and its heartbeats spread it."""
        self.starvation_reported = Signal()
        self._context = context
        self._get_open_time = get_open_time
        self._ping_times: dict[int, float] = {}
        """When each peer's latest ping arrived."""
        self._starvation_times: dict[int, float] = {}
        """For each peer whose latest ping or response had is_starved, when that arrived."""
        self._stall_count = 0
        self._is_sampling = False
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

    @property
    def is_starved(self) -> bool:
        """Whether the last STARVED_STALL_COUNT samples of the event loop's delay were all stalls."""
        return self._stall_count >= STARVED_STALL_COUNT

    def is_peer_starved(self, peer_id: int) -> bool:
        """Return False while this peer is starved too, since the cause may then affect any replacement."""
        age = get_time() - self._starvation_times.get(peer_id, -math.inf)
        return age < self._context.settings.failure_timeout and not self.is_starved

    def _record_starvation(self, peer_id: int, is_starved: bool) -> None:
        """Also samples this peer's own delay, which so costs nothing while no round depends on this peer."""
        self._starvation_times.pop(peer_id, None)
        if is_starved:
            self._starvation_times[peer_id] = get_time()
            self.starvation_reported.notify()
        if not self._is_sampling:
            self._is_sampling = True
            self._context.tasks.spawn(self._count_stalls())

    async def _count_stalls(self) -> None:
        while self._is_sampling:
            start_time, start_cpu_seconds = get_time(), process_time()
            await asyncio.sleep(STALL_SAMPLE_SECONDS)
            seconds, cpu_seconds = get_time() - start_time, process_time() - start_cpu_seconds
            self._is_sampling = seconds > MIN_STALL_SECONDS and cpu_seconds < MAX_STALL_CPU_SHARE * seconds
            self._stall_count = self._stall_count + 1 if self._is_sampling else 0

    def record_false_suspicion(self) -> None:
        self.backoff = min(MAX_BACKOFF, BACKOFF_FACTOR * self.backoff)

    def _decay_backoff(self) -> None:
        self.backoff = max(1.0, DECAY_PER_ROUND * self.backoff)

    async def wait_for_relay_failure(self, peer_id: int, get_upload_seconds: Callable[[], float]) -> None:
        """Return once a peer of this site is starved, or has missed two pings in quick succession."""
        await run_until_first(
            self._wait_for_missed_pings(peer_id, get_upload_seconds), self._wait_for_starvation(peer_id)
        )

    async def _wait_for_starvation(self, peer_id: int) -> None:
        await self.starvation_reported.wait_until(lambda: self.is_peer_starved(peer_id))

    async def _wait_for_missed_pings(self, peer_id: int, get_upload_seconds: Callable[[], float]) -> None:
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
            # A late ping stays pending, since only its timeout makes later requests leave a dead connection.
            ping = context.tasks.spawn(
                self.ping_peer(peer_id, may_forward, max(0.0, timeout / 2 - context.settings.request_timeout))
            )
            await asyncio.wait([ping], timeout=timeout / 2)
            if not (ping.done() and ping.result()):
                return peer_id
            on_response()

    async def ping_peer(self, peer_id: int, may_forward: bool = False, extra_timeout: float = 0.0) -> bool:
        """Return whether peer_id has answered."""
        try:
            is_starved, _ = await self._context.messenger.call(
                peer_id, Ping(self.is_starved), bool, may_forward=may_forward, extra_timeout=extra_timeout
            )
        except OSError:
            return False
        self._record_starvation(peer_id, is_starved)
        return True

    async def _serve_ping(self, sender: int, request: Ping, payload: Buffer) -> Reply:
        self._ping_times[sender] = get_time()
        self._record_starvation(sender, request.is_starved)
        return self.is_starved, b""
