"""The committed state after one round, and the rules for the next record. No I/O.

Signatures are checked where a change arrives from outside the process: see PeerContext.verify_change.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import reduce
from typing import Self

from hubfleet.ledger.ancestry import Ancestry
from hubfleet.ledger.bitmap import decode_bitmap, encode_bitmap
from hubfleet.ledger.change import (
    CommittedChange,
    SignedChange,
    apply_changes,
    apply_legacy_changes,
    apply_new_change,
)
from hubfleet.ledger.controls import merge_config, select_config
from hubfleet.ledger.genesis import Checkpoint, Genesis
from hubfleet.ledger.head import LedgerHead, resolve_model_format
from hubfleet.ledger.record import (
    Adjustment,
    Batch,
    Commit,
    EncodedRecord,
    LastChange,
    ModelManifest,
    Record,
    Rejection,
    ServerStep,
)
from hubfleet.ledger.roster import ALL_SITES, Config, Roster
from hubfleet.ledger.settled import SettledKeys
from hubfleet.ledger.size_history import SizeHistory
from hubfleet.ledger.snapshot import Snapshot, StoredCommit
from hubfleet.ledger.staleness import compute_statistics_age
from hubfleet.ledger.unchanged_rounds import UnchangedRounds
from hubfleet.runtime.buffers import DIGEST_SIZE, compute_digest

__all__ = ["Ledger", "Snapshot", "StoredCommit", "resolve_model_format"]


@dataclass(frozen=True)
class Ledger(LedgerHead):
    settled: SettledKeys
    changes: tuple[CommittedChange, ...]
    """Every change so far. The one at index i turns roster version i into version i + 1."""

    @classmethod
    def from_genesis(cls, genesis: Genesis) -> Self:
        """Return the ledger that a peer provisioned with genesis starts from."""
        commit = Commit(EncodedRecord.decode(genesis.record), 0)
        ledger = cls(commit, genesis.roster, Ancestry(0), UnchangedRounds(), (), SettledKeys(), ())
        checkpoint = genesis.checkpoint
        return ledger.skip_to(checkpoint.snapshot, checkpoint.changes) if checkpoint else ledger

    def skip_to(
        self, snapshot: Snapshot, changes: Sequence[CommittedChange] = (), earlier_hashes: bytes = b""
    ) -> Self:
        """Return the ledger of a snapshot of this or a later round.

        changes continues this ledger's log. Entries that are newer than snapshot are ignored.
        earlier_hashes precedes snapshot.ancestor_hashes, and together they reach back to this round.

        Raises ValueError if the parts do not match the snapshot's record, or that record does not descend
        from this one (rule S11). A round before the result's ancestry.first_round is the caller's to check.
        """
        commit = snapshot.commit.to_commit()
        body = commit.record.body
        entries = tuple(entry for entry in changes if entry.round <= body.round)
        ancestry = Ancestry(body.round)
        if body.ancestry_digest:
            first_round, hashes = snapshot.ancestry_first_round, earlier_hashes + snapshot.ancestor_hashes
            ancestry = self.ancestry if first_round <= self.round else Ancestry(first_round)
            missing_size = (body.round - ancestry.stop_round) * DIGEST_SIZE
            ancestry = ancestry.extend(hashes[len(hashes) - missing_size :])
        roster = self._replay_changes(entries, ancestry.first_round)
        settled, unchanged_rounds = snapshot.settled, snapshot.unchanged_rounds
        digests = settled.digest, roster.digest, unchanged_rounds.digest
        if (body.settled_digest, body.roster_digest, body.unchanged_digest) != digests:
            raise ValueError(f"the snapshot of round {body.round} does not match its record")
        ledger = self._build_descendant(commit, roster, ancestry, unchanged_rounds, settled, entries)
        if ancestry.digest != (body.ancestry_digest or ancestry.digest) or not ledger.may_descend_from(self):
            raise ValueError(f"the record of round {body.round} does not descend from round {self.round}")
        return ledger

    def _build_descendant(
        self,
        commit: Commit,
        roster: Roster,
        ancestry: Ancestry,
        unchanged_rounds: UnchangedRounds,
        settled: SettledKeys,
        entries: tuple[CommittedChange, ...],
    ) -> Self:
        admin_changes = self.admin_changes + tuple(
            item for item in entries if item.signed.decode().needs_admin_key
        )
        return type(self)(
            commit, roster, ancestry, unchanged_rounds, admin_changes, settled, self.changes + entries
        )

    def _replay_changes(self, entries: Sequence[CommittedChange], last_legacy_round: int) -> Roster:
        """Return the roster after entries, each applied by the rules of the release that proposed its round.

        last_legacy_round is the first_round of the later ledger's Ancestry, to which its record commits.
        """
        roster, legacy_count = self.roster, sum(entry.round <= last_legacy_round for entry in entries)
        if self.round < last_legacy_round:
            roster, entries = apply_legacy_changes(roster, entries[:legacy_count]), entries[legacy_count:]
        return apply_changes(roster, entries)

    def may_descend_from(self, earlier: "Ledger") -> bool:
        """Return whether earlier may be an ancestor. True is a proof from ancestry.first_round on."""
        is_ordered = earlier.ancestry.first_round <= self.ancestry.first_round
        return is_ordered and not self.is_conflicting(earlier.round, earlier.record.hash)

    def to_snapshot(self, known_round: int = 0) -> Snapshot:
        """The snapshot omits the hashes of the rounds below known_round."""
        ancestry = self.ancestry
        hashes = ancestry.get_hashes(known_round, self.round)
        commit = StoredCommit.from_commit(self.commit)
        return Snapshot(commit, self.settled, ancestry.first_round, hashes, self.unchanged_rounds)

    def to_checkpoint(self) -> Checkpoint:
        return Checkpoint(self.to_snapshot(), self.changes)

    @property
    def started(self) -> int:
        """Bitmap of the peers known to have promised or voted."""
        return decode_bitmap(self.record.body.started) | self.commit.voters

    @property
    def promised(self) -> int:
        """Bitmap of the peers known to have promised or voted in this round."""
        return decode_bitmap(self.record.body.promised) | self.commit.voters

    @property
    def expected_peers(self) -> int:
        """Bitmap of the live peers of the latest record, or of the whole roster if it names none."""
        return self.record.live_peers or self.roster.bitmap

    @property
    def last_change(self) -> LastChange | None:
        """That of the last round with a delta, if the next round adds momentum."""
        body = self.record.body
        if not self.roster.settings.server_momentum:
            return None
        return LastChange(body.round, body.delta) if body.delta else body.last_change

    @property
    def server_step(self) -> ServerStep | None:
        """That of the next round."""
        settings, last_change = self.roster.settings, self.last_change
        rate, momentum = settings.server_learning_rate or 1.0, settings.server_momentum or 0.0
        return (
            ServerStep(rate, momentum, last_change.round if last_change else None)
            if rate != 1 or momentum
            else None
        )

    def is_resumed_after(self, round_number: int) -> bool:
        later_changes = (entry for entry in self.admin_changes if entry.round > round_number)
        return any(entry.signed.decode().is_paused is False for entry in later_changes)

    def find_config(self, base_round: int, site: str) -> Config:
        """Return the values of site as they were after base_round."""
        version, config = self.roster.get_version(base_round + 1), self.roster.config
        later = (entry.signed.decode() for entry in self.changes[version:])
        if any(change.config is not None or change.config_patch for change in later):
            config, patches = {}, []
            for change in (entry.signed.decode() for entry in reversed(self.changes[:version])):
                patches.append(
                    {key: item for key, item in change.config_patch.items() if key in (ALL_SITES, site)}
                )
                if change.config is not None:
                    config = change.config
                    break
            config = reduce(merge_config, filter(None, reversed(patches)), config)
        return select_config(config, site)

    def is_conflicting(self, round_number: int, record_hash: bytes) -> bool:
        """Return whether this branch is known to have another record than record_hash in round_number."""
        return self.find_record_hash(round_number) not in (None, record_hash)

    def find_branch_id(self, round_number: int) -> bytes | None:
        """Return None for a later round. Ledgers with equal results have the same records up to round_number."""
        return self.find_record_hash(max(round_number, self.ancestry.first_round))

    def is_intact(self) -> bool:
        """Recompute the hashes of the record and its ancestry, to detect memory corruption."""
        ancestry, digest = self.ancestry, self.record.body.ancestry_digest
        computed = Ancestry(ancestry.first_round).extend(ancestry.get_hashes(0, self.round))
        return compute_digest(self.record.data) == self.record.hash and digest in (b"", computed.digest)

    def build_roster(self, change: SignedChange | None) -> Roster:
        """Return the roster after a next record with change. Raises ValueError if change is invalid."""
        if change is None:
            return self.roster
        roster = apply_new_change(self.roster, CommittedChange(self.round + 1, change))
        for number in change.decode().pins.values():
            if number is not None and self.is_pruned(number):
                raise ValueError(f"round {number} was pruned")
        return roster

    def _list_entries(self, change: SignedChange | None) -> tuple[CommittedChange, ...]:
        return (CommittedChange(self.round + 1, change),) if change else ()

    def _settle(
        self, batches: Sequence[Batch], rejections: Sequence[Rejection], roster: Roster
    ) -> SettledKeys:
        updates = [update for batch in batches for update in batch.iterate_updates()]
        updates += [rejection.update for rejection in rejections]
        max_age = roster.compute_max_base_age(self.round + 2)
        return self.settled.add(updates, self.round + 1, max_age, roster.last_replacement_round)

    def _extend_unchanged_rounds(
        self, model: ModelManifest, batches: Sequence[Batch], roster: Roster
    ) -> UnchangedRounds:
        is_unchanged = not batches and model.sha256 == self.record.body.model.sha256
        has_new_expiry = len(roster.expiries) > len(self.roster.expiries)
        return self.unchanged_rounds.add(
            self.round + 1 if is_unchanged else None, self.first_kept_rounds[-1:] if has_new_expiry else ()
        )

    def build_record(
        self,
        model: ModelManifest,
        *,
        hubs: Sequence[int] = (),
        batches: Sequence[Batch] = (),
        rejections: Sequence[Rejection] = (),
        metrics: dict[str, float] | None = None,
        delta: ModelManifest | None = None,
        error_bounds: bytes = b"",
        server_step: ServerStep | None = None,
        adjustments: Sequence[Adjustment] = (),
        size_history: SizeHistory | None = None,
        has_same_statistics: bool = False,
        live_peers: int = 0,
        unencoded_peers: int = 0,
        incomplete_peers: int = 0,
        promised: int = 0,
        archived_round_count: int = 0,
        unarchived_rounds: Sequence[int] | None = None,
        change: SignedChange | None = None,
    ) -> EncodedRecord:
        """Return a record for the next round. Raises ValueError for a settled key or an invalid change."""
        roster = self.build_roster(change)
        settled = self._settle(batches, rejections, roster)
        is_replacement = roster.last_replacement_round > self.round
        is_prune = change and change.decode().pruned_round_count
        keeps_last_change = not (delta or is_replacement) and roster.timeline == self.roster.timeline
        if unarchived_rounds is None:
            unarchived_rounds = self.record.body.unarchived_rounds
        base_rounds = sorted({update.base_round for batch in batches for update in batch.iterate_updates()})
        body = Record(
            round=self.round + 1,
            parent_hash=self.record.hash,
            model=model,
            ancestry_digest=self.ancestry.extend(self.record.hash).digest,
            roster_digest=roster.digest,
            settled_digest=settled.digest,
            hubs=tuple(hubs),
            batches=tuple(batches),
            rejections=tuple(rejections),
            metrics=metrics or {},
            delta=delta,
            error_bounds=error_bounds,
            server_step=server_step,
            last_change=self.last_change if keeps_last_change else None,
            live_peers=encode_bitmap(live_peers & roster.bitmap),
            unencoded_peer_count=(unencoded_peers & live_peers & roster.bitmap).bit_count(),
            incomplete_peer_count=(incomplete_peers & live_peers & roster.bitmap).bit_count(),
            adjustments=tuple(adjustments),
            size_history=None if is_replacement else size_history or self.record.body.size_history,
            started=encode_bitmap(self.started | promised),
            promised=encode_bitmap(promised),
            archived_round_count=max(archived_round_count, self.record.body.archived_round_count),
            unarchived_rounds=tuple(unarchived_rounds),
            change=change,
            settled_lists=settled.lists if is_prune else self.settled.lists if is_replacement else (),
            statistics_age=compute_statistics_age(self.record.body, model, has_same_statistics),
            unchanged_digest=self._extend_unchanged_rounds(model, batches, roster).digest,
            unchanged_round_counts={
                number: count
                for number in base_rounds
                if (count := self.unchanged_rounds.count_after(number))
            },
        )
        return EncodedRecord.encode(body)

    def advance(self, commit: Commit) -> Self:
        """Return the ledger after commit. Raises ValueError if its record cannot be the next record."""
        body = commit.record.body
        if body.round != self.round + 1 or body.parent_hash != self.record.hash:
            raise ValueError(f"the record of round {body.round} does not follow round {self.round}")
        ancestry = self.ancestry.extend(self.record.hash)
        if not body.ancestry_digest and not self.record.body.ancestry_digest:
            ancestry = Ancestry(body.round)  # A release with store version 1 or 2 proposed the record.
        elif body.ancestry_digest != ancestry.digest:
            raise ValueError(f"the record of round {body.round} commits to other ancestors")
        entries = self._list_entries(body.change)
        roster = self._replay_changes(entries, ancestry.first_round)
        replacement = body.change.decode().replacement if body.change else None
        if replacement and (body.model.sha256 != replacement.sha256 or body.batches):
            raise ValueError(f"the record of round {body.round} does not have the model of its change")
        model_size = (replacement or self.record.body.model).size
        if body.roster_digest != roster.digest or body.model.size != model_size:
            raise ValueError(f"the record of round {body.round} changes the roster or the model size")
        settled = self._settle(body.batches, body.rejections, roster)
        if settled.digest != body.settled_digest and self.settled.closed_round_count is None:
            settled = settled.to_legacy()  # A release with store version 1 to 4 may have proposed the record.
        if settled.digest != body.settled_digest:
            raise ValueError(f"the record of round {body.round} commits to other settled keys")
        unchanged_rounds = self.unchanged_rounds  # It stays empty under a release with store version 1 to 7.
        if body.unchanged_digest or unchanged_rounds.digest:
            unchanged_rounds = self._extend_unchanged_rounds(body.model, body.batches, roster)
        if unchanged_rounds.digest != body.unchanged_digest:
            raise ValueError(f"the record of round {body.round} commits to other unchanged rounds")
        return self._build_descendant(commit, roster, ancestry, unchanged_rounds, settled, entries)
