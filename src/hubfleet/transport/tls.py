"""The production network: mutual TLS 1.3 over TCP. This file listens, dials and authenticates."""

import asyncio
import concurrent.futures
import errno
import logging
import os
import resource
import socket
import ssl
from collections import Counter
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any

from hubfleet.errors import ConfigurationError
from hubfleet.runtime.rate_limit import RateLimiter
from hubfleet.transport.absent_address import bind_absent_address
from hubfleet.transport.address import ALL_INTERFACES, parse_address
from hubfleet.transport.framing import WireVersionError
from hubfleet.transport.keyring import Identity
from hubfleet.transport.network import SMALL_SEGMENT_BYTES, Connection, FrameHandler, WrongPeerError
from hubfleet.transport.resolver import Resolver
from hubfleet.transport.tls_connection import TLS_RECORD_BYTES, TlsConnection
from hubfleet.transport.tls_identity import create_context, get_remote_identity

MAX_INBOUND_CONNECTIONS = 2048
HANDSHAKE_TIMEOUT_SECONDS = 20.0
FAILED_HANDSHAKES_PER_SECOND = 20
FAILED_HANDSHAKE_BURST_SIZE = 200
"""For each remote host. Successful handshakes are not counted, since a whole site may share one address."""
_NEXT_ADDRESS_TIMEOUT_SECONDS = 2.0
"""How long one address of a host name is tried while it has further addresses."""
_MIN_RETAINED_DIAL_SECONDS = 4.0
"""A dial that is cancelled earlier is closed. HeartbeatBackoff measures new handshakes to raise such a timeout."""
_RETENTION_SECONDS = 5.0
_ACCEPT_RETRY_SECONDS = 1.0
_WARNING_INTERVAL_SECONDS = 10.0
_OTHER_VERSION_SECONDS = 60.0
"""How long get_other_versions lists a peer after its latest connection."""
_LISTEN_BACKLOG = 1024
_MAX_INLINE_HANDSHAKE_COUNT = 8
"""With more inbound handshakes in progress, threads compute them. See journal/queue-at-the-slowest-hub.md."""
_HANDSHAKE_THREAD_COUNT = 2
_TCP_NOTSENT_LOWAT = 25  # From linux/tcp.h. A Python built against old headers lacks the constant.
_SOCKET_OPTIONS = (
    (socket.IPPROTO_TCP, socket.TCP_NODELAY, 1),
    # Bounds the unsent bytes in the kernel, so that drain() follows the link's rate.
    (socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, 128 * 2**10),
    # Closes the connections to a host that lost power after 60 + 6 * 10 seconds.
    (socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1),
    (socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 60),
    (socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 10),
    (socket.IPPROTO_TCP, socket.TCP_KEEPCNT, 6),
)

_logger = logging.getLogger(__name__)


class TlsNetwork:
    """Implements network.Network."""

    def __init__(
        self,
        listen_address: str,
        ca_path: Path,
        certificate_path: Path,
        key_path: Path,
        *,
        max_inbound_connections: int = MAX_INBOUND_CONNECTIONS,
        handshake_timeout: float = HANDSHAKE_TIMEOUT_SECONDS,
    ) -> None:
        self.may_lack_address: Callable[[], Awaitable[bool]] | None = None
        """Decides whether listen binds an address that this machine lacks, instead of failing."""
        self.on_accept: Callable[[Connection], object] = lambda connection: None
        """Called for each inbound connection before its first frame, which may never arrive."""
        self.greeting = b""
        self.open_times: dict[int, float] = {}
        self.on_greeting: Callable[[int, bytes], None] = lambda peer_id, greeting: None
        self._listen_address = listen_address
        self._credential_paths = ca_path, certificate_path, key_path
        self.load_credentials()
        # Half of the descriptors stay available for the disk, the API and outbound connections.
        descriptor_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        self._max_inbound_connections = min(max_inbound_connections, descriptor_limit // 2)
        self._handshake_timeout = handshake_timeout
        self._receive_buffer = memoryview(bytearray(TLS_RECORD_BYTES))
        self._listeners: list[socket.socket] = []
        self._handshakes: dict[asyncio.Task[None], str] = {}
        """The remote host of each inbound handshake, oldest first."""
        self._handshake_executor = concurrent.futures.ThreadPoolExecutor(
            _HANDSHAKE_THREAD_COUNT, "hubfleet-tls"
        )
        self._failure_limiter = RateLimiter(FAILED_HANDSHAKES_PER_SECOND, FAILED_HANDSHAKE_BURST_SIZE)
        self._inbound: set[TlsConnection] = set()
        self._outbound: set[TlsConnection] = set()
        self._retained: dict[tuple[str, bool], ssl.SSLSocket] = {}
        """The unfinished handshakes of cancelled dials, by address and has_small_packets."""
        self._other_versions: dict[int, tuple[int, float]] = {}
        """By peer id, the latest wire version that was refused, and when."""
        self._resolver = Resolver()
        self._next_warning_time = 0.0
        self._is_closed = False
        self._has_handler = asyncio.Event()
        """Set by listen. A request to the API can start a dial before that, while the store opens."""

    def load_credentials(self) -> None:
        """Read the certificate and the key again. Open connections keep those that they began with."""
        self._server_context = create_context(*self._credential_paths, is_server=True)
        self._client_context = create_context(*self._credential_paths, is_server=False)

    def list_connections(self) -> list[Connection]:
        return [*self._inbound, *self._outbound]

    def get_other_versions(self) -> dict[int, int]:
        """Return the wire version of each peer that was recently refused for it."""
        return {
            peer_id: version
            for peer_id, (version, time) in self._other_versions.items()
            if self._loop.time() - time < _OTHER_VERSION_SECONDS
        }

    def _record_other_version(self, peer_id: int, error: WireVersionError) -> None:
        self._other_versions[peer_id] = error.version, self._loop.time()
        self._log_warning(f"closing the connection to peer {peer_id}: {error}")

    async def listen(self, handler: FrameHandler) -> None:
        self._handler = handler
        self._loop = asyncio.get_running_loop()
        self._has_handler.set()
        try:
            host, port = parse_address(self._listen_address)
            if host == ALL_INTERFACES:
                host = "::" if socket.has_dualstack_ipv6() else "0.0.0.0"
            endpoints = await self._resolver.resolve_host(host, port)
            await self._bind_listeners(endpoints)
        except (OSError, ValueError) as error:
            self.close()
            raise ConfigurationError(f"cannot listen on {self._listen_address}: {error}") from error

    async def connect(self, peer_id: int | None, address: str, has_small_packets: bool = False) -> Connection:
        """Resume the handshake of a dial that has just timed out: behind a full queue, a new one would too."""
        await self._has_handler.wait()
        key, start_time = (address, has_small_packets), self._loop.time()
        tls_socket = retained = self._retained.pop(key, None)
        tls_socket = tls_socket or self._client_context.wrap_socket(
            await self._dial_address(address, has_small_packets),
            do_handshake_on_connect=False,
        )
        if peer_id is not None and not retained:
            self.open_times[peer_id] = self._loop.time()
        try:
            identity = await self._authenticate(tls_socket)
            if peer_id not in (None, identity.peer_id):
                raise WrongPeerError(
                    f"{address} has the certificate of peer {identity.peer_id}, not {peer_id}",
                    identity.peer_id,
                )
            return self._add_connection(tls_socket, identity, self._outbound)
        except BaseException as error:
            is_slow = self._loop.time() - start_time >= _MIN_RETAINED_DIAL_SECONDS
            # A handshake is resumed once, since TCP's backoff can block it long after an outage.
            if isinstance(error, asyncio.CancelledError) and is_slow and not (retained or self._is_closed):
                self._retain_handshake(key, tls_socket)
            else:
                tls_socket.close()
            if isinstance(error, ssl.SSLCertVerificationError):
                self._log_warning(f"{address} does not belong to this fleet: {error}")
            raise

    def _retain_handshake(self, key: tuple[str, bool], tls_socket: ssl.SSLSocket) -> None:
        def expire_handshake() -> None:
            if self._retained.get(key) is tls_socket:
                self._retained.pop(key).close()

        if replaced := self._retained.get(key):
            replaced.close()
        self._retained[key] = tls_socket
        self._loop.call_later(_RETENTION_SECONDS, expire_handshake)

    async def probe_port(self, peer_id: int, address: str) -> None:
        await self._has_handler.wait()
        (await self._dial_address(address, is_probe=True)).close()

    def close(self) -> None:
        self._is_closed = True
        while self._listeners:
            listener = self._listeners.pop()
            self._loop.remove_reader(listener.fileno())
            listener.close()
        while self._retained:
            self._retained.popitem()[1].close()
        for task in self._handshakes:
            task.cancel()
        self._handshake_executor.shutdown(wait=False)
        for connection in (*self._inbound, *self._outbound):
            connection.close()

    async def _bind_listeners(self, endpoints: list[tuple[socket.AddressFamily, Any]]) -> None:
        for index, (family, endpoint) in enumerate(endpoints):
            try:
                listener = socket.create_server(  # Sets SO_REUSEADDR.
                    endpoint, family=family, backlog=_LISTEN_BACKLOG, dualstack_ipv6=endpoint[0] == "::"
                )
            except OSError as error:
                # A host name may have addresses that this machine lacks, such as ::1 without IPv6.
                has_alternative = self._listeners or index + 1 < len(endpoints)
                if has_alternative and error.errno in (errno.EADDRNOTAVAIL, errno.EAFNOSUPPORT):
                    continue
                is_absent = error.errno == errno.EADDRNOTAVAIL
                if not (is_absent and self.may_lack_address and await self.may_lack_address()):
                    raise
                listener = bind_absent_address("listen_address", family, endpoint)
                listener.listen(_LISTEN_BACKLOG)
            self._listeners.append(listener)
            _configure_socket(listener)  # Accepted sockets inherit the options.
            self._start_accepting(listener)

    def _start_accepting(self, listener: socket.socket) -> None:
        if not self._is_closed:
            self._loop.add_reader(listener.fileno(), self._accept_connection, listener)

    def _accept_connection(self, listener: socket.socket) -> None:
        try:
            tcp_socket, endpoint = listener.accept()
        except (BlockingIOError, ConnectionAbortedError):
            return
        except OSError as error:  # Out of descriptors or memory: the listener would stay readable.
            self._log_warning(f"cannot accept connections: {error}")
            self._loop.remove_reader(listener.fileno())
            self._loop.call_later(_ACCEPT_RETRY_SECONDS, self._start_accepting, listener)
            return
        if reason := self._admit_connection(endpoint[0]):
            tcp_socket.close()
            self._log_warning(f"refused {endpoint[0]}: {reason}")
            return
        tcp_socket.setblocking(False)
        task = self._loop.create_task(self._serve_handshake(tcp_socket, endpoint[0]))
        self._handshakes[task] = endpoint[0]
        task.add_done_callback(lambda _: self._handshakes.pop(task, None))
        # A task that is cancelled before its first step runs no cleanup. A no-op after wrap_socket.
        task.add_done_callback(lambda _: tcp_socket.close())

    def _admit_connection(self, remote_host: str) -> str | None:
        """Return why a new connection is refused, if it is.

        At the limit, the oldest handshake of the host with the most handshakes is cancelled, so that a client
        without a certificate cannot occupy every slot.
        """
        if self._failure_limiter.get_delay(remote_host, self._loop.time()):
            return f"over {FAILED_HANDSHAKES_PER_SECOND} of its handshakes failed per second"
        if len(self._inbound) + len(self._handshakes) < self._max_inbound_connections:
            return None
        if not self._handshakes:
            return f"reached the limit of {self._max_inbound_connections} inbound connections"
        ((busiest_host, _),) = Counter(self._handshakes.values()).most_common(1)
        task = next(task for task, host in self._handshakes.items() if host == busiest_host)
        del self._handshakes[task]
        task.cancel()
        return None

    async def _serve_handshake(self, tcp_socket: socket.socket, remote_host: str) -> None:
        try:
            tls_socket = self._server_context.wrap_socket(
                tcp_socket, server_side=True, do_handshake_on_connect=False
            )
            try:
                identity = await self._authenticate(tls_socket)
                connection = self._add_connection(tls_socket, identity, self._inbound)
            except BaseException:
                tls_socket.close()
                raise
        except (ssl.SSLEOFError, ssl.SSLZeroReturnError, ConnectionResetError, BrokenPipeError) as error:
            _logger.debug("%s disconnected during the TLS handshake: %s", remote_host, error)
        except OSError as error:
            if isinstance(error, ssl.SSLError):
                self._failure_limiter.record_event(remote_host, self._loop.time())
            self._log_warning(f"refused {remote_host}: {error}")
        else:
            if connection in self._inbound:
                self.on_accept(connection)

    async def _dial_address(
        self, address: str, has_small_packets: bool = False, is_probe: bool = False
    ) -> socket.socket:
        try:
            *alternatives, last = await self._resolver.resolve_host(*parse_address(address), is_probe)
        except ValueError as error:
            raise ConnectionError(f"cannot dial {address}: {error}") from error
        for family, endpoint in alternatives:
            try:
                async with asyncio.timeout(_NEXT_ADDRESS_TIMEOUT_SECONDS):
                    return await self._dial_endpoint(family, endpoint, has_small_packets)
            except OSError as error:
                _logger.debug("cannot connect to %s at %s: %s", address, endpoint[0], error)
        return await self._dial_endpoint(*last, has_small_packets)

    async def _dial_endpoint(
        self, family: socket.AddressFamily, endpoint: Any, has_small_packets: bool
    ) -> socket.socket:
        """Unlike uvloop's sock_connect, this does not resolve endpoint again in a thread pool."""
        tcp_socket = socket.socket(family, socket.SOCK_STREAM)
        try:
            _configure_socket(tcp_socket)
            if has_small_packets:  # Set before connect, it is also announced to the other end (tcp(7)).
                tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, SMALL_SEGMENT_BYTES)
            code = tcp_socket.connect_ex(endpoint)
            if code == errno.EINPROGRESS:
                await self._wait_until_ready(tcp_socket, is_write=True)
                code = tcp_socket.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
            if code:
                raise OSError(code, f"{os.strerror(code)}: {endpoint[0]} port {endpoint[1]}")
        except BaseException:
            tcp_socket.close()
            raise
        return tcp_socket

    async def _authenticate(self, tls_socket: ssl.SSLSocket) -> Identity:
        """Run the TLS handshake and return the remote identity. Later bytes stay in the kernel."""
        try:
            async with asyncio.timeout(self._handshake_timeout):
                while True:
                    try:
                        await self._advance_handshake(tls_socket)
                        return get_remote_identity(tls_socket)
                    except (ssl.SSLWantReadError, ssl.SSLWantWriteError) as error:
                        is_write = isinstance(error, ssl.SSLWantWriteError)
                    await self._wait_until_ready(tls_socket, is_write)
        except TimeoutError:
            raise TimeoutError(f"the TLS handshake took over {self._handshake_timeout:g} s") from None

    async def _advance_handshake(self, tls_socket: ssl.SSLSocket) -> None:
        """OpenSSL computes without the GIL, so a hub's event loop can serve its first senders meanwhile."""
        if not tls_socket.server_side or len(self._handshakes) <= _MAX_INLINE_HANDSHAKE_COUNT:
            tls_socket.do_handshake()
            return
        step = self._handshake_executor.submit(tls_socket.do_handshake)
        try:
            await asyncio.wrap_future(step)
        except asyncio.CancelledError:
            # The caller closes tls_socket, and a running step must not use the next socket with that descriptor.
            if not step.cancel():
                concurrent.futures.wait([step])  # tls_socket is non-blocking, so this takes milliseconds.
            raise

    async def _wait_until_ready(self, waiting_socket: socket.socket, is_write: bool) -> None:
        loop, descriptor = self._loop, waiting_socket.fileno()
        ready = asyncio.Event()
        (loop.add_writer if is_write else loop.add_reader)(descriptor, ready.set)
        try:
            await ready.wait()
        finally:
            (loop.remove_writer if is_write else loop.remove_reader)(descriptor)

    def _add_connection(
        self, tls_socket: ssl.SSLSocket, identity: Identity, connections: set[TlsConnection]
    ) -> TlsConnection:
        if self._is_closed:
            raise ConnectionAbortedError("the network is closed")
        connection = TlsConnection(
            tls_socket,
            identity,
            self._handler,
            self._receive_buffer,
            connections.discard,
            self._record_other_version,
            self.on_greeting,
        )
        connections.add(connection)
        connection.start(self.greeting)
        return connection

    def _log_warning(self, message: str) -> None:
        """Warn once per _WARNING_INTERVAL_SECONDS, since any host that reaches the port can cause message."""
        if self._loop.time() < self._next_warning_time:
            _logger.debug("%s", message)
        else:
            self._next_warning_time = self._loop.time() + _WARNING_INTERVAL_SECONDS
            _logger.warning("%s", message)


def _configure_socket(tcp_socket: socket.socket) -> None:
    tcp_socket.setblocking(False)
    for level, option, value in _SOCKET_OPTIONS:
        tcp_socket.setsockopt(level, option, value)
