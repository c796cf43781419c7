"""Keeps every saved round on five peers, and lets all others delete theirs (rule S9).

The first holder of a new round collects the confirmations of all five, and reports the round to
the coordinator. The next record then counts it as archived, which frees every copy in rounds/. From
there on, each holder checks on the others and repairs their losses. An archive copy is deleted only
after five other holders have each verified their own, or once an operator has pruned the round.
"""

import logging
from collections.abc import Iterable
from functools import partial

from hubfleet.context import PeerContext
from hubfleet.distribution.archive_copies import ArchiveCopies
from hubfleet.distribution.archive_holders import MAX_ROUNDS_PER_REQUEST, ArchiveHolders
from hubfleet.distribution.archive_progress import is_archived
from hubfleet.distribution.archive_space import ArchiveSpace
from hubfleet.distribution.history import History
from hubfleet.distribution.placement import Placement
from hubfleet.distribution.round_store import RoundStore
from hubfleet.distribution.spread import ModelSpread
from hubfleet.ledger.roster import Roster
from hubfleet.runtime.tasks import Signal, run_concurrently

logger = logging.getLogger(__name__)

RECENT_ROUND_COUNT = 2  # Kept on every peer, for neighbours that are slightly behind.
NEW_ROUND_WINDOW = 64
REPAIR_HEARTBEATS = 4
HAND_OVER_COPY_COUNT = 3  # Promise P2. The repair adds the other copies after the change.


class Archive:
    def __init__(
        self,
        context: PeerContext,
        store: RoundStore,
        spread: ModelSpread,
        history: History,
        placement: Placement,
    ) -> None:
        self.confirmed_rounds: dict[int, None] = {}
        """Rounds that all holders have confirmed to this peer, and that no record counts as archived yet."""
        self.confirmed_changed = Signal()
        self.space = ArchiveSpace(context, store)
        self._context = context
        self._store = store
        self._spread = spread
        self._history = history
        self._placement = placement
        self._holders = ArchiveHolders(context, history, placement)
        self._copies = ArchiveCopies(context, store, spread, history, self.space)
        context.roster_changed.subscribe(self._discard_confirmations)

    async def run(self) -> None:
        await run_concurrently(
            [
                self.space.run(),
                self._archive_new_rounds(),
                self._repair_old_rounds(),
                self._remove_pruned_rounds(),
                self._copies.run(),
            ]
        )

    async def hand_over(self, next_roster: Roster) -> list[int]:
        """Ask the running holders under next_roster to copy this peer's rounds, and confirm no later round.

        Return the rounds that too few of them have yet. They fetch those meanwhile, so call this again.
        """
        placement, missing_rounds = Placement(next_roster), []
        round_limit = self._copies.stop_confirming()
        stored_rounds = [*self._store.archived_rounds, *self._list_unarchived_copies(round_limit)]
        for rounds in self._split_retained_rounds(stored_rounds):
            holders = {number: self._holders.select_successors(number, placement) for number in rounds}
            counts = await self._holders.count_confirmations(holders, must_verify=False, is_pinned=True)
            missing_rounds += [
                number
                for number in rounds
                if counts[number] < min(HAND_OVER_COPY_COUNT, len(holders[number]) or 1)
            ]
        return missing_rounds

    def _list_unarchived_copies(self, round_limit: int) -> list[int]:
        """Return the rounds below round_limit that are whole in rounds/, and that no record counts as archived."""
        store, body = self._store, self._context.ledger.record.body
        return [
            number
            for number in store.recent_rounds
            if number < round_limit
            and not is_archived(body, number)
            and number not in store.archived_rounds
            and store.has_record(number)
            and store.list_models(number)
        ]

    def _split_retained_rounds(self, rounds: Iterable[int]) -> list[list[int]]:
        """Return the rounds that are not pruned, in groups that fit one request."""
        retained = [number for number in rounds if not self._history.is_pruned(number)]
        return [
            retained[start : start + MAX_ROUNDS_PER_REQUEST]
            for start in range(0, len(retained), MAX_ROUNDS_PER_REQUEST)
        ]

    def _discard_confirmations(self) -> None:
        """They may come from holders that the new roster has removed."""
        self.confirmed_rounds = {}

    def _list_unconfirmed_rounds(self) -> list[int]:
        record = self._context.ledger.record
        first_round = record.body.archived_round_count
        stop_round = min(self._spread.held_round + 1, first_round + NEW_ROUND_WINDOW)
        return [
            round_number
            for round_number in (*range(first_round, stop_round), *record.body.unarchived_rounds)
            if record.present
            and round_number not in self.confirmed_rounds
            and not self._history.is_pruned(round_number)
        ]

    async def _archive_new_rounds(self) -> None:
        context, spread = self._context, self._spread
        while True:
            held_round, body = spread.held_round, context.ledger.record.body
            self.confirmed_rounds = {
                number: None for number in self.confirmed_rounds if not is_archived(body, number)
            }
            rounds = list(filter(self._holders.is_first_holder, self._list_unconfirmed_rounds()))
            holders = {
                round_number: self._holders.select_holders(round_number, must_be_present=True)
                for round_number in rounds[:MAX_ROUNDS_PER_REQUEST]
            }
            if confirmed := await self._holders.collect_confirmations(holders, must_verify=True):
                self.confirmed_rounds.update(dict.fromkeys(confirmed))
                self.confirmed_changed.notify()
            for round_number in list(filter(self._is_obsolete, self._store.recent_rounds)):
                await self._copies.remove_round(round_number, self._is_obsolete)
            if spread.held_round == held_round:
                await spread.held_changed.wait(
                    context.heartbeat_interval * (1 if holders else REPAIR_HEARTBEATS)
                )

    def _is_left_to_holders(self, round_number: int) -> bool:
        is_recent = round_number > self._spread.held_round - RECENT_ROUND_COUNT
        return not is_recent and is_archived(self._context.ledger.record.body, round_number)

    def _is_obsolete(self, round_number: int) -> bool:
        """Return whether a copy in rounds/ can be deleted."""
        return (
            self._is_left_to_holders(round_number)
            and round_number not in self._store.archived_rounds
            and not self._spread.is_being_served(round_number)
        )

    def _get_pruned_limit(self) -> int:
        """A peer that is behind keeps the round that it holds, since a start without it would fence it."""
        return min(self._context.roster.pruned_round_count, self._spread.held_round)

    async def _remove_pruned_rounds(self) -> None:
        store, limit = self._store, 0
        changed = Signal(self._context.roster_changed, self._spread.held_changed)
        while True:
            await changed.wait_until(lambda: self._get_pruned_limit() > limit)  # noqa: B023
            limit = self._get_pruned_limit()
            rounds = [number for number in store.archived_rounds | store.recent_rounds if number < limit]
            for round_number in rounds:
                await self._copies.remove_round(round_number, self._history.is_pruned)
            if rounds:
                logger.info("deleted %d pruned rounds below round %d", len(rounds), limit)

    async def _repair_old_rounds(self) -> None:
        context, store = self._context, self._store
        while True:
            interval = max(REPAIR_HEARTBEATS * context.heartbeat_interval, context.settings.round_period / 2)
            # Once a roster has removed a holder, its rounds have fewer copies until they are repaired.
            await context.roster_changed.wait(interval * context.rng.uniform(0.5, 1))
            await self._holders.probe_excluded_peers()
            rounds = list(store.archived_rounds)
            if rounds:
                await self._copies.keep_round(context.rng.choice(rounds), context.peer_id, must_verify=True)
            # The holders of a round that stays unconfirmed may not know where to find it.
            rounds += self._list_unarchived_copies(context.ledger.record.body.archived_round_count)
            for group in self._split_retained_rounds(rounds):
                await self._repair_rounds(group)

    async def _repair_rounds(self, rounds: list[int]) -> None:
        holders = {number: self._holders.select_holders(number, must_be_present=False) for number in rounds}
        surplus = {
            round_number: holders[round_number]
            for round_number in await self._holders.collect_confirmations(holders, must_verify=False)
            if self._context.peer_id not in holders[round_number]
            and len(holders[round_number]) == self._placement.copy_count
            and self._is_left_to_holders(round_number)
        }
        await self._copies.release_rounds(
            surplus, partial(self._holders.collect_confirmations, surplus, must_verify=True)
        )
