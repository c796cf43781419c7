"""Makes this peer store its quota of symbols of every round, or of its record if only that is retained (rule S9).

A peer encodes each round that it holds, and deletes its copy only afterwards. For any other round without enough
symbols, it has a replica encode them. That one refresh covers a missed round, a wiped disk, a damaged file, a new
member, a smaller roster, and the rounds from before the fleet had symbols.
"""

import asyncio
import logging
import math
from collections.abc import Sequence

from hubfleet.archive.archive import MAX_SCRUB_CYCLE_SECONDS, RECENT_ROUND_COUNT, Archive
from hubfleet.archive.replicas import compute_grace_period
from hubfleet.archive.symbol_file import SymbolFile, decode_file
from hubfleet.archive.symbol_quota import MIN_MEMBER_COUNT, compute_quota, needs_refresh
from hubfleet.archive.symbol_store import SEGMENT_ROUND_COUNT, SymbolStore, get_segment
from hubfleet.archive.symbol_surplus import SymbolSurplus
from hubfleet.archive.symbol_transfer import SymbolTransfer
from hubfleet.context import PeerContext
from hubfleet.dissemination.disseminator import ModelDisseminator
from hubfleet.errors import UnavailableError
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import Signal, get_time, run_concurrently
from hubfleet.store.round_store import RoundStore

logger = logging.getLogger(__name__)

REMOVAL_TIMEOUT_FACTOR = 20  # In failure timeouts.
MAX_DEFERRED_ROUND_COUNT = 4


class SymbolKeeper:
    def __init__(
        self,
        context: PeerContext,
        symbols: SymbolStore,
        transfer: SymbolTransfer,
        store: RoundStore,
        disseminator: ModelDisseminator,
        archive: Archive,
    ) -> None:
        self._context = context
        self._symbols = symbols
        self._transfer = transfer
        self._store = store
        self._disseminator = disseminator
        self._archive = archive
        self._surplus = SymbolSurplus(context, symbols, store, archive.space)
        self._failures: dict[int, tuple[float, float]] = {}
        """For each round whose latest attempt has failed, the times of the first failure and of the next attempt."""
        self._next_member_count, self._removal_deadline = 0, -math.inf
        self._removal_announced = Signal()
        self._rebuild_held_round = -1
        """The held round at the latest rebuild of an older one."""
        self._complete_segments: set[int] = set()
        """All their rounds have had the quota of _checked_member_count, at _checked_loss_count."""
        self._complete_round_count = 0
        """The same holds for all rounds below this one."""
        self._checked_member_count = self._checked_loss_count = 0

    def prepare_removal(self, next_member_count: int) -> None:
        """Use the quota of a roster of next_member_count, for as long as this call is repeated."""
        timeout = REMOVAL_TIMEOUT_FACTOR * self._context.settings.failure_timeout
        self._next_member_count, self._removal_deadline = next_member_count, get_time() + timeout
        self._surplus.prepare_removal(next_member_count)
        self._removal_announced.notify()

    def _get_member_count(self) -> int:
        count = len(self._context.roster.members)
        return min(count, self._next_member_count) if get_time() < self._removal_deadline else count

    def _is_below_quota(self, round_number: int, member_count: int) -> bool:
        is_retained = round_number >= self._context.roster.oldest_record_round
        return is_retained and needs_refresh(self._symbols.get_retained_count(round_number), member_count)

    def _is_missing(self, round_number: int) -> bool:
        """A disk below its reserve takes no symbols, so they never use the working space."""
        safe_count = self._surplus.get_safe_count(round_number)
        return not self._archive.space.state.is_low and (
            self._is_below_quota(round_number, self._get_member_count())
            or self._symbols.get_retained_count(round_number) < safe_count
        )

    def is_unencoded(self, open_round: int) -> bool:
        """Return whether the record of open_round counts this peer in unencoded_peer_count."""
        number = open_round - RECENT_ROUND_COUNT
        return self._is_below_quota(number, len(self._context.roster.members)) and not (
            self.is_pending(number) and self._store.list_models(number)
        )

    def is_incomplete(self, open_round: int) -> bool:
        """Likewise for incomplete_peer_count."""
        stop_round = open_round - RECENT_ROUND_COUNT
        has_quota = len(self._context.roster.members) >= MIN_MEMBER_COUNT
        return has_quota and self._count_complete_rounds(stop_round) < stop_round

    def _count_complete_rounds(self, stop_round: int) -> int:
        """Advance _complete_round_count towards stop_round. Each call examines at most one segment's rounds."""
        self._discard_outdated_checks()
        number = max(self._complete_round_count, self._context.roster.oldest_record_round)
        while get_segment(number) in self._complete_segments:
            number = get_segment(number) + SEGMENT_ROUND_COUNT
        stop_round = min(stop_round, number + SEGMENT_ROUND_COUNT)
        while number < stop_round and not self._is_below_quota(number, self._checked_member_count):
            number += 1
        self._complete_round_count = number
        return number

    def is_pending(self, round_number: int) -> bool:
        """Return whether the symbols of round_number are missing, and no attempt to store them has failed."""
        return self._is_missing(round_number) and round_number not in self._failures

    def _is_due(self, round_number: int) -> bool:
        _, retry_time = self._failures.get(round_number, (0.0, -math.inf))
        return self._is_missing(round_number) and get_time() >= retry_time

    def can_fetch(self) -> bool:
        """A lagging peer needs its link for the catch-up (promise P4)."""
        return self._archive.has_quorum_contact() and not self._disseminator.is_lagging

    async def run(self) -> None:
        try:
            await self._symbols.load()
        except OSError as error:  # The refresh writes the files again.
            logger.warning("cannot list the symbols: %s", error)
        self._surplus.start()
        await run_concurrently(
            [self._encode_new_rounds(), self._prune_files(), self._refresh_old_rounds(), self._scrub_files()]
        )

    async def _wait_for_next_round(self, held_round: int) -> None:
        if self._disseminator.held_round == held_round:
            await self._disseminator.held_changed.wait(self._archive.get_repair_interval())

    def _list_due_copies(self) -> list[int]:
        """Return the rounds whose symbols this peer should now encode from its own files, the oldest first."""
        store, held_round = self._store, self._disseminator.held_round
        rounds = {*store.recent_rounds, *range(held_round + 1 - RECENT_ROUND_COUNT, held_round + 1)}
        return [
            number
            for number in filter(self._is_due, sorted(rounds.union(self._surplus.safe_counts)))
            if number <= held_round
            and (
                store.list_models(number)
                or (store.has_record(number) and self._context.ledger.is_pruned(number))
            )
        ]

    def _needs_rebuild(self, round_number: int) -> bool:
        """Only _encode_new_rounds encodes such a round."""
        store = self._store
        return store.is_derived(round_number) and not any(
            map(store.cache.find_entry, store.list_models(round_number))
        )

    def _is_idle(self) -> bool:
        """Back-to-back rounds have the time for one rebuild each."""
        disseminator, estimator = self._disseminator, self._disseminator.idle_estimator
        is_unused = estimator.collection_seconds > 0 and self._rebuild_held_round < disseminator.held_round
        return is_unused and get_time() >= estimator.idle_time and not disseminator.expects_newer_round

    async def _encode_new_rounds(self) -> None:
        """A rebuild from the chain, as for the surplus after an outage, waits for the idle time. The copy stays."""
        estimator, deadline = self._disseminator.idle_estimator, math.inf
        while True:
            held_round, deferred = self._disseminator.held_round, []
            for number in self._list_due_copies():
                if self._needs_rebuild(number):
                    deferred.append(number)
                else:
                    await self._store_symbols([number], may_fetch=False)
            if not deferred:
                deadline = math.inf
                await self._wait_for_next_round(held_round)
                continue
            deadline = min(deadline, (now := get_time()) + estimator.max_delay_seconds)
            is_urgent = len(deferred) > MAX_DEFERRED_ROUND_COUNT or now < self._removal_deadline
            if is_urgent or self._store.is_space_short() or now >= deadline or self._is_idle():
                deadline, self._rebuild_held_round = math.inf, held_round
                await self._store_symbols(deferred[:1], may_fetch=False)
                if self._is_due(deferred[0]):  # Its first failure allows a retry at once.
                    await self._disseminator.held_changed.wait(self._context.heartbeat_interval)
            elif self._disseminator.held_round == held_round:
                idle_time = estimator.idle_time if estimator.idle_time > now else math.inf
                await self._disseminator.held_changed.wait(min(deadline, idle_time) - now)

    async def _prune_files(self) -> None:
        while True:
            held_round = self._disseminator.held_round
            try:
                await self._symbols.prune()
            except OSError as error:
                logger.warning("cannot remove pruned symbols: %s", error)
            await self._surplus.remove_obsolete()
            await self._wait_for_next_round(held_round)

    async def _refresh_old_rounds(self) -> None:
        """The order is random, so that the peers of a fleet do not all ask the replicas of one round."""
        context = self._context
        while True:
            await self._removal_announced.wait(
                self._archive.get_repair_interval() * context.rng.uniform(0.5, 1)
            )
            self._transfer.discard_encoded_files()
            segments = self._list_incomplete_segments()
            context.rng.shuffle(segments)
            for segment in segments:
                if self.can_fetch() and not self._archive.space.state.is_low:
                    await self._refresh_segment(segment)
                    await asyncio.sleep(0)  # A complete segment needs no I/O, and a history has many.

    def _get_stop_round(self) -> int:
        return self._disseminator.held_round + 1 - RECENT_ROUND_COUNT

    def _discard_outdated_checks(self) -> None:
        """A round stays complete until the quota rises or symbols are lost, so a pass skips the old history."""
        member_count, loss_count = self._get_member_count(), self._symbols.loss_count
        if member_count < self._checked_member_count or loss_count != self._checked_loss_count:
            self._complete_segments, self._complete_round_count = set(), 0
        self._checked_member_count, self._checked_loss_count = member_count, loss_count

    def _list_incomplete_segments(self) -> list[int]:
        self._discard_outdated_checks()
        first_segment = get_segment(self._context.roster.oldest_record_round)
        segments = range(first_segment, self._get_stop_round(), SEGMENT_ROUND_COUNT)
        is_needed = self._checked_member_count >= MIN_MEMBER_COUNT
        return [item for item in segments if item not in self._complete_segments] if is_needed else []

    async def _refresh_segment(self, segment: int) -> None:
        rounds = range(segment, min(segment + SEGMENT_ROUND_COUNT, self._get_stop_round()))
        due_rounds = [item for item in rounds if self._is_due(item) and not self._needs_rebuild(item)]
        self._context.rng.shuffle(due_rounds)
        await self._store_symbols(due_rounds, may_fetch=True)
        if len(rounds) == SEGMENT_ROUND_COUNT and not any(
            self._is_below_quota(number, self._checked_member_count) for number in rounds
        ):
            self._complete_segments.add(segment)

    async def _store_symbols(self, rounds: Sequence[int], may_fetch: bool) -> None:
        """rounds are of one segment, which takes the symbols of all its bare records in one write."""
        context, record_files = self._context, []
        if pruned_rounds := list(filter(context.ledger.is_pruned, rounds)):
            await self._symbols.verify_segment(get_segment(pruned_rounds[0]))
        for number in filter(self._is_due, rounds):
            if may_fetch and not self.can_fetch():
                break
            try:
                if file := await self._store_round(number, may_fetch):
                    record_files.append(file)
                self._failures.pop(number, None)
            except (OSError, UnavailableError) as error:
                self._record_failure(number, error)
        try:
            if record_files:
                await self._symbols.save_record_symbols(get_segment(rounds[0]), record_files)
        except OSError as error:
            for file in record_files:
                self._record_failure(file.round, error)

    async def _store_round(self, round_number: int, may_fetch: bool) -> SymbolFile | None:
        """Return the symbols of a bare record instead of storing them. Raises OSError or UnavailableError."""
        context = self._context
        await self._symbols.verify(round_number)
        if self._is_missing(round_number):
            needs_model = not context.ledger.is_pruned(round_number)
            symbol_count, content = await self._obtain_file(round_number, needs_model, may_fetch)
            if not needs_model:
                return decode_file(context, bytes(content), round_number, context.peer_id)
            await self._archive.space.measure_space()
            if self._is_missing(round_number):
                await self._symbols.save(round_number, symbol_count, content)
        return None

    def _record_failure(self, round_number: int, error: Exception) -> None:
        logger.debug("cannot store the symbols of round %d yet: %s", round_number, error)
        first_time, _ = self._failures.get(round_number, (get_time(), 0.0))
        # Back off, since each search for a lost round asks the whole fleet.
        delay = min(get_time() - first_time, compute_grace_period(self._context.settings))
        self._failures[round_number] = first_time, get_time() + delay

    async def _obtain_file(self, round_number: int, needs_model: bool, may_fetch: bool) -> tuple[int, Buffer]:
        """Return the symbol count and the content of a new file. Raises OSError or UnavailableError."""
        context, transfer = self._context, self._transfer
        member_count = max(MIN_MEMBER_COUNT, self._get_member_count())
        if commit := await transfer.find_commit(round_number, needs_model):
            electorate = context.roster.get_electorate(round_number)
            live_count = (commit.record.live_peers & electorate or electorate).bit_count()
            count = compute_quota(member_count, live_count / electorate.bit_count())
            count = max(count, self._surplus.get_safe_count(round_number))
            return count, await transfer.encode_copy(commit, context.peer_id, count, needs_model)
        if not may_fetch:
            raise UnavailableError("this peer has no complete copy")
        source, count = await transfer.find_encoder(round_number, needs_model), compute_quota(member_count)
        content = await transfer.fetch_file(source, round_number, needs_model, count)
        await context.disk.run(lambda: decode_file(context, content, round_number, context.peer_id))
        return count, content

    async def _scrub_files(self) -> None:
        """Verify every file once in MAX_SCRUB_CYCLE_SECONDS, in a random order so that restarts starve none."""
        symbols = self._symbols
        while True:
            await asyncio.sleep(self._archive.get_repair_interval())
            files = [(number, False) for number in symbols.file_counts]
            files += [(segment, True) for segment in symbols.segment_counts]
            for number, is_segment in self._context.rng.sample(files, len(files)):
                await (symbols.verify_segment(number) if is_segment else symbols.verify(number))
                await asyncio.sleep(
                    min(self._archive.get_repair_interval(), MAX_SCRUB_CYCLE_SECONDS / len(files))
                )
