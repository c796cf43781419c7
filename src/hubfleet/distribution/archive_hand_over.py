"""Before a change removes peers, has staying peers verify or fetch 3 copies of each affected round (promise P2)."""

import asyncio
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from itertools import islice

from hubfleet.context import PeerContext
from hubfleet.distribution.archive_holders import (
    MAX_ROUNDS_PER_REQUEST,
    ArchiveHolders,
    CopyState,
    list_keepers,
)
from hubfleet.distribution.history import Branch, History
from hubfleet.distribution.placement import MIN_COPY_COUNT, Placement
from hubfleet.distribution.spread import ModelSpread
from hubfleet.ledger.record import RoundNumber
from hubfleet.ledger.roster import Roster
from hubfleet.runtime.tasks import get_time, run_concurrently
from hubfleet.transport.channel import Message

MAX_CONCURRENT_REQUESTS = 256
PAGE_ROUND_COUNT = 2**15


class ListRounds(Message, frozen=True):
    """Answered with the rounds that the receiver stores, among the PAGE_ROUND_COUNT from first_round on."""

    first_round: RoundNumber
    branch: Branch
    """A round after branch.round is listed only if it is in archive/."""
    is_leaving: bool
    """The receiver must confirm no further copy."""


@dataclass(frozen=True)
class HandOverReport:
    """The removal loses nothing if all fields are empty. The lists are complete once pending_count is 0."""

    pending_count: int
    """Rounds that are still being verified or copied."""
    unavailable_rounds: list[int]
    """No reachable peer has an intact copy."""
    unplaced_rounds: list[int]
    """Fewer than MIN_COPY_COUNT staying peers are reachable and have disk space for them."""


class RoundHandOver:
    """One attempt to remove one set of peers. It ends with the next roster change, which releases the pins."""

    def __init__(
        self,
        context: PeerContext,
        history: History,
        holders: ArchiveHolders,
        placement: Placement,
        spread: ModelSpread,
        is_left_to_holders: Callable[[int], bool],
        skipped: frozenset[int],
    ) -> None:
        self._context = context
        self._history = history
        self._holders = holders
        self._placement = placement
        self._spread = spread
        self._last_round = 0
        self._is_left_to_holders = is_left_to_holders
        self._start_time = get_time()
        self._next_placement: Placement | None = None
        self._leaving: set[int] = set()
        self._unreachable = set(skipped)
        self._stored_by: dict[int, list[int]] = {}
        """For each round, the peers that have listed it."""
        self._affected: set[int] = set()
        self._pending: dict[int, None] = {}
        self._unavailable: list[int] = []
        self._unplaced: list[int] = []

    async def advance(self, next_roster: Roster) -> HandOverReport:
        """Work on the next MAX_ROUNDS_PER_REQUEST rounds for about one heartbeat. Call it until none is pending."""
        roster = self._context.roster
        if self._next_placement is None:
            # The record and the model of the latest round may not have reached the disks yet.
            self._last_round = max(0, self._spread.held_round, self._context.ledger.round - 1)
            self._leaving = roster.by_id.keys() - next_roster.by_id.keys()
            await self._list_rounds(sorted(roster.by_id.keys() - self._unreachable))
            self._next_placement = Placement(next_roster)
            self._add_rounds(
                filter(self._is_at_risk, range(roster.oldest_record_round, self._last_round + 1))
            )
        else:
            await self._list_rounds(sorted(self._leaving - self._unreachable))
        rounds = list(islice(self._pending, MAX_ROUNDS_PER_REQUEST))
        for number in rounds:
            if number not in self._stored_by:
                del self._pending[number]
                self._unavailable.append(number)
        await self._request_copies([number for number in rounds if number in self._pending])
        return HandOverReport(len(self._pending), sorted(self._unavailable), sorted(self._unplaced))

    def _add_rounds(self, rounds: Iterable[int]) -> None:
        for number in rounds:
            if number not in self._affected:
                self._affected.add(number)
                self._pending[number] = None

    async def _list_rounds(self, peer_ids: Iterable[int]) -> None:
        context, slots = self._context, asyncio.Semaphore(MAX_CONCURRENT_REQUESTS)

        async def ask_peer(peer_id: int) -> None:
            is_leaving = peer_id in self._leaving
            for start in range(
                context.roster.oldest_record_round, context.ledger.round + 2, PAGE_ROUND_COUNT
            ):
                request = ListRounds(start, self._history.get_branch(self._last_round), is_leaving)
                try:
                    async with slots:
                        rounds, _ = await self._history.call(peer_id, request, list[int])
                except OSError:
                    self._unreachable.add(peer_id)
                    return
                for number in rounds:
                    if peer_id not in (peers := self._stored_by.setdefault(number, [])):
                        peers.append(peer_id)
                self._add_rounds(rounds if is_leaving else ())

        await run_concurrently(map(ask_peer, peer_ids))

    def _is_at_risk(self, round_number: int) -> bool:
        """Return whether a round has too few copies, or an unreachable leaving peer may have one."""
        copy_count = len(self._stored_by.get(round_number, ()))
        if self._leaving.isdisjoint(self._unreachable):
            return copy_count < MIN_COPY_COUNT
        return (
            copy_count < self._placement.copy_count
            or not self._is_left_to_holders(round_number)
            or not self._leaving.isdisjoint(self._placement.select_holders(round_number, lambda _: True))
        )

    def _select_holders(self, round_number: int, is_able: Callable[[int], bool]) -> list[int]:
        """Prefer the peers that have the round, and among them its holders under the next roster."""

        def is_available(peer_id: int) -> bool:
            is_staying = peer_id in self._context.roster.by_id and peer_id not in self._leaving
            return is_staying and peer_id not in self._unreachable and is_able(peer_id)

        assert self._next_placement is not None
        successors = self._next_placement.select_holders(round_number, is_available)
        stored_by = filter(is_available, self._stored_by[round_number])
        stored_first = sorted(stored_by, key=lambda peer_id: peer_id not in successors)
        return list(dict.fromkeys(stored_first + successors))[:MIN_COPY_COUNT]

    async def _request_copies(self, rounds: list[int]) -> None:
        # A staying peer that has listed a round is asked to verify it, so a leaving one is the better hint.
        sources = {number: max(self._stored_by[number], key=self._leaving.__contains__) for number in rounds}
        results = await self._holders.request_copies(
            rounds, self._select_holders, verified_since=self._start_time, is_pinned=True, sources=sources
        )
        for number, states in results.items():
            self._unreachable.update(item for item, state in states.items() if state == CopyState.UNREACHABLE)
            if len(states) < MIN_COPY_COUNT:
                self._unplaced.append(number)
            elif set(states.values()) == {CopyState.NO_SOURCE}:
                self._unavailable.append(number)
            elif len(list_keepers(states)) < MIN_COPY_COUNT:
                continue
            del self._pending[number]
