"""A trainer as cheap as noop, whose deltas follow from a seed, the peer's name and the base round."""

import functools
import random
from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from hubfleet.training.loader import BUILT_IN_FACTORIES
from hubfleet.training.trainer import FitContext, FitResult, Weights

TRAINER_SPEC = "seeded"
NOISE_AMPLITUDE = 1e-3
_OFFSET_COUNT = 2**16


@functools.cache
def create_noise_table(seed: int, parameter_count: int) -> NDArray[np.float32]:
    """Every delta is a slice of this table. Peers share its pages if it is created before they are forked."""
    values = np.random.default_rng(seed).random(parameter_count + _OFFSET_COUNT, np.float32)
    return (2 * values - 1) * np.float32(NOISE_AMPLITUDE)


def get_delta(seed: int, peer: str, base_round: int, parameter_count: int) -> NDArray[np.float32]:
    """Return the delta of all tensors, flattened and in the order of their names."""
    offset = random.Random(f"{seed} {peer} {base_round}").randrange(_OFFSET_COUNT)
    return create_noise_table(seed, parameter_count)[offset : offset + parameter_count]


def compute_sample_count(seed: int, peer: str, base_round: int) -> int:
    """Return a count from 20 to 2,000, log-uniformly distributed."""
    return round(20 * 100 ** random.Random(f"{seed} {peer} {base_round} count").random())


class SeededTrainer:
    """For float32 models. settings["seed"] selects the deltas."""

    def __init__(self, name: str, site: str, settings: Mapping[str, Any]) -> None:
        self._seed = settings["seed"]

    def fit(self, weights: Weights, context: FitContext) -> FitResult:
        parameter_count = sum(tensor.size for tensor in weights.values())
        delta = get_delta(self._seed, context.peer, context.base_round, parameter_count)
        offset = 0
        for _, tensor in sorted(weights.items()):
            tensor += delta[offset : offset + tensor.size].reshape(tensor.shape)
            offset += tensor.size
        return FitResult(weights, compute_sample_count(self._seed, context.peer, context.base_round))


def register_trainer() -> None:
    """Make TRAINER_SPEC a built-in trainer, so that it runs in a thread as noop does, not in a subprocess."""
    BUILT_IN_FACTORIES[TRAINER_SPEC] = SeededTrainer
