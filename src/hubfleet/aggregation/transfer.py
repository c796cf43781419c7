"""Resumable, paced copying of a vector's blocks from one peer's inbox to another's."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress
from typing import Any, NoReturn
from weakref import WeakKeyDictionary, WeakSet

import msgspec

from hubfleet.aggregation.authorship import verify_signatures
from hubfleet.aggregation.eight_bit import EightBitEncoder
from hubfleet.aggregation.inbox import Entry, Inbox, Purpose
from hubfleet.aggregation.manifest import Manifest
from hubfleet.aggregation.progress import RelayProgress
from hubfleet.aggregation.site_tree import FAN_IN
from hubfleet.aggregation.uplink_probe import UplinkProbe
from hubfleet.context import PeerContext
from hubfleet.ledger.bitmap import decode_bitmap, encode_bitmap, make_bitmap
from hubfleet.ledger.record import UpdateKey
from hubfleet.model.layout import Layout
from hubfleet.model.quantization import dequantize
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import ResultT, Signal, get_time, run_concurrently, run_until_first
from hubfleet.transport.channel import Message, RefusedError
from hubfleet.transport.messenger import Reply
from hubfleet.transport.pacer import MAX_WINDOW_BYTES, Pacer

LAN_WORKER_COUNT = 2
WAN_WORKER_COUNT = 4  # Fills the pacer's window, also while a download delays the replies.
LAN_BYTES_PER_SECOND = 125e6
FIRST_THIRD_SECONDS = 8.0  # Leaves time for another holder before a submission times out.
MAX_SLOWDOWN_FACTOR = 6  # Against the stated uplink rate.
RESUME_TIMEOUT_FACTOR = 3
"""A push that sent half of a vector and times out after this many request timeouts is resumed on the same target."""
DISK_ERROR_REASON = "this peer cannot write to its disk"


class Offer(Message, frozen=True):
    manifest: Manifest
    purpose: Purpose
    start: int
    stop: int
    is_sender_fenced: bool = False


class OfferReply(Message, frozen=True):
    is_complete: bool
    present_blocks: bytes = b""
    conflicts: tuple[UpdateKey, ...] = ()
    progress_count: int = 0
    """The RelayProgress count for the vector's base round."""


class Piece(Message, frozen=True):
    """Blocks of an offered vector, from first_block on, as the payload. Answered with whether it is complete."""

    manifest_id: bytes
    purpose: Purpose
    start: int
    stop: int
    first_block: int
    block_count: int
    is_quantized: bool


class Transfers:
    def __init__(
        self,
        context: PeerContext,
        inbox: Inbox,
        layout: Layout,
        can_write: Callable[[], bool],
        disk_changed: Signal,
        is_fenced: Callable[[], bool],
    ) -> None:
        """disk_changed is notified when the result of can_write changes."""
        self.find_conflicts: Callable[[Manifest], list[UpdateKey]] = lambda manifest: []
        self.wait_for_download: Callable[[], Awaitable[None]] = lambda: asyncio.sleep(0)
        self.takes_originals: Callable[[], bool] = lambda: True
        self.progress = RelayProgress(context)
        self._encoder = EightBitEncoder(context, inbox)
        self._context = context
        self._inbox = inbox
        self._layout = layout
        self._can_write = can_write
        self._is_fenced = is_fenced
        self._disk_changed = disk_changed
        self._signed_targets: WeakKeyDictionary[Entry, int] = WeakKeyDictionary()
        """The peer that last accepted the signatures of each entry."""
        self._redirected_entries: WeakSet[Entry] = WeakSet()
        self._uplink_probe = UplinkProbe(context)
        self._lan_pacer = Pacer(MAX_WINDOW_BYTES)
        self._wan_pacer = Pacer(model_size=inbox.geometry.vector_size)
        context.messenger.serve(Offer, self._serve_offer)
        context.messenger.serve(Piece, self._serve_piece)

    @property
    def measured_uplink_bytes_per_second(self) -> float:
        return self._wan_pacer.saturated_bytes_per_second

    def estimate_lan_seconds(self) -> float:
        """Return the time for one vector to a relay that all its children send to."""
        return FAN_IN * self._inbox.geometry.vector_size / LAN_BYTES_PER_SECOND

    def estimate_wan_seconds(self) -> float:
        """The inventory's rate may be missing or wrong, so a lower measured rate overrides it."""
        rate = min(self._context.member.uplink_bytes_per_second, self.measured_uplink_bytes_per_second)
        return self._inbox.geometry.vector_size / rate

    async def push_vector(self, entry: Entry, target: int, purpose: Purpose) -> list[UpdateKey]:
        """Push all of entry. Raises TimeoutError if target is so slow that another should be tried.

        That happens once per entry, since all targets may be equally busy.
        """
        sent_count, min_resume_seconds = 0, RESUME_TIMEOUT_FACTOR * self._context.settings.request_timeout

        def count_piece(block_count: int) -> None:
            nonlocal sent_count
            sent_count += block_count

        async def expire_if_slow() -> None:
            await self._wait_for_slow_target(target, lambda: sent_count / len(entry.blocks))
            if entry not in self._redirected_entries:
                self._redirected_entries.add(entry)
                deadline.reschedule(get_time())

        async with asyncio.timeout(None) as deadline:
            monitor = self._context.tasks.spawn(expire_if_slow())
            try:
                while True:
                    start_time, start_count = get_time(), sent_count
                    try:
                        return await self.push(entry, target, purpose, entry.blocks, count_piece)
                    except TimeoutError:
                        # On a saturated link, TCP's backoff can outlast a request, and target keeps its blocks.
                        is_long = get_time() - start_time > min_resume_seconds
                        if not is_long or 2 * (sent_count - start_count) < len(entry.blocks):
                            raise
            finally:
                monitor.cancel()

    async def _wait_for_slow_target(self, target: int, get_sent_share: Callable[[], float]) -> None:
        """Return once a probe shows that target limits a push or, without one, once the first third is late."""
        size, is_in_site = self._inbox.geometry.vector_size, self._context.is_in_site(target)
        seconds = self.estimate_wan_seconds()  # Going around a relay can cost a further upload.
        if is_in_site:
            seconds = max(
                seconds, self.estimate_lan_seconds(), size / self._lan_pacer.saturated_bytes_per_second
            )
        first_third_deadline = get_time() + FIRST_THIRD_SECONDS + 2 * seconds
        while True:
            start_time, start_share = get_time(), get_sent_share()
            interval = first_third_deadline - start_time
            is_due = interval < 2 * FIRST_THIRD_SECONDS
            await asyncio.sleep(max(FIRST_THIRD_SECONDS, interval * is_due))
            share, is_slow = get_sent_share(), None
            # A piece may have almost arrived.
            rate = ((share - start_share) * size + self._wan_pacer.piece_bytes) / (get_time() - start_time)
            max_rate = self._context.member.uplink_bytes_per_second / MAX_SLOWDOWN_FACTOR
            if not is_in_site and rate < min(max_rate, (1 - share) * size / FIRST_THIRD_SECONDS):
                is_slow = await self._uplink_probe.has_spare_bandwidth(target, rate, 1 - share)
            if is_slow or (is_slow is None and is_due and 3 * get_sent_share() < 1):
                return

    async def push(
        self,
        entry: Entry,
        target: int,
        purpose: Purpose,
        blocks: range,
        on_piece: Callable[[int], None] | None = None,
    ) -> list[UpdateKey]:
        """Return once target has these blocks of entry, durably for an original. Raises OSError.

        The result lists the keys for which target declines a batch, if any. on_piece receives the block count of each
        delivered piece.
        """
        context, geometry = self._context, self._inbox.geometry
        messenger, is_in_site = context.messenger, context.is_in_site(target)
        pacer = self._lan_pacer if is_in_site else self._wan_pacer
        may_forward = purpose == Purpose.SLICE  # Any other vector can go to another peer instead.
        # Tied tensors would differ unless all slices of a batch are rounded, also those that stay in the site.
        may_quantize = purpose == Purpose.SLICE or (purpose == Purpose.BATCH and not is_in_site)
        is_quantized = may_quantize and self._encoder.is_eight_bit_batch(entry.manifest)
        manifest = await self.build_sent_manifest(entry, is_quantized)
        reply = await self._send_offer(entry, manifest, target, purpose, blocks)
        self.progress.holder_counts[manifest.base_round][target] = reply.progress_count
        if reply.is_complete or reply.conflicts:
            return list(reply.conflicts)
        present = decode_bitmap(reply.present_blocks)
        missing = [index for index in blocks if not present >> index & 1] or [blocks[-1]]

        async def send_pieces() -> bool:
            is_complete = False
            while missing:
                piece_blocks = geometry.pop_piece(missing, pacer.piece_bytes)
                piece = Piece(
                    manifest.id,
                    purpose,
                    blocks.start,
                    blocks.stop,
                    piece_blocks.start,
                    len(piece_blocks),
                    is_quantized,
                )
                async with pacer.reserve(geometry.get_size(piece_blocks) // (4 if is_quantized else 1)):
                    if is_quantized:
                        data, _ = await self._encoder.read_quantized(entry, piece_blocks)
                    else:
                        data = await self._inbox.sum_blocks([(1.0, entry)], piece_blocks)
                    start_time = get_time()
                    is_last, _ = await messenger.call(
                        target,
                        piece,
                        bool,
                        data,
                        may_forward=may_forward,
                        extra_timeout=pacer.get_extra_timeout(),
                    )
                if not is_in_site:
                    self._uplink_probe.note_delivery(len(data), get_time() - start_time)
                is_complete |= is_last
                if purpose != Purpose.ORIGINAL:
                    self.progress.note_progress(manifest.base_round)
                if on_piece:
                    on_piece(len(piece_blocks))
            return is_complete

        # The slices of a batch travel side by side. With one piece each, a frozen hub cannot fill the window.
        is_partial = purpose == Purpose.SLICE and len(blocks) < len(geometry.blocks)
        worker_count = 1 if is_partial else LAN_WORKER_COUNT if is_in_site else WAN_WORKER_COUNT
        if not any(await run_concurrently(send_pieces() for _ in range(worker_count))):
            raise RefusedError(f"peer {target} lost blocks that it had received")
        return []

    async def build_sent_manifest(self, entry: Entry, may_quantize: bool) -> Manifest:
        """Return the manifest of what the receiver of entry stores. Raises OSError."""
        is_quantized = may_quantize and self._encoder.is_eight_bit_batch(entry.manifest)
        return await self._encoder.build_rounded_manifest(entry) if is_quantized else entry.manifest

    async def _send_offer(
        self, entry: Entry, manifest: Manifest, target: int, purpose: Purpose, blocks: range
    ) -> OfferReply:
        """An offer is repeated every heartbeat, so its signatures, and an original's checksum, travel only once."""
        self._check_branch()

        async def offer_manifest(manifest: Manifest) -> OfferReply:
            offer = Offer(manifest, purpose, blocks.start, blocks.stop, self._is_fenced())
            may_forward = purpose == Purpose.SLICE
            return (await self._context.messenger.call(target, offer, OfferReply, may_forward=may_forward))[0]

        unsigned = msgspec.structs.replace(manifest, signatures=())
        if purpose == Purpose.SLICE:  # The coordinator verifies the signatures.
            return await offer_manifest(unsigned)
        if self._signed_targets.get(entry) == target:
            checksum = manifest.checksum if manifest.is_derived else None
            with suppress(RefusedError):  # target may have lost the entry.
                return await offer_manifest(msgspec.structs.replace(unsigned, checksum=checksum))
        reply = await offer_manifest(manifest)
        self._signed_targets[entry] = target
        return reply

    def _check_branch(self) -> None:
        """Rule S11: on another branch, the same base round is another model."""
        if self._context.is_stopped_by_fork:
            raise RefusedError(f"peer {self._context.peer_id} is stopped by a fork")

    async def _serve_offer(self, sender: int, offer: Offer, payload: Buffer) -> Reply:
        self._check_branch()
        blocks = range(offer.start, offer.stop)
        whole, roster = self._inbox.geometry.blocks, self._context.roster
        is_slice = offer.purpose == Purpose.SLICE and 0 <= offer.start < offer.stop <= whole.stop
        if not is_slice and (blocks != whole or offer.purpose == Purpose.SUM):
            raise RefusedError(f"blocks {offer.start} to {offer.stop} do not fit the vector")
        if not all(roster.is_owner(update.peer, update.base_round) for update in offer.manifest.updates):
            raise RefusedError("the batch names a peer that is not enrolled")
        if not self._can_write():
            raise RefusedError(DISK_ERROR_REASON)
        if not is_slice and self._context.faults.is_quarantined():
            raise RefusedError("this peer has just computed or read wrongly")
        if offer.purpose == Purpose.BATCH and (conflicts := self.find_conflicts(offer.manifest)):
            return OfferReply(False, conflicts=tuple(conflicts)), b""
        if not self._inbox.is_open(offer.manifest):
            raise RefusedError("an update of this batch is already settled")
        manifest = offer.manifest
        known = self._inbox.entries.get((manifest.id, offer.purpose, blocks))
        if offer.purpose == Purpose.ORIGINAL and not known:
            # A removal would miss this copy, with which sender would acknowledge the update.
            if not self.takes_originals():
                raise RefusedError("this peer has not joined the fleet yet, or is being removed")
            if offer.is_sender_fenced and self._is_fenced() and manifest.updates[0].peer == sender:
                raise RefusedError(
                    "both peers are fenced, and may have forgotten that they are being removed"
                )
        if not is_slice and not (known and known.manifest.signatures):
            verify_signatures(self._context.keyring, manifest.updates, manifest.signatures)
            if known:  # Release 0.1.0 stored it.
                known.manifest = msgspec.structs.replace(known.manifest, signatures=manifest.signatures)
                self._inbox.changed.notify()
        if not known and not self._inbox.projector.is_well_formed(manifest.checksum):
            raise RefusedError("the batch has no valid checksum")
        entry = self._inbox.open_entry(manifest, offer.purpose, blocks)
        entry.other_holder = sender
        if entry.is_complete and await self._run_while_writable(self._inbox.is_stored(entry)):
            return OfferReply(True, progress_count=self.progress.read_count(manifest.base_round)), b""
        return OfferReply(False, encode_bitmap(make_bitmap(list(entry.digests)))), b""

    async def _throttle_site_senders(self) -> None:
        """After a restart, a whole site may send to one peer, and leave its download no share of the LAN port.

        Without failures, a relay receives at most FAN_IN updates and FAN_IN batches at a time.
        """
        entries = self._inbox.entries.values()
        if sum(item.purpose != Purpose.SLICE and not item.is_complete for item in entries) > 2 * FAN_IN:
            with suppress(TimeoutError):
                await asyncio.wait_for(self.wait_for_download(), self._context.settings.failure_timeout)

    async def _serve_piece(self, sender: int, piece: Piece, payload: Buffer) -> Reply:
        if piece.purpose != Purpose.SLICE and self._context.is_in_site(sender):
            await self._throttle_site_senders()
        entry = self._inbox.entries.get((piece.manifest_id, piece.purpose, range(piece.start, piece.stop)))
        if entry is None:
            raise RefusedError("the vector was not offered")
        blocks = range(piece.first_block, piece.first_block + piece.block_count)
        geometry = self._inbox.geometry
        if not geometry.is_valid_piece(blocks, entry.blocks):
            raise RefusedError("the piece does not fit the offered blocks")
        if piece.is_quantized:
            try:
                payload = dequantize(
                    self._layout, geometry.get_offset(blocks), geometry.get_size(blocks), payload
                )
            except ValueError as error:
                raise RefusedError(str(error)) from error
        if len(payload) != geometry.get_size(blocks):
            raise RefusedError("the payload does not have the size of its blocks")

        async def store_piece() -> bool:
            await self._inbox.write(entry, blocks, payload)
            return await self._inbox.is_stored(entry)

        return await self._run_while_writable(store_piece()), b""

    async def _run_while_writable(self, coroutine: Coroutine[Any, Any, ResultT]) -> ResultT:
        """Keepalives would make a sender wait for minutes on a write that hangs."""

        async def refuse_on_error() -> NoReturn:
            await self._disk_changed.wait_until(lambda: not self._can_write())
            raise RefusedError(DISK_ERROR_REASON)

        return await run_until_first(coroutine, refuse_on_error())
