"""Models that are stored as a delta: the encoded change of the round, which is added to the parent's model.

Such a model is *derived*. Its *chain* leads from a whole model, the *checkpoint*, over the deltas of later rounds.
A delta file holds the encoded chunks and then a Trailer, so the files of a chain alone rebuild the model, also after
a change of the model's format. See journal/checkpoints.md.
"""

import re
from collections.abc import Callable, Collection, Iterable, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from hubfleet.codec.addition import ModelAdder, WrongModelError
from hubfleet.codec.chunks import ChunkCodec
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.record import ModelManifest, RoundNumber
from hubfleet.model.header import extract_header
from hubfleet.model.kinds import TensorKinds
from hubfleet.model.layout import Layout
from hubfleet.storage.durable import CorruptionError, decode_with_checksum
from hubfleet.store.files import CHECKPOINT_SUFFIX, ModelKey, StoreFiles, format_model_name

MAX_CHAIN_LENGTH = 16
"""Behind a vote or the held round."""
CHECKPOINT_INTERVAL = MAX_CHAIN_LENGTH - 1  # A checkpoint may take until the next round's vote.
SHORT_CHECKPOINT_INTERVAL = 2
"""While disk space is short. The deltas, the next checkpoint and the stable path then need under 3 free models."""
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
        self, needed_models: Collection[ModelKey], ledger: Ledger, serves_catch_up: bool
    ) -> list[str]:
        """Remove the files that neither needed_models, the server momentum nor a catch-up uses from the index."""
        latest, last_change = ledger.record, ledger.last_change
        kept = {item for key in needed_models for item in self.list_chain(key)}
        checkpoints = self.list_checkpoints(needed_models)
        self.derived, total_size = {item.key for item in kept}, 0
        for item in sorted(self.files.values(), reverse=True):
            if ledger.roster.settings.server_momentum and item.round > latest.round:
                kept.add(item)  # It may commit.
            if last_change and item.key == (last_change.round, latest.body.model.sha256):
                kept.add(item)  # The empty rounds since then have its model.
            total_size += item.size
            is_recent = item.round > latest.round - MAX_CATCH_UP_ROUND_COUNT
            if serves_catch_up and is_recent and total_size < latest.body.model.size:
                kept.add(item)
        names = [item.name for item in sorted(self.written - kept)]
        names += [
            format_model_name(*key, CHECKPOINT_SUFFIX) for key in sorted(self.checkpoints - checkpoints)
        ]
        self.written, self.files = kept, {item.key: item for item in kept}
        self.checkpoints &= checkpoints
        return names


def read_trailer(files: StoreFiles, file: DeltaFile, use_cache: bool = True) -> Trailer:
    trailer = decode_with_checksum(files.read(file.name, file.size, use_cache=use_cache), Trailer)
    if DeltaFile.from_step(trailer.step) != file:
        raise CorruptionError(f"{file.name} holds another delta")
    return trailer


def _check_chain(
    files: StoreFiles,
    key: ModelKey,
    chain: Sequence[DeltaFile],
    known: Collection[str],
    check_checkpoint: Callable[[ModelKey], None],
    use_cache: bool,
) -> list[str]:
    """Return the name and version of each file of a model, and verify those that are not in known."""
    checkpoint_key = chain[0].parent_key if chain else key
    names = format_model_name(*checkpoint_key), *(item.name for item in chain)
    versions = [name + files.get_version(name) for name in names]
    if versions[0] not in known:
        check_checkpoint(checkpoint_key)
    for item, version in zip(chain, versions[1:], strict=True):
        if version not in known:
            check_delta(files, item, use_cache)
    return versions


def check_device(
    files: StoreFiles, key: ModelKey, chain: Sequence[DeltaFile], known: Collection[str] = ()
) -> list[str]:
    """Verify what the device holds of a model, in constant memory. The same files always give the same model."""
    return _check_chain(files, key, chain, known, lambda item: files.check_hash(*item), use_cache=False)


def check_delta(files: StoreFiles, file: DeltaFile, use_cache: bool = False) -> None:
    files.check_chunks(file.name, read_trailer(files, file, use_cache).step.delta)


def check_digests(
    files: StoreFiles,
    key: ModelKey,
    manifest: ModelManifest,
    chain: Sequence[DeltaFile],
    known: Collection[str],
) -> list[str]:
    """Like check_device, through the page cache."""

    def check_checkpoint(checkpoint_key: ModelKey) -> None:
        expected = read_trailer(files, chain[0]).step.parent if chain else manifest
        files.check_chunks(format_model_name(*checkpoint_key), expected)

    return _check_chain(files, key, chain, known, check_checkpoint, use_cache=True)


def load_model(
    files: StoreFiles, key: ModelKey, manifest: ModelManifest, chain: Sequence[DeltaFile]
) -> memoryview:
    """Return a verified model, writable. It needs the memory of one model."""
    if chain:
        return _rebuild_model(files, manifest, chain)
    name, model = format_model_name(*key), np.empty(manifest.size, np.uint8)
    for offset, chunk in zip(manifest.chunk_offsets, files.iterate_chunks(name, manifest), strict=False):
        model[offset : offset + len(chunk)] = np.frombuffer(
            chunk, np.uint8
        )  # Releases the GIL during page faults.
    if files.read(name, manifest.size, 1):
        raise CorruptionError(f"the file exceeds {manifest.size} bytes")
    return model.data


def _rebuild_model(files: StoreFiles, manifest: ModelManifest, chain: Sequence[DeltaFile]) -> memoryview:
    """A replacement of a model by its own bytes can change the kinds within a chain."""
    model = load_model(files, chain[0].parent_key, read_trailer(files, chain[0]).step.parent, ())
    layout, kinds = None, None
    try:
        for item in chain:
            trailer = read_trailer(files, item)
            if not (delta := trailer.step.delta).chunk_digests:
                continue
            if layout is None or trailer.kinds != kinds:
                kinds = trailer.kinds
                layout = Layout(extract_header(model), kinds.statistics, kinds.ties)
            codec = ChunkCodec(layout, delta.chunk_size)
            adder = ModelAdder(layout, model, item.round, is_verified=False)
            for index, chunk in enumerate(files.iterate_chunks(item.name, delta)):
                if len(chunk):
                    adder.add_range(index * delta.chunk_size, codec.decode(index, chunk))
            adder.finish()
    except (ValueError, WrongModelError) as error:
        raise CorruptionError(f"cannot add a delta: {error}") from error
    if not manifest.matches(model):
        raise CorruptionError("the checkpoint plus the deltas is another model")
    return model
