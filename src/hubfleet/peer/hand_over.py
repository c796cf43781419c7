"""Moves the data that a roster change would lose, and refuses the change if some cannot be moved (P2 and P3).

The peer that takes the operator's command runs the steps: the archive copies the saved rounds, the affected peers
report their updates, and last the leaving peers are drained, which stops them from acknowledging updates.
"""

import asyncio
import enum
import math
from collections.abc import Collection
from contextlib import suppress

from hubfleet.aggregation.inbox import Purpose
from hubfleet.errors import PrunedError, UnavailableError
from hubfleet.ledger.bitmap import has_bit
from hubfleet.ledger.change import SignedChange
from hubfleet.ledger.errors import ChangeRefusedError
from hubfleet.ledger.record import UpdateKey
from hubfleet.ledger.roster import FormerMember, Roster
from hubfleet.peer.change_loss import Loss, explain_refusal, get_expiring_base_rounds, list_unverified_owners
from hubfleet.peer.parts import Parts
from hubfleet.peer.update_drain import OFFER_TIMEOUT_FACTOR
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import get_time, run_concurrently
from hubfleet.transport.channel import BusyError, Message, RefusedError
from hubfleet.transport.messenger import Reply

MAX_CONCURRENT_REQUESTS = 128
HAND_OVER_STEP = "the hand-over"


class Step(enum.IntEnum):
    QUERY = 0
    DRAIN = 1
    CANCEL = 2


class PrepareChange(Message, frozen=True):
    change: SignedChange
    step: Step


class PreparationState(Message, frozen=True):
    pending_count: int
    """The updates that are not handed over yet. 1 if the peer cannot tell yet."""
    held_keys: tuple[UpdateKey, ...] = ()


class HandOverService:
    def __init__(self, parts: Parts) -> None:
        self._parts = parts
        parts.context.messenger.serve(PrepareChange, self._serve_request, slot_count=4)

    async def _serve_request(self, sender: int, request: PrepareChange, payload: Buffer) -> Reply:
        context, drain, lease_id = self._parts.context, self._parts.drain, (sender, request.change)
        if request.step == Step.CANCEL:
            drain.end_lease(lease_id)
            return PreparationState(0), b""
        try:
            context.verify_change(request.change)
            change = request.change.decode()
        except ValueError as error:
            raise RefusedError(str(error)) from error
        pending_count = 0
        if context.roster.version != change.base_version:
            pending_count = 1  # Asked again until one of the two peers has caught up.
        elif request.step == Step.DRAIN:
            pending_count = await drain.renew_lease(lease_id, frozenset(change.removed))
        entries = self._parts.inbox.list_complete(Purpose.ORIGINAL)
        return PreparationState(pending_count, tuple(item.manifest.updates[0].key for item in entries)), b""


class HandOver:
    """The hand-over for one signed change."""

    def __init__(self, parts: Parts, signed: SignedChange, skips_leaving_peers: bool) -> None:
        """With skips_leaving_peers, they count as unreachable."""
        self._parts = parts
        self._context = parts.context
        self._signed = signed
        self._change = signed.decode()
        self._skipped = frozenset(self._change.removed if skips_leaving_peers else ())
        self._rounds = parts.archive.start_hand_over(self._skipped)
        self._drained: set[int] = set()
        self._start_time = get_time()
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
                return f"{HAND_OVER_STEP} of saved rounds: {report.pending_count} left"
            rounds = Loss(report.unavailable_rounds, report.unplaced_rounds)
        queried = self._context.roster.by_id if self._lowers_max_staleness() else leaving
        states = await self._request_step(queried, Step.QUERY)
        await self._check_loss(rounds, states)
        draining = [peer_id for peer_id in leaving if peer_id in states]
        self._drained.update(draining)
        states = {key: item for key, item in states.items() if key not in draining}
        states |= await self._request_step(draining, Step.DRAIN)
        await self._check_loss(rounds, states)
        if pending := [peer_id for peer_id, state in states.items() if state.pending_count]:
            return f"{HAND_OVER_STEP} of updates: {len(pending)} peers left, such as {roster.get_name(pending[0])}"
        is_roll_call_stale = get_time() - self._start_time < self._context.settings.failure_timeout
        if is_roll_call_stale and not all(peer_id in states for peer_id in leaving):
            # A later removal relies on the roll call of this one, which must list no peer that had already failed.
            return f"{HAND_OVER_STEP}: a leaving peer does not answer"
        self._finish_time = get_time()
        return None

    async def cancel(self) -> None:
        """Let the drained peers acknowledge updates again. No open round may have the change."""
        drained, self._drained, self._finish_time = self._drained, set(), -math.inf
        await self._request_step(sorted(drained), Step.CANCEL)

    def _get_max_staleness(self) -> int:
        return (self._change.settings or self._context.settings).max_staleness

    def _lowers_max_staleness(self) -> bool:
        return self._get_max_staleness() < self._context.settings.max_staleness

    async def _request_step(self, peer_ids: Collection[int], step: Step) -> dict[int, PreparationState]:
        """Return the answers, without the peers that cannot be reached."""
        slots, request = asyncio.Semaphore(MAX_CONCURRENT_REQUESTS), PrepareChange(self._signed, step)

        async def ask_peer(peer_id: int) -> PreparationState | None:
            try:
                async with slots:
                    return (await self._parts.history.call(peer_id, request, PreparationState))[0]
            except BusyError:
                return PreparationState(1)
            except OSError:  # A refusal, too, may be a detour's report that the peer is unreachable.
                return None

        peer_ids = [peer_id for peer_id in peer_ids if peer_id not in self._skipped]
        states = await run_concurrently(map(ask_peer, peer_ids))
        return {peer_id: state for peer_id, state in zip(peer_ids, states, strict=True) if state}

    async def _check_loss(self, rounds: Loss, states: dict[int, PreparationState]) -> None:
        """Raise ChangeRefusedError unless the change accepts the loss of rounds, and that of updates by states."""
        unreachable = {peer_id for peer_id in self._change.removed if peer_id not in states}
        unreachable |= await self._find_former_partners(unreachable)
        ledger = self._context.ledger
        if self._lowers_max_staleness():  # Peers that are off get less time to return with their updates.
            unreachable |= ledger.roster.by_id.keys() - states
        owners = list_unverified_owners(unreachable, self._parts.recovery.known_started)
        base_rounds = get_expiring_base_rounds(ledger, self._get_max_staleness())
        held_keys = {key for state in states.values() for key in state.held_keys}
        keys = [key for key in held_keys if key[1] in base_rounds and ledger.settled.is_open(key)]
        loss = Loss(rounds.unavailable_rounds, rounds.unplaced_rounds, keys, owners)
        if refusal := explain_refusal(ledger, self._change, loss):
            raise ChangeRefusedError(refusal)

    async def _find_former_partners(self, unreachable: Collection[int]) -> set[int]:
        """Return the removed peers that may have left the last copy of an update with one of unreachable."""
        ledger = self._context.ledger
        partners = set()
        for former in ledger.roster.former_members:
            is_recent = former.last_round > ledger.settled.oldest_base_round
            if is_recent and unreachable and await self._was_any_absent(unreachable, former):
                partners.add(former.member.id)
        return partners

    async def _was_any_absent(self, peer_ids: Collection[int], former: FormerMember) -> bool:
        """Return whether one of peer_ids may not have run since former's removal, and so made no new copy."""
        ledger, present = self._context.ledger, 0
        round_number = min(former.last_round + 1, ledger.round)
        with suppress(PrunedError, UnavailableError):
            present = (await self._parts.history.fetch_record(round_number)).record.present
        electorate = ledger.roster.get_electorate(former.last_round)
        return any(has_bit(electorate & ~present, peer_id) for peer_id in peer_ids)
