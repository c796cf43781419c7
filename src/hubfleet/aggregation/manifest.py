"""Describes a vector in transit: which updates it is the mean of, and how it divides into chunks."""

import bisect
import math
import operator
import statistics
import sys
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from itertools import accumulate, groupby, pairwise
from typing import Annotated, Self, TypeAlias

import msgspec

from hubfleet.aggregation.limits import MeasuredUpdate
from hubfleet.codec.checksum import Checksum, combine_checksums
from hubfleet.ledger.record import Batch, Update, UpdateKey
from hubfleet.ledger.roster import PeerId
from hubfleet.runtime.buffers import Buffer, compute_digest, compute_message_digest
from hubfleet.transport.channel import RefusedError
from hubfleet.transport.keyring import Signature
from hubfleet.transport.pacer import MAX_REQUEST_BYTES

MAX_BLOCK_BYTES = 32 * 2**10
MIN_BLOCK_COUNT = 8
USUAL_CHUNK_COUNT = 128
MIN_CHUNK_BYTES = 128 * 2**10
"""The codec has a fixed cost per chunk. Less only in a vector that would have too few chunks for its hubs."""
MIN_CHUNK_COUNT = 32
MAX_METRIC_NAME_LENGTH = 64
MAX_METRIC_COUNT = 64
"""Of an update, and of a round."""
MAX_BATCH_METRIC_COUNT = 1024
MAX_METRIC_RATIO = 1e4
"""A metric above this multiple of the median magnitude, and of 1, comes from a faulty peer."""

_Norm: TypeAlias = Annotated[float, msgspec.Meta(ge=0, le=sys.float_info.max)]
Norms: TypeAlias = Annotated[tuple[_Norm, ...], msgspec.Meta(min_length=1)]
"""The L2 norms of the parts of a delta, in the order of limits.NORM_KINDS."""
Metric: TypeAlias = float | tuple[float, int]
"""A value measured on the samples of its update, or a value and its own sample count."""
Metrics: TypeAlias = Mapping[str, Metric]
ShardMap: TypeAlias = tuple[tuple[PeerId, Annotated[int, msgspec.Meta(ge=1)]], ...]
"""Where the chunks of a batch are: each shard owner with its number of consecutive chunks."""


class Manifest(msgspec.Struct, frozen=True, array_like=True, dict=True):
    batch: Batch
    metrics: dict[str, tuple[float, int]]
    """For each metric of a single update, its value and the number of samples behind it."""
    norms: tuple[Norms, ...] = ()
    """One for each of updates. VectorStore.load measures a stored update again."""
    signatures: tuple[Signature, ...] = ()
    """One for each of updates, by its owner. Empty in a shard, and until the owner first offers an update."""
    checksum: Checksum | None = None
    """None only in a repeated offer of an update, and in the file of one from store version 1 or 2."""
    batch_metrics: dict[str, tuple[tuple[float, int], ...]] = {}
    """Replaces metrics in a batch of several updates. See collect_metrics."""
    encoding_digests: tuple[bytes, ...] = ()
    """For each of updates, the compute_encoding_digest of its owner's chunks, or no bytes if those are the delta."""
    chunk_sizes: tuple[Annotated[int, msgspec.Meta(ge=0)], ...] = ()
    """Of the encoded chunks. Empty if all are raw."""

    def __post_init__(self) -> None:
        if len({update.base_round for update in self.updates}) != 1 or len(self.keys) != len(self.updates):
            raise ValueError("a batch needs at least one update, one base round and distinct keys")
        if len(self.norms) not in (0, len(self.updates)):
            raise ValueError(f"a batch of {len(self.updates)} updates has {len(self.norms)} norms")
        if len(self.encoding_digests) not in (0, len(self.updates)):
            raise ValueError(
                f"a batch of {len(self.updates)} updates has {len(self.encoding_digests)} encodings"
            )

    @classmethod
    def from_update(cls, update: Update, metrics: Metrics, norms: Norms, checksum: Checksum) -> Self:
        weighted = {
            name: item if isinstance(item, tuple) else (float(item), update.sample_count)
            for name, item in metrics.items()
        }
        return cls(Batch((update,)), weighted, (norms,), checksum=checksum)

    @classmethod
    def combine(cls, manifests: Sequence["Manifest"]) -> Self:
        """Describe the mean of manifests, which must list the single updates first, in summation order."""
        updates = tuple(item.updates[0] for item in manifests if len(item.updates) == 1)
        batches = tuple(item.batch for item in manifests if len(item.updates) > 1)
        norms = tuple(norms for item in manifests for norms in item.norms)
        signatures = tuple(signature for item in manifests for signature in item.signatures)
        sample_count = sum(item.sample_count for item in manifests)
        checksum = combine_checksums(
            [(item.sample_count / sample_count, item.get_checksum()) for item in manifests]
        )
        digests = tuple(digest for item in manifests for digest in item.list_encoding_digests())
        metrics = collect_metrics(manifests)
        return cls(
            Batch(updates, batches), {}, norms, signatures, checksum, metrics, digests if any(digests) else ()
        )

    def list_encoding_digests(self) -> tuple[bytes, ...]:
        return self.encoding_digests or (b"",) * len(self.updates)

    def get_checksum(self) -> Checksum:
        assert self.checksum is not None
        return self.checksum

    @property
    def is_derived(self) -> bool:
        """Whether the vector is a sum or is rounded again, and so not an update as its owner measured it."""
        return self.checksum is not None and self.checksum.level_count > 1

    @cached_property
    def id(self) -> bytes:
        """Determines the bytes, so that the chunks of two encodings of the same updates never mix."""
        checksum = self.checksum if self.is_derived else None
        return compute_message_digest((self.batch, checksum, self.encoding_digests, self.chunk_sizes))

    @cached_property
    def digest(self) -> bytes:
        """Covers every field but signatures. Two shard owners of one id can have measured slightly different norms."""
        return compute_message_digest(msgspec.structs.replace(self, signatures=()))

    @cached_property
    def updates(self) -> list[Update]:
        return list(self.batch.iterate_updates())

    @cached_property
    def keys(self) -> frozenset[UpdateKey]:
        return frozenset(update.key for update in self.updates)

    @cached_property
    def sample_count(self) -> int:
        return sum(update.sample_count for update in self.updates)

    @property
    def base_round(self) -> int:
        return self.updates[0].base_round

    @cached_property
    def measured_updates(self) -> list[MeasuredUpdate]:
        return [MeasuredUpdate(*pair) for pair in zip(self.updates, self.norms, strict=True)]


def collect_metrics(
    manifests: Sequence[Manifest], capped_counts: Sequence[int] | None = None
) -> dict[str, tuple[tuple[float, int], ...]]:
    """Return each update's value and sample count, for at most MAX_BATCH_METRIC_COUNT names.

    An item of capped_counts that is below the sample_count of its manifest limits the counts of its metrics too.
    """
    collected: dict[str, list[tuple[float, int]]] = {}
    for index, manifest in enumerate(manifests):
        cap = capped_counts[index] if capped_counts else manifest.sample_count
        for name, pairs in (
            {name: (pair,) for name, pair in manifest.metrics.items()} | manifest.batch_metrics
        ).items():
            collected.setdefault(name, []).extend(
                (value, count if cap == manifest.sample_count else min(count, cap)) for value, count in pairs
            )
    # A name that is among the first of a union is among the first of each subset, so no relay has dropped it.
    complete_names = set(sorted(collected, key=lambda name: (len(name), name))[:MAX_BATCH_METRIC_COUNT])
    return {name: tuple(pairs) for name, pairs in collected.items() if name in complete_names}


def merge_metrics(
    manifests: Sequence[Manifest], capped_counts: Sequence[int] | None = None
) -> dict[str, tuple[float, int]]:
    """Return the sample-weighted means of the MAX_METRIC_COUNT most widely reported metrics, in that order.

    Only a whole round has the median that shows a faulty value, so a relay must use collect_metrics.
    """
    included = {}
    for name, pairs in collect_metrics(manifests, capped_counts).items():
        magnitudes = [abs(value) if math.isfinite(value) else math.inf for value, _ in pairs]
        limit = min(
            MAX_METRIC_RATIO * max(1.0, statistics.median_high(magnitudes or [0.0])), sys.float_info.max
        )
        if ordinary := [(value, count) for value, count in pairs if abs(value) <= limit]:
            included[name] = ordinary
    names = sorted(included, key=lambda name: -len(included[name]))
    return {name: _compute_mean(included[name]) for name in names[:MAX_METRIC_COUNT]}


def _compute_mean(pairs: Sequence[tuple[float, int]]) -> tuple[float, int]:
    """Return the weighted mean, which does not depend on the order of pairs, and the sum of the counts."""
    values, total_count = [value for value, _ in pairs], sum(count for _, count in pairs)
    # Halving keeps the partial sums finite.
    mean = 2 * math.fsum(value / 2 * (count / max(1, total_count)) for value, count in pairs)
    return min(max(mean, min(values)), max(values)), total_count


def compute_update_digest(block_digests: Sequence[bytes], sample_count: int) -> bytes:
    return compute_digest(b"".join(block_digests) + sample_count.to_bytes(8, "little"))


def compute_encoding_digest(block_digests: Sequence[bytes], chunk_sizes: Sequence[int]) -> bytes:
    return compute_message_digest((block_digests, chunk_sizes))


def encode_shard_map(shard_owners: Sequence[int]) -> ShardMap:
    """shard_owners has one peer for each chunk."""
    return tuple((shard_owner, len(list(run))) for shard_owner, run in groupby(shard_owners))


def list_placed_chunks(shard_map: ShardMap, chunks: range) -> list[tuple[int, range]]:
    """Split chunks by shard owner."""
    runs, start = [], 0
    for shard_owner, count in shard_map:
        if overlap := range(max(start, chunks.start), min(start + count, chunks.stop)):
            runs.append((shard_owner, overlap))
        start += count
    return runs


@dataclass(frozen=True)
class ChunkLayout:
    """The chunks of one encoding of a vector, whose concatenation is what a peer stores and sends.

    A chunk is the unit of encoding, checksums, sums, shards and progress. It consists of one or more blocks, the unit
    of hashing and the smallest payload on a slow link. The block size is part of the update id.
    """

    vector_size: int
    chunk_sizes: tuple[int, ...] = ()
    """See Manifest.chunk_sizes."""

    @cached_property
    def block_size(self) -> int:
        return min(MAX_BLOCK_BYTES, 8 * max(1, math.ceil(self.vector_size / MIN_BLOCK_COUNT / 8)))

    @cached_property
    def chunk_size(self) -> int:
        """Of a raw chunk."""
        block_count = math.ceil(self.vector_size / self.block_size)
        min_count = min(MIN_CHUNK_BYTES // self.block_size, round(block_count / MIN_CHUNK_COUNT))
        count = max(math.ceil(block_count / USUAL_CHUNK_COUNT), min_count)
        return max(1, min(count, MAX_REQUEST_BYTES // self.block_size)) * self.block_size

    @cached_property
    def chunks(self) -> range:
        return range(math.ceil(self.vector_size / self.chunk_size))

    @cached_property
    def sizes(self) -> tuple[int, ...]:
        offsets = range(0, self.vector_size, self.chunk_size)
        return self.chunk_sizes or tuple(
            min(self.chunk_size, self.vector_size - offset) for offset in offsets
        )

    @cached_property
    def _first_blocks(self) -> list[int]:
        return [0, *accumulate(math.ceil(size / self.block_size) or 1 for size in self.sizes)]

    @cached_property
    def _block_offsets(self) -> list[int]:
        offsets: list[int] = []
        start = 0
        for size in self.sizes:
            offsets += range(start, start + (size or 1), self.block_size)
            start += size
        return [*offsets, start]

    @cached_property
    def blocks(self) -> range:
        return range(self._first_blocks[-1])

    @property
    def encoded_size(self) -> int:
        return self._block_offsets[-1]

    def with_sizes(self, sizes: Sequence[int]) -> "ChunkLayout":
        """Return the layout of an encoding of this raw one. Raises RefusedError for impossible sizes."""
        if not sizes or tuple(sizes) == self.sizes:
            return self
        if len(sizes) != len(self.sizes) or any(map(operator.gt, sizes, self.sizes)):
            raise RefusedError(
                f"the chunk sizes do not fit {len(self.sizes)} chunks of {self.chunk_size} bytes"
            )
        return ChunkLayout(self.vector_size, tuple(sizes))

    def get_offset(self, blocks: range) -> int:
        return self._block_offsets[blocks.start]

    def get_size(self, blocks: range) -> int:
        return self._block_offsets[blocks.stop] - self._block_offsets[blocks.start]

    def get_blocks(self, chunks: range) -> range:
        return range(self._first_blocks[chunks.start], self._first_blocks[chunks.stop])

    def measure_chunks(self, chunks: range) -> int:
        return self.get_size(self.get_blocks(chunks))

    def get_covering_chunks(self, blocks: range) -> range:
        first_blocks = self._first_blocks
        return range(
            bisect.bisect(first_blocks, blocks.start) - 1, bisect.bisect(first_blocks, blocks.stop - 1)
        )

    def split_chunks(self, chunks: range, data: Buffer) -> list[memoryview]:
        """data is the concatenation of chunks."""
        offsets = accumulate(self.sizes[chunks.start : chunks.stop], initial=0)
        return [memoryview(data)[start:stop] for start, stop in pairwise(offsets)]

    def compute_digests(self, blocks: range, data: Buffer) -> list[bytes]:
        """data is the concatenation of blocks."""
        view, offsets = memoryview(data), self._block_offsets[blocks.start : blocks.stop + 1]
        return [
            compute_digest(view[start - offsets[0] : stop - offsets[0]]) for start, stop in pairwise(offsets)
        ]

    def get_chunks(self, first: int, count: int) -> range:
        """Return the chunks that another peer has named. Raises RefusedError."""
        if not 0 <= first < first + count <= len(self.chunks):
            raise RefusedError(f"{count} chunks from index {first} do not fit the vector")
        return range(first, first + count)

    def is_valid_shard_map(self, shard_map: ShardMap) -> bool:
        return sum(count for _, count in shard_map) == len(self.chunks)

    def pop_chunks(self, missing: list[int], max_bytes: int, stop: int | None = None) -> range:
        """Remove and return the first consecutive chunks of missing below stop: as many as fit max_bytes, or one."""
        count, size = 1, self.sizes[missing[0]]
        while count < len(missing) and missing[count] == missing[0] + count != stop:
            if (size := size + self.sizes[missing[count]]) > max_bytes:
                break
            count += 1
        chunks = range(missing[0], missing[0] + count)
        del missing[:count]
        return chunks

    def split_blocks(self, blocks: range, request_bytes: int) -> list[range]:
        if self.get_size(blocks) <= request_bytes:
            return [blocks]
        step = max(1, request_bytes // self.block_size)
        return [blocks[start : start + step] for start in range(0, len(blocks), step)]
