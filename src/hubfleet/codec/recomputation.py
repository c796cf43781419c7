"""Verifies every value of a weighted sum by a second implementation, without a tolerance.

The kernels of hubfleet.model use only correctly rounded operations in a fixed order, so each value has exactly one
correct result. This module takes their constants, and none of their arithmetic.
"""

import math
from collections.abc import Iterable, Iterator

import numpy as np

from hubfleet.model import arithmetic
from hubfleet.model.header import Array
from hubfleet.model.layout import Coefficient, Layout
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
