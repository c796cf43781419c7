"""This peer's archive copies: it confirms them to others, verifies them, fetches missing ones, and deletes them."""

import asyncio
import heapq
import logging
import math
from collections.abc import Awaitable, Callable, Collection

from hubfleet.archive.check_schedule import SAMPLE_ROUND_COUNT
from hubfleet.archive.history import History
from hubfleet.archive.pruning import Pruner
from hubfleet.archive.queue import PAUSE_FACTOR, Job, PacedQueue
from hubfleet.archive.replicas import CopyState, KeepRounds
from hubfleet.archive.space import ArchiveSpace
from hubfleet.context import PeerContext
from hubfleet.dissemination.disseminator import ModelDisseminator
from hubfleet.errors import PrunedError, UnavailableError
from hubfleet.ledger.change import LEASE_TIMEOUT_FACTOR, count_valid_rounds
from hubfleet.ledger.record import Commit
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.memory_limit import COPY_BUFFER_COUNT, ROUND_BUFFER_COUNT
from hubfleet.runtime.tasks import Signal, get_time, run_concurrently
from hubfleet.storage.durable import CorruptionError
from hubfleet.store.files import ARCHIVE_DIRECTORY, RECENT_DIRECTORY
from hubfleet.store.round_store import RoundStore
from hubfleet.transport.messenger import Reply

logger = logging.getLogger(__name__)

MAX_RETRY_HEARTBEATS = 150
WRITE_RETRY_TIMEOUT_FACTOR = 4  # In failure timeouts.


def _secures_min_copies(request: KeepRounds) -> bool:
    """A round that was archived while the disks filled may have no copy to spare, so a full disk must take one."""
    return request.is_pinned or request.is_repair


class ArchiveCopies:
    def __init__(
        self,
        context: PeerContext,
        store: RoundStore,
        disseminator: ModelDisseminator,
        history: History,
        space: ArchiveSpace,
        pruner: Pruner,
        has_quorum_contact: Callable[[], bool],
        is_coordinator_idle: Callable[[], bool],
    ) -> None:
        self._context = context
        self._store = store
        self._disseminator = disseminator
        self._history = history
        self._space = space
        self._pruner = pruner
        self._has_quorum_contact = has_quorum_contact
        self._is_coordinator_idle = is_coordinator_idle
        self._checks = PacedQueue(context, self._check_round)
        self._fetches = PacedQueue(context, self._fetch_round, self._compute_link_seconds)
        self._changed = Signal(disseminator.held_changed)
        self._failed_fetches: dict[int, dict[int, tuple[float, float]]] = {}
        """For each round and source that did not deliver it, the time of the failure and the delay of a retry."""
        self._oversized_rounds: dict[int, int] = {}
        """The model size of each round whose fetch has lacked the memory."""
        self._released: set[int] = set()
        self._pinned: dict[int, int] = {}
        """For each copy that a hand-over relies on, the last round in which its change can commit."""
        self._pin_time = -math.inf
        self._roster_version = context.roster.version
        self._inherited_rounds: set[int] = set()
        """The copies that an earlier process or hand-over may have pinned for a change that can still commit."""
        self._has_inherited_surplus = False
        self._is_awaiting_commit = False
        """The next commit clears _inherited_rounds."""
        self._leases: dict[int, asyncio.Task[None]] = {}
        """For each peer that prepares this peer's removal, a task that runs while that removal can commit."""
        self._write_failure_time = -math.inf
        self._sync_requests: set[int] = set()
        self._syncs_changed = Signal()
        context.messenger.serve(KeepRounds, self._serve_keep_rounds)
        context.roster_changed.subscribe(self._on_roster_changed)

    async def run(self) -> None:
        self._inherited_rounds = set(self._store.archived_rounds)
        await run_concurrently(
            [
                self._checks.run(self._changed),
                self._fetches.run(self._changed),
                self._sync_requested_rounds(),
                self._verify_suspect_rounds(),
                self._retry_failed_operations(),
                self._report_hung_operations(),
                self._expire_pins(),
            ]
        )

    @property
    def has_surplus_awaiting_commit(self) -> bool:
        """Whether the next commit unpins a copy that all its replicas have."""
        return self._has_inherited_surplus and self._is_awaiting_commit

    async def _sync_requested_rounds(self) -> None:
        """A start syncs only the newest rounds of an original store. The others follow when a check names them."""
        store = self._store
        count = len(store.unsynced_rounds) if store.is_copy else SAMPLE_ROUND_COUNT
        self._sync_requests.update(heapq.nlargest(count, store.unsynced_rounds))
        while True:
            await self._syncs_changed.wait_until(lambda: self._sync_requests)
            rounds, self._sync_requests = self._sync_requests, set()
            await store.sync_archive(rounds)
            self._syncs_changed.notify()

    async def _wait_for_sync(self, rounds: Collection[int]) -> bool:
        """Return whether the files of rounds are durable within one heartbeat."""
        store = self._store
        if unsynced_rounds := store.unsynced_rounds.intersection(rounds):
            self._sync_requests |= unsynced_rounds
            self._syncs_changed.notify()
        return await self._syncs_changed.wait_until(
            lambda: store.unsynced_rounds.isdisjoint(rounds), self._context.heartbeat_interval
        )

    async def _expire_pins(self) -> None:
        """A full archive never reaches the last round of a pin, so unused pins then expire as after a restart."""
        await self._expire_inherited_pins()
        while True:
            await asyncio.sleep(timeout := self._context.settings.failure_timeout)
            is_unused = get_time() - self._pin_time > LEASE_TIMEOUT_FACTOR * timeout
            if self._pinned and is_unused and self._space.is_full and self._is_coordinator_idle():
                self._inherited_rounds, self._pinned = set(self._pinned), {}
                await self._expire_inherited_pins()

    async def _expire_inherited_pins(self) -> None:
        """A hand-over check after the start pins its rounds again.

        An idle coordinator does not end the pins, since an absent peer may return with a vote for the removal.
        """
        await self._wait_for_offer_expiry()
        self._is_awaiting_commit, ledger = True, self._context.ledger
        await self._context.ledger_changed.wait_until(lambda: self._context.ledger.round > ledger.round)
        self._is_awaiting_commit = self._has_inherited_surplus = False
        self._inherited_rounds.clear()

    async def _wait_for_offer_expiry(self) -> None:
        """Return once only the open round can have a change whose latest hand-over check precedes this call."""
        context = self._context
        await asyncio.sleep(LEASE_TIMEOUT_FACTOR * context.settings.failure_timeout)
        while not self._has_quorum_contact():  # Until then, the ledger may be behind the open round.
            await asyncio.sleep(context.heartbeat_interval)

    async def _wait_for_lease_expiry(self) -> None:
        """While the archive is full, no round opens until copies move. The pins keep the handed-over ones."""
        context = self._context
        await self._wait_for_offer_expiry()
        open_round = context.ledger.round + 1
        while context.ledger.round < open_round and not self._is_coordinator_idle():
            await context.ledger_changed.wait(context.heartbeat_interval)

    async def _report_hung_operations(self) -> None:
        """The state file may still be writable, so its timeout does not show a read that hangs."""
        context, paths = self._context, f"{RECENT_DIRECTORY} or {ARCHIVE_DIRECTORY}"
        while True:
            await asyncio.sleep(context.settings.failure_timeout)
            try:
                self._store.check_responsive()
            except TimeoutError as error:
                context.write_failures.record_failure(paths, error)
            else:
                context.write_failures.record_success(paths)

    async def _retry_failed_operations(self) -> None:
        """Each pass has a time limit, so that a newly damaged latest model does not wait for the whole archive."""
        store = self._store
        while True:
            await asyncio.sleep(interval := self._context.settings.failure_timeout)
            await store.retry_removals()
            deadline = get_time() + interval / PAUSE_FACTOR
            for key in store.list_damaged_files():
                if get_time() < deadline:
                    await store.reindex_file(*key)
            self._context.write_failures.record_success("data")
            if store.has_only_device_errors(held_round := store.get_held_round()):
                self._context.write_failures.record_failure("data", f"cannot read round {held_round}")

    async def _verify_suspect_rounds(self) -> None:
        history = self._history
        while True:
            await asyncio.sleep(interval := self._context.settings.failure_timeout)
            for number in sorted(self._store.suspect_rounds, reverse=True):
                start_time = get_time()
                await history.verify_round(number, -math.inf, needs_model=not history.is_pruned(number))
                await asyncio.sleep(min(PAUSE_FACTOR * (get_time() - start_time), interval))

    def _on_roster_changed(self) -> None:
        roster, version = self._context.roster, self._roster_version
        self._roster_version = roster.version
        if roster.admin_version <= version:  # A removal outlasts other pins and config, and their rounds.
            self._pinned = {
                number: limit + roster.version - version for number, limit in self._pinned.items()
            }
            return
        for sender in list(self._leases):
            self.resume_confirming(sender)
        self._pinned.clear()
        self._released.clear()  # The confirmations may come from replicas that are removed now.

    def stop_confirming(self, sender: int) -> None:
        """Take no further copy and confirm no verification, since sender prepares this peer's removal."""
        self.resume_confirming(sender)
        self._leases[sender] = self._context.tasks.spawn(self._wait_for_lease_expiry())

    def resume_confirming(self, sender: int) -> None:
        if lease := self._leases.pop(sender, None):
            lease.cancel()

    @property
    def can_follow_rounds(self) -> bool:
        """Whether a round of the latest model fits into the memory. Otherwise this peer gets no further round."""
        context = self._context
        return context.memory_limit.has_room(context.ledger.record.body.model.size, ROUND_BUFFER_COUNT)

    def _can_load_round(self, round_number: int) -> bool:
        """A round above the held one arrives only through the spread, and any other by a fetch."""
        if round_number > self._disseminator.held_round:
            return self.can_follow_rounds
        size = self._oversized_rounds.get(round_number, self._context.ledger.record.body.model.size)
        return self._context.memory_limit.has_room(size, COPY_BUFFER_COUNT)

    def is_pinned(self, round_number: int) -> bool:
        return round_number in self._pinned

    def has_files(self, round_number: int) -> bool:
        """Return whether the record is here, in rounds/ or archive/, and a model unless it is pruned."""
        has_model = self._history.is_pruned(round_number) or bool(self._store.list_models(round_number))
        return has_model and self._store.has_record(round_number)

    def has_trusted_files(self, round_number: int) -> bool:
        return self.has_files(round_number) and round_number not in self._store.suspect_rounds

    def has_copy(self, round_number: int) -> bool:
        return self._store.is_archived(round_number) and self.has_trusted_files(round_number)

    def scrub_round(self, round_number: int) -> None:
        """Queue a verification of the copy, and a fetch if it is damaged."""
        self._add_job(round_number, Job(self._context.peer_id, False, get_time(), get_time()))

    async def release_rounds(
        self, rounds: Collection[int], collect_confirmations: Callable[[], Awaitable[list[int]]]
    ) -> None:
        """Delete those of rounds that collect_confirmations returns, as verified by all other replicas.

        A round that this peer confirms meanwhile stays. Peers that disagree on the replicas, as after a
        roster change or with low disks, could otherwise each delete on the word of the other.
        """
        latest_round = self._context.ledger.round
        self._pinned = {number: limit for number, limit in self._pinned.items() if limit > latest_round}
        self._has_inherited_surplus |= not self._inherited_rounds.isdisjoint(rounds)
        self._released = set(rounds).difference(self._pinned, self._inherited_rounds)
        for round_number in await collect_confirmations():
            await self._pruner.remove_round(round_number, lambda number: number in self._released)

    async def _serve_keep_rounds(self, sender: int, request: KeepRounds, payload: Buffer) -> Reply:
        self._store.check_responsive()
        # A periodic check takes PENDING for a missing copy, and then asks about the whole archive.
        is_periodic = request.max_age is None and not request.is_urgent
        unknown_states = [CopyState.UNREACHABLE if is_periodic else CopyState.PENDING] * len(request.rounds)
        if request.max_age is None and not await self._wait_for_sync(request.rounds):
            return unknown_states, b""
        context, start_time = self._context, get_time()
        deadline = start_time + (0.0 if request.max_age is None else context.heartbeat_interval)
        if not await context.ledger_changed.wait_until(
            lambda: context.ledger.round >= request.branch.round, deadline - start_time
        ):
            return unknown_states, b""
        self._history.check_branch(request.branch)
        if request.is_pinned:
            last_round = context.ledger.round + count_valid_rounds(context.settings)
            self._pinned.update(dict.fromkeys(request.rounds, last_round))
            self._pin_time = get_time()
            self._released.difference_update(request.rounds)
        verified_since = start_time - (math.inf if request.max_age is None else request.max_age)
        jobs = {
            number: Job(
                request.sources.get(number, sender),
                request.is_urgent,
                verified_since,
                start_time,
                request.is_required and _secures_min_copies(request),
                request.copy_counts.get(number, math.inf),
            )
            for number in request.rounds
        }
        queued_rounds: set[int] = set()
        while True:
            states = []
            for number in request.rounds:
                states.append(
                    self._find_objection(number, request) or self._get_state(number, request, jobs[number])
                )
                # A round above the held one is about to arrive through the spread.
                is_due = number <= self._disseminator.held_round and number not in queued_rounds
                if is_due and states[-1] in (CopyState.PENDING, CopyState.NO_SOURCE):
                    queued_rounds.add(number)
                    self._add_job(number, jobs[number])
            if CopyState.PENDING not in states or get_time() >= deadline:
                return states, b""
            await self._changed.wait(deadline - get_time())

    def _find_objection(self, round_number: int, request: KeepRounds) -> CopyState | None:
        now, limit = get_time(), self._space.state.round_limit
        is_new = round_number not in self._store.archived_rounds
        # A pinned request is for a change that keeps this peer. If that commits, this peer's removal does not.
        is_leaving = not request.is_pinned and any(not lease.done() for lease in self._leases.values())
        # Such a round only moves from rounds/ to archive/, so a full disk does not prevent a removal.
        is_stored_for_change = (
            request.is_pinned and self.has_files(round_number) and not self._store.is_derived(round_number)
        )
        needs_space = is_new and not is_stored_for_change
        retry_seconds = WRITE_RETRY_TIMEOUT_FACTOR * self._context.settings.failure_timeout
        # Without this, each periodic check would find the failure expired, and wait for a fetch that fails again.
        check_seconds = self._context.settings.round_period if request.max_age is None else 0.0
        failure_age = now - max(self._write_failure_time, self._store.write_error_time)
        if (
            (is_leaving and (is_new or request.max_age is not None))
            or (needs_space and not self._space.has_room(_secures_min_copies(request)))
            or (failure_age < retry_seconds + check_seconds and not self.has_copy(round_number))
            or not (self._can_load_round(round_number) or self.has_files(round_number))
            or round_number in self._store.unreadable_rounds
            or (now - self._store.read_error_time < retry_seconds and request.is_pinned)
        ):
            return CopyState.REFUSED
        if needs_space and self._space.is_full and not request.is_required:
            return CopyState.DECLINED
        if request.is_required or request.is_pinned or (request.is_repair and not is_new):
            return None
        # A lagging peer skips rounds and has no bandwidth to fetch them, so they would stay unconfirmed.
        if is_new and self._disseminator.is_lagging:
            return CopyState.LAGGING
        return CopyState.DECLINED if limit is not None and round_number >= limit else None

    def _get_state(self, round_number: int, request: KeepRounds, job: Job) -> CopyState:
        if self.has_copy(round_number):
            if request.max_age is None:
                return CopyState.KEPT
            if self._history.is_verified(round_number, job.verified_since):
                self._released.discard(round_number)
                return CopyState.KEPT
        elif self._find_failure(round_number, job):
            return CopyState.NO_SOURCE
        return CopyState.PENDING

    def _find_failure(self, round_number: int, job: Job) -> tuple[float, float] | None:
        failure = self._failed_fetches.get(round_number, {}).get(job.source)
        return failure if failure and failure[0] >= job.verified_since else None

    def _add_job(self, round_number: int, job: Job) -> None:
        failure_time, delay = self._find_failure(round_number, job) or (-math.inf, 0.0)
        if get_time() >= failure_time + delay and not self._pruner.is_released(round_number):
            queue = self._fetches if round_number in self._fetches.jobs else self._checks
            queue.add_job(round_number, job)

    async def _check_round(self, round_number: int, job: Job) -> None:
        """No read holds the pruner's lock, or one that hangs would block every deletion."""
        history, store = self._history, self._store
        if self._pruner.is_released(round_number):
            return
        if needs_model := not history.is_pruned(round_number):
            try:
                await store.save_checkpoint(round_number)  # Before the verification, which must read it back.
            except OSError as error:
                return self._report_write_failure(round_number, error)
        commit = await history.verify_round(round_number, job.verified_since, needs_model)
        async with self._pruner.lock:
            if self._pruner.is_released(round_number):
                return
            if not self.has_files(round_number):
                commit = None
            if commit and not store.is_archived(round_number) and not history.is_undecided(commit):
                try:
                    await store.move_to_archive(commit)
                except OSError as error:
                    self._report_write_failure(round_number, error)
        if commit is None and round_number not in store.unreadable_rounds:
            self._fetches.add_job(round_number, job)

    async def _fetch_round(self, round_number: int, job: Job) -> None:
        history, store, space = self._history, self._store, self._space
        await space.measure_space()
        has_room = round_number in store.archived_rounds or space.has_room(job.may_use_working_space)
        if not self._has_quorum_contact() or not has_room:
            return
        try:
            commit, model = await history.fetch_record(round_number, [job.source]), None
            if not history.is_pruned(round_number):
                size = commit.record.body.model.size
                if not self._context.memory_limit.has_room(size, COPY_BUFFER_COUNT):
                    self._oversized_rounds[round_number] = size
                model = await history.fetch_model(commit, [job.source], is_repair=True)
            await self.save_copy(commit, model)
        except PrunedError:
            pass
        except UnavailableError as error:
            logger.info("cannot archive round %d yet: %s", round_number, error)
            self._delay_fetch(round_number, job.source)
            return
        except OSError as error:
            self._report_write_failure(round_number, error)
        self._failed_fetches.pop(round_number, None)

    async def save_copy(self, commit: Commit, model: Buffer | None) -> None:
        """Raises OSError, unless the new copy is intact or has been deleted on purpose meanwhile."""
        history, store, round_number = self._history, self._store, commit.round
        async with self._pruner.lock:  # A prune that commits from here on finds the files.
            if not self._pruner.is_released(round_number):
                await store.save_commit(commit)
                if model is not None and not history.is_pruned(round_number):
                    await store.save_model(round_number, commit.record.body.model.sha256, model)
                await store.move_to_archive(commit)
        is_pruned = history.is_pruned(round_number)
        if (
            not await history.verify_round(round_number, needs_model=not is_pruned)
            and round_number in self._store.archived_rounds
            and not self._pruner.is_released(round_number)
            and history.is_pruned(round_number) == is_pruned
        ):
            raise CorruptionError("the new copy fails its verification")

    def _compute_link_seconds(self, job: Job) -> float:
        """The rest of a fetch's duration is latency, or time that it has already left to other traffic."""
        model_size = self._context.ledger.record.body.model.size
        return model_size / self._history.get_link_rate(job.source)

    def _report_write_failure(self, round_number: int, error: OSError) -> None:
        logger.warning("cannot write round %d to the archive: %s", round_number, error)
        self._write_failure_time = get_time()
        self._context.write_failures.record_failure(ARCHIVE_DIRECTORY, error)

    def _delay_fetch(self, round_number: int, source: int) -> None:
        """Back off, since each search for a lost round asks the whole fleet."""
        failures = self._failed_fetches.setdefault(round_number, {})
        heartbeat_interval = self._context.heartbeat_interval
        _, delay = failures.get(source, (0.0, heartbeat_interval / 4))
        failures[source] = get_time(), min(2 * delay, MAX_RETRY_HEARTBEATS * heartbeat_interval)
