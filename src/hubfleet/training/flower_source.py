"""The source code of a ServerApp's functions, and the objects that its names refer to. No code of the app runs here."""

import ast
import builtins
import contextlib
import dis
import functools
import inspect
import logging
import sys
import sysconfig
import tokenize
from collections.abc import Iterable, Iterator
from types import CodeType, FrameType, FunctionType, MethodType, ModuleType
from typing import Any, NoReturn

from flwr.common import log

from hubfleet.errors import ConfigurationError

UNKNOWN: Any = object()
"""The value of an expression that is known only when the code runs."""
MISSING: Any = object()
"""The value of an attribute that is not assigned yet."""
FunctionNode = ast.FunctionDef | ast.AsyncFunctionDef | ast.Lambda
app_packages: set[str] = set()
"""The top-level packages that count as the app's code although they may be installed."""
_LIBRARY_PATHS = ("<frozen", *(sysconfig.get_path(name) for name in ("stdlib", "purelib", "platlib")))
_MAX_QUOTE_LENGTH = 80


def is_app_code(value: Any) -> bool:
    """value is a function, a class, a module or a frame. The others belong to a library."""
    if isinstance(value, type):
        value = sys.modules.get(value.__module__)
    if isinstance(value, FunctionType) and value.__code__.co_filename.startswith("<"):
        return False  # Such as the methods of a dataclass.
    attribute = {FunctionType: "__globals__", FrameType: "f_globals"}.get(type(value), "__dict__")
    namespace = getattr(value, attribute, {})
    package, path = namespace.get("__name__", "").partition(".")[0], namespace.get("__file__")
    if package in ("__main__", "flwr", "hubfleet") or not path:
        return False
    is_installed = path.startswith(_LIBRARY_PATHS) or "-packages/" in path
    return package in app_packages or not is_installed


def find_app_function(value: Any) -> tuple[FunctionType, list[Any], dict[str, Any]] | None:
    """Return the app's function that a call of value runs, and the arguments that value has bound."""
    arguments: list[Any] = []
    keywords: dict[str, Any] = {}
    while not (isinstance(value, FunctionType) and is_app_code(value)):
        if isinstance(value, functools.partial):
            value, arguments, keywords = value.func, [*value.args, *arguments], value.keywords | keywords
        elif isinstance(value, MethodType):
            value, arguments = value.__func__, [value.__self__, *arguments]
        elif callable(value) and not isinstance(value, type) and is_app_code(type(value)):
            value = value.__call__
        elif isinstance(value, FunctionType) and hasattr(value, "__wrapped__"):  # As by torch.no_grad.
            value = value.__wrapped__
        else:
            return None
    return value, arguments, keywords


def is_log_function(value: Any) -> bool:
    is_logger_method = isinstance(value, MethodType) and isinstance(value.__self__, logging.Logger)
    names = ("debug", "info", "warning", "error", "log")
    return (
        value is print
        or value is log
        or any(value is getattr(logging, name) for name in names)
        or (is_logger_method and value.__name__ in names)
    )


def get_parent(node: ast.AST) -> Any:
    return node.parent  # type: ignore[attr-defined]


@functools.cache
def _parse_file(path: str) -> ast.Module:
    try:
        with tokenize.open(path) as file:
            tree = ast.parse(file.read())
    except (OSError, SyntaxError, ValueError) as error:
        raise ConfigurationError(f"the source code {path} cannot be read: {error}") from None
    for parent in ast.walk(tree):
        for child in ast.iter_child_nodes(parent):
            child.parent = parent  # type: ignore[attr-defined]
    return tree


def _find_function_node(code: CodeType) -> FunctionNode:
    """Several lambdas can share a line, so the positions of the instructions select the innermost one."""
    ends = [(item[1], item[3]) for item in code.co_positions() if item[1] and item[3]]
    candidates: list[FunctionNode] = []
    for node in ast.walk(_parse_file(code.co_filename)):
        if isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef) and node.name == code.co_name:
            if min([node.lineno, *(item.lineno for item in node.decorator_list)]) == code.co_firstlineno:
                return node
        elif isinstance(node, ast.Lambda) and code.co_name == "<lambda>":
            start, end = (node.lineno, node.col_offset), (node.end_lineno, node.end_col_offset)
            if node.lineno == code.co_firstlineno and all(start < item <= end for item in ends):
                candidates.append(node)
    if not candidates:
        raise ConfigurationError(f"{code.co_filename} has no plain function {code.co_name}")
    return candidates[-1]


def _list_global_names(code: CodeType) -> set[str]:
    names = {item.argval for item in dis.get_instructions(code) if item.opname.endswith("_GLOBAL")}
    return names.union(*(_list_global_names(item) for item in code.co_consts if isinstance(item, CodeType)))


def iterate_nodes(roots: Iterable[ast.AST]) -> Iterator[ast.AST]:
    """Unlike ast.walk, this omits annotations."""
    for root in roots:
        yield root
        annotations = getattr(root, "annotation", None), getattr(root, "returns", None)
        yield from iterate_nodes(item for item in ast.iter_child_nodes(root) if item not in annotations)


def list_bound_names(roots: Iterable[ast.AST]) -> list[str]:
    names = []
    for node in iterate_nodes(roots):
        if isinstance(node, ast.Name) and not isinstance(node.ctx, ast.Load):
            names.append(node.id)
        elif isinstance(node, ast.arg):
            names.append(node.arg)
        elif not isinstance(node, ast.alias) and isinstance(name := getattr(node, "name", None), str):
            names.append(name)
    return names


def find_inherited_name(node: ast.AST) -> str | None:
    """Return NAME if node is `super().NAME(...)`, or the same with the arguments that super() implies."""
    match node:
        case ast.Call(
            func=ast.Attribute(value=ast.Call(func=ast.Name(id="super"), args=arguments), attr=name)
        ):
            while not isinstance(node, ast.ClassDef | ast.Module):
                node = get_parent(node)
            if list(map(ast.unparse, arguments)) in ([], [getattr(node, "name", ""), "self"]):
                return name
    return None


def _get_member(owner: Any, name: str) -> Any:
    if name.startswith("__") and not name.endswith("__"):  # The compiler renames it.
        return UNKNOWN
    if isinstance(owner, ModuleType | super):
        return getattr(owner, name, MISSING)
    member = inspect.getattr_static(owner, name, MISSING)
    if member is MISSING:
        return UNKNOWN if hasattr(type(owner), "__getattr__") else MISSING
    if isinstance(member, property):
        return UNKNOWN
    is_descriptor = hasattr(type(member), "__get__")
    return (
        UNKNOWN if is_descriptor and type(member).__module__ != "builtins" else getattr(owner, name, MISSING)
    )


class Source:
    """A function of the app."""

    def __init__(self, code: CodeType, global_values: dict[str, Any], values: dict[str, Any]) -> None:
        self.code, self.node = code, _find_function_node(code)
        body = self.node.body
        self.body: list[Any] = body if isinstance(body, list) else [body]
        visible = vars(builtins) | global_values
        self.values = {name: visible.get(name, MISSING) for name in _list_global_names(code)} | values
        """Of the global and nonlocal variables, and of the known arguments."""
        self.global_values = global_values
        self.bound_names = set(list_bound_names(self.body))
        """Their values change while the code runs."""
        self.outer_names = {
            name
            for node in iterate_nodes(self.body)
            if isinstance(node, ast.Global | ast.Nonlocal)
            for name in node.names
        }
        arguments = self.node.args
        self.positional_names = [item.arg for item in (*arguments.posonlyargs, *arguments.args)]
        self.variadic_names = [item.arg for item in (arguments.vararg, arguments.kwarg) if item]

    @classmethod
    def from_function(
        cls, function: FunctionType, arguments: list[Any], keywords: dict[str, Any]
    ) -> "Source":
        code, values = function.__code__, dict(keywords)
        for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
            values[name] = MISSING
            with contextlib.suppress(ValueError):  # The cell is empty.
                values[name] = cell.cell_contents
        values |= zip(code.co_varnames[: code.co_argcount], arguments, strict=False)
        source = cls(code, function.__globals__, values)
        defaults = dict(zip(source.positional_names[::-1], (function.__defaults__ or ())[::-1], strict=False))
        defaults |= function.__kwdefaults__ or {}
        if other_arguments := arguments[code.co_argcount :]:
            defaults[source.variadic_names[0]] = other_arguments
        source.bound_names |= defaults.keys() - values.keys()
        source.values = source.values | defaults | values
        return source

    @classmethod
    def from_frame(cls, frame: FrameType) -> tuple["Source", ast.Call]:
        """Also return the call that frame is in."""
        source = cls(frame.f_code, frame.f_globals, dict(frame.f_locals))
        position = inspect.getframeinfo(frame, 0).positions
        assert position
        for node in iterate_nodes(source.body):
            end = position.end_lineno, position.end_col_offset
            if isinstance(node, ast.Call) and (node.end_lineno, node.end_col_offset) == end:
                return source, node
        source.refuse(source.node, "reaches Flower through something other than a call")

    def resolve_value(self, node: ast.AST) -> Any:
        """Return the present value of a chain of attributes, or UNKNOWN or MISSING."""
        match node:
            case ast.Name(id=name) if name not in self.bound_names:
                return self.values.get(name, UNKNOWN)
            case ast.Attribute(value=base, attr=name):
                owner = self.resolve_value(base)
                return UNKNOWN if owner is UNKNOWN or owner is MISSING else _get_member(owner, name)
            case ast.Call(func=ast.Name(id="super"), args=[]) if "__class__" in self.values:
                if self.positional_names and self.positional_names[0] in self.values:
                    return super(self.values["__class__"], self.values[self.positional_names[0]])
        return UNKNOWN

    def is_logged(self, node: ast.AST) -> bool:
        """Return whether the value of node only goes to a log, perhaps as a length or in a formatted string."""
        parent = get_parent(node)
        if isinstance(parent, ast.Call):
            function = self.resolve_value(parent.func)
            return is_log_function(function) or (
                (function is len or function is list) and self.is_logged(parent)
            )
        return isinstance(parent, ast.FormattedValue | ast.JoinedStr) and self.is_logged(parent)

    def refuse(self, node: ast.AST, reason: str) -> NoReturn:
        text = ast.unparse(node).partition("\n")[0]
        text = text if len(text) <= _MAX_QUOTE_LENGTH else text[:_MAX_QUOTE_LENGTH] + "..."
        location = f"{self.code.co_filename}:{getattr(node, 'lineno', self.code.co_firstlineno)}"
        raise ConfigurationError(f"`{text}` in {self.code.co_name} ({location}) {reason}")
