"""Finds the peers that hold a copy of an unsettled update."""

import asyncio
from collections.abc import Iterable, Iterator
from contextlib import suppress
from typing import NamedTuple

from hubfleet.aggregation.replica_client import GetReplicaState, ReplicaState
from hubfleet.aggregation.routes import Routes
from hubfleet.aggregation.vector_store import VectorStore
from hubfleet.archive.history import History
from hubfleet.consensus.follower import Follower
from hubfleet.context import PeerContext
from hubfleet.ledger.bitmap import decode_bitmap, encode_bitmap, has_bit, make_bitmap
from hubfleet.ledger.record import UpdateKey, parse_update_key
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import collect_responses
from hubfleet.transport.messenger import Reply

REPLICA_COUNT = 2  # Promise P3.
MAX_CONCURRENT_QUERIES = 64
FAN_OUT_HEARTBEATS = 0.5
"""Once a candidate for a copy is silent for this long, all others are asked at once, so that their timeouts overlap."""


class SearchResult(NamedTuple):
    replicas: list[int]
    """The peers that confirm a durable copy."""
    is_lost: bool
    """Every member has answered, and what they hold cannot bring the update into a round."""
    later_rounds: set[int]
    """The union of ReplicaState.later_rounds. It is complete only with is_lost."""


class ReplicaLocator:
    def __init__(
        self,
        context: PeerContext,
        routes: Routes,
        vector_store: VectorStore,
        history: History,
        follower: Follower,
    ) -> None:
        self._context = context
        self._routes = routes
        self._vector_store = vector_store
        self._history = history
        self._follower = follower
        context.messenger.serve(GetReplicaState, self._serve_state)

    async def query_peers(
        self, peer_ids: Iterable[int], update_id: str, lists_later_rounds: bool = False
    ) -> dict[int, ReplicaState]:
        """Return the answers in the order of peer_ids, without the peers that cannot be reached."""
        request = GetReplicaState(update_id, lists_later_rounds)

        async def query_peer(peer_id: int) -> ReplicaState:
            return (await self._history.call(peer_id, request, ReplicaState))[0]

        peer_ids = dict.fromkeys(peer_ids)
        return await collect_responses(peer_ids, query_peer, len(peer_ids))

    async def find_replicas(
        self, update_id: str, key: UpdateKey, lists_later_rounds: bool = False
    ) -> SearchResult:
        """The search ends at REPLICA_COUNT replicas. It extends to all members only while none may have data."""
        members = self._context.roster.by_id
        queried: set[int] = set()
        replicas: list[int] = []
        empty_states: dict[int, ReplicaState] = {}

        async def query_candidates(candidates: list[int]) -> None:
            while peer_ids := [item for item in candidates if item not in queried]:
                queried.update(peer_ids)
                states = await self.query_peers(peer_ids, update_id, lists_later_rounds)
                replicas.extend(peer_id for peer_id, state in states.items() if state.has_copy)
                empty_states.update(
                    (peer_id, state)
                    for peer_id, state in states.items()
                    if state.is_open and not (state.has_copy or state.has_data)
                )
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
            if not empty_states.keys() >= queried.intersection(members):
                break
            await query_candidates(remaining[start : start + MAX_CONCURRENT_QUERIES])
        is_lost = not (
            replicas or members.keys() - empty_states or self._can_use_shards(empty_states.values())
        )
        later_rounds = {item for state in empty_states.values() for item in state.later_rounds}
        return SearchResult(replicas, is_lost, later_rounds)

    def _can_use_shards(self, states: Iterable[ReplicaState]) -> bool:
        """Without a sender, no round takes an incomplete batch. A closed one may have summed it while it was whole."""
        chunks, heartbeat = 0, self._follower.heartbeat
        for state in states:
            chunks |= decode_bitmap(state.shard_chunks)
        is_complete = chunks.bit_count() == len(self._vector_store.chunk_layout.chunks)
        return is_complete or bool(chunks and heartbeat and heartbeat.is_closed)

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
        return ReplicaState(
            True,
            has_data=self._vector_store.has_data(key),
            shard_chunks=encode_bitmap(self._get_shard_chunks(key)),
            later_rounds=self._list_later_rounds(key) if request.lists_later_rounds else (),
        ), b""

    def _get_shard_chunks(self, key: UpdateKey) -> int:
        """Return a bitmap. A chunk without blocks is never sent, and counts as held."""
        return make_bitmap(
            index
            for entry in self._vector_store.entries.values()
            if entry.is_shard and entry.described_count is None and key in entry.manifest.keys
            for index in entry.chunk_layout.chunks
            if all(block in entry.digests for block in entry.chunk_layout.get_blocks(range(index, index + 1)))
        )

    def _list_later_rounds(self, key: UpdateKey) -> tuple[int, ...]:
        vector_store = self._vector_store
        keys = {item for entry in vector_store.entries.values() for item in entry.manifest.keys}
        keys.update(vector_store.list_unreadable_updates())
        held_rounds = (base_round for owner, base_round in keys if owner == key[0] and base_round > key[1])
        return tuple({*held_rounds, *self._context.ledger.settled.list_later_base_rounds(key)})
