"""Makes this peer store its quota of symbols of every retained round (rule S9).

A peer encodes each round that it holds, and deletes its copy only afterwards. For any other round without enough
symbols, it has a replica encode them. That one refresh covers a missed round, a wiped disk, a damaged file, a new
member, a smaller roster, and the rounds from before the fleet had symbols.
"""

import asyncio
import logging
import math

from hubfleet.archive.archive import MAX_SCRUB_CYCLE_SECONDS, RECENT_ROUND_COUNT, Archive
from hubfleet.archive.replicas import compute_grace_period
from hubfleet.archive.symbol_quota import MIN_MEMBER_COUNT, compute_quota, needs_refresh
from hubfleet.archive.symbol_store import SymbolStore, decode_file
from hubfleet.archive.symbol_transfer import SymbolTransfer
from hubfleet.context import PeerContext
from hubfleet.dissemination.disseminator import ModelDisseminator
from hubfleet.errors import UnavailableError
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import Signal, get_time, run_concurrently
from hubfleet.store.round_store import RoundStore

logger = logging.getLogger(__name__)

REMOVAL_TIMEOUT_FACTOR = 20  # In failure timeouts.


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
        self._failures: dict[int, tuple[float, float]] = {}
        """For each round whose latest attempt has failed, the times of the first failure and of the next attempt."""
        self._next_member_count, self._removal_deadline = 0, -math.inf
        self._removal_announced = Signal()

    def prepare_removal(self, next_member_count: int) -> None:
        """Use the quota of a roster of next_member_count, for as long as this call is repeated."""
        timeout = REMOVAL_TIMEOUT_FACTOR * self._context.settings.failure_timeout
        self._next_member_count, self._removal_deadline = next_member_count, get_time() + timeout
        self._removal_announced.notify()

    def _get_member_count(self) -> int:
        count = len(self._context.roster.members)
        return min(count, self._next_member_count) if get_time() < self._removal_deadline else count

    def _is_missing(self, round_number: int) -> bool:
        """A disk below its reserve takes no symbols, so they never use the working space."""
        return (
            needs_refresh(self._symbols.get_count(round_number), self._get_member_count())
            and not self._context.ledger.is_pruned(round_number)
            and not self._archive.space.state.is_low
        )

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
        await run_concurrently([self._encode_new_rounds(), self._refresh_old_rounds(), self._scrub_files()])

    async def _encode_new_rounds(self) -> None:
        context, disseminator = self._context, self._disseminator
        while True:
            held_round = disseminator.held_round
            try:
                await self._symbols.prune(context.ledger)
            except OSError as error:
                logger.warning("cannot remove pruned symbols: %s", error)
            rounds = {*self._store.recent_rounds, *range(held_round + 1 - RECENT_ROUND_COUNT, held_round + 1)}
            for number in filter(self._is_due, sorted(rounds)):
                if number <= held_round and self._store.list_models(number):
                    await self._store_symbols(number, may_fetch=False)
            if disseminator.held_round == held_round:
                await disseminator.held_changed.wait(self._archive.get_repair_interval())

    async def _refresh_old_rounds(self) -> None:
        """The order is random, so that the peers of a fleet do not all ask the replicas of one round."""
        context = self._context
        while True:
            await self._removal_announced.wait(
                self._archive.get_repair_interval() * context.rng.uniform(0.5, 1)
            )
            self._transfer.discard_encoded_files()
            stop_round = self._disseminator.held_round + 1 - RECENT_ROUND_COUNT
            rounds = list(filter(self._is_due, range(context.roster.pruned_round_count, stop_round)))
            context.rng.shuffle(rounds)
            for number in filter(self._is_due, rounds):
                if self.can_fetch():
                    await self._store_symbols(number, may_fetch=True)

    async def _store_symbols(self, round_number: int, may_fetch: bool) -> None:
        try:
            await self._symbols.verify(round_number)
            if self._is_missing(round_number):
                symbol_count, content = await self._obtain_file(round_number, may_fetch)
                await self._archive.space.measure_space()
                if self._is_missing(round_number):
                    await self._symbols.save(round_number, symbol_count, content)
            self._failures.pop(round_number, None)
        except (OSError, UnavailableError) as error:
            logger.debug("cannot store the symbols of round %d yet: %s", round_number, error)
            first_time, _ = self._failures.get(round_number, (get_time(), 0.0))
            # Back off, since each search for a lost round asks the whole fleet.
            delay = min(get_time() - first_time, compute_grace_period(self._context.settings))
            self._failures[round_number] = first_time, get_time() + delay

    async def _obtain_file(self, round_number: int, may_fetch: bool) -> tuple[int, Buffer]:
        """Return the symbol count and the content of a new file. Raises OSError or UnavailableError."""
        context, transfer = self._context, self._transfer
        member_count = max(MIN_MEMBER_COUNT, self._get_member_count())
        if commit := await transfer.find_commit(round_number):
            electorate = context.roster.get_electorate(round_number)
            live_count = (commit.record.live_peers & electorate or electorate).bit_count()
            count = compute_quota(member_count, live_count / electorate.bit_count())
            return count, await transfer.encode_copy(commit, context.peer_id, count)
        if not may_fetch:
            raise UnavailableError("this peer has no complete copy")
        source, count = await transfer.find_encoder(round_number), compute_quota(member_count)
        content = await transfer.fetch_file(source, round_number, count)
        await context.disk.run(lambda: decode_file(context, content, round_number, context.peer_id))
        return count, content

    async def _scrub_files(self) -> None:
        """Verify every file once in MAX_SCRUB_CYCLE_SECONDS, in a random order so that restarts starve none."""
        while True:
            await asyncio.sleep(self._archive.get_repair_interval())
            rounds = self._context.rng.sample(list(self._symbols.file_counts), len(self._symbols.file_counts))
            for number in rounds:
                await self._symbols.verify(number)
                await asyncio.sleep(
                    min(self._archive.get_repair_interval(), MAX_SCRUB_CYCLE_SECONDS / len(rounds))
                )
