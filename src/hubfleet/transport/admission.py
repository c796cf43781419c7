"""Access control by the roster, and per-peer limits on connections and messages, for a messenger's channels."""

import asyncio
import enum
import logging
import math
from collections.abc import Awaitable, Callable
from typing import Annotated, Protocol, TypeAlias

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

EpochValue: TypeAlias = tuple[int, int, bytes]
"""A ledger.epoch.Epoch, which this layer only compares."""
LOWEST_EPOCH: EpochValue = 0, 0, b""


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
    epoch: EpochValue = LOWEST_EPOCH
    """That of the sender's ledger. The roster of a lower epoch than the receiver's locks nobody out."""
    required_epoch: EpochValue = LOWEST_EPOCH
    """Above epoch if the sender is suspended. It can send no report, but a recovery must still exceed this value."""
    removal_version: Annotated[int, msgspec.Meta(ge=0)] = 0
    """The roster version that the removal has installed, or 0. Pins may lie between it and the signed version."""


class EpochNotice(Message, frozen=True):
    """The sender's installed epoch (rule S11). It is handled whatever the sender's Access: only the signature counts.

    A member that reports a lower epoch is then sent the recovery. Any other peer gets it unasked.
    """

    epoch: EpochValue
    recovery: Annotated[bytes, msgspec.Meta(max_length=MAX_PROOF_BYTES)] = b""


class MemberDirectory(Protocol):
    """The transport's view of the current roster and its epoch."""

    @property
    def ledger_epoch(self) -> EpochValue: ...

    @property
    def installed_epoch(self) -> EpochValue: ...

    @property
    def required_epoch(self) -> EpochValue: ...

    def encode_recovery(self) -> bytes:
        """Return the value for EpochNotice.recovery."""

    def receive_recovery(self, data: bytes) -> None:
        """Raises ValueError if data is malformed, or lacks the signature of the admin key."""

    def get_access(self, peer_id: int, key_generation: int, is_provisional: bool = False) -> Access:
        """Called for every frame, with the identity in the sender's certificate."""

    def get_address(self, peer_id: int) -> str | None:
        """Return None if peer_id is not enrolled."""

    def get_name(self, peer_id: int) -> str: ...

    def get_removal_proof(self, peer_id: int) -> bytes:
        """Return the value for Denied.proof."""

    def is_in_site(self, peer_id: int) -> bool: ...

    def is_dialable(self, peer_id: int) -> bool: ...

    def get_site(self, peer_id: int) -> str | None: ...

    @property
    def is_outbound_only(self) -> bool: ...


class Admission:
    def __init__(self, tasks: TaskOwner, directory: MemberDirectory) -> None:
        self.denial_callbacks: list[Callable[[Denied], None]] = []
        self.on_unknown_peer: Callable[[Channel], Awaitable[None]] | None = None
        """May send requests on one channel of a peer that is no member, which closes afterwards. A DENIED peer is
        asked only while this one is suspended, since a later epoch may enrol it."""
        self.get_removal_branch: Callable[[int], bytes] = lambda peer_id: b""
        self.get_removal_version: Callable[[int], int] = lambda peer_id: 0
        self.key_generation = 0
        """The key generation of this peer's current certificate."""
        self.handshake_times: dict[int, float] = {}
        """When each member last proved a certificate that the roster accepts."""
        self.required_epochs: dict[int, EpochValue] = {}
        """The latest Denied.required_epoch of each member that has locked this peer out."""
        self.denied_connection_count = 0
        self.rate_limited_message_count = 0
        self._tasks = tasks
        self._directory = directory
        self._channels: dict[int, list[Channel]] = {}
        self._rate_limiter = RateLimiter(MESSAGES_PER_SECOND, MESSAGE_BURST_SIZE)
        self._unknown_channels: dict[int, Channel] = {}
        self._unknown_peer_times: dict[int, float] = {}
        self._lingering_peers: set[int] = set()
        """A peer that is locked out gets proofs on one connection per PROOF_TIMEOUT_SECONDS."""
        self._denial: tuple[str, float] = "", -math.inf
        self._denial_log_time = -math.inf

    @property
    def denial_reason(self) -> str | None:
        """Why another peer has recently locked this one out. It is that peer's claim, not a committed fact."""
        reason, time = self._denial
        return reason if get_time() - time < DENIAL_SECONDS else None

    @property
    def _is_suspended(self) -> bool:
        return self._directory.ledger_epoch < self._directory.required_epoch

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
        if self._get_access(channel) is not Access.MEMBER and channel.peer_id not in self._lingering_peers:
            self._send_recovery(channel)
        elif (epoch := self._directory.installed_epoch) > LOWEST_EPOCH:
            channel.send(EpochNotice(epoch))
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
        access = self._get_access(channel)
        if access is Access.MEMBER or not channel.is_open:
            return channel.is_open
        if self.on_unknown_peer is None or (access is Access.DENIED and not self._is_suspended):
            self._refuse_channel(channel, may_linger=is_new)
        elif channel.peer_id not in self._unknown_channels:
            self._unknown_channels[channel.peer_id] = channel
            self._tasks.spawn(self._ask_unknown_peer(channel, self.on_unknown_peer))
        elif channel is not self._unknown_channels[channel.peer_id]:
            self._refuse_channel(channel, may_linger=False)
        return False

    def _get_access(self, channel: Channel) -> Access:
        connection = channel.connection
        return self._directory.get_access(
            channel.peer_id, connection.key_generation, connection.is_provisional
        )

    def _refuse_channel(self, channel: Channel, may_linger: bool) -> None:
        peer_id, access = channel.peer_id, self._get_access(channel)
        if not channel.is_open:
            return
        if access in (Access.MEMBER, Access.UNKNOWN):
            channel.close()
            return
        self.denied_connection_count += 1
        if self._directory.get_address(peer_id) is None:
            reason = "this peer was removed from the roster"
        elif access is Access.UNENROLLED:
            reason = "no committed change has enrolled this peer's certificate"
        else:
            reason = "this peer's certificate was superseded by a later one"
        may_linger &= peer_id not in self._lingering_peers
        proof = self._directory.get_removal_proof(peer_id) if may_linger else b""
        epochs = self._directory.ledger_epoch, self._directory.required_epoch
        branch, version = self.get_removal_branch(peer_id), self.get_removal_version(peer_id)
        channel.send(Denied(reason, channel.connection.key_generation, proof, branch, *epochs, version))
        if may_linger:
            self._start_lingering(channel)
        else:
            channel.close()

    def _start_lingering(self, channel: Channel) -> None:
        """close() would discard an unsent proof or recovery of either end. Only an EpochNotice passes from now on."""
        channel.is_open = False
        self._lingering_peers.add(channel.peer_id)
        self._tasks.spawn(self._end_lingering(channel))

    async def _end_lingering(self, channel: Channel) -> None:
        await asyncio.sleep(PROOF_TIMEOUT_SECONDS)
        self._lingering_peers.discard(channel.peer_id)
        channel.close()

    def _send_recovery(self, channel: Channel, other_epoch: EpochValue = LOWEST_EPOCH) -> bool:
        """Return whether the signed recovery was sent."""
        epoch = self._directory.installed_epoch
        if is_due := other_epoch < epoch and channel.is_open:
            channel.send(EpochNotice(epoch, self._directory.encode_recovery()))
        return is_due

    def announce_epoch(self) -> None:
        """Call this after an epoch has increased."""
        if not self._is_suspended:
            self._denial = "", -math.inf
        for channels in self._channels.values():
            for channel in channels:
                channel.send(EpochNotice(self._directory.installed_epoch))

    def on_epoch_notice(self, channel: Channel, notice: EpochNotice) -> None:
        """Raises ValueError for an invalid recovery."""
        epoch = self._directory.installed_epoch
        if notice.epoch <= epoch:
            self._send_recovery(channel, notice.epoch)
        elif notice.recovery:
            self._directory.receive_recovery(notice.recovery)
        else:
            channel.send(EpochNotice(epoch))
        if notice.recovery and notice.epoch >= epoch and not channel.is_open:
            channel.close()  # The other end lingers for this recovery, and needs none.

    def close_unauthorized(self) -> None:
        """Apply a new roster to the open channels: links, pooled ones, and those that never sent a frame."""
        for channels in list(self._channels.values()):
            for channel in list(channels):
                self.check_channel(channel)

    def admit_message(self, channel: Channel) -> bool:
        """Return whether a request or notification is within the rate limit of its sender."""
        is_admitted = self._rate_limiter.admit_event(channel.peer_id, channel.received_time)
        self.rate_limited_message_count += not is_admitted
        return is_admitted

    def on_denied(self, channel: Channel, message: Denied) -> None:
        """Ignore the denial of an earlier key_generation, which does not apply to the renewed certificate."""
        if self._send_recovery(channel, message.epoch):
            self._start_lingering(channel)
        else:
            channel.close()
        self.required_epochs[channel.peer_id] = message.required_epoch
        if message.epoch < self._directory.ledger_epoch:
            return
        if message.key_generation >= self.key_generation:
            if get_time() - self._denial_log_time >= DENIAL_SECONDS:
                logger.error("locked out by peer %d: %r", channel.peer_id, message.reason)
                self._denial_log_time = get_time()
            self._denial = message.reason, get_time()
        for callback in self.denial_callbacks:
            callback(message)

    async def _ask_unknown_peer(self, channel: Channel, ask: Callable[[Channel], Awaitable[None]]) -> None:
        try:
            await ask(channel)
        except OSError as error:
            logger.debug("peer %d, which is not in the roster, did not answer: %s", channel.peer_id, error)
        finally:
            del self._unknown_channels[channel.peer_id]
        self._refuse_channel(channel, may_linger=True)
