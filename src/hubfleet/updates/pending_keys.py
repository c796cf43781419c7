"""Keeps the keys of this peer's unsettled updates open, however late they arrive (promise P3).

Only later keys of the same owner close a key (ledger/settled_lists.py), so the owner limits those. Of LIST_LENGTH,
MAX_PENDING_COUNT are reserved for keys that it may not know: those that were pending when it lost its store.

A power loss can remove a commit from the ledger after the files of its keys were deleted. So until a quorum read has
restored those commits, every later round of the ledger counts as a later key. The reserve covers the keys above that
ledger, since no base round exceeds the state file's round by more than MAX_PENDING_COUNT.

An update that this peer cannot read would hold up its later ones for ever. Once it does, it is settled as lost if
every member confirms that it has no data. If some member is silent, the key stays open until the later ones close it.
"""

from contextlib import suppress

from hubfleet.aggregation.vector_store import VectorStore
from hubfleet.consensus.follower import Follower
from hubfleet.consensus.quorum_read import QuorumRead
from hubfleet.consensus.state import DurableState
from hubfleet.context import PeerContext
from hubfleet.errors import InvalidUpdateError, UnavailableError
from hubfleet.ledger.record import Digest, RoundNumber
from hubfleet.ledger.settled_lists import LIST_LENGTH
from hubfleet.transport.channel import Message
from hubfleet.updates.replica_locator import ReplicaLocator
from hubfleet.updates.replicator import UpdateReplicator

MAX_PENDING_COUNT = 8
MAX_LATER_COUNT = LIST_LENGTH - MAX_PENDING_COUNT - 1
"""How many later keys, pending or settled, a pending key may have."""


class ReportLostUpdate(Message, frozen=True):
    """Asks the coordinator to reject this update of the sender, of which no member has any data."""

    base_round: RoundNumber
    digest: Digest


class PendingKeys:
    def __init__(
        self,
        context: PeerContext,
        vector_store: VectorStore,
        replicator: UpdateReplicator,
        locator: ReplicaLocator,
        follower: Follower,
        state: DurableState,
        quorum_read: QuorumRead,
    ) -> None:
        self._context = context
        self._vector_store = vector_store
        self._replicator = replicator
        self._locator = locator
        self._follower = follower
        self._state = state
        self._quorum_read = quorum_read
        self._unreachable_rounds: set[int] = set()
        """The base rounds of the unreadable updates for which the latest search has found no replica."""

    def _list_unreadable_updates(self) -> dict[int, str]:
        """Return the ids by base round."""
        updates = self._vector_store.list_unreadable_updates()
        return {key[1]: update_id for key, update_id in updates.items() if key[0] == self._context.peer_id}

    def _list_pending_rounds(self) -> set[int]:
        held_rounds = {entry.manifest.base_round for entry in self._replicator.list_own()}
        return held_rounds.union(self._list_unreadable_updates())

    def _count_later_keys(self, base_round: int) -> int:
        settled = self._context.ledger.settled.list_later_base_rounds((self._context.peer_id, base_round))
        return len({*settled, *(item for item in self._list_pending_rounds() if item > base_round)})

    def _is_blocking(self, base_round: int) -> bool:
        return self._count_later_keys(base_round) >= MAX_LATER_COUNT

    async def wait_for_state_file(self, base_round: int) -> None:
        """Wait until the reserve covers base_round, which needs no write of its own. Raises UnavailableError."""
        state, min_round = self._state, base_round - MAX_PENDING_COUNT
        if not await state.changed.wait_until(
            lambda: state.saved and state.saved.acceptor.round > min_round,
            self._context.settings.request_timeout,
        ):
            raise UnavailableError(f"this peer has not stored round {min_round} yet; a retry is safe")

    def check_new_key(self, base_round: int) -> None:
        """Raise InvalidUpdateError or UnavailableError unless this peer can take an update of an open key."""
        pending_rounds, held_count = self._list_pending_rounds(), len(self._replicator.list_own())
        if base_round in self._list_unreadable_updates() and self._is_blocking(base_round):
            raise UnavailableError(  # A record that rejects it as lost may have been proposed.
                f"this peer cannot read its update for base round {base_round}, which has {MAX_LATER_COUNT} "
                "later ones; retry when it is committed or rejected"
            )
        if base_round in pending_rounds:
            return
        if base_round < (oldest_round := self._context.ledger.settled.oldest_base_round):
            raise InvalidUpdateError(
                f"base_round {base_round} has expired: max_staleness allows new updates from {oldest_round} on"
            )
        if self._count_later_keys(base_round) > MAX_LATER_COUNT:
            raise InvalidUpdateError(
                f"base_round {base_round} has expired: this peer has over {MAX_LATER_COUNT} later updates"
            )
        if held_count >= MAX_PENDING_COUNT:
            raise UnavailableError(
                f"{held_count} updates of this peer are still deferred, which is the limit; "
                "retry when one is committed or rejected"
            )
        pending_rounds -= self._unreachable_rounds.intersection(self._list_unreadable_updates())
        for pending_round in pending_rounds:
            if pending_round < base_round and self._is_blocking(pending_round):
                raise UnavailableError(
                    f"this peer's update for base round {pending_round} is still deferred, and has "
                    f"{MAX_LATER_COUNT} later ones, which is the limit; retry when it is committed or rejected"
                )
        result, ledger_round = self._quorum_read.result, self._context.ledger.round
        lowest_round = min({base_round, *pending_rounds})
        if ledger_round - lowest_round > MAX_LATER_COUNT and not (
            result and ledger_round >= result.highest_round
        ):
            raise UnavailableError(
                f"base round {lowest_round} is over {MAX_LATER_COUNT} rounds old, and this peer cannot count its "
                "later updates until it has caught up with a quorum; a retry is safe"
            )

    async def run(self) -> None:
        while True:
            await self._context.ledger_changed.wait()
            self._unreachable_rounds = {
                base_round
                for base_round, update_id in self._list_unreadable_updates().items()
                if self._is_blocking(base_round) and not await self._search_update(base_round, update_id)
            }

    async def _search_update(self, base_round: int, update_id: str) -> bool:
        """Return whether a peer confirms a copy. Report the update to the coordinator if it is lost."""
        context, follower = self._context, self._follower
        replicas, is_lost = await self._locator.find_replicas(update_id, (context.peer_id, base_round))
        if is_lost:
            request = ReportLostUpdate(base_round, bytes.fromhex(update_id.rpartition("-")[2]))
            await follower.heartbeat_received.wait_until(lambda: follower.live_heartbeat)
            assert follower.heartbeat is not None
            with suppress(OSError):  # The next commit repeats the report.
                await context.messenger.call(follower.heartbeat.coordinator, request, bool, may_forward=True)
        return bool(replicas)
