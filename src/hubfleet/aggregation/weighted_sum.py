"""The vector that a peer sends: one stored vector, or the mean of several. A sum is never written to disk.

Rounded chunks stay in memory. Exact ones are summed as they are sent, since they can be as large as the model.
"""

import dataclasses
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Self

import msgspec

from hubfleet.aggregation.encoding import WrongSumError
from hubfleet.aggregation.manifest import Manifest
from hubfleet.aggregation.running_sum import compute_sum
from hubfleet.aggregation.vector_store import Entry, VectorStore
from hubfleet.codec.checksum import Checksum, join_checksums
from hubfleet.codec.quantization import Rounding
from hubfleet.model.layout import Coefficient
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import ResultT
from hubfleet.transport.pacer import MAX_REQUEST_BYTES


@dataclass(frozen=True, eq=False)
class WeightedSum:
    manifest: Manifest
    terms: Sequence[tuple[float, Entry]]
    """Complete entries, each with its share of the samples."""
    is_for_removal: bool = False
    """Whether it is sent with a RemovalOffer."""
    rounded_chunks: Sequence[Buffer] = ()

    @classmethod
    def from_entries(cls, entries: Sequence[Entry]) -> Self:
        if len(entries) == 1:
            return cls(entries[0].manifest, [(1.0, entries[0])])
        entries = sorted(
            entries, key=lambda item: (len(item.manifest.updates) > 1, item.manifest.updates[0].peer)
        )
        manifest = Manifest.combine([entry.manifest for entry in entries])
        return cls(manifest, [(item.manifest.sample_count / manifest.sample_count, item) for item in entries])

    async def encode(self, store: VectorStore, step_ratio: float | None) -> Self:
        """Return this vector with its chunk sizes, rounded to step_ratio if given. See sum_chunks for errors."""
        if step_ratio is None and len(self.terms) == 1:
            for index in store.chunk_layout.chunks:  # Frees the codes.
                store.take_running_sums([self.terms[0][1]], index)
            return self
        # The seed follows from the terms, so a peer that replaces this one can resume its upload.
        rounding = Rounding(step_ratio, self.manifest.id) if step_ratio else None
        codec, raw_layout, sizes = store.codec, store.chunk_layout, list(store.chunk_layout.sizes)
        rounded_chunks: list[Buffer] = []
        checksums: list[Checksum] = []
        # An exact sum with a raw term is raw too.
        remaining = [
            index
            for index, size in enumerate(sizes)
            if rounding or all(entry.chunk_layout.sizes[index] < size for _, entry in self.terms)
        ]

        def encode_total(chunks: range, total: Buffer) -> None:
            run = codec.encode_chunks(chunks, total, rounding)
            sizes[chunks.start : chunks.stop] = map(len, run.chunks)
            if run.checksum:
                if not codec.matches_checksum(chunks, codec.decode_pieces(chunks, run.chunks), run.checksum):
                    raise WrongSumError("the encoding of its sum does not match its checksum")
                rounded_chunks.extend(run.chunks)
                checksums.append(run.checksum)

        while remaining:
            chunks = raw_layout.pop_chunks(remaining, MAX_REQUEST_BYTES)
            await sum_chunks(store, self.terms, chunks, self.manifest.get_checksum(), encode_total)
        checksum = join_checksums(checksums, self.manifest.get_checksum())
        manifest = msgspec.structs.replace(
            self.manifest, checksum=checksum, chunk_sizes=raw_layout.with_sizes(sizes).chunk_sizes
        )
        return dataclasses.replace(self, manifest=manifest, rounded_chunks=rounded_chunks)

    async def read_chunks(self, store: VectorStore, chunks: range) -> Buffer:
        """Return the concatenation of the encoded chunks. See sum_chunks for errors."""
        if len(self.terms) == 1 and not self.rounded_chunks:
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
    codec, entries = store.codec, [entry for _, entry in terms]
    running_sums = {index: sums for index in chunks if (sums := store.take_running_sums(entries, index))}

    def add_terms(run: range, read_chunks: Callable[[Entry, range], bytes]) -> Buffer:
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

    def finish_sum(read_chunks: Callable[[Entry, range], bytes]) -> ResultT:
        runs = [range(index, index + 1) for index in chunks] if running_sums else [chunks]
        parts = [add_terms(run, read_chunks) for run in runs]
        return finish(chunks, parts[0] if len(parts) == 1 else b"".join(parts))

    return await store.read_entries(finish_sum)
