"""The latest records that say something about the trainers, for the status and the metrics."""

from hubfleet.consensus.follower import Follower
from hubfleet.context import PeerContext
from hubfleet.ledger.bitmap import make_bitmap
from hubfleet.ledger.record import EncodedRecord
from hubfleet.ledger.round_report import RoundReport

MAX_RECORD_COUNT = 4
MAX_SPAN_COUNT = 1000


class TrainingHistory:
    """A change closes its round without waiting for updates, so their lack in that round is no failure.

    A span is a series of rounds with changes that has together lasted round_period + collect_timeout, outside a pause.
    That is as long as any single round waits, so a span counts like a round without a change.
    """

    def __init__(self, context: PeerContext, follower: Follower) -> None:
        self.records: list[EncodedRecord] = []
        """Ascending: the latest record without a change or at the end of a span without updates, and the later ones
        with updates. Empty if none is known."""
        self.span_owners: dict[int, int] = {}
        """By the last round of each span, the bitmap of the owners of its updates. Replaced, never mutated."""
        self.idle_peers = 0
        """Bitmap of the peers without an update in or after the latest span. 0 after a round without a change."""
        self.accept_seconds: float | None = None
        """Follower.accept_seconds of the last of records."""
        self.encoded_report = b""
        """Of the latest record that has one. That of a recovery has none."""
        self._context = context
        self._follower = follower
        self._record_hash = b""
        self._was_paused = False
        self._span_seconds, self._owners = 0.0, 0
        """Of the incomplete span."""
        self._add_record()
        context.ledger_changed.subscribe(self._add_record)

    def _add_record(self) -> None:
        record = self._context.ledger.record
        if record.hash == self._record_hash:
            return
        body, is_paused = record.body, self._context.roster.is_paused
        is_child = body.parent_hash == self._record_hash
        if not (body.change and is_child):
            self.records, self.idle_peers = [], 0
        if not is_child:
            self.span_owners = {}  # A recovery may have abandoned their rounds.
        if body.change and is_child and not (is_paused or self._was_paused):
            self._extend_span(record)
        else:
            self._span_seconds, self._owners, self._was_paused = 0.0, 0, is_paused
        if is_empty_span := self.span_owners.get(record.round) == 0:
            self.records = []
        if is_empty_span or not record.is_change_only:
            self.records = [*self.records, record][-MAX_RECORD_COUNT:]
            self.accept_seconds = self._follower.accept_seconds
        self._record_hash, self.encoded_report = record.hash, body.report or self.encoded_report

    def _extend_span(self, record: EncodedRecord) -> None:
        report, roster = RoundReport.decode(record.body.report), self._context.roster
        milliseconds = sum(value for phase, value in report.phase_milliseconds.items() if phase != "failover")
        self._span_seconds += (milliseconds + (report.parent_accept_milliseconds or 0)) / 1000
        self._owners |= make_bitmap(update.peer for update in record.updates)
        self.idle_peers &= ~self._owners
        if self._span_seconds >= roster.settings.round_period + roster.settings.collect_timeout:
            spans = [*self.span_owners.items(), (record.round, self._owners)]
            self.span_owners = dict(spans[-MAX_SPAN_COUNT:])
            self.idle_peers = roster.get_electorate(record.round) & ~self._owners
            self._span_seconds, self._owners = 0.0, 0
