"""One end of a TCP-like connection.

A frame passes through the shared links on its path, if it is large enough to matter, then through the
propagation delay. If the path is blocked on arrival, the stream stalls and is retransmitted with
exponential backoff until it gets through or the connection times out.
"""

import asyncio
from collections import deque
from typing import TYPE_CHECKING
from zlib import crc32

from hubfleet.runtime.buffers import Buffer
from hubfleet.transport.network import MAX_HEADER_BYTES, MAX_PAYLOAD_BYTES, SMALL_SEGMENT_BYTES, SegmentStats

if TYPE_CHECKING:
    from simulator.network import NetworkInterface

FRAME_OVERHEAD_BYTES = 8
UNSHAPED_FRAME_BYTES = 1500
BLACK_HOLE_MTU_BYTES = 1400
SEND_BUFFER_BYTES = 256 * 2**10
MIN_RETRANSMIT_SECONDS = 0.2
MAX_RETRANSMIT_SECONDS = 120.0

Frame = tuple[bytes, Buffer, float]
"""The header, the payload and the scaled size."""

_HELLO: Frame = (b"hello", b"", 0)
_ACCEPT: Frame = (b"accept", b"", 0)
_RESET: Frame = (b"reset", b"", 0)


class VirtualConnection:
    """Implements hubfleet.transport.network.Connection, and carries the frames that this end sends."""

    remote: "VirtualConnection"
    key_generation = 0
    is_provisional = False
    has_small_packets = False
    _has_lost_nat_entry = False

    def __init__(self, interface: "NetworkInterface", peer_id: int) -> None:
        network = interface.network
        self.peer_id = peer_id
        self.is_established = False
        self.is_closed = False
        self._interface = interface
        self._local_id = interface.peer_id
        self._network = network
        self._scheduler = network.scheduler
        self._latency = network.get_latency(self._local_id, peer_id)
        self._port = network.peer_ports[self._local_id]
        self._links = network.get_links(self._local_id, peer_id)
        self._counters = network.get_counters(self._local_id, peer_id)
        self._last_arrival_time = 0.0
        self._is_through_nat = not (
            network.can_dial(self._local_id, peer_id) and network.can_dial(peer_id, self._local_id)
        )
        self._is_severed = False
        self._unsent: deque[Frame] = deque()
        self._busy_link_count = 0
        self._stalled: deque[Frame] = deque()
        self._drain_waiters: list[asyncio.Future[None]] = []
        self._handshake: asyncio.Future[None] | None = None
        interface.connections[self] = None

    def send(self, header: bytes, payload: Buffer = b"") -> None:
        if self.is_closed:
            return
        if len(header) > MAX_HEADER_BYTES or len(payload) > MAX_PAYLOAD_BYTES:
            self.close()
            return
        network = self._network
        if self._is_through_nat:
            self._expire_nat_entry()
        size = FRAME_OVERHEAD_BYTES + len(header) + len(payload) * network.byte_scale
        network.trace_hash = hash((network.trace_hash, self._scheduler.now, self.peer_id, crc32(header)))
        for tap in network.taps if self._interface.is_listening else ():
            tap(self._local_id, self.peer_id, header, payload)
        if self._unsent or (self._links and size > UNSHAPED_FRAME_BYTES):
            self._unsent.append((header, payload, size))
            self._transmit_unsent()
        else:
            self._propagate((header, payload, size))

    async def drain(self) -> None:
        if self._is_buffer_full():
            waiter = self._interface.loop.create_future()
            self._drain_waiters.append(waiter)
            await waiter

    def read_segment_stats(self) -> SegmentStats:
        """The links have no queues that could overflow."""
        return SegmentStats(SMALL_SEGMENT_BYTES if self.has_small_packets else UNSHAPED_FRAME_BYTES)

    def poll_frame_progress(self) -> bool:
        return any(
            end._busy_link_count and not end.is_closed and not end._stalled and end._can_send(end._unsent[0])
            for end in (self, self.remote)
        )

    def close(self) -> None:
        if not self.is_closed:
            self._release()
            self._propagate(_RESET)

    def reset(self) -> None:
        """There is no kernel buffer here, so close already discards every unsent frame."""
        self.close()

    async def perform_handshake(self) -> None:
        """Raises ConnectionResetError. Waits for as long as the other process is paused or unreachable."""
        self._handshake = self._interface.loop.create_future()
        self._propagate(_HELLO)
        try:
            await self._handshake
        except asyncio.CancelledError:
            self.close()
            raise

    def sever(self) -> None:
        """Drop the frames in flight, and close this end without notifying the other."""
        self._is_severed = True
        self._stalled.clear()
        self._release()

    def abandon(self) -> None:
        """Close this end as a power loss does: frames on the wire arrive, but none is retransmitted."""
        if self._stalled:
            self.sever()
        self._release()

    def _expire_nat_entry(self) -> None:
        """A frame that a link is still transmitting keeps the entry."""
        now, remote = self._scheduler.now, self.remote
        idle_seconds = now - max(self._last_arrival_time, remote._last_arrival_time)
        if idle_seconds > self._network.nat_idle_timeout and not (
            self._busy_link_count or remote._busy_link_count
        ):
            self._has_lost_nat_entry = remote._has_lost_nat_entry = True

    def _release(self) -> None:
        if self.is_closed:
            return
        self.is_closed = True
        self._unsent.clear()
        for link in self._links if self._busy_link_count else ():
            link.cancel_transfer(self._finish_link)
        interface = self._interface
        del interface.connections[self]
        self._wake_drain_waiters()
        if self.is_established:
            interface.loop.call_soon(interface.handler.on_close, self)
        elif self._handshake is not None and not self._handshake.done():
            self._handshake.set_exception(ConnectionResetError(f"peer {self.peer_id} reset the handshake"))

    def _is_buffer_full(self) -> bool:
        if self.is_closed or not (self._unsent or self._stalled):
            return False
        return sum(frame[2] for frame in (*self._unsent, *self._stalled)) > SEND_BUFFER_BYTES

    def _wake_drain_waiters(self) -> None:
        if self._drain_waiters and not self._is_buffer_full():
            for waiter in self._drain_waiters:
                if not waiter.done():
                    waiter.set_result(None)
            self._drain_waiters.clear()

    def _transmit_unsent(self) -> None:
        while self._unsent and not self._busy_link_count and not self._stalled:
            size = self._unsent[0][2]
            if size <= UNSHAPED_FRAME_BYTES:
                self._propagate(self._unsent.popleft())
                continue
            self._busy_link_count = len(self._links)
            for link in self._links:
                link.transmit(size, self._finish_link)
        self._wake_drain_waiters()

    def _finish_link(self) -> None:
        self._busy_link_count -= 1
        if not self._busy_link_count and self._unsent:
            self._propagate(self._unsent.popleft())
            self._transmit_unsent()

    def _propagate(self, frame: Frame) -> None:
        network = self._network
        time = self._scheduler.now + self._latency * (1.0 + network.jitter * network.rng.random())
        time += self._port.send_delay
        if time > self._last_arrival_time:
            self._last_arrival_time = time
        if size := frame[2]:
            for counter in self._counters:
                counter.byte_count += size
                counter.message_count += 1
        self._scheduler.call_at(self._last_arrival_time, self._arrive, frame)

    def _can_send(self, frame: Frame) -> bool:
        network = self._network
        is_large = frame[2] > BLACK_HOLE_MTU_BYTES or (
            network.has_large_handshakes and (frame is _HELLO or frame is _ACCEPT)
        )
        is_routed = network.can_send(self._local_id, self.peer_id, is_large and not self.has_small_packets)
        return is_routed and not self._has_lost_nat_entry

    def _arrive(self, frame: Frame) -> None:
        if self._is_severed and frame is not _RESET:
            return
        if self._stalled:
            self._stalled.append(frame)
        elif not self._can_send(frame):
            self._stalled.append(frame)
            deadline = self._scheduler.now + self._network.connection_timeout
            self._scheduler.call_later(
                MIN_RETRANSMIT_SECONDS, self._retransmit, MIN_RETRANSMIT_SECONDS, deadline
            )
        elif self.remote.is_closed:
            self._deliver(frame)
        else:
            self.remote._interface.loop.run_callback(self.remote._receive, frame)

    def _retransmit(self, interval: float, deadline: float) -> None:
        if not self._stalled:
            return
        while self._stalled and self._can_send(self._stalled[0]):
            self._deliver(self._stalled.popleft())
        if not self._stalled:
            self._transmit_unsent()
        elif self._scheduler.now >= deadline:
            self.sever()
        else:
            interval = min(2 * interval, MAX_RETRANSMIT_SECONDS)
            self._scheduler.call_later(interval, self._retransmit, interval, deadline)

    def _deliver(self, frame: Frame) -> None:
        remote = self.remote
        if not remote.is_closed:
            remote._interface.loop.call_soon(remote._receive, frame)
        elif frame is not _RESET:
            remote._propagate(_RESET)

    def _receive(self, frame: Frame) -> None:
        """Handle frame in the process that owns this end."""
        if self.is_closed:
            return
        header, payload, size = frame
        if size:
            self._interface.handler.on_frame(self, header, bytearray(payload) if payload else b"")
        elif frame is _RESET:
            self.sever()
        elif frame is _HELLO:
            self.is_established = True
            self._propagate(_ACCEPT)
            self._receive_preamble()
        elif self._handshake is not None and not self._handshake.done():
            self.is_established = True
            self._handshake.set_result(None)
            if self._interface.greeting:
                self._interface.loop.call_soon(self._receive_preamble)

    def _receive_preamble(self) -> None:
        """As in TlsConnection, a dial succeeds before the other end's wire version is known."""
        local, remote = self._interface, self.remote._interface
        local.on_greeting(self.peer_id, remote.greeting)
        if local.wire_version != remote.wire_version:
            self.close()
