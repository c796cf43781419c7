"""Turns a path that drops only large packets (an MTU black hole) into a path that is cut.

Roll calls pass such a path, and updates and models do not, so a peer behind it would keep its roles and fail in each.
Once the path carries nothing, the usual failover and detours apply. See journal/black-holes.md.

1. When a connection has answered no request for a while, and does not answer an empty probe, the requester dials again.
2. If that works, both ends send a padded probe on the new connection. On a path that is only slow, it is answered.
3. An end whose probe is lost tells its site. Each peer there then uses a connection only after a padded probe has
   passed on it, until no probe has been lost for VERIFICATION_TIMEOUT_FACTOR request timeouts.
"""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable, Collection
from typing import Annotated

import msgspec

from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import TaskOwner, get_time
from hubfleet.transport.channel import Channel, Message, RefusedError

logger = logging.getLogger(__name__)

PADDING = bytes(9000)  # Fills a jumbo frame.
STALL_TIMEOUT_SHARE = 0.25  # Of the request timeout, without a reply, before an empty probe.
LOSS_TIMEOUT_SHARE = 0.5  # The least of it that a probe must have waited to count as lost.
VERIFICATION_TIMEOUT_FACTOR = 12
MAX_DEFERRED_COUNT = 256


class Probe(Message, frozen=True):
    """Answered with padding, so that it tests both directions."""

    padding: Annotated[bytes, msgspec.Meta(max_length=len(PADDING))]


class CheckPath(Message, frozen=True):
    """Asks the receiver to send a padded probe on this connection."""


class CheckLinks(Message, frozen=True):
    """A peer of the receiver's site has found a black hole, which may be the site's link."""


class BlackHoleDetector:
    def __init__(
        self,
        tasks: TaskOwner,
        channels: Collection[Channel],
        dial_peer: Callable[[int], Awaitable[Channel]],
        get_timeout: Callable[[], float],
    ) -> None:
        """channels is a live view of all channels, and get_timeout returns the request timeout."""
        self.is_in_site: Callable[[int], bool] = lambda peer_id: False
        self.get_name: Callable[[int], str] = str
        self._tasks = tasks
        self._channels = channels
        self._dial_peer = dial_peer
        self._get_timeout = get_timeout
        self._detection_time = self._loss_time = -math.inf
        self._diagnosed_peers: set[int] = set()
        self._blocked_times: dict[int, float] = {}
        """Until when connections to each peer fail without a probe, so that interrupted requests end at once."""
        self._deferred: dict[Channel, list[Callable[[], None]]] = {}

    def is_trusted(self, channel: Channel) -> bool:
        """Return whether channel may be used without a padded probe."""
        return (
            channel.verified_time >= self._detection_time
            or get_time() - self._loss_time > VERIFICATION_TIMEOUT_FACTOR * self._get_timeout()
            or not channel.connection.answers_probes
        )

    async def verify_channel(self, channel: Channel) -> bool:
        """Return whether a padded probe passes. If not, channel is closed."""
        start_time = get_time()
        is_blocked = start_time < self._blocked_times.get(channel.peer_id, start_time)
        if not is_blocked and await _send_probes(channel, self._get_timeout(), PADDING):
            channel.verified_time = get_time()
            return True
        if self._was_probe_lost(start_time):
            self._loss_time = get_time()
        channel.close()
        return False

    def _was_probe_lost(self, start_time: float) -> bool:
        """The other end may close first for the same cause, so only a quick failure has another one."""
        return get_time() - start_time > LOSS_TIMEOUT_SHARE * self._get_timeout()

    def deliver_when_trusted(self, channel: Channel, deliver: Callable[[], None]) -> None:
        """Call deliver, which handles a notification of channel, now or after a padded probe has passed."""
        if (deferred := self._deferred.get(channel)) is not None:
            deferred.append(deliver)
            if len(deferred) > MAX_DEFERRED_COUNT:
                channel.close()
        elif self.is_trusted(channel):
            deliver()
        else:
            self._deferred[channel] = [deliver]
            self._tasks.spawn(self._deliver_deferred(channel))

    async def _deliver_deferred(self, channel: Channel) -> None:
        await self.verify_channel(channel)
        for deliver in self._deferred.pop(channel):
            if channel.is_open:
                deliver()

    def check_progress(self, channel: Channel) -> None:
        """Start a diagnosis if channel has stalled. Keepalives do not count: one direction may still work."""
        is_stalled = get_time() - channel.unanswered_time > STALL_TIMEOUT_SHARE * self._get_timeout()
        if is_stalled and channel.connection.answers_probes and channel.peer_id not in self._diagnosed_peers:
            self._diagnosed_peers.add(channel.peer_id)
            self._tasks.spawn(self._diagnose_stall(channel))

    async def _diagnose_stall(self, stalled: Channel) -> None:
        try:
            if not await _send_probes(stalled, LOSS_TIMEOUT_SHARE * self._get_timeout(), b""):
                channel = await self._dial_peer(stalled.peer_id)
                channel.send(CheckPath())
                await self._check_path(channel)
                await asyncio.sleep(self._get_timeout())  # For the other end's probe, and as a rate limit.
                channel.close()
        except OSError as error:
            logger.debug("peer %d is unreachable: %r", stalled.peer_id, error)
        finally:
            self._diagnosed_peers.remove(stalled.peer_id)

    def on_check_path(self, channel: Channel, _: CheckPath) -> None:
        if not channel.is_busy:
            self._tasks.spawn(self._check_path(channel))

    async def _check_path(self, channel: Channel) -> None:
        """The empty probe keeps TCP from sending CheckPath in one packet with the padding."""
        start_time = get_time()
        if await _send_probes(channel, self._get_timeout(), b"", PADDING) or not self._was_probe_lost(
            start_time
        ):
            return
        if get_time() - self._loss_time > VERIFICATION_TIMEOUT_FACTOR * self._get_timeout():
            logger.warning(
                "%s accepts connections, but %d bytes did not pass in %.1f s: check the MTU of the path",
                self.get_name(channel.peer_id),
                len(PADDING),
                get_time() - start_time,
            )
        self._blocked_times[channel.peer_id] = get_time() + self._get_timeout()
        for other in list(self._channels):
            if other.peer_id == channel.peer_id:
                other.close()
        self.on_check_links(channel, CheckLinks())

    def on_check_links(self, source: Channel, message: CheckLinks) -> None:
        if get_time() - self._detection_time > self._get_timeout():
            self._detection_time = self._loss_time = get_time()
            for channel in self._channels:
                is_site_link = channel.is_link and self.is_in_site(channel.peer_id)
                if is_site_link and channel is not source and channel.connection.answers_probes:
                    channel.send(message)


async def serve_probe(sender: int, probe: Probe, payload: Buffer) -> tuple[bytes, Buffer]:
    return probe.padding, b""


async def _send_probes(channel: Channel, timeout: float, *paddings: bytes) -> bool:
    """Send one probe after the other. Return whether all are answered within timeout seconds."""
    try:
        async with asyncio.timeout(timeout):
            for padding in paddings:
                await channel.call(Probe(padding), bytes, 2 * timeout)
    except OSError as error:
        return isinstance(error, RefusedError)
    return True
