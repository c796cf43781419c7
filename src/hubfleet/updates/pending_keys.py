"""Keeps the keys of this peer's unsettled updates open, however late they arrive (promise P3).

Only later keys of the same owner close a key (ledger/settled_lists.py), so the owner limits those. Its state file
lists each key before the acknowledgement, so neither a power loss nor a deleted update file makes it forget one. After
a wipe or a restore, every round up to that of its incarnation counts as a key: the earlier stores had no higher one.
An update that is too old by this count may repeat one that the peer has forgotten, so the members are asked about it.

An update that this peer cannot read holds up its later ones only while a peer confirms a copy.
Once no store of this peer can take it again, it is settled as lost if every member confirms that it has no data. If
some member is silent, the key stays open until the later ones close it.
"""

from collections.abc import Iterable
from contextlib import suppress

from hubfleet.aggregation.vector_store import VectorStore
from hubfleet.consensus.follower import Follower
from hubfleet.consensus.registry import get_incarnation_round
from hubfleet.consensus.state import DurableState
from hubfleet.context import PeerContext
from hubfleet.errors import InvalidUpdateError, UnavailableError
from hubfleet.ledger.record import Digest, RoundNumber, Update
from hubfleet.ledger.settled_lists import LIST_LENGTH
from hubfleet.store.round_store import compute_disk_timeout
from hubfleet.transport.channel import Message
from hubfleet.updates.replica_locator import ReplicaLocator
from hubfleet.updates.replicator import UpdateReplicator

MAX_PENDING_COUNT = 8
MAX_LATER_COUNT = LIST_LENGTH - MAX_PENDING_COUNT - 1
"""How many later keys, pending, settled or forgotten, a pending key may have. The rest of the list is a reserve for
keys that a store of version 5 or earlier has forgotten."""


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
    ) -> None:
        self._context = context
        self._vector_store = vector_store
        self._replicator = replicator
        self._locator = locator
        self._follower = follower
        self._state = state
        self._unreachable_rounds: set[int] = set()
        """The base rounds of the unreadable updates for which the latest search has found no replica."""
        self._unconfirmed_rounds: set[int] = set()

    def _list_unreadable_updates(self) -> dict[int, str]:
        """Return the ids by base round."""
        updates = self._vector_store.list_unreadable_updates()
        return {key[1]: update_id for key, update_id in updates.items() if key[0] == self._context.peer_id}

    def _list_pending_rounds(self) -> set[int]:
        held_rounds = {entry.manifest.base_round for entry in self._replicator.list_own()}
        return held_rounds.union(self._list_unreadable_updates())

    def _get_last_unknown_round(self) -> int:
        """Return the highest base round that an earlier store of this peer may have taken, or -1."""
        ledger, incarnation = self._context.ledger, self._state.incarnation
        # A recovery may have abandoned the round of the incarnation.
        return min(ledger.round, ledger.round if incarnation is None else get_incarnation_round(incarnation))

    def _list_later_rounds(self, base_round: int, own_rounds: Iterable[int]) -> set[int]:
        """Return the rounds above base_round whose keys are in own_rounds, settled, or possibly of an earlier store."""
        ledger = self._context.ledger
        return {
            *ledger.settled.list_later_base_rounds((self._context.peer_id, base_round)),
            *range(base_round + 1, self._get_last_unknown_round() + 1),
            *(item for item in own_rounds if base_round < item <= ledger.round),
        }

    def _count_later_keys(self, base_round: int, *new_rounds: int) -> int:
        own_rounds = {*self._list_pending_rounds(), *self._state.own_base_rounds, *new_rounds}
        return len(self._list_later_rounds(base_round, own_rounds))

    def _is_refusal_permanent(self, base_round: int) -> bool:
        """Return whether this peer refuses base_round without a replica, even after it loses all update files."""
        state, key = self._state, (self._context.peer_id, base_round)
        saved_rounds = filter(state.has_saved_base_round, state.own_base_rounds)
        return (
            state.incarnation is not None
            and len(set(self._context.ledger.settled.list_later_base_rounds(key))) > MAX_LATER_COUNT
            and len(self._list_later_rounds(base_round, saved_rounds)) > MAX_LATER_COUNT
            and state.saved is not None
            and state.saved.acceptor.round - 1 - base_round > MAX_LATER_COUNT
        )

    async def save_key(self, base_round: int) -> None:
        """Return once the state file lists base_round, or its key is closed. Raises UnavailableError."""
        state, settings = self._state, self._context.settings
        state.own_base_rounds.add(base_round)
        if not state.has_saved_base_round(base_round):
            state.request_save()
        if not await state.changed.wait_until(
            lambda: state.has_saved_base_round(base_round) or base_round not in state.own_base_rounds,
            settings.request_timeout if state.storage_error else compute_disk_timeout(settings),
        ):
            raise UnavailableError(
                f"this peer's state file does not list base round {base_round} yet; a retry is safe"
            )

    async def confirm_repetition(self, update: Update) -> bool:
        """Return whether to take an update that is too old to be new, since this peer may have lost its file.

        A replica or the real number of later keys decides. If the members show neither, and an earlier store may have
        taken the update, only a round can give the answer: see check_acknowledgement.
        """
        base_round, settled = update.base_round, self._context.ledger.settled
        is_in_window = base_round >= settled.oldest_base_round
        if (
            not settled.is_open(update.key)
            or (base_round > self._get_last_unknown_round() and base_round not in self._state.own_base_rounds)
            or base_round in self._list_pending_rounds()
            or (is_in_window and self._count_later_keys(base_round) <= MAX_LATER_COUNT)
        ):
            return False
        replicas, is_lost, later_rounds = await self._locator.find_replicas(update.id, update.key, True)
        if replicas:
            return True
        if is_lost:
            later_rounds.update(item for item in self._state.own_base_rounds if item > base_round)
            return is_in_window and len(later_rounds) <= MAX_LATER_COUNT
        if base_round > self._get_last_unknown_round():
            return False  # The state file lists a round of each restart, whether or not it has an update.
        self._unconfirmed_rounds = {base_round, *self._unconfirmed_rounds & self._list_pending_rounds()}
        return True

    def check_acknowledgement(self, base_round: int) -> None:
        """Raise UnavailableError for a pending update that the unknown later keys of silent members could close."""
        if base_round in self._unconfirmed_rounds:
            raise UnavailableError(
                f"base round {base_round} precedes a wipe or a copy of this peer's store, and a member that may "
                "hold an update for it is silent; retry when it is committed or rejected"
            )

    def check_new_key(self, base_round: int, is_repetition: bool) -> None:
        """Raise InvalidUpdateError or UnavailableError unless this peer can take an update of an open key.

        is_repetition is the result of confirm_repetition.
        """
        pending_rounds, held_count = self._list_pending_rounds(), len(self._replicator.list_own())
        is_over_limit = not is_repetition and self._count_later_keys(base_round) > MAX_LATER_COUNT
        if is_over_limit and base_round in self._list_unreadable_updates():
            raise UnavailableError(  # A record that rejects it as lost may have been proposed.
                f"this peer cannot read its update for base round {base_round}, which has over {MAX_LATER_COUNT} "
                "later ones; retry when it is committed or rejected"
            )
        if base_round in pending_rounds:
            return
        oldest_round = self._context.ledger.settled.oldest_base_round
        if base_round < oldest_round and not is_repetition:
            raise InvalidUpdateError(
                f"base_round {base_round} has expired: max_staleness allows new updates from {oldest_round} on"
            )
        if is_over_limit and self._state.incarnation is None:
            raise UnavailableError(
                f"base round {base_round} is over {MAX_LATER_COUNT} rounds old, and this peer cannot count its "
                "later updates until a quorum has answered its new store; a retry is safe"
            )
        if is_over_limit:
            raise InvalidUpdateError(
                f"base_round {base_round} has expired: this peer has over {MAX_LATER_COUNT} later updates, "
                "counting any from before its store was wiped or copied; train on the latest model"
            )
        if held_count >= MAX_PENDING_COUNT:
            raise UnavailableError(
                f"{held_count} updates of this peer are still deferred, which is the limit; "
                "retry when one is committed or rejected"
            )
        unreachable_rounds = self._unreachable_rounds.intersection(self._list_unreadable_updates())
        for pending_round in pending_rounds - unreachable_rounds:
            later_count = self._count_later_keys(pending_round, base_round)
            if pending_round < base_round and later_count > MAX_LATER_COUNT:
                raise UnavailableError(
                    f"this peer's update for base round {pending_round} is still deferred, and has "
                    f"{MAX_LATER_COUNT} later ones, which is the limit, counting one for each round before "
                    "its store was wiped or copied; retry when it is committed or rejected"
                )

    async def run(self) -> None:
        while True:
            await self._context.ledger_changed.wait()
            self._unreachable_rounds = {
                base_round
                for base_round, update_id in self._list_unreadable_updates().items()
                if self._count_later_keys(base_round) >= MAX_LATER_COUNT
                and not await self._search_update(base_round, update_id)
            }

    async def _search_update(self, base_round: int, update_id: str) -> bool:
        """Return whether a peer confirms a copy. Report the update to the coordinator if it is lost."""
        context, follower = self._context, self._follower
        may_report = self._is_refusal_permanent(base_round)  # No resubmission can overlap the search.
        replicas, is_lost, _ = await self._locator.find_replicas(update_id, (context.peer_id, base_round))
        if is_lost and may_report:
            request = ReportLostUpdate(base_round, bytes.fromhex(update_id.rpartition("-")[2]))
            await follower.heartbeat_received.wait_until(lambda: follower.live_heartbeat)
            assert follower.heartbeat is not None
            with suppress(OSError):  # The next commit repeats the report.
                await context.messenger.call(follower.heartbeat.coordinator, request, bool, may_forward=True)
        return bool(replicas)
