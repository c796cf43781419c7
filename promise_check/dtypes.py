"""Tensors of dtypes other than float32, and the rules by which the training guide aggregates them."""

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
}
UNQUANTIZED_TENSORS = tuple(name for name in INITIAL_TENSORS if "F16" not in name)


def load_weights(content: bytes) -> Weights:
    """Like `safetensors.numpy.load`, which lacks bfloat16."""
    return {
        name: np.frombuffer(tensor["data"], DTYPES[tensor["dtype"]]).reshape(tensor["shape"])
        for name, tensor in safetensors.deserialize(content)
    }


def _is_float(tensor: np.ndarray) -> bool:
    return tensor.dtype in FLOAT_DTYPES.values()


def create_extra_delta(name: str, update: dict) -> np.ndarray:
    initial = INITIAL_TENSORS[name]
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


def _find_errors(record: dict, name: str, previous: np.ndarray, actual: np.ndarray) -> Iterator[str]:
    if (actual.dtype, actual.shape) != (previous.dtype, previous.shape):
        yield f"{name} has dtype {actual.dtype} and shape {actual.shape}"
        return
    updates, previous, actual = record["updates"], previous.ravel(), actual.ravel()
    terms = np.zeros((len(updates), previous.size))
    for term, update in zip(terms, updates, strict=True):
        term[:] = create_extra_delta(name, update).ravel()
        term *= compute_update_weight(record["round"], update)
    # A sum is stored as float32 for a 16-bit tensor. A sum of integers is exact without a staleness discount.
    precision = 2e-7 if _is_float(previous) and previous.itemsize == 2 else 1e-14
    if not _is_float(previous) and all(update["base_round"] == record["round"] - 1 for update in updates):
        precision = 0
    total, margin = terms.sum(axis=0), precision * np.abs(terms).sum(axis=0)
    sample_count = max(1, sum(update["sample_count"] for update in updates))
    low, high = (_add_mean(previous, (total + sign * margin) / sample_count, sign) for sign in (-1, 1))
    for index in np.flatnonzero(~((low <= actual) & (actual <= high))):
        mean = total[index] / sample_count
        yield f"{name}[{index}]: {previous[index]} + {mean} is {actual[index]}, expected {low[index]}"


def list_tensor_errors(record: dict, previous: Weights, actual: Weights) -> list[str]:
    return [error for name in actual for error in _find_errors(record, name, previous[name], actual[name])]
