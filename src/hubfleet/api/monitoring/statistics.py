"""Derives the times of a round and the statistics of each site from records. No I/O."""

import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from functools import cached_property
from struct import iter_unpack
from typing import Self

import msgspec

from hubfleet.api.monitoring.change_labels import describe_change
from hubfleet.api.monitoring.views import RoundSummary, RoundTimes, SiteStatistics
from hubfleet.ledger.bitmap import list_bits, make_bitmap
from hubfleet.ledger.record import EncodedRecord, Rejection
from hubfleet.ledger.roster import Roster
from hubfleet.ledger.round_report import RoundReport, SiteReport

MAX_ISSUE_COUNT = 100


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
        late_ids = [update.peer for update in record.updates if update.base_round < body.round - 1]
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
        """The report without its sites. Unless collect closed without a site, its last one is the latest arrival."""
        report = RoundReport.decode(self.encoded_report)
        arrivals = {site: item.arrival_milliseconds for site, item in report.sites.items()}
        latest = max(((time, site) for site, time in arrivals.items() if time is not None), default=())
        report.last_sites["collect"] = report.last_sites.get("collect") or latest[1:]
        return msgspec.structs.replace(report, sites={}, outages=())

    def compute_times(self, accept_seconds: float | None) -> RoundTimes:
        if not (report := self.brief_report).phase_milliseconds:
            return RoundTimes()
        seconds = {phase: value / 1000 for phase, value in report.phase_milliseconds.items()}
        if accept_seconds is not None:
            seconds["accept"] = round(accept_seconds, 3)
        slowest_phase = max((phase for phase in seconds if phase != "period"), key=seconds.__getitem__)
        return RoundTimes(
            round(report.time + (accept_seconds or 0.0), 3),
            round(sum(seconds.values()), 3),
            seconds,
            slowest_phase,
            list(report.last_sites.get(slowest_phase, ())),
            list(report.last_sites.get("failover", ())),
        )


def compute_down_times(report: RoundReport, roster: Roster, absent_peers: int | None) -> dict[str, float]:
    """Return the Unix time at which a round last heard each of absent_peers, by default those of report."""
    times = {peer_id: time for time, peer_ids in report.outages for peer_id in peer_ids}
    peer_ids = list_bits(roster.bitmap & (make_bitmap(times) if absent_peers is None else absent_peers))
    return {roster.get_name(item): round(times.get(item, report.time), 3) for item in peer_ids if report.time}


def compute_site_statistics(
    roster: Roster,
    entries: Sequence[RoundEntry],
    earlier: RoundReport,
    sites: Iterable[str],
    replaced_owners: Iterable[int] = (),
) -> list[SiteStatistics]:
    """entries is ascending. The WAN bytes count from the totals of earlier. See SiteStatistics for replaced_owners."""
    arrivals: dict[str, list[float]] = {site: [] for site in sorted(sites)}
    values: dict[str, defaultdict[str, list[float]]] = {site: defaultdict(list) for site in arrivals}
    latest, results = earlier.sites, []
    missing_metrics: dict[str, list[str]] = {}
    for entry in entries:
        report = RoundReport.decode(entry.encoded_report)
        latest = report.sites or latest
        for site, item in report.sites.items():
            if site in arrivals and item.arrival_milliseconds is not None:
                arrivals[site].append(item.arrival_milliseconds / 1000)
                missing_metrics[site] = []
                for name, (value,) in zip(report.metric_names, iter_unpack("<f", item.metrics), strict=False):
                    if math.isfinite(value):
                        values[site][name].append(value)
                    else:
                        missing_metrics[site].append(name)
    last_counts = Counter(site for entry in entries for site in entry.brief_report.last_sites["collect"])
    # A round without updates, as in a pause, says nothing about a single site.
    active = [entry for entry in entries if entry.included_peers | entry.rejected_peers]
    electorates = [roster.get_electorate(entry.summary.round) for entry in active]
    replaced_counts = Counter(replaced_owners)
    for site, seconds in arrivals.items():
        peers = make_bitmap(roster.by_site[site])
        member_count = sum((peers & electorate).bit_count() for electorate in electorates)
        expected_count = max(1, member_count)
        rejected_count = sum((peers & entry.rejected_peers).bit_count() for entry in active)
        replaced_count = sum(replaced_counts[peer_id] for peer_id in roster.by_site[site])
        first, last = earlier.sites.get(site, SiteReport()), latest.get(site, SiteReport())
        results.append(
            SiteStatistics(
                site,
                peers.bit_count(),
                len(entries),
                sum((peers & entry.included_peers).bit_count() for entry in active) / expected_count,
                sum((peers & entry.late_peers).bit_count() for entry in active) / expected_count,
                (rejected_count + replaced_count) / max(1, member_count + replaced_count),
                statistics.median_high(seconds) if seconds else None,
                max(seconds, default=None),
                last_counts[site],
                max(0, last.sent_bytes - first.sent_bytes),
                max(0, last.received_bytes - first.received_bytes),
                {name: statistics.fmean(items) for name, items in values[site].items()},
                missing_metrics.get(site, []),
            )
        )
    return results
