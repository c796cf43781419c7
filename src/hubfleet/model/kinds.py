"""Which tensors are statistics and which are tied: the declaration in a model file, and a fleet's result of it."""

import json
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from fnmatch import fnmatchcase
from typing import Self

import msgspec

from hubfleet.errors import ConfigurationError
from hubfleet.model.files import decode_file
from hubfleet.model.header import Array, is_float_dtype, parse_header
from hubfleet.model.statistics import find_statistics, is_mask_name
from hubfleet.model.ties import Tie, describe_broken_tie
from hubfleet.runtime.buffers import Buffer
from hubfleet.runtime.text import format_list

DECLARATION_KEY = "hubfleet"
"""The entry of the safetensors metadata whose value is TensorKinds as JSON."""
MIN_STORAGE_LIMIT = 2**24
"""In elements. A storage may also be as long as the model."""


class TensorKinds(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    statistics: tuple[str, ...] | None = None
    """With None, find_statistics decides."""
    ties: tuple[Tie, ...] = ()

    def encode_metadata(self) -> dict[str, str]:
        return {DECLARATION_KEY: msgspec.json.encode(self).decode()}

    def extend_statistics(self, names: Iterable[str]) -> Self:
        """Return the kinds with names as further statistics, and with one kind for each tie."""
        statistics = {*(self.statistics or ()), *names}
        for tied_names in ([view.name for view in tie] for tie in self.ties):
            if not statistics.isdisjoint(tied_names):
                statistics.update(tied_names)
        return type(self)(tuple(sorted(statistics)), self.ties)


def read_declaration(model: Buffer) -> TensorKinds:
    """Return what the metadata of a valid model file declares. Raises ConfigurationError."""
    text = parse_header(model).metadata.get(DECLARATION_KEY, "{}")
    try:
        kinds = msgspec.convert(json.loads(text, object_pairs_hook=_build_object), TensorKinds)
        _check_declaration(kinds, decode_file(model))
    except (ValueError, RecursionError, msgspec.ValidationError) as error:
        raise ConfigurationError(
            f"the metadata {DECLARATION_KEY!r} of the model is invalid: {error}"
        ) from None
    return kinds


def _build_object(pairs: list[tuple[str, object]]) -> dict[str, object]:
    _check_unique("key", (key for key, _ in pairs))
    return dict(pairs)


def _check_unique(label: str, names: Iterable[str]) -> None:
    for name, count in Counter(names).most_common(1):
        if count > 1:
            raise ValueError(f"the {label} {name!r} occurs {count} times")


def _check_declaration(kinds: TensorKinds, tensors: Mapping[str, Array]) -> None:
    tied_names = [view.name for tie in kinds.ties for view in tie]
    _check_unique("tied tensor", tied_names)
    for name in (*(kinds.statistics or ()), *tied_names):
        if name not in tensors:
            raise ValueError(f"tensor {name!r} is not in the model")
    for name in kinds.statistics or ():
        if not is_float_dtype(dtype := tensors[name].dtype):
            raise ValueError(f"the statistic {name!r} has dtype {dtype}, expected a floating-point dtype")
    max_length = max(MIN_STORAGE_LIMIT, sum(tensor.size for tensor in tensors.values()))
    for tie in kinds.ties:
        _check_tie(tie, tensors, max_length)
    bits = {name: tensors[name].view(f"u{tensors[name].itemsize}") for name in tied_names}
    if problem := describe_broken_tie(kinds.ties, bits):
        raise ValueError(problem)


def _check_tie(tie: Tie, tensors: Mapping[str, Array], max_length: int) -> None:
    if len(tie) < 2:
        raise ValueError(f"a tie has the tensors {[view.name for view in tie]}, expected at least 2")
    for view in tie:
        tensor, dtype = tensors[view.name], tensors[tie[0].name].dtype
        subject = f"the tied tensor {view.name!r}"
        if tensor.dtype != dtype:
            raise ValueError(f"{subject} has dtype {tensor.dtype}, and {tie[0].name!r} has {dtype}")
        if view.strides is not None and len(view.strides) != tensor.ndim:
            raise ValueError(f"{subject} has {len(view.strides)} strides, expected {tensor.ndim}")
        if (end := view.compute_end(tensor.shape)) is None:
            raise ValueError(
                f"{subject} overlaps itself with shape {tensor.shape} and strides {view.strides}"
            )
        if end > max_length:
            raise ValueError(
                f"{subject} ends at element {end} of its storage, over the limit of {max_length}"
            )


def resolve_kinds(model: Buffer, patterns: Sequence[str] = ()) -> TensorKinds:
    """Return the kinds of a fleet whose round 0 is model. patterns name further statistics.

    Raises ConfigurationError.
    """
    declared, tensors = read_declaration(model), decode_file(model)
    statistics = []
    if declared.statistics is None:
        masks = (
            name for name, tensor in tensors.items() if is_float_dtype(tensor.dtype) and is_mask_name(name)
        )
        statistics = [*find_statistics(tensors), *masks]
    return declared.extend_statistics([*statistics, *match_statistics(model, patterns)])


def match_statistics(model: Buffer, patterns: Sequence[str]) -> list[str]:
    """Return the floating-point tensors that patterns name. Raises ConfigurationError if one names none."""
    float_names = sorted(name for name, tensor in decode_file(model).items() if is_float_dtype(tensor.dtype))
    statistics = []
    for pattern in patterns:
        if not (matches := [name for name in float_names if name == pattern or fnmatchcase(name, pattern)]):
            raise ConfigurationError(
                f"--statistics {pattern!r} matches the whole name of no floating-point tensor; "
                f"the model has {format_list(float_names) or 'none'}"
            )
        statistics += matches
    return statistics


def select_intact_ties(ties: Iterable[Tie], model: Buffer) -> tuple[Tie, ...]:
    """Return those of ties that the valid model file could declare."""
    tensors, intact_ties = decode_file(model), []
    for tie in ties:
        with suppress(ValueError):
            _check_declaration(TensorKinds(ties=(tie,)), tensors)
            intact_ties.append(tie)
    return tuple(intact_ties)


def describe_contradiction(own: TensorKinds, fleet: TensorKinds, names: Iterable[str]) -> str | None:
    """Compare what a trainer declares with the kinds of its fleet, whose model has the tensors names."""
    names = set(names)
    statistics = set(fleet.statistics or ())
    own_statistics = statistics if own.statistics is None else names.intersection(own.statistics)
    own_ties, ties = (
        {tuple(sorted(names.intersection(view.name for view in tie))) for tie in kinds.ties}
        for kinds in (own, fleet)
    )
    differences = {
        "statistics that the fleet averages as parameters": own_statistics - statistics,
        "parameters that the fleet treats as statistics": statistics - own_statistics,
        "tied tensors that the fleet does not tie": {
            " = ".join(tie) for tie in own_ties - ties if len(tie) > 1
        },
        "separate tensors that the fleet ties": {" = ".join(tie) for tie in ties - own_ties},
    }
    clauses = [f"{label}: {format_list(sorted(items))}" for label, items in differences.items() if items]
    return f"the trainer has {'; '.join(clauses)}" if clauses else None
