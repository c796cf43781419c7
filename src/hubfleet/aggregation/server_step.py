"""A hub turns the mean of a round into its change: rate * mean + momentum * the last change, for parameters only.

The mean has matched the updates' checksum, and the last change matches the digests in its record. Like any sum,
the result is computed twice, and the hub then issues its checksum. See journal/server-momentum.md.
"""

import asyncio
import logging
from contextlib import suppress

from hubfleet.aggregation.encoding import VectorCodec
from hubfleet.context import PeerContext
from hubfleet.dissemination.download import BUSY_RETRY_DELAY
from hubfleet.dissemination.model_buffer import ModelBuffer, ReadModel
from hubfleet.ledger.bitmap import has_bit, list_bits
from hubfleet.ledger.ranking import shuffle_peers
from hubfleet.ledger.record import LastChange, ServerStep
from hubfleet.runtime.buffers import Buffer
from hubfleet.transport.channel import BusyError
from hubfleet.transport.pacer import Priority

logger = logging.getLogger(__name__)

MAX_PROBE_COUNT = 64
"""Every peer that has followed the last round has its change, so a sample finds one unless the fleet has restarted."""


class LastChangeLostError(Exception):
    pass


def apply_server_step(
    codec: VectorCodec, step: ServerStep, chunks: range, mean: Buffer, last_chunks: list[Buffer]
) -> Buffer:
    """last_chunks are encoded, and empty without momentum. Blocks. Raises WrongSumError."""
    terms = [(step.rate, mean)]
    if last_chunks:
        terms.append((step.momentum, codec.decode_chunks(chunks, last_chunks)))
    change = memoryview(codec.add_terms(chunks, terms, None, is_single=False))
    offset, parameters = chunks.start * codec.chunk_layout.chunk_size, set(codec.layout.list_parameters(0))
    for name, extent in codec.layout.tensor_ranges.items():
        if name not in parameters and extent.stop > offset:
            part = slice(max(0, extent.start - offset), extent.stop - offset)
            change[part] = memoryview(mean)[part]
    return change


class LastChangeReader:
    """Reads chunks from this peer's own ChunkServer, or else from the first other one that offers them."""

    def __init__(self, context: PeerContext, last_change: LastChange) -> None:
        self._context = context
        self._round = last_change.round
        self._buffer = ModelBuffer(last_change.delta, is_delta=True)
        self._source = context.peer_id
        self._failed_sources: set[int] = set()
        self._search_lock = asyncio.Lock()

    async def read_chunks(self, chunks: range) -> list[Buffer]:
        """Raises LastChangeLostError."""
        buffer = self._buffer
        for index in chunks:
            while has_bit(buffer.all_chunks & ~buffer.chunks, index):
                source, request = self._source, buffer.build_request(self._round, index, 1)
                try:
                    fetch = self._context.transfer_engine.fetch_payload
                    if buffer.write(
                        request, await fetch(source, request, request.size, Priority.ROUND, True)
                    ):
                        break
                except BusyError:
                    await asyncio.sleep(BUSY_RETRY_DELAY)
                    continue
                except OSError as error:
                    logger.debug(
                        "peer %d does not send the change of round %d: %s", source, self._round, error
                    )
                self._failed_sources.add(source)
                async with self._search_lock:
                    if self._source in self._failed_sources:
                        self._source = await self._find_source(request)
        return [buffer.get_chunk(index) for index in chunks]

    async def _find_source(self, request: ReadModel) -> int:
        context = self._context
        live_peers = shuffle_peers(
            list_bits(context.ledger.expected_peers | context.ledger.promised), context.peer_id
        )
        candidates = dict.fromkeys(
            [*context.site_peer_ids[: MAX_PROBE_COUNT // 4], *live_peers, *context.roster.by_id]
        )
        probe = ReadModel(request.round, request.sha256, request.offset, 1, is_delta=True)

        async def probe_peer(peer_id: int) -> int | None:
            with suppress(OSError):
                await context.messenger.call(peer_id, probe, bool, may_forward=True)
                return peer_id
            return None

        peer_ids = [item for item in candidates if item not in self._failed_sources][:MAX_PROBE_COUNT]
        tasks = [asyncio.create_task(probe_peer(item)) for item in peer_ids]
        try:
            with suppress(TimeoutError):
                for result in asyncio.as_completed(tasks, timeout=context.settings.request_timeout):
                    if (source := await result) is not None:
                        return source
        finally:
            for task in tasks:
                task.cancel()
        raise LastChangeLostError
