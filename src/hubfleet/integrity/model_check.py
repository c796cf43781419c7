"""Lets every voter check that a proposed model is its parent plus the sum of the included updates.

The proposer states the model's projections: those of the parent, plus those that the updates' owners
measured, plus those of the rounding. It limits the rounding of each value to what the tensor's dtype
explains, so any further error is missing from the statement, and the model does not match it.
"""

import hashlib
from collections.abc import Iterator, Mapping

import numpy as np

from hubfleet.integrity.checksum import FLOAT64_ERROR, WEIGHT_PERIOD, Checksum, Projector
from hubfleet.model.arithmetic import BFLOAT16_MAX, MAX_RESIDUE_RATIO, TIE_TOLERANCE, get_integer_range
from hubfleet.model.header import Array, DType, is_bfloat16, is_float_dtype
from hubfleet.runtime.buffers import Buffer


def compute_model_checksum(
    projector: Projector, parent: Buffer, delta: Buffer, delta_checksum: Checksum, model: Buffer
) -> bytes:
    """Return the projection and the tolerance of each cell of model, which should be parent + delta.

    delta_checksum is combined from the checksums of the updates, and not measured from delta.
    """
    layout = projector.layout
    parents, deltas, results = (
        layout.decode_weights(parent),
        layout.decode_vector(delta),
        layout.decode_weights(model),
    )
    blocks = zip(*(_iterate_blocks(projector, item) for item in (parents, deltas, results)), strict=True)
    statistic_offsets = {
        offset for extent in layout.statistic_ranges for offset in extent[:: 4 * WEIGHT_PERIOD]
    }
    reference = projector.measure_values(
        (offset, _limit_rounding(old, change, new, offset in statistic_offsets))
        for (offset, old), (_, change), (_, new) in blocks
    )
    measured_delta = projector.measure_range(0, delta)
    projections = reference[:, 0] - measured_delta[:, 0] + delta_checksum.cells[:, 0]
    tolerances = projector.compute_tolerances(delta_checksum) + FLOAT64_ERROR * reference[:, 1]
    return np.stack([projections, tolerances], axis=1).astype("<f8").tobytes()


def find_model_error(projector: Projector, model: Buffer, sha256: bytes, checksum: bytes) -> str | None:
    """Return why model must not be voted for, or None. checksum is empty if the round changes no value."""
    if hashlib.sha256(model).digest() != sha256:
        return "the model does not have the SHA-256 of its record"
    if not checksum:
        return None
    layout = projector.layout
    if len(checksum) != 16 * projector.cell_count or model[: len(layout.header)] != layout.header:
        return "the model's header or the size of its checksum is wrong"
    projections, tolerances = np.frombuffer(checksum, "<f8").reshape(-1, 2).T
    cells = projector.measure_values(_iterate_blocks(projector, layout.decode_weights(model)))
    if not (np.abs(cells[:, 0] - projections) <= tolerances).all():
        return "the model is not its parent plus the sum of the updates"
    return None


def _iterate_blocks(projector: Projector, tensors: Mapping[str, Array]) -> Iterator[tuple[int, Array]]:
    """Yield cache-sized blocks of tensors, which are in vector order, each with its byte offset in a vector."""
    offset = 0
    for tensor in tensors.values():
        values, value_size = tensor.reshape(-1), 8 if offset < projector.layout.wide_size else 4
        for start in range(0, len(values), WEIGHT_PERIOD):
            yield offset + start * value_size, values[start : start + WEIGHT_PERIOD]
        offset += len(values) * value_size


def _limit_rounding(old: Array, change: Array, new: Array, is_statistic: bool) -> Array:
    """Return new in float64, moved to within one rounding error of the saturated old + change."""
    minimum, maximum, relative_error, absolute_error = _get_limits(old.dtype)
    with np.errstate(all="ignore"):
        target = old.astype(np.float64)
        # Above 2^53 an integer is rounded by the conversion too, which matters if change cancels it.
        errors = 0.0 if is_float_dtype(old.dtype) else relative_error * np.abs(target)
        target += change
        target.clip(minimum, maximum, out=target)
        errors += relative_error * np.abs(target) + absolute_error
        if is_statistic:  # See clear_negative_residues.
            errors += np.where(
                (new == 0) & (target < 0), 2 * MAX_RESIDUE_RATIO * old.astype(np.float64).clip(0), 0
            )
        limited: Array = np.minimum(np.maximum(new.astype(np.float64), target - errors), target + errors)
    return limited


def _get_limits(dtype: DType) -> tuple[float, float, float, float]:
    """Return the minimum, the maximum, and the relative and the absolute error of one rounding to dtype."""
    if not is_float_dtype(dtype):
        minimum, maximum = get_integer_range(dtype)
        return float(minimum), float(maximum), 2.0**-51, 0.5 + 2 * TIE_TOLERANCE
    if is_bfloat16(dtype):
        return -BFLOAT16_MAX, BFLOAT16_MAX, 2.0**-7, 2.0**-126
    limits = np.finfo(dtype)
    # Processors flush only float32 and float64 results to 0.
    smallest = limits.smallest_subnormal if dtype.itemsize == 2 else limits.smallest_normal
    return float(limits.min), float(limits.max), float(limits.eps), float(smallest)
