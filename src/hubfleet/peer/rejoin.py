"""Moves the files of rounds that a recovery has abandoned out of the store, without deleting them."""

import contextlib
import re
from functools import partial

from hubfleet.aggregation.vector_store import UPDATE_DIRECTORY
from hubfleet.distribution.round_store import ARCHIVE_DIRECTORY, RECENT_DIRECTORY
from hubfleet.errors import ConfigurationError
from hubfleet.ledger.record import parse_update_key
from hubfleet.peer.components import PeerComponents
from hubfleet.storage.disk import Disk
from hubfleet.storage.durable import TEMPORARY_SUFFIX

ABANDONED_DIRECTORY = "abandoned"
UNKNOWN_LAST_ROUND = 2**62
"""The upper bound of DurableState.abandoned_rounds from the freeze of a lost store until its next update."""
_ROUND_PATTERNS = {
    RECENT_DIRECTORY: re.compile(r"(\d+)[.-]"),
    ARCHIVE_DIRECTORY: re.compile(r"(\d+)[.-]"),
    UPDATE_DIRECTORY: re.compile(r"\d+-(\d+)-"),  # Captures the update's base_round.
}


class RestartRequiredError(Exception):
    """Ends Peer.run. The ledger of one Peer never moves to a lower round, so the caller must construct a new Peer."""


async def finish_abandonment(components: PeerComponents) -> None:
    """Move the files that the loaded state marks as abandoned, if any. Waits while the disk fails."""
    context, state = components.context, components.state
    if (first_round := state.first_abandoned_round) is not None:
        move_files = partial(_move_files, context.disk, first_round, context.awaited_timeline_id or b"")
        await state.retry_disk_operation(lambda: context.disk.run(move_files))
        state.first_abandoned_round = None


def find_last_abandoned_round(disk: Disk) -> int:
    """Return the highest round of the files that the operator has moved to ABANDONED_DIRECTORY, or 0. Blocks.

    They are directly in it, or in a whole directory of the store. The state file covers those of _move_files.
    """
    try:
        names = disk.list_directory(ABANDONED_DIRECTORY)
    except NotADirectoryError:
        raise ConfigurationError(
            f"data/{ABANDONED_DIRECTORY} is a file; create a directory with that name, and move the file into it "
            "under its former name"
        ) from None
    for directory in [name for name in names if name in _ROUND_PATTERNS]:
        names = [*names, *disk.list_directory(f"{ABANDONED_DIRECTORY}/{directory}")]
    base_rounds = [key[1] for key in map(parse_update_key, names) if key]
    round_names = [name for name in names if name.endswith((".record", ".safetensors"))]
    rounds = [int(match[1]) for match in map(_ROUND_PATTERNS[RECENT_DIRECTORY].match, round_names) if match]
    return max(base_rounds + rounds, default=0)


def _move_files(disk: Disk, first_round: int, timeline_id: bytes) -> None:
    """Move the records, models and updates of first_round and later. Blocks, and can be repeated after a crash."""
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
