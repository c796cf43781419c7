"""The round record: the value that Paxos decides, and everything that it lists."""

import hashlib
import math
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from functools import cached_property
from itertools import accumulate, chain
from typing import Annotated, Self, TypeAlias

import msgspec

from hubfleet.ledger.bitmap import decode_bitmap, make_bitmap
from hubfleet.ledger.change import SignedChange
from hubfleet.ledger.roster import PeerId
from hubfleet.ledger.settled_lists import SettledLists
from hubfleet.ledger.size_history import LegacyScale, SizeHistory, convert_legacy_scales
from hubfleet.runtime.buffers import DIGEST_SIZE, Buffer, compute_block_digests, compute_digest

LOST_REASON = "lost"  # Of the Rejection of an update of which no member has any data.
MAX_SAMPLE_COUNT = 2**40
MIN_CHUNK_BYTES = 8 * 2**10
USUAL_CHUNK_BYTES = 256 * 2**10
MAX_CHUNK_BYTES = 2**20

RoundNumber: TypeAlias = Annotated[int, msgspec.Meta(ge=0, le=2**48)]
Digest: TypeAlias = Annotated[bytes, msgspec.Meta(min_length=DIGEST_SIZE, max_length=DIGEST_SIZE)]
UpdateKey: TypeAlias = tuple[PeerId, RoundNumber]
"""The peer and the base round. At most one update per key is ever settled."""

_UPDATE_ID_PATTERN = re.compile(r"(0|[1-9][0-9]{0,4})-(0|[1-9][0-9]{0,14})-([0-9a-f]{32})")


class Update(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The identity of one update. The digest covers the delta and sample_count."""

    peer: PeerId
    base_round: RoundNumber
    sample_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_SAMPLE_COUNT)]
    digest: Digest

    @property
    def key(self) -> UpdateKey:
        return self.peer, self.base_round

    @property
    def id(self) -> str:
        return f"{self.peer}-{self.base_round}-{self.digest.hex()}"


def parse_update_key(update_id: str) -> UpdateKey | None:
    """Return the key in update_id, or None if it is not an update id."""
    match = _UPDATE_ID_PATTERN.fullmatch(update_id)
    return (int(match[1]), int(match[2])) if match else None


def index_keys(updates: Iterable[Update]) -> dict[int, int]:
    """Return the bitmap of the owners of updates for each base round."""
    owners: defaultdict[int, list[int]] = defaultdict(list)
    for update in updates:
        owners[update.base_round].append(update.peer)
    return {base_round: make_bitmap(peer_ids) for base_round, peer_ids in owners.items()}


class Adjustment(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The effect of the limits on one included update."""

    peer: PeerId
    base_round: RoundNumber
    capped_sample_count: int
    clip_factor: float

    @property
    def key(self) -> UpdateKey:
        return self.peer, self.base_round


def get_adjustment(adjustments: Mapping[UpdateKey, Adjustment], update: Update) -> Adjustment:
    """An update that adjustments does not list is neither capped nor clipped."""
    return adjustments.get(update.key) or Adjustment(*update.key, update.sample_count, 1.0)


def compute_weight(adjustment: Adjustment, round_number: int, unchanged_round_count: int) -> float:
    """Return the weight of an update in round_number. unchanged_round_count is that after its base round."""
    staleness = round_number - 1 - adjustment.base_round - unchanged_round_count
    return adjustment.clip_factor * adjustment.capped_sample_count / math.sqrt(1 + staleness)


class Batch(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The sample-weighted mean of updates and nested batches of one base round, summed in that order."""

    updates: tuple[Update, ...] = ()
    batches: "tuple[Batch, ...]" = ()

    def iterate_updates(self) -> Iterator[Update]:
        return chain(self.updates, *map(Batch.iterate_updates, self.batches))


class Rejection(msgspec.Struct, frozen=True, array_like=True):
    update: Update
    reason: str


def compute_chunk_size(model_size: int) -> int:
    """Return the chunk size. A small model has 16 chunks, which bounds the transfer time of one."""
    chunk_size = max(model_size // 64, min(USUAL_CHUNK_BYTES, math.ceil(model_size / 16)))
    return min(MAX_CHUNK_BYTES, max(MIN_CHUNK_BYTES, chunk_size))


class ModelManifest(msgspec.Struct, frozen=True, omit_defaults=True, dict=True):
    """Identifies a safetensors file or a delta, and verifies each chunk of it."""

    sha256: bytes
    size: int
    chunk_size: Annotated[int, msgspec.Meta(ge=1)]
    chunk_digests: tuple[Digest, ...]
    chunk_sizes: tuple[Annotated[int, msgspec.Meta(ge=0)], ...] = ()
    """Of the encoded chunks of a delta, or empty if all are raw. size and chunk_size count decoded bytes."""

    @classmethod
    def from_model(cls, model: Buffer, chunk_size: int | None = None) -> Self:
        chunk_size = chunk_size or compute_chunk_size(len(model))
        digests = tuple(compute_block_digests(model, chunk_size))
        return cls(hashlib.sha256(model).digest(), len(model), chunk_size, digests)

    @classmethod
    def from_chunk_digests(
        cls, size: int, chunk_size: int, digests: tuple[bytes, ...], chunk_sizes: tuple[int, ...] = ()
    ) -> Self:
        """Describe a delta. No peer has all of it yet, so a digest of digests stands in for its SHA-256."""
        is_raw = sum(chunk_sizes) == size
        return cls(
            compute_digest(b"".join(digests)), size, chunk_size, digests, () if is_raw else chunk_sizes
        )

    @cached_property
    def chunk_offsets(self) -> list[int]:
        """The offset of each encoded chunk, and then encoded_size."""
        if self.chunk_sizes:
            return list(accumulate(self.chunk_sizes, initial=0))
        return [*range(0, self.size, self.chunk_size), self.size]

    @property
    def encoded_size(self) -> int:
        return sum(self.chunk_sizes) if self.chunk_sizes else self.size

    @cached_property
    def nonempty_chunks(self) -> int:
        """The bitmap of the chunks that a download requests. An empty chunk of a delta is all-zero."""
        if self.chunk_sizes:
            return make_bitmap(index for index, size in enumerate(self.chunk_sizes) if size)
        return (1 << len(self.chunk_digests)) - 1

    def matches(self, model: Buffer) -> bool:
        return tuple(compute_block_digests(model, self.chunk_size)) == self.chunk_digests


class LastChange(msgspec.Struct, frozen=True, array_like=True):
    round: RoundNumber
    delta: ModelManifest


class ServerStep(msgspec.Struct, frozen=True, array_like=True):
    """The parameters change by rate * mean + momentum * the change of momentum_round, if there is one."""

    rate: float
    momentum: float
    momentum_round: RoundNumber | None
    is_momentum_lost: bool = False
    """No reachable peer had the last change, so momentum_round is None."""


class Record(msgspec.Struct, frozen=True, omit_defaults=True):
    round: RoundNumber
    parent_hash: bytes
    model: ModelManifest
    roster_digest: bytes
    """The digest of the roster after this round, which decides the next one."""
    settled_digest: bytes
    hubs: tuple[PeerId, ...] = ()
    batches: tuple[Batch, ...] = ()
    rejections: tuple[Rejection, ...] = ()
    metrics: dict[str, float] = {}
    live_peers: bytes = msgspec.field(default=b"", name="present")
    """Bitmap of the peers that answered the liveness check. A hint for choosing peers, never a quorum."""
    started: bytes = b""
    """Bitmap of the peers known to have promised or voted in any round so far (rule S7)."""
    promised: bytes = b""
    """Bitmap of the peers that promised in this round, which exposes a store from before that (rule S7)."""
    archived_round_count: int = 0
    """The archive replicas have confirmed every round below this number (rule S9)."""
    unarchived_rounds: tuple[RoundNumber, ...] = ()
    """The exceptions to archived_round_count: rounds below it that are not confirmed yet."""
    ancestry_digest: bytes = b""
    """The digest of the Ancestry up to the parent (rule S11). Empty in round 0, and in store versions 1 and 2."""
    change: SignedChange | None = None
    settled_lists: SettledLists = ()
    """SettledKeys.lists after a prune, which show the keys that no deleted record has settled, or before a replacement
    of the model, which show the keys that it closes. Empty in other records."""
    delta: ModelManifest | None = None
    """The vector whose sum with the parent model is model. Peers keep it only while the round spreads."""
    statistics_age: int = 0
    """The model's statistics are those of this many rounds earlier. See ledger/staleness.py."""
    adjustments: tuple[Adjustment, ...] = ()
    """One for each included update that is capped or clipped."""
    size_history: SizeHistory | None = None
    scales: tuple[LegacyScale, ...] = ()
    """The predecessor of size_history, only in records of store version 2."""
    error_bounds: bytes = b""
    """See codec/error_bounds.py. Empty unless an input of the round is rounded, which makes its precision compact."""
    server_step: ServerStep | None = None
    """None without a delta, or with the default settings."""
    last_change: LastChange | None = None
    """Only a round without a delta passes it on, and only while the fleet has a server_momentum."""
    report: bytes = b""
    """An encoded RoundReport, which only the coordinator and the monitoring decode."""
    unchanged_digest: bytes = b""
    """The digest of the UnchangedRounds up to this one."""
    unchanged_round_counts: dict[RoundNumber, RoundNumber] = {}
    """For the base round of each batch, the number of UnchangedRounds after it, unless that is 0."""
    unencoded_peer_count: RoundNumber = 0
    """The live_peers that store no symbols of round - 2, the round whose copies this record frees (rule S9)."""
    incomplete_peer_count: RoundNumber = 0
    """The live_peers that lack their quota of the symbols of some round before that."""


_record_decoder = msgspec.msgpack.Decoder(Record)


@dataclass(frozen=True)
class EncodedRecord:
    """A record with the bytes that define its hash. They are kept, never encoded again."""

    data: bytes
    hash: bytes
    body: Record

    @classmethod
    def encode(cls, body: Record) -> Self:
        data = msgspec.msgpack.encode(body)
        return cls(data, compute_digest(data), body)

    @classmethod
    def decode(cls, data: bytes) -> Self:
        return cls(data, compute_digest(data), _record_decoder.decode(data))

    @property
    def round(self) -> int:
        return self.body.round

    @cached_property
    def updates(self) -> list[Update]:
        """The included updates."""
        return [update for batch in self.body.batches for update in batch.iterate_updates()]

    @property
    def is_change_only(self) -> bool:
        """Whether a change has closed the round before any update."""
        return bool(self.body.change) and not (self.body.batches or self.body.rejections)

    def get_staleness(self, base_round: int) -> int:
        """Return the number of models between that of base_round, the base of a batch, and this round's."""
        return self.round - 1 - base_round - self.body.unchanged_round_counts.get(base_round, 0)

    @property
    def evaluated_round(self) -> int | None:
        """The round whose model all included updates have as their base, or None if they have different ones."""
        base_rounds = {update.base_round for update in self.updates}
        stalenesses = set(map(self.get_staleness, base_rounds))
        if not self.round or len(stalenesses) > 1:
            return None
        return max(base_rounds) if any(stalenesses) else self.round - 1

    def get_outcome(self, key: UpdateKey) -> tuple[Update, str | None]:
        """Return the update of a key that this record settles, and the reason if it was rejected."""
        included = ((item, None) for item in self.updates if item.peer == key[0] and item.key == key)
        rejected = ((item.update, item.reason) for item in self.body.rejections if item.update.key == key)
        return [*included, *rejected][0]

    @cached_property
    def adjustments(self) -> dict[UpdateKey, Adjustment]:
        return {item.key: item for item in self.body.adjustments}

    @cached_property
    def size_history(self) -> SizeHistory:
        return self.body.size_history or convert_legacy_scales(self.body.scales)

    @cached_property
    def live_peers(self) -> int:
        return decode_bitmap(self.body.live_peers)


@dataclass(frozen=True)
class Commit:
    """A decided record, with a bitmap of the quorum that was seen to vote for it."""

    record: EncodedRecord
    voters: int

    @property
    def round(self) -> int:
        return self.record.round

    @property
    def is_kept_proposal(self) -> bool:
        """Whether a recovery has adopted the record as its parent. It is decided only with that recovery's round."""
        change = self.record.body.change
        return self.round > 0 and not self.voters and not (change and change.decode().timeline)
