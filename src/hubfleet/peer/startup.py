"""Opens the store, and fences it if it is missing, damaged or restored (rule S7)."""

import asyncio
import logging
from collections.abc import Callable, Sequence
from contextlib import suppress

from hubfleet.aggregation.vector_store import UPDATE_DIRECTORY
from hubfleet.components import PeerComponents
from hubfleet.context import PeerContext
from hubfleet.dissemination.latest_model import LATEST_MODEL_PATH, finish_write
from hubfleet.ledger.bitmap import decode_bitmap, has_bit
from hubfleet.ledger.genesis import UNUSED_MARKER
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.record import Commit
from hubfleet.recovery.rejoin import finish_abandonment
from hubfleet.storage.durable import STORE_VERSION, suppress_read_only
from hubfleet.store.files import ABANDONED_DIRECTORY, RECENT_DIRECTORY

logger = logging.getLogger(__name__)


async def open_store(
    components: PeerComponents,
    read_initial_model: Callable[[], bytes],
    sync_files: Callable[[Sequence[str]], None],
    start_ledger: Ledger | None,
) -> None:
    """Return once the store is usable. While the disk fails, this retries and storage_error names the cause.

    An intact store opens on a read-only disk, since it may have the last copy of a round or an update.
    """
    context, state = components.context, components.state
    context.tasks.spawn(_listen_during_slow_start(components))
    must_save = await state.load()
    context.adopt(start_ledger or context.ledger)
    await context.check_model_format(context.ledger)
    await finish_abandonment(components)
    await components.store.load()
    if state.fence or context.is_suspended:  # Otherwise _find_damage must be the first to read a record.
        await _discard_kept_proposal(components)
    if (damage := await _find_damage(components)) and state.fence is None:
        state.set_fence(damage)
        must_save = True
    await check_migration(components)
    components.store.model_lost_callbacks.append(components.catch_up.on_model_lost)
    # The state file names the held round, so the files of that round must be durable first.
    await state.retry_disk_operation(lambda: _sync_store(components, sync_files))
    context.tasks.spawn(state.run())
    if must_save:
        await state.save()
    await state.retry_disk_operation(lambda: _prepare_files(components, read_initial_model))
    components.store.remember_commit(context.ledger.commit)
    state.add_commit(context.ledger.commit)
    await _replay_records(components)
    await context.check_model_format(context.ledger)
    context.is_store_open = True


async def _listen_during_slow_start(components: PeerComponents) -> None:
    """Without a handshake, `hubfleet recover` would take a peer that waits for its disk for a lost one."""
    await asyncio.sleep(components.context.heartbeat_interval)
    await components.context.messenger.open_listener()


async def _sync_store(components: PeerComponents, sync_files: Callable[[Sequence[str]], None]) -> None:
    """A killed process may have left names that are not durable, and an operator's `cp` or `mv` whole files.

    ArchiveCopies syncs archive/ later, since a large one would delay the catch-up (promise P4).
    """
    state, store = components.state, components.store
    store.is_copy = state.incarnation is None
    subdirectories = [RECENT_DIRECTORY, UPDATE_DIRECTORY, *([ABANDONED_DIRECTORY] if store.is_copy else [])]

    def sync_all_but_archive() -> None:
        sync_files(subdirectories)
        with suppress_read_only():
            store.files.sync_directories()

    await components.context.disk.run(sync_all_but_archive)


async def _discard_kept_proposal(components: PeerComponents) -> None:
    """A proposal that is stored without the record of its recovery may still lose its round."""
    store = components.store
    round_number = max(filter(store.has_record, store.recent_rounds | store.archived_rounds), default=0)
    commit = await store.read_commit(round_number) if round_number > components.context.ledger.round else None
    if commit and commit.is_kept_proposal and round_number not in store.archived_rounds:
        logger.warning("the stored record of round %d is from an unfinished recovery", round_number)
        store.discard_record(round_number)
        with suppress(OSError):  # A store on a failed disk must still open.
            await components.context.disk.run(lambda: store.remove_record_file(round_number))


async def _discard_foreign_records(components: PeerComponents) -> None:
    """An intact state file shows the branch, so the stored records that follow it must descend from its record."""
    store, parent = components.store, components.context.ledger.record
    round_number = parent.round + 1
    while commit := await store.read_commit(round_number):
        if commit.record.body.parent_hash == parent.hash:
            parent = commit.record
        else:
            logger.warning("the stored record of round %d belongs to another branch", round_number)
            store.discard_record(round_number)
        round_number += 1


async def _find_damage(components: PeerComponents) -> str | None:
    """Verify every file that this peer may vote on or report, and find the round that it holds."""
    store, state, disseminator = components.store, components.state, components.disseminator
    damaged_round = -1
    # state.held_round is saved late, and a newer round may have moved to the archive meanwhile.
    archived_round = max(store.archived_rounds, default=-1)
    rounds = [n for n in store.recent_rounds if n >= max(state.held_round, archived_round)]
    # Listed first, since a damaged file takes all its hard links out of the index.
    for round_number, sha256 in [(n, item) for n in rounds for item in store.list_models(n)]:
        if not await store.verify_model(round_number, sha256):
            damaged_round = max(damaged_round, round_number)
    complete_rounds = store.list_complete_rounds()
    if state.fence is None:
        await _discard_foreign_records(components)
    for round_number in complete_rounds:
        if disseminator.held is None and (models := store.list_models(round_number)):
            disseminator.held = await components.history.verify_round(round_number)
            # Without damage, the check fails only for a round whose stored models are candidates that lost.
            if not store.has_record(round_number) or store.list_models(round_number) != models:
                damaged_round = max(damaged_round, round_number)
    # No vote and no reported round depends on an older copy, so its loss needs no fence.
    latest_round = max(state.held_round, damaged_round, archived_round)
    # EIO may end. Until then the peer reports no round, and Voter gives no promise that reports an unreadable model.
    is_lost = disseminator.held_round < latest_round and not store.has_only_device_errors(latest_round)
    # Likewise if an older round's file has broken the chain. The peer downloads the round, as it does while it runs.
    is_lost = is_lost and not await store.has_only_older_damage(max(state.held_round, archived_round))
    is_lost = is_lost and not _has_recovered_from(components.context, latest_round)
    damage = f"round {latest_round} is missing or damaged" if is_lost else None
    if record := state.acceptor.decode_voted_record():
        # Once a commit of that or a later round is stored, the vote is obsolete and its model may be gone.
        is_obsolete = disseminator.held_round >= record.round or await store.read_commit(record.round)
        model = record.round, record.body.model.sha256
        if not (is_obsolete or store.has_model(*model) or store.has_unreadable_model(*model)):
            damage = damage or f"the model voted for in round {record.round} is missing"
    return damage


def _has_recovered_from(context: PeerContext, round_number: int) -> bool:
    """Return whether the ledger ends with a recovery that follows round_number and has surveyed this peer.

    Nothing depends on that copy any more, and the recovery may just have ended the fence for its loss.
    """
    ledger = context.ledger
    recovery = ledger.recoveries.get(ledger.timeline_id)
    return bool(
        recovery
        and round_number < recovery.round == ledger.round
        and has_bit(decode_bitmap(recovery.signed.decode().frozen_peers), context.peer_id)
    )


async def check_migration(components: PeerComponents) -> None:
    """Raise StoreFormatError, before the state file is migrated, if _replay_records would fail afterwards."""
    ledger, state = components.context.ledger, components.state
    if state.loaded_version == STORE_VERSION:
        return
    with state.refuse_failed_migration():
        if record := state.acceptor.decode_voted_record():
            ledger.advance(Commit(record, 0))
        while commit := await components.store.read_commit(ledger.round + 1):
            ledger = ledger.advance(commit)


async def _prepare_files(components: PeerComponents, read_initial_model: Callable[[], bytes]) -> None:
    disk, ledger = components.context.disk, components.context.ledger
    is_unused = components.state.is_unused

    def remove_unused_files() -> None:
        if UNUSED_MARKER in disk.list_directory("."):  # EROFS takes precedence over ENOENT.
            disk.remove(UNUSED_MARKER)
        if is_unused:  # Store version 2 published round 0 before the first quorum read.
            disk.remove(LATEST_MODEL_PATH)
        finish_write(disk)

    await disk.run(remove_unused_files)
    await components.store.remove_partial_files()
    await components.vector_store.load()
    await components.drain.load()
    await components.expiry_log.load()
    manifest = ledger.record.body.model
    if ledger.round == 0 and not components.store.has_model(0, manifest.sha256):
        model = await disk.run(read_initial_model)
        if manifest.matches(model):
            await components.store.save_model(0, manifest.sha256, model)
        else:
            logger.warning("the provisioned initial model is damaged, so it will be fetched from other peers")


async def _replay_records(components: PeerComponents) -> None:
    """Adopt the commits that were stored just before the stop, ahead of the state file."""
    await components.records.replay_stored_records()
    if record := components.state.acceptor.decode_voted_record():
        components.records.add_candidate(record)
