"""Moves the files of rounds that a recovery has abandoned out of the store, without deleting them."""

import contextlib
import re
from collections.abc import Mapping
from functools import partial

from hubfleet.aggregation.vector_store import UPDATE_DIRECTORY
from hubfleet.archive.symbol_file import SYMBOL_DIRECTORY
from hubfleet.components import PeerComponents
from hubfleet.consensus.state import read_changes
from hubfleet.ledger.roster import Roster
from hubfleet.storage.disk import Disk
from hubfleet.storage.durable import TEMPORARY_SUFFIX
from hubfleet.store.abandoned_addresses import add_abandoned_addresses
from hubfleet.store.files import ABANDONED_DIRECTORY, ARCHIVE_DIRECTORY, RECENT_DIRECTORY
from hubfleet.store.round_store import RoundStore

_ROUND_PATTERNS = {
    RECENT_DIRECTORY: re.compile(r"(\d+)[.-]"),
    ARCHIVE_DIRECTORY: re.compile(r"(\d+)[.-]"),
    SYMBOL_DIRECTORY: re.compile(r"(\d+)-"),  # A segment stays, and its readers skip the abandoned rounds.
    UPDATE_DIRECTORY: re.compile(r"\d+-(\d+)-"),  # Captures the update's base_round.
}


async def finish_abandonment(components: PeerComponents) -> None:
    """Move the files that the loaded state marks as abandoned, if any. Waits while the disk fails."""
    state = components.state
    if (first_round := state.first_abandoned_round) is not None:
        await state.retry_disk_operation(partial(_abandon_files, components, first_round))
        state.first_abandoned_round = None


async def _abandon_files(components: PeerComponents, first_round: int) -> None:
    """A proposal that an abandoned recovery has kept goes too, since only the other branch has its voters.

    Its symbols, and the updates that are based on it, are valid on that branch.
    """
    context = components.context
    await context.disk.run(partial(_save_addresses, context.disk, context.genesis.roster))
    store = RoundStore(context, components.state.report_error)
    await store.load()
    parent = await store.read_commit(first_round - 1)
    first_record_round = parent.round if parent and parent.is_kept_proposal else first_round
    await _save_whole_models(store, first_record_round)
    first_rounds = dict.fromkeys(_ROUND_PATTERNS, first_round)
    first_rounds |= dict.fromkeys((RECENT_DIRECTORY, ARCHIVE_DIRECTORY), first_record_round)
    await context.disk.run(
        partial(_move_files, context.disk, first_rounds, context.required_epoch.timeline_id)
    )


def _save_addresses(disk: Disk, first_roster: Roster) -> None:
    """The peer goes back to its provisioned ledger, whose addresses may all be outdated. Blocks."""
    try:
        changes = read_changes(disk.read)
    except (OSError, ValueError):
        return
    add_abandoned_addresses(disk, first_roster, changes)


async def _save_whole_models(store: RoundStore, first_round: int) -> None:
    """The checkpoint of an abandoned delta may stay in the store, which deletes it later."""
    newest_round = max(store.recent_rounds, default=-1)
    for number in sorted(store.recent_rounds):
        if number >= first_round and (store.has_record(number) or number == newest_round):
            await store.save_checkpoint(number)


def _move_files(disk: Disk, first_rounds: Mapping[str, int], timeline_id: bytes) -> None:
    """Move each directory's files from its round in first_rounds on. Blocks, and can be repeated after a crash."""
    target = f"{ABANDONED_DIRECTORY}/{timeline_id.hex()}"
    for directory, parent in ((ABANDONED_DIRECTORY, "."), (target, ABANDONED_DIRECTORY)):
        disk.make_directory(directory)
        disk.sync_directory(parent)
    for directory, pattern in _ROUND_PATTERNS.items():
        with contextlib.suppress(FileNotFoundError):
            for name in disk.list_directory(directory):
                match = pattern.match(name)
                if match and int(match[1]) >= first_rounds[directory] and not name.endswith(TEMPORARY_SUFFIX):
                    disk.rename(f"{directory}/{name}", f"{target}/{name}")
            disk.sync_directory(target)
            disk.sync_directory(directory)
