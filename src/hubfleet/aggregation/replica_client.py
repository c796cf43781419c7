"""Keeps a whole vector on one other peer, for as long as that peer moves it towards the hubs."""

import asyncio
import itertools
import logging
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from typing import NoReturn

from hubfleet.aggregation.progress import CONGESTED_LAN_SECONDS, HUNG_COUNT, StallMonitor
from hubfleet.aggregation.routes import Routes, SlowPortError
from hubfleet.aggregation.transfer import SETTLED_REASON, Transfers
from hubfleet.aggregation.vector_store import Entry, VectorKind
from hubfleet.aggregation.weighted_sum import WeightedSum
from hubfleet.context import PeerContext
from hubfleet.ledger.bitmap import has_bit
from hubfleet.ledger.record import RoundNumber, UpdateKey
from hubfleet.ledger.roster import PeerId
from hubfleet.overlay.failure_detector import FailureDetector
from hubfleet.overlay.plan import CurrentPlan
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import Signal, get_time, run_until_first
from hubfleet.transport.channel import Message
from hubfleet.transport.messenger import Reply
from hubfleet.transport.pacer import Pacer
from hubfleet.transport.progress import Progress

logger = logging.getLogger(__name__)

OFFER_INTERVAL_HEARTBEATS = 1.5
"""The longest usual time between two offers of keep_vector, which waits one heartbeat after each response."""
DISK_PROBE_HEARTBEATS = 0.5


class GetReplicaState(Message, frozen=True):
    update_id: str
    lists_later_rounds: bool = False


class ReplicaState(Message, frozen=True):
    is_open: bool
    """The update can still be included, according to the ledger of the answering peer."""
    has_copy: bool = False
    other_replica: PeerId | None = None
    """The peer that the answering peer last knew to have another copy."""
    has_data: bool = False
    """Without has_copy: the answering peer has an unreadable or unsynced copy, or a whole sum with the update."""
    shard_chunks: bytes = b""
    """The bitmap of the chunks that it holds as shards of such a sum."""
    later_rounds: tuple[RoundNumber, ...] = ()
    """With lists_later_rounds: the owner's higher base rounds that it holds, or knows to be settled."""


class ProbeDisk(Message, frozen=True):
    """Answered once the receiver has completed a durable write. A peer with a hung disk answers every other probe."""


class ReplicaClient:
    def __init__(
        self,
        context: PeerContext,
        current_plan: CurrentPlan,
        routes: Routes,
        transfers: Transfers,
        detector: FailureDetector,
        save_state: Callable[[], Awaitable[None]],
    ) -> None:
        self._context = context
        self._current_plan = current_plan
        self._routes = routes
        self._transfers = transfers
        self._detector = detector
        self._save_state = save_state
        context.messenger.serve(ProbeDisk, self._serve_disk_probe)

    async def keep_vector(
        self,
        vector: WeightedSum,
        kind: VectorKind,
        replicas: Sequence[int],
        on_delivered: Callable[[int], None],
        may_forward: bool = False,
    ) -> list[UpdateKey]:
        """Copy vector to the first of replicas, and repeat the offer every heartbeat. on_delivered receives its id.

        Return the keys that the replica declines, or none if it fails or stalls.
        """
        context, base_round, progress = self._context, vector.manifest.base_round, self._transfers.progress
        await self._routes.wait_for_site_start()
        replica, start_time = replicas[0], get_time()

        async def repeat_offer() -> list[UpdateKey]:
            nonlocal replica, start_time
            replica, conflicts = await self.copy_vector(vector, kind, replicas, may_forward)
            monitor = StallMonitor(context, self._current_plan)
            while not conflicts:
                has_progress = monitor.check_progress(progress.replica_counts[base_round][replica])
                if has_progress and kind == VectorKind.BATCH:
                    progress.note_progress(base_round)
                on_delivered(replica)
                await asyncio.sleep(context.heartbeat_interval)
                start_time = get_time()
                _, conflicts = await run_until_first(
                    self.copy_vector(vector, kind, [replica], may_forward),
                    self._check_rounds(monitor, replica),
                )
                if not conflicts:
                    monitor.check_rounds(replica, get_time() - start_time)
            return conflicts

        async def detect_failure() -> NoReturn:
            while await self._wait_for_failure(replica) != replica:
                pass  # A backup has taken vector.
            raise TimeoutError("the replica has failed")

        async def wait_for_other_timeout() -> list[UpdateKey]:
            """A replica that another vector of this peer has left is as slow for this one."""
            while not self._routes.has_timed_out(replica):
                await asyncio.sleep(context.heartbeat_interval / 4)
            return []

        try:
            monitors = [wait_for_other_timeout()] if kind == VectorKind.BATCH else []
            return await run_until_first(*monitors, repeat_offer(), detect_failure())
        except OSError as error:
            logger.debug("peer %d does not hold update %s: %s", replica, vector.manifest.updates[0].id, error)
            # A commit may reach the replica first. Avoiding it would split the site's batch of the next round.
            if str(error) != SETTLED_REASON or not await context.ledger_changed.wait_until(
                lambda: not all(map(context.ledger.settled.is_open, vector.manifest.keys)),
                context.heartbeat_interval,
            ):
                self._routes.suspect(replica, error, start_time)
            return []

    async def wait_for_relay(
        self,
        get_vector: Callable[[], Awaitable[WeightedSum]],
        kind: VectorKind,
        relays: Sequence[int],
        get_remaining_share: Callable[[], float],
    ) -> None:
        """Run beside a transfer over the uplink that bypasses relays. Return once one of them moves it on.

        A relay that was paused, or waited for that uplink, continues its own upload. Both would take twice as long.
        """
        routes = self._routes

        def is_early() -> bool:
            return get_remaining_share() > 1 / 2

        def get_count(vector: WeightedSum, relay: int) -> int:
            return self._transfers.progress.replica_counts[vector.manifest.base_round][relay]

        # Not Transfers.progress, which the offers of another vector can refresh just before each of these.
        last_counts: dict[int, int] = {}
        for relay in itertools.cycle([item for item in relays if not routes.has_slow_port(item)]):
            await asyncio.sleep(self._context.heartbeat_interval)
            if is_early() and relay not in routes.get_absent_peers():
                with suppress(OSError):
                    vector = await get_vector()
                    last_count = last_counts.get(relay, get_count(vector, relay))
                    await self.copy_vector(vector, kind, [relay])
                    start_time = get_time()
                    await self.copy_vector(vector, kind, [relay])  # Only an offer.
                    is_prompt = get_time() - start_time < CONGESTED_LAN_SECONDS
                    last_counts[relay] = count = get_count(vector, relay)
                    if is_prompt and count not in (last_count, HUNG_COUNT) and is_early():
                        return routes.clear_suspicion(relay)
        await asyncio.get_running_loop().create_future()

    async def _wait_for_failure(self, replica: int) -> int:
        """Return replica once it misses its pings in this site, or once a new plan excludes it in another site.

        A plan also excludes a hub for its site's slow link, which any other route from that site would share.
        """
        context, current_plan = self._context, self._current_plan

        def is_excluded() -> bool:
            excluded_peers = current_plan.plan.excluded_peers if current_plan.plan else 0
            return has_bit(excluded_peers, replica) and not has_bit(excluded_peers, context.peer_id)

        if context.is_in_site(replica):
            await self._detector.wait_for_relay_failure(replica, self._transfers.estimate_wan_seconds)
            return replica
        await current_plan.changed.wait_until(lambda: not is_excluded())
        await current_plan.changed.wait_until(is_excluded)
        for partial_copies in self._transfers.partial_copies.values():
            partial_copies.pop(replica, None)
        return replica

    async def _check_rounds(self, monitor: StallMonitor, replica: int) -> NoReturn:
        """Run beside a repeated offer, which a congested replica can delay for many rounds."""
        start_time = get_time()
        while True:
            await asyncio.sleep(self._context.heartbeat_interval)
            monitor.check_rounds(replica, get_time() - start_time)

    async def copy_vector(
        self, vector: WeightedSum, kind: VectorKind, replicas: Sequence[int], may_forward: bool = False
    ) -> tuple[int, list[UpdateKey]]:
        """Return the replica that has vector, or that declines the returned keys. Raises the OSError of the first.

        If the first of replicas is slow, a copy to the next starts beside it. That shows whose link is slow.
        may_forward lets the copy to a single replica pass through other peers.
        """
        context, transfers = self._context, self._transfers
        replica, *others = dict.fromkeys(replicas)
        progress, link = self._create_progress(), context.transfer_engine.get_uplink(replica)
        if not others:
            return replica, await transfers.push_vector(vector, replica, kind, progress, link, may_forward)
        expected_seconds = transfers.get_stated_seconds(replica)

        async def copy_to_first() -> tuple[int, list[UpdateKey]] | None:
            return replica, await transfers.push_vector(vector, replica, kind, progress, link)

        def needs_backup() -> bool:
            """Behind this peer's older vectors, any replica is slower than a backup that bypasses their queue."""
            return progress.needs_backup(get_time(), expected_seconds, 2 * expected_seconds) and (
                context.is_in_site(replica) or not transfers.upload_count
            )

        async def copy_to_backup() -> tuple[int, list[UpdateKey]] | None:
            """Return None once the backup is projected to finish first."""
            await vector.wait_until_final()
            # The rate of a stream says nothing about replica while its window includes a wait for inputs.
            while get_time() < vector.final_time + context.settings.progress_window or not needs_backup():
                await asyncio.sleep(context.heartbeat_interval / 4)
            backup_id = await self._choose_backup(others)
            others.sort(key=lambda item: item != backup_id)
            # The requests to replica fill the window of link.
            backup = self._create_progress()
            backup_link = Pacer(model_size=transfers.get_size(vector))
            try:
                async with asyncio.timeout(context.settings.request_timeout):
                    return others[0], await transfers.push_vector(
                        vector, others[0], kind, backup, backup_link
                    )
            except TimeoutError:
                if (
                    backup.estimate_remaining_seconds(get_time())
                    < progress.estimate_remaining_seconds(get_time()) / 2
                ):
                    return None
            except OSError as error:
                logger.debug("peer %d is no backup: %s", others[0], error)
            return await asyncio.get_running_loop().create_future()  # type: ignore[no-any-return]

        start_time = get_time()
        result = await run_until_first(copy_to_first(), copy_to_backup())
        if result is None or result[0] != replica:
            self._routes.suspect(replica, SlowPortError(), start_time)
        return result or await self.copy_vector(vector, kind, others)

    async def _choose_backup(self, peer_ids: list[int]) -> int:
        """Return the first of peer_ids whose disk writes, or else the first. The others are asked if that is late."""
        context, writable_ids, answered = self._context, set[int](), Signal()
        delay = DISK_PROBE_HEARTBEATS * context.heartbeat_interval

        async def probe_disk(peer_id: int) -> None:
            with suppress(OSError):
                await context.messenger.call(peer_id, ProbeDisk(), bool)
                writable_ids.add(peer_id)
                answered.notify()

        if len(peer_ids) > 1:
            await asyncio.wait([context.tasks.spawn(probe_disk(peer_ids[0]))], timeout=delay)
            if not writable_ids:
                probes = [context.tasks.spawn(probe_disk(item)) for item in peer_ids[1:]]
                await asyncio.wait(probes, timeout=delay)
                await answered.wait_until(lambda: writable_ids, context.settings.request_timeout)
        return min(peer_ids, key=lambda item: item not in writable_ids)

    async def _serve_disk_probe(self, sender: int, request: ProbeDisk, payload: Buffer) -> Reply:
        async with asyncio.timeout(self._context.settings.request_timeout):
            await self._save_state()
        return True, b""

    async def probe_peer(self, entry: Entry, peer_id: int, may_forward: bool = False) -> bool:
        """Return whether peer_id answers a query about the update in entry, and suspect it if not."""
        request, start_time = GetReplicaState(entry.manifest.updates[0].id), get_time()
        try:
            await self._context.messenger.call(peer_id, request, ReplicaState, may_forward=may_forward)
        except OSError as error:
            self._routes.suspect(peer_id, error, start_time)
            return False
        return True

    async def prefer_partial_replica(
        self, entry: Entry, replicas: list[int], may_forward: bool = False
    ) -> list[int]:
        """Return replicas behind the peer that has most of an interrupted copy, or [] while this peer's link is down.

        A copy that restarts elsewhere after each outage may never finish. The peer must take a block to be kept.
        """
        if not (replicas and (partial_copies := self._transfers.partial_copies.get(entry))):
            return replicas
        replica = max(partial_copies, key=partial_copies.__getitem__)
        has_link = await self.probe_peer(entry, replicas[0], may_forward)
        if await self.probe_peer(entry, replica, may_forward):
            replicas = [replica, *replicas]
        elif not has_link:
            return []
        partial_copies.pop(replica, None)
        return replicas

    def _create_progress(self) -> Progress:
        return Progress(
            len(self._transfers.chunk_layout.chunks), get_time(), self._context.settings.progress_window
        )
