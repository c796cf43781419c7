"""Observes the fleet through one peer."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from hubfleet.aggregation.vector_store import VectorKind
from hubfleet.api.monitoring.diagnosis import RECENT_UPDATE_ROUND_COUNT, Observation, diagnose_fleet
from hubfleet.api.monitoring.fleet_status import FleetStatusExchange
from hubfleet.api.monitoring.overview import build_overview
from hubfleet.api.monitoring.round_log import RECENT_ROUND_COUNT, RoundLog, list_clock_rounds
from hubfleet.api.monitoring.site_states import list_sites
from hubfleet.api.monitoring.site_traffic import SiteTrafficCounter
from hubfleet.api.monitoring.stop_detector import StopDetector
from hubfleet.api.monitoring.views import Health, Overview, RoundTimes, SiteView
from hubfleet.api.schema import ExpiredUpdateList, ReplacedUpdateList, Status
from hubfleet.consensus.messages import Condition
from hubfleet.coordinator.outages import compute_clock_shift, estimate_report_shift
from hubfleet.errors import HubfleetError, UnavailableError
from hubfleet.ledger.round_report import RoundReport
from hubfleet.peer.peer import Peer
from hubfleet.runtime.tasks import get_time, run_concurrently


class FleetMonitor:
    """Construct it before the peer runs, and on every peer, since each passes fleet status requests on."""

    def __init__(self, peer: Peer, get_other_versions: Callable[[], dict[int, int]]) -> None:
        self._peer = peer
        self._get_other_versions = get_other_versions
        self._round_log = RoundLog(peer.components)
        self._stop_detector = StopDetector(peer.components)
        self._fleet_status_exchange = FleetStatusExchange(peer, self._round_log, self._stop_detector)
        self._traffic_counter = SiteTrafficCounter(peer)
        self._context = peer.components.context

    async def run(self) -> None:
        await run_concurrently([self._traffic_counter.run(), self._stop_detector.run()])

    async def fetch_health(self) -> Health:
        self._round_log.start_backfill(RECENT_UPDATE_ROUND_COUNT)
        return diagnose_fleet(await self._observe_fleet())

    async def fetch_times(self, round_number: int) -> RoundTimes:
        """Raises NotFoundError, PrunedError or UnavailableError."""
        await self._peer.check_committed(round_number)
        entry, child = await self._round_log.fetch_entry(round_number), None
        if round_number < self._context.ledger.round:
            with suppress(HubfleetError):
                child = await self._round_log.fetch_entry(round_number + 1)
        await self._round_log.replaced_updates.refresh_keys(range(round_number, round_number + 1))
        ancestors = await self._round_log.fetch_entries(list_clock_rounds(entry))
        return self._round_log.get_times(entry, child, ancestors)

    async def fetch_sites(self, round_count: int) -> list[SiteView]:
        """Raises UnavailableError until the store is open."""
        await self._peer.check_committed(0)
        round_log, latest_round = self._round_log, self._context.ledger.round
        entries = await round_log.fetch_entries(range(latest_round, 0, -1)[: round_count + 1])
        await round_log.replaced_updates.refresh_keys(range(latest_round, 0, -1)[:round_count])
        observation = await self._observe_fleet()
        summarize = partial(
            round_log.summarize_sites,
            observation.ledger.roster,
            entries,
            round_count,
            observation.span_owners,
        )
        return list_sites(observation, await self._context.disk.run(summarize))  # 2 ms of CPU for each round.

    async def fetch_overview(self) -> Overview:
        self._round_log.start_backfill()
        recent_rounds = range(self._context.ledger.round, 0, -1)[:RECENT_ROUND_COUNT]
        self._round_log.replaced_updates.start_surveys(recent_rounds, has_backoff=True)
        observation = await self._observe_fleet()
        entries = self._peer.components.vector_store.list_complete(VectorKind.UPDATE)
        return build_overview(
            observation, self._round_log, (entry.manifest.updates[0].key for entry in entries)
        )

    async def fetch_expired_updates(self) -> ExpiredUpdateList:
        """Raises UnavailableError if no liveness check names the holders, even after the time of a failover."""
        await self._peer.wait_for_start()
        deadline = get_time() + 2 * self._context.settings.failure_timeout
        while (observation := await self._observe_fleet()).fleet_status is None:
            if get_time() > deadline:
                raise UnavailableError("no coordinator has named the holders of expired updates yet; retry")
            await asyncio.sleep(self._context.heartbeat_interval / 2)
        holders = observation.decode_peers(observation.fleet_status.silent_peers)
        holders |= observation.peers_by_condition[Condition.EXPIRED_UPDATE]
        return ExpiredUpdateList(await self._peer.components.expiry_log.fetch_expiries(sorted(holders)))

    async def fetch_replaced_updates(self, round_number: int) -> ReplacedUpdateList:
        """Ask every member, if round_number has replaced the model. Raises NotFoundError or UnavailableError."""
        await self._peer.check_committed(round_number)
        if round_number not in self._context.roster.replacement_rounds:
            return ReplacedUpdateList([], [])
        update_ids, peer_ids = await self._peer.components.expiry_log.fetch_replaced_updates(round_number)
        return ReplacedUpdateList(update_ids, self._context.roster.list_names(peer_ids))

    async def _observe_fleet(self) -> Observation:
        fleet_status, components = (
            await self._fleet_status_exchange.fetch_fleet_status(),
            self._peer.components,
        )
        write_error = self._peer.components.context.write_failures.get_error()
        status = Status.from_view(self._peer.get_status(), self._peer.trainer_error, write_error)
        is_connecting = (
            self._stop_detector.has_just_resumed()
            and not status.is_fleet_unfounded
            and (status.state != "active" or fleet_status is None or fleet_status.is_quorum_read)
        )
        if is_connecting and fleet_status and fleet_status.is_quorum_read:
            fleet_status = None  # It lists only the peers that have answered so far.
        idle_seconds = self._round_log.get_idle_seconds()
        # A peer's notice reaches this peer within failure_timeout.
        cleanup_seconds = (
            components.archive.compute_cleanup_seconds() + self._context.settings.failure_timeout
        )
        unix_time = self._context.get_unix_time()
        if fleet_status and (report := fleet_status.outage_report):
            clock_shift = compute_clock_shift(unix_time, report.time)
        else:
            report = RoundReport.decode(self._context.ledger.record.body.report)
            clock_shift = estimate_report_shift(report, components.follower, unix_time - get_time())
        return Observation(
            status=status,
            ledger=components.context.ledger,
            fleet_status=fleet_status,
            heartbeat=components.follower.live_heartbeat,
            heartbeat_age=get_time() - components.follower.heartbeat_time,
            idle_seconds=idle_seconds,
            is_cleanup_pending=idle_seconds < cleanup_seconds,
            is_connecting=is_connecting,
            training_records=self._peer.training_history.records,
            span_owners=self._peer.training_history.span_owners,
            outage_report=report,
            clock_shift=clock_shift,
            other_versions=self._get_other_versions(),
            recent_rounds=self._round_log.list_entries(RECENT_ROUND_COUNT),
            are_promises_overdue=components.follower.has_voter_contact()
            and not (components.follower.has_quorum_contact() or components.catch_up.is_quorum_read_recent()),
        )
