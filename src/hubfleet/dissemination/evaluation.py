"""Computes a round's model as its delta arrives: each chunk is decoded, checked, added to the parent and hashed."""

import hashlib
from collections.abc import Iterator
from functools import partial

from hubfleet.codec.addition import ModelAdder, WrongModelError
from hubfleet.codec.checksum import Checksum, ChecksumCalculator
from hubfleet.codec.chunks import ChunkCodec, Piece
from hubfleet.context import PeerContext
from hubfleet.dissemination.model_buffer import ModelBuffer
from hubfleet.dissemination.target import Target
from hubfleet.ledger.record import USUAL_CHUNK_BYTES, ModelManifest, compute_chunk_size
from hubfleet.overlay.plan import CandidateResult
from hubfleet.runtime.buffers import compute_digest
from hubfleet.runtime.tasks import Signal, run_concurrently
from hubfleet.store.deltas import is_small_delta
from hubfleet.store.round_store import RoundStore

MAX_RUN_BYTES = 2**20
"""Of the consecutive chunks that pass each step together, since a step has a fixed cost. They fit the L2 cache."""


def _iterate_runs(chunks: int, max_count: int) -> Iterator[range]:
    """Yield the indices in the bitmap chunks in ascending order, as runs of up to max_count consecutive ones."""
    while chunks:
        start = (chunks & -chunks).bit_length() - 1
        stop = start + min(max_count, _count_trailing_ones(chunks >> start))
        yield range(start, stop)
        chunks = chunks >> stop << stop


def _count_trailing_ones(bitmap: int) -> int:
    return (bitmap ^ bitmap + 1).bit_length() - 1


class ManifestHasher:
    """Computes ModelManifest.from_model while the model is being written from its start. The methods block."""

    def __init__(self, model: memoryview, chunk_size: int) -> None:
        self.chunk_size = chunk_size
        self._model = model
        self._sha256 = hashlib.sha256()
        self._digests: list[bytes] = []

    def hash_prefix(self, size: int) -> None:
        """The first size bytes of the model must not change afterwards."""
        stop = size if size == len(self._model) else size - size % self.chunk_size
        for offset in range(len(self._digests) * self.chunk_size, stop, self.chunk_size):
            chunk = self._model[offset : offset + self.chunk_size]
            self._sha256.update(chunk)
            self._digests.append(compute_digest(chunk))

    def finish(self) -> ModelManifest:
        self.hash_prefix(len(self._model))
        return ModelManifest(self._sha256.digest(), len(self._model), self.chunk_size, tuple(self._digests))


class ModelBuilder:
    """Turns model, the writable parent, into that of target. The methods block, and raise WrongModelError."""

    def __init__(
        self,
        calculator: ChecksumCalculator,
        codec: ChunkCodec,
        target: Target,
        model: memoryview,
        checksum: Checksum | None,
        needs_magnitudes: bool,
    ) -> None:
        self.wrong_chunks = 0
        """The bitmap of those that do not match checksum."""
        self.is_complete = True
        """False once a chunk could not be added."""
        self._calculator = calculator
        self._codec = codec
        self._target = target
        self._model = model
        self._checksum = checksum
        self._magnitudes = codec.layout.measure_magnitudes(model) if needs_magnitudes else ()
        self._adder = ModelAdder(codec.layout, model, target.round, is_verified=True)
        self._added_chunks = 0
        assert target.parent is not None
        # In store version 1, small models have chunks of the usual size too.
        is_resized = target.manifest.chunk_digests and target.parent.chunk_size == USUAL_CHUNK_BYTES
        chunk_size = compute_chunk_size(len(model)) if is_resized else target.parent.chunk_size
        self._hasher = ManifestHasher(model, chunk_size)

    def add_chunks(self, delta: ModelBuffer, chunks: int) -> None:
        chunk_size = self._codec.chunk_size
        for run in _iterate_runs(chunks, max(1, MAX_RUN_BYTES // chunk_size)):
            pieces = [self._decode_chunk(delta, index) for index in run]
            if checksum := self._checksum:
                for offset in self._calculator.find_wrong_offsets(checksum, run.start * chunk_size, pieces):
                    self.wrong_chunks |= 1 << offset // chunk_size
            for index, piece in zip(run, pieces, strict=True):
                try:
                    if len(piece.raw_values):
                        self._adder.add_range(piece.extent.start, piece.raw_values)
                except ValueError:
                    self._reject_chunk(index)
                self._added_chunks |= 1 << index
            self._hash_added_prefix()

    def _decode_chunk(self, delta: ModelBuffer, index: int) -> Piece:
        """Return the values of a chunk as one piece, which is all-zero if the chunk is empty or corrupt."""
        offset, data = index * self._codec.chunk_size, delta.get_chunk(index)
        extent = range(offset, min(offset + self._codec.chunk_size, self._codec.layout.vector_size))
        try:
            return Piece(extent, self._codec.decode(index, data) if len(data) else b"")
        except ValueError:
            self._reject_chunk(index)
            return Piece(extent)

    def _reject_chunk(self, index: int) -> None:
        self.wrong_chunks, self.is_complete = self.wrong_chunks | 1 << index, False

    def _hash_added_prefix(self) -> None:
        """The last chunk then leaves little to hash, if the chunks arrive in order. Ties are restored last."""
        layout, prefix_count = self._codec.layout, _count_trailing_ones(self._added_chunks)
        if not layout.ties:
            self._hasher.hash_prefix(layout.find_first_model_offset(prefix_count * self._codec.chunk_size))

    def finish(self) -> CandidateResult:
        has_same_statistics = self._adder.finish() if self._target.manifest.chunk_digests else True
        if self._adder.has_changed_sums:
            self._hasher = ManifestHasher(self._model, self._hasher.chunk_size)
        return CandidateResult(self._hasher.finish(), has_same_statistics, self._magnitudes)


class DeltaEvaluation:
    """Once task is done, model is None if the parent cannot be read, and result is None if the addition has failed."""

    def __init__(
        self,
        context: PeerContext,
        store: RoundStore,
        calculator: ChecksumCalculator,
        codec: ChunkCodec,
        target: Target,
        delta: ModelBuffer,
        checksum: Checksum | None,
        changed: Signal,
    ) -> None:
        """checksum is that of a candidate delta. changed fires for each chunk of delta, and is fired at the end."""
        self.inputs = target.key, target.parent, delta
        self.checksum = checksum
        self.model: memoryview | None = None
        self.result: CandidateResult | None = None
        self.wrong_chunks = 0
        self.may_derive = False
        """Whether the delta alone may be stored, since the files of the parent are intact."""
        needs_magnitudes = checksum is not None and not context.ledger.record.size_history.model_magnitudes
        self._create_builder = partial(
            ModelBuilder, calculator, codec, target, checksum=checksum, needs_magnitudes=needs_magnitudes
        )
        self._context = context
        self._store = store
        self._changed = changed
        self.task = context.tasks.spawn(self._evaluate(target, delta))
        self.task.add_done_callback(lambda _: changed.notify())

    async def _evaluate(self, target: Target, delta: ModelBuffer) -> None:
        async def verify_parent(parent: ModelManifest) -> None:
            self.may_derive = await self._store.verify_parent(target.round - 1, parent)

        async def compute_model(parent: ModelManifest) -> None:
            self.model = await self._store.read_model(target.round - 1, parent, is_writable=True)
            try:
                if self.model is not None:
                    await self._add_chunks(self.model, delta)
            except WrongModelError as error:
                self._context.faults.report_own_fault(str(error))

        assert target.parent is not None
        if self._context.settings.is_compact and is_small_delta(target.manifest, target.parent):
            await run_concurrently([compute_model(target.parent), verify_parent(target.parent)])
        else:
            await compute_model(target.parent)

    async def _add_chunks(self, model: memoryview, delta: ModelBuffer) -> None:
        builder, remaining = None, (1 << len(delta.manifest.chunk_digests)) - 1

        def add_chunks(chunks: int) -> ModelBuilder:
            current = builder or self._create_builder(model)
            current.add_chunks(delta, chunks)
            if chunks == remaining and current.is_complete:
                self.result = current.finish()
            return current

        while remaining or builder is None:
            chunks = remaining & (delta.chunks | ~delta.all_chunks)
            if remaining and not chunks:
                await self._changed.wait()
                continue
            builder = await self._context.disk.run(partial(add_chunks, chunks))
            remaining &= ~chunks
        self.wrong_chunks = builder.wrong_chunks
