"""Finds the statistics of a model that declares none, from the names, shapes and order of its tensors.

A statistic that is taken for a parameter can become negative, and a parameter that is taken for a statistic only
misses stale updates. See journal/declared-kinds.md.
"""

import math
import re
import string
from collections.abc import Iterator, Mapping, Sequence
from itertools import groupby, pairwise

from hubfleet.model.header import Array, Tensor, is_float_dtype

_STATISTIC_NAME = re.compile(r"(.*_)?(running|moving)_.*|_?(mean|var|variance|min_val|max_val)")
_MASK_NAME = re.compile(r"(.*_)?mask")
_PARAMETER_NAME = re.compile(r"w|(.*_)?(weights?|bias|kernel|gamma|beta|scale|embedding)(_.*)?")
_BATCH_NORM_KINDS = (False, False, True, True)
"""Whether the weight, the bias, the mean and the variance are statistics."""

_Tensors = Mapping[str, Array] | Mapping[str, Tensor]


def find_statistics(tensors: _Tensors) -> list[str]:
    names = _sort_names(tensors)
    kinds = _classify_tensors(names, tensors) | {
        name: True for name in names if _MASK_NAME.fullmatch(_get_last_part(name))
    }
    if _is_numbered_list(names):  # Keras has no counter, so its BatchNorm ends a run of equal vectors.
        for (_, shape), items in groupby(names, lambda name: (tensors[name].dtype, tensors[name].shape)):
            if len(run := list(items)) >= len(_BATCH_NORM_KINDS) and len(shape) == 1:
                kinds = dict.fromkeys(run[-2:], True) | kinds
    return [name for name in names if kinds.get(name) and is_float_dtype(tensors[name].dtype)]


def find_legacy_statistics(tensors: _Tensors) -> list[str]:
    """The rule for a fleet from release 0.2.4 or earlier, which stores no list. Its results must not change.

    A vector after another of its shape may be a variance, and so may every unclassified tensor of that shape.
    """
    names = _sort_names(tensors)
    kinds = _classify_tensors(names, tensors)
    unclassified = {
        name: (tensor.dtype, tensor.shape)
        for name, tensor in tensors.items()
        if name not in kinds and is_float_dtype(tensor.dtype) and 0 not in tensor.shape
    }
    candidates: set[object] = set()
    for pair in pairwise(names):
        shape, other_shape = (tensors[name].shape for name in pair)
        if unclassified.keys() >= set(pair) and shape == other_shape and math.prod(sorted(shape)[:-1]) == 1:
            candidates.update(unclassified[name] for name in pair)
    return [name for name in names if kinds.get(name) or unclassified.get(name) in candidates]


def is_statistic_name(name: str) -> bool:
    last_part = _get_last_part(name)
    return bool(_STATISTIC_NAME.fullmatch(last_part) or _MASK_NAME.fullmatch(last_part))


def _get_last_part(name: str) -> str:
    """Follow the conventions of PyTorch (bn.running_var), Keras (bn/moving_variance:0) and Flax (bn/var)."""
    return re.split(r"[./]", name.removesuffix(":0").lower())[-1]


def _sort_names(tensors: _Tensors) -> list[str]:
    """Sort parameter_9 before parameter_10, which restores the order of a list of arrays."""
    return sorted(tensors, key=lambda name: (re.sub(r"[0-9]+", lambda match: match[0].zfill(20), name), name))


def _is_numbered_list(names: Sequence[str]) -> bool:
    """Return whether names are like weight_0, weight_1 and so on, and so say nothing of a kind."""
    return len({name.rstrip(string.digits) for name in names}) == 1 < len(names)


def _classify_tensors(names: Sequence[str], tensors: _Tensors) -> dict[str, bool]:
    """Return whether each tensor that a name or a BatchNorm counter classifies is a statistic."""
    kinds = dict(_classify_batch_norms(names, tensors))
    for name in () if _is_numbered_list(names) else names:
        if _STATISTIC_NAME.fullmatch(last_part := _get_last_part(name)):
            kinds[name] = is_float_dtype(tensors[name].dtype)
        elif _PARAMETER_NAME.fullmatch(last_part):
            kinds[name] = False
    return kinds


def _classify_batch_norms(names: Sequence[str], tensors: _Tensors) -> Iterator[tuple[str, bool]]:
    """Recognize the order of a PyTorch state_dict: [weight, bias,] mean, variance, and an integer counter."""
    for index, counter in enumerate(names):
        if tensors[counter].dtype.kind == "i" and math.prod(tensors[counter].shape) == 1:
            for length in (4, 2):
                group = names[max(0, index - length) : index]
                shapes = [tensors[name].shape for name in group if is_float_dtype(tensors[name].dtype)]
                if len(shapes) == length and len(set(shapes)) == 1 and len(shapes[0]) == 1:
                    yield from zip(group, _BATCH_NORM_KINDS[-length:], strict=True)
                    break
