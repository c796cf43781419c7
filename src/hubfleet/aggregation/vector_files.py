"""The file of one vector: its encoded chunks from offset 0 and, for an update, its manifest at offset vector_size.

The space between them is a hole. The digest of each block is in memory. A rounded shard can stay in memory itself.
"""

import asyncio
import enum
import itertools
import logging
import threading
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial

import msgspec

from hubfleet.aggregation.encoding import VectorCodec
from hubfleet.aggregation.manifest import (
    ChunkLayout,
    Manifest,
    compute_encoding_digest,
    compute_update_digest,
)
from hubfleet.aggregation.running_sum import RunningSum
from hubfleet.codec.chunks import CorruptChunkError, Piece
from hubfleet.errors import InvalidUpdateError
from hubfleet.runtime.buffers import DIGEST_SIZE, Buffer, compute_digest
from hubfleet.runtime.tasks import get_time
from hubfleet.storage.disk import Disk
from hubfleet.storage.durable import (
    CorruptionError,
    decode_with_checksum,
    encode_with_checksum,
)

logger = logging.getLogger(__name__)

FIRST_SYNCING_STORE_VERSION = 3
"""Earlier versions named the file of an update before its fsync."""
UPDATE_DIRECTORY = "updates"
CHECKSUM_ERROR_REASON = "the vector does not match its checksum"
MAX_VERIFIED_BYTES = 4 * 2**20  # Of decoded values at a time. Their 8-bit codes fit the L2 cache.
MAX_RUNNING_SUM_BYTES = 220 * 2**20
"""For the shards, and again for a relay's inputs. Further chunks are decoded again when their sum is due.
A relay of a larger vector keeps none, since few of its inputs would fit."""


class ReadBackError(CorruptionError):
    """A vector that has just been written cannot be read."""


class WrongEncodingError(CorruptionError):
    """The disk has the encoding of an own update intact, but it does not match the update's checksum."""


class VectorKind(enum.IntEnum):
    UPDATE = 0  # One update, kept durably until it is settled.
    BATCH = 1  # Another relay's sum, to be sent on.
    SHARD = 2  # Some chunks of a site's batch, to be summed with those of other sites.


class EntryState(enum.Enum):
    """A received update goes from EMPTY over PARTIAL and COMPLETE to DURABLE, and any other kind ends at COMPLETE.

    An own update has SYNCED instead of COMPLETE. If it were sent before its fsync, it could supersede the next one of
    its base round after a crash.
    """

    EMPTY = enum.auto()  # It has no file.
    PARTIAL = enum.auto()
    COMPLETE = enum.auto()  # All chunks are verified, and may be summed and sent on.
    SYNCED = enum.auto()  # Durable, which the event loop has not announced yet.
    DURABLE = enum.auto()  # Complete, and synced under its final name.


@dataclass(eq=False)
class Entry:
    manifest: Manifest
    kind: VectorKind
    path: str
    chunk_layout: ChunkLayout
    stream_id: bytes = b""
    """See WeightedSum.stream_id."""
    described_count: int | None = None
    """The number of chunks that a provisional manifest describes, or None if it is final. See manifest_patch.py."""
    digests: dict[int, bytes] = field(default_factory=dict)
    """The digest of each block that is in the file or in buffers."""
    buffers: dict[int, bytes] = field(default_factory=dict)
    """The blocks of a shard that are in memory instead of the file."""
    verified_chunks: set[int] = field(default_factory=set)
    stored_bytes: int = 0
    """Of the blocks in digests."""
    state: EntryState = EntryState.EMPTY
    is_loaded: bool = False
    """This update was read from the disk, so an earlier process may have acknowledged it."""
    is_unreadable: bool = False
    """The latest read has failed without showing damage, or hangs."""
    pending_rewrite: Callable[["Entry"], None] | None = None
    """The blocking write without which a restart may not find this update intact. Until it succeeds, the update is
    sent on, but counts as no copy."""
    other_replica: int | None = None
    """The peer that last offered this vector, or confirmed a copy of it."""
    used_time: float = field(default_factory=get_time)
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)

    @property
    def key(self) -> tuple[bytes, VectorKind]:
        """No manifest id finds a provisional entry, although it is the stream id of a forwarded update."""
        return self.manifest.id if self.described_count is None else b"stream " + self.stream_id, self.kind

    @property
    def is_shard(self) -> bool:
        return self.kind == VectorKind.SHARD

    @property
    def is_complete(self) -> bool:
        return self.state in (EntryState.COMPLETE, EntryState.DURABLE)

    @property
    def is_durable(self) -> bool:
        return self.state in (EntryState.SYNCED, EntryState.DURABLE)

    @property
    def has_all_chunks(self) -> bool:
        return self.described_count is None and len(self.verified_chunks) == len(self.chunk_layout.chunks)

    @property
    def update_id(self) -> str:
        return self.manifest.updates[0].id

    def add_digests(self, blocks: range, digests: Sequence[bytes]) -> None:
        new_blocks = (range(index, index + 1) for index in blocks if index not in self.digests)
        self.stored_bytes += sum(map(self.chunk_layout.get_size, new_blocks))
        self.digests.update(zip(blocks, digests, strict=True))


class VectorFiles:
    """Every method blocks, and raises OSError unless it says otherwise."""

    def __init__(
        self, disk: Disk, codec: VectorCodec, peer_id: int, get_sum_limit: Callable[[], int]
    ) -> None:
        self.can_read = True
        self.running_sums: dict[tuple[bool, int, int], RunningSum[Entry]] = {}
        """By Entry.is_shard, the base round and the chunk index."""
        self.buffered_bytes = 0
        """Of Entry.buffers. Only the event loop changes it."""
        self._get_sum_limit = get_sum_limit
        self._peer_id = peer_id
        self._disk = disk
        self._codec = codec
        self._verification_lock = threading.Lock()
        """Threads that pass the GIL between short NumPy calls take three times the CPU time."""

    def write_blocks(
        self, entry: Entry, blocks: range, parts: Sequence[Buffer], digests: Sequence[bytes] | None
    ) -> None:
        """Verify the chunks that blocks complete, and add the trailer after the last one of an update."""
        chunk_layout = entry.chunk_layout
        self._disk.write(entry.path, chunk_layout.get_offset(blocks), parts)
        entry.add_digests(blocks, digests or chunk_layout.compute_digests(blocks, *parts))
        self._verify_chunks(entry, chunk_layout.get_covering_chunks(blocks))
        if entry.kind == VectorKind.UPDATE and entry.has_all_chunks:
            _check_update(entry.manifest, [entry.digests[index] for index in chunk_layout.blocks])
            self._write_trailer(entry)

    def buffer_blocks(self, entry: Entry, blocks: range, data: Buffer) -> None:
        """Like write_blocks, for blocks of one chunk of a shard. It takes about a millisecond, and has no I/O."""
        chunk_layout, view = entry.chunk_layout, memoryview(data)
        for index in blocks:
            start = (index - blocks.start) * chunk_layout.block_size
            entry.buffers[index] = bytes(view[start : start + chunk_layout.block_size])
        stored_bytes = entry.stored_bytes
        entry.add_digests(blocks, [compute_digest(entry.buffers[index]) for index in blocks])
        self.buffered_bytes += entry.stored_bytes - stored_bytes
        chunks = chunk_layout.get_covering_chunks(blocks)
        if all(map(entry.buffers.__contains__, blocks := chunk_layout.get_blocks(chunks))):
            self._verify_data(entry, chunks, b"".join(entry.buffers[index] for index in blocks))

    def _verify_chunks(self, entry: Entry, chunks: range) -> None:
        """Read back those of chunks that are whole, so that a wrong or unreadable one is never confirmed."""
        chunk_layout = entry.chunk_layout
        whole = [
            index
            for index in chunks
            if all(map(entry.digests.__contains__, chunk_layout.get_blocks(range(index, index + 1))))
        ]
        while whole:
            chunks = self._codec.chunk_layout.pop_chunks(whole, MAX_VERIFIED_BYTES)
            try:
                data = self.read_blocks(entry, chunk_layout.get_blocks(chunks))
            except OSError as error:
                self.can_read = False
                raise ReadBackError(f"it cannot read a vector that it has just written: {error}") from error
            self.can_read = True
            with self._verification_lock:
                self._verify_data(entry, chunks, data)

    def _verify_data(self, entry: Entry, chunks: range, data: Buffer) -> None:
        is_own_update = entry.kind == VectorKind.UPDATE and entry.manifest.updates[0].peer == self._peer_id
        with suppress(CorruptChunkError):
            pieces = self._codec.decode_pieces(chunks, entry.chunk_layout.split_chunks(chunks, data))
            if self._codec.matches_checksum(chunks, pieces, entry.manifest.get_checksum()):
                if not is_own_update:
                    self._add_to_running_sums(entry, pieces)
                entry.verified_chunks.update(chunks)
                return
        if is_own_update:
            digest = entry.manifest.digest.hex()
            raise WrongEncodingError(f"the encoding {digest} of its own update does not match its checksum")
        raise CorruptionError(CHECKSUM_ERROR_REASON)

    def _add_to_running_sums(self, entry: Entry, pieces: list[Piece]) -> None:
        sums, size = self.running_sums, self._codec.chunk_layout.chunk_size
        is_shard = entry.is_shard
        byte_count = sum(item.byte_count for key, item in sums.copy().items() if key[0] == is_shard)
        vector_size = self._codec.layout.vector_size
        if (
            byte_count + self.buffered_bytes if is_shard else max(byte_count, vector_size)
        ) > self._get_sum_limit():
            return
        for index, group in itertools.groupby(pieces, lambda piece: piece.extent.start // size):
            chunk, key = list(group), (is_shard, entry.manifest.base_round, index)
            if any(piece.step for piece in chunk):
                running_sum = sums.get(key) or sums.setdefault(key, RunningSum(self._codec, index))
                running_sum.add_term(entry, entry.manifest.sample_count, chunk)

    def read_blocks(self, entry: Entry, blocks: range) -> bytes:
        if entry.buffers:
            data = b"".join(
                entry.buffers[index]
                if index in entry.buffers
                else self._read_file(entry, range(index, index + 1))
                for index in blocks
            )
        else:
            data = self._read_file(entry, blocks)
        if entry.chunk_layout.compute_digests(blocks, data) != [entry.digests[index] for index in blocks]:
            raise CorruptionError(f"{entry.path} is damaged")
        return data

    def _read_file(self, entry: Entry, blocks: range) -> bytes:
        offset, size = entry.chunk_layout.get_offset(blocks), entry.chunk_layout.get_size(blocks)
        try:
            return self._disk.read(entry.path, offset, size)
        except FileNotFoundError:
            if entry.kind != VectorKind.UPDATE:
                raise
            # Another thread may have finished the fsync, and renamed the file.
            return self._disk.read(name_update(entry.manifest), offset, size)

    def read_update(self, path: str, evicts_cache: bool) -> Entry:
        disk = self._disk
        if evicts_cache:
            disk.evict_cache(path)
        trailer = disk.read(path, self._codec.layout.vector_size)
        manifest = _decode_trailer(trailer)
        chunk_layout = self._codec.chunk_layout.with_sizes(manifest.chunk_sizes)
        vector = disk.read(path, 0, chunk_layout.encoded_size)
        digests = chunk_layout.compute_digests(chunk_layout.blocks, vector)
        _check_update(manifest, digests)
        if not manifest.encoding_digests:
            manifest = self._measure_update(manifest, vector)
        if path != name_update(manifest):
            raise CorruptionError(f"{path} holds another update")
        entry = Entry(manifest, VectorKind.UPDATE, path, chunk_layout, used_time=0.0)
        entry.state, entry.is_loaded = EntryState.DURABLE, True
        entry.stored_bytes = len(vector)
        entry.digests, entry.verified_chunks = dict(enumerate(digests)), set(chunk_layout.chunks)
        if trailer[4 + DIGEST_SIZE] < FIRST_SYNCING_STORE_VERSION:
            entry.pending_rewrite = partial(self._rewrite_file, trailer)
            self._try_rewrite(entry)
        return entry

    def _rewrite_file(self, trailer: bytes, entry: Entry) -> None:
        """Write the same bytes in place, since the disk may be full."""
        disk, chunk_layout = self._disk, entry.chunk_layout
        disk.write(entry.path, chunk_layout.vector_size, [trailer])
        disk.write(entry.path, 0, [self.read_blocks(entry, chunk_layout.blocks)])

    def _try_rewrite(self, entry: Entry) -> None:
        """Raises nothing. A failure keeps entry, since its vector is intact and may be the last copy."""
        if entry.pending_rewrite:
            try:
                entry.pending_rewrite(entry)
                self._disk.sync_file(entry.path)
                entry.pending_rewrite = None
            except OSError as error:
                logger.debug("cannot rewrite the update file %s: %s", entry.path, error)

    def _measure_update(self, manifest: Manifest, vector: Buffer) -> Manifest:
        """Store versions 1 and 2 have no checksums, and other norms or none. Up to 5, the chunks can be smaller."""
        try:
            norms = self._codec.layout.measure_norms(vector)
        except InvalidUpdateError as error:
            raise CorruptionError(str(error)) from error
        return msgspec.structs.replace(
            manifest, norms=(norms,), checksum=self._codec.calculator.compute_checksum(vector)
        )

    def read_device_block(self, entry: Entry, index: int) -> None:
        if entry.pending_rewrite is None:  # After a failed fsync, only the page cache may have the vector.
            self._disk.evict_cache(entry.path)
        index %= len(entry.chunk_layout.blocks)
        self.read_blocks(entry, range(index, index + 1))
        try:
            _decode_trailer(self._disk.read(entry.path, self._codec.chunk_layout.vector_size))
        except CorruptionError:  # The manifest is in memory, and this may be the last copy of the vector.
            entry.pending_rewrite = entry.pending_rewrite or self._write_trailer
        self._try_rewrite(entry)

    def _write_trailer(self, entry: Entry) -> None:
        trailer = encode_with_checksum(entry.manifest)
        self._disk.write(
            entry.path, self._codec.chunk_layout.vector_size, [len(trailer).to_bytes(4, "little"), trailer]
        )


def name_update(manifest: Manifest) -> str:
    return f"{UPDATE_DIRECTORY}/{manifest.updates[0].id}"


def _decode_trailer(trailer: bytes) -> Manifest:
    return decode_with_checksum(trailer[4 : 4 + int.from_bytes(trailer[:4], "little")], Manifest)


def _check_update(manifest: Manifest, block_digests: Sequence[bytes]) -> None:
    update = manifest.updates[0]
    if manifest.encoding_digests:
        is_intact = manifest.encoding_digests == (
            compute_encoding_digest(block_digests, manifest.chunk_sizes),
        )
    else:
        is_intact = compute_update_digest(block_digests, update.sample_count) == update.digest
    if len(manifest.updates) != 1 or not is_intact:
        raise CorruptionError(f"the content of update {update.id} does not match its digest")
