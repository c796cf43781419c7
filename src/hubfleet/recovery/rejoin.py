"""Moves the files of rounds that a recovery has abandoned out of the store, without deleting them."""

import contextlib
import re
from functools import partial

from hubfleet.aggregation.vector_store import UPDATE_DIRECTORY
from hubfleet.archive.symbol_file import SYMBOL_DIRECTORY
from hubfleet.components import PeerComponents
from hubfleet.storage.disk import Disk
from hubfleet.storage.durable import TEMPORARY_SUFFIX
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
    context, state = components.context, components.state
    if (first_round := state.first_abandoned_round) is not None:
        await state.retry_disk_operation(partial(_save_whole_models, components, first_round))
        move_files = partial(_move_files, context.disk, first_round, context.required_epoch.timeline_id)
        await state.retry_disk_operation(lambda: context.disk.run(move_files))
        state.first_abandoned_round = None


async def _save_whole_models(components: PeerComponents, first_round: int) -> None:
    """The checkpoint of an abandoned delta may stay in the store, which deletes it later."""
    store = RoundStore(components.context, components.state.report_error)
    await store.load()
    newest_round = max(store.recent_rounds, default=-1)
    for number in sorted(store.recent_rounds):
        if number >= first_round and (store.has_record(number) or number == newest_round):
            await store.save_checkpoint(number)


def _move_files(disk: Disk, first_round: int, timeline_id: bytes) -> None:
    """Move the files of first_round and later. Blocks, and can be repeated after a crash."""
    target = f"{ABANDONED_DIRECTORY}/{timeline_id.hex()}"
    for directory, parent in ((ABANDONED_DIRECTORY, "."), (target, ABANDONED_DIRECTORY)):
        disk.make_directory(directory)
        disk.sync_directory(parent)
    for directory, pattern in _ROUND_PATTERNS.items():
        with contextlib.suppress(FileNotFoundError):
            for name in disk.list_directory(directory):
                match = pattern.match(name)
                if match and int(match[1]) >= first_round and not name.endswith(TEMPORARY_SUFFIX):
                    disk.rename(f"{directory}/{name}", f"{target}/{name}")
            disk.sync_directory(target)
            disk.sync_directory(directory)
