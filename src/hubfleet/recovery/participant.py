"""A peer's role in a recovery: it reports its store, freezes, and follows the epoch that the recovery begins.

A peer whose ledger is below context.required_epoch is suspended, also after a restart. It keeps its data, and adopts
only a ledger of that epoch or a later one. If that ledger lacks some of its rounds, it first moves them aside.
Either the frozen peers are a quorum, or the new roster has only frozen and new peers, so no member can follow a lost
majority that comes back. That majority is suspended by its first connection to a peer that has the signed recovery.
spec/epochs.pml checks these rules.
"""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress

import msgspec

from hubfleet.aggregation.vector_store import UPDATE_DIRECTORY
from hubfleet.archive.pinned_record import read_pinned_commit
from hubfleet.components import PeerComponents
from hubfleet.context import RestartRequiredError
from hubfleet.dissemination.latest_model import LATEST_MODEL_PATH
from hubfleet.errors import ConfigurationError
from hubfleet.ledger.bitmap import decode_bitmap, has_bit
from hubfleet.ledger.change import SignedChange
from hubfleet.ledger.epoch import FIRST_EPOCH, Epoch
from hubfleet.ledger.genesis import Checkpoint, Genesis
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.record import Commit, Digest, EncodedRecord, ModelManifest, RoundNumber, parse_update_key
from hubfleet.recovery.branch_comparison import BranchComparison
from hubfleet.recovery.plan import (
    FreezeOrder,
    StoreReport,
    build_recovered_ledger,
    list_kept_records,
)
from hubfleet.runtime.buffers import Buffer
from hubfleet.transport.channel import BUSY_REASON, BusyError, Message, RefusedError
from hubfleet.transport.messenger import Reply

logger = logging.getLogger(__name__)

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
    known_version: RoundNumber
    """The Checkpoint has only the changes after this roster version. The whole log may exceed a frame."""


class RestoreUnstoredRound(Message, frozen=True):
    """Answered with whether the peer has archived round 0 from its provisioned files, or a pin from its stable path."""

    record_hash: Digest


class InstallRecovery(Message, frozen=True):
    """Answered with the round of the recovery, once it is durable. It may be repeated."""

    change: SignedChange
    parent_hash: Digest
    model: ModelManifest
    unarchived_rounds: tuple[RoundNumber, ...]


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
        self._ledger_epoch = context.ledger.epoch
        context.may_adopt = self._may_adopt
        context.epoch_changed.subscribe(self._on_epoch_changed)
        context.messenger.serve(ReportStore, self._serve_report, slot_count=2)
        context.messenger.serve(GetParent, self._serve_parent, slot_count=2)
        context.messenger.serve(RestoreUnstoredRound, self._serve_unstored_round, slot_count=1)
        context.messenger.serve(InstallRecovery, self._serve_installation, slot_count=1)

    def describe_suspension(self) -> str | None:
        """Return why this peer is suspended and what ends that, or None if it is not."""
        context, recovery = self._context, self._context.installed_recovery
        if not context.is_suspended:
            return None
        if context.frozen_epoch > context.installed_epoch and not context.frozen_epoch.timeline_id:
            return (
                "its history lacks a recovery whose peers run another release; install the later one on both"
            )
        if context.frozen_epoch > context.installed_epoch:
            return "`hubfleet recover` has frozen it, and no result has arrived; if this lasts, run the command again"
        timeline = recovery and recovery.decode().timeline
        assert timeline, "only a recovery raises installed_epoch"
        remedy = "it rejoins once it reaches a member, or needs `hubfleet members add` if it is no member"
        if context.messenger.admission.denial_reason:
            remedy = "it is locked out, so enrol the box again with `hubfleet members add`"
        return (
            f"its history lacks the recovery of round {timeline.first_round}; {remedy}; only if that recovery was a "
            "mistake or its peers are lost, run `hubfleet recover --abandon-newer-history`"
        )

    def _may_adopt(self, ledger: Ledger) -> bool:
        current, timeline = self._context.ledger, ledger.roster.timeline
        held = self._components.disseminator.held
        if held and ledger.is_conflicting(held.round, held.record.hash):
            return False  # After damage to the state file, only the stored rounds show this peer's branch.
        # Adopt another timeline only from a round that both timelines contain.
        return timeline is None or timeline == current.roster.timeline or current.round < timeline.first_round

    def _freeze(self, epoch: Epoch) -> None:
        context, state = self._context, self._state
        context.frozen_epoch = epoch
        if state.fence:
            state.fence = msgspec.structs.replace(state.fence, timeline_id=epoch.timeline_id)
        elif state.is_unused:
            state.set_fence("the provisioning bundle was unused at a recovery", epoch.timeline_id)
        context.epoch_changed.notify()

    async def abandon_rounds(self, first_round: int) -> None:
        """Leave the branch from first_round on for that of installed_epoch. Raises RestartRequiredError.

        A peer that this recovery did not freeze stays fenced: it may have voted in that epoch before it lost its
        disk and followed another. A peer that was provisioned on its branch has no earlier ledger, and stays.
        """
        state, context = self._state, self._context
        if self._provisioned_round >= first_round:
            return
        timeline_id = state.fence.timeline_id if state.fence else context.frozen_epoch.timeline_id
        reason = f"a recovery has abandoned this peer's rounds from {first_round} on"
        self._components.catch_up.set_fence(reason, timeline_id)
        if state.first_abandoned_round is None or first_round < state.first_abandoned_round:
            state.first_abandoned_round = first_round
        await state.save()
        raise RestartRequiredError(f"the ledger of round {context.ledger.round} is abandoned")

    def _on_epoch_changed(self) -> None:
        state, ledger = self._state, self._context.ledger
        is_new_epoch, self._ledger_epoch = ledger.epoch != self._ledger_epoch, ledger.epoch
        if state.saved is None and state.fence is None:
            return  # The state file is being loaded.
        self._components.catch_up.repeat_quorum_read()
        if is_new_epoch:
            self._enter_epoch()
        else:
            logger.warning("suspended: %s", self.describe_suspension())
        state.request_save()
        state.changed.notify()

    def _enter_epoch(self) -> None:
        """Of the stores of a peer, only the one that the recovery has frozen and lists may lose its fence."""
        context, state, ledger = self._context, self._state, self._context.ledger
        recovery, fence = ledger.recoveries[ledger.timeline_id], state.fence
        logger.warning("this peer follows the recovery of round %d", recovery.round)
        frozen_id, context.frozen_epoch = context.frozen_epoch.timeline_id, FIRST_EPOCH
        frozen_peers = decode_bitmap(recovery.signed.decode().frozen_peers)  # 0 up to store version 4.
        is_listed = has_bit(frozen_peers, context.peer_id)
        if (fence.timeline_id if fence else frozen_id) == ledger.timeline_id and (
            is_listed or not frozen_peers
        ):
            state.fence, state.is_unfenced_copy = None, state.is_unregistered_copy
        elif fence is None and is_listed:
            state.fence_lost_store("the store is an old copy, since a recovery has frozen another one")
        elif fence is None and state.incarnation != 0:
            # The H of its last fence may have come from a lost majority.
            state.set_fence("an earlier store of this peer may have voted since the recovery")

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
            if order.epoch > context.required_epoch and context.ledger.round <= order.last_round:
                self._freeze(order.epoch)
            await self._save_state()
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
        is_readable = (held.round if held else -1) >= state.held_round and (has_voted_model or not vote)
        report = StoreReport(
            peer_id=context.peer_id,
            round=ledger.round,
            record_hash=ledger.record.hash,
            roster_version=ledger.roster.version,
            timeline=ledger.roster.timeline,
            is_intact=is_readable and not (state.fence or state.storage_error or state.is_unused),
            epoch=ledger.epoch,
            installed_epoch=context.installed_epoch,
            required_epoch=context.required_epoch,
            is_on_other_branch=is_on_other_branch,
            latest_base_round=max((key[1] for key in map(parse_update_key, update_names) if key), default=0),
            has_storage_error=state.storage_error is not None,
            denial_epochs={
                peer_id: Epoch(*epoch)
                for peer_id, epoch in context.messenger.admission.required_epochs.items()
                if epoch > context.installed_epoch
            },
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

    def _read_published_model(self, manifest: ModelManifest) -> bytes | None:
        """Return None unless the stable path has that model. Blocks."""
        with suppress(OSError):
            if manifest.matches(model := self._context.disk.read(LATEST_MODEL_PATH, 0, manifest.size + 1)):
                return model
        return None

    async def _verify_model(self, record: EncodedRecord) -> bool:
        """Return whether the store has the model, if necessary after restoring it from the published copy."""
        store, disk, manifest = self._components.store, self._context.disk, record.body.model
        if await store.verify_model(record.round, manifest.sha256):
            return True
        with suppress(OSError):
            if (model := await disk.run(lambda: self._read_published_model(manifest))) is not None:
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

    def _read_unstored_round(self, record_hash: bytes) -> tuple[Commit, bytes] | None:
        """Blocks."""
        disk, commit = self._context.disk, Commit(EncodedRecord.decode(self._genesis.record), 0)
        if commit.record.hash == record_hash:
            with suppress(ConfigurationError):
                if commit.record.body.model.matches(model := self._read_initial_model()):
                    return commit, model
        if (pinned := read_pinned_commit(disk, record_hash)) is None:
            return None
        published = self._read_published_model(pinned.record.body.model)
        return None if published is None else (pinned, published)

    async def _serve_unstored_round(
        self, sender: int, request: RestoreUnstoredRound, payload: Buffer
    ) -> Reply:
        store = self._components.store
        found = await self._context.disk.run(lambda: self._read_unstored_round(request.record_hash))
        if found is None or store.is_conflicting(found[0]):
            return False, b""
        commit, model = found
        sha256 = commit.record.body.model.sha256
        async with self._components.archive.pruner.lock:
            # save_model and save_commit do not replace a file in the index.
            await store.verify_model(commit.round, sha256)
            await store.read_commit(commit.round, use_cache=False)
            await store.save_model(commit.round, sha256, model)
            await store.save_commit(commit)
            await store.move_to_archive(commit)
        return await self._components.history.verify_round(commit.round) is not None, b""

    def _find_parent(self, record_hash: bytes | None) -> Ledger | None:
        ledger = self._context.ledger
        if record_hash in (None, ledger.record.hash):
            return ledger
        if (record := self._state.acceptor.decode_voted_record()) and record.hash == record_hash:
            return ledger.advance(Commit(record, 0))
        return None

    async def _serve_parent(self, sender: int, request: GetParent, payload: Buffer) -> Reply:
        """A peer that is not frozen may have committed later rounds since its report."""
        parent = self._find_parent(request.voted_record_hash) or self._context.ledger
        return Checkpoint(
            parent.to_snapshot(request.known_round), parent.changes[request.known_version :]
        ), b""

    async def _serve_installation(self, sender: int, request: InstallRecovery, payload: Buffer) -> Reply:
        """The other survivors fetch the recovered ledger from this peer as they fetch any later round."""
        context = self._context
        for entry in context.ledger.recoveries.values():
            if entry.signed == request.change:  # The answer to an earlier request was lost.
                await self._save_state()
                return entry.round, b""
        if (parent := self._find_parent(request.parent_hash)) is None:
            raise RefusedError("this peer no longer has the record that it reported")
        try:
            context.verify_change(request.change)
            ledger = build_recovered_ledger(parent, request.change, request.model, request.unarchived_rounds)
        except ValueError as error:
            raise RefusedError(str(error)) from error
        timeline = ledger.roster.timeline
        is_frozen = ledger.epoch == context.frozen_epoch == context.required_epoch
        if not (timeline and timeline.first_round == ledger.round and is_frozen):
            raise RefusedError("this peer is not frozen for this recovery")
        if parent is not context.ledger:
            # The ledger skips a kept proposal, so that the state file has its vote until it has the recovery.
            self._components.store.remember_commit(parent.commit)
            self._state.add_commit(parent.commit)
            if context.has_other_format(ledger):  # The restart keeps only ledger.
                await self._save_state()
        context.adopt(ledger)
        if context.has_other_format(ledger):
            raise BusyError(BUSY_REASON)  # Only the next Peer makes ledger durable.
        await self._save_state()
        return ledger.round, b""
