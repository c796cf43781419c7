"""Resumable, paced copying of a vector's blocks from one peer's inbox to another's."""

from hubfleet.aggregation.inbox import Entry, Inbox, Purpose
from hubfleet.aggregation.manifest import Manifest
from hubfleet.context import PeerContext
from hubfleet.ledger.bitmap import decode_bitmap, encode_bitmap, make_bitmap
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import run_concurrently
from hubfleet.transport.channel import Message, RefusedError
from hubfleet.transport.messenger import Reply
from hubfleet.transport.pacer import Pacer

WORKER_COUNT = 2


class Offer(Message, frozen=True):
    manifest: Manifest
    purpose: Purpose
    start: int
    stop: int


class OfferReply(Message, frozen=True):
    is_complete: bool
    present_blocks: bytes = b""


class Piece(Message, frozen=True):
    """Blocks of an offered vector, from first_block on, as the payload. Answered with whether it is complete."""

    manifest_id: bytes
    purpose: Purpose
    start: int
    stop: int
    first_block: int
    block_count: int


class Transfers:
    def __init__(self, context: PeerContext, inbox: Inbox) -> None:
        self._context = context
        self._inbox = inbox
        self._pacer = Pacer()
        context.messenger.serve(Offer, self._serve_offer)
        context.messenger.serve(Piece, self._serve_piece)

    async def push(
        self, entry: Entry, target: int, purpose: Purpose, blocks: range, may_detour: bool
    ) -> None:
        """Return once target has these blocks of entry, durably for an original. Raises OSError."""
        messenger, geometry, pacer = self._context.messenger, self._inbox.geometry, self._pacer
        offer = Offer(entry.manifest, purpose, blocks.start, blocks.stop)
        reply, _ = await messenger.call(target, offer, OfferReply, may_detour=may_detour)
        if reply.is_complete:
            return
        present = decode_bitmap(reply.present_blocks)
        missing = [index for index in blocks if not present >> index & 1] or [blocks[-1]]

        async def send_pieces() -> bool:
            is_complete = False
            while missing:
                count = 1
                max_count = min(len(missing), pacer.piece_bytes // geometry.block_size)
                while count < max_count and missing[count] == missing[0] + count:
                    count += 1
                piece_blocks = range(missing[0], missing[0] + count)
                del missing[:count]
                piece = Piece(
                    entry.manifest.id, purpose, blocks.start, blocks.stop, piece_blocks.start, count
                )
                async with pacer.reserve(geometry.get_size(piece_blocks)):
                    data = await self._inbox.sum_blocks([(1.0, entry)], piece_blocks)
                    is_last, _ = await messenger.call(
                        target,
                        piece,
                        bool,
                        data,
                        may_detour=may_detour,
                        extra_timeout=pacer.get_extra_timeout(),
                    )
                is_complete |= is_last
            return is_complete

        if not any(await run_concurrently(send_pieces() for _ in range(WORKER_COUNT))):
            raise RefusedError(f"peer {target} lost blocks that it had received")

    async def _serve_offer(self, sender: int, offer: Offer, payload: Buffer) -> Reply:
        blocks = range(offer.start, offer.stop)
        if blocks != self._inbox.geometry.blocks:
            raise RefusedError(f"blocks {offer.start} to {offer.stop} are not a whole vector")
        if not self._inbox.is_open(offer.manifest):
            raise RefusedError("an update of this batch is already settled")
        entry = self._inbox.open_entry(offer.manifest, offer.purpose, blocks)
        if entry.is_complete:
            return OfferReply(True), b""
        return OfferReply(False, encode_bitmap(make_bitmap(list(entry.digests)))), b""

    async def _serve_piece(self, sender: int, piece: Piece, payload: Buffer) -> Reply:
        entry = self._inbox.entries.get((piece.manifest_id, piece.purpose, range(piece.start, piece.stop)))
        if entry is None:
            raise RefusedError("the vector was not offered")
        blocks = range(piece.first_block, piece.first_block + piece.block_count)
        is_inside = piece.start <= blocks.start < blocks.stop <= piece.stop
        if not is_inside or len(payload) != self._inbox.geometry.get_size(blocks):
            raise RefusedError("the piece does not fit the offered blocks")
        await self._inbox.write(entry, blocks, payload)
        return entry.is_complete, b""
