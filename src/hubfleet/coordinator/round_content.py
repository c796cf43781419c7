"""What a closed round includes, and the requests and the candidate delta that follow from it. No I/O."""

import math
from collections.abc import Mapping, Sequence

from hubfleet.aggregation.admission import BatchAdmission
from hubfleet.aggregation.cross_check import RecomputeRound
from hubfleet.aggregation.limits import Limits
from hubfleet.aggregation.manifest import ChunkLayout, ShardMap, list_placed_chunks
from hubfleet.aggregation.reduction import ReduceShard, Shard
from hubfleet.aggregation.spec import compute_aggregation_spec
from hubfleet.codec.checksum import ChecksumCalculator, combine_checksums, join_checksums
from hubfleet.codec.quantization import CHANGE_STEP_RATIO
from hubfleet.ledger.bitmap import make_bitmap
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.record import ModelManifest, ServerStep
from hubfleet.overlay.plan import CandidateDelta, split_into_shards
from hubfleet.runtime.buffers import compute_message_digest


class RoundContent:
    def __init__(
        self,
        ledger: Ledger,
        chunk_layout: ChunkLayout,
        calculator: ChecksumCalculator,
        admission: BatchAdmission,
        limits: Limits,
        shard_maps: Mapping[bytes, ShardMap],
        hubs: Sequence[int],
        plan_id: int,
    ) -> None:
        """shard_maps has that of each batch in admission, by its id."""
        self.spec = spec = compute_aggregation_spec(ledger, calculator, admission, limits, plan_id)
        self.round_inputs = spec.round_inputs
        self.inputs = tuple(admission.accepted)
        self.check_request = RecomputeRound(
            tuple(item.digest for item in self.inputs),
            ledger.record.hash,
            plan_id,
            tuple(
                (item.update, tuple(item.norms), item.needs_margin)
                for item in admission.returned_updates.values()
            ),
        )
        self.is_confirmed = False
        """Whether a second peer has computed the same spec."""
        self.shards = split_into_shards(len(chunk_layout.chunks), hubs) if spec.terms else {}
        self.finished_shards: dict[int, Shard] = {}
        """By hub."""
        self._hubs = tuple(hubs)
        self._round = ledger.round + 1
        self._chunk_layout = chunk_layout
        self._groups: dict[ShardMap, list[tuple[tuple[float, float], bytes]]] = {}
        for term in spec.terms:
            self._groups.setdefault(shard_maps[term[1]], []).append(term)
        self._checksum = spec.checksum
        self._server_step, self._last_change = spec.server_step, ledger.last_change
        # The next rounds add this rounding error again. See journal/server-momentum.md.
        step_ratio = CHANGE_STEP_RATIO * math.sqrt(1 - (ledger.roster.settings.server_momentum or 0) ** 2)
        self._step_ratio = step_ratio if ledger.roster.settings.is_compact else None
        self._calculator = calculator
        self._inputs_digest = compute_message_digest(spec.round_inputs)

    def build_request(self, hub: int) -> ReduceShard:
        assert self._checksum is not None
        groups, shard = tuple((item, tuple(terms)) for item, terms in self._groups.items()), self.shards[hub]
        return ReduceShard(
            self._round,
            shard.start,
            len(shard),
            groups,
            self._checksum,
            self._step_ratio,
            self._server_step,
            self._last_change,
            self.is_confirmed,
        )

    def drop_momentum(self) -> None:
        """Every shard must be computed again."""
        step = self._server_step
        assert step is not None
        self._server_step = ServerStep(step.rate, step.momentum, None, is_momentum_lost=True)
        self._last_change, self.is_confirmed = None, False

    def add_shard(self, hub: int, shard: Shard) -> bool:
        """Return whether shard is the finished shard of hub."""
        has_checksum = (
            self._calculator.is_well_formed(shard.checksum)
            if self._step_ratio or self._server_step
            else not shard.checksum
        )
        if has_checksum and len(shard.chunk_digests) == len(shard.chunk_sizes) == len(self.shards[hub]):
            self.finished_shards[hub] = shard
        return self.finished_shards.get(hub) is shard

    def get_shard_owners(self, hub: int) -> int:
        """Return the bitmap of the peers that hold chunks of the shard of hub."""
        return make_bitmap(
            owner for item in self._groups for owner, _ in list_placed_chunks(item, self.shards[hub])
        )

    def build_candidate(self) -> CandidateDelta:
        """Call once finished_shards has every shard."""
        shards = [self.finished_shards[hub] for hub in self.shards]
        digests = tuple(digest for shard in shards for digest in shard.chunk_digests)
        sizes = tuple(size for shard in shards for size in shard.chunk_sizes)
        delta = ModelManifest.from_chunk_digests(
            self._chunk_layout.vector_size, self._chunk_layout.chunk_size, digests, sizes
        )
        checksum, step = self._checksum, self._server_step
        if checksum and step:  # The hubs have measured the result, so this only scales the variances.
            checksum = combine_checksums([(step.rate, checksum)])
        return CandidateDelta(
            self.round_inputs.plan_id,
            self._hubs,
            delta if digests else None,
            checksum and join_checksums([item.checksum for item in shards if item.checksum], checksum),
            self._inputs_digest,
            server_step=step,
        )
