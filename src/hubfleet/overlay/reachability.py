"""Probes the whole roster while there is no quorum contact, since only one member may be reachable (promise P4).

Each generation of the partition is one scan. Its peers first learn of each other, and then divide the other
members among themselves. So no probe succeeds until there is a path to the rest of the fleet, and the cost
is bounded for each site. See journal/catch-up.md.
"""

import asyncio
import math
from collections.abc import Callable

from hubfleet.context import PeerContext
from hubfleet.ledger.bitmap import has_bit
from hubfleet.overlay.partition import PartitionMembership
from hubfleet.runtime.tasks import run_concurrently

SCAN_HEARTBEATS = 8
BATCH_COUNT = 64
SITE_PROBES_PER_SECOND = 250
"""Each probe takes an entry in the router's connection table. 4,000 members need this rate for one scan."""
MAX_PENDING_PROBE_COUNT = 250
DIALS_PER_HEARTBEAT = 4
MAX_QUEUED_DIAL_COUNT = 32


class ReachabilityScan:
    def __init__(
        self, context: PeerContext, partition: PartitionMembership, dial: Callable[[int], None]
    ) -> None:
        self._context = context
        self._partition = partition
        self._dial = dial
        self._task: asyncio.Task[None] | None = None
        self._reachable: list[int] = []
        """The members that have answered a probe, and have not been dialled since."""
        self._roster = context.roster
        context.roster_changed.subscribe(self._probe_changed_members)

    @property
    def is_running(self) -> bool:
        return self._task is not None

    @property
    def _heartbeat_interval(self) -> float:
        return self._context.settings.catch_up_heartbeat_interval

    def set_running(self, is_running: bool) -> None:
        if is_running and self._task is None:
            self._reachable.clear()
            # A generation above 0 would restart the scans of the peers that were isolated earlier.
            self._partition.start_generation(0)
            self._task = self._context.tasks.spawn(self._run())
        elif self._task and not is_running:
            self._task.cancel()
            self._task = None

    def _probe_changed_members(self) -> None:
        """Probe added and changed members at once: an isolated peer usually learns a roster from a new member."""
        context, previous, self._roster = self._context, self._roster.by_id, self._context.roster
        if self.is_running:
            changed = [member.id for member in context.roster.members if previous.get(member.id) != member]
            for peer_id in changed[-MAX_PENDING_PROBE_COUNT:]:
                context.tasks.spawn(self._probe_member(peer_id, context.settings.request_timeout))

    async def _run(self) -> None:
        await run_concurrently([self._repeat_scans(), self._dial_reachable()])

    async def _repeat_scans(self) -> None:
        partition, scan = self._partition, None
        try:
            while True:
                # Meanwhile the gossip converges, and a peer that lags behind the others finishes its scan.
                await asyncio.sleep(self._heartbeat_interval)
                if scan:
                    scan.cancel()
                generation, peer_ids = partition.generation, list(self._context.roster.by_id)
                seconds = max(
                    SCAN_HEARTBEATS * self._heartbeat_interval, len(peer_ids) / SITE_PROBES_PER_SECOND
                )
                scan = self._context.tasks.spawn(self._probe_members(peer_ids, generation, seconds))
                await partition.generation_changed.wait(seconds)
                if partition.generation == generation:
                    partition.start_generation(generation + 1)
        finally:
            if scan:
                scan.cancel()

    async def _probe_members(self, peer_ids: list[int], generation: int, seconds: float) -> None:
        """Spread the probes of this peer's share of peer_ids evenly over seconds."""
        context, batch_size = self._context, math.ceil(len(peer_ids) / BATCH_COUNT)
        timeout = min(context.settings.request_timeout, MAX_PENDING_PROBE_COUNT * seconds / len(peer_ids))
        for index in range(0, len(peer_ids), batch_size):
            for peer_id in self._select_share(peer_ids[index : index + batch_size], generation, seconds):
                context.tasks.spawn(self._probe_member(peer_id, timeout))
            await asyncio.sleep(seconds * batch_size / len(peer_ids))

    def _select_share(self, peer_ids: list[int], generation: int, seconds: float) -> list[int]:
        """Every peer probes every member if the whole partition can do so at the rate of one site.

        Otherwise the peers of each site take shares, which rotate, so that each pair is tried eventually.
        """
        context, members = self._context, self._partition.members
        site = [peer_id for peer_id in context.site_peer_ids if has_bit(members, peer_id)]
        pair_count = members.bit_count() * (context.roster.bitmap & ~members).bit_count()
        share_count = max(1, min(len(site), math.ceil(pair_count / SITE_PROBES_PER_SECOND / seconds)))
        share_index = (sum(peer_id < context.peer_id for peer_id in site) + generation) % share_count
        return [item for item in peer_ids if item % share_count == share_index and not has_bit(members, item)]

    async def _probe_member(self, peer_id: int, timeout: float) -> None:
        is_reachable = await self._context.messenger.is_listening(peer_id, timeout)
        if is_reachable and len(self._reachable) < MAX_QUEUED_DIAL_COUNT:
            self._reachable.append(peer_id)

    async def _dial_reachable(self) -> None:
        """Limit the handshakes to DIALS_PER_HEARTBEAT, since every probe succeeds once a partition heals."""
        while True:
            await asyncio.sleep(self._heartbeat_interval / DIALS_PER_HEARTBEAT)
            self._reachable = [item for item in self._reachable if not has_bit(self._partition.members, item)]
            if self._reachable:
                self._dial(self._reachable.pop(0))
