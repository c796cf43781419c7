"""The latest records that say something about the trainers, for the status and the metrics."""

from hubfleet.consensus.follower import Follower
from hubfleet.context import PeerContext
from hubfleet.ledger.record import EncodedRecord

MAX_RECORD_COUNT = 4


class TrainingHistory:
    """A change closes its round without waiting for updates, so their lack in that round is no failure."""

    def __init__(self, context: PeerContext, follower: Follower) -> None:
        self.records: list[EncodedRecord] = []
        """Ascending: the latest record without a change, and the later ones with updates. Empty if none is known."""
        self.accept_seconds: float | None = None
        """Follower.accept_seconds of the last of records."""
        self.encoded_report = b""
        """Of the latest record that has one. That of a recovery has none."""
        self._context = context
        self._follower = follower
        self._record_hash = b""
        self._add_record()
        context.ledger_changed.subscribe(self._add_record)

    def _add_record(self) -> None:
        record = self._context.ledger.record
        if record.hash == self._record_hash:
            return
        body = record.body
        if not body.change or body.parent_hash != self._record_hash:
            self.records = []
        if not record.is_change_only:
            self.records = [*self.records, record][-MAX_RECORD_COUNT:]
            self.accept_seconds = self._follower.accept_seconds
        self._record_hash, self.encoded_report = record.hash, body.report or self.encoded_report
