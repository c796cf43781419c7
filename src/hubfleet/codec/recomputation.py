"""Verifies every value of a weighted sum and of a model by a second implementation, without a tolerance.

The kernels of hubfleet.model use only correctly rounded operations in a fixed order, so each value has exactly one
correct result. This module takes their constants and the dither sequence, and none of their arithmetic.
"""

import math
from collections.abc import Iterable, Iterator

import numpy as np

from hubfleet.model import arithmetic
from hubfleet.model.header import Array, is_bfloat16, is_float_dtype
from hubfleet.model.layout import Coefficient, Layout
from hubfleet.model.ties import create_views, describe_broken_tie
from hubfleet.runtime.buffers import Buffer


class _ReferenceSum:
    """Accumulates one section of a range of a vector."""

    def __init__(self, layout: Layout, offset: int, values: Array) -> None:
        self._total = np.zeros(len(values))
        self._is_statistic = np.zeros(len(values), bool)
        for extent in layout.statistic_ranges:
            start, stop = (max(0, bound - offset) // values.itemsize for bound in (extent.start, extent.stop))
            self._is_statistic[start:stop] = True
        self._has_statistics = bool(self._is_statistic.any())
        self._is_float64 = values.itemsize == 8
        self._coefficients: list[tuple[float, float]] = []
        bound_count = len(values) * self._is_float64
        self._minimum, self._maximum = np.full(bound_count, np.inf), np.full(bound_count, -np.inf)

    def _select(self, parameter_value: float, statistic_value: float) -> Array | float:
        if self._has_statistics:
            return np.where(self._is_statistic, statistic_value, parameter_value)
        return parameter_value

    def add_term(self, pair: tuple[float, float], values: Array) -> None:
        self._coefficients.append(pair)
        self._total += np.multiply(values, self._select(*pair), dtype=np.float64)
        if self._is_float64:
            self._total.clip(-arithmetic.FLOAT64_MAX, arithmetic.FLOAT64_MAX, out=self._total)
            self._minimum, self._maximum = np.fmin(self._minimum, values), np.fmax(self._maximum, values)

    def matches(self, result: Array) -> bool:
        if self._is_float64:
            distance = self._select(
                *(abs(math.fsum(item) - 1) for item in zip(*self._coefficients, strict=True))
            )
            bounded = np.fmax(self._minimum, np.fmin(self._maximum, self._total))
            expected = np.where(distance <= arithmetic.MEAN_TOLERANCE, bounded, self._total)
        else:
            expected = self._total.astype(np.float32).clip(-arithmetic.FLOAT32_MAX, arithmetic.FLOAT32_MAX)
        return np.array_equal(result, expected)


def compute_verified_sum(
    layout: Layout, offset: int, terms: Iterable[tuple[Coefficient, Buffer]]
) -> Buffer | None:
    """Return layout.sum_weighted(offset, terms), or None if any value of it is wrong. Each term is read once."""
    references: dict[int, _ReferenceSum] = {}

    def record_terms() -> Iterator[tuple[Coefficient, Buffer]]:
        for coefficient, data in terms:
            pair = coefficient if isinstance(coefficient, tuple) else (coefficient, coefficient)
            for index, values in enumerate(layout.split_range(offset, data)):
                if len(values):
                    if index not in references:
                        start = max(offset, layout.float64_size) if index else offset
                        references[index] = _ReferenceSum(layout, start, values)
                    with np.errstate(over="ignore"):
                        references[index].add_term(pair, values)
            yield coefficient, data

    recorded_terms = record_terms()
    total = layout.sum_weighted(offset, recorded_terms)
    if next(recorded_terms, None) is not None:
        return None
    sections = layout.split_range(offset, total)
    with np.errstate(over="ignore"):
        return total if all(item.matches(sections[index]) for index, item in references.items()) else None


def is_correct_model(
    layout: Layout, parent: Buffer, vector: Buffer, model: Buffer, round_number: int
) -> bool:
    """Return whether model is layout.apply_delta(parent, vector, round_number)."""
    if len(model) != len(parent) or bytes(model[: len(layout.header)]) != layout.header:
        return False
    bases, deltas, results = (
        layout.decode_weights(parent),
        layout.decode_vector(vector),
        layout.decode_weights(model),
    )
    is_copied = {}  # For each value of a tied tensor, whether an earlier view decides it.
    for tie in layout.ties:
        for name, is_decided in create_views(tie, bases, np.dtype(bool)).items():
            is_copied[name] = is_decided.flatten()
            is_decided[...] = True
    with np.errstate(all="ignore"):
        for name in bases:
            base, delta, result = (item[name].reshape(-1) for item in (bases, deltas, results))
            for block in arithmetic.iterate_blocks(len(base)):
                if is_float_dtype(base.dtype):
                    expected = _add_floats(base[block], delta[block], block, round_number)
                    is_equal = result[block] == expected
                    if name in layout.statistics:
                        lowest_residues = -arithmetic.MAX_RESIDUE_RATIO * base[block].astype(np.float64)
                        is_equal |= (result[block] == 0) & (lowest_residues <= expected) & (expected < 0)
                else:
                    is_equal = _compare_integers(base[block], delta[block], result[block])
                if not (is_equal | is_copied[name][block] if name in is_copied else is_equal).all():
                    return False
    return describe_broken_tie(layout.ties, results) is None


def _add_floats(base: Array, delta: Array, indices: slice, round_number: int) -> Array:
    limit = arithmetic.BFLOAT16_MAX if is_bfloat16(base.dtype) else float(np.finfo(base.dtype).max)
    if base.dtype == delta.dtype:
        exact: Array = np.clip(base + delta, -limit, limit)
        return exact
    total = np.clip(base.astype(np.float64) + delta, -limit, limit)
    precision, min_exponent = (8, -125) if is_bfloat16(base.dtype) else (11, -13)
    exponents = np.maximum(np.frexp(total)[1], min_exponent) - precision
    dithered = np.ldexp(total, -exponents) + arithmetic.compute_dither(indices, round_number)
    rounded: Array = np.ldexp(np.floor(dithered), exponents)
    return rounded


def _split_integers(values: Array) -> Array:
    """Return the upper and the lower 32 bits of values, as two rows of exact float64 numbers."""
    widened = values.astype(np.uint64 if values.dtype.kind == "u" else np.int64)
    return np.array(np.divmod(widened, widened.dtype.type(2**32)), np.float64)


def _compare_integers(base: Array, delta: Array, result: Array) -> Array:
    """Return for each value whether result is base + round(delta), or the limit at which that sum saturates."""
    magnitude = np.minimum(np.abs(delta), 2.0**65)
    is_tie = np.abs(magnitude % 1 - 0.5) < arithmetic.TIE_TOLERANCE
    step = np.copysign(np.rint(np.where(is_tie, np.floor(magnitude) + 0.5, magnitude)), delta)
    upper, lower = _split_integers(result) - _split_integers(base) - np.array(np.divmod(step, 2.0**32))
    error = upper * 2.0**32 + lower  # Rounding cannot change its sign.
    minimum, maximum = map(base.dtype.type, arithmetic.get_integer_range(base.dtype))
    is_equal: Array = (error == 0) | (error < 0) & (result == maximum) | (error > 0) & (result == minimum)
    return is_equal
