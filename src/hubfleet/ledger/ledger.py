"""The committed state after one round, and the rules for the next record. No I/O.

Signatures are checked where a change arrives from outside the process: see PeerContext.verify_change.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Self

from hubfleet.ledger.bitmap import decode_bitmap, encode_bitmap
from hubfleet.ledger.change import CommittedChange, SignedChange, apply_changes
from hubfleet.ledger.genesis import Checkpoint, Genesis
from hubfleet.ledger.record import Adjustment, Batch, Commit, EncodedRecord, ModelManifest, Record, Rejection
from hubfleet.ledger.roster import Roster
from hubfleet.ledger.settled import SettledKeys
from hubfleet.ledger.size_history import SizeHistory
from hubfleet.ledger.snapshot import Snapshot, StoredCommit
from hubfleet.ledger.staleness import compute_statistics_age

__all__ = ["Ledger", "Snapshot", "StoredCommit"]


@dataclass(frozen=True)
class Ledger:
    commit: Commit
    settled: SettledKeys
    roster: Roster
    """The roster that decides the next round."""
    changes: tuple[CommittedChange, ...] = ()
    """Every change so far. The one at index i turns roster version i into version i + 1."""

    @classmethod
    def from_genesis(cls, genesis: Genesis) -> Self:
        """Return the ledger that a peer provisioned with genesis starts from."""
        ledger = cls(Commit(EncodedRecord.decode(genesis.record), 0), SettledKeys(), genesis.roster)
        checkpoint = genesis.checkpoint
        return ledger.skip_to(checkpoint.snapshot, checkpoint.changes) if checkpoint else ledger

    @classmethod
    def from_snapshot(
        cls, snapshot: Snapshot, roster: Roster, changes: tuple[CommittedChange, ...] = ()
    ) -> Self:
        """Raises ValueError unless the snapshot's record commits to its settled keys and to roster."""
        commit = snapshot.commit.to_commit()
        body = commit.record.body
        if body.settled_digest != snapshot.settled.digest or body.roster_digest != roster.digest:
            raise ValueError(f"the snapshot of round {body.round} does not match its record")
        return cls(commit, snapshot.settled, roster, changes)

    def skip_to(self, snapshot: Snapshot, changes: Sequence[CommittedChange] = ()) -> Self:
        """Return the ledger of a later snapshot. Raises ValueError if it does not match.

        changes continues this ledger's log. Entries that are newer than snapshot are ignored.
        """
        round_number = snapshot.commit.to_commit().round if changes else 0
        entries = tuple(entry for entry in changes if entry.round <= round_number)
        return self.from_snapshot(snapshot, apply_changes(self.roster, entries), self.changes + entries)

    def to_snapshot(self) -> Snapshot:
        return Snapshot(StoredCommit.from_commit(self.commit), self.settled)

    def to_checkpoint(self) -> Checkpoint:
        return Checkpoint(self.to_snapshot(), self.changes)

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

    def build_roster(self, change: SignedChange | None) -> Roster:
        """Return the roster after a next record with change. Raises ValueError if change is invalid."""
        return apply_changes(self.roster, self._list_entries(change))

    def _list_entries(self, change: SignedChange | None) -> tuple[CommittedChange, ...]:
        return (CommittedChange(self.round + 1, change),) if change else ()

    def _settle(
        self, batches: Sequence[Batch], rejections: Sequence[Rejection], roster: Roster
    ) -> SettledKeys:
        updates = [update for batch in batches for update in batch.iterate_updates()]
        updates += [rejection.update for rejection in rejections]
        return self.settled.add(updates, self.round + 1, roster.settings.max_staleness)

    def build_record(
        self,
        model: ModelManifest,
        *,
        hubs: Sequence[int] = (),
        batches: Sequence[Batch] = (),
        rejections: Sequence[Rejection] = (),
        metrics: dict[str, float] | None = None,
        adjustments: Sequence[Adjustment] = (),
        size_history: SizeHistory | None = None,
        present: int = 0,
        promised: int = 0,
        archived_round_count: int = 0,
        unarchived_rounds: Sequence[int] | None = None,
        change: SignedChange | None = None,
    ) -> EncodedRecord:
        """Return a record for the next round. Raises ValueError for a settled key or an invalid change."""
        roster = self.build_roster(change)
        if unarchived_rounds is None:
            unarchived_rounds = self.record.body.unarchived_rounds
        body = Record(
            round=self.round + 1,
            parent_hash=self.record.hash,
            model=model,
            roster_digest=roster.digest,
            settled_digest=self._settle(batches, rejections, roster).digest,
            hubs=tuple(hubs),
            batches=tuple(batches),
            rejections=tuple(rejections),
            metrics=metrics or {},
            present=encode_bitmap(present & roster.bitmap),
            adjustments=tuple(adjustments),
            size_history=size_history or self.record.body.size_history,
            started=encode_bitmap(self.started | promised),
            archived_round_count=max(archived_round_count, self.record.body.archived_round_count),
            unarchived_rounds=tuple(unarchived_rounds),
            change=change,
            statistics_age=compute_statistics_age(self.record.body, model, batches),
        )
        return EncodedRecord.encode(body)

    def advance(self, commit: Commit) -> Self:
        """Return the ledger after commit. Raises ValueError if its record cannot be the next record."""
        body = commit.record.body
        if body.round != self.round + 1 or body.parent_hash != self.record.hash:
            raise ValueError(f"the record of round {body.round} does not follow round {self.round}")
        roster = self.build_roster(body.change)
        if body.roster_digest != roster.digest or body.model.size != self.record.body.model.size:
            raise ValueError(f"the record of round {body.round} changes the roster or the model size")
        settled = self._settle(body.batches, body.rejections, roster)
        if settled.digest != body.settled_digest:
            raise ValueError(f"the record of round {body.round} commits to other settled keys")
        return type(self)(commit, settled, roster, self.changes + self._list_entries(body.change))
