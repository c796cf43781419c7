"""Moves the data that a roster change would lose, and refuses the change if some cannot be moved (P2 and P3).

The peer that receives the operator's command runs the steps: the archive copies the saved rounds, all peers report
their updates, and the leaving peers are drained, which stops them from acknowledging updates. A leaving peer that does
not answer may have the last copy of an update of any age, so the operator must accept that loss.

No answer outlives OFFER_TIMEOUT_FACTOR failure timeouts: a change that has not committed by then repeats the steps.
"""

import enum
import math
from collections.abc import Collection
from contextlib import suppress
from dataclasses import replace

import msgspec

from hubfleet.aggregation.vector_store import Entry, VectorKind
from hubfleet.components import PeerComponents
from hubfleet.ledger.change import OFFER_TIMEOUT_FACTOR, SignedChange
from hubfleet.ledger.errors import ChangeRefusedError
from hubfleet.ledger.record import UpdateKey
from hubfleet.ledger.roster import Roster
from hubfleet.membership.change_loss import Loss, explain_refusal
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.memory_limit import MemoryLimit
from hubfleet.runtime.tasks import collect_responses, get_time, run_concurrently
from hubfleet.transport.channel import BusyError, Message, RefusedError
from hubfleet.transport.messenger import Reply

MAX_CONCURRENT_REQUESTS = 128
DRAIN_STEP = "the hand-over"


class Step(enum.IntEnum):
    QUERY = 0
    DRAIN = 1
    CANCEL = 2


class PrepareChange(Message, frozen=True):
    change: SignedChange
    step: Step


class PreparationState(Message, frozen=True):
    pending_count: int
    """The number of uncopied updates, ids and marker writes. 1 if the change is not for the peer's roster."""
    held_keys: tuple[UpdateKey, ...] = ()
    unreadable_keys: tuple[UpdateKey, ...] = ()
    """The updates that the peer cannot read, and so cannot copy. They are not in pending_count."""
    free_bytes: int | None = None
    memory_limit: MemoryLimit = MemoryLimit()
    sent_bytes: int = 0
    """Of the updates in pending_count. It is bounded, so a copy that keeps restarting ends in the command's timeout."""


async def serve_preparation(
    components: PeerComponents, sender: int, request: PrepareChange, payload: Buffer
) -> Reply:
    context, drain, lease_id = components.context, components.drain, (sender, request.change)
    if request.step == Step.CANCEL:
        drain.end_lease(lease_id)
        with suppress(ValueError):
            if context.peer_id in request.change.decode().removed and not drain.is_leaving:
                components.archive.cancel_removal(sender)
        return PreparationState(0), b""
    try:
        change = context.decode_change(request.change)
    except ValueError as error:
        raise RefusedError(str(error)) from error
    if change.replacement:  # An operator may have changed the limit of the running process.
        context.memory_limit = context.measure_memory_limit()
    space = components.archive.space
    if context.roster.version < change.base_version or change.is_superseded(context.roster):
        # A drain asks again until one of the two peers has caught up. The admission of a model asks only once.
        return PreparationState(1, free_bytes=space.free_bytes, memory_limit=context.memory_limit), b""
    components.vector_store.check_responsive()  # The refusal makes this peer count as unreachable.
    pending: list[Entry] = []
    other_count = 0
    if request.step == Step.DRAIN:
        pending = await drain.renew_lease(lease_id, frozenset(change.removed))
        other_count = drain.is_writing_marker + drain.count_uncopied_ids(lease_id)
    unreadable_keys = components.vector_store.list_unreadable_updates()
    # An own update that is being written may still be acknowledged.
    held = dict.fromkeys(
        [*components.vector_store.list_complete(VectorKind.UPDATE), *components.replicator.list_own()]
    )
    return PreparationState(
        sum(not entry.is_unreadable for entry in pending) + other_count,
        (*_list_keys(held), *unreadable_keys),
        tuple(unreadable_keys),
        space.free_bytes,
        context.memory_limit,
        sum(map(components.replicator.count_sent_bytes, pending)),
    ), b""


def _list_keys(entries: Collection[Entry]) -> tuple[UpdateKey, ...]:
    return tuple(entry.manifest.updates[0].key for entry in entries)


class MemberDrain:
    """The drain for one signed change. Operators know it as the hand-over."""

    def __init__(self, components: PeerComponents, signed: SignedChange, skips_leaving_peers: bool) -> None:
        """With skips_leaving_peers, the members that signed removes count as unreachable."""
        self._components = components
        self._context = components.context
        self._signed = signed
        self._change = signed.decode()
        self._skipped = frozenset(self._change.removed if skips_leaving_peers else ())
        self._rounds = components.archive.start_drain(self._skipped)
        self._drained: set[int] = set()
        self._round_loss = Loss()
        self._has_symbol_margin = False
        self._states: dict[int, PreparationState] = {}
        """The latest answer of each peer that has answered every step since the latest query."""
        self._finish_time = -math.inf

    def is_needed(self, round_number: int) -> bool:
        """Return whether advance must return None before the change is offered for round_number."""
        return bool(self._change.removed) and not (
            self._is_recent() and self._rounds.is_complete(round_number)
        )

    def _is_recent(self) -> bool:
        return get_time() - self._finish_time < OFFER_TIMEOUT_FACTOR * self._context.settings.failure_timeout

    async def advance(self, roster: Roster) -> str | None:
        """Return what remains to be done for the next roster, or None. Raises ChangeRefusedError."""
        remaining = await self._copy_rounds(roster)
        if not remaining and not self._is_recent():
            # Several rounds may commit while requests to absent peers time out.
            remaining = await self._check_peers() or await self._copy_rounds(roster)
        if not remaining:
            self._check_loss()
        return remaining

    async def cancel(self) -> None:
        """Let the drained peers acknowledge updates and archive rounds again. No open round may have the change."""
        drained, self._drained, self._finish_time = self._drained, set(), -math.inf
        await self._request_step(sorted(drained | self._rounds.get_drained_peers()), Step.CANCEL)

    async def _copy_rounds(self, roster: Roster) -> str | None:
        if not self._has_symbol_margin:
            if round_count := await self._components.symbol_counter.prepare_removal(roster, self._skipped):
                return f"{DRAIN_STEP} of erasure-code symbols: {round_count} rounds left"
            self._has_symbol_margin = True
        report = await self._rounds.advance(roster)
        loss = Loss(report.unavailable_rounds, report.unplaced_rounds, report.absent_rounds)
        if loss != self._round_loss:
            self._round_loss, self._finish_time = loss, -math.inf  # The absent peers may have returned.
        if report.pending_count:
            return f"{DRAIN_STEP} of saved rounds: {report.pending_count} left"
        return None

    async def _check_peers(self) -> str | None:
        """Ask every peer again for its rounds and updates, and drain. Return what remains to be done, or None."""
        if self._describe_pending_updates():
            await self._copy_updates()
            if remaining := self._describe_pending_updates():
                return remaining
        await run_concurrently(
            [self._request_step(self._context.roster.by_id, Step.QUERY), self._rounds.list_again()]
        )
        if self._rounds.has_pending_rounds:
            return DRAIN_STEP
        self._check_loss()
        renewal_time = await self._copy_updates()
        if remaining := self._describe_pending_updates():
            return remaining
        self._finish_time = renewal_time
        return None

    async def _copy_updates(self) -> float:
        """Return a time before the renewal of every lease. Raises ChangeRefusedError."""
        draining = [item for item in self._change.removed if item in self._states]
        renewal_time = get_time()
        self._drained.update(draining)
        await self._request_step(draining, Step.DRAIN)
        self._check_loss()
        return renewal_time

    def _describe_pending_updates(self) -> str | None:
        states = self._states
        pending = [item for item in self._change.removed if item in states and states[item].pending_count]
        if not pending:
            return None
        name = self._context.roster.get_name(pending[0])
        pending_count = sum(states[item].pending_count for item in pending)
        sent_bytes = sum(states[item].sent_bytes for item in pending)
        description = (
            f"{DRAIN_STEP} of updates: {pending_count} left ({sent_bytes:,} bytes of them sent) "
            f"on {len(pending)} peers, such as {name}"
        )
        if self._components.is_coordinator_idle():
            description += (
                "; no round is open, so if the archive is full, "
                "free disk space for the copies with `hubfleet prune`"
            )
        return description

    async def _request_step(self, peer_ids: Collection[int], step: Step) -> None:
        """Put the answers into _states, and drop from it the peers that cannot be reached."""

        async def fetch_state(peer_id: int, step: Step = step) -> PreparationState:
            request = PrepareChange(self._signed, step)
            try:
                return (await self._components.history.call_or_dial(peer_id, request, PreparationState))[0]
            except BusyError:  # Any other refusal may come from a forwarding peer that cannot reach peer_id.
                return PreparationState(1)
            except ConnectionError:
                if step != Step.DRAIN:
                    raise
            # That step waits for copies, and the sender of a refused copy resets the connection that it used.
            return msgspec.structs.replace(await fetch_state(peer_id, Step.QUERY), pending_count=1)

        peer_ids = [peer_id for peer_id in peer_ids if peer_id not in self._skipped]
        states = await collect_responses(peer_ids, fetch_state, MAX_CONCURRENT_REQUESTS)
        for peer_id in peer_ids:
            self._states.pop(peer_id, None)
        self._states |= states

    def _check_loss(self) -> None:
        """Raise ChangeRefusedError unless the change accepts _round_loss, and the loss of updates by _states."""
        rounds, states = self._round_loss, self._states
        ledger, absent = self._context.ledger, [item for item in self._change.removed if item not in states]
        leaving_states = [states[item] for item in self._change.removed if item in states]
        unreadable_keys = {
            key for state in leaving_states for key in state.unreadable_keys if ledger.settled.is_open(key)
        }
        for state in states.values():  # A key is not lost if another replica can read it.
            unreadable_keys -= set(state.held_keys).difference(state.unreadable_keys)
        loss = replace(rounds, unverified_owners=absent, unreadable_keys=unreadable_keys)
        if refusal := explain_refusal(ledger, self._change, loss):
            self._finish_time, self._states = -math.inf, {}
            raise ChangeRefusedError(refusal)
