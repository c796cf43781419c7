"""Checks the code that builds a Flower app's configs. Every box runs it alone, for every round from 1.

It may only compute on plain data: its round, its config, and variables that hold numbers, text and containers of them.
It then has no access to the model, the nodes, a file, the clock or a random generator.
"""

import ast
import json
import math
import numbers
import os
from collections.abc import Collection
from types import BuiltinFunctionType, ModuleType
from typing import Any, cast

import numpy as np
from flwr import app as flower

from hubfleet.errors import ConfigurationError
from hubfleet.training.flower_source import (
    MISSING,
    UNKNOWN,
    Source,
    find_app_function,
    get_parent,
    is_log_function,
    iterate_nodes,
    list_bound_names,
)

CONFIG = "an input of the config"
SCALAR_TYPES = (numbers.Number, np.bool_, str, bytes, range, type(None))
_PURE_FUNCTIONS = (
    *(abs, all, any, bool, dict, divmod, enumerate, float, format, int, isinstance, len, list, max, min, pow),
    *(range, reversed, round, sorted, str, sum, tuple, zip, ValueError, RuntimeError),
    *(flower.ConfigRecord, np.clip, np.interp, np.float32, np.float64, cast, json.dumps, os.path.join),
)
_PURE_MODULES = (math.__name__, "_bisect")
_READABLE_SETTINGS = ("proximal_mu", "clipping_norm", "on_fit_config_fn", "on_evaluate_config_fn")
_WRITABLE_SETTING = "proximal_mu"
_REASON = (
    "and every box runs the config code by itself, for many rounds in advance; convert settings to numbers, str "
    "or dict before start, and move timers, files and loggers other than `logging` to aggregate_* or evaluate_fn"
)


def _find_mapping(source: Source, node: ast.AST) -> Any:
    """Return the class of the existing mapping in node, None for a new mapping, or UNKNOWN."""
    if not isinstance(node, ast.Name) or node.id in source.outer_names:
        return UNKNOWN
    if node.id not in source.bound_names:
        is_method = source.code.co_name in ("configure_train", "configure_evaluate")
        return flower.ConfigRecord if is_method and node.id in source.positional_names[3:4] else UNKNOWN
    new_mappings = [
        item
        for item in iterate_nodes(source.body)
        if isinstance(item, ast.Name) and item.id == node.id and isinstance(item.ctx, ast.Store)
        if isinstance(getattr(get_parent(item), "value", None), ast.Dict)
        if getattr(get_parent(item), "targets", [item]) == [item]
        and not isinstance(get_parent(item), ast.AugAssign)
    ]
    is_new = len(new_mappings) == list_bound_names([source.node]).count(node.id)
    return None if is_new else UNKNOWN


def _is_round_number(source: Source, target: ast.AST) -> bool:
    """Return whether target is assigned the round argument of a strategy's configure method."""
    name = getattr(getattr(get_parent(target), "value", None), "id", None)
    is_method = source.code.co_name in ("configure_train", "configure_fit", "configure_evaluate")
    return is_method and name in source.positional_names[1:2] and name not in source.bound_names


def _is_container(source: Source, target: ast.AST) -> bool:
    """Return whether the value that is assigned to target is visibly a container, although it may replace a scalar."""
    value = getattr(get_parent(target), "value", None)
    if isinstance(value, ast.Name) and value.id in source.positional_names[2:]:  # Those after the round.
        return source.code.co_name.startswith("configure_")
    is_display = isinstance(value, ast.List | ast.ListComp | ast.Dict | ast.DictComp | ast.Set | ast.SetComp)
    return is_display or isinstance(
        value and source.resolve_value(value), list | dict | set | flower.ConfigRecord
    )


class ConfigInputs:
    """Collects what the config code reads. Each method raises ConfigurationError for any other kind of code."""

    def __init__(self, flower_names: Collection[str]) -> None:
        """flower_names are the attributes of Flower's own strategies."""
        self.objects: dict[int, Any] = {}
        """The mutable ones, by id."""
        self.names: set[str] = set()
        """Of the attributes, and of the global and nonlocal variables."""
        self.assigned_names: set[str] = set()
        """Those that the code may bind to a mutable object."""
        self._stored_entries: list[tuple[Any, object, bool]] = []
        """For each assignment to an entry: its mapping by _find_mapping, its key or UNKNOWN, and _is_container."""
        self._flower_names = flower_names
        self._visited: set[tuple[object, ...]] = set()

    def add_setting(self, name: str, value: Any) -> None:
        if not self._add_value(value):
            raise ConfigurationError(f"{name} is neither plain data nor a function of the app, {_REASON}")

    def add_source(self, source: Source, ignored_nodes: Collection[ast.AST] = ()) -> None:
        ignored_nodes = set(ignored_nodes)
        for node in iterate_nodes(source.body):
            if isinstance(source.resolve_value(node), SCALAR_TYPES) and source.is_logged(node):
                ignored_nodes |= set(ast.walk(node))
            if isinstance(node, ast.Import | ast.ImportFrom | ast.ClassDef):
                source.refuse(node, "must be outside of the code that builds the config")
            if isinstance(node, ast.Name | ast.Attribute) and node not in ignored_nodes:
                self._add_reference(source, node)
            match node:
                case ast.Subscript(ctx=ast.Store(), value=base, slice=index):
                    key = index.value if isinstance(index, ast.Constant) else UNKNOWN
                    self._stored_entries.append(
                        (_find_mapping(source, base), key, _is_container(source, node))
                    )
                case (
                    ast.Attribute(value=base, attr="setdefault" | "update")
                    | ast.AugAssign(target=base, op=ast.BitOr())
                ):
                    self._stored_entries.append((_find_mapping(source, base), UNKNOWN, False))

    def is_entry_replaced(self, container: Any, key: str) -> bool:
        """Return whether container[key] may get a mutable object. A ConfigRecord has only scalars and lists of them."""
        is_scalar = type(container) is flower.ConfigRecord and container.get(key) is not None
        return id(container) in self.objects and any(
            is_container or not is_scalar
            for mapping, stored_key, is_container in self._stored_entries
            if stored_key in (key, UNKNOWN) and any(mapping is item for item in (UNKNOWN, type(container)))
        )

    def _add_reference(self, source: Source, node: ast.Name | ast.Attribute) -> None:
        if isinstance(node, ast.Attribute):
            name, value = node.attr, source.resolve_value(node)
        elif (name := node.id) in source.values:
            value = source.values[name]
        else:
            return
        is_read = isinstance(node.ctx, ast.Load)
        is_setting = name == _WRITABLE_SETTING or (is_read and name in _READABLE_SETTINGS)
        if isinstance(node, ast.Attribute) and (
            name.startswith("__") or (name in self._flower_names and not is_setting)
        ):
            source.refuse(node, f"uses internal state of Flower or Python, {_REASON}")
        self.names.add(name)
        is_scalar = value is not None and isinstance(value, SCALAR_TYPES) and not _is_container(source, node)
        if not (is_read or is_scalar or _is_round_number(source, node)):
            self.assigned_names.add(name)
        if value is UNKNOWN or value is MISSING or self._add_value(value):
            return
        parent = get_parent(node)
        if not isinstance(parent, ast.Attribute) or source.resolve_value(parent) is UNKNOWN:
            source.refuse(node, f"is neither plain data nor a function that only computes, {_REASON}")
        if not isinstance(value, ModuleType):
            self.objects[id(value)] = value

    def _add_value(self, value: Any) -> bool:
        """Return whether the config code may use value."""
        if isinstance(value, (*SCALAR_TYPES, np.ufunc)) or is_log_function(value):
            return True
        if any(value is item for item in _PURE_FUNCTIONS):
            return True
        if target := find_app_function(value):
            function, arguments, keywords = target
            if (key := (function, *map(id, (*arguments, *keywords.values())))) not in self._visited:
                self._visited.add(key)
                self.add_source(Source.from_function(*target))
            return True
        if isinstance(value, BuiltinFunctionType) and value.__module__ in _PURE_MODULES:
            return True
        if callable(value):
            return (
                hasattr(value, "__self__") and value.__self__ is not None and self._add_value(value.__self__)
            )
        if type(value) in (dict, flower.ConfigRecord):
            items = [*value, *value.values()]
        elif type(value) in (list, tuple, set, frozenset):
            items = list(value)
        elif type(value) is np.ndarray and not value.dtype.hasobject:
            items = [value.base]
        else:
            return False
        if type(value) not in (tuple, frozenset):
            if id(value) in self.objects:
                return True
            self.objects[id(value)] = value
        if not all(map(self._add_value, items)):
            self.objects.pop(id(value), None)
            return False
        return True
