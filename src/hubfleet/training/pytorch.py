"""Adapts a PyTorch module to the Trainer protocol. Needs the `torch` extra; nothing else imports this."""

import warnings
from collections import OrderedDict
from collections.abc import Callable, Mapping
from typing import TypeAlias

import numpy as np
import torch  # type: ignore[import-not-found, unused-ignore]

from hubfleet.errors import ConfigurationError
from hubfleet.model.header import Array, get_dtype, is_bfloat16
from hubfleet.training.metric_names import TRAINING_PREFIX, assign_unique_names
from hubfleet.training.trainer import FitContext, FitResult, Weights

TrainFunction: TypeAlias = Callable[[torch.nn.Module, FitContext], tuple[int, Mapping[str, float]] | None]
"""Trains the module in place. Returns the sample count and metrics, or None if there is no new data."""
EvaluateFunction: TypeAlias = Callable[[torch.nn.Module, FitContext], Mapping[str, float]]


def export_weights(module: torch.nn.Module) -> dict[str, Array]:
    """Return the state_dict of module as NumPy arrays. Those of CPU tensors share the module's memory.

    A tied tensor appears under each of its names.
    """
    weights = {}
    for name, tensor in module.state_dict().items():
        if not isinstance(tensor, torch.Tensor):
            raise ConfigurationError(
                f"state_dict entry {name!r} is a {type(tensor).__name__}, expected a tensor"
            )
        try:
            if tensor.dtype == torch.bfloat16:
                weights[name] = tensor.view(torch.int16).numpy(force=True).view(get_dtype("BF16"))
            else:
                weights[name] = tensor.numpy(force=True)
        except TypeError as error:
            raise ConfigurationError(f"tensor {name!r} has no NumPy equivalent: {error}") from None
    return weights


def load_weights(module: torch.nn.Module, weights: Weights) -> None:
    """Copy weights into module, with load_state_dict(strict=True). A tied tensor needs only one of its names."""
    with warnings.catch_warnings():
        # The tensors are only read, so a read-only array needs no copy.
        warnings.filterwarnings("ignore", "The given NumPy array is not writable")
        state_dict = OrderedDict((name, _convert_array(values)) for name, values in weights.items())
    tensors = module.state_dict(keep_vars=True)
    if missing_names := tensors.keys() - state_dict.keys():
        loaded = {_locate_memory(tensor) for name, tensor in tensors.items() if name in state_dict}
        for name in missing_names:
            if _locate_memory(tensors[name]) in loaded:
                state_dict[name] = tensors[name]  # Copying it to itself keeps the values of its other name.
    # Without the versions in _metadata, each submodule migrates its tensors as if from its oldest format.
    vars(state_dict)["_metadata"] = getattr(tensors, "_metadata", None)
    module.load_state_dict(state_dict, strict=True)


def _locate_memory(tensor: torch.Tensor) -> tuple[torch.device, int, int]:
    return tensor.device, tensor.data_ptr(), tensor.nbytes


def _convert_array(values: Array) -> torch.Tensor:
    # PyTorch supports no unaligned array, and no negative stride.
    values = np.require(values, requirements=("C", "ALIGNED"))
    if is_bfloat16(values.dtype):
        return torch.from_numpy(values.view(np.int16)).view(torch.bfloat16)
    return torch.from_numpy(values)


class TorchTrainer:
    """Each fit loads the committed weights, calls evaluate on them without gradients, and calls train."""

    accepts_shared_weights = True

    def __init__(
        self, module: torch.nn.Module, train: TrainFunction, evaluate: EvaluateFunction | None = None
    ) -> None:
        self._module = module
        self._train = train
        self._evaluate = evaluate

    def get_initial_weights(self) -> Weights:
        return export_weights(self._module)

    def fit(self, weights: Weights, context: FitContext) -> FitResult | None:
        load_weights(self._module, weights)
        aliases = self._module.state_dict().keys() - weights.keys()
        evaluation_metrics: Mapping[str, float] = {}
        if self._evaluate:
            self._module.eval()
            with torch.no_grad():
                evaluation_metrics = self._evaluate(self._module, context)
        self._module.train()
        result = self._train(self._module, context)
        if result is None:
            return None
        sample_count, training_metrics = result
        metrics = dict(evaluation_metrics)
        preferred_names = {
            name: f"{TRAINING_PREFIX}{name}" if name in metrics else name for name in training_metrics
        }
        for name, unique_name in assign_unique_names(preferred_names, metrics).items():
            metrics[unique_name] = training_metrics[name]
        trained = {name: array for name, array in export_weights(self._module).items() if name not in aliases}
        return FitResult(trained, sample_count, metrics)
