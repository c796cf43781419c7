"""The deltas of the simulated trainers."""

import numpy as np
from numpy.typing import NDArray

from simulator.config import FleetConfig

BACKGROUND_VALUE = 2.0**-80
"""In place of zero. An all-zero part of a chunk is not sent, so a sparse delta would not load the links."""
NEGLIGIBLE_VALUE = 2.0**-56
"""Above any sum of background values, and below the rounding error of any update's value."""


def create_background(config: FleetConfig) -> NDArray[np.float32]:
    """Return a delta that has no effect on the weights, and its full size in the exact precision."""
    return np.full(config.coordinate_count, BACKGROUND_VALUE, np.float32)
