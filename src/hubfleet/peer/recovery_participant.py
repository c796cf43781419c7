"""A survivor's role in a recovery: it reports its store, freezes, and adopts only the recovery's timeline.

A frozen peer is fenced and adopts no round of the old timeline, also after a restart. Either the frozen peers are
a quorum, or the new roster has only frozen and new peers, so none of its members can follow a lost majority that
comes back. Such a majority halts too, once a member or a halted peer has shown it the signed recovery. A member
whose rounds the recovery has abandoned moves them aside, and catches up.
"""

import asyncio
import logging
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from itertools import takewhile

from hubfleet.aggregation.vector_store import UPDATE_DIRECTORY
from hubfleet.context import NO_TIMELINE_ID, encode_proof
from hubfleet.distribution.latest_model import LATEST_MODEL_PATH
from hubfleet.errors import ConfigurationError
from hubfleet.ledger.bitmap import make_bitmap
from hubfleet.ledger.change import Change, SignedChange
from hubfleet.ledger.genesis import Checkpoint, Genesis
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.record import Commit, Digest, EncodedRecord, ModelManifest, RoundNumber, parse_update_key
from hubfleet.ledger.roster import Timeline
from hubfleet.peer.branch_comparison import BranchComparison, BranchReport, GetBranch
from hubfleet.peer.components import PeerComponents
from hubfleet.peer.recovery_plan import (
    FreezeOrder,
    StoreReport,
    build_recovered_ledger,
    find_awaited_timeline,
    list_kept_records,
)
from hubfleet.peer.rejoin import RestartRequiredError
from hubfleet.runtime.buffers import Buffer
from hubfleet.transport.admission import Denied
from hubfleet.transport.channel import Channel, Message, RefusedError
from hubfleet.transport.messenger import Reply

logger = logging.getLogger(__name__)

FROZEN_REASON = "frozen by `hubfleet recover`; if this lasts, run the command again"
SAVE_TIMEOUT_FACTOR = 4  # In request timeouts.


class ReportStore(Message, frozen=True):
    """Answered with a StoreReport. With order, the peer freezes first."""

    order: FreezeOrder | None
    round: RoundNumber
    record_hash: Digest
    """The record hash of round on the branch that the recovery continues."""


class GetParent(Message, frozen=True):
    """Answered with the Checkpoint of the peer's ledger, after the record that it voted for if that is named."""

    voted_record_hash: Digest | None
    known_round: RoundNumber
    """The sender has the record hashes below this round."""


class RestoreInitialRound(Message, frozen=True):
    """Answered with whether the peer has archived round 0 from its provisioned files."""


class InstallRecovery(Message, frozen=True):
    """Answered with the round of the recovery, once it is durable."""

    change: SignedChange
    parent_hash: Digest
    model: ModelManifest
    unarchived_rounds: tuple[RoundNumber, ...]


def _get_first_round(timeline: Timeline | None) -> int:
    return timeline.first_round if timeline else 0


class RecoveryParticipant:
    def __init__(
        self,
        components: PeerComponents,
        comparison: BranchComparison,
        genesis: Genesis,
        read_initial_model: Callable[[], bytes],
    ) -> None:
        self._genesis = genesis
        self._read_initial_model = read_initial_model
        self._components = components
        self._comparison = comparison
        self._provisioned_round = components.context.ledger.round
        self._context = context = components.context
        self._state = components.state
        self._permitted: Ledger | None = None
        context.may_adopt = self._may_adopt
        context.roster_changed.subscribe(self._end_freeze)
        context.messenger.serve(ReportStore, self._serve_report, slot_count=2)
        context.messenger.serve(GetParent, self._serve_parent, slot_count=2)
        context.messenger.serve(RestoreInitialRound, self._serve_initial_round, slot_count=1)
        context.messenger.serve(InstallRecovery, self._serve_installation, slot_count=1)
        context.messenger.admission.denial_callbacks.append(self._on_denied)
        context.messenger.admission.on_unknown_proof = partial(self._apply_proof, is_from_member=False)
        context.messenger.admission.get_halt_proof = lambda: self._state.halt_proof
        context.messenger.admission.lacks_halt_proof = lambda: (
            context.is_halted and not self._state.halt_proof
        )
        context.messenger.admission.fetch_halt_proof = self._fetch_halt_proof

    def _may_adopt(self, ledger: Ledger) -> bool:
        current, timeline = self._context.ledger, ledger.roster.timeline
        held = self._components.disseminator.held
        if held and ledger.is_conflicting(held.round, held.record.hash):
            return False  # After damage to the state file, only the stored rounds show this peer's branch.
        if (awaited_id := self._context.awaited_timeline_id) is not None:
            return ledger is self._permitted or bool(find_awaited_timeline(awaited_id, ledger.recoveries))
        # Adopt another timeline only from a round that both timelines contain.
        return timeline == current.roster.timeline or current.round < _get_first_round(timeline)

    def _freeze(self, timeline_id: bytes, reason: str) -> None:
        if self._context.awaited_timeline_id != timeline_id:
            self._context.awaited_timeline_id = timeline_id
            self._components.catch_up.set_fence(reason)

    async def abandon_rounds(
        self, first_round: int, timeline_id: bytes, recoveries: Sequence[SignedChange]
    ) -> None:
        """Leave the branch from first_round on for the signed recovery timeline_id. Raises RestartRequiredError.

        A peer that this recovery did not freeze gets an ordinary fence: it may have voted in the new timeline
        before it lost its disk and followed the old one. A peer without an earlier ledger halts instead, with
        recoveries as its proof.
        """
        state, context = self._state, self._context
        if self._provisioned_round >= first_round:
            self._halt(
                f"this peer was enrolled after round {first_round - 1}, in a history that a recovery abandoned",
                encode_proof(recoveries),
            )
            return
        logger.warning("a recovery has abandoned this peer's rounds from %d on", first_round)
        self._freeze(timeline_id, f"a recovery has abandoned this peer's rounds from {first_round} on")
        if state.first_abandoned_round is None or first_round < state.first_abandoned_round:
            state.first_abandoned_round = first_round
        await state.save()
        raise RestartRequiredError(f"the ledger of round {context.ledger.round} is abandoned")

    def _halt(self, cause: str, proof: bytes) -> None:
        self._state.halt_proof = proof
        self._state.request_save()
        self._freeze(NO_TIMELINE_ID, f"{cause}; enrol the box again with `hubfleet members add`")
        self._context.messenger.admission.close_unauthorized()

    def _end_freeze(self) -> None:
        """The peer has not acted in the new timeline, so no vote that it may have forgotten matters."""
        context, state, catch_up = self._context, self._state, self._components.catch_up
        awaited_id, timeline = context.awaited_timeline_id, context.roster.timeline
        if awaited_id and timeline and find_awaited_timeline(awaited_id, context.ledger.recoveries):
            logger.warning("the fleet was recovered with round %d", timeline.first_round)
            context.awaited_timeline_id = None
            if awaited_id not in context.ledger.recoveries:
                # A late order may have frozen a store that was wiped after its votes in this timeline.
                state.set_fence("this peer has missed the freeze of the recovery")
            # Any other reason arose later: this may be a restored copy of the frozen store.
            elif state.fence and state.fence.reason == FROZEN_REASON:
                state.fence = None
            catch_up.has_read_quorum = False
            catch_up.quorum_read.ask_again()
            state.request_save()

    async def _save_state(self) -> None:
        save = self._context.tasks.spawn(self._state.save())
        timeout = SAVE_TIMEOUT_FACTOR * self._context.settings.request_timeout
        if not (await asyncio.wait([save], timeout=timeout))[0]:
            raise RefusedError(f"the state cannot be saved: {self._state.storage_error}")

    async def _serve_report(self, sender: int, request: ReportStore, payload: Buffer) -> Reply:
        context, state, store = self._context, self._state, self._components.store
        if order := request.order:
            if not order.is_signed(context.keyring):
                raise RefusedError("the freeze order is not signed with this fleet's admin key")
            if order.is_current(context.ledger, context.branches, context.awaited_timeline_id):
                self._freeze(order.timeline_id, FROZEN_REASON)
                await self._save_state()
        if context.is_halted:
            raise RefusedError("an earlier recovery has removed this peer")
        update_names = await context.disk.run(lambda: context.disk.list_directory(UPDATE_DIRECTORY))
        own_hash = await self._comparison.fetch_own_hash(request.round)
        ledger, vote, voted_record = context.ledger, state.acceptor.vote, state.acceptor.decode_voted_record()
        has_voted_model = voted_record is not None and await self._verify_model(voted_record)
        latest, held = await self._find_newest_records(ledger)
        stored_rounds = [number for number in store.list_complete_rounds() if held and number <= held.round]
        is_on_other_branch = own_hash not in (None, request.record_hash)
        if not is_on_other_branch:  # Another branch may have pruned rounds that the continuing one keeps.
            stored_rounds += [
                number
                for number in list_kept_records(ledger)
                if store.has_record(number) and not store.list_models(number)
            ]
        report = StoreReport(
            peer_id=context.peer_id,
            round=ledger.round,
            record_hash=ledger.record.hash,
            roster_version=ledger.roster.version,
            timeline=ledger.roster.timeline,
            is_intact=state.fence is None and state.storage_error is None and not state.is_unused,
            awaited_timeline_id=context.awaited_timeline_id,
            is_on_other_branch=is_on_other_branch,
            latest_base_round=max((key[1] for key in map(parse_update_key, update_names) if key), default=0),
            has_storage_error=state.storage_error is not None,
            vote=vote,
            has_voted_model=has_voted_model,
            latest_round=latest.round,
            latest_record_hash=latest.hash,
            held_round=held.round if held else None,
            held_model=held.body.model if held else None,
            neighbours=tuple(self._components.links.get_peer_ids()),
            stored_rounds=tuple(stored_rounds),
            recent_rounds=tuple(number for number in stored_rounds if number not in store.archived_rounds),
        )
        return report, b""

    async def _verify_model(self, record: EncodedRecord) -> bool:
        """Return whether the store has the model, if necessary after restoring it from the published copy."""
        store, disk, manifest = self._components.store, self._context.disk, record.body.model
        if await store.verify_model(record.round, manifest.sha256):
            return True

        def read_published() -> bytes | None:
            model = disk.read(LATEST_MODEL_PATH, 0, manifest.size + 1)
            return model if manifest.matches(model) else None

        with suppress(OSError):
            if (model := await disk.run(read_published)) is not None:
                await store.save_model(record.round, manifest.sha256, model)
                return await store.verify_model(record.round, manifest.sha256)
        return False

    async def _find_newest_records(self, ledger: Ledger) -> tuple[EncodedRecord, EncodedRecord | None]:
        """Return the newest committed record in ledger or on disk, and the newest one whose model is intact."""
        store, latest = self._components.store, ledger.record
        for number in sorted(store.recent_rounds | store.archived_rounds, reverse=True):
            if commit := ledger.commit if number == ledger.round else await store.read_commit(number):
                latest = commit.record if number > latest.round else latest
                if await self._verify_model(commit.record):
                    return latest, commit.record
        return latest, None

    async def _serve_initial_round(self, sender: int, request: RestoreInitialRound, payload: Buffer) -> Reply:
        store, commit = self._components.store, Commit(EncodedRecord.decode(self._genesis.record), 0)
        manifest = commit.record.body.model

        def read_model() -> bytes | None:
            with suppress(ConfigurationError):
                if manifest.matches(model := self._read_initial_model()):
                    return model
            return None

        if (model := await self._context.disk.run(read_model)) is None:
            return False, b""
        async with self._components.archive.pruner.lock:
            await store.verify_model(0, manifest.sha256)  # save_model does not replace a file in the index.
            await store.save_model(0, manifest.sha256, model)
            await store.save_commit(commit)
            await store.move_to_archive(commit)
        return await self._components.history.verify_round(0) is not None, b""

    def _get_parent(self, record_hash: bytes | None) -> Ledger:
        ledger = self._context.ledger
        if record_hash in (None, ledger.record.hash):
            return ledger
        if (record := self._state.acceptor.decode_voted_record()) and record.hash == record_hash:
            return ledger.advance(Commit(record, 0))
        raise RefusedError("this peer no longer has the record that it reported")

    async def _serve_parent(self, sender: int, request: GetParent, payload: Buffer) -> Reply:
        parent = self._get_parent(request.voted_record_hash)
        return Checkpoint(parent.to_snapshot(request.known_round), parent.changes), b""

    async def _serve_installation(self, sender: int, request: InstallRecovery, payload: Buffer) -> Reply:
        """The other survivors fetch the recovered ledger from this peer as they fetch any later round."""
        context = self._context
        parent = self._get_parent(request.parent_hash)
        try:
            context.verify_change(request.change)
            ledger = build_recovered_ledger(parent, request.change, request.model, request.unarchived_rounds)
        except ValueError as error:
            raise RefusedError(str(error)) from error
        timeline = ledger.roster.timeline
        if not timeline or (timeline.id, timeline.first_round) != (context.awaited_timeline_id, ledger.round):
            raise RefusedError("this peer is not frozen for this recovery")
        if parent is not context.ledger:
            self._permitted = parent
            context.adopt(parent)
            await self._save_state()
        context.adopt(ledger)
        await self._save_state()
        return ledger.round, b""

    def _is_excluded(self, recovery: Change) -> bool:
        """Return whether a recovery that the ledger lacks removes this peer, or abandons its enrolment."""
        context = self._context
        abandoned = context.ledger.changes[recovery.base_version :]
        if abandoned and context.peer_id >= context.roster.get_parameters(abandoned[0].round).id_count:
            key_generation = recovery.key_generations.get(context.peer_id, 0)
            has_other_certificate = context.messenger.admission.key_generation != key_generation
            return has_other_certificate or context.member not in recovery.members
        return context.peer_id in recovery.removed

    def _has_removed_survivors(self, recovery: Change) -> bool:
        """Return whether the changes that recovery would abandon have removed every one of its survivors."""
        if not recovery.timeline or recovery.timeline.id in self._context.ledger.recoveries:
            return False
        roster, abandoned = self._context.roster, self._context.ledger.changes[recovery.base_version :]
        base_members = roster.get_electorate(abandoned[0].round) if abandoned else 0
        survivors = base_members & ~make_bitmap(recovery.removed)
        return bool(survivors) and not survivors & roster.bitmap

    async def _fetch_halt_proof(self, channel: Channel) -> None:
        """A member sends no Denied if its roster has reused this peer's id, and accepts this certificate."""
        report, _ = await channel.call(GetBranch(0), BranchReport, self._context.settings.request_timeout)
        self._apply_proof(encode_proof(report.recoveries))

    def _on_denied(self, denied: Denied) -> None:
        self._apply_proof(denied.proof)

    def _apply_proof(self, proof: bytes, is_from_member: bool = True) -> None:
        context = self._context
        if not proof or (context.is_halted and self._state.halt_proof):
            return
        try:
            changes = context.decode_proof(proof)
        except ValueError as error:
            logger.debug("ignoring an invalid proof of removal: %s", error)
            return
        timeline_ids = [b"", *(change.timeline.id for change in changes if change.timeline)]
        continues_timeline = context.ledger.timeline_id in timeline_ids
        if not is_from_member and not continues_timeline:
            return  # This peer's own recovery may have abandoned those of proof, whatever their recovery_rank.
        if not (context.is_halted or (is_from_member and continues_timeline)):
            # Each side has locked out the other, and nothing proves which one the operator has kept.
            # That also holds for the recoveries after such a one, which continue its side.
            changes = list(takewhile(lambda change: not self._has_removed_survivors(change), changes))
        for change in changes:
            # A later recovery may have started from a side that an earlier, abandoned one had removed.
            is_later = change.recovery_rank > context.ledger.recovery_rank
            if change.timeline and is_later and (context.is_halted or self._is_excluded(change)):
                self._halt(
                    f"the fleet was recovered without this peer in round {change.timeline.first_round}", proof
                )
                return
