"""The coordinator's computation of the next model from the hubs' sums, and what it does about a wrong sum."""

import asyncio
import logging
import math
from collections.abc import Callable

from hubfleet.aggregation.lag import is_lagging, is_overdue
from hubfleet.aggregation.manifest import Manifest, is_plausible_norm
from hubfleet.ledger.record import USUAL_CHUNK_BYTES, ModelManifest
from hubfleet.overlay.plan import Plan
from hubfleet.peer.parts import Parts
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import get_time

logger = logging.getLogger(__name__)

MAX_CORRUPT_BATCH_COUNT = 4  # With more, a hub is at fault, and the search for intact batches ends.


class Combination:
    def __init__(self, parts: Parts, plan: Plan, parent: ModelManifest) -> None:
        """parent is the model of the round before plan."""
        self.suspected_hub: int | None = None
        """The hub with the largest norm in the latest implausible sum."""
        self._parts = parts
        self._context = parts.context
        self._plan = plan
        self._parent = parent
        self._gather_time = get_time()
        self._progress: dict[int, float] = {}
        self._compute_coefficients: Callable[[list[Manifest]], list[tuple[float, float]]]

    def list_lagging_hubs(self, usual_seconds: float, spare_seconds: float) -> list[int]:
        """Return the hubs whose sum arrives too slowly, whichever end is the cause."""
        context = self._context
        uplink_rates = (context.roster.by_id[hub].uplink_bytes_per_second for hub in self._plan.hubs)
        stated_seconds = self._parent.size / min(context.member.downlink_bytes_per_second, *uplink_rates)
        seconds = get_time() - self._gather_time
        received_bytes = min(self._progress.values(), default=0.0) * self._parent.size / len(self._plan.hubs)
        is_late = is_overdue(context.settings, received_bytes, seconds, usual_seconds, spare_seconds)
        return [
            hub
            for hub, share in self._progress.items()
            if (is_late and not math.isclose(share, 1))
            or is_lagging(context.settings, share, seconds, stated_seconds, spare_seconds)
        ]

    async def compute_model(
        self,
        included: list[Manifest],
        compute_coefficients: Callable[[list[Manifest]], list[tuple[float, float]]],
    ) -> tuple[list[Manifest], Buffer | None, ModelManifest]:
        """Return included without its corrupt batches, and the model with them if any remain. Raises OSError."""
        self._compute_coefficients = compute_coefficients
        # Only a write reveals a hung disk, after which this peer resigns.
        disk_probe = asyncio.get_running_loop().call_later(
            self._context.settings.failure_timeout, self._parts.state.request_save
        )
        try:
            delta = None
            if included and (delta := await self._gather_delta(included)) is None:
                included = await self._select_intact(included)
                delta = await self._gather_delta(included) if included else None
            return ([], None, self._parent) if delta is None else (included, *await self._apply_delta(delta))
        finally:
            disk_probe.cancel()

    async def _apply_delta(self, delta: Buffer) -> tuple[Buffer, ModelManifest]:
        parts, parent = self._parts, self._parent
        while (previous_model := await parts.spread.read_model(self._plan.round - 1, parent)) is None:
            await parts.store.changed.wait(self._context.heartbeat_interval)

        def build_model() -> tuple[Buffer, ModelManifest]:
            model = parts.layout.apply_delta(previous_model, delta, self._plan.round)
            # Releases up to 0.2.2 gave small models chunks of the usual size too.
            chunk_size = None if parent.chunk_size == USUAL_CHUNK_BYTES else parent.chunk_size
            return model, ModelManifest.from_model(model, chunk_size)

        return await self._context.disk.run(build_model)

    async def _gather_delta(self, manifests: list[Manifest]) -> Buffer | None:
        """Return None if a relay or a hub has computed a sum that the updates' norms rule out."""
        reduction, plan = self._parts.reduction, self._plan
        self._gather_time = get_time()
        delta = await reduction.gather_delta(
            plan, manifests, self._compute_coefficients(manifests), self._progress
        )
        norms = await self._context.disk.run(lambda: reduction.measure_slice_norms(plan, delta))
        if is_plausible_norm(math.hypot(*norms.values()), manifests):
            return delta
        self.suspected_hub = max(norms, key=lambda hub: math.inf if math.isnan(norms[hub]) else norms[hub])
        return None

    async def _select_intact(self, manifests: list[Manifest]) -> list[Manifest]:
        """Bisect manifests, whose sum is corrupt. What is left out stays deferred, for the next round's hubs."""
        intact: list[Manifest] = []
        groups, corrupt_count = [manifests], 0
        while groups and corrupt_count < MAX_CORRUPT_BATCH_COUNT:
            group = groups.pop()
            if group is not manifests and await self._gather_delta(group) is not None:
                intact += group
            elif len(group) > 1:
                groups += group[len(group) // 2 :], group[: len(group) // 2]
            else:
                logger.warning("leaving out the corrupt batch of update %s", group[0].updates[0].id)
                corrupt_count += 1
        return intact
