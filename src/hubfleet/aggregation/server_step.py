"""A hub turns the mean of a round into its change: rate * mean + momentum * the last change, for parameters only.

The mean has matched the updates' checksum, and the last change matches the digests in its record. Like any sum,
the result is computed twice, and the hub then issues its checksum. See journal/server-momentum.md.
"""

import asyncio
import itertools
import logging
from contextlib import suppress

import numpy as np

from hubfleet.aggregation.encoding import VectorCodec
from hubfleet.codec.quantization import MIN_STEP, compute_step
from hubfleet.context import PeerContext
from hubfleet.dissemination.download import BUSY_RETRY_DELAY
from hubfleet.dissemination.model_buffer import ModelBuffer, ReadModel
from hubfleet.ledger.bitmap import has_bit, list_bits
from hubfleet.ledger.ranking import shuffle_peers
from hubfleet.ledger.record import LastChange, ServerStep
from hubfleet.model.arithmetic import iterate_blocks
from hubfleet.runtime.buffers import Buffer
from hubfleet.transport.channel import BusyError, RefusedError
from hubfleet.transport.pacer import Priority

logger = logging.getLogger(__name__)

MAX_PROBE_COUNT = 64
"""Of one search. A quorum has stored the change before its commit, so a sample finds one of them."""


class LastChangeLostError(Exception):
    pass


def apply_server_step(
    codec: VectorCodec,
    step: ServerStep,
    step_ratio: float | None,
    chunks: range,
    mean: Buffer,
    last_chunks: list[Buffer],
) -> Buffer:
    """last_chunks are encoded, and empty without momentum. step_ratio is that of the result's rounding.

    Blocks. Raises WrongSumError.
    """
    terms = [(step.rate, mean)]
    if last_chunks:
        terms.append((step.momentum, codec.decode_chunks(chunks, last_chunks)))
    change = memoryview(codec.add_terms(chunks, terms, None, is_single=False))
    if last_chunks:
        _clear_decayed_momentum(codec, step_ratio, chunks, memoryview(mean), change)
    offset, parameters = chunks.start * codec.chunk_layout.chunk_size, set(codec.layout.list_parameters(0))
    for name, extent in codec.layout.tensor_ranges.items():
        if name not in parameters and extent.stop > offset:
            part = slice(max(0, extent.start - offset), extent.stop - offset)
            change[part] = memoryview(mean)[part]
    return change


def _clear_decayed_momentum(
    codec: VectorCodec, step_ratio: float | None, chunks: range, mean: memoryview, change: memoryview
) -> None:
    """Set change to 0 where mean is 0, and the momentum has decayed below the range of its encoding.

    It would be sent raw for ever: a subnormal number times the momentum can round to itself.
    """
    layout, offset = codec.layout, chunks.start * codec.chunk_layout.chunk_size
    for means, values in zip(
        layout.split_range(offset, mean), layout.split_range(offset, change), strict=True
    ):
        for block in iterate_blocks(len(values)):
            if (is_subnormal := np.abs(values[block]) < np.finfo(values.dtype).smallest_normal).any():
                values[block][is_subnormal & (means[block] == 0)] = 0
    if step_ratio:
        for extent in codec.chunk_codec.split_ranges(chunks)[0]:
            part, dtype = (
                slice(extent.start - offset, extent.stop - offset),
                f"<f{layout.get_value_size(extent.start)}",
            )
            values = np.frombuffer(change[part], dtype)
            if compute_step(values, step_ratio) < MIN_STEP and not np.frombuffer(mean[part], dtype).any():
                values.fill(0)


class LastChangeReader:
    """Reads chunks from this peer's own ChunkServer, or else from the first other one that offers them.

    Only refusals show that the change is lost. A timeout may be due to this peer's link, so the search then goes on
    until the coordinator replaces the hub.
    """

    def __init__(self, context: PeerContext, last_change: LastChange) -> None:
        self._context = context
        self._round = last_change.round
        self._buffer = ModelBuffer(last_change.delta, is_delta=True)
        self._source = context.peer_id
        self._refusing_peers: set[int] = set()
        """Those that have answered without the change, or with wrong bytes."""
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
                    self._refusing_peers.add(source)
                except BusyError:
                    await asyncio.sleep(BUSY_RETRY_DELAY)
                    continue
                except OSError as error:
                    self._record_error(source, error)
                async with self._search_lock:
                    if self._source == source:
                        self._source = await self._find_source(request)
        return [buffer.get_chunk(index) for index in chunks]

    def _record_error(self, peer_id: int, error: OSError) -> None:
        logger.debug("peer %d does not send the change of round %d: %s", peer_id, self._round, error)
        is_refusal = isinstance(error, RefusedError) and not isinstance(error, BusyError)
        if is_refusal or peer_id == self._context.peer_id:
            self._refusing_peers.add(peer_id)

    async def _find_source(self, request: ReadModel) -> int:
        context = self._context
        live_peers = shuffle_peers(
            list_bits(context.ledger.expected_peers | context.ledger.promised), context.peer_id
        )
        candidates = dict.fromkeys(
            [*context.site_peer_ids[: MAX_PROBE_COUNT // 4], *live_peers, *context.roster.by_id]
        )
        probe = ReadModel(request.round, request.sha256, request.offset, 1, is_delta=True)
        remaining = itertools.cycle(candidates)
        while True:
            sample = itertools.islice(remaining, min(len(candidates), MAX_PROBE_COUNT))
            peer_ids = [item for item in sample if item not in self._refusing_peers]
            if (source := await self._probe_peers(peer_ids, probe)) is not None:
                return source
            if len(self._refusing_peers) >= min(context.roster.quorum_size, MAX_PROBE_COUNT // 2):
                raise LastChangeLostError
            await asyncio.sleep(context.heartbeat_interval / 4)

    async def _probe_peers(self, peer_ids: list[int], probe: ReadModel) -> int | None:
        """Return the first of peer_ids that answers probe."""
        context = self._context

        async def probe_peer(peer_id: int) -> int | None:
            try:
                await context.messenger.call(peer_id, probe, bool, may_forward=True)
            except OSError as error:
                self._record_error(peer_id, error)
                return None
            return peer_id

        tasks = [asyncio.create_task(probe_peer(item)) for item in peer_ids]
        try:
            with suppress(TimeoutError):
                for result in asyncio.as_completed(tasks, timeout=context.settings.request_timeout):
                    if (source := await result) is not None:
                        return source
        finally:
            for task in tasks:
                task.cancel()
        return None
