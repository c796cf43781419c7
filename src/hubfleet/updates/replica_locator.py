"""Finds the peers that hold a copy of an unsettled update."""

import asyncio
from collections.abc import Iterable, Iterator
from contextlib import suppress

from hubfleet.aggregation.replica_client import GetReplicaState, ReplicaState
from hubfleet.aggregation.routes import Routes
from hubfleet.aggregation.vector_store import VectorStore
from hubfleet.archive.history import History
from hubfleet.context import PeerContext
from hubfleet.ledger.bitmap import has_bit
from hubfleet.ledger.record import UpdateKey, parse_update_key
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import collect_responses
from hubfleet.transport.messenger import Reply

REPLICA_COUNT = 2  # Promise P3.
MAX_CONCURRENT_QUERIES = 64
FAN_OUT_HEARTBEATS = 0.5
"""Once a candidate for a copy is silent for this long, all others are asked at once, so that their timeouts overlap."""


class ReplicaLocator:
    def __init__(
        self, context: PeerContext, routes: Routes, vector_store: VectorStore, history: History
    ) -> None:
        self._context = context
        self._routes = routes
        self._vector_store = vector_store
        self._history = history
        context.messenger.serve(GetReplicaState, self._serve_state)

    async def query_peers(self, peer_ids: Iterable[int], update_id: str) -> dict[int, ReplicaState]:
        """Return the answers in the order of peer_ids, without the peers that cannot be reached."""

        async def query_peer(peer_id: int) -> ReplicaState:
            return (await self._history.call(peer_id, GetReplicaState(update_id), ReplicaState))[0]

        peer_ids = dict.fromkeys(peer_ids)
        return await collect_responses(peer_ids, query_peer, len(peer_ids))

    async def find_replicas(self, update_id: str, key: UpdateKey) -> tuple[list[int], bool]:
        """Return the peers that confirm a durable copy, and whether every member confirms that it has no data.

        The search ends once REPLICA_COUNT replicas are known. It extends to all members only while none may have data.
        """
        members = self._context.roster.by_id
        queried: set[int] = set()
        replicas: list[int] = []
        empty_peers: set[int] = set()

        async def query_candidates(candidates: list[int]) -> None:
            while peer_ids := [item for item in candidates if item not in queried]:
                queried.update(peer_ids)
                states = await self.query_peers(peer_ids, update_id)
                replicas.extend(peer_id for peer_id, state in states.items() if state.has_copy)
                empty_peers.update(item for item, state in states.items() if state == ReplicaState(True))
                candidates = [
                    item.other_replica for item in states.values() if item.other_replica is not None
                ]

        for candidates in self._iterate_candidate_groups(key):
            await query_candidates(candidates)
            if len(replicas) >= REPLICA_COUNT:
                break
        live_peers = self._context.ledger.record.live_peers
        remaining = sorted(members.keys() - queried, key=lambda item: (has_bit(live_peers, item), item))
        for start in range(0, len(remaining), MAX_CONCURRENT_QUERIES):
            if not empty_peers.issuperset(queried.intersection(members)):
                break
            await query_candidates(remaining[start : start + MAX_CONCURRENT_QUERIES])
        return replicas, not replicas and empty_peers.issuperset(members)

    def _iterate_candidate_groups(self, key: UpdateKey) -> Iterator[list[int]]:
        yield [key[0]]
        yield [self._context.peer_id, *self._routes.list_likely_replicas(*key)]
        yield [peer_id for group in self._routes.list_standby_groups(*key) for peer_id in group]

    async def _serve_state(self, sender: int, request: GetReplicaState, payload: Buffer) -> Reply:
        entry, key = self._vector_store.find_update(request.update_id), parse_update_key(request.update_id)
        with suppress(TimeoutError):  # The fsync of a new copy may hang.
            async with asyncio.timeout(self._context.settings.request_timeout / 2):
                if entry and await self._vector_store.is_stored(entry):
                    return ReplicaState(True, True, entry.other_replica), b""
        if key is None or not self._context.ledger.settled.is_open(key):
            return ReplicaState(False), b""
        return ReplicaState(True, has_data=self._vector_store.has_data(key)), b""
