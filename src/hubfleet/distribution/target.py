"""What a download fetches: the model of a round, or the delta that turns the parent model into it."""

from dataclasses import dataclass
from typing import Self

from hubfleet.ledger.record import EncodedRecord, ModelManifest


@dataclass(frozen=True)
class Target:
    round: int
    manifest: ModelManifest
    hubs: tuple[int, ...]
    live_peers: int
    record: EncodedRecord | None
    """None for the delta of a draft."""
    parent: ModelManifest | None
    """The model on this disk to which the delta is added. None if manifest describes a model."""

    @classmethod
    def from_record(cls, record: EncodedRecord, parent: ModelManifest | None = None) -> Self:
        """With parent, which needs a record that has a delta, return that delta."""
        manifest = (parent and record.body.delta) or record.body.model
        return cls(record.round, manifest, record.body.hubs, record.live_peers, record, parent)

    @property
    def key(self) -> tuple[int, bytes]:
        return self.round, self.manifest.sha256
