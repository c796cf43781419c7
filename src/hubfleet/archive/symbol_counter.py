"""Counts the symbols in the fleet: for an audit, for a restoration, and before a removal uses up their margin."""

import itertools
from collections.abc import Iterable
from typing import Annotated

import msgspec
import numpy as np

from hubfleet.archive.archive import RECENT_ROUND_COUNT
from hubfleet.archive.drain import MAX_CONCURRENT_REQUESTS
from hubfleet.archive.history import Branch, History
from hubfleet.archive.symbol_keeper import SymbolKeeper
from hubfleet.archive.symbol_quota import MIN_MEMBER_COUNT, compute_margins
from hubfleet.archive.symbol_store import SymbolStore, get_segment
from hubfleet.archive.symbol_transfer import SymbolCount
from hubfleet.context import PeerContext
from hubfleet.ledger.bitmap import list_bits
from hubfleet.ledger.roster import Roster
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import collect_responses
from hubfleet.store.round_store import RoundStore
from hubfleet.transport.channel import Message
from hubfleet.transport.messenger import Reply

PAGE_ROUND_COUNT = 2048


class VerifySymbols(Message, frozen=True):
    """Answered with the number of symbols of branch.round that the receiver has just verified."""

    branch: Branch
    needs_model: bool = True
    """False counts the symbols of the record."""


class PrepareSymbols(Message, frozen=True):
    """Announces a removal. Answered with the SymbolCounts of the round_count rounds up to branch.round."""

    branch: Branch
    round_count: Annotated[int, msgspec.Meta(ge=1, le=PAGE_ROUND_COUNT)]
    next_member_count: Annotated[int, msgspec.Meta(ge=MIN_MEMBER_COUNT, le=2**16)] | None
    """None if the receiver leaves."""


class SymbolCounts(msgspec.Struct, frozen=True, array_like=True):
    runs: list[tuple[SymbolCount, int]]
    """A symbol count, and the number of consecutive rounds that have it."""
    is_refreshing: bool
    """Whether some of the counts are going to rise."""


class SymbolMargin(msgspec.Struct, frozen=True):
    symbol_count: int
    margin: int | None
    """See compute_margins. None in a fleet that needs no symbols."""


class SymbolCounter:
    def __init__(
        self,
        context: PeerContext,
        symbols: SymbolStore,
        keeper: SymbolKeeper,
        store: RoundStore,
        history: History,
    ) -> None:
        self._context = context
        self._symbols = symbols
        self._keeper = keeper
        self._store = store
        self._history = history
        context.messenger.serve(VerifySymbols, self._serve_verification)
        context.messenger.serve(PrepareSymbols, self._serve_preparation)

    async def _serve_verification(self, sender: int, request: VerifySymbols, payload: Buffer) -> Reply:
        self._history.check_branch(request.branch)
        self._store.check_responsive()
        await self._symbols.verify(round_number := request.branch.round)
        if not request.needs_model:
            await self._symbols.verify_segment(get_segment(round_number))
        return self._symbols.get_count(round_number, request.needs_model), b""

    async def _serve_preparation(self, sender: int, request: PrepareSymbols, payload: Buffer) -> Reply:
        self._history.check_branch(request.branch)
        if request.next_member_count:
            self._keeper.prepare_removal(request.next_member_count)
        rounds = range(request.branch.round + 1 - request.round_count, request.branch.round + 1)
        groups = itertools.groupby(map(self._symbols.get_retained_count, rounds))
        is_refreshing = self._keeper.can_fetch() and any(map(self._keeper.is_pending, rounds))
        return SymbolCounts([(count, len(list(group))) for count, group in groups], is_refreshing), b""

    async def count_symbols(
        self, round_number: int, peer_ids: Iterable[int], needs_model: bool
    ) -> dict[int, int]:
        """Return the verified symbol count of each of peer_ids that answers. Raises PrunedError."""
        self._history.check_retained(round_number, needs_model)
        request = VerifySymbols(self._history.get_branch(round_number), needs_model)

        async def fetch_count(peer_id: int) -> int:
            return (await self._history.call(peer_id, request, int))[0]

        return await collect_responses(peer_ids, fetch_count, MAX_CONCURRENT_REQUESTS)

    async def measure_margin(self, round_number: int) -> SymbolMargin:
        """Measure the record alone if the model is pruned. Raises PrunedError if the record is too.

        A member that is not live or does not answer counts as having no symbols.
        """
        ledger = self._context.ledger
        peer_ids = list_bits(ledger.expected_peers | ledger.promised)
        counts = await self.count_symbols(round_number, peer_ids, not ledger.is_pruned(round_number))
        column = np.array([[counts.get(peer_id, 0)] for peer_id in ledger.roster.by_id], np.uint16)
        margin = int(compute_margins(column)[0]) if len(column) >= MIN_MEMBER_COUNT else None
        return SymbolMargin(int(column.sum()), margin)

    async def prepare_removal(self, next_roster: Roster, skipped: frozenset[int]) -> int:
        """Return the number of rounds whose margin next_roster lowers to below 0, while a refresh can raise it."""
        ledger, round_count = self._context.ledger, 0
        rounds = range(ledger.roster.oldest_record_round, ledger.round + 1 - RECENT_ROUND_COUNT)
        peer_ids = [item for item in list_bits(ledger.expected_peers) if item not in skipped]
        if len(next_roster.members) >= MIN_MEMBER_COUNT:
            for start in range(0, len(rounds), PAGE_ROUND_COUNT):
                round_count += await self._prepare_page(
                    rounds[start:][:PAGE_ROUND_COUNT], peer_ids, next_roster
                )
        return round_count

    async def _prepare_page(self, rounds: range, peer_ids: list[int], next_roster: Roster) -> int:
        """Removes the peers that do not answer from peer_ids, so that each costs one timeout."""
        roster, branch = self._context.roster, self._history.get_branch(rounds[-1])

        async def fetch_counts(peer_id: int) -> SymbolCounts:
            member_count = len(next_roster.members) if peer_id in next_roster.by_id else None
            request = PrepareSymbols(branch, len(rounds), member_count)
            return (await self._history.call_or_dial(peer_id, request, SymbolCounts))[0]

        def count_rounds_at_risk() -> int:
            counts = np.zeros((next_roster.id_count, len(rounds)), np.uint16)
            for peer_id, answer in answers.items():
                start = 0
                for count, length in answer.runs:
                    counts[peer_id, start : (start := start + length)] = count
            margins, next_margins = (
                compute_margins(counts[list(item.by_id)]) for item in (roster, next_roster)
            )
            return int((next_margins < np.minimum(margins, 0)).sum())

        answers = await collect_responses(peer_ids, fetch_counts, MAX_CONCURRENT_REQUESTS)
        peer_ids[:] = answers
        is_refreshing = any(answers[item].is_refreshing for item in answers.keys() & next_roster.by_id.keys())
        return await self._context.disk.run(count_rounds_at_risk) if is_refreshing else 0
