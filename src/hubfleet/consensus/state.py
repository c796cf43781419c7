"""The state file: this peer's promise, vote, fence and ledger, replaced atomically as one value.

The roster is not in it. The log of roster changes is a SegmentedLog, and so are the full blocks of the ancestry.
"""

import asyncio
import itertools
import logging
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from typing import NamedTuple

import msgspec

from hubfleet.consensus.paxos import Acceptor
from hubfleet.consensus.registry import Registry
from hubfleet.context import PeerContext
from hubfleet.errors import ConfigurationError
from hubfleet.ledger.change import CommittedChange, SignedChange, apply_legacy_changes
from hubfleet.ledger.epoch import FIRST_EPOCH, Epoch
from hubfleet.ledger.fork import Branches
from hubfleet.ledger.genesis import UNUSED_MARKER
from hubfleet.ledger.ledger import Ledger, Snapshot, StoredCommit
from hubfleet.ledger.record import Commit
from hubfleet.runtime.buffers import DIGEST_SIZE
from hubfleet.runtime.tasks import Signal
from hubfleet.storage.disk import Disk, is_out_of_space
from hubfleet.storage.durable import (
    STORE_VERSION,
    CorruptionError,
    StoreFormatError,
    decode_with_checksum,
    encode_with_checksum,
    is_damage,
)
from hubfleet.storage.segmented_log import SegmentedLog, SegmentT, read_segments
from hubfleet.storage.unique_file import (
    find_identity,
    is_same_identity,
    read_unique_file,
    replace_unique_file,
)
from hubfleet.store.files import ARCHIVE_DIRECTORY, RECENT_DIRECTORY
from hubfleet.store.round_store import RoundStore, compute_disk_timeout

logger = logging.getLogger(__name__)

STATE_PATH = "state"
CHANGES_PATH = "changes"
ANCESTRY_PATH = "ancestry"
SEGMENT_CHANGE_COUNT = 512
SEGMENT_HASH_COUNT = 4096
"""A file of either log grows to about 64 kB."""
FIRST_MARKING_STORE_VERSION = 3
"""Earlier versions did not mark a replaced state file, so only its directory exposes a hard-link backup."""
FIRST_ACTIVATING_STORE_VERSION = 4
LAST_PORTABLE_STORE_VERSION = 4
"""Up to this version, a command could prepare a store so that a copy of it started without a fence."""
LEGACY_FREEZE_REASON = "frozen by"
"""Up to store version 4, a freeze replaced any fence with one whose reason starts with this."""
MAX_UNSAVED_COMMIT_COUNT = 4


class Fence(msgspec.Struct, frozen=True):
    """Rule S7: this peer may have forgotten a promise or a vote."""

    reason: str
    highest_round: int | None = None
    """H, once a quorum read has shown it. The fence ends when the peer holds round H + 1."""
    roster_version: int = 0
    """The roster that the quorum read was counted against. H does not outlive it."""
    timeline_id: bytes = b""
    """The recovery whose freeze order has found this fence. No earlier store can have voted in it, so it ends the
    fence. A restored copy of this store gets another fence."""


class State(msgspec.Struct, frozen=True):
    fleet_id: bytes
    peer_id: int
    identity: str | None
    """The identity of the file itself, which a restored copy does not share. None in a portable store."""
    is_unused: bool
    """The directory is as it was provisioned, and may be a re-imaged one (rule S10)."""
    fence: Fence | None
    snapshot: Snapshot
    acceptor: Acceptor
    held_round: int
    awaited_timeline_id: bytes | None = msgspec.field(default=None, name="awaited_lineage_id")
    """Only up to store version 4: the peer was frozen for this recovery, or halted by another."""
    branches: Branches = ()
    first_abandoned_round: int | None = None
    """Set from learning that a recovery abandoned snapshot, until the files of those rounds are moved aside."""
    incarnation: int | None = 0
    """None until a quorum read has shown which incarnation this store must exceed."""
    registry: Registry = Registry()
    is_activated: bool = False
    """A quorum has registered incarnation. Until then, another store of this peer may take its place unnoticed."""
    claim_id: int | None = None
    """Set from the claim or migration of a store of incarnation 0 until its first activation."""
    halt_proof: bytes = b""
    """Only in store version 4: the encoded list of signed changes that had halted this peer."""
    installed_recovery: SignedChange | None = None
    """None if it is the latest recovery of snapshot."""
    frozen_epoch: Epoch = FIRST_EPOCH
    is_moved: bool = False
    """Only up to store version 4: a portable store that no quorum has confirmed yet, even after its first start."""
    own_base_rounds: tuple[int, ...] = ()
    """Includes the base round of every update that this store has acknowledged and snapshot has not settled.
    The round of snapshot is always listed, so that an update for the latest model needs no write."""


def read_changes(read: Callable[[str], bytes]) -> tuple[CommittedChange, ...]:
    """Return the stored log. read takes a path under data/. Raises OSError or ValueError."""
    return tuple(itertools.chain(*read_segments(read, CHANGES_PATH, tuple[CommittedChange, ...])))


class _StoredLedger(NamedTuple):
    ledger: Ledger
    change_segments: Sequence[Sequence[CommittedChange]] = ()
    hash_segments: Sequence[bytes] = ()


def _read_state(disk: Disk) -> tuple[State, int, str, bool]:
    """Return the state, its store version, its file's identity, and whether that is the latest file written."""
    (data, is_replaced), identity = read_unique_file(disk, STATE_PATH), disk.get_identity(STATE_PATH)
    state, version = decode_with_checksum(data, State), data[DIGEST_SIZE]
    if version < FIRST_MARKING_STORE_VERSION and state.identity is not None:
        is_replaced = is_replaced or disk.is_relinked(STATE_PATH)
    if state.incarnation and version < FIRST_ACTIVATING_STORE_VERSION:
        state = msgspec.structs.replace(state, is_activated=True)
    if version <= LAST_PORTABLE_STORE_VERSION:
        # Another copy of a portable store may have voted before the registration of this one.
        is_registering = bool(state.incarnation) and not state.is_activated and state.fence is None
        is_replaced |= state.is_moved or is_registering
        branches = tuple(item for item in state.branches if any(item.record_hash))  # Zeros named no branch.
        state = msgspec.structs.replace(state, branches=branches)
    is_same_file = is_same_identity(state.identity, identity) if state.identity else state.is_unused
    return state, version, identity, is_same_file and not is_replaced


class DurableState:
    """The attributes change in memory first; save returns when all changes so far are durable."""

    def __init__(self, context: PeerContext, store: RoundStore, fleet_id: bytes) -> None:
        self.acceptor = Acceptor(context.ledger.round + 1)
        self.previous_acceptor: Acceptor | None = None
        """The acceptor that the latest change of the ledger replaced. None for the ledger of the state file."""
        self.fence: Fence | None = None
        self.is_unused = False
        """The directory may be a re-imaged one, which only the fleet can tell (rule S10)."""
        self.incarnation: int | None = 0
        self.is_activated = False
        self.is_unfenced_copy = False
        """A recovery has ended the fence before the registration, so another store may still supersede this one."""
        self.claim_id: int | None = None
        """load keeps the value that the process has set, unless the store has one or needs none."""
        self.registry = Registry()
        self.own_base_rounds: set[int] = set()
        """Those of the loaded state and of later submissions. Each write removes the closed keys."""
        self.saved: State | None = None
        """The latest value that is known to be durable."""
        self.loaded_version = STORE_VERSION
        """The store version of the state file at the start."""
        self.held_round = -1
        self.saved_held: Commit | None = None
        """The latest held round that the state file names. A store restored from before that write is fenced."""
        self.first_abandoned_round: int | None = None
        self.storage_error: str | None = None
        self.space_error_count = 0
        """How many of the reported errors were for a lack of space."""
        self.changed = Signal()
        self._context = context
        self._store = store
        # After a storage error, the next state write may need the space of the rounds in between.
        store.get_published_round = lambda: self.held_round if self.storage_error else self.saved_held_round
        self._fleet_id = fleet_id
        self._held: Commit | None = None
        self._unsaved_commits: list[Commit] = []
        self._written_base_rounds: tuple[int, ...] = ()
        """State.own_base_rounds of the latest write that has begun."""
        self._requested_generation = 0
        self._saved_generation = 0
        self._is_fence_saved = False
        self._retried_error: str | None = None
        """The error of the running retry_disk_operation, which a write of the state file does not clear."""
        self._identity: str | None = None
        self._saved_roster_version = context.roster.version
        self._saved_block_count = 0
        self._read_ledgers: dict[StoredCommit, _StoredLedger] = {}
        """The result of read_ledger, so that load does not replay the log again."""
        self._change_log = SegmentedLog(context.disk, CHANGES_PATH, SEGMENT_CHANGE_COUNT)
        self._hash_log = SegmentedLog(context.disk, ANCESTRY_PATH, SEGMENT_HASH_COUNT * DIGEST_SIZE)
        self._requested = Signal()
        context.ledger_changed.subscribe(self._on_ledger_changed)

    @property
    def has_unsynced_copy(self) -> bool:
        """Whether the peer must not vote yet, since the operator may then delete the source of the copy."""
        return self._store.is_copy and bool(self._store.unsynced_rounds)

    @property
    def is_unregistered_copy(self) -> bool:
        return self.incarnation is None or (self.incarnation > 0 and not self.is_activated)

    @property
    def saved_held_round(self) -> int:
        return self.saved_held.round if self.saved_held else -1

    @property
    def is_claim_saved(self) -> bool:
        """Whether the state file shows the store as in use, with the current incarnation and activation."""
        saved = self.saved
        return bool(
            saved
            and not saved.is_unused
            and (saved.incarnation, saved.is_activated) == (self.incarnation, self.is_activated)
            and saved.claim_id == self.claim_id
        )

    async def load(self) -> bool:
        """Read the state, or set a fence. Return whether the state must be saved before anything else."""
        context, disk = self._context, self._context.disk
        try:
            state, self.loaded_version, self._identity, is_original = await disk.run(
                lambda: _read_state(disk)
            )
            if (state.fleet_id, state.peer_id) != (self._fleet_id, context.peer_id):
                raise ConfigurationError("the data directory belongs to another peer or another fleet")
            if state.first_abandoned_round is not None:
                state = self._discard_ledger(state)
            with self.refuse_failed_migration():
                stored = self._read_ledgers.pop(state.snapshot.commit, None) or await self._load_ledger(
                    state.snapshot
                )
        except StoreFormatError:
            raise
        except FileNotFoundError:
            names = await disk.run(lambda: disk.list_directory("."))
            self.is_unused = UNUSED_MARKER in names and not {RECENT_DIRECTORY, ARCHIVE_DIRECTORY} & set(names)
            if not self.is_unused:
                self.fence_lost_store("the store is missing")
            return True
        except (OSError, ValueError) as error:
            if isinstance(error, OSError) and not is_damage(error):
                raise ConfigurationError(f"cannot read the state file: {error}") from error
            self.fence_lost_store(f"the state file is damaged: {error}")
            return True
        context.adopt(stored.ledger)
        self._saved_roster_version = context.roster.version
        self._change_log.resume(stored.change_segments, context.roster.version)
        if stored.hash_segments:
            self._saved_block_count = len(blocks := context.ledger.ancestry.blocks)
            self._hash_log.resume(stored.hash_segments, sum(map(len, blocks)))
        self.fence, self.is_unused, self.is_activated = state.fence, state.is_unused, state.is_activated
        self.incarnation, self.registry, self.saved = state.incarnation, state.registry, state
        self.own_base_rounds, self._written_base_rounds = set(state.own_base_rounds), state.own_base_rounds
        if not state.is_unused and (state.claim_id or state.is_activated or state.incarnation != 0):
            self.claim_id = state.claim_id
        self.is_unfenced_copy = self.fence is None and self.is_unregistered_copy
        if state.acceptor.round > context.ledger.round:
            self.acceptor = state.acceptor
        self.held_round = state.held_round
        context.branches, self.first_abandoned_round = state.branches, state.first_abandoned_round
        self._load_epochs(state)
        if not is_original:
            self.fence_lost_store("the store is a restored copy")
        return not is_original

    async def read_ledger(self) -> Ledger:
        """Return the ledger that load would adopt, or the provisioned one if load would fail. Changes nothing."""
        disk = self._context.disk
        with suppress(OSError, ValueError, StoreFormatError):
            state, *_ = await disk.run(lambda: _read_state(disk))
            if state.fleet_id == self._fleet_id and state.first_abandoned_round is None:
                self._read_ledgers[state.snapshot.commit] = stored = await self._load_ledger(state.snapshot)
                return stored.ledger
        return self._context.ledger

    def _load_epochs(self, state: State) -> None:
        context = self._context
        context.frozen_epoch = state.frozen_epoch
        proof = msgspec.msgpack.decode(state.halt_proof, type=list[SignedChange]) if state.halt_proof else []
        for signed in filter(None, (state.installed_recovery, *proof)):
            context.install_recovery(signed)
        if state.awaited_timeline_id is not None and not context.is_suspended:
            # That recovery's generation is unknown.
            context.frozen_epoch = context.ledger.epoch.get_successor()
            if self.fence and self.fence.reason.startswith(LEGACY_FREEZE_REASON):
                self.fence = Fence(
                    "the store was frozen before the upgrade", timeline_id=state.awaited_timeline_id
                )

    @contextmanager
    def refuse_failed_migration(self) -> Iterator[None]:
        """In a store of an earlier version, a failed replay of intact files is no evidence of damage."""
        try:
            yield
        except ValueError as error:
            if self.loaded_version == STORE_VERSION:
                raise
            raise StoreFormatError(
                f"the store of version {self.loaded_version} is intact, but does not replay in this release: "
                f"{error}. It is unchanged; see the upgrade steps in CHANGELOG.md"
            ) from error

    def fence_lost_store(self, reason: str) -> None:
        """The original may still exist, so this store must supersede it before it votes."""
        self.incarnation = None
        self.set_fence(reason)

    def _discard_ledger(self, state: State) -> State:
        """Return state with the provisioned ledger. The fence stays, but its H was of the abandoned branch."""
        return msgspec.structs.replace(
            state,
            snapshot=self._context.ledger.to_snapshot(),
            fence=state.fence and msgspec.structs.replace(state.fence, highest_round=None),
            acceptor=self.acceptor,
            held_round=-1,
            branches=(),
        )

    async def _load_ledger(self, snapshot: Snapshot) -> _StoredLedger:
        """Raises CorruptionError or ValueError if snapshot, with the log of changes, is not a valid ledger."""
        provisioned = self._context.ledger
        body = snapshot.commit.to_commit().record.body
        if body.round < provisioned.round:
            return _StoredLedger(provisioned)
        change_segments: list[tuple[CommittedChange, ...]] = []
        unchanged_rosters = provisioned.roster, apply_legacy_changes(provisioned.roster, ())
        if all(body.roster_digest != roster.digest for roster in unchanged_rosters):
            change_segments = await self._read_log(CHANGES_PATH, tuple[CommittedChange, ...])
        hash_segments: list[bytes] = []
        size = (body.round - snapshot.ancestry_first_round) * DIGEST_SIZE - len(snapshot.ancestor_hashes)
        if body.ancestry_digest and size:
            hash_segments = await self._read_log(ANCESTRY_PATH, bytes)
        changes = list(itertools.chain(*change_segments))[provisioned.roster.version :]
        ledger = provisioned.skip_to(snapshot, changes, b"".join(hash_segments)[:size])
        return _StoredLedger(ledger, change_segments, hash_segments)

    async def _read_log(self, path: str, segment_type: type[SegmentT]) -> list[SegmentT]:
        disk = self._context.disk
        try:
            return await disk.run(lambda: read_segments(disk.read, path, segment_type))
        except FileNotFoundError:
            raise CorruptionError(f"the file {path!r} is missing") from None

    def set_fence(self, reason: str, timeline_id: bytes = b"") -> None:
        logger.warning("fenced: %s", reason)
        if self.is_unused:
            self.is_unused, self.incarnation = False, None
        self.fence, self._is_fence_saved = Fence(reason, timeline_id=timeline_id), False
        self.request_save()
        self.changed.notify()

    def report_error(self, error: OSError) -> None:
        if self.storage_error is None:
            logger.error("cannot use the data directory: %s", error)
        self.storage_error = str(error)
        self.space_error_count += is_out_of_space(error)
        self.request_save()  # The next success clears the error.
        self.changed.notify()

    async def retry_disk_operation(self, operation: Callable[[], Awaitable[None]]) -> None:
        """Run operation once per heartbeat_interval until it succeeds. Each OSError sets storage_error."""
        while True:
            try:
                await operation()
                break
            except OSError as error:
                self.report_error(error)
                self._retried_error = self.storage_error
                await asyncio.sleep(self._context.heartbeat_interval)
        if self._retried_error:
            self._retried_error = None
            self.request_save()

    def set_held(self, commit: Commit) -> None:
        """Request a save for each new round, or a hard-link backup from before it has the current state file."""
        if commit.round < self.held_round and self.fence is None:
            return  # The later round is unreadable, and may have been reported (promise P4).
        self._held = commit
        if commit.round > self.held_round:
            self.held_round = commit.round
            self.request_save()
        elif self.saved and commit.round <= self.saved.held_round:
            self.saved_held = commit

    def request_save(self) -> int:
        self._requested_generation += 1
        self._requested.notify()
        return self._requested_generation

    async def save(self) -> None:
        """Return once the current state is durable. Failed writes are retried without limit."""
        generation = self.request_save()
        await self.changed.wait_until(lambda: self._saved_generation >= generation)

    def has_saved_base_round(self, base_round: int) -> bool:
        """Return whether the state file lists base_round, whether or not a running write replaces it."""
        saved_rounds = self.saved.own_base_rounds if self.saved else ()
        return base_round in saved_rounds and base_round in self._written_base_rounds

    def add_commit(self, commit: Commit) -> None:
        self._unsaved_commits = [*self._unsaved_commits[-MAX_UNSAVED_COMMIT_COUNT:], commit]
        self.request_save()

    def _on_ledger_changed(self) -> None:
        self.previous_acceptor = self.acceptor if self.saved else None
        self.acceptor = Acceptor(self._context.ledger.round + 1)
        self.add_commit(self._context.ledger.commit)

    async def run(self) -> None:
        context = self._context
        while True:
            await self._requested.wait_until(lambda: self._saved_generation < self._requested_generation)
            if self.storage_error:
                await asyncio.sleep(self._context.heartbeat_interval)
            # A hung disk raises no error, so without this timeout the peer would stay eligible as hub and relay.
            timeout = compute_disk_timeout(context.settings)
            timeout_error = TimeoutError(f"a write has not finished in {timeout:.0f} s")
            timer = asyncio.get_running_loop().call_later(timeout, self.report_error, timeout_error)
            try:
                await self._write()
            except OSError as error:
                self.report_error(error)
            finally:
                timer.cancel()

    async def _save_commits(self, commits: list[Commit]) -> None:
        await self._store.save_commits(commits)
        for commit in commits:
            self._unsaved_commits = [item for item in self._unsaved_commits if item is not commit]

    async def _write(self) -> None:
        context, disk = self._context, self._context.disk
        # A fence is durable before anything else is written. Otherwise records come first: the state
        # that forgets a vote is written only after the commit that makes the vote obsolete.
        is_first_write = self._saved_generation == 0 and (self.fence is not None or self.is_unused)
        saves_commits = not is_first_write and (self.fence is None or self._is_fence_saved)
        # A peer that cannot store a model cannot vote, so a write of the state file alone must not clear that error.
        probe_error = await self._store.probe_after_failed_write() if saves_commits else None
        if saves_commits:
            # This write can then name that round as held.
            await self._save_commits(self._unsaved_commits[:1])
        generation, fence, held = self._requested_generation, self.fence, self._held
        ledger = context.ledger
        self.own_base_rounds = {
            item for item in self.own_base_rounds if ledger.settled.is_open((context.peer_id, item))
        }
        self._written_base_rounds = tuple(sorted({*self.own_base_rounds, ledger.round}))
        state = State(
            self._fleet_id,
            context.peer_id,
            None,
            self.is_unused,
            fence,
            ledger.to_snapshot(ledger.ancestry.tail_round),
            self.acceptor,
            self.held_round,
            branches=context.branches,
            first_abandoned_round=self.first_abandoned_round,
            incarnation=self.incarnation,
            registry=self.registry,
            is_activated=self.is_activated,
            claim_id=self.claim_id,
            installed_recovery=context.installed_recovery if context.installed_epoch > ledger.epoch else None,
            frozen_epoch=context.frozen_epoch,
            own_base_rounds=self._written_base_rounds,
        )

        if saves_commits:
            # Only the commits up to state, or rounds that are faster than the disk would postpone it for ever.
            await self._save_commits(self._unsaved_commits)
        is_claimed, expected_identity = self.is_claim_saved and self.incarnation is not None, self._identity

        def write_state() -> tuple[State, str]:
            # A state file that was moved away cannot be marked as replaced, so a new incarnation supersedes it.
            is_displaced = is_claimed and expected_identity not in (None, find_identity(disk, STATE_PATH))
            value = msgspec.structs.replace(state, incarnation=None) if is_displaced else state
            return value, replace_unique_file(
                disk,
                STATE_PATH,
                lambda identity: encode_with_checksum(msgspec.structs.replace(value, identity=identity)),
            )

        if ledger.roster.version > self._saved_roster_version:
            # The log comes first. A state that is older than the log ignores the newer entries.
            await disk.run(lambda: self._change_log.append(lambda index: ledger.changes[index:]))
            self._saved_roster_version = ledger.roster.version
        if len(blocks := ledger.ancestry.blocks) > self._saved_block_count:
            await disk.run(
                lambda: self._hash_log.append(lambda offset: b"".join(blocks[offset // len(blocks[0]) :]))
            )
            self._saved_block_count = len(blocks)
        self._identity = None  # A write that fails may have replaced the file.
        state, self._identity = await disk.run(write_state)
        if state.incarnation is None and is_claimed:
            logger.warning("the state file was moved or replaced while the peer was running")
            self.incarnation = None
        self.saved, self._saved_generation = state, generation
        self.storage_error = self._retried_error or probe_error
        self.saved_held = held or self.saved_held
        self._is_fence_saved = bool(fence and self.fence and fence.reason == self.fence.reason)
        if self._unsaved_commits or probe_error:
            self.request_save()
        self.changed.notify()
