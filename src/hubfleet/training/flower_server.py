"""The child process of flower_schedule.create_schedule. Argument: SOCKET_FD.

It runs a ServerApp on a grid of virtual nodes until the strategy configures its first round. Flower has no hook for
that, so this process patches Flower. It then checks the code that would follow, builds the messages, and exits.
"""

import contextlib
import inspect
import logging
import os
import pkgutil
import sys
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from multiprocessing.connection import Connection
from types import FrameType, SimpleNamespace
from typing import Any, NoReturn

import numpy as np
from flwr import app as flower
from flwr.common import Code, GetParametersRes, Status, ndarrays_to_parameters
from flwr.compat.common import recorddict_compat as compat
from flwr.server import Server, SimpleClientManager
from flwr.server import strategy as legacy_strategies
from flwr.server.compat import app as legacy_app
from flwr.server.workflow import DefaultWorkflow
from flwr.serverapp import Grid
from flwr.serverapp import strategy as strategies
from flwr.supercore.task_identity import TaskIdentity

from hubfleet.errors import ConfigurationError
from hubfleet.training import flower_strategies
from hubfleet.training.fitting import describe_error
from hubfleet.training.flower_effects import GRID, MODEL, EffectChecker, SkippedEvaluation
from hubfleet.training.flower_flow import (
    WAITING_SETTINGS,
    OwnLoop,
    check_node_query,
    has_own_loop,
    list_later_nodes,
)
from hubfleet.training.flower_schedule import (
    SCHEDULE_ROUND_COUNT,
    MessageTemplate,
    ParametersRequest,
    RoundMessages,
    Schedule,
    ServerRequest,
    create_template,
)
from hubfleet.training.flower_source import Source, app_packages, find_app_function, is_app_code

_NODE_COUNT, _FIRST_NODE_ID = 3, 2
_PLACEHOLDER = np.zeros(64, np.float32)
_start_strategy = strategies.Strategy.start


class _VirtualGrid(Grid):  # type: ignore[misc]
    """More nodes connect whenever the ServerApp waits for them."""

    run = SimpleNamespace(run_id=1)

    def __init__(
        self,
        create_reply: Callable[[flower.Message], flower.RecordDict],
        check_query: Callable[[FrameType], None],
    ) -> None:
        self.node_count, self._create_reply, self._check_query = _NODE_COUNT, create_reply, check_query
        self._replies: dict[str, flower.Message] = {}
        self._is_polled = False

    def set_run(self, run: Any) -> None:
        self.run = run

    def create_message(
        self, content: Any, message_type: str, dst_node_id: int, group_id: str, ttl: float | None = None
    ) -> flower.Message:
        return flower.Message(content, dst_node_id, message_type, ttl=ttl, group_id=group_id)

    def get_node_ids(self) -> list[int]:
        self._check_query(sys._getframe(1))
        self._is_polled = True
        return list(range(_FIRST_NODE_ID, _FIRST_NODE_ID + self.node_count))

    def skip_sleep(self, seconds: float) -> None:
        is_waiting, self._is_polled = self._is_polled, False
        self.node_count += is_waiting

    def push_messages(self, messages: Iterable[flower.Message]) -> list[str]:
        replies = {str(id(reply)): reply for reply in self.send_and_receive(messages)}
        self._replies |= replies
        return list(replies)

    def pull_messages(self, message_ids: Iterable[str]) -> list[flower.Message]:
        return [self._replies.pop(key) for key in message_ids if key in self._replies]

    def send_and_receive(
        self, messages: Iterable[flower.Message], *, timeout: float | None = None
    ) -> list[flower.Message]:
        replies = [flower.Message(self._create_reply(message), reply_to=message) for message in messages]
        self._is_polled = False
        return replies


class _ServerRun:
    def __init__(self, connection: Connection) -> None:
        self._connection = connection
        self._request: ServerRequest = connection.recv()
        self._grid = _VirtualGrid(self._create_reply, self._check_query)
        self._lock = threading.RLock()
        self._strategies: list[Any] = []
        """The started strategy, and those that it wraps."""
        self._replaced_names: list[str] = []
        """Of its methods that this process has replaced."""
        self._evaluate_functions: list[Any] = []
        self._is_legacy = self._has_client_parameters = self._has_queried_nodes = False
        self._is_evaluation_hidden = False
        """Whether evaluate_fn is false in the running start, which only Flower's loop and OwnLoop allow for."""
        self._app_round_count = 0

    def run_app(self) -> NoReturn:
        self._patch_flower()
        sys.path.insert(0, os.getcwd())
        app_packages.add(self._request.server_spec.replace(":", ".").partition(".")[0])
        with self._refuse_on_error():
            context = flower.Context(1, 1, {}, flower.RecordDict(), self._request.run_config)
            pkgutil.resolve_name(self._request.server_spec)(self._grid, context)
        self._refuse("it starts no strategy")

    def _patch_flower(self) -> None:
        def get_attribute(strategy: Any, name: str) -> Any:
            if name in WAITING_SETTINGS and self._has_queried_nodes and is_app_code(sys._getframe(1)):
                self._refuse(f"it reads {name}, which depends on the nodes")
            value = object.__getattribute__(strategy, name)
            is_overridden = name == "start" and getattr(value, "__func__", None) is not start
            return partial(self._start, strategy, value) if is_overridden else value

        def start(strategy: Any, *args: Any, **kwargs: Any) -> None:
            self._start(strategy, _start_strategy.__get__(strategy), *args, **kwargs)

        def refuse_workflow(workflow: Any, *args: Any, **kwargs: Any) -> None:
            name = getattr(workflow.fit_workflow, "__name__", type(workflow.fit_workflow).__name__)
            self._refuse(f"it runs a DefaultWorkflow with {name}, and hubfleet runs only strategies")

        strategies.Strategy.start, strategies.Strategy.__getattribute__ = start, get_attribute
        legacy_app.run_fl, DefaultWorkflow.__call__ = self._run_legacy_server, refuse_workflow
        time.sleep = strategies.strategy_utils.sleep = self._grid.skip_sleep  # type: ignore[assignment]
        TaskIdentity.task_id = TaskIdentity.run_id = TaskIdentity.node_id = 1
        logging.getLogger("flwr").disabled = True

    def _check_query(self, frame: FrameType) -> None:
        with self._refuse_on_error():
            if is_app_code(frame):
                check_node_query(*Source.from_frame(frame))
                self._has_queried_nodes = True
            elif not _is_strategy_query(frame):
                raise ConfigurationError(
                    f"it gets the nodes through {frame.f_code.co_name}, and a box has none"
                )

    def _start(self, strategy: Any, method: Any, /, *args: Any, **kwargs: Any) -> NoReturn:
        """Replaces each `start` of the Message API. An override may call the inherited one, which then counts."""
        with self._refuse_on_error():
            self._adopt_strategy(strategy, configure_train=self._configure_first_round)
            call = inspect.signature(method).bind(*args, **kwargs)
            call.apply_defaults()
            if self._is_evaluation_hidden:
                raise ConfigurationError(
                    "its start has a loop of rounds and also calls start; keep one of them"
                )
            if call.arguments.get("evaluate_fn"):
                target = find_app_function(method)
                self._is_evaluation_hidden = not target or has_own_loop(Source.from_function(*target))
                refuse_call = None if self._is_evaluation_hidden else self._refuse_early_evaluation
                replacement = SkippedEvaluation(call.arguments["evaluate_fn"], refuse_call)
                self._evaluate_functions.append(replacement.function)
                call.arguments["evaluate_fn"] = replacement
            self._app_round_count = call.arguments.get("num_rounds", 1)
            method(*call.args, **call.kwargs)
        self._refuse("it configures no round")

    def _refuse_early_evaluation(self) -> None:
        with self._refuse_on_error():
            source, call = Source.from_frame(next(filter(is_app_code, _iterate_frames(sys._getframe()))))
            source.refuse(
                call,
                "needs the result of evaluate_fn, which no box runs; leave the evaluation of round 0 to the "
                "inherited start, and move a rule that uses it into the client",
            )

    def _run_legacy_server(self, server: Any, config: Any) -> NoReturn:
        with self._refuse_on_error():
            self._is_legacy, self._app_round_count = True, config.num_rounds
            self._adopt_strategy(
                server.strategy, configure_fit=self._configure_first_round, evaluate=SkippedEvaluation()
            )
            for item, base in ((server, Server), (server.client_manager(), SimpleClientManager)):
                # Flower itself replaces methods of the client manager.
                replacements = [value for name, value in vars(item).items() if name in vars(base)]
                if type(item) is not base or any(map(find_app_function, replacements)):
                    raise ConfigurationError(
                        f"it has its own {base.__name__}, which hubfleet cannot reproduce"
                    )
            server.fit(num_rounds=config.num_rounds, timeout=config.round_timeout)
        self._refuse("it configures no round")

    def _adopt_strategy(self, strategy: Any, **replacements: Any) -> None:
        self._restore_methods()
        self._strategies = flower_strategies.list_wrapped_strategies(strategy)
        for item in self._strategies:
            flower_strategies.check_class(item)
        if names := vars(strategy).keys() & replacements:
            raise ConfigurationError(f"{min(names)} is replaced by an assignment; override it in a subclass")
        vars(strategy).update(replacements)
        self._replaced_names = list(replacements)

    def _restore_methods(self) -> None:
        while self._replaced_names:
            delattr(self._strategies[0], self._replaced_names.pop())

    def _configure_first_round(self, *args: Any, **kwargs: Any) -> NoReturn:
        """Replaces configure_train or configure_fit of the started strategy."""
        with self._refuse_on_error():
            self._restore_methods()
            base = (
                legacy_strategies.Strategy.configure_fit
                if self._is_legacy
                else strategies.Strategy.configure_train
            )
            _, _, model, *_, nodes = inspect.signature(base).bind(None, *args, **kwargs).args
            configs = self._check_app(sys._getframe(1), model, nodes)
            for item in self._strategies:
                for name in vars(item):
                    if name.startswith("min_") and name.endswith(("_nodes", "_clients")):
                        setattr(item, name, 1)  # The fleet waits for no particular number of boxes.
            self._finish(self._create_schedule(model, configs, nodes))

    def _check_app(self, frame: FrameType, model: Any, nodes: Any) -> dict[str, Any]:
        """frame configures the first round. Return the config argument for each kind of message that it sends."""
        if threading.current_thread() is not threading.main_thread():
            raise ConfigurationError(
                "it calls start in another thread, so the code after it cannot be checked"
            )
        check, loop = flower_strategies.StrategyCheck(self._strategies), None
        for function in self._evaluate_functions:
            check.add_callback("evaluate_fn", function, [None, MODEL])
        if frame.f_code is Server.fit_round.__code__:
            configs: dict[str, Any] = {"train": None, "evaluate": None}
        elif frame.f_code is _start_strategy.__code__:
            configs = {category: frame.f_locals[f"{category}_config"] for category in ("train", "evaluate")}
        else:
            source, call = Source.from_frame(frame)
            check.add_loop(source, loop := OwnLoop(source, call, self._strategies[0], self._grid))
            configs = loop.configs
            if frame.f_back and frame.f_back.f_code is not self._start.__code__:
                source.refuse(call, "is in a loop outside of start")
        if not self._is_legacy and nodes is not self._grid:
            raise ConfigurationError("it passes another grid to start, which hubfleet cannot reproduce")
        check.check_effects(model, list(configs.values()), nodes)
        self._check_later_code(frame, loop)
        return configs

    def _check_later_code(self, frame: FrameType, loop: OwnLoop | None) -> None:
        """The code after the rounds can train further only through the grid."""
        checker = EffectChecker({id(self._grid): GRID})
        for _ in checker.iterate_passes():
            label = None
            for caller in filter(is_app_code, _iterate_frames(frame)):
                source, call = Source.from_frame(caller)
                node = loop.node if loop and caller is frame else call
                label = checker.check_nodes(source, list_later_nodes(source, node), {}, {node: label})

    def _create_reply(self, message: flower.Message) -> flower.RecordDict:
        with self._lock, self._refuse_on_error():
            message_type = message.metadata.message_type
            if message_type != "get_parameters" or not self._is_legacy:
                raise ConfigurationError(
                    f"it sends a {message_type} message, and a box gets only those of a strategy's rounds"
                )
            self._has_client_parameters = True
            self._connection.send(ParametersRequest())
            placeholder = GetParametersRes(Status(Code.OK, ""), ndarrays_to_parameters([_PLACEHOLDER]))
            return self._connection.recv() or compat.getparametersres_to_recorddict(placeholder, False)

    def _convert_model(self, model: Any) -> flower.ArrayRecord:
        return compat.parameters_to_arrayrecord(model, True) if self._is_legacy else model

    def _create_schedule(self, model: Any, configs: dict[str, Any], nodes: Any) -> Schedule:
        """Configure every round from 1, since a strategy may change its config or itself in each."""
        initial_arrays = None if self._has_client_parameters else self._convert_model(model)
        # The config does not depend on the model, so a small one saves time and memory.
        model = (ndarrays_to_parameters if self._is_legacy else flower.ArrayRecord)([_PLACEHOLDER])
        first_round = self._request.first_round
        requested_rounds = range(first_round, first_round + max(SCHEDULE_ROUND_COUNT, first_round // 16))
        rounds, failure = {0: RoundMessages()}, None
        for number in range(1, requested_rounds.stop):
            messages = RoundMessages(error=failure)
            try:
                for category, config in () if failure else configs.items():
                    name = "fit" if self._is_legacy and category == "train" else category
                    arguments = (
                        [] if self._is_legacy else [flower.ConfigRecord() if config is None else config]
                    )
                    result = getattr(self._strategies[0], f"configure_{name}")(
                        number, model, *arguments, nodes
                    )
                    if number in requested_rounds:
                        setattr(messages, category, self._create_template(category, number, list(result)))
            except Exception as error:
                if number <= self._app_round_count:
                    raise
                failure = messages.error = (
                    f"{self._describe_strategy()}in round {number}: {describe_error(error)}"
                )
            if number in requested_rounds:
                rounds[number] = messages
        return Schedule(rounds, initial_arrays, *flower_strategies.get_aggregation_settings(self._strategies))

    def _create_template(self, category: str, number: int, result: list[Any]) -> MessageTemplate | None:
        """Flower's strategies send the same message to each node."""
        if not result:
            return None
        if self._is_legacy:
            convert = compat.fitins_to_recorddict if category == "train" else compat.evaluateins_to_recorddict
            return create_template(category, str(number), convert(result[0][1], True))
        return create_template(
            result[0].metadata.message_type, result[0].metadata.group_id, result[0].content
        )

    @contextlib.contextmanager
    def _refuse_on_error(self) -> Iterator[None]:
        """Exit at once, since the ServerApp or Flower might catch an exception."""
        try:
            yield
        except ConfigurationError as error:
            self._refuse(str(error))
        except Exception as error:
            self._refuse(f"it fails: {describe_error(error)}")

    def _describe_strategy(self) -> str:
        names = " around ".join(type(item).__name__ for item in self._strategies)
        return names and f"strategy {names}: "

    def _refuse(self, reason: str) -> NoReturn:
        self._finish(ConfigurationError(self._describe_strategy() + reason))

    def _finish(self, result: object) -> NoReturn:
        with self._lock:
            self._connection.send(result)
            os._exit(0)


def _is_strategy_query(frame: FrameType) -> bool:
    """Return whether frame asks for the nodes to sample them for a round, or to register them as clients."""
    callers = frame, frame.f_back or frame
    is_sampling = any(item.f_code.co_qualname.startswith("FedAvg.configure_") for item in callers)
    module_name = frame.f_globals["__name__"]
    return module_name.startswith("flwr.server.compat.") or (module_name.startswith("flwr.") and is_sampling)


def _iterate_frames(frame: FrameType | None) -> Iterator[FrameType]:
    while frame:
        yield frame
        frame = frame.f_back


if __name__ == "__main__":
    arguments, sys.argv[1:] = sys.argv[1:], []  # The ServerApp may parse sys.argv.
    os.set_inheritable(int(arguments[0]), False)
    _ServerRun(Connection(int(arguments[0]))).run_app()
