"""What every component of one peer shares: its identity, its runtime and the latest ledger that it knows."""

import bisect
import random
from collections.abc import Callable
from contextlib import suppress

import msgspec

from hubfleet.errors import UnavailableError
from hubfleet.fault_table import FaultTable
from hubfleet.ledger.change import SIGNATURE_PURPOSE, Change, SignedChange
from hubfleet.ledger.epoch import FIRST_EPOCH, Epoch
from hubfleet.ledger.fork import Branches, may_vote
from hubfleet.ledger.genesis import Genesis
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.replacement import ModelFormat
from hubfleet.ledger.roster import Member, Roster
from hubfleet.runtime.memory_limit import COPY_BUFFER_COUNT, MemoryLimit
from hubfleet.runtime.tasks import Signal, TaskOwner
from hubfleet.storage.disk import Disk
from hubfleet.storage.write_failures import WriteFailures
from hubfleet.transport.admission import Access
from hubfleet.transport.keyring import Keyring, is_generation_accepted
from hubfleet.transport.messenger import Messenger
from hubfleet.transport.network import Network
from hubfleet.transport.pacer import MIN_BYTES_PER_SECOND
from hubfleet.transport.transfer_engine import TransferEngine

MAX_DOWNLOAD_SECONDS = 42.0  # Of one model, under promise P4 at the default heartbeat interval.


class RestartRequiredError(Exception):
    """Ends Peer.run, since one Peer has one Layout, and its ledger never moves to a lower round.

    The caller must construct a new Peer, with start_ledger.
    """

    def __init__(self, reason: str, start_ledger: Ledger | None = None) -> None:
        super().__init__(reason)
        self.start_ledger = start_ledger


class PeerContext:
    """Implements admission.MemberDirectory."""

    def __init__(
        self,
        peer_id: int,
        genesis: Genesis,
        network: Network,
        disk: Disk,
        rng: random.Random,
        keyring: Keyring,
        get_unix_time: Callable[[], float],
        start_ledger: Ledger | None,
    ) -> None:
        self.peer_id = peer_id
        self.genesis = genesis
        self.ledger = Ledger.from_genesis(genesis)
        """Known to be committed, though possibly not yet on this peer's disk."""
        self.model_format: ModelFormat = (start_ledger or self.ledger).find_model_format(genesis)
        self.is_store_open = False
        """From then on, ledger always has model_format. A ledger with another one restarts the peer."""
        self.settings = self.roster.settings.clamp_heartbeat_interval()
        """roster.settings, with the heartbeat interval that is in effect. Every timeout follows these."""
        self._min_heartbeat_interval = 0.0
        self.branches: Branches = ()
        """The sides of a fork that no recovery has settled yet (rule S11)."""
        self.installed_recovery = self.ledger.last_recovery
        """The highest signed recovery that this peer has verified, whether or not its ledger has it."""
        self.installed_epoch = self.ledger.epoch
        """That of installed_recovery, and never below that of ledger."""
        self.frozen_epoch = FIRST_EPOCH
        """The highest freeze order that this peer has obeyed, until its ledger has reached that epoch."""
        self.epoch_changed = Signal()
        """Notified when installed_epoch, frozen_epoch or the epoch of ledger increases."""
        self.ledger_changed = Signal()
        self.roster_changed = Signal()
        """Notified after ledger_changed, if the ledger has a new roster version."""
        self._joining = (
            {member.id: member for member in genesis.checkpoint.joining} if genesis.checkpoint else {}
        )
        self.may_adopt: Callable[[Ledger], bool] = lambda ledger: True
        self.faults = FaultTable(peer_id, lambda: self.ledger, lambda: self.settings.failure_timeout)
        self.measure_memory_limit: Callable[[], MemoryLimit] = MemoryLimit
        self.memory_limit = MemoryLimit()
        """The latest result of measure_memory_limit."""
        self.memory_shortage: str | None = None
        """Why this peer does not train or reduce with model_format. It still votes for what it can store."""
        self.congested_sites: set[str] = set()
        """Those that have measured that their link is thin. CongestionMonitor maintains it."""
        self.disk = disk
        self.write_failures = WriteFailures()
        self.rng = rng
        self.keyring = keyring
        self.get_unix_time = get_unix_time
        """The wall clock. Only the bootstrap of a fleet reads it (rule S10), never a timeout or a vote."""
        self.tasks = TaskOwner()
        self.messenger = Messenger(peer_id, network, self.tasks, self, self.settings.request_timeout, keyring)
        model_size = (start_ledger or self.ledger).record.body.model.size
        member = (start_ledger or self.ledger).roster.by_id.get(peer_id)
        downlink_mbit = (member.downlink_mbit if member else None) or 0.0
        self.transfer_engine = TransferEngine(self.messenger, self.is_in_site, model_size, downlink_mbit)
        self.roster_changed.subscribe(self.messenger.admission.close_unauthorized)
        self.epoch_changed.subscribe(self.messenger.admission.announce_epoch)

    @property
    def roster(self) -> Roster:
        return self.ledger.roster

    @property
    def heartbeat_interval(self) -> float:
        return self.settings.heartbeat_interval

    @property
    def member(self) -> Member:
        """This peer's entry, also before its enrolment and after its removal."""
        return self.ledger.roster.all_by_id.get(self.peer_id) or self._joining[self.peer_id]

    @property
    def downlink_bytes_per_second(self) -> float:
        """The stated rate. In a congested site, it is at most the lowest rate that promise P4 covers."""
        rate = self.member.downlink_bytes_per_second
        if self.member.site not in self.congested_sites:
            return rate
        return min(rate, max(MIN_BYTES_PER_SECOND, self.ledger.record.body.model.size / MAX_DOWNLOAD_SECONDS))

    @property
    def is_enrolled(self) -> bool:
        return self.peer_id in self.ledger.roster.by_id and not self._is_id_taken

    @property
    def _is_id_taken(self) -> bool:
        """Whether peer_id was enrolled for another name. The certificate of an earlier release does not show that."""
        if not (joining := self._joining.get(self.peer_id)):
            return False
        return self.ledger.roster.all_by_id.get(self.peer_id, joining).name != joining.name

    @property
    def is_removed(self) -> bool:
        return not self.is_enrolled and self.peer_id in self.ledger.roster.all_by_id

    @property
    def ledger_epoch(self) -> Epoch:
        return self.ledger.epoch

    @property
    def required_epoch(self) -> Epoch:
        """The lowest epoch of a ledger that this peer may adopt."""
        return max(self.installed_epoch, self.frozen_epoch)

    @property
    def is_suspended(self) -> bool:
        return self.ledger.epoch < self.required_epoch

    @property
    def is_stopped(self) -> bool:
        """Whether rule S11 forbids this peer to vote, and to acknowledge an update."""
        return self.is_suspended or self.is_stopped_by_fork

    @property
    def is_stopped_by_fork(self) -> bool:
        """Whether a fork is known, and this peer is not on the only branch with a quorum."""
        return not may_vote(self.branches, self.ledger)

    @property
    def site_peer_ids(self) -> list[int]:
        """The enrolled peers of this peer's site, and in any case this peer."""
        peer_ids = self.roster.by_site.get(self.member.site, [])
        return peer_ids if self.is_enrolled else [*peer_ids, self.peer_id]

    def is_in_site(self, peer_id: int) -> bool:
        """Return whether peer_id is in this peer's site."""
        member = self.ledger.roster.all_by_id.get(peer_id)
        return member is not None and member.site == self.member.site

    def get_site(self, peer_id: int) -> str | None:
        member = self.ledger.roster.all_by_id.get(peer_id)
        return member.site if member else None

    @property
    def is_outbound_only(self) -> bool:
        return self.roster.is_outbound_only(self.peer_id)

    def is_dialable(self, peer_id: int) -> bool:
        """Return False for a peer of another, outbound-only site, whose address means nothing here."""
        return not self.roster.is_outbound_only(peer_id) or self.is_in_site(peer_id)

    def verify_change(self, change: SignedChange | None) -> None:
        """Raise ValueError unless change is None, or has the signature of this fleet's admin key or of its signer.

        A signer can change only pins and config, and apply_changes refuses one that the roster does not list.
        """
        if change is None or self.keyring.verify_admin(SIGNATURE_PURPOSE, change.data, change.signature):
            return
        with suppress(ValueError):
            decoded = change.decode()
            if not decoded.needs_admin_key and self.keyring.verify_key(
                decoded.signer, SIGNATURE_PURPOSE, change.data, change.signature
            ):
                return
        raise ValueError("the roster change is not signed with this fleet's admin key")

    def decode_change(self, change: SignedChange) -> Change:
        """Raises ValueError if change is malformed, or lacks the signature of this fleet's admin key."""
        self.verify_change(change)
        return change.decode()

    def install_recovery(self, signed: SignedChange) -> None:
        """Raise installed_epoch to that of signed, whose signature the caller has verified."""
        if (epoch := signed.decode().epoch) > self.installed_epoch:
            self.installed_recovery, self.installed_epoch = signed, epoch
            self.epoch_changed.notify()

    def encode_recovery(self) -> bytes:
        return msgspec.msgpack.encode(self.installed_recovery)

    def receive_recovery(self, data: bytes) -> None:
        self.verify_change(signed := msgspec.msgpack.decode(data, type=SignedChange))
        self.install_recovery(signed)

    def adopt(self, ledger: Ledger) -> None:
        """Move to a later round of this branch. Any other ledger is ignored (promise P4 and rule S11)."""
        current = self.ledger
        is_descendant = ledger.round > current.round and ledger.may_descend_from(current)
        if is_descendant and ledger.epoch >= self.required_epoch and self.may_adopt(ledger):
            is_roster_changed = ledger.roster.version != self.roster.version
            if is_roster_changed and self.is_store_open and self.has_other_format(ledger):
                self.tasks.spawn(self.check_model_format(ledger))
                return
            if ledger.epoch != current.epoch:
                self.branches, self.installed_recovery, self.installed_epoch = (
                    (),
                    ledger.last_recovery,
                    ledger.epoch,
                )
            self.ledger = ledger
            self._update_settings()
            self.ledger_changed.notify()
            if is_roster_changed:
                self.roster_changed.notify()
            if ledger.epoch != current.epoch:
                self.epoch_changed.notify()

    def check_memory(self, buffer_bytes: int, buffer_count: int = COPY_BUFFER_COUNT) -> None:
        """Raise UnavailableError instead of allocating buffers for which the process might be killed."""
        if not self.memory_limit.has_room(buffer_bytes, buffer_count):
            raise UnavailableError(self.memory_limit.describe_shortage(buffer_bytes))

    def has_other_format(self, ledger: Ledger) -> bool:
        return ledger.find_model_format(self.genesis) != self.model_format

    async def check_model_format(self, ledger: Ledger) -> None:
        if self.has_other_format(ledger):
            raise RestartRequiredError(f"the model of round {ledger.round} has another format", ledger)

    def set_min_heartbeat_interval(self, seconds: float) -> None:
        self._min_heartbeat_interval = seconds
        self._update_settings()

    def _update_settings(self) -> None:
        self.settings = self.roster.settings.clamp_heartbeat_interval(self._min_heartbeat_interval)
        self.messenger.request_timeout = self.settings.request_timeout

    def get_access(self, peer_id: int, key_generation: int, is_provisional: bool = False) -> Access:
        roster = self.ledger.roster
        if self._joining and self._is_id_taken:
            return Access.UNKNOWN  # The other end would take this peer's answers for those of the member.
        if peer_id in roster.by_id:
            if is_generation_accepted(key_generation, is_provisional, roster.get_key_generation(peer_id)):
                return Access.MEMBER
            first_generation = self._get_enrolment_generation(peer_id)
            is_superseded = is_generation_accepted(key_generation, is_provisional, first_generation)
            return Access.DENIED if is_superseded else Access.UNENROLLED
        return Access.DENIED if peer_id < roster.id_count else Access.UNKNOWN

    def _get_enrolment_generation(self, peer_id: int) -> int:
        """Return the key generation with which peer_id was enrolled. peer_id must be below roster.id_count."""
        version = bisect.bisect_right(
            self.roster.list_versions(), peer_id, key=lambda parameters: parameters.id_count
        )
        if not version:
            return 0
        return self.ledger.changes[version - 1].signed.decode().key_generations.get(peer_id, 0)

    def get_name(self, peer_id: int) -> str:
        return self.roster.get_name(peer_id)

    def get_removal_proof(self, peer_id: int) -> bytes:
        """Return the encoded SignedChange that has removed peer_id, or b"" if there is none."""
        if (removal_round := self.roster.find_removal_round(peer_id)) is None:
            return b""
        return msgspec.msgpack.encode(self.ledger.changes[self.roster.get_version(removal_round)].signed)

    def get_address(self, peer_id: int) -> str | None:
        member = self.roster.by_id.get(peer_id)
        return member.address if member and not self._is_id_taken else None
