"""Notices that this peer was restarted or paused, which no coordinator can see while a quorum is stopped."""

import asyncio
import math

from hubfleet.components import PeerComponents
from hubfleet.consensus.messages import Condition, Notice
from hubfleet.runtime.tasks import get_time

STOP_CONDITIONS = (Condition.WAS_STOPPED, Condition.STOPPED_WITH_QUORUM)


class StopDetector:
    def __init__(self, components: PeerComponents) -> None:
        self._context = components.context
        self._follower = components.follower
        self._running_time = self._resume_time = get_time()
        self._stop_round: int | None = None
        """The round that was open at the latest stop."""
        self._load_time = math.inf
        """When the parent of _stop_round was loaded from the store, if that stop was a restart."""
        self._open_round = components.context.ledger.round + 1
        """Not yet the new one while a change of the ledger is announced."""
        components.context.ledger_changed.subscribe(self._record_restart)

    async def run(self) -> None:
        while True:
            self._detect_pause()
            await asyncio.sleep(self._context.heartbeat_interval)

    def has_just_resumed(self) -> bool:
        """Return whether the links may not be back yet after a start or a pause."""
        self._detect_pause()
        return get_time() - self._resume_time < 2 * self._context.settings.failure_timeout

    def list_notices(self) -> tuple[Notice, ...]:
        """A record is fixed before its accept phase, so a stop in that phase is reported to the next round."""
        self._detect_pause()
        context, follower, stop_round = self._context, self._follower, self._stop_round
        is_accept_slow = (follower.accept_seconds or 0.0) > context.settings.request_timeout
        if stop_round is None or stop_round + is_accept_slow <= context.ledger.round:
            return ()
        is_estimated = stop_round > context.ledger.round and self._load_time < follower.commit_time < math.inf
        return tuple((context.peer_id, item, stop_round) for item in STOP_CONDITIONS[: 1 + is_estimated])

    def _record_restart(self) -> None:
        if self._context.messenger.is_started:
            self._detect_pause()
        elif self._context.ledger.round:
            self._stop_round, self._load_time = self._context.ledger.round + 1, get_time()
        self._open_round = self._context.ledger.round + 1

    def _detect_pause(self) -> None:
        """A pause that is long enough to time out the links makes this peer's view as empty as a restart does."""
        now, context = get_time(), self._context
        if now - self._running_time > context.settings.failure_timeout - context.heartbeat_interval:
            self._resume_time = now
            if self._stop_round != self._open_round:
                self._stop_round, self._load_time = self._open_round, math.inf
        self._running_time = now
