"""Derives the times of a round and the statistics of each site from records. No I/O."""

import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from struct import iter_unpack
from typing import NamedTuple, Self

import msgspec

from hubfleet.api.monitoring.change_labels import describe_change
from hubfleet.api.monitoring.views import RoundSummary, RoundTimes, SiteStatistics
from hubfleet.ledger.bitmap import decode_bitmap, has_bit, list_bits, make_bitmap
from hubfleet.ledger.change import CommittedChange
from hubfleet.ledger.record import EncodedRecord, Rejection
from hubfleet.ledger.roster import Roster
from hubfleet.ledger.round_report import RoundReport, SiteReport

MAX_ISSUE_COUNT = 100
MIN_WAIT_SECONDS = 0.05  # A shorter phase is printed as 0.0 s, and has waited for no site.


@dataclass(frozen=True)
class RoundEntry:
    """A record without its list of updates. The peers are bitmaps of the owners of its updates."""

    summary: RoundSummary
    included_peers: int
    late_peers: int
    rejected_peers: int
    rejections: tuple[Rejection, ...]
    """The first MAX_ISSUE_COUNT."""
    encoded_report: bytes
    is_ordinary: bool
    """The round has updates, and no change that closed it early."""

    @classmethod
    def from_record(cls, record: EncodedRecord) -> Self:
        body = record.body
        late_ids = [update.peer for update in record.updates if record.get_staleness(update.base_round)]
        counts = len(record.updates), len(late_ids), len(body.rejections), record.live_peers.bit_count()
        return cls(
            RoundSummary(
                body.round,
                *counts,
                body.metrics,
                describe_change(body.change.decode()) if body.change else None,
            ),
            make_bitmap(update.peer for update in record.updates),
            make_bitmap(late_ids),
            make_bitmap(item.update.peer for item in body.rejections),
            body.rejections[:MAX_ISSUE_COUNT],
            body.report,
            bool(body.batches) and not body.change,
        )

    @cached_property
    def brief_report(self) -> RoundReport:
        """The report without its sites. Unless collect closed without a site, its last one is the latest arrival.

        No site is late for a round that a change has closed before any update, or before the opening.
        """
        report = RoundReport.decode(self.encoded_report)
        arrivals = {site: item.arrival_milliseconds for site, item in report.sites.items()}
        latest = max(((time, site) for site, time in arrivals.items() if time is not None), default=())
        report.last_sites["collect"] = report.last_sites.get("collect") or latest[1:]
        if self.summary.change and not (arrivals and latest and report.phase_milliseconds.get("collect")):
            report.last_sites["collect"] = ()
        return msgspec.structs.replace(report, sites={}, outages=())

    def compute_times(
        self, accept_seconds: float | None, accept_sites: Sequence[str] = (), is_outage_known: bool = True
    ) -> RoundTimes:
        """Only the next record has accept_sites. Unless is_outage_known, failover may be wrong, or wrongly absent."""
        if not (report := self.brief_report).phase_milliseconds:
            return RoundTimes(change=self.summary.change)
        seconds = {phase: value / 1000 for phase, value in report.phase_milliseconds.items()}
        if not is_outage_known:
            seconds.pop("failover", None)
        if accept_seconds is not None:
            seconds["accept"] = round(accept_seconds, 3)
        slowest_phase = max((phase for phase in seconds if phase != "period"), key=seconds.__getitem__)
        failed_sites, missing_sites = (report.last_sites.get(phase, ()) for phase in ("failover", "prepare"))
        sites = report.last_sites | {"failover": (*failed_sites, *missing_sites), "accept": accept_sites}
        return RoundTimes(
            round(report.time + (accept_seconds or 0.0), 3),
            round(sum(seconds.values()), 3) if is_outage_known else None,
            seconds,
            slowest_phase,
            sorted(set(sites.get(slowest_phase, ()))) if seconds[slowest_phase] >= MIN_WAIT_SECONDS else [],
            list(failed_sites),
            change=self.summary.change,
        )


class Outages(NamedTuple):
    """See Health."""

    down_since: dict[str, float]
    last_heard: dict[str, float]


def compute_outages(
    report: RoundReport,
    roster: Roster,
    clock_shift: float,
    absent_peers: int | None = None,
    is_current: bool = True,
) -> Outages:
    """Describe absent_peers, by default those of report. Unless is_current, any of them may have returned since."""
    times = {peer_id: time for time, peer_ids in report.outages for peer_id in peer_ids}
    certain_peers = make_bitmap(times) & ~decode_bitmap(report.uncertain_peers) if is_current else 0
    peers, outages = make_bitmap(times) if absent_peers is None else absent_peers, Outages({}, {})
    for peer_id in list_bits(roster.bitmap & peers) if report.time else ():
        target = outages.down_since if has_bit(certain_peers, peer_id) else outages.last_heard
        target[roster.get_name(peer_id)] = round(times.get(peer_id, report.time) + clock_shift, 3)
    return outages


class Move(NamedTuple):
    last_round: int
    """The last one in which the peer belonged to former_site."""
    peer_id: int
    former_site: str


def list_moves(first_roster: Roster, admin_changes: Iterable[CommittedChange]) -> list[Move]:
    sites, moves = {member.id: member.site for member in first_roster.members}, []
    for entry in admin_changes:
        for member in entry.signed.decode().members:
            if (former_site := sites.get(member.id, member.site)) != member.site:
                moves.append(Move(entry.round, member.id, former_site))
            sites[member.id] = member.site
    return moves


def _compute_site_peers(
    roster: Roster, site: str, entries: Sequence[RoundEntry], moves: Sequence[Move]
) -> list[int]:
    """Return, for each of the ascending entries, the bitmap of today's members that then belonged to site."""
    peers, remaining_moves, results = make_bitmap(roster.by_site[site]), list(moves), []
    for entry in reversed(entries):
        while remaining_moves and remaining_moves[-1].last_round >= entry.summary.round:
            _, peer_id, former_site = remaining_moves.pop()
            peers = (peers & ~(1 << peer_id) | (former_site == site) << peer_id) & roster.bitmap
        results.append(peers)
    return results[::-1]


def compute_site_statistics(
    roster: Roster,
    entries: Sequence[RoundEntry],
    earlier: RoundReport,
    sites: Iterable[str],
    span_owners: Mapping[int, int],
    replaced_owners: Iterable[int] = (),
    moves: Sequence[Move] = (),
) -> list[SiteStatistics]:
    """entries is ascending. The WAN bytes count from the totals of earlier.

    See TrainingHistory for span_owners, and SiteStatistics for replaced_owners.
    """
    arrivals: dict[str, list[float]] = {site: [] for site in sorted(sites)}
    values: dict[str, defaultdict[str, list[float]]] = {site: defaultdict(list) for site in arrivals}
    latest, results = dict(earlier.sites), []
    missing_metrics: dict[str, list[str]] = {}
    for entry in entries:
        report = RoundReport.decode(entry.encoded_report)
        for site, item in report.sites.items():
            if item.sent_bytes:
                latest[site] = item
            if site in arrivals and item.arrival_milliseconds is not None:
                arrivals[site].append(item.arrival_milliseconds / 1000)
                if entry.summary.round <= roster.last_replacement_round:
                    continue
                missing_metrics[site] = []
                for name, (value,) in zip(report.metric_names, iter_unpack("<f", item.metrics), strict=False):
                    if math.isfinite(value):
                        values[site][name].append(value)
                    else:
                        missing_metrics[site].append(name)
    last_counts = Counter(site for entry in entries for site in entry.brief_report.last_sites["collect"])
    # A round without updates, as in a pause, says nothing about a single site.
    active, electorates = [], []
    for entry in entries:
        round_number, owners = entry.summary.round, entry.included_peers | entry.rejected_peers
        if owners or span_owners.get(round_number):
            exempt_peers = span_owners.get(round_number, -1) & ~owners if entry.summary.change else 0
            active.append(entry)
            electorates.append(roster.get_electorate(round_number) & ~exempt_peers)
    replaced_counts = Counter(replaced_owners)
    for site, seconds in arrivals.items():
        rows = list(zip(_compute_site_peers(roster, site, active, moves), active, electorates, strict=True))
        member_count = sum((peers & electorate).bit_count() for peers, _, electorate in rows)
        included_count = sum((peers & entry.included_peers).bit_count() for peers, entry, _ in rows)
        late_count = sum((peers & entry.late_peers).bit_count() for peers, entry, _ in rows)
        rejected_count = sum((peers & entry.rejected_peers).bit_count() for peers, entry, _ in rows)
        replaced_count = sum(replaced_counts[peer_id] for peer_id in roster.by_site[site])
        first, last = earlier.sites.get(site, SiteReport()), latest.get(site, SiteReport())
        results.append(
            SiteStatistics(
                site,
                len(roster.by_site[site]),
                len(entries),
                included_count / member_count if member_count else None,
                late_count / member_count if member_count else None,
                (rejected_count + replaced_count) / max(1, member_count + replaced_count),
                statistics.median_high(seconds) if seconds else None,
                max(seconds, default=None),
                last_counts[site],
                max(0, last.sent_bytes - first.sent_bytes),
                max(0, last.received_bytes - first.received_bytes),
                {name: statistics.fmean(items) for name, items in values[site].items()},
                missing_metrics.get(site, []),
                sum(entry.summary.round > roster.last_replacement_round for entry in entries),
            )
        )
    return results
