"""Keeps a second copy of each of this peer's unsettled updates on a live peer, which also relays it."""

import asyncio

import msgspec

from hubfleet.aggregation.authorship import sign_update
from hubfleet.aggregation.holder import HolderClient
from hubfleet.aggregation.routes import Routes
from hubfleet.aggregation.transfer import Transfers
from hubfleet.aggregation.vector_store import Entry, Vector, VectorKind, VectorStore
from hubfleet.context import PeerContext
from hubfleet.overlay.plan import CurrentPlan
from hubfleet.runtime.tasks import Signal, get_time


class UpdateReplicator:
    def __init__(
        self,
        context: PeerContext,
        current_plan: CurrentPlan,
        routes: Routes,
        vector_store: VectorStore,
        transfers: Transfers,
        holder_client: HolderClient,
    ) -> None:
        self.replicas: dict[Entry, int] = {}
        """For each own update, the peer that last confirmed a durable copy."""
        self._confirmed_times: dict[Entry, float] = {}
        self.changed = Signal(vector_store.changed)
        self._context = context
        self._current_plan = current_plan
        self._routes = routes
        self._vector_store = vector_store
        self._transfers = transfers
        self._holder_client = holder_client

    def list_own(self) -> list[Entry]:
        """Return this peer's unsettled updates, including those that are still being written."""
        return [
            entry
            for entry in self._vector_store.entries.values()
            if entry.kind == VectorKind.UPDATE and entry.manifest.updates[0].peer == self._context.peer_id
        ]

    def is_in_transit(self, entry: Entry) -> bool:
        """Return whether an own update may still be on its way through the site's tree.

        After failures it may have taken another route, and a relay must not wait for it for long.
        """
        if entry not in self._confirmed_times:
            return True
        lan_seconds = 2 * self._transfers.estimate_lan_seconds()
        is_recent = get_time() - self._confirmed_times[entry] < self._context.heartbeat_interval + lan_seconds
        return is_recent and self._context.is_in_site(self.replicas[entry])

    async def run(self) -> None:
        tasks: dict[Entry, asyncio.Task[None]] = {}
        while True:
            for entry in [item for item in tasks if not self._vector_store.contains(item)]:
                tasks.pop(entry).cancel()
                self.replicas.pop(entry, None)
                self._confirmed_times.pop(entry, None)
            for entry in self.list_own():
                if entry.is_complete and entry not in tasks:
                    tasks[entry] = self._context.tasks.spawn(self._keep_copy(entry))
            await self._vector_store.changed.wait()

    async def _keep_copy(self, entry: Entry) -> None:
        context = self._context
        signature = sign_update(context.keyring, entry.manifest.updates[0])
        entry.manifest = msgspec.structs.replace(entry.manifest, signatures=(signature,))
        if len(context.site_peer_ids) == 1:
            # The copy leaves the site, and a hub can take it without a further hop.
            await self._current_plan.changed.wait_until(
                lambda: self._current_plan.plan, context.heartbeat_interval
            )
        while True:
            holders = self._routes.list_holders(entry.manifest.base_round, entry in self.replicas)
            if not holders or not await self._keep_copy_on(entry, holders):
                await asyncio.sleep(
                    context.heartbeat_interval / 100 if holders else context.heartbeat_interval / 4
                )

    async def _keep_copy_on(self, entry: Entry, holders: list[int]) -> bool:
        """Repeat the offer for as long as one of holders confirms it. Return whether it ever did."""

        def on_delivered(holder: int) -> None:
            if entry not in self._confirmed_times:
                self.replicas[entry], self._confirmed_times[entry] = holder, get_time()
                entry.is_unacknowledged, entry.other_holder = False, holder
                self.changed.notify()

        await self._holder_client.keep_vector(
            Vector.from_entries([entry]), VectorKind.UPDATE, holders, on_delivered
        )
        return self._confirmed_times.pop(entry, None) is not None
