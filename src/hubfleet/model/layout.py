"""The mapping between a model file and a vector, and the arithmetic on both.

A vector is a delta as flat bytes. The float64 section comes first and holds the float64, integer and bool
tensors. The float32 section holds the float32, float16 and bfloat16 tensors. Each is in file order.
"""

import bisect
import itertools
import math
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from typing import TypeAlias

import numpy as np

from hubfleet.errors import InvalidUpdateError
from hubfleet.model import arithmetic
from hubfleet.model.header import (
    Array,
    DType,
    FormatError,
    Tensor,
    is_float_dtype,
    parse_header,
    parse_submitted_file,
)
from hubfleet.model.kinds import TensorKinds
from hubfleet.model.statistics import find_statistics
from hubfleet.model.ties import Tie, copy_tied_values, describe_broken_tie, list_copies
from hubfleet.runtime.buffers import Buffer

Coefficient: TypeAlias = float | tuple[float, float]
"""One factor for a whole vector, or one for its parameters and one for its statistics."""

_FLOAT64: DType = np.dtype("<f8")
_FLOAT32: DType = np.dtype("<f4")
_MAGNITUDE_SAMPLE_COUNT = 2**16


def expand_coefficient(coefficient: Coefficient) -> tuple[float, float]:
    return coefficient if isinstance(coefficient, tuple) else (coefficient, coefficient)


@dataclass(frozen=True, slots=True)
class _Segment:
    """A range of the model file with one dtype, and its position in the vector."""

    tensor: Tensor
    is_float: bool
    vector_dtype: DType
    vector_offset: int

    def get_delta(self, vector: Buffer) -> Array:
        return np.frombuffer(vector, self.vector_dtype, self.tensor.element_count, self.vector_offset)

    def measure_norm(self, vector: Buffer) -> float:
        if self.vector_dtype == _FLOAT64:
            return arithmetic.measure_float64_norm(self.get_delta(vector))
        return arithmetic.measure_float32_norm(self.get_delta(vector))


class Layout:
    """Immutable. Every method is blocking and thread-safe, and changes an argument only if it says so."""

    def __init__(
        self, header: bytes, statistics: Collection[str] | None = None, ties: tuple[Tie, ...] = ()
    ) -> None:
        """header is the length prefix and the JSON header of a valid model file.

        statistics and ties are those of the Genesis.
        """
        self._statistics = statistics
        self.ties = ties
        parsed = parse_header(header)
        self.header = header
        self.model_size = parsed.file_size
        self._segments: dict[str, _Segment] = {}
        self.float64_size = self._append_section(parsed.tensors, _FLOAT64, 0)
        self.vector_size = self._append_section(parsed.tensors, _FLOAT32, self.float64_size)
        self.buffer_size = max(self.model_size, self.vector_size)
        """Of a buffer that can hold a model or a vector."""
        self.value_count = sum(tensor.element_count for tensor in parsed.tensors)
        self.is_float32 = all(tensor.dtype == _FLOAT32 for tensor in parsed.tensors)
        """Whether a vector has the same layout as the model file after its header."""
        self._merged_segments = _merge_segments(self._segments.values())
        self._merged_offsets = [segment.vector_offset for segment in self._merged_segments]

    def _append_section(self, tensors: Iterable[Tensor], vector_dtype: DType, offset: int) -> int:
        for tensor in tensors:
            is_float = is_float_dtype(tensor.dtype)
            if vector_dtype == (_FLOAT32 if is_float and tensor.dtype.itemsize <= 4 else _FLOAT64):
                self._segments[tensor.name] = _Segment(tensor, is_float, vector_dtype, offset)
                offset += tensor.element_count * vector_dtype.itemsize
        return offset

    @cached_property
    def statistics(self) -> frozenset[str]:
        """The names of the floating-point tensors that are measured, such as a running variance."""
        tensors = {name: segment.tensor for name, segment in self._segments.items()}
        return frozenset(find_statistics(tensors) if self._statistics is None else self._statistics)

    @property
    def kinds(self) -> TensorKinds:
        return TensorKinds(tuple(sorted(self.statistics)), self.ties)

    @cached_property
    def tensor_ranges(self) -> dict[str, range]:
        """The bytes of each tensor in a vector, in ascending order."""
        return {
            name: range(
                item.vector_offset,
                item.vector_offset + item.tensor.element_count * item.vector_dtype.itemsize,
            )
            for name, item in self._segments.items()
        }

    @cached_property
    def statistic_ranges(self) -> list[range]:
        """The bytes of each statistic in a vector, in ascending order."""
        return [extent for name, extent in self.tensor_ranges.items() if name in self.statistics]

    def list_parameters(self, min_value_count: int) -> list[str]:
        """Return the floating-point tensors of at least that size that are no statistics, in the order of a vector."""
        return [
            name
            for name, item in self._segments.items()
            if item.is_float and item.tensor.element_count >= min_value_count and name not in self.statistics
        ]

    @cached_property
    def tied_copies(self) -> frozenset[str]:
        """The tensors whose every value finish_addition takes from another tensor."""
        shapes = {view.name: self._segments[view.name].tensor.shape for tie in self.ties for view in tie}
        return frozenset(name for tie in self.ties for name in list_copies(tie, shapes))

    def decode_weights(self, model: Buffer) -> dict[str, Array]:
        """Return views of the tensors in model. They are writable if model is."""
        self._check_model(model)
        return {
            name: segment.tensor.get_values(model).reshape(segment.tensor.shape)
            for name, segment in self._segments.items()
        }

    def decode_vector(self, vector: Buffer) -> dict[str, Array]:
        """Return views of the tensors in vector, as float32 or float64."""
        return {
            name: segment.get_delta(vector).reshape(segment.tensor.shape)
            for name, segment in self._segments.items()
        }

    def decode_delta_file(self, data: Buffer, may_overwrite: bool = False) -> Buffer:
        """Convert a user's safetensors file of deltas to a vector. Raises InvalidUpdateError.

        With may_overwrite, data is writable, and becomes the vector if its tensors line up with it.
        measure_norms, which every submission passes, is the check for NaN and infinity.
        """
        try:
            tensors = {tensor.name: tensor for tensor in parse_submitted_file(data).tensors}
        except FormatError as error:
            raise InvalidUpdateError(f"the update is not a valid safetensors file: {error}") from None
        self._check_names(tensors)
        for name, segment in self._segments.items():
            is_float64 = _is_float64_integer_delta(segment, tensors[name], data)
            _check_tensor(
                segment, tensors[name].shape, (segment.tensor if is_float64 else tensors[name]).dtype
            )
            if segment.is_float and tensors[name].dtype.itemsize > segment.vector_dtype.itemsize:
                raise _create_dtype_error(segment, tensors[name].dtype)
        start = len(data) - self.vector_size
        is_in_place = (
            may_overwrite
            and start >= 0
            and start % _FLOAT64.itemsize == 0
            and all(
                (tensors[name].dtype, tensors[name].file_offset) == (_FLOAT32, start + segment.vector_offset)
                for name, segment in self._segments.items()
                if segment.vector_dtype == _FLOAT32 and segment.tensor.element_count
            )
        )
        vector = arithmetic.allocate_buffer(self.float64_size if is_in_place else self.vector_size)
        for name, segment in self._segments.items():
            if segment.vector_dtype == _FLOAT64 or not is_in_place:
                delta = segment.get_delta(vector)
                with np.errstate(invalid="ignore"):
                    delta[:] = tensors[name].get_values(data)
                if segment.tensor.dtype.kind == "b":
                    _check_range(name, delta, -1, 1)
        if is_in_place:
            float64_section, vector = vector, memoryview(data)[start:]
            vector[: self.float64_size] = float64_section
        return vector

    def subtract_weights(
        self, weights: Mapping[str, Array], model: Buffer, output: memoryview | None = None
    ) -> Buffer:
        """Return the vector weights - model, in output if given. Raises InvalidUpdateError."""
        return self.subtract_tensors(weights, self.decode_weights(model), output)

    @np.errstate(over="ignore", invalid="ignore")
    def subtract_tensors(
        self,
        weights: Mapping[str, Array],
        base_weights: Mapping[str, Array],
        output: memoryview | None = None,
    ) -> Buffer:
        """Like subtract_weights, with the model as tensors of this layout."""
        self._check_names(weights)
        vector = arithmetic.allocate_buffer(self.vector_size) if output is None else output
        for name, segment in self._segments.items():
            if not isinstance(weights[name], np.ndarray | np.generic):
                raise InvalidUpdateError(
                    f"tensor {name!r} has type {type(weights[name]).__name__}, expected a NumPy array"
                )
            _check_tensor(segment, weights[name].shape, weights[name].dtype)
            values, base = np.asarray(weights[name]).reshape(-1), np.asarray(base_weights[name]).reshape(-1)
            if segment.is_float:
                arithmetic.subtract_floats(values, base, segment.get_delta(vector))
            else:
                if values.dtype != base.dtype:
                    _check_range(name, values, *arithmetic.get_integer_range(base.dtype))
                arithmetic.subtract_integers(values, base, segment.get_delta(vector))
        return vector

    @cached_property
    def _segments_by_norm(self) -> list[list[_Segment]]:
        groups: list[list[_Segment]] = [[], [], []]
        for name, segment in self._segments.items():
            groups[2 if name in self.statistics else 0 if segment.is_float else 1].append(segment)
        return list(map(_merge_segments, groups))

    def measure_norms(self, vector: Buffer) -> tuple[float, ...]:
        """Return the L2 norms of the floating-point parameters, of the integer and bool tensors, and of the
        statistics, saturated at the largest float64.

        Raises InvalidUpdateError for a NaN, an infinity, a wrong size, or tied tensors with different deltas.
        """
        if len(vector) != self.vector_size:
            raise InvalidUpdateError(f"the update has {len(vector)} bytes, expected {self.vector_size}")
        norms = [[segment.measure_norm(vector) for segment in group] for group in self._segments_by_norm]
        if not all(math.isfinite(norm) for group in norms for norm in group):
            name = next(
                name
                for name, segment in self._segments.items()
                if not arithmetic.is_finite(segment.get_delta(vector))
            )
            raise InvalidUpdateError(f"tensor {name!r} contains a NaN or an infinity")
        if self.ties and (problem := describe_broken_tie(self.ties, self.decode_vector(vector))):
            raise InvalidUpdateError(f"{problem}; separate tensors must share no memory in round 0")
        return tuple(min(math.hypot(*group), arithmetic.FLOAT64_MAX) for group in norms)

    def measure_magnitudes(self, model: Buffer) -> tuple[float, ...]:
        """Return the upper quartile of the absolute values in model, for each part of measure_norms.

        A root mean square would follow a few huge constants, such as those of an attention mask.
        """
        magnitudes = []
        for group in self._segments_by_norm:
            stride = sum(item.tensor.element_count for item in group) // _MAGNITUDE_SAMPLE_COUNT | 1
            samples = [item.tensor.get_values(model)[::stride].astype(np.float64) for item in group]
            values = np.sort(np.abs(np.concatenate([*samples, [0.0]])))
            magnitudes.append(float(values[3 * len(values) // 4]))
        return tuple(magnitudes)

    def get_value_size(self, offset: int) -> int:
        return 8 if offset < self.float64_size else 4

    def split_range(self, offset: int, data: Buffer) -> tuple[Array, Array]:
        """Return views of the float64 and float32 values in data, the range of a vector from offset."""
        size, float64_size = len(data), min(len(data), max(0, self.float64_size - offset))
        is_aligned = not (offset % self.get_value_size(offset) or float64_size % 8 or size % 4)
        if not (is_aligned and 0 <= offset <= self.vector_size - size):
            raise ValueError(
                f"{size} bytes from {offset} are not an aligned range of {self.vector_size} bytes"
            )
        return np.frombuffer(data, _FLOAT64, float64_size // 8), np.frombuffer(
            data, _FLOAT32, offset=float64_size
        )

    def sum_weighted(self, offset: int, terms: Iterable[tuple[Coefficient, Buffer]]) -> Buffer:
        """Return the sum of coefficient * data, accumulated in float64 in the order of terms, saturating.

        Each data is the same range of a finite vector, from offset. It is not used after the next term is
        requested, so the caller may reuse one buffer. Raises ValueError for no terms or a wrong range.
        """
        if (first := next(terms := iter(terms), None)) is None:
            raise ValueError("terms is empty")
        result = arithmetic.allocate_buffer(len(first[1]))
        float64_result, float32_result = self.split_range(offset, result)
        float64_indices, float32_indices = self.list_statistic_indices(offset, len(result))
        float64_total, float64_statistics = map(
            arithmetic.Float64Sum, map(len, (float64_result, float64_indices))
        )
        # Adding -0.0 changes no value, and adding 0.0 would change -0.0.
        float32_total, float32_statistics = np.full(len(float32_result), -0.0), np.zeros(len(float32_indices))
        for coefficients, data in itertools.chain([first], terms):
            if len(data) != len(result):
                raise ValueError(f"a term has {len(data)} bytes, expected {len(result)}")
            coefficient, statistic_coefficient = expand_coefficient(coefficients)
            float64_section, float32_section = self.split_range(offset, data)
            if len(float64_section):
                float64_total.add_term(coefficient, float64_section)
                float64_statistics.add_term(statistic_coefficient, float64_section[float64_indices])
            arithmetic.accumulate_float32(float32_total, coefficient, float32_section)
            arithmetic.accumulate_float32(
                float32_statistics, statistic_coefficient, float32_section[float32_indices]
            )
        float64_result[:] = float64_total.compute_total()
        float64_result[float64_indices] = float64_statistics.compute_total()
        float32_total[float32_indices] = float32_statistics
        arithmetic.round_to_float32(float32_total, float32_result)
        return result

    def list_statistic_indices(self, offset: int, size: int) -> tuple[Array, Array]:
        """Return the indices of the statistics in the two results of split_range, for size bytes from offset."""
        float64_section, float32_section = [np.empty(0, np.intp)], [np.empty(0, np.intp)]
        float32_offset = max(offset, self.float64_size)
        for extent in self.statistic_ranges:
            start, stop = max(extent.start, offset), min(extent.stop, offset + size)
            if start < stop <= self.float64_size:
                float64_section.append(np.arange((start - offset) // 8, (stop - offset) // 8))
            elif start < stop:
                float32_section.append(np.arange((start - float32_offset) // 4, (stop - float32_offset) // 4))
        return np.concatenate(float64_section), np.concatenate(float32_section)

    def iterate_pairs(self, model: Buffer, offset: int, data: Buffer) -> Iterator[tuple[Array, Array, int]]:
        """Yield blocks of model, each with its part of data, the range of a vector from offset, and its first index."""
        offsets, stop = self._merged_offsets, offset + len(data)
        for segment in self._merged_segments[
            bisect.bisect_right(offsets, offset) - 1 : bisect.bisect_left(offsets, stop)
        ]:
            size, start = segment.vector_dtype.itemsize, max(offset, segment.vector_offset)
            first_index = (start - segment.vector_offset) // size
            values = segment.tensor.get_values(model)[first_index : (stop - segment.vector_offset) // size]
            delta = np.frombuffer(data, segment.vector_dtype, len(values), start - offset)
            for block in arithmetic.iterate_blocks(len(values)):
                yield values[block], delta[block], first_index + block.start

    def find_first_model_offset(self, offset: int) -> int:
        """Return the lowest offset in a model that the values of a vector from offset on are added to."""
        starts = [self.model_size]
        for start in {offset, max(offset, self.float64_size)}:  # Each section is in the order of the file.
            if start < self.vector_size:
                segment = self._merged_segments[bisect.bisect_right(self._merged_offsets, start) - 1]
                index = (start - segment.vector_offset) // segment.vector_dtype.itemsize
                starts.append(segment.tensor.file_offset + index * segment.tensor.dtype.itemsize)
        return min(starts)

    def list_statistics(self, model: Buffer) -> list[Array]:
        """Return flat views of the statistics in model."""
        return [self._segments[name].tensor.get_values(model) for name in sorted(self.statistics)]

    def finish_addition(self, model: Buffer, parent_statistics: Sequence[Array]) -> None:
        """Clear the statistics' residues and restore the ties in model, to which a whole vector has been added."""
        for base, values in zip(parent_statistics, self.list_statistics(model), strict=True):
            arithmetic.clear_negative_residues(base, values)
        if self.ties:  # The dither depends on the order of the values, and a tied copy has no delta.
            copy_tied_values(self.ties, self.decode_weights(model))

    def _check_model(self, model: Buffer) -> None:
        if len(model) != self.model_size:
            raise ValueError(f"model has {len(model)} bytes, expected {self.model_size}")

    def _check_names(self, names: Collection[str]) -> None:
        for name in self._segments:
            if name not in names:
                raise InvalidUpdateError(f"tensor {name!r} is missing")
        for name in names:
            if name not in self._segments:
                raise InvalidUpdateError(f"tensor {name!r} is not in the model")


def _merge_segments(segments: Iterable[_Segment]) -> list[_Segment]:
    """Join adjacent tensors of one dtype, so that many small tensors cost the same as one large one.

    16-bit floating-point tensors stay apart, since their dither depends on the index within the tensor.
    """
    merged: list[_Segment] = []
    for segment in segments:
        is_dithered = segment.is_float and segment.tensor.dtype.itemsize == 2
        last = merged[-1].tensor if merged and not is_dithered else None
        if last and last.dtype == segment.tensor.dtype and last.file_end == segment.tensor.file_offset:
            count = last.element_count + segment.tensor.element_count
            merged[-1] = replace(merged[-1], tensor=replace(last, shape=(count,), element_count=count))
        else:
            merged.append(segment)
    return merged


def _is_float64_integer_delta(segment: _Segment, tensor: Tensor, data: Buffer) -> bool:
    """The difference of two 64-bit integers may fit no integer dtype, so it may be integral float64 values."""
    if segment.is_float or segment.tensor.dtype.itemsize != 8 or tensor.dtype != _FLOAT64:
        return False
    values = tensor.get_values(data)
    exceeds_int64 = arithmetic.is_finite(values) and float(np.abs(values).max(initial=0)) >= 2.0**63
    return exceeds_int64 and np.array_equal(values, np.rint(values))


def _check_tensor(segment: _Segment, shape: tuple[int, ...], dtype: DType) -> None:
    if shape != segment.tensor.shape:
        raise InvalidUpdateError(
            f"tensor {segment.tensor.name!r} has shape {shape}, expected {segment.tensor.shape}"
        )
    is_same_kind = is_float_dtype(dtype) if segment.is_float else dtype.kind in "iu"
    if not (is_same_kind or dtype == segment.tensor.dtype):
        raise _create_dtype_error(segment, dtype)


def _create_dtype_error(segment: _Segment, dtype: DType) -> InvalidUpdateError:
    return InvalidUpdateError(
        f"tensor {segment.tensor.name!r} has dtype {dtype}, expected {segment.tensor.dtype}"
    )


def _check_range(name: str, values: Array, minimum: int, maximum: int) -> None:
    for value in (int(values.min(initial=0)), int(values.max(initial=0))):
        if not minimum <= value <= maximum:
            raise InvalidUpdateError(
                f"tensor {name!r} has the value {value}, expected {minimum} to {maximum}"
            )
