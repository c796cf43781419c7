"""The part of a ledger that a command needs: all but the settled keys, and the pins and config of the past. No I/O."""

import bisect
import itertools
import math
import zlib
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from functools import cached_property

import msgspec

from hubfleet.ledger.ancestry import Ancestry
from hubfleet.ledger.change import Change, CommittedChange, SignedChange
from hubfleet.ledger.epoch import FIRST_EPOCH, Epoch
from hubfleet.ledger.genesis import Genesis
from hubfleet.ledger.record import Commit, EncodedRecord
from hubfleet.ledger.replacement import ModelFormat, Replacement
from hubfleet.ledger.roster import Expiry, Roster, VersionParameters
from hubfleet.ledger.snapshot import StoredCommit
from hubfleet.ledger.unchanged_rounds import UnchangedRounds


def resolve_model_format(
    genesis: Genesis, changes: Sequence[CommittedChange], round_number: float = math.inf
) -> ModelFormat:
    """Return the format of round_number. changes must have every replacement up to that round, in their order."""
    for entry in reversed(changes):
        if entry.round <= round_number and (replacement := entry.signed.decode().replacement):
            if isinstance(replacement.format, ModelFormat):
                return replacement.format
            round_number = replacement.format
    return ModelFormat(genesis.model_header, genesis.statistics, genesis.ties)


@dataclass(frozen=True)
class LedgerHead:
    commit: Commit
    roster: Roster
    """The roster that decides the next round."""
    ancestry: Ancestry
    unchanged_rounds: UnchangedRounds
    admin_changes: tuple[CommittedChange, ...]
    """Every change so far that has more than pins and config, which an automated job may commit in every round."""

    def _get_admin_change(self, round_number: int) -> CommittedChange:
        return self.admin_changes[
            bisect.bisect_left(self.admin_changes, round_number, key=lambda item: item.round)
        ]

    @property
    def record(self) -> EncodedRecord:
        return self.commit.record

    @property
    def round(self) -> int:
        return self.commit.record.body.round

    @property
    def timeline_id(self) -> bytes:
        """The Timeline.id of the latest recovery, or b"" if there was none."""
        return self.roster.timeline.id if self.roster.timeline else b""

    @cached_property
    def recoveries(self) -> dict[bytes, CommittedChange]:
        """The changes that `hubfleet recover` signed, by timeline id, the oldest first."""
        entries = self.admin_changes if self.roster.timeline else ()
        return {timeline.id: entry for entry in entries if (timeline := entry.signed.decode().timeline)}

    @property
    def last_recovery(self) -> SignedChange | None:
        timeline = self.roster.timeline
        return self._get_admin_change(timeline.first_round).signed if timeline else None

    @cached_property
    def epoch(self) -> Epoch:
        return self.last_recovery.decode().epoch if self.last_recovery else FIRST_EPOCH

    def find_replacement(self, round_number: int) -> Replacement | None:
        if round_number not in self.roster.replacement_rounds:
            return None
        return self._get_admin_change(round_number).signed.decode().replacement

    def find_model_format(self, genesis: Genesis, round_number: float = math.inf) -> ModelFormat:
        """Return the format of the model of round_number, by default of the latest."""
        entries = list(map(self._get_admin_change, self.roster.replacement_rounds))
        return resolve_model_format(genesis, entries, round_number)

    @cached_property
    def expiries(self) -> tuple[Expiry, ...]:
        return self.roster.expiries + self.roster.settings.list_expiries(self.round)

    @cached_property
    def first_kept_rounds(self) -> tuple[int, ...]:
        """For each of expiries, the round from which on it spares the rounds that are not in unchanged_rounds."""
        rounds = self.unchanged_rounds.first_kept_rounds
        if keep_rounds := self.roster.settings.keep_rounds:
            rounds += (self.unchanged_rounds.find_first_kept_round(keep_rounds, self.round),)
        return (*(expiry.stop_round for expiry in self.expiries[: len(self.expiries) - len(rounds)]), *rounds)

    def is_pruned(self, round_number: int) -> bool:
        """Return whether a prune or the retention settings have released the model of round_number, for good."""
        if round_number < self.roster.pruned_round_count:
            return True
        # The multiples that an expiry has kept stay, unless store version 7 or earlier has replaced that expiry.
        legacy_count = len(self.roster.expiries) - len(self.unchanged_rounds.first_kept_rounds)
        for index, (expiry, first_round) in enumerate(
            zip(self.expiries, self.first_kept_rounds, strict=True)
        ):
            if expiry.includes(round_number) and (
                round_number < first_round or round_number in self.unchanged_rounds
            ):
                return round_number not in self.roster.pins.values()
            is_multiple = expiry.keep_every and round_number % expiry.keep_every == 0
            if is_multiple and round_number < expiry.stop_round and index >= legacy_count:
                break
        return False

    def get_sharing_round(self, round_number: int) -> int:
        """Return the round whose model round_number has kept, through a pause or unchanged rounds, or else itself.

        Rounds with the same result have the same replicas, and share the file of their model.
        """
        return self.unchanged_rounds.find_changed_round(self.roster.get_sharing_round(round_number))

    def is_decided(self, change: Change) -> bool:
        """Return whether change has committed, or never can."""
        return change.is_superseded(self.roster) or self.round >= change.get_last_round(self.roster.version)

    def find_record_hash(self, round_number: int) -> bytes | None:
        """Return the hash of round_number on this branch, or None if it is later or precedes the ancestry."""
        if round_number == self.round:
            return self.record.hash
        return self.ancestry.get_hashes(round_number, round_number + 1) or None


class _EncodedHead(msgspec.Struct, frozen=True):
    commit: StoredCommit
    roster: Roster
    """The first_round of each of its versions is relative to that of the previous one, which compresses well."""
    ancestry_first_round: int
    ancestor_hashes: bytes
    unchanged_rounds: UnchangedRounds
    admin_changes: tuple[CommittedChange, ...]


def _replace_first_rounds(roster: Roster, first_rounds: Iterable[int]) -> Roster:
    versions = (
        VersionParameters(number, item.id_count, item.max_staleness)
        for item, number in zip(roster.versions, first_rounds, strict=True)
    )
    return msgspec.structs.replace(roster, versions=tuple(versions))


def encode_head(head: LedgerHead, first_hashed_round: int) -> bytes:
    """The result omits the record hashes of the rounds below first_hashed_round."""
    first_round = min(max(first_hashed_round, head.ancestry.first_round), head.round)
    pairs = itertools.pairwise([0, *(item.first_round for item in head.roster.versions)])
    encoded = _EncodedHead(
        StoredCommit.from_commit(head.commit),
        _replace_first_rounds(head.roster, (later - earlier for earlier, later in pairs)),
        first_round,
        head.ancestry.get_hashes(first_round, head.round),
        head.unchanged_rounds,
        head.admin_changes,
    )
    return zlib.compress(msgspec.msgpack.encode(encoded))


def decode_head(data: bytes) -> LedgerHead:
    """Raises ValueError if data is malformed, or its roster is not that of its record."""
    try:
        head = msgspec.msgpack.decode(zlib.decompress(data), type=_EncodedHead)
    except (zlib.error, msgspec.DecodeError) as error:
        raise ValueError(str(error)) from None
    commit, intervals = head.commit.to_commit(), (item.first_round for item in head.roster.versions)
    roster, body = _replace_first_rounds(head.roster, itertools.accumulate(intervals)), commit.record.body
    if (body.roster_digest, body.unchanged_digest) != (roster.digest, head.unchanged_rounds.digest):
        raise ValueError(f"the ledger of round {body.round} does not match its record")
    ancestry = Ancestry(head.ancestry_first_round).extend(head.ancestor_hashes)
    return LedgerHead(commit, roster, ancestry, head.unchanged_rounds, head.admin_changes)
