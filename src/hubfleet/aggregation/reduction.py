"""The hubs sum what the coordinator has accepted, and the coordinator gathers the sums."""

from collections.abc import Sequence

import numpy as np

from hubfleet.aggregation.inbox import Inbox, Purpose
from hubfleet.aggregation.lag import get_measurement_seconds
from hubfleet.aggregation.manifest import Manifest
from hubfleet.context import PeerContext
from hubfleet.overlay.plan import Plan
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import run_concurrently
from hubfleet.transport.channel import Message, RefusedError
from hubfleet.transport.messenger import Reply
from hubfleet.transport.pacer import Pacer

WORKER_COUNT = 3
INITIAL_WINDOW_BYTES = 2**20  # For each piece, however small, a hub opens the file of every batch.


class Reduce(Message, frozen=True):
    """Answered with the weighted sum of these blocks of the named slices, as the payload."""

    terms: tuple[tuple[tuple[float, float], bytes], ...]
    """For each slice, its coefficients for the parameters and for the statistics, and its id."""
    start: int
    stop: int
    first_block: int
    block_count: int


class Reduction:
    def __init__(self, context: PeerContext, inbox: Inbox) -> None:
        self._context = context
        self._inbox = inbox
        context.messenger.serve(Reduce, self._serve_reduce)

    async def gather_delta(
        self,
        plan: Plan,
        manifests: Sequence[Manifest],
        coefficients: Sequence[tuple[float, float]],
        progress: dict[int, float],
    ) -> Buffer:
        """Return model[plan.round] - model[plan.round - 1] as a vector. Raises OSError.

        progress receives the share of each hub's slice that has arrived.
        """
        geometry = self._inbox.geometry
        terms = tuple(zip(coefficients, (manifest.id for manifest in manifests), strict=True))
        delta = np.empty(geometry.vector_size, np.uint8).data
        # A timeout would start the collection again with the same hubs, before a lagging one is identified.
        lag_timeout = get_measurement_seconds(self._context.settings)

        async def gather_slice(hub: int, hub_blocks: range) -> None:
            pacer = Pacer(INITIAL_WINDOW_BYTES)  # One per hub, since any of them may have a slow link.
            missing, progress[hub] = list(hub_blocks), 0.0

            async def gather_pieces() -> None:
                while missing:
                    blocks = geometry.pop_piece(missing, pacer.piece_bytes)
                    offset, size = geometry.get_offset(blocks), geometry.get_size(blocks)
                    request = Reduce(terms, hub_blocks.start, hub_blocks.stop, blocks.start, len(blocks))
                    async with pacer.reserve(size):
                        _, data = await self._context.messenger.call(
                            hub,
                            request,
                            bool,
                            may_detour=True,
                            extra_timeout=lag_timeout + pacer.get_extra_timeout(),
                        )
                    if len(data) != size:
                        raise ConnectionError(f"hub {hub} returned a sum of the wrong size")
                    delta[offset : offset + size] = data
                    progress[hub] += len(blocks) / len(hub_blocks)

            await run_concurrently(gather_pieces() for _ in range(WORKER_COUNT))

        await run_concurrently(gather_slice(*item) for item in geometry.split_among_hubs(plan))
        return delta

    def measure_slice_norms(self, plan: Plan, delta: Buffer) -> dict[int, float]:
        """Return the L2 norm of each hub's slice of delta, or NaN for one with a value that is not finite."""
        geometry, norms = self._inbox.geometry, {}
        for hub, blocks in geometry.split_among_hubs(plan):
            offset = geometry.get_offset(blocks)
            data = memoryview(delta)[offset : offset + geometry.get_size(blocks)]
            norms[hub] = self._inbox.layout.measure_range_norm(offset, data)
        return norms

    async def _serve_reduce(self, sender: int, request: Reduce, payload: Buffer) -> Reply:
        hub_blocks = range(request.start, request.stop)
        blocks = range(request.first_block, request.first_block + request.block_count)
        if not self._inbox.geometry.is_valid_piece(blocks, hub_blocks):
            raise RefusedError("the blocks to sum are out of range")
        terms = []
        for coefficient, manifest_id in request.terms:
            entry = self._inbox.entries.get((manifest_id, Purpose.SLICE, hub_blocks))
            if entry is None or not entry.is_complete:
                raise RefusedError("a vector to sum is not here")
            terms.append((coefficient, entry))
        if not terms:
            raise RefusedError("there is nothing to sum")
        return True, await self._inbox.sum_blocks(terms, blocks)
