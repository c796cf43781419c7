"""A model or a delta in memory that fills with verified chunks."""

from typing import Annotated

import msgspec
import numpy as np

from hubfleet.ledger.record import ModelManifest, RoundNumber
from hubfleet.runtime.buffers import Buffer, compute_block_digests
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


class ModelBuffer:
    def __init__(self, manifest: ModelManifest, model: Buffer | None = None, is_delta: bool = False) -> None:
        """model, if given, is the complete and verified file."""
        self.manifest = manifest
        self.is_delta = is_delta
        self.all_chunks = (1 << len(manifest.chunk_digests)) - 1
        self.chunks = 0 if model is None else self.all_chunks
        """Bitmap of the chunks that are present."""
        self.data = np.empty(manifest.size, np.uint8).data if model is None else memoryview(model)

    @property
    def is_complete(self) -> bool:
        return self.chunks == self.all_chunks

    def build_request(
        self, round_number: int, first: int, count: int, is_catch_up: bool = False, is_behind: bool = False
    ) -> ReadModel:
        manifest = self.manifest
        offset = first * manifest.chunk_size
        size = min(count * manifest.chunk_size, manifest.size - offset)
        return ReadModel(round_number, manifest.sha256, offset, size, is_catch_up, is_behind, self.is_delta)

    def _get_chunks(self, request: ReadModel) -> int:
        first = request.offset // self.manifest.chunk_size
        last = (request.offset + request.size - 1) // self.manifest.chunk_size
        return (1 << last + 1) - (1 << first) if last < len(self.manifest.chunk_digests) else -1

    def read(self, request: ReadModel) -> Buffer | None:
        """Return the requested bytes if they are all present."""
        if self._get_chunks(request) & ~self.chunks:
            return None
        return self.data[request.offset : request.offset + request.size]

    def write(self, request: ReadModel, data: Buffer) -> bool:
        """Store the answer to a request from build_request. Return False if its hashes are wrong."""
        manifest = self.manifest
        first = request.offset // manifest.chunk_size
        digests = tuple(compute_block_digests(data, manifest.chunk_size))
        if len(data) != request.size or digests != manifest.chunk_digests[first : first + len(digests)]:
            return False
        self.data[request.offset : request.offset + request.size] = data
        self.chunks |= self._get_chunks(request)
        return True
