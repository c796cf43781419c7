"""Undoes what an evaluation has changed in a PyTorch module. Needs the `torch` extra."""

import contextlib
from collections import OrderedDict, defaultdict
from collections.abc import Iterator
from itertools import filterfalse
from typing import Any

import torch  # type: ignore[import-not-found, unused-ignore]
from torch.nn.parameter import is_lazy  # type: ignore[import-not-found, unused-ignore]
from torch.nn.utils.parametrize import is_parametrized  # type: ignore[import-not-found, unused-ignore]

CONTAINER_TYPES = (dict, OrderedDict, defaultdict, list, set)
"""Other subclasses may be immutable."""


def _get_properties(owner_class: type) -> dict[str, property]:
    return {name: item for name, item in vars(owner_class).items() if isinstance(item, property)}


def _list_unsaved_parameters(module: torch.nn.Module) -> list[torch.nn.Parameter]:
    """A hook may keep a frozen backbone out of the state_dict."""
    saved_ids = set(map(id, module.state_dict(keep_vars=True).values()))
    return [
        item for item in module.parameters() if not (id(item) in saved_ids or is_lazy(item) or item.is_meta)
    ]


def _has_equal_bits(tensor: torch.Tensor, values: torch.Tensor) -> bool:
    """Return False for any tensor but a plain one in main memory."""
    dtype = {1: torch.int8, 2: torch.int16, 4: torch.int32, 8: torch.int64}.get(tensor.element_size())
    is_plain = type(tensor) is torch.Tensor and tensor.layout is torch.strided and not tensor.is_quantized
    return bool(dtype and is_plain and tensor.is_cpu and torch.equal(tensor.view(dtype), values.view(dtype)))


def _clone_plain_tensors(module: torch.nn.Module, containers: list[Any]) -> None:
    """Replace each tensor in the dicts and lists of containers by a clone, unless it is a parameter or a buffer."""
    buffer_ids, clones = set(map(id, module.buffers())), {}
    for container in containers:
        entries = container.items() if isinstance(container, dict) else enumerate(container)
        for key, item in [] if isinstance(container, set) else list(entries):
            if type(item) is torch.Tensor and id(item) not in buffer_ids:
                if id(item) not in clones:
                    clones[id(item)] = item.clone()
                container[key] = clones[id(item)]


@contextlib.contextmanager
def preserve_module(module: torch.nn.Module) -> Iterator[None]:
    """Undo the body's changes to module, except to the parameters of its state_dict, which the caller loads again.

    A deep copy is no alternative: it fails for a pruned module, and a closure would still reach the original.
    """
    classes = [(submodule, type(submodule)) for submodule in module.modules()]
    attributes = [vars(submodule) for submodule in module.modules()]
    # These hold the parameters, buffers, submodules and hooks, and state such as the names of merged adapters.
    members = [item for values in attributes for item in values.values() if type(item) in CONTAINER_TYPES]
    containers = [(item, item.copy()) for item in (*attributes, *members)]
    # Each parametrized tensor is a property of a class that only its module has.
    properties = [
        (type(item), _get_properties(type(item))) for item in filter(is_parametrized, module.modules())
    ]
    unsaved_values = [
        (item.data, item.data.to("cpu", copy=True)) for item in _list_unsaved_parameters(module)
    ]
    tensors = [(item, item.data) for item in (*module.parameters(), *module.buffers()) if not is_lazy(item)]
    # Weight dropout registers a computed tensor as a parameter, and its requires_grad cannot be assigned.
    gradients = [(item, item.requires_grad, item.grad) for item in module.parameters() if item.is_leaf]
    # The registry of a TorchScript module is no dict.
    buffers = [(item._buffers, *entry) for item in module.modules() for entry in item._buffers.items()]
    for buffer in filterfalse(is_lazy, module.buffers()):
        buffer.data = buffer.data.clone()  # A non-persistent one is not loaded again.
    module.zero_grad(set_to_none=True)
    try:
        _clone_plain_tensors(module, [*attributes, *members])
        yield
    finally:
        for submodule, submodule_class in classes:
            object.__setattr__(submodule, "__class__", submodule_class)
        for container, contents in containers:
            container.clear()
            (container.extend if isinstance(container, list) else container.update)(contents)
        for owner_class, saved_properties in properties:
            for name in _get_properties(owner_class):
                delattr(owner_class, name)
            for name, saved_property in saved_properties.items():
                setattr(owner_class, name, saved_property)
        for data, values in unsaved_values:
            if not _has_equal_bits(data, values):  # The memory may be mapped read-only.
                data.copy_(values)
        for tensor, data in tensors:
            tensor.data = data
        for parameter, requires_grad, gradient in gradients:
            parameter.requires_grad, parameter.grad = requires_grad, gradient
        for registry, name, original_buffer in buffers:
            registry[name] = original_buffer
