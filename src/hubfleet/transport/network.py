"""The network interface of a peer. Mutual TLS implements it in production, virtual links in simulation."""

from collections.abc import Callable
from typing import NamedTuple, Protocol

from hubfleet.runtime.buffers import Buffer

WIRE_VERSION = 13
MAX_HEADER_BYTES = 8 * 2**20
MAX_PAYLOAD_BYTES = 4 * 2**20
SMALL_SEGMENT_BYTES = 536  # TCP's default without an MSS option (RFC 9293).


class SegmentStats(NamedTuple):
    """Of the TCP segments that one end of a connection has sent. A closed connection has the defaults."""

    max_bytes: int = 0
    lost_count: int = 0


class WrongPeerError(ConnectionError):
    """Another peer of this fleet answers at the dialled address."""

    def __init__(self, message: str, peer_id: int) -> None:
        super().__init__(message)
        self.peer_id = peer_id


class Connection(Protocol):
    """An ordered, reliable stream of frames to one authenticated peer."""

    @property
    def peer_id(self) -> int:
        """The id in the certificate of the other end."""

    @property
    def key_generation(self) -> int:
        """The generation in the certificate of the other end."""

    @property
    def is_provisional(self) -> bool:
        """Identity.is_provisional of the certificate of the other end."""

    def send(self, header: bytes, payload: Buffer = b"") -> None:
        """Queue one frame. Never raises: a closed or overflowing connection reports on_close.

        The caller must not modify payload afterwards.
        """

    async def drain(self) -> None:
        """Wait until the queued frames have been handed to the kernel, or the connection has closed."""

    def read_segment_stats(self) -> SegmentStats: ...

    def poll_frame_progress(self) -> bool:
        """Return whether a frame of several packets is in transit, either way, and has advanced since the last call."""

    def close(self) -> None:
        """Abort the connection. Idempotent. on_close follows from the event loop, never from this call."""

    def reset(self) -> None:
        """Like close, but also discard the bytes that the kernel would still transmit."""


class FrameHandler(Protocol):
    """Receives the events of all connections, inbound and outbound."""

    def on_frame(self, connection: Connection, header: Buffer, payload: Buffer) -> None:
        """Handle one frame. The handler owns payload; header is valid only during the call."""

    def on_close(self, connection: Connection) -> None:
        """Called once for each connection that was established, whichever end closed it."""


class Network(Protocol):
    greeting: bytes
    """Each end of a new connection sends it first, whatever the wire version of the other."""
    on_greeting: Callable[[int, bytes], None]
    """Receives the id and the greeting of the other end."""
    open_times: dict[int, float]
    """When a dial to each peer last opened its TCP connection, whatever became of the handshake."""

    async def listen(self, handler: FrameHandler) -> None:
        """Start accepting connections. Called once, before any connect."""

    async def connect(self, peer_id: int | None, address: str, has_small_packets: bool = False) -> Connection:
        """Dial address (host:port) and require the certificate of peer_id, or with None, any of this fleet.

        With has_small_packets, both ends send packets that fit the smallest MTU.
        Raises OSError on failure, such as WrongPeerError. The caller applies a timeout by cancellation.
        """

    async def probe_port(self, peer_id: int, address: str) -> None:
        """Open and close a connection to address, without a handshake. Fails and times out as connect does."""

    def close(self) -> None:
        """Stop listening and abort every connection."""
