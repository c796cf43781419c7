"""Summaries of the recent rounds and of a sample of the older ones, in constant memory."""

import asyncio
import math
from collections.abc import Iterator

from hubfleet.api.monitoring.views import RoundSummary
from hubfleet.components import PeerComponents
from hubfleet.errors import HubfleetError
from hubfleet.ledger.bitmap import make_bitmap
from hubfleet.ledger.record import EncodedRecord, Rejection
from hubfleet.runtime.tasks import get_time

RECENT_ROUND_COUNT = 48
MAX_SAMPLED_ROUND_COUNT = 64
MAX_ISSUE_COUNT = 100
FETCH_RETRY_SECONDS = 300.0


def select_rounds(latest_round: int) -> list[int]:
    """Return the rounds to keep, the newest first.

    The sample's stride is a power of two, so a round that has left the selection never enters it again.
    """
    first_recent = max(1, latest_round - RECENT_ROUND_COUNT + 1)
    stride = 1 << (latest_round // MAX_SAMPLED_ROUND_COUNT).bit_length()
    return [*range(latest_round, first_recent - 1, -1), *reversed(range(1, first_recent, stride))]


def summarize_record(record: EncodedRecord, interval_seconds: float | None) -> RoundSummary:
    body = record.body
    return RoundSummary(
        round=body.round,
        interval_seconds=interval_seconds,
        update_count=len(record.updates),
        late_update_count=sum(update.base_round < body.round - 1 for update in record.updates),
        rejected_update_count=len(body.rejections),
        present_peer_count=record.live_peers.bit_count(),
        metrics=body.metrics,
    )


class RoundLog:
    """Fills as rounds commit. Records from before the start are fetched only while somebody watches."""

    def __init__(self, components: PeerComponents) -> None:
        self.rejected_peers = 0
        """Bitmap of the peers whose latest update was rejected, by the records that this process has followed."""
        self._components = components
        self._context = components.context
        self._summaries: dict[int, RoundSummary] = {}
        self._rejections: dict[int, tuple[Rejection, ...]] = {}
        self._round = components.context.ledger.round
        self._change_time = get_time()
        self._is_commit_seen = False
        self._retry_times: dict[int, float] = {}
        self._backfill: asyncio.Task[None] | None = None
        components.context.ledger_changed.subscribe(self._on_ledger_changed)

    def get_commit_age(self) -> float | None:
        """Return the seconds since the latest commit, or None if this peer learnt of it by catching up."""
        return self.get_idle_seconds() if self._is_commit_seen else None

    def get_idle_seconds(self) -> float:
        """Return the seconds since this peer last learnt of a commit, or else since it started."""
        return get_time() - self._change_time

    def list_summaries(self) -> list[RoundSummary]:
        return [summary for _, summary in sorted(self._summaries.items())]

    def iterate_rejections(self) -> Iterator[tuple[RoundSummary, tuple[Rejection, ...]]]:
        """Yield each recent round with up to MAX_ISSUE_COUNT of its rejections, the newest round first."""
        for round_number, rejections in sorted(self._rejections.items(), reverse=True):
            yield self._summaries[round_number], rejections

    def start_backfill(self) -> None:
        if self._backfill is None or self._backfill.done():
            self._backfill = self._context.tasks.spawn(self._fetch_missing())

    async def _fetch_missing(self) -> None:
        components = self._components
        for round_number in select_rounds(self._round):
            is_available = components.follower.has_quorum_contact() or components.store.has_record(
                round_number
            )
            is_due = self._retry_times.get(round_number, -math.inf) <= get_time()
            if round_number < self._context.roster.pruned_round_count:
                return
            if round_number in self._summaries or not is_available or not is_due:
                continue
            try:
                commit = await components.history.fetch_commit(round_number)
            except HubfleetError:
                self._retry_times[round_number] = get_time() + FETCH_RETRY_SECONDS
                return
            self._add_record(commit.record, None)

    def _on_ledger_changed(self) -> None:
        ledger = self._context.ledger
        is_seen = ledger.round == self._round + 1 and self._components.catch_up.has_read_quorum
        interval_seconds = self.get_commit_age() if is_seen else None
        self._round, self._change_time, self._is_commit_seen = ledger.round, get_time(), is_seen
        self._add_record(ledger.record, interval_seconds)
        self.rejected_peers |= make_bitmap(item.update.peer for item in ledger.record.body.rejections)
        if self.rejected_peers:
            self.rejected_peers &= ~make_bitmap(update.peer for update in ledger.record.updates)

    def _add_record(self, record: EncodedRecord, interval_seconds: float | None) -> None:
        self._summaries[record.round] = summarize_record(record, interval_seconds)
        if record.body.rejections:
            self._rejections[record.round] = record.body.rejections[:MAX_ISSUE_COUNT]
        selected = set(select_rounds(self._round))
        for entries in (self._summaries, self._retry_times):
            for round_number in entries.keys() - selected:
                del entries[round_number]
        self._rejections = {
            round_number: rejections
            for round_number, rejections in self._rejections.items()
            if round_number > self._round - RECENT_ROUND_COUNT
        }
