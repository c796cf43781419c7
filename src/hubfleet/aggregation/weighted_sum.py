"""The vector that a peer sends: one stored vector, or the mean of several. A sum is never written to disk.

A batch is a stream. Its chunks are encoded in index order as its inputs arrive, and can be sent at once. Its manifest
is provisional until all inputs are complete and verified (see manifest_patch.py and journal/streaming-by-chunk.md).

Rounded chunks stay in memory. Exact ones are summed as they are sent, since they can be as large as the model.
"""

import math
from collections.abc import Awaitable, Callable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import Self, TypeAlias

import msgspec

from hubfleet.aggregation.encoding import EncodedRun, WrongSumError
from hubfleet.aggregation.manifest import ChunkLayout, Manifest
from hubfleet.aggregation.running_sum import compute_sum
from hubfleet.aggregation.vector_store import Entry, VectorStore
from hubfleet.codec.checksum import Checksum, combine_checksums, join_checksums
from hubfleet.codec.quantization import Rounding
from hubfleet.model.layout import Coefficient
from hubfleet.runtime.buffers import Buffer, compute_message_digest
from hubfleet.runtime.tasks import ResultT, Signal, get_time, run_concurrently
from hubfleet.storage.disk import BulkQueue
from hubfleet.transport.pacer import MAX_REQUEST_BYTES

SEGMENT_COUNT = 16
"""A segment is the run of chunks that one job encodes. It costs each receiver in the site at least one request."""
MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES = 2**20, 8 * 2**20

ChunkReader: TypeAlias = Callable[[Entry, range], bytes]


def list_segments(raw_layout: ChunkLayout) -> list[range]:
    size = min(max(raw_layout.vector_size / SEGMENT_COUNT, MIN_SEGMENT_BYTES), MAX_SEGMENT_BYTES)
    count = math.ceil(size / raw_layout.chunk_size)
    return [raw_layout.chunks[start : start + count] for start in raw_layout.chunks[::count]]


@dataclass(eq=False)
class WeightedSum:
    manifest: Manifest
    terms: Sequence[tuple[float, Entry]]
    """Each entry with its share of the samples."""
    is_for_removal: bool = False
    """Whether it is sent with a RemovalOffer."""
    step_ratio: float | None = None
    stream_id: bytes = b""
    """Follows from the inputs and the step ratio, so a peer that replaces this one can resume its upload."""
    described_count: int | None = None
    """The number of chunks that can be sent, or None if manifest is final."""
    final_time: float = -math.inf
    """When manifest became final. No receiver is slow before."""
    rounded_chunks: list[Buffer] = field(default_factory=list)
    changed: Signal = field(default_factory=Signal)
    chunk_layout: ChunkLayout = field(init=False)

    def __post_init__(self) -> None:
        self.chunk_layout = self.terms[0][1].chunk_layout

    @classmethod
    def from_entries(cls, entries: Sequence[Entry]) -> Self:
        """Only a single complete entry can be sent without calls of open_stream and encode."""
        if len(entries) == 1:
            return cls(entries[0].manifest, [(1.0, entries[0])])
        entries = sorted(
            entries, key=lambda item: (len(item.manifest.updates) > 1, item.manifest.updates[0].peer)
        )
        manifest = Manifest.combine([entry.manifest for entry in entries])
        return cls(manifest, [(item.manifest.sample_count / manifest.sample_count, item) for item in entries])

    @property
    def is_final(self) -> bool:
        return self.described_count is None

    def has_chunk(self, index: int) -> bool:
        return self.described_count is None or index < self.described_count

    def estimate_size(self, chunks: Iterable[int], raw_layout: ChunkLayout) -> int:
        """Return the encoded size of chunks. Those that are not computed yet are assumed to shrink like the others."""
        sizes, count = self.chunk_layout.sizes, self.described_count
        ratio = sum(sizes[:count]) / sum(raw_layout.sizes[:count]) if count else 1.0
        return sum(
            sizes[index] if self.has_chunk(index) else math.ceil(ratio * raw_layout.sizes[index])
            for index in chunks
        )

    async def wait_for_chunk(self, index: int) -> None:
        await self.changed.wait_until(lambda: self.has_chunk(index))

    async def wait_until_final(self) -> None:
        await self.changed.wait_until(lambda: self.is_final)

    def open_stream(self, step_ratio: float | None) -> None:
        """Make this vector a stream without chunks, which encode rounds to step_ratio if that is given."""
        ids = [entry.stream_id or entry.manifest.id for _, entry in self.terms]
        self.step_ratio, self.described_count, self.final_time = step_ratio, 0, math.inf
        self.stream_id = ids[0] if self._is_forwarded else compute_message_digest((ids, step_ratio))

    @property
    def _is_forwarded(self) -> bool:
        return len(self.terms) == 1 and self.step_ratio is None

    async def encode(
        self, store: VectorStore, verify_sum: Callable[["WeightedSum"], Awaitable[None]] | None = None
    ) -> None:
        """Compute the stream, as the terms arrive. See sum_chunks for errors.

        verify_sum receives the unrounded sum once all terms are complete, and must return before the manifest is final.
        """
        assert self.described_count == 0, "open_stream must precede encode"
        rounding = Rounding(self.step_ratio, self.stream_id) if self.step_ratio else None
        *segments, last_segment = list_segments(store.chunk_layout)
        sizes, checksums = list(store.chunk_layout.sizes), list[Checksum]()

        async def encode_segment(chunks: range) -> None:
            await store.input_changed.wait_until(
                lambda: all(entry.verified_chunks.issuperset(chunks) for _, entry in self.terms)
            )
            if self._is_forwarded:
                entry = self.terms[0][1]
                for index in chunks:
                    sizes[index] = entry.chunk_layout.sizes[index]
                    store.take_running_sums([entry], index)  # Frees the codes.
                return
            for run, encoded in await self._encode_runs(store, chunks, rounding):
                sizes[run.start : run.stop] = map(len, encoded.chunks)
                if encoded.checksum:
                    self.rounded_chunks.extend(encoded.chunks)
                    checksums.append(encoded.checksum)
            if len(checksums) > 1:
                total = combine_checksums([(1.0, item) for item in checksums])
                checksums[:] = [msgspec.structs.replace(total, level_count=1)]

        def publish_chunks(described_count: int | None) -> None:
            self.chunk_layout = store.chunk_layout.with_sizes(sizes)
            self.manifest = msgspec.structs.replace(
                self.manifest,
                checksum=join_checksums(checksums, self._combine_checksums()),
                chunk_sizes=self.chunk_layout.chunk_sizes,
            )
            self.described_count = described_count
            self.changed.notify()

        async def encode_segments() -> None:
            for chunks in segments:
                await encode_segment(chunks)
                publish_chunks(chunks.stop)
            await encode_segment(last_segment)

        async def verify_inputs() -> None:
            await store.input_changed.wait_until(lambda: all(entry.is_complete for _, entry in self.terms))
            if verify_sum:
                unrounded = msgspec.structs.replace(
                    self.manifest, checksum=self._combine_checksums(), chunk_sizes=()
                )
                await verify_sum(WeightedSum(unrounded, self.terms))

        await run_concurrently([verify_inputs(), encode_segments()])
        self.final_time = get_time()
        publish_chunks(None)

    def _combine_checksums(self) -> Checksum:
        """Return the checksum of the unrounded sum. Its cells are valid for the chunks that all terms describe."""
        terms = [(share, entry.manifest.get_checksum()) for share, entry in self.terms]
        return terms[0][1] if len(terms) == 1 else combine_checksums(terms)

    async def _encode_runs(
        self, store: VectorStore, chunks: range, rounding: Rounding | None
    ) -> list[tuple[range, EncodedRun]]:
        """Omit the chunks of an exact sum with a raw term, which are raw too."""
        codec, raw_layout, checksum = store.codec, store.chunk_layout, self._combine_checksums()

        def encode_total(run: range, total: Buffer) -> tuple[range, EncodedRun]:
            encoded = codec.encode_chunks(run, total, rounding)
            if encoded.checksum and not codec.matches_checksum(
                run, codec.decode_pieces(run, encoded.chunks), encoded.checksum
            ):
                raise WrongSumError("the encoding of its sum does not match its checksum")
            return run, encoded

        remaining = [
            index
            for index in chunks
            if rounding
            or all(entry.chunk_layout.sizes[index] < raw_layout.sizes[index] for _, entry in self.terms)
        ]
        jobs = []
        while remaining:
            run = raw_layout.pop_chunks(remaining, MAX_REQUEST_BYTES)
            jobs.append(_prepare_sum(store, self.terms, run, checksum, encode_total))
        if not jobs:
            return []
        # The thread that verifies the inputs, since two threads would contend for the GIL.
        return await store.read_entries(lambda reader: [job(reader) for job in jobs], BulkQueue.RELAY_INPUTS)

    async def read_chunks(self, store: VectorStore, chunks: range) -> Buffer:
        """Return the concatenation of the encoded chunks. See sum_chunks for errors."""
        if self._is_forwarded:
            return await store.read_entries(lambda read_chunks: read_chunks(self.terms[0][1], chunks))
        sizes = self.manifest.chunk_sizes or store.chunk_layout.sizes
        parts = list(self.rounded_chunks[chunks.start : chunks.stop])

        def encode_total(run: range, total: Buffer) -> list[Buffer]:
            if sum(sizes[run.start : run.stop]) == len(total):
                return [total]
            return [
                part if sizes[index] == len(part) else store.codec.chunk_codec.encode(index, part).data
                for index, part in zip(run, store.chunk_layout.split_chunks(run, total), strict=True)
            ]

        remaining = [] if parts else [index for index in chunks if sizes[index]]
        while remaining:
            run = store.chunk_layout.pop_chunks(remaining, MAX_REQUEST_BYTES)
            parts += await sum_chunks(store, self.terms, run, self.manifest.get_checksum(), encode_total)
        return parts[0] if len(parts) == 1 else b"".join(parts)


async def sum_chunks(
    store: VectorStore,
    terms: Sequence[tuple[Coefficient, Entry]],
    chunks: range,
    checksum: Checksum,
    finish: Callable[[range, Buffer], ResultT],
) -> ResultT:
    """Return finish(chunks, the weighted sum of chunks), computed in a thread. Raises OSError or WrongSumError."""
    return await store.read_entries(_prepare_sum(store, terms, chunks, checksum, finish))


def _prepare_sum(
    store: VectorStore,
    terms: Sequence[tuple[Coefficient, Entry]],
    chunks: range,
    checksum: Checksum,
    finish: Callable[[range, Buffer], ResultT],
) -> Callable[[ChunkReader], ResultT]:
    """Return the blocking part of sum_chunks."""
    codec, entries = store.codec, [entry for _, entry in terms]
    running_sums = {index: sums for index in chunks if (sums := store.take_running_sums(entries, index))}

    def add_terms(run: range, read_chunks: ChunkReader) -> Buffer:
        if not any(entry.chunk_layout.measure_chunks(run) for _, entry in terms):
            return bytes(codec.chunk_layout.measure_chunks(run))
        if run.start in running_sums:
            total = compute_sum(codec, running_sums[run.start], terms, checksum.variances, read_chunks)
            return codec.add_terms(run, [(1.0, total)], checksum, is_single=True)
        decoded = (
            (coefficient, codec.decode_stream(entry.chunk_layout, run, read_chunks(entry, run)))
            for coefficient, entry in terms
        )
        return codec.add_terms(run, decoded, checksum, is_single=len(terms) == 1 and terms[0][0] == 1.0)

    def finish_sum(read_chunks: ChunkReader) -> ResultT:
        runs = [range(index, index + 1) for index in chunks] if running_sums else [chunks]
        parts = [add_terms(run, read_chunks) for run in runs]
        return finish(chunks, parts[0] if len(parts) == 1 else b"".join(parts))

    return finish_sum
