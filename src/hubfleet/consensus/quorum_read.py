"""The quorum read that every start begins with (rule S6).

A waiting peer that receives no request becomes an origin. The read with the highest id preempts the others.
Responses merge on the way back and carry the nonces of other waiting peers. The origin serves those in its
next generation, which begins after it has received them, so one read serves every nonce that predates it.

A generation also writes a registry to the peers that answer it (rule S10). One that reveals new entries is
followed by another, which writes those. If the writers include peers that no record lists, a third confirms them.

A running peer reads a quorum too, with a second nonce, before it tells a client that something does not exist.
"""

import asyncio
import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import msgspec

from hubfleet.consensus.liveness import FreshSet
from hubfleet.consensus.messages import Notice
from hubfleet.consensus.quorum_read_tally import (
    Answer,
    Generation,
    QuorumReadRequest,
    QuorumReadResponse,
    QuorumReadResult,
    StoreKind,
    merge_read_responses,
)
from hubfleet.consensus.registry import Registry, get_listed_peers
from hubfleet.context import PeerContext
from hubfleet.ledger.bitmap import encode_bitmap, has_bit, make_bitmap
from hubfleet.overlay.convergecast import Convergecast
from hubfleet.overlay.links import Links
from hubfleet.runtime.tasks import Signal, get_time
from hubfleet.transport.channel import Channel

RESPONSE_DELAY = 0.01
MAX_KNOWN_READ_COUNT = 1024
HANDOVER_HEARTBEATS = 2.5
"""How long an origin that has abandoned its read starts no other. By then another waiting peer has started one."""


@dataclass
class _Read:
    """The latest request of read_quorum."""

    nonce: int
    start_time: float
    result: QuorumReadResult | None = None


class QuorumRead:
    def __init__(self, context: PeerContext, links: Links, get_answer: Callable[[Registry], Answer]) -> None:
        """get_answer receives the quorum read's registry, and starts saving it."""
        self.result: QuorumReadResult | None = None
        self.changed = Signal()
        self._context = context
        self._reset_live_peers()
        self._links = links
        self._get_answer = get_answer
        self._nonce = context.rng.getrandbits(63)
        self._read: _Read | None = None
        self._read_lock = asyncio.Lock()
        self._request: QuorumReadRequest | None = None
        self._request_time = -math.inf
        self._sequences: dict[int, int] = {}  # The highest sequence per read id, which suppresses duplicates.
        self._own_id: int | None = None
        self._generation = Generation(0, frozenset(), Registry())
        self._is_answer_due = False
        self._intact_generations: set[tuple[int, int]] = set()
        """The read id and the number of the latest two generations that this process has answered as intact."""
        self.list_notices: Callable[[], tuple[Notice, ...]] = lambda: ()
        self._next_nonces: set[int] = set()
        self._progress = Signal(context.ledger_changed)
        self._convergecast = Convergecast(merge_read_responses, self._count_response)
        context.messenger.subscribe(QuorumReadRequest, self._on_request)
        context.messenger.subscribe(QuorumReadResponse, self._on_response)
        context.roster_changed.subscribe(self._reset_live_peers)  # failure_timeout may have changed.

    def _reset_live_peers(self) -> None:
        self.live_peers = FreshSet(self._context.settings.failure_timeout)
        """At the origin, the peers that respond. Only for monitoring: it never counts towards a quorum."""
        self.notice_times: dict[Notice, float] = {}
        self.fenced = FreshSet(self._context.settings.failure_timeout)
        self.failing = FreshSet(self._context.settings.failure_timeout)
        self.expired = FreshSet(self._context.settings.failure_timeout)
        self.intact = FreshSet(self._context.settings.failure_timeout)

    @property
    def nonce(self) -> int:
        """The random number that identifies this process's start-up read."""
        return self._nonce

    def ask_again(self) -> None:
        """Discard the result, and wait for a quorum read that begins after this call."""
        self.result, self._nonce = None, self._context.rng.getrandbits(63)
        self._progress.notify()

    async def read_quorum(self) -> QuorumReadResult:
        """Return the result of a quorum read that begins after this call. The attribute result does not change.

        A read floods the fleet, so concurrent calls share one, which starts heartbeat_interval after the last.
        """
        context, earlier_read = self._context, self._read
        async with self._read_lock:
            read = self._read
            if read is None or read is earlier_read:
                latest_time = max(self._request_time, read.start_time if read else -math.inf)
                await asyncio.sleep(max(0.0, latest_time + context.heartbeat_interval - get_time()))
                read = self._read = _Read(context.rng.getrandbits(63), get_time())
                self._progress.notify()
            while read.result is None:
                await self._progress.wait()
            return read.result

    def _list_waiting_nonces(self) -> tuple[int, ...]:
        nonces = () if self.result else (self._nonce,)
        return (*nonces, self._read.nonce) if self._read and self._read.result is None else nonces

    @property
    def parent(self) -> Channel | None:
        """The link towards the origin of the running quorum read, or None at the origin."""
        return self._convergecast.parent

    def get_running_request(self) -> QuorumReadRequest | None:
        is_recent = get_time() - self._request_time < 1.5 * self._context.heartbeat_interval
        return self._request if self._request and self._request.generation > 0 and is_recent else None

    async def run(self) -> None:
        context = self._context
        while True:
            await self._progress.wait_until(self._list_waiting_nonces)
            await self.changed.wait(context.heartbeat_interval * context.rng.uniform(0.02, 0.15))
            if self._list_waiting_nonces() and not self.get_running_request() and not context.is_stopped:
                await self._run_as_origin()

    async def _run_as_origin(self) -> None:
        context = self._context
        read_id = self._own_id = context.rng.getrandbits(63)
        registry = self._get_answer(Registry()).known.remove_unstarted_claim_ids()
        self._generation = Generation(1, frozenset(self._list_waiting_nonces()), registry)
        self._next_nonces = set()
        sequence, result, progress_time, ledger = 0, None, get_time(), context.ledger
        # A read of a stopped branch never ends. It would cross each new link and preempt the other branch's read.
        while self._own_id == read_id and not context.is_stopped:
            sequence += 1
            generation = self._generation
            if context.ledger is not ledger or not generation.is_ahead_of(ledger):
                progress_time, ledger = get_time(), context.ledger
            elif get_time() - progress_time > context.settings.failure_timeout and self._has_other_readers():
                # An origin that cannot catch up would never evaluate the answers for which the others wait.
                self._own_id = None
                await asyncio.sleep(HANDOVER_HEARTBEATS * context.heartbeat_interval)
                return
            live_count = self.live_peers.get_bitmap(get_time()).bit_count()
            request = QuorumReadRequest(
                read_id, sequence, generation.number, result, live_count, generation.registry
            )
            self._accept_request(None, request)
            if generation.number == 0:
                self._own_id = None
                return
            # The first requests have shorter intervals, since a starting fleet's links are still forming.
            interval = context.heartbeat_interval * min(1.0, 0.1 * sequence)
            if await self._progress.wait_until(
                lambda: self._own_id != read_id or self._generation.is_finished(context.ledger), interval
            ):
                if self._own_id != read_id:
                    return
                await self.changed.wait(2 * RESPONSE_DELAY)  # Collects the nonces of slower peers.
            result = generation.build_result(context.ledger)
            self._advance_generation(is_served=result is not None)

    def _has_other_readers(self) -> bool:
        return bool((self._generation.nonces | self._next_nonces).difference(self._list_waiting_nonces()))

    def _advance_generation(self, is_served: bool) -> None:
        """Begin a generation for the new nonces and registry entries. Without either, a served quorum read ends."""
        generation, ledger = self._generation, self._context.ledger
        new_nonces = frozenset(self._next_nonces - generation.nonces)
        if new_nonces or generation.has_new_entries(ledger) or generation.needs_confirmation(ledger):
            nonces = new_nonces if is_served else generation.nonces | new_nonces
            self._generation = generation.build_next_generation(ledger, nonces)
            self._next_nonces = set()
        elif is_served:
            self._generation = Generation(0, frozenset(), Registry())

    def _on_request(self, channel: Channel, request: QuorumReadRequest) -> None:
        if channel not in self._links.channels or request.sequence <= self._sequences.get(request.id, 0):
            return
        self._sequences[request.id] = request.sequence
        if len(self._sequences) > MAX_KNOWN_READ_COUNT:
            del self._sequences[next(iter(self._sequences))]
        running = self.get_running_request()
        if running and request.id != running.id and (request.id < running.id or request.generation == 0):
            self._take_result(request)
            return
        self._own_id = None
        self._progress.notify()
        self._accept_request(channel, request)

    def _take_result(self, request: QuorumReadRequest) -> None:
        if request.result and self.result is None and request.result.has_nonce(self._nonce):
            self.result = request.result
            self.changed.notify()
        read = self._read
        if request.result and read and read.result is None and request.result.has_nonce(read.nonce):
            read.result = request.result
            self._progress.notify()

    def _accept_request(self, parent: Channel | None, request: QuorumReadRequest) -> None:
        self._request, self._request_time, self._convergecast.parent = request, get_time(), parent
        self._sequences[request.id] = request.sequence
        self._links.broadcast(request, skipped=parent)
        self._links.expect_responses()
        self._take_result(request)
        self._is_answer_due = False
        if request.generation:
            self._send_answer(request, self._get_answer(request.registry))

    def send_due_answer(self) -> None:
        """Answer the running quorum read, if that was waiting for a write that has now finished."""
        if self._is_answer_due and (request := self._request):
            self._is_answer_due = False  # get_answer may call this method.
            if (answer := self._get_answer(request.registry)).kind:
                self._send_answer(request, answer)
            else:
                self._is_answer_due = True

    def _send_answer(self, request: QuorumReadRequest, answer: Answer) -> None:
        self._is_answer_due = answer.kind is None
        activated = encode_bitmap(answer.known.activated_bitmap & ~request.registry.activated_bitmap)
        known = msgspec.structs.replace(
            answer.known,
            incarnations=request.registry.select_newer(answer.known),
            activated=activated,
            claim_ids=request.registry.select_new_claim_ids(answer.known),
        )
        fields: dict[str, Any] = {answer.kind.value: (self._context.peer_id,)} if answer.kind else {}
        if answer.kind not in (None, StoreKind.FENCED, StoreKind.FAILING):
            fields |= {"committed_round": self._context.ledger.round, "highest_round": answer.highest_round}
        if answer.kind is StoreKind.INTACT:
            self._intact_generations &= {(request.id, request.generation - 1)}
            is_listed = has_bit(get_listed_peers(self._context.ledger), self._context.peer_id)
            if self._intact_generations and not is_listed:
                fields["confirming"] = (self._context.peer_id,)
            if self.result is None:
                fields["starting"] = (self._context.peer_id,)
            self._intact_generations.add((request.id, request.generation))
        response = QuorumReadResponse(
            request.id,
            request.generation,
            self._list_waiting_nonces(),
            known,
            notices=self.list_notices(),
            **fields,
        )
        self._convergecast.add(response, RESPONSE_DELAY)

    def _on_response(self, channel: Channel, response: QuorumReadResponse) -> None:
        if channel not in self._links.channels:
            return  # The link may have been retired because its peer is on another branch (rule S11).
        request = self._request
        if request and (response.id, response.generation) == (request.id, request.generation):
            self._convergecast.add(response, RESPONSE_DELAY)

    def _count_response(self, response: QuorumReadResponse) -> None:
        generation = self._generation
        if (response.id, response.generation) == (self._own_id, generation.number):
            eligible = make_bitmap(response.intact + response.unused)
            ineligible = make_bitmap(response.expired + response.fenced + response.failing)
            self.live_peers.add(eligible | ineligible, get_time())
            self.expired.add(make_bitmap(response.expired), get_time())
            self.notice_times.update(dict.fromkeys(response.notices, get_time()))
            self.fenced.add(make_bitmap(response.fenced), get_time())
            self.failing.add(make_bitmap(response.failing), get_time())
            self.intact.add(make_bitmap(response.intact), get_time())
            self._next_nonces.update(response.nonces)
            generation.add_response(response)
            self._progress.notify()
