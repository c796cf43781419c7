"""Moves the data that a roster change would lose, and refuses the change if some cannot be moved (P2 and P3).

The peer that receives the operator's command runs the steps: the archive copies the saved rounds, the affected peers
report their updates, and the leaving peers are drained, which stops them from acknowledging updates. If one of them
does not answer, the staying peers replace its copies instead.
"""

import enum
import math
from collections.abc import Collection

from hubfleet.aggregation.vector_store import Entry, VectorKind
from hubfleet.ledger.bitmap import make_bitmap
from hubfleet.ledger.change import SignedChange
from hubfleet.ledger.errors import ChangeRefusedError
from hubfleet.ledger.record import UpdateKey
from hubfleet.ledger.roster import Roster
from hubfleet.peer.absent_holders import AbsentHolders
from hubfleet.peer.change_loss import Loss, explain_refusal, get_expiring_base_rounds
from hubfleet.peer.components import PeerComponents
from hubfleet.peer.update_drain import OFFER_TIMEOUT_FACTOR
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import collect_responses, get_time
from hubfleet.transport.channel import BusyError, Message, RefusedError
from hubfleet.transport.messenger import Reply

MAX_CONCURRENT_REQUESTS = 128
DRAIN_STEP = "the hand-over"


class Step(enum.IntEnum):
    QUERY = 0
    DRAIN = 1
    CANCEL = 2
    REPLACE_COPIES = 3


class PrepareChange(Message, frozen=True):
    change: SignedChange
    step: Step


class PreparationState(Message, frozen=True):
    pending_count: int
    """The number of updates that are not copied yet. 1 if the peer has another roster version."""
    held_keys: tuple[UpdateKey, ...] = ()
    unreadable_keys: tuple[UpdateKey, ...] = ()
    """The updates that the peer cannot read, and so cannot copy. They are not in pending_count."""


async def serve_preparation(
    components: PeerComponents, sender: int, request: PrepareChange, payload: Buffer
) -> Reply:
    context, drain, lease_id = components.context, components.drain, (sender, request.change)
    if request.step == Step.CANCEL:
        drain.end_lease(lease_id)
        return PreparationState(0), b""
    try:
        change = context.decode_change(request.change)
    except ValueError as error:
        raise RefusedError(str(error)) from error
    pending_count, unreadable = 0, []
    if context.roster.version != change.base_version:
        pending_count = 1  # Asked again until one of the two peers has caught up.
    elif request.step == Step.DRAIN:
        pending = await drain.renew_lease(lease_id, frozenset(change.removed))
        unreadable = [entry for entry in pending if entry.is_unreadable]
        pending_count = len(pending) - len(unreadable)
    elif request.step == Step.REPLACE_COPIES:
        pending_count = await drain.replace_copies(frozenset(change.removed))
    entries = components.vector_store.list_complete(VectorKind.UPDATE)
    return PreparationState(pending_count, _list_keys(entries), _list_keys(unreadable)), b""


def _list_keys(entries: Collection[Entry]) -> tuple[UpdateKey, ...]:
    return tuple(entry.manifest.updates[0].key for entry in entries)


class MemberDrain:
    """The drain for one signed change. Operators know it as the hand-over."""

    def __init__(self, components: PeerComponents, signed: SignedChange, skips_leaving_peers: bool) -> None:
        """With skips_leaving_peers, the members that signed removes count as unreachable."""
        self.unconfirmed_peers = 0
        """For Record.unconfirmed_peers."""
        self._components = components
        self._context = components.context
        self._absent_holders = AbsentHolders(components.context, components.history)
        self._signed = signed
        self._change = signed.decode()
        self._skipped = frozenset(self._change.removed if skips_leaving_peers else ())
        self._rounds = components.archive.start_drain(self._skipped)
        self._drained: set[int] = set()
        self._finish_time = -math.inf

    def is_needed(self) -> bool:
        """Return whether advance must return None before the change is offered."""
        is_recent = (
            get_time() - self._finish_time < OFFER_TIMEOUT_FACTOR * self._context.settings.failure_timeout
        )
        return not is_recent and bool(self._change.removed or self._lowers_max_staleness())

    async def advance(self, roster: Roster) -> str | None:
        """Return what remains to be done for the next roster, or None. Raises ChangeRefusedError."""
        leaving, rounds = self._change.removed, Loss()
        if leaving:
            report = await self._rounds.advance(roster)
            if report.pending_count:
                return f"{DRAIN_STEP} of saved rounds: {report.pending_count} left"
            rounds = Loss(report.unavailable_rounds, report.unplaced_rounds)
        queried = self._context.roster.by_id if self._lowers_max_staleness() else leaving
        states = await self._request_step(queried, Step.QUERY)
        await self._check_loss(rounds, states)
        draining = [peer_id for peer_id in leaving if peer_id in states]
        absent = make_bitmap(set(leaving) - states.keys())
        if absent and not self.unconfirmed_peers:
            self.unconfirmed_peers = absent | await self._replace_copies()
        self._drained.update(draining)
        states = {key: item for key, item in states.items() if key not in draining}
        states |= await self._request_step(draining, Step.DRAIN)
        await self._check_loss(rounds, states)
        if pending := [peer_id for peer_id, state in states.items() if state.pending_count]:
            return (
                f"{DRAIN_STEP} of updates: {len(pending)} peers left, such as {roster.get_name(pending[0])}"
            )
        if absent := make_bitmap(set(leaving) - states.keys()):
            if not self.unconfirmed_peers:
                return f"{DRAIN_STEP}: a leaving peer has stopped answering"
            self.unconfirmed_peers |= absent
        self._finish_time = get_time()
        return None

    async def cancel(self) -> None:
        """Let the drained peers acknowledge updates again. No open round may have the change."""
        drained, self._drained, self._finish_time = self._drained, set(), -math.inf
        await self._request_step(sorted(drained), Step.CANCEL)

    async def _replace_copies(self) -> int:
        """Return the bitmap of the staying peers that may still share an update with a leaving peer."""
        staying = self._context.roster.by_id.keys() - set(self._change.removed)
        states = await self._request_step(sorted(staying), Step.REPLACE_COPIES)
        return make_bitmap(item for item in staying if item not in states or states[item].pending_count)

    def _get_max_staleness(self) -> int:
        return (self._change.settings or self._context.settings).max_staleness

    def _lowers_max_staleness(self) -> bool:
        return self._get_max_staleness() < self._context.settings.max_staleness

    async def _request_step(self, peer_ids: Collection[int], step: Step) -> dict[int, PreparationState]:
        """Return the answers, without the peers that cannot be reached."""
        request = PrepareChange(self._signed, step)

        async def fetch_state(peer_id: int) -> PreparationState:
            try:
                return (await self._components.history.call(peer_id, request, PreparationState))[0]
            except BusyError:  # Any other refusal may come from a forwarding peer that cannot reach peer_id.
                return PreparationState(1)

        peer_ids = [peer_id for peer_id in peer_ids if peer_id not in self._skipped]
        return await collect_responses(peer_ids, fetch_state, MAX_CONCURRENT_REQUESTS)

    async def _check_loss(self, rounds: Loss, states: dict[int, PreparationState]) -> None:
        """Raise ChangeRefusedError unless the change accepts the loss of rounds, and that of updates by states."""
        unreachable = {peer_id for peer_id in self._change.removed if peer_id not in states}
        if self._lowers_max_staleness():  # A lower max_staleness can expire the updates of absent peers.
            unreachable |= self._context.roster.by_id.keys() - states
        owners = await self._absent_holders.find_owners(unreachable, self._components.catch_up.known_started)
        ledger = self._context.ledger
        base_rounds = get_expiring_base_rounds(ledger, self._get_max_staleness())
        held_keys = {key for state in states.values() for key in state.held_keys}
        keys = [key for key in held_keys if key[1] in base_rounds and ledger.settled.is_open(key)]
        unreadable_keys = {key for state in states.values() for key in state.unreadable_keys}
        for state in states.values():  # A key is not lost if another holder can read it.
            unreadable_keys -= set(state.held_keys).difference(state.unreadable_keys)
        loss = Loss(rounds.unavailable_rounds, rounds.unplaced_rounds, keys, owners, unreadable_keys)
        if refusal := explain_refusal(ledger, self._change, loss):
            raise ChangeRefusedError(refusal)
