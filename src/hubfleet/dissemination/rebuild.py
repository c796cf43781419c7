"""Adds a delta to the parent model, and checks the result."""

import math
from contextlib import suppress

import numpy as np

from hubfleet.codec.checksum import ChecksumCalculator
from hubfleet.codec.chunks import ChunkCodec, CorruptChunkError
from hubfleet.codec.recomputation import is_correct_model
from hubfleet.dissemination.model_buffer import ModelBuffer
from hubfleet.ledger.bitmap import make_bitmap
from hubfleet.ledger.record import USUAL_CHUNK_BYTES, ModelManifest
from hubfleet.model.layout import Layout
from hubfleet.overlay.plan import CandidateDelta, CandidateResult
from hubfleet.runtime.buffers import Buffer


class WrongModelError(ArithmeticError):
    pass


def is_valid_delta(calculator: ChecksumCalculator, delta: ModelManifest | None) -> bool:
    """Return whether delta, which another peer has sent, describes a vector of this layout."""
    size, chunk_size = calculator.layout.vector_size, calculator.chunk_size
    expected = size, chunk_size, math.ceil(size / chunk_size)
    if delta is None or (delta.size, delta.chunk_size, len(delta.chunk_digests)) != expected:
        return False
    sizes = delta.chunk_sizes
    return not sizes or (len(sizes) == len(delta.chunk_digests) and max(sizes) <= chunk_size)


def decode_delta(codec: ChunkCodec, delta: ModelBuffer) -> Buffer:
    """Return the vector. A chunk that cannot be decoded becomes NaN, which no checksum accepts."""
    if not delta.manifest.chunk_sizes:
        return delta.data
    vector = np.full(delta.manifest.size, 0xFF, np.uint8).data
    for index, offset in enumerate(range(0, len(vector), codec.chunk_size)):
        with suppress(CorruptChunkError):
            vector[offset : offset + codec.chunk_size] = codec.decode(index, delta.get_chunk(index))
    return vector


def find_wrong_chunks(calculator: ChecksumCalculator, candidate: CandidateDelta, delta: Buffer) -> int:
    """Return the bitmap of the chunks of delta that are not the weighted sum of the included updates."""
    assert candidate.delta is not None
    assert candidate.checksum is not None
    offsets = calculator.find_wrong_offsets(candidate.checksum, 0, delta)
    return make_bitmap(offset // candidate.delta.chunk_size for offset in offsets)


def rebuild_model(
    layout: Layout,
    parent: Buffer,
    manifest: ModelManifest,
    delta: Buffer,
    round_number: int,
    needs_magnitudes: bool,
) -> tuple[Buffer, CandidateResult]:
    """Return the model of round_number, or raise WrongModelError. manifest describes parent. delta may be empty."""
    model = layout.apply_delta(parent, delta, round_number) if len(delta) else parent
    # A quorum of equal hashes does not find a mistake that most peers share.
    if len(delta) and not is_correct_model(layout, parent, delta, model, round_number):
        raise WrongModelError("its model is not the parent plus the delta")
    # In store version 1, small models have chunks of the usual size too.
    chunk_size = None if len(delta) and manifest.chunk_size == USUAL_CHUNK_BYTES else manifest.chunk_size
    return model, CandidateResult(
        ModelManifest.from_model(model, chunk_size),
        layout.has_same_statistics(parent, model),
        layout.measure_magnitudes(parent) if needs_magnitudes else (),
    )
