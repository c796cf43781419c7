"""What every peer of a fleet is provisioned with: round 0 and the first roster."""

from typing import Self

import msgspec

from hubfleet.ledger.change import CommittedChange
from hubfleet.ledger.record import EncodedRecord, ModelManifest, Record
from hubfleet.ledger.roster import Member, Roster
from hubfleet.ledger.settled import SettledKeys
from hubfleet.ledger.snapshot import Snapshot
from hubfleet.model.header import extract_header
from hubfleet.model.ties import Tie
from hubfleet.runtime.buffers import Buffer

UNUSED_MARKER = "unused"
"""An empty file in a provisioned data directory. A directory without it and without state was wiped."""
BOOTSTRAP_WINDOW_HOURS = 24
"""Rule S10: how long unused directories may found their fleet without `hubfleet start`."""


class Checkpoint(msgspec.Struct, frozen=True):
    """The ledger from which a peer starts that is provisioned later than its fleet."""

    snapshot: Snapshot
    changes: tuple[CommittedChange, ...]
    joining: tuple[Member, ...] = ()
    """The peers provisioned with this checkpoint. A later change enrols them."""


class Genesis(msgspec.Struct, frozen=True, omit_defaults=True):
    fleet_id: bytes
    roster: Roster
    record: bytes
    model_header: bytes
    """The safetensors length prefix and JSON header, which each model file starts with until a Replacement."""
    checkpoint: Checkpoint | None = None
    statistics: tuple[str, ...] | None = None
    """The tensors that are statistics. None in a fleet from release 0.2.4 or earlier: model_header decides."""
    ties: tuple[Tie, ...] = ()
    creation_time: float | None = None
    """The Unix time of `hubfleet init`. None in a fleet from release 0.3.0 or earlier."""

    def is_recent(self, unix_time: float) -> bool:
        """Return whether unix_time is within BOOTSTRAP_WINDOW_HOURS of creation_time, before or after."""
        creation_time = self.creation_time
        return creation_time is not None and abs(unix_time - creation_time) <= BOOTSTRAP_WINDOW_HOURS * 3600

    @classmethod
    def create(cls, fleet_id: bytes, roster: Roster, model: Buffer, chunk_size: int | None = None) -> Self:
        """Describe a fleet whose round 0 is model, a valid safetensors file."""
        record = Record(
            round=0,
            parent_hash=fleet_id,
            model=ModelManifest.from_model(model, chunk_size),
            roster_digest=roster.digest,
            settled_digest=SettledKeys().digest,
        )
        return cls(fleet_id, roster, EncodedRecord.encode(record).data, extract_header(model))
