"""The vectors that this peer holds for the data path, from their first block until they are settled.

Updates are durable, in updates/. Everything else can be computed again from them, and lives in
scratch/ without fsync.

An update gets its final name only after its fsync has succeeded, and each start removes the files without
one. After a failed fsync Linux marks the pages clean, so a second fsync succeeds without writing them.
"""

import asyncio
import errno
import itertools
import logging
import math
import posixpath
from collections.abc import Callable, Coroutine, Sequence
from contextlib import suppress
from functools import partial
from typing import Any

from hubfleet.aggregation.encoding import VectorCodec, WrongSumError
from hubfleet.aggregation.manifest import Manifest
from hubfleet.aggregation.manifest_patch import MISMATCH_REASON, ManifestPatch, apply_patch
from hubfleet.aggregation.running_sum import MAX_SIZE_RATIO, RunningSum
from hubfleet.aggregation.vector_files import (
    CHECKSUM_ERROR_REASON,
    MAX_RUNNING_SUM_BYTES,
    UPDATE_DIRECTORY,
    Entry,
    EntryState,
    ReadBackError,
    VectorFiles,
    VectorKind,
    name_update,
)
from hubfleet.archive.space import check_voting_space
from hubfleet.codec.chunks import CorruptChunkError
from hubfleet.codec.quantization import RoundingError
from hubfleet.context import PeerContext
from hubfleet.fault_table import QUARANTINE_TIMEOUT_FACTOR
from hubfleet.ledger.record import UpdateKey, parse_update_key
from hubfleet.ledger.roster import COMMIT_INTERVAL_SECONDS
from hubfleet.model.layout import Layout
from hubfleet.overlay.plan import PHASE_ONE_HEARTBEATS, CurrentPlan, is_large_plan
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.memory_limit import PEER_BUFFER_COUNT
from hubfleet.runtime.tasks import ResultT, Signal, get_time, run_until_first
from hubfleet.storage.disk import BulkQueue, is_out_of_space
from hubfleet.storage.durable import (
    TEMPORARY_SUFFIX,
    CorruptionError,
    clean_directory,
    is_damage,
    suppress_read_only,
)
from hubfleet.store.round_store import compute_disk_timeout
from hubfleet.transport.channel import RefusedError

__all__ = ["CHECKSUM_ERROR_REASON", "UPDATE_DIRECTORY", "Entry", "VectorKind", "VectorStore"]

logger = logging.getLogger(__name__)

SCRATCH_DIRECTORY = "scratch"
GARBAGE_COLLECTION_HEARTBEATS = 10
UPDATE_CHECK_HEARTBEATS = 2
MAX_RELOAD_HEARTBEATS = 32


class VectorStore:
    def __init__(
        self,
        context: PeerContext,
        layout: Layout,
        current_plan: CurrentPlan,
        report_error: Callable[[OSError], None],
        probe_disk: Callable[[], object],
    ) -> None:
        """report_error is told when a write fails, and probe_disk is called when one takes long."""
        self.codec = VectorCodec(layout)
        self.chunk_layout, self.calculator = self.codec.chunk_layout, self.codec.calculator
        self.update_size = layout.vector_size
        """The encoded size of the largest recent update, on which the estimates of transfer times rest."""
        self.entries: dict[tuple[bytes, VectorKind], Entry] = {}
        self.closed_entries: dict[str, int] = {}
        """The ids of the updates whose keys are closed and that may have expired, whose files stay until
        release_closed. The value is the latest round after which each is known to have been open."""
        self.changed = Signal()
        self.input_offered = Signal()
        """Notified at each offer of an incomplete update or batch of another peer."""
        self.input_changed = Signal(self.changed)
        """Also notified at each write to an update or a batch."""
        self._unloaded_names: dict[str, bool] = {}
        """The files of open updates that are no entries, since they could not be read or looked damaged.
        The value says that the latest load found wrong content, or no file."""
        self._unsynced_paths: set[str] = set()
        """The final paths of the updates whose directory fsync has failed."""
        self._undeleted_paths: dict[str, None] = {}
        """The obsolete files that could not be deleted yet."""
        self._hung_timers: set[asyncio.TimerHandle] = set()
        """One for each call of run_on_disk that has exceeded the disk timeout."""
        self._overdue_timers: set[asyncio.TimerHandle] = set()
        self._previous_ledger = context.ledger
        self._context = context
        self.layout = layout
        self._report_error = report_error
        self._probe_disk = probe_disk
        self._current_plan = current_plan
        self._commit_time = self._space_error_time = -math.inf
        self._files = VectorFiles(context.disk, self.codec, context.peer_id, self._get_sum_limit)
        self._file_count = 0
        self._buffer_lock = asyncio.Lock()
        self._are_loaded_names_synced = True

    @property
    def can_read(self) -> bool:
        """False while the latest chunk could not be read back. No round then waits for this peer."""
        return self._files.can_read

    def list_complete(self, *kinds: VectorKind) -> list[Entry]:
        return [entry for entry in self.entries.values() if entry.is_complete and entry.kind in kinds]

    def find_update(self, update_id: str) -> Entry | None:
        entries = self.list_complete(VectorKind.UPDATE)
        return next((entry for entry in entries if entry.update_id == update_id), None)

    def count_held_updates(self) -> int:
        """Return the number of updates of which at least one chunk is here, alone or in a sum."""
        return len(
            {key for entry in self.entries.values() if entry.verified_chunks for key in entry.manifest.keys}
        )

    def list_unreadable_updates(self) -> dict[UpdateKey, str]:
        """Return the open keys and the ids of the durable updates that this peer cannot read now."""
        entries = self.list_complete(VectorKind.UPDATE)
        loaded = {entry.update_id for entry in entries if not entry.is_unreadable}
        names = [*self._unloaded_names, *(entry.update_id for entry in entries)]
        ids = {parse_update_key(name): name for name in names if name not in loaded}
        return {key: name for key, name in ids.items() if key and self._context.ledger.settled.is_open(key)}

    def list_unloaded_ids(self, key: UpdateKey) -> list[str]:
        """Return the ids of the updates of key whose files are here, but could not be loaded."""
        return [name for name in self._unloaded_names if parse_update_key(name) == key]

    def has_data(self, key: UpdateKey) -> bool:
        """Return whether an update of key can leave this peer without a sender: alone, in a sum, or once readable."""
        is_in_entry = any(
            key in entry.manifest.keys
            and not entry.is_shard
            and (entry.has_all_chunks or self.is_own_update(entry))
            for entry in self.entries.values()
        )
        return is_in_entry or any(
            parse_update_key(name) == key and not is_damaged
            for name, is_damaged in self._unloaded_names.items()
        )

    def is_open(self, manifest: Manifest) -> bool:
        """Return whether every update of manifest can still be included."""
        return all(map(self._context.ledger.settled.is_open, manifest.keys))

    def contains(self, entry: Entry) -> bool:
        return self.entries.get(entry.key) is entry

    async def run_while_present(
        self, entry: Entry, coroutine: Coroutine[Any, Any, ResultT]
    ) -> ResultT | None:
        """Return the result of coroutine, or None if entry is removed first."""

        async def wait_for_removal() -> None:
            await self.changed.wait_until(lambda: not self.contains(entry))

        return await run_until_first(coroutine, wait_for_removal())

    async def load(self) -> None:
        """Index the intact updates, and remove everything else."""
        disk = self._context.disk

        def prepare_directories() -> list[str]:
            clean_directory(disk, UPDATE_DIRECTORY)
            clean_directory(disk, SCRATCH_DIRECTORY, suffix="")
            self._are_loaded_names_synced = False
            with suppress_read_only():
                self._sync_loaded_names()
            names = disk.list_directory(UPDATE_DIRECTORY)
            return [name for name in names if not name.endswith(TEMPORARY_SUFFIX)]

        self._previous_ledger = self._context.ledger
        for name in await disk.run(prepare_directories):
            await self._try_load_update(name)

    def _sync_loaded_names(self) -> None:
        self._context.disk.sync_directory(UPDATE_DIRECTORY)
        self._context.disk.sync_directory(".")
        self._are_loaded_names_synced = True

    async def _try_load_update(self, name: str) -> None:
        """An unreadable or damaged file stays while its update is open: a read error can be transient."""
        disk, path, key = self._context.disk, f"{UPDATE_DIRECTORY}/{name}", parse_update_key(name)
        is_retry = name in self._unloaded_names
        try:
            if path in self._unsynced_paths:
                await disk.run(lambda: disk.sync_directory(UPDATE_DIRECTORY))
                self._unsynced_paths.discard(path)
            entry = await disk.run(lambda: self._files.read_update(path, evicts_cache=is_retry))
        except OSError as error:
            is_replaced = (
                key and key[1] < self._context.roster.last_replacement_round
            )  # It has another layout.
            if not (is_retry or is_replaced):
                logger.warning("cannot load the update file %s: %s", path, error)
            if key:
                self._unloaded_names[name] = isinstance(error, (CorruptionError, FileNotFoundError))
                return
            with suppress(OSError):
                await disk.run(lambda: disk.remove(path))
        else:
            self._remove_incomplete(entry.manifest)  # Its sender may never finish it.
            entry.used_time = get_time()
            if not (self.find_update(name) or self.entries.setdefault(entry.key, entry)).is_durable:
                return  # The fsync of a new copy may still fail.
        self._unloaded_names.pop(name, None)

    async def _reload_updates(self) -> None:
        """Each attempt reads whole files, so the delay doubles up to MAX_RELOAD_HEARTBEATS. A commit ends it."""
        context = self._context
        while True:
            await self.changed.wait_until(lambda: self._unloaded_names)
            delay_heartbeats = 1
            while self._unloaded_names:
                await context.ledger_changed.wait(delay_heartbeats * context.heartbeat_interval)
                delay_heartbeats = min(2 * delay_heartbeats, MAX_RELOAD_HEARTBEATS)
                for name in list(self._unloaded_names):
                    await self._try_load_update(name)
                    self._remove_settled()
                    self.changed.notify()

    def get_entry(self, manifest: Manifest, kind: VectorKind) -> Entry | None:
        """An update has one file name, so the first of its encodings to be complete stands for all others."""
        entry = self.entries.get((manifest.id, kind))
        return entry or (self.find_update(manifest.updates[0].id) if kind == VectorKind.UPDATE else None)

    def find_stream(self, stream_id: bytes, kind: VectorKind) -> Entry | None:
        """Return the first entry of a stream, whether its manifest is provisional or final."""
        entries = self.entries.values() if stream_id else ()
        return next((item for item in entries if item.stream_id == stream_id and item.kind == kind), None)

    def patch_entry(self, entry: Entry, patch: ManifestPatch) -> None:
        """Raises RefusedError. A write in progress is unaffected, since its chunks are already described."""
        manifest, described_count = apply_patch(self.codec, entry.manifest, entry.described_count, patch)
        if described_count == entry.described_count:
            return
        if described_count is None:
            if self.get_entry(manifest, entry.kind):
                raise RefusedError(MISMATCH_REASON)
            self.entries[manifest.id, entry.kind] = self.entries.pop(entry.key)
        entry.manifest, entry.described_count, entry.used_time = manifest, described_count, get_time()
        entry.chunk_layout = self.chunk_layout.with_sizes(manifest.chunk_sizes)
        if entry.has_all_chunks:
            entry.state = EntryState.COMPLETE
            self.changed.notify()

    def open_entry(
        self, manifest: Manifest, kind: VectorKind, stream_id: bytes = b"", described_count: int | None = None
    ) -> Entry:
        """Return the entry for manifest, empty if it is new. Raises RefusedError for invalid chunk sizes."""
        is_final = described_count is None
        if (
            entry := self.get_entry(manifest, kind) if is_final else self.find_stream(stream_id, kind)
        ) is None:
            chunk_layout = self.chunk_layout.with_sizes(manifest.chunk_sizes)
            if kind == VectorKind.UPDATE:
                self._remove_incomplete(manifest)
            self._file_count += 1
            directory = UPDATE_DIRECTORY if kind == VectorKind.UPDATE else SCRATCH_DIRECTORY
            path = f"{directory}/{self._file_count}{TEMPORARY_SUFFIX}"
            entry = Entry(manifest, kind, path, chunk_layout, stream_id, described_count)
            self.entries[entry.key] = entry
        entry.used_time = get_time()
        if not (entry.is_complete or entry.is_shard or self.is_own_update(entry)):
            self.input_offered.notify()
        return entry

    def is_own_update(self, entry: Entry) -> bool:
        return entry.kind == VectorKind.UPDATE and entry.manifest.updates[0].peer == self._context.peer_id

    def _remove_incomplete(self, manifest: Manifest) -> None:
        """Remove the partial copies of the update in manifest, in any encoding."""
        self.remove([item for item in self._list_partial_updates() if item.manifest.batch == manifest.batch])

    def _list_partial_updates(self) -> list[Entry]:
        return [
            item for item in self.entries.values() if item.kind == VectorKind.UPDATE and not item.is_complete
        ]

    def _get_sum_limit(self) -> int:
        return min(
            MAX_RUNNING_SUM_BYTES, self._context.memory_limit.compute_sum_bytes(self.layout.buffer_size)
        )

    def get_buffer_limit(self) -> int:
        """Return how many bytes of shards may be in memory. They share _get_sum_limit with their sums."""
        context, size = self._context, self.layout.vector_size
        has_room = context.memory_limit.has_room(self.layout.buffer_size, PEER_BUFFER_COUNT + 1)
        if not (context.settings.is_compact and has_room):
            return 0
        sum_bytes = int(MAX_SIZE_RATIO * size / context.roster.hub_count)
        return max(0, min(size, self._get_sum_limit() - sum_bytes))

    def get_free_buffer_bytes(self) -> int:
        return max(0, self.get_buffer_limit() - self._files.buffered_bytes)

    async def try_buffer_blocks(self, entry: Entry, blocks: range, payload: Buffer) -> bool:
        """Like write, for a shard that fits in memory. Return False if write must follow. Raises OSError.

        It computes on the event loop, one chunk per iteration: a thread spends as long again on passing the GIL.
        See journal/shards-in-memory.md.
        """
        chunk_layout, view = entry.chunk_layout, memoryview(payload)
        for index in chunk_layout.get_covering_chunks(blocks):
            whole = chunk_layout.get_blocks(range(index, index + 1))
            part = range(max(whole.start, blocks.start), min(whole.stop, blocks.stop))
            start = chunk_layout.get_offset(part) - chunk_layout.get_offset(blocks)
            data = view[start : start + chunk_layout.get_size(part)]
            if not self._can_buffer(entry, len(data)):
                return False
            async with self._buffer_lock:
                if not self._can_buffer(entry, len(data)):
                    return False
                self._buffer_blocks(entry, part, data)
                await asyncio.sleep(0)
        return self.contains(entry)

    def _can_buffer(self, entry: Entry, byte_count: int) -> bool:
        has_file = entry.state != EntryState.EMPTY or entry.lock.locked()
        is_eligible = entry.is_shard and self.contains(entry) and not has_file
        return is_eligible and byte_count < self.get_free_buffer_bytes()

    def _buffer_blocks(self, entry: Entry, blocks: range, data: Buffer) -> None:
        try:
            self._files.buffer_blocks(entry, blocks, data)
        except CorruptionError:
            self.remove([entry])
            raise
        entry.used_time = get_time()
        if entry.has_all_chunks:
            entry.state = EntryState.COMPLETE
            self.changed.notify()

    async def write(
        self, entry: Entry, blocks: range, parts: Sequence[Buffer], digests: Sequence[bytes] | None = None
    ) -> None:
        """Add blocks, the concatenation of parts, to entry. Raises OSError. Cancellation does not interrupt it.

        The last blocks of an update return once it is durable.
        """
        task = self._context.tasks.spawn(self._write(entry, blocks, parts, digests))
        if error := await asyncio.shield(task):
            try:
                raise error
            finally:
                del task, error  # The traceback has this frame, and that cycle would keep parts in memory.

    async def _write(
        self, entry: Entry, blocks: range, parts: Sequence[Buffer], digests: Sequence[bytes] | None
    ) -> OSError | None:
        disk, is_update = self._context.disk, entry.kind == VectorKind.UPDATE
        is_own_update = self.is_own_update(entry)
        # Received vectors leave space for this peer's own update.
        own_bytes = 0 if is_own_update else self.update_size
        queue = BulkQueue.SHARDS if entry.is_shard else BulkQueue.RELAY_INPUTS

        def sync_update() -> None:
            disk.sync_file(entry.path)
            disk.rename(entry.path, path := name_update(entry.manifest))
            entry.path = path
            disk.sync_directory(UPDATE_DIRECTORY)
            entry.state = EntryState.DURABLE if entry.is_complete else EntryState.SYNCED

        def write_blocks() -> None:
            if entry.state == EntryState.EMPTY:
                disk.create(entry.path)
                entry.state = EntryState.PARTIAL
            # A repeated request needs no space, and its failure would remove blocks that are confirmed.
            if any(index not in entry.digests or index in entry.buffers for index in blocks):
                check_voting_space(self._context, entry.chunk_layout.get_size(blocks) + own_bytes)
            self._files.write_blocks(entry, blocks, parts, digests)
            if is_own_update and entry.has_all_chunks:
                sync_update()

        async with entry.lock:
            if not self.contains(entry):
                return FileNotFoundError("the vector is no longer needed here")
            if entry.pending_rewrite:
                return OSError(errno.EIO, "the file of the update cannot be rewritten", entry.path)
            if entry.is_complete:
                try:
                    if not self._are_loaded_names_synced:  # The caller may acknowledge entry.
                        await self.run_on_disk(self._sync_loaded_names)
                except OSError as error:
                    return error
                return None
            try:
                await self.run_on_disk(write_blocks, None if is_own_update else queue)
                entry.used_time = get_time()
                if not entry.is_shard:
                    self.input_changed.notify()
                if is_update and not self.contains(entry):  # With its final name, the file would stay.
                    return None
                if entry.has_all_chunks:
                    entry.state = EntryState.DURABLE if entry.is_durable else EntryState.COMPLETE
                    if updates := self.list_complete(VectorKind.UPDATE):
                        self.update_size = max(item.chunk_layout.encoded_size for item in updates)
                    self.changed.notify()
                    if is_update and not entry.is_durable:
                        await self._wait_for_phase_one()
                        await self.run_on_disk(sync_update)
                    self._context.write_failures.record_success(posixpath.dirname(entry.path))
            except OSError as error:
                if isinstance(error, ReadBackError):
                    self._context.faults.report_own_fault(error)
                elif is_out_of_space(error):
                    self._note_lack_of_space(error)
                elif not isinstance(error, CorruptionError):
                    self._context.write_failures.record_failure(posixpath.dirname(entry.path), error)
                    self._report_error(error)
                if entry.path == name_update(entry.manifest):
                    # The file stays until its key is settled, and no other update of that key may be acknowledged.
                    self._unsynced_paths.add(entry.path)
                    self._unloaded_names[entry.update_id] = False
                self.remove([entry])
                return error
        return None

    def _note_lack_of_space(self, error: OSError) -> None:
        """A vote needs less space than a vector, so only a failed write of the state file withdraws it."""
        if not self.lacks_space():
            logger.warning("cannot store a vector: %s", error)
            self._probe_disk()
        self._space_error_time = get_time()

    def lacks_space(self) -> bool:
        """Return whether a vector has just found no space or memory is short, so that other hubs take the shards."""
        timeout = QUARANTINE_TIMEOUT_FACTOR * self._context.settings.failure_timeout
        return get_time() < self._space_error_time + timeout or self._context.memory_shortage is not None

    async def run_on_disk(self, function: Callable[[], ResultT], queue: BulkQueue | None = None) -> ResultT:
        """Like Disk.run. If function takes long, a write of the state file shows whether the disk hangs.

        After the disk timeout, no update counts as readable.
        """
        loop, settings, disk = asyncio.get_running_loop(), self._context.settings, self._context.disk

        def mark_hung() -> None:
            self._hung_timers.add(hang_timer)
            for entry in self.list_complete(VectorKind.UPDATE):
                entry.is_unreadable = True
            self.changed.notify()

        def mark_overdue() -> None:
            self._overdue_timers.add(probe_timer)
            self._probe_disk()

        probe_timer = loop.call_later(settings.failure_timeout, mark_overdue)
        hang_timer = loop.call_later(compute_disk_timeout(settings), mark_hung)
        try:
            return await (disk.run_bulk(function, queue) if queue else disk.run(function))
        finally:
            self._hung_timers.discard(hang_timer)
            self._overdue_timers.discard(probe_timer)
            probe_timer.cancel()
            hang_timer.cancel()

    def has_overdue_operation(self) -> bool:
        """Return whether a call of run_on_disk has exceeded failure_timeout."""
        return bool(self._overdue_timers)

    def check_responsive(self) -> None:
        """Raise TimeoutError while a call of run_on_disk has exceeded the disk timeout."""
        if self._hung_timers:
            raise TimeoutError("a disk operation has exceeded the disk timeout")

    async def _wait_for_phase_one(self) -> None:
        """Leave the disk to the small syncs that follow a commit, which large ones delay (journal/round-speed.md)."""
        if is_large_plan(self._context.ledger.record.body.hubs):  # It does not wait for the last promises.
            return
        deadline = self._commit_time + PHASE_ONE_HEARTBEATS * self._context.heartbeat_interval
        await self._current_plan.changed.wait_until(lambda: self._current_plan.plan, deadline - get_time())

    async def is_stored(self, entry: Entry) -> bool:
        """Return whether entry is complete and, for an update, durable and readable. Waits for a sync."""
        if entry.kind != VectorKind.UPDATE:
            return entry.is_complete
        if entry.state == EntryState.COMPLETE:
            async with entry.lock:
                pass
        is_intact = not entry.is_unreadable and entry.pending_rewrite is None
        return entry.state == EntryState.DURABLE and is_intact and self.contains(entry)

    async def _check_updates(self) -> None:
        """Read a block and the trailer of each update from the device. Nothing else reads a waiting update."""
        context = self._context
        for index in itertools.count():
            entries = [entry for entry in self.entries.values() if entry.is_durable]
            await asyncio.sleep(UPDATE_CHECK_HEARTBEATS * context.heartbeat_interval)
            for entry in filter(self.contains, entries):
                try:
                    await self.run_on_disk(partial(self._files.read_device_block, entry, index))
                except OSError as error:
                    self._handle_read_error(entry, error)
                else:
                    entry.is_unreadable = False
                    if entry.pending_rewrite:
                        self.changed.notify()

    def _handle_read_error(self, entry: Entry, error: OSError) -> None:
        if self.contains(entry):
            entry.is_unreadable = True
            self._context.faults.report_own_fault(f"it cannot read a vector: {error}")
            if is_damage(error):
                self.remove([entry])
            else:
                self.changed.notify()

    def take_running_sums(self, entries: Sequence[Entry], index: int) -> list[RunningSum[Entry]]:
        """Return the useful ones of chunk index. A relay sums its inputs once, and a hub may be asked again."""
        sums, is_shard, useful = self._files.running_sums, entries[0].is_shard, []
        for base_round in sorted({entry.manifest.base_round for entry in entries}):
            item = sums.get(key := (is_shard, base_round, index))
            if item and self._is_current(item) and item.saves_reads(entries):
                useful.append(item if is_shard else sums.pop(key))
        return useful

    def _is_current(self, running_sum: RunningSum[Entry]) -> bool:
        """A removed entry cannot be subtracted."""
        return bool(running_sum.terms) and all(map(self.contains, list(running_sum.terms)))

    async def read_entries(
        self, consume: Callable[[Callable[[Entry, range], bytes]], ResultT], queue: BulkQueue | None = None
    ) -> ResultT:
        """Return consume(a function that reads encoded chunks), computed in a thread. Raises OSError or WrongSumError.

        A damaged entry is removed.
        """
        current: list[Entry] = []

        def read_chunks(entry: Entry, chunks: range) -> bytes:
            current[:] = [entry]
            data = self._files.read_blocks(entry, entry.chunk_layout.get_blocks(chunks))
            entry.is_unreadable = False
            return data

        try:
            return await self.run_on_disk(lambda: consume(read_chunks), queue)
        except (WrongSumError, RoundingError, CorruptChunkError) as error:  # Each chunk was decoded before.
            self._context.faults.report_own_fault(error)
            raise WrongSumError(str(error)) from error
        except OSError as error:
            if current:
                self._handle_read_error(current[0], error)
            raise

    def remove(self, entries: Sequence[Entry]) -> None:
        if not (entries := list(filter(self.contains, entries))):
            return
        for entry in entries:
            del self.entries[entry.key]
            self._files.buffered_bytes -= sum(map(len, entry.buffers.values()))
            if entry.is_durable and self.is_open(entry.manifest):
                self._unloaded_names[entry.update_id] = False
        obsolete = [
            item for item in entries if not (item.is_durable and item.update_id in self.closed_entries)
        ]
        self._context.tasks.spawn(self._remove_files(obsolete))
        for key, running_sum in list(self._files.running_sums.items()):
            if not self._is_current(running_sum):
                del self._files.running_sums[key]
        self.changed.notify()

    def remove_partial_copies(self) -> None:
        """Remove the incomplete updates that their owners are sending, so that each needs a new offer."""
        updates = self._list_partial_updates()
        self.remove([item for item in updates if item.other_replica == item.manifest.updates[0].peer])

    def release_closed(self, update_ids: Sequence[str]) -> None:
        for update_id in update_ids:
            del self.closed_entries[update_id]
        self._context.tasks.spawn(self._remove_paths([f"{UPDATE_DIRECTORY}/{item}" for item in update_ids]))

    async def _remove_files(self, entries: Sequence[Entry]) -> None:
        for entry in entries:
            async with entry.lock:  # Waits for a write in progress.
                pass
        await self._remove_paths([entry.path for entry in entries])

    async def _remove_paths(self, paths: Sequence[str]) -> None:
        # The name of an unsettled update may be taken by a new copy at any moment, so that file stays.
        keys = {path: parse_update_key(path.removeprefix(f"{UPDATE_DIRECTORY}/")) for path in paths}
        obsolete = [
            path for path, key in keys.items() if not (key and self._context.ledger.settled.is_open(key))
        ]

        def remove_files() -> dict[str, OSError]:
            errors = {}
            for path in obsolete:
                try:
                    self._context.disk.remove(path)
                except OSError as error:
                    errors[path] = error
            return errors

        errors = await self._context.disk.run(remove_files)
        for path in paths:
            if path not in errors:
                self._undeleted_paths.pop(path, None)
            elif path not in self._undeleted_paths:
                logger.warning("cannot remove a vector: %s", errors[path])
                self._undeleted_paths[path] = None

    async def run(self) -> None:
        """Remove what is settled, and what its sender has abandoned."""
        context = self._context
        context.ledger_changed.subscribe(self._on_ledger_changed)
        self._on_ledger_changed()
        context.tasks.spawn(self._check_updates())
        context.tasks.spawn(self._reload_updates())
        while True:
            await asyncio.sleep(GARBAGE_COLLECTION_HEARTBEATS * context.heartbeat_interval)
            settings = context.settings
            # A sender renews its entries at least once per round.
            round_seconds = max(COMMIT_INTERVAL_SECONDS, settings.round_period + settings.collect_timeout)
            oldest_time = get_time() - round_seconds - 10 * settings.failure_timeout
            stale = [item for item in self.entries.values() if item.used_time < oldest_time]
            self.remove([item for item in stale if not item.is_complete or item.is_shard])
            if self._undeleted_paths:
                await self._remove_paths(list(self._undeleted_paths))

    def _on_ledger_changed(self) -> None:
        self._commit_time = get_time()
        self._remove_settled()

    def _remove_settled(self) -> None:
        previous, ledger = self._previous_ledger, self._context.ledger
        self._previous_ledger = ledger
        durable_ids = [entry.update_id for entry in self.entries.values() if entry.is_durable]
        for name in (*durable_ids, *self._unloaded_names):
            key = parse_update_key(name)
            if key is None or ledger.settled.is_open(key):
                continue
            is_unloaded = self._unloaded_names.pop(name, None) is not None
            if is_unloaded or not ledger.settled.is_known_settled(key):  # It may be lost, or expired.
                was_open = previous.timeline_id == ledger.timeline_id and previous.settled.is_open(key)
                self.closed_entries[name] = previous.round if was_open else 0
                if is_unloaded:
                    self.changed.notify()
        self.remove([entry for entry in self.entries.values() if not self.is_open(entry.manifest)])
