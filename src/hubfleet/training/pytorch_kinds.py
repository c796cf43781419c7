"""Derives the statistics and the tied tensors of a PyTorch module. Needs the `torch` extra."""

from collections.abc import Iterator, Mapping

import torch  # type: ignore[import-not-found, unused-ignore]

from hubfleet.model.kinds import TensorKinds
from hubfleet.model.statistics import is_statistic_name
from hubfleet.model.ties import Tie, View


def declare_kinds(module: torch.nn.Module) -> TensorKinds:
    """A floating-point entry of the state_dict is a statistic if it is a buffer or an extra state.

    A parameter without gradients may be frozen only for now, so its name decides.
    """
    state = module.state_dict(keep_vars=True)
    tensors = {name: tensor for name, tensor in state.items() if isinstance(tensor, torch.Tensor)}
    # A state_dict hook may rename a tensor, or replace it with a copy.
    buffers = dict(module.named_buffers(remove_duplicate=False))
    buffer_addresses = set(map(_get_address, buffers.values())) - {0}
    statistics = [
        name
        for name, tensor in tensors.items()
        if tensor.is_floating_point()
        and (
            name in buffers
            or (_get_address(tensor) in buffer_addresses and not isinstance(tensor, torch.nn.Parameter))
            or name.endswith("_extra_state")
            or (not tensor.requires_grad and is_statistic_name(name))
        )
    ]
    return TensorKinds(ties=tuple(_find_ties(tensors))).extend_statistics(statistics)


def _get_address(tensor: torch.Tensor) -> int:
    """Return 0 for a tensor that is empty, sparse, or of a lazy module that has not run."""
    is_dense = not torch.nn.parameter.is_lazy(tensor) and tensor.layout is torch.strided
    return int(tensor.data_ptr()) if is_dense and tensor.numel() else 0


def _find_ties(tensors: Mapping[str, torch.Tensor]) -> Iterator[Tie]:
    """Tensors that only lie side by side in a storage, as the weights of an LSTM on a GPU do, are not tied."""
    extents = []
    for name, tensor in tensors.items():
        if address := _get_address(tensor):
            start = address // tensor.element_size()
            view = View(name, start, None if tensor.is_contiguous() else tuple(tensor.stride()))
            if end := view.compute_end(tensor.shape):
                extents.append((str(tensor.device), str(tensor.dtype), start, -end, name, view))
    groups: list[list[View]] = []
    group_key, group_end = ("", ""), 0
    for device, dtype, start, negated_end, _, view in sorted(extents):
        if (device, dtype) != group_key or start >= group_end:
            groups.append([])
            group_key, group_end = (device, dtype), 0
        groups[-1].append(view)
        group_end = max(group_end, -negated_end)
    # Addresses differ between processes, so the result is ordered by name.
    for group in sorted(groups, key=lambda group: group[0].name):
        if len(group) > 1:
            yield tuple(View(view.name, view.offset - group[0].offset, view.strides) for view in group)
