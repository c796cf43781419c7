"""The messages of a quorum read, and the condition for its completion (rules S6 and S10). No I/O."""

import enum
from collections import Counter
from dataclasses import dataclass, field

from hubfleet.consensus.messages import Notice
from hubfleet.consensus.registry import Registry, get_listed_peers, is_unfounded
from hubfleet.ledger.bitmap import encode_bitmap, make_bitmap
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.record import RoundNumber
from hubfleet.ledger.roster import PeerId
from hubfleet.transport.channel import Message

NONCE_BYTES = 8


class StoreKind(enum.Enum):
    """The values are the names of the fields of QuorumReadResponse."""

    INTACT = "intact"
    UNUSED = "unused"
    EXPIRED = "expired"
    FENCED = "fenced"
    FAILING = "failing"


@dataclass(frozen=True)
class Answer:
    kind: StoreKind | None
    """None until the peer has saved the quorum read's registry, and its own claim to its store."""
    highest_round: int
    known: Registry


class QuorumReadResult(Message, frozen=True):
    committed_round: RoundNumber
    highest_round: RoundNumber
    """H: the highest round that any answering peer had voted in or seen committed."""
    nonces: bytes
    """The nonces that the origin received before this generation began, concatenated to save bytes per link."""
    known: Registry
    """The merged registries of the answering peers."""
    registered: bytes
    """Bitmap of the peers whose entry in known is durable on a quorum."""
    roster_version: RoundNumber
    """The roster against which the answers were counted."""
    running: bytes = b""
    """Bitmap of the peers with an intact answer from a process that was not waiting for its start-up read."""

    def has_nonce(self, nonce: int) -> bool:
        """The search is not aligned to NONCE_BYTES: a false match is as improbable as a nonce collision."""
        return nonce.to_bytes(NONCE_BYTES) in self.nonces


class QuorumReadRequest(Message, frozen=True):
    id: int
    sequence: int
    generation: int
    """0 in the last message of a quorum read, which only carries the result."""
    result: QuorumReadResult | None
    heard_peer_count: int = 0
    registry: Registry = Registry()
    """A peer answers as intact only after it has saved these entries. Constant within a generation."""


class QuorumReadResponse(Message, frozen=True):
    id: int
    generation: int
    nonces: tuple[int, ...] = ()
    known: Registry = Registry()
    """Omits the incarnations, claim ids and activations that the quorum read's registry has."""
    committed_round: RoundNumber = 0
    highest_round: RoundNumber = 0
    intact: tuple[PeerId, ...] = ()
    unused: tuple[PeerId, ...] = ()
    """An unused store may be a re-imaged one, so it is part of no quorum."""
    expired: tuple[PeerId, ...] = ()
    """The unused stores that cannot found the fleet by themselves: see Genesis.is_recent."""
    fenced: tuple[PeerId, ...] = ()
    """Fenced peers count towards no quorum. Monitoring uses them to explain a stall."""
    confirming: tuple[PeerId, ...] = ()
    """The intact peers that no record lists as started, if the same process answered the previous generation."""
    starting: tuple[PeerId, ...] = ()
    """One for each entry of intact whose process waits for its start-up read."""
    failing: tuple[PeerId, ...] = ()
    """Like fenced, for the peers that cannot save what an intact answer needs."""
    notices: tuple[Notice, ...] = ()


def merge_read_responses(first: QuorumReadResponse, second: QuorumReadResponse) -> QuorumReadResponse:
    if (first.id, first.generation) != (second.id, second.generation):
        return second
    return QuorumReadResponse(
        first.id,
        first.generation,
        first.nonces + second.nonces,
        first.known.merge(second.known),
        max(first.committed_round, second.committed_round),
        max(first.highest_round, second.highest_round),
        first.intact + second.intact,
        first.unused + second.unused,
        first.expired + second.expired,
        first.fenced + second.fenced,
        first.confirming + second.confirming,
        first.starting + second.starting,
        first.failing + second.failing,
        first.notices + second.notices,
    )


@dataclass
class Generation:
    """The origin's tally. It is evaluated only once ledger.round has reached every response's committed_round."""

    number: int
    nonces: frozenset[int]
    registry: Registry
    previous_registry: Registry = field(default_factory=Registry)
    previous_writers: int = 0
    """The peers that had saved previous_registry when this generation began."""
    _confirming: int = 0
    _running: int = 0
    _known: Registry = field(default_factory=Registry)
    _intact: int = 0
    _unused: int = 0
    _committed_round: int = 0
    _highest_round: int = 0
    _has_new_nonce: bool = False

    def add_response(self, response: QuorumReadResponse) -> None:
        self._known = self._known.merge(response.known)
        self._has_new_nonce = self._has_new_nonce or not self.nonces.issuperset(response.nonces)
        self._intact |= make_bitmap(response.intact)
        self._confirming |= make_bitmap(response.confirming)
        self._running |= make_bitmap(Counter(response.intact) - Counter(response.starting))
        self._unused |= make_bitmap(response.unused)
        self._committed_round = max(self._committed_round, response.committed_round)
        self._highest_round = max(self._highest_round, response.highest_round)

    def is_ahead_of(self, ledger: Ledger) -> bool:
        return ledger.round < self._committed_round

    def is_finished(self, ledger: Ledger) -> bool:
        """Return whether there is a result, or a quorum that the next generation can register."""
        if self.is_ahead_of(ledger):
            return False
        if ledger.roster.is_quorum(self._intact) and self.has_new_entries(ledger):
            return True
        if self.needs_confirmation(ledger) and not ledger.roster.is_quorum(self.previous_writers):
            return True
        return bool(self._get_registered(ledger)) or self._has_all_founders(ledger)

    def needs_confirmation(self, ledger: Ledger) -> bool:
        """Return whether a quorum has saved the registry, but only a further generation can register its entries."""
        if self.is_ahead_of(ledger) or self._get_registered(ledger):
            return False
        return ledger.roster.is_quorum(self._intact & self._get_entries(ledger, self.registry))

    def build_next_generation(self, ledger: Ledger, nonces: frozenset[int]) -> "Generation":
        writers = self._intact & self._get_entries(ledger, self.registry)
        return Generation(self.number + 1, nonces, self.build_next_registry(ledger), self.registry, writers)

    def has_new_entries(self, ledger: Ledger) -> bool:
        if self.is_ahead_of(ledger):
            return False
        return not self.registry.includes(self.build_next_registry(ledger), ledger)

    def build_next_registry(self, ledger: Ledger) -> Registry:
        """Add the first entries only once every founder has saved its claim, so that a crash leaves none unused."""
        known, roster = self.registry.merge(self._known), ledger.roster
        is_founded = known.bitmap or not roster.bitmap & ~self._intact
        if is_founded and roster.is_quorum(self._intact):
            known = known.add_started(self._intact & roster.bitmap)
        return known.remove_unstarted_claim_ids()

    def build_result(self, ledger: Ledger) -> QuorumReadResult | None:
        registered = self._get_registered(ledger)
        # A store that was re-imaged during this generation may have passed its entries to an earlier answerer.
        is_unanimous = self._has_all_founders(ledger) and not self._has_new_nonce
        if self.is_ahead_of(ledger) or not (registered or is_unanimous):
            return None
        # The ledger that the answers were counted against is an answer too (see spec/).
        return QuorumReadResult(
            ledger.round,
            max(self._highest_round, ledger.round),
            b"".join(nonce.to_bytes(NONCE_BYTES) for nonce in self.nonces),
            self.build_next_registry(ledger),
            encode_bitmap(registered),
            ledger.roster.version,
            encode_bitmap(self._running),
        )

    def _get_registered(self, ledger: Ledger) -> int:
        """Return the peers with a current entry in the registry, or 0 unless a quorum of them has saved it.

        A listed writer that loses its store draws an incarnation, which another writer then reports. Any other
        writer may be re-imaged unnoticed, so it counts once it has answered again after the whole quorum had saved.
        """
        listed, entries = get_listed_peers(ledger), self._get_entries(ledger, self.registry)
        if ledger.roster.is_quorum(self._intact & entries & listed):
            return entries
        entries &= self._get_entries(ledger, self.previous_registry)
        writers = self.previous_writers & self._intact & entries & (listed | self._confirming)
        return entries if ledger.roster.is_quorum(writers) else 0

    def _get_entries(self, ledger: Ledger, registry: Registry) -> int:
        """Return the peers with an entry in registry or in the record of ledger that is not known to be superseded."""
        superseded = registry.select_superseded(self._known) | registry.select_superseded(self.registry)
        return (registry.bitmap | get_listed_peers(ledger)) & ~superseded

    def _has_all_founders(self, ledger: Ledger) -> bool:
        """Return whether every peer of a new fleet has answered, some as unused, and none knows of a started one."""
        unclaimed, started = ledger.roster.bitmap & ~self._intact, self.registry.bitmap | self._known.bitmap
        is_complete = bool(unclaimed) and not unclaimed & ~self._unused
        return is_complete and ledger.round == 0 and is_unfounded(ledger, started, self._highest_round)
