"""Finds two properties of a Flower ServerApp in its bytecode, because no short run of it would show them."""

import dis
import inspect
from collections.abc import Iterable
from types import CodeType, FrameType

_FINAL_OPERATIONS = ("RETURN_", "RAISE_", "RERAISE", "JUMP_FORWARD", "JUMP_BACKWARD")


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
