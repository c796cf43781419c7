"""Tensors of dtypes other than float32, and the rules by which the training guide aggregates them."""

import itertools
import zlib
from collections.abc import Iterator

import numpy as np
import safetensors
from ml_dtypes import bfloat16, finfo

from promise_check.record import get_update_key
from promise_check.workload import Weights, compute_update_weight

FLOAT_DTYPES = {"F16": np.float16, "BF16": bfloat16, "F64": np.float64}
INTEGER_DTYPES = {
    f"{name[0].upper()}{bits}": np.dtype(f"{name}{bits}")
    for name in ("int", "uint")
    for bits in (8, 16, 32, 64)
}
DTYPES = {**FLOAT_DTYPES, **INTEGER_DTYPES, "F32": np.float32, "BOOL": np.bool_}
INITIAL_TENSORS = {
    **{name: np.linspace(-1, 1, 64).astype(dtype) for name, dtype in FLOAT_DTYPES.items()},
    **{
        name: np.array([np.iinfo(dtype).min, np.iinfo(dtype).max // 3, np.iinfo(dtype).max] * 16, dtype)
        for name, dtype in INTEGER_DTYPES.items()
    },
    "BOOL": np.arange(64) % 2 == 0,
    "F16_limits": np.array([-65504, 65504] * 8, np.float16),
    "scalar": np.array(0, np.int64),
    "empty": np.zeros((0, 3), np.float64),
    "constant": np.array([-0.0, 0.0, -1e-45, -3e38] * 5, np.float32),
    **{name: np.linspace(-1, 1, 200, dtype=np.float32) for name in ("tied", "tied_copy")},
    "F16_copy": np.linspace(-1, 1, 64).astype(np.float16),
}


def load_weights(content: bytes) -> Weights:
    """Like `safetensors.numpy.load`, which lacks bfloat16."""
    return {
        name: np.frombuffer(tensor["data"], DTYPES[tensor["dtype"]]).reshape(tensor["shape"])
        for name, tensor in safetensors.deserialize(content)
    }


def _is_float(tensor: np.ndarray) -> bool:
    return tensor.dtype in (*FLOAT_DTYPES.values(), np.float32)


def create_extra_delta(name: str, update: dict) -> np.ndarray:
    name = name.removesuffix("_copy")
    initial = INITIAL_TENSORS[name]
    if name == "constant":
        return np.zeros_like(initial)
    generator = np.random.default_rng(zlib.crc32(f"{name}/{get_update_key(update)}".encode()))
    if not _is_float(initial):
        limit = 1 if name == "BOOL" else 100
        return generator.integers(
            -limit, limit + 1, initial.shape, (np.int8, np.int64)[generator.integers(2)]
        )
    dtype = (np.float32, np.float16, bfloat16, initial.dtype)[generator.integers(4)]
    return generator.normal(0, 100 if name == "F16_limits" else 0.05, initial.shape).astype(dtype)


def _add_mean(tensor: np.ndarray, mean: np.ndarray, sign: int) -> np.ndarray:
    """A 16-bit sum may be rounded either way. `sign` selects the neighbour below or above."""
    if _is_float(tensor):
        limit = float(finfo(tensor.dtype).max)
        exact = np.clip(tensor.astype(np.float64) + mean, -limit, limit)
        nearest = exact.astype(tensor.dtype)
        neighbour = np.nextafter(nearest, tensor.dtype.type(sign * limit))
        return np.where(sign * (exact - nearest.astype(np.float64)) > 0, neighbour, nearest)
    low, high = (0, 1) if tensor.dtype == bool else (np.iinfo(tensor.dtype).min, np.iinfo(tensor.dtype).max)
    pairs = zip(tensor.tolist(), mean.tolist(), strict=True)
    return np.array([min(high, max(low, value + round(change))) for value, change in pairs], tensor.dtype)


def _compute_terms(record: dict, name: str) -> tuple[np.ndarray, int]:
    """Return one row with the weighted delta of each update, and the formula's divisor."""
    updates = record["updates"]
    terms = np.zeros((len(updates), create_extra_delta(name, updates[0]).size))
    for term, update in zip(terms, updates, strict=True):
        term[:] = create_extra_delta(name, update).ravel()
        term *= compute_update_weight(record["round"], update)
    return terms, sum(update["capped_sample_count"] for update in updates)


def _find_errors(record: dict, name: str, previous: np.ndarray, actual: np.ndarray) -> Iterator[str]:
    if (actual.dtype, actual.shape) != (previous.dtype, previous.shape):
        yield f"{name} has dtype {actual.dtype} and shape {actual.shape}"
        return
    if name == "constant" or not record["updates"]:
        if actual.tobytes() != previous.tobytes():
            yield f"{name} has other bits, but no update changes it"
        return
    if previous.dtype == np.float32:  # `compute_formula_error` covers this dtype.
        return
    updates, previous, actual = record["updates"], previous.ravel(), actual.ravel()
    terms, sample_count = _compute_terms(record, name)
    # A sum is stored as float32 for a 16-bit tensor. A sum of integers is exact without a staleness discount.
    precision = 2e-7 if _is_float(previous) and previous.itemsize == 2 else 1e-14
    if not _is_float(previous) and all(update["base_round"] == record["round"] - 1 for update in updates):
        precision = 0
    total, margin = terms.sum(axis=0), precision * np.abs(terms).sum(axis=0)
    low, high = (_add_mean(previous, (total + sign * margin) / sample_count, sign) for sign in (-1, 1))
    for index in np.flatnonzero(~((low <= actual) & (actual <= high))):
        mean = total[index] / sample_count
        yield f"{name}[{index}]: {previous[index]} + {mean} is {actual[index]}, expected {low[index]}"


def list_tensor_errors(record: dict, previous: Weights, actual: Weights) -> list[str]:
    errors = [error for name in actual for error in _find_errors(record, name, previous[name], actual[name])]
    for name, tensor in actual.items():
        if tensor.tobytes() != actual[name.removesuffix("_copy")].tobytes():
            errors.append(f"{name} differs from the tensor that it is tied to")
    return errors


def measure_rounding(record: dict, previous: Weights, actual: Weights) -> dict[str, tuple[float, float]]:
    """Return the sum of the 16-bit rounding errors in spacings, and its variance if the rounding is unbiased.

    The errors of rounding to the nearest value or towards zero cancel over a tensor, so each sum covers
    only the values of one sign that have the same nearer neighbour.
    """
    sums = {}
    for name in ("F16", "BF16") if record["updates"] and "F16" in actual else ():
        terms, sample_count = _compute_terms(record, name)
        mean = terms.sum(axis=0) / sample_count
        low, high = (_add_mean(previous[name], mean, sign).astype(np.float64) for sign in (-1, 1))
        fraction = (previous[name].astype(np.float64) + mean - low) / np.where(high > low, high - low, np.inf)
        error = (actual[name].astype(np.float64) > low) - fraction
        for sign, neighbour in itertools.product(("negative", "positive"), ("lower", "upper")):
            mask = ((low < 0) == (sign == "negative")) & ((fraction < 0.5) == (neighbour == "lower"))
            sums[f"{sign} {name} values near their {neighbour} neighbour"] = (
                float(error[mask].sum()),
                float((fraction * (1 - fraction))[mask].sum()),
            )
    return sums
