"""Logs what an operator needs to reconstruct an incident: commits, absent sites and changes of state."""

import asyncio
import logging

from hubfleet.api.monitoring.diagnosis import list_absent_sites
from hubfleet.api.monitoring.monitor import FleetMonitor
from hubfleet.peer.peer import Peer
from hubfleet.runtime.text import format_list

logger = logging.getLogger(__name__)


class EventLogger:
    def __init__(self, peer: Peer, monitor: FleetMonitor) -> None:
        self._peer = peer
        self._context = peer.components.context
        self._monitor = monitor
        self._live_peers = 0
        self._absent_sites: set[str] = set()
        self._context.ledger_changed.subscribe(self._log_commit)
        self._context.roster_changed.subscribe(self._log_roster)

    async def run(self) -> None:
        state, storage_error = "recovering", None
        while True:
            await asyncio.sleep(self._context.heartbeat_interval)
            status = self._peer.get_status()
            if status.state == "isolated" != state:
                health = await self._monitor.fetch_health()
                fields = {"state": status.state, "unreachable_sites": health.unreachable_sites}
                logger.warning("now isolated; %s", health.summary, extra={"event": "state", **fields})
            elif status.state != state:
                logger.info("now %s", status.state, extra={"event": "state", "state": status.state})
            current_error = status.storage_error or self._context.write_failures.get_error()
            if storage_error and not current_error:
                logger.info("the data directory works again", extra={"event": "storage"})
            state, storage_error = status.state, current_error

    def _log_commit(self) -> None:
        ledger = self._context.ledger
        record = ledger.record
        fields = {
            "event": "commit",
            "round": ledger.round,
            "model_hash": record.body.model.sha256.hex(),
            "update_count": len(record.updates),
            "rejected_update_count": len(record.body.rejections),
            "present_peer_count": record.live_peers.bit_count(),
        }
        logger.info("round %d is committed", ledger.round, extra=fields)
        if record.live_peers != self._live_peers:
            self._live_peers = record.live_peers
            self._log_site_changes(set(list_absent_sites(ledger)))

    def _log_site_changes(self, absent_sites: set[str]) -> None:
        ledger = self._context.ledger
        returned_sites = (self._absent_sites - absent_sites) & ledger.roster.by_site.keys()
        for level, event, text, sites in (
            (logging.WARNING, "sites_absent", "missed", sorted(absent_sites - self._absent_sites)),
            (logging.INFO, "sites_returned", "are back in", sorted(returned_sites)),
        ):
            if sites:
                message = f"sites {text} the liveness check of round {ledger.round}: {format_list(sites)}"
                logger.log(
                    level, "%s", message, extra={"event": event, "round": ledger.round, "sites": sites}
                )
        self._absent_sites = absent_sites

    def _log_roster(self) -> None:
        roster = self._context.roster
        fields = {"event": "roster", "roster_version": roster.version, "peer_count": len(roster.members)}
        logger.info("roster version %d has %d peers", roster.version, len(roster.members), extra=fields)
