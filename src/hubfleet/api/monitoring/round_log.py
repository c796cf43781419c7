"""Summaries of the recent rounds and of a sample of the older ones, in constant memory."""

import asyncio
import math
from collections.abc import Mapping, Sequence

import msgspec

from hubfleet.api.monitoring.replaced_updates import ReplacedUpdateSurveys
from hubfleet.api.monitoring.statistics import RoundEntry, compute_site_statistics, list_moves
from hubfleet.api.monitoring.views import RoundSummary, RoundTimes, SiteStatistics
from hubfleet.components import PeerComponents
from hubfleet.coordinator.outages import CLOCK_HISTORY_ROUND_COUNT, compute_clock_shift, list_clock_shifts
from hubfleet.errors import HubfleetError
from hubfleet.ledger.record import UpdateKey
from hubfleet.ledger.roster import Roster
from hubfleet.ledger.round_report import RoundReport
from hubfleet.runtime.tasks import get_time, run_concurrently

RECENT_ROUND_COUNT = 48
MAX_SAMPLED_ROUND_COUNT = 64
FETCH_RETRY_SECONDS = 300.0
FETCH_WIDTH = 4


def select_rounds(latest_round: int) -> list[int]:
    """Return the rounds to keep, the newest first.

    The sample's stride is a power of two, so a round that has left the selection never enters it again.
    """
    first_recent = max(1, latest_round - RECENT_ROUND_COUNT + 1)
    stride = 1 << (latest_round // MAX_SAMPLED_ROUND_COUNT).bit_length()
    return [*range(latest_round, first_recent - 1, -1), *reversed(range(1, first_recent, stride))]


def list_clock_rounds(entry: RoundEntry) -> range:
    """Return the earlier rounds, the newest first, that show whether clocks could measure an outage in entry.

    None are needed if its coordinator has followed the parent, since it has then measured with one clock.
    """
    if entry.brief_report.parent_accept_milliseconds is not None or not entry.brief_report.time:
        return range(0)
    return range(entry.summary.round - 1, 0, -1)[:CLOCK_HISTORY_ROUND_COUNT]


class RoundLog:
    """Fills as rounds commit. Records from before the start are fetched only while somebody watches."""

    def __init__(self, components: PeerComponents) -> None:
        self._components = components
        self._context = components.context
        self.replaced_updates = ReplacedUpdateSurveys(components)
        self._entries: dict[int, RoundEntry] = {}
        self._round = components.context.ledger.round
        self._change_time = get_time()
        self._is_commit_seen = False
        self._retry_times: dict[int, float] = {}
        self._site_statistics: tuple[object, list[SiteStatistics]] = None, []
        """The key and the result of the latest summarize_sites."""
        self._backfill: asyncio.Task[list[RoundEntry]] | None = None
        components.context.ledger_changed.subscribe(self._on_ledger_changed)

    def get_commit_age(self) -> float | None:
        """Return the seconds since the latest commit, or None if this peer learnt of it by catching up."""
        return self.get_idle_seconds() if self._is_commit_seen else None

    def get_idle_seconds(self) -> float:
        """Return the seconds since this peer last learnt of a commit, or else since it started."""
        return get_time() - self._change_time

    def list_entries(self, round_count: float = math.inf) -> list[RoundEntry]:
        """Return the known entries of the last round_count rounds, in ascending order."""
        return [self._entries[item] for item in sorted(self._entries) if item > self._round - round_count]

    def list_summaries(self) -> list[RoundSummary]:
        return [
            msgspec.structs.replace(
                entry.summary,
                rejected_update_count=self.count_rejections(entry),
                times=self.get_times(entry, self._entries.get(number + 1)),
            )
            if number > self._round - RECENT_ROUND_COUNT
            else entry.summary
            for number, entry in sorted(self._entries.items())
        ]

    def list_replaced_keys(self, entry: RoundEntry) -> list[UpdateKey]:
        return sorted(
            self.replaced_updates.keys.get(entry.summary.round, set()).copy()
        )  # Also called in a thread.

    def count_rejections(self, entry: RoundEntry) -> int:
        return entry.summary.rejected_update_count + len(self.list_replaced_keys(entry))

    def get_times(
        self, entry: RoundEntry, child: RoundEntry | None, ancestors: Sequence[RoundEntry] = ()
    ) -> RoundTimes:
        """child has the duration of entry's last phase. For the latest round, this peer has measured it.

        ancestors adds to the known entries of list_clock_rounds.
        """
        seconds = self._components.follower.accept_seconds if entry.summary.round == self._round else None
        if child and (value := child.brief_report.parent_accept_milliseconds) is not None:
            seconds = value / 1000
        accept_sites = child.brief_report.last_sites.get("accept", ()) if child else ()
        entries = self._entries | {item.summary.round: item for item in ancestors}
        reports = [
            entries[item].brief_report if item in entries else RoundReport()
            for item in list_clock_rounds(entry)
        ]
        is_parent_later = bool(reports) and compute_clock_shift(entry.brief_report.time, reports[0].time) < 0
        return msgspec.structs.replace(
            entry.compute_times(seconds, accept_sites, not (is_parent_later or list_clock_shifts(reports))),
            replaced_update_count=len(self.list_replaced_keys(entry)),
        )

    def summarize_sites(
        self, roster: Roster, entries: list[RoundEntry], round_count: int, span_owners: Mapping[int, int]
    ) -> list[SiteStatistics]:
        """entries has the last round_count rounds, and the one before them, from which the WAN bytes count."""
        rounds, (key, results) = [entry.summary.round for entry in entries], self._site_statistics
        earlier_round = max(rounds, default=0) - round_count
        window = [entry for entry in entries if entry.summary.round > earlier_round]
        owners = [peer_id for entry in window for peer_id, _ in self.list_replaced_keys(entry)]
        if key != (rounds, round_count, roster.version, len(owners)):
            is_complete = earlier_round <= 0 and rounds[:1] == [1]
            reports = (RoundReport.decode(entry.encoded_report) for entry in entries if not is_complete)
            earlier = next((report for report in reports if report.sites), RoundReport())
            moves = list_moves(self._context.genesis.roster, self._context.ledger.admin_changes)
            results = compute_site_statistics(
                roster, window, earlier, roster.by_site, span_owners, owners, moves
            )
            self._site_statistics = (rounds, round_count, roster.version, len(owners)), results
        return results

    async def fetch_entry(self, round_number: int) -> RoundEntry:
        """Raises PrunedError or UnavailableError."""
        if entry := self._entries.get(round_number):
            return entry
        entry = RoundEntry.from_record((await self._components.history.fetch_commit(round_number)).record)
        if round_number in select_rounds(self._round):
            self._entries[round_number] = entry
        return entry

    async def fetch_entries(self, rounds: Sequence[int]) -> list[RoundEntry]:
        """Return those of rounds that can be read. Each search may take a timeout, so a failure ends them."""
        components, entries, pending = self._components, [], iter(rounds)
        may_search = components.follower.has_quorum_contact() or components.catch_up.is_quorum_read_recent()

        async def fetch_pending() -> None:
            nonlocal may_search
            for number in pending:
                is_due = may_search and self._retry_times.get(number, -math.inf) <= get_time()
                is_listed = number >= self._context.roster.pruned_round_count
                if is_listed and (is_due or number in self._entries or components.store.has_record(number)):
                    try:
                        entries.append(await self.fetch_entry(number))
                    except HubfleetError:
                        may_search, self._retry_times[number] = False, get_time() + FETCH_RETRY_SECONDS

        await run_concurrently([fetch_pending() for _ in range(FETCH_WIDTH)])
        return sorted(entries, key=lambda entry: entry.summary.round)

    def start_backfill(self, round_count: int | None = None) -> None:
        if self._backfill is None or self._backfill.done():
            self._backfill = self._context.tasks.spawn(
                self.fetch_entries(select_rounds(self._round)[:round_count])
            )

    def _on_ledger_changed(self) -> None:
        ledger = self._context.ledger
        self._is_commit_seen = ledger.round == self._round + 1 and self._components.catch_up.has_read_quorum
        self._round, self._change_time = ledger.round, get_time()
        self._entries[ledger.round] = RoundEntry.from_record(ledger.record)
        selected = set(select_rounds(self._round))
        for entries in (self._entries, self._retry_times):
            for round_number in entries.keys() - selected:
                del entries[round_number]
