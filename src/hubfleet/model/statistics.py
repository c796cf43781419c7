"""Finds the statistics of a model that declares none, from its tensors in round 0.

A statistic that is taken for a parameter can become negative, and a parameter that is taken for a statistic only
misses stale updates. A tensor that could be either is therefore a statistic. See journal/declared-kinds.md.
"""

import math
import re
import string
from collections.abc import Hashable, Iterator, Mapping, Sequence

from hubfleet.model.header import Array, Tensor, is_float_dtype
from hubfleet.runtime.buffers import compute_digest

_STATISTIC_NAME = re.compile(r"(.*_)?(running|moving)_.*|_?(mean|var|variance|min_val|max_val)")
_PARAMETER_NAME = re.compile(r"w|(.*_)?(weights?|bias|kernel|gamma|beta|scale|embedding)(_.*)?")

_GAIN_NAME = re.compile(r"g|(.*_)?gain")
_Tensors = Mapping[str, Array] | Mapping[str, Tensor]


def find_statistics(tensors: _Tensors) -> list[str]:
    """A fleet from release 0.2.4 or earlier stores no list, and passes its header. That result must not change."""
    names = _sort_names(tensors)
    kinds = _classify_tensors(names, tensors)
    # Equal tensors may be tied, and would diverge unless they have one kind.
    contents = {
        name: _identify_content(tensor)
        for name, tensor in tensors.items()
        if name not in kinds and is_float_dtype(tensor.dtype) and 0 not in tensor.shape
    }
    candidates: set[Hashable] = set()
    for index, name in enumerate(names):
        shape = tensors[name].shape
        means = [
            item for item in names[index - 1 : index] if item in contents and tensors[item].shape == shape
        ]
        is_gain = not isinstance(tensors[name], Tensor) and _GAIN_NAME.fullmatch(_get_last_part(name))
        if (
            name in contents
            and not is_gain
            and _may_be_variance(tensors[name], tensors[means[0]] if means else None)
        ):
            candidates.update(contents[item] for item in (*means, name))
    return [name for name in names if kinds.get(name) or contents.get(name) in candidates]


def _identify_content(tensor: Array | Tensor) -> Hashable:
    return tensor.dtype, tensor.shape if isinstance(tensor, Tensor) else compute_digest(tensor.tobytes())


def _may_be_variance(tensor: Array | Tensor, mean: Array | Tensor | None) -> bool:
    """A dead channel has a variance of 0, and a moving average with a bias correction starts with only zeros."""
    is_vector = math.prod(sorted(tensor.shape)[:-1]) == 1
    if isinstance(tensor, Tensor) or isinstance(mean, Tensor):
        return is_vector and mean is not None
    if not tensor.any():
        return is_vector and mean is not None and not mean.any()
    return tensor.min() >= 0 and (is_vector or (mean is not None and (mean.min() < 0 or not mean.any())))


def is_mask_name(name: str) -> bool:
    return _get_last_part(name).rpartition("_")[2] == "mask"


def is_statistic_name(name: str) -> bool:
    return bool(_STATISTIC_NAME.fullmatch(_get_last_part(name))) or is_mask_name(name)


def _get_last_part(name: str) -> str:
    """Follow the conventions of PyTorch (bn.running_var), Keras (bn/moving_variance:0) and Flax (bn/var)."""
    return re.split(r"[./]", name.removesuffix(":0").lower())[-1]


def _sort_names(tensors: _Tensors) -> list[str]:
    """Sort parameter_9 before parameter_10, which restores the order of a list of arrays."""
    return sorted(tensors, key=lambda name: (re.sub(r"[0-9]+", lambda match: match[0].zfill(20), name), name))


def _classify_tensors(names: Sequence[str], tensors: _Tensors) -> dict[str, bool]:
    """Return whether each tensor that a name or a BatchNorm counter classifies is a statistic."""
    kinds = dict(_classify_batch_norms(names, tensors))
    if len({name.rstrip(string.digits) for name in names}) == 1 < len(names):
        return kinds  # The names of a numbered list, such as weight_0 and weight_1, say nothing of a kind.
    for name in names:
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
                    yield from zip(group, (False, False, True, True)[-length:], strict=True)
                    break
