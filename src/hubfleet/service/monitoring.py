"""Composes the monitoring of one peer: metrics, event logs, the diagnosis and the dashboard."""

from hubfleet.api.metrics import PeerMetrics
from hubfleet.api.monitoring.monitor import FleetMonitor
from hubfleet.api.monitoring.routes import list_monitoring_routes
from hubfleet.peer.peer import Peer
from hubfleet.runtime.tasks import run_concurrently
from hubfleet.service.events import EventLogger
from hubfleet.service.update_tracker import UpdateTracker


class PeerMonitoring:
    """Construct it before the peer runs."""

    def __init__(self, peer: Peer) -> None:
        metrics, monitor = PeerMetrics(peer), FleetMonitor(peer)
        self.registry = metrics.registry
        self.routes = list_monitoring_routes(monitor)
        self._monitor = monitor
        self._update_tracker = UpdateTracker(peer, metrics)
        self._event_logger = EventLogger(peer, monitor)

    async def run(self) -> None:
        await run_concurrently([self._monitor.run(), self._update_tracker.run(), self._event_logger.run()])
