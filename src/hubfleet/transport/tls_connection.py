"""Frames over one established, non-blocking TLS socket.

The socket is driven by add_reader and add_writer, not by an asyncio transport: OpenSSL then decrypts
straight into the payload's buffer, and no per-connection buffer grows (journal/transport.md).
"""

import asyncio
import logging
import select
import socket
import ssl
import struct
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from hubfleet.runtime.buffers import Buffer
from hubfleet.transport.congestion import has_long_queue, select_loss_based_algorithm, uses_bbr
from hubfleet.transport.framing import (
    FrameDecoder,
    FramingError,
    WireVersionError,
    encode_preamble,
    encode_prefix,
)
from hubfleet.transport.keyring import Identity
from hubfleet.transport.network import SMALL_SEGMENT_BYTES, FrameHandler, SegmentStats

TLS_RECORD_BYTES = 16 * 2**10
_SMALL_RECORD_BYTES = (
    SMALL_SEGMENT_BYTES - 64
)  # Leaves room for the TCP options and the overhead of a TLS record.
MAX_SEND_QUEUE_BYTES = 64 * 2**20
_RECORDS_PER_CALLBACK = 64
"""How many TLS records one connection reads or writes before the event loop serves the others."""
_ZERO_LINGER = struct.pack("ii", 1, 0)
"""With this struct linger, close discards the send buffer and sends a TCP reset."""
_SEGMENT_FIELDS = struct.Struct("=16xI80xI112xI")
"""tcpi_snd_mss, tcpi_total_retrans and tcpi_dsack_dups of struct tcp_info."""
_PROGRESS_FIELDS = struct.Struct("=24xI92xQQ8xI")
"""tcpi_unacked, tcpi_bytes_acked, tcpi_bytes_received and tcpi_notsent_bytes of struct tcp_info."""

_logger = logging.getLogger(__name__)


class TlsConnection:
    """Implements network.Connection. receive_buffer is scratch space shared by the loop's connections."""

    def __init__(
        self,
        tls_socket: ssl.SSLSocket,
        identity: Identity,
        handler: FrameHandler,
        receive_buffer: memoryview,
        on_release: Callable[["TlsConnection"], None],
        on_other_version: Callable[[int, WireVersionError], None],
        on_greeting: Callable[[int, bytes], None],
    ) -> None:
        self.peer_id, self.key_generation, self.is_provisional = identity
        self._socket = tls_socket
        self._uses_bbr = uses_bbr(tls_socket)
        self._has_small_packets = 0 < self.read_segment_stats().max_bytes <= SMALL_SEGMENT_BYTES
        self._descriptor = tls_socket.fileno()
        self._poller = select.poll()
        self._poller.register(self._descriptor, select.POLLIN)
        self._handler = handler
        self._receive_buffer = receive_buffer
        self._on_release = on_release
        self._on_other_version = on_other_version
        self._loop = asyncio.get_running_loop()
        self._decoder: FrameDecoder | None = FrameDecoder(
            self._deliver_frame, partial(on_greeting, self.peer_id)
        )
        self._send_queue: deque[Buffer] = deque()
        self._queued_bytes = self._acknowledged_bytes = self._received_bytes = 0
        self._drain_waiters: list[asyncio.Future[None]] = []
        self._is_closed = False
        self._has_writer = False
        self._is_read_scheduled = False
        self._may_have_unacknowledged = True
        """False once the kernel's send buffer was seen empty, until the next write."""

    def start(self, greeting: bytes) -> None:
        """Start reading, and send the preamble without waiting for the remote one."""
        self._loop.add_reader(self._descriptor, self._read_records)
        self._enqueue_record(encode_preamble(greeting=greeting))
        self._write_records()

    def send(self, header: bytes, payload: Buffer = b"") -> None:
        if self._is_closed:
            return
        try:
            start = encode_prefix(len(header), len(payload)) + header
        except FramingError as error:
            self._fail(logging.ERROR, f"cannot send: {error}")
            return
        frame_size = len(start) + len(payload)
        if self._queued_bytes + frame_size > MAX_SEND_QUEUE_BYTES:
            self._fail(logging.WARNING, f"the send queue exceeds {MAX_SEND_QUEUE_BYTES} bytes")
            return
        if self._uses_bbr and len(payload) and has_long_queue(self._socket):
            self._uses_bbr = False
            select_loss_based_algorithm(self._socket)
        if frame_size <= TLS_RECORD_BYTES:
            self._enqueue_record(start + payload)
        else:
            self._enqueue(start)
            if payload:
                self._enqueue(payload)
        if not self._has_writer:
            self._write_records()

    async def drain(self) -> None:
        if self._send_queue:
            waiter = self._loop.create_future()
            self._drain_waiters.append(waiter)
            try:
                await waiter
            finally:
                self._drain_waiters.remove(waiter)

    def read_segment_stats(self) -> SegmentStats:
        """A retransmission that the other end reports as a duplicate was no loss."""
        with suppress(OSError, struct.error):
            tcp_info = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _SEGMENT_FIELDS.size)
            max_bytes, retransmission_count, duplicate_count = _SEGMENT_FIELDS.unpack(tcp_info)
            return SegmentStats(max_bytes, max(0, retransmission_count - duplicate_count))
        return SegmentStats()

    def poll_frame_progress(self) -> bool:
        """The kernel of a paused peer still acknowledges keepalives, but those are single segments."""
        is_in_frame = self._decoder is not None and self._decoder.is_in_frame
        if not (is_in_frame or self._may_have_unacknowledged):
            return False
        with suppress(OSError, struct.error):
            tcp_info = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _PROGRESS_FIELDS.size)
            segment_count, acknowledged_bytes, received_bytes, unsent_bytes = _PROGRESS_FIELDS.unpack(
                tcp_info
            )
            is_sending = (segment_count > 1 or unsent_bytes) and acknowledged_bytes > self._acknowledged_bytes
            is_receiving = is_in_frame and received_bytes > self._received_bytes
            self._may_have_unacknowledged = bool(segment_count or unsent_bytes)
            self._acknowledged_bytes, self._received_bytes = acknowledged_bytes, received_bytes
            return bool(is_sending or is_receiving)
        return False

    def close(self) -> None:
        if self._is_closed:
            return
        self._is_closed = True
        self._loop.remove_reader(self._descriptor)
        self._send_queue.clear()
        self._finish_writing()
        self._socket.close()
        self._decoder = None  # Breaks the reference cycle, so a partial payload is freed at once.
        self._on_release(self)
        self._loop.call_soon(self._handler.on_close, self)

    def reset(self) -> None:
        if not self._is_closed:
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _ZERO_LINGER)
            self.close()

    def _fail(self, level: int, reason: object) -> None:
        _logger.log(level, "closing the connection to peer %d: %s", self.peer_id, reason)
        self.close()

    def _enqueue(self, data: Buffer) -> None:
        self._send_queue.append(data)
        self._queued_bytes += len(data)

    def _enqueue_record(self, data: bytes) -> None:
        """With segmentation offload, a virtual link can treat one write as one packet."""
        if self._has_small_packets:
            for offset in range(0, len(data), _SMALL_RECORD_BYTES):
                self._enqueue(data[offset : offset + _SMALL_RECORD_BYTES])
        else:
            self._enqueue(data)

    def _write_records(self) -> None:
        """Write from the head of the queue. OpenSSL requires the same bytes again after a blocked write."""
        queue, self._may_have_unacknowledged = self._send_queue, True
        try:
            for _ in range(_RECORDS_PER_CALLBACK):
                if not queue:
                    break
                data = queue[0]
                size = self._socket.write(data)
                self._queued_bytes -= size
                if size == len(data):
                    queue.popleft()
                else:
                    queue[0] = memoryview(data)[size:]
        except (ssl.SSLWantWriteError, ssl.SSLWantReadError):
            pass
        except OSError as error:
            self._fail(logging.DEBUG, error)
            return
        if not queue:
            self._finish_writing()
        elif not self._has_writer:
            self._has_writer = True
            self._loop.add_writer(self._descriptor, self._write_records)

    def _finish_writing(self) -> None:
        if self._has_writer:
            self._has_writer = False
            self._loop.remove_writer(self._descriptor)
        for waiter in self._drain_waiters:
            if not waiter.done():
                waiter.set_result(None)

    def _read_records(self) -> None:
        """Read until the socket would block.

        Never rely on another readiness event before that: after a TCP reset, uvloop calls the reader
        once and stops polling, and data that OpenSSL has already decrypted raises no event.
        A read into _receive_buffer leaves no such data, and poll costs a seventh of a read that fails.
        """
        read = self._socket.read
        try:
            for _ in range(_RECORDS_PER_CALLBACK):
                decoder = self._decoder
                if decoder is None:
                    return
                window = decoder.get_window()
                size: int = read(TLS_RECORD_BYTES, window or self._receive_buffer)  # type: ignore[assignment]
                if not size:
                    self.close()
                elif window:
                    decoder.advance(size)
                else:
                    decoder.feed(self._receive_buffer[:size])
                    if not self._poller.poll(0):
                        return
        except (ssl.SSLWantReadError, ssl.SSLWantWriteError):
            return
        except WireVersionError as error:
            self._on_other_version(self.peer_id, error)
            self.close()
        except (FramingError, ssl.SSLError) as error:
            self._fail(logging.WARNING, error)
        except OSError as error:
            self._fail(logging.DEBUG, error)
        else:
            if not self._is_read_scheduled:
                self._is_read_scheduled = True
                self._loop.call_soon(self._resume_reading)

    def _resume_reading(self) -> None:
        self._is_read_scheduled = False
        self._read_records()

    def _deliver_frame(self, header: Buffer, payload: Buffer) -> None:
        if self._is_closed:
            return
        try:
            self._handler.on_frame(self, header, payload)
        except Exception:
            _logger.exception("closing the connection to peer %d: the frame handler failed", self.peer_id)
            self.close()
