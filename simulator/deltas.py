"""The model and the deltas of the simulated trainers.

Each update changes one coordinate of TENSOR_NAME, which identifies it. A fleet that can be compact also has
DENSE_TENSOR_NAME, which is large enough to be rounded, and of which each update changes every value.
"""

import functools
import math
import zlib

import numpy as np
from numpy.typing import NDArray

from simulator.config import FleetConfig
from simulator.history import Submission

TENSOR_NAME = "weights"
DENSE_TENSOR_NAME = "weights_dense"
"""It follows TENSOR_NAME in the file and in a vector."""
BACKGROUND_VALUE = 2.0**-80
"""In place of zero. An all-zero part of a chunk is not sent, so a sparse delta would not load the links."""
NEGLIGIBLE_VALUE = 2.0**-56
"""Above any sum of background values, and below the rounding error of any update's value."""
DENSE_NORM_SHARE = 0.8
STEADY_VALUE = 0.1
"""Every fourth dense value of every update, relative to the RMS of the others. A biased rounding loses it."""
_NOISE_OFFSET_COUNT = 2**16


def create_weights(config: FleetConfig, value: float) -> dict[str, NDArray[np.float32]]:
    sizes = {TENSOR_NAME: config.coordinate_count, DENSE_TENSOR_NAME: config.dense_value_count}
    return {name: np.full(size, value, np.float32) for name, size in sizes.items() if size}


def create_background(config: FleetConfig) -> NDArray[np.float32]:
    """Return a delta that has no effect on the weights, and its full size in the exact precision."""
    return np.full(config.value_count, BACKGROUND_VALUE, np.float32)


def create_delta(config: FleetConfig, submission: Submission) -> NDArray[np.float32]:
    """Return a vector whose norm is the magnitude of submission.value."""
    vector = create_background(config)
    vector[submission.coordinate] = compute_coordinate_value(config, submission)
    if config.dense_value_count:
        vector[config.coordinate_count :] = create_dense_delta(config, submission)
    return vector


def compute_coordinate_value(config: FleetConfig, submission: Submission) -> float:
    return submission.value * (math.sqrt(1 - DENSE_NORM_SHARE**2) if config.dense_value_count else 1)


def create_dense_delta(config: FleetConfig, submission: Submission) -> NDArray[np.float32]:
    key = f"{submission.peer} {submission.base_round} {submission.sample_count}"
    offset, count = zlib.crc32(key.encode()) % _NOISE_OFFSET_COUNT, config.dense_value_count
    values = _create_noise(count)[offset : offset + count].copy()
    values[::4] = STEADY_VALUE
    values *= DENSE_NORM_SHARE * abs(submission.value) / math.sqrt(np.square(values).sum())
    return values.astype(np.float32)


@functools.lru_cache(maxsize=1)
def _create_noise(value_count: int) -> NDArray[np.float64]:
    return np.random.default_rng(0).standard_normal(value_count + _NOISE_OFFSET_COUNT)
