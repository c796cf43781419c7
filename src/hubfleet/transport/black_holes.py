"""Turns a path that drops only large packets (an MTU black hole) into a path that is cut.

Heartbeats pass such a path, and updates and models do not, so the failure detector misses it. Once the path
is cut, the ordinary failover and request forwarding apply. See journal/black-holes.md.

1. A stalled connection, or repeated timeouts of a dial, start a diagnosis.
2. The peer dials with small packets, and then as usual with a padded probe. It has found a black hole if only the
   first connection works, throughout the diagnosis. A slow link or a busy process delays both. A full queue also
   favours small packets, but drops some of a burst, so the first connection must have lost none.
3. It tells the other end and both sites. These peers then use a connection only after a padded probe has passed on it,
   until VERIFICATION_TIMEOUT_FACTOR request timeouts pass without a further finding.
"""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable, Collection
from contextlib import closing, suppress
from typing import Annotated

import msgspec

from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import TaskOwner, get_time, run_until_first
from hubfleet.transport.admission import MemberDirectory
from hubfleet.transport.channel import Channel, Message, RefusedError
from hubfleet.transport.network import SMALL_SEGMENT_BYTES

logger = logging.getLogger(__name__)

PADDING = bytes(1500)  # Fills an Ethernet frame. With much more, the probes congest a slow link.
MAX_PADDING_BYTES = 9216  # Fills a jumbo frame, on a connection that sends such.
STALL_TIMEOUT_SHARE = 0.25  # Of the request timeout, without a reply, before an empty probe.
EMPTY_PROBE_TIMEOUT_SHARE = 0.5
CONTROL_TIMEOUT_SHARE = 0.25  # If small packets need longer, a timeout of large ones proves nothing.
CONTROL_BURST_COUNT = 4  # A full queue often passes one burst without a loss.
VERIFICATION_TIMEOUT_FACTOR = 12
DIAL_DIAGNOSIS_TIMEOUT_FACTOR = 24
MAX_DIAL_DIAGNOSIS_COUNT = 4
MAX_DEFERRED_COUNT = 256
PROBE_CALL_TIMEOUT_SECONDS = 3600.0
"""Never reached: the callers cancel instead, since Channel.call extends its timeout at each keepalive."""


class Probe(Message, frozen=True):
    """Answered with padding, so that it tests both directions."""

    padding: Annotated[bytes, msgspec.Meta(max_length=MAX_PADDING_BYTES)]


class GetLossCount(Message, frozen=True):
    """Answered with the number of packets that the receiver has lost on its small-packet connections to the sender."""


class VerifyConnections(Message, frozen=True):
    """A black hole was found at the receiver or in its site."""

    is_for_site: bool
    """The receiver forwards the message to its neighbours in the site, whose shared link may be the cause."""


class BlackHoleDetector:
    def __init__(
        self,
        tasks: TaskOwner,
        directory: MemberDirectory,
        channels: Collection[Channel],
        dial_peer: Callable[[int, bool], Awaitable[Channel]],
        get_timeout: Callable[[], float],
    ) -> None:
        """channels is a live view of all channels, and get_timeout returns the request timeout.

        dial_peer takes a peer id and has_small_packets of Network.connect, and has no timeout.
        """
        self.crosses_thin_link: Callable[[int], bool] = lambda peer_id: False
        self._thin_diagnosis_time = -math.inf
        self._tasks = tasks
        self._directory = directory
        self._channels = channels
        self._dial_peer = dial_peer
        self._get_timeout = get_timeout
        self._verification_time = -math.inf
        """A Channel.verified_time below this value is invalid."""
        self._detection_times: dict[int, float] = {}
        self._last_detection_time = -math.inf
        self._next_diagnosis_times: dict[int, float] = {}
        """For each peer whose latest dial timed out."""
        self._diagnosed_peers: set[int] = set()
        self._deferred: dict[Channel, list[Callable[[], None]]] = {}

    # Verification

    def _is_recent(self, time: float) -> bool:
        return get_time() - time < VERIFICATION_TIMEOUT_FACTOR * self._get_timeout()

    def _is_verifying(self) -> bool:
        return self._is_recent(max(self._verification_time, self._last_detection_time))

    def is_trusted(self, channel: Channel) -> bool:
        """Return whether channel may be used without a padded probe."""
        return channel.verified_time >= self._verification_time or not self._is_verifying()

    async def open_channel(self, peer_id: int) -> Channel:
        """Return a trusted connection within the request timeout. Raises OSError."""
        timeout = self._get_timeout()
        if get_time() - self._detection_times.get(peer_id, -math.inf) < timeout:
            # Fail at once, or the requests that _cut_path has interrupted would wait for another timeout.
            raise ConnectionError(f"large packets do not pass between this peer and peer {peer_id}")
        try:
            async with asyncio.timeout(timeout):
                channel = await self._dial_peer(peer_id, False)
                if not self.is_trusted(channel):
                    await _verify_channel(channel)
        except TimeoutError:
            self._on_dial_timeout(peer_id)
            raise
        self._next_diagnosis_times.pop(peer_id, None)
        return channel

    def _on_dial_timeout(self, peer_id: int) -> None:
        """Rate-limit the diagnoses: dials also time out on a congested link, and each diagnosis adds handshakes."""
        now = get_time()
        is_due = self._next_diagnosis_times.setdefault(peer_id, now) < now or self._is_verifying()
        if is_due and len(self._diagnosed_peers) < MAX_DIAL_DIAGNOSIS_COUNT:
            self._next_diagnosis_times[peer_id] = now + DIAL_DIAGNOSIS_TIMEOUT_FACTOR * self._get_timeout()
            self._start_diagnosis(peer_id, None)

    def may_deliver(self, channel: Channel) -> bool:
        """Return whether a notification of channel is handled at once. Otherwise it goes to defer_delivery."""
        return channel not in self._deferred and self.is_trusted(channel)

    def defer_delivery(self, channel: Channel, deliver: Callable[[], None]) -> None:
        """Call deliver, which handles a notification of channel, after a padded probe has passed."""
        if (deferred := self._deferred.get(channel)) is not None:
            deferred.append(deliver)
            if len(deferred) > MAX_DEFERRED_COUNT:
                channel.close()
        else:
            self._deferred[channel] = [deliver]
            self._tasks.spawn(self._deliver_deferred(channel))

    async def _deliver_deferred(self, channel: Channel) -> None:
        with suppress(OSError):
            async with asyncio.timeout(self._get_timeout()):
                await _verify_channel(channel)
        try:
            for deliver in self._deferred.pop(channel):
                if channel.is_open:
                    deliver()
        except Exception:
            logger.exception("closing the connection to peer %d: a deferred handler failed", channel.peer_id)
            channel.close()

    def _start_verification(self, source: Channel, message: VerifyConnections) -> None:
        if get_time() - self._verification_time < self._get_timeout():
            return
        self._verification_time = get_time()
        for channel in self._channels if message.is_for_site else ():
            if channel.is_link and channel is not source and self._directory.is_in_site(channel.peer_id):
                channel.send(message)

    # Diagnosis

    def check_progress(self, channel: Channel) -> None:
        """Start a diagnosis if channel has stalled. Keepalives do not count: one direction may still work."""
        stall_time = max(channel.unanswered_time, channel.progress_time)
        if get_time() - stall_time > STALL_TIMEOUT_SHARE * self._get_timeout():
            self._start_diagnosis(channel.peer_id, channel)

    def _start_diagnosis(self, peer_id: int, stalled: Channel | None) -> None:
        if peer_id not in self._diagnosed_peers:
            self._diagnosed_peers.add(peer_id)
            self._tasks.spawn(self._diagnose_path(peer_id, stalled))

    async def _diagnose_path(self, peer_id: int, stalled: Channel | None) -> None:
        timeout = self._get_timeout()
        is_slow = stalled and await _is_answering(stalled, b"", EMPTY_PROBE_TIMEOUT_SHARE * timeout)
        if not is_slow and self._admit_diagnosis(peer_id):
            with suppress(OSError):
                async with asyncio.timeout(CONTROL_TIMEOUT_SHARE * timeout):
                    control = await self._dial_peer(peer_id, True)
                with closing(control):
                    if await self._drops_large_packets(control):
                        self._report_black_hole(control)
                    await asyncio.sleep(timeout)  # Keeps control open until VerifyConnections has arrived.
        if not is_slow:
            await asyncio.sleep(timeout / 2)  # Limits the rate of handshakes on a congested link.
        self._diagnosed_peers.remove(peer_id)

    def _admit_diagnosis(self, peer_id: int) -> bool:
        """All connections across a thin link stall together, and a handshake for each would prolong that."""
        if self.crosses_thin_link(peer_id) and not self._is_verifying():
            if self._is_recent(self._thin_diagnosis_time):
                return False
            self._thin_diagnosis_time = get_time()
        return True

    async def _drops_large_packets(self, control: Channel) -> bool:
        """control is a connection with small packets on the same path. Raises OSError.

        The timeout of the padded probe is a number of probes on control, not a time. A pause of either process, an
        outage or a long round trip therefore extends it, or fails one of them.
        """
        interval = CONTROL_TIMEOUT_SHARE * self._get_timeout()

        async def send_large_packets() -> bool:
            while True:
                with (
                    suppress(TimeoutError),
                    closing(await self._dial_peer(control.peer_id, False)) as channel,
                ):
                    await _verify_channel(channel)
                    return False

        async def send_small_packets() -> bool:
            paddings = [b""] * CONTROL_BURST_COUNT + [2 * PADDING] * CONTROL_BURST_COUNT
            for padding in paddings:
                # With GetLossCount, the probes take one request timeout, which includes their round trips.
                end_time = get_time() + self._get_timeout() / (len(paddings) + 1)
                is_answered = await _is_answering(control, padding, interval)
                if not is_answered or (padding and self._count_losses(control.peer_id)):
                    return False
                await asyncio.sleep(end_time - get_time())
            loss_count, _ = await control.call(GetLossCount(), int, self._get_timeout())
            return loss_count == 0

        return await run_until_first(send_large_packets(), send_small_packets())

    def _count_losses(self, peer_id: int) -> int:
        stats = (item.connection.read_segment_stats() for item in self._channels if item.peer_id == peer_id)
        return sum(item.lost_count for item in stats if item.max_bytes <= SMALL_SEGMENT_BYTES)

    async def serve_loss_count(
        self, sender: int, request: GetLossCount, payload: Buffer
    ) -> tuple[int, Buffer]:
        return self._count_losses(sender), b""

    def _report_black_hole(self, control: Channel) -> None:
        """Cut the path. Only the first detection within VERIFICATION_TIMEOUT_FACTOR timeouts sets is_for_site."""
        message = VerifyConnections(is_for_site=not self._is_recent(self._last_detection_time))
        self._last_detection_time = get_time()
        control.send(message)
        self._cut_path(control)
        if message.is_for_site:
            logger.warning(
                "only small packets pass between this peer and %s: check the MTU of the path",
                self._directory.get_name(control.peer_id),
            )
            self._start_verification(control, message)

    def on_verify_connections(self, channel: Channel, message: VerifyConnections) -> None:
        if not channel.is_link:  # The sender has found the black hole on its path to this peer.
            self._cut_path(channel)
        self._start_verification(channel, message)

    def _cut_path(self, control: Channel) -> None:
        self._detection_times[control.peer_id] = get_time()
        for channel in list(self._channels):
            if channel.peer_id == control.peer_id and channel is not control:
                channel.close()


async def serve_probe(sender: int, probe: Probe, payload: Buffer) -> tuple[bytes, Buffer]:
    return probe.padding, b""


async def _send_probe(channel: Channel, padding: bytes) -> None:
    """Raises OSError. The caller applies a timeout."""
    with suppress(RefusedError):
        await channel.call(Probe(padding), bytes, PROBE_CALL_TIMEOUT_SECONDS)


async def _verify_channel(channel: Channel) -> None:
    """Close channel unless a padded probe passes. Raises OSError. The caller applies a timeout."""
    segment_bytes = min(channel.connection.read_segment_stats().max_bytes, MAX_PADDING_BYTES)
    try:
        await _send_probe(channel, PADDING.ljust(segment_bytes, b"\0"))
    except BaseException:
        channel.close()
        raise
    channel.verified_time = get_time()


async def _is_answering(channel: Channel, padding: bytes, timeout: float) -> bool:
    with suppress(OSError):
        async with asyncio.timeout(timeout):
            await _send_probe(channel, padding)
        return True
    return False
