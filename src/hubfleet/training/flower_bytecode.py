"""Finds properties of a Flower ServerApp in its bytecode, because no short run of it would show them."""

import dis
import inspect
from collections.abc import Iterable
from contextlib import suppress
from types import CodeType, FrameType

_FINAL_OPERATIONS = ("RETURN_", "RAISE_", "RERAISE", "JUMP_FORWARD", "JUMP_BACKWARD")
_MUTATING_METHODS = ("append", "clear", "extend", "pop", "setdefault", "update")


def can_start_again(frame: FrameType | None) -> bool:
    """Return whether frame, which calls a strategy's start, or one of its callers can reach another such call."""
    function_names = {"start"}
    while frame and not frame.f_globals.get("__name__", "").startswith("flwr."):
        if frame.f_globals.get("__name__") != "__main__":
            if function_names & _list_reachable_names(frame):
                return True
            function_names.add(frame.f_code.co_name)
        frame = frame.f_back
    return False


def _list_reachable_names(frame: FrameType) -> set[str]:
    """Return the names that frame can load after its current instruction, outside of exception handlers."""
    instructions = list(dis.get_instructions(frame.f_code))
    indexes = {instruction.offset: index for index, instruction in enumerate(instructions)}
    pending, visited = [min(indexes[offset] for offset in indexes if offset > frame.f_lasti)], set()
    while pending:
        if (index := pending.pop()) not in visited:
            visited.add(index)
            if instructions[index].opcode in dis.hasjrel:
                pending.append(indexes[instructions[index].argval])
            if not instructions[index].opname.startswith(_FINAL_OPERATIONS):
                pending.append(index + 1)
    reachable = (instructions[index] for index in visited)
    prefixes = ("LOAD_ATTR", "LOAD_METHOD", "LOAD_SUPER_ATTR", "LOAD_GLOBAL")
    return {
        item.argval
        for item in reachable
        if item.opname.startswith(
            prefixes if item.argval == "start" else (*prefixes, "LOAD_FAST", "LOAD_DEREF")
        )
    }


def find_feedback_attributes(strategy: object) -> set[str]:
    """Return the attributes that the user's code assigns from results, and reads to build messages."""
    result_methods = ("aggregate_train", "aggregate_fit", "aggregate_evaluate", "evaluate")
    message_methods = ("configure_train", "configure_fit", "configure_evaluate")
    assigned = _list_attributes(strategy, result_methods, "STORE_ATTR")
    return assigned & _list_attributes(strategy, message_methods, "LOAD_ATTR")


def _list_attributes(strategy: object, method_names: Iterable[str], operation: str) -> set[str]:
    """Follow the calls among the methods that the user's classes define."""
    classes = [base for base in type(strategy).__mro__ if not base.__module__.startswith("flwr.")]
    methods = [item for base in classes for item in vars(base).items() if inspect.isfunction(item[1])]
    pending = [method.__code__ for name, method in methods if name in method_names]
    attributes, visited = set(), set()
    while pending:
        if (code := pending.pop()) not in visited:
            visited.add(code)
            attributes |= {item.argval for item in dis.get_instructions(code) if item.opname == operation}
            pending += [constant for constant in code.co_consts if isinstance(constant, CodeType)]
            pending += [method.__code__ for name, method in methods if name in code.co_names]
    return attributes


def find_feedback_variables(
    evaluate_fn: object, configs: list[object], config_functions: list[object]
) -> set[str]:
    """Return the variables that evaluate_fn changes, and that hold one of configs or that config_functions read."""
    if not inspect.isfunction(evaluate_fn):
        return set()
    changed_names, inputs = (
        _list_changed_variables(evaluate_fn.__code__),
        list(map(_get_variables, config_functions)),
    )
    return {
        name
        for name, value in _get_variables(evaluate_fn).items()
        if name in changed_names
        and (
            any(value is item for item in configs)
            or any(name in item and value is item[name] for item in inputs)
        )
    }


def _get_variables(function: object) -> dict[str, object]:
    """Return the global and the nonlocal variables of function that have a value."""
    if not inspect.isfunction(function):
        return {}
    code, namespace = function.__code__, function.__globals__
    names = {item.argval for item in dis.get_instructions(code) if item.opname.endswith("_GLOBAL")}
    variables = {name: namespace[name] for name in names & namespace.keys()}
    for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
        with suppress(ValueError):  # The cell is empty.
            variables[name] = cell.cell_contents
    return variables


def _list_changed_variables(code: CodeType) -> set[str]:
    """Find `name = ...`, `name.update(...)` and the like, and `name[key] = ...` with a constant or variable key."""
    instructions = [item for item in dis.get_instructions(code) if item.opname != "EXTENDED_ARG"]
    names = {item.argval for item in instructions if item.opname in ("STORE_GLOBAL", "STORE_DEREF")}
    for first, second, third in zip(instructions, instructions[1:], instructions[2:], strict=False):
        is_method_call = second.opname in ("LOAD_ATTR", "LOAD_METHOD") and second.argval in _MUTATING_METHODS
        # An augmented assignment copies the container and the key.
        is_item_change = third.opname in ("STORE_SUBSCR", "DELETE_SUBSCR") or (third.opname, third.arg) == (
            "COPY",
            2,
        )
        is_load = first.opname in ("LOAD_GLOBAL", "LOAD_DEREF")
        if is_load and (is_method_call or (second.opname.startswith("LOAD_") and is_item_change)):
            names.add(first.argval)
    return names
