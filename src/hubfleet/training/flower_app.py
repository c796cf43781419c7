"""Runs a Flower ClientApp, of the Message API or with a client_fn, as a Trainer.

The ServerApp of its pyproject.toml supplies round 0 and the messages, as flower_schedule.py describes.
"""

import contextlib
import functools
import math
import pkgutil
import time
import tomllib
import traceback
import zlib
from collections.abc import Collection, Mapping
from pathlib import Path
from typing import Any

import numpy as np
from flwr import app as flower
from flwr.common import (
    Code,
    GetParametersIns,
    GetParametersRes,
    Status,
    ndarrays_to_parameters,
    parameters_to_ndarrays,
)
from flwr.common.config import flatten_dict
from flwr.compat.common import recorddict_compat as compat

from hubfleet.errors import ConfigurationError
from hubfleet.model.header import Array, parse_header
from hubfleet.model.layout import Layout
from hubfleet.training.fitting import RoundFailedError, describe_error
from hubfleet.training.flower import FlowerTrainer, count_trained_rounds, list_default_names
from hubfleet.training.flower_schedule import (
    METRICS_KEY,
    MessageTemplate,
    Schedule,
    ServerRequest,
    clip_update,
    create_schedule,
)
from hubfleet.training.trainer import FitContext, FitResult, Weights

PROJECT_PATH = Path("pyproject.toml")
_TTL_SECONDS = 365 * 86400.0
_START_CONTEXT = FitContext(0, "", "")


def _read_project(app: Any) -> tuple[str, dict[str, Any]]:
    """Return the spec of the ServerApp, and the default run_config."""
    path = PROJECT_PATH.absolute()
    try:
        project = tomllib.loads(path.read_text("utf-8-sig")).get("tool", {}).get("flwr", {}).get("app", {})
    except (OSError, ValueError) as error:
        raise ConfigurationError(
            f"a ClientApp needs its {PROJECT_PATH} in the working directory, and {path} cannot be read: {error}"
        ) from None
    components = project.get("components", {})
    if "serverapp" not in components:
        raise ConfigurationError(f"{path} has no serverapp in [tool.flwr.app.components]")
    if "clientapp" in components and pkgutil.resolve_name(components["clientapp"]) is not app:
        raise ConfigurationError(
            f"{path} has the clientapp {components['clientapp']}, which is not the trainer"
        )
    return components["serverapp"], flatten_dict(project.get("config", {}))


class FlowerAppTrainer:
    def __init__(
        self, app: Any, settings: Mapping[str, Any], layout: Layout | None, context: FitContext | None
    ) -> None:
        """settings becomes the node_config. Raises ConfigurationError if the app would not train as under Flower.

        layout is that of the fleet's model, and None while round 0 is created. context has the config to check.
        """
        self._server_spec, self._default_config = _read_project(app)
        self._client = (_LegacyClient if app._call else _MessageClient)(app, settings)
        self._layout = layout
        self._run_config: dict[str, Any] | None = None
        """Of the schedule."""
        self._prepare_round(context or _START_CONTEXT)
        if layout:
            self._client.check_names(layout.tensor_ranges)

    def _find_parameters(self) -> flower.RecordDict | None:
        """Return a reply to get_parameters. A box asks no client, which might cache the data of another partition."""
        if not self._layout:
            return self._client.find_parameters()
        tensors = {tensor.name: tensor for tensor in parse_header(self._layout.header).tensors}
        self._client.check_names(tensors)
        ordered = (tensors[name] for name in list_default_names(len(tensors)))
        parameters = ndarrays_to_parameters([np.zeros(item.shape, item.dtype) for item in ordered])
        return compat.getparametersres_to_recorddict(GetParametersRes(Status(Code.OK, ""), parameters), False)

    def _prepare_round(self, context: FitContext) -> None:
        run_config, client = self._default_config | dict(context.config), self._client
        client.set_context(context, run_config)
        first_round = count_trained_rounds(context)
        is_new_config = repr(self._run_config) != repr(run_config)  # 1 equals 1.0 and True.
        if is_new_config or not {first_round, first_round + 1} <= client.schedule.rounds.keys():
            request = ServerRequest(self._server_spec, run_config, first_round)
            client.set_schedule(
                create_schedule(request, functools.cache(self._find_parameters), is_new_config)
            )
            self._run_config = run_config

    def get_initial_weights(self) -> Weights:
        return FlowerTrainer(self._client, names=self._client.names).get_initial_weights()

    def fit(self, weights: Weights, context: FitContext) -> FitResult | None:
        round_number = count_trained_rounds(context) + 1
        self._prepare_round(context)
        self._client.check_names(weights)
        self._client.schedule.initial_arrays = None  # Frees a copy of the model.
        if error := self._client.schedule.rounds[round_number].error:
            raise RoundFailedError(f"the serverapp fails: {error}")
        return FlowerTrainer(self._client, names=self._client.names).fit(weights, context)


class _AppClient:
    """The subclasses are NumPyClients that send the scheduled messages. They read only server_round of a config."""

    schedule: Schedule

    def __init__(self, app: Any, settings: Mapping[str, Any]) -> None:
        self._app, self._settings = app, settings
        self._context = flower.Context(0, 0, {}, flower.RecordDict(), {})
        self.names: list[str] | None = None

    def set_context(self, context: FitContext, run_config: dict[str, Any]) -> None:
        node_config = {"partition-id": context.peer_id, "num-partitions": context.peer_id_count}
        self._context = flower.Context(
            0, context.peer_id, {**node_config, **self._settings}, self._context.state, dict(run_config)
        )

    def set_schedule(self, schedule: Schedule) -> None:
        self.schedule = schedule

    def check_names(self, tensor_names: Collection[str]) -> None:
        names = self.names or list_default_names(len(tensor_names))
        if mismatched_names := set(names) ^ set(tensor_names):
            raise ConfigurationError(
                f"tensor {min(mismatched_names)!r} is in only one of the fleet's model and the app's round 0"
            )

    def find_parameters(self) -> flower.RecordDict | None:
        """Return a valid reply to get_parameters, or None."""
        state, self._context.state = self._context.state, flower.RecordDict()
        try:
            with contextlib.suppress(Exception):
                reply = self._request_parameters()
                if compat.recorddict_to_getparametersres(reply, keep_input=True).parameters.tensors:
                    return reply
            return None
        finally:
            self._context.state = state

    def _request_parameters(self) -> flower.RecordDict:
        return self._send("get_parameters", "", compat.getparametersins_to_recorddict(GetParametersIns({})))

    def _send_model(self, template: MessageTemplate, model: flower.ArrayRecord) -> flower.RecordDict:
        return self._send(template.message_type, template.group_id, template.create_content(model))

    def _send(self, message_type: str, group_id: str, content: flower.RecordDict) -> flower.RecordDict:
        metadata = flower.Metadata(
            0, "", 0, self._context.node_id, "", group_id, time.time(), _TTL_SECONDS, message_type
        )
        try:
            reply = self._app(flower.Message(content=content, metadata=metadata), self._context)
        except Exception as error:
            if not self._context.state:
                raise  # A new process loses nothing, and may repair a device.
            traceback.print_exc()
            raise RoundFailedError(
                f"the ClientApp fails on {message_type}: {describe_error(error)}"
            ) from None
        if reply.has_error():
            raise RoundFailedError(
                f"the ClientApp answers {message_type} with an error: {reply.error.reason}"
            )
        return reply.content


def _convert_weight(name: str, weight: Any) -> int:
    if not isinstance(weight, int | float) or not float(weight).is_integer():
        raise RoundFailedError(
            f"the reply's {name} is {weight!r}, expected a whole number; multiply it by one factor on all boxes"
        )
    return int(weight)


def _compute_checksum(array: Array) -> int:
    return zlib.crc32(array.reshape(-1).view(np.uint8).data)


class _MessageClient(_AppClient):
    _reply_names: list[str] | None = None
    """Of the latest reply to train. After round 1, Flower's messages have only these arrays, in this order."""
    _omitted_checksums: Mapping[str, int] = {}
    """Of the other arrays. They differ only after `model set`, which the client must then receive whole."""

    def set_schedule(self, schedule: Schedule) -> None:
        if not schedule.initial_arrays:
            raise ConfigurationError(
                "the serverapp starts no strategy of the Message API with initial arrays"
            )
        self.schedule, self.names = schedule, list(schedule.initial_arrays)

    def get_parameters(self, config: dict[str, Any]) -> list[Array]:
        return [array.numpy() for array in (self.schedule.initial_arrays or {}).values()]

    def _exchange(
        self, template: MessageTemplate, weights: Weights
    ) -> tuple[flower.RecordDict, int, dict[str, Any]]:
        """Return the reply, its sample count and its other metrics."""
        if any(_compute_checksum(weights[name]) != item for name, item in self._omitted_checksums.items()):
            self._reply_names = None
        arrays = {name: flower.Array(weights[name]) for name in self._reply_names or weights}
        reply = self._send_model(template, flower.ArrayRecord(arrays))
        metrics = {name: value for record in reply.metric_records.values() for name, value in record.items()}
        if (key := self.schedule.weight_key) not in metrics:
            raise RoundFailedError(f"the reply to {template.message_type} has no metric {key!r}")
        return reply, _convert_weight(key, metrics.pop(key)), metrics

    def fit(self, parameters: list[Array], config: dict[str, Any]) -> tuple[list[Array], int, dict[str, Any]]:
        if not (template := self.schedule.rounds[config["server_round"]].train):
            return parameters, 0, {}
        if config["server_round"] == 1:
            self._reply_names = None
        weights = dict(zip(self.names or (), parameters, strict=True))
        reply, sample_count, metrics = self._exchange(template, weights)
        if len(reply.array_records) != 1:
            raise RoundFailedError(
                f"the reply to train has {len(reply.array_records)} ArrayRecords, expected 1"
            )
        if METRICS_KEY in reply.array_records:
            raise RoundFailedError(
                f"the reply to train has its arrays under {METRICS_KEY!r}; use another key"
            )
        (arrays,) = reply.array_records.values()
        if names := set(arrays) - set(weights):
            raise RoundFailedError(f"tensor {min(names)!r} of the reply is not in the fleet's model")
        self._reply_names = list(arrays)
        self._omitted_checksums = {name: _compute_checksum(weights[name]) for name in weights.keys() - arrays}
        base = [weights[name] for name in arrays]
        trained = clip_update(arrays.to_numpy_ndarrays(), base, self.schedule.clipping_norm)
        return list((weights | dict(zip(arrays, trained, strict=True))).values()), sample_count, metrics

    def evaluate(self, parameters: list[Array], config: dict[str, Any]) -> tuple[float, int, dict[str, Any]]:
        template = self.schedule.rounds[config["server_round"]].evaluate
        if not template or not any(name.startswith("evaluate.") for name in self._app._registered_funcs):
            return math.nan, 0, {}
        _, sample_count, metrics = self._exchange(
            template, dict(zip(self.names or (), parameters, strict=True))
        )
        return metrics.pop("loss", math.nan), sample_count, metrics


class _LegacyClient(_AppClient):
    def get_parameters(self, config: dict[str, Any]) -> list[Array]:
        if (arrays := self.schedule.initial_arrays) is None:
            (arrays,) = self._request_parameters().array_records.values()
        return list(parameters_to_ndarrays(compat.arrayrecord_to_parameters(arrays, keep_input=True)))

    def _exchange(self, template: MessageTemplate, parameters: list[Array]) -> flower.RecordDict:
        model = compat.parameters_to_arrayrecord(ndarrays_to_parameters(parameters), keep_input=False)
        return self._send_model(template, model)

    def fit(self, parameters: list[Array], config: dict[str, Any]) -> tuple[list[Array], int, dict[str, Any]]:
        if not (template := self.schedule.rounds[config["server_round"]].train):
            return parameters, 0, {}
        result = compat.recorddict_to_fitres(self._exchange(template, parameters), keep_input=False)
        if result.status.code != Code.OK:
            raise RoundFailedError(
                f"the client answers fit with {result.status.code}: {result.status.message}"
            )
        trained = clip_update(
            parameters_to_ndarrays(result.parameters), parameters, self.schedule.clipping_norm
        )
        return trained, _convert_weight("num_examples", result.num_examples), result.metrics

    def evaluate(self, parameters: list[Array], config: dict[str, Any]) -> tuple[float, int, dict[str, Any]]:
        if not (template := self.schedule.rounds[config["server_round"]].evaluate):
            return math.nan, 0, {}
        result = compat.recorddict_to_evaluateres(self._exchange(template, parameters))
        sample_count = (
            _convert_weight("num_examples", result.num_examples) if result.status.code == Code.OK else 0
        )
        return result.loss, sample_count, result.metrics
