"""Takes a finished batch out of its site: each chunk to one shard owner, then the manifest to the coordinator.

The shard owners are the hubs at the start of the upload, and they stay when the hubs rotate or the coordinator changes.
A chunk crosses the uplink again only if a plan excludes its shard owner.
"""

import asyncio
import contextlib
import logging
import math
from collections.abc import Callable, Iterable, Sequence
from typing import NoReturn

import msgspec

from hubfleet.aggregation.admission import Submit
from hubfleet.aggregation.manifest import encode_shard_map
from hubfleet.aggregation.transfer import Transfers
from hubfleet.aggregation.vector_store import CHECKSUM_ERROR_REASON
from hubfleet.aggregation.weighted_sum import WeightedSum
from hubfleet.context import PeerContext
from hubfleet.ledger.bitmap import has_bit
from hubfleet.ledger.record import UpdateKey
from hubfleet.ledger.roster import COMMIT_INTERVAL_SECONDS
from hubfleet.overlay.hub_groups import list_upload_hubs, select_verifier
from hubfleet.overlay.plan import CurrentPlan, Plan, split_chunks
from hubfleet.runtime.tasks import Signal, get_time, run_until_first
from hubfleet.transport.progress import Progress

logger = logging.getLogger(__name__)

RETRY_HEARTBEATS = 0.25


class Upload:
    def __init__(
        self, context: PeerContext, current_plan: CurrentPlan, transfers: Transfers, vector: WeightedSum
    ) -> None:
        self._context = context
        self._current_plan = current_plan
        self._transfers = transfers
        self._vector = vector
        self._shard_owners: list[int] = []
        """The shard owner of each chunk."""
        self._unconfirmed: set[int] = set()
        self._senders: dict[int, tuple[asyncio.Task[None], Progress]] = {}
        """For each shard owner, the task that sends its chunks."""
        self._slow_shard_owners: set[int] = set()
        self._failing_owners: set[int] = set()
        """Those whose latest request has failed."""
        self._failed_owners: set[int] = set()
        """Those for which any request has failed."""
        self._is_link_bound = False
        """Whether the duration of the upload measures the uplink: no shard owner has failed or left it idle."""
        self._last_submission: tuple[Submit, int, float] | None = None
        """With its round, and the time at which the shard owners had confirmed every chunk."""
        self._expected_seconds = 0.0
        self._busy_time = get_time()
        self._changed = Signal()

    async def run(self, on_delivered: Callable[[], None]) -> list[UpdateKey]:
        """Submit under every plan until cancelled, or return the keys that another batch has taken.

        Raises WrongSumError.
        """
        self._transfers.upload_count += 1
        try:
            return await self._submit_under_each_plan(on_delivered)
        finally:
            self._transfers.upload_count -= 1

    async def _submit_under_each_plan(self, on_delivered: Callable[[], None]) -> list[UpdateKey]:
        current_plan, transfers = self._current_plan, self._transfers
        manifest = self._vector.manifest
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
                )
            finally:
                for task, _ in self._senders.values():
                    task.cancel()
                self._senders.clear()
            request = Submit(plan.id, manifest, encode_shard_map(self._shard_owners), get_time() - start_time)
            first_round = first_round or plan.round
            if plan.round > first_round:  # One missed close is ordinary, and needs no duplicate submission.
                self._last_submission = request, plan.round, get_time()
            on_delivered()
            with transfers.progress.count_as_progress(manifest.base_round):
                if conflicts := await run_until_first(
                    self._submit(plan, request), self._wait_for_change(plan)
                ):
                    return conflicts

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
        while True:
            sent_bytes, unconfirmed_count = transfers.sent_bytes.total_bytes, len(self._unconfirmed)
            await asyncio.sleep(context.heartbeat_interval)
            is_queued = (
                context.transfer_engine.wan_uplink.has_queue and transfers.sent_bytes.total_bytes > sent_bytes
            )
            # One request can outlast the senders' stall timeout, and only those of other sites have a faster path.
            receivers = context.messenger.list_receiving_peers(get_time() - context.heartbeat_interval)
            is_sending = is_from_site and not all(map(context.is_in_site, receivers))
            if is_queued or is_sending or len(self._unconfirmed) < unconfirmed_count:
                transfers.progress.note_progress(manifest.base_round)

    async def _renew_shards(self) -> NoReturn:
        """Its owner deletes a shard that is not offered for a commit interval, and another shard can take longer."""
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
        start_time, self._unconfirmed = get_time(), set(chunks)
        self._is_link_bound = not self._shard_owners
        best_seconds, start_bytes = math.inf, self._transfers.sent_bytes.total_bytes
        while True:
            best_seconds = min(best_seconds, self._extrapolate_duration(start_time))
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
            await self._changed.wait(context.heartbeat_interval / 2)
        if self._is_link_bound and best_seconds < math.inf:
            # Other batches of this peer have shared the uplink.
            sent_bytes = max(1, self._transfers.sent_bytes.total_bytes - start_bytes)
            vector_count = sent_bytes / self._transfers.get_size(self._vector)
            best_seconds = min(best_seconds, (get_time() - start_time) / vector_count)
            self._record_duration(self._extrapolate_duration(start_time), best_seconds)
        return plan

    def _extrapolate_duration(self, start_time: float) -> float:
        """Return the time for a whole vector at the mean rate at which other sites have confirmed chunks."""
        count = sum(
            index not in self._unconfirmed and not self._context.is_in_site(owner)
            for index, owner in enumerate(self._shard_owners)
        )
        return (get_time() - start_time) * len(self._shard_owners) / count if count else math.inf

    def _record_duration(self, seconds: float, best_seconds: float) -> None:
        """The uplink has at least its best rate. With one remote site, the slow link may be that site's."""
        context, transfers = self._context, self._transfers
        sites = {context.roster.all_by_id[owner].site for owner in self._shard_owners} - {context.member.site}
        transfers.measured_wan_seconds = seconds
        transfers.record_site_upload(self._vector.manifest.base_round, seconds)
        if len(sites) > 1 or best_seconds < transfers.measured_uplink_seconds:
            transfers.measured_uplink_seconds = best_seconds

    def _move_chunks(self, plan: Plan, planned_hubs: list[int]) -> None:
        """Give all chunks of an excluded shard owner, and the unconfirmed ones of a slow shard owner, to other hubs."""
        slow_shard_owners, has_idle_link = self._find_slow_shard_owners(plan)
        # While this link is busy, a move would only leave the same chunks to the hubs' links.
        usable = [hub for hub in plan.hubs if hub not in self._slow_shard_owners] if has_idle_link else []
        for index, owner in enumerate(self._shard_owners):
            if has_bit(plan.excluded_peers, owner) or (
                owner in slow_shard_owners and index in self._unconfirmed
            ):
                is_usable = planned_hubs[index] in usable or not usable
                self._shard_owners[index] = planned_hubs[index] if is_usable else usable[owner % len(usable)]
                self._unconfirmed.add(index)
                self._last_submission = None
                self._is_link_bound &= owner in slow_shard_owners and not has_idle_link
        for owner, (task, _) in list(self._senders.items()):
            if not task.done() and not self._list_unconfirmed(owner):
                task.cancel()
                del self._senders[owner]

    def _find_slow_shard_owners(self, plan: Plan) -> tuple[list[int], bool]:
        """Apply the progress rule. Also return whether the uplink is idle after a finished shard, or carries none.

        An owner that still answers is left or reported only if a probe has shown that the uplink is not the bottleneck.
        """
        context, transfers, now = self._context, self._transfers, get_time()
        remote = [item for owner, (_, item) in self._senders.items() if not context.is_in_site(owner)]
        if context.transfer_engine.wan_uplink.has_queue or all(item.remaining_count for item in remote):
            self._busy_time = now
        is_last_shard = now - self._busy_time > context.settings.progress_window
        expected_seconds = max(self._expected_seconds, 2 * self._estimate_seconds(plan))
        # Requests that advance do not time out, so a shard owner whose chunks outlast the window counts as failed.
        window = context.settings.progress_window
        stalled = {
            key for key, (_, item) in self._senders.items() if item.estimate_chunk_seconds(now) > window
        }
        suspects = self._list_overdue_owners(
            self._failed_owners | stalled, 0.0 if is_last_shard else expected_seconds
        )
        if not (suspects and transfers.uplink_probe.has_spare_capacity(suspects)):
            # No plan excludes a former hub that has failed before the batch was submitted.
            return self._list_overdue_owners(self._failing_owners.difference(plan.hubs), math.inf), False
        for owner in suspects:
            end_time = now + self._senders[owner][1].estimate_remaining_seconds(now)
            if is_last_shard or end_time > self._current_plan.deadline:
                self._slow_shard_owners.add(owner)
                transfers.slow_shard_owners[owner] = plan.round, plan.coordinator
        if self._slow_shard_owners and not is_last_shard:  # Their replacements may be as slow.
            self._expected_seconds = min((item.estimate_duration(now) for item in remote), default=0.0)
        # If every shard owner outside the site stalls, no shard is ever finished.
        return suspects, is_last_shard or not transfers.sent_bytes.get_rate(now)

    def _list_overdue_owners(self, failed: set[int], expected_seconds: float) -> list[int]:
        """expected_seconds does not apply to the shard owners in failed."""
        return [
            owner
            for owner, (_, item) in self._senders.items()
            if item.needs_backup(get_time(), 0.0 if owner in failed else expected_seconds, 0.0)
        ]

    def _estimate_seconds(self, plan: Plan) -> float:
        context, transfers = self._context, self._transfers
        if context.member.uplink_mbit is None and transfers.measured_wan_seconds is None:
            return context.settings.collect_timeout / 2
        return max(
            transfers.estimate_wan_seconds(),
            context.roster.estimate_intake_seconds(plan.hubs, transfers.get_size(self._vector)),
        )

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
                self._failed_owners.add(owner)
                mismatch_count += str(error) == CHECKSUM_ERROR_REASON
                # One mismatch may be this peer's fault, and so may a mismatch at every hub.
                if mismatch_count > 1 and any(not item.remaining_count for _, item in self._senders.values()):
                    self._context.faults.report_fault(owner, "it alone finds a batch's checksum wrong")
                await asyncio.sleep(RETRY_HEARTBEATS * self._context.heartbeat_interval)
