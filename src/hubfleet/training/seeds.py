"""Reproducible random generators for the built-in trainers."""

import numpy as np

from hubfleet.runtime.buffers import compute_digest


def create_generator(*key: str | int) -> np.random.Generator:
    """Return a generator that depends only on key, in any process."""
    return np.random.default_rng(int.from_bytes(compute_digest(repr(key).encode()), "little"))
