"""Shows that the parts of a Flower app that no box runs, such as evaluate_fn, have no effect on its training.

Code can change only what it has a reference to. So each expression gets a label: None, or what it may refer to of the
things that decide the training, such as "the model". A labelled value may be read by the functions listed here, be
assigned to a local variable or an attribute, and be passed to a function of the app, which is then checked too.
Every other use is refused. The labels ignore the order of the statements, and only grow.
"""

import ast
import contextlib
import copy
import gc
import importlib.util
import inspect
import json
import pickle
import sys
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from types import CodeType, FrameType, FunctionType, MethodType, ModuleType
from typing import Any

import numpy as np
from flwr.app import ConfigRecord
from flwr.common import parameters_to_ndarrays

from hubfleet.errors import ConfigurationError
from hubfleet.training.flower_config import SCALAR_TYPES
from hubfleet.training.flower_schedule import METRICS_KEY
from hubfleet.training.flower_source import (
    MISSING,
    UNKNOWN,
    Source,
    find_app_function,
    find_inherited_name,
    get_parent,
    is_app_code,
    is_log_function,
    iterate_nodes,
)

Label = str | None
MODEL, REPLIES, GRID = "the model", "the replies", "the grid"
_AGGREGATE = "the result of the aggregation"
"""A pair of the model and the metrics."""
_METRICS = "the metrics of a reply"
"""Its values are numbers, or lists that do not reach the model."""
_OUTER_LABELS: dict[Label, Label] = {_AGGREGATE: MODEL, _METRICS: REPLIES}
"""These hold only for the value itself, and not for a container of it."""
_ANY_VARIABLE = "any variable of the app"
_REMEDY = (
    "if it only reads that, give it a copy, such as float(...), str(...), to_numpy_ndarrays() or "
    "copy.deepcopy(...), or read the replies after super(); otherwise move the rule into the client"
)


class SkippedEvaluation:
    """Replaces evaluate_fn, since a box lacks the server's data."""

    def __init__(self, function: Any = None, refuse_call: Callable[[], None] | None = None) -> None:
        """With refuse_call it is true like function, so the app takes the same branches as under Flower."""
        self.function: Any = function.function if isinstance(function, SkippedEvaluation) else function
        self._refuse_call = refuse_call

    def __bool__(self) -> bool:
        return self._refuse_call is not None

    def __call__(self, *args: Any, **kwargs: Any) -> None:
        if self._refuse_call:
            self._refuse_call()


_COPYING_FUNCTIONS = (
    *(all, any, bool, float, format, hasattr, int, isinstance, len, repr, round, str, type),
    *(copy.deepcopy, json.dumps, pickle.dump, pickle.dumps, pickle.loads, parameters_to_ndarrays),
    *(np.mean, np.save, np.savez, np.std),
)
_ALIASING_FUNCTIONS = (dict, enumerate, iter, list, max, min, next, reversed, sorted, sum, tuple, zip)
_COPYING_METHODS = (
    *("count_bytes", "has_content", "has_error", "keys", "numpy", "to_numpy_ndarrays", "to_torch_state_dict"),
)
_ALIASING_METHODS = ("copy", "get", "items", "values")
_HARMLESS_ATTRIBUTES = ("cid", "dtype", "error", "metadata", "metrics", "node_id", "num_examples", "shape")
"""Of a reply or an array. Each is immutable, or does not reach the model."""
_MAPPING_TYPES = (dict, ConfigRecord)
_REFLECTION_VALUES = (eval, exec, globals, locals, __import__, importlib.import_module, sys.modules)
_REFLECTION_ATTRIBUTES = ("__closure__", "__globals__")


class EffectChecker:
    """Each method raises ConfigurationError unless the code leaves the protected objects and names unchanged."""

    def __init__(
        self,
        objects: Mapping[int, str],
        names: Collection[str] = (),
        name_labels: Mapping[str, str] = {},
        is_entry_replaced: Callable[[Any, str], bool] = lambda container, key: False,
    ) -> None:
        """objects has labels by id. No attribute or outer variable in names may be assigned."""
        self.names, self.name_labels = names, dict(name_labels)
        """Of the attributes and outer variables that may be assigned a labelled value."""
        self.is_entry_replaced = is_entry_replaced
        """Whether the config code may store a mutable object in that entry."""
        self._objects = objects
        self._results: dict[tuple[object, ...], Label] = {}
        self._value_labels: dict[int, tuple[Any, Label]] = {}

    def iterate_passes(self) -> Iterator[None]:
        """The caller repeats its checks in each pass, until they add nothing to name_labels."""
        label_count = -1
        while label_count < (label_count := len(self.name_labels)):
            self._results.clear()
            self._value_labels.clear()
            yield

    def check_callback(self, name: str, function: Any, labels: Sequence[Label] = ()) -> None:
        if find_app_function(function):
            self.check_call(function, labels, {})
        elif label := self.find_value_label(function) or next(filter(None, labels), None):
            raise ConfigurationError(f"{name} is no function of the app, and may change {label}")

    def check_call(
        self, value: Any, labels: Sequence[Label], keyword_labels: Mapping[str | None, Label]
    ) -> Label:
        """Return the label of the result. The keyword None stands for unpacked arguments."""
        target = find_app_function(value)
        assert target
        function, arguments, keywords = target
        key = function, *map(id, (*arguments, *keywords.values())), *labels, *keyword_labels.items()
        if key not in self._results:
            # That is the result of a recursive call.
            self._results[key] = any_label = next(filter(None, (*labels, *keyword_labels.values())), None)
            source = Source.from_function(*target)
            names = source.positional_names[len(arguments) :]
            by_name: dict[str | None, Label] = dict(zip(names, labels, strict=False))
            by_name |= keyword_labels
            if by_name.pop(None, None):
                by_name = dict.fromkeys(
                    [*names, *(item.arg for item in source.node.args.kwonlyargs)], any_label
                )
            by_name |= dict.fromkeys(source.variadic_names, any_label)
            self._results[key] = self.check_nodes(
                source, source.body, {str(k): v for k, v in by_name.items()}
            )
        return self._results[key]

    def check_nodes(
        self,
        source: Source,
        nodes: Sequence[ast.AST],
        labels: Mapping[str, Label],
        completed_calls: Mapping[ast.AST, Label] = {},
    ) -> Label:
        """labels has those of local variables, completed_calls those of results. Return that of source's result."""
        return _FunctionChecker(self, source, labels, completed_calls).check_nodes(nodes)

    def find_value_label(self, root: Any) -> Label:
        """Search the objects that root refers to, and check the app's functions among them."""
        if id(root) not in self._value_labels:
            self._value_labels[id(root)] = root, None
            self._value_labels[id(root)] = root, self._search_value(root)
        return self._value_labels[id(root)][1]

    def _search_value(self, root: Any) -> Label:
        pending, visited = [root], {}
        while pending:
            if isinstance(value := pending.pop(), SCALAR_TYPES) or id(value) in visited:
                continue
            visited[id(value)], label = value, self._objects.get(id(value))
            if label:
                return label
            if isinstance(value, ModuleType):
                label = _ANY_VARIABLE if value is root and is_app_code(value) else None
            elif isinstance(value, type):
                pending += [
                    item for base in value.__mro__ if is_app_code(base) for item in vars(base).values()
                ]
            elif isinstance(value, FunctionType):
                label = self.check_call(value, (), {}) if find_app_function(value) else None
            elif isinstance(value, SkippedEvaluation):
                pending.append(value.function)
            elif isinstance(value, np.ndarray):
                pending.append(value.base)
            elif not isinstance(value, CodeType | FrameType):
                pending += [type(value), *gc.get_referents(value)]
            if label:
                return label
        return None


class _FunctionChecker:
    def __init__(
        self,
        checker: EffectChecker,
        source: Source,
        labels: Mapping[str, Label],
        completed_calls: Mapping[ast.AST, Label],
    ) -> None:
        self._checker, self._source, self._completed_calls = checker, source, completed_calls
        self._labels = {name: label for name, label in labels.items() if label}
        self._result: Label = None
        self._depth = 0
        """Of the nested functions around the present node."""
        self._reply_names = [name for name, label in labels.items() if label == REPLIES]
        self._aggregation_end = (sys.maxsize, 0)
        """The replies are no longer protected behind this position."""
        calls = [node for node in iterate_nodes(source.body) if _is_aggregation(node)]
        if len(calls) == 1 and (statement := get_parent(calls[0])) in source.body:
            self._aggregation_end = statement.end_lineno, statement.end_col_offset

    def check_nodes(self, nodes: Sequence[ast.AST]) -> Label:
        for node in iterate_nodes(nodes):
            if isinstance(node, ast.Import | ast.ImportFrom):
                self._import_names(node)
        previous_labels = None
        while previous_labels != self._labels:
            previous_labels, label = dict(self._labels), self._visit_all(nodes)
        return label if isinstance(self._source.node, ast.Lambda) else self._result

    def _import_names(self, node: ast.Import | ast.ImportFrom) -> None:
        code = compile(ast.Module([node], []), self._source.code.co_filename, "exec")
        with contextlib.suppress(ImportError):  # A box need not have the server's libraries.
            exec(code, self._source.global_values, self._source.values)

    def _visit_all(self, nodes: Iterable[ast.AST | None]) -> Label:
        labels = [self._visit(node) for node in nodes if node]
        label = next(filter(None, labels), None)
        return _OUTER_LABELS.get(label, label)

    def _refuse_label(self, node: ast.AST, label: Label, verb: str = "may change") -> None:
        if label == GRID:
            self._source.refuse(node, "uses the grid, and a fleet sends only the rounds of one call of start")
        if label:
            self._source.refuse(node, f"{verb} {label}, and no box runs that code; {_REMEDY}")

    def _visit(self, node: ast.AST) -> Label:
        """Return the label of an expression."""
        match node:
            case _ if node in self._completed_calls:
                return self._completed_calls[node]
            case ast.Name() | ast.Attribute():
                return self._visit_reference(node)
            case ast.Subscript(value=base, slice=index):
                self._visit(index)
                return self._visit_entry(base, index)
            case ast.Call():
                return self._visit_call(node)
            case ast.Assign(targets=targets, value=value):
                for target in targets:
                    self._bind_target(target, self._visit(value))
            case ast.AnnAssign(target=target, value=value) | ast.NamedExpr(target=target, value=value):
                self._bind_target(target, label := self._visit(value) if value else None)
                return label
            case ast.AugAssign(target=target, value=value):
                self._bind_target(target, self._visit(value))
                self._refuse_label(node, self._visit(target))
            case ast.Delete(targets=targets):
                for target in targets:
                    self._bind_target(target, None)
            case ast.For(target=target, iter=items) | ast.comprehension(target=target, iter=items):
                label = self._visit_all([items])
                if isinstance(target, ast.Tuple) and self._has_harmless_keys(items, target):
                    self._bind_target(target.elts[0], None)
                    self._bind_target(target.elts[1], label)
                else:
                    self._bind_target(target, label)
                self._visit_all(item for item in ast.iter_child_nodes(node) if item not in (target, items))
            case ast.withitem(context_expr=value, optional_vars=target):
                self._refuse_label(value, self._visit(value))
                if target:
                    self._bind_target(target, None)
            case ast.Return(value=value) if not self._depth:
                self._result = self._visit_all([value]) or self._result
            case ast.Return() | ast.Yield() | ast.YieldFrom() | ast.Raise() | ast.Match() | ast.arguments():
                self._refuse_label(node, self._visit_all(ast.iter_child_nodes(node)), "passes on")
            case ast.FunctionDef() | ast.AsyncFunctionDef() | ast.Lambda():
                self._depth += 1
                self._refuse_label(node, self._visit_all(ast.iter_child_nodes(node)), "passes on")
                self._depth -= 1
            case ast.stmt() | ast.Compare() | ast.JoinedStr() | ast.UnaryOp():
                self._visit_all(ast.iter_child_nodes(node))
            case ast.IfExp(test=test, body=body, orelse=alternative):
                self._visit(test)
                return self._visit_all([body, alternative])
            case _:
                return self._visit_all(ast.iter_child_nodes(node))
        return None

    def _visit_entry(self, base: ast.AST, index: ast.AST) -> Label:
        container, checker = self._source.resolve_value(base), self._checker
        key = index.value if isinstance(index, ast.Constant) else UNKNOWN
        if (
            isinstance(container, Mapping)
            and isinstance(key, str)
            and (key in container or type(container) in _MAPPING_TYPES)
            and not checker.is_entry_replaced(container, key)
        ):
            return self._find_chain_label(base) or checker.find_value_label(container.get(key))
        label = self._visit(base)
        if label == _AGGREGATE:
            return None if key == 1 else MODEL
        attribute = getattr(base, "attr", None)
        if label == REPLIES and (
            attribute == "metric_records" or (attribute, key) == ("content", METRICS_KEY)
        ):
            return _METRICS
        return None if label == _METRICS else label

    def _has_harmless_keys(self, items: ast.AST, target: ast.Tuple) -> bool:
        """Recognize `for key, value in enumerate(...)`, and the same with `.items()` of a library's mapping."""
        if not isinstance(items, ast.Call) or len(target.elts) != 2:
            return False
        function = self._source.resolve_value(items.func)
        is_mapping = getattr(items.func, "attr", None) == "items" and not find_app_function(function)
        return function is enumerate or is_mapping

    def _visit_reference(self, node: ast.Name | ast.Attribute) -> Label:
        source, checker = self._source, self._checker
        value = source.resolve_value(node)
        if isinstance(node, ast.Name):
            name, value = node.id, source.values.get(node.id, UNKNOWN)
            if name in self._reply_names and (node.lineno, node.col_offset) > self._aggregation_end:
                return None if self._labels[name] == REPLIES else self._labels[name]
            label = self._labels.get(name) or (
                checker.name_labels.get(name) if name in source.values else None
            )
        elif node.attr == "__dict__":
            label = self._visit_all([node.value])
        elif value is not UNKNOWN:
            label = self._find_chain_label(node)
        elif getter := self._find_getter(node):
            label = checker.check_call(getter, (), {})
        else:
            label = self._visit_all([node.value])
            is_harmless = label in (MODEL, REPLIES) and node.attr in _HARMLESS_ATTRIBUTES
            label = None if is_harmless else label or checker.name_labels.get(node.attr)
        if (
            any(value is item for item in _REFLECTION_VALUES)
            or getattr(node, "attr", "") in _REFLECTION_ATTRIBUTES
        ):
            self._refuse_label(node, _ANY_VARIABLE)
        return label or (None if value is UNKNOWN or value is MISSING else checker.find_value_label(value))

    def _find_chain_label(self, node: ast.AST) -> Label:
        """Any link of a chain of attributes may have been assigned another value by the time that it is read."""
        names = (getattr(item, "attr", getattr(item, "id", "")) for item in ast.walk(node))
        return next(filter(None, map(self._checker.name_labels.get, names)), None)

    def _find_getter(self, node: ast.Attribute) -> MethodType | None:
        owner = self._source.resolve_value(node.value)
        member = inspect.getattr_static(owner, node.attr, None)
        if isinstance(member, property) and member.fget and find_app_function(member.fget):
            return MethodType(member.fget, owner)
        return None

    def _visit_call(self, node: ast.Call) -> Label:
        labels = [self._visit_all([item]) for item in node.args]
        keyword_labels = {item.arg: self._visit_all([item.value]) for item in node.keywords}
        argument_label = next(filter(None, (*labels, *keyword_labels.values())), None)
        function, name = self._source.resolve_value(node.func), getattr(node.func, "attr", None)
        if isinstance(function, SkippedEvaluation):
            function = function.function
        if _is_aggregation(node):
            return _AGGREGATE
        if find_inherited_name(node) in ("aggregate_evaluate", "evaluate", "summary"):
            return None  # Each override of these is checked by itself.
        if find_app_function(function):
            if any(isinstance(item, ast.Starred) for item in node.args):
                keyword_labels[None] = argument_label
            return self._checker.check_call(function, labels, keyword_labels)
        if is_log_function(function):
            return None
        if (
            function is getattr
            and len(node.args) > 1
            and isinstance(key := getattr(node.args[1], "value", 0), str)
        ):
            return self._visit(ast.Attribute(node.args[0], key, ast.Load())) or self._visit_all(node.args[2:])
        if name == "_check_and_log_replies" and function is not UNKNOWN:
            return argument_label
        if any(function is item for item in _COPYING_FUNCTIONS):
            return None
        if (
            function is dict
            and len(labels) == 1
            and not keyword_labels
            and self._visit(node.args[0]) == _METRICS
        ):
            return None
        if isinstance(node.func, ast.Attribute) and name in _ALIASING_METHODS and not argument_label:
            if self._visit(node.func.value) == _METRICS:
                return None
            if name == "get" and node.args:
                return self._visit_entry(node.func.value, node.args[0])
        if any(function is item for item in _ALIASING_FUNCTIONS) and "key" not in keyword_labels:
            return argument_label
        label = self._visit_all([node.func])
        if label and not argument_label and name in (*_COPYING_METHODS, *_ALIASING_METHODS):
            return label if name in _ALIASING_METHODS else None
        self._refuse_label(node, argument_label or label)
        return None

    def _bind_target(self, target: ast.AST, label: Label) -> None:
        source, checker = self._source, self._checker
        match target:
            case ast.Tuple(elts=[first, ast.Name() as second]) if label == _AGGREGATE:
                self._bind_target(first, MODEL)
                self._bind_target(second, None)
            case ast.Tuple(elts=items) | ast.List(elts=items):
                for item in items:
                    self._bind_target(item, _OUTER_LABELS.get(label, label))
            case ast.Starred(value=value):
                self._bind_target(value, label)
            case ast.Name(id=name) if name not in source.outer_names:
                if label and (self._labels.setdefault(name, label) != label):
                    self._labels[name] = GRID if GRID in (label, self._labels[name]) else MODEL
            case ast.Name(id=name) | ast.Attribute(attr=name):
                base = getattr(target, "value", None)
                is_new_object = source.code.co_name == "__init__" and getattr(base, "id", None) == "self"
                if (name in checker.names and not is_new_object) or name.endswith("__"):
                    source.refuse(
                        target,
                        "is read by Flower or by the config, and no box runs this assignment; "
                        "assign another variable, or move the rule into the client",
                    )
                if base and not _is_plain_attribute(source.resolve_value(base), name):
                    self._refuse_label(target, self._visit(base))
                if label:
                    checker.name_labels.setdefault(name, _OUTER_LABELS.get(label) or label)
            case ast.Subscript(value=base, slice=index):
                self._visit(index)
                self._refuse_label(target, self._visit(base))
                self._refuse_label(target, label, "keeps a reference to")


def _is_aggregation(node: ast.AST) -> bool:
    return find_inherited_name(node) in ("aggregate_train", "aggregate_fit")


def _is_plain_attribute(owner: Any, name: str) -> bool:
    """Return whether an assignment changes only that attribute, which EffectChecker.names has if it matters."""
    member = inspect.getattr_static(type(owner), name, None)
    has_setter = hasattr(member, "__set__") and not inspect.ismemberdescriptor(member)
    if has_setter or isinstance(type(owner).__setattr__, FunctionType):
        return False
    return (
        isinstance(owner, ModuleType | type)
        or is_app_code(type(owner))
        or hasattr(owner, "aggregate_evaluate")
    )
