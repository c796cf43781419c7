"""The quorum read that every start begins with (rule S6).

A waiting peer that hears no poll starts one, and the poll with the highest id displaces the others.
Answers merge on the way back and carry the nonces of other waiting peers. The origin serves those in
its next generation, which begins after it has heard them, so one poll serves all who asked before it began.

A generation also writes a registry to the peers that answer it (rule S10). One that reveals new entries is
followed by another, which writes those.

A running peer polls too, with a second nonce, before it tells a client that something does not exist.
"""

import asyncio
import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from hubfleet.consensus.poll_tally import (
    Answer,
    Generation,
    Poll,
    PollEcho,
    PollResult,
    StoreKind,
    merge_echoes,
)
from hubfleet.consensus.registry import Registry
from hubfleet.consensus.roll_call import FreshSet
from hubfleet.context import PeerContext
from hubfleet.ledger.bitmap import make_bitmap
from hubfleet.overlay.links import Links
from hubfleet.overlay.wave import EchoPath
from hubfleet.runtime.tasks import Signal, get_time
from hubfleet.transport.channel import Channel

ECHO_DELAY = 0.01
MAX_KNOWN_POLL_COUNT = 1024


@dataclass
class _Read:
    """The latest request of read_quorum."""

    nonce: int
    start_time: float
    result: PollResult | None = None


class Poller:
    def __init__(self, context: PeerContext, links: Links, get_answer: Callable[[Registry], Answer]) -> None:
        """get_answer receives the poll's registry, and starts saving it."""
        self.result: PollResult | None = None
        self.changed = Signal()
        self._context = context
        self._reset_heard()
        self._links = links
        self._get_answer = get_answer
        self._nonce = context.rng.getrandbits(63)
        self._read: _Read | None = None
        self._read_lock = asyncio.Lock()
        self._poll: Poll | None = None
        self._heard_time = -math.inf
        self._sequences: dict[int, int] = {}  # The latest message of each poll, so that none floods twice.
        self._own_id: int | None = None
        self._generation = Generation(0, frozenset(), Registry())
        self._is_answer_due = False
        self._next_nonces: set[int] = set()
        self._progress = Signal(context.ledger_changed)
        self._echo_path = EchoPath(merge_echoes, self._tally)
        context.messenger.subscribe(Poll, self._on_poll)
        context.messenger.subscribe(PollEcho, self._on_echo)
        context.roster_changed.subscribe(self._reset_heard)  # A change may set another heartbeat_interval.

    def _reset_heard(self) -> None:
        self.heard = FreshSet(self._context.settings.failure_timeout)
        """At the origin, the peers that echo the poll. It is shown to operators, and never counted."""
        self.fenced = FreshSet(self._context.settings.failure_timeout)
        self.intact = FreshSet(self._context.settings.failure_timeout)

    def ask_again(self) -> None:
        """Discard the result, and wait for a poll that begins after this call."""
        self.result, self._nonce = None, self._context.rng.getrandbits(63)
        self._progress.notify()

    async def read_quorum(self) -> PollResult:
        """Return the result of a poll that begins after this call. The attribute result does not change.

        A poll floods the fleet, so concurrent calls share one, which is requested a heartbeat after the last.
        """
        context, earlier_read = self._context, self._read
        async with self._read_lock:
            read = self._read
            if read is None or read is earlier_read:
                latest_time = max(self._heard_time, read.start_time if read else -math.inf)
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
        """The link towards the origin of the running poll, or None at the origin."""
        return self._echo_path.parent

    def get_running_poll(self) -> Poll | None:
        return self._poll if self._is_poll_running() else None

    def _is_poll_running(self) -> bool:
        is_recent = get_time() - self._heard_time < 1.5 * self._context.heartbeat_interval
        return self._poll is not None and self._poll.generation > 0 and is_recent

    async def run(self) -> None:
        context = self._context
        while True:
            await self._progress.wait_until(self._list_waiting_nonces)
            await self.changed.wait(context.heartbeat_interval * context.rng.uniform(0.02, 0.15))
            if self._list_waiting_nonces() and not self._is_poll_running() and not context.is_stopped_by_fork:
                await self._originate()

    async def _originate(self) -> None:
        context = self._context
        poll_id = self._own_id = context.rng.getrandbits(63)
        registry = self._get_answer(Registry()).known
        self._generation = Generation(1, frozenset(self._list_waiting_nonces()), registry)
        self._next_nonces = set()
        sequence, result = 0, None
        # The endless poll of a stopped branch would cross each new link, and displace the other branch's.
        while self._own_id == poll_id and not context.is_stopped_by_fork:
            sequence += 1
            generation = self._generation
            heard_peer_count = self.heard.get_bitmap(get_time()).bit_count()
            self._accept(
                None,
                Poll(poll_id, sequence, generation.number, result, heard_peer_count, generation.registry),
            )
            if generation.number == 0:
                self._own_id = None
                return
            # The first floods come quickly, while the links of a starting fleet are still forming.
            interval = context.heartbeat_interval * min(1.0, 0.1 * sequence)
            if await self._progress.wait_until(
                lambda: self._own_id != poll_id or self._generation.is_finished(context.ledger), interval
            ):
                if self._own_id != poll_id:
                    return
                await self.changed.wait(2 * ECHO_DELAY)  # Lets the nonces of the slower peers arrive.
            result = generation.build_result(context.ledger)
            self._advance_generation(is_served=result is not None)

    def _advance_generation(self, is_served: bool) -> None:
        """Begin a generation for the new nonces and registry entries. Without either, a served poll ends."""
        generation, ledger = self._generation, self._context.ledger
        new_nonces = frozenset(self._next_nonces - generation.nonces)
        if new_nonces or generation.has_new_entries(ledger):
            nonces = new_nonces if is_served else generation.nonces | new_nonces
            self._generation = Generation(
                generation.number + 1, nonces, generation.build_next_registry(ledger)
            )
            self._next_nonces = set()
        elif is_served:
            self._generation = Generation(0, frozenset(), Registry())

    def _on_poll(self, channel: Channel, poll: Poll) -> None:
        if channel not in self._links.channels or poll.sequence <= self._sequences.get(poll.id, 0):
            return
        self._sequences[poll.id] = poll.sequence
        if len(self._sequences) > MAX_KNOWN_POLL_COUNT:
            del self._sequences[next(iter(self._sequences))]
        known = self._poll
        if (
            known
            and poll.id != known.id
            and self._is_poll_running()
            and (poll.id < known.id or poll.generation == 0)
        ):
            self._take_result(poll)
            return
        self._own_id = None
        self._progress.notify()
        self._accept(channel, poll)

    def _take_result(self, poll: Poll) -> None:
        if poll.result and self.result is None and poll.result.has_nonce(self._nonce):
            self.result = poll.result
            self.changed.notify()
        read = self._read
        if poll.result and read and read.result is None and poll.result.has_nonce(read.nonce):
            read.result = poll.result
            self._progress.notify()

    def _accept(self, parent: Channel | None, poll: Poll) -> None:
        self._poll, self._heard_time, self._echo_path.parent = poll, get_time(), parent
        self._sequences[poll.id] = poll.sequence
        self._links.broadcast(poll, skipped=parent)
        self._take_result(poll)
        self._is_answer_due = False
        if poll.generation:
            self._send_answer(poll, self._get_answer(poll.registry))

    def send_due_answer(self) -> None:
        """Answer the running poll, if that was waiting for a write that has now finished."""
        if self._is_answer_due and (poll := self._poll):
            self._is_answer_due = False  # get_answer may call this method.
            if (answer := self._get_answer(poll.registry)).kind:
                self._send_answer(poll, answer)
            else:
                self._is_answer_due = True

    def _send_answer(self, poll: Poll, answer: Answer) -> None:
        self._is_answer_due = answer.kind is None
        known = Registry(answer.known.started, poll.registry.select_newer(answer.known))
        fields: dict[str, Any] = {answer.kind.value: (self._context.peer_id,)} if answer.kind else {}
        if answer.kind not in (None, StoreKind.FENCED):
            fields |= {"committed_round": self._context.ledger.round, "highest_round": answer.highest_round}
        echo = PollEcho(poll.id, poll.generation, self._list_waiting_nonces(), known, **fields)
        self._echo_path.add(echo, ECHO_DELAY)

    def _on_echo(self, channel: Channel, echo: PollEcho) -> None:
        if channel not in self._links.channels:
            return  # The link may have been retired because its peer is on another branch (rule S11).
        if self._poll and (echo.id, echo.generation) == (self._poll.id, self._poll.generation):
            self._echo_path.add(echo, ECHO_DELAY)

    def _tally(self, echo: PollEcho) -> None:
        generation = self._generation
        if (echo.id, echo.generation) == (self._own_id, generation.number):
            self.heard.add(make_bitmap(echo.intact + echo.unused + echo.moved + echo.fenced), get_time())
            self.fenced.add(make_bitmap(echo.fenced), get_time())
            self.intact.add(make_bitmap(echo.intact), get_time())
            self._next_nonces.update(echo.nonces)
            generation.add_echo(echo)
            self._progress.notify()
