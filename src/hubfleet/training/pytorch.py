"""Adapts a PyTorch module to the Trainer protocol. Needs the `torch` extra; nothing else imports this."""

import warnings
from collections import OrderedDict
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import TypeAlias

import numpy as np
import torch  # type: ignore[import-not-found, unused-ignore]

from hubfleet.errors import ConfigurationError
from hubfleet.model.files import encode_weights
from hubfleet.model.header import Array, get_dtype, is_bfloat16
from hubfleet.model.kinds import TensorKinds
from hubfleet.training.fitting import suppress_evaluation_error
from hubfleet.training.metric_names import TRAINING_PREFIX, assign_unique_names
from hubfleet.training.pytorch_isolation import preserve_module
from hubfleet.training.pytorch_kinds import declare_kinds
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


def save_initial_model(module: torch.nn.Module, path: str | Path) -> None:
    """Write a file for `hubfleet init --model`, which declares the buffers and the tied tensors of module.

    The file has the weights of training mode, in which TorchTrainer loads them. module keeps its modes.
    """
    modes = [(submodule, submodule.training) for submodule in module.modules()]
    if not all(is_training for _, is_training in modes):
        module.train()
    try:
        model = encode_weights(export_weights(module), declare_kinds(module).encode_metadata())
    finally:
        for submodule, is_training in modes:
            if submodule.training != is_training:
                submodule.train(is_training)
    Path(path).write_bytes(model)


def load_weights(module: torch.nn.Module, weights: Weights) -> None:
    """Copy weights into module, with load_state_dict(strict=True). A tied tensor needs only one of its names."""
    needs_copy = any(map(_has_own_loading_code, module.modules()))
    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", "The given NumPy array is not writable")
        state_dict = OrderedDict((name, _convert_array(array, needs_copy)) for name, array in weights.items())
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


def _has_own_loading_code(module: torch.nn.Module) -> bool:
    """Such code may keep or modify a tensor that it receives. That of torch.nn.modules only reads it."""
    methods = module.load_state_dict, module._load_from_state_dict, module.set_extra_state
    return bool(module._load_state_dict_pre_hooks) or not all(
        str(getattr(method, "__module__", "")).startswith("torch.nn.modules.") for method in methods
    )


def _convert_array(values: Array, needs_copy: bool) -> torch.Tensor:
    # PyTorch supports no unaligned array, and no negative stride.
    values = np.array(values, order="C") if needs_copy else np.require(values, requirements=("C", "ALIGNED"))
    if is_bfloat16(values.dtype):
        return torch.from_numpy(values.view(np.int16)).view(torch.bfloat16)
    return torch.from_numpy(values)


def _remove_loading_error(trained: Array, base: Array) -> Array:
    """A module with a narrower dtype has rounded base, and that rounding must not become an update."""
    if trained.dtype == base.dtype or trained.shape != base.shape:
        return trained
    trained_tensor, base_tensor = (_convert_array(item, needs_copy=True) for item in (trained, base))
    dtype = torch.promote_types(trained_tensor.dtype, base_tensor.dtype)
    if dtype == trained_tensor.dtype or not trained_tensor.is_floating_point():
        return trained
    change = trained_tensor.to(dtype) - base_tensor.to(trained_tensor.dtype).to(dtype)
    result: Array = (base_tensor.to(dtype) + change).numpy()
    return result


class TorchTrainer:
    """Each fit calls evaluate and then train, both on the committed weights. It restores the module in between."""

    accepts_shared_weights = True

    def __init__(
        self, module: torch.nn.Module, train: TrainFunction, evaluate: EvaluateFunction | None = None
    ) -> None:
        self._module = module
        self._train = train
        self._evaluate = evaluate

    def get_initial_weights(self) -> Weights:
        self._module.train()
        return export_weights(self._module)

    def get_tensor_kinds(self) -> TensorKinds:
        return declare_kinds(self._module)

    def fit(self, weights: Weights, context: FitContext) -> FitResult | None:
        # A change of mode may change tensors, as a LoRA layer merges its weights. Models are those of training mode.
        self._module.train()
        load_weights(self._module, weights)
        aliases = self._module.state_dict().keys() - weights.keys()
        metrics: dict[str, float] = {}
        if self._evaluate:
            self._module.eval()
            with preserve_module(self._module), torch.no_grad(), suppress_evaluation_error(context):
                metrics = {name: float(item) for name, item in self._evaluate(self._module, context).items()}
            self._module.train()
            load_weights(self._module, weights)
        result = self._train(self._module, context)
        if result is None:
            return None
        sample_count, training_metrics = result
        preferred_names = {
            name: f"{TRAINING_PREFIX}{name}" if name in metrics else name for name in training_metrics
        }
        for name, unique_name in assign_unique_names(preferred_names, metrics).items():
            metrics[unique_name] = training_metrics[name]
        self._module.train()
        trained = {
            name: _remove_loading_error(array, weights.get(name, array))
            for name, array in export_weights(self._module).items()
            if name not in aliases
        }
        return FitResult(trained, sample_count, metrics)
