"""Resumable, paced copying of a vector's blocks from one peer's vector store to another's."""

import asyncio
import math
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Iterator
from contextlib import contextmanager, nullcontext, suppress
from dataclasses import dataclass
from typing import Annotated, Any, NoReturn
from weakref import WeakKeyDictionary, WeakSet

import msgspec

from hubfleet.aggregation.authorship import verify_signatures
from hubfleet.aggregation.manifest import Manifest
from hubfleet.aggregation.manifest_patch import ManifestPatch, apply_patch, create_patch, strip_chunks
from hubfleet.aggregation.progress import HUNG_COUNT, BusyTimer, RelayProgress
from hubfleet.aggregation.receive_window import ReceiveWindows, SendWindow
from hubfleet.aggregation.shard_admission import ShardAdmission, ShardDeferredError, UploadId
from hubfleet.aggregation.site_tree import FAN_IN
from hubfleet.aggregation.vector_store import Entry, VectorKind, VectorStore
from hubfleet.aggregation.weighted_sum import WeightedSum
from hubfleet.context import PeerContext
from hubfleet.ledger.bitmap import decode_bitmap, encode_bitmap, has_bit, make_bitmap
from hubfleet.ledger.record import UpdateKey
from hubfleet.overlay.elevator import SLOW_ROUND_COUNT
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import ResultT, Signal, get_time, run_concurrently, run_until_first
from hubfleet.transport.channel import Message, RefusedError
from hubfleet.transport.messenger import Reply
from hubfleet.transport.pacer import MAX_REQUEST_BYTES, Pacer
from hubfleet.transport.progress import Progress

LAN_WORKER_COUNT = 2
WAN_WORKER_COUNT = 4  # Fills the pacer's window, also while a download delays the replies.
LAN_BYTES_PER_SECOND = 125e6
SLOW_UPLINK_FACTOR = 4
DISK_ERROR_REASON = "this peer cannot write to its disk"
SETTLED_REASON = "an update of this batch is already settled"


class Offer(Message, frozen=True):
    manifest: Manifest
    kind: VectorKind
    is_sender_fenced: bool = False
    branch_id: bytes | None = None
    """The sender's Ledger.find_branch_id of the base round. A shard has none, since its plan shows the branch."""
    is_sender_drained: bool = False
    stream_id: bytes = b""
    """See WeightedSum.stream_id. Empty for an update."""
    patch: ManifestPatch | None = None
    """If set, manifest is provisional, and a patch in a later WriteBlocks makes it final."""
    shard_bytes: Annotated[int, msgspec.Meta(ge=0)] = 0
    """The estimated size of the chunks that a shard owner is to hold."""


class RemovalOffer(Offer, frozen=True):
    """The copy is for a change that keeps the receiver. If that commits, the receiver's own removal does not."""


class OfferReply(Message, frozen=True):
    is_complete: bool
    present_blocks: bytes = b""
    conflicts: tuple[UpdateKey, ...] = ()
    progress_count: int = 0
    """The RelayProgress count for the vector's base round."""
    site_upload: tuple[int, float] | None = None
    """See Transfers.site_upload."""
    window_bytes: int = 0
    """See ReceiveWindows."""
    is_deferred: bool = False
    """See ShardAdmission."""


class WriteBlocks(Message, frozen=True):
    """Blocks of an offered vector, from first_block on, as the payload. Answered with a WriteReply."""

    manifest_id: bytes
    """The stream id, if the offered manifest was provisional."""
    kind: VectorKind
    first_block: int
    block_count: int
    """Can be 0 with a patch."""
    patch: ManifestPatch | None = None


class WriteReply(Message, frozen=True):
    is_stored: bool
    window_bytes: int = 0


@dataclass
class _Session:
    """The state of a vector on a target that has answered its offer."""

    reply: OfferReply
    manifest_id: bytes
    """See WriteBlocks.manifest_id."""
    described_count: int | None
    """The number of chunks whose patches the target has confirmed, or None if it has the final manifest."""

    def confirm_patch(self, patch: ManifestPatch | None) -> None:
        if patch and self.described_count is not None:
            count = max(self.described_count, patch.chunks.stop)
            self.described_count = None if patch.final_digest else count


def _get_window_key(sender: int, entry: Entry) -> tuple[int, VectorKind, bytes]:
    return sender, entry.kind, entry.stream_id or entry.manifest.id


class Transfers:
    def __init__(
        self,
        context: PeerContext,
        vector_store: VectorStore,
        shard_admission: ShardAdmission,
        can_write: Callable[[], bool],
        disk_changed: Signal,
        is_fenced: Callable[[], bool],
    ) -> None:
        """disk_changed is notified when the result of can_write changes."""
        self.find_conflicts: Callable[[Manifest], list[UpdateKey]] = lambda manifest: []
        self.wait_for_download: Callable[[], Awaitable[None]] = lambda: asyncio.sleep(0)
        self.takes_updates: Callable[[], bool] = lambda: True
        self.is_leaving: Callable[[], bool] = lambda: False
        self.is_drained: Callable[[], bool] = lambda: False
        self.chunk_layout = vector_store.chunk_layout
        self.measured_wan_seconds: float | None = None
        """How long the latest upload to the hubs needed for one vector."""
        self.site_upload: tuple[int, float] | None = None
        """The base round and the seconds of this site's latest measured upload. It spreads in the replies to offers,
        since the root rotates, and trainers that start at different times would need several batches."""
        self.upload_count = 0
        self.progress = RelayProgress(context, vector_store)
        self.copy_progress_times: WeakKeyDictionary[Entry, float] = WeakKeyDictionary()
        """When another peer last confirmed blocks of a copy of each update."""
        self.partial_copies: WeakKeyDictionary[Entry, dict[int, int]] = WeakKeyDictionary()
        """For each update whose copy to another site is unfinished, the block that each target has reached."""
        self.sent_byte_count = 0
        """The payload that other sites have confirmed."""
        self.upload_timer = BusyTimer()
        """Runs while chunks of a shard are read or in flight."""
        self._confirmed_time = self._timely_time = self._slow_end_round = -math.inf
        self._context = context
        self._vector_store = vector_store
        self._shard_admission = shard_admission
        self._receive_windows = ReceiveWindows(vector_store.get_free_buffer_bytes)
        self._can_write = can_write
        self._is_fenced = is_fenced
        self._disk_changed = disk_changed
        self._signed_targets: WeakKeyDictionary[WeightedSum, int] = WeakKeyDictionary()
        """The peer that last accepted the signatures of each vector."""
        self._removal_copies: WeakSet[Entry] = WeakSet()
        """The updates that this peer has accepted while leaving. Their owners must not acknowledge with them."""
        context.messenger.serve(Offer, self._serve_offer)
        context.messenger.serve(RemovalOffer, self._serve_offer)
        context.messenger.serve(WriteBlocks, self._serve_blocks)

    def get_size(self, vector: WeightedSum) -> int:
        """Return the encoded size of vector, at least 1."""
        return max(1, sum(vector.manifest.chunk_sizes or self.chunk_layout.sizes))

    def estimate_lan_seconds(self) -> float:
        """Return the time for one vector to a relay that all its children send to."""
        return FAN_IN * self._vector_store.update_size / LAN_BYTES_PER_SECOND

    def get_stated_seconds(self, target: int | None = None) -> float:
        """Return the time for one vector by the stated rates. Going around a relay can cost a further upload."""
        wan_seconds = self._vector_store.update_size / self._context.member.uplink_bytes_per_second
        is_in_site = target is not None and self._context.is_in_site(target)
        return max(wan_seconds, self.estimate_lan_seconds() * is_in_site)

    def estimate_wan_seconds(self) -> float:
        """Return the time for one vector on the uplink. The stated rate may be missing or too high."""
        return max(self.get_stated_seconds(), self.measured_wan_seconds or 0.0)

    def record_site_upload(self, base_round: int, seconds: float) -> None:
        if self.site_upload is None or base_round > self.site_upload[0]:
            self.site_upload = base_round, seconds

    def estimate_site_seconds(self) -> float:
        """Return the time for this site's batch on the uplink, as all its peers estimate it."""
        return self.site_upload[1] if self.site_upload else self.get_stated_seconds()

    def has_slow_uplink(self) -> bool:
        """Return whether the uplink is too slow for a hub. See _monitor_uplink."""
        return self._context.ledger.round < self._slow_end_round

    @contextmanager
    def _monitor_uplink(self, vector: WeightedSum) -> Iterator[None]:
        """Enclose a transfer to another site. The uplink is slow from its deadline on, unless another has met its own.

        The verdict lasts for SLOW_ROUND_COUNT rounds after the transfer, or until a transfer meets its deadline.
        An uplink on which nothing moves is not slow: the transfer waits for its receiver's disk, or for an outage.
        """
        context, start_time = self._context, get_time()
        timeout = max(context.settings.collect_timeout, SLOW_UPLINK_FACTOR * self.get_stated_seconds())
        timer: asyncio.TimerHandle

        def mark_slow() -> None:
            nonlocal timer
            since = get_time() - context.settings.request_timeout
            is_moving = self._confirmed_time > since or not all(
                map(context.is_in_site, context.messenger.list_receiving_peers(since))
            )
            # A stream may have waited for its inputs.
            if get_time() < vector.final_time + timeout or not is_moving:
                timer = asyncio.get_running_loop().call_later(context.heartbeat_interval, mark_slow)
            elif self._timely_time < start_time:
                self._slow_end_round = math.inf

        timer = asyncio.get_running_loop().call_later(timeout, mark_slow)
        try:
            yield
            if get_time() < start_time + timeout:
                self._timely_time, self._slow_end_round = get_time(), 0
        finally:
            timer.cancel()
            self._slow_end_round = min(self._slow_end_round, context.ledger.round + SLOW_ROUND_COUNT)

    async def push_vector(
        self,
        vector: WeightedSum,
        target: int,
        kind: VectorKind,
        progress: Progress,
        pacer: Pacer,
        may_forward: bool = False,
    ) -> list[UpdateKey]:
        """Return once target has stored vector, or with the keys for which it declines a batch. Raises OSError."""
        missing = set(self.chunk_layout.chunks)

        def confirm_chunks(chunks: Iterable[int]) -> None:
            missing.difference_update(chunks)
            progress.set_remaining_count(len(missing), get_time())

        await vector.wait_for_chunk(0)
        session = await self._send_offer(vector, target, kind, may_forward)
        reply = session.reply
        if not ((reply.is_complete and session.described_count is None) or reply.conflicts):
            chunks = [*self.chunk_layout.chunks]
            if reply.present_blocks:
                missing.intersection_update(self._list_missing_chunks(vector, session, chunks))
                progress.skip_chunks(len(chunks) - len(missing))
            if not await self._send_chunks(
                vector, target, kind, chunks, confirm_chunks, session, pacer, may_forward
            ):
                raise RefusedError(f"peer {target} lost blocks that it had received")
        if kind == VectorKind.UPDATE:
            self.partial_copies.pop(vector.terms[0][1], None)
        return list(reply.conflicts)

    async def push_chunks(
        self,
        vector: WeightedSum,
        target: int,
        chunks: list[int],
        on_change: Callable[[Iterable[int], bool], None],
    ) -> None:
        """Return once target holds chunks of a site's batch. Raises OSError or ShardDeferredError.

        on_change receives chunks, and whether target has them under the final manifest. It may have lost some that it
        had confirmed.
        """
        await vector.wait_for_chunk(chunks[0] if chunks else 0)
        size = vector.estimate_size(chunks, self.chunk_layout)
        session = await self._send_offer(vector, target, VectorKind.SHARD, may_forward=True, shard_bytes=size)
        if session.reply.is_deferred:
            raise ShardDeferredError(f"peer {target} has no space for a shard of {size} bytes")
        missing = self._list_missing_chunks(vector, session, chunks)
        on_change(missing, False)
        on_change(set(chunks).difference(missing), True)
        link = self._context.transfer_engine.get_uplink(target)
        await self._send_chunks(
            vector,
            target,
            VectorKind.SHARD,
            missing,
            lambda run: on_change(run, True),
            session,
            link,
            may_forward=True,
        )

    def _list_missing_chunks(self, vector: WeightedSum, session: _Session, chunks: list[int]) -> list[int]:
        if session.described_count is not None:
            return list(chunks)
        absent = 0 if session.reply.is_complete else ~decode_bitmap(session.reply.present_blocks)
        return [
            index
            for index in chunks
            if absent & make_bitmap(vector.chunk_layout.get_blocks(range(index, index + 1)))
        ]

    async def _send_chunks(
        self,
        vector: WeightedSum,
        target: int,
        kind: VectorKind,
        chunks: list[int],
        on_confirmed: Callable[[Iterable[int]], None],
        session: _Session,
        pacer: Pacer,
        may_forward: bool,
    ) -> bool:
        """Send the blocks of chunks that target lacks, and the rest of the manifest, as vector provides them.

        Return whether target has then stored the whole vector. on_confirmed waits for target's final manifest.
        """
        context, engine = self._context, self._context.transfer_engine
        present = -1 if session.reply.is_complete else decode_bitmap(session.reply.present_blocks)
        if vector.is_final and present.bit_count() == len(vector.chunk_layout.blocks):
            present >>= 1  # The response to the last block waits until target has stored the vector.

        base_round = order = vector.manifest.base_round  # The oldest vector goes first.
        sent_chunks: list[int] = []
        window = SendWindow(session.reply.window_bytes)

        def get_request_bytes() -> int:
            return min(pacer.request_bytes, window.window_bytes // worker_count)

        def create_request(blocks: range, chunk_count: int) -> WriteBlocks:
            """chunk_count is the number of chunks that target must know for blocks."""
            patch, first_chunk = None, session.described_count
            if first_chunk is not None and (vector.is_final or first_chunk < chunk_count):
                codec = self._vector_store.codec
                patch = create_patch(codec, vector.manifest, first_chunk, vector.described_count)
            return WriteBlocks(session.manifest_id, kind, blocks.start, len(blocks), patch)

        async def send_run(run_chunks: range) -> bool:
            chunk_layout = vector.chunk_layout
            is_stored, data, run = False, None, chunk_layout.get_blocks(run_chunks)
            remaining = run
            while remaining:
                blocks = chunk_layout.split_blocks(remaining, get_request_bytes())[0]
                remaining = remaining[len(blocks) :]
                if all(has_bit(present, index) for index in blocks):
                    continue
                data = data or memoryview(await vector.read_chunks(self._vector_store, run_chunks))
                start = chunk_layout.get_offset(blocks) - chunk_layout.get_offset(run)
                payload = data[start : start + chunk_layout.get_size(blocks)]
                async with window.reserve(len(payload)):
                    request = create_request(blocks, run_chunks.stop)
                    reply = await engine.send_payload(
                        pacer, target, request, WriteReply, payload, may_forward=may_forward, order=order
                    )
                    window.window_bytes = reply.window_bytes
                is_stored |= reply.is_stored
                session.confirm_patch(request.patch)
                if not context.is_in_site(target):
                    self.sent_byte_count += len(payload)
                    self._confirmed_time = get_time()
                if kind == VectorKind.UPDATE:
                    self.copy_progress_times[entry := vector.terms[0][1]] = get_time()
                    if not context.is_in_site(target):
                        self.partial_copies.setdefault(entry, {})[target] = blocks.stop
                else:
                    self.progress.note_progress(base_round)
            return is_stored

        async def run_worker() -> bool:
            is_stored = False
            while (
                await vector.changed.wait_until(lambda: not chunks or vector.has_chunk(chunks[0])) and chunks
            ):
                run = vector.chunk_layout.pop_chunks(chunks, get_request_bytes(), vector.described_count)
                with self.upload_timer.count_as_busy() if kind == VectorKind.SHARD else nullcontext():
                    is_stored |= await send_run(run)
                sent_chunks.extend(run)
                if session.described_count is None:
                    on_confirmed(sent_chunks)
                    sent_chunks.clear()
            return is_stored

        # The shards of a batch share the workers, so that a frozen hub cannot fill the window.
        worker_count = LAN_WORKER_COUNT if context.is_in_site(target) else WAN_WORKER_COUNT
        worker_count = math.ceil(worker_count * len(chunks) / len(self.chunk_layout.chunks))
        with nullcontext() if context.is_in_site(target) or not chunks else self._monitor_uplink(vector):
            is_stored = any(await run_concurrently([run_worker() for _ in range(worker_count)]))
        if session.described_count is not None:
            await vector.wait_until_final()
            request = create_request(range(0), 0)
            reply, _ = await context.messenger.call(target, request, WriteReply, may_forward=may_forward)
            is_stored = reply.is_stored
            on_confirmed(sent_chunks)
        return is_stored

    async def _send_offer(
        self, vector: WeightedSum, target: int, kind: VectorKind, may_forward: bool, shard_bytes: int = 0
    ) -> _Session:
        """An offer is repeated every heartbeat, so its signatures, and an update's checksum, travel only once."""
        self._check_branch()
        is_shard = kind == VectorKind.SHARD
        branch_id = None if is_shard else await self._get_branch_id(vector.manifest.base_round)
        manifest, described_count, patch = vector.manifest, vector.described_count, None
        if described_count is not None:
            patch = create_patch(self._vector_store.codec, manifest, 0, described_count)
            manifest = strip_chunks(manifest, keeps_variances=not is_shard)
        manifest_id = vector.stream_id if patch else manifest.id

        async def offer_manifest(manifest: Manifest) -> _Session:
            offer_type = RemovalOffer if vector.is_for_removal else Offer
            offer = offer_type(
                manifest,
                kind,
                self._is_fenced(),
                branch_id,
                self.is_drained(),
                vector.stream_id,
                patch,
                shard_bytes,
            )
            reply, _ = await self._context.messenger.call(target, offer, OfferReply, may_forward=may_forward)
            self.progress.replica_counts[manifest.base_round][target] = reply.progress_count
            if reply.site_upload and self._context.is_in_site(target):
                self.record_site_upload(*reply.site_upload)
            return _Session(reply, manifest_id, described_count)

        unsigned = msgspec.structs.replace(manifest, signatures=())
        if is_shard:  # The coordinator verifies the signatures.
            return await offer_manifest(unsigned)
        if self._signed_targets.get(vector) == target:
            checksum = manifest.checksum if manifest.is_derived or patch else None
            with suppress(RefusedError):  # target may have lost the entry.
                return await offer_manifest(msgspec.structs.replace(unsigned, checksum=checksum))
        session = await offer_manifest(manifest)
        self._signed_targets[vector] = target
        return session

    def _check_branch(self) -> None:
        """Rule S11: on another branch, the same base round is another model."""
        if self._context.is_stopped:
            raise RefusedError(f"peer {self._context.peer_id} is suspended, or stopped by a fork")

    async def _get_branch_id(self, base_round: int) -> bytes:
        """Wait up to heartbeat_interval for the commit of base_round, which may be in transit. Raises RefusedError."""
        context = self._context
        await context.ledger_changed.wait_until(
            lambda: context.ledger.round >= base_round, context.heartbeat_interval
        )
        if (branch_id := context.ledger.find_branch_id(base_round)) is None:
            raise RefusedError(f"peer {context.peer_id} does not know base round {base_round} yet")
        return branch_id

    async def _serve_offer(self, sender: int, offer: Offer, payload: Buffer) -> Reply:
        if offer.branch_id and offer.branch_id != await self._get_branch_id(offer.manifest.base_round):
            raise RefusedError(f"base round {offer.manifest.base_round} is of another branch of the history")
        self._check_branch()
        roster, is_shard = self._context.roster, offer.kind == VectorKind.SHARD
        if not all(roster.is_owner(update.peer, update.base_round) for update in offer.manifest.updates):
            raise RefusedError("the batch names a peer that is not enrolled")
        if not self._can_write():
            raise RefusedError(DISK_ERROR_REASON)
        if not is_shard and self._context.faults.is_quarantined():
            raise RefusedError("this peer has just computed or read wrongly")
        upload_id = UploadId(offer.manifest.base_round, offer.stream_id or offer.manifest.id)
        if (
            is_shard
            and self._vector_store.is_open(offer.manifest)
            and not await self._shard_admission.reserve_space(sender, upload_id, offer.shard_bytes)
        ):
            return OfferReply(False, is_deferred=True), b""
        manifest, described_count, known = self._resolve_offer(offer)
        if offer.kind == VectorKind.BATCH and (conflicts := self.find_conflicts(manifest)):
            return OfferReply(False, conflicts=tuple(conflicts)), b""
        if not self._vector_store.is_open(offer.manifest):
            raise RefusedError(SETTLED_REASON)
        # A restart clears _removal_copies, so on a leaving peer any loaded update may be one.
        is_new_update = offer.kind == VectorKind.UPDATE and (
            not known or known in self._removal_copies or (known.is_loaded and self.is_leaving())
        )
        if is_new_update:
            # A removal would miss this copy, with which sender would acknowledge the update.
            if not self.takes_updates() or (self.is_leaving() and not isinstance(offer, RemovalOffer)):
                raise RefusedError("this peer has not joined the fleet yet, or is being removed")
            if self.is_drained() and not offer.is_sender_drained and manifest.updates[0].peer == sender:
                raise RefusedError(
                    "this peer may be leaving the fleet, and no hand-over has seen this update"
                )
            if offer.is_sender_fenced and self._is_fenced() and manifest.updates[0].peer == sender:
                raise RefusedError(
                    "both peers are fenced, and may have forgotten that they are being removed"
                )
        if not is_shard and not (known and known.manifest.signatures):
            signed = (
                msgspec.structs.replace(known.manifest, signatures=manifest.signatures) if known else manifest
            )
            verify_signatures(self._context.keyring, signed)
            if known:  # Store version 1 has no signatures.
                known.manifest = signed
                self._vector_store.changed.notify()
        if not known and not self._vector_store.calculator.is_well_formed(manifest.checksum):
            raise RefusedError("the batch has no valid checksum")
        entry = self._vector_store.open_entry(manifest, offer.kind, offer.stream_id, described_count)
        entry.other_replica = sender
        if is_shard:
            self._shard_admission.set_entry(upload_id, entry)
        if is_new_update and self.is_leaving():
            self._removal_copies.add(entry)
        else:
            self._removal_copies.discard(entry)
        if entry.is_complete and await self._run_while_writable(self._vector_store.is_stored(entry)):
            # The count also grows for a vector of the same base round that left before the disk hung.
            is_hung = self._vector_store.has_overdue_operation()
            count = HUNG_COUNT if is_hung else self.progress.read_count(manifest.base_round)
            return OfferReply(True, progress_count=count, site_upload=self.site_upload), b""
        byte_count = (offer.shard_bytes if is_shard else entry.chunk_layout.encoded_size) - entry.stored_bytes
        window_bytes = self._receive_windows.open_window(
            _get_window_key(sender, entry),
            byte_count,
            get_time(),
            self._context.settings.request_timeout,
            is_shard,
        )
        present_blocks = encode_bitmap(make_bitmap(list(entry.digests)))
        return OfferReply(False, present_blocks, window_bytes=window_bytes), b""

    def _resolve_offer(self, offer: Offer) -> tuple[Manifest, int | None, Entry | None]:
        """Return the manifest of offer, its Entry.described_count, and its entry if there is one. Raises RefusedError.

        Two peers can encode one stream differently. Then a final manifest gets an entry of its own.
        """
        store, manifest, patch = self._vector_store, offer.manifest, offer.patch
        if offer.kind == VectorKind.UPDATE and (patch or offer.stream_id):
            raise RefusedError("an offer of an update has a stream_id or a patch")
        if patch:
            if not offer.stream_id or patch.final_digest:
                raise RefusedError("a provisional offer has no stream_id, or has a final_digest")
            if not (stream := store.find_stream(offer.stream_id, offer.kind)):
                return *apply_patch(store.codec, manifest, 0, patch), None
            store.patch_entry(stream, patch)
            signed = msgspec.structs.replace(stream.manifest, signatures=manifest.signatures)
            return signed, stream.described_count, stream
        is_new = not store.get_entry(manifest, offer.kind)
        if is_new and manifest.checksum and (stream := store.find_stream(offer.stream_id, offer.kind)):
            with suppress(RefusedError):
                store.patch_entry(stream, create_patch(store.codec, manifest, 0, None))
        return manifest, None, store.get_entry(manifest, offer.kind)

    async def _throttle_site_senders(self) -> None:
        """After a restart, a whole site may send to one peer, and leave its download no share of the LAN port.

        Without failures, a relay receives at most FAN_IN updates and FAN_IN batches at a time.
        """
        entries = self._vector_store.entries.values()
        if sum(item.kind != VectorKind.SHARD and not item.is_complete for item in entries) > 2 * FAN_IN:
            with suppress(TimeoutError):
                async with asyncio.timeout(self._context.settings.failure_timeout):
                    await self.wait_for_download()

    async def _serve_blocks(self, sender: int, request: WriteBlocks, payload: Buffer) -> Reply:
        if request.kind != VectorKind.SHARD and self._context.is_in_site(sender):
            await self._throttle_site_senders()
        key = request.manifest_id, request.kind
        if (entry := self._vector_store.entries.get(key) or self._vector_store.find_stream(*key)) is None:
            raise RefusedError("the vector was not offered")
        if request.patch and entry.stream_id:
            self._vector_store.patch_entry(entry, request.patch)
            if not request.block_count:
                self._receive_windows.close_window(_get_window_key(sender, entry))
                return WriteReply(entry.is_complete), b""
        blocks = range(request.first_block, request.first_block + request.block_count)
        chunk_layout = entry.chunk_layout
        described_blocks = chunk_layout.get_blocks(chunk_layout.chunks[: entry.described_count])
        is_inside = 0 <= blocks.start < blocks.stop <= described_blocks.stop
        if not is_inside or chunk_layout.get_size(blocks) > MAX_REQUEST_BYTES:
            raise RefusedError("the payload does not fit the vector")
        if len(payload) != chunk_layout.get_size(blocks):
            raise RefusedError("the payload does not have the size of its blocks")

        async def store_blocks() -> bool:
            await self._vector_store.write(entry, blocks, [payload])
            return await self._vector_store.is_stored(entry)

        if await self._vector_store.try_buffer_blocks(entry, blocks, payload):
            is_stored = entry.is_complete
        else:
            is_stored = await self._run_while_writable(store_blocks())
        window_key = _get_window_key(sender, entry)
        window_bytes = self._receive_windows.renew_window(
            window_key, len(payload), get_time(), self._context.settings.request_timeout, entry.is_shard
        )
        if is_stored:
            self._receive_windows.close_window(window_key)
        return WriteReply(is_stored, window_bytes), b""

    async def _run_while_writable(self, coroutine: Coroutine[Any, Any, ResultT]) -> ResultT:
        """Keepalives would make a sender wait for minutes on a write that hangs."""

        async def refuse_on_error() -> NoReturn:
            await self._disk_changed.wait_until(lambda: not self._can_write())
            raise RefusedError(DISK_ERROR_REASON)

        return await run_until_first(coroutine, refuse_on_error())
