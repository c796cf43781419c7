"""Pulls the chunks of one model from the overlay neighbours that advertise them."""

import asyncio
from collections import Counter
from collections.abc import Callable, Collection
from contextlib import suppress
from functools import partial

import msgspec

from hubfleet.context import PeerContext
from hubfleet.dissemination.duplicates import ChunkRequest, DuplicatePolicy
from hubfleet.dissemination.import_policy import ImportPolicy
from hubfleet.dissemination.model_buffer import ModelBuffer, ReadModel
from hubfleet.dissemination.target import Target
from hubfleet.ledger.bitmap import has_bit, list_bits
from hubfleet.ledger.record import RoundNumber
from hubfleet.runtime.tasks import Signal, get_time, run_concurrently
from hubfleet.transport.channel import BusyError, Message
from hubfleet.transport.pacer import MAX_REQUEST_BYTES, MAX_WINDOW_BYTES, TARGET_DELAY, Pacer, Priority

MAX_REQUESTS_PER_SOURCE = 2
MAX_PROBE_HEARTBEATS = 2
BUSY_RETRY_DELAY = 0.05
HEDGE_SHARE = 0.2  # Of the timeout of a request in the site, before a much faster neighbour may be asked too.
SLOW_SOURCE_TIMEOUT_FACTOR = 12
MAX_CHUNK_SECONDS = 25.0
"""How long both ends keep an outdated model for its next chunk. It leaves another download time under promise P4."""


class VerifyRound(Message, frozen=True):
    """Asks a peer to verify its models of a round on disk. Answered with whether it holds the committed one."""

    round: RoundNumber


class Download:
    def __init__(
        self,
        context: PeerContext,
        target: Target,
        buffer: ModelBuffer,
        is_behind: bool,
        is_catch_up: bool,
        changed: Signal,
        on_progress: Callable[[], None],
        min_priority: Priority = Priority.ROUND,
    ) -> None:
        """changed is notified whenever a request ends. A higher min_priority gives way to more transfers."""
        self.target = target
        self.buffer = buffer
        self.is_catch_up = is_catch_up
        self.is_behind = is_behind
        """Whether this peer lacks the previous round. Unlike is_catch_up, it also applies to a candidate."""
        member = msgspec.structs.replace(
            context.member, downlink_mbit=context.downlink_bytes_per_second / 125_000
        )
        self.policy = ImportPolicy(context.roster, context.settings, member, target, is_catch_up, is_behind)
        self.was_cut_off = False
        """Whether this peer heard no quorum at some time since the latest chunk arrived."""
        self.failing_sources: set[int] = set()
        """Those whose latest request was refused, has failed or is overdue."""
        self.forwarded_sources: set[int] = set()
        """Those that are asked through other peers if they cannot be dialled."""
        self._is_committed = self.policy.needs_spare_source = target.round <= context.ledger.round
        """At the start of the download. A quorum then has every chunk, so any source can be replaced."""
        self._on_progress = on_progress
        self._priority = max(min_priority, Priority.CATCH_UP if is_catch_up else Priority.ROUND)
        self._context = context
        self._changed = changed
        self._start_time = self._progress_time = get_time()
        self._next_probe_time = self._start_time
        self._has_stalled = False
        self._requested: Counter[Pacer] = Counter()
        """For each link, the bitmap of the chunks in flight."""
        self._overdue_fetches: dict[asyncio.Task[OSError | None], int] = {}
        """Each with its source."""
        self._is_hedging = False
        self.last_source: int | None = None
        """The sender of the latest chunk."""
        self._duplicates = DuplicatePolicy()
        self._request_counts: Counter[int] = Counter()
        self._slow_sources: set[int] = set()
        self._retry_times: dict[int, float] = {}
        self._link_failures: dict[int, asyncio.Future[OSError | None]] = {}
        # Peers start at different chunks, so that they have something to give each other.
        self._first_chunk = context.rng.randrange(len(buffer.manifest.chunk_digests) or 1)
        if target.parent and self.policy.is_importer and context.roster.is_slow_source(context.peer_id):
            self._first_chunk = (
                0  # No other site asks for them, and this one can hash the model as they arrive.
            )

    def is_receiving(self, neighbours: Collection[int]) -> bool:
        """Return whether one of neighbours is sending a chunk. On a slow link, that can take several rounds."""
        is_recent = self.get_idle_seconds() < MAX_CHUNK_SECONDS
        # An overdue source in the site is slow itself, and a later round has other sources.
        overdue = set(filter(self._context.is_in_site, self._slow_sources))
        return is_recent and any(self._request_counts[item] for item in neighbours if item not in overdue)

    def estimate_total_seconds(self) -> float:
        """Return the duration of the whole download at its mean rate, if the next chunk arrived now."""
        buffer = self.buffer
        return (
            (get_time() - self._start_time) * buffer.all_chunks.bit_count() / (buffer.chunks.bit_count() + 1)
        )

    def get_idle_seconds(self) -> float:
        """Return the time since the latest chunk, or since the start."""
        return get_time() - self._progress_time

    def exclude_pause(self, seconds: float) -> None:
        """Do not count the latest seconds, in which this peer chose to request nothing, as a failure of a source."""
        self._progress_time = min(self._progress_time + seconds, get_time())
        self.policy.postpone_delays(seconds, get_time())

    def has_stalled(self, now: float) -> bool:
        """Return whether no chunk has arrived for a failure timeout, now or at any earlier call."""
        self._has_stalled |= (
            now - self._progress_time > self._context.settings.failure_timeout + self.policy.step_seconds
        )
        return self._has_stalled

    def probe_predecessors(self, neighbours: Collection[int], now: float) -> None:
        """Find the stopped peers that rank before this one. After a site's outage, no record tells which returned.

        A peer with a predecessor among its neighbours leaves that to the predecessor, so few peers of a site probe.
        """
        context, policy = self._context, self.policy

        timeout = context.settings.catch_up_heartbeat_interval / 2
        is_first_probe = self._next_probe_time == self._start_time

        async def is_running(peer_id: int) -> bool:
            """A paused process still listens. The first probe omits the handshake, since its site may be starting."""
            if not await context.messenger.is_listening(peer_id, timeout):
                return False
            with suppress(OSError):
                if not is_first_probe:
                    async with asyncio.timeout(timeout):
                        await context.messenger.probe_handshake(peer_id)
                return True
            return False

        async def count_stopped() -> None:
            probes = map(is_running, policy.predecessors)
            policy.stopped_predecessor_count = (await run_concurrently(probes)).count(False)
            self._changed.notify()

        needs_probe = policy.stopped_predecessor_count or policy.is_site_idle(now)
        if not set(neighbours).isdisjoint(policy.predecessors):
            policy.stopped_predecessor_count = 0
        elif policy.predecessors and needs_probe and now >= self._next_probe_time:
            # The probes stay in the site, so a slow downlink must not delay them as it does step_seconds.
            max_interval = MAX_PROBE_HEARTBEATS * context.settings.catch_up_heartbeat_interval
            self._next_probe_time = now + min(policy.step_seconds, max_interval)
            context.tasks.spawn(count_stopped())

    def request_chunks(self, sources: dict[int, int], pacer: Pacer) -> None:
        """Start as many requests as flow control allows. sources maps peers to bitmaps of their chunks."""
        if not any(chunks & ~self.buffer.chunks for chunks in sources.values()):
            return
        now = get_time()
        # A slow source is asked only for what no other has, since its uplink is what everyone waits for.
        sources = {
            item: chunks & ~self._get_plentiful_chunks(sources, item) if self._is_slow(item) else chunks
            for item, chunks in sources.items()
        }
        self._avoid_upload_targets(sources)
        extra_count = any(
            self._get_request_limit(item) > MAX_REQUESTS_PER_SOURCE for item in sources if sources[item]
        )
        # The delay of a slow source shrinks the window, and two requests then leave its uplink idle for a round trip.
        has_slow_path = pacer.has_latency and any(
            self._has_slow_link(item) for item in sources if sources[item]
        )
        while pacer.has_room(self._priority, max(extra_count, MAX_REQUESTS_PER_SOURCE * has_slow_path)):
            for source in sources if self._overdue_fetches or self._is_hedging else ():
                sources[source] &= ~self._duplicates.get_excluded_chunks(source, now)
            # A chunk that the site already has does not wait for another site, whose connection may be in backoff.
            requested = self._requested[pacer] | self._requested[self._context.transfer_engine.lan_downlink]
            needed = self.buffer.all_chunks & ~self.buffer.chunks & ~requested
            candidates = [
                peer_id
                for peer_id, chunks in sources.items()
                if chunks & needed
                and self._request_counts[peer_id] < self._get_request_limit(peer_id)
                and self._retry_times.get(peer_id, now) <= now
            ]
            if not candidates:
                return
            # Each peer breaks ties from its own id on, so that peers in step ask different sources.
            candidates.sort(key=lambda item: (item <= self._context.peer_id, item))
            offered = common = 0
            for chunks in sources.values():
                offered, common = offered | chunks, common | offered & chunks
            # Rare chunks and a hub's own shard go first, so that all uplinks carry about as much.
            shards = self.target.shards
            rare = {item: sources[item] & needed & (~common | shards.get(item, 0)) for item in candidates}
            # An idle connection starts with a small TCP window, which takes several round trips to grow.
            source = min(
                candidates,
                key=lambda item: (
                    self._estimate_delay(item),
                    -rare[item].bit_count(),
                    item != self.last_source,
                ),
            )
            # A candidate delta is lost with its hub for as long as any chunk of the shard has not left it.
            unexported = rare[source] & ~common & shards.get(source, 0)
            self._start_request(source, unexported or rare[source] or sources[source] & needed, pacer)

    def _has_slow_link(self, source: int) -> bool:
        """All other sites may read from it at once. With small requests, they pass most chunks on to each other."""
        return self._context.roster.has_slow_link(source) and not self._context.is_in_site(source)

    def _is_slow(self, source: int) -> bool:
        return source in self._slow_sources or self._has_slow_link(source)

    def _get_request_limit(self, source: int) -> int:
        """A new pacer allows two requests. A source that may be congested must not take both.

        An upload to source holds one request back behind its blocks, so a full downlink needs one more.
        """
        if self._has_slow_link(source):  # Its site's other peers share that link.
            roster = self._context.roster
            counts = (self._request_counts[item] for item in roster.by_site[roster.by_id[source].site])
            has_latency = self._context.transfer_engine.get_downlink(source).has_latency
            return int(sum(counts) < MAX_REQUESTS_PER_SOURCE * (1 + has_latency))
        is_unmeasured = self._is_committed and not self._duplicates.is_measured(source)
        if is_unmeasured or source in self._slow_sources:
            return 1
        if self._context.transfer_engine.get_downlink(source).is_latency_bound:
            return MAX_WINDOW_BYTES // MAX_REQUEST_BYTES  # Few sources must fill the pacer's window.
        return MAX_REQUESTS_PER_SOURCE + (
            self._is_committed and self._context.messenger.is_sending_to(source)
        )

    def _get_plentiful_chunks(self, sources: dict[int, int], slow_source: int) -> int:
        """Sources with a lower stated rate do not count, since an outage also makes a request time out."""
        plentiful, min_rate = 0, self.policy.get_rate(slow_source)
        for peer_id, chunks in sources.items():
            if not self._is_slow(peer_id) and self.policy.get_rate(peer_id) >= min_rate:
                plentiful |= chunks
        return plentiful

    def _avoid_upload_targets(self, sources: dict[int, int]) -> None:
        """On the connection of an upload, a request waits behind its blocks, and their replies behind the chunk."""
        targets = [peer_id for peer_id in sources if self._context.messenger.is_sending_to(peer_id)]
        for target in targets:
            for peer_id in sources.keys() - targets - self.failing_sources:
                if self.policy.get_rate(peer_id) >= self.policy.get_rate(target):
                    sources[target] &= ~sources[peer_id]

    def _estimate_delay(self, source: int) -> float:
        """A slow downlink allows two requests at a time, so a slower source must not take one needlessly."""
        return (1 + self._request_counts[source]) / self.policy.get_rate(source)

    def abandon_source(self, source: int, delay: float) -> None:
        """After delay seconds, let other sources be asked for the chunks that are now requested from source."""
        if link_failure := self._link_failures.pop(source, None):
            asyncio.get_running_loop().call_later(delay, link_failure.set_result, None)

    def abandon_sources(self, lost_peers: int) -> None:
        """Do not wait for the timeouts of a bitmap of peers that have missed a liveness check. A late chunk counts."""
        for source in [item for item in self._link_failures if has_bit(lost_peers, item)]:
            self.abandon_source(source, 0.0)

    def release_requests(self) -> None:
        """Call when this download is abandoned. After an outage, a request in TCP backoff must not hold the pacer."""
        for source in list(self._link_failures) if self.was_cut_off else ():
            self.abandon_source(source, 0.0)

    def cancel_overdue_requests(self) -> None:
        """Call when no peer needs the target any longer. Its chunks would keep a slow source's uplink full."""
        for fetch, source in self._overdue_fetches.items():
            fetch.cancel()
            self._context.messenger.reset_connection(source)

    def _start_request(self, source: int, available: int, pacer: Pacer) -> None:
        offsets = self.buffer.manifest.chunk_offsets
        max_bytes = float(pacer.request_bytes)
        if self._priority == Priority.ARCHIVE or self._has_slow_link(source):
            # The source's own requests wait behind the reply.
            max_bytes = min(max_bytes, TARGET_DELAY * self.policy.get_rate(source))
        if (
            self._has_slow_link(source)
            or pacer.request_bytes < 2 * offsets[-1] // self.buffer.all_chunks.bit_count()
        ):
            # With one chunk per request in a fixed order, peers that exchange chunks soon all request the same ones.
            self._first_chunk = self._context.rng.choice(list_bits(available))
        preferred = available >> self._first_chunk << self._first_chunk or available
        first = (preferred & -preferred).bit_length() - 1
        count = 1
        # An empty chunk has no bytes, so a request can span it.
        for index in range(first + 1, available.bit_length()):
            if offsets[index + 1] == offsets[index]:
                continue
            if not available >> index & 1 or offsets[index + 1] - offsets[first] > max_bytes:
                break
            count = index + 1 - first
        # Its sources keep a delta in memory for a slow reader.
        is_behind = self.is_behind or (
            self.buffer.is_delta and get_time() - self._start_time > self._context.settings.failure_timeout
        )
        request = self.buffer.build_request(self.target.round, first, count, self.is_catch_up, is_behind)
        chunks = (1 << count) - 1 << first & available
        self._requested[pacer] |= chunks
        self._request_counts[source] += 1
        start_time = pacer.start(request.size, self._priority)
        link_failure = self._link_failures.setdefault(source, asyncio.get_running_loop().create_future())
        tracked = ChunkRequest(source, chunks, start_time, link_failure.done)
        self._duplicates.add_request(tracked)

        async def fetch_chunks() -> None:
            # A source that is alive but slow keeps its request, since a restart would waste what it has
            # sent. After the usual timeout, other sources may be asked for the same chunks.
            timeout = self._context.settings.request_timeout + pacer.get_extra_timeout()
            fetch = self._context.tasks.spawn(self._fetch(source, request))
            wait = partial(asyncio.wait, [fetch, link_failure], return_when=asyncio.FIRST_COMPLETED)
            if self._context.is_in_site(source):  # A duplicate costs the site's link nothing.
                done, _ = await wait(timeout=HEDGE_SHARE * timeout)
                if not done:
                    self._requested[pacer] &= ~chunks
                    self._is_hedging = True
                    self._changed.notify()
                timeout -= HEDGE_SHARE * timeout
            await wait(timeout=timeout)
            pacer.finish(
                request.size, self._priority, start_time, fetch.result() if fetch.done() else TimeoutError()
            )
            self._requested[pacer] &= ~chunks
            has_succeeded = fetch.done() and fetch.result() is None
            if not fetch.done():
                self._context.transfer_engine.note_overdue_reply(source)
                self._slow_sources.add(source)
                self.failing_sources.add(source)
                self._request_counts[source] += MAX_REQUESTS_PER_SOURCE
                self._overdue_fetches[fetch] = source
                self._changed.notify()
                await asyncio.wait([fetch])  # Unlike an await of fetch, it returns if fetch is cancelled.
                has_succeeded = not fetch.cancelled() and fetch.result() is None
                # In the site, a late reply shows a slow source, and must not lengthen the timeouts of the next ones.
                if has_succeeded and not self._context.is_in_site(source):
                    pacer.note_late_reply(request.size, start_time)
                del self._overdue_fetches[fetch]
                self._request_counts[source] -= MAX_REQUESTS_PER_SOURCE
            elif has_succeeded and get_time() - start_time < TARGET_DELAY + (
                MAX_REQUESTS_PER_SOURCE * request.size / self.policy.get_rate(source)
            ):
                if self._is_committed and source in self._slow_sources:
                    self.policy.note_recovered_source(source)
                self._slow_sources.discard(source)
            self._duplicates.remove_request(tracked, has_succeeded, get_time())
            self._request_counts[source] -= 1
            self._changed.notify()

        self._context.tasks.spawn(fetch_chunks())

    async def _fetch(self, source: int, request: ReadModel) -> OSError | None:
        context, may_forward = self._context, source in self.forwarded_sources
        try:
            extra_timeout = SLOW_SOURCE_TIMEOUT_FACTOR * context.settings.request_timeout
            _, data = await context.messenger.call(
                source, request, bool, may_forward=may_forward, extra_timeout=extra_timeout
            )
            if self.buffer.write(request, data):
                self.policy.note_progress(source, get_time())
                self._progress_time, self.was_cut_off = get_time(), False
                self.failing_sources.discard(source)
                self.last_source = source
                self._on_progress()
            else:
                if not request.is_delta:
                    await context.messenger.call(
                        source, VerifyRound(request.round), bool, may_forward=may_forward
                    )
                self._delay_source(source, context.settings.failure_timeout)
        except OSError as error:
            delay = BUSY_RETRY_DELAY if isinstance(error, BusyError) else context.heartbeat_interval
            self._delay_source(source, delay * context.rng.uniform(0.5, 2))
            return error
        return None

    def _delay_source(self, source: int, delay: float) -> None:
        self.failing_sources.add(source)
        self._retry_times[source] = get_time() + delay
        asyncio.get_running_loop().call_later(delay + 0.002, self._changed.notify)
