"""The names of the files in rounds/ and archive/, and the operations on them. All block, so call them in Disk.run.

A whole model moves only from rounds/ to archive/, and from either to its checkpoint name. A read tries the three in
that order, so it needs no lock.
"""

import hashlib
import itertools
import re
from collections.abc import Callable, Collection, Iterator
from contextlib import suppress
from typing import TypeAlias

from hubfleet.ledger.record import MAX_CHUNK_BYTES, ModelManifest
from hubfleet.runtime.buffers import Buffer, compute_digest
from hubfleet.storage.disk import Disk, ResultT
from hubfleet.storage.durable import (
    TEMPORARY_SUFFIX,
    CorruptionError,
    clean_directory,
    stage_replacement,
    suppress_read_only,
)

RECENT_DIRECTORY = "rounds"
ARCHIVE_DIRECTORY = "archive"
ABANDONED_DIRECTORY = "abandoned"
UNPROVEN_DIRECTORY = f"{ABANDONED_DIRECTORY}/unproven"
PROBE_PATH = f"{RECENT_DIRECTORY}/probe{TEMPORARY_SUFFIX}"
CHUNKED_PATH = f"{RECENT_DIRECTORY}/chunks{TEMPORARY_SUFFIX}"
MODEL_SUFFIX = ".safetensors"
CHECKPOINT_SUFFIX = ".checkpoint"
"""Of a whole model whose round has been removed, and to which the deltas of later rounds are still added."""
NAME_PATTERN = re.compile(r"(\d{10,15})(?:\.record|-([0-9a-f]{64})\.safetensors)")

ModelKey: TypeAlias = tuple[int, bytes]
"""A round and a SHA-256."""


def format_record_name(round_number: int) -> str:
    return f"{round_number:010d}.record"


def format_model_name(round_number: int, sha256: bytes, suffix: str = MODEL_SUFFIX) -> str:
    return f"{round_number:010d}-{sha256.hex()}{suffix}"


def _format_checkpoint_path(model_name: str) -> str:
    return f"{RECENT_DIRECTORY}/{model_name.removesuffix(MODEL_SUFFIX)}{CHECKPOINT_SUFFIX}"


def _access_file(name: str, access: Callable[[str], ResultT]) -> ResultT:
    with suppress(FileNotFoundError):
        return access(f"{RECENT_DIRECTORY}/{name}")
    try:
        return access(f"{ARCHIVE_DIRECTORY}/{name}")
    except FileNotFoundError:
        with suppress(FileNotFoundError):
            if name.endswith(MODEL_SUFFIX):
                return access(_format_checkpoint_path(name))
        raise


class StoreFiles:
    def __init__(self, disk: Disk) -> None:
        self._disk = disk

    def list_names(self, directory: str) -> list[str]:
        try:
            return self._disk.list_directory(directory)
        except FileNotFoundError:
            return []

    def remove_partial_files(self, check_record: Callable[[int, bytes], object]) -> None:
        """Create the directories, and remove what an interrupted write left or a restored file replaces."""

        def is_intact(directory: str, match: re.Match[str]) -> bool:
            try:
                content = self._disk.read(f"{directory}/{match[0]}")
                if match[2]:
                    return hashlib.sha256(content).hexdigest() == match[2]
                check_record(int(match[1]), content)
            except (OSError, ValueError):
                return False
            return True

        for directory in (RECENT_DIRECTORY, ARCHIVE_DIRECTORY):
            clean_directory(self._disk, directory)
        names = set(self.list_names(ARCHIVE_DIRECTORY)).intersection(self.list_names(RECENT_DIRECTORY))
        for match in filter(None, map(NAME_PATTERN.fullmatch, sorted(names))):
            # read prefers the file in rounds/, and move_to_archive would replace the other with it.
            if not is_intact(RECENT_DIRECTORY, match) and is_intact(ARCHIVE_DIRECTORY, match):
                self._disk.remove(f"{RECENT_DIRECTORY}/{match[0]}")

    def sync_directories(self) -> None:
        """A killed process may have left names that are visible but not yet durable."""
        for directory in (RECENT_DIRECTORY, ARCHIVE_DIRECTORY):
            with suppress(FileNotFoundError):
                self._disk.sync_directory(directory)

    def sync_archived(self, names: list[str]) -> bool:
        """Return whether any of names is in archive/."""
        is_found = False
        for name in names:
            with suppress(FileNotFoundError), suppress_read_only():
                self._disk.sync_file(f"{ARCHIVE_DIRECTORY}/{name}")
                is_found = True
        return is_found

    def sync_recent(self, name: str) -> None:
        with suppress(FileNotFoundError):
            self._disk.sync_file(f"{RECENT_DIRECTORY}/{name}")
        self.sync_directories()

    def read(self, name: str, offset: int = 0, size: int | None = None, use_cache: bool = True) -> bytes:
        def read_path(path: str) -> bytes:
            if not use_cache:
                self._disk.evict_cache(path)
            return self._disk.read(path, offset, size)

        return _access_file(name, read_path)

    def get_version(self, name: str) -> str:
        return _access_file(name, self._disk.get_version)

    def list_linked_rounds(self, key: ModelKey, rounds: list[int]) -> list[int]:
        """Return those of rounds whose model is known to be a hard link to the file of key."""
        versions = {}
        for number in (key[0], *rounds):
            with suppress(OSError):
                versions[number] = self.get_version(format_model_name(number, key[1]))
        return [
            number for number in rounds if number in versions and versions[number] == versions.get(key[0])
        ]

    def read_change_times(self, rounds: list[int]) -> dict[int, int]:
        """Return the change time of each record of rounds that is accessible in archive/."""
        times = {}
        for number in rounds:
            with suppress(OSError):
                times[number] = self._disk.get_change_time(
                    f"{ARCHIVE_DIRECTORY}/{format_record_name(number)}"
                )
        return times

    def read_durably(self, name: str, read: Callable[[], ResultT]) -> ResultT:
        """Call read, which evicts the cache, and then sync the file if it is in archive/: a `cp` may end during read.

        Dirty pages are not evicted. After a failed fsync they are, so a second read shows what the device holds.
        """
        result = read()
        try:
            if self.sync_archived([name]):
                self._disk.sync_directory(ARCHIVE_DIRECTORY)
        except OSError:
            return read()
        return result

    def iterate_chunks(self, name: str, manifest: ModelManifest) -> Iterator[Buffer]:
        """Yield each verified chunk of a file that starts with those of manifest. Raises CorruptionError."""
        offsets, data = manifest.chunk_offsets, memoryview(b"")
        for (start, stop), digest in zip(itertools.pairwise(offsets), manifest.chunk_digests, strict=True):
            if len(data) < stop - start:
                data = memoryview(self.read(name, start, max(stop - start, MAX_CHUNK_BYTES)))
            chunk, data = data[: stop - start], data[stop - start :]
            if compute_digest(chunk) != digest:
                raise CorruptionError("hash mismatch")
            yield chunk

    def check_chunks(self, name: str, manifest: ModelManifest) -> None:
        for _ in self.iterate_chunks(name, manifest):
            pass

    def check_hash(self, round_number: int, sha256: bytes) -> None:
        """Check a whole model on the device against the hash in its name, in constant memory."""
        name = format_model_name(round_number, sha256)

        def hash_file() -> None:
            hasher, offset = hashlib.sha256(), 0
            while data := self.read(name, offset, MAX_CHUNK_BYTES, use_cache=offset > 0):
                hasher.update(data)
                offset += len(data)
            if hasher.digest() != sha256:
                raise CorruptionError("hash mismatch")

        self.read_durably(name, hash_file)

    def write(self, name: str, parts: list[Buffer]) -> None:
        """Replace a file in rounds/ durably."""
        with stage_replacement(self._disk, f"{RECENT_DIRECTORY}/{name}") as temporary_path:
            self._disk.create(temporary_path)
            self._disk.write(temporary_path, 0, parts)

    def write_model(self, key: ModelKey, model: Buffer, source_rounds: list[int]) -> None:
        """Like write, but make a hard link if one of source_rounds has an intact whole file of the same model."""
        name = format_model_name(*key)
        for source_round in source_rounds:
            for directory in (RECENT_DIRECTORY, ARCHIVE_DIRECTORY):
                with suppress(OSError), stage_replacement(self._disk, f"{RECENT_DIRECTORY}/{name}") as path:
                    self._disk.link(f"{directory}/{format_model_name(source_round, key[1])}", path)
                    self.check_hash(source_round, key[1])
                    return
        self.write(name, [model])

    def write_chunk(self, offset: int, chunk: Buffer) -> None:
        """Write a part of CHUNKED_PATH. The one at offset 0 comes first."""
        if not offset:
            self._disk.create(CHUNKED_PATH)
        self._disk.write(CHUNKED_PATH, offset, [chunk])

    def finish_chunks(self, name: str) -> None:
        """Like write, with the content of CHUNKED_PATH."""
        with stage_replacement(self._disk, f"{RECENT_DIRECTORY}/{name}") as temporary_path:
            self._disk.rename(CHUNKED_PATH, temporary_path)

    def write_probe(self) -> None:
        try:
            self._disk.create(PROBE_PATH)
            self._disk.write(PROBE_PATH, 0, [b"probe"])
            self._disk.sync_file(PROBE_PATH)
            self._disk.sync_directory(RECENT_DIRECTORY)
        finally:
            self._disk.remove(PROBE_PATH)

    def move_to_archive(self, names: list[str], removed_names: list[str]) -> None:
        for name in names:
            try:
                self._disk.rename(f"{RECENT_DIRECTORY}/{name}", f"{ARCHIVE_DIRECTORY}/{name}")
            except FileNotFoundError:
                self._disk.get_identity(f"{ARCHIVE_DIRECTORY}/{name}")  # Raises unless already moved.
        for name, directory in itertools.product(removed_names, (RECENT_DIRECTORY, ARCHIVE_DIRECTORY)):
            self._disk.remove(f"{directory}/{name}")
        self._disk.sync_directory(ARCHIVE_DIRECTORY)
        self._disk.sync_directory(RECENT_DIRECTORY)

    def link_unproven_rounds(self) -> None:
        for directory, parent in ((ABANDONED_DIRECTORY, "."), (UNPROVEN_DIRECTORY, ABANDONED_DIRECTORY)):
            self._disk.make_directory(directory)
            self._disk.sync_directory(parent)
        for directory in (RECENT_DIRECTORY, ARCHIVE_DIRECTORY):
            for name in filter(NAME_PATTERN.fullmatch, self._disk.list_directory(directory)):
                with suppress(FileExistsError, FileNotFoundError):
                    self._disk.link(f"{directory}/{name}", f"{UNPROVEN_DIRECTORY}/{name}")
        self._disk.sync_directory(UNPROVEN_DIRECTORY)

    def remove(self, names: list[str], checkpoint_names: Collection[str] = ()) -> None:
        """Remove names, but give each whole model in checkpoint_names its checkpoint name instead."""
        # A move whose fsync failed leaves files in archive/ that the index has under rounds/.
        for directory, name in itertools.product((RECENT_DIRECTORY, ARCHIVE_DIRECTORY), names):
            path = f"{directory}/{name}"
            if name in checkpoint_names:
                with suppress(FileNotFoundError):
                    self._disk.rename(path, _format_checkpoint_path(name))
                    if (
                        directory == ARCHIVE_DIRECTORY
                    ):  # The new name must be durable before the old one ends.
                        self._disk.sync_directory(RECENT_DIRECTORY)
                        self._disk.remove(path)  # rename keeps both names if they are links to one file.
            else:
                self._disk.remove(path)
