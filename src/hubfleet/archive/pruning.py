"""Deletes rounds from this peer's disk, above all those that an operator has pruned.

A prune normally takes effect when its change commits. A commit needs disk space on a quorum, so the signed change
is also flooded over the overlay links, and a peer without working space acts on the signature alone.
"""

import asyncio
import logging
import math
from collections import deque
from collections.abc import Callable, Iterable
from contextlib import suppress

from hubfleet.archive.space import ArchiveSpace
from hubfleet.context import PeerContext
from hubfleet.dissemination.disseminator import ModelDisseminator
from hubfleet.ledger.change import Change, SignedChange
from hubfleet.ledger.ledger import Ledger
from hubfleet.overlay.links import Links
from hubfleet.runtime.tasks import Signal, get_time, run_concurrently
from hubfleet.store.round_store import RoundStore
from hubfleet.transport.channel import Channel, Message

logger = logging.getLogger(__name__)

ORDER_TIMEOUT_FACTOR = 10  # In failure timeouts.
MAX_FLOOD_ID_COUNT = 256


class PruneOrder(Message, frozen=True):
    """A change with pruned_round_count that has not committed yet."""

    change: SignedChange
    flood_id: int


def list_pruned_rounds(ledger: Ledger, rounds: Iterable[int]) -> list[int]:
    """Apply ledger.is_pruned only where it can hold, since rounds may have the whole history."""
    stop_round = max([ledger.roster.pruned_round_count, *(expiry.stop_round for expiry in ledger.expiries)])
    return (
        [number for number in rounds if number < stop_round and ledger.is_pruned(number)]
        if stop_round
        else []
    )


class Pruner:
    def __init__(
        self,
        context: PeerContext,
        links: Links,
        store: RoundStore,
        disseminator: ModelDisseminator,
        space: ArchiveSpace,
        get_space_error_count: Callable[[], int],
    ) -> None:
        """get_space_error_count returns how many writes that a vote needs have failed for a lack of space."""
        self.lock = asyncio.Lock()
        """Orders the deletions and the writes of the archive."""
        self._context = context
        self._links = links
        self._store = store
        self._disseminator = disseminator
        self._space = space
        self._get_space_error_count = get_space_error_count
        self._order: Change | None = None
        self._order_time = -math.inf
        self._flood_ids: deque[int] = deque(maxlen=MAX_FLOOD_ID_COUNT)
        self._order_changed = Signal()
        context.messenger.subscribe(PruneOrder, self._accept_order)

    async def run(self) -> None:
        await run_concurrently(
            [self._remove_pruned_rounds(), self._remove_expired_models(), self._free_working_space()]
        )

    def is_released(self, round_number: int) -> bool:
        """Return whether an operator has released the round, so that no copy of it may be made."""
        return not self.list_unreleased([round_number])

    def list_unreleased(self, rounds: Iterable[int]) -> list[int]:
        """Return those of rounds for which is_released is false. It computes the limits once for a whole archive."""
        roster = self._context.roster
        oldest_round = roster.oldest_record_round
        ordered_rounds = range(roster.pruned_round_count, self._get_ordered_round_count())
        return [number for number in rounds if number >= oldest_round and number not in ordered_rounds]

    def announce_change(self, signed: SignedChange) -> None:
        """Flood signed if it is a prune. Call this repeatedly, for as long as the operator waits for the commit."""
        context, change = self._context, signed.decode()
        is_repeated = (
            self._order == change and get_time() - self._order_time < context.settings.failure_timeout
        )
        if change.pruned_round_count and change.base_version <= context.roster.version and not is_repeated:
            with suppress(ValueError):  # The commit reports an invalid change.
                context.ledger.build_roster(signed)
                self._accept_order(None, PruneOrder(signed, context.rng.getrandbits(63)))

    def _accept_order(self, channel: Channel | None, order: PruneOrder) -> None:
        if order.flood_id in self._flood_ids:
            return
        self._flood_ids.append(order.flood_id)
        try:
            change = self._context.decode_change(order.change)
        except ValueError as error:
            logger.debug("ignoring a prune order: %s", error)
            return
        if self._count_ordered_rounds(change) >= max(1, self._get_ordered_round_count()):
            self._order, self._order_time = change, get_time()
            self._links.broadcast(order, channel)
            self._order_changed.notify()

    def _get_ordered_round_count(self) -> int:
        """An order that is no longer repeated ends, so that the archive repairs what an abandoned prune deleted."""
        max_age = ORDER_TIMEOUT_FACTOR * self._context.settings.failure_timeout
        is_current = get_time() - self._order_time < max_age
        return self._count_ordered_rounds(self._order) if self._order and is_current else 0

    def _count_ordered_rounds(self, change: Change) -> int:
        """Return 0 once change cannot commit. A peer with a full disk may be several roster versions behind.

        A later pin of one of its rounds has refused change, even if that pin has ended since.
        """
        ledger, round_count = self._context.ledger, change.pruned_round_count or 0
        if ledger.is_decided(change):
            return 0
        later_changes = (entry.signed.decode() for entry in ledger.changes[change.base_version :])
        pins = (number for item in later_changes for number in item.pins.values() if number is not None)
        return 0 if any(number < round_count for number in pins) else round_count

    async def remove_round(
        self, round_number: int, is_removable: Callable[[int], bool], keeps_record: bool = False
    ) -> None:
        """Delete a round if is_removable holds for it once no write of the archive is in progress."""
        async with self.lock:
            if is_removable(round_number):
                try:
                    await self._store.remove_round(round_number, keeps_record)
                except OSError as error:
                    logger.warning("cannot remove round %d: %s", round_number, error)

    async def _list_rounds_below(self, round_count: int) -> list[int]:
        async with self.lock:
            stored_rounds = self._store.archived_rounds | self._store.recent_rounds
            return sorted(number for number in stored_rounds if number < round_count)

    def _get_pruned_limits(self) -> tuple[int, int]:
        """Return the oldest rounds whose model and whose record stay.

        A peer that is behind keeps the round that it holds, since a start without it would fence it.
        """
        roster, held_round = self._context.roster, self._disseminator.held_round
        return min(roster.pruned_round_count, held_round), min(roster.oldest_record_round, held_round)

    async def _remove_pruned_rounds(self) -> None:
        changed, limits = Signal(self._context.roster_changed, self._disseminator.held_changed), (0, 0)
        while True:
            await changed.wait_until(lambda: self._get_pruned_limits() > limits)  # noqa: B023
            model_limit, record_limit = limits = self._get_pruned_limits()
            rounds = await self._list_rounds_below(model_limit)
            for round_number in rounds:
                await self.remove_round(round_number, lambda _: True, round_number >= record_limit)
            if rounds:
                logger.info("deleted %d pruned rounds below round %d", len(rounds), model_limit)
                await self._space.measure_space()

    def _is_expired(self, round_number: int) -> bool:
        """A slow peer may finish its download, or rounds could expire faster than it catches up (promise P4)."""
        server = self._disseminator.server
        return (
            round_number < min(self._disseminator.held_round, self._store.get_published_round())
            and self._store.has_model_files(round_number)
            and self._context.ledger.is_pruned(round_number)
            # A damaged copy serves no reader.
            and not (self._store.list_models(round_number) and server.is_being_served(round_number))
        )

    async def _remove_expired_models(self) -> None:
        """Apply keep_rounds to archive/. The copies in rounds/ are deleted once their records are archived."""
        context = self._context
        while True:
            await self._disseminator.held_changed.wait_until(lambda: context.ledger.expiries)
            for round_number in list_pruned_rounds(context.ledger, self._store.list_model_rounds()):
                if round_number in self._store.archived_rounds:
                    await self.remove_round(round_number, self._is_expired, keeps_record=True)
            await self._disseminator.held_changed.wait(self._disseminator.server.retention_seconds)

    async def _free_working_space(self) -> None:
        """Delete the oldest models of a pending prune, and only as many as its commit needs.

        statvfs does not show a user's quota, so a failed write costs one model even if there seems to be space.
        """
        space, error_count = self._space, 0
        while True:
            if not self._get_ordered_round_count():
                await self._order_changed.wait_until(self._get_ordered_round_count)
                error_count = self._get_space_error_count()
            await space.measure_space()
            has_failed = self._get_space_error_count() > error_count
            round_count = min(self._get_ordered_round_count(), self._disseminator.held_round)
            for number in await self._list_rounds_below(round_count):
                if (has_failed or space.lacks_working_space) and self._store.list_models(number):
                    has_failed = False
                    logger.warning("deleting the model of round %d to commit the pending prune", number)
                    await self.remove_round(number, self.is_released, keeps_record=True)
                    await space.measure_space()
            error_count = self._get_space_error_count()
            await self._order_changed.wait(self._context.heartbeat_interval)
