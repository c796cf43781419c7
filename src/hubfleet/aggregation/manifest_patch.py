"""Describes the chunks of a batch that is sent while it is computed. No I/O.

Chunks are computed in index order, so their sizes and checksum cells are known for a prefix of the vector. Within that
prefix, a provisional manifest has the offsets and block indexes of the final one. Later chunks have their raw size.
"""

from typing import Annotated

import msgspec

from hubfleet.aggregation.encoding import VectorCodec
from hubfleet.aggregation.manifest import Manifest
from hubfleet.codec.checksum import Checksum
from hubfleet.transport.channel import RefusedError

MISMATCH_REASON = "the manifest patch contradicts the chunks that this peer has of the stream"


class ManifestPatch(msgspec.Struct, frozen=True, array_like=True):
    first_chunk: Annotated[int, msgspec.Meta(ge=0)]
    chunk_sizes: tuple[Annotated[int, msgspec.Meta(ge=0)], ...]
    cells: bytes
    """The part of Checksum.data for the same chunks."""
    final_digest: bytes = b""
    """The Manifest.digest after the last patch, which states that the sender has verified all inputs."""
    variances: bytes = b""
    """Those of the final checksum."""

    @property
    def chunks(self) -> range:
        return range(self.first_chunk, self.first_chunk + len(self.chunk_sizes))


def strip_chunks(manifest: Manifest, keeps_variances: bool) -> Manifest:
    """Return manifest without the fields that patches provide. A receiver that sums a stream needs its variances."""
    checksum = manifest.get_checksum()
    stripped = Checksum(b"", checksum.level_count, checksum.variances if keeps_variances else b"")
    return msgspec.structs.replace(manifest, checksum=stripped, chunk_sizes=())


def create_patch(
    codec: VectorCodec, manifest: Manifest, first_chunk: int, described_count: int | None
) -> ManifestPatch:
    """Describe the chunks from first_chunk to described_count, which is None if manifest is final."""
    checksum, chunks = manifest.get_checksum(), codec.chunk_layout.chunks[first_chunk:described_count]
    sizes = (manifest.chunk_sizes or codec.chunk_layout.sizes)[first_chunk:described_count]
    cells = checksum.data[codec.calculator.locate_cells(chunks)]
    if described_count is None:
        return ManifestPatch(first_chunk, sizes, cells, manifest.digest, checksum.variances)
    return ManifestPatch(first_chunk, sizes, cells)


def apply_patch(
    codec: VectorCodec, manifest: Manifest, described_count: int | None, patch: ManifestPatch
) -> tuple[Manifest, int | None]:
    """Return manifest and described_count after patch, which may repeat earlier ones. Raises RefusedError."""
    raw_layout, calculator, chunks = codec.chunk_layout, codec.calculator, patch.chunks
    known_count = len(raw_layout.chunks) if described_count is None else described_count
    if chunks.start > known_count or chunks.stop > len(raw_layout.chunks):
        raise RefusedError(f"a manifest patch of chunks {chunks} does not follow the first {known_count}")
    if manifest.checksum is None:
        raise RefusedError("the batch has no valid checksum")
    old_sizes = manifest.chunk_sizes or raw_layout.sizes
    sizes = old_sizes[: chunks.start] + patch.chunk_sizes + old_sizes[chunks.stop :]
    old_data = manifest.checksum.data or bytes(calculator.locate_cells(raw_layout.chunks).stop)
    cells, known_cells = map(calculator.locate_cells, (chunks, range(known_count)))
    data = old_data[: cells.start] + patch.cells + old_data[cells.stop :]
    variances = patch.variances if patch.final_digest else manifest.checksum.variances
    checksum = Checksum(data, manifest.checksum.level_count, variances)
    if not calculator.is_well_formed(checksum):
        raise RefusedError("the batch has no valid checksum")
    if sizes[:known_count] != old_sizes[:known_count] or data[known_cells] != old_data[known_cells]:
        raise RefusedError(MISMATCH_REASON)
    patched = msgspec.structs.replace(
        manifest, checksum=checksum, chunk_sizes=raw_layout.with_sizes(sizes).chunk_sizes
    )
    if patch.final_digest and (chunks.stop < len(sizes) or patched.digest != patch.final_digest):
        raise RefusedError(MISMATCH_REASON)
    if described_count is None:
        if patched.checksum != manifest.checksum:
            raise RefusedError(MISMATCH_REASON)
        return manifest, None
    return patched, None if patch.final_digest else max(known_count, chunks.stop)
