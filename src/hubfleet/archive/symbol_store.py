"""This peer's symbols on its disk, in checksummed files under symbols/.

A round with a model has a file of its own. Once the model is pruned or has expired, the symbols of the record move
into a *segment*, one file for SEGMENT_ROUND_COUNT consecutive rounds, since a block and an inode for each round would
fill the disk of a fleet that keeps few models. The round's file is deleted only after its segment is durable, unless
the segment needs its space.
"""

import asyncio
import itertools
import logging
import re
from array import array
from collections.abc import Callable, Collection
from contextlib import suppress
from functools import partial

from hubfleet.archive.pruning import list_pruned_rounds
from hubfleet.archive.symbol_file import SYMBOL_DIRECTORY, SymbolFile, decode_file
from hubfleet.context import PeerContext
from hubfleet.errors import ConfigurationError
from hubfleet.runtime.buffers import Buffer
from hubfleet.storage.disk import is_out_of_space
from hubfleet.storage.durable import (
    CorruptionError,
    clean_directory,
    decode_with_checksum,
    encode_with_checksum,
    is_damage,
    replace_file,
)
from hubfleet.store.round_store import RoundStore

logger = logging.getLogger(__name__)

SEGMENT_ROUND_COUNT = 256
"""Part of the store format. A segment is rewritten for each round that it gains, and has up to about 200 kB."""
_NAME_PATTERN = re.compile(r"(\d{10,15})-([1-9]\d{0,3})\.symbols")
_SEGMENT_PATTERN = re.compile(r"(\d{10,15})\.records")


def get_segment(round_number: int) -> int:
    """Return the first round of the segment of round_number, which identifies it."""
    return round_number - round_number % SEGMENT_ROUND_COUNT


def _format_path(round_number: int, symbol_count: int) -> str:
    return f"{SYMBOL_DIRECTORY}/{round_number:010d}-{symbol_count}.symbols"


def _format_segment_path(segment: int) -> str:
    return f"{SYMBOL_DIRECTORY}/{segment:010d}.records"


class SymbolStore:
    def __init__(self, context: PeerContext, store: RoundStore) -> None:
        self.file_counts: dict[int, int] = {}
        """For each round with a file, the symbol count in its name."""
        self.segment_counts: dict[int, array[int]] = {}
        """For each segment on disk, the symbol count of each of its rounds, as of the latest read or write."""
        self.loss_count = 0
        """Rises whenever get_count falls for a round that needs its symbols."""
        self._suspect_rounds: set[int] = set()
        """Their files do not count until verify succeeds. They stay, since an error may be transient."""
        self._context = context
        self._disk = context.disk
        self._store = store
        self._has_directory = False
        self._lock = asyncio.Lock()

    def get_count(self, round_number: int, needs_model: bool = True) -> int:
        """Without needs_model, return the number of symbols of the record."""
        count = 0 if round_number in self._suspect_rounds else self.file_counts.get(round_number, 0)
        counts = None if needs_model else self.segment_counts.get(get_segment(round_number))
        return max(count, counts[round_number % SEGMENT_ROUND_COUNT]) if counts else count

    def get_retained_count(self, round_number: int) -> int:
        """Return the number of symbols of what the fleet retains of round_number."""
        return self.get_count(round_number, not self._context.ledger.is_pruned(round_number))

    def _list_names(self, pattern: re.Pattern[str]) -> list[tuple[int, ...]]:
        """Return the numbers in each name that matches pattern, in ascending order. Blocks."""
        with suppress(FileNotFoundError):
            matches = map(pattern.fullmatch, self._disk.list_directory(SYMBOL_DIRECTORY))
            return sorted(tuple(map(int, match.groups())) for match in matches if match)
        return []

    async def load(self) -> None:
        """If a crash has left two files of a round, the one with more symbols counts. Raises OSError."""
        files, segments = await self._disk.run(
            lambda: (self._list_names(_NAME_PATTERN), self._list_names(_SEGMENT_PATTERN))
        )
        self.file_counts = {file[0]: file[1] for file in files}
        # The file of a round that the ledger lacks may belong to another branch.
        self._suspect_rounds = {number for number in self.file_counts if number > self._context.ledger.round}
        for (segment,) in segments:
            self._index_segment(segment, ())
            await self.verify_segment(segment)

    async def _write_file(self, path: str, build_content: Callable[[], Buffer]) -> None:
        """The caller has _lock. Raises OSError."""
        disk = self._disk

        def write_file() -> None:
            if not self._has_directory:
                clean_directory(disk, SYMBOL_DIRECTORY)
                disk.sync_directory(".")
            self._has_directory = False  # After an error, the directory may be gone.
            replace_file(disk, path, build_content())
            self._has_directory = True

        try:
            await self._store.run_on_disk(write_file)
        except OSError as error:
            self._context.write_failures.record_failure(SYMBOL_DIRECTORY, error)
            raise
        self._context.write_failures.record_success(SYMBOL_DIRECTORY)

    async def save(self, round_number: int, symbol_count: int, content: Buffer) -> None:
        """Raises OSError."""
        async with self._lock:
            if symbol_count > self.get_count(round_number):
                await self._replace_round_file(round_number, symbol_count, content)

    async def truncate(self, round_number: int, symbol_count: int) -> None:
        """Keep at most symbol_count symbols of round_number. Raises OSError."""

        def build_content() -> Buffer:
            return encode_with_checksum(self._read_file(round_number).truncate(symbol_count))

        async with self._lock:
            if symbol_count < self.get_count(round_number):
                content = await self._store.run_on_disk(build_content)
                await self._replace_round_file(round_number, symbol_count, content)

    async def _replace_round_file(self, round_number: int, symbol_count: int, content: Buffer) -> None:
        await self._write_file(_format_path(round_number, symbol_count), lambda: content)
        old_count = self.file_counts.get(round_number, symbol_count)
        self.file_counts[round_number] = symbol_count
        self._suspect_rounds.discard(round_number)
        if old_count != symbol_count:
            await self._store.run_on_disk(partial(self._disk.remove, _format_path(round_number, old_count)))

    async def save_record_symbols(self, segment: int, files: Collection[SymbolFile]) -> None:
        """Add files, which have no model, to segment. Raises OSError."""
        async with self._lock:
            try:
                stored = await self._store.run_on_disk(partial(self._read_segment, segment))
            except OSError as error:
                if not is_damage(error):
                    raise
                stored = []
            by_count = sorted([*stored, *files], key=lambda file: file.symbol_count)
            merged = list({file.round: file for file in by_count}.values())
            await self._write_file(_format_segment_path(segment), partial(encode_with_checksum, merged))
            self._index_segment(segment, merged)

    def _index_segment(self, segment: int, files: Collection[SymbolFile]) -> None:
        ledger, counts = self._context.ledger, array("H", [0]) * SEGMENT_ROUND_COUNT
        for file in files:
            # A round that the ledger lacks may belong to another branch.
            counts[file.round - segment] = file.symbol_count if file.round <= ledger.round else 0
        old_counts = self.segment_counts.get(segment, counts)
        self.loss_count += any(new < old for new, old in zip(counts, old_counts, strict=True))
        self.segment_counts[segment] = counts

    def _read_segment(self, segment: int) -> list[SymbolFile]:
        """Return the entries on the device, except those of deleted records and of another branch. Blocks."""
        ledger, path = self._context.ledger, _format_segment_path(segment)
        self._disk.evict_cache(path)
        try:
            files = decode_with_checksum(self._disk.read(path), list[SymbolFile])
        except ConfigurationError as error:
            raise CorruptionError(str(error)) from error
        if any((get_segment(file.round), file.owner) != (segment, self._context.peer_id) for file in files):
            raise CorruptionError("the symbols are those of another segment or another peer")
        return [
            file
            for file in files
            if file.round >= ledger.roster.oldest_record_round
            and not ledger.is_conflicting(file.round, file.record_hash)
        ]

    def _read_file(self, round_number: int) -> SymbolFile:
        """Return the file of round_number on the device. Blocks."""
        path = _format_path(round_number, self.file_counts.get(round_number, 0))
        self._disk.evict_cache(path)
        return decode_file(self._context, self._disk.read(path), round_number, self._context.peer_id)

    async def read_range(self, round_number: int, offset: int, size: int) -> bytes:
        """Return bytes that the caller must verify. Raises OSError."""
        path = _format_path(round_number, self.file_counts.get(round_number, 0))
        return await self._store.run_on_disk(lambda: self._disk.read(path, offset, size))

    async def read_record_symbols(self, round_number: int) -> Buffer:
        """Return the content of a file with the symbols of the record alone. Raises OSError."""

        def read_symbols() -> SymbolFile:
            if self.get_count(round_number) == self.get_count(round_number, needs_model=False):
                return self._read_file(round_number).remove_model()
            for file in self._read_segment(get_segment(round_number)):
                if file.round == round_number:
                    return file
            raise FileNotFoundError(f"the segment has no symbols of round {round_number}")

        async with self._lock:
            return encode_with_checksum(await self._store.run_on_disk(read_symbols))

    async def verify(self, round_number: int) -> None:
        """Read the file of round_number from the device, so that get_count shows any damage."""

        def check_file() -> None:
            self._read_file(round_number)

        async with self._lock:
            if round_number in self.file_counts and round_number <= self._context.ledger.round:
                try:
                    await self._store.run_on_disk(check_file)
                    self._suspect_rounds.discard(round_number)
                except OSError as error:
                    logger.warning("cannot verify the symbols of round %d: %s", round_number, error)
                    self.loss_count += round_number not in self._suspect_rounds
                    self._suspect_rounds.add(round_number)

    async def verify_segment(self, segment: int) -> None:
        """Like verify. A segment that cannot be read stays, since the error may be transient."""
        async with self._lock:
            if segment in self.segment_counts:
                try:
                    files = await self._store.run_on_disk(partial(self._read_segment, segment))
                except OSError as error:
                    logger.warning("cannot verify %s: %s", _format_segment_path(segment), error)
                    files = []
                self._index_segment(segment, files)

    async def prune(self) -> None:
        """Delete the symbols of pruned models and of deleted records. Raises OSError."""
        ledger = self._context.ledger
        oldest_round = ledger.roster.oldest_record_round
        for segment in [item for item in self.segment_counts if item < get_segment(oldest_round)]:
            async with self._lock:
                await self._disk.run(partial(self._disk.remove, _format_segment_path(segment)))
                del self.segment_counts[segment]
        if not (rounds := set(list_pruned_rounds(ledger, self.file_counts))):
            return
        names = await self._disk.run(partial(self._list_names, _NAME_PATTERN))
        # A crash or a failed write may have left a file that the index lacks, and an indexed file may be gone.
        files = {(number, count) for number, count in (*names, *self.file_counts.items()) if number in rounds}
        # The files of deleted records come first and need no write, so they make space for the segments.
        await self._remove_files(sorted(file for file in files if file[0] < oldest_round))
        kept_files = sorted(file for file in files if file[0] >= oldest_round)
        for segment, group in itertools.groupby(kept_files, lambda file: get_segment(file[0])):
            try:
                await self._move_to_segment(segment, list(group))
            except OSError as error:
                logger.warning("cannot move symbols to %s: %s", _format_segment_path(segment), error)

    async def _move_to_segment(self, segment: int, counts: Collection[tuple[int, int]]) -> None:
        """counts is as in _remove_files. A damaged file is left to the refresh. Raises OSError."""

        def read_symbols(round_number: int) -> SymbolFile:
            return self._read_file(round_number).remove_model()

        files = []
        for number in dict(counts):
            try:
                async with self._lock:
                    files.append(await self._store.run_on_disk(partial(read_symbols, number)))
            except OSError as error:
                if not is_damage(error):
                    raise
                logger.warning("cannot read the symbols of round %d: %s", number, error)
        remaining = list(counts)
        while True:
            try:
                await self.save_record_symbols(segment, files)
                break
            except OSError as error:
                if not (remaining and is_out_of_space(error)):
                    raise
            # These files may be all that a full disk can delete. files has their symbols for the next attempt.
            await self._remove_files([remaining.pop(0)])
        await self._remove_files(remaining)

    async def _remove_files(self, counts: Collection[tuple[int, int]]) -> None:
        """counts has the round and the symbol count of each file. Raises OSError."""
        for number, count in counts:
            async with self._lock:
                await self._disk.run(partial(self._disk.remove, _format_path(number, count)))
                if self.file_counts.get(number) == count:
                    del self.file_counts[number]
                    self._suspect_rounds.discard(number)
                    is_kept = number >= self._context.roster.oldest_record_round
                    self.loss_count += is_kept and self.get_count(number, needs_model=False) < count
