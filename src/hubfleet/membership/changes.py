"""Submits an operator's signed change to the coordinator, and reports its outcome.

A peer offers a change only while a client keeps polling for it. The outcome follows from the ledger, so
the client can repeat the request through any peer. A removed peer cannot fetch the ledger, so it learns of its own
removal from a member's denial.
"""

import asyncio
import math
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial

import msgspec

from hubfleet.components import PeerComponents
from hubfleet.consensus.messages import Heartbeat
from hubfleet.consensus.paxos import Ballot
from hubfleet.dissemination.model_buffer import ModelBuffer
from hubfleet.dissemination.staging import ModelStaging
from hubfleet.errors import UnavailableError
from hubfleet.ledger.change import Change, SignedChange
from hubfleet.ledger.errors import ChangeRefusedError, InvalidSignatureError
from hubfleet.ledger.record import ModelManifest
from hubfleet.ledger.replacement import Replacement
from hubfleet.ledger.roster import CATCH_UP_SECONDS, Roster
from hubfleet.membership.address_admission import ProbeAddress, check_dialable_members, serve_address_probe
from hubfleet.membership.member_drain import (
    DRAIN_STEP,
    MAX_CONCURRENT_REQUESTS,
    MemberDrain,
    PreparationState,
    PrepareChange,
    Step,
    serve_preparation,
)
from hubfleet.membership.model_admission import check_replacement
from hubfleet.membership.pending_change import ProposeChange
from hubfleet.overlay.plan import CandidateDelta
from hubfleet.recovery.fork_monitor import KnownBranches
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import Signal, collect_responses, get_time
from hubfleet.transport.admission import Denied
from hubfleet.transport.channel import RefusedError
from hubfleet.views import ChangeView

UPLOAD_STEP = "the upload of the model"
"""The client answers this ChangeView.waiting_for with add_model."""
STAGING_STEP = "the transfer of the model"
RETRY_HEARTBEATS = 0.5
ROUND_TRIP_SAMPLE_COUNT = 3  # The first one may include a handshake.
MAX_STAGING_COUNT = 2
"""A round that stages the change and commits without it has waited for a timeout. A crash can cause that once."""


@dataclass
class _Attempt:
    signed: SignedChange
    replacement: Replacement | None
    waiting_for: str = "the coordinator"
    offered_round: int = -1
    """The latest round whose coordinator may have accepted the change."""
    is_inherited: bool = False
    """An earlier process may have offered the change, and offered_round does not allow for that yet."""
    accepted_ballot: Ballot | None = None
    staged_rounds: set[int] = field(default_factory=set)
    expiry_time: float = -math.inf
    wait_end_time: float = math.inf
    """The end of ProposeChange.may_wait. It runs from the first offer."""
    has_checked_members: bool = False
    member_refusal: ChangeRefusedError | None = None
    """The result of that check. It becomes the refusal once no open round can have the change."""
    sent_percent: int = 0
    holder_count: int = 0
    """These two are the highest values that the staging of the replacement has reached."""
    is_running: bool = False
    refusal: ChangeRefusedError | None = None


class Changes:
    def __init__(self, components: PeerComponents) -> None:
        self._components = components
        self._context = context = components.context
        context.messenger.serve(PrepareChange, partial(serve_preparation, components), slot_count=4)
        context.messenger.serve(ProbeAddress, partial(serve_address_probe, context), slot_count=4)
        self.staging = ModelStaging(context, components.links, components.disseminator)
        self.validate_change: Callable[[Roster, Roster], None] = lambda old, new: None
        """Raises ChangeRefusedError for a new roster that no command would sign. The API sets it."""
        self._attempts: dict[SignedChange, _Attempt] = {}
        self._changed = Signal(context.ledger_changed, components.follower.heartbeat_received)
        self._ended = Signal(context.ledger_changed)
        context.roster_changed.subscribe(self._discard_attempts)
        self._removal: Change | None = None
        """The change that has removed this peer, according to a member."""
        self._removal_view = ChangeView("pending")
        context.messenger.admission.get_removal_version = self._get_removal_version
        context.messenger.admission.denial_callbacks.append(self._on_denied)

    def _discard_attempts(self) -> None:
        """Keep those that only a change of a lower priority has overtaken, with their hand-over."""
        for signed in list(self._attempts):
            if not (change := signed.decode()).outlasts_lower_priorities or self._is_decided(change):
                del self._attempts[signed]

    def _get_removal_version(self, peer_id: int) -> int:
        roster = self._context.roster
        removal_round = roster.find_removal_round(peer_id)
        return 0 if removal_round is None else roster.get_version(removal_round + 1)

    def _on_denied(self, denied: Denied) -> None:
        with suppress(ValueError, msgspec.DecodeError):  # Either field may be empty.
            (branch,) = msgspec.msgpack.decode(denied.branch, type=KnownBranches).branches
            change = self._context.decode_change(msgspec.msgpack.decode(denied.proof, type=SignedChange))
            if self._context.peer_id in change.removed:
                version = denied.removal_version or None
                self._removal = change
                self._removal_view = ChangeView("committed", branch.first_round, roster_version=version)
                self._ended.notify()

    async def refresh_ledger(self) -> None:
        """Return once the ledger has every change that was committed before this call. Raises UnavailableError."""
        with suppress(TimeoutError):
            async with asyncio.timeout(2 * self._context.settings.failure_timeout):
                await self._components.catch_up.refresh_ledger()
            if not self._context.is_stopped:
                return
        raise UnavailableError(self._explain_stall("no quorum confirms that this peer has the latest roster"))

    async def submit(
        self, signed: SignedChange, timeout: float, skips_drain: bool = False, is_repeated: bool = False
    ) -> ChangeView:
        """Offer signed for up to timeout seconds. Raises InvalidSignatureError or ChangeRefusedError.

        A change that is already committed is reported as such, and has no second effect. is_repeated says that
        the client has sent signed before, possibly to another process.
        """
        context = self._context
        try:
            context.verify_change(signed)
        except ValueError as error:
            raise InvalidSignatureError(str(error)) from None
        try:
            change = signed.decode()
        except ValueError as error:
            raise ChangeRefusedError(f"the change is malformed: {error}") from None
        if change.timeline:
            raise ChangeRefusedError("only a recovery can set the timeline")
        if not self._is_decided(change):
            self._components.archive.pruner.announce_change(signed)
            attempt = self._attempts.setdefault(
                signed, _Attempt(signed, change.replacement, is_inherited=is_repeated)
            )
            attempt.expiry_time = get_time() + timeout + context.settings.request_timeout
            if not attempt.is_running and not attempt.refusal:
                attempt.is_running = True
                context.tasks.spawn(self._run_attempt(change, attempt, skips_drain))
            if attempt.replacement:
                self.staging.extend_source(attempt.replacement.sha256, attempt.expiry_time)
            await self._ended.wait_until(
                lambda: self._is_decided(change) or attempt.refusal or attempt.waiting_for == UPLOAD_STEP,
                timeout,
            )
            if not self._is_decided(change):
                if refusal := attempt.refusal:
                    self._attempts.pop(signed, None)
                    raise refusal
                return ChangeView("pending", waiting_for=attempt.waiting_for)
        return self._find_outcome(signed, change)

    def check_model_size(self, size: int | None) -> None:
        if all(replacement.size != size for replacement, _ in self._list_awaited_uploads()):
            raise UnavailableError(f"no change waits for a model of {size} bytes; submit the change first")

    def _list_awaited_uploads(self) -> list[tuple[Replacement, _Attempt]]:
        attempts = self._attempts.values()
        return [
            (item.replacement, item)
            for item in attempts
            if item.replacement and item.waiting_for == UPLOAD_STEP
        ]

    async def add_model(self, model: Buffer) -> None:
        """Stage the model of a change that waits for UPLOAD_STEP, for as long as a client polls for it."""
        manifest = await self._context.disk.run(partial(ModelManifest.from_model, model))
        uploads = self._list_awaited_uploads()
        attempts = [attempt for replacement, attempt in uploads if replacement.sha256 == manifest.sha256]
        if not attempts or self.staging.find_rival_source(manifest.sha256) is not None:
            raise UnavailableError(f"no change waits for the model with SHA-256 {manifest.sha256.hex()}")
        for attempt in attempts:
            attempt.waiting_for = STAGING_STEP
        expiry_time = get_time() + self._context.settings.failure_timeout
        self.staging.start_source(ModelBuffer(manifest, model), expiry_time)

    def _find_model(self, attempt: _Attempt) -> ModelManifest | None:
        return self.staging.find_own_manifest(attempt.replacement.sha256) if attempt.replacement else None

    def _describe_staging(self, attempt: _Attempt) -> str | None:
        """Return what the model of attempt waits for, or None if it has none, or a quorum has staged it."""
        roster = self._context.roster
        if attempt.replacement is None:
            return None
        if (source := self.staging.find_rival_source(attempt.replacement.sha256)) is not None:
            return f"another `model set`, through {roster.get_name(source)}"
        if self._find_model(attempt) is None:
            return UPLOAD_STEP
        if (holder_count := self.staging.count_holders()) >= roster.quorum_size:
            return None
        attempt.sent_percent = max(attempt.sent_percent, self.staging.sent_percent)
        attempt.holder_count = max(attempt.holder_count, holder_count)
        return (
            f"{STAGING_STEP}: {attempt.sent_percent}% sent, "
            f"and {attempt.holder_count} of {roster.quorum_size} members have it"
        )

    def _is_decided(self, change: Change) -> bool:
        return self._context.ledger.is_decided(change) or change == self._removal

    def _find_outcome(self, signed: SignedChange, change: Change) -> ChangeView:
        """Return the view of a decided change. Raises ChangeRefusedError if it has not committed."""
        ledger = self._context.ledger
        for index, entry in enumerate(ledger.changes[change.base_version :], change.base_version):
            if entry.signed.data == signed.data:
                return ChangeView("committed", entry.round, roster_version=index + 1)
            if not (change.outlasts_lower_priorities and entry.signed.decode().priority < change.priority):
                raise ChangeRefusedError(
                    f"the change was signed for roster version {change.base_version}, "
                    f"and another change replaced that version in round {entry.round}"
                )
        if change == self._removal:
            return self._removal_view
        last_round = change.get_last_round(ledger.roster.version)
        raise ChangeRefusedError(f"the change expired with round {last_round}, uncommitted")

    async def _run_attempt(self, change: Change, attempt: _Attempt, skips_drain: bool) -> None:
        drain, refusal = MemberDrain(self._components, attempt.signed, skips_drain), None
        try:
            await self._offer_change(change, attempt, drain)
        except ChangeRefusedError as error:
            refusal = error
        ledger = self._context.ledger
        is_uncommitted = not change.is_superseded(ledger.roster) and change != self._removal
        if attempt.offered_round <= ledger.round and is_uncommitted:
            await drain.cancel()
        attempt.refusal, attempt.is_running = refusal, False
        self._ended.notify()

    async def _offer_change(self, change: Change, attempt: _Attempt, drain: MemberDrain) -> None:
        context = self._context
        while not self._is_decided(change) and get_time() < attempt.expiry_time:
            heartbeat = self._find_heartbeat()
            if context.roster.version < change.base_version or not self._components.catch_up.has_read_quorum:
                attempt.waiting_for = self._explain_stall("this peer to catch up")
            elif roster := self._build_roster(attempt.signed):
                if heartbeat is None:
                    attempt.waiting_for = self._explain_stall(
                        f"a coordinator with a quorum of {context.roster.quorum_size} peers"
                    )
                else:
                    await self._offer_once(heartbeat, roster, attempt, drain)
            ballot = heartbeat and heartbeat.ballot
            await self._changed.wait_until(
                lambda: (found := self._find_heartbeat()) and found.ballot != ballot,  # noqa: B023
                RETRY_HEARTBEATS * context.heartbeat_interval,
            )

    def _find_heartbeat(self) -> Heartbeat | None:
        heartbeat = self._components.follower.live_heartbeat
        return heartbeat if heartbeat and heartbeat.has_quorum else None

    def _explain_stall(self, cause: str) -> str:
        if self._context.is_suspended:
            return f"{cause}; it is suspended, and `hubfleet status` says why"
        if self._context.is_stopped_by_fork:
            return f"{cause}; it is stopped by a fork, so see `hubfleet status`"
        reason = self._context.messenger.admission.denial_reason
        return f"{cause}; it is locked out ({reason}), so ask another peer" if reason else cause

    def _build_roster(self, signed: SignedChange) -> Roster:
        try:
            return self._context.ledger.build_roster(signed)
        except ValueError as error:
            raise ChangeRefusedError(str(error)) from None

    async def _offer_once(
        self, heartbeat: Heartbeat, roster: Roster, attempt: _Attempt, drain: MemberDrain
    ) -> None:
        if attempt.is_inherited:
            attempt.is_inherited, attempt.offered_round = False, self._components.catch_up.highest_round + 1
        if not attempt.has_checked_members:
            try:
                await self._check_members(attempt, roster)
            except ChangeRefusedError as error:
                attempt.member_refusal = error
            attempt.has_checked_members = True  # heartbeat may be several rounds old by now.
        if attempt.member_refusal:
            if attempt.offered_round <= self._context.ledger.round:
                raise attempt.member_refusal
            attempt.waiting_for = f"round {heartbeat.round}, whose coordinator may already have the change"
            return
        if len(attempt.staged_rounds) >= MAX_STAGING_COUNT and heartbeat.round > attempt.offered_round:
            if attempt.offered_round <= self._context.ledger.round:
                raise ChangeRefusedError(
                    f"no majority of the new roster stored the model of round {max(attempt.staged_rounds)}, "
                    "although one answers; start more members, or repair those that `hubfleet status` names"
                )
            return
        if attempt.accepted_ballot != heartbeat.ballot and (remaining := self._describe_staging(attempt)):
            attempt.waiting_for = remaining
            self._ended.notify()  # For UPLOAD_STEP.
            return
        if drain.is_needed(heartbeat.round):
            if not await self._call_coordinator(heartbeat, roster, attempt, is_probe=True):
                return
            if not attempt.waiting_for.startswith(DRAIN_STEP):
                attempt.waiting_for = DRAIN_STEP
            try:
                remaining = await drain.advance(roster)
            except ChangeRefusedError:
                if attempt.offered_round <= self._context.ledger.round:
                    raise
                remaining = f"round {heartbeat.round}, whose coordinator may already have the change"
            if remaining:
                attempt.waiting_for = remaining
                return
            heartbeat = self._find_heartbeat() or heartbeat
            if drain.is_needed(heartbeat.round):
                return
        if await self._call_coordinator(heartbeat, roster, attempt, is_probe=False):
            step = "close"
            if (latest := self._find_heartbeat()) and latest.is_closed:
                step = "get its votes" if latest.proposal else "reach a majority of the new roster"
                is_staged = attempt.replacement or roster.bitmap != self._context.roster.bitmap
                if is_staged and latest.candidate and latest.ballot == attempt.accepted_ballot:
                    attempt.staged_rounds.add(latest.round)
            attempt.waiting_for = f"round {heartbeat.round} to {step}"

    async def _check_members(self, attempt: _Attempt, roster: Roster) -> None:
        """Raise ChangeRefusedError if the fleet could not run under the change. It checks what that makes harder."""
        self.validate_change(self._context.roster, roster)
        if roster.settings.heartbeat_interval < self._context.roster.settings.heartbeat_interval:
            await self._check_round_trips(attempt.signed, roster)
        if attempt.replacement and not self._find_model(attempt):  # A staged model has passed before.
            await check_replacement(self._components, attempt.signed, attempt.replacement, roster)
        await check_dialable_members(self._components, roster)

    async def _check_round_trips(self, signed: SignedChange, roster: Roster) -> None:
        """Every timeout follows heartbeat_interval, so below the round-trip time no change could correct it."""
        interval, request = roster.settings.heartbeat_interval, PrepareChange(signed, Step.QUERY)

        async def is_within_interval(peer_id: int) -> bool:
            for _ in range(ROUND_TRIP_SAMPLE_COUNT):
                start_time = get_time()
                await self._components.history.call(peer_id, request, PreparationState)
                if get_time() - start_time <= interval:
                    return True
            return False

        results = await collect_responses(roster.by_id, is_within_interval, MAX_CONCURRENT_REQUESTS)
        if (count := sum(results.values())) < max(roster.quorum_size, len(results)):
            raise ChangeRefusedError(
                f"--heartbeat-interval {interval:g} is below the round-trip time: {len(results)} members answer, "
                f"and only {count} of them within {interval:g} s"
            )

    async def _call_coordinator(
        self, heartbeat: Heartbeat, roster: Roster, attempt: _Attempt, is_probe: bool
    ) -> bool:
        """Return whether the coordinator accepts the change. Raises ChangeRefusedError without a live majority."""
        context, earlier_round = self._context, attempt.offered_round
        if attempt.accepted_ballot == heartbeat.ballot:
            return True
        if not is_probe:
            attempt.offered_round = max(earlier_round, heartbeat.round)
            attempt.wait_end_time = min(attempt.wait_end_time, get_time() + CATCH_UP_SECONDS)
        model = self._find_model(attempt)
        candidate = CandidateDelta(0, (context.peer_id,), None, None, model=model) if model else None
        request = ProposeChange(
            heartbeat.round,
            attempt.signed,
            is_probe,
            earlier_round >= heartbeat.round,
            candidate,
            may_wait=get_time() < attempt.wait_end_time,
        )
        try:
            live_count, _ = await context.messenger.call(
                heartbeat.coordinator, request, int, may_forward=True
            )
        except OSError as error:
            attempt.waiting_for = f"coordinator {context.roster.get_name(heartbeat.coordinator)}: {error}"
            if isinstance(error, RefusedError):
                attempt.offered_round = earlier_round
            return False
        if live_count >= roster.quorum_size:
            attempt.accepted_ballot = attempt.accepted_ballot if is_probe else heartbeat.ballot
            return True
        attempt.offered_round = earlier_round
        if earlier_round >= heartbeat.round:
            attempt.waiting_for = f"round {heartbeat.round}, whose coordinator may already have the change"
            return False
        has_removals = bool(context.roster.bitmap & ~roster.bitmap)
        message = (
            f"the new roster would have no live majority: {live_count} of its {len(roster.members)} "
            f"members can vote now, and it needs {roster.quorum_size}"
        )
        if roster.id_count > context.roster.id_count:
            message += "; a new member cannot vote before it is enrolled and started"
            if (addable_count := 2 * live_count - 1 - len(context.roster.members)) > 0 and not has_removals:
                message += f", so add at most {addable_count} at once"
        if not has_removals and heartbeat.heard_peer_count > live_count:
            message += (
                f"; {heartbeat.heard_peer_count} members answer, but one that is fenced "
                f"may be unable to vote until round {heartbeat.round} commits"
            )
        raise ChangeRefusedError(message)
