"""Asks the replicas of rounds to keep their copies, and tracks the outages of those that fail (rule S9)."""

import asyncio
import enum
import math
from collections.abc import Callable, Collection, Mapping
from typing import Annotated, TypeAlias

import msgspec

from hubfleet.archive.history import Branch, History
from hubfleet.archive.placement import MIN_COPY_COUNT
from hubfleet.context import PeerContext
from hubfleet.ledger.record import RoundNumber
from hubfleet.ledger.roster import PeerId, Roster, Settings
from hubfleet.overlay.gateways import has_thin_link
from hubfleet.runtime.tasks import Signal, get_time, run_concurrently
from hubfleet.transport.channel import Message

MAX_ROUNDS_PER_REQUEST = 1024
MAX_GRACE_SECONDS = 6 * 3600.0
GRACE_ROUND_COUNT = 45
"""In rounds of round_period + collect_timeout, which is MAX_GRACE_SECONDS at the defaults."""
THIN_LINK_HEARTBEATS = 60
"""The interval of the checks across a thin link, which is near that of all checks at the default period."""
LAG_MEMORY_HEARTBEATS = 15


class CopyState(enum.IntEnum):
    KEPT = 0
    PENDING = 1  # The copy is being verified or fetched.
    NO_SOURCE = 2  # The latest fetch found no intact copy.
    DECLINED = 3  # The disk is low or full, so the peer takes the copy only with is_required.
    REFUSED = 4  # The disk has no space or fails, or the peer is leaving the roster.
    UNREACHABLE = 5  # Set by the requester.
    LAGGING = 6  # As DECLINED, and the rest of the peer's site probably lags too.


class KeepRounds(Message, frozen=True):
    """Asks a peer to be an archive replica. Answered with a CopyState for each round.

    The receiver queues whatever it must hash or fetch, so the sender repeats the request for the result.
    """

    rounds: Annotated[tuple[RoundNumber, ...], msgspec.Meta(max_length=MAX_ROUNDS_PER_REQUEST)]
    branch: Branch
    """Up to the highest of rounds. With is_pinned, it includes the latest roster change, which clears the pins."""
    max_age: Annotated[float, msgspec.Meta(ge=0)] | None = None
    """KEPT needs a verification that began within this many seconds. The answer then waits up to one heartbeat."""
    is_required: bool = False
    """No other peer accepts the rounds."""
    is_urgent: bool = False
    """The work precedes all other work of the archive, and has no pauses."""
    is_pinned: bool = False
    """Keep the copies until the roster changes, also if it names other replicas now."""
    sources: dict[RoundNumber, PeerId] = msgspec.field(default_factory=dict)
    """A peer that has the round. The default is the sender."""
    copy_counts: dict[RoundNumber, int] = msgspec.field(default_factory=dict)
    """For a repair, the reachable copies of each round, which are fewer than MIN_COPY_COUNT."""

    @property
    def is_repair(self) -> bool:
        return bool(self.copy_counts)


ReplicaSelector: TypeAlias = Callable[[int, Callable[[int], bool]], list[int]]
"""Returns the replicas of a round among the peers for which the predicate holds."""


def compute_grace_period(settings: Settings) -> float:
    """Return how long a replica may be unreachable before its whole archive is copied to substitutes."""
    round_seconds = max(settings.round_period + settings.collect_timeout, settings.heartbeat_interval)
    return min(MAX_GRACE_SECONDS, GRACE_ROUND_COUNT * round_seconds)


def split_rounds(rounds: list[int]) -> list[list[int]]:
    """Return groups that fit one request."""
    starts = range(0, len(rounds), MAX_ROUNDS_PER_REQUEST)
    return [rounds[start : start + MAX_ROUNDS_PER_REQUEST] for start in starts]


def list_confirmed_replicas(states: Mapping[int, CopyState]) -> list[int]:
    return [peer_id for peer_id, state in states.items() if state == CopyState.KEPT]


class ArchiveReplicas:
    def __init__(self, context: PeerContext, history: History, get_quorum_time: Callable[[], float]) -> None:
        """get_quorum_time returns when this peer last heard a quorum."""
        self.failing_since: dict[int, float] = {}
        self._context = context
        self._history = history
        self._get_quorum_time = get_quorum_time
        self._lag_times: dict[str, float] = {}
        """When a peer of each site last answered with CopyState.LAGGING."""

    def _has_lagged(self, peer_id: int, heartbeat_count: float) -> bool:
        member = self._context.roster.by_id.get(peer_id)
        lag_time = self._lag_times.get(member.site, -math.inf) if member else -math.inf
        return get_time() - lag_time < heartbeat_count * self._context.heartbeat_interval

    def is_in_thin_site(self, peer_id: int) -> bool:
        return has_thin_link(self._context, peer_id) or self._has_lagged(peer_id, THIN_LINK_HEARTBEATS)

    def crosses_thin_link(self, peer_id: int) -> bool:
        """Return whether a request to peer_id takes bandwidth that either site needs for its catch-up (promise P4)."""
        context = self._context
        return not context.is_in_site(peer_id) and any(map(self.is_in_thin_site, (peer_id, context.peer_id)))

    def has_quorum_contact(self) -> bool:
        return get_time() - self._get_quorum_time() < 2 * self._context.settings.failure_timeout

    def is_down(self, peer_id: int) -> bool:
        """Return whether peer_id has failed, and a quorum was heard afterwards, so that this peer is not cut off.

        A coordinator that is cut off claims a quorum for up to failure_timeout.
        """
        return self._has_failed_for(peer_id, self._context.settings.failure_timeout)

    def is_lost(self, peer_id: int) -> bool:
        return self._has_failed_for(peer_id, compute_grace_period(self._context.settings))

    def _has_failed_for(self, peer_id: int, seconds: float) -> bool:
        start_time = self.failing_since.get(peer_id)
        return start_time is not None and self._get_quorum_time() - start_time > seconds

    async def run(self) -> None:
        """Discard the failures while no quorum is heard, since they may be those of this peer's own link."""
        while True:
            await asyncio.sleep(self._context.settings.failure_timeout)
            enrolled = self._context.roster.by_id if self.has_quorum_contact() else {}
            self.failing_since = {item: time for item, time in self.failing_since.items() if item in enrolled}

    async def probe_failing_peers(self, skips_thin_links: bool = False) -> None:
        request = KeepRounds((), self._history.get_branch(0))
        peer_ids = [
            item for item in self.failing_since if not (skips_thin_links and self.crosses_thin_link(item))
        ]
        await run_concurrently([self._send_request(peer_id, request) for peer_id in peer_ids])

    async def has_min_copies(self, round_number: int, peer_ids: list[int]) -> bool:
        """Return whether MIN_COPY_COUNT of peer_ids report an archive copy. Thin links are used only if needed."""
        context, request = self._context, KeepRounds((round_number,), self._history.get_branch(round_number))
        answers: list[bool] = []
        answered = Signal()

        async def ask_peer(peer_id: int) -> None:
            answers.append(await self._send_request(peer_id, request) == [CopyState.KEPT])
            answered.notify()

        async def ask_peers(group: list[int]) -> None:
            answer_count = len(answers) + len(group)
            for peer_id in group:
                context.tasks.spawn(ask_peer(peer_id))
            await answered.wait_until(
                lambda: sum(answers) >= MIN_COPY_COUNT or len(answers) >= answer_count,
                context.settings.request_timeout,
            )

        thin = list(filter(self.crosses_thin_link, peer_ids))
        await ask_peers([item for item in peer_ids if item not in thin])
        if sum(answers) < MIN_COPY_COUNT:
            await ask_peers([item for item in thin if not self._has_lagged(item, LAG_MEMORY_HEARTBEATS)])
        return sum(answers) >= MIN_COPY_COUNT

    async def request_copies(
        self,
        rounds: Collection[int],
        select_replicas: ReplicaSelector,
        *,
        verified_since: float | None = None,
        is_urgent: bool = False,
        is_pinned: bool = False,
        copy_counts: Mapping[int, int] | None = None,
        sources: Mapping[int, int] | None = None,
        skips_failing: bool = False,
        skips_lagging: bool = False,
    ) -> dict[int, dict[int, CopyState]]:
        """Ask the replicas of at most MAX_ROUNDS_PER_REQUEST rounds, and return the state of each replica's copy.

        A replica that declines or refuses is replaced by the next one. One that declines is asked again if too
        few accept. With skips_failing, the peers in failing_since count as unreachable without a request.
        With skips_lagging, the peers of a site that has just lagged decline without a request.
        """
        states: dict[int, dict[int, CopyState]] = {number: {} for number in rounds}
        decliners: dict[int, set[int]] = {number: set() for number in rounds}
        replicas: dict[int, list[int]] = {}

        async def ask_peer(peer_id: int, is_required: bool, numbers: list[int]) -> None:
            answer = [CopyState.UNREACHABLE] * len(numbers)
            if skips_lagging and not is_required and self._has_lagged(peer_id, LAG_MEMORY_HEARTBEATS):
                answer = [CopyState.DECLINED] * len(numbers)
            elif not (skips_failing and peer_id in self.failing_since):
                ledger = self._context.ledger
                change_round = ledger.changes[-1].round if is_pinned and ledger.changes else 0
                request = KeepRounds(
                    tuple(numbers),
                    self._history.get_branch(min(max(change_round, *numbers), ledger.round)),
                    None if verified_since is None else get_time() - verified_since,
                    is_required,
                    is_urgent,
                    is_pinned,
                    {number: sources[number] for number in numbers} if sources else {},
                    {number: copy_counts[number] for number in numbers} if copy_counts else {},
                )
                answer = await self._send_request(peer_id, request) or answer
            for number, state in zip(numbers, answer, strict=True):
                if state == CopyState.DECLINED and not is_required:
                    decliners[number].add(peer_id)
                else:
                    states[number][peer_id] = state
                if state in (CopyState.DECLINED, CopyState.REFUSED):
                    replicas.pop(number, None)

        while unplaced_rounds := [number for number in rounds if number not in replicas]:
            requests: dict[tuple[int, bool], list[int]] = {}
            for number in unplaced_rounds:
                replicas[number] = _select_accepting_replicas(
                    self._context.roster, number, select_replicas, states[number], decliners[number]
                )
                for peer_id in replicas[number]:
                    if peer_id not in states[number]:
                        requests.setdefault((peer_id, peer_id in decliners[number]), []).append(number)
            await run_concurrently(ask_peer(*key, numbers) for key, numbers in requests.items())
        enrolled = self._context.roster.by_id  # A replica may have been removed since it answered.
        return {
            number: {
                peer_id: states[number][peer_id] if peer_id in enrolled else CopyState.UNREACHABLE
                for peer_id in replicas[number]
            }
            for number in rounds
        }

    async def _send_request(self, peer_id: int, request: KeepRounds) -> list[CopyState] | None:
        try:
            states, _ = await self._history.call(peer_id, request, list[CopyState])
        except OSError:
            self.failing_since.setdefault(peer_id, get_time())
            return None
        self.failing_since.pop(peer_id, None)
        if CopyState.LAGGING in states:
            self._lag_times[self._context.roster.all_by_id[peer_id].site] = get_time()
            states = [CopyState.DECLINED if item == CopyState.LAGGING else item for item in states]
        return states if len(states) == len(request.rounds) else None


def _select_accepting_replicas(
    roster: Roster,
    round_number: int,
    select_replicas: ReplicaSelector,
    states: dict[int, CopyState],
    decliners: set[int],
) -> list[int]:
    """Return replicas that have not refused, and as few of decliners as a second site allows."""

    def is_able(peer_id: int) -> bool:
        return states.get(peer_id) != CopyState.REFUSED

    able = select_replicas(round_number, is_able)
    if not decliners:
        return able
    accepting = select_replicas(round_number, lambda peer_id: is_able(peer_id) and peer_id not in decliners)
    candidates = list(dict.fromkeys(accepting + able))
    replicas = candidates[: len(able)]
    if len(sites := {roster.all_by_id[peer_id].site for peer_id in replicas}) == 1:
        replicas[-1] = next(
            (item for item in candidates if roster.all_by_id[item].site not in sites), replicas[-1]
        )
    return replicas
