"""This peer's symbols on its disk: symbols/ has one checksummed file for each round."""

import asyncio
import logging
import re
from contextlib import suppress

import msgspec

from hubfleet.archive.erasure_code import encode_symbols
from hubfleet.context import PeerContext
from hubfleet.errors import ConfigurationError
from hubfleet.ledger.bitmap import encode_bitmap
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.record import Commit, Digest
from hubfleet.runtime.buffers import Buffer
from hubfleet.storage.durable import (
    CorruptionError,
    clean_directory,
    decode_with_checksum,
    encode_with_checksum,
    replace_file,
)
from hubfleet.store.round_store import RoundStore

logger = logging.getLogger(__name__)

SYMBOL_DIRECTORY = "symbols"
_NAME_PATTERN = re.compile(r"(\d{10,15})-([1-9]\d{0,3})\.symbols")


class SymbolFile(msgspec.Struct, frozen=True, array_like=True):
    round: int
    record_hash: Digest
    owner: int
    voters: bytes
    """They differ between peers, so they are not a payload."""
    payload_sizes: tuple[int, int]
    """Of the record and the model."""
    symbols: memoryview


def build_seed(record_hash: bytes, owner: int) -> bytes:
    return record_hash + owner.to_bytes(2)


def encode_file(commit: Commit, model: Buffer, owner: int, symbol_count: int) -> Buffer:
    record, voters = commit.record, encode_bitmap(commit.voters)
    symbols = encode_symbols([record.data, model], build_seed(record.hash, owner), symbol_count)
    sizes = len(record.data), len(model)
    return encode_with_checksum(SymbolFile(commit.round, record.hash, owner, voters, sizes, symbols))


def decode_file(context: PeerContext, content: bytes, round_number: int, owner: int) -> SymbolFile:
    """Raises CorruptionError unless content has the symbols of owner for round_number of this branch. Blocks."""
    try:
        file = decode_with_checksum(content, SymbolFile)
    except ConfigurationError as error:
        raise CorruptionError(str(error)) from error
    if (file.round, file.owner) != (round_number, owner):
        raise CorruptionError(f"the symbols are those of peer {file.owner} for round {file.round}")
    if context.ledger.is_conflicting(round_number, file.record_hash):
        raise CorruptionError("the symbols belong to another branch of the history")
    return file


def _format_path(round_number: int, symbol_count: int) -> str:
    return f"{SYMBOL_DIRECTORY}/{round_number:010d}-{symbol_count}.symbols"


class SymbolStore:
    def __init__(self, context: PeerContext, store: RoundStore) -> None:
        self.file_counts: dict[int, int] = {}
        """For each round with a file, the symbol count in its name."""
        self._suspect_rounds: set[int] = set()
        """Their files do not count until verify succeeds. They stay, since an error may be transient."""
        self._context = context
        self._disk = context.disk
        self._store = store
        self._has_directory = False
        self._pruned_round_count = 0
        self._lock = asyncio.Lock()

    def get_count(self, round_number: int) -> int:
        return 0 if round_number in self._suspect_rounds else self.file_counts.get(round_number, 0)

    def _list_files(self) -> list[tuple[int, int]]:
        with suppress(FileNotFoundError):
            matches = map(_NAME_PATTERN.fullmatch, self._disk.list_directory(SYMBOL_DIRECTORY))
            return sorted((int(match[1]), int(match[2])) for match in matches if match)
        return []

    async def load(self) -> None:
        """If a crash has left two files of a round, the one with more symbols counts. Raises OSError."""
        self.file_counts = dict(await self._disk.run(self._list_files))
        # The file of a round that the ledger lacks may belong to another branch.
        self._suspect_rounds = {number for number in self.file_counts if number > self._context.ledger.round}

    async def save(self, round_number: int, symbol_count: int, content: Buffer) -> None:
        """Raises OSError."""
        disk = self._disk

        def write_file() -> None:
            if not self._has_directory:
                clean_directory(disk, SYMBOL_DIRECTORY)
                disk.sync_directory(".")
            self._has_directory = False  # After an error, the directory may be gone.
            replace_file(disk, _format_path(round_number, symbol_count), content)
            self._has_directory = True
            if (old_count := self.file_counts.get(round_number, symbol_count)) != symbol_count:
                disk.remove(_format_path(round_number, old_count))

        async with self._lock:
            if round_number >= self._pruned_round_count and symbol_count > self.get_count(round_number):
                try:
                    await self._store.run_on_disk(write_file)
                except OSError as error:
                    self._context.write_failures.record_failure(SYMBOL_DIRECTORY, error)
                    raise
                self._context.write_failures.record_success(SYMBOL_DIRECTORY)
                self.file_counts[round_number] = symbol_count
                self._suspect_rounds.discard(round_number)

    async def read_range(self, round_number: int, offset: int, size: int) -> bytes:
        """Return bytes that the caller must verify. Raises OSError."""
        path = _format_path(round_number, self.file_counts.get(round_number, 0))
        return await self._store.run_on_disk(lambda: self._disk.read(path, offset, size))

    async def verify(self, round_number: int) -> None:
        """Read the file of round_number from the device, so that get_count shows any damage."""

        def check_file() -> None:
            path = _format_path(round_number, self.file_counts[round_number])
            self._disk.evict_cache(path)
            decode_file(self._context, self._disk.read(path), round_number, self._context.peer_id)

        async with self._lock:
            if round_number in self.file_counts and round_number <= self._context.ledger.round:
                try:
                    await self._store.run_on_disk(check_file)
                    self._suspect_rounds.discard(round_number)
                except OSError as error:
                    logger.warning("cannot verify the symbols of round %d: %s", round_number, error)
                    self._suspect_rounds.add(round_number)

    async def prune(self, ledger: Ledger) -> None:
        """Delete the files of the rounds that ledger has pruned. Raises OSError."""
        round_count = ledger.roster.pruned_round_count

        def remove_files() -> None:
            for round_number, symbol_count in self._list_files():
                if ledger.is_pruned(round_number):
                    self._disk.remove(_format_path(round_number, symbol_count))

        if round_count > self._pruned_round_count or (
            ledger.expiries and any(map(ledger.is_pruned, self.file_counts))
        ):
            async with self._lock:
                await self._disk.run(remove_files)
                self._pruned_round_count = round_count
                self.file_counts = {
                    key: count for key, count in self.file_counts.items() if not ledger.is_pruned(key)
                }
