"""The committed state after one round, and the rules for the next record. No I/O."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Self

import msgspec

from hubfleet.ledger.bitmap import decode_bitmap, encode_bitmap
from hubfleet.ledger.genesis import Genesis
from hubfleet.ledger.record import Batch, Commit, EncodedRecord, ModelManifest, Record, Rejection
from hubfleet.ledger.roster import Roster
from hubfleet.ledger.settled import SettledKeys


class StoredCommit(msgspec.Struct, frozen=True, array_like=True):
    """A Commit as it is stored and sent."""

    record: bytes
    voters: bytes

    @classmethod
    def from_commit(cls, commit: Commit) -> Self:
        return cls(commit.record.data, encode_bitmap(commit.voters))

    def to_commit(self) -> Commit:
        """Raises ValueError if the record is malformed."""
        return Commit(EncodedRecord.decode(self.record), decode_bitmap(self.voters))


class Snapshot(msgspec.Struct, frozen=True, array_like=True):
    """A Ledger as it is stored and sent, without the roster."""

    commit: StoredCommit
    settled: SettledKeys


@dataclass(frozen=True)
class Ledger:
    commit: Commit
    settled: SettledKeys
    roster: Roster

    @classmethod
    def from_genesis(cls, genesis: Genesis) -> Self:
        return cls(Commit(EncodedRecord.decode(genesis.record), 0), SettledKeys(), genesis.roster)

    @classmethod
    def from_snapshot(cls, snapshot: Snapshot, roster: Roster) -> Self:
        """Raises ValueError unless the snapshot's record commits to its settled keys and to roster."""
        commit = snapshot.commit.to_commit()
        body = commit.record.body
        if body.settled_digest != snapshot.settled.digest or body.roster_digest != roster.digest:
            raise ValueError(f"the snapshot of round {body.round} does not match its record")
        return cls(commit, snapshot.settled, roster)

    def to_snapshot(self) -> Snapshot:
        return Snapshot(StoredCommit.from_commit(self.commit), self.settled)

    @property
    def record(self) -> EncodedRecord:
        return self.commit.record

    @property
    def round(self) -> int:
        return self.commit.record.body.round

    @property
    def started(self) -> int:
        """Bitmap of the peers known to have promised or voted."""
        return decode_bitmap(self.record.body.started) | self.commit.voters

    def _settle(self, batches: Sequence[Batch], rejections: Sequence[Rejection]) -> SettledKeys:
        updates = [update for batch in batches for update in batch.iterate_updates()]
        updates += [rejection.update for rejection in rejections]
        return self.settled.add(updates, self.round + 1, self.roster.settings.max_staleness)

    def build_record(
        self,
        model: ModelManifest,
        *,
        hubs: Sequence[int] = (),
        batches: Sequence[Batch] = (),
        rejections: Sequence[Rejection] = (),
        metrics: dict[str, float] | None = None,
        present: int = 0,
        promised: int = 0,
        archived_round_count: int = 0,
    ) -> EncodedRecord:
        """Return a record for the next round. Raises ValueError if it would settle a key twice."""
        body = Record(
            round=self.round + 1,
            parent_hash=self.record.hash,
            model=model,
            roster_digest=self.roster.digest,
            settled_digest=self._settle(batches, rejections).digest,
            hubs=tuple(hubs),
            batches=tuple(batches),
            rejections=tuple(rejections),
            metrics=metrics or {},
            present=encode_bitmap(present),
            started=encode_bitmap(self.started | promised),
            archived_round_count=max(archived_round_count, self.record.body.archived_round_count),
        )
        return EncodedRecord.encode(body)

    def validate(self, record: EncodedRecord) -> SettledKeys:
        """Return the settled keys after record. Raises ValueError if it cannot be the next record."""
        body = record.body
        if body.round != self.round + 1 or body.parent_hash != self.record.hash:
            raise ValueError(f"the record of round {body.round} does not follow round {self.round}")
        if body.roster_digest != self.roster.digest or body.model.size != self.record.body.model.size:
            raise ValueError(f"the record of round {body.round} changes the roster or the model size")
        settled = self._settle(body.batches, body.rejections)
        if settled.digest != body.settled_digest:
            raise ValueError(f"the record of round {body.round} commits to other settled keys")
        return settled
