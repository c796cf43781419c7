"""A trainer that adds small noise, so that a benchmark times the system alone."""

from collections.abc import Mapping
from typing import Any

import numpy as np

from hubfleet.model.arithmetic import BLOCK_LENGTH, iterate_blocks
from hubfleet.model.header import is_float_dtype
from hubfleet.training.seeds import create_generator
from hubfleet.training.trainer import FitContext, FitResult, Weights

NOISE_SCALE = 1e-3

# Drawing every value would cost several times the rest of the fit. Each block adds a random slice instead.
_NOISE = create_generator("noop").standard_normal(2 * BLOCK_LENGTH, np.float32) * NOISE_SCALE


class NoopTrainer:
    """Works with any model. The update is a function of the peer's name and the base round."""

    def __init__(self, name: str, site: str, settings: Mapping[str, Any]) -> None:
        self._name = name
        self._sample_count = int(create_generator("noop", name).integers(50, 200))

    def fit(self, weights: Weights, context: FitContext) -> FitResult:
        generator = create_generator("noop", self._name, context.base_round)
        trained = dict(weights)
        for name, tensor in weights.items():
            if is_float_dtype(tensor.dtype):
                values = tensor.reshape(-1)
                for block in iterate_blocks(len(values)):
                    noise = _NOISE[int(generator.random() * BLOCK_LENGTH) :][: block.stop - block.start]
                    np.add(values[block], noise, out=values[block], casting="unsafe")
                trained[name] = values.reshape(tensor.shape)
        return FitResult(trained, self._sample_count)
