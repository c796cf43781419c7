"""Takes a finished batch out of its site: each chunk to one shard owner, then the manifest to the coordinator.

The shard owners are the hubs at the start of the upload, and they stay when the hubs rotate or the coordinator changes.
A chunk crosses the uplink again only if a plan excludes its shard owner.

Each shard has a deadline. An overdue hub is reported to the coordinator, which replaces it if many sites agree.
An overdue former hub loses its unconfirmed chunks to the current hubs.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Iterable, Sequence
from typing import NoReturn

import msgspec

from hubfleet.aggregation.admission import Submit
from hubfleet.aggregation.manifest import encode_shard_map
from hubfleet.aggregation.progress import MAX_PLAN_AGE_HEARTBEATS
from hubfleet.aggregation.routes import send_report, send_report_past_shard
from hubfleet.aggregation.shard_admission import ShardDeferredError, UploadId, wait_for_admission
from hubfleet.aggregation.transfer import Transfers
from hubfleet.aggregation.vector_store import CHECKSUM_ERROR_REASON
from hubfleet.aggregation.weighted_sum import WeightedSum
from hubfleet.context import PeerContext
from hubfleet.ledger.bitmap import has_bit
from hubfleet.ledger.record import UpdateKey
from hubfleet.ledger.roster import COMMIT_INTERVAL_SECONDS, PeerId
from hubfleet.overlay.failure_detector import FailureDetector
from hubfleet.overlay.hub_groups import list_upload_hubs, select_verifier
from hubfleet.overlay.plan import CurrentPlan, Plan, split_chunks
from hubfleet.runtime.tasks import Signal, get_time, run_until_first
from hubfleet.transport.channel import Message
from hubfleet.transport.link_meter import MeterReading
from hubfleet.transport.progress import Progress

logger = logging.getLogger(__name__)

RETRY_HEARTBEATS = 0.25
DEADLINE_FACTOR = 3
"""Of the median shard's duration. An uplink that sends the shards in turn needs twice that duration."""


class ReportSlowHub(Message, frozen=True):
    """Tells the coordinator that the sender's shard for hub has missed its deadline."""

    hub: PeerId
    site_count: int
    """Of the sites that upload to hub."""


class Upload:
    def __init__(
        self,
        context: PeerContext,
        current_plan: CurrentPlan,
        transfers: Transfers,
        detector: FailureDetector,
        vector: WeightedSum,
    ) -> None:
        self._context = context
        self._current_plan = current_plan
        self._transfers = transfers
        self._detector = detector
        self._vector = vector
        self._shard_owners: list[int] = []
        """The shard owner of each chunk."""
        self._start_round = context.ledger.round
        self._unconfirmed = set(transfers.chunk_layout.chunks)
        self._senders: dict[int, tuple[asyncio.Task[None], Progress]] = {}
        """For each shard owner, the task that sends its chunks."""
        self._first_durations: dict[int, float] = {}
        """For each shard owner of an earlier placement, how long its shard took. A later placement only offers it."""
        self._reported_hubs: set[tuple[int, int]] = set()
        """Each with the id of the plan at that time."""
        self._deadline_factor = 1
        """Doubles with each move off an overdue former hub, since the cause may be this site's uplink."""
        self._failing_owners: set[int] = set()
        """Those whose latest request has failed."""
        self._idle_seconds = 0.0
        """How long the current placement has left the uplink idle, waiting for the chunks of vector."""
        self._last_submission: tuple[Submit, int, float] | None = None
        """With its round, and the time at which the shard owners had confirmed every chunk."""
        self._changed = Signal()

    @property
    def has_missed_round(self) -> bool:
        return self._context.ledger.round > self._start_round

    @property
    def remaining_share(self) -> float:
        return len(self._unconfirmed) / len(self._transfers.chunk_layout.chunks)

    async def run(self, on_delivered: Callable[[], None]) -> list[UpdateKey]:
        """Submit under every plan until cancelled, or return the keys that another batch has taken.

        Raises WrongSumError.
        """
        self._transfers.upload_count += 1
        try:
            while True:
                with contextlib.suppress(ShardDeferredError):
                    return await self._submit_under_each_plan(on_delivered)
                await self._wait_for_admission()
        finally:
            self._transfers.upload_count -= 1

    async def _wait_for_admission(self) -> None:
        """The upload then starts again, to the current hubs."""
        vector, raw_layout, owners = self._vector, self._transfers.chunk_layout, self._shard_owners
        self._shard_owners, self._unconfirmed, self._last_submission = [], set(raw_layout.chunks), None

        def measure_shards(plan: Plan) -> dict[int, int]:
            shards = split_chunks(len(raw_layout.chunks), self._list_hubs(plan))
            return {hub: vector.estimate_size(shard, raw_layout) for hub, shard in shards.items()}

        upload_id = UploadId(vector.manifest.base_round, vector.stream_id or vector.manifest.id)
        with self._transfers.progress.count_as_progress(upload_id.base_round):
            await wait_for_admission(self._context, self._current_plan, upload_id, owners, measure_shards)

    async def _submit_under_each_plan(self, on_delivered: Callable[[], None]) -> list[UpdateKey]:
        current_plan, transfers = self._current_plan, self._transfers
        first_round: int | None = None
        while True:
            await current_plan.changed.wait_until(
                lambda: current_plan.plan and not self._context.roster.is_paused
            )
            start_time = get_time()
            try:
                plan = await run_until_first(
                    self._place_chunks(),
                    self._forward_plan_changes(),
                    self._report_progress(),
                    self._renew_shards(),
                    self._resubmit_early(),
                    self._measure_idle_time(),
                )
            finally:
                for owner, (task, progress) in self._senders.items():
                    task.cancel()
                    if not progress.remaining_count:
                        self._first_durations.setdefault(owner, progress.duration)
                self._senders.clear()
            assert self._vector.is_final, "a chunk is confirmed only under the final manifest"
            manifest, seconds = self._vector.manifest, get_time() - start_time - self._idle_seconds
            request = Submit(plan.id, manifest, encode_shard_map(self._shard_owners), seconds)
            first_round = first_round or plan.round
            if plan.round > first_round:  # One missed close is ordinary, and needs no duplicate submission.
                self._last_submission = request, plan.round, get_time()
            on_delivered()
            with transfers.progress.count_as_progress(manifest.base_round):
                if conflicts := await run_until_first(
                    self._submit(plan, request), self._wait_for_change(plan)
                ):
                    return conflicts

    async def _measure_idle_time(self) -> NoReturn:
        timer = self._transfers.upload_timer
        start_seconds = timer.get_idle_seconds()
        await self._vector.wait_until_final()
        self._idle_seconds = timer.get_idle_seconds() - start_seconds
        while True:
            await self._vector.changed.wait()

    async def _resubmit_early(self) -> NoReturn:
        """Submit a recently confirmed shard map to each new round, while its shard owners confirm it again.

        Behind a full uplink, a short round closes before an offer and a submission have passed in turn.
        A further plan of one round may be due to a lost chunk, so it waits for the shard owners.
        """
        context, current_plan = self._context, self._current_plan
        while True:
            await current_plan.changed.wait_until(
                lambda: (
                    (last := self._last_submission) and (plan := current_plan.plan) and plan.round > last[1]
                )
            )
            assert self._last_submission and current_plan.plan
            plan, (request, _, confirmed_time) = current_plan.plan, self._last_submission
            self._last_submission = request, plan.round, confirmed_time
            is_recent = get_time() - confirmed_time < context.settings.progress_window
            if is_recent and not any(has_bit(plan.excluded_peers, owner) for owner, _ in request.shard_map):
                request = msgspec.structs.replace(request, plan_id=plan.id, upload_seconds=0.0)
                with contextlib.suppress(OSError):  # _submit follows, and handles errors and conflicts.
                    await self._send_submit(plan, request)

    def _list_hubs(self, plan: Plan) -> Sequence[int]:
        context, size = self._context, self._transfers.chunk_layout.vector_size
        return list_upload_hubs(context.roster, context.member.site, plan.hubs, size)

    async def _send_submit(self, plan: Plan, request: Submit) -> list[UpdateKey]:
        context, request = self._context, msgspec.structs.replace(request, coordinator=plan.coordinator)
        verifier = select_verifier(context.roster, context.member.site, plan)
        conflicts, _ = await context.messenger.call(verifier, request, list[UpdateKey], may_forward=True)
        return conflicts

    async def _forward_plan_changes(self) -> Plan:
        while True:
            await self._current_plan.changed.wait()
            self._changed.notify()

    async def _report_progress(self) -> NoReturn:
        """While the uplink carries this batch or those before it, its senders wait for it."""
        context, transfers, manifest = self._context, self._transfers, self._vector.manifest
        is_from_site = context.is_in_site(manifest.updates[0].peer)
        meter = context.transfer_engine.uplink_meter
        while True:
            sent_bytes, unconfirmed_count = meter.reading.byte_count, len(self._unconfirmed)
            await asyncio.sleep(context.heartbeat_interval)
            is_queued = context.transfer_engine.wan_uplink.has_queue and meter.reading.byte_count > sent_bytes
            # One request can outlast the senders' stall timeout, and only those of other sites have a faster path.
            receivers = context.messenger.list_receiving_peers(get_time() - context.heartbeat_interval)
            if is_sending := not all(map(context.is_in_site, receivers)):
                meter.note_progress()
            if is_queued or (is_sending and is_from_site) or len(self._unconfirmed) < unconfirmed_count:
                transfers.progress.note_progress(manifest.base_round)

    async def _renew_shards(self) -> NoReturn:
        """Its owner deletes a shard that is not offered for a commit interval, and another shard can take longer."""
        await self._vector.wait_until_final()
        while True:
            await asyncio.sleep(COMMIT_INTERVAL_SECONDS / 4)
            for owner in dict.fromkeys(self._shard_owners):
                with contextlib.suppress(OSError):
                    await self._transfers.push_chunks(self._vector, owner, [], lambda chunks, are_held: None)

    async def _wait_for_change(self, plan: Plan) -> list[UpdateKey]:
        await self._current_plan.changed.wait_until(lambda: self._current_plan.plan != plan)
        return []

    async def _submit(self, plan: Plan, request: Submit) -> list[UpdateKey]:
        """Return only conflicts."""
        while True:
            try:
                return await self._send_submit(plan, request) or await self._wait_for_change(plan)
            except OSError as error:
                logger.debug("the coordinator does not take a batch: %s", error)
                await asyncio.sleep(RETRY_HEARTBEATS * self._context.heartbeat_interval)

    async def _place_chunks(self) -> Plan:
        """Return the current plan once every chunk is confirmed by a shard owner that the plan does not exclude."""
        context, chunks = self._context, self._transfers.chunk_layout.chunks
        start_reading, self._unconfirmed = context.transfer_engine.uplink_meter.reading, set(chunks)
        while True:
            for task, _ in self._senders.values():
                if task.done():
                    task.result()
            if plan := self._current_plan.plan:
                shards = split_chunks(len(chunks), self._list_hubs(plan))
                planned_hubs = [hub for hub, shard in shards.items() for _ in shard]
                self._shard_owners = self._shard_owners or list(planned_hubs)
                self._move_chunks(plan, planned_hubs)
                if not self._unconfirmed:
                    break
                self._start_senders()
            await self._changed.wait(context.heartbeat_interval / 4)
        self._record_rate(start_reading)
        return plan

    def _record_rate(self, start: MeterReading) -> None:
        """The round trips of a few chunks that are sent again would make the link look slow."""
        context, transfers, size = self._context, self._transfers, self._transfers.get_size(self._vector)
        end, owners = context.transfer_engine.uplink_meter.reading, self._shard_owners
        remote_share = sum(not context.is_in_site(owner) for owner in owners) / len(owners)
        if (byte_count := end.byte_count - start.byte_count) > size * remote_share / 2 > 0:
            transfers.measured_wan_seconds = seconds = (end.seconds - start.seconds) * size / byte_count
            transfers.record_site_upload(self._vector.manifest.base_round, seconds)

    def _move_chunks(self, plan: Plan, planned_hubs: list[int]) -> None:
        """Give the hubs all chunks of an excluded shard owner, and the unconfirmed ones of an overdue former hub."""
        overdue_owners = self._list_overdue_owners(plan)
        self._deadline_factor *= 1 if set(overdue_owners).issubset(plan.hubs) else 2
        for owner in overdue_owners:
            if owner in plan.hubs and (owner, plan.id) not in self._reported_hubs:
                self._reported_hubs.add((owner, plan.id))
                site_count = len(self._context.roster.by_site) * len(self._list_hubs(plan)) // len(plan.hubs)
                send = send_report_past_shard if owner == plan.coordinator else send_report
                self._context.tasks.spawn(send(self._context, plan, ReportSlowHub(owner, site_count)))
        # An exclusion ends with its round, so an upload that spans rounds first sends what no peer has.
        keeps_confirmed = self.has_missed_round and bool(self._unconfirmed)
        for index, owner in enumerate(self._shard_owners):
            is_overdue = owner in overdue_owners and owner not in plan.hubs and index in self._unconfirmed
            is_excluded = has_bit(plan.excluded_peers, owner) and (
                index in self._unconfirmed or not keeps_confirmed
            )
            if is_excluded or is_overdue:
                self._shard_owners[index] = planned_hubs[index]
                self._unconfirmed.add(index)
                self._last_submission = None
        for owner, (task, _) in list(self._senders.items()):
            if not task.done() and not self._list_unconfirmed(owner):
                task.cancel()
                del self._senders[owner]

    def _list_overdue_owners(self, plan: Plan) -> list[int]:
        """The other shards show what the uplink can do, and the stated rates what a well-connected hub may need."""
        context, transfers, now = self._context, self._transfers, get_time()
        remote = {owner: item for owner, (_, item) in self._senders.items() if not context.is_in_site(owner)}
        if now - self._current_plan.publish_time > MAX_PLAN_AGE_HEARTBEATS * context.heartbeat_interval:
            return []  # This site's link may be down.
        hubs = [hub for hub in plan.hubs if hub in context.roster.well_connected] or plan.hubs
        size = transfers.get_size(self._vector) * len(hubs) // len(plan.hubs)
        stated_seconds = max(
            transfers.estimate_wan_seconds(), context.roster.estimate_intake_seconds(hubs, size)
        )
        slack_seconds = min(2 * self._detector.hub_timeout, context.settings.request_timeout)
        overdue_owners = []
        for owner, (_, progress) in self._senders.items():
            # A new shard owner must receive the bytes, so the others' responses to an offer are no measure for it.
            earlier = {} if owner in self._first_durations else self._first_durations
            durations = sorted(
                max(item.duration, earlier.get(other, 0.0))
                for other, item in remote.items()
                if other != owner
            )
            median_seconds = durations[(len(durations) - 1) // 2] if durations else stated_seconds
            timeout = max(DEADLINE_FACTOR * median_seconds, stated_seconds) + slack_seconds
            if (
                owner in self._failing_owners and owner not in plan.hubs
            ):  # No plan excludes it before the submission.
                timeout = context.settings.progress_window
            start_time = max(progress.start_time, self._vector.final_time)
            if progress.remaining_count and now - start_time > self._deadline_factor * timeout:
                overdue_owners.append(owner)
        return overdue_owners

    def _list_unconfirmed(self, owner: int) -> list[int]:
        return sorted(index for index in self._unconfirmed if self._shard_owners[index] == owner)

    def _start_senders(self) -> None:
        for owner in dict.fromkeys(self._shard_owners[index] for index in sorted(self._unconfirmed)):
            if owner not in self._senders or self._senders[owner][0].done():
                count, window = len(self._list_unconfirmed(owner)), self._context.settings.progress_window
                progress = Progress(count, get_time(), window)
                task = asyncio.create_task(self._send_chunks(owner, progress))
                task.add_done_callback(self._on_sender_done)
                self._senders[owner] = task, progress

    def _on_sender_done(self, task: asyncio.Task[None]) -> None:
        if not task.cancelled():
            task.exception()  # _place_chunks raises it, unless it is cancelled first.
            self._changed.notify()

    async def _send_chunks(self, owner: int, progress: Progress) -> None:
        """Retry until cancelled, since a failure may be that of this site's own link."""

        def update_chunks(chunks: Iterable[int], are_held: bool) -> None:
            self._failing_owners.discard(owner)
            update = self._unconfirmed.difference_update if are_held else self._unconfirmed.update
            update(indexes := [index for index in chunks if self._shard_owners[index] == owner])
            if indexes and not are_held:
                self._last_submission = None
            progress.set_remaining_count(len(self._list_unconfirmed(owner)), get_time())

        mismatch_count = 0
        while self._list_unconfirmed(owner):
            chunks = [index for index, item in enumerate(self._shard_owners) if item == owner]
            try:
                await self._transfers.push_chunks(self._vector, owner, chunks, update_chunks)
            except OSError as error:
                logger.debug("peer %d does not take a shard: %s", owner, error)
                self._last_submission = None
                self._failing_owners.add(owner)
                mismatch_count += str(error) == CHECKSUM_ERROR_REASON
                # One mismatch may be this peer's fault, and so may a mismatch at every hub.
                if mismatch_count > 1 and any(not item.remaining_count for _, item in self._senders.values()):
                    self._context.faults.report_fault(owner, "it alone finds a batch's checksum wrong")
                await asyncio.sleep(RETRY_HEARTBEATS * self._context.heartbeat_interval)
