"""A record's statistics on the sizes of the peers' updates. aggregation/limits.py maintains them."""

import bisect
import decimal
import functools
import math
from collections.abc import Mapping, Sequence

import msgspec
import numpy as np

from hubfleet.ledger.bitmap import decode_bitmap, list_bits

_CODES_PER_OCTAVE = 256
_CODE_OF_ONE = 2**15


class SizeHistory(msgspec.Struct, frozen=True, array_like=True):
    """A table has a non-zero value for each peer that has sent one. See encode_table."""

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


def encode_counts(counts: Mapping[int, int]) -> tuple[int, ...]:
    return tuple(counts.get(peer_id, 0) for peer_id in range(max(counts, default=-1) + 1))


@functools.cache
def _list_mantissas() -> list[float]:
    """Return 2^(index / _CODES_PER_OCTAVE) for one octave. Unlike pow and log2, decimal is the same on every peer."""
    context = decimal.Context(prec=30)
    return [
        float(context.power(2, context.divide(index, _CODES_PER_OCTAVE)))
        for index in range(_CODES_PER_OCTAVE)
    ]


def encode_table(values: Mapping[int, float]) -> bytes:
    """Return 2 bytes for each peer id: the logarithm of its positive value, rounded up by at most 0.3%, or 0."""
    codes = np.zeros(max(values, default=-1) + 1, "<u2")
    for peer_id, value in values.items():
        fraction, exponent = math.frexp(value)
        index = bisect.bisect_left(_list_mantissas(), 2 * fraction)
        code = _CODE_OF_ONE + (exponent - 1) * _CODES_PER_OCTAVE + index
        codes[peer_id] = min(max(code, 1), 2**16 - 1)
    return codes.tobytes()


def decode_table(table: bytes) -> dict[int, float]:
    codes = enumerate(np.frombuffer(table, "<u2").tolist())
    parts = {peer_id: divmod(code - _CODE_OF_ONE, _CODES_PER_OCTAVE) for peer_id, code in codes if code}
    mantissas = _list_mantissas()
    return {peer_id: math.ldexp(mantissas[index], exponent) for peer_id, (exponent, index) in parts.items()}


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
        tables.append(dict.fromkeys(peer_ids, scale.medians[-1][1]) if scale.medians else {})
        peaks.append(scale.medians[0][1] if scale.medians else 0.0)
    counts = {peer_id: round(count) for peer_id, count in tables.pop().items()} if tables else {}
    return SizeHistory(encode_counts(counts), tuple(map(encode_table, tables)), tuple(peaks[:-1]))
