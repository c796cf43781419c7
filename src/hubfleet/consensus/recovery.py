"""What a peer may report and do after a start (rules S6 to S8)."""

import logging
import math

from hubfleet.consensus.poll import Answer, Poller, PollResult
from hubfleet.consensus.state import DurableState, Fence
from hubfleet.context import PeerContext
from hubfleet.distribution.spread import ModelSpread
from hubfleet.ledger.bitmap import decode_bitmap, has_bit
from hubfleet.ledger.record import EncodedRecord
from hubfleet.overlay.links import Links
from hubfleet.runtime.tasks import Signal, get_time

logger = logging.getLogger(__name__)

VOTE_DELAY_HEARTBEATS = 0.5


class Recovery:
    def __init__(self, context: PeerContext, links: Links, state: DurableState, spread: ModelSpread) -> None:
        self.poller = Poller(context, links, self._get_answer)
        self.is_polled = False
        """The poll has a result, and this peer has the ledger that it showed and has acted on it."""
        self.changed = Signal(state.changed, spread.held_changed)
        self._context = context
        self._polled_time = -math.inf
        self._state = state
        self._spread = spread
        for source in (self.poller.changed, context.ledger_changed, spread.held_changed):
            source.subscribe(self._advance)

    @property
    def is_voter(self) -> bool:
        state = self._state
        return (
            self.is_polled
            and state.fence is None
            and state.storage_error is None
            and self._context.is_enrolled
            and not self._context.is_stopped_by_fork
        )

    @property
    def is_caught_up(self) -> bool:
        """Whether the peer holds the round that it must hold before it reports any."""
        result, fence = self.poller.result, self._state.fence
        if result is None or not self.is_polled:
            return False
        return self._spread.held_round >= max(result.committed_round, (fence and fence.highest_round) or 0)

    @property
    def vote_delay(self) -> float:
        """Rule S8: let the others form the quorum in any round that a traceless rollback may have hidden."""
        result = self.poller.result
        if result and self._spread.held_round > result.highest_round:
            return 0.0
        return VOTE_DELAY_HEARTBEATS * self._context.heartbeat_interval

    def is_poll_recent(self) -> bool:
        return get_time() - self._polled_time < 2 * self._context.settings.failure_timeout

    async def refresh_ledger(self) -> None:
        """Return once the ledger has every round that was committed before this call. Needs a quorum."""
        context = self._context
        while True:
            result = await self.poller.read_quorum()
            # A peer outside the poll's quorum may have announced a round that the quorum has only voted for.
            while context.ledger.round < result.highest_round:
                await context.ledger_changed.wait()
            if not self._is_outdated(result):
                return

    def set_fence(self, reason: str) -> None:
        self.is_polled = False
        self.poller.ask_again()
        self._state.set_fence(reason)

    def on_model_lost(self, round_number: int, sha256: bytes) -> None:
        """Rule S3: a vote stands for a copy of the model, so losing that copy is losing the vote."""
        record = self._state.acceptor.voted_record
        if (
            record
            and (body := EncodedRecord.decode(record).body).round == round_number
            and body.model.sha256 == sha256
        ):
            self.set_fence(f"the model voted for in round {round_number} is damaged")

    def _get_answer(self) -> Answer | None:
        state = self._state
        if state.fence:
            return None
        if state.acceptor.voted_record is None:
            return Answer(state.is_unused, self._context.ledger.round, 0)
        voted = EncodedRecord.decode(state.acceptor.voted_record)
        return Answer(state.is_unused, voted.round, decode_bitmap(voted.body.started))

    def _is_outdated(self, result: PollResult) -> bool:
        """Rule S6: a newer roster may have gone on without any of the peers that answered.

        A fenced peer must poll every newer roster (see spec/). An intact one need not poll a roster
        that was installed after the rounds which its poll showed.
        """
        newer = self._context.ledger.changes[result.roster_version :]
        return bool(newer) and (self._state.fence is not None or newer[0].round <= result.highest_round)

    def _advance(self) -> None:
        state, ledger, result = self._state, self._context.ledger, self.poller.result
        state.held_round = max(state.held_round, self._spread.held_round)
        if (
            state.fence
            and state.fence.highest_round is not None
            and state.fence.roster_version < ledger.roster.version
        ):
            state.fence = Fence(state.fence.reason)
            state.request_save()
        if result is None or ledger.round < result.committed_round:
            return
        if self._is_outdated(result):
            self.is_polled = False
            self.poller.ask_again()
            self.changed.notify()
            return
        if not self.is_polled:
            if state.is_unused and has_bit(
                ledger.started | decode_bitmap(result.started), self._context.peer_id
            ):
                # The poll may have counted this peer's own answer, so H must come from a new one.
                self.set_fence("the provisioning bundle is unused, but the ledger shows this peer as started")
                return
            self.is_polled, self._polled_time = True, get_time()
            state.is_unused = False
            # A stored H stands: the peer has not acted since, and a new H at each restart could keep it fenced.
            if state.fence and state.fence.highest_round is None:
                state.fence = Fence(state.fence.reason, result.highest_round, result.roster_version)
            state.request_save()
            self.changed.notify()
        if (
            state.fence
            and state.fence.highest_round is not None
            and self._spread.held_round > state.fence.highest_round
        ):
            logger.info("the fence ends with round %d", self._spread.held_round)
            state.fence = None
            state.request_save()
            self.changed.notify()
