"""Answers a Flower ServerApp with synthetic replies, and checks that each model is their weighted mean."""

from collections.abc import Callable
from typing import Any

import numpy as np
from flwr import app as flower
from flwr.common import Code, EvaluateRes, FitRes, Status
from flwr.compat.common import recorddict_compat as compat

from hubfleet.errors import ConfigurationError
from hubfleet.model.header import Array
from hubfleet.training.flower_schedule import RoundMessages, clip_update, create_template
from hubfleet.training.seeds import create_generator

REPLY_SCALES = (1e-3, 1e-3, 1.0, 100.0)
"""By round. Small replies show added noise, and large ones show clipping."""
MIN_ROUND_COUNT = len(REPLY_SCALES) + 1
_LARGE_WEIGHT_ROUND, _LARGE_WEIGHT_FACTOR = 2, 10**5
"""The weights of that round show a cap on the sample count."""
_TOLERANCE_EPSILONS = 16
_DISTINCT_REPLY_COUNT = 2
"""The nodes share these, to save memory."""


class Probe:
    """Each method raises ConfigurationError if the ServerApp does what the fleet would not."""

    def __init__(
        self,
        model: flower.ArrayRecord,
        weight_key: str,
        clipping_norm: float | None,
        has_optional_metrics: bool,
    ) -> None:
        """With has_optional_metrics, a reply has each metric that the strategy tests for."""
        self.has_supplied_optional_metric = False
        self._has_optional_metrics = has_optional_metrics
        methods = {"__getitem__": _get_metric, "__contains__": lambda *args: self._has_metric(*args)}
        self._legacy_metrics_class = type("ConfigRecord", (flower.ConfigRecord,), methods)
        self._metrics_class = type("MetricRecord", (flower.MetricRecord,), methods)
        self.rounds: list[RoundMessages] = []
        self.checked_round_count = 0
        """Of the rounds that have aggregated several replies."""
        self._weight_key, self._clipping_norm = weight_key, clipping_norm
        self._model: dict[str, Array] = {name: array.numpy() for name, array in model.items()}
        self._tolerances = dict.fromkeys(self._model, 0.0)
        dtype_names = {array.dtype.name for array in self._model.values()}
        self._can_use_large_weights = dtype_names <= {"float32", "float64", "int64", "bool"}
        """A strategy may multiply an array by its weight, which would overflow any other dtype."""
        self._replies: dict[int, dict[str, flower.Array]] = {}
        self._weights: dict[int, int] = {}
        """By node, of the replies that await their aggregation."""
        self._is_aggregated = False

    def begin_round(self, model: flower.ArrayRecord) -> None:
        self._aggregate_replies()
        self._check_model(model)
        self.rounds.append(RoundMessages())
        self._is_aggregated = False

    def create_reply(self, message: flower.Message) -> flower.RecordDict:
        metadata, content = message.metadata, message.content
        category, node_id = metadata.message_type.partition(".")[0], metadata.dst_node_id
        if category == "evaluate":
            self._aggregate_replies()
        elif self._is_aggregated or node_id in self._weights:
            raise ConfigurationError(
                "it sends a node a second train message in a round, or one after evaluate"
            )
        messages = [(metadata.message_type, metadata.group_id, content)]
        if earlier := getattr(self.rounds[-1], category):
            messages.append(
                (earlier.message_type, earlier.group_id, earlier.create_content(flower.ArrayRecord()))
            )
        setattr(self.rounds[-1], category, create_template(messages))
        ((array_key, model),) = content.array_records.items()
        self._check_model(model)

        weight, status = node_id**2, Status(Code.OK, "")
        if len(self.rounds) == _LARGE_WEIGHT_ROUND and self._can_use_large_weights:
            weight *= _LARGE_WEIGHT_FACTOR
        if array_key == "evaluateins.parameters":
            reply = compat.evaluateres_to_recorddict(EvaluateRes(status, 1.0, weight, {}))
            reply["evaluateres.metrics"] = self._legacy_metrics_class()
        elif array_key == "fitins.parameters":
            parameters = compat.arrayrecord_to_parameters(self._train_model(node_id, weight), True)
            reply = compat.fitres_to_recorddict(FitRes(status, parameters, weight, {}), False)
            reply["fitres.metrics"] = self._legacy_metrics_class()
        else:
            reply = flower.RecordDict({"metrics": self._metrics_class({self._weight_key: weight})})
            if category == "train":
                reply[array_key] = self._train_model(node_id, weight)
        return reply

    def _has_metric(self, record: Any, key: str) -> bool:
        if key in record.__dict__["_data"]:
            return True
        self.has_supplied_optional_metric |= self._has_optional_metrics
        return self._has_optional_metrics

    def _train_model(self, node_id: int, weight: int) -> flower.ArrayRecord:
        self._weights[node_id] = weight
        if (index := node_id % _DISTINCT_REPLY_COUNT) not in self._replies:
            generator = create_generator("probe", len(self.rounds), index)
            self._replies[index] = {
                name: flower.Array(
                    np.asarray((generator.random(array.shape, np.float32) - 0.5) * self._scale, array.dtype)
                    if array.dtype.kind == "f"
                    else array
                )
                for name, array in self._model.items()
            }
        return flower.ArrayRecord(self._replies[index])

    @property
    def _scale(self) -> float:
        return REPLY_SCALES[(len(self.rounds) - 1) % len(REPLY_SCALES)]

    def _aggregate_replies(self) -> None:
        sums: dict[str, Any] = {}
        while self._replies:
            index, reply = self._replies.popitem()
            weights = (
                item for node_id, item in self._weights.items() if node_id % _DISTINCT_REPLY_COUNT == index
            )
            share = sum(weights) / sum(self._weights.values())
            arrays = [reply.pop(name).numpy() for name in self._model]
            arrays = clip_update(arrays, list(self._model.values()), self._clipping_norm)
            for name, array in zip(self._model, arrays, strict=True):
                sums[name] = sums.get(name, 0) + share * array
        for name, mean in sums.items():
            base = self._model[name]
            epsilon = float(np.finfo(np.float16 if base.dtype == np.float16 else np.float32).eps)
            self._tolerances[name] = (
                _TOLERANCE_EPSILONS * epsilon * (self._scale + float(np.abs(base).max(initial=0)))
            )
            if base.dtype.kind == "f":
                self._model[name] = np.asarray(mean, base.dtype)
            else:
                self._tolerances[name] += 1  # A strategy may truncate the mean of equal integers.
        self.checked_round_count += len(self._weights) > 1
        self._weights, self._is_aggregated = {}, True

    def _check_model(self, model: flower.ArrayRecord) -> None:
        if list(model) != list(self._model):
            raise ConfigurationError("it sends other arrays than those of the model and the replies")
        for name, expected in self._model.items():
            actual = model[name].numpy()
            if actual.shape != expected.shape or not np.allclose(actual, expected, 0, self._tolerances[name]):
                raise ConfigurationError(
                    "its model is not the weighted mean of the replies, which is all that hubfleet computes; "
                    "use FedAvg or FedProx, and --server-momentum for momentum"
                )


def _get_metric(record: Any, key: str) -> Any:
    """A strategy may read any metric of its ClientApp. The values differ between the reads, to show their effect."""
    return record.__dict__["_data"].get(key, float(_metric_generator.uniform(0.01, 1)))


_metric_generator = create_generator("probe metrics")


def aggregate_metrics(function: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
    """A strategy's function may expect metrics of other types, such as lists. No model depends on its result."""
    try:
        return function(*args, **kwargs)
    except Exception:
        return flower.MetricRecord()


def supply_missing_metrics() -> None:
    """A strategy may also read them from the result of its aggregation function."""
    flower.MetricRecord.__getitem__ = _get_metric
