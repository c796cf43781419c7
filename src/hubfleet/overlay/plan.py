"""What the coordinator publishes about a round, as the data path sees it."""

import math
from collections.abc import Sequence
from itertools import pairwise

import msgspec

from hubfleet.codec.checksum import Checksum
from hubfleet.ledger.bitmap import decode_bitmap, encode_bitmap
from hubfleet.ledger.record import ModelManifest, RoundNumber, ServerStep
from hubfleet.ledger.roster import PeerId, Roster
from hubfleet.runtime.tasks import Signal, get_time

PHASE_ONE_HEARTBEATS = 0.5  # The longest that the syncs of updates give way to the promises of a new round.
TAIL_SHARE = (
    0.01  # Of the live peers. So few get no time for a timeout or a retry, which would delay all others.
)
MIN_LARGE_HUB_COUNT = 16  # The default for 2,400 peers. One hub less then costs at most 6% of the links.


def has_tail(roster: Roster) -> bool:
    """Return whether TAIL_SHARE is a whole peer. A smaller fleet gains nothing from an early flush."""
    return TAIL_SHARE * len(roster.members) >= 1


def is_large_plan(hubs: Sequence[int]) -> bool:
    return len(hubs) >= MIN_LARGE_HUB_COUNT


def list_shard_hubs(hubs: Sequence[int]) -> Sequence[int]:
    """In a large plan, the round's first coordinator, or its replacement at index 0, holds no chunks."""
    return hubs[1:] if is_large_plan(hubs) else hubs


def split_into_shards(chunk_count: int, hubs: Sequence[int]) -> dict[int, range]:
    """Return the chunks that each of a round's hubs owns. A hub that gets none is left out."""
    return split_chunks(chunk_count, list_shard_hubs(hubs))


def split_chunks(chunk_count: int, hubs: Sequence[int]) -> dict[int, range]:
    bounds = (index * chunk_count // len(hubs) for index in range(len(hubs) + 1))
    return {hub: range(*pair) for hub, pair in zip(hubs, pairwise(bounds), strict=True) if pair[0] < pair[1]}


class Plan(msgspec.Struct, frozen=True, array_like=True):
    round: RoundNumber
    coordinator: PeerId
    hubs: tuple[PeerId, ...]
    id: int
    """Changes whenever the coordinator forgets what was submitted, so that senders submit it again."""
    separated_peers: int = 0
    """Bitmap of the peers whose updates need a coefficient of their own, and must not be summed with others."""
    excluded_peers: int = 0
    """Bitmap of the lost and the slow peers. The chunks that they hold must be sent again."""


class CandidateDelta(msgspec.Struct, frozen=True, array_like=True):
    """The change of the model in a closed round. It spreads before the round has a record."""

    plan_id: int
    hubs: tuple[PeerId, ...]
    """Each serves its shard of delta."""
    delta: ModelManifest | None
    """None if the round includes no update."""
    checksum: Checksum | None
    """Of delta. It is combined from the checksums that the owners of the updates measured."""
    inputs_digest: bytes = b""
    """Of the RoundInputs that a second peer has confirmed. A successor verifies the template's copy with it."""
    model: ModelManifest | None = None
    """The whole model of a Replacement, in place of delta. The only one of hubs has it from the operator."""
    server_step: ServerStep | None = None

    def __post_init__(self) -> None:
        if not 0 < len(set(self.hubs)) == len(self.hubs) or (self.delta is None) != (self.checksum is None):
            raise ValueError("a draft needs distinct hubs, and a checksum exactly if it has a delta")

    @property
    def shards(self) -> dict[int, range]:
        return split_into_shards(len(self.delta.chunk_digests) if self.delta else 0, self.hubs)

    @property
    def id(self) -> bytes:
        manifest = self.delta or self.model
        return manifest.sha256 if manifest else b""


class CandidateResult(msgspec.Struct, frozen=True, array_like=True):
    """What a peer gets by applying a candidate delta to the parent model. Every correct peer gets the same."""

    model: ModelManifest
    has_same_statistics: bool = True
    parent_magnitudes: tuple[float, ...] = ()
    """Empty once the ledger has them."""


class CandidateProgress(msgspec.Struct, frozen=True, array_like=True):
    """How far some peers are with one candidate delta. It merges on the way to the coordinator."""

    candidate_id: bytes
    exported_chunks: bytes
    """Bitmap of the chunks that one of the peers has received from another site."""
    is_advancing: bool
    """One of the peers has recently received a chunk that it needs for its result."""
    replicas: tuple[tuple[CandidateResult, tuple[PeerId, ...]], ...] = ()
    """Each result, with the peers that have its model on disk."""


def merge_progress(
    first: CandidateProgress | None, second: CandidateProgress | None
) -> CandidateProgress | None:
    """Of two candidate deltas, one is dropped. Its peers report again at the next heartbeat."""
    if not (first and second and first.candidate_id == second.candidate_id):
        return second or first
    replicas = dict(first.replicas)
    for result, peer_ids in second.replicas:
        replicas[result] = replicas.get(result, ()) + peer_ids
    chunks = encode_bitmap(decode_bitmap(first.exported_chunks) | decode_bitmap(second.exported_chunks))
    return CandidateProgress(
        first.candidate_id, chunks, first.is_advancing or second.is_advancing, (*replicas.items(),)
    )


class CurrentPlan:
    """Holds the plan under which updates are being collected now, if any."""

    def __init__(self) -> None:
        self.plan: Plan | None = None
        self.deadline = math.inf
        """The monotonic time at which the round closes at the latest."""
        self.open_time = self.flush_time = math.inf
        """When the round opens, and when the relays stop waiting for peers that are still training."""
        self.publish_time = -math.inf
        """When a heartbeat last confirmed plan."""
        self.changed = Signal()
        self.published = Signal()
        """Also notified when only the times have changed."""

    def publish(
        self,
        plan: Plan | None,
        deadline: float = math.inf,
        open_time: float = math.inf,
        flush_time: float = math.inf,
    ) -> None:
        self.deadline, self.open_time, self.flush_time = deadline, open_time, flush_time
        self.publish_time = get_time()
        if plan != self.plan:
            self.plan = plan
            self.changed.notify()
        self.published.notify()
