"""The hubs sum what the coordinator has accepted, and the coordinator gathers the sums."""

import numpy as np

from hubfleet.aggregation.collector import Collector
from hubfleet.aggregation.inbox import Inbox, Purpose
from hubfleet.context import PeerContext
from hubfleet.ledger.record import compute_weight
from hubfleet.model.layout import Layout
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import run_concurrently
from hubfleet.transport.channel import Message, RefusedError
from hubfleet.transport.messenger import Reply
from hubfleet.transport.pacer import MAX_PIECE_BYTES

WORKER_COUNT = 2


class Reduce(Message, frozen=True):
    """Answered with the weighted sum of these blocks of the named vectors, as the payload."""

    terms: tuple[tuple[float, bytes], ...]
    first_block: int
    block_count: int


class Reduction:
    def __init__(self, context: PeerContext, inbox: Inbox, layout: Layout) -> None:
        self._context = context
        self._inbox = inbox
        self._layout = layout
        context.messenger.serve(Reduce, self._serve_reduce)

    async def gather_delta(self, collector: Collector, round_number: int) -> Buffer:
        """Return model[round_number] - model[round_number - 1] as a vector. Raises OSError."""
        geometry = self._inbox.geometry
        total_count = sum(manifest.sample_count for manifest, _ in collector.accepted)
        terms: dict[int, list[tuple[float, bytes]]] = {}
        for manifest, hub in collector.accepted:
            weight = compute_weight(manifest.sample_count, manifest.base_round, round_number)
            terms.setdefault(hub, []).append((weight / total_count, manifest.id))
        delta = np.empty(geometry.vector_size, np.uint8).data
        pieces = geometry.split_blocks(geometry.blocks, MAX_PIECE_BYTES)

        async def fetch_sum(hub: int, blocks: range) -> tuple[float, Buffer]:
            request = Reduce(tuple(terms[hub]), blocks.start, len(blocks))
            _, data = await self._context.messenger.call(hub, request, bool, may_detour=True)
            if len(data) != geometry.get_size(blocks):
                raise ConnectionError(f"hub {hub} returned a sum of the wrong size")
            return 1.0, data

        async def gather_pieces() -> None:
            while pieces:
                blocks = pieces.pop()
                offset = geometry.get_offset(blocks)
                sums = await run_concurrently(fetch_sum(hub, blocks) for hub in terms)
                delta[offset : offset + geometry.get_size(blocks)] = self._layout.sum_weighted(offset, sums)

        await run_concurrently(gather_pieces() for _ in range(WORKER_COUNT))
        return delta

    async def _serve_reduce(self, sender: int, request: Reduce, payload: Buffer) -> Reply:
        geometry = self._inbox.geometry
        blocks = range(request.first_block, request.first_block + request.block_count)
        if (
            not 0 <= blocks.start < blocks.stop <= geometry.blocks.stop
            or geometry.get_size(blocks) > MAX_PIECE_BYTES
        ):
            raise RefusedError("the blocks to sum are out of range")
        terms = []
        for coefficient, manifest_id in request.terms:
            entry = self._inbox.entries.get((manifest_id, Purpose.ORIGINAL, geometry.blocks))
            if entry is None or not entry.is_complete:
                raise RefusedError("a vector to sum is not here")
            terms.append((coefficient, entry))
        if not terms:
            raise RefusedError("there is nothing to sum")
        return True, await self._inbox.sum_blocks(terms, blocks)
