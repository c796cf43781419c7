"""A hub computes its shard of a round's delta, from the chunks of the batches wherever they are held.

Batches with the same shard map form a group, which each shard owner sums for its chunks, and the hub adds up the
groups. With several groups, each partial result is a mean, so that equal values pass through every level unchanged.
A shard owner sends the rounded terms instead of their sum if they are shorter, which gives the same result.
"""

import asyncio
import contextlib
import math
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from typing import Annotated, TypeAlias

import msgspec

from hubfleet.aggregation.encoding import WrongSumError
from hubfleet.aggregation.manifest import ShardMap, list_placed_chunks
from hubfleet.aggregation.server_step import LastChangeLostError, LastChangeReader, apply_server_step
from hubfleet.aggregation.vector_store import Entry, VectorKind, VectorStore
from hubfleet.aggregation.weighted_sum import sum_chunks
from hubfleet.codec.checksum import Checksum, combine_checksums
from hubfleet.codec.quantization import Rounding, RoundingError
from hubfleet.context import PeerContext
from hubfleet.ledger.bitmap import has_bit
from hubfleet.ledger.record import Adjustment, Batch, Digest, LastChange, Rejection, RoundNumber, ServerStep
from hubfleet.ledger.roster import PeerId
from hubfleet.ledger.size_history import SizeHistory
from hubfleet.model.layout import Coefficient
from hubfleet.overlay.plan import CurrentPlan
from hubfleet.runtime.buffers import Buffer, compute_digest, compute_message_digest
from hubfleet.runtime.milestones import Milestone, log_milestone
from hubfleet.runtime.tasks import ResultT, run_concurrently
from hubfleet.transport.channel import Message, RefusedError
from hubfleet.transport.messenger import Reply
from hubfleet.transport.pacer import MAX_REQUEST_BYTES, Priority

MAX_PARTIAL_SUM_COUNT = 48
"""In memory at a time. Fetching many at once hides their round trips (journal/reduction-with-former-hubs.md)."""
MAX_CONCURRENT_GROUP_COUNT = 16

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
    """Of the whole mean."""
    step_ratio: Annotated[float, msgspec.Meta(gt=0)] | None = None
    """None in the exact precision."""
    server_step: ServerStep | None = None
    last_change: LastChange | None = None
    is_confirmed: bool = True
    """A second peer has computed the same terms and checksum. Until then, a mismatch is no fault of the hub."""


class Shard(Message, frozen=True):
    chunk_digests: tuple[Digest, ...] = ()
    chunk_sizes: tuple[Annotated[int, msgspec.Meta(ge=0)], ...] = ()
    """Both describe the encoded chunks."""
    failed_shard_owner: PeerId | None = None
    """The peer whose partial sum is missing, in which case there are no chunk_digests."""
    checksum: Checksum | None = None
    """Of the decoded chunks, with the variances of the hub's rounding. None if they are the exact mean."""
    lacks_last_change: bool = False


class SumChunks(Message, frozen=True):
    """The payload of the response has the raw values of the weighted sum, or a shorter _EncodedSum."""

    terms: Terms
    first_chunk: int
    chunk_count: int


class _EncodedSum(msgspec.Struct, frozen=True, array_like=True):
    is_summed: bool
    vectors: list[list[memoryview]]
    """The encoded chunks of the sum, or else of each term."""


class _ShardOwnerError(Exception):
    """The argument is the peer that has not provided its partial sum."""


def _normalize_weights(
    pairs: Sequence[tuple[float, float]],
) -> tuple[tuple[float, float], list[tuple[float, float]]]:
    """Return the sums of the coefficients for the parameters and for the statistics, and pairs divided by them."""
    first_sum, second_sum = map(math.fsum, zip(*pairs, strict=True))
    shares = [(first / (first_sum or 1), second / (second_sum or 1)) for first, second in pairs]
    return (first_sum, second_sum), shares


def _has_failed(task: asyncio.Task[Shard | Exception]) -> bool:
    return task.done() and not (isinstance(result := task.result(), Shard) and result.chunk_digests)


class ShardReducer:
    def __init__(
        self,
        context: PeerContext,
        current_plan: CurrentPlan,
        vector_store: VectorStore,
        publish_shard: Callable[[int, int, Sequence[Buffer]], None],
    ) -> None:
        """publish_shard receives the round, the first chunk's index and the encoded chunks of each shard."""
        self._job: tuple[ReduceShard, asyncio.Task[Shard | Exception]] | None = None
        self._arithmetic_lock = asyncio.Lock()
        """Concurrent threads would only pass the GIL to each other (journal/encoded-vectors.md)."""
        self._context = context
        self._current_plan = current_plan
        self._vector_store = vector_store
        self._publish_shard = publish_shard
        context.ledger_changed.subscribe(self._on_ledger_changed)
        current_plan.changed.subscribe(self._on_plan_changed)
        context.messenger.serve(ReduceShard, self._serve_shard)
        context.messenger.serve(SumChunks, self._serve_sum)

    def _on_ledger_changed(self) -> None:
        if self._job and self._job[0].round <= self._context.ledger.round:
            self._cancel_job()

    def _on_plan_changed(self) -> None:
        """An excluded hub gets no further request, and its retries would occupy its downlink until the commit."""
        if (plan := self._current_plan.plan) and has_bit(plan.excluded_peers, self._context.peer_id):
            self._cancel_job()

    def _cancel_job(self) -> None:
        if self._job:
            self._job[1].cancel()
            self._job = None

    async def _serve_shard(self, sender: int, request: ReduceShard, payload: Buffer) -> Reply:
        """A repeated request joins the computation, unless that has failed. Any other request replaces it."""
        chunk_layout = self._vector_store.chunk_layout
        shard = chunk_layout.get_chunks(request.first_chunk, request.chunk_count)
        is_placed = all(chunk_layout.is_valid_shard_map(shard_map) for shard_map, _ in request.groups)
        if not is_placed or not self._vector_store.calculator.is_well_formed(request.checksum):
            raise RefusedError("the checksum or a placement does not fit the vector")
        computation = msgspec.structs.replace(request, is_confirmed=True)
        if self._job is None or self._job[0] != computation or _has_failed(self._job[1]):
            self._cancel_job()
            self._job = computation, self._context.tasks.spawn(self._reduce_shard(request, shard))
        await asyncio.wait([task := self._job[1]])
        if task.cancelled():
            raise RefusedError("a later plan or a commit has replaced the request")
        if isinstance(result := task.result(), Exception) and request.is_confirmed:
            self._context.faults.report_own_fault(result)
        return result if isinstance(result, Shard) else Shard(), b""

    async def _reduce_shard(self, request: ReduceShard, shard: range) -> Shard | Exception:
        """Return the error of a result that fails its verification."""
        log_milestone(Milestone.REDUCE_STARTED, request.round)
        codec, groups = self._vector_store.codec, request.groups
        seed = compute_message_digest((request.round, request.checksum))
        rounding = Rounding(request.step_ratio, seed) if request.step_ratio else None
        missing, runs = list(shard), {}
        reader = LastChangeReader(self._context, request.last_change) if request.last_change else None

        weights = []
        if len(groups) > 1:
            normalized = []
            for shard_map, terms in groups:
                weight, shares = _normalize_weights([pair for pair, _ in terms])
                weights.append(weight)
                normalized.append((shard_map, tuple(zip(shares, (item for _, item in terms), strict=True))))
            groups = tuple(normalized)

        def encode_total(
            chunks: range, sums: Sequence[tuple[Coefficient, Buffer]], last_chunks: list[Buffer]
        ) -> None:
            total = codec.add_terms(chunks, sums, request.checksum, is_single=not weights)
            if request.server_step:
                total = apply_server_step(
                    codec, request.server_step, request.step_ratio, chunks, total, last_chunks
                )
            run = codec.encode_chunks(chunks, total, rounding)
            if request.server_step and not rounding:
                cells = codec.calculator.measure_range(chunks.start * codec.chunk_layout.chunk_size, total)
                run = run._replace(checksum=Checksum.from_cells(cells))
            runs[chunks.start] = run, [compute_digest(chunk) for chunk in run.chunks]

        async def sum_groups(selected: slice, chunks: range) -> tuple[Coefficient, Buffer]:
            sums = await run_concurrently(self._sum_group(*group, chunks) for group in groups[selected])
            if not weights:
                return 1.0, sums[0]
            weight, shares = _normalize_weights(weights[selected])
            terms = zip(shares, sums, strict=True)
            return weight, await self._compute(partial(codec.add_terms, chunks, terms, None, is_single=False))

        async def reduce_chunks() -> None:
            while missing:
                chunks = codec.chunk_layout.pop_chunks(missing, MAX_REQUEST_BYTES)
                last_chunks = await reader.read_chunks(chunks) if reader else []
                subtotals = [
                    await sum_groups(slice(index, index + MAX_CONCURRENT_GROUP_COUNT), chunks)
                    for index in range(0, len(groups), MAX_CONCURRENT_GROUP_COUNT)
                ]
                await self._compute(partial(encode_total, chunks, subtotals, last_chunks))

        owners = {owner for shard_map, _ in groups for owner, _ in list_placed_chunks(shard_map, shard)}
        group_count = min(len(groups), MAX_CONCURRENT_GROUP_COUNT)
        worker_count = (
            1 if owners == {self._context.peer_id} else MAX_PARTIAL_SUM_COUNT // max(3, group_count)
        )
        try:
            await run_concurrently(reduce_chunks() for _ in range(worker_count))
        except LastChangeLostError:
            return Shard(lacks_last_change=True)
        except _ShardOwnerError as error:
            return Shard(failed_shard_owner=error.args[0])
        except (WrongSumError, RoundingError) as error:
            return error
        except OSError:
            return Shard()
        ordered = [runs[start] for start in sorted(runs)]
        encoded_chunks = [chunk for run, _ in ordered for chunk in run.chunks]
        self._publish_shard(request.round, shard.start, encoded_chunks)
        log_milestone(Milestone.REDUCED, request.round)
        checksums = [(1.0, run.checksum) for run, _ in ordered if run.checksum]
        return Shard(
            tuple(digest for _, digests in ordered for digest in digests),
            tuple(map(len, encoded_chunks)),
            checksum=combine_checksums(checksums) if checksums else None,
        )

    async def _sum_group(self, shard_map: ShardMap, terms: Terms, chunks: range) -> Buffer:
        parts = []
        for shard_owner, held in list_placed_chunks(shard_map, chunks):
            try:
                if shard_owner == self._context.peer_id:
                    async with self._arithmetic_lock:
                        parts.append(await self._sum_entries(terms, held, lambda _, total: total))
                else:
                    parts.append(await self._fetch_sum(shard_owner, terms, held))
            except (OSError, ValueError, msgspec.DecodeError) as error:
                raise _ShardOwnerError(shard_owner) from error
        return parts[0] if len(parts) == 1 else b"".join(parts)

    async def _fetch_sum(self, shard_owner: int, terms: Terms, chunks: range) -> Buffer:
        """Either end may cause a timeout, so the coordinator's progress rule decides what follows."""
        codec, request, payload = self._vector_store.codec, SumChunks(terms, chunks.start, len(chunks)), None
        size = codec.chunk_layout.measure_chunks(chunks)
        while payload is None:
            with contextlib.suppress(TimeoutError):
                payload = await self._context.transfer_engine.fetch_payload(
                    shard_owner, request, size, Priority.ROUND, may_forward=True
                )
        if len(payload) == size:
            return payload
        reply = msgspec.msgpack.decode(payload, type=_EncodedSum)
        coefficients = [1.0] if reply.is_summed else [pair for pair, _ in terms]
        values = (codec.decode_chunks(chunks, vector) for vector in reply.vectors)
        decoded: Iterator[tuple[Coefficient, Buffer]] = zip(coefficients, values, strict=True)
        return await self._compute(partial(codec.add_terms, chunks, decoded, None, reply.is_summed))

    async def _compute(self, function: Callable[[], ResultT]) -> ResultT:
        async with self._arithmetic_lock:
            return await self._vector_store.run_on_disk(function)

    def _find_entries(self, terms: Terms, chunks: range) -> list[Entry]:
        entries = [
            self._vector_store.entries.get((manifest_id, VectorKind.SHARD)) for _, manifest_id in terms
        ]
        held = [entry for entry in entries if entry and entry.verified_chunks.issuperset(chunks)]
        if len(held) < len(terms):
            raise RefusedError("a chunk to sum is not here")
        return held

    async def _sum_entries(
        self, terms: Terms, chunks: range, finish: Callable[[range, Buffer], Buffer]
    ) -> Buffer:
        store, entries = self._vector_store, self._find_entries(terms, chunks)
        pairs = [(pair, entry) for (pair, _), entry in zip(terms, entries, strict=True)]
        checksum = combine_checksums(
            [(pair, entry.manifest.get_checksum()) for pair, entry in pairs], store.calculator.are_statistics
        )
        try:
            return await sum_chunks(store, pairs, chunks, checksum, finish)
        except WrongSumError as error:
            raise RefusedError(str(error)) from error

    async def _serve_sum(self, sender: int, request: SumChunks, payload: Buffer) -> Reply:
        store, chunk_layout = self._vector_store, self._vector_store.chunk_layout
        chunks = chunk_layout.get_chunks(request.first_chunk, request.chunk_count)
        if (size := chunk_layout.measure_chunks(chunks)) > MAX_REQUEST_BYTES:
            raise RefusedError(f"{len(chunks)} chunks exceed the limit of {MAX_REQUEST_BYTES} bytes")
        entries = self._find_entries(request.terms, chunks)

        def encode_terms(read_chunks: Callable[[Entry, range], bytes]) -> bytes:
            vectors = [item.chunk_layout.split_chunks(chunks, read_chunks(item, chunks)) for item in entries]
            return msgspec.msgpack.encode(_EncodedSum(False, vectors))

        def encode_total(chunks: range, total: Buffer) -> Buffer:
            encoded = store.codec.encode_chunks(chunks, total, None).chunks
            data = msgspec.msgpack.encode(_EncodedSum(True, [[memoryview(chunk) for chunk in encoded]]))
            return data if len(data) < size else total

        is_rounded = any(entry.manifest.get_checksum().variances for entry in entries)
        is_short = is_rounded and sum(entry.chunk_layout.measure_chunks(chunks) for entry in entries) < size
        if is_short and len(data := await store.read_entries(encode_terms)) < size:
            return True, data
        return True, await self._sum_entries(request.terms, chunks, encode_total)
