"""Decides which tensors are statistics: measured values, such as BatchNorm's running variance.

A stale delta of a statistic repeats a change that newer updates have already made, so it is left out. A statistic
that is taken for a parameter can become negative, and a parameter that is taken for a statistic only misses stale
updates. A tensor that could be either is therefore a statistic. See journal/late-statistics.md.
"""

import math
import re
import string
from collections.abc import Hashable, Iterator, Sequence

from hubfleet.model.arithmetic import iterate_blocks
from hubfleet.model.header import Tensor, is_float_dtype, parse_header
from hubfleet.runtime.buffers import Buffer, compute_digest

_STATISTIC_NAME = re.compile(r"(.*_)?(running|moving)_.*|_?(mean|var|variance|min_val|max_val)")
_PARAMETER_NAME = re.compile(r"w|(.*_)?(weights?|bias|kernel|gamma|beta|scale|embedding)(_.*)?")


def find_statistics(header: bytes, model: Buffer | None = None) -> tuple[str, ...]:
    """Return the names of the statistics. model is round 0, without which only names and shapes are used."""
    tensors = sorted(parse_header(header).tensors, key=_get_natural_order)
    named_kinds = dict(_classify_names(tensors))
    is_statistic = dict(_classify_batch_norms(tensors, model)) | named_kinds
    unclassified = {
        index: tensor
        for index, tensor in enumerate(tensors)
        if tensor.name not in is_statistic and is_float_dtype(tensor.dtype) and tensor.element_count
    }
    candidates: list[Tensor] = []
    for index, tensor in unclassified.items():
        mean = unclassified.get(index - 1)
        mean = mean if mean and mean.shape == tensor.shape else None
        if _may_be_variance(tensor, mean, model) or (mean and _are_zero_vectors(tensor, mean, model)):
            candidates += [tensor, mean] if mean else [tensor]
    # Equal tensors may be tied, and would diverge unless they are classified alike.
    contents = {_identify_content(tensor, model) for tensor in candidates}
    sizes = {tensor.element_count for tensor in unclassified.values()}
    tied_kinds = {
        _identify_content(tensor, model): is_statistic[tensor.name]
        for tensor in tensors
        if tensor.name in is_statistic and tensor.element_count in sizes and _is_distinctive(tensor, model)
    }
    # The alias of a named statistic may be constant, and so equal to parameters too.
    named_contents = {
        _identify_content(tensor, model)
        for tensor in tensors
        if named_kinds.get(tensor.name) and tensor.element_count in sizes and model is not None
    }
    if named_contents:
        contents |= named_contents & {_identify_content(tensor, model) for tensor in unclassified.values()}
    for tensor in unclassified.values():
        content = _identify_content(tensor, model)
        is_statistic[tensor.name] = tied_kinds.get(content, content in contents)
    # A possible variance stays a statistic, so an equal constant parameter, which may be its alias, becomes one.
    for tensor in tensors:
        if is_statistic.get(tensor.name) is False and model is not None and tensor.element_count in sizes:
            content = _identify_content(tensor, model)
            is_statistic[tensor.name] = content in contents and content not in tied_kinds
    statistics = [tensor for tensor in tensors if is_statistic.get(tensor.name)]
    is_statistic |= dict.fromkeys(_list_aliases(statistics, tensors, model), True)
    return tuple(tensor.name for tensor in tensors if is_statistic.get(tensor.name))


def _list_aliases(originals: Sequence[Tensor], tensors: Sequence[Tensor], model: Buffer | None) -> list[str]:
    """Return the tensors that equal one of originals despite their names. A new bias equals a new mean untied."""

    def may_be_tied(tensor: Tensor) -> bool:
        return model is not None and (not _is_vector(tensor) or _is_distinctive(tensor, model))

    originals = [tensor for tensor in originals if tensor.element_count and may_be_tied(tensor)]
    sizes = {tensor.element_count for tensor in originals}
    contents = {_identify_content(tensor, model) for tensor in originals}
    return [
        tensor.name
        for tensor in tensors
        if tensor.element_count in sizes
        and may_be_tied(tensor)
        and _identify_content(tensor, model) in contents
    ]


def _get_natural_order(tensor: Tensor) -> tuple[str, str]:
    """Sort parameter_9 before parameter_10, which restores the order of a list of arrays."""
    return re.sub(r"[0-9]+", lambda match: match[0].zfill(20), tensor.name), tensor.name


def _classify_names(tensors: Sequence[Tensor]) -> Iterator[tuple[str, bool]]:
    """Apply the conventions of PyTorch (bn.running_var), Keras (bn/moving_variance:0) and Flax (bn/var)."""
    stems = {tensor.name.rstrip(string.digits) for tensor in tensors}
    if len(stems) == 1 < len(tensors):  # A numbered list, such as weight_0, weight_1 and so on.
        return
    for tensor in tensors:
        last_part = re.split(r"[./]", tensor.name.removesuffix(":0").lower())[-1]
        if _STATISTIC_NAME.fullmatch(last_part):
            yield tensor.name, is_float_dtype(tensor.dtype)
        elif _PARAMETER_NAME.fullmatch(last_part):
            yield tensor.name, False


def _classify_batch_norms(tensors: Sequence[Tensor], model: Buffer | None) -> Iterator[tuple[str, bool]]:
    """Recognize the order of a PyTorch state_dict: [weight, bias,] mean, variance, and an integer counter."""
    for index, counter in enumerate(tensors):
        if counter.dtype.kind == "i" and counter.element_count == 1:
            for length in (4, 2):
                group = tensors[max(0, index - length) : index]
                are_vectors = len(group) == length and all(
                    is_float_dtype(item.dtype) and item.shape == (group[0].element_count,) for item in group
                )
                # In another order, the variance could be where the bias is expected.
                is_ambiguous = (
                    are_vectors and length == 4 and model is not None and _is_positive(group[1], model)
                )
                if are_vectors and not is_ambiguous and _may_be_variance(group[-1], group[-2], model):
                    yield from zip(
                        (item.name for item in group), (False, False, True, True)[-length:], strict=True
                    )
                    break


def _may_be_variance(tensor: Tensor, mean: Tensor | None, model: Buffer | None) -> bool:
    """mean is the preceding tensor, if it has the same shape."""
    is_vector = _is_vector(tensor)
    if model is None:
        return is_vector and mean is not None
    return _is_positive(tensor, model) and (is_vector or (mean is not None and not _is_positive(mean, model)))


def _is_vector(tensor: Tensor) -> bool:
    return math.prod(sorted(tensor.shape)[:-1]) == 1


def _are_zero_vectors(tensor: Tensor, mean: Tensor, model: Buffer | None) -> bool:
    """Moving averages with a bias correction start at 0, for the variance as for the mean."""
    is_zero = model is not None and not any(item.get_values(model).any() for item in (tensor, mean))
    return is_zero and _is_vector(tensor)


def _is_positive(tensor: Tensor, model: Buffer) -> bool:
    """Some values may be 0, as in the dead channels of a pretrained model."""
    values = tensor.get_values(model)
    return not any((values[block] < 0).any() for block in iterate_blocks(len(values))) and bool(values.any())


def _is_distinctive(tensor: Tensor, model: Buffer | None) -> bool:
    """Constant tensors, such as a new scale and a new variance, are equal without being tied."""
    return model is not None and bool(((values := tensor.get_values(model)) != values[0]).any())


def _identify_content(tensor: Tensor, model: Buffer | None) -> Hashable:
    if model is None:
        return tensor.dtype, tensor.shape
    return tensor.dtype, compute_digest(memoryview(model)[tensor.file_offset : tensor.file_end])
