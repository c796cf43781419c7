"""What a closed round includes, and the requests and the draft that follow from it. No I/O."""

from collections.abc import Mapping, Sequence

from hubfleet.aggregation.admission import BatchAdmission
from hubfleet.aggregation.cross_check import RecomputeRound
from hubfleet.aggregation.limits import Limits
from hubfleet.aggregation.manifest import Geometry, Placement, list_placed_chunks
from hubfleet.aggregation.reduction import ReduceShard
from hubfleet.aggregation.spec import compute_content
from hubfleet.codec.checksum import Projector
from hubfleet.ledger.bitmap import make_bitmap
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.record import ModelManifest
from hubfleet.overlay.plan import Draft, split_into_shards
from hubfleet.runtime.buffers import compute_message_digest


class RoundContent:
    def __init__(
        self,
        ledger: Ledger,
        geometry: Geometry,
        projector: Projector,
        admission: BatchAdmission,
        limits: Limits,
        placements: Mapping[bytes, Placement],
        hubs: Sequence[int],
        plan_id: int,
    ) -> None:
        """placements has that of each batch in admission, by its id."""
        self.content = content = compute_content(ledger, projector, admission, limits, plan_id)
        self.members = content.members
        self.inputs = tuple(admission.accepted)
        self.check_request = RecomputeRound(
            tuple(item.digest for item in self.inputs),
            ledger.record.hash,
            plan_id,
            tuple((update, tuple(norms)) for update, norms in admission.returned_updates.values()),
        )
        self.is_confirmed = False
        """Whether a second peer has computed the same content."""
        self.shards = split_into_shards(len(geometry.chunks), hubs) if content.terms else {}
        self.chunk_digests: dict[int, tuple[bytes, ...]] = {}
        """Of the shard of each hub that has computed it."""
        self._hubs = tuple(hubs)
        self._round = ledger.round + 1
        self._geometry = geometry
        self._groups: dict[Placement, list[tuple[tuple[float, float], bytes]]] = {}
        for term in content.terms:
            self._groups.setdefault(placements[term[1]], []).append(term)
        self._checksum = content.checksum
        self._members_digest = compute_message_digest(content.members)

    def build_request(self, hub: int) -> ReduceShard:
        assert self._checksum is not None
        groups, shard = tuple((item, tuple(terms)) for item, terms in self._groups.items()), self.shards[hub]
        return ReduceShard(self._round, shard.start, len(shard), groups, self._checksum, self.members)

    def get_holders(self, hub: int) -> int:
        """Return the bitmap of the peers that hold chunks of the shard of hub."""
        return make_bitmap(
            holder for item in self._groups for holder, _ in list_placed_chunks(item, self.shards[hub])
        )

    def build_draft(self) -> Draft:
        """Call once chunk_digests has every shard."""
        digests = tuple(digest for hub in self.shards for digest in self.chunk_digests[hub])
        delta = ModelManifest.from_chunk_digests(
            self._geometry.vector_size, self._geometry.chunk_size, digests
        )
        return Draft(
            self.members.plan_id, self._hubs, delta if digests else None, self._checksum, self._members_digest
        )
