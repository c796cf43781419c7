"""Copies a later ledger from another peer. A roster never travels: only the signed changes do."""

from hubfleet.context import PeerContext
from hubfleet.distribution.round_store import RoundStore
from hubfleet.ledger.change import MAX_CHANGE_BYTES, CommittedChange
from hubfleet.ledger.ledger import Ledger, Snapshot, StoredCommit
from hubfleet.ledger.record import RoundNumber
from hubfleet.runtime.buffers import Buffer
from hubfleet.transport.channel import Channel, Message
from hubfleet.transport.messenger import Reply

MAX_PAGE_BYTES = MAX_CHANGE_BYTES
MAX_STEPPED_ROUND_COUNT = 2  # A peer that is further behind skips to the latest round.


class GetLedger(Message, frozen=True):
    known_round: RoundNumber
    known_version: RoundNumber
    must_skip: bool = False


class LedgerUpdate(Message, frozen=True):
    """The next commit after known_round, or else a snapshot that skips to the latest."""

    commit: StoredCommit | None = None
    snapshot: Snapshot | None = None
    changes: tuple[CommittedChange, ...] = ()
    """The changes after known_version. Without a snapshot, there are more."""


class LedgerTransfer:
    def __init__(self, context: PeerContext, store: RoundStore) -> None:
        self._context = context
        self._store = store
        context.messenger.serve(GetLedger, self._serve_ledger)
        context.messenger.admission.on_unknown_peer = self._ask_unknown_peer

    async def fetch_ledger(self, source: Channel, must_skip: bool = False) -> Ledger:
        """Return a later ledger of source. Raises OSError, or ValueError if it has no valid one."""
        context, ledger = self._context, self._context.ledger
        changes: list[CommittedChange] = []
        while True:
            request = GetLedger(ledger.round, ledger.roster.version + len(changes), must_skip)
            update, _ = await source.call(request, LedgerUpdate, context.settings.request_timeout)
            if update.commit:
                commit = update.commit.to_commit()
                context.verify_change(commit.record.body.change)
                return ledger.advance(commit)
            for entry in update.changes:
                context.verify_change(entry.signed)
                if entry.signed.decode().base_version != ledger.roster.version + len(changes):
                    raise ValueError(f"peer {source.peer_id} sent roster changes out of order")
                changes.append(entry)
            if update.snapshot:
                return ledger.skip_to(update.snapshot, changes)
            if not update.changes:
                raise ValueError(f"peer {source.peer_id} has no round after {ledger.round}")

    async def _ask_unknown_peer(self, channel: Channel) -> None:
        """A peer that missed changes may know no live member. It trusts a newcomer that the log enrols."""
        try:
            ledger = await self.fetch_ledger(channel, must_skip=True)
        except (ValueError, RecursionError):
            return
        if channel.peer_id in ledger.roster.by_id:
            self._context.adopt(ledger)

    async def _serve_ledger(self, sender: int, request: GetLedger, payload: Buffer) -> Reply:
        ledger = self._context.ledger
        if ledger.round <= request.known_round:
            return LedgerUpdate(), b""
        is_near = ledger.round - request.known_round <= MAX_STEPPED_ROUND_COUNT and not request.must_skip
        if (lineage := ledger.roster.lineage) and lineage.first_round > request.known_round + 1:
            is_near = False  # A peer that is frozen for a recovery adopts no commit of the old lineage.
        if is_near and (commit := self._store.find_cached_commit(request.known_round + 1)):
            return LedgerUpdate(commit=StoredCommit.from_commit(commit)), b""
        changes, size = ledger.changes[request.known_version :], 0
        for index, entry in enumerate(changes):
            size += len(entry.signed.data) + len(entry.signed.signature)
            if index and size > MAX_PAGE_BYTES:
                return LedgerUpdate(changes=changes[:index]), b""
        return LedgerUpdate(snapshot=ledger.to_snapshot(), changes=changes), b""
