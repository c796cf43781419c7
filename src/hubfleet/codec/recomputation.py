"""Verifies every value of a weighted sum by a second implementation, without a tolerance.

The kernels of hubfleet.model use only correctly rounded operations in a fixed order, so each value has exactly one
correct result. This module takes their constants, and none of their arithmetic.
"""

import math
from collections.abc import Iterable, Iterator, Sequence
from functools import partial

import numpy as np

from hubfleet.model import arithmetic
from hubfleet.model.header import Array
from hubfleet.model.layout import Coefficient, Layout, expand_coefficient
from hubfleet.runtime.buffers import Buffer


class _ReferenceSum:
    """Accumulates the bytes extent of a vector, which are in one section. Each data is a range of it from offset."""

    def __init__(self, layout: Layout, offset: int, extent: range) -> None:
        size = layout.get_value_size(extent.start)
        self._get_values = partial(
            np.frombuffer, dtype=f"<f{size}", count=len(extent) // size, offset=extent.start - offset
        )
        self._total = np.zeros(length := len(extent) // size)
        self._is_statistic = np.zeros(length, bool)
        for item in layout.statistic_ranges:
            start, stop = (max(0, bound - extent.start) // size for bound in (item.start, item.stop))
            self._is_statistic[start:stop] = True
        self._has_statistics = bool(self._is_statistic.any())
        self._is_float64 = size == 8
        self._coefficients: list[tuple[float, float]] = []
        bound_count = length * self._is_float64
        self._minimum, self._maximum = np.full(bound_count, np.inf), np.full(bound_count, -np.inf)

    def _select(self, parameter_value: float, statistic_value: float, block: slice) -> Array | float:
        if self._has_statistics:
            return np.where(self._is_statistic[block], statistic_value, parameter_value)
        return parameter_value

    def add_term(self, pair: tuple[float, float], data: Buffer) -> None:
        values = self._get_values(data)
        self._coefficients.append(pair)
        for block in arithmetic.iterate_blocks(len(values)):
            self._total[block] += values[block].astype(np.float64) * self._select(*pair, block)
        if self._is_float64:
            self._total.clip(-arithmetic.FLOAT64_MAX, arithmetic.FLOAT64_MAX, out=self._total)
            self._minimum, self._maximum = np.fmin(self._minimum, values), np.fmax(self._maximum, values)

    def matches(self, data: Buffer) -> bool:
        if self._is_float64:
            first, second = (abs(math.fsum(item) - 1) for item in zip(*self._coefficients, strict=True))
            distance = self._select(first, second, slice(None))
            bounded = np.fmax(self._minimum, np.fmin(self._maximum, self._total))
            expected = np.where(distance <= arithmetic.MEAN_TOLERANCE, bounded, self._total)
        else:
            expected = self._total.astype(np.float32).clip(-arithmetic.FLOAT32_MAX, arithmetic.FLOAT32_MAX)
        return np.array_equal(self._get_values(data), expected)


def compute_verified_sum(
    layout: Layout,
    offset: int,
    terms: Iterable[tuple[Coefficient, Buffer]],
    extents: Sequence[range] | None = None,
) -> Buffer | None:
    """Return layout.sum_weighted(offset, terms), or None if a value of it is wrong. Each term is read once.

    If extents is given, only those bytes of the vector are verified.
    """
    references: list[_ReferenceSum] = []

    def record_terms() -> Iterator[tuple[Coefficient, Buffer]]:
        for index, (coefficient, data) in enumerate(terms):
            if not index:
                for item in [range(offset, offset + len(data))] if extents is None else extents:
                    size = max(0, layout.float64_size - item.start)
                    references.extend(
                        _ReferenceSum(layout, offset, part) for part in (item[:size], item[size:]) if part
                    )
            for reference in references:
                reference.add_term(expand_coefficient(coefficient), data)
            yield coefficient, data

    recorded_terms = record_terms()
    with np.errstate(over="ignore"):
        total = layout.sum_weighted(offset, recorded_terms)
        is_correct = next(recorded_terms, None) is None and all(item.matches(total) for item in references)
    return total if is_correct else None
