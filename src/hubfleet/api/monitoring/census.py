"""Fetches the coordinator's roll call on demand, so that an idle fleet sends nothing for monitoring.

A request climbs the tree that the pulse, or else the start-up poll, already forms over the overlay links.
Each peer on the way keeps the answer for half a heartbeat. However many peers ask, the coordinator therefore
answers only its own links.
"""

import asyncio
import math
from collections.abc import Callable
from contextlib import suppress

from hubfleet.api.monitoring.round_log import RoundLog
from hubfleet.consensus.messages import Condition, Notice
from hubfleet.ledger.bitmap import encode_bitmap, list_bits, make_bitmap
from hubfleet.ledger.record import RoundNumber
from hubfleet.peer.coordinator import Coordinator
from hubfleet.peer.peer import Peer
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import get_time
from hubfleet.transport.channel import Message, RefusedError
from hubfleet.transport.messenger import Reply

CACHE_HEARTBEATS = 0.5
RETRY_HEARTBEATS = 0.25
ANSWER_HEARTBEATS = 0.5  # The time that the peers get to answer a new roll call.
MAX_DEFERRED_NOTICE_COUNT = 4  # Per peer, the oldest first.


class Census(Message, frozen=True):
    """The state of the peers that one coordinator or poll reaches. The bytes are bitmaps of peer ids."""

    round: RoundNumber
    heard: bytes
    eligible: bytes
    """Heard, and able to vote."""
    notices: tuple[Notice, ...] = ()
    contributors: bytes = b""
    awaited: bytes = b""
    voters: bytes = b""
    is_closed: bool = False
    is_poll: bool = False


class GetCensus(Message, frozen=True):
    """Answered with a census and its age in seconds."""


class CensusExchange:
    def __init__(self, peer: Peer, round_log: RoundLog, get_trainer_error: Callable[[], str | None]) -> None:
        self._peer = peer
        self._parts = parts = peer.parts
        self._context = parts.context
        self._round_log = round_log
        self._get_trainer_error = get_trainer_error
        self._census: Census | None = None
        self._census_time = -math.inf
        self._lock = asyncio.Lock()
        parts.voter.list_notices = self._list_own_notices
        parts.context.messenger.serve(GetCensus, self._serve_census)

    async def fetch_census(self) -> Census | None:
        """Return a finished roll call, or None if nobody provides one within the request timeout."""
        context = self._context
        with suppress(TimeoutError):
            async with asyncio.timeout(context.settings.request_timeout):
                while self._parts.links.channels:
                    with suppress(OSError):
                        return await self._refresh_census()
                    await asyncio.sleep(RETRY_HEARTBEATS * context.heartbeat_interval)
        if self._parts.links.channels:
            return None
        own_bitmap = encode_bitmap(1 << context.peer_id)
        return Census(context.ledger.round + 1, own_bitmap, own_bitmap, is_poll=True)

    async def _serve_census(self, sender: int, request: GetCensus, payload: Buffer) -> Reply:
        # While two ballots compete, the parents can form a cycle, which only this timeout ends.
        async with asyncio.timeout(self._context.settings.request_timeout):
            return (await self._refresh_census(), get_time() - self._census_time), b""

    async def _refresh_census(self) -> Census:
        """Raises OSError."""
        async with self._lock:
            max_age = CACHE_HEARTBEATS * self._context.heartbeat_interval
            if self._census is None or get_time() - self._census_time > max_age:
                self._census, age = await self._ask_parent()
                self._census_time = get_time() - (age if 0 <= age < max_age else max_age)
            return self._census

    async def _ask_parent(self) -> tuple[Census, float]:
        follower, poller = self._parts.follower, self._parts.recovery.poller
        if self._is_roll_call_starting():
            raise RefusedError("the roll call has just begun")
        if follower.is_live:
            parent = follower.parent
            if parent is None and (coordinator := self._peer.driver.coordinator):
                return self._read_ballot(coordinator), 0.0
        elif self._has_just_committed():
            present = self._context.ledger.record.body.present
            notices = self._census.notices if self._census and self._is_census_recent() else ()
            return Census(self._context.ledger.round + 1, present, present, notices), 0.0
        elif poller.get_running_poll():
            parent = poller.parent
            if parent is None:
                return self._read_poll(), 0.0
        else:
            parent = None
        if parent is None:
            raise RefusedError("this peer follows no coordinator")
        timeout = self._context.settings.request_timeout
        return (await parent.call(GetCensus(), tuple[Census, float], timeout))[0]

    def _is_roll_call_starting(self) -> bool:
        """Return whether answers are about to arrive.

        The latest record is no substitute for them: it has no notices, and omits the peers with a disk error.
        """
        follower = self._parts.follower
        if follower.is_live and (pulse := follower.pulse):
            if pulse.plan_id or pulse.candidate or (pulse.sequence > 1 and not pulse.has_quorum):
                return False
            age: float | None = get_time() - follower.heard_time
        else:
            age = self._round_log.get_commit_age()
        return age is not None and age < ANSWER_HEARTBEATS * self._context.heartbeat_interval

    def _is_census_recent(self) -> bool:
        return get_time() - self._census_time < self._context.settings.failure_timeout

    def _has_just_committed(self) -> bool:
        """Return whether the peers of the latest record's roll call still count as heard."""
        age = self._round_log.get_commit_age()
        return age is not None and age < self._context.settings.failure_timeout

    def _read_ballot(self, coordinator: Coordinator) -> Census:
        context, follower, now = self._context, self._parts.follower, get_time()
        roll_call, collection, voters = coordinator.get_tallies()
        heard, healthy = roll_call.get_heard(now), roll_call.get_healthy(now)
        if self._has_just_committed():
            unheard = context.ledger.record.present & ~roll_call.ever_heard
            heard, healthy = heard | unheard, healthy | unheard
        elif heard.bit_count() < max(1, follower.heard_peer_count):
            raise RefusedError("the roll call is in progress")
        oldest_time = now - 1.5 * context.heartbeat_interval
        notices = tuple(notice for notice, time in coordinator.notice_times.items() if time > oldest_time)
        fenced = make_bitmap(peer_id for peer_id, condition, _ in notices if condition == Condition.FENCED)
        contributors, awaited, is_closed = collection.get_progress()
        return Census(
            context.ledger.round + 1,
            encode_bitmap(heard),
            encode_bitmap(healthy & ~fenced),
            notices,
            encode_bitmap(contributors),
            encode_bitmap(awaited),
            encode_bitmap(voters),
            is_closed,
        )

    def _read_poll(self) -> Census:
        poller, now = self._parts.recovery.poller, get_time()
        heard, fenced = poller.heard.get_bitmap(now), poller.fenced.get_bitmap(now)
        if not heard:
            raise RefusedError("the poll has just begun")
        # An unused store can found a fleet, but is part of no later quorum (rule S10).
        eligible = heard if self._parts.recovery.is_unfounded else poller.intact.get_bitmap(now)
        return Census(
            self._context.ledger.round + 1,
            encode_bitmap(heard),
            encode_bitmap(eligible & ~fenced),
            tuple((peer_id, Condition.FENCED, 0) for peer_id in list_bits(fenced)),
            is_poll=True,
        )

    def _list_own_notices(self) -> tuple[Notice, ...]:
        context, state, space = self._context, self._parts.state, self._parts.archive.space
        notices: list[Notice] = [
            (context.peer_id, condition, 0)
            for condition, cause in (
                (Condition.FENCED, state.fence),
                (Condition.STORAGE_ERROR, state.storage_error),
                (Condition.EXPIRED_UPDATE, self._parts.expiry_log.count_recent()),
                (Condition.LOW_DISK, space.state.is_low and not space.is_full),
                (Condition.FULL_DISK, space.is_full),
                (Condition.TRAINER_ERROR, self._get_trainer_error()),
            )
            if cause
        ]
        base_rounds = sorted(entry.manifest.base_round for entry in self._parts.courier.list_own())
        notices += [
            (context.peer_id, Condition.DEFERRED_UPDATE, base_round)
            for base_round in base_rounds[:MAX_DEFERRED_NOTICE_COUNT]
            if base_round < context.ledger.round
        ]
        return tuple(notices)
