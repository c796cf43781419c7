"""Adds a delta to a model in place, chunk by chunk in any order, and verifies every value by a second implementation.

A quorum of equal hashes does not find a mistake that most peers share. The kernels of hubfleet.model use only
correctly rounded operations, so each value has exactly one correct result. The verification takes their constants
and the dither sequence, and none of their arithmetic.
"""

import math

import numpy as np

from hubfleet.model import arithmetic
from hubfleet.model.header import Array, is_bfloat16, is_float_dtype
from hubfleet.model.layout import Layout
from hubfleet.model.ties import describe_broken_tie
from hubfleet.runtime.buffers import Buffer, compute_digest


class WrongModelError(ArithmeticError):
    def __init__(self) -> None:
        super().__init__("its model is not the parent plus the delta")


class ModelAdder:
    """Each value saturates, and 16-bit ones are dithered. The methods block, and raise WrongModelError."""

    def __init__(self, layout: Layout, model: memoryview, round_number: int, *, is_verified: bool) -> None:
        """model is the parent, and becomes that of round_number. Without is_verified, the caller knows its hash."""
        self.has_changed_sums = False
        """Whether finish may have changed a value after add_range."""
        self._layout = layout
        self._model = model
        self._round = round_number
        self._is_verified = is_verified
        self._parent_statistics = [values.copy() for values in layout.list_statistics(model)]

    def add_range(self, offset: int, data: Buffer) -> None:
        """Add the range of a vector from offset. Raises ValueError for a NaN."""
        for values, delta, first_index in self._layout.iterate_pairs(self._model, offset, data):
            base = values.copy()
            arithmetic.add_values(base, delta, values, self._round, first_index)
            if self._is_verified and not _is_correct_sum(base, delta, values, self._round, first_index):
                raise WrongModelError

    def finish(self) -> bool:
        """Call once every range that is not all-zero has been added. Return whether the statistics are unchanged."""
        layout, statistics = self._layout, self._layout.list_statistics(self._model)
        sums, digests = [values.copy() for values in statistics], self._hash_tied_originals()
        layout.finish_addition(self._model, self._parent_statistics)
        self.has_changed_sums = bool(layout.ties) or not all(map(np.array_equal, sums, statistics))
        copies = {view.name for tie in layout.ties for view in tie[1:]}
        for name, base, total, result in zip(
            sorted(layout.statistics), self._parent_statistics, sums, statistics, strict=True
        ):
            is_residue = (-arithmetic.MAX_RESIDUE_RATIO * base.astype(np.float64) <= total) & (total < 0)
            if name not in copies and not ((result == total) | (result == 0) & is_residue).all():
                raise WrongModelError
        if self._is_verified and layout.ties:
            is_broken = describe_broken_tie(layout.ties, layout.decode_weights(self._model))
            if is_broken or digests != self._hash_tied_originals():
                raise WrongModelError
        return all(map(np.array_equal, self._parent_statistics, statistics))

    def _hash_tied_originals(self) -> list[bytes]:
        layout = self._layout
        names = [
            tie[0].name for tie in layout.ties if self._is_verified and tie[0].name not in layout.statistics
        ]
        weights = layout.decode_weights(self._model) if names else {}
        return [compute_digest(weights[name].reshape(-1).view(np.uint8).data) for name in names]


def _is_correct_sum(base: Array, delta: Array, result: Array, round_number: int, first_index: int) -> bool:
    with np.errstate(all="ignore"):
        if not is_float_dtype(base.dtype):
            return bool(_compare_integers(base, delta, result).all())
        if base.dtype == delta.dtype and (result == base + delta).all() and math.isfinite(result.dot(result)):
            return True
        return bool(
            (
                result == _add_floats(base, delta, slice(first_index, first_index + len(base)), round_number)
            ).all()
        )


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
