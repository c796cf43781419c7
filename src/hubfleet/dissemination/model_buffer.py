"""A model or a delta in memory that fills with verified chunks."""

import bisect
from itertools import pairwise
from typing import Annotated

import msgspec
import numpy as np

from hubfleet.ledger.record import ModelManifest, RoundNumber
from hubfleet.runtime.buffers import Buffer, compute_digest
from hubfleet.transport.channel import Message
from hubfleet.transport.network import MAX_PAYLOAD_BYTES


class ReadModel(Message, frozen=True):
    """Answered with bytes of a model file or of a delta as the payload."""

    has_bulk_response = True

    round: RoundNumber
    sha256: bytes
    offset: Annotated[int, msgspec.Meta(ge=0, le=2**48)]
    size: Annotated[int, msgspec.Meta(ge=1, le=MAX_PAYLOAD_BYTES)]
    is_catch_up: bool = False
    is_behind: bool = False
    """The sender may need several rounds for this model, so the receiver goes on offering it."""
    is_delta: bool = False
    first_chunk: int = 0
    """The chunk at offset of a delta. A hub knows only the sizes of its own encoded chunks."""


class ModelBuffer:
    def __init__(self, manifest: ModelManifest, model: Buffer | None = None, is_delta: bool = False) -> None:
        """model, if given, is the complete and verified file."""
        self.manifest = manifest
        self.is_delta = is_delta
        self.all_chunks = manifest.nonempty_chunks
        self.chunks = 0 if model is None else self.all_chunks
        """Bitmap of the chunks that are present."""
        self.data = np.empty(manifest.encoded_size, np.uint8).data if model is None else memoryview(model)

    @property
    def is_complete(self) -> bool:
        return self.chunks == self.all_chunks

    def build_request(
        self, round_number: int, first: int, count: int, is_catch_up: bool = False, is_behind: bool = False
    ) -> ReadModel:
        offset, stop = self.manifest.chunk_offsets[first], self.manifest.chunk_offsets[first + count]
        sha256 = self.manifest.sha256
        return ReadModel(
            round_number, sha256, offset, stop - offset, is_catch_up, is_behind, self.is_delta, first
        )

    def get_chunk(self, index: int) -> Buffer:
        return self.data[self.manifest.chunk_offsets[index] : self.manifest.chunk_offsets[index + 1]]

    def get_requested_chunks(self, request: ReadModel) -> int:
        offsets = self.manifest.chunk_offsets
        first = bisect.bisect_right(offsets, request.offset) - 1
        stop = bisect.bisect_left(offsets, request.offset + request.size)
        return (1 << stop) - (1 << first) & self.all_chunks if stop < len(offsets) else -1

    def read(self, request: ReadModel) -> Buffer | None:
        """Return the requested bytes if they are all present."""
        if self.get_requested_chunks(request) & ~self.chunks:
            return None
        return self.data[request.offset : request.offset + request.size]

    def write(self, request: ReadModel, data: Buffer) -> bool:
        """Store the answer to a request from build_request. Return False if its hashes are wrong."""
        manifest, chunks, view = self.manifest, self.get_requested_chunks(request), memoryview(data)
        indices = slice(request.first_chunk, chunks.bit_length())
        offsets = [item - request.offset for item in manifest.chunk_offsets[indices.start : indices.stop + 1]]
        digests = tuple(compute_digest(view[start:stop]) for start, stop in pairwise(offsets))
        if len(data) != request.size or digests != manifest.chunk_digests[indices]:
            return False
        self.data[request.offset : request.offset + request.size] = data
        self.chunks |= chunks
        return True
