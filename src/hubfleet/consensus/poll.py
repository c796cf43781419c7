"""The quorum read that every start begins with (rule S6).

A waiting peer that hears no poll starts one, and the poll with the highest id displaces the others.
Answers merge on the way back and carry the nonces of other waiting peers. The origin serves those in
its next generation, which begins after it has heard them, so one poll serves all who asked before it began.

A running peer polls too, with a second nonce, before it tells a client that something does not exist.
"""

import asyncio
import math
from collections.abc import Callable
from dataclasses import dataclass

from hubfleet.consensus.roll_call import FreshSet
from hubfleet.context import PeerContext
from hubfleet.ledger.bitmap import decode_bitmap, encode_bitmap, make_bitmap
from hubfleet.ledger.record import RoundNumber
from hubfleet.ledger.roster import PeerId
from hubfleet.overlay.links import Links
from hubfleet.overlay.wave import EchoPath
from hubfleet.runtime.tasks import Signal, get_time
from hubfleet.transport.channel import Channel, Message

ECHO_DELAY = 0.01
NONCE_BYTES = 8
MAX_KNOWN_POLL_COUNT = 1024


class PollResult(Message, frozen=True):
    committed_round: RoundNumber
    highest_round: RoundNumber
    """H: the highest round that any answering peer had voted in or seen committed."""
    nonces: bytes
    """The waiting peers that asked before this generation began. Packed, since every link carries them all."""
    started: bytes
    """Bitmap of the peers that any answering peer knows to have promised or voted."""
    roster_version: RoundNumber
    """The roster against which the answers were counted."""


class Poll(Message, frozen=True):
    id: int
    sequence: int
    generation: int
    """0 in the last message of a poll, which only carries the result."""
    result: PollResult | None
    heard_peer_count: int = 0


class PollEcho(Message, frozen=True):
    id: int
    generation: int
    intact: tuple[PeerId, ...] = ()
    unused: tuple[PeerId, ...] = ()
    """Peers with an unused provisioning bundle. They count unless the ledger shows them as started."""
    committed_round: RoundNumber = 0
    highest_round: RoundNumber = 0
    nonces: tuple[int, ...] = ()
    started: bytes = b""
    fenced: tuple[PeerId, ...] = ()
    """Peers that give no answer. They are listed only to explain a stall."""


def _has_nonce(result: PollResult, nonce: int) -> bool:
    """A match that spans two nonces is as unlikely as two equal nonces."""
    return nonce.to_bytes(NONCE_BYTES) in result.nonces


def merge_echoes(first: PollEcho, second: PollEcho) -> PollEcho:
    if (first.id, first.generation) != (second.id, second.generation):
        return second
    return PollEcho(
        first.id,
        first.generation,
        first.intact + second.intact,
        first.unused + second.unused,
        max(first.committed_round, second.committed_round),
        max(first.highest_round, second.highest_round),
        first.nonces + second.nonces,
        encode_bitmap(decode_bitmap(first.started) | decode_bitmap(second.started)),
        first.fenced + second.fenced,
    )


@dataclass(frozen=True)
class Answer:
    is_unused: bool
    highest_round: int
    started: int
    """From the record that the peer voted for, which the ledger may never hold."""


@dataclass
class _Generation:
    """The origin's tally."""

    number: int
    nonces: frozenset[int]
    intact: int = 0
    unused: int = 0
    started: int = 0
    committed_round: int = 0
    highest_round: int = 0


@dataclass
class _Read:
    """The latest request of read_quorum."""

    nonce: int
    start_time: float
    result: PollResult | None = None


class Poller:
    def __init__(self, context: PeerContext, links: Links, get_answer: Callable[[], Answer | None]) -> None:
        """get_answer returns None while this peer is fenced."""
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
        self._generation = _Generation(0, frozenset())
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
            if self._list_waiting_nonces() and not self._is_poll_running():
                await self._originate()

    async def _originate(self) -> None:
        context = self._context
        poll_id = self._own_id = context.rng.getrandbits(63)
        self._generation, self._next_nonces = _Generation(1, frozenset(self._list_waiting_nonces())), set()
        sequence, result = 0, None
        while self._own_id == poll_id:
            sequence += 1
            generation = self._generation
            heard_peer_count = self.heard.get_bitmap(get_time()).bit_count()
            self._accept(None, Poll(poll_id, sequence, generation.number, result, heard_peer_count))
            if generation.number == 0:
                self._own_id = None
                return
            # The first floods come quickly, while the links of a starting fleet are still forming.
            interval = context.heartbeat_interval * min(1.0, 0.1 * sequence)
            result = None
            if await self._progress.wait_until(
                lambda: self._own_id != poll_id or self._has_quorum(), interval
            ):
                if self._own_id != poll_id:
                    return
                await self.changed.wait(2 * ECHO_DELAY)  # Lets the nonces of the slower peers arrive.
                if self._has_quorum():
                    # The ledger that the answers were counted against is an answer too (see spec/).
                    generation.committed_round = context.ledger.round
                    generation.highest_round = max(generation.highest_round, context.ledger.round)
                    result = PollResult(
                        generation.committed_round,
                        generation.highest_round,
                        b"".join(nonce.to_bytes(NONCE_BYTES) for nonce in generation.nonces),
                        encode_bitmap(generation.started),
                        context.roster.version,
                    )
                    nonces, self._next_nonces = frozenset(self._next_nonces - generation.nonces), set()
                    self._generation = _Generation(generation.number + 1 if nonces else 0, nonces)
            elif not self._next_nonces <= generation.nonces:
                self._generation = _Generation(generation.number + 1, generation.nonces | self._next_nonces)
                self._next_nonces = set()

    def _has_quorum(self) -> bool:
        """The answers count only against a ledger that is as new as any of them."""
        generation, ledger = self._generation, self._context.ledger
        answered = generation.intact | generation.unused & ~ledger.started & ~generation.started
        return ledger.round >= generation.committed_round and ledger.roster.is_quorum(answered)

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
        if poll.result and self.result is None and _has_nonce(poll.result, self._nonce):
            self.result = poll.result
            self.changed.notify()
        read = self._read
        if poll.result and read and read.result is None and _has_nonce(poll.result, read.nonce):
            read.result = poll.result
            self._progress.notify()

    def _accept(self, parent: Channel | None, poll: Poll) -> None:
        self._poll, self._heard_time, self._echo_path.parent = poll, get_time(), parent
        self._sequences[poll.id] = poll.sequence
        self._links.broadcast(poll, skipped=parent)
        self._take_result(poll)
        if poll.generation == 0:
            return
        nonces = self._list_waiting_nonces()
        echo = PollEcho(poll.id, poll.generation, nonces=nonces, fenced=(self._context.peer_id,))
        if answer := self._get_answer():
            peers = (self._context.peer_id,)
            intact, unused = ((), peers) if answer.is_unused else (peers, ())
            committed_round = self._context.ledger.round
            echo = PollEcho(
                poll.id,
                poll.generation,
                intact,
                unused,
                committed_round,
                answer.highest_round,
                nonces,
                encode_bitmap(answer.started),
            )
        self._echo_path.add(echo, ECHO_DELAY)

    def _on_echo(self, channel: Channel, echo: PollEcho) -> None:
        if self._poll and (echo.id, echo.generation) == (self._poll.id, self._poll.generation):
            self._echo_path.add(echo, ECHO_DELAY)

    def _tally(self, echo: PollEcho) -> None:
        generation = self._generation
        if (echo.id, echo.generation) == (self._own_id, generation.number):
            self.heard.add(make_bitmap(echo.intact + echo.unused + echo.fenced), get_time())
            self.fenced.add(make_bitmap(echo.fenced), get_time())
            self._next_nonces.update(echo.nonces)
            generation.intact |= make_bitmap(echo.intact)
            generation.started |= decode_bitmap(echo.started)
            generation.unused |= make_bitmap(echo.unused)
            generation.committed_round = max(generation.committed_round, echo.committed_round)
            generation.highest_round = max(generation.highest_round, echo.highest_round)
            self._progress.notify()
