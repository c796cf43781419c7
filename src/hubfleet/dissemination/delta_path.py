"""Finds the way to a model that takes the fewest bytes over the site's link: the whole model, or deltas in order.

The deltas start from a model on this disk, or from one that the site has whole. A peer that skips rounds lacks their
records, so it asks a neighbour for their DeltaSteps. It uses only steps that lead to the model of its own ledger.
"""

import asyncio
import math
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple, NoReturn

from hubfleet.codec.checksum import ChecksumCalculator
from hubfleet.context import PeerContext
from hubfleet.dissemination.chunk_server import ChunkServer
from hubfleet.dissemination.target import EMPTY_DELTA, Target
from hubfleet.ledger.record import EncodedRecord, ModelManifest, RoundNumber
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.tasks import get_time, run_until_first
from hubfleet.store.deltas import MAX_CATCH_UP_ROUND_COUNT, DeltaStep
from hubfleet.store.files import ModelKey
from hubfleet.store.round_store import RoundStore
from hubfleet.transport.channel import Message
from hubfleet.transport.messenger import Reply

MAX_KEPT_STEP_COUNT = 2 * MAX_CATCH_UP_ROUND_COUNT
"""The longest path, and as many rounds that commit meanwhile. A peer that can store no round discards no step."""


class ListSteps(Message, frozen=True):
    """Answered with the consecutive DeltaSteps of these rounds that the receiver knows, from last_round down."""

    has_bulk_response = True

    first_round: RoundNumber
    last_round: RoundNumber


class Cost(NamedTuple):
    imported_bytes: int
    received_bytes: int


class Path(NamedTuple):
    cost: Cost
    targets: tuple[Target, ...]
    """In the order of their downloads."""

    @property
    def first_target(self) -> Target:
        return self.targets[0]


def is_valid_delta(calculator: ChecksumCalculator, delta: ModelManifest) -> bool:
    """Return whether delta, which another peer has sent, describes a vector of this layout, or is EMPTY_DELTA."""
    size, chunk_size, sizes = calculator.layout.vector_size, calculator.chunk_size, delta.chunk_sizes
    if (delta.size, delta.chunk_size, len(delta.chunk_digests)) != (
        size,
        chunk_size,
        math.ceil(size / chunk_size),
    ):
        return delta == EMPTY_DELTA
    return not sizes or (len(sizes) == len(delta.chunk_digests) and max(sizes) <= chunk_size)


class DeltaPaths:
    def __init__(
        self,
        context: PeerContext,
        store: RoundStore,
        server: ChunkServer,
        calculator: ChecksumCalculator,
        on_steps: Callable[[], None],
    ) -> None:
        """on_steps is called when a request for steps has ended or is overdue."""
        self.failed_keys: set[ModelKey] = set()
        """The targets that no path may use."""
        self._context = context
        self._store = store
        self._server = server
        self._calculator = calculator
        self._on_steps = on_steps
        self._steps: dict[int, DeltaStep] = {}
        self._request_times: dict[int, float] = {}
        """When each neighbour was last sent ListSteps, since the held round changed."""
        self._first_request_time = math.inf
        self._task: asyncio.Task[None] | None = None
        context.messenger.serve(ListSteps, self._serve_steps)

    @property
    def is_first_request_pending(self) -> bool:
        """Whether the download of a whole model should wait for its answer."""
        max_delay = self._context.settings.catch_up_heartbeat_interval
        return self._task is not None and 0 <= get_time() - self._first_request_time < max_delay

    def discard_rounds(self, held_round: int) -> None:
        self.failed_keys = {key for key in self.failed_keys if key[0] > held_round}
        self._request_times, self._first_request_time = {}, math.inf
        # The neighbours in the site may be one step behind.
        self._steps = {number: step for number, step in self._steps.items() if number >= held_round}

    def measure_cost(self, target: Target) -> Cost:
        chunks = self._server.get_site_chunks(target), self._server.get_chunks(target)
        return Cost(*map(target.count_missing_bytes, chunks))

    def find_path(self, record: EncodedRecord) -> Path | None:
        """Return the cheapest deltas that lead to the model of record, unless the whole model is cheaper."""
        whole_cost, paths = self.measure_cost(Target.from_record(record)), []
        round_number, model, cost = record.round, record.body.model, Cost(0, 0)
        targets: tuple[Target, ...] = ()
        # A delta from before a replacement may have another format, even if the replacement has the same bytes.
        while round_number > max(self._server.held_round, self._context.roster.last_replacement_round - 1):
            step = self._find_step(round_number, record)
            if step is None or step.model.sha256 != model.sha256:
                self._request_steps(round_number)
                break
            if round_number < record.round and len(self._steps) < MAX_KEPT_STEP_COUNT:
                self._steps[round_number] = step  # A catch-up can outlast the store's cache of commits.
            hubs = record.body.hubs if round_number == record.round else ()
            target = Target(round_number, step.delta, hubs, record.live_peers, model, step.parent)
            cost = Cost(*map(sum, zip(cost, self.measure_cost(target), strict=True)))
            if cost > whole_cost or target.key in self.failed_keys:
                break
            round_number, model, targets = round_number - 1, step.parent, (target, *targets)
            if self._store.has_model(round_number, model.sha256):
                paths.append(Path(cost, targets))
                break
            parent = Target(round_number, model, (), record.live_peers, model, None, is_site_only=True)
            imported_bytes, received_bytes = self.measure_cost(parent)
            if not imported_bytes and parent.key not in self.failed_keys:
                total_cost = cost._replace(received_bytes=cost.received_bytes + received_bytes)
                paths.append(Path(total_cost, (parent, *targets)))
        return min(
            (path for path in paths if path.cost <= whole_cost), key=lambda path: path.cost, default=None
        )

    def count_later_bytes(self, round_number: int, record: EncodedRecord) -> int:
        """Return the bytes that lead from the model of round_number to that of record, by the steps known here."""
        model_size, byte_count = record.body.model.size, 0
        for number in range(record.round, round_number, -1):
            step = self._find_step(number, record)
            if step is None or (byte_count := byte_count + step.delta.encoded_size) >= model_size:
                return model_size
        return byte_count

    def _find_step(self, round_number: int, proposal: EncodedRecord | None = None) -> DeltaStep | None:
        parent, commit = map(self._store.find_cached_commit, (round_number - 1, round_number))
        record = proposal if proposal and proposal.round == round_number else commit and commit.record
        if not (parent and record):
            return self._steps.get(round_number)
        parent_model, model, delta = parent.record.body.model, record.body.model, record.body.delta
        if not (is_valid_delta(self._calculator, delta) if delta else model == parent_model):
            return None
        return DeltaStep(round_number, parent_model, delta or EMPTY_DELTA, model)

    def _request_steps(self, last_round: int) -> None:
        """Ask a neighbour that has the next delta, or one in the site that is ahead of this peer."""
        context, adverts, first_round = self._context, self._server.adverts, self._server.held_round + 1
        in_site = [
            item
            for item in adverts.list_round_sources(first_round, last_round + 1)
            if context.is_in_site(item)
        ]
        sources = (*in_site, *adverts.list_delta_sources(first_round))
        min_time = get_time() - (interval := context.settings.catch_up_heartbeat_interval)
        source = min(sources, key=lambda item: self._request_times.get(item, -math.inf), default=None)
        if (
            self._task is None
            and source is not None
            and self._request_times.get(source, -math.inf) < min_time
        ):
            self._request_times[source] = get_time()
            self._first_request_time = min(self._first_request_time, get_time())
            asyncio.get_running_loop().call_later(interval + 0.002, self._on_steps)
            # A peer that skips records asks again after each gap, and a step has three manifests.
            known_round = max((item for item in self._steps if item < last_round), default=-1)
            request = ListSteps(max(first_round, known_round + 1), last_round)
            self._task = context.tasks.spawn(self._fetch_steps(source, request))

    async def _fetch_steps(self, source: int, request: ListSteps) -> None:
        messenger = self._context.messenger

        async def raise_when_stalled() -> NoReturn:
            """The disk of source may hang. A reply that still advances would only be sent again."""
            while True:
                start_time = get_time()
                await asyncio.sleep(self._context.settings.failure_timeout)
                if not messenger.has_frame_progress(source, start_time):
                    raise TimeoutError

        with suppress(OSError):
            call = messenger.call(source, request, list[DeltaStep])
            steps, _ = await run_until_first(call, raise_when_stalled())
            self._steps |= {
                step.round: step for step in steps if is_valid_delta(self._calculator, step.delta)
            }
        self._task = None
        self._on_steps()

    async def _serve_steps(self, sender: int, request: ListSteps, payload: Buffer) -> Reply:
        files, steps = self._server.list_delta_files(), []
        for round_number in range(request.last_round, request.first_round - 1, -1)[:MAX_CATCH_UP_ROUND_COUNT]:
            step = self._find_step(round_number)
            if step is None and round_number not in files:
                break
            steps.append(step or await self._store.read_step(files[round_number]))
            if sum(item.delta.encoded_size for item in steps) > steps[0].model.size:
                break  # The whole model is cheaper than any longer path.
        return steps, b""
