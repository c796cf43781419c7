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
        self._stop_rounds = range(0)
        """The rounds that were open during the latest stop."""
        self._load_time = math.inf
        """When the open round's parent was loaded from the store, if it was."""
        self._open_round = components.context.ledger.round + 1
        """Not yet the new one while a change of the ledger is announced."""
        components.context.ledger_changed.subscribe(self._on_ledger_changed)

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
        context, follower, open_round = self._context, self._follower, self._open_round
        notices = []
        if open_round in self._stop_rounds:
            notices.append((context.peer_id, Condition.WAS_STOPPED, open_round))
        if self._load_time < follower.commit_time < math.inf:
            notices.append((context.peer_id, Condition.STOPPED_WITH_QUORUM, open_round))
        is_accept_slow = (follower.accept_seconds or 0.0) > context.settings.request_timeout
        if open_round - 1 in self._stop_rounds and is_accept_slow:
            notices.append((context.peer_id, Condition.WAS_STOPPED, open_round - 1))
        return tuple(notices)

    def _on_ledger_changed(self) -> None:
        context, open_round = self._context, self._context.ledger.round + 1
        self._load_time = math.inf
        if not context.messenger.is_started and context.ledger.round:
            self._stop_rounds, self._load_time = range(open_round, open_round + 1), get_time()
        elif self.has_just_resumed() and self._open_round in self._stop_rounds:
            # A commit that this peer has not followed, or finds in its buffers, has happened during the stop.
            is_buffered = get_time() - self._resume_time < context.heartbeat_interval
            if is_buffered or self._follower.accept_seconds is None:
                self._stop_rounds = range(self._stop_rounds.start, open_round + 1)
        self._open_round = open_round

    def _detect_pause(self) -> None:
        """A pause that is long enough to time out the links makes this peer's view as empty as a restart does."""
        now, context = get_time(), self._context
        if now - self._running_time > context.settings.failure_timeout - context.heartbeat_interval:
            self._resume_time, self._stop_rounds = now, range(self._open_round, self._open_round + 1)
        self._running_time = now
