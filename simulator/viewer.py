"""An operator who watches random peers, which run the monitoring of a real process."""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass

from hubfleet.api.metrics import PeerMetrics, RoundMetrics
from hubfleet.api.monitoring.monitor import FleetMonitor
from hubfleet.api.monitoring.views import DEFAULT_SITE_ROUND_COUNT, Health, Overview, SiteView
from hubfleet.errors import UnavailableError
from simulator.fleet import Fleet
from simulator.host import Host

MEAN_INTERVAL_HEARTBEATS = 3.0


@dataclass(frozen=True)
class Statements:
    """What `status`, `sites`, the dashboard and the metrics of host have said from start_time until now."""

    host: Host
    start_time: float
    health: Health
    sites: list[SiteView]
    overview: Overview
    metrics: dict[str, dict[tuple[str, ...], float]]
    """By name and label values."""


class Viewer:
    """Like the trainers, it is part of the load: its requests and the peers' notices use the network."""

    def __init__(self, fleet: Fleet) -> None:
        self.callbacks: list[Callable[[Statements], None]] = []
        self._fleet = fleet
        self._rng = fleet.create_rng("viewer")
        self._monitors: dict[Host, tuple[FleetMonitor, PeerMetrics]] = {}
        fleet.start_callbacks.append(self._attach_monitor)
        self._start_request()

    def _attach_monitor(self, host: Host) -> None:
        self._monitors[host] = host.loop.call_now(
            lambda: (FleetMonitor(host.peer, dict), PeerMetrics(host.peer))
        )
        host.loop.spawn_task(self._monitors[host][0].run(), "FleetMonitor.run")

    def _start_request(self) -> None:
        fleet = self._fleet
        if hosts := [host for host in fleet.all_hosts if host.is_responsive]:
            host = self._rng.choice(hosts)
            host.loop.spawn_task(self._fetch_statements(host), "the viewer")
        delay = self._rng.uniform(0, 2 * MEAN_INTERVAL_HEARTBEATS) * fleet.settings.heartbeat_interval
        fleet.scheduler.call_later(delay, self._start_request)

    async def _fetch_statements(self, host: Host) -> None:
        (monitor, peer_metrics), start_time = self._monitors[host], self._fleet.now
        with suppress(UnavailableError):
            health, sites = await monitor.fetch_health(), await monitor.fetch_sites(DEFAULT_SITE_ROUND_COUNT)
            overview = await monitor.fetch_overview()
            metrics: dict[str, dict[tuple[str, ...], float]] = {}
            for family in (*peer_metrics.collect(), *RoundMetrics(host.peer, has_all_sites=True).collect()):
                for sample in family.samples:
                    metrics.setdefault(sample.name, {})[tuple(sample.labels.values())] = sample.value
            for callback in self.callbacks:
                callback(Statements(host, start_time, health, sites, overview, metrics))
