"""Fetches the coordinator's liveness check on demand, so that an idle fleet sends nothing for monitoring.

A request climbs the tree that the heartbeat, or else the start-up quorum read, already forms over the overlay links.
Each peer on the way keeps the answer for half a heartbeat. However many peers ask, the coordinator therefore
answers only its own links.
"""

import asyncio
import math
from collections import deque
from contextlib import suppress
from typing import NoReturn

import msgspec

from hubfleet.api.monitoring.round_log import RoundLog
from hubfleet.api.monitoring.stop_detector import STOP_CONDITIONS, StopDetector
from hubfleet.consensus.liveness import FreshSet
from hubfleet.consensus.messages import Condition, Notice
from hubfleet.coordinator.coordinator import Coordinator
from hubfleet.coordinator.round import Phase
from hubfleet.ledger.bitmap import encode_bitmap, has_bit, list_bits, make_bitmap
from hubfleet.ledger.record import RoundNumber
from hubfleet.ledger.round_report import RoundReport
from hubfleet.peer.peer import Peer
from hubfleet.provisioning.validation import CATCH_UP_SECONDS
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import get_time, run_until_first
from hubfleet.transport.channel import Channel, Message, RefusedError
from hubfleet.transport.messenger import Reply

CACHE_HEARTBEATS = 0.5
RETRY_HEARTBEATS = 0.25
ANSWER_HEARTBEATS = 0.5  # The time that the peers get to answer a new liveness check.
LATE_ANSWER_HEARTBEATS = 2  # For a peer that has missed the first heartbeats of a round.
MAX_DEFERRED_NOTICE_COUNT = 4  # Per peer, the oldest first.


class FleetStatus(Message, frozen=True):
    """The state of the peers that one coordinator or quorum read reaches. The bytes are bitmaps of peer ids."""

    round: RoundNumber
    live_peers: bytes
    eligible: bytes
    """Heard, and able to vote."""
    notices: tuple[Notice, ...] = ()
    contributors: bytes = b""
    awaited: bytes = b""
    voters: bytes = b""
    is_closed: bool = False
    is_quorum_read: bool = False
    silent_peers: bytes = b""
    """The live peers whose notices are unknown, since they have answered no heartbeat of the round."""
    training: bytes = b""
    """The awaited peers that have not handed in their update yet."""
    outage_report: RoundReport | None = None
    """The coordinator's time and outages."""


class GetFleetStatus(Message, frozen=True):
    """Answered with a fleet status and its age in seconds."""


class FleetStatusExchange:
    def __init__(self, peer: Peer, round_log: RoundLog, stop_detector: StopDetector) -> None:
        self._peer = peer
        self._components = components = peer.components
        self._context = components.context
        self._round_log = round_log
        self._stop_detector = stop_detector
        self._fleet_status: FleetStatus | None = None
        self._fleet_status_time = -math.inf
        self._lock = asyncio.Lock()
        self._heard_counts: dict[int, int] = {}
        """From the latest heartbeat of the open round, and of the one before it."""
        self._recorded_peers: FreshSet | None = None
        """The live peers of the records of the last failure timeout. A slow peer can miss a whole short round."""
        self._missing_rounds: deque[tuple[int, float]] = deque()
        """Committed rounds that this peer may not hold yet, with the time at which it learnt of each."""
        self._awaited_pin_time = math.inf
        """Since when the stable path has not had the pinned round."""
        components.context.ledger_changed.subscribe(self._record_commit)
        components.follower.heartbeat_received.subscribe(self._record_heard_count)
        components.voter.list_notices = self._list_own_notices
        components.catch_up.quorum_read.list_notices = self._list_own_problems
        components.context.messenger.serve(GetFleetStatus, self._serve_fleet_status)

    def _record_commit(self) -> None:
        rounds, now = self._missing_rounds, get_time()
        rounds.append((self._context.ledger.round, now))
        if self._recorded_peers is None or not self._has_just_committed():
            self._recorded_peers = FreshSet(self._context.settings.failure_timeout)
        if self._has_just_committed():
            self._recorded_peers.add(self._context.ledger.record.live_peers, now)
        while len(rounds) > 1 and now - rounds[1][1] > CATCH_UP_SECONDS:
            rounds.popleft()

    def _is_behind(self) -> bool:
        rounds = self._missing_rounds
        while rounds and rounds[0][0] <= self._components.disseminator.held_round:
            rounds.popleft()
        return bool(rounds) and get_time() - rounds[0][1] > CATCH_UP_SECONDS

    def _is_pin_overdue(self) -> bool:
        pinned_round, now = self._context.roster.find_pinned_round(self._context.member.site), get_time()
        is_awaited = pinned_round is not None and self._components.archive.is_awaited(pinned_round)
        self._awaited_pin_time = min(self._awaited_pin_time, now) if is_awaited else math.inf
        return now - self._awaited_pin_time > CATCH_UP_SECONDS

    def _lacks_trainer(self) -> bool:
        """A client's trainer gets the time to reconnect after a start."""
        peer = self._peer
        has_trainer = peer.has_trainer_contact or peer.trainer_version or peer.trainer_error
        return not (has_trainer or self._stop_detector.has_just_resumed() or self._context.roster.is_paused)

    def _record_heard_count(self) -> None:
        if heartbeat := self._components.follower.heartbeat:
            previous_count = self._heard_counts.get(heartbeat.round - 1, 0)
            self._heard_counts = {
                heartbeat.round - 1: previous_count,
                heartbeat.round: heartbeat.heard_peer_count,
            }

    async def fetch_fleet_status(self) -> FleetStatus | None:
        """Return a finished liveness check, or None if nobody provides one within the failure timeout.

        That outlasts the request timeout for which a minority can be between two coordinators.
        """
        context = self._context
        with suppress(TimeoutError):
            async with asyncio.timeout(context.settings.failure_timeout):
                while self._components.links.channels:
                    with suppress(OSError):
                        return await self._refresh_fleet_status()
                    await asyncio.sleep(RETRY_HEARTBEATS * context.heartbeat_interval)
        if self._components.links.channels:
            return None
        own_bitmap = encode_bitmap(1 << context.peer_id)
        return FleetStatus(context.ledger.round + 1, own_bitmap, own_bitmap, is_quorum_read=True)

    async def _serve_fleet_status(self, sender: int, request: GetFleetStatus, payload: Buffer) -> Reply:
        # While two ballots compete, the parents can form a cycle, which only this timeout ends.
        async with asyncio.timeout(self._context.settings.request_timeout):
            return (await self._refresh_fleet_status(), get_time() - self._fleet_status_time), b""

    async def _refresh_fleet_status(self) -> FleetStatus:
        """Raises OSError."""
        async with self._lock:
            max_age = CACHE_HEARTBEATS * self._context.heartbeat_interval
            if self._fleet_status is None or get_time() - self._fleet_status_time > max_age:
                self._fleet_status, age = await self._ask_parent()
                self._fleet_status_time = get_time() - (age if 0 <= age < max_age else max_age)
            return self._fleet_status

    async def _ask_parent(self) -> tuple[FleetStatus, float]:
        follower, quorum_read = self._components.follower, self._components.catch_up.quorum_read
        if self._is_liveness_check_starting():
            raise RefusedError("the liveness check has just begun")
        if follower.is_live:
            parent = follower.parent
            if parent is None and (coordinator := self._peer.driver.coordinator):
                return self._read_ballot(coordinator), 0.0
        elif self._has_just_committed():
            if self._may_get_late_answers():
                raise RefusedError("the liveness check is about to begin")
            live_peers = encode_bitmap(self._get_recorded_peers())
            notices = (
                self._fleet_status.notices if self._fleet_status and self._is_fleet_status_recent() else ()
            )
            return FleetStatus(
                self._context.ledger.round + 1, live_peers, live_peers, notices, silent_peers=live_peers
            ), 0.0
        elif quorum_read.get_running_request():
            parent = quorum_read.parent
            if parent is None:
                return self._read_quorum_read_state(), 0.0
        else:
            parent = None
        if parent is None:
            raise RefusedError("this peer follows no coordinator")
        call = parent.call(
            GetFleetStatus(), tuple[FleetStatus, float], self._context.settings.request_timeout
        )
        return (await run_until_first(call, self._check_parent(parent)))[0]

    async def _check_parent(self, parent: Channel) -> NoReturn:
        """Raise once a heartbeat has arrived on another link, since parent may be paused."""
        follower = self._components.follower
        await follower.heartbeat_received.wait()
        await follower.heartbeat_received.wait_until(lambda: follower.parent is not parent)
        raise RefusedError("the link towards the coordinator has changed")

    def _is_liveness_check_starting(self) -> bool:
        """Return whether answers are about to arrive.

        The latest record is no substitute for them: it has no notices, and omits the peers with a disk error.
        """
        follower = self._components.follower
        if follower.is_live and (heartbeat := follower.heartbeat):
            if (
                heartbeat.plan_id
                or heartbeat.is_closed
                or (heartbeat.sequence > 1 and not heartbeat.has_quorum)
            ):
                return False
            age: float | None = get_time() - follower.heartbeat_time
        else:
            age = self._round_log.get_commit_age()
        return age is not None and age < ANSWER_HEARTBEATS * self._context.heartbeat_interval

    def _may_get_late_answers(self) -> bool:
        """Only a peer's own answer has its notices."""
        return self._round_log.get_idle_seconds() < LATE_ANSWER_HEARTBEATS * self._context.heartbeat_interval

    def _is_fleet_status_recent(self) -> bool:
        return get_time() - self._fleet_status_time < self._context.settings.failure_timeout

    def _has_just_committed(self) -> bool:
        """Return whether the peers of the latest record's liveness check still count as heard."""
        age = self._round_log.get_commit_age()
        return age is not None and age < self._context.settings.failure_timeout

    def _get_recorded_peers(self) -> int:
        earlier_peers = self._recorded_peers.get_bitmap(get_time()) if self._recorded_peers else 0
        return self._context.ledger.record.live_peers | earlier_peers & self._context.roster.bitmap

    def _read_ballot(self, coordinator: Coordinator) -> FleetStatus:
        context, follower, now = self._context, self._components.follower, get_time()
        state, liveness = coordinator.round, coordinator.round.liveness
        live_peers, healthy = liveness.get_live_peers(now), liveness.get_healthy(now)
        silent_peers = 0
        if self._has_just_committed():
            silent_peers = context.ledger.record.live_peers & ~liveness.ever_live_peers
            live_peers, healthy = live_peers | silent_peers, healthy | silent_peers
            # The record omits the peers with a disk error, so the round does not wait for their answers.
            is_incomplete = live_peers.bit_count() < self._heard_counts.get(context.ledger.round, 0)
            if (is_incomplete or silent_peers) and self._may_get_late_answers():
                raise RefusedError("the liveness check is in progress")
            silent_peers = self._get_recorded_peers() & ~liveness.ever_live_peers
            live_peers, healthy = live_peers | silent_peers, healthy | silent_peers
        elif live_peers.bit_count() < max(1, follower.heard_peer_count):
            raise RefusedError("the liveness check is in progress")
        max_age = 1.5 * context.heartbeat_interval
        # Only a later response withdraws a notice, so that of a silent peer lasts while the peer counts as heard.
        overdue = live_peers & ~liveness.get_live_peers(now, max_age)
        notices = tuple(
            notice
            for notice, time in coordinator.notice_times.items()
            if notice[1] not in STOP_CONDITIONS
            and now - time <= (context.settings.failure_timeout if has_bit(overdue, notice[0]) else max_age)
        )
        outage_report = state.recorder.build_outage_report(live_peers, now)
        if not context.roster.is_quorum(live_peers & ~overdue):  # This peer may just have been cut off.
            absent_peers = encode_bitmap(context.roster.bitmap & ~live_peers)
            outage_report = msgspec.structs.replace(outage_report, uncertain_peers=absent_peers)
        fenced = make_bitmap(peer_id for peer_id, condition, _ in notices if condition == Condition.FENCED)
        return FleetStatus(
            context.ledger.round + 1,
            encode_bitmap(live_peers),
            encode_bitmap(healthy & ~fenced),
            notices,
            encode_bitmap(state.admission.contributors),
            encode_bitmap(state.get_awaited_peers(now)),
            encode_bitmap(state.voters),
            state.phase > Phase.COLLECT,
            silent_peers=encode_bitmap(silent_peers),
            training=encode_bitmap(state.get_awaited_peers(now) & (liveness.training | ~liveness.pending)),
            outage_report=outage_report,
        )

    def _read_quorum_read_state(self) -> FleetStatus:
        quorum_read, now = self._components.catch_up.quorum_read, get_time()
        live_peers, fenced = quorum_read.live_peers.get_bitmap(now), quorum_read.fenced.get_bitmap(now)
        failing = quorum_read.failing.get_bitmap(now)
        if not live_peers:
            raise RefusedError("the quorum read has just begun")
        eligible = quorum_read.intact.get_bitmap(now)
        if self._components.catch_up.is_unfounded:  # An unused store is part of no later quorum (rule S10).
            eligible = live_peers & ~quorum_read.expired.get_bitmap(now)
        return FleetStatus(
            self._context.ledger.round + 1,
            encode_bitmap(live_peers),
            encode_bitmap(eligible & ~fenced & ~failing),
            tuple(
                (peer_id, condition, 0)
                for condition, peers in ((Condition.FENCED, fenced), (Condition.STORAGE_ERROR, failing))
                for peer_id in list_bits(peers)
            )
            + tuple(
                notice
                for notice, time in quorum_read.notice_times.items()
                if now - time <= self._context.settings.failure_timeout
            ),
            is_quorum_read=True,
        )

    def _list_own_problems(self) -> tuple[Notice, ...]:
        context, state, space = self._context, self._components.state, self._components.archive.space
        notices: list[Notice] = [
            (context.peer_id, condition, 0)
            for condition, cause in (
                (Condition.FENCED, state.fence),
                (Condition.STORAGE_ERROR, state.storage_error or context.write_failures.get_error()),
                (Condition.EXPIRED_UPDATE, self._components.expiry_log.count_recent()),
                (Condition.LOW_DISK, space.state.is_low and not space.is_full),
                (Condition.FULL_DISK, space.is_full),
                (Condition.TRAINER_ERROR, self._peer.trainer_error),
                (Condition.NO_TRAINER, self._lacks_trainer()),
                (Condition.OTHER_KINDS, self._peer.kind_check.has_other_kinds),
                (Condition.BEHIND, self._is_behind()),
                (Condition.PIN_NOT_SERVED, self._is_pin_overdue()),
                (Condition.NOT_UPGRADED, self._peer.upgrade_error),
            )
            if cause
        ]
        return (
            *notices,
            *((item, Condition.SEEN_NOT_UPGRADED, 0) for item in self._peer.get_outdated_peers()),
        )

    def _list_own_notices(self) -> tuple[Notice, ...]:
        context, notices = self._context, list(self._list_own_problems())
        base_rounds = sorted(entry.manifest.base_round for entry in self._components.replicator.list_own())
        notices += [
            (context.peer_id, Condition.DEFERRED_UPDATE, base_round)
            for base_round in base_rounds[:MAX_DEFERRED_NOTICE_COUNT]
            if base_round < context.ledger.round
        ]
        return (*notices, *self._stop_detector.list_notices())
