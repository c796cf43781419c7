"""The coordinator's computation of the next model from the hubs' sums."""

import asyncio
import math

from hubfleet.aggregation.lag import is_lagging, is_overdue
from hubfleet.aggregation.manifest import Manifest
from hubfleet.integrity.checksum import Checksum
from hubfleet.integrity.model_check import compute_model_checksum, find_model_error
from hubfleet.ledger.record import USUAL_CHUNK_BYTES, ModelManifest
from hubfleet.overlay.plan import Plan
from hubfleet.peer.components import PeerComponents
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import get_time
from hubfleet.storage.durable import CorruptionError


class Combination:
    def __init__(self, components: PeerComponents, plan: Plan, parent: ModelManifest) -> None:
        """parent is the model of the round before plan."""
        self._components = components
        self._context = components.context
        self._plan = plan
        self._parent = parent
        self._gather_time = get_time()
        self._progress: dict[int, float] = {}
        self.has_same_statistics = True
        """Whether the result of compute_model has the statistics of parent."""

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
        self, included: list[Manifest], coefficients: list[tuple[float, float]]
    ) -> tuple[Buffer | None, ModelManifest, bytes]:
        """Return the model, or None if it is unchanged, with its manifest and checksum. Raises OSError."""
        if not included:
            return None, self._parent, b""
        # Only a write reveals a hung disk, after which this peer steps down.
        disk_probe = asyncio.get_running_loop().call_later(
            self._context.settings.failure_timeout, self._components.state.request_save
        )
        try:
            result = await self._components.reduction.gather_delta(
                self._plan, included, coefficients, self._progress
            )
            return await self._apply_delta(*result)
        finally:
            disk_probe.cancel()

    async def measure_parent_magnitudes(self) -> tuple[float, ...]:
        model = await self._read_parent()
        return await self._context.disk.run(lambda: self._components.layout.measure_magnitudes(model))

    async def _read_parent(self) -> Buffer:
        while (
            model := await self._components.disseminator.read_model(self._plan.round - 1, self._parent)
        ) is None:
            await self._components.store.changed.wait(self._context.heartbeat_interval)
        return model

    async def _apply_delta(
        self, delta: Buffer, delta_checksum: Checksum
    ) -> tuple[Buffer, ModelManifest, bytes]:
        components, parent, projector = self._components, self._parent, self._components.inbox.projector
        previous_model = await self._read_parent()

        def build_model() -> tuple[Buffer, ModelManifest, bytes]:
            model = components.layout.apply_delta(previous_model, delta, self._plan.round)
            # Releases up to 0.2.2 gave small models chunks of the usual size too.
            chunk_size = None if parent.chunk_size == USUAL_CHUNK_BYTES else parent.chunk_size
            manifest = ModelManifest.from_model(model, chunk_size)
            checksum = compute_model_checksum(projector, previous_model, delta, delta_checksum, model)
            # The voters repeat these checks, but only after the model has crossed every link.
            if not manifest.matches(model):
                raise ValueError("the model does not have its chunk digests")
            if error := find_model_error(projector, model, manifest.sha256, checksum):
                raise ValueError(error)
            self.has_same_statistics = components.layout.has_same_statistics(previous_model, model)
            return model, manifest, checksum

        try:
            return await self._context.disk.run(build_model)
        except ValueError as error:
            self._context.faults.report_own_fault(reason := f"it computed a wrong model: {error}")
            raise CorruptionError(reason) from error
