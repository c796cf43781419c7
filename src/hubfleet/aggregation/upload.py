"""Takes a finished batch out of its site: one slice to each hub, then its manifest to the coordinator."""

import asyncio
import logging
from collections.abc import Callable

from hubfleet.aggregation.collector import Submit
from hubfleet.aggregation.inbox import CHECKSUM_ERROR_REASON, Entry, Inbox, Purpose
from hubfleet.aggregation.lag import CarrierWatch, SliceProgress, find_lagging_hubs
from hubfleet.aggregation.progress import StallMonitor
from hubfleet.aggregation.routes import Routes
from hubfleet.aggregation.transfer import Transfers
from hubfleet.context import PeerContext
from hubfleet.ledger.record import UpdateKey
from hubfleet.overlay.plan import CurrentPlan, Plan
from hubfleet.runtime.tasks import get_time, run_concurrently, run_until_first

logger = logging.getLogger(__name__)

RETRY_HEARTBEATS = 0.25


class Uploader:
    """Each send method repeats itself until it is cancelled, or returns the keys that another batch has taken."""

    def __init__(
        self,
        context: PeerContext,
        current_plan: CurrentPlan,
        routes: Routes,
        inbox: Inbox,
        transfers: Transfers,
    ) -> None:
        self._context = context
        self._current_plan = current_plan
        self._routes = routes
        self._inbox = inbox
        self._transfers = transfers
        self._uploads: list[list[SliceProgress]] = []

    def list_lagging_hubs(self) -> tuple[int, ...]:
        return tuple(
            sorted({hub for slices in self._uploads for hub in find_lagging_hubs(self._context, slices)})
        )

    def estimate_upload_seconds(self) -> float:
        return self._transfers.estimate_wan_seconds() * self._context.member.batch_bits / 32

    def is_too_slow_for_hub(self) -> bool:
        """Return whether the inventory overstates this link so much that a hub here would hold up the round."""
        rate = self._transfers.measured_uplink_bytes_per_second
        member, roster, settings = self._context.member, self._context.roster, self._context.settings
        # The sites share the downlinks of the hubs, which are about as fast as that of a candidate for a hub.
        shared_rate = roster.hub_count * member.downlink_bytes_per_second / len(roster.by_site)
        is_overstated = rate < min(member.uplink_bytes_per_second / 8, shared_rate / 2)
        return is_overstated and self._inbox.geometry.vector_size / rate > max(
            settings.collect_timeout / 4, settings.failure_timeout
        )

    async def connect_to_hubs(self) -> None:
        """Dial the hubs while the site's updates are still arriving."""
        await self._current_plan.changed.wait_until(
            lambda: self._current_plan.plan, self._context.heartbeat_interval
        )
        if plan := self._current_plan.plan:
            self._context.messenger.prepare_calls(plan.hubs)

    async def send_to_peer(
        self, entry: Entry, target: int, on_delivered: Callable[[], None], purpose: Purpose = Purpose.BATCH
    ) -> list[UpdateKey]:
        """Keep the whole vector on a relay or a carrier. Returns no keys if target fails or stalls."""
        base_round, progress = entry.manifest.base_round, self._transfers.progress
        watch, monitor = None, None
        while True:
            start_time = get_time()
            try:
                if conflicts := await self._transfers.push_vector(entry, target, purpose):
                    return conflicts
                monitor = monitor or StallMonitor(self._context, self._current_plan, base_round)
                has_progress = monitor.check_progress(progress.holder_counts[base_round][target])
                if has_progress and purpose == Purpose.BATCH:
                    progress.note_progress(base_round)
                if watch:
                    watch.check_progress(get_time() - start_time)
            except OSError as error:
                logger.debug(
                    "peer %d does not hold update %s: %s", target, entry.manifest.updates[0].id, error
                )
                self._routes.suspect(target, error, start_time)
                return []
            watch = watch or CarrierWatch(self._context, target, self._current_plan.plan)
            on_delivered()
            await asyncio.sleep(self._context.heartbeat_interval)

    async def send_to_hubs(
        self, entry: Entry, may_use_carrier: bool, on_delivered: Callable[[], None]
    ) -> list[UpdateKey]:
        """Slices are lost when the hubs rotate. So a batch that needs longer than a round goes whole to a
        carrier: a hub that keeps receiving it after its round, and then sends the slices on a fast link.
        """
        context, current_plan = self._context, self._current_plan
        first_round = None
        while True:
            await current_plan.changed.wait_until(lambda: current_plan.plan)
            plan = current_plan.plan
            assert plan is not None
            first_round = first_round or plan.round
            is_slow = (
                self.estimate_upload_seconds() > context.settings.collect_timeout or plan.round > first_round
            )
            carriers = self._routes.list_carriers(entry.manifest.base_round, context.peer_id)
            carriers = [peer_id for peer_id in carriers if peer_id not in self._routes.get_skipped()]
            if may_use_carrier and is_slow and carriers:
                conflicts = await self.send_to_peer(entry, carriers[0], on_delivered)
            else:
                conflicts = await run_until_first(
                    self._send_slices(entry, plan, on_delivered), self._wait_for_change(plan)
                )
            if conflicts:
                return conflicts

    async def _wait_for_change(self, plan: Plan) -> list[UpdateKey]:
        await self._current_plan.changed.wait_until(lambda: self._current_plan.plan != plan)
        return []

    async def _send_slices(
        self, entry: Entry, plan: Plan, on_delivered: Callable[[], None]
    ) -> list[UpdateKey]:
        geometry = self._inbox.geometry
        manifest = await self._transfers.build_sent_manifest(entry, may_quantize=True)
        slices = [
            SliceProgress(hub, blocks, geometry.get_size(blocks))
            for hub, blocks in geometry.split_among_hubs(plan)
        ]
        self._uploads.append(slices)
        try:
            await run_concurrently(self._send_slice(entry, item, slices) for item in slices)
        finally:
            self._uploads.remove(slices)
        conflicts = await self._submit(plan, Submit(plan.id, manifest))
        on_delivered()
        with self._transfers.progress.count_as_progress(manifest.base_round):
            return conflicts or await self._wait_for_change(plan)

    async def _submit(self, plan: Plan, request: Submit) -> list[UpdateKey]:
        while True:
            try:
                conflicts, _ = await self._context.messenger.call(
                    plan.coordinator, request, list[UpdateKey], may_forward=True
                )
                return conflicts
            except OSError as error:
                logger.debug("the coordinator does not take a batch: %s", error)
                await asyncio.sleep(RETRY_HEARTBEATS * self._context.heartbeat_interval)

    async def _send_slice(self, entry: Entry, item: SliceProgress, slices: list[SliceProgress]) -> None:
        """A dead hub is the coordinator's to replace, so this only retries. slices are those of all hubs."""
        mismatch_count = 0
        while True:
            try:
                await self._transfers.push(entry, item.hub, Purpose.SLICE, item.blocks, item.count_piece)
                item.end_time = get_time()
                return
            except OSError as error:
                logger.debug("hub %d does not take a slice: %s", item.hub, error)
                mismatch_count += str(error) == CHECKSUM_ERROR_REASON
                # One mismatch may be this peer's fault, and so may a mismatch at every hub.
                if mismatch_count > 1 and any(other.end_time for other in slices):
                    self._context.faults.report_fault(item.hub, "it alone finds a batch's checksum wrong")
                await asyncio.sleep(RETRY_HEARTBEATS * self._context.heartbeat_interval)
