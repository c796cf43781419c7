"""A hub computes its shard of a round's delta, from the chunks of the batches wherever they are held.

Batches with the same shard map form a group, which each shard owner sums for its chunks, and the hub adds up the
groups. Every chunk is summed in the same groups and order, so tied tensors stay equal. Without faults or late
batches there is one group, and each hub holds all of its shard. With several, each partial result is a mean, so that
equal values pass through every level unchanged.
"""

import asyncio
import contextlib
import math
from collections.abc import Callable, Sequence
from functools import partial
from typing import Annotated, TypeAlias

import msgspec

from hubfleet.aggregation.manifest import ShardMap, list_placed_chunks
from hubfleet.aggregation.vector_store import VectorKind, VectorStore, WrongSumError
from hubfleet.codec.checksum import Checksum, combine_checksums
from hubfleet.context import PeerContext
from hubfleet.ledger.record import Adjustment, Batch, Digest, Rejection, RoundNumber
from hubfleet.ledger.roster import PeerId
from hubfleet.ledger.size_history import SizeHistory
from hubfleet.model.arithmetic import allocate_buffer
from hubfleet.model.layout import Coefficient
from hubfleet.runtime.buffers import Buffer, compute_block_digests
from hubfleet.runtime.tasks import run_concurrently
from hubfleet.transport.channel import Message, RefusedError
from hubfleet.transport.messenger import Reply
from hubfleet.transport.pacer import MAX_REQUEST_BYTES, Priority

WORKER_COUNT = 3
MAX_CONCURRENT_GROUP_COUNT = 16  # Bounds the partial sums in memory.

Terms: TypeAlias = Annotated[tuple[tuple[tuple[float, float], bytes], ...], msgspec.Meta(min_length=1)]
"""For each batch, its coefficients for the parameters and for the statistics, and its id."""


class RoundInputs(Message, frozen=True):
    """The fields of the record that follow from the close of a round. With them, a successor can finish the round."""

    plan_id: int
    submitted_ids: tuple[bytes, ...]
    """Of the included and the rejected batches."""
    batches: tuple[Batch, ...]
    rejections: tuple[Rejection, ...]
    metrics: dict[str, float]
    adjustments: tuple[Adjustment, ...]
    size_history: SizeHistory


class ReduceShard(Message, frozen=True):
    """Answered with a Shard."""

    round: RoundNumber
    first_chunk: int
    chunk_count: int
    groups: Annotated[tuple[tuple[ShardMap, Terms], ...], msgspec.Meta(min_length=1)]
    checksum: Checksum
    """Of the whole delta."""
    round_inputs: RoundInputs


class Shard(Message, frozen=True):
    chunk_digests: tuple[Digest, ...] = ()
    chunk_sizes: tuple[Annotated[int, msgspec.Meta(ge=0)], ...] = ()
    """Both describe the encoded chunks."""
    failed_shard_owner: PeerId | None = None
    """The peer whose partial sum is missing, in which case there are no chunk_digests."""


class ReadInputs(Message, frozen=True):
    """Answered with the RoundInputs of plan_id, or None. Any answer also shows that the peer is alive."""

    plan_id: int


class SumChunks(Message, frozen=True):
    """Answered with the weighted sum of these chunks of the batches, as the payload."""

    terms: Terms
    first_chunk: int
    chunk_count: int


class _ShardOwnerError(Exception):
    """The argument is the peer that has not provided its partial sum."""


def _normalize_weights(
    pairs: Sequence[tuple[float, float]],
) -> tuple[tuple[float, float], list[tuple[float, float]]]:
    """Return the sums of the coefficients for the parameters and for the statistics, and pairs divided by them."""
    first_sum, second_sum = map(math.fsum, zip(*pairs, strict=True))
    shares = [(first / (first_sum or 1), second / (second_sum or 1)) for first, second in pairs]
    return (first_sum, second_sum), shares


class ShardReducer:
    def __init__(
        self,
        context: PeerContext,
        vector_store: VectorStore,
        publish_shard: Callable[[int, int, Sequence[Buffer]], None],
    ) -> None:
        """publish_shard receives the round, the first chunk's index and the encoded chunks of each shard."""
        self._requests: dict[int, ReduceShard] = {}
        """Those of the open round, by plan id."""
        self._job: tuple[ReduceShard, asyncio.Task[Shard]] | None = None
        self._context = context
        self._vector_store = vector_store
        self._publish_shard = publish_shard
        context.ledger_changed.subscribe(self._on_ledger_changed)
        context.messenger.serve(ReduceShard, self._serve_shard)
        context.messenger.serve(ReadInputs, self._serve_inputs)
        context.messenger.serve(SumChunks, self._serve_sum)

    def _on_ledger_changed(self) -> None:
        latest_round = self._context.ledger.round
        self._requests = {key: item for key, item in self._requests.items() if item.round > latest_round}
        if self._job and self._job[0].round <= latest_round:
            self._job[1].cancel()
            self._job = None

    async def _serve_inputs(self, sender: int, request: ReadInputs, payload: Buffer) -> Reply:
        known = self._requests.get(request.plan_id)
        return known.round_inputs if known else None, b""

    async def _serve_shard(self, sender: int, request: ReduceShard, payload: Buffer) -> Reply:
        """A repeated request joins the computation in progress, and any other replaces it."""
        chunk_layout = self._vector_store.chunk_layout
        shard = chunk_layout.get_chunks(request.first_chunk, request.chunk_count)
        is_placed = all(chunk_layout.is_valid_shard_map(shard_map) for shard_map, _ in request.groups)
        if not is_placed or not self._vector_store.calculator.is_well_formed(request.checksum):
            raise RefusedError("the checksum or a placement does not fit the vector")
        if self._job is None or self._job[0] != request:
            if self._job:
                self._job[1].cancel()
            self._requests[request.round_inputs.plan_id] = request
            self._job = request, self._context.tasks.spawn(self._reduce_shard(request, shard))
        await asyncio.wait([task := self._job[1]])
        if task.cancelled():
            raise RefusedError("a later plan or a commit has replaced the request")
        return task.result(), b""

    async def _reduce_shard(self, request: ReduceShard, shard: range) -> Shard:
        store, chunk_layout, groups = self._vector_store, self._vector_store.chunk_layout, request.groups
        offset = chunk_layout.get_offset(chunk_layout.get_blocks(shard))
        data = allocate_buffer(chunk_layout.get_size(chunk_layout.get_blocks(shard)))
        missing, digests = list(shard), [b""] * len(shard)

        weights = []
        if len(groups) > 1:
            normalized = []
            for shard_map, terms in groups:
                weight, shares = _normalize_weights([pair for pair, _ in terms])
                weights.append(weight)
                normalized.append((shard_map, tuple(zip(shares, (item for _, item in terms), strict=True))))
            groups = tuple(normalized)

        def store_total(chunks: range, start: int, sums: Sequence[tuple[Coefficient, Buffer]]) -> None:
            total = store.add_terms(start, sums, request.checksum, is_single=not weights)
            first = chunks.start - shard.start
            data[start - offset : start - offset + len(total)] = total
            digests[first : first + len(chunks)] = compute_block_digests(total, chunk_layout.chunk_size)

        async def sum_groups(selected: slice, chunks: range, start: int) -> tuple[Coefficient, Buffer]:
            sums = await run_concurrently(self._sum_group(*group, chunks) for group in groups[selected])
            if not weights:
                return 1.0, sums[0]
            weight, shares = _normalize_weights(weights[selected])
            terms = zip(shares, sums, strict=True)
            return weight, await store.run_on_disk(
                partial(store.add_terms, start, terms, None, is_single=False)
            )

        async def reduce_chunks() -> None:
            while missing:
                chunks = chunk_layout.pop_chunks(missing, MAX_REQUEST_BYTES)
                start = chunk_layout.get_offset(chunk_layout.get_blocks(chunks))
                subtotals = [
                    await sum_groups(slice(index, index + MAX_CONCURRENT_GROUP_COUNT), chunks, start)
                    for index in range(0, len(groups), MAX_CONCURRENT_GROUP_COUNT)
                ]
                await store.run_on_disk(partial(store_total, chunks, start, subtotals))

        try:
            await run_concurrently(reduce_chunks() for _ in range(WORKER_COUNT))
        except _ShardOwnerError as error:
            return Shard(failed_shard_owner=error.args[0])
        except WrongSumError as error:
            self._context.faults.report_own_fault(error)
            return Shard()
        except OSError:
            return Shard()
        size = chunk_layout.chunk_size
        encoded_chunks = [data[start : start + size] for start in range(0, len(data), size)]
        self._publish_shard(request.round, shard.start, encoded_chunks)
        return Shard(tuple(digests), tuple(map(len, encoded_chunks)))

    async def _sum_group(self, shard_map: ShardMap, terms: Terms, chunks: range) -> Buffer:
        chunk_layout, parts = self._vector_store.chunk_layout, []
        for shard_owner, held in list_placed_chunks(shard_map, chunks):
            request, size = (
                SumChunks(terms, held.start, len(held)),
                chunk_layout.get_size(chunk_layout.get_blocks(held)),
            )
            try:
                part = await self._fetch_sum(shard_owner, request, size)
            except OSError as error:
                raise _ShardOwnerError(shard_owner) from error
            if len(part) != size:
                raise _ShardOwnerError(shard_owner)
            parts.append(part)
        return parts[0] if len(parts) == 1 else b"".join(parts)

    async def _fetch_sum(self, shard_owner: int, request: SumChunks, size: int) -> Buffer:
        """Either end may cause a timeout, so the coordinator's progress rule decides what follows."""
        context = self._context
        if shard_owner == context.peer_id:
            return (await self._serve_sum(shard_owner, request, b""))[1]
        while True:
            with contextlib.suppress(TimeoutError):
                return await context.transfer_engine.fetch_payload(
                    shard_owner, request, size, Priority.ROUND, may_forward=True
                )

    async def _serve_sum(self, sender: int, request: SumChunks, payload: Buffer) -> Reply:
        vector_store, chunk_layout = self._vector_store, self._vector_store.chunk_layout
        chunks = chunk_layout.get_chunks(request.first_chunk, request.chunk_count)
        if chunk_layout.get_size(blocks := chunk_layout.get_blocks(chunks)) > MAX_REQUEST_BYTES:
            raise RefusedError(f"{len(chunks)} chunks exceed the limit of {MAX_REQUEST_BYTES} bytes")
        terms = []
        for coefficients, manifest_id in request.terms:
            entry = vector_store.entries.get((manifest_id, VectorKind.SHARD))
            if entry is None or not entry.verified_chunks.issuperset(chunks):
                raise RefusedError("a chunk to sum is not here")
            terms.append((coefficients, entry))
        expand = vector_store.calculator.expand_coefficient
        checksum = combine_checksums(
            [(expand(*pair), entry.manifest.get_checksum()) for pair, entry in terms]
        )
        try:
            return True, await vector_store.sum_blocks(terms, blocks, checksum)
        except WrongSumError as error:
            raise RefusedError(str(error)) from error
