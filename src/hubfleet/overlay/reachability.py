"""Probes the whole roster while there is no quorum contact, since only one member may be reachable (promise P4).

Each generation of the partition is one scan. Its peers first learn of each other, and then divide the other
members among themselves. So no probe succeeds until there is a path to the rest of the fleet, and the cost
is bounded for each site. See journal/catch-up.md.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable

from hubfleet.context import PeerContext
from hubfleet.ledger.bitmap import has_bit, list_bits
from hubfleet.overlay.gateways import select_gateways
from hubfleet.overlay.partition import PartitionMembership
from hubfleet.runtime.tasks import Signal, get_time, run_concurrently

SCAN_HEARTBEATS = 8
BATCH_COUNT = 64
SITE_PROBES_PER_SECOND = 250
"""Each probe takes an entry in the router's connection table. 4,000 members need this rate for one scan."""
SCAN_RATE_SHARE = 0.95  # Of SITE_PROBES_PER_SECOND. The rest is left for dials.
MAX_PENDING_PROBE_COUNT = 250
DIALS_PER_HEARTBEAT = 4
SITE_HANDSHAKE_COUNT = 6
"""The concurrent handshakes of a reconnecting site. At 128 kbit/s, they take about 1 s."""
CONGESTED_PROBE_SECONDS = 0.8  # A probe that is answered later was queued or retransmitted.
STANDBY_DELAY_HEARTBEATS = (2, 6)  # The range of the time that a standby gateway leaves to the selected ones.


def draw_dial_backoff(context: PeerContext, dial_seconds: float, peer_count: int) -> float:
    """Return a delay after a dial with which peer_count peers have SITE_HANDSHAKE_COUNT dials in progress on average.

    dial_seconds grows with the link's queue, so the site's dial rate follows the link without a stated rate.
    """
    mean_seconds = dial_seconds * (peer_count / SITE_HANDSHAKE_COUNT - 1)
    return context.rng.uniform(0, 2 * mean_seconds) if mean_seconds > 0 else 0.0


class ReachabilityScan:
    def __init__(
        self, context: PeerContext, partition: PartitionMembership, dial: Callable[[int], Awaitable[None]]
    ) -> None:
        self._members = 0
        """partition.members at the start of the latest scan, when the gossip had converged."""
        self.start_time = -math.inf
        self._context = context
        self._partition = partition
        self._dial = dial
        self._task: asyncio.Task[None] | None = None
        self._reachable: dict[int, float] = {}
        """When each member answered a probe, if it has not been dialled since."""
        self._dial_times: dict[int, float] = {}
        """When each member was last seen in partition.dialled_members during this isolation."""
        self._probe_answered = Signal()
        self._is_congested = False
        """A probe has exceeded CONGESTED_PROBE_SECONDS since _reachable was last empty. It suspends the probes."""
        self._roster = context.roster
        context.roster_changed.subscribe(self._probe_changed_members)

    @property
    def is_running(self) -> bool:
        return self._task is not None

    @property
    def known_members(self) -> int:
        """Bitmap of the partition's members. It stays complete while a new generation converges."""
        return self._members | self._partition.members

    @property
    def _heartbeat_interval(self) -> float:
        return self._context.settings.catch_up_heartbeat_interval

    def is_standby_gateway(self) -> bool:
        """Return whether other peers of the site are selected, both among the live and among the isolated peers."""
        context = self._context
        return context.peer_id in context.site_peer_ids and not any(
            context.peer_id in select_gateways(context.roster, context.site_peer_ids, peers)
            for peers in (context.ledger.record.live_peers, self._members)
        )

    def has_spare_rate(self) -> bool:
        """Return whether the site's probes leave half of SITE_PROBES_PER_SECOND for dials to unprobed members."""
        pair_count = len(self._context.site_peer_ids) * len(self._context.roster.members)
        return 2 * pair_count <= SITE_PROBES_PER_SECOND * SCAN_HEARTBEATS * self._heartbeat_interval

    def set_running(self, is_running: bool) -> None:
        if is_running and self._task is None:
            self.start_time = get_time()
            self._reachable.clear()
            self._dial_times.clear()
            self._is_congested = False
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
                self._members = partition.members
                generation, peer_ids = partition.generation, list(self._context.roster.by_id)
                min_seconds = SCAN_HEARTBEATS * self._heartbeat_interval
                seconds = max(min_seconds, len(peer_ids) / (SCAN_RATE_SHARE * SITE_PROBES_PER_SECOND))
                scan = self._context.tasks.spawn(self._probe_members(peer_ids, generation, seconds))
                await partition.generation_changed.wait(
                    max(min_seconds, seconds - self._heartbeat_interval / 2)
                )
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
            batch = peer_ids[index : index + batch_size]
            for peer_id in [] if self._is_congested else self._select_share(batch, generation, seconds):
                delay = seconds * batch.index(peer_id) / len(peer_ids)
                context.tasks.spawn(self._probe_member(peer_id, timeout, delay))
            await asyncio.sleep(seconds * batch_size / len(peer_ids))

    def _select_share(self, peer_ids: list[int], generation: int, seconds: float) -> list[int]:
        """Every peer probes every member if the whole partition can do so at the rate of one site.

        Otherwise the peers of each site take shares, which rotate, so that each pair is tried eventually.
        """
        context, members = self._context, self.known_members
        site = [peer_id for peer_id in context.site_peer_ids if has_bit(members, peer_id)]
        pair_count = members.bit_count() * (context.roster.bitmap & ~members).bit_count()
        # The probes follow the roster's order, so the members that are skipped do not lower the peak rate.
        rate = max(pair_count, len(site) * len(context.roster.members)) / seconds
        share_count = max(1, min(len(site), math.ceil(rate / (SCAN_RATE_SHARE * SITE_PROBES_PER_SECOND))))
        share_index = (sum(peer_id < context.peer_id for peer_id in site) + generation) % share_count
        return [item for item in peer_ids if item % share_count == share_index and not has_bit(members, item)]

    async def _probe_member(self, peer_id: int, timeout: float, delay: float = 0.0) -> None:
        await asyncio.sleep(delay)
        start_time = get_time()
        if await self._context.messenger.is_listening(peer_id, timeout):
            self._reachable[peer_id] = get_time()
            self._is_congested |= get_time() - start_time > CONGESTED_PROBE_SECONDS
            self._probe_answered.notify()

    async def _dial_reachable(self) -> None:
        """Limit the rate and the concurrency of handshakes, since every probe succeeds once a partition heals.

        The site's peers with answers from other sites share SITE_HANDSHAKE_COUNT, and the first of them go first.
        A peer with the only path therefore has all handshakes, of which each paused member holds one until its timeout.
        """
        context, partition = self._context, self._partition
        remote_dials: list[asyncio.Task[None]] = []
        standby_end_time: float | None = None
        while True:
            if not self._reachable:
                self._is_congested, standby_end_time = False, None
                await self._probe_answered.wait()
            if not all(map(context.is_in_site, self._reachable)):
                partition.add_dials(dialling_peers=1 << context.peer_id)
            dialling_peers = partition.dialling_peers  # A new generation may reset it during the sleep.
            await asyncio.sleep(self._heartbeat_interval / DIALS_PER_HEARTBEAT)
            dialling_peers |= partition.dialling_peers | 1 << context.peer_id
            self._drop_outdated_answers()
            self._dial_times.update(dict.fromkeys(list_bits(partition.dialled_members), get_time()))
            if standby_end_time is None:
                delay = context.rng.uniform(*STANDBY_DELAY_HEARTBEATS) * self._heartbeat_interval
                standby_end_time = get_time() + delay
            is_selected = context.peer_id in select_gateways(
                context.roster, list_bits(dialling_peers), dialling_peers
            )
            remote_dials = [task for task in remote_dials if not task.done()]
            has_slot = len(remote_dials) * dialling_peers.bit_count() < SITE_HANDSHAKE_COUNT
            may_dial_remote = has_slot and (is_selected or get_time() >= standby_end_time)
            if candidates := [
                item for item in self._reachable if may_dial_remote or context.is_in_site(item)
            ]:
                peer_id = self._pop_candidate(candidates)
                task = context.tasks.spawn(self._dial_member(peer_id, dialling_peers.bit_count()))
                if not context.is_in_site(peer_id):
                    remote_dials.append(task)
                    standby_end_time = None

    def _drop_outdated_answers(self) -> None:
        """Drop the partition's members, and answers that are older than a scan: the path may have failed again."""
        oldest_time = get_time() - SCAN_HEARTBEATS * self._heartbeat_interval
        self._reachable = {
            peer_id: time
            for peer_id, time in self._reachable.items()
            if time >= oldest_time and not has_bit(self._partition.members, peer_id)
        }

    def _pop_candidate(self, candidates: list[int]) -> int:
        """Take the one that the site dialled longest ago, since a paused member answers the probe of every scan."""
        self._context.rng.shuffle(candidates)
        peer_id = min(candidates, key=lambda item: self._dial_times.get(item, -math.inf))
        del self._reachable[peer_id]
        self._partition.add_dials(dialled_members=1 << peer_id)
        return peer_id

    async def _dial_member(self, peer_id: int, dialling_count: int) -> None:
        """Return after the dial and its backoff, which lasts at most one scan."""
        start_time = get_time()
        await self._dial(peer_id)
        backoff_seconds = draw_dial_backoff(self._context, get_time() - start_time, dialling_count)
        await asyncio.sleep(min(backoff_seconds, SCAN_HEARTBEATS * self._heartbeat_interval))
