"""What a download fetches: the model of a round, or the delta that turns the parent model into it."""

from dataclasses import dataclass
from functools import cached_property
from typing import Self

from hubfleet.ledger.bitmap import list_bits
from hubfleet.ledger.record import EncodedRecord, ModelManifest
from hubfleet.overlay.plan import CandidateDelta, split_into_shards

EMPTY_DELTA = ModelManifest.from_chunk_digests(0, 1, ())
"""Of a round that includes no update."""


@dataclass(frozen=True)
class Target:
    round: int
    manifest: ModelManifest
    hubs: tuple[int, ...]
    live_peers: int
    model: ModelManifest | None
    """The expected result. None for a CandidateDelta."""
    parent: ModelManifest | None
    """The model on this disk to which the delta is added. None if manifest describes a model."""
    is_site_only: bool = False
    """The model is needed only as the parent of a delta, so it is never imported."""
    may_be_stored: bool = False
    """A signed change can reuse the model of any round."""

    @classmethod
    def from_record(cls, record: EncodedRecord) -> Self:
        """Return the whole model."""
        body = record.body
        return cls(
            body.round,
            body.model,
            body.hubs,
            record.live_peers,
            body.model,
            None,
            may_be_stored=bool(body.change),
        )

    @classmethod
    def from_candidate(cls, candidate: CandidateDelta, parent: EncodedRecord) -> Self:
        manifest = candidate.model or candidate.delta or EMPTY_DELTA
        parent_model = None if candidate.model else parent.body.model
        return cls(
            parent.round + 1,
            manifest,
            candidate.hubs,
            parent.live_peers,
            None,
            parent_model,
            may_be_stored=not parent_model,
        )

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
