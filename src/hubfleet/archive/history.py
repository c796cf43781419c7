"""Reads any saved round: from this peer's disk, or else from whichever peer holds it."""

import asyncio
import contextlib
import copy
import math
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from functools import partial
from itertools import chain, islice
from typing import TypeVar

import msgspec

from hubfleet.archive.placement import MIN_COPY_COUNT, ReplicaPlacement
from hubfleet.archive.repair_proxy import RepairProxy
from hubfleet.context import PeerContext
from hubfleet.dissemination.chunk_server import UPLOAD_SLOT_COUNT
from hubfleet.dissemination.disseminator import ModelDisseminator
from hubfleet.dissemination.download import BUSY_RETRY_DELAY, MAX_CHUNK_SECONDS, VerifyRound
from hubfleet.dissemination.import_policy import FAST_SOURCE_SECONDS
from hubfleet.dissemination.model_buffer import ModelBuffer, ReadModel
from hubfleet.errors import PrunedError, UnavailableError
from hubfleet.ledger.bitmap import has_bit
from hubfleet.ledger.ledger import StoredCommit
from hubfleet.ledger.record import Commit, ModelManifest, RoundNumber
from hubfleet.overlay.links import Links
from hubfleet.runtime.buffers import Buffer, compute_digest
from hubfleet.runtime.lru_cache import LruCache
from hubfleet.runtime.tasks import collect_responses, get_time
from hubfleet.store.round_store import RoundStore
from hubfleet.transport.channel import BusyError, Message, RefusedError, ResponseT
from hubfleet.transport.messenger import Reply
from hubfleet.transport.pacer import TARGET_DELAY

ResultT = TypeVar("ResultT")

SEARCH_TIMEOUT_FACTOR = 4  # A search ends after this many request timeouts.
SEARCH_WIDTH = 8
VERIFY_SLOT_COUNT = 16
REPAIR_BACKOFF_FACTOR = 3
"""A repair pauses, on average, for this multiple of the time that its chunk spent behind other traffic."""
CACHE_BYTES = 2**20
"""The limit on cached encoded records, which holds about 40,000 updates."""


class Branch(msgspec.Struct, frozen=True, array_like=True):
    """The requester's history up to round. After a fork or a recovery, another one has other records."""

    round: RoundNumber
    id: bytes | None
    """None if the requester's ledger has not reached round."""
    timeline_id: bytes


class GetCommit(Message, frozen=True):
    branch: Branch


class ConfirmRound(Message, frozen=True):
    """Answered with whether the receiver has verified its copy of branch.round since the request arrived."""

    branch: Branch
    needs_model: bool = True


class History:
    def __init__(
        self,
        context: PeerContext,
        links: Links,
        store: RoundStore,
        disseminator: ModelDisseminator,
        placement: ReplicaPlacement,
    ) -> None:
        self._context = context
        self._links = links
        self._store = store
        self._disseminator = disseminator
        self._placement = placement
        self._cache = LruCache[int, Commit](CACHE_BYTES, lambda commit: len(commit.record.data))
        """Clients query the updates of a round one by one, and each query reads the same record."""
        self._verification_lock = asyncio.Lock()
        self._unresponsive_peers: dict[int, float] = {}
        """The peers that have delayed a search and answered no probe since, and when a search last asked each."""
        # The stated rates may be wrong, and each retry of a repair would use the link that new rounds need.
        read_for_repair = partial(self._read_from_replica, min_timeout=MAX_CHUNK_SECONDS)
        self.repair_proxy = RepairProxy(context, read_for_repair, disseminator.wait_for_download)
        context.messenger.serve(GetCommit, self._serve_commit)
        context.messenger.serve(ConfirmRound, self._serve_confirmation, VERIFY_SLOT_COUNT)
        context.messenger.serve(VerifyRound, self._serve_verification, VERIFY_SLOT_COUNT)

    @property
    def timeline_id(self) -> bytes:
        return self._context.ledger.timeline_id

    def check_timeline(self, timeline_id: bytes) -> None:
        """After a recovery, a peer of another timeline may have other records under the same round numbers."""
        if timeline_id != self.timeline_id:
            raise RefusedError("the two peers are not on the same side of a recovery")

    def get_branch(self, round_number: int) -> Branch:
        return Branch(round_number, self._context.ledger.find_branch_id(round_number), self.timeline_id)

    def check_branch(self, branch: Branch) -> None:
        """Raise RefusedError if both ledgers have reached branch.round, and differ (rule S11)."""
        self.check_timeline(branch.timeline_id)
        own_id = self._context.ledger.find_branch_id(branch.round)
        if own_id and branch.id and own_id != branch.id:
            raise RefusedError(f"the two peers have different histories up to round {branch.round}")

    def is_pruned(self, round_number: int) -> bool:
        """The retention settings spare the held round, on which a peer that lags still trains."""
        if round_number == self._disseminator.held_round:
            return round_number < self._context.roster.pruned_round_count
        return self._context.ledger.is_pruned(round_number)

    def check_retained(self, round_number: int, needs_model: bool = True) -> None:
        """Raise PrunedError if the record of round_number is released, or with needs_model, its model."""
        if not needs_model and round_number >= self._context.roster.oldest_record_round:
            return
        self._check_listed(round_number)
        if self.is_pruned(round_number):
            raise PrunedError(f"the model of round {round_number} was pruned by the setting --keep-rounds")

    def _check_listed(self, round_number: int) -> None:
        if round_number < self._context.roster.pruned_round_count:
            raise PrunedError(
                f"round {round_number} was pruned by an operator; "
                f"the oldest round is {self._context.roster.pruned_round_count}"
            )

    async def call(
        self, peer_id: int, request: Message, response_type: type[ResponseT], extra_timeout: float = 0.0
    ) -> tuple[ResponseT, Buffer]:
        """Call peer_id, retrying BusyError for request_timeout. Forward only to a live peer, or across a thin link."""
        context = self._context
        deadline = get_time() + context.settings.request_timeout
        while True:
            try:
                is_live = has_bit(context.ledger.record.live_peers, peer_id)
                may_forward = is_live or context.messenger.find_thin_route(peer_id) is not None
                return await context.messenger.call(
                    peer_id, request, response_type, may_forward=may_forward, extra_timeout=extra_timeout
                )
            except BusyError:
                if get_time() > deadline:
                    raise
                await asyncio.sleep(BUSY_RETRY_DELAY)

    async def call_or_dial(
        self, peer_id: int, request: Message, response_type: type[ResponseT]
    ) -> tuple[ResponseT, Buffer]:
        """Like call, for a failure that counts as an absence: no dial to peer_id is deferred or replaced by a route."""
        messenger = self._context.messenger
        may_skip_dial = messenger.find_thin_route(peer_id) is not None and self._context.is_dialable(peer_id)
        with messenger.suspend_dial_limits((peer_id,)):
            try:
                return await self.call(peer_id, request, response_type)
            except (ConnectionError, TimeoutError):
                if not may_skip_dial:
                    raise
            return await messenger.call(peer_id, request, response_type)

    async def fetch_commit(self, round_number: int) -> Commit:
        """Return a round that is known to be committed. Raises PrunedError or UnavailableError."""
        self._check_listed(round_number)
        return await self.fetch_record(round_number)

    async def fetch_record(self, round_number: int, hints: Sequence[int] = ()) -> Commit:
        """Like fetch_commit, and also for a pruned round from roster.oldest_record_round on."""
        self.check_retained(round_number, needs_model=False)
        if round_number == self._context.ledger.round:
            return self._context.ledger.commit
        commit = (
            self._cache.get(round_number)
            or await self._store.read_commit(round_number)
            or await self._fetch_remote_commit(round_number, hints)
        )
        self._cache.put(round_number, commit)
        return commit

    async def _fetch_remote_commit(self, round_number: int, hints: Sequence[int]) -> Commit:
        async def ask_for_commit(peer_id: int) -> Commit | None:
            stored, _ = await self.call(peer_id, GetCommit(self.get_branch(round_number)), StoredCommit)
            commit = stored.to_commit()
            return commit if commit.round == round_number and not self._store.is_conflicting(commit) else None

        if commits := await self._search_replicas(round_number, hints, ask_for_commit, 1):
            return commits[0]
        self.check_retained(round_number, needs_model=False)  # It may have been pruned during the search.
        raise UnavailableError(f"no holder of the record of round {round_number} can be reached")

    async def query_record_replica(
        self, round_number: int, request: Message, response_type: type[ResponseT], hints: Sequence[int] = ()
    ) -> ResponseT:
        """Return the first answer to a request that only a replica of the record accepts. Raises UnavailableError."""

        async def ask_peer(peer_id: int) -> ResponseT:
            return (await self.call(peer_id, request, response_type))[0]

        if answers := await self._search_replicas(round_number, hints, ask_peer, 1):
            return answers[0]
        raise UnavailableError(f"no holder of the record of round {round_number} can be reached")

    async def fetch_model(self, commit: Commit, hints: Sequence[int] = (), is_repair: bool = False) -> Buffer:
        """Return the verified model of commit. Raises PrunedError or UnavailableError.

        With is_repair, the transfer yields to the download of a new round and to other traffic on its links.
        Otherwise, one from another site yields only if that download would exceed FAST_SOURCE_SECONDS (promise P4).
        """
        self.check_retained(commit.round)
        manifest = commit.record.body.model
        self._context.check_memory(manifest.size)
        if (model := await self._store.read_model(commit.round, manifest)) is not None:
            return model
        buffer = ModelBuffer(manifest)
        failed_replicas: set[int] = set()  # Reset whenever a chunk arrives.
        while not buffer.is_complete:
            replica = await self.find_model_replica(commit.round, buffer, hints, failed_replicas)
            chunks = buffer.chunks
            with contextlib.suppress(OSError):
                await self._copy_chunks(commit.round, buffer, replica, is_repair)
            failed_replicas = {replica} if buffer.chunks != chunks else {replica, *failed_replicas}
        return buffer.data

    async def iterate_model_chunks(
        self, round_number: int, manifest: ModelManifest, hints: Sequence[int]
    ) -> AsyncIterator[Buffer]:
        """Like fetch_model, in constant memory, and also for a proposal. Each chunk is verified."""
        replica, offsets = None, manifest.chunk_offsets
        for index, digest in enumerate(manifest.chunk_digests):
            request = ReadModel(
                round_number, manifest.sha256, offsets[index], offsets[index + 1] - offsets[index]
            )
            failed_replicas: set[int] = set()
            while True:
                if replica is None:
                    replica = await self._find_chunk_replica(
                        round_number, manifest, index, hints, failed_replicas
                    )
                with contextlib.suppress(OSError):
                    if compute_digest(chunk := await self._read_from_replica(replica, request)) == digest:
                        break
                failed_replicas.add(replica)
                replica = None
            yield chunk

    async def find_model_replica(
        self, round_number: int, buffer: ModelBuffer, hints: Sequence[int], excluded: set[int]
    ) -> int:
        """Return a replica of the next chunk, a fast one if possible. Raises PrunedError or UnavailableError."""
        index = buffer.chunks.bit_length()
        return await self._find_chunk_replica(round_number, buffer.manifest, index, hints, excluded)

    async def _find_chunk_replica(
        self, round_number: int, manifest: ModelManifest, index: int, hints: Sequence[int], excluded: set[int]
    ) -> int:
        """The search asks for one byte, since several replicas may answer it at once."""
        context = self._context
        probe = ReadModel(round_number, manifest.sha256, index * manifest.chunk_size, 1)

        async def ask_for_byte(peer_id: int) -> int | None:
            if peer_id in excluded:
                return None
            await self.call(peer_id, probe, bool)
            return peer_id

        is_slow = context.roster.is_slow_source
        likely = [*hints, *self.select_live_replicas(round_number)]
        hints = sorted((peer_id for peer_id in likely if peer_id != context.peer_id), key=is_slow)
        if replicas := await self._search_replicas(round_number, hints, ask_for_byte, 1):
            return min(replicas, key=is_slow)
        self.check_retained(round_number)
        raise UnavailableError(f"no holder of the model of round {round_number} can be reached")

    def get_link_rate(self, source: int) -> float:
        """Return the stated bytes per second from source to this peer."""
        member = self._context.member
        uplink_rate = self._context.roster.all_by_id.get(source, member).uplink_bytes_per_second
        return min(uplink_rate, member.downlink_bytes_per_second)

    async def _read_from_replica(self, replica: int, request: ReadModel, min_timeout: float = 0.0) -> Buffer:
        # Every peer of this site may be reading, and every upload slot of the replica may be taken.
        reader_count = max(len(self._context.site_peer_ids), UPLOAD_SLOT_COUNT)
        extra_timeout = max(min_timeout, reader_count * request.size / self.get_link_rate(replica))
        return (await self.call(replica, request, bool, extra_timeout))[1]

    async def _copy_chunks(
        self, round_number: int, buffer: ModelBuffer, replica: int, is_repair: bool
    ) -> None:
        """Request one chunk at a time until buffer is complete. Raises OSError."""
        context = self._context
        chunk_seconds = buffer.manifest.chunk_size / self.get_link_rate(replica)
        while not buffer.is_complete:
            request = buffer.build_request(round_number, buffer.chunks.bit_length(), 1)
            if is_repair:
                await self._disseminator.wait_for_download()
                seconds, data = await self.repair_proxy.read_chunk(replica, request)
            else:
                if not context.is_in_site(replica):
                    await self._disseminator.wait_for_download(FAST_SOURCE_SECONDS)
                seconds, data = 0.0, await self._read_from_replica(replica, request)
            if not buffer.write(request, data):
                await self.call(replica, VerifyRound(round_number), bool)
                raise RefusedError(f"peer {replica} sent a damaged chunk of round {round_number}")
            # The elapsed time includes any pause of this process, so it needs a bound.
            queue_seconds = min(seconds - chunk_seconds - TARGET_DELAY / 2, context.settings.request_timeout)
            if is_repair and queue_seconds > 0 and not buffer.is_complete:
                # Without jitter, the repairs on one link would pause and resume in lockstep.
                await asyncio.sleep(REPAIR_BACKOFF_FACTOR * queue_seconds * context.rng.uniform(0, 2))

    async def find_replicas(self, round_number: int, needs_model: bool = True) -> list[int]:
        """Return peers that verify their copy of round_number now, or only its record. Raises PrunedError."""
        self.check_retained(round_number, needs_model)
        # No other peer can answer for a replica whose reply is retransmitted on a congested link.
        extra_timeout = self._context.settings.request_timeout + self._store.estimate_hash_seconds()

        async def ask_to_verify(peer_id: int) -> int | None:
            is_verified, _ = await self.call(
                peer_id, ConfirmRound(self.get_branch(round_number), needs_model), bool, extra_timeout
            )
            return peer_id if is_verified else None

        replicas = await self._search_replicas(
            round_number, (), ask_to_verify, self._placement.copy_count, extra_timeout
        )
        self.check_retained(round_number, needs_model)  # It may have been pruned during the search.
        return replicas

    async def is_record_absent(self, round_number: int) -> bool:
        """Return whether every assigned replica answers, and lacks the record. The repair would give them any copy."""
        request = ConfirmRound(self.get_branch(round_number), needs_model=False)
        replicas = self._placement.select_replicas(round_number, lambda _: True)
        answers = await collect_responses(
            replicas, lambda item: self.call(item, request, bool), len(replicas)
        )
        return len(answers) == len(replicas) and not any(has_record for has_record, _ in answers.values())

    def is_verified(self, round_number: int, verified_since: float) -> bool:
        """Return whether a verification that began at or after verified_since has found the round intact."""
        start_time = self._store.verification_times.get(round_number)
        return start_time is not None and start_time >= verified_since

    async def verify_round(
        self, round_number: int, verified_since: float = math.inf, needs_model: bool = True
    ) -> Commit | None:
        """Return the commit if its record and, with needs_model, its model on this disk are intact.

        One model is hashed at a time. A hash that began after this call, or after verified_since, is not repeated.
        """
        store, verified_since = self._store, min(verified_since, get_time())
        if not store.has_record(round_number):
            return None
        async with self._verification_lock:
            start_time = get_time()
            if (commit := await store.read_commit(round_number, use_cache=False)) is None:
                return None
            sha256 = commit.record.body.model.sha256
            if not self.is_verified(round_number, verified_since):
                if needs_model and not await store.verify_model(round_number, sha256):
                    return None
                store.mark_verified(round_number, start_time)
            return commit if not needs_model or store.has_model(round_number, sha256) else None

    def select_live_replicas(self, round_number: int) -> list[int]:
        live_peers = self._context.ledger.record.live_peers
        return self._placement.select_replicas(round_number, lambda peer_id: has_bit(live_peers, peer_id))

    def _iterate_peers(self, round_number: int, hints: Sequence[int]) -> Iterator[int]:
        """Yield each peer once, the likely replicas first."""
        live_peers = self._context.ledger.record.live_peers
        placement = copy.copy(self._placement)  # The roster may change during the search.
        # After an outage, every returning peer needs the same records at once.
        replicas, seen = deque(self.select_live_replicas(round_number)), set[int]()
        replicas.rotate(self._context.peer_id)
        for peer_id in chain(
            hints,
            sorted(replicas, key=self._context.roster.is_slow_source),
            (item for item in placement.iterate_former_replicas(round_number) if has_bit(live_peers, item)),
            [self._context.peer_id, *self._links.get_peer_ids()],
            (peer_id for peer_id in placement.iterate_peers(round_number) if has_bit(live_peers, peer_id)),
            placement.iterate_peers(round_number),
        ):
            if peer_id not in seen:
                seen.add(peer_id)
                yield peer_id

    async def _search_replicas(
        self,
        round_number: int,
        hints: Sequence[int],
        ask: Callable[[int], Awaitable[ResultT | None]],
        result_count: int,
        extra_timeout: float = 0.0,
    ) -> list[ResultT]:
        """Call ask in the order of _iterate_peers, in groups, until result_count results or the timeout.

        Keepalives hold a request to a hung disk open, so a group is overdue after request_timeout plus extra_timeout.
        An overdue request may just be slow. It is awaited at the end, unless there are MIN_COPY_COUNT results.
        A request to one of _unresponsive_peers is overdue from its start.
        """

        async def ask_safely(peer_id: int) -> ResultT | None:
            start_time, result = get_time(), None
            try:
                with contextlib.suppress(OSError, ValueError):
                    result = await ask(peer_id)
                return result
            finally:
                is_late = get_time() - start_time > self._context.heartbeat_interval
                if result is None and (is_late or peer_id in self._unresponsive_peers):
                    self._mark_unresponsive(peer_id)

        def list_results() -> list[ResultT]:
            return [result for task in tasks if task.done() and (result := task.result()) is not None]

        request_timeout = self._context.settings.request_timeout
        deadline = get_time() + SEARCH_TIMEOUT_FACTOR * request_timeout + extra_timeout
        peers, width = self._iterate_peers(round_number, hints), result_count
        tasks: list[asyncio.Task[ResultT | None]] = []
        try:
            while len(list_results()) < result_count and get_time() < deadline:
                group = {item: asyncio.create_task(ask_safely(item)) for item in islice(peers, width)}
                if not group:
                    break
                tasks = [task for task in tasks if not task.done() or task.result() is not None]
                tasks += group.values()
                if awaited := [task for item, task in group.items() if item not in self._unresponsive_peers]:
                    await asyncio.wait(awaited, timeout=request_timeout + extra_timeout)
                width = SEARCH_WIDTH
            while len(list_results()) < min(result_count, MIN_COPY_COUNT):
                if not (overdue := [task for task in tasks if not task.done()]):
                    break
                await asyncio.wait(overdue, return_when=asyncio.FIRST_COMPLETED)
            return list_results()
        finally:
            for task in tasks:
                task.cancel()

    def _mark_unresponsive(self, peer_id: int) -> None:
        """At most SEARCH_WIDTH peers are probed, since a peer that is cut off would probe the whole fleet."""
        is_new = peer_id not in self._unresponsive_peers
        if is_new and len(self._unresponsive_peers) >= SEARCH_WIDTH:
            return
        self._unresponsive_peers[peer_id] = get_time()
        if is_new:
            self._context.tasks.spawn(self._probe_until_responsive(peer_id))

    async def _probe_until_responsive(self, peer_id: int) -> None:
        """Also end once the searches stop. The probe names the open round, so it needs no read."""
        context = self._context
        max_age = SEARCH_TIMEOUT_FACTOR * context.settings.request_timeout
        while get_time() - self._unresponsive_peers[peer_id] < max_age:
            with contextlib.suppress(OSError):
                await self.call(peer_id, ConfirmRound(self.get_branch(context.ledger.round + 1)), bool)
                break
            await asyncio.sleep(context.heartbeat_interval / 2)
        del self._unresponsive_peers[peer_id]

    async def _serve_commit(self, sender: int, request: GetCommit, payload: Buffer) -> Reply:
        self.check_branch(request.branch)
        commit = await self._store.read_commit(request.branch.round)
        if commit is None or self.is_undecided(commit):
            raise RefusedError(f"the record of round {request.branch.round} is not here")
        return StoredCommit.from_commit(commit), b""

    def is_undecided(self, commit: Commit) -> bool:
        """Return whether commit is from an unfinished recovery. No archive may take it, since it has no voters."""
        return commit.round >= self._context.ledger.round and commit.is_kept_proposal

    async def _serve_confirmation(self, sender: int, request: ConfirmRound, payload: Buffer) -> Reply:
        self.check_branch(request.branch)
        self._store.check_responsive()
        await self._store.retry_unreadable_files(round_number := request.branch.round)
        if (
            not request.needs_model
        ):  # verify_round would also mark a model as verified that this peer still keeps.
            return await self._store.read_commit(round_number, use_cache=False) is not None, b""
        return await self.verify_round(round_number) is not None, b""

    async def _serve_verification(self, sender: int, request: VerifyRound, payload: Buffer) -> Reply:
        needs_model = not self.is_pruned(request.round) or bool(self._store.list_models(request.round))
        return await self.verify_round(request.round, needs_model=needs_model) is not None, b""
