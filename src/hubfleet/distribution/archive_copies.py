"""This peer's archive copies: it confirms them to others, fetches missing ones, and deletes them."""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable, Collection

from hubfleet.context import PeerContext
from hubfleet.distribution.archive_holders import MAX_ROUNDS_PER_REQUEST, KeepRounds, KeptRounds
from hubfleet.distribution.archive_space import ArchiveSpace
from hubfleet.distribution.history import History
from hubfleet.distribution.round_store import RoundStore
from hubfleet.distribution.spread import ModelSpread
from hubfleet.errors import PrunedError, UnavailableError
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import Signal, get_time
from hubfleet.transport.channel import RefusedError
from hubfleet.transport.messenger import Reply

logger = logging.getLogger(__name__)

MAX_RETRY_HEARTBEATS = 150
HAND_OVER_ROUND_COUNT = 4
"""A hand-over that is not repeated counts as abandoned after the time of this many rounds."""


class ArchiveCopies:
    def __init__(
        self,
        context: PeerContext,
        store: RoundStore,
        spread: ModelSpread,
        history: History,
        space: ArchiveSpace,
    ) -> None:
        self._context = context
        self._store = store
        self._spread = spread
        self._history = history
        self._space = space
        self._missing: dict[int, int] = {}  # Rounds to fetch, and a peer that may have each.
        self._missing_changed = Signal()
        self._failed_fetches: dict[int, dict[int, tuple[float, float]]] = {}
        """For each round and source that did not deliver it, the time of the next attempt and its delay."""
        self._released: set[int] = set()
        self._pinned: set[int] = set()
        self._lag_limit: int | None = None
        self._hand_over_limit = 0
        self._hand_over_end_time = -math.inf
        self._write_failure_time = -math.inf
        self._lock = asyncio.Lock()  # Orders this peer's confirmations and deletions.
        context.messenger.serve(KeepRounds, self._serve_keep_rounds)
        context.roster_changed.subscribe(self._on_roster_changed)

    def _on_roster_changed(self) -> None:
        self._hand_over_end_time = -math.inf
        self._pinned.clear()
        self._released.clear()  # The confirmations may come from holders that are removed now.

    def stop_confirming(self) -> int:
        """Confirm no round from the returned number on, since this peer is about to leave the roster."""
        settings = self._context.settings
        if get_time() > self._hand_over_end_time:
            self._hand_over_limit = self._spread.held_round + 1
        round_seconds = settings.round_period + settings.collect_timeout + settings.failure_timeout
        self._hand_over_end_time = get_time() + HAND_OVER_ROUND_COUNT * round_seconds
        return self._hand_over_limit

    def _get_round_limit(self) -> int | None:
        """A lagging peer skips rounds and has no bandwidth to fetch them, so they would stay unconfirmed."""
        if not self._spread.is_lagging:
            self._lag_limit = None
        elif self._lag_limit is None:
            self._lag_limit = max(self._store.archived_rounds, default=-1) + 1
        limits = self._lag_limit, self._space.state.round_limit
        return min((limit for limit in limits if limit is not None), default=None)

    def _select_rounds(self, request: KeepRounds) -> tuple[list[int], int | None]:
        """Return those of the requested rounds that this peer agrees to hold, and its round limit.

        A pinned request is for a change that keeps this peer. If that commits, this peer's removal does not.
        """
        limit = self._get_round_limit()
        if get_time() <= self._hand_over_end_time and not request.is_pinned:
            limit = self._hand_over_limit
        elif limit is None or request.known_round_limit == limit:
            return list(request.rounds), limit
        return [number for number in request.rounds if number < limit], limit

    async def remove_round(self, round_number: int, is_removable: Callable[[int], bool]) -> None:
        """Delete a round if is_removable holds for it once no confirmation is in progress."""
        async with self._lock:
            if is_removable(round_number):
                try:
                    await self._store.remove_round(round_number)
                except OSError as error:
                    logger.warning("cannot remove round %d: %s", round_number, error)

    async def release_rounds(
        self, rounds: Collection[int], collect_confirmations: Callable[[], Awaitable[list[int]]]
    ) -> None:
        """Delete those of rounds that collect_confirmations returns, as verified by all other holders.

        A round that this peer confirms meanwhile stays. Peers that disagree on the holders, as after a
        roster change or with low disks, could otherwise each delete on the word of the other.
        """
        self._released = set(rounds) - self._pinned
        for round_number in await collect_confirmations():
            await self.remove_round(round_number, lambda number: number in self._released)

    async def _serve_keep_rounds(self, sender: int, request: KeepRounds, payload: Buffer) -> Reply:
        context = self._context
        self._history.check_lineage(request.lineage_id)
        if request.is_pinned:
            self._pinned.update(request.rounds)
            self._released.difference_update(request.rounds)
        if request.must_verify and request.rounds and max(request.rounds) > self._spread.held_round:
            # The usual case for a new round: it is about to arrive through the spread.
            await self._spread.held_changed.wait_until(
                lambda: self._spread.held_round >= max(request.rounds), context.heartbeat_interval
            )
        rounds, round_limit = self._select_rounds(request)
        kept = {number for number in rounds if await self.keep_round(number, sender, request.must_verify)}
        has_failed_recently = get_time() - self._write_failure_time < 4 * context.settings.failure_timeout
        if has_failed_recently and (len(kept) < len(request.rounds) or not request.rounds):
            raise RefusedError("this peer cannot write to its archive")
        return KeptRounds(kept, round_limit), b""

    async def keep_round(self, round_number: int, source: int, must_verify: bool) -> bool:
        """Return whether the round is in the archive here. If it is not, have it fetched from source."""
        if self._history.is_pruned(round_number):
            return False
        if self._store.is_archived(round_number) and not must_verify:
            return True
        async with self._lock:
            self._released.discard(round_number)
            if commit := await self._history.verify_round(round_number):
                try:
                    if not self._store.is_archived(round_number):
                        await self._store.move_to_archive(commit)
                except OSError:
                    self._write_failure_time = get_time()
                    return False
                return True
        retry_time, _ = self._failed_fetches.get(round_number, {}).get(source, (-math.inf, 0.0))
        has_room = len(self._missing) < MAX_ROUNDS_PER_REQUEST
        if round_number <= self._spread.held_round and has_room and retry_time <= get_time():
            self._missing[round_number] = source
            self._missing_changed.notify()
        return False

    async def run(self) -> None:
        """Fetch one round at a time, so that repair after a large loss cannot swamp a link."""
        while True:
            await self._missing_changed.wait_until(lambda: self._missing)
            round_number, source = next(iter(self._missing.items()))
            try:
                await self._fetch_round(round_number, source)
                self._failed_fetches.pop(round_number, None)
            except PrunedError:
                self._failed_fetches.pop(round_number, None)
            except UnavailableError as error:
                logger.info("cannot archive round %d yet: %s", round_number, error)
                self._delay_fetch(round_number, source)
            except OSError as error:
                logger.warning("cannot write round %d to the archive: %s", round_number, error)
                self._write_failure_time = get_time()
                await asyncio.sleep(self._context.heartbeat_interval)
            del self._missing[round_number]

    async def _fetch_round(self, round_number: int, source: int) -> None:
        commit = await self._history.fetch_commit(round_number, [source])
        model = await self._history.fetch_model(commit, [source], is_repair=True)
        async with self._lock:
            self._history.check_retained(round_number)
            await self._store.save_commit(commit)
            await self._store.save_model(round_number, commit.record.body.model.sha256, model)
            await self._store.move_to_archive(commit)
        if round_number < self._spread.held_round:
            # A prune that committed during the writes has not listed this round for deletion.
            await self.remove_round(round_number, self._history.is_pruned)

    def _delay_fetch(self, round_number: int, source: int) -> None:
        """Back off, since each search for a lost round asks the whole fleet."""
        failures = self._failed_fetches.setdefault(round_number, {})
        heartbeat_interval = self._context.heartbeat_interval
        _, delay = failures.get(source, (0.0, heartbeat_interval / 4))
        delay = min(2 * delay, MAX_RETRY_HEARTBEATS * heartbeat_interval)
        failures[source] = get_time() + delay, delay
