"""Keeps a second copy of each of this peer's unsettled updates on a live peer, which also relays it."""

import asyncio
import itertools
import math
from contextlib import suppress
from functools import partial

import msgspec

from hubfleet.aggregation.authorship import sign_update
from hubfleet.aggregation.replica_client import OFFER_INTERVAL_HEARTBEATS, ReplicaClient
from hubfleet.aggregation.routes import STANDBY_COUNT, Routes
from hubfleet.aggregation.transfer import Transfers
from hubfleet.aggregation.vector_store import Entry, VectorKind, VectorStore
from hubfleet.aggregation.weighted_sum import WeightedSum
from hubfleet.context import PeerContext
from hubfleet.overlay.plan import CurrentPlan
from hubfleet.runtime.tasks import Signal, get_time, run_until_first
from hubfleet.updates.replica_locator import FAN_OUT_HEARTBEATS

SINGLE_COPY_HEARTBEATS = 6
"""From the last confirmation of a copy. Promise P3 allows 7.5 from its loss."""


class UpdateReplicator:
    def __init__(
        self,
        context: PeerContext,
        current_plan: CurrentPlan,
        routes: Routes,
        vector_store: VectorStore,
        transfers: Transfers,
        replica_client: ReplicaClient,
    ) -> None:
        self.replicas: dict[Entry, int] = {}
        """For each own update, the peer that last confirmed a durable copy."""
        self._confirmed_times: dict[Entry, float] = {}
        self.changed = Signal(vector_store.changed, context.roster_changed)
        self._context = context
        self._current_plan = current_plan
        self._routes = routes
        self._vector_store = vector_store
        self._transfers = transfers
        self._replica_client = replica_client

    def list_own(self) -> list[Entry]:
        """Return this peer's unsettled updates, including those that are still being written."""
        return [
            entry
            for entry in self._vector_store.entries.values()
            if entry.kind == VectorKind.UPDATE and entry.manifest.updates[0].peer == self._context.peer_id
        ]

    def has_second_copy(self, entry: Entry) -> bool:
        """Return whether a permitted replica has confirmed entry, and no repeated offer has failed since."""
        return entry in self._confirmed_times and self._routes.may_hold_other_copy(self.replicas[entry])

    def is_in_transit(self, entry: Entry) -> bool:
        """Return whether an own update may still be on its way through the site's tree.

        After failures it may have taken another route, and a relay must not wait for it for long.
        """
        if entry not in self._confirmed_times:
            return True
        silent_seconds = get_time() - self.get_progress_time(entry)
        is_silent = silent_seconds > OFFER_INTERVAL_HEARTBEATS * self._context.heartbeat_interval
        if is_silent and self._context.is_in_site(self.replicas[entry]):
            return True  # The next relay may notice the failure of the replica before this peer does.
        lan_seconds = 2 * self._transfers.estimate_lan_seconds()
        is_recent = get_time() - self._confirmed_times[entry] < self._context.heartbeat_interval + lan_seconds
        # A relay that the update has bypassed would hold back its batch, and with it the site's.
        replica, route = self.replicas[entry], self._routes.get_tree(entry.manifest.base_round).list_route()
        return is_recent and self._context.is_in_site(replica) and replica not in route[1:]

    def get_progress_time(self, entry: Entry) -> float:
        """Return when a copy of entry last made progress."""
        return self._transfers.copy_progress_times.get(entry, -math.inf)

    def count_sent_bytes(self, entry: Entry) -> int:
        """Return how far the most advanced unfinished copy of entry to another site is."""
        block_count = max(self._transfers.partial_copies.get(entry, {}).values(), default=0)
        return entry.chunk_layout.get_size(range(block_count))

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
        signature = sign_update(context.keyring, entry.manifest)
        entry.manifest = msgspec.structs.replace(entry.manifest, signatures=(signature,))
        if len(context.site_peer_ids) == 1 or context.settings.has_remote_acknowledgement:
            # The copy leaves the site, and a hub can take it without a further hop.
            await self._current_plan.changed.wait_until(
                lambda: self._current_plan.plan, context.heartbeat_interval
            )
        await run_until_first(self._search_replicas(entry), self._limit_single_copy_time(entry))

    async def _search_replicas(self, entry: Entry) -> None:
        context = self._context
        for attempt in itertools.count():
            while entry.is_unreadable:
                await asyncio.sleep(context.heartbeat_interval)
            replicas = listed = self._routes.list_replicas(entry.manifest.base_round, entry in self.replicas)
            have_all_failed = self._routes.get_skipped().issuperset(replicas)
            if attempt and replicas:
                replicas = await self._prefer_responsive_replicas(entry, replicas)
                replicas = await self._replica_client.prefer_partial_replica(entry, replicas)
            is_kept = bool(replicas) and await self._keep_copy_on(entry, replicas)
            # A further attempt has probed all listed peers.
            have_all_failed |= attempt > 0 and self._routes.get_skipped().issuperset(listed)
            if not is_kept and have_all_failed and (hubs := self._list_other_hubs()):
                # A neighbour that cannot store the copy can still forward it.
                hubs = await self._replica_client.prefer_partial_replica(
                    entry, [hubs[attempt % len(hubs)]], may_forward=True
                )
                is_kept = bool(hubs) and await self._keep_copy_on(entry, hubs[:1], may_forward=True)
            if not is_kept and have_all_failed and context.settings.has_remote_acknowledgement:
                # This site may be a quorum by itself. A copy on a relay acknowledges nothing, but reaches the hubs.
                await self._copy_to_first(entry, self._routes.list_site_neighbours())
            if not is_kept:
                await asyncio.sleep(
                    context.heartbeat_interval / (4 if have_all_failed or not replicas else 100)
                )
            elif entry.pending_rewrite:  # ReplicaRepair makes a further copy once the offers have stopped.
                await asyncio.sleep(context.settings.failure_timeout + context.heartbeat_interval)

    async def _limit_single_copy_time(self, entry: Entry) -> None:
        """Copy an acknowledged update to a linked peer, however many timeouts the search for another site takes."""
        context, start_time = self._context, get_time()
        while True:
            await asyncio.sleep(start_time + SINGLE_COPY_HEARTBEATS * context.heartbeat_interval - get_time())
            if self.get_progress_time(entry) > start_time:
                start_time = self.get_progress_time(entry)
                continue
            may_be_acknowledged = entry in self.replicas or entry.is_loaded
            if (
                context.settings.has_remote_acknowledgement
                and may_be_acknowledged
                and not entry.is_unreadable
            ):
                is_uplink_busy = context.messenger.list_receiving_peers(start_time)
                others = [] if is_uplink_busy else self._routes.list_remote_neighbours()
                await self._copy_to_first(entry, self._routes.list_site_neighbours() + others)
            start_time = get_time()

    async def _copy_to_first(self, entry: Entry, peer_ids: list[int]) -> None:
        """No offers follow, so this copy acknowledges nothing."""
        for index in range(len(peer_ids)):
            with suppress(OSError):
                entry.other_replica, _ = await self._replica_client.copy_vector(
                    WeightedSum.from_entries([entry]), VectorKind.UPDATE, peer_ids[index:]
                )
                return

    def _list_other_hubs(self) -> list[int]:
        plan = self._current_plan.plan
        hubs = filter(self._routes.may_hold_other_copy, plan.hubs if plan else ())
        return [hub for hub in hubs if hub != self._context.peer_id]

    async def _prefer_responsive_replicas(self, entry: Entry, replicas: list[int]) -> list[int]:
        """Return replicas, or the peers that answer if the first is silent. Its whole site may have lost power."""
        context, probe_peer = self._context, partial(self._replica_client.probe_peer, entry)
        first_probe = context.tasks.spawn(probe_peer(replicas[0]))
        await asyncio.wait([first_probe], timeout=FAN_OUT_HEARTBEATS * context.heartbeat_interval)
        if first_probe.done():
            return replicas
        skipped = {context.peer_id, *self._routes.get_skipped()}
        order = filter(
            self._routes.may_hold_other_copy, self._routes.get_tree(entry.manifest.base_round).order
        )
        site = [item for item in order if item not in skipped and item not in replicas][:STANDBY_COUNT]
        probes = {
            item: first_probe if item == replicas[0] else context.tasks.spawn(probe_peer(item))
            for item in sorted(dict.fromkeys(replicas + site), key=lambda item: not context.is_in_site(item))
        }
        for timeout in (
            FAN_OUT_HEARTBEATS * context.heartbeat_interval / 2,
            context.settings.request_timeout,
        ):
            await asyncio.wait(probes.values(), timeout=timeout)
            if responsive := [item for item, probe in probes.items() if probe.done() and probe.result()]:
                return responsive
        return replicas

    async def _keep_copy_on(self, entry: Entry, replicas: list[int], may_forward: bool = False) -> bool:
        """Repeat the offer for as long as one of replicas confirms it. Return whether it ever did."""

        def on_delivered(replica: int) -> None:
            self._transfers.copy_progress_times[entry] = get_time()
            if entry not in self._confirmed_times:
                self.replicas[entry], self._confirmed_times[entry] = replica, get_time()
                entry.other_replica = replica
                self.changed.notify()

        async def repeat_offer() -> None:
            await self._replica_client.keep_vector(
                vector, VectorKind.UPDATE, replicas, on_delivered, may_forward
            )

        def must_stop() -> bool:
            """An offer tells the replica that this peer has the other copy, so that it makes no further one."""
            is_insufficient = bool(entry.pending_rewrite) or not self.has_second_copy(entry)
            return entry.is_unreadable or (is_insufficient and entry in self._confirmed_times)

        def get_remaining_share() -> float:
            sent_count = max(self._transfers.partial_copies.get(entry, {}).values(), default=0)
            return (
                0
                if entry in self._confirmed_times
                else 1 - sent_count / max(1, len(entry.chunk_layout.blocks))
            )

        async def get_vector() -> WeightedSum:
            return vector

        routes, vector = self._routes, WeightedSum.from_entries([entry])
        relays = routes.get_tree(entry.manifest.base_round).list_replicas(set())
        bypassed = (
            [] if self._context.is_in_site(replicas[0]) else list(filter(routes.may_hold_other_copy, relays))
        )
        await run_until_first(
            repeat_offer(),
            self.changed.wait_until(must_stop),
            self._replica_client.wait_for_relay(get_vector, VectorKind.UPDATE, bypassed, get_remaining_share),
        )
        return self._confirmed_times.pop(entry, None) is not None
