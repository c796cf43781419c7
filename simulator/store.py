"""Reads a peer's store from outside. The only module that knows the names and formats of its files."""

import hashlib
import json
import re
from collections.abc import Iterable
from contextlib import suppress
from functools import lru_cache
from itertools import pairwise

from hubfleet.aggregation.manifest import Manifest
from hubfleet.archive.symbol_file import SymbolFile
from hubfleet.codec.chunks import ChunkCodec
from hubfleet.model.arithmetic import (
    add_values,  # Bound here, so that no arithmetic fault reaches the checkers.
)
from hubfleet.model.header import extract_header
from hubfleet.model.layout import Layout
from hubfleet.runtime.buffers import DIGEST_SIZE
from hubfleet.storage.durable import decode_with_checksum
from hubfleet.store.deltas import Trailer
from simulator.filesystem import FileSystem
from simulator.inode import Inode

STATE_PATH = "state"
CHANGES_PATH = "changes"
STABLE_PATH = "model.safetensors"
DESCRIPTION_PATH = "model.json"
VECTOR_PREFIXES = ("scratch/", "updates/")
"""No vote and no report depends on these files."""
PREFIXES = (*VECTOR_PREFIXES, "rounds/", "archive/", STATE_PATH, CHANGES_PATH, STABLE_PATH)

_ROUND_DIRECTORIES = ("rounds", "archive")
_MODEL_SUFFIX_PATTERN = r"(?:\.safetensors|\.checkpoint|-[0-9a-f]{64}-[0-9]+\.delta)"
_MODEL_PATH_PATTERN = re.compile(r"(?:rounds|archive)/([0-9]{10})-([0-9a-f]{64})" + _MODEL_SUFFIX_PATTERN)
_SYMBOL_PATH_PATTERN = re.compile(r"symbols/([0-9]{10})-([0-9]+)\.symbols")


def get_model_paths(round_number: int, model_hash: str) -> list[str]:
    return [f"{directory}/{round_number:010}-{model_hash}.safetensors" for directory in _ROUND_DIRECTORIES]


def list_model_paths(paths: Iterable[str], round_number: int, model_hash: str) -> list[str]:
    """Return those of paths that store the model: whole, as a checkpoint or as a delta."""
    name = f"/{round_number:010}-{model_hash}"
    return sorted(path for path in paths if name in path and parse_model_path(path))


def get_record_paths(round_number: int) -> list[str]:
    return [f"{directory}/{round_number:010}.record" for directory in _ROUND_DIRECTORIES]


def get_update_path(update_id: str) -> str:
    return f"updates/{update_id}"


def find_update_padding(data: bytes) -> range:
    """Return the offsets between the encoded chunks of an update's file and its manifest, which no peer reads."""
    for offset in range(0, len(data), 4):
        if DIGEST_SIZE < (size := int.from_bytes(data[offset : offset + 4], "little")) < len(data) - offset:
            with suppress(OSError, ValueError):
                sizes = decode_with_checksum(data[offset + 4 : offset + 4 + size], Manifest).chunk_sizes
                return range(sum(sizes) if sizes else offset, offset)
    return range(0)


def parse_model_path(path: str) -> tuple[int, str] | None:
    """Return the round number and the model hash in path, or None if it is not a model file."""
    match = _MODEL_PATH_PATTERN.fullmatch(path)
    return (int(match[1]), match[2]) if match else None


def parse_round(path: str) -> int:
    """Return the round of a record, a model or a symbol file."""
    return int(path.partition("/")[2][:10])


def is_symbol_path(path: str) -> bool:
    return _SYMBOL_PATH_PATTERN.fullmatch(path) is not None


def count_symbols(files: FileSystem) -> dict[int, int]:
    """Return the number of durable symbols of each round."""
    names = files.list_directory("symbols") if files.find_inode("symbols") else ()
    matches = filter(None, (_SYMBOL_PATH_PATTERN.fullmatch(f"symbols/{name}") for name in names))
    return dict(sorted((int(match[1]), int(match[2])) for match in matches if files.read_durable(match[0])))


def count_record_symbols(files: FileSystem) -> dict[int, int]:
    """Return the number of durable symbols of each record, in the file of its round or in a segment."""
    counts = count_symbols(files)
    for path in list_segment_paths(files):
        with suppress(OSError, ValueError):
            for file in decode_with_checksum(files.read_durable(path) or b"", list[SymbolFile]):
                count = len(file.symbols) // -(-file.payload_sizes[0] // 1024)
                counts[file.round] = max(count, counts.get(file.round, 0))
    return counts


def list_segment_paths(files: FileSystem) -> list[str]:
    names = files.list_directory("symbols") if files.find_inode("symbols") else ()
    return [f"symbols/{name}" for name in sorted(names) if name.endswith(".records")]


def has_model_sized_content(path: str) -> bool:
    """Return whether path is a model or a vector, whose true size FleetConfig.byte_scale gives."""
    return path.startswith(VECTOR_PREFIXES) or any(
        suffix in path for suffix in (".safetensors", ".checkpoint", ".delta", ".symbols")
    )


def list_state_inodes(files: FileSystem) -> list[Inode]:
    """Return the state file, and its predecessor until the peer has retired that."""
    return [inode for path, inode in files.get_files().items() if path.startswith(STATE_PATH)]


def count_ledger_bytes(files: FileSystem, pruned_round_count: int) -> int:
    """Return the size of the records that a prune has kept, and of their symbols and the change log while replaced."""
    paths = [path for number in range(pruned_round_count) for path in get_record_paths(number)]
    inodes = map(files.find_inode, [*paths, *2 * [CHANGES_PATH, *list_segment_paths(files)]])
    return sum(len(inode.data) for inode in inodes if inode)


def read_description(files: FileSystem) -> tuple[int, str] | None:
    """Return the round and the model hash that describe the stable path."""
    with suppress(AttributeError, ValueError, KeyError):
        description = json.loads(bytes(files.find_inode(DESCRIPTION_PATH).data))
        return description["round"], description["model_hash"]
    return None


def list_archive_paths(files: FileSystem) -> list[str]:
    return [path for path in files.get_files() if path.startswith("archive/")]


def has_other_archive_copies(files: FileSystem, others: list[FileSystem]) -> bool:
    return all(any(other.read_durable(path) for other in others) for path in list_archive_paths(files))


@lru_cache(maxsize=32)
def hash_model(model: bytes) -> str:
    return hashlib.sha256(model).hexdigest()


def read_durable_chain(files: FileSystem, round_number: int, model_hash: str) -> tuple[bytes, int] | None:
    """Return the model that the durable files alone yield, and how many deltas that takes."""
    prefix = f"{round_number:010}-{model_hash}"
    for path in (*get_model_paths(round_number, model_hash), f"rounds/{prefix}.checkpoint"):
        if (data := files.read_durable(path)) and hash_model(data) == model_hash:
            return data, 0
    for name in files.list_directory("rounds") if files.find_inode("rounds") else ():
        if (
            name.startswith(prefix)
            and name.endswith(".delta")
            and (data := files.read_durable(f"rounds/{name}"))
        ):
            _, _, parent_hash, size = name.removesuffix(".delta").split("-")
            parent = read_durable_chain(files, round_number - 1, parent_hash)
            model = parent and _add_delta(parent[0], data, int(size))
            if parent and model and hash_model(model) == model_hash:
                return model, parent[1] + 1
    return None


@lru_cache(maxsize=256)
def _add_delta(parent: bytes, content: bytes, size: int) -> bytes | None:
    """Return None if the content of the delta file is damaged."""
    try:
        trailer, model = decode_with_checksum(content[size:], Trailer), bytearray(parent)
        layout = Layout(extract_header(parent), trailer.kinds.statistics, trailer.kinds.ties)
        if not (manifest := trailer.step.delta).chunk_digests:
            return parent
        codec, bounds = ChunkCodec(layout, manifest.chunk_size), pairwise(manifest.chunk_offsets)
        vector = b"".join(
            codec.decode(index, content[start:stop]) for index, (start, stop) in enumerate(bounds)
        )
        for values, delta, first_index in layout.iterate_pairs(model, 0, vector):
            add_values(values.copy(), delta, values, trailer.step.round, first_index)
    except (OSError, ValueError):
        return None
    layout.finish_addition(model, layout.list_statistics(parent))
    return bytes(model)


def read_durable_model(files: FileSystem, round_number: int, model_hash: str) -> bytes | None:
    chain = read_durable_chain(files, round_number, model_hash)
    return chain[0] if chain else None


def has_durable_model(files: FileSystem, round_number: int, model_hash: str) -> bool:
    return read_durable_model(files, round_number, model_hash) is not None


def has_durable_record(files: FileSystem, round_number: int) -> bool:
    paths = get_record_paths(round_number)
    return any(files.read_durable(path) and not files.get_file(path).is_corrupt for path in paths)
