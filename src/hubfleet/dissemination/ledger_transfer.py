"""Fetches a later ledger from another peer. Only the signed changes are transferred, never a roster.

A peer that skips rounds receives their record hashes, which prove that its own record is an ancestor (rule S11).
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from itertools import chain

import msgspec

from hubfleet.context import PeerContext
from hubfleet.ledger.change import MAX_CHANGE_BYTES, CommittedChange
from hubfleet.ledger.fork import list_outvoting_branches
from hubfleet.ledger.ledger import Ledger, Snapshot, StoredCommit
from hubfleet.ledger.record import Digest, RoundNumber
from hubfleet.runtime.buffers import DIGEST_SIZE, Buffer
from hubfleet.store.files import UNPROVEN_DIRECTORY
from hubfleet.store.round_store import RoundStore
from hubfleet.transport.channel import Channel, Message, RefusedError
from hubfleet.transport.keyring import is_generation_accepted
from hubfleet.transport.messenger import Reply

logger = logging.getLogger(__name__)

MAX_PAGE_BYTES = MAX_CHANGE_BYTES
MAX_PAGE_HASH_COUNT = 2**14  # 256 KiB, about the size of a snapshot at 4,000 peers.
SIGNATURES_PER_ITERATION = 256  # Of the event loop. A page can have over 10,000 changes.
MAX_STEPPED_ROUND_COUNT = 2  # A peer that is further behind skips to the latest round.


class GetLedger(Message, frozen=True):
    known_round: RoundNumber
    known_version: RoundNumber
    must_skip: bool = False
    received_hash_count: RoundNumber = 0
    known_hash: Digest | None = None
    """The record hash of known_round. On a conflict no snapshot is sent, since it could not be adopted."""
    is_comparison: bool = False
    """The sender is on another branch, and adopts nothing. It may not know yet that this one has a quorum."""


class LedgerUpdate(Message, frozen=True):
    """The next commit after known_round, or else a snapshot that skips to the latest."""

    commit: StoredCommit | None = None
    snapshot: Snapshot | None = None
    changes: tuple[CommittedChange, ...] = ()
    """The changes after known_version. Without a snapshot, there are more changes or hashes."""
    hashes: bytes = b""
    """A page of the record hashes from known_round on. The snapshot has the last page."""
    commit_hash: bytes = b""
    """The hash that the sender knows for commit, whose record may have been damaged since."""


class GetRecordHash(Message, frozen=True):
    """Answered with the hash of the receiver's record of round, or None if it cannot tell."""

    round: RoundNumber


async def fetch_record_hash(context: PeerContext, source: Channel, round_number: int) -> bytes | None:
    """Raises OSError."""
    timeout = context.settings.request_timeout
    (record_hash,), _ = await source.call(GetRecordHash(round_number), tuple[Digest | None], timeout)
    return record_hash


def is_sender_enrolled(channel: Channel, ledger: Ledger) -> bool:
    """Return whether the roster of ledger accepts the certificate of the other end of channel."""
    connection, roster = channel.connection, ledger.roster
    return channel.peer_id in roster.by_id and is_generation_accepted(
        connection.key_generation, connection.is_provisional, roster.get_key_generation(channel.peer_id)
    )


class LedgerTransfer:
    def __init__(self, context: PeerContext, store: RoundStore, is_fenced: Callable[[], bool]) -> None:
        self.compare_unknown_peer: Callable[[Channel], Awaitable[None]] | None = None
        """Called if an unknown peer has sent no ledger that descends from this peer's."""
        self._is_fenced = is_fenced
        self._context = context
        self._store = store
        self._provisioned_round = context.ledger.round
        self._unproven_round: int | None = None
        context.messenger.serve(GetLedger, self._serve_ledger)
        context.messenger.admission.on_unknown_peer = self._ask_unknown_peer

    @property
    def is_ancestry_unproven(self) -> bool:
        """Whether the catch-up waits because a neighbour has found no record of this peer's round."""
        return self._unproven_round == self._context.ledger.round

    async def fetch_ledger(self, source: Channel, must_skip: bool = False) -> Ledger:
        """Return a descendant of this peer's ledger. Raises OSError, or ValueError if source has none."""
        later = await self._receive_ledger(source, self._context.ledger, must_skip)
        if later.commit.is_kept_proposal:
            # Unless that recovery takes effect, a majority can still commit another record.
            raise RefusedError(
                f"peer {source.peer_id} has round {later.round} only from an unfinished recovery"
            )
        # After damage to the state file, the stored records are ahead of the ledger, and show this peer's branch.
        store = self._store
        stored = await store.read_commit(later.round)
        # An intact state file names every reported round, so a record ahead of it binds the peer to no branch.
        if (
            stored is None
            and self._is_fenced()
            and any(
                number > later.round and store.has_record(number)
                for number in chain(store.recent_rounds, store.archived_rounds)
            )
        ):
            successor = await store.read_commit(later.round + 1)
            if successor is None or successor.record.body.parent_hash != later.record.hash:
                raise ValueError(f"no stored record proves round {later.round} of peer {source.peer_id}")
        if stored and stored.record.hash != later.record.hash:
            raise ValueError(f"peer {source.peer_id} has another record of round {later.round}")
        return later

    async def fetch_whole_ledger(self, source: Channel) -> Ledger:
        """Return the ledger of source, which may be of another branch. Raises OSError or ValueError."""
        genesis = msgspec.structs.replace(self._context.genesis, checkpoint=None)
        return await self._receive_ledger(
            source, Ledger.from_genesis(genesis), must_skip=True, is_comparison=True
        )

    async def _receive_ledger(
        self, source: Channel, ledger: Ledger, must_skip: bool, is_comparison: bool = False
    ) -> Ledger:
        context = self._context
        changes: list[CommittedChange] = []
        hashes, received = bytearray(), set[bytes]()
        while True:
            request = GetLedger(
                ledger.round,
                ledger.roster.version + len(changes),
                must_skip,
                len(hashes) // DIGEST_SIZE,
                ledger.record.hash,
                is_comparison,
            )
            update, _ = await source.call(request, LedgerUpdate, context.settings.request_timeout)
            if update.commit:
                commit = update.commit.to_commit()
                if commit.record.hash != update.commit_hash:
                    raise ValueError(f"peer {source.peer_id} sent a damaged record of round {commit.round}")
                context.verify_change(commit.record.body.change)
                return ledger.advance(commit)
            for entry in update.changes:
                version = ledger.roster.version + len(changes)
                if (
                    context.decode_change(entry.signed).base_version > version
                    or entry.signed.data in received
                ):
                    raise ValueError(f"peer {source.peer_id} sent roster changes out of order")
                changes.append(entry)
                received.add(entry.signed.data)
                if len(changes) % SIGNATURES_PER_ITERATION == 0:
                    await asyncio.sleep(0)
            hashes += update.hashes
            if update.snapshot:
                later = ledger.skip_to(update.snapshot, changes, bytes(hashes))
                if 0 < ledger.round < later.ancestry.first_round:
                    await self._check_migrated_round(source, ledger, later)
                return later
            if not update.changes and not update.hashes:
                raise ValueError(f"peer {source.peer_id} has no descendant of round {ledger.round}")

    async def _check_migrated_round(self, source: Channel, ledger: Ledger, later: Ledger) -> None:
        """Store versions 1 and 2 kept no list of hashes, so source looks this one round up in its archive.

        A peer at its provisioned round has followed no branch, and has no earlier ledger to start from.
        A pruned round has no proof, and the fleet needs none of this peer's rounds, so they are set aside.
        A frozen survivor's rounds are part of the signed recovery, whose lost peers may have held the proof.
        """
        record_hash = await fetch_record_hash(self._context, source, ledger.round)
        if record_hash not in (None, ledger.record.hash):
            raise ValueError(f"peer {source.peer_id} has another record of round {ledger.round}")
        if record_hash or ledger.round == self._provisioned_round:
            return
        self._unproven_round = ledger.round
        if ledger.round < later.roster.oldest_record_round:
            await self._store.link_unproven_rounds()
            logger.warning(
                "round %d is pruned, so its branch is unknown; this peer's rounds are kept in data/%s",
                ledger.round,
                UNPROVEN_DIRECTORY,
            )
        elif self._context.frozen_epoch.timeline_id not in later.recoveries:
            raise RefusedError(f"peer {source.peer_id} reaches no record that proves round {ledger.round}")

    async def _ask_unknown_peer(self, channel: Channel) -> None:
        """Adopt the ledger of an unknown peer if its signed changes enrol that peer. No known member may be alive."""
        try:
            ledger = await self.fetch_ledger(channel, must_skip=True)
        except (ValueError, RecursionError):
            if self.compare_unknown_peer:
                await self.compare_unknown_peer(channel)
            return
        if is_sender_enrolled(channel, ledger):
            self._context.adopt(ledger)

    async def _serve_ledger(self, sender: int, request: GetLedger, payload: Buffer) -> Reply:
        ledger = self._context.ledger
        is_conflicting = request.known_hash and ledger.is_conflicting(request.known_round, request.known_hash)
        if ledger.round <= request.known_round or is_conflicting:
            return LedgerUpdate(), b""
        outvoting = list_outvoting_branches(self._context.branches, ledger)
        if not request.is_comparison and any(
            request.known_round < branch.first_round for branch in outvoting
        ):
            raise RefusedError("another branch of the history has a quorum")
        is_near = ledger.round - request.known_round <= MAX_STEPPED_ROUND_COUNT and not request.must_skip
        if (timeline := ledger.roster.timeline) and timeline.first_round > request.known_round + 1:
            is_near = False  # A suspended peer adopts no commit of an earlier epoch.
        if is_near and (commit := self._store.find_cached_commit(request.known_round + 1)):
            return LedgerUpdate(commit=StoredCommit.from_commit(commit), commit_hash=commit.record.hash), b""
        changes, size = ledger.changes[request.known_version :], 0
        for index, entry in enumerate(changes):
            size += len(entry.signed.data) + len(entry.signed.signature)
            if index and size > MAX_PAGE_BYTES:
                return LedgerUpdate(changes=changes[:index]), b""
        start_round = max(request.known_round, ledger.ancestry.first_round) + request.received_hash_count
        if ledger.round - start_round > MAX_PAGE_HASH_COUNT:
            hashes = ledger.ancestry.get_hashes(start_round, start_round + MAX_PAGE_HASH_COUNT)
            return LedgerUpdate(changes=changes, hashes=hashes), b""
        return LedgerUpdate(snapshot=ledger.to_snapshot(start_round), changes=changes), b""
