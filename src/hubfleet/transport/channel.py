"""Typed messages and requests on one connection.

A frame's header is the MessagePack array [kind, request id, message type name, message].
In place of a request id, a notification has its send time, in milliseconds on the sender's monotonic clock.
"""

import asyncio
import enum
import math
from collections import Counter
from collections.abc import Callable
from typing import ClassVar, TypeVar

import msgspec

from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import get_time
from hubfleet.transport.network import Connection

ResponseT = TypeVar("ResponseT")

# Without progress of a large frame, a request fails after this multiple of its timeout even if keepalives arrive.
HARD_TIMEOUT_FACTOR = 12


class Message(msgspec.Struct, frozen=True, array_like=True):
    """The base class of all messages. The class name identifies the type on the wire."""

    is_coalescible: ClassVar[bool] = False
    """Whether a throttled channel may delay this notification, and drop it for a later one of its type."""
    replaces_keepalive: ClassVar[bool] = False
    """Whether this coalescible notification passes even a muted link, about as often as a keepalive would."""
    has_bulk_response: ClassVar[bool] = False
    """Whether the response can take longer than a request timeout, and delays those behind it on its connection."""


class Kind(enum.IntEnum):
    KEEPALIVE = 0
    NOTIFICATION = 1
    REQUEST = 2
    RESPONSE = 3
    REFUSAL = 4


class Envelope(msgspec.Struct, array_like=True):
    kind: Kind
    request_id: int
    type_name: str
    body: msgspec.Raw


class RefusedError(OSError):
    """The other peer is alive and declined the request. Request handlers raise it to decline."""


class BusyError(RefusedError):
    """The other peer has no free slot for this type of request."""


BUSY_REASON = "busy"
_encoder = msgspec.msgpack.Encoder()


def encode_header(kind: Kind, request_id: int, message: object) -> bytes:
    type_name = type(message).__name__ if kind in (Kind.NOTIFICATION, Kind.REQUEST) else ""
    return _encoder.encode((kind, request_id, type_name, message))


def encode_notification(message: Message) -> bytes:
    return encode_header(Kind.NOTIFICATION, round(1000 * get_time()), message)


class TrafficCounters:
    sent_bytes = 0
    received_bytes = 0
    sent_message_count = 0

    def __init__(self) -> None:
        self.sent_bytes_by_peer = Counter[int]()
        self.received_bytes_by_peer = Counter[int]()
        """Both since the monitoring last cleared them."""
        self.note_reply: Callable[[int, float], None] = lambda peer_id, seconds: None
        """Is told how long each successful request without a bulk transfer took."""


class Channel:
    def __init__(self, connection: Connection, counters: TrafficCounters) -> None:
        self.connection = connection
        self.peer_id = connection.peer_id
        self.is_open = True
        self.has_timed_out = False
        self.is_link = False
        """An overlay link carries control traffic only, so that it never queues behind bulk traffic."""
        self.sent_time = self.received_time = get_time()
        self.progress_time = -math.inf
        """When a large frame last advanced, in either direction. Requests and replies wait behind such a frame."""
        self.pending_payload_bytes = 0
        """The total payload size of this end's pending requests."""
        self.pending_bulk_count = 0
        """The number of this end's pending requests with has_bulk_response."""
        self.unanswered_time = math.inf
        """The start of the current period in which a request, even a cancelled one, is pending and no reply arrives."""
        self.verified_time = -math.inf
        """When a padded probe last passed."""
        self.served_request_count = 0
        """Requests of the other end that are still being handled."""
        self.hold_notification: Callable[[Channel, Message], bool] | None = None
        """Receives each coalescible notification. If it returns True, it decides when to send it."""
        self.note_send_time: Callable[[Channel, float], None] | None = None
        """Receives the send time of each notification that arrives, in seconds on the sender's clock."""
        self._counters = counters
        self._pending: dict[int, asyncio.Future[tuple[bytes, Buffer]]] = {}
        self._last_request_id = self._reply_count = 0

    @property
    def is_busy(self) -> bool:
        return bool(self._pending or self.served_request_count)

    @property
    def alive_time(self) -> float:
        """The latest sign of life of the other end. No keepalive passes a large reply, such as a ledger page."""
        return max(self.received_time, self.progress_time) if self._pending else self.received_time

    def send_frame(self, header: bytes, payload: Buffer = b"") -> None:
        if self.is_open:
            self.sent_time, size = get_time(), len(header) + len(payload)
            self._counters.sent_bytes += size
            self._counters.sent_bytes_by_peer[self.peer_id] += size
            self._counters.sent_message_count += 1
            self.connection.send(header, payload)

    def send(self, message: Message, header: bytes | None = None) -> None:
        """Send a notification. A broadcast passes its header, to encode it only once."""
        hold = self.hold_notification
        if not (hold and message.is_coalescible and hold(self, message)):
            self.send_frame(header or encode_notification(message))

    def send_keepalive(self) -> None:
        self.send_frame(encode_header(Kind.KEEPALIVE, 0, None))

    async def call(
        self, request: Message, response_type: type[ResponseT], timeout: float, payload: Buffer = b""
    ) -> tuple[ResponseT, Buffer]:
        """Return the response and its payload. Raises OSError; timeout counts from the latest progress."""
        if not self.is_open:
            raise ConnectionError(f"the connection to peer {self.peer_id} is closed")
        loop = asyncio.get_running_loop()
        self._last_request_id = request_id = self._last_request_id + 1
        # No variable holds the future. Its reply, or its error with the callers' frames, would be in a reference
        # cycle, and a model that those frames refer to would stay in memory until a full collection.
        self._pending[request_id] = loop.create_future()
        self.unanswered_time = min(self.unanswered_time, loop.time())
        self.pending_payload_bytes += len(payload)
        self.pending_bulk_count += request.has_bulk_response
        start_time = loop.time()

        timer: asyncio.TimerHandle

        def check_timeout() -> None:
            nonlocal timer
            # Behind a download, a small request times out, so that Messenger repeats it on a new connection.
            may_wait = request.has_bulk_response or len(payload) or not self.pending_bulk_count
            progress_time = max(start_time, self.progress_time) if may_wait else start_time
            hard_deadline = progress_time + HARD_TIMEOUT_FACTOR * timeout
            remaining = min(max(self.received_time, progress_time) + timeout, hard_deadline) - loop.time()
            if remaining > 0.001:
                timer = loop.call_later(remaining, check_timeout)  # noqa: F821 (deleted after the timer)
            elif not (future := self._pending[request_id]).done():
                future.set_exception(TimeoutError(f"peer {self.peer_id} did not answer in {timeout:.1f} s"))
                self.has_timed_out = True

        timer = loop.call_later(timeout, check_timeout)
        try:
            self.send_frame(encode_header(Kind.REQUEST, request_id, request), payload)
            body, response_payload = await self._pending[request_id]
        finally:
            timer.cancel()
            del check_timeout  # It refers to itself, and that cycle would keep payload until a collection.
            self.pending_payload_bytes -= len(payload)
            self.pending_bulk_count -= request.has_bulk_response
            if self._pending.pop(request_id).cancelled() and len(payload):
                # Only a reset discards the payload in the kernel's buffer. Messenger retries the other requests.
                self.connection.reset()
                self.close()
            # Close only after the last request, which may have a longer timeout for a large reply.
            if self.has_timed_out and not self._pending:
                self.close()
        if not (request.has_bulk_response or len(payload) or len(response_payload)):
            self._counters.note_reply(self.peer_id, loop.time() - start_time)
        return decode_response(body, response_type), response_payload

    def resolve(self, envelope: Envelope, payload: Buffer) -> None:
        """Complete the request that a response or a refusal belongs to."""
        self._reply_count += 1
        self.unanswered_time = self.received_time if self._reply_count < self._last_request_id else math.inf
        future = self._pending.get(envelope.request_id)
        if future is None or future.done():
            return
        if envelope.kind == Kind.RESPONSE:
            future.set_result((bytes(envelope.body), payload))
        else:
            reason = msgspec.msgpack.decode(envelope.body, type=str)
            future.set_exception(BusyError(reason) if reason == BUSY_REASON else RefusedError(reason))

    def close(self) -> None:
        self.is_open = False
        self.connection.close()
        for future in self._pending.values():
            if not future.done():
                future.set_exception(ConnectionError(f"the connection to peer {self.peer_id} closed"))


def decode_response(body: bytes, response_type: type[ResponseT]) -> ResponseT:
    try:
        return msgspec.msgpack.decode(body, type=response_type)
    except (ValueError, RecursionError, msgspec.DecodeError) as error:
        raise ConnectionError(f"malformed {response_type.__name__} response: {error}") from error
