"""Models that are stored as a delta: the encoded change of the round, which is added to the parent's model.

Such a model is *derived*. Its *chain* leads from a whole model, the *checkpoint*, over the deltas of later rounds.
A delta file holds the encoded chunks and then a Trailer, so the files of a chain alone rebuild the model, also after
a change of the model's format. See journal/checkpoints.md.
"""

import re
from collections.abc import Collection, Iterable, Sequence
from typing import NamedTuple

import msgspec

from hubfleet.codec.addition import ModelAdder, WrongModelError
from hubfleet.codec.chunks import ChunkCodec
from hubfleet.ledger.record import ModelManifest, RoundNumber
from hubfleet.model.arithmetic import allocate_buffer
from hubfleet.model.header import extract_header
from hubfleet.model.kinds import TensorKinds
from hubfleet.model.layout import Layout
from hubfleet.runtime.buffers import Buffer
from hubfleet.storage.durable import CorruptionError, decode_with_checksum, encode_with_checksum
from hubfleet.store.files import CHECKPOINT_SUFFIX, ModelKey, StoreFiles, format_model_name

MAX_CHAIN_LENGTH = 16
"""Behind a vote or the held round."""
MIN_COMPRESSION_RATIO = 3
"""A larger delta is not stored, so that a chain fits the working space."""
MAX_CATCH_UP_ROUND_COUNT = 128
"""The newest deltas stay for other peers' catch-up, as long as they are smaller than the model in total."""
_DELTA_PATTERN = re.compile(r"(\d{10,15})-([0-9a-f]{64})-([0-9a-f]{64})-(\d+)\.delta")
_CHECKPOINT_PATTERN = re.compile(rf"(\d{{10,15}})-([0-9a-f]{{64}})\{CHECKPOINT_SUFFIX}")


class DeltaStep(msgspec.Struct, frozen=True, array_like=True):
    """States that parent plus delta is model, as a peer has computed."""

    round: RoundNumber
    parent: ModelManifest
    delta: ModelManifest
    """It has no chunks if the round includes no update."""
    model: ModelManifest


def is_small_delta(delta: ModelManifest, model: ModelManifest) -> bool:
    return MIN_COMPRESSION_RATIO * delta.encoded_size <= model.size


class Trailer(msgspec.Struct, frozen=True):
    step: DeltaStep
    kinds: TensorKinds


class DeltaFile(NamedTuple):
    round: int
    sha256: bytes
    parent_sha256: bytes
    size: int
    """Of the encoded chunks."""

    @classmethod
    def from_step(cls, step: DeltaStep) -> "DeltaFile":
        return cls(step.round, step.model.sha256, step.parent.sha256, step.delta.encoded_size)

    @property
    def key(self) -> ModelKey:
        return self.round, self.sha256

    @property
    def parent_key(self) -> ModelKey:
        return self.round - 1, self.parent_sha256

    @property
    def name(self) -> str:
        return format_model_name(*self.key, f"-{self.parent_sha256.hex()}-{self.size}.delta")


class DeltaIndex:
    """The delta files and the checkpoints of removed rounds. No I/O. Invariant: files has every key of derived."""

    def __init__(self, names: Sequence[str] = (), whole_models: Collection[ModelKey] = ()) -> None:
        """names are those in rounds/. whole_models has the models in rounds/ and archive/."""
        self.written: set[DeltaFile] = {
            DeltaFile(int(match[1]), bytes.fromhex(match[2]), bytes.fromhex(match[3]), int(match[4]))
            for match in filter(None, map(_DELTA_PATTERN.fullmatch, names))
        }
        """Those in files, and those that a failed write may have left."""
        self.files = {item.key: item for item in sorted(self.written)}
        self.checkpoints: set[ModelKey] = {
            (int(match[1]), bytes.fromhex(match[2]))
            for match in filter(None, map(_CHECKPOINT_PATTERN.fullmatch, names))
        }
        self.derived: set[ModelKey] = set()
        """The models that have no whole file. The round of one may have been removed."""
        for key, item in self.files.items():
            has_parent = any(
                item.parent_key in keys for keys in (self.derived, self.checkpoints, whole_models)
            )
            if has_parent and key not in whole_models and key not in self.checkpoints:
                self.derived.add(key)

    def list_chain(self, key: ModelKey) -> list[DeltaFile]:
        """Return the deltas after the checkpoint, the oldest first. A whole model has none."""
        chain = []
        while key in self.derived:
            chain.append(self.files[key])
            key = chain[-1].parent_key
        return chain[::-1]

    def list_ancestry(self, key: ModelKey) -> list[DeltaFile]:
        """Return the consecutive deltas that lead to key, the newest first."""
        ancestry = []
        while item := self.files.get(key):
            ancestry.append(item)
            key = item.parent_key
        return ancestry

    def list_checkpoints(self, needed_models: Iterable[ModelKey]) -> set[ModelKey]:
        return {chain[0].parent_key for chain in map(self.list_chain, needed_models) if chain}

    def pop_obsolete_names(
        self, needed_models: Collection[ModelKey], latest_round: int, model_size: int
    ) -> list[str]:
        """Remove the files that neither needed_models nor a catch-up uses from the index."""
        kept = {item for key in needed_models for item in self.list_chain(key)}
        checkpoints = self.list_checkpoints(needed_models)
        self.derived, total_size = {item.key for item in kept}, 0
        for item in sorted(self.files.values(), reverse=True):
            total_size += item.size
            if total_size < model_size and item.round > latest_round - MAX_CATCH_UP_ROUND_COUNT:
                kept.add(item)
        names = [item.name for item in sorted(self.written - kept)]
        names += [
            format_model_name(*key, CHECKPOINT_SUFFIX) for key in sorted(self.checkpoints - checkpoints)
        ]
        self.written, self.files = kept, {item.key: item for item in kept}
        self.checkpoints &= checkpoints
        return names


def write_delta(files: StoreFiles, step: DeltaStep, data: Buffer, kinds: TensorKinds) -> None:
    files.write(DeltaFile.from_step(step).name, [data, encode_with_checksum(Trailer(step, kinds))])


def read_trailer(files: StoreFiles, file: DeltaFile, use_cache: bool = True) -> Trailer:
    trailer = decode_with_checksum(files.read(file.name, file.size, use_cache=use_cache), Trailer)
    if DeltaFile.from_step(trailer.step) != file:
        raise CorruptionError(f"{file.name} holds another delta")
    return trailer


def check_chain(files: StoreFiles, chain: Sequence[DeltaFile], use_cache: bool) -> None:
    """Verify each file against its digests, in constant memory. Every peer gets the same model from the same files."""
    steps = [read_trailer(files, item, use_cache).step for item in chain]
    contents = [(item.name, step.delta) for item, step in zip(chain, steps, strict=True)]
    if use_cache:
        contents.append((format_model_name(*chain[0].parent_key), steps[0].parent))
    else:
        files.check_hash(*chain[0].parent_key)
    for name, manifest in contents:
        files.check_chunks(name, manifest)


def load_model(files: StoreFiles, key: ModelKey, manifest: ModelManifest) -> memoryview:
    """Return a verified whole model, writable."""
    name, model = format_model_name(*key), allocate_buffer(manifest.size)
    for offset, chunk in zip(manifest.chunk_offsets, files.iterate_chunks(name, manifest), strict=False):
        model[offset : offset + len(chunk)] = chunk
    if files.read(name, manifest.size, 1):
        raise CorruptionError(f"the file exceeds {manifest.size} bytes")
    return model


def rebuild_model(files: StoreFiles, chain: Sequence[DeltaFile]) -> memoryview:
    """Return the verified model at the end of chain, writable. It needs the memory of one model."""
    trailers = [read_trailer(files, item) for item in chain]
    model, kinds = load_model(files, chain[0].parent_key, trailers[0].step.parent), trailers[-1].kinds
    layout = Layout(extract_header(model), kinds.statistics, kinds.ties)
    try:
        for item, step in ((item, trailer.step) for item, trailer in zip(chain, trailers, strict=True)):
            if step.delta.chunk_digests:
                codec, adder = (
                    ChunkCodec(layout, step.delta.chunk_size),
                    ModelAdder(layout, model, step.round, is_verified=False),
                )
                for index, chunk in enumerate(files.iterate_chunks(item.name, step.delta)):
                    if len(chunk):
                        adder.add_range(index * codec.chunk_size, codec.decode(index, chunk))
                adder.finish()
    except (ValueError, WrongModelError) as error:
        raise CorruptionError(f"cannot add a delta: {error}") from error
    if not trailers[-1].step.model.matches(model):
        raise CorruptionError("the checkpoint plus the deltas is another model")
    return model
