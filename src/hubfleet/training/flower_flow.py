"""Checks that a Flower app's overrides and loop pass the model and the replies on as Flower's own code does.

Each function accepts one form of code, and raises ConfigurationError for any other.
"""

import ast
import inspect
import time
from collections.abc import Callable, Collection, Sequence
from typing import Any

from flwr import app as flower
from flwr.serverapp import Grid
from flwr.serverapp.strategy import Strategy

from hubfleet.training.flower_effects import MODEL, Label
from hubfleet.training.flower_source import (
    UNKNOWN,
    Source,
    find_inherited_name,
    get_parent,
    is_log_function,
    iterate_nodes,
    list_bound_names,
)

_COMPUTED_PARAMETERS = ("server_round", "config")
WAITING_SETTINGS = ("min_available_nodes", "min_train_nodes", "min_evaluate_nodes", "num_sampled_clients")
"""They do not change the result if every node trains and no noise is added."""
_TRAINING_STEPS = ["configure_train", "send_and_receive", "aggregate_train", "update"]
_ROUND_STEPS = [*_TRAINING_STEPS, "configure_evaluate", "send_and_receive", "aggregate_evaluate"]
_FIXED_KINDS = ("server_round", "arrays", "config", "grid", "self")
_LABELS_BY_KIND = {
    **dict.fromkeys(("mean", "aggregate_train"), MODEL),
    **dict.fromkeys(("configure_train", "configure_evaluate"), "the messages"),
    "replies to configure_train": "the replies to train",
}


def _bind_arguments(function: Callable[..., Any], call: ast.Call) -> dict[str, Any]:
    """Return the expressions of a call of the method function by parameter, or nothing if they do not fit."""
    try:
        keywords = {str(item.arg): item.value for item in call.keywords}
        return inspect.signature(function).bind(None, *call.args, **keywords).arguments
    except TypeError:
        return {}


def _unwrap_list(node: Any) -> Any:
    match node:
        case ast.Call(func=ast.Name(id="list"), args=[item], keywords=[]):
            return item
    return node


def _is_returning(statements: Sequence[ast.stmt]) -> bool:
    match statements:
        case [*_, ast.If(body=body, orelse=alternative)]:
            return _is_returning(body) and _is_returning(alternative)
        case [*_, ast.With(body=body)]:
            return _is_returning(body)
    return bool(statements) and isinstance(statements[-1], ast.Return | ast.Raise)


class Override:
    """An app's configure_* or aggregate_* method, which must return the result of the inherited one."""

    def __init__(self, source: Source, base_method: Callable[..., Any]) -> None:
        self._source, self._name = source, base_method.__name__
        self._base_names = list(inspect.signature(base_method).parameters)[1:]
        self._own_names = dict(zip(self._base_names, source.positional_names[1:], strict=False))
        self.forwarded_names = [
            *(own for base, own in self._own_names.items() if base not in _COMPUTED_PARAMETERS),
            *source.variadic_names,
        ]
        """The parameters that hold the model, the nodes or the replies."""
        self._nodes = list(iterate_nodes(source.body))
        self._calls = [item for item in self._nodes if find_inherited_name(item) == self._name]
        self._forwarding_nodes = [item for call in self._calls for item in self._check_forwarding(call)]
        for name in self.forwarded_names:
            for value in self._list_values(name):
                if value is _unwrap_list(value) or getattr(_unwrap_list(value), "id", None) != name:
                    self._refuse(value or source.node, f"replaces {name}")
        if not _is_returning(source.body):
            self._refuse(source.body[-1], "does not end with a return statement")

    def _refuse(self, node: ast.AST, reason: str) -> None:
        self._source.refuse(
            node,
            f"{reason}; hubfleet trains every box and computes only the weighted mean, so {self._name} must pass "
            f"{', '.join(self.forwarded_names)} to super().{self._name} and return its result, all unchanged",
        )

    def _check_forwarding(self, call: Any) -> list[ast.AST]:
        nodes: list[ast.AST] = list(iterate_nodes([call.func]))
        arguments = [
            *zip(self._base_names, call.args, strict=False),
            *((i.arg, i.value) for i in call.keywords),
        ]
        for name, value in arguments:
            if isinstance(value, ast.Starred) or name is None:
                value = getattr(value, "value", value)
                is_valid = getattr(value, "id", None) in self._source.variadic_names
            elif name in _COMPUTED_PARAMETERS:
                continue
            else:
                value = _unwrap_list(value)
                is_valid = isinstance(value, ast.Name) and value.id == self._own_names.get(name)
            if not is_valid:
                self._refuse(value, "is another argument")
            nodes.append(value)
        return nodes

    def _list_values(self, name: str) -> list[Any]:
        """Return the expressions that the method assigns to name, with None for any other kind of binding."""
        values: list[Any] = []
        for node in self._nodes:
            match node:
                case ast.Assign(targets=[target], value=value) | ast.AnnAssign(target=target, value=value):
                    if (
                        isinstance(target, ast.Tuple)
                        and value
                        and getattr(target.elts[0], "id", None) == name
                    ):
                        values.append(ast.Subscript(value, ast.Constant(0)))
                    elif getattr(target, "id", None) == name:
                        values.append(value)
        is_complete = len(values) == list_bound_names(self._source.body).count(name)
        return values if is_complete and name not in self._source.outer_names else [None]

    def _is_result(self, node: Any, index: int | None = None, names: Collection[str] = ()) -> bool:
        """Return whether node always has the inherited method's result, or its item index."""
        match node:
            case ast.Name(id=name) if name not in (*names, *self._source.positional_names):
                values = self._list_values(name)
                return bool(values) and all(self._is_result(item, index, [*names, name]) for item in values)
            case ast.Subscript(value=value, slice=ast.Constant(value=0)) if index == 0:
                return self._is_result(value, None, names)
            case ast.Tuple(elts=[model, _]) if index is None and self._name.startswith("aggregate"):
                return self._is_result(model, 0, names)
        return index is None and _unwrap_list(node) in self._calls

    def _is_empty_round(self, node: ast.Return) -> bool:
        """Recognize `if not replies: return None, ...` and the test of accept_failures, which Flower does too."""
        match get_parent(node), node.value:
            case ast.If(test=test, body=body), ast.Tuple(elts=[ast.Constant(value=None), _]) if node in body:
                match test:
                    case (
                        ast.UnaryOp(op=ast.Not(), operand=value)
                        | ast.Compare(left=value, ops=[ast.Is()], comparators=[ast.Constant(value=None)])
                    ):
                        replies_name = self._own_names.get(self._base_names[1])
                        return getattr(value, "id", "") == replies_name or self._is_result(value, 0)
                owner, failures = self._source.positional_names[0], self._own_names.get("failures")
                return ast.unparse(test) == f"not {owner}.accept_failures and {failures}"
        return False

    def check_results(self) -> None:
        for node in self._nodes:
            if isinstance(node, ast.Return) and _find_function(node) is self._source.node:
                value = node.value
                for item in (value.body, value.orelse) if isinstance(value, ast.IfExp) else (value,):
                    is_empty_list = isinstance(item, ast.List) and not item.elts
                    is_skipped = is_empty_list and self._name == "configure_evaluate"
                    if not (is_skipped or self._is_result(item) or self._is_empty_round(node)):
                        self._refuse(node, "returns something else")

    def check_messages(self) -> list[ast.AST]:
        """Check that a configure method reads neither the model nor the nodes. Return the nodes that pass them on."""
        for node in self._nodes:
            if isinstance(node, ast.Name) and node.id in self.forwarded_names:
                if node not in self._forwarding_nodes and not self._source.is_logged(node):
                    self._refuse(get_parent(node), f"uses {node.id}")
            elif node in self._calls or (isinstance(node, ast.Name) and self._is_result(node)):
                parent = get_parent(node)
                parent = get_parent(parent) if _unwrap_list(parent) is node else parent
                if isinstance(parent, ast.IfExp) and _unwrap_list(parent.test) is not node:
                    parent = get_parent(parent)
                match parent:
                    case ast.Return() if _find_function(parent) is self._source.node:
                        pass
                    case ast.Assign(targets=[target]) | ast.AnnAssign(target=target) if self._is_result(
                        target
                    ):
                        pass
                    case ast.For() if _is_uniform_config_change(parent, self._nodes):
                        pass
                    case _ if not self._source.is_logged(node):
                        self._refuse(parent, "uses the messages")
        return self._forwarding_nodes


def _is_uniform_config_change(loop: ast.For, function_nodes: Sequence[ast.AST]) -> bool:
    """Recognize `for _, request in messages: request.config[KEY] = VALUE`, which no node count affects."""
    if not isinstance(loop.target, ast.Tuple) or loop.orelse:
        return False
    names, requests = list_bound_names([loop.target]), []
    for statement in loop.body:
        match statement:
            case (
                ast.Assign(
                    targets=[
                        ast.Subscript(value=ast.Attribute(value=request, attr="config"), slice=ast.Constant())
                    ],
                    value=value,
                )
                | ast.Expr(
                    value=ast.Call(
                        func=ast.Attribute(value=ast.Attribute(value=request, attr="config"), attr="update"),
                        args=[value],
                        keywords=[],
                    )
                )
            ) if not any(
                isinstance(item, ast.Call | ast.Subscript | ast.NamedExpr) for item in ast.walk(value)
            ):
                requests.append(request)
            case _:
                return False
    reads = (item for item in function_nodes if isinstance(item, ast.Name) and isinstance(item.ctx, ast.Load))
    return [item for item in reads if item.id in names] == requests


def _find_function(node: ast.AST) -> ast.AST:
    while not isinstance(node := get_parent(node), ast.FunctionDef | ast.Lambda):
        pass
    return node


def list_later_nodes(source: Source, node: ast.AST) -> list[ast.AST]:
    """Return the code of source that can run after node. It includes node if a loop can repeat it."""
    nodes: list[ast.AST] = []
    has_returned = False
    while node is not source.node:
        parent = get_parent(node)
        has_returned |= isinstance(node, ast.Return)
        if isinstance(parent, ast.Try):
            nodes += [*parent.handlers, *parent.orelse, *parent.finalbody] if node in parent.body else []
            nodes += [] if node in parent.finalbody else parent.finalbody
        elif isinstance(node, ast.expr | ast.keyword | ast.withitem) and parent is not source.node:
            nodes.append(parent)
        for name in ("body", "orelse", "finalbody"):
            if not has_returned and isinstance(items := getattr(parent, name, None), list) and node in items:
                later = items[items.index(node) + 1 :]
                end = next((i for i, item in enumerate(later) if isinstance(item, ast.Return)), None)
                has_jump = any(isinstance(item, ast.Break | ast.Continue) for item in iterate_nodes(later))
                nodes += later if end is None else later[: end + 1]
                has_returned = end is not None and not has_jump
        if isinstance(parent, ast.For | ast.While) and not has_returned:
            source.refuse(parent, "can call start more than once, and a fleet has one run")
        node = parent
    return nodes


def check_node_query(source: Source, node: ast.AST, names: Collection[str] = ()) -> None:
    """Check that the result of get_node_ids, in node, only delays the start. A box has no list of the nodes."""
    parent = get_parent(node)
    if source.is_logged(node):
        return
    match parent:
        case ast.keyword(arg=name) if name in WAITING_SETTINGS:
            function = source.resolve_value(get_parent(parent).func)
            if isinstance(function, type) and function.__init__.__module__.startswith("flwr."):  # type: ignore[misc]
                return
        case ast.While(test=test, body=body, orelse=[]) if test is node:
            if all(_is_waiting(source, item) for item in body):
                return
        case ast.If(test=test, body=body, orelse=alternative) if test is node:
            if all(_is_waiting(source, item) for item in (*body, *alternative)) and _is_in_wait_loop(
                source, parent
            ):
                return
        case ast.Call(func=ast.Name(id="len" | "list")) | ast.Compare() | ast.UnaryOp():
            return check_node_query(source, parent, names)
        case ast.BoolOp(values=values) if all(item is node or _is_reading(source, item) for item in values):
            return check_node_query(source, parent, names)
        case ast.Assign(targets=[ast.Name(id=name)]) | ast.NamedExpr(target=ast.Name(id=name)):
            if name not in source.outer_names:
                for item in iterate_nodes(source.body) if name not in names else ():
                    if isinstance(item, ast.Name) and item.id == name and isinstance(item.ctx, ast.Load):
                        check_node_query(source, item, [*names, name])
                return check_node_query(source, parent, names) if isinstance(parent, ast.NamedExpr) else None
    source.refuse(
        parent,
        "depends on the nodes, which a box may only wait for; remove it, or take the value from run_config",
    )


def check_initialization(source: Source) -> None:
    """Check that an override of initialize_parameters only passes its client manager on."""
    for node in iterate_nodes(source.body):
        if isinstance(node, ast.Name) and node.id in (*source.positional_names[1:], *source.variadic_names):
            call = get_parent(node)
            call = get_parent(call) if isinstance(call, ast.keyword | ast.Starred) else call
            if find_inherited_name(call) != source.code.co_name:
                source.refuse(call, "depends on the clients, and a box has none")


def _is_reading(source: Source, node: ast.AST) -> bool:
    """Return whether the expression node calls only the clock, and assigns nothing."""
    clocks = time.time, time.monotonic, time.perf_counter
    return all(
        any(source.resolve_value(item.func) is clock for clock in clocks)
        if isinstance(item, ast.Call)
        else not isinstance(item, ast.NamedExpr)
        for item in ast.walk(node)
    )


def _is_in_wait_loop(source: Source, node: ast.If) -> bool:
    loop = get_parent(node)
    return isinstance(loop, ast.While) and all(
        _is_waiting(source, item) for item in (*loop.body, *loop.orelse)
    )


def _is_waiting(source: Source, node: ast.stmt) -> bool:
    match node:
        case ast.Expr(value=ast.Call(func=function)):
            value = source.resolve_value(function)
            return value is time.sleep or is_log_function(value)
        case ast.Assign(targets=[ast.Name()], value=value):
            return getattr(getattr(_unwrap_list(value), "func", None), "attr", None) == "get_node_ids"
        case ast.If(body=body, orelse=alternative):
            return all(_is_waiting(source, item) for item in (*body, *alternative))
    return isinstance(node, ast.Pass | ast.Break)


def has_own_loop(source: Source) -> bool:
    """Return whether an overridden start configures the rounds itself."""
    return any(getattr(node, "attr", None) == "configure_train" for node in iterate_nodes(source.body))


class OwnLoop:
    """The loop of an overridden start. Its body must have the steps of Flower's loop, in order and unconditionally."""

    def __init__(self, source: Source, call: ast.Call, strategy: Any, grid: Grid) -> None:
        """call is the first one of configure_train."""
        self._source, self._strategy, self._grid = source, strategy, grid
        self.configs: dict[str, flower.ConfigRecord | None] = {}
        """For each kind of message that it sends. None stands for a new, empty record in each round."""
        self.other_nodes: list[ast.AST] = []
        """They must have no effect on the steps."""
        self.labels: dict[str, Label] = {}
        """Of the variables that the steps assign."""
        self._steps: list[str] = []
        self._kinds: dict[str, str] = {}
        """What each local variable of the steps holds."""
        loop: Any = call
        while not isinstance(loop, ast.For) and loop is not source.node:
            loop = get_parent(loop)
        match loop:
            case ast.For(
                target=ast.Name(id=name),
                iter=ast.Call(func=ast.Name(id="range"), args=[ast.Constant(value=1), _]),
            ) if loop in source.body and not loop.orelse:
                self.node, self._kinds[name] = loop, "server_round"
            case _:
                self._refuse(call, "is not in a loop `for server_round in range(1, ...)` of start")
        for statement in loop.body:
            self._add_statement(statement)
        if self._steps not in (_TRAINING_STEPS, _ROUND_STEPS[:-1], _ROUND_STEPS):
            self._refuse(loop, f"has the steps {', '.join(self._steps) or 'none'}")
        for node in iterate_nodes(self.other_nodes):
            if isinstance(node, ast.Continue) and _find_loop(node) is loop:
                self._refuse(node, "skips steps")
        self._add_initial_evaluation(source.body[: source.body.index(loop)])
        for node in self.other_nodes:
            if names := self._kinds.keys() & list_bound_names([node]):
                self._refuse(node, f"replaces {min(names)}")
        self.labels |= {name: MODEL for name, kind in self._kinds.items() if kind == "arrays"}

    def _refuse(self, node: ast.AST, reason: str) -> None:
        steps = ", ".join(_ROUND_STEPS)
        self._source.refuse(node, f"{reason}; each round must have the steps of Flower's own loop: {steps}")

    def _add_initial_evaluation(self, statements: list[ast.stmt]) -> None:
        """No box runs evaluate_fn, so whatever uses its result before the loop must have no effect either."""
        for node in iterate_nodes(self._source.body):
            is_stored = isinstance(node, ast.Attribute | ast.Subscript) and isinstance(node.ctx, ast.Store)
            if is_stored and getattr(getattr(get_parent(node), "value", None), "id", None) == "evaluate_fn":
                self._source.refuse(node, "stores evaluate_fn, which no box runs; pass it as an argument")
        names = {"evaluate_fn"}
        for statement in statements:
            if any(isinstance(item, ast.Name) and item.id in names for item in iterate_nodes([statement])):
                self.other_nodes.append(statement)
                names |= set(list_bound_names([statement]))

    def _add_statement(self, statement: ast.stmt) -> None:
        match statement:
            case ast.If(
                test=(ast.Name() as value)
                | ast.Compare(left=value, ops=[ast.IsNot()], comparators=[ast.Constant(value=None)]),
                orelse=[],
            ) if self._find_kind(value, is_step=False) == "mean":
                for item in statement.body:
                    self._add_statement(item)
            case ast.Assign(targets=[ast.Name() as target], value=value) if kind := self._find_kind(value):
                self._assign_step(target, kind)
            case ast.Assign(targets=[ast.Tuple(elts=[ast.Name() as target, metrics])], value=value) if (
                kind := self._find_kind(value)
            ):
                if kind != "aggregate_train":
                    self._refuse(statement, "unpacks a step")
                self._assign_step(target, "mean")
                self.other_nodes.append(
                    ast.copy_location(ast.Assign([metrics], ast.Constant(None)), statement)
                )
            case ast.Expr(value=value) if self._find_kind(value):
                pass
            case _:
                self.other_nodes.append(statement)

    def _assign_step(self, target: ast.Name, kind: str) -> None:
        if self._kinds.get(target.id) == "arrays" and kind == "mean":
            self._steps.append("update")
        elif self._kinds.get(target.id) in _FIXED_KINDS:
            self._refuse(target, "is replaced")
        elif kind == "aggregate_evaluate":
            self.other_nodes.append(ast.copy_location(ast.Assign([target], ast.Constant(None)), target))
        else:
            self._kinds[target.id] = kind
            self.labels[target.id] = self.labels.get(target.id) or _LABELS_BY_KIND.get(kind)

    def _find_kind(self, node: Any, is_step: bool = True) -> str | None:
        """Return what the expression node holds, and record the steps in it."""
        node = _unwrap_list(node)
        if isinstance(node, ast.Name):
            kind = self._kinds.get(node.id)
            return None if kind in _FIXED_KINDS else kind
        if not is_step or not isinstance(node, ast.Call) or not isinstance(node.func, ast.Attribute):
            return None
        name, owner = node.func.attr, node.func.value
        if name not in _ROUND_STEPS or name == "update":
            return None
        if name == "send_and_receive":
            self._bind_name(owner, "grid", self._grid)
            arguments = _bind_arguments(Grid.send_and_receive, node)
            kind = f"replies to {self._find_kind(arguments.get('messages'))}"
            self.other_nodes += [arguments["timeout"]] if "timeout" in arguments else []
            is_valid = self._steps and kind == f"replies to {self._steps[-1]}"
        else:
            self._bind_name(owner, "self", self._strategy)
            kind, arguments = name, _bind_arguments(getattr(Strategy, name), node)
            is_valid = self._kinds.get(getattr(arguments.get("server_round"), "id", "")) == "server_round"
            if is_valid and name.startswith("configure"):
                self._bind_name(arguments["arrays"], "arrays")
                self._bind_name(arguments["grid"], "grid", self._grid)
                self._add_config(name.removeprefix("configure_"), arguments["config"])
            elif is_valid:
                expected = f"replies to {name.replace('aggregate', 'configure')}"
                is_valid = self._find_kind(arguments["replies"]) == expected
        if not is_valid:
            self._refuse(node, "has other arguments")
        self._steps.append(name)
        return kind

    def _bind_name(self, node: ast.AST, kind: str, expected: Any = UNKNOWN) -> None:
        name = node.id if isinstance(node, ast.Name) else ""
        is_second_model = kind == "arrays" and "arrays" in self._kinds.values() and name not in self._kinds
        is_expected = name in self._source.values and expected in (UNKNOWN, self._source.values[name])
        if not is_expected or is_second_model or self._kinds.setdefault(name, kind) != kind:
            self._refuse(node, f"is not the loop's variable for {kind}")

    def _add_config(self, category: str, node: ast.AST) -> None:
        match node:
            case ast.Call(func=name, args=[], keywords=[]) if (
                self._source.resolve_value(name) is flower.ConfigRecord
            ):
                self.configs[category] = None
            case _:
                self._bind_name(node, "config")
                self.configs[category] = self._source.values[ast.unparse(node)]


def _find_loop(node: ast.AST) -> ast.AST:
    while not isinstance(node := get_parent(node), ast.For | ast.While):
        pass
    return node
