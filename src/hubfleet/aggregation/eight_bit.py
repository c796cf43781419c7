"""The 8-bit form of a batch: its checked encoding, and the checksum of its rounded values.

The error of 8 bits would hide any wrong sum, so it is no part of a checksum's tolerance. The sender checks
the rounding of each value instead, and the batch travels on with the checksum of the rounded values.
"""

from weakref import WeakKeyDictionary

import msgspec
import numpy as np

from hubfleet.aggregation.eight_bit_codes import GROUP_LENGTH, MARGIN_BYTES, dequantize, quantize
from hubfleet.aggregation.manifest import Manifest
from hubfleet.aggregation.vector_store import VectorStore, WeightedSum
from hubfleet.codec.checksum import Checksum
from hubfleet.context import PeerContext
from hubfleet.model.layout import Layout
from hubfleet.runtime.buffers import Buffer
from hubfleet.storage.durable import CorruptionError
from hubfleet.transport.pacer import MAX_REQUEST_BYTES

MAX_RELATIVE_ERROR = 1 / 250  # Of a group's largest magnitude: 1 / 254, and the rounding of float32.


class EightBitEncoder:
    def __init__(self, context: PeerContext, vector_store: VectorStore) -> None:
        self._context = context
        self._vector_store = vector_store
        self._decisions: WeakKeyDictionary[WeightedSum, bool] = WeakKeyDictionary()
        self._checksums: WeakKeyDictionary[WeightedSum, Checksum] = WeakKeyDictionary()

    def is_eight_bit_batch(self, vector: WeightedSum) -> bool:
        """The answer stays when the roster changes, since all chunks of vector need the same encoding."""
        if vector not in self._decisions:
            self._decisions[vector] = self._has_eight_bit_owners(vector.manifest)
        return self._decisions[vector]

    def _has_eight_bit_owners(self, manifest: Manifest) -> bool:
        """Return whether all updates come from one site with batch_bits 8. Every replica gets the same result."""
        owners = [self._context.roster.all_by_id.get(update.peer) for update in manifest.updates]
        sites = {owner.site if owner and owner.batch_bits == 8 else None for owner in owners}
        return len(sites) == 1 and None not in sites

    async def read_quantized(self, vector: WeightedSum, blocks: range) -> tuple[Buffer, Buffer]:
        """Return the encoding of blocks of vector, and what it decodes to. Raises OSError."""
        chunk_layout, layout = self._vector_store.chunk_layout, self._vector_store.layout
        margin = -(-MARGIN_BYTES // chunk_layout.block_size)
        padded = chunk_layout.blocks[max(0, blocks.start - margin) : blocks.stop + margin]
        data = await self._vector_store.read_vector(vector, padded)
        data_offset = chunk_layout.get_offset(padded)
        offset, size = chunk_layout.get_offset(blocks), chunk_layout.get_size(blocks)

        def encode_blocks() -> tuple[Buffer, Buffer]:
            encoding = quantize(layout, offset, size, data_offset, data)
            rounded = dequantize(layout, offset, size, encoding)
            if not is_correctly_rounded(layout, offset, rounded, data_offset, data):
                raise ValueError("a value changes by more than its rounding error")
            return encoding, rounded

        try:
            return await self._context.disk.run(encode_blocks)
        except ValueError as error:
            self._context.faults.report_own_fault(reason := f"its 8-bit encoding is wrong: {error}")
            raise CorruptionError(reason) from error

    async def build_rounded_manifest(self, vector: WeightedSum) -> Manifest:
        """Return the manifest of what the encoding of vector decodes to. Raises OSError."""
        chunk_layout, calculator = self._vector_store.chunk_layout, self._vector_store.calculator
        if vector not in self._checksums:
            cells = np.zeros((calculator.cell_count, 2))
            for blocks in chunk_layout.split_blocks(chunk_layout.blocks, MAX_REQUEST_BYTES):
                _, rounded = await self.read_quantized(vector, blocks)
                cells += calculator.measure_range(chunk_layout.get_offset(blocks), rounded)
            self._checksums[vector] = Checksum.from_cells(cells, level_count=2)
        return msgspec.structs.replace(vector.manifest, checksum=self._checksums[vector])


def is_correctly_rounded(
    layout: Layout, offset: int, rounded: Buffer, data_offset: int, data: Buffer
) -> bool:
    """Return whether rounded, a range from offset, can be the 8-bit form of data. See quantize for data."""
    float64_section, float32_section = layout.split_range(offset, rounded)
    exact_data = memoryview(data)[offset - data_offset :][: len(rounded)]
    exact_float64, exact = layout.split_range(offset, exact_data)
    if not np.array_equal(float64_section, exact_float64):
        return False
    if not len(float32_section):
        return True
    # A value's group lies within its own tile of GROUP_LENGTH values and the two adjacent tiles.
    magnitudes = np.abs(layout.split_range(data_offset, data)[1])
    tiles = np.pad(np.maximum.reduceat(magnitudes, np.arange(0, len(magnitudes), GROUP_LENGTH)), 1)
    peaks = np.maximum.reduce([tiles[:-2], tiles[1:-1], tiles[2:]]).repeat(GROUP_LENGTH)
    start = (max(offset, layout.float64_size) - max(data_offset, layout.float64_size)) // 4
    limits = MAX_RELATIVE_ERROR * peaks[start : start + len(exact)] + np.finfo(np.float32).smallest_normal
    with np.errstate(all="ignore"):
        return bool((np.abs(float32_section - exact) <= limits).all())
