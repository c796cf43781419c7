"""What every component of one peer shares: its identity, its runtime and the latest ledger that it knows."""

import bisect
import random
from collections.abc import Callable, Sequence

import msgspec

from hubfleet.integrity.faults import FaultTable
from hubfleet.ledger.change import SIGNATURE_PURPOSE, Change, SignedChange
from hubfleet.ledger.fork import Branches, may_vote
from hubfleet.ledger.genesis import Genesis
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.roster import Member, Roster
from hubfleet.runtime.tasks import Signal, TaskOwner
from hubfleet.storage.disk import Disk
from hubfleet.storage.write_failures import WriteFailures
from hubfleet.transport.admission import MAX_PROOF_BYTES, Access
from hubfleet.transport.keyring import Keyring, is_generation_accepted
from hubfleet.transport.messenger import Messenger
from hubfleet.transport.network import Network
from hubfleet.transport.transfer_engine import TransferEngine

NO_TIMELINE_ID = b"none"
"""No timeline has this id, so a peer that awaits it never adopts another round."""


def encode_proof(changes: Sequence[SignedChange]) -> bytes:
    """Return a Denied.proof with the last of changes that fit in MAX_PROOF_BYTES, or b"" if there is none."""
    while len(proof := msgspec.msgpack.encode(changes)) > MAX_PROOF_BYTES:
        changes = changes[1:]
    return proof if changes else b""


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
    ) -> None:
        self.peer_id = peer_id
        self.genesis = genesis
        self.ledger = Ledger.from_genesis(genesis)
        """Known to be committed, though possibly not yet on this peer's disk."""
        self.settings = self.roster.settings.clamp_heartbeat_interval()
        """roster.settings, with the heartbeat interval that is in effect. Every timeout follows these."""
        self._min_heartbeat_interval = 0.0
        self.branches: Branches = ()
        """The sides of a fork that no recovery has settled yet (rule S11)."""
        self.awaited_timeline_id: bytes | None = None
        """Set while the peer is frozen for a recovery: it adopts only a ledger of this timeline."""
        self.ledger_changed = Signal()
        self.roster_changed = Signal()
        """Notified after ledger_changed, if the ledger has a new roster version."""
        self._joining = (
            {member.id: member for member in genesis.checkpoint.joining} if genesis.checkpoint else {}
        )
        self.may_adopt: Callable[[Ledger], bool] = lambda ledger: True
        self.faults = FaultTable(peer_id, lambda: self.ledger, lambda: self.settings.failure_timeout)
        self.disk = disk
        self.write_failures = WriteFailures()
        self.rng = rng
        self.keyring = keyring
        self.get_unix_time = get_unix_time
        """The wall clock. Only the founding of a fleet reads it (rule S10), never a timeout or a vote."""
        self.tasks = TaskOwner()
        self.messenger = Messenger(peer_id, network, self.tasks, self, self.settings.request_timeout, keyring)
        self.transfer_engine = TransferEngine(
            self.messenger, self.is_in_site, self.ledger.record.body.model.size
        )
        self.roster_changed.subscribe(self.messenger.admission.close_unauthorized)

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
    def is_halted(self) -> bool:
        """Whether a recovery has removed this peer, whose rounds may then belong to an abandoned history."""
        return self.awaited_timeline_id == NO_TIMELINE_ID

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
        member = self.roster.all_by_id.get(peer_id)
        return member is not None and member.site == self.member.site

    def verify_change(self, change: SignedChange | None) -> None:
        """Raise ValueError unless change is None or has the signature of this fleet's admin key."""
        if change and not self.keyring.verify_admin(SIGNATURE_PURPOSE, change.data, change.signature):
            raise ValueError("the roster change is not signed with this fleet's admin key")

    def decode_change(self, change: SignedChange) -> Change:
        """Raises ValueError if change is malformed, or lacks the signature of this fleet's admin key."""
        self.verify_change(change)
        return change.decode()

    def decode_proof(self, proof: bytes) -> list[Change]:
        """Return the changes in a Denied.proof. Raises ValueError if it is malformed, or a signature is invalid."""
        return list(map(self.decode_change, msgspec.msgpack.decode(proof, type=list[SignedChange])))

    def adopt(self, ledger: Ledger) -> None:
        """Move to a later round of this branch. Any other ledger is ignored (promise P4 and rule S11)."""
        current = self.ledger
        is_descendant = ledger.round > current.round and ledger.may_descend_from(current)
        if is_descendant and self.may_adopt(ledger):
            is_roster_changed = ledger.roster.version != self.roster.version
            if ledger.timeline_id != current.timeline_id:
                self.branches = ()
            self.ledger = ledger
            self._update_settings()
            self.ledger_changed.notify()
            if is_roster_changed:
                self.roster_changed.notify()

    def set_min_heartbeat_interval(self, seconds: float) -> None:
        self._min_heartbeat_interval = seconds
        self._update_settings()

    def _update_settings(self) -> None:
        self.settings = self.roster.settings.clamp_heartbeat_interval(self._min_heartbeat_interval)
        self.messenger.request_timeout = self.settings.request_timeout

    def get_access(self, peer_id: int, key_generation: int, is_provisional: bool = False) -> Access:
        roster = self.ledger.roster
        if self.is_halted:
            return Access.UNKNOWN  # A wiped member could not tell this peer's ledger from the fleet's.
        if self._is_id_taken:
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

    def get_removal_proof(self, peer_id: int, includes_removal: bool) -> bytes:
        """Return the encoded list of the signed recoveries that may exclude peer_id, or b"" if there is none.

        Besides removing peer_id, a recovery may have abandoned a history that enrolled a peer with that id.
        With includes_removal, the list also has an ordinary change that has removed peer_id.
        """
        removal_round, entries = self.roster.find_removal_round(peer_id), self.ledger.recoveries.values()
        changes = [entry.signed for entry in entries if removal_round is None or entry.round <= removal_round]
        if includes_removal:
            removals = [entry.signed for entry in self.ledger.changes if entry.round == removal_round]
            changes = [signed for signed in removals if signed not in changes] + changes
        return encode_proof(changes)

    def get_address(self, peer_id: int) -> str | None:
        member = self.roster.by_id.get(peer_id)
        return member.address if member and not self._is_id_taken else None
