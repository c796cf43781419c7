"""The Prometheus metrics of one peer. Gauges and counters are read from the peer when they are scraped."""

import math
from collections.abc import Iterator
from typing import Any, get_args, get_type_hints

from prometheus_client import CollectorRegistry, Counter, Histogram, ProcessCollector
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from hubfleet.aggregation.vector_store import VectorKind
from hubfleet.api.monitoring.diagnosis import is_locked_out, list_absent_sites
from hubfleet.api.monitoring.statistics import RoundEntry, compute_outages, compute_site_statistics
from hubfleet.api.monitoring.views import RoundTimes, SiteStatistics
from hubfleet.coordinator.outages import estimate_report_shift
from hubfleet.ledger.bitmap import make_bitmap
from hubfleet.ledger.round_report import RoundReport
from hubfleet.peer.peer import Peer
from hubfleet.runtime.tasks import get_time
from hubfleet.views import StatusView

_STATES = get_args(get_type_hints(StatusView)["state"])
_ROLES = ("coordinator", "hub", "relay")
_EXPIRY_NOTICE_SECONDS = 300.0  # It spans several scrapes, and the first heartbeats of a ballot.
_FINGERPRINT_HEX_DIGITS = 12  # 48 bits, which a float64 sample holds exactly.
_SECONDS_BUCKETS = (0.1, 0.25, 0.5, 1, 2.5, 5, 10, 30, 60, 120, 180, 300, 360, 600, 1800, 3600)
_SITE_METRICS = (
    ("included_share", "site_included_ratio", "Share of the site's peers with an included update."),
    ("late_share", "site_late_ratio", "Share of the site's peers with an included late update."),
    ("max_arrival_seconds", "site_arrival_seconds", "From the opening until the site's last batch."),
    ("last_count", "site_last", "1 if the site arrived last, or the round closed without it."),
)


class RoundMetrics(Collector):
    """The latest trained round's phases, and its figures for this peer's site or for all sites."""

    def __init__(self, peer: Peer, has_all_sites: bool) -> None:
        self._components = peer.components
        self._history = peer.training_history
        self._has_all_sites = has_all_sites
        self._is_quorum_heard = peer.is_quorum_heard

    def _compute_statistics(self, entries: list[RoundEntry], names: set[str]) -> list[SiteStatistics]:
        """Each site gets the newest of entries that has an update of it, or else the oldest. An idle one gets 0."""
        roster, sites = self._components.context.roster, {}
        active_peers = ~self._history.idle_peers
        for entry in entries:
            span_owners = {entry.summary.round: active_peers}
            for site in compute_site_statistics(roster, [entry], RoundReport(), names, span_owners):
                is_idle = not active_peers & make_bitmap(roster.by_site[site.name])
                if site.max_arrival_seconds is not None or not entry.summary.change or is_idle:
                    sites[site.name] = site
        return list(sites.values())

    def collect(self) -> Iterator[Metric]:
        context, history = self._components.context, self._history
        roster, report = context.roster, RoundReport.decode(history.encoded_report)
        entries = list(map(RoundEntry.from_record, history.records))
        times = entries[-1].compute_times(history.accept_seconds) if entries else RoundTimes()
        names = roster.by_site.keys() & (report.sites if self._has_all_sites else [context.member.site])
        sites = self._compute_statistics(entries, names)
        # A site has no total until it first reports one, also after a recovery.
        totals = [(site, item) for site, item in report.sites.items() if site in names and item.sent_bytes]
        outage_report = RoundReport.decode(context.ledger.record.body.report)
        clock_offset = context.get_unix_time() - get_time()
        clock_shift = estimate_report_shift(outage_report, self._components.follower, clock_offset)
        down_since, last_heard = compute_outages(
            outage_report, roster, clock_shift, is_current=self._is_quorum_heard()
        )
        samples: dict[tuple[str, ...], list[tuple[Any, ...]]] = {
            ("round_phase_seconds", "Duration of a phase.", "phase"): [*times.phase_seconds.items()],
            ("round_waited_for", "1 for a site that ended the slowest phase.", "phase", "site"): [
                (times.slowest_phase, site, 1) for site in times.waited_for
            ],
            ("site_metric", "Mean of a training metric.", "site", "name"): [
                (site.name, *item) for site in sites for item in site.metrics.items()
            ],
            ("site_wan_sent_bytes_total", "Frame bytes sent to other sites.", "site"): [
                (site, item.sent_bytes) for site, item in totals
            ],
            ("site_wan_received_bytes_total", "Frame bytes received from other sites.", "site"): [
                (site, item.received_bytes) for site, item in totals
            ],
        }
        for name, description, outages in (
            ("down_since", "When the peer left the fleet.", down_since),
            ("last_heard", "When an absent peer was last heard, if it may have left later.", last_heard),
        ):
            samples[f"peer_{name}_timestamp_seconds", description, "site", "peer"] = [
                (site, peer, time)
                for peer, time in outages.items()
                if (site := roster.by_name[peer].site) in names
            ]
        for field, name, description in _SITE_METRICS:
            samples[name, description, "site"] = [(site.name, getattr(site, field)) for site in sites]
        for (name, description, *labels), rows in samples.items():
            family_type = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
            family = family_type(f"hubfleet_{name}", description, labels=labels)
            for *label_values, value in rows:
                if value is not None:
                    family.add_metric(label_values, value)
            yield family


class PeerMetrics(Collector):
    def __init__(self, peer: Peer) -> None:
        self._peer = peer
        self.registry = CollectorRegistry()
        self.registry.register(self)
        ProcessCollector(registry=self.registry)
        self.update_latency = Histogram(
            "hubfleet_update_latency_seconds",
            "From submitting an update until this peer holds a committed model that contains it.",
            buckets=_SECONDS_BUCKETS,
            registry=self.registry,
        )
        self.round_interval = Histogram(
            "hubfleet_round_interval_seconds",
            "Time between two increases of the round that this peer holds.",
            buckets=_SECONDS_BUCKETS,
            registry=self.registry,
        )
        self.rejected_updates = Counter(
            "hubfleet_rejected_updates",
            "Updates that expired on this disk, or that this process acknowledged and a round rejected.",
            ["reason"],
            registry=self.registry,
        )
        # A series must exist at 0 for increase() to see its first step.
        for reason in ("expired", "other"):
            self.rejected_updates.labels(reason)
        self._expiry_notice_time = -math.inf
        peer.components.follower.heartbeat_received.subscribe(self._record_expiry_notice)

    def _record_expiry_notice(self) -> None:
        if (heartbeat := self._peer.components.follower.heartbeat) and heartbeat.has_expired_update:
            self._expiry_notice_time = get_time()

    def collect(self) -> Iterator[Metric]:
        status, traffic = self._peer.get_status(), self._peer.components.context.messenger.counters
        served_bytes = self._peer.components.disseminator.server.catch_up_served_bytes
        fingerprint = int(status.model_hash[:_FINGERPRINT_HEX_DIGITS], 16) if status.model_hash else None
        for name, description, value in (
            ("round", "The committed round on this disk. Absent while recovering.", status.round),
            ("model_fingerprint", "The first 48 bits of that round's model hash.", fingerprint),
            ("locked_out", "1 if this peer is removed or denied by others.", is_locked_out(status)),
            (
                "forked",
                "1 if this peer knows of a fork that no recovery has settled.",
                status.fork is not None,
            ),
            ("suspended", "1 if this peer waits for a recovery.", status.suspension_reason is not None),
            ("is_voter", "1 if this peer votes.", status.is_voter),
            ("fenced", "1 if the store is fenced.", status.fence_reason is not None),
            (
                "storage_failing",
                "1 if a part of the data directory cannot be written, or the voted model cannot be read.",
                status.storage_error is not None
                or self._peer.components.context.write_failures.get_error() is not None,
            ),
            ("trainer_failing", "1 if the trainer last failed.", self._peer.trainer_error is not None),
            ("held_updates", "Unsettled updates on this disk.", status.held_update_count),
            ("expired_updates", "Held updates found expired in the last hour.", status.expired_update_count),
            (
                "fleet_has_expired_update",
                "1 if a peer that the coordinator hears has found an update expired in the last hour.",
                get_time() - self._expiry_notice_time < _EXPIRY_NOTICE_SECONDS,
            ),
            ("enrolled_peers", "Peers in the roster.", status.peer_count),
            ("quorum_peers", "Peers needed to commit a round.", status.quorum_size),
            ("heard_peers", "Peers that recently answered the coordinator.", status.heard_peer_count),
            ("has_quorum", "1 if this peer hears a quorum that can vote.", self._peer.is_quorum_heard()),
            ("overlay_links", "Overlay links of this peer.", len(self._peer.get_overlay().links)),
            *self._list_ledger_gauges(),
        ):
            yield GaugeMetricFamily(f"hubfleet_{name}", description, value)
        for label, values, current_values in (
            ("state", _STATES, [status.state]),
            ("role", _ROLES, status.roles),
        ):
            family = GaugeMetricFamily(f"hubfleet_{label}", f"1 for this peer's {label}.", labels=[label])
            for label_value in values:
                family.add_metric([label_value], label_value in current_values)
            yield family
        for name, description, count in (
            ("sent_bytes", "Frame bytes sent to peers.", traffic.sent_bytes),
            ("received_bytes", "Frame bytes received from peers.", traffic.received_bytes),
            ("sent_messages", "Frames sent to peers.", traffic.sent_message_count),
            ("catch_up_served_bytes", "Model bytes served for catch-up.", served_bytes),
        ):
            yield CounterMetricFamily(f"hubfleet_{name}", description, count)

    def _list_ledger_gauges(self) -> list[tuple[str, str, float | None]]:
        components = self._peer.components
        ledger, space = components.context.ledger, components.archive.space
        body, roster = ledger.record.body, ledger.roster
        base_rounds = (
            entry.manifest.base_round for entry in components.vector_store.list_complete(VectorKind.UPDATE)
        )
        staleness = max(0, ledger.round - min(base_rounds, default=ledger.round))
        return [
            (
                "round_updates",
                "Updates in the latest record that has any, or has waited for them.",
                len(records[-1].updates) if (records := self._peer.training_history.records) else None,
            ),
            (
                "absent_sites",
                "Sites that missed the latest record's liveness check.",
                len(list_absent_sites(ledger)),
            ),
            (
                "unarchived_rounds",
                "Old rounds that lack confirmed archive copies.",
                len(body.unarchived_rounds),
            ),
            (
                "archive_lag_rounds",
                "Rounds since the archive's watermark.",
                ledger.round + 1 - body.archived_round_count,
            ),
            ("oldest_round", "The oldest round that is not pruned.", roster.pruned_round_count),
            ("held_update_staleness_rounds", "Rounds missed by the oldest update on this disk.", staleness),
            ("max_staleness_rounds", "The setting max_staleness.", roster.settings.max_staleness),
            ("roster_version", "The number of committed roster changes.", roster.version),
            ("paused", "1 after `hubfleet pause`.", roster.is_paused),
            ("free_disk_bytes", "Free space for the data directory.", space.free_bytes),
            ("disk_low", "1 if free space is below the reserve.", space.state.is_low),
            ("disk_full", "1 if the disk takes no further archive copy.", space.is_full),
            ("seconds_until_disk_full", "At the archive's rate of growth.", space.get_forecast().seconds),
        ]
