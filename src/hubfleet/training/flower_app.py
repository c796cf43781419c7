"""Runs a Flower ClientApp, of the Message API or with a client_fn, as a Trainer.

The ServerApp of its pyproject.toml has round 0 and the configs of the messages. So it runs until its strategy starts.
"""

import inspect
import math
import pkgutil
import time
import tomllib
from collections.abc import Mapping
from pathlib import Path
from typing import Any
from unittest import mock

from flwr import app as flower
from flwr.common import EvaluateIns, FitIns, GetParametersIns, ndarrays_to_parameters, parameters_to_ndarrays
from flwr.common.config import flatten_dict
from flwr.compat.common import recorddict_compat as compat
from flwr.serverapp.strategy import FedAvg, Strategy

from hubfleet.errors import ConfigurationError
from hubfleet.model.header import Array
from hubfleet.training.flower import FlowerTrainer
from hubfleet.training.trainer import FitContext, FitResult, Weights

PROJECT_PATH = Path("pyproject.toml")
_TTL_SECONDS = 365 * 86400.0


class _StrategyStart(BaseException):
    """Ends a ServerApp, which may catch Exception."""


def _run_server_app(server_app: Any, context: flower.Context) -> dict[str, Any]:
    """Return the strategy, with the arguments of its start method if it is one of the Message API."""
    if not server_app._main:
        server_fn = server_app._server_fn
        return {"strategy": server_fn(context).strategy if server_fn else server_app._strategy}
    try:
        with mock.patch.object(Strategy, "start", autospec=True, side_effect=_StrategyStart) as start:
            server_app(None, context)
    except _StrategyStart:
        args, kwargs = start.call_args
        return {"strategy": args[0], **inspect.signature(Strategy.start).bind(*args, **kwargs).arguments}
    raise ConfigurationError(f"the serverapp of {PROJECT_PATH} starts no strategy; remove that entry")


class FlowerAppTrainer:
    def __init__(self, app: Any, settings: Mapping[str, Any]) -> None:
        """settings becomes the node_config."""
        project = tomllib.loads(PROJECT_PATH.read_text("utf-8-sig")) if PROJECT_PATH.exists() else {}
        self._project = project.get("tool", {}).get("flwr", {}).get("app", {})
        self._app, self._settings = app, settings
        self._state = flower.RecordDict()
        self._server: tuple[dict[str, Any], dict[str, Any]] | None = None
        """The latest run_config, and the result of _run_server_app for it."""

    def _create_client(self, context: FitContext) -> "_MessageClient | _LegacyClient":
        run_config = flatten_dict(self._project.get("config", {})) | dict(context.config)
        if self._server is None or self._server[0] != run_config:
            spec = self._project.get("components", {}).get("serverapp")
            server_context = flower.Context(0, 0, {}, flower.RecordDict(), dict(run_config))
            self._server = (
                run_config,
                _run_server_app(pkgutil.resolve_name(spec), server_context) if spec else {},
            )
        node_config = {
            "partition-id": context.peer_id,
            "num-partitions": context.peer_id_count,
            **self._settings,
        }
        app_context = flower.Context(0, context.peer_id, node_config, self._state, run_config)
        return (_LegacyClient if self._app._call else _MessageClient)(self._app, app_context, self._server[1])

    def get_initial_weights(self) -> Weights:
        client = self._create_client(FitContext(0, "", ""))
        return FlowerTrainer(client, names=client.names).get_initial_weights()

    def fit(self, weights: Weights, context: FitContext) -> FitResult | None:
        client = self._create_client(context)
        if client.names is not None and set(client.names) != set(weights):
            client.names = sorted(weights, key=lambda name: (len(name), name))  # A list has the keys 0, 1, 2.
        try:
            return FlowerTrainer(client, names=client.names).fit(weights, context)
        finally:
            self._state = client.context.state


class _AppClient:
    """The subclasses are NumPyClients that send the messages of Flower's FedAvg."""

    def __init__(self, app: Any, context: flower.Context, server: dict[str, Any]) -> None:
        self.context, self._app, self._server = context, app, server
        self._strategy = server.get("strategy") or FedAvg()
        self.names = None if app._call else list(server.get("initial_arrays", ()))

    def _send(self, message_type: str, content: flower.RecordDict) -> flower.RecordDict:
        metadata = flower.Metadata(
            0, "", 0, self.context.node_id, "", "", time.time(), _TTL_SECONDS, message_type
        )
        reply = self._app(flower.Message(content=content, metadata=metadata), self.context)
        if reply.has_error():
            raise ConfigurationError(
                f"the ClientApp answers {message_type} with an error: {reply.error.reason}"
            )
        return reply.content


class _MessageClient(_AppClient):
    def get_parameters(self, config: dict[str, Any]) -> list[Array]:
        if not self.names:
            raise ConfigurationError(f"round 0 comes from the serverapp, and {PROJECT_PATH} names none")
        return [array.numpy() for array in self._server["initial_arrays"].values()]

    def _exchange(
        self, message_type: str, parameters: list[Array], config: dict[str, Any]
    ) -> tuple[Any, Any, dict[str, Any]]:
        """Return the arrays, the sample count and the other metrics of the reply."""
        strategy = self._strategy
        values = {
            **(self._server.get(f"{message_type}_config") or {}),
            **config,
            "server-round": config["server_round"],
        }
        arrays = {name: flower.Array(array) for name, array in zip(self.names or (), parameters, strict=True)}
        content = {
            strategy.arrayrecord_key: flower.ArrayRecord(arrays),
            strategy.configrecord_key: flower.ConfigRecord(values),
        }
        reply = self._send(message_type, flower.RecordDict(content))
        metrics = {name: value for record in reply.metric_records.values() for name, value in record.items()}
        if strategy.weighted_by_key not in metrics:
            raise ConfigurationError(
                f"the reply to {message_type} has no metric {strategy.weighted_by_key!r}"
            )
        return (
            next(iter(reply.array_records.values()), {}),
            round(metrics.pop(strategy.weighted_by_key)),
            metrics,
        )

    def fit(self, parameters: list[Array], config: dict[str, Any]) -> tuple[list[Array], int, dict[str, Any]]:
        arrays, sample_count, metrics = self._exchange("train", parameters, config)
        if names := set(arrays) ^ set(self.names or ()):
            raise ConfigurationError(
                f"tensor {min(names)!r} is in only one of the fleet's model and the reply"
            )
        return [arrays[name].numpy() for name in self.names or ()], sample_count, metrics

    def evaluate(self, parameters: list[Array], config: dict[str, Any]) -> tuple[float, int, dict[str, Any]]:
        if "evaluate.default" not in self._app._registered_funcs or not self._strategy.fraction_evaluate:
            return math.nan, 0, {}
        _, sample_count, metrics = self._exchange("evaluate", parameters, config)
        return metrics.pop("loss", math.nan), sample_count, metrics


class _LegacyClient(_AppClient):
    def get_parameters(self, config: dict[str, Any]) -> list[Array]:
        if (parameters := getattr(self._strategy, "initial_parameters", None)) is None:
            reply = self._send(
                "get_parameters", compat.getparametersins_to_recorddict(GetParametersIns(config))
            )
            parameters = compat.recorddict_to_getparametersres(reply, keep_input=False).parameters
        return list(parameters_to_ndarrays(parameters))

    def _build_config(self, function_name: str, config: dict[str, Any]) -> dict[str, Any]:
        function = getattr(self._strategy, function_name, None)
        return {**(function(config["server_round"]) if function else {}), **config}

    def fit(self, parameters: list[Array], config: dict[str, Any]) -> tuple[list[Array], int, dict[str, Any]]:
        request = FitIns(ndarrays_to_parameters(parameters), self._build_config("on_fit_config_fn", config))
        result = compat.recorddict_to_fitres(
            self._send("train", compat.fitins_to_recorddict(request, False)), False
        )
        return parameters_to_ndarrays(result.parameters), result.num_examples, result.metrics

    def evaluate(self, parameters: list[Array], config: dict[str, Any]) -> tuple[float, int, dict[str, Any]]:
        request = EvaluateIns(
            ndarrays_to_parameters(parameters), self._build_config("on_evaluate_config_fn", config)
        )
        result = compat.recorddict_to_evaluateres(
            self._send("evaluate", compat.evaluateins_to_recorddict(request, False))
        )
        return result.loss, result.num_examples, result.metrics
