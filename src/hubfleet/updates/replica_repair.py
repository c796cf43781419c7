"""Restores the second copy of another peer's update, once this peer is its only reachable replica (promise P3).

An owner repeats its offer every heartbeat, so a replica sends nothing while the owner runs. When the offers stop,
the replica queries the other copy once per failure timeout, and makes a new one only if no peer confirms one. All
replicas of an update try the same peers in the same order, so those that have lost each other meet there.
"""

import asyncio
import logging
from collections.abc import AsyncGenerator, Collection, Iterable
from contextlib import aclosing, suppress
from dataclasses import replace
from functools import partial
from itertools import chain

from hubfleet.aggregation.replica_client import OFFER_INTERVAL_HEARTBEATS, ReplicaClient, ReplicaState
from hubfleet.aggregation.routes import Routes
from hubfleet.aggregation.vector_store import Entry, VectorKind, VectorStore
from hubfleet.aggregation.weighted_sum import WeightedSum
from hubfleet.context import PeerContext
from hubfleet.runtime.tasks import Signal, get_time, run_until_first
from hubfleet.updates.replica_locator import FAN_OUT_HEARTBEATS, ReplicaLocator

logger = logging.getLogger(__name__)


class ReplicaRepair:
    def __init__(
        self,
        context: PeerContext,
        routes: Routes,
        vector_store: VectorStore,
        replica_client: ReplicaClient,
        locator: ReplicaLocator,
    ) -> None:
        self._context = context
        self._routes = routes
        self._vector_store = vector_store
        self._replica_client = replica_client
        self._locator = locator

    async def run(self) -> None:
        tasks: dict[Entry, asyncio.Task[None]] = {}
        while True:
            for entry in [item for item in tasks if not self._vector_store.contains(item)]:
                tasks.pop(entry).cancel()
            for entry in self._vector_store.list_complete(VectorKind.UPDATE):
                if entry not in tasks and entry.manifest.updates[0].peer != self._context.peer_id:
                    tasks[entry] = self._context.tasks.spawn(self._monitor_entry(entry))
            await self._vector_store.changed.wait()

    async def _monitor_entry(self, entry: Entry) -> None:
        while True:
            offer_time, timeout = entry.used_time, self._context.settings.failure_timeout
            await asyncio.sleep(offer_time + timeout - get_time())
            if entry.used_time == offer_time:
                await run_until_first(self.ensure_other_copy(entry), self._wait_for_repeated_offers(entry))
                await asyncio.sleep(timeout)

    async def _wait_for_repeated_offers(self, entry: Entry) -> int | None:
        """Return the owner once it offers entry every heartbeat again. A further copy would only occupy the uplink.

        A single offer shows nothing, since an owner whose own copy is insufficient makes one too.
        """
        offer_count, owner = 0, entry.manifest.updates[0].peer
        while offer_count < 2:
            offer_time = entry.used_time
            await asyncio.sleep(OFFER_INTERVAL_HEARTBEATS * self._context.heartbeat_interval)
            is_offered = entry.used_time != offer_time and entry.other_replica == owner
            offer_count = offer_count + 1 if is_offered else 0
        return owner

    async def ensure_other_copy(
        self, entry: Entry, excluded: Collection[int] = (), may_copy: bool = True
    ) -> int | None:
        """Return a peer outside excluded that has entry on disk, after copying it there if none had and may_copy.

        Return None if no peer takes it now, or if another peer knows the update to be settled.
        excluded is empty unless the copy is for a removal.
        """
        context, update = self._context, entry.manifest.updates[0]
        known_replicas = [update.peer] if entry.other_replica is None else [entry.other_replica, update.peer]

        def is_usable(peer_id: int) -> bool:
            """A removal takes any staying peer, and an owner places its second copy itself."""
            if peer_id == context.peer_id or peer_id in excluded:
                return False
            return bool(excluded) or peer_id == update.peer or self._routes.may_hold_other_copy(peer_id)

        all_groups = known_replicas, *self._routes.list_standby_groups(*update.key, excluded)
        groups = [list(filter(is_usable, group)) for group in all_groups]
        copy_to_first = partial(self._copy_to_first, entry, is_for_removal=bool(excluded))
        is_standby = has_owner_answered = False
        failed: dict[int, None] = {}
        async with aclosing(self._query_groups(groups, update.id)) as answers:
            async for states in answers:
                if not all(state.is_open for state in states.values()):
                    return None
                has_owner_answered |= update.peer in states
                replica = next((peer_id for peer_id, state in states.items() if state.has_copy), None)
                if replica is None and may_copy and is_standby:
                    # An owner does not relay its own update, so a copy there would add no path to the hubs.
                    candidates = [item for item in states if item != update.peer]
                    replica = await copy_to_first(candidates)
                    failed |= dict.fromkeys(candidates)
                if replica is not None:
                    entry.other_replica = replica
                    return replica
                is_standby = True
        # A forwarded copy crosses several links, so it comes after every direct one.
        replica = await copy_to_first(list(failed), may_forward=True)
        if replica is None and may_copy and has_owner_answered:  # That adds no path, but a second disk.
            replica = await copy_to_first([update.peer])
        if replica is None and may_copy and not excluded:
            # Settings.acknowledgement rules these out, so the next call looks for another site again.
            same_site = [item for item in (*known_replicas, *all_groups[-1]) if not is_usable(item)]
            replica = await copy_to_first(list(dict.fromkeys(same_site)))
        if replica is not None:
            entry.other_replica = replica
        return replica

    async def _query_groups(
        self, groups: list[list[int]], update_id: str
    ) -> AsyncGenerator[dict[int, ReplicaState], None]:
        """Yield the answers of each group, once one of them has a copy or none is outstanding."""
        context, finished = self._context, Signal()
        queries: dict[int, asyncio.Task[None]] = {}
        states: dict[int, ReplicaState] = {}

        async def query_peer(peer_id: int) -> None:
            with suppress(TimeoutError):  # A forwarded request has a timeout for each hop.
                async with asyncio.timeout(context.settings.request_timeout):
                    states.update(await self._locator.query_peers([peer_id], update_id))

        def start_queries(peer_ids: Iterable[int]) -> None:
            for peer_id in peer_ids:
                if peer_id not in queries:
                    queries[peer_id] = context.tasks.spawn(query_peer(peer_id))
                    queries[peer_id].add_done_callback(lambda _: finished.notify())

        def is_answered(group: list[int]) -> bool:
            has_copy = any(item in states and states[item].has_copy for item in group)
            return has_copy or all(queries[item].done() for item in group)

        for group in groups:
            start_queries(group)
            is_done = partial(is_answered, group)
            if not await finished.wait_until(is_done, FAN_OUT_HEARTBEATS * context.heartbeat_interval):
                start_queries(chain(*groups))
                await finished.wait_until(is_done)
            yield {item: states[item] for item in group if item in states}

    async def _copy_to_first(
        self, entry: Entry, peer_ids: list[int], is_for_removal: bool, may_forward: bool = False
    ) -> int | None:
        update_id = entry.manifest.updates[0].id
        vector = replace(WeightedSum.from_entries([entry]), is_for_removal=is_for_removal)
        for index, peer_id in enumerate(peer_ids):
            replicas = [peer_id] if may_forward else peer_ids[index:]
            try:
                if not (may_forward or is_for_removal):  # The partial replica may be leaving.
                    replicas = await self._replica_client.prefer_partial_replica(entry, replicas)
                if not replicas:
                    continue
                replica, _ = await self._replica_client.copy_vector(
                    vector, VectorKind.UPDATE, replicas, may_forward
                )
            except OSError as error:
                logger.debug("peer %d does not take a copy of update %s: %s", peer_id, update_id, error)
            else:
                logger.info("copied update %s to %s", update_id, self._context.roster.get_name(replica))
                return replica
        return None
