"""The Prometheus metrics of one peer. Gauges and counters are read from the peer when they are scraped."""

from collections.abc import Callable, Iterator
from typing import get_args, get_type_hints

from prometheus_client import CollectorRegistry, Histogram, ProcessCollector
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from hubfleet.peer.peer import Peer
from hubfleet.peer.views import StatusView

_STATES = get_args(get_type_hints(StatusView)["state"])
_ROLES = ("coordinator", "hub", "relay")
_SECONDS_BUCKETS = (0.1, 0.25, 0.5, 1, 2.5, 5, 10, 30, 60, 120, 180, 300, 360, 600, 1800, 3600)


class PeerMetrics(Collector):
    def __init__(self, peer: Peer, get_trainer_error: Callable[[], str | None]) -> None:
        self._peer = peer
        self._get_trainer_error = get_trainer_error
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

    def collect(self) -> Iterator[Metric]:
        status, traffic = self._peer.get_status(), self._peer.get_traffic()
        for name, description, value in (
            ("round", "The committed round on this disk. Absent while recovering.", status.round),
            ("is_voter", "1 if this peer votes.", status.is_voter),
            ("fenced", "1 if the store is fenced.", status.fence_reason is not None),
            ("storage_failing", "1 if the last write failed.", status.storage_error is not None),
            ("trainer_failing", "1 if the trainer last failed.", self._get_trainer_error() is not None),
            ("held_updates", "Unsettled updates on this disk.", status.held_update_count),
            ("enrolled_peers", "Peers in the roster.", status.peer_count),
            ("quorum_peers", "Peers needed to commit a round.", status.quorum_size),
            ("heard_peers", "Peers that recently answered the coordinator.", status.heard_peer_count),
            ("overlay_links", "Overlay links of this peer.", len(self._peer.get_overlay().links)),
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
            ("catch_up_served_bytes", "Model bytes served for catch-up.", traffic.catch_up_served_bytes),
        ):
            yield CounterMetricFamily(f"hubfleet_{name}", description, count)
