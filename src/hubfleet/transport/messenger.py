"""Dispatches messages to handlers, pools connections for requests, and forwards requests around cut links."""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable, Container, Iterable, Iterator
from contextlib import contextmanager, nullcontext, suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Any, TypeAlias, TypeVar

import msgspec

from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import TaskOwner, get_time
from hubfleet.transport.address_finder import AddressFinder
from hubfleet.transport.admission import Admission, Denied, EpochNotice, MemberDirectory
from hubfleet.transport.black_holes import (
    BlackHoleDetector,
    GetLossCount,
    Probe,
    VerifyConnections,
    serve_probe,
)
from hubfleet.transport.channel import (
    BUSY_REASON,
    HARD_TIMEOUT_FACTOR,
    Channel,
    Envelope,
    Kind,
    Message,
    RefusedError,
    ResponseT,
    TrafficCounters,
    decode_response,
    encode_header,
)
from hubfleet.transport.forwarding import Forward, ForwardReply, ForwardSigner, ThinRoute
from hubfleet.transport.keyring import Keyring
from hubfleet.transport.network import Connection, Network, WrongPeerError

logger = logging.getLogger(__name__)

MessageT = TypeVar("MessageT", bound=Message)
Reply: TypeAlias = tuple[Any, Buffer]
"""A response and its payload."""
_HopReply: TypeAlias = tuple[ForwardReply | int, Buffer]
"""The int is the id of the peer that could not pass the request on."""

CONGESTED_REPLY_COUNT = 3
CONGESTION_SECONDS = 1.0
IDLE_TIMEOUT_FACTOR = 6  # An unused connection closes after this many request timeouts.
MAX_REUSE_SECONDS = 32.0
"""A connection that is idle for longer gets no request: after an outage, TCP's backoff can block it for as long
again (promise P4). At the default heartbeat interval it has been closed by then."""
_DECODE_ERRORS = (msgspec.DecodeError, ValueError, RecursionError)


@dataclass
class _Service:
    decoder: msgspec.msgpack.Decoder[Any]
    handler: Callable[[int, Any, Buffer], Awaitable[Reply]]
    free_slot_count: int
    sheds_load: bool
    draining_replies: list[tuple[Channel, float]] = field(default_factory=list)
    """The channel and the enqueue time of each reply that is still in a send queue."""

    def is_busy(self, sender: int, is_in_site: Callable[[int], bool], request_timeout: float) -> bool:
        """Return whether no slot is free or, with sheds_load, CONGESTED_REPLY_COUNT slow replies are queued.

        A reply is slow after CONGESTION_SECONDS. Slow replies count only if they go to that many distinct peers or
        all to sender: otherwise the bottleneck is the downlink of their receivers. Those to other sites do not count
        for a sender in this site, which may have no other source. Nor do those to a dead peer: one that waits for a
        reply sends keepalives within request_timeout.
        """
        if self.free_slot_count == 0 or not (self.sheds_load and self.draining_replies):
            return self.free_slot_count == 0
        now = get_time()
        receivers = [
            channel.peer_id
            for channel, time in self.draining_replies
            if time < now - CONGESTION_SECONDS
            and max(channel.received_time, channel.progress_time) > now - request_timeout
        ]
        if receivers and is_in_site(sender):
            receivers = list(filter(is_in_site, receivers))
        return max(len(set(receivers)), receivers.count(sender)) >= CONGESTED_REPLY_COUNT


class Messenger:
    def __init__(
        self,
        peer_id: int,
        network: Network,
        tasks: TaskOwner,
        directory: MemberDirectory,
        request_timeout: float,
        keyring: Keyring,
    ) -> None:
        self.counters = TrafficCounters()
        self.admission = admission = Admission(tasks, directory)
        self.is_started = False
        self.request_timeout = request_timeout
        self.find_next_hop: Callable[[int], int | None] = lambda target: None
        self.list_rendezvous_peers: Callable[[str], list[int]] = lambda site: []
        """Returns the peers to which an outbound-only site keeps connections."""
        self.find_thin_route: Callable[[int], ThinRoute | None] = lambda target: None
        """Returns None unless a dial to target would cross a thin link."""
        self.on_dial_ended: Callable[[int, float, bool], None] = lambda peer_id, seconds, has_stalled: None
        """Receives the duration of each open_channel call that succeeds or times out, and whether its TCP connection
        opened and the handshake then timed out."""
        self.dial_checks: list[Callable[[], None]] = []
        """Called for each open_channel, which they can fail with ConnectionError."""
        self.may_dial: Callable[[int, bool], bool] = lambda peer_id, has_failed: True
        """Returns whether a request may dial a peer. has_failed is the outcome of the latest dial to it."""
        self.accepts_unknown_sender: Callable[[Channel, str], bool] = lambda channel, type_name: False
        """Returns whether a message of type_name is handled although the roster lacks the peer of channel."""
        self.close_callbacks: list[Callable[[Channel], None]] = []
        self._peer_id = peer_id
        self._network = network
        self._tasks = tasks
        self._listen_lock = asyncio.Lock()
        self._has_listener = False
        self._directory = directory
        self._channels: dict[Connection, Channel] = {}
        self._pool: dict[int, Channel] = {}
        self._dials: dict[int, tuple[asyncio.Task[Channel | None], float]] = {}
        self._unreachable: set[int] = set()
        self._failed_dials: set[int] = set()
        self._unlimited_peer_ids: list[Container[int]] = []
        """The argument of each active suspend_dial_limits."""
        self._failure_times: dict[int, float] = {}
        """When each hop last failed to take a Forward."""
        self._subscriptions: dict[
            str, tuple[msgspec.msgpack.Decoder[Any], Callable[[Channel, Any], None]]
        ] = {}
        self._services: dict[str, _Service] = {}
        self._envelope_decoder = msgspec.msgpack.Decoder(Envelope)
        self._signer = ForwardSigner(peer_id, keyring, directory.get_access)
        self.serve(Forward, self._serve_forward)
        self.subscribe(Denied, admission.on_denied)
        self.black_holes = BlackHoleDetector(
            tasks, directory, self._channels.values(), self._open_unverified, lambda: self.request_timeout
        )
        self.address_finder = AddressFinder(
            peer_id, network, directory, admission, self.get_channel, lambda: self.request_timeout
        )
        self.serve(Probe, serve_probe)
        self.serve(GetLossCount, self.black_holes.serve_loss_count)
        self.subscribe(VerifyConnections, self.black_holes.on_verify_connections)

    def subscribe(self, message_type: type[MessageT], handler: Callable[[Channel, MessageT], None]) -> None:
        self._subscriptions[message_type.__name__] = msgspec.msgpack.Decoder(message_type), handler

    def serve(
        self,
        request_type: type[MessageT],
        handler: Callable[[int, MessageT, Buffer], Awaitable[Reply]],
        slot_count: int = 1024,
        sheds_load: bool = False,
    ) -> None:
        """Answer request_type with handler(sender, request, payload), which declines by raising OSError.

        A request holds one of slot_count slots until its reply has left the send queue, and raises BusyError in
        the caller if none is free. Set sheds_load if another peer can serve request_type: see _Service.is_busy.
        """
        self._services[request_type.__name__] = _Service(
            msgspec.msgpack.Decoder(request_type), handler, slot_count, sheds_load
        )

    def count_queued_replies(self, request_type: type[Message]) -> int:
        """Return how many replies to request_type have been in a send queue for less than CONGESTION_SECONDS."""
        replies, oldest_time = (
            self._services[request_type.__name__].draining_replies,
            get_time() - CONGESTION_SECONDS,
        )
        return sum(time >= oldest_time for _, time in replies)

    def count_free_slots(self, request_type: type[Message]) -> int:
        return self._services[request_type.__name__].free_slot_count

    async def open_listener(self) -> None:
        """Complete handshakes, which shows that this peer runs. Until start, each connection is then closed."""
        async with self._listen_lock:
            if not self._has_listener:
                await self._network.listen(self)
                self._has_listener = True

    async def start(self) -> None:
        await self.open_listener()
        self.is_started = True
        self._tasks.spawn(self._close_idle_channels())

    async def _close_idle_channels(self) -> None:
        while True:
            await asyncio.sleep(self.request_timeout / 4)
            now, idle_timeout = get_time(), IDLE_TIMEOUT_FACTOR * self.request_timeout
            for channel in list(self._channels.values()):
                if channel.connection.poll_frame_progress():
                    channel.progress_time = now
                if channel.unanswered_time < now:
                    self.black_holes.check_progress(channel)
                # The requester sends keepalives too: the reply may still be queued at an otherwise idle sender.
                if channel.is_busy:
                    if now - channel.sent_time > self.request_timeout / 4:
                        channel.send_keepalive()
                elif now - max(channel.received_time, channel.progress_time) > idle_timeout:
                    channel.close()
                elif now - channel.sent_time > self.request_timeout and self._is_through_nat(channel):
                    channel.send_keepalive()  # The other end sends none, so the idle timeout still applies here.

    def _is_through_nat(self, channel: Channel) -> bool:
        return self._directory.is_outbound_only and not self._directory.is_in_site(channel.peer_id)

    # Receiving

    def accept_connection(self, connection: Connection) -> Channel | None:
        """Between open_listener and start, the roster is not loaded, so no connection reaches the admission."""
        if self._has_listener and not self.is_started:
            connection.close()
            return None
        return self.get_channel(connection)

    def on_frame(self, connection: Connection, header: Buffer, payload: Buffer) -> None:
        if (channel := self.accept_connection(connection)) is None:
            return
        is_member = self.admission.check_channel(channel)
        if channel.is_open:
            channel.received_time, size = get_time(), len(header) + len(payload)
            self.counters.received_bytes += size
            self.counters.received_bytes_by_peer[channel.peer_id] += size
        try:
            envelope = self._envelope_decoder.decode(header)
            if envelope.type_name == EpochNotice.__name__ and self.admission.admit_message(channel):
                self.admission.on_epoch_notice(
                    channel, msgspec.msgpack.decode(envelope.body, type=EpochNotice)
                )
                return
            is_notification = envelope.kind is Kind.NOTIFICATION
            is_request = not is_notification and envelope.kind is Kind.REQUEST
            if not channel.is_open or (
                not is_member
                and (is_notification or is_request)
                and not self.accepts_unknown_sender(channel, envelope.type_name)
            ):
                return
            if is_notification:
                decoder, handler = self._subscriptions[envelope.type_name]
                message = decoder.decode(envelope.body)
            elif is_request:
                service = self._services[envelope.type_name]
                message = service.decoder.decode(envelope.body)
                serve_request = service.handler
                if type(message) is Forward and message.target == self._peer_id:
                    service = self._services.get(message.type_name, service)  # For its slots.
            elif envelope.kind != Kind.KEEPALIVE:
                channel.resolve(envelope, payload)
        except (*_DECODE_ERRORS, KeyError) as error:
            logger.warning("closing the connection to peer %d: malformed frame: %r", channel.peer_id, error)
            channel.close()
            return
        if is_notification:
            if channel.note_send_time:
                channel.note_send_time(channel, envelope.request_id / 1000)
            if not self.admission.admit_message(channel):
                channel.close()  # The protocols recover from a lost connection, but not from a gap in one.
            elif self.black_holes.may_deliver(channel) or isinstance(message, (Denied, VerifyConnections)):
                handler(channel, message)
            else:
                self.black_holes.defer_delivery(channel, partial(handler, channel, message))
        elif is_request:
            if not channel.is_link and self._pool.get(channel.peer_id) is not channel:
                self._pool_inbound_channel(channel, message)
            if service.is_busy(
                channel.peer_id, self._directory.is_in_site, self.request_timeout
            ) or not self.admission.admit_message(channel):
                channel.send_frame(encode_header(Kind.REFUSAL, envelope.request_id, BUSY_REASON))
                return
            service.free_slot_count -= 1
            channel.served_request_count += 1
            get_reply = partial(serve_request, channel.peer_id, message, payload)
            self._tasks.spawn(self._send_reply(channel, envelope.request_id, service, get_reply))

    def _pool_inbound_channel(self, channel: Channel, request: Message) -> None:
        is_usable = not isinstance(request, (Probe, GetLossCount)) and self.black_holes.is_trusted(channel)
        # No dial can replace the pooled connection of an outbound-only peer that has lost power.
        is_pooled = self._directory.is_dialable(channel.peer_id) and self._find_pooled(channel.peer_id)
        if is_usable and not is_pooled:
            self._pool[channel.peer_id] = channel

    def on_close(self, connection: Connection) -> None:
        if channel := self._channels.pop(connection, None):
            channel.close()
            self.admission.remove_channel(channel)
            if self._pool.get(channel.peer_id) is channel:
                del self._pool[channel.peer_id]
            for callback in self.close_callbacks:
                callback(channel)

    def get_channel(self, connection: Connection) -> Channel:
        channel = self._channels.get(connection)
        if channel is None:
            channel = self._channels[connection] = Channel(connection, self.counters)
            self.admission.add_channel(channel)
        return channel

    async def _send_reply(
        self, channel: Channel, request_id: int, service: _Service, get_reply: Callable[[], Awaitable[Reply]]
    ) -> None:
        """Release the slot of service once the reply has left the send queue."""
        try:
            response, payload = await get_reply()
            channel.send_frame(encode_header(Kind.RESPONSE, request_id, response), payload)
            if len(payload):
                service.draining_replies.append(reply := (channel, get_time()))
                try:
                    async with asyncio.timeout(HARD_TIMEOUT_FACTOR * self.request_timeout):
                        await channel.connection.drain()
                finally:
                    service.draining_replies.remove(reply)
        except OSError as error:
            channel.send_frame(encode_header(Kind.REFUSAL, request_id, str(error)))
        finally:
            service.free_slot_count += 1
            channel.served_request_count -= 1

    # Requesting

    @contextmanager
    def suspend_dial_limits(self, peer_ids: Container[int]) -> Iterator[None]:
        """Exempt peer_ids from may_dial and dial_checks. Enclose all requests whose failure counts as an absence."""
        self._unlimited_peer_ids.append(peer_ids)
        try:
            yield
        finally:
            self._unlimited_peer_ids.remove(peer_ids)

    def _has_dial_limits(self, peer_id: int) -> bool:
        return not any(peer_id in peer_ids for peer_ids in self._unlimited_peer_ids)

    def _is_dial_deferred(self, peer_id: int) -> bool:
        return self._has_dial_limits(peer_id) and not self.may_dial(peer_id, peer_id in self._failed_dials)

    async def open_channel(self, peer_id: int) -> Channel:
        """Dial a connection that is not pooled. Raises OSError."""
        for check_dial in self.dial_checks if self._has_dial_limits(peer_id) else ():
            check_dial()
        start_time = get_time()
        try:
            channel = await self.black_holes.open_channel(peer_id)
        except TimeoutError:
            has_stalled = self._network.open_times.get(peer_id, -math.inf) >= start_time
            self.on_dial_ended(peer_id, get_time() - start_time, has_stalled)
            raise
        self.on_dial_ended(peer_id, get_time() - start_time, False)
        return channel

    async def probe_handshake(self, peer_id: int, address: str = "") -> None:
        """Dial peer_id, by default at its roster address, and close. Raises OSError. The caller applies a timeout."""
        (await self._open_unverified(peer_id, has_small_packets=False, address=address)).close()

    async def _open_unverified(self, peer_id: int, has_small_packets: bool, address: str = "") -> Channel:
        try:
            with nullcontext(address) if address else self.address_finder.use_address(peer_id) as address:
                channel = self.get_channel(await self._network.connect(peer_id, address, has_small_packets))
        except WrongPeerError as error:
            self.admission.record_unknown_peer(error.peer_id)
            # A later roster may have given address to that peer, which may be unable to dial this one.
            self._tasks.spawn(self.address_finder.contact_address(address))
            raise
        if not self.admission.check_channel(channel):
            raise ConnectionError(f"the roster does not accept the certificate of peer {peer_id}")
        return channel

    async def is_listening(self, peer_id: int, timeout: float) -> bool:
        """Return whether something listens at the address of peer_id. This costs neither end a handshake."""
        try:
            with self.address_finder.use_address(peer_id) as address:
                async with asyncio.timeout(timeout):
                    await self._network.probe_port(peer_id, address)
        except OSError:
            return False
        return True

    def prepare_calls(self, peer_ids: Iterable[int]) -> None:
        """Start the handshakes that calls to peer_ids would otherwise wait for."""
        for peer_id in peer_ids:
            if peer_id != self._peer_id and not self._find_pooled(peer_id):
                self._start_dial(peer_id)

    def reset_connection(self, peer_id: int) -> None:
        """Discard what either end has queued on the pooled connection. Its pending calls are repeated."""
        if channel := self._find_pooled(peer_id):
            channel.connection.reset()
            channel.close()

    def close_silent_connections(self, peer_id: int) -> None:
        """Call when peer_id has timed out. If the route to its site has failed, each idle connection would too."""
        directory, min_time = self._directory, get_time() - self.request_timeout
        if directory.is_in_site(peer_id) or not directory.is_dialable(peer_id):
            return
        for channel in list(self._pool.values()):
            is_silent = channel.alive_time < min_time and not channel.is_busy and not channel.is_link
            if is_silent and directory.get_site(channel.peer_id) == directory.get_site(peer_id):
                channel.close()
                self._unreachable.add(channel.peer_id)

    def is_dialling(self, peer_id: int) -> bool:
        """Return whether a dial to peer_id is in progress, and the one before it has not failed."""
        return peer_id in self._dials and peer_id not in self._failed_dials

    def is_sending_to(self, peer_id: int) -> bool:
        """Return whether a request to peer_id would share its connection with the payload of another."""
        channel = self._find_pooled(peer_id)
        return channel is not None and channel.pending_payload_bytes > 0

    def has_frame_progress(self, peer_id: int, since: float) -> bool:
        """Return whether a large frame to or from peer_id has advanced after the time since."""
        channels = [channel for channel in self._channels.values() if channel.peer_id == peer_id]
        for channel in channels:
            if channel.connection.poll_frame_progress():
                channel.progress_time = get_time()
        return any(channel.progress_time > since for channel in channels)

    def list_receiving_peers(self, since: float) -> list[int]:
        """Return the peers to which the payload of a pending request has advanced after the time since."""
        channels = self._channels.values()
        return [
            item.peer_id for item in channels if item.pending_payload_bytes and item.progress_time > since
        ]

    async def call(
        self,
        peer_id: int,
        request: Message,
        response_type: type[ResponseT],
        payload: Buffer = b"",
        *,
        may_forward: bool = False,
        extra_timeout: float = 0.0,
    ) -> tuple[ResponseT, Buffer]:
        """Send an idempotent request to any peer, this one included. Raises OSError.

        With may_forward, the request goes through other peers while peer_id cannot be dialled. One to an
        outbound-only site always may. RefusedError comes from peer_id, and not from a peer on the way.
        A small request with may_forward starts no dial across a thin link, where handshakes between all pairs of
        peers would take more than the models do (promise P4).
        """
        if peer_id == self._peer_id:
            reply: Reply = await self._services[type(request).__name__].handler(peer_id, request, payload)
            return reply
        is_small = not (len(payload) or request.has_bulk_response)
        avoids_thin_dials = may_forward and is_small and self._needs_thin_dial(peer_id)
        if not self._directory.is_dialable(peer_id):
            with suppress(ConnectionError, TimeoutError):
                return await self._call_directly(peer_id, request, response_type, payload, extra_timeout)
        elif not may_forward or (
            not avoids_thin_dials
            and (await self._can_call_directly(peer_id) or await self._finish_handshake(peer_id))
        ):
            return await self._call_directly(peer_id, request, response_type, payload, extra_timeout)
        if self._directory.get_address(peer_id) is None:
            raise ConnectionError(f"peer {peer_id} is not enrolled")
        forward = self._signer.sign_request(peer_id, request, payload)
        forward = msgspec.structs.replace(
            forward, extra_timeout=extra_timeout, avoids_thin_dials=avoids_thin_dials
        )
        forward_reply, payload = await self._send_forward(forward, payload, may_forward)
        self._signer.verify_reply(forward, forward_reply, payload)
        return decode_response(forward_reply.response, response_type), payload

    async def _call_directly(
        self,
        peer_id: int,
        request: Message,
        response_type: type[ResponseT],
        payload: Buffer,
        extra_timeout: float,
    ) -> tuple[ResponseT, Buffer]:
        timeout = self.request_timeout + extra_timeout
        if channel := self._find_pooled(peer_id):
            try:
                return await channel.call(request, response_type, timeout, payload)
            except ConnectionError:
                channel.close()  # The other end may have closed it as idle, or restarted: dial again.
            except TimeoutError:
                # Behind a slow download, the timeout says nothing about peer_id. A new connection does.
                if request.has_bulk_response or len(payload) or not channel.pending_bulk_count:
                    self._unreachable.add(peer_id)
                    self.close_silent_connections(peer_id)
                    raise
        if not (channel := self._find_pooled(peer_id)) and self._directory.is_dialable(peer_id):
            dial, _ = self._start_dial(peer_id)
            channel = self._find_fallback_link(peer_id) or await asyncio.shield(dial)
        if (channel := channel or self._find_fallback_link(peer_id)) is None:
            raise ConnectionError(f"cannot connect to peer {peer_id}")
        return await channel.call(request, response_type, timeout, payload)

    def _find_pooled(self, peer_id: int) -> Channel | None:
        channel = self._pool.get(peer_id)
        if channel is None or not channel.is_open or channel.has_timed_out:
            return None
        if channel.is_busy:
            return channel
        # An outbound-only peer sends keepalives. Without this limit, each route to a dead one would cost a timeout.
        max_idle_seconds = (
            MAX_REUSE_SECONDS if self._directory.is_dialable(peer_id) else 2 * self.request_timeout
        )
        return channel if get_time() - channel.received_time < max_idle_seconds else None

    def _find_fallback_link(self, peer_id: int) -> Channel | None:
        """Return a link to a peer that cannot be dialled. Otherwise links carry no payloads, which delay heartbeats."""
        is_undialable = peer_id in self._failed_dials or not self._directory.is_dialable(peer_id)
        for channel in self._channels.values() if is_undialable else ():
            is_usable = channel.is_open and not channel.has_timed_out and self.black_holes.is_trusted(channel)
            if channel.peer_id == peer_id and channel.is_link and is_usable:
                return channel
        return None

    def _start_dial(self, peer_id: int) -> tuple[asyncio.Task[Channel | None], float]:
        """Return the dial in progress to peer_id, and its start time."""
        if peer_id not in self._dials:
            self._dials[peer_id] = self._tasks.spawn(self._dial(peer_id)), get_time()
        return self._dials[peer_id]

    async def _dial(self, peer_id: int) -> Channel | None:
        try:
            if self._is_dial_deferred(peer_id):
                await asyncio.sleep(self.request_timeout / 10)  # Bounds the rate of the caller's retries.
                if self._is_dial_deferred(peer_id):
                    return None
            channel = self._pool[peer_id] = await self.open_channel(peer_id)
        except OSError:
            self._unreachable.add(peer_id)
            self._failed_dials.add(peer_id)
            return None
        finally:
            del self._dials[peer_id]
        self._unreachable.discard(peer_id)
        self._failed_dials.discard(peer_id)
        return channel

    async def _is_reachable(self, peer_id: int) -> bool:
        """Return whether a direct connection opens within a fraction of request_timeout. The dial continues if not."""
        if not self._find_pooled(peer_id):
            dial, start_time = self._start_dial(peer_id)
            timeout = self.request_timeout / (20 if peer_id in self._unreachable else 2.5)
            if (remaining := start_time + timeout - get_time()) > 0:
                await asyncio.wait([dial], timeout=remaining)
        return self._find_pooled(peer_id) is not None

    async def _can_call_directly(self, peer_id: int) -> bool:
        return await self._is_reachable(peer_id) or self._find_fallback_link(peer_id) is not None

    async def _finish_handshake(self, peer_id: int) -> bool:
        """Wait for a first dial whose TCP connection is open: the hops of a detour would dial on the same full link."""
        if peer_id in self._dials and peer_id not in self._unreachable:
            dial, start_time = self._dials[peer_id]
            if self._network.open_times.get(peer_id, -math.inf) >= start_time:
                return await asyncio.shield(dial) is not None
        return False

    def _needs_thin_dial(self, peer_id: int) -> bool:
        has_connection = peer_id in self._dials or self._find_pooled(peer_id)
        return not has_connection and self.find_thin_route(peer_id) is not None

    # Forwarding

    async def _send_forward(
        self, forward: Forward, payload: Buffer, may_forward: bool
    ) -> tuple[ForwardReply, Buffer]:
        """Try the rendezvous peers or the ThinRoute of the target, and then the overlay's route. Raises OSError."""
        site, hops = self._directory.get_site(forward.target), []
        if site is not None and not self._directory.is_dialable(forward.target):
            hops = self.list_rendezvous_peers(site)
        elif forward.avoids_thin_dials and (route := self.find_thin_route(forward.target)):
            hops = route.near_hops
        short_forward, has_reached_site = msgspec.structs.replace(forward, hops_left=1), False
        for hop in sorted(hops, key=lambda item: (item != self._peer_id, item in self._unreachable)):
            if hop == self._peer_id:
                reply, data = await self._pass_on(hop, short_forward, payload)
            elif await self._is_reachable(hop):
                reply, data = await self._call_hop(hop, short_forward, payload)
            else:
                continue
            if isinstance(reply, ForwardReply):
                return reply, data
            has_crossed_thin_link = forward.avoids_thin_dials and reply not in (hop, self._peer_id)
            if has_reached_site := has_crossed_thin_link or self._directory.get_site(reply) == site:
                break
        if may_forward or not has_reached_site:
            reply, data = await self._pass_on(self._peer_id, forward, payload)
            if isinstance(reply, ForwardReply):
                return reply, data
        raise ConnectionError(f"no route to peer {forward.target}")

    async def _pass_on(self, sender: int, forward: Forward, payload: Buffer) -> _HopReply:
        """A route back to sender is refused, or a request to a dead peer would use all its hops on one link."""
        if forward.hops_left == 1 and not self._directory.is_dialable(forward.target):
            next_hop = self._find_connected_peer(self._directory.get_site(forward.target))
        elif (
            forward.hops_left == 1
            and forward.avoids_thin_dials
            and (route := self.find_thin_route(forward.target))
        ):
            next_hop = self._select_far_hop(route)
        else:
            next_hop = self.find_next_hop(forward.target)
        if next_hop is None or next_hop == sender or forward.hops_left <= 0:
            return self._peer_id, b""
        return await self._call_hop(
            next_hop, msgspec.structs.replace(forward, hops_left=forward.hops_left - 1), payload
        )

    def _select_far_hop(self, route: ThinRoute) -> int:
        """Prefer a connected hop, then one whose dial is in progress, then the one that failed longest ago."""
        return min(
            route.far_hops,
            key=lambda item: (
                not self._find_pooled(item),
                item not in self._dials,
                self._failure_times.get(item, -math.inf),
            ),
        )

    def _find_connected_peer(self, site: str | None) -> int | None:
        """Return the peer of site from which a pooled connection has received last."""
        pooled = (self._find_pooled(item) for item in self._pool if self._directory.get_site(item) == site)
        latest = max(filter(None, pooled), key=lambda channel: channel.received_time, default=None)
        return latest.peer_id if latest else None

    async def _call_hop(self, hop: int, forward: Forward, payload: Buffer) -> _HopReply:
        try:
            return await self._call_directly(hop, forward, ForwardReply | int, payload, forward.extra_timeout)  # type: ignore[arg-type]
        except (ConnectionError, TimeoutError):
            self._failure_times[hop] = get_time()
            return self._peer_id, b""

    def _may_share_failure(self, origin: int, target: int) -> bool:
        """Return whether this peer has a connection to target on the route on which origin has failed to dial it."""
        directory = self._directory
        is_same_route = directory.is_in_site(origin) and not directory.is_in_site(target)
        channel = self._find_pooled(target) or self._find_fallback_link(target)
        return is_same_route and directory.is_dialable(target) and channel is not None

    async def _serve_forward(self, sender: int, forward: Forward, payload: Buffer) -> Reply:
        if (target := forward.target) != self._peer_id:
            is_last_hop = forward.hops_left <= 0
            is_doubtful = self._may_share_failure(forward.origin, target)
            detour = await self._pass_on(sender, forward, payload) if is_doubtful else None
            if detour and isinstance(detour[0], ForwardReply):
                return detour
            avoids_dial = (
                forward.avoids_thin_dials
                and self._needs_thin_dial(target)
                and not any(item.is_link and item.peer_id == target for item in self._channels.values())
            )
            if is_last_hop or (not avoids_dial and await self._can_call_directly(target)):
                return await self._call_hop(target, forward, payload)
            return detour or await self._pass_on(sender, forward, payload)
        origin = self._signer.verify_request(forward, payload)
        try:
            service = self._services[forward.type_name]
            request = service.decoder.decode(forward.request)
        except (*_DECODE_ERRORS, KeyError) as error:
            raise RefusedError(f"malformed forwarded request: {error!r}") from error
        if isinstance(request, Forward):
            raise RefusedError("a forwarded request cannot be nested")
        response, payload = await service.handler(forward.origin, request, payload)
        self._signer.verify_access(origin)  # The roster may have changed while the handler ran.
        return self._signer.sign_reply(forward, response, payload), payload
