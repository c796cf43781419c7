"""What a download fetches: the model of a round, or the delta that turns the parent model into it."""

from dataclasses import dataclass
from functools import cached_property
from typing import Self

from hubfleet.ledger.bitmap import list_bits
from hubfleet.ledger.record import EncodedRecord, ModelManifest
from hubfleet.overlay.plan import split_into_shards


@dataclass(frozen=True)
class Target:
    round: int
    manifest: ModelManifest
    hubs: tuple[int, ...]
    live_peers: int
    record: EncodedRecord | None
    """None for a CandidateDelta."""
    parent: ModelManifest | None
    """The model on this disk to which the delta is added. None if manifest describes a model."""

    @classmethod
    def from_record(cls, record: EncodedRecord, parent: ModelManifest | None = None) -> Self:
        """With parent, which needs a record that has a delta, return that delta."""
        manifest = (parent and record.body.delta) or record.body.model
        return cls(record.round, manifest, record.body.hubs, record.live_peers, record, parent)

    @cached_property
    def shards(self) -> dict[int, int]:
        """The bitmap of the chunks that each hub has from the start."""
        shards = (
            split_into_shards(len(self.manifest.chunk_digests), self.hubs)
            if self.parent and self.hubs
            else {}
        )
        return {hub: (1 << shard.stop) - (1 << shard.start) for hub, shard in shards.items()}

    def count_missing_bytes(self, chunks: int) -> int:
        """Return the size of the encoded chunks that the bitmap chunks lacks."""
        offsets, missing = self.manifest.chunk_offsets, list_bits(self.manifest.nonempty_chunks & ~chunks)
        return sum(offsets[index + 1] - offsets[index] for index in missing)

    @property
    def key(self) -> tuple[int, bytes]:
        return self.round, self.manifest.sha256
