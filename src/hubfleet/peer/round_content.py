"""What a closed round includes, and the requests and the draft that follow from it. No I/O."""

from collections.abc import Mapping, Sequence

from hubfleet.aggregation.admission import BatchAdmission, compute_weighting
from hubfleet.aggregation.limits import Limits
from hubfleet.aggregation.manifest import Geometry, Placement, list_placed_chunks
from hubfleet.aggregation.reduction import Members, ReduceShard
from hubfleet.integrity.checksum import Checksum, Projector, combine_checksums
from hubfleet.ledger.bitmap import make_bitmap
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.record import ModelManifest
from hubfleet.overlay.plan import Draft, split_into_shards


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
        included, rejections = admission.apply_limits(limits)
        included.sort(key=lambda item: item.id)  # The same members give the same delta.
        weighting = compute_weighting(limits, included, ledger)
        self.members = Members(
            plan_id,
            tuple(item.id for item in admission.accepted),
            tuple(item.batch for item in included),
            tuple(rejections),
            weighting.metrics,
            tuple(weighting.adjustments),
            limits.build_history(),
        )
        self.shards = split_into_shards(len(geometry.chunks), hubs) if included else {}
        self.chunk_digests: dict[int, tuple[bytes, ...]] = {}
        """Of the shard of each hub that has computed it."""
        self._hubs = tuple(hubs)
        self._round = ledger.round + 1
        self._geometry = geometry
        self._groups: dict[Placement, list[tuple[tuple[float, float], bytes]]] = {}
        terms = list(zip(weighting.coefficients, included, strict=True))
        for coefficients, manifest in terms:
            self._groups.setdefault(placements[manifest.id], []).append((coefficients, manifest.id))
        self._checksum: Checksum | None = None
        if terms:  # The partial sums of the groups add up to two levels of rounding.
            total = combine_checksums(
                [(projector.expand_coefficient(*pair), item.get_checksum()) for pair, item in terms]
            )
            self._checksum = Checksum(total.data, total.level_count + 2)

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
        return Draft(self.members.plan_id, self._hubs, delta if digests else None, self._checksum)
