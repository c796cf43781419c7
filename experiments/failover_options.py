"""The rejected ways to survive a hub's failure, as patches for benchmarks.failover. See journal/fast-failover.md.

    python -m experiments.failover_options timeouts,always --fault frozen-hub

timeouts  No pings: a hub or the coordinator is lost after failure_timeout, as in release 0.3.0.
doubt     A site moves a shard to the next hub as soon as it is late against the other shards.
always    A site sends each shard to the next hub too, which becomes its owner if a plan excludes the first.
"""

import asyncio
import contextlib
import math
import sys
from unittest import mock

import typer

from benchmarks.failover import compare_faults
from hubfleet.aggregation.upload import Upload
from hubfleet.ledger.bitmap import has_bit
from hubfleet.overlay.failure_detector import FailureDetector
from hubfleet.runtime.tasks import get_time

DOUBT_SECONDS = 0.5


def _find_backup(hubs, owner):
    return hubs[(hubs.index(owner) + 1) % len(hubs)]


class BackupAtFirstDoubt(Upload):
    def _move_chunks(self, plan, planned_hubs):
        durations = sorted(progress.duration for _, progress in self._senders.values())
        timeout = DOUBT_SECONDS + 2 * durations[len(durations) // 2] if durations else math.inf
        for owner, (_, progress) in self._senders.items():
            if owner in plan.hubs and progress.remaining_count and get_time() - progress.start_time > timeout:
                for index in self._list_unconfirmed(owner):
                    self._shard_owners[index] = _find_backup(plan.hubs, owner)
        super()._move_chunks(plan, planned_hubs)


class AlwaysBackup(Upload):
    _backups = None

    def _move_chunks(self, plan, planned_hubs):
        if self._backups is None:
            self._backups = [_find_backup(plan.hubs, owner) for owner in planned_hubs]
            asyncio.get_running_loop().call_soon(self._start_copies)
        pairs = zip(self._backups, planned_hubs, strict=True)
        super()._move_chunks(
            plan, [hub if has_bit(plan.excluded_peers, item) else item for item, hub in pairs]
        )

    def _start_copies(self):
        async def copy_shard(backup):
            chunks = [index for index, item in enumerate(self._backups) if item == backup]
            with contextlib.suppress(OSError):
                await self._transfers.push_chunks(self._vector, backup, chunks, lambda chunks, are_held: None)

        for backup in dict.fromkeys(self._backups):
            self._context.tasks.spawn(copy_shard(backup))


async def _never_suspect(*arguments):
    await asyncio.Event().wait()


PATCHES = {
    "timeouts": mock.patch.object(FailureDetector, "wait_for_suspicion", _never_suspect),
    "doubt": mock.patch("hubfleet.aggregation.relay.Upload", BackupAtFirstDoubt),
    "always": mock.patch("hubfleet.aggregation.relay.Upload", AlwaysBackup),
}

if __name__ == "__main__":
    for name in sys.argv.pop(1).split(","):
        PATCHES[name].start()
    typer.run(compare_faults)
