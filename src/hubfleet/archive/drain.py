"""Before a change removes peers, has staying peers verify or fetch the copies of each affected round (promise P2)."""

import asyncio
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from itertools import islice

from hubfleet.archive.history import Branch, History
from hubfleet.archive.placement import MIN_COPY_COUNT, ReplicaPlacement
from hubfleet.archive.replicas import (
    MAX_ROUNDS_PER_REQUEST,
    ArchiveReplicas,
    CopyState,
    list_confirmed_replicas,
)
from hubfleet.archive.symbol_quota import MIN_MEMBER_COUNT
from hubfleet.context import PeerContext
from hubfleet.dissemination.disseminator import ModelDisseminator
from hubfleet.ledger.record import RoundNumber
from hubfleet.ledger.roster import Roster
from hubfleet.runtime.tasks import get_time, run_concurrently
from hubfleet.transport.channel import Message

MAX_CONCURRENT_REQUESTS = 256
PAGE_ROUND_COUNT = 2**15
STAGED_ROUND_COUNT = 2
"""A majority of the new roster stores the round of the change and its parent (rule S1)."""


class ListRounds(Message, frozen=True):
    """Answered with the rounds that the receiver stores, among the PAGE_ROUND_COUNT from first_round on."""

    first_round: RoundNumber
    branch: Branch
    """A round after branch.round is listed only if it is in archive/."""
    is_leaving: bool
    """The receiver must confirm no further copy."""
    is_pinned: bool = False
    """List only the rounds that the receiver has pinned. A restart forgets the pins."""


@dataclass(frozen=True)
class DrainReport:
    """The removal loses nothing if all fields are empty. The lists are complete once pending_count is 0."""

    pending_count: int
    """Rounds that are still being verified or copied."""
    unavailable_rounds: list[int]
    """No reachable peer has an intact copy."""
    unplaced_rounds: list[int]
    """Fewer than MIN_COPY_COUNT staying peers are reachable and can store them."""
    absent_rounds: tuple[int, ...] = ()
    """The unavailable_rounds that no member has listed. It is empty unless every member has answered."""


def _compute_safe_copy_count(roster: Roster) -> int:
    """Return the copies that a removal waits for, if so many peers take them. A small fleet has no symbols."""
    minority_size = len(roster.members) - roster.quorum_size
    return (
        max(MIN_COPY_COUNT, minority_size + 1) if len(roster.members) < MIN_MEMBER_COUNT else MIN_COPY_COUNT
    )


class ArchiveDrain:
    """One attempt to remove one set of peers. It ends with the admin's next change, which releases the pins."""

    def __init__(
        self,
        context: PeerContext,
        history: History,
        replicas: ArchiveReplicas,
        disseminator: ModelDisseminator,
        is_left_to_replicas: Callable[[int], bool],
        skipped: frozenset[int],
        previous: "ArchiveDrain | None",
    ) -> None:
        """previous is this peer's latest attempt, for any change."""
        self._context = context
        self._history = history
        self._replicas = replicas
        self._disseminator = disseminator
        self._last_round = -1
        """The latest round that the peers have listed."""
        self._is_left_to_replicas = is_left_to_replicas
        self._start_time = self._advance_time = get_time()
        self._work_seconds = 0.0
        # A large archive may need longer than a change stays valid. The verifications of an interrupted attempt
        # count if they are at most twice as old as they would be without the interruption.
        if previous and previous._pending and get_time() - previous._start_time <= 2 * previous._work_seconds:
            self._start_time, self._work_seconds = previous._start_time, previous._work_seconds
        self._next_placement: ReplicaPlacement | None = None
        self._safe_copy_count = MIN_COPY_COUNT
        self._leaving: set[int] = set()
        self._skipped = skipped
        self._unreachable = set(skipped)
        self._stored_by: dict[int, list[int]] = {}
        """For each round, the peers that have listed it."""
        self._affected: set[int] = set()
        self._pending: dict[int, None] = {}
        self._confirmed_replicas: dict[int, list[int]] = {}
        """For each affected round that is no longer pending, the staying peers that have verified it."""
        self._verified_sources: dict[int, int] = {}
        """For a pending round, a staying peer that has verified it."""
        self._failed_replicas: set[tuple[int, int]] = set()
        """A round and a peer that cannot fetch it from the verified source."""
        self._unavailable: list[int] = []
        self._unplaced: list[int] = []

    @property
    def has_pending_rounds(self) -> bool:
        return bool(self._pending)

    def get_drained_peers(self) -> set[int]:
        """Return the leaving peers that have answered, and so confirm no further copy."""
        return self._leaving - self._unreachable

    def is_complete(self, change_round: int) -> bool:
        """Return whether the latest report covers every round that a change in change_round could lose."""
        return not self._pending and self._last_round >= change_round - STAGED_ROUND_COUNT

    async def list_again(self) -> None:
        """Make the rounds pending whose result is outdated, since a peer has stopped, returned or restarted."""
        unreachable, self._unreachable, self._stored_by = self._unreachable, set(self._skipped), {}
        await self._add_rounds_at_risk(self._get_first_round())
        pinned_by: dict[int, list[int]] = {}
        replica_ids = sorted(set().union(*self._confirmed_replicas.values()) - self._unreachable)
        await self._list_rounds(replica_ids, self._get_first_round(), pinned_by)
        outdated = [
            number
            for number, replicas in self._confirmed_replicas.items()
            if len(set(replicas).intersection(pinned_by.get(number, ()))) < MIN_COPY_COUNT
        ]
        if unreachable - self._unreachable:
            outdated += self._unavailable + self._unplaced
            self._unavailable, self._unplaced = [], []
        for number in outdated:
            self._confirmed_replicas.pop(number, None)
            self._pending[number] = None

    async def advance(self, next_roster: Roster) -> DrainReport:
        """Work on the next MAX_ROUNDS_PER_REQUEST rounds for about one heartbeat. Call it until none is pending."""
        roster = self._context.roster
        if self._next_placement is None:
            self._leaving = roster.by_id.keys() - next_roster.by_id.keys()
            self._next_placement = ReplicaPlacement(
                next_roster, lambda number: self._context.ledger.get_sharing_round(number)
            )
            self._safe_copy_count = _compute_safe_copy_count(next_roster)
        if self._pending:
            await self._list_rounds(sorted(self._leaving - self._unreachable), self._get_first_round())
        first_round = max(self._last_round + 1, self._get_first_round())
        # The record and the model of the latest round may not have reached the disks yet.
        self._last_round = max(0, self._disseminator.held_round, self._context.ledger.round - 1)
        if first_round <= self._last_round:
            await self._add_rounds_at_risk(first_round)
        rounds = list(islice(self._pending, MAX_ROUNDS_PER_REQUEST))
        for number in rounds:
            if number not in self._stored_by:
                del self._pending[number]
                self._unavailable.append(number)
        await self._request_copies([number for number in rounds if number in self._pending])
        self._work_seconds += get_time() - self._advance_time
        self._advance_time = get_time()
        unavailable = sorted(filter(self._is_retained, self._unavailable))
        absent = () if self._unreachable else (item for item in unavailable if item not in self._stored_by)
        return DrainReport(len(self._pending), unavailable, sorted(self._unplaced), tuple(absent))

    def _get_first_round(self) -> int:
        return self._context.roster.oldest_record_round

    def _is_retained(self, round_number: int) -> bool:
        return round_number >= self._get_first_round()

    def _add_rounds(self, rounds: Iterable[int]) -> None:
        for number in filter(self._is_retained, rounds):
            if number not in self._affected:
                self._affected.add(number)
                self._pending[number] = None

    async def _add_rounds_at_risk(self, first_round: int) -> None:
        await self._list_rounds(sorted(self._context.roster.by_id.keys() - self._unreachable), first_round)
        self._add_rounds(self._list_rounds_at_risk(first_round))

    async def _list_rounds(
        self, peer_ids: Iterable[int], first_round: int, pinned_by: dict[int, list[int]] | None = None
    ) -> None:
        """Add the peers' rounds to _stored_by, or with pinned_by, add their pinned rounds to that."""
        listed_by = self._stored_by if pinned_by is None else pinned_by
        context, slots = self._context, asyncio.Semaphore(MAX_CONCURRENT_REQUESTS)

        async def ask_peer(peer_id: int) -> None:
            is_leaving = peer_id in self._leaving
            for start in range(first_round, context.ledger.round + 2, PAGE_ROUND_COUNT):
                request = ListRounds(
                    start, self._history.get_branch(self._last_round), is_leaving, pinned_by is not None
                )
                try:
                    async with slots:
                        rounds, _ = await self._history.call_or_dial(peer_id, request, list[int])
                except OSError:
                    self._unreachable.add(peer_id)
                    return
                for number in rounds:
                    if peer_id not in (peers := listed_by.setdefault(number, [])):
                        peers.append(peer_id)
                self._add_rounds(rounds if is_leaving else ())

        await run_concurrently(map(ask_peer, peer_ids))

    def _list_rounds_at_risk(self, first_round: int) -> list[int]:
        """Return the rounds with too few copies or no replicas yet. An unreachable leaving peer may have any round."""
        has_absent_peer = not self._leaving.isdisjoint(self._unreachable)
        return [
            number
            for number in range(first_round, self._last_round + 1)
            if has_absent_peer
            or len(self._stored_by.get(number, ())) < MIN_COPY_COUNT
            or not self._is_left_to_replicas(number)
        ]

    def _select_replicas(self, round_number: int, is_able: Callable[[int], bool]) -> list[int]:
        """Prefer the peers that have the round, and among them its replicas under the next roster."""

        def is_available(peer_id: int) -> bool:
            is_staying = peer_id in self._context.roster.by_id and peer_id not in self._leaving
            has_failed = peer_id in self._unreachable or (round_number, peer_id) in self._failed_replicas
            return is_staying and not has_failed and is_able(peer_id)

        assert self._next_placement is not None
        successors = self._next_placement.select_replicas(round_number, is_available)
        stored_by = filter(is_available, self._stored_by[round_number])
        # The order of the answers has no effect, so that a resumed attempt finds the earlier verifications.
        ranks = {peer_id: rank for rank, peer_id in enumerate(successors)}
        stored_first = sorted(stored_by, key=lambda peer_id: (ranks.get(peer_id, len(ranks)), peer_id))
        # The first _safe_copy_count confirmations count, so that a slow replica delays nothing. The further replicas
        # need the round after the change anyway, and with a verified source they leave the leaving peers' links free.
        count = self._next_placement.copy_count if round_number in self._verified_sources else MIN_COPY_COUNT
        return list(dict.fromkeys(stored_first + successors))[: max(count, self._safe_copy_count)]

    async def _request_copies(self, rounds: list[int]) -> None:
        # A staying peer that has listed a round is asked to verify it, so a leaving one is the better hint.
        sources = {number: max(self._stored_by[number], key=self._leaving.__contains__) for number in rounds}
        sources |= self._verified_sources
        results = await self._replicas.request_copies(
            rounds, self._select_replicas, verified_since=self._start_time, is_pinned=True, sources=sources
        )
        for number, states in results.items():
            self._unreachable.update(item for item, state in states.items() if state == CopyState.UNREACHABLE)
            if len(states) < MIN_COPY_COUNT:
                self._unplaced.append(number)
            elif set(states.values()) == {CopyState.NO_SOURCE}:
                self._unavailable.append(number)
            elif len(list_confirmed_replicas(states)) < min(self._safe_copy_count, len(states)):
                self._replace_failed_replicas(number, states)
                continue
            else:
                self._confirmed_replicas[number] = list_confirmed_replicas(states)
            del self._pending[number]
            self._verified_sources.pop(number, None)

    def _replace_failed_replicas(self, round_number: int, states: dict[int, CopyState]) -> None:
        """Name a verified source for the other replicas, and replace those that cannot fetch from it."""
        failed = [peer_id for peer_id, state in states.items() if state == CopyState.NO_SOURCE]
        confirmed_replicas = list_confirmed_replicas(states)
        if self._verified_sources.get(round_number) in confirmed_replicas:
            self._failed_replicas.update((round_number, peer_id) for peer_id in failed)
        elif confirmed_replicas:
            self._verified_sources[round_number] = confirmed_replicas[0]
