"""The coordinator's collect phase: what a round includes, and when it closes."""

import asyncio
import logging
import math
from dataclasses import dataclass

from hubfleet.aggregation.collector import Collector, Submit, compute_weighting
from hubfleet.aggregation.limits import Limits
from hubfleet.aggregation.reduction import HubError
from hubfleet.consensus.liveness import LivenessTracker
from hubfleet.consensus.messages import HeartbeatResponse
from hubfleet.ledger.bitmap import has_bit, make_bitmap
from hubfleet.ledger.record import Adjustment, Batch, ModelManifest, Rejection, UpdateKey
from hubfleet.ledger.roster import COMMIT_INTERVAL_SECONDS
from hubfleet.ledger.size_history import SizeHistory
from hubfleet.overlay.plan import Plan
from hubfleet.peer.combination import Combination
from hubfleet.peer.components import PeerComponents
from hubfleet.peer.hub_plan import HubPlan
from hubfleet.peer.round_budget import RoundBudget
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import Signal, get_time
from hubfleet.transport.channel import RefusedError

logger = logging.getLogger(__name__)

EXPIRY_TIMEOUT_FACTOR = 5  # Failure timeouts past the deadline, for an update in its last round.
MAX_EXTENSION_SECONDS = 60.0  # How far the replacement of hubs, or of batches, can move the collect deadline.


@dataclass(frozen=True)
class RoundContent:
    manifest: ModelManifest
    model: Buffer | None
    """None if the round leaves the model unchanged."""
    model_checksum: bytes
    batches: list[Batch]
    rejections: list[Rejection]
    metrics: dict[str, float]
    adjustments: list[Adjustment]
    size_history: SizeHistory
    has_same_statistics: bool


class Collection:
    def __init__(
        self, components: PeerComponents, liveness: LivenessTracker, hub_plan: HubPlan, changed: Signal
    ) -> None:
        """changed is notified when advance has something new to act on."""
        self.open_time = components.follower.open_time
        self.deadline = math.inf
        self.plan_id = 0
        """0 until phase 1 has shown that the ballot may choose its value."""
        self.content: RoundContent | None = None
        """The result, once the round is closed and combined."""
        self.budget = RoundBudget(components, hub_plan)
        self._components = components
        self._context = context = components.context
        self._ledger = context.ledger
        self._liveness = liveness
        self._hub_plan = hub_plan
        self._changed = changed
        self._expiring_base_round = self._ledger.round - context.settings.max_staleness
        self._expiring_owners: dict[int, float] = {}
        """When each owner of an update in its last round was last reported."""
        self._rebatch_limit = self._plan_time = self._deadline_limit = math.inf
        self._resend_deadline = self._resend_limit = self._sum_failure_time = -math.inf
        self._on_time = self._ledger.record.live_peers or context.roster.bitmap
        self._collector = Collector(self._ledger, components.layout)
        self._combining: asyncio.Task[None] | None = None
        self._combination: Combination | None = None

    @property
    def separated_peers(self) -> int:
        return self._collector.separated_peers

    def on_response(self, response: HeartbeatResponse) -> None:
        now = get_time()
        self._expiring_owners.update(dict.fromkeys(response.expiring_owners, now))
        for hub in response.lagging_hubs if self._combining is None else ():
            self._hub_plan.exclude_hub(hub, "slices reach it too slowly")
        if response.is_awaited and self.plan_id:
            self.limit_deadline(now + self._context.settings.request_timeout)
        if response.open_milliseconds is not None and not self.plan_id:
            self.open_time = min(self.open_time or math.inf, now - response.open_milliseconds / 1000)

    def on_submit(self, request: Submit) -> list[UpdateKey]:
        """The caller has verified the signatures."""
        if not self.plan_id or request.plan_id != self.plan_id or self._combining:
            raise RefusedError("the plan is not collecting updates")
        if not request.manifest.norms:
            raise RefusedError("the batch has no norms")
        self._context.messenger.prepare_calls(self._hub_plan.hubs)
        self._changed.notify()
        return self._collector.add(request.manifest)

    def open(self) -> None:
        """Count the round as open from now, unless it opened earlier or is due later."""
        if self.open_time is None:
            self.open_time = self.budget.commit_time = get_time()

    def limit_deadline(self, limit: float) -> None:
        self.deadline = min(self.deadline, limit)
        self._deadline_limit = min(self._deadline_limit, limit)
        self._resend_deadline = min(self._resend_deadline, limit)
        self._resend_limit = min(self._resend_limit, limit)

    def advance(self) -> None:
        """Call after open, and only while the ballot may choose its value."""
        assert self.open_time is not None
        if not self.plan_id:
            if self._hub_plan.should_wait_for_answers():
                return
            self.deadline = self.open_time + self._context.settings.collect_timeout
            self._start_plan(limit=math.inf)
        budget_deadline = self.budget.get_collect_deadline(self.open_time)
        self.deadline = min(self.deadline, max(budget_deadline, self._resend_deadline, get_time()))
        if self._combination and get_time() < self._get_extension_limit():
            hubs = self._combination.list_lagging_hubs(
                self.budget.get_usual_seconds(), self.get_spare_seconds()
            )
            self._hub_plan.exclude_lagging_hub(hubs)
        if self._hub_plan.replace_lost_hubs():
            self._start_plan()
        if self._should_extend():
            self._extend_deadline(self._context.heartbeat_interval / 4, self._resend_limit)
        if len(self._hub_plan.hubs) > 1 and self._is_out_of_time():
            self._hub_plan.remove_other_hubs()
            self._start_plan()
        if self._combining is None and self._should_close():
            limits = self._collector.compute_limits()
            self._return_mixed_batches(limits)
            if self._should_close():
                self._combining = self._context.tasks.spawn(self._combine(limits))

    def get_progress(self) -> tuple[int, int, bool]:
        """Return bitmaps of the contributors and of the peers still awaited, and whether the round is closed."""
        contributors = self._collector.contributors
        awaited = self._liveness.get_contributing(get_time()) & self._on_time & ~contributors
        return contributors, awaited, self._combining is not None

    def get_spare_seconds(self) -> float:
        """Return how much longer the round can take without endangering promise P5."""
        return min(self._get_close_limit() - get_time(), COMMIT_INTERVAL_SECONDS)

    def cancel(self) -> None:
        if self._combining:
            self._combining.cancel()
        self._combining = self._combination = None

    def _start_plan(self, limit: float | None = None) -> None:
        """Forget all submissions, and leave the senders time to repeat them."""
        settings = self._context.settings
        if limit is None:
            limit = self._get_extension_limit()
        self._extend_deadline(self.budget.estimate_resend_seconds(1 / len(self._hub_plan.hubs)), limit)
        self._plan_time = get_time()
        self._resend_limit = self._plan_time + settings.collect_timeout + 2 * settings.failure_timeout
        self.plan_id = 1 + self._context.rng.getrandbits(31)
        self._collector = Collector(self._ledger, self._components.layout, self.separated_peers)
        self.cancel()

    def _extend_deadline(self, seconds: float, limit: float) -> None:
        self._resend_deadline = max(self._resend_deadline, min(get_time() + seconds, limit))
        self.deadline = max(self.deadline, self._resend_deadline)

    def _get_extension_limit(self) -> float:
        assert self.open_time is not None
        return self.open_time + self._context.settings.collect_timeout + MAX_EXTENSION_SECONDS

    def _get_close_limit(self) -> float:
        assert self.open_time is not None
        return self.budget.get_close_limit(self.open_time)

    def _should_extend(self) -> bool:
        """Return whether the deadline has passed while over a quarter of the updates may still arrive.

        A new plan gets up to one collect timeout. An empty one also waits for the verdict on a silent hub.
        """
        now, settings, collector = get_time(), self._context.settings, self._collector
        if self._combining or not self.deadline <= now < self._get_close_limit() + settings.request_timeout:
            return False
        count = collector.contributors.bit_count()
        if not count and not self._liveness.have_responded(
            make_bitmap(self._hub_plan.hubs), self._sum_failure_time, now
        ):
            return True
        return (
            now < self._plan_time + settings.collect_timeout
            and 4 * count < 3 * self._list_awaited().bit_count()
            and not all(
                map(collector.has_key, self._components.inbox.list_keys(now - settings.request_timeout))
            )
        )

    def _is_out_of_time(self) -> bool:
        """Return whether promise P5 closes the round while most sites still resend, and would starve the sums."""
        if self._combining or not self._get_close_limit() <= get_time() < self.deadline:
            return False
        return 4 * self._collector.contributors.bit_count() < self._list_awaited().bit_count()

    def _return_mixed_batches(self, limits: Limits) -> None:
        """Leave time to split and resend each batch that has both ordinary and limited updates."""
        if keys := self._collector.return_mixed_batches(limits):
            now = get_time()
            self._rebatch_limit = min(self._rebatch_limit, now + MAX_EXTENSION_SECONDS)  # Promise P5.
            self._expiring_owners.update(
                (owner, now) for owner, base in keys if base == self._expiring_base_round
            )
            seconds = self._context.settings.failure_timeout + self.budget.estimate_resend_seconds(2.0)
            self._extend_deadline(seconds, min(self._rebatch_limit, self._deadline_limit))

    def _list_awaited(self) -> int:
        """A peer that returns in mid-round may contribute, but the others do not wait for it."""
        assert self.open_time is not None
        now = get_time()
        contributing = self._liveness.get_contributing(now)
        if now < max(self.open_time, self._hub_plan.start_time) + self._context.settings.failure_timeout:
            self._on_time |= contributing
        return contributing & self._on_time

    def _is_held_open(self) -> bool:
        """Return whether closing now would reject an update that can still arrive (promise P3).

        A new plan renews the wait, unless the owner still answers but no longer reports its update.
        """
        assert self.open_time is not None
        now, settings = get_time(), self._context.settings
        start_time = now - EXPIRY_TIMEOUT_FACTOR * settings.failure_timeout
        is_first_wait = start_time < min(self.open_time + settings.collect_timeout, self._deadline_limit)
        live_peers, oldest_time = self._liveness.get_live_peers(now), now - 2 * settings.failure_timeout
        return (is_first_wait or start_time < self.deadline) and any(
            is_first_wait or report_time > oldest_time or not has_bit(live_peers, owner)
            for owner, report_time in self._expiring_owners.items()
            if not self._collector.has_key((owner, self._expiring_base_round))
        )

    def _should_close(self) -> bool:
        assert self.open_time is not None
        now, contributors = get_time(), self._collector.contributors
        if self._is_held_open():
            return False
        is_late = now >= max(self._get_close_limit(), self._plan_time + self._context.heartbeat_interval)
        missing = self._list_awaited() & ~contributors
        if returned := self._collector.returned_peers:
            missing |= returned & self._liveness.get_live_peers(now)
        is_complete = (not missing or is_late) and contributors
        return now >= self.deadline or bool(
            now >= self.open_time and is_complete and self._hub_plan.is_liveness_check_over()
        )

    async def _combine(self, limits: Limits) -> None:
        """Compute the next model from what was accepted."""
        included, rejections = self._collector.apply_limits(limits)
        ledger, hub_plan = self._ledger, self._hub_plan
        plan = Plan(
            ledger.round + 1, self._context.peer_id, tuple(hub_plan.hubs), hub_plan.shares, self.plan_id
        )
        self._combination = combination = Combination(self._components, plan, ledger.record.body.model)
        weighting = compute_weighting(limits, included, ledger)
        try:
            model, manifest, checksum = await combination.compute_model(included, weighting.coefficients)
            needs_magnitudes = included and limits.needs_model_magnitudes
            magnitudes = await combination.measure_parent_magnitudes() if needs_magnitudes else ()
        except OSError as error:
            if isinstance(error, HubError):
                hub_plan.note_failed_hubs(error.hubs)
            logger.info("collecting round %d again: %s", self._ledger.round + 1, error)
            self._sum_failure_time = get_time()
            await asyncio.sleep(self._context.heartbeat_interval / 4)
            self._combining = None
            self._start_plan()
            self._resend_limit = min(self._resend_limit, self._get_extension_limit())
        else:
            for rejection in rejections:
                logger.warning("rejecting update %s as an %s", rejection.update.id, rejection.reason)
            batches = [item.batch for item in included]
            self.content = RoundContent(
                manifest,
                model,
                checksum,
                batches,
                rejections,
                weighting.metrics,
                weighting.adjustments,
                limits.build_history(magnitudes),
                combination.has_same_statistics,
            )
        self._changed.notify()
