"""A record's statistics on the sizes of the peers' updates. aggregation/limits.py maintains them."""

import decimal
import functools
from collections.abc import Mapping, Sequence
from typing import TypeAlias

import msgspec
import numpy as np
from numpy.typing import NDArray

from hubfleet.ledger.bitmap import decode_bitmap, list_bits

_CODES_PER_OCTAVE = 256
_CODE_OF_ONE = 2**15

Table: TypeAlias = NDArray[np.float64]
"""By peer id, a positive value, or 0 if the peer has none."""


class SizeHistory(msgspec.Struct, frozen=True, array_like=True):
    """See encode_table for the format of the tables."""

    sample_counts: tuple[int, ...] = ()
    """By peer id: the latest count, or 0. Exact, since the cap is a multiple of their median."""
    norm_tables: tuple[bytes, ...] = ()
    """For each norm of an update, the latest values."""
    peak_norms: tuple[float, ...] = ()
    """For each norm, the largest value that a majority of the enrolled peers has had at one time, or 0."""
    capped_peers: bytes = b""
    """Bitmap of the peers whose latest update had its sample_count capped."""
    clipped_peers: bytes = b""
    """Bitmap of the peers whose latest update was scaled down or rejected."""
    first_norm_tables: tuple[bytes, ...] = ()
    """For each norm, the first values."""
    model_magnitudes: tuple[float, ...] = ()
    """For each norm, Layout.measure_magnitudes of the model at which this history began. No update changes it."""

    def add_magnitudes(self, magnitudes: Sequence[float]) -> "SizeHistory":
        """Return the history with these model_magnitudes, unless it already has some."""
        return msgspec.structs.replace(self, model_magnitudes=self.model_magnitudes or tuple(magnitudes))


def build_table(values: Mapping[int, float]) -> Table:
    table = np.zeros(max(values, default=-1) + 1)
    table[list(values)] = list(values.values())
    return table


def encode_counts(counts: Table) -> tuple[int, ...]:
    return tuple(np.trim_zeros(counts, "b").astype(np.int64).tolist())


@functools.cache
def _compute_mantissas() -> Table:
    """Return 2^(index / _CODES_PER_OCTAVE) for one octave. Unlike pow and log2, decimal is the same on every peer."""
    context = decimal.Context(prec=40)
    ratio = context.power(2, context.divide(1, _CODES_PER_OCTAVE))
    return np.array([float(context.power(ratio, index)) for index in range(_CODES_PER_OCTAVE)])


def encode_table(table: Table) -> bytes:
    """Return 2 bytes for each peer id: the logarithm of its positive value, rounded up by at most 0.3%, or 0."""
    fractions, exponents = np.frexp(np.trim_zeros(table, "b"))
    indexes = np.searchsorted(_compute_mantissas(), 2 * fractions)
    codes = np.clip(_CODE_OF_ONE + (exponents - 1) * _CODES_PER_OCTAVE + indexes, 1, 2**16 - 1)
    return np.where(fractions, codes, 0).astype("<u2").tobytes()


def decode_table(data: bytes) -> Table:
    codes = np.frombuffer(data, "<u2").astype(np.int32)
    exponents, indexes = np.divmod(codes - _CODE_OF_ONE, _CODES_PER_OCTAVE)
    return np.where(codes, np.ldexp(_compute_mantissas()[indexes], exponents), 0.0)


class LegacyScale(msgspec.Struct, frozen=True, array_like=True):
    """The statistics of one measure in store version 2: the float norm, the integer norm or the sample count."""

    samples: tuple[tuple[int, int, float], ...] = ()
    """A peer, a base round and a value."""
    medians: tuple[tuple[int, float], ...] = ()
    """A base round and a median, from the largest median to the latest."""
    spreads: tuple[tuple[int, int, float], ...] = ()
    contributors: tuple[bytes, bytes] = (b"", b"")


def convert_legacy_scales(scales: Sequence[LegacyScale]) -> SizeHistory:
    """Return a SizeHistory in which every peer in the samples of scales has the latest median."""
    tables, peaks = [], []
    for scale in scales:
        peer_ids = [peer_id for peer_id, _, _ in scale.samples]
        peer_ids += list_bits(decode_bitmap(scale.contributors[0]) | decode_bitmap(scale.contributors[1]))
        tables.append(build_table(dict.fromkeys(peer_ids, scale.medians[-1][1]) if scale.medians else {}))
        peaks.append(scale.medians[0][1] if scale.medians else 0.0)
    counts = tables.pop().round() if tables else np.zeros(0)
    return SizeHistory(encode_counts(counts), tuple(map(encode_table, tables)), tuple(peaks[:-1]))
