"""Access control by the roster, and per-peer limits on connections and messages, for a messenger's channels."""

import asyncio
import enum
import logging
import math
from collections.abc import Awaitable, Callable
from typing import Annotated, Protocol

import msgspec

from hubfleet.runtime.rate_limit import RateLimiter
from hubfleet.runtime.tasks import TaskOwner, get_time
from hubfleet.transport.channel import Channel, Message

logger = logging.getLogger(__name__)

MAX_CONNECTIONS_PER_PEER = 16
MESSAGES_PER_SECOND = 5000
MESSAGE_BURST_SIZE = 20_000
MAX_PROOF_BYTES = 3 * 2**20
MAX_BRANCH_BYTES = 2**14
PROOF_TIMEOUT_SECONDS = 10.0
DENIAL_SECONDS = 60.0
"""How long denial_reason stays set after the latest denial, and the minimum interval between two log entries."""
NO_KEY_GENERATION = -1
"""In a Denied that only carries a proof, and so sets no denial_reason."""


class Access(enum.Enum):
    """The access level that the roster grants to a certificate of this fleet."""

    MEMBER = enum.auto()
    UNKNOWN = enum.auto()
    """The id may belong to a later roster. The peer is served nothing, but can be asked for that roster."""
    UNENROLLED = enum.auto()
    """The id was enrolled with another certificate. Another branch may have enrolled this one, so the peer is
    asked like an UNKNOWN one, and then denied."""
    DENIED = enum.auto()
    """The peer was removed, or its certificate was superseded."""


class Denied(Message, frozen=True):
    """The last message to a peer that is locked out, so that its operator learns the cause."""

    reason: Annotated[str, msgspec.Meta(max_length=200)]
    key_generation: int
    proof: Annotated[bytes, msgspec.Meta(max_length=MAX_PROOF_BYTES)] = b""
    """Signed evidence for reason, which the receiver verifies."""
    branch: Annotated[bytes, msgspec.Meta(max_length=MAX_BRANCH_BYTES)] = b""
    """Identifies the record of the removal, so that the receiver can tell if it is on another branch."""


class MemberDirectory(Protocol):
    """The transport's view of the current roster."""

    def get_access(self, peer_id: int, key_generation: int, is_provisional: bool = False) -> Access:
        """Called for every frame, with the identity in the sender's certificate."""

    def get_address(self, peer_id: int) -> str | None:
        """Return None if peer_id is not enrolled."""

    def get_name(self, peer_id: int) -> str: ...

    def get_removal_proof(self, peer_id: int, includes_removal: bool) -> bytes:
        """Return the value for Denied.proof."""

    def is_in_site(self, peer_id: int) -> bool: ...


class Admission:
    def __init__(self, tasks: TaskOwner, directory: MemberDirectory) -> None:
        self.denial_callbacks: list[Callable[[Denied], None]] = []
        self.on_unknown_peer: Callable[[Channel], Awaitable[None]] | None = None
        """May send requests on one channel of each UNKNOWN or UNENROLLED peer. The channel closes afterwards."""
        self.first_request_name = ""
        """The type name of the first request of on_unknown_peer."""
        self.on_unknown_proof: Callable[[bytes], None] = lambda proof: None
        """Receives the Denied.proof of an UNKNOWN or UNENROLLED peer."""
        self.get_removal_branch: Callable[[int], bytes] = lambda peer_id: b""
        self.get_halt_proof: Callable[[], bytes] = lambda: b""
        """Returns the Denied.proof that has halted this peer, which passes it on."""
        self.lacks_halt_proof: Callable[[], bool] = lambda: False
        self.fetch_halt_proof: Callable[[Channel], Awaitable[None]] | None = None
        """Replaces on_unknown_peer while lacks_halt_proof returns True, since a halted peer adopts no ledger."""
        self.key_generation = 0
        """The key generation of this peer's current certificate."""
        self.handshake_times: dict[int, float] = {}
        """When each member last proved a certificate that the roster accepts."""
        self.denied_connection_count = 0
        self.rate_limited_message_count = 0
        self._tasks = tasks
        self._directory = directory
        self._channels: dict[int, list[Channel]] = {}
        self._rate_limiter = RateLimiter(MESSAGES_PER_SECOND, MESSAGE_BURST_SIZE)
        self._unknown_channels: dict[int, Channel] = {}
        self._unknown_peer_times: dict[int, float] = {}
        self._proof_receivers: set[int] = set()
        self._denial: tuple[str, float] = "", -math.inf
        self._denial_log_time = -math.inf

    @property
    def denial_reason(self) -> str | None:
        """Why another peer has recently locked this one out. It is that peer's claim, not a committed fact."""
        reason, time = self._denial
        return reason if get_time() - time < DENIAL_SECONDS else None

    def record_unknown_peer(self, peer_id: int) -> None:
        if self._directory.get_access(peer_id, 0) is Access.UNKNOWN:
            self._unknown_peer_times[peer_id] = get_time()

    def list_unknown_peers(self) -> list[int]:
        """Return the ids that have proved a certificate within DENIAL_SECONDS, and are still beyond the roster."""
        return [
            peer_id
            for peer_id, time in self._unknown_peer_times.items()
            if get_time() - time < DENIAL_SECONDS and self._directory.get_access(peer_id, 0) is Access.UNKNOWN
        ]

    def add_channel(self, channel: Channel) -> None:
        """At MAX_CONNECTIONS_PER_PEER, close the channel with the oldest received_time, which is probably dead."""
        channels = self._channels.setdefault(channel.peer_id, [])
        open_channels = [item for item in channels if item.is_open]
        channels.append(channel)
        if not self.check_channel(channel, is_new=True):
            self.record_unknown_peer(channel.peer_id)
            return
        self.handshake_times[channel.peer_id] = get_time()
        if len(open_channels) >= MAX_CONNECTIONS_PER_PEER:
            min(open_channels, key=lambda item: item.received_time).close()

    def remove_channel(self, channel: Channel) -> None:
        self._channels[channel.peer_id].remove(channel)
        if not self._channels[channel.peer_id]:
            del self._channels[channel.peer_id]

    def check_channel(self, channel: Channel, is_new: bool = False) -> bool:
        """Return whether the other end is a member. Otherwise the channel closes, at once if it is DENIED.

        A denial has the signed removal only with is_new, since a proof delays the close and so keeps queued data.
        """
        key_generation = channel.connection.key_generation
        access = self._get_access(channel)
        if access is Access.MEMBER or not channel.is_open:
            return channel.is_open
        ask = self.fetch_halt_proof if self.lacks_halt_proof() else self.on_unknown_peer
        if access is Access.DENIED:
            self._deny_channel(channel, key_generation, includes_removal=is_new)
        elif ask is None or self.get_halt_proof():
            self._close_unknown_channel(channel)
        elif channel.peer_id not in self._unknown_channels:
            self._unknown_channels[channel.peer_id] = channel
            self._tasks.spawn(self._ask_unknown_peer(channel, ask))
        elif channel is not self._unknown_channels[channel.peer_id]:
            self._close_unknown_channel(channel)
        return False

    def _get_access(self, channel: Channel) -> Access:
        connection = channel.connection
        return self._directory.get_access(
            channel.peer_id, connection.key_generation, connection.is_provisional
        )

    def on_unknown_request(self, channel: Channel, type_name: str) -> None:
        """If both ends run on_unknown_peer, neither answers, and the timeout would close channel before the proof."""
        if type_name == self.first_request_name and self._get_proof(channel.peer_id):
            self._close_unknown_channel(channel)

    def accepts_unknown_proof(self, channel: Channel) -> bool:
        """A DENIED peer may replay a recovery that the operator has abandoned. See also is_awaited_denial."""
        return (
            self._get_access(channel) in (Access.UNKNOWN, Access.UNENROLLED) and not self.lacks_halt_proof()
        )

    def _deny_channel(self, channel: Channel, key_generation: int, includes_removal: bool) -> None:
        self.denied_connection_count += 1
        peer_id = channel.peer_id
        if self._directory.get_address(peer_id) is None:
            reason = "this peer was removed from the roster"
        elif self._get_access(channel) is Access.UNENROLLED:
            reason = "no committed change has enrolled this peer's certificate"
        else:
            reason = "this peer's certificate was superseded by a later one"
        proof = self._get_proof(peer_id, includes_removal)
        denied = Denied(reason, key_generation, proof, self.get_removal_branch(peer_id))
        self._send_denial(channel, denied)

    def _close_unknown_channel(self, channel: Channel) -> None:
        if not channel.is_open:
            return
        if self._get_access(channel) is Access.UNENROLLED:
            self._deny_channel(channel, channel.connection.key_generation, includes_removal=False)
        elif proof := self._get_proof(channel.peer_id):
            self._send_denial(channel, Denied("", NO_KEY_GENERATION, proof))
        else:
            channel.close()

    def _get_proof(self, peer_id: int, includes_removal: bool = False) -> bytes:
        if peer_id in self._proof_receivers:
            return b""
        return self.get_halt_proof() or self._directory.get_removal_proof(peer_id, includes_removal)

    def _send_denial(self, channel: Channel, denied: Denied) -> None:
        channel.send(denied)
        if denied.proof:
            # close() would discard the unsent proof. is_open blocks other frames until the receiver closes.
            channel.is_open = False
            self._proof_receivers.add(channel.peer_id)
            self._tasks.spawn(self._close_after_proof(channel))
        else:
            channel.close()

    async def _close_after_proof(self, channel: Channel) -> None:
        await asyncio.sleep(PROOF_TIMEOUT_SECONDS)
        self._proof_receivers.remove(channel.peer_id)
        channel.close()

    def close_unauthorized(self) -> None:
        """Apply a new roster to the open channels: links, pooled ones, and those that never sent a frame."""
        for channels in list(self._channels.values()):
            for channel in list(channels):
                self.check_channel(channel)

    def is_awaited_denial(self, type_name: str) -> bool:
        """A halted peer knows no member, but needs the signed recovery in a denial to halt other peers."""
        return type_name == Denied.__name__ and self.lacks_halt_proof()

    def admit_message(self, channel: Channel) -> bool:
        """Return whether a request or notification is within the rate limit of its sender."""
        is_admitted = self._rate_limiter.admit_event(channel.peer_id, channel.received_time)
        self.rate_limited_message_count += not is_admitted
        return is_admitted

    def on_denied(self, channel: Channel, message: Denied) -> None:
        """Ignore the denial of an earlier key_generation, which does not apply to the renewed certificate."""
        if message.key_generation >= self.key_generation:
            if get_time() - self._denial_log_time >= DENIAL_SECONDS:
                logger.error("locked out by peer %d: %r", channel.peer_id, message.reason)
                self._denial_log_time = get_time()
            self._denial = message.reason, get_time()
        channel.close()
        for callback in self.denial_callbacks:
            callback(message)

    async def _ask_unknown_peer(self, channel: Channel, ask: Callable[[Channel], Awaitable[None]]) -> None:
        try:
            await ask(channel)
        except OSError as error:
            logger.debug("peer %d, which is not in the roster, did not answer: %s", channel.peer_id, error)
        finally:
            del self._unknown_channels[channel.peer_id]
        self._close_unknown_channel(channel)
