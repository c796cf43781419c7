"""On a peer that is about to be removed: stops acknowledging updates, and copies the held ones to staying peers.

A peer that another has locked out stops acknowledging in the same way, and copies nothing, since only a later round
shows that it is still a member.

The peer that receives the operator's command offers the change only within 2 failure timeouts of a finished drain.
So the drain is a lease: without a renewal, it ends with the round that is open 4 failure timeouts later, since
no later round can hold the change. A marker file carries it across a restart.
"""

import asyncio
import sys
from collections.abc import Callable, Hashable
from contextlib import suppress
from functools import partial

from hubfleet.aggregation.vector_store import Entry, VectorKind, VectorStore
from hubfleet.archive.history import History
from hubfleet.context import PeerContext
from hubfleet.ledger.change import LEASE_TIMEOUT_FACTOR
from hubfleet.ledger.roster import PeerId
from hubfleet.overlay.plan import CurrentPlan
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import Signal, get_time
from hubfleet.storage.durable import replace_file
from hubfleet.transport.admission import Denied
from hubfleet.transport.channel import Message
from hubfleet.transport.messenger import Reply
from hubfleet.updates.expiry_log import Expiry
from hubfleet.updates.replaced_ids import ReplacedIdReplicator
from hubfleet.updates.replica_locator import ReplicaLocator
from hubfleet.updates.replica_repair import ReplicaRepair

MARKER_PATH = "draining"
STAYING_MARKER = b"staying"
"""The marker's content if no lease removes this peer, but it may be locked out."""
RETRY_HEARTBEATS = 0.5


class EnsureOtherCopy(Message, frozen=True):
    """Answered with whether the receiver and a further peer outside excluded both have the update on disk."""

    update_id: str
    excluded: frozenset[PeerId]


class IsCopyingUpdate(Message, frozen=True):
    """Answered with whether a drain of the receiver is still copying the update."""

    update_id: str


class _Lease:
    def __init__(self, leaving: frozenset[int], roster_version: int, may_be_denial: bool) -> None:
        self.leaving = leaving
        self.roster_version = roster_version
        self.may_be_denial = may_be_denial
        self.renewal_time = get_time()
        self.copy_tasks: dict[Entry, asyncio.Task[None]] = {}
        self.copied_ids: set[Expiry] = set()
        self.id_task: asyncio.Task[None] | None = None
        """Copies the ids of the replaced updates."""


class UpdateDrain:
    def __init__(
        self,
        context: PeerContext,
        vector_store: VectorStore,
        history: History,
        locator: ReplicaLocator,
        repair: ReplicaRepair,
        replaced_ids: ReplacedIdReplicator,
        current_plan: CurrentPlan,
        has_quorum_contact: Callable[[], bool],
    ) -> None:
        self.changed = Signal(context.ledger_changed)
        self._context = context
        self._vector_store = vector_store
        self._history = history
        self._locator = locator
        self._repair = repair
        self._replaced_ids = replaced_ids
        self._current_plan = current_plan
        self._has_quorum_contact = has_quorum_contact
        self._leases: dict[Hashable, _Lease] = {}
        self._marker: bytes | None = None
        self._marker_task: asyncio.Task[None] | None = None
        context.messenger.serve(EnsureOtherCopy, self._serve_copy_request)
        context.messenger.serve(IsCopyingUpdate, self._serve_copy_state)
        context.messenger.admission.denial_callbacks.append(self._on_denied)

    def _on_denied(self, denied: Denied) -> None:
        if denied.key_generation >= self._context.messenger.admission.key_generation:
            lease = self._leases.get(Denied) or self._start_lease(Denied, frozenset(), may_be_denial=True)
            lease.renewal_time = get_time()
            self._start_marker_update()

    @property
    def is_active(self) -> bool:
        return bool(self._leases)

    @property
    def may_be_locked_out(self) -> bool:
        """Whether no hand-over may cover the pending updates."""
        return any(lease.may_be_denial for lease in self._leases.values())

    @property
    def is_leaving(self) -> bool:
        return any(self._context.peer_id in lease.leaving for lease in self._leases.values())

    @property
    def is_writing_marker(self) -> bool:
        return self._marker_task is not None and not self._marker_task.done()

    async def load(self) -> None:
        """Raises OSError."""
        disk = self._context.disk
        if MARKER_PATH in await disk.run(lambda: disk.list_directory(".")):
            self._marker = b""
            with suppress(OSError):  # An unreadable marker counts as the stricter one.
                self._marker = await disk.run(lambda: disk.read(MARKER_PATH))
            leaving = [] if self._marker else [self._context.peer_id]
            lease = self._start_lease(MARKER_PATH, frozenset(leaving), may_be_denial=True)
            # The state file may lag the marker, so the change may be for any later version. The lease only expires.
            lease.roster_version = sys.maxsize

    def _build_marker(self) -> bytes | None:
        if self.is_leaving:
            return b""
        return STAYING_MARKER if self.may_be_locked_out else None

    async def renew_lease(self, lease_id: Hashable, leaving: frozenset[int]) -> list[Entry]:
        """Start or continue a drain, and return the held updates that lack two copies outside leaving."""
        is_new = lease_id not in self._leases
        lease = self._start_lease(lease_id, leaving) if is_new else self._leases[lease_id]
        lease.renewal_time = get_time()
        for entry in self._vector_store.entries.values():
            owner = entry.manifest.updates[0].peer
            # An own update that is being written may still be acknowledged. A staying owner that sends a copy
            # later has the other one, and such copies would keep arriving in every round.
            is_held = entry.is_complete or owner == self._context.peer_id
            is_reloaded = entry.other_replica is None
            is_needed = is_new or is_reloaded or owner in leaving or owner not in self._context.roster.by_id
            if entry.kind == VectorKind.UPDATE and is_held and is_needed and entry not in lease.copy_tasks:
                copying = self._vector_store.run_while_present(entry, self._drain_entry(entry, leaving))
                lease.copy_tasks[entry] = self._context.tasks.spawn(copying)
        tasks = [self._start_marker_update(), *lease.copy_tasks.values()]
        if self.count_uncopied_ids(lease_id):
            if lease.id_task is None or lease.id_task.done():
                lease.id_task = self._context.tasks.spawn(
                    self._replaced_ids.drain_log(leaving, lease.copied_ids)
                )
            tasks.append(lease.id_task)
        await asyncio.wait(tasks, timeout=self._context.heartbeat_interval)
        return [entry for entry, task in lease.copy_tasks.items() if not task.done()]

    def count_uncopied_ids(self, lease_id: Hashable) -> int:
        """Return how many ids of replaced updates lack two copies on the peers that stay."""
        lease = self._leases.get(lease_id)
        return len(self._replaced_ids.list_uncopied(lease.copied_ids if lease else ()))

    def end_lease(self, lease_id: Hashable) -> None:
        """Call only if the change of lease_id is not offered to any open round."""
        if lease := self._leases.pop(lease_id, None):
            for task in filter(None, (lease.id_task, *lease.copy_tasks.values())):
                task.cancel()
            self._start_marker_update()
            self.changed.notify()

    def _start_lease(
        self, lease_id: Hashable, leaving: frozenset[int], may_be_denial: bool = False
    ) -> _Lease:
        self._leases[lease_id] = lease = _Lease(leaving, self._context.roster.version, may_be_denial)
        self._vector_store.remove_partial_copies()  # An owner without a lease could acknowledge with one.
        self._context.tasks.spawn(self._expire_lease(lease_id, lease))
        self.changed.notify()
        return lease

    async def _expire_lease(self, lease_id: Hashable, lease: _Lease) -> None:
        context, renewal_time = self._context, None

        def is_void() -> bool:
            # A removed peer can still adopt a roster from before its removal.
            is_current = not self.may_be_locked_out or self._has_quorum_contact()
            is_superseded = context.roster.admin_version > lease.roster_version and is_current
            return is_superseded or self._leases.get(lease_id) is not lease

        while renewal_time != lease.renewal_time and not is_void():
            renewal_time = lease.renewal_time
            end_time = renewal_time + LEASE_TIMEOUT_FACTOR * context.settings.failure_timeout
            await self.changed.wait_until(is_void, end_time - get_time())
            while not (is_void() or self._has_quorum_contact()):  # The ledger may be behind the open round.
                await self.changed.wait(context.heartbeat_interval)
            ledger = context.ledger
            await self.changed.wait_until(lambda: is_void() or context.ledger is not ledger)  # noqa: B023
        if self._leases.get(lease_id) is lease:
            self.end_lease(lease_id)

    def _start_marker_update(self) -> asyncio.Task[None]:
        if self._marker_task is None or self._marker_task.done():
            self._marker_task = self._context.tasks.spawn(self._update_marker())
        return self._marker_task

    async def _update_marker(self) -> None:
        """A failure is ignored, since a peer must be removable when its disk fails."""
        disk, run_on_disk = self._context.disk, self._vector_store.run_on_disk
        with suppress(OSError):
            while (marker := self._build_marker()) != self._marker:
                if marker is not None:
                    await run_on_disk(partial(replace_file, disk, MARKER_PATH, marker))
                else:
                    await run_on_disk(lambda: disk.remove(MARKER_PATH))
                self._marker = marker

    async def _drain_entry(self, entry: Entry, leaving: frozenset[int]) -> None:
        """Only the first copy crosses this site's uplink. Its replica makes the second, if it can."""
        update = entry.manifest.updates[0]
        await self._vector_store.changed.wait_until(lambda: entry.is_complete)
        if self._is_round_faster_than_copies(leaving):
            await self._wait_for_open_round_to_commit()
        start_deadline = get_time() + self._context.settings.request_timeout
        while True:
            is_left_to_owner = await self._is_left_to_owner(entry, leaving, start_deadline)
            replica = await self._repair.ensure_other_copy(entry, leaving, may_copy=not is_left_to_owner)
            if replica is not None:
                with suppress(OSError):
                    if (await self._history.call(replica, EnsureOtherCopy(update.id, leaving), bool))[0]:
                        return
                    # This peer may be the only path from replica to the other staying peers.
                    await self._repair.ensure_other_copy(entry, leaving | {replica}, not is_left_to_owner)
            await asyncio.sleep(RETRY_HEARTBEATS * self._context.heartbeat_interval)

    async def _wait_for_open_round_to_commit(self) -> None:
        """While the archive is full, no round opens until the change is offered."""
        context, ledger, current_plan = self._context, self._context.ledger, self._current_plan
        timeout = context.settings.failure_timeout
        while context.ledger is ledger and await current_plan.changed.wait_until(
            lambda: current_plan.plan, timeout
        ):
            await context.ledger_changed.wait(context.heartbeat_interval)

    def _is_round_faster_than_copies(self, leaving: frozenset[int]) -> bool:
        """Return whether copying each update out of a leaving site takes longer than a round, which sends one batch."""
        context, settings = self._context, self._context.settings
        if not leaving.issuperset(context.site_peer_ids):
            return False  # The copies stay in the site.
        site_bytes = len(context.site_peer_ids) * self._vector_store.chunk_layout.vector_size
        copy_seconds = site_bytes / context.member.uplink_bytes_per_second
        return copy_seconds > max(settings.round_period, settings.collect_timeout)

    async def _is_left_to_owner(self, entry: Entry, leaving: frozenset[int], start_deadline: float) -> bool:
        """Return whether another leaving peer owns entry and sends it too. Its drain may begin until start_deadline."""
        update = entry.manifest.updates[0]
        if update.peer == self._context.peer_id or update.peer not in leaving:
            return False
        states = await self._locator.query_peers([update.peer], update.id)
        if not any(state.has_copy for state in states.values()):
            return False
        if get_time() < start_deadline:
            return True
        try:
            return (await self._history.call(update.peer, IsCopyingUpdate(update.id), bool))[0]
        except OSError:
            return False

    async def _serve_copy_state(self, sender: int, request: IsCopyingUpdate, payload: Buffer) -> Reply:
        entry = self._vector_store.find_update(request.update_id)
        tasks = (lease.copy_tasks.get(entry) for lease in self._leases.values() if entry)
        return any(task and not task.done() for task in tasks), b""

    async def _serve_copy_request(self, sender: int, request: EnsureOtherCopy, payload: Buffer) -> Reply:
        entry = self._vector_store.find_update(request.update_id)
        if entry is None or not await self._vector_store.is_stored(entry):
            return False, b""
        copying = self._repair.ensure_other_copy(entry, request.excluded)
        return await self._vector_store.run_while_present(entry, copying) is not None, b""
