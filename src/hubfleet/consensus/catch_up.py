"""What a peer may report and do after a start (rules S6 to S8, and S10)."""

import logging
import math

from msgspec.structs import replace

from hubfleet.consensus.model_provider import ModelProvider
from hubfleet.consensus.quorum_read import QuorumRead
from hubfleet.consensus.quorum_read_tally import Answer, QuorumReadResult, StoreKind
from hubfleet.consensus.registry import (
    Incarnation,
    Registry,
    derive_claim_id,
    get_founders,
    get_listed_peers,
    is_unfounded,
)
from hubfleet.consensus.state import DurableState
from hubfleet.context import PeerContext
from hubfleet.ledger.bitmap import decode_bitmap, has_bit
from hubfleet.ledger.roster import PeerId
from hubfleet.overlay.links import Links
from hubfleet.runtime.tasks import Signal, get_time
from hubfleet.transport.channel import Channel, Message

logger = logging.getLogger(__name__)

VOTE_DELAY_HEARTBEATS = 0.5


class Incarnations(Message, frozen=True):
    """Sent over each new link, so that a superseded store stops voting even if it missed the quorum read."""

    incarnations: dict[PeerId, Incarnation]


class StartupCatchUp:
    def __init__(
        self, context: PeerContext, links: Links, state: DurableState, disseminator: ModelProvider
    ) -> None:
        self.quorum_read = QuorumRead(context, links, self._get_answer)
        state.claim_id = derive_claim_id(self.quorum_read.nonce)
        self.has_read_quorum = False
        """The quorum read has a result, and this peer has the ledger that it showed and has acted on it."""
        self.changed = Signal(state.changed, disseminator.held_changed)
        self._context = context
        self._quorum_read_time = -math.inf
        self._state = state
        self._disseminator = disseminator
        self._links = links
        self._superseded_round: int | None = None
        """The ledger's round when another copy of the peer directory displaced this process."""
        self.quorum_read.changed.subscribe(self._on_result)
        context.ledger_changed.subscribe(self._check_forgotten_promise)
        for source in (context.ledger_changed, disseminator.held_changed, state.changed):
            source.subscribe(self._update_state)
        state.changed.subscribe(self.quorum_read.send_due_answer)
        context.messenger.subscribe(Incarnations, self._on_incarnations)
        links.up_callbacks.append(self._on_link_up)

    @property
    def is_voter(self) -> bool:
        state = self._state
        return (
            self.has_read_quorum
            and state.fence is None
            and state.storage_error is None
            and not state.has_unsynced_copy
            and self._context.is_enrolled
            and not self._context.is_stopped
        )

    @property
    def is_caught_up(self) -> bool:
        """Whether the peer holds the round that it must hold before it reports any."""
        result, fence = self.quorum_read.result, self._state.fence
        if result is None or not self.has_read_quorum:
            return False
        min_round = max(result.committed_round, (fence and fence.highest_round) or 0)
        return self._state.saved_held_round >= min_round

    @property
    def vote_delay(self) -> float:
        """Rule S8: seconds to delay a promise or vote in a round that an undetectable rollback may have erased."""
        result = self.quorum_read.result
        if result and self._disseminator.held_round > result.highest_round:
            return 0.0
        return VOTE_DELAY_HEARTBEATS * self._context.heartbeat_interval

    @property
    def highest_round(self) -> int:
        """The highest round that this peer has voted in or seen committed."""
        return self._context.ledger.round + (self._state.acceptor.voted_record is not None)

    @property
    def known_started(self) -> int:
        """Bitmap of the peers that this one knows to have started."""
        started = self._state.registry.bitmap | self._context.ledger.started
        if record := self._state.acceptor.decode_voted_record():  # It may never be committed.
            started |= decode_bitmap(record.body.started)
        return started

    @property
    def has_joined(self) -> bool:
        """Whether this peer may hold an acknowledged update. A removal cannot allow for an unregistered store."""
        if fence := self._state.fence:
            return self.has_read_quorum or fence.highest_round is not None
        return has_bit(self.known_started, self._context.peer_id)

    @property
    def is_unfounded(self) -> bool:
        """Whether this peer waits for `hubfleet start`, or for all peers of a new fleet."""
        return not self.has_read_quorum and is_unfounded(
            self._context.ledger, self.known_started, self.highest_round
        )

    @property
    def may_found(self) -> bool:
        """Whether an order of `hubfleet start` can claim this store, if it is unused or fenced."""
        is_founder = has_bit(get_founders(self._context.ledger), self._context.peer_id)
        return is_founder and self.is_unfounded and not self._context.is_suspended

    def is_quorum_read_recent(self) -> bool:
        return get_time() - self._quorum_read_time < 2 * self._context.settings.failure_timeout

    async def refresh_ledger(self) -> None:
        """Return once the ledger has every round that was committed before this call. Needs a quorum."""
        context = self._context
        while True:
            result = await self.quorum_read.read_quorum()
            # A peer outside the quorum read's quorum may have announced a round that the quorum has only voted for.
            while context.ledger.round < result.highest_round:
                await context.ledger_changed.wait()
            if not self._is_outdated(result):
                return

    def repeat_quorum_read(self) -> None:
        self.has_read_quorum = False
        self.quorum_read.ask_again()

    def set_fence(self, reason: str, timeline_id: bytes = b"") -> None:
        self.repeat_quorum_read()
        self._state.set_fence(reason, timeline_id)

    def claim_as_founder(self) -> None:
        """Claim the store for `hubfleet start`. The order asserts that a fenced one has no vote to forget."""
        state = self._state
        if self.may_found and (state.is_unused or state.fence):
            state.is_unused, state.fence, state.incarnation, state.is_activated = False, None, 0, False
            state.claim_id = derive_claim_id(self.quorum_read.nonce)
            state.request_save()

    def merge_registry(self, registry: Registry) -> None:
        state = self._state
        if not state.registry.includes(registry, self._context.ledger):
            state.registry = state.registry.merge(registry)
            state.request_save()
            self._check_store()

    def on_model_lost(self, round_number: int, sha256: bytes) -> None:
        """Rule S3: a vote certifies a stored model, so fence the store if the lost model is that of the vote."""
        record = self._state.acceptor.decode_voted_record()
        if record and (record.round, record.body.model.sha256) == (round_number, sha256):
            self.set_fence(f"the model voted for in round {round_number} is damaged")

    def _get_answer(self, registry: Registry) -> Answer:
        self.merge_registry(registry)
        state = self._state
        known = state.registry.add_started(self.known_started)
        if state.is_claim_saved and state.incarnation is not None:
            known = known.add_store(
                self._context.peer_id, state.incarnation, state.is_activated, state.claim_id
            )
        if state.fence and state.incarnation == 0 and known.bitmap:
            # The origin registers only intact peers.
            known = known.add_started(1 << self._context.peer_id)
        return Answer(self._get_store_kind(registry), self.highest_round, known)

    def _get_store_kind(self, registry: Registry) -> StoreKind | None:
        state, saved = self._state, self._state.saved
        if state.fence or self._context.is_suspended:
            return StoreKind.FENCED
        if state.is_claim_saved and saved and saved.registry.includes(registry, self._context.ledger):
            return StoreKind.INTACT
        if state.storage_error:
            return StoreKind.FAILING
        if self.quorum_read.result is None and state.is_unused:
            is_recent = self._context.genesis.is_recent(self._context.get_unix_time())
            return StoreKind.UNUSED if is_recent else StoreKind.EXPIRED
        return None

    def _on_link_up(self, channel: Channel) -> None:
        if incarnations := self._state.registry.incarnations:
            channel.send(Incarnations(incarnations))

    def _on_incarnations(self, channel: Channel, message: Incarnations) -> None:
        if newer := self._state.registry.select_newer(Registry.from_incarnations(message.incarnations)):
            self.merge_registry(Registry.from_incarnations(newer))
            self._links.broadcast(Incarnations(newer), skipped=channel)

    def _on_result(self) -> None:
        if result := self.quorum_read.result:
            self.merge_registry(result.known)
        self._update_state()

    def _check_store(self) -> None:
        """Fence a store if another store of this peer is known to have started after it."""
        state, peer_id = self._state, self._context.peer_id
        if state.is_unused and has_bit(self.known_started, peer_id):
            self.set_fence("the provisioning bundle is unused, but the fleet shows this peer as started")
        elif self._is_superseded():
            reason = "the store is an old copy, since this peer has run from another directory"
            if self.has_read_quorum:
                reason = "another copy of this peer directory has started; stop one of them"
                self._superseded_round = self._context.ledger.round
            state.incarnation = None
            self.set_fence(reason)

    def _check_forgotten_promise(self) -> None:
        """A promise is durable before it is sent, so a store that lacks one was rolled back or cloned."""
        state, ledger = self._state, self._context.ledger
        acceptor, fence = state.previous_acceptor, state.fence
        if acceptor is None or state.is_unused or not has_bit(ledger.promised, self._context.peer_id):
            return
        if acceptor.round == ledger.round and acceptor.promised:
            return
        if fence and (fence.highest_round is None or ledger.round <= fence.highest_round + 1):
            return
        state.incarnation = None
        self.set_fence(
            f"the store is an old copy, since it lacks this peer's promise in round {ledger.round}"
        )

    def _is_superseded(self) -> bool:
        state, registry, peer_id = self._state, self._state.registry, self._context.peer_id
        if state.incarnation is None:
            return False
        if registry.get_incarnation(peer_id) > state.incarnation:
            return True
        return state.claim_id is not None and registry.has_other_claim(peer_id, state.claim_id)

    def _may_claim_store(self, result: QuorumReadResult) -> bool:
        ledger = self._context.ledger
        if self._superseded_round is not None:
            # Two running copies would supersede each other forever, so wait until live_peers omits the other.
            is_absent = not has_bit(ledger.record.live_peers, self._context.peer_id)
            return is_absent and ledger.round > self._superseded_round + 1
        return not self._state.is_unused or self._disseminator.held_round >= result.committed_round

    def _is_registered(self, result: QuorumReadResult) -> bool:
        """Rule S10: a quorum has saved this store's entry. A peer outside the roster gives no vote."""
        context, state, known = self._context, self._state, result.known
        if state.is_activated:
            has_first_entry = has_bit(known.activated_bitmap, context.peer_id)
        else:
            has_first_entry = known.claim_ids.get(context.peer_id) == state.claim_id
        return not context.is_enrolled or (
            has_bit(decode_bitmap(result.registered), context.peer_id)
            and known.get_incarnation(context.peer_id) == state.incarnation
            and (has_first_entry or state.incarnation != 0)
        )

    def _is_sufficient(self, result: QuorumReadResult) -> bool:
        """Rule S10: a result without a quorum serves only the unused stores of a new fleet."""
        is_bootstrapping = self._state.is_unused and self._context.ledger.round == 0
        return bool(result.registered) or is_bootstrapping

    def _is_outdated(self, result: QuorumReadResult) -> bool:
        """Rule S6: a roster after result.roster_version may have committed rounds without any responding peer.

        A fenced peer must repeat the read for every newer roster (see spec/), and so must one that no record lists
        as started. Any other peer repeats it only for a roster that was installed by result.highest_round.
        """
        ledger = self._context.ledger
        newer = ledger.changes[result.roster_version :]
        return bool(newer) and (
            self._state.fence is not None
            or newer[0].round <= result.highest_round
            or not has_bit(get_listed_peers(ledger), self._context.peer_id)
        )

    def _update_state(self) -> None:
        self._check_store()
        context, state = self._context, self._state
        ledger, result = context.ledger, self.quorum_read.result
        if held := self._disseminator.held:
            state.set_held(held)
        fence = state.fence
        if fence and fence.highest_round is not None and fence.roster_version < ledger.roster.version:
            state.fence = replace(fence, highest_round=None)
            state.request_save()
        if result is None or ledger.round < result.committed_round or context.is_suspended:
            return
        if self._is_outdated(result) or not self._is_sufficient(result):
            self.repeat_quorum_read()
            self.changed.notify()
            return
        if state.is_unused or state.incarnation is None:
            if self._may_claim_store(result):
                if state.incarnation is None:
                    state.incarnation = state.registry.draw_incarnation(
                        context.peer_id, max(result.highest_round, ledger.round), context.rng
                    )
                    state.is_activated, state.claim_id = False, None
                state.is_unused = self.has_read_quorum = False
                self._superseded_round = None
                state.request_save()
            return
        if not self.has_read_quorum:
            if not state.is_claim_saved:
                return
            if not self._is_registered(result):
                self.quorum_read.ask_again()
                return
            if state.fence is None and has_bit(decode_bitmap(result.running), context.peer_id):
                # The generation began after this process had asked, so that answer is not a predecessor's.
                state.incarnation = None
                self.set_fence("a clone of this store is running as another copy of this peer")
                return
            first_round = ledger.roster.timeline.first_round if ledger.roster.timeline else 0
            if state.is_unfenced_copy and state.fence is None and result.highest_round > first_round:
                self.set_fence("another store of this peer may have voted before this one was registered")
                return
            state.is_unfenced_copy = False
            if context.is_enrolled and not state.is_activated:
                state.is_activated, state.claim_id = True, None
                state.request_save()
                return
            self.has_read_quorum, self._quorum_read_time = True, get_time()
            # Keep a stored H: the peer has not voted since, and a new H at each restart could keep it fenced.
            if state.fence and state.fence.highest_round is None:
                state.fence = replace(
                    state.fence, highest_round=result.highest_round, roster_version=result.roster_version
                )
            state.request_save()
            self.changed.notify()
        fence, held_round = state.fence, state.saved_held_round
        if fence and fence.highest_round is not None and held_round > fence.highest_round:
            logger.info("the fence ends with round %d", held_round)
            state.fence = None
            state.request_save()
            self.changed.notify()
