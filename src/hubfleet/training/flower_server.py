"""The child process of flower_schedule.run_server_process. Arguments: SOCKET_FD TEMPORARY_DIRECTORY.

It runs a ServerApp on a grid of virtual nodes, and takes over when the strategy configures its first round. Flower has
no hook for that, so this process patches Flower. It exits inside the ServerApp's loop, before that saves a final model.
"""

import contextlib
import dataclasses
import inspect
import logging
import os
import pkgutil
import random
import sys
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from multiprocessing.connection import Connection
from types import SimpleNamespace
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
from hubfleet.training import flower_probe
from hubfleet.training.file_overlay import FileOverlay
from hubfleet.training.fitting import describe_error
from hubfleet.training.flower_bytecode import (
    can_start_again,
    find_feedback_attributes,
    find_feedback_variables,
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

PROBE_NODE_COUNT, SCHEDULE_NODE_COUNT = 6, 3
"""They differ, so that a message that depends on the node count differs between the two runs."""
_FIRST_NODE_ID = 2
_PROBE_BYTES = 2**28
_ROUND_OVERHEAD_BYTES = 2**20
_PLACEHOLDER = np.zeros(64, np.float32)
_CLIPPING_STRATEGIES = tuple(
    module.DifferentialPrivacyServerSideFixedClipping for module in (strategies, legacy_strategies)
)
_start_strategy, _sample_clients, _sample_items = (
    strategies.Strategy.start,
    SimpleClientManager.sample,
    random.sample,
)


class _VirtualGrid(Grid):  # type: ignore[misc]
    """More nodes connect whenever the ServerApp waits for them."""

    run = SimpleNamespace(run_id=1)

    def __init__(self, node_count: int, create_reply: Callable[[flower.Message], flower.RecordDict]) -> None:
        self.node_count, self._create_reply = node_count, create_reply
        self._replies: dict[str, flower.Message] = {}
        self._is_polled = False

    def set_run(self, run: Any) -> None:
        self.run = run

    def create_message(
        self, content: Any, message_type: str, dst_node_id: int, group_id: str, ttl: float | None = None
    ) -> flower.Message:
        return flower.Message(content, dst_node_id, message_type, ttl=ttl, group_id=group_id)

    def get_node_ids(self) -> list[int]:
        self._is_polled = True
        return list(range(_FIRST_NODE_ID, _FIRST_NODE_ID + self.node_count))

    def skip_sleep(self, seconds: float) -> None:
        is_waiting, self._is_polled = self._is_polled, False
        self.node_count += is_waiting

    def wait_for_clients(self, manager: Any, num_clients: int, timeout: float = 0) -> bool:
        self.node_count = max(self.node_count, num_clients)
        return bool(manager.num_available() >= num_clients)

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
    def __init__(self, connection: Connection, temporary_directory: str) -> None:
        self._connection, self._temporary_directory = connection, temporary_directory
        self._request: ServerRequest = connection.recv()
        self._is_probe = self._request.probed_rounds is None
        node_count = PROBE_NODE_COUNT if self._is_probe else SCHEDULE_NODE_COUNT
        self._grid = _VirtualGrid(node_count, self._create_reply)
        self._lock = threading.RLock()
        """A legacy Server sends from several threads."""
        self._strategies: list[Any] = []
        """The started strategy, and those that it wraps."""
        self._is_legacy = self._has_custom_loop = self._has_client_parameters = False
        self._app_round_count = 0
        self._evaluate_config = flower.ConfigRecord()
        self._probe: flower_probe.Probe | None = None
        self._probe_round_count = 0
        self._has_skipped_rounds = False
        """The probe is in a further round, which the strategy takes for the app's last one."""

    def run_app(self) -> NoReturn:
        self._patch_flower()
        sys.path.insert(0, os.getcwd())
        with self._refuse_on_error():
            context = flower.Context(1, 1, {}, flower.RecordDict(), self._request.run_config)
            pkgutil.resolve_name(self._request.server_spec)(self._grid, context)
        self._refuse("it starts no strategy")

    def _patch_flower(self) -> None:
        def get_attribute(strategy: Any, name: str) -> Any:
            value = object.__getattribute__(strategy, name)
            is_overridden = name == "start" and getattr(value, "__func__", None) is not start
            return partial(self._start, strategy, value) if is_overridden else value

        def start(strategy: Any, *args: Any, **kwargs: Any) -> None:
            self._start(strategy, _start_strategy.__get__(strategy), *args, **kwargs)

        def refuse_workflow(workflow: Any, *args: Any, **kwargs: Any) -> None:
            name = getattr(workflow.fit_workflow, "__name__", type(workflow.fit_workflow).__name__)
            self._refuse(f"it runs a DefaultWorkflow with {name}, and hubfleet runs only strategies")

        def sample_clients(
            manager: Any, num_clients: int, min_num_clients: int | None = None, criterion: Any = None
        ) -> Any:
            return _sample_clients(manager, min(num_clients, manager.num_available()), 1, criterion)

        def sample_items(population: Any, k: int, *, counts: Any = None) -> Any:
            return _sample_items(population, k if counts else min(k, len(population)), counts=counts)

        # A strategy may sample more nodes than the grid has.
        SimpleClientManager.sample, random.sample = sample_clients, sample_items
        strategies.Strategy.start, strategies.Strategy.__getattribute__ = start, get_attribute
        legacy_app.run_fl, DefaultWorkflow.__call__ = self._run_legacy_server, refuse_workflow
        time.sleep = strategies.strategy_utils.sleep = self._grid.skip_sleep  # type: ignore[assignment]
        SimpleClientManager.wait_for = lambda *args, **kwargs: self._grid.wait_for_clients(*args, **kwargs)
        TaskIdentity.task_id = TaskIdentity.run_id = TaskIdentity.node_id = 1
        logging.getLogger("flwr").disabled = True

    def _start(self, strategy: Any, method: Any, /, *args: Any, **kwargs: Any) -> NoReturn:
        """Replaces each `start` of the Message API. An override may call the inherited one, which then counts."""
        with self._refuse_on_error():
            self._has_custom_loop = getattr(method, "__func__", None) is not _start_strategy
            self._adopt_strategy(strategy, "configure_train")
            if can_start_again(inspect.currentframe()):
                raise ConfigurationError("it can call start more than once, and a fleet has one run")
            call = inspect.signature(method).bind(*args, **kwargs)
            call.apply_defaults()
            self._evaluate_config = call.arguments.get("evaluate_config") or flower.ConfigRecord()
            if "evaluate_fn" in call.arguments:
                configs = [call.arguments.get("train_config"), self._evaluate_config]
                _check_central_evaluation(
                    call.arguments["evaluate_fn"], [item for item in configs if item is not None], []
                )
                call.arguments["evaluate_fn"] = None  # A box lacks the server's data.
            if "num_rounds" in call.arguments:
                call.arguments["num_rounds"] = self._extend_run(call.arguments["num_rounds"])
            method(*call.args, **call.kwargs)
        self._finish_probe(is_last_round_complete=True)

    def _run_legacy_server(self, server: Any, config: Any) -> NoReturn:
        with self._refuse_on_error():
            self._is_legacy, self._has_custom_loop = True, type(server) is not Server
            self._adopt_strategy(server.strategy, "configure_fit")
            server.strategy.evaluate = lambda *args, **kwargs: None  # A box lacks the server's data.
            server.fit(num_rounds=self._extend_run(config.num_rounds), timeout=config.round_timeout)
        self._finish_probe(is_last_round_complete=True)

    def _extend_run(self, round_count: int) -> int:
        self._app_round_count = round_count
        return max(round_count, flower_probe.MIN_ROUND_COUNT) if self._is_probe else round_count

    def _adopt_strategy(self, strategy: Any, method_name: str) -> None:
        for earlier in self._strategies[:1]:
            delattr(earlier, method_name)
        self._strategies = [strategy]
        for item in self._strategies:
            self._strategies += [
                value
                for value in vars(item).values()
                if isinstance(value, strategies.Strategy | legacy_strategies.Strategy)
                and value not in self._strategies
            ]
        for item in self._strategies:
            if noise_multiplier := getattr(item, "noise_multiplier", 0):
                raise ConfigurationError(
                    f"noise_multiplier is {noise_multiplier}, and hubfleet adds no noise"
                )
            if names := find_feedback_attributes(item):
                raise ConfigurationError(
                    f"its messages depend on {min(names)!r}, which it sets from results that no box has"
                )
            attributes = dict(vars(item))
            config_functions = [attributes.get("on_fit_config_fn"), attributes.get("on_evaluate_config_fn")]
            _check_central_evaluation(attributes.get("evaluate_fn"), [], config_functions)
            for name, value in attributes.items():
                if name.startswith("min_") and name.endswith(("_nodes", "_clients")):
                    setattr(item, name, min(max(value, 1), self._grid.node_count))
                elif self._is_probe and name in ("fraction_train", "fraction_fit"):
                    if not value and not attributes.get("min_fit_clients"):  # It overrides fraction_fit.
                        raise ConfigurationError(f"{name} is 0, so it trains no model")
                    if value < 1:
                        raise ConfigurationError(f"{name} is {value}, and every box trains; set it to 1.0")
                elif name.endswith(("_metrics_aggr_fn", "_metrics_aggregation_fn")) and value:
                    setattr(item, name, partial(flower_probe.aggregate_metrics, value))
        setattr(strategy, method_name, partial(self._configure_round, getattr(strategy, method_name)))

    def _configure_round(self, configure: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
        """Replaces configure_train or configure_fit of the started strategy."""
        with self._refuse_on_error():
            base = (
                legacy_strategies.Strategy.configure_fit
                if self._is_legacy
                else strategies.Strategy.configure_train
            )
            _, round_number, model, *others = inspect.signature(base).bind(None, *args, **kwargs).args
            expected_round = len(self._probe.rounds) + 1 if self._probe else 1
            if round_number != expected_round:
                raise ConfigurationError(f"it configures round {round_number}, expected {expected_round}")
            if not self._probe:
                initial_arrays = None if self._has_client_parameters else self._convert_model(model)
                model = self._shrink_model(model)
                FileOverlay(self._temporary_directory).install()  # No checkpoint of these runs is real.
                if not self._is_probe:
                    self._finish(self._create_schedule(configure, model, others, initial_arrays))
                self._start_probe(self._convert_model(model))
            assert self._probe
            self._probe.begin_round(self._convert_model(model))
            if round_number > self._probe_round_count and not self._has_custom_loop:
                if self._has_skipped_rounds or round_number > self._app_round_count:
                    self._finish_probe(is_last_round_complete=False)
                round_number = self._skip_to_last_round()
            node_count = others[0].num_available() if self._is_legacy else self._grid.node_count
            messages = list(configure(round_number, model, *others) or ())
            if 0 < len(messages) < node_count:
                raise ConfigurationError(
                    f"it trains {len(messages)} of {node_count} nodes in round {round_number}, and every box trains"
                )
            return messages

    def _skip_to_last_round(self) -> int:
        """Return the number of the app's last round, which shows a rule that begins after the probed rounds."""
        strategy, name = self._strategies[0], "aggregate_fit" if self._is_legacy else "aggregate_train"
        aggregate, self._has_skipped_rounds = getattr(strategy, name), True
        setattr(strategy, name, lambda _, *args: aggregate(self._app_round_count, *args))
        return self._app_round_count

    def _convert_model(self, model: Any) -> flower.ArrayRecord:
        return compat.parameters_to_arrayrecord(model, True) if self._is_legacy else model

    def _shrink_model(self, model: Any) -> Any:
        """Flower's own code treats all models alike, so a small one saves time and memory."""
        if self._has_custom_loop or any(
            not type(item).__module__.startswith("flwr.") for item in self._strategies
        ):
            return model
        return (
            ndarrays_to_parameters([_PLACEHOLDER]) if self._is_legacy else flower.ArrayRecord([_PLACEHOLDER])
        )

    def _get_aggregation_settings(self) -> tuple[str, float | None]:
        """Return the weight key and the clipping norm. The probe checks both."""
        keys = [item.weighted_by_key for item in self._strategies if hasattr(item, "weighted_by_key")]
        norms = [item.clipping_norm for item in self._strategies if isinstance(item, _CLIPPING_STRATEGIES)]
        return keys[0] if keys else "num-examples", min(norms, default=None)

    def _start_probe(self, model: flower.ArrayRecord) -> None:
        self._probe = flower_probe.Probe(
            model, *self._get_aggregation_settings(), self._request.has_optional_metrics
        )
        affordable_count = _PROBE_BYTES // (model.count_bytes() + _ROUND_OVERHEAD_BYTES)
        self._probe_round_count = max(flower_probe.MIN_ROUND_COUNT, affordable_count)
        flower_probe.supply_missing_metrics()

    def _finish_probe(self, *, is_last_round_complete: bool) -> NoReturn:
        if not self._probe or not self._probe.checked_round_count:
            self._refuse("it completes no round with several nodes, so its aggregation cannot be checked")
        rounds = self._probe.rounds
        if self._has_skipped_rounds:
            self._finish(rounds[: self._probe_round_count])
        self._finish(rounds if is_last_round_complete else rounds[:-1])

    def _create_reply(self, message: flower.Message) -> flower.RecordDict:
        with self._lock, self._refuse_on_error():
            message_type = message.metadata.message_type
            if self._probe and message_type.partition(".")[0] in ("train", "evaluate"):
                return self._probe.create_reply(message)
            if self._probe or message_type != "get_parameters":
                raise ConfigurationError(
                    f"it sends a {message_type} message, and a box gets only those of a strategy's rounds"
                )
            self._has_client_parameters = True
            self._connection.send(ParametersRequest())
            placeholder = GetParametersRes(Status(Code.OK, ""), ndarrays_to_parameters([_PLACEHOLDER]))
            return self._connection.recv() or compat.getparametersres_to_recorddict(placeholder, False)

    def _create_schedule(
        self, configure: Callable[..., Any], model: Any, others: list[Any], initial_arrays: Any
    ) -> Schedule:
        """Configure every round from 1, since a strategy may change its config or itself in each."""
        probed_rounds, first_round = self._request.probed_rounds or [], self._request.first_round
        requested_rounds = range(first_round, first_round + max(SCHEDULE_ROUND_COUNT, first_round // 16))
        calls = {"train": (configure, others)}
        if not self._has_custom_loop or any(item.evaluate for item in probed_rounds):
            arguments = others if self._is_legacy else [self._evaluate_config, *others[1:]]
            calls["evaluate"] = self._strategies[0].configure_evaluate, arguments
        arrays = [array.data for array in self._convert_model(model).values()]
        rounds, failure = {0: RoundMessages()}, None
        for number in range(1, max(requested_rounds.stop, len(probed_rounds) + 1)):
            messages = RoundMessages(error=failure)
            try:
                for category, (function, arguments) in () if failure else calls.items():
                    result = list(function(number, model, *arguments) or ())
                    if number in requested_rounds or number <= len(probed_rounds):
                        setattr(messages, category, self._create_template(category, number, result, arrays))
            except Exception as error:
                if number <= max(self._app_round_count, len(probed_rounds)):
                    raise
                failure = messages.error = (
                    f"{self._describe_strategy()}in round {number}: {describe_error(error)}"
                )
            if number <= len(probed_rounds):
                _compare_rounds(number, probed_rounds[number - 1], messages)
            if number in requested_rounds:
                rounds[number] = messages
        return Schedule(rounds, initial_arrays, *self._get_aggregation_settings())

    def _create_template(
        self, category: str, number: int, result: list[Any], expected_arrays: list[bytes]
    ) -> MessageTemplate | None:
        if self._is_legacy:
            convert = compat.fitins_to_recorddict if category == "train" else compat.evaluateins_to_recorddict
            messages = [(category, str(number), convert(request, True)) for _, request in result]
        else:
            messages = [(item.metadata.message_type, item.metadata.group_id, item.content) for item in result]
        template = create_template(messages)
        for _, _, content in messages:
            (record,) = content.array_records.values()
            if [array.data for array in record.values()] != expected_arrays:
                raise ConfigurationError(f"its {category} message of round {number} has another model")
        return template

    @contextlib.contextmanager
    def _refuse_on_error(self) -> Iterator[None]:
        """Exit at once, since the ServerApp or Flower might catch an exception."""
        try:
            yield
        except ConfigurationError as error:
            self._refuse(str(error))
        except Exception as error:
            if self._has_skipped_rounds:  # The app need not support that.
                self._finish_probe(is_last_round_complete=False)
            if self._probe and self._probe.has_supplied_optional_metric:  # The real one may be no number.
                self._finish(dataclasses.replace(self._request, has_optional_metrics=False))
            if self._probe and 0 < self._app_round_count < len(self._probe.rounds):
                # The app need not support more rounds than it asks for.
                self._finish_probe(is_last_round_complete=False)
            self._refuse(f"it fails{' on synthetic replies' if self._probe else ''}: {describe_error(error)}")

    def _describe_strategy(self) -> str:
        names = " around ".join(type(item).__name__ for item in self._strategies)
        return names and f"strategy {names}: "

    def _refuse(self, reason: str) -> NoReturn:
        self._finish(ConfigurationError(self._describe_strategy() + reason))

    def _finish(self, result: object) -> NoReturn:
        with self._lock:
            self._connection.send(result)
            os._exit(0)


def _check_central_evaluation(
    evaluate_fn: object, configs: list[object], config_functions: list[object]
) -> None:
    if names := find_feedback_variables(evaluate_fn, configs, config_functions):
        raise ConfigurationError(
            f"its messages depend on {min(names)!r}, which its evaluate_fn changes, and no box runs evaluate_fn"
        )


def _compare_rounds(number: int, probed: RoundMessages, scheduled: RoundMessages) -> None:
    for expected, actual in ((probed.train, scheduled.train), (probed.evaluate, scheduled.evaluate)):
        if str(expected) != str(actual):
            raise ConfigurationError(
                "its messages depend on the replies, the model, the nodes, its own loop or chance, so the boxes "
                f"cannot reproduce them: round {number} has {expected} in one run, and {actual} in another"
            )


if __name__ == "__main__":
    arguments, sys.argv[1:] = sys.argv[1:], []  # The ServerApp may parse sys.argv.
    os.set_inheritable(int(arguments[0]), False)
    _ServerRun(Connection(int(arguments[0])), arguments[1]).run_app()
