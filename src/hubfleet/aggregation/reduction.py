"""The hubs sum what the coordinator has accepted, and the coordinator gathers and checks the sums."""

from collections.abc import Sequence

import numpy as np

from hubfleet.aggregation.inbox import Inbox, Purpose
from hubfleet.aggregation.lag import get_measurement_seconds
from hubfleet.aggregation.manifest import Manifest
from hubfleet.context import PeerContext
from hubfleet.integrity.checksum import Checksum, combine_checksums
from hubfleet.model.header import Array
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


class HubError(OSError):
    """These hubs are alive, and have refused their sums or returned wrong ones."""

    def __init__(self, hubs: list[int], reason: str) -> None:
        super().__init__(reason)
        self.hubs = hubs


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
    ) -> tuple[Buffer, Checksum]:
        """Return model[plan.round] - model[plan.round - 1] as a vector, and the checksum that it matches.

        Raises HubError, or another OSError if a hub cannot be reached.
        progress receives the share of each hub's slice that has arrived.
        """
        context, geometry, projector = self._context, self._inbox.geometry, self._inbox.projector
        terms = tuple(zip(coefficients, (manifest.id for manifest in manifests), strict=True))
        delta = np.empty(geometry.vector_size, np.uint8).data
        # A timeout would start the collection again with the same hubs, before a lagging one is identified.
        lag_timeout = get_measurement_seconds(context.settings)

        async def gather_slice(hub: int, hub_blocks: range) -> Array:
            pacer = Pacer(INITIAL_WINDOW_BYTES)  # One per hub, since any of them may have a slow link.
            missing, progress[hub] = list(hub_blocks), 0.0

            async def gather_pieces() -> None:
                while missing:
                    blocks = geometry.pop_piece(missing, pacer.piece_bytes)
                    offset, size = geometry.get_offset(blocks), geometry.get_size(blocks)
                    request = Reduce(terms, hub_blocks.start, hub_blocks.stop, blocks.start, len(blocks))
                    async with pacer.reserve(size):
                        _, data = await context.messenger.call(
                            hub,
                            request,
                            bool,
                            may_forward=True,
                            extra_timeout=lag_timeout + pacer.get_extra_timeout(),
                        )
                    if len(data) != size:
                        raise RefusedError("the sum has the wrong size")
                    delta[offset : offset + size] = data
                    progress[hub] += len(blocks) / len(hub_blocks)

            try:
                await run_concurrently(gather_pieces() for _ in range(WORKER_COUNT))
            except RefusedError as error:
                raise HubError([hub], f"hub {context.roster.get_name(hub)} has no sum: {error}") from error
            offset, size = geometry.get_offset(hub_blocks), geometry.get_size(hub_blocks)
            return await context.disk.run(
                lambda: projector.measure_range(offset, delta[offset : offset + size])
            )

        slices = geometry.split_among_hubs(plan)
        slice_cells = await run_concurrently(gather_slice(*item) for item in slices)
        checksum = combine_checksums(
            [
                (projector.expand_coefficient(*pair), manifest.get_checksum())
                for pair, manifest in zip(coefficients, manifests, strict=True)
            ]
        )
        self._report_wrong_hubs(
            [
                hub
                for (hub, blocks), cells in zip(slices, slice_cells, strict=True)
                if not projector.matches(
                    cells, checksum, geometry.get_offset(blocks), geometry.get_size(blocks)
                )
            ]
        )
        return delta, checksum

    def _report_wrong_hubs(self, hubs: list[int]) -> None:
        """Raise HubError unless hubs is empty. A hub has verified each of its slices, so no sender is the cause."""
        if self._context.peer_id in hubs:
            hubs = [self._context.peer_id]  # Its verdict on the others may be wrong too.
        for hub in hubs:
            self._context.faults.report_fault(hub, "its sum as a hub does not match the updates' checksums")
        if hubs:
            raise HubError(hubs, "a hub's sum is wrong")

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
