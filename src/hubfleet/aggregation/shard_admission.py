"""Admits to a hub only the shards that its disk can hold, and defers the others to a later round.

A batch needs all its hubs, and only a commit frees a hub's space. So no batch may keep space on one hub while it waits
for another: a deferred sender releases all its shards, and every hub keeps space for the waiting batches in the same
order, by base round and id. A hub never deletes a confirmed chunk by itself, since its batch may have been submitted.
See journal/hub-admission.md.
"""

import asyncio
import contextlib
import math
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field
from typing import Annotated, NamedTuple

import msgspec

from hubfleet.aggregation.routes import send_report
from hubfleet.aggregation.vector_files import Entry
from hubfleet.aggregation.vector_store import VectorStore
from hubfleet.archive.space import measure_vector_space
from hubfleet.context import PeerContext
from hubfleet.overlay.plan import CurrentPlan, Plan
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import collect_responses, get_time
from hubfleet.transport.channel import Message
from hubfleet.transport.messenger import Reply

SPARE_VECTOR_COUNT = 4
"""The space that shards leave: for this peer's own update, for an update and a batch that it relays, and for the next
own update, which VectorStore.write requires to be free after each shard."""
MEASUREMENT_HEARTBEATS = 0.25
FIRST_RETRY_HEARTBEATS = 0.25


class UploadId(NamedTuple):
    """Hubs admit in the order of these values."""

    base_round: int
    vector_id: bytes
    """The stream id, or else the manifest id."""


class ReserveShard(Message, frozen=True):
    """Answered with whether the hub has admitted the shard. The offer of a shard implies this request."""

    upload_id: UploadId
    byte_count: Annotated[int, msgspec.Meta(ge=0)]


class ReleaseShard(ReserveShard, frozen=True):
    """The sender has not submitted the batch. The hub deletes the shard, and keeps its position in the order."""


class ReportFullHub(Message, frozen=True):
    """Tells the coordinator that the sender defers shards, and that no admitted one is still arriving."""

    plan_id: int


class ShardDeferredError(Exception):
    """A hub has no space for a shard in this round. It is no OSError, since the hub has not failed."""


@dataclass
class _Reservation:
    byte_count: int = 0
    offer_time: float = -math.inf
    entry: Entry | None = None
    senders: set[int] = field(default_factory=set)
    """A peer that replaces a relay can upload and submit the same batch."""

    @property
    def used_time(self) -> float:
        return max(self.offer_time, self.entry.used_time) if self.entry else self.offer_time

    @property
    def has_data(self) -> bool:
        return self.entry is not None and (bool(self.entry.digests) or self.entry.lock.locked())

    @property
    def size(self) -> int:
        """byte_count can be an estimate."""
        return max(self.byte_count, self.entry.stored_bytes) if self.entry else self.byte_count


class ShardAdmission:
    """The hub's side."""

    def __init__(self, context: PeerContext, vector_store: VectorStore, current_plan: CurrentPlan) -> None:
        self._context = context
        self._vector_store = vector_store
        self._current_plan = current_plan
        self._reservations: dict[UploadId, _Reservation] = {}
        self._waiting: dict[UploadId, tuple[int, float]] = {}
        """The size and the expiry time of each deferred or released shard."""
        self._capacity_bytes = math.inf
        """The free space for shards, plus the space that they have."""
        self._measurement_time = self._commit_time = -math.inf
        self._measurement_task: asyncio.Task[None] | None = None
        self._report_task: asyncio.Task[None] | None = None
        context.ledger_changed.subscribe(self._on_ledger_changed)
        current_plan.changed.subscribe(self._on_plan_changed)
        vector_store.changed.subscribe(self._remove_obsolete)
        context.messenger.serve(ReserveShard, self._serve_reservation)
        context.messenger.serve(ReleaseShard, self._serve_release)

    def lacks_hub_space(self) -> bool:
        """Return whether other hubs must take this peer's shards. A backlog would fill them too."""
        if not self._vector_store.lacks_space() or self._context.memory_shortage is not None:
            return self._vector_store.lacks_space()
        self._remove_obsolete()
        has_shards = any(item.has_data for item in self._list_current())
        return not has_shards or self._should_be_replaced()

    async def reserve_space(self, sender: int, upload_id: UploadId, byte_count: int) -> bool:
        """Return whether a shard of byte_count bytes is admitted. Pass its entry to set_entry at once."""
        reservation = self._reservations.get(upload_id)
        if reservation is None or byte_count > reservation.size:
            await self._refresh_capacity()
            if not self._make_room(upload_id, byte_count):
                self._add_waiting(upload_id, byte_count)
                if self._report_task is None or self._report_task.done():
                    self._report_task = self._context.tasks.spawn(self._report_when_idle())
                return False
        self._waiting.pop(upload_id, None)
        reservation = self._reservations.setdefault(upload_id, _Reservation())
        reservation.byte_count, reservation.offer_time = max(reservation.byte_count, byte_count), get_time()
        reservation.senders.add(sender)
        return True

    def set_entry(self, upload_id: UploadId, entry: Entry) -> None:
        self._reservations.setdefault(upload_id, _Reservation()).entry = entry

    def _on_ledger_changed(self) -> None:
        self._commit_time, self._measurement_time = get_time(), -math.inf

    def _list_current(self) -> list[_Reservation]:
        """Return the shards that the next commit is expected to free. The senders of older ones may have left."""
        return [item for item in self._reservations.values() if item.used_time >= self._commit_time]

    def _remove_obsolete(self) -> None:
        now, store = get_time(), self._vector_store
        oldest_time = now - self._context.settings.request_timeout
        self._waiting = {key: item for key, item in self._waiting.items() if item[1] > now}
        self._reservations = {
            key: item
            for key, item in self._reservations.items()
            if (store.contains(item.entry) if item.entry else item.offer_time > oldest_time)
        }

    async def _refresh_capacity(self) -> None:
        """Wait only for the first measurement of a round. If the disk hangs or fails, the writes report that."""
        interval = self._context.heartbeat_interval
        if get_time() >= self._measurement_time + MEASUREMENT_HEARTBEATS * interval:
            task = self._start_measurement()
            if self._measurement_time == -math.inf:
                await asyncio.wait([task], timeout=interval)

    def _start_measurement(self) -> asyncio.Task[None]:
        if self._measurement_task is None or self._measurement_task.done():
            self._measurement_task = self._context.tasks.spawn(self._measure_capacity())
        return self._measurement_task

    def _on_plan_changed(self) -> None:
        if (plan := self._current_plan.plan) and self._context.peer_id in plan.hubs:
            self._start_measurement()

    async def _measure_capacity(self) -> None:
        store = self._vector_store
        self._remove_obsolete()
        shard_bytes = sum(item.entry.stored_bytes for item in self._reservations.values() if item.entry)
        with contextlib.suppress(OSError):
            free_bytes = await self._context.disk.run(lambda: measure_vector_space(self._context))
            self._capacity_bytes = free_bytes + shard_bytes - SPARE_VECTOR_COUNT * store.update_size
        self._measurement_time = get_time()

    def _make_room(self, upload_id: UploadId, byte_count: int) -> bool:
        """Return whether the shard fits behind the earlier waiting ones, if necessary in place of empty shards."""
        others = {key: item for key, item in self._reservations.items() if key != upload_id}
        waiting_bytes = sum(size for key, (size, _) in self._waiting.items() if key < upload_id)
        # A failed write shows a limit that the measurement may miss, such as a quota.
        capacity_bytes = 0 if self._vector_store.lacks_space() else self._capacity_bytes
        excess_bytes = (
            sum(item.size for item in others.values()) + waiting_bytes + byte_count - capacity_bytes
        )
        if excess_bytes <= 0 or self._should_be_replaced():
            return True
        idle_time, evicted = get_time() - self._context.settings.progress_window, []
        for key, item in sorted(others.items(), key=lambda pair: pair[0], reverse=True):
            if excess_bytes > 0 and not item.has_data and (key > upload_id or item.used_time < idle_time):
                evicted.append(key)
                excess_bytes -= item.size
        if excess_bytes > 0:
            # Without other shards, no commit would free any space. The write shows whether this one fits.
            return not waiting_bytes and all(item.used_time < self._commit_time for item in others.values())
        for key in evicted:
            self._release_space(key)
        return True

    def _should_be_replaced(self) -> bool:
        """Return whether the disk is too small for a round without any backlog, and no hub has been replaced yet.

        Such a hub admits every shard, and loses its role at the first failed write.
        """
        store, plan = self._vector_store, self._current_plan.plan
        if plan is None or plan.excluded_peers:
            return False
        held_bytes = sum(entry.stored_bytes for entry in store.entries.values() if not entry.is_shard)
        round_bytes = len(self._context.roster.by_site) * store.update_size / len(plan.hubs)
        return self._capacity_bytes + held_bytes < round_bytes

    def _add_waiting(self, upload_id: UploadId, byte_count: int) -> None:
        self._waiting[upload_id] = byte_count, get_time() + self._context.settings.request_timeout

    def _release_space(self, upload_id: UploadId) -> None:
        if reservation := self._reservations.pop(upload_id, None):
            self._add_waiting(upload_id, reservation.byte_count)
            self._vector_store.remove([reservation.entry] if reservation.entry else [])

    async def _report_when_idle(self) -> None:
        """Otherwise the round would wait for the deferred batches until its collect timeout."""
        context = self._context
        while self._waiting:
            start_time = get_time()
            await asyncio.sleep(context.heartbeat_interval)
            self._remove_obsolete()
            written = [item.used_time for item in self._list_current() if item.has_data]
            plan = self._current_plan.plan
            if (
                plan
                and context.peer_id in plan.hubs
                and self._waiting
                and written
                and max(written) < start_time
            ):
                await send_report(context, plan, ReportFullHub(plan.id))

    async def _serve_reservation(self, sender: int, request: ReserveShard, payload: Buffer) -> Reply:
        return await self.reserve_space(sender, request.upload_id, request.byte_count), b""

    async def _serve_release(self, sender: int, request: ReleaseShard, payload: Buffer) -> Reply:
        if reservation := self._reservations.get(request.upload_id):
            reservation.senders.discard(sender)
            if not reservation.senders:
                self._release_space(request.upload_id)
        elif request.byte_count:
            self._add_waiting(request.upload_id, request.byte_count)
        return True, b""


async def wait_for_admission(
    context: PeerContext,
    current_plan: CurrentPlan,
    upload_id: UploadId,
    shard_owners: Iterable[int],
    measure_shards: Callable[[Plan], Mapping[int, int]],
) -> None:
    """The sender's side: release the shards on shard_owners, and return once no hub of a plan defers its shard.

    measure_shards returns the size of each hub's shard. A hub that does not answer is left to the upload.
    """

    async def call_hubs(request_type: type[ReserveShard], sizes: Mapping[int, int]) -> bool:
        async def call_hub(hub: int) -> bool:
            request = request_type(upload_id, sizes[hub])
            return (await context.messenger.call(hub, request, bool, may_forward=True))[0]

        return all((await collect_responses(sizes, call_hub, len(sizes))).values())

    async def reserve_under_plan(plan: Plan) -> bool:
        """Return False once plan has ended."""
        delay = FIRST_RETRY_HEARTBEATS * context.heartbeat_interval
        while not await call_hubs(ReserveShard, sizes := measure_shards(plan)):
            await call_hubs(ReleaseShard, sizes)
            if await current_plan.changed.wait_until(lambda: current_plan.plan != plan, delay):
                return False
            delay *= 2
        return True

    await call_hubs(ReleaseShard, dict.fromkeys(shard_owners, 0))
    while True:
        await current_plan.changed.wait_until(lambda: current_plan.plan and not context.roster.is_paused)
        assert current_plan.plan is not None
        if await reserve_under_plan(current_plan.plan):
            return
