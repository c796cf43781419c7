"""Commits and ledgers as they are stored and sent."""

from typing import Self

import msgspec

from hubfleet.ledger.bitmap import decode_bitmap, encode_bitmap
from hubfleet.ledger.record import Commit, EncodedRecord, RoundNumber
from hubfleet.ledger.settled import SettledKeys
from hubfleet.ledger.unchanged_rounds import UnchangedRounds


class StoredCommit(msgspec.Struct, frozen=True, array_like=True):
    record: bytes
    voters: bytes

    @classmethod
    def from_commit(cls, commit: Commit) -> Self:
        return cls(commit.record.data, encode_bitmap(commit.voters))

    def to_commit(self) -> Commit:
        """Raises ValueError if the record is malformed."""
        return Commit(EncodedRecord.decode(self.record), decode_bitmap(self.voters))


class Snapshot(msgspec.Struct, frozen=True, array_like=True):
    """A Ledger without its roster, which follows from the first roster and the log of changes."""

    commit: StoredCommit
    settled: SettledKeys
    ancestry_first_round: RoundNumber = 0
    ancestor_hashes: bytes = b""
    """The end of the record's Ancestry: the hashes that the reader does not have from elsewhere."""
    unchanged_rounds: UnchangedRounds = UnchangedRounds()
