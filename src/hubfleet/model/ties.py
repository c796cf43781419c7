"""Tied tensors: views of one storage that a model file holds under separate names."""

from collections.abc import Mapping, Sequence
from typing import Annotated, TypeAlias

import msgspec
import numpy as np

from hubfleet.model.header import MAX_ELEMENT_COUNT, Array, DType

_ElementCount: TypeAlias = Annotated[int, msgspec.Meta(ge=0, le=MAX_ELEMENT_COUNT)]


class View(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """The position of a tensor in a storage. offset and strides count elements, as in PyTorch."""

    name: str
    offset: _ElementCount = 0
    strides: tuple[_ElementCount, ...] | None = None
    """None means row-major and contiguous."""

    def compute_end(self, shape: Sequence[int]) -> int | None:
        """Return the storage length that the view needs, or None if two of its own elements may overlap."""
        if self.strides is None or 0 in shape:
            return self.offset + int(np.prod(shape))
        length = 1
        for stride, size in sorted(zip(self.strides, shape, strict=True)):
            if size > 1 and stride < length:
                return None
            length += stride * (size - 1)
        return self.offset + length


Tie: TypeAlias = tuple[View, ...]
"""The views of one storage. Where they overlap, the first one decides the value."""


def merge_ties(ties: tuple[Tie, ...], further_ties: Sequence[Tie]) -> tuple[Tie, ...]:
    """Add each of further_ties that extends all the ties with which it shares a tensor, and replaces them."""
    for tie in further_ties:
        names = {view.name for view in tie}
        overlapping = [item for item in ties if any(view.name in names for view in item)]
        if all(set(item) < set(tie) for item in overlapping):
            ties = (*(item for item in ties if item not in overlapping), tie)
    return ties


def create_views(tie: Tie, tensors: Mapping[str, Array], dtype: DType | None = None) -> dict[str, Array]:
    """Return arrays with the shapes of tensors, in the order of tie, that share one new storage of zeros."""
    length = max(view.compute_end(tensors[view.name].shape) or 0 for view in tie)
    storage = np.zeros(length, tensors[tie[0].name].dtype if dtype is None else dtype)
    return {
        view.name: np.ndarray(
            tensors[view.name].shape,
            storage.dtype,
            storage.view(np.uint8),
            view.offset * storage.itemsize,
            view.strides and [stride * storage.itemsize for stride in view.strides],
        )
        for view in tie
    }


def list_copies(tie: Tie, shapes: Mapping[str, Sequence[int]]) -> list[str]:
    """Return the views whose every value an earlier view decides."""
    tensors = {view.name: np.broadcast_to(False, shapes[view.name]) for view in tie}
    names = []
    for name, is_decided in create_views(tie, tensors).items():
        names += [name] if is_decided.all() else []
        is_decided[...] = True
    return names


def _merge_values(tie: Tie, tensors: Mapping[str, Array]) -> dict[str, Array]:
    views = create_views(tie, tensors)
    for name in reversed(views):
        views[name][...] = tensors[name]
    return views


def copy_tied_values(ties: Sequence[Tie], tensors: Mapping[str, Array]) -> None:
    """Overwrite each shared element of tensors with its value in the first view that has it."""
    for tie in ties:
        for name, values in _merge_values(tie, tensors).items():
            tensors[name][...] = values


def describe_broken_tie(ties: Sequence[Tie], tensors: Mapping[str, Array]) -> str | None:
    """Return None if every shared element of tensors has one value."""
    for tie in ties:
        for index, (name, values) in enumerate(_merge_values(tie, tensors).items()):
            if index and not np.array_equal(values, tensors[name]):
                others = " and ".join(repr(view.name) for view in tie[:index])
                return f"tensor {name!r} is tied to {others}, but has other values"
    return None
