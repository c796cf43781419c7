"""The format of one peer's symbols of one round. No I/O. The functions that take content or a model block.

Each symbol has the columns of the record and then those of the model, so a file yields the symbols of the record alone.
"""

import msgspec
import numpy as np

from hubfleet.archive.erasure_code import compute_symbol_size, encode_symbols
from hubfleet.context import PeerContext
from hubfleet.errors import ConfigurationError
from hubfleet.ledger.bitmap import encode_bitmap
from hubfleet.ledger.record import Commit, Digest
from hubfleet.runtime.buffers import Buffer
from hubfleet.storage.durable import CorruptionError, decode_with_checksum, encode_with_checksum

SYMBOL_DIRECTORY = "symbols"


class SymbolFile(msgspec.Struct, frozen=True, array_like=True):
    round: int
    record_hash: Digest
    owner: int
    voters: bytes
    """They differ between peers, so they are not a payload."""
    payload_sizes: tuple[int, int]
    """Of the record and the model. The second is 0 if the symbols are those of the record alone."""
    symbols: memoryview

    @property
    def symbol_count(self) -> int:
        return len(self.symbols) // sum(map(compute_symbol_size, self.payload_sizes))

    def truncate(self, symbol_count: int) -> "SymbolFile":
        """Return the file that encode_file gives for this lower symbol_count."""
        size = len(self.symbols) // self.symbol_count * symbol_count
        return msgspec.structs.replace(self, symbols=self.symbols[:size])

    def remove_model(self) -> "SymbolFile":
        """Return a copy with the symbols of the record alone."""
        record_size = self.payload_sizes[0]
        rows = np.frombuffer(self.symbols, np.uint8).reshape(self.symbol_count, -1)
        symbols = memoryview(rows[:, : compute_symbol_size(record_size)].tobytes())
        return msgspec.structs.replace(self, payload_sizes=(record_size, 0), symbols=symbols)


def build_seed(record_hash: bytes, owner: int) -> bytes:
    return record_hash + owner.to_bytes(2)


def encode_file(commit: Commit, model: Buffer, owner: int, symbol_count: int) -> Buffer:
    """An empty model gives the symbols of the record alone."""
    record, voters = commit.record, encode_bitmap(commit.voters)
    symbols = encode_symbols([record.data, model], build_seed(record.hash, owner), symbol_count)
    sizes = len(record.data), len(model)
    return encode_with_checksum(SymbolFile(commit.round, record.hash, owner, voters, sizes, symbols))


def decode_file(context: PeerContext, content: bytes, round_number: int, owner: int) -> SymbolFile:
    """Raises CorruptionError unless content has the symbols of owner for round_number of this branch."""
    try:
        file = decode_with_checksum(content, SymbolFile)
    except ConfigurationError as error:
        raise CorruptionError(str(error)) from error
    if (file.round, file.owner) != (round_number, owner):
        raise CorruptionError(f"the symbols are those of peer {file.owner} for round {file.round}")
    if context.ledger.is_conflicting(round_number, file.record_hash):
        raise CorruptionError("the symbols belong to another branch of the history")
    return file
