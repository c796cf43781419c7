"""Adapts a Flower NumPyClient to the Trainer protocol. It does not import Flower."""

import logging
import math
import numbers
from collections.abc import Collection, Mapping, Sequence
from typing import Any, Protocol

from hubfleet.aggregation.manifest import MAX_METRIC_COUNT
from hubfleet.errors import ConfigurationError
from hubfleet.model.header import Array
from hubfleet.training.fitting import convert_count, suppress_evaluation_error
from hubfleet.training.metric_names import TRAINING_PREFIX, assign_unique_names, convert_name
from hubfleet.training.trainer import FitContext, FitResult, Weights

_logger = logging.getLogger(__name__)


class NumPyClient(Protocol):
    """The methods of flwr.client.NumPyClient that the adapter calls."""

    def get_parameters(self, config: dict[str, Any], /) -> list[Array]: ...

    def fit(
        self, parameters: list[Array], config: dict[str, Any], /
    ) -> tuple[list[Array], int, dict[str, Any]]: ...

    def evaluate(
        self, parameters: list[Array], config: dict[str, Any], /
    ) -> tuple[float, int, dict[str, Any]]: ...


class FlowerTrainer:
    """Calls the client as Flower's server does: model R goes to evaluate of round R, then to fit of round R + 1.

    R is the result of count_trained_rounds.
    """

    def __init__(
        self,
        client: NumPyClient,
        config: Mapping[str, Any] | None = None,
        *,
        names: Sequence[str] | None = None,
        initial_parameters: Sequence[Array] | None = None,
    ) -> None:
        """client may also be the result of NumPyClient.to_client().

        config is passed to the client, with FitContext.config and server_round added. names are the tensor names
        in the order of the client's list; the default is parameter_0, parameter_1 and so on. initial_parameters is
        round 0 for a client without get_parameters.
        """
        self._client: NumPyClient = getattr(client, "numpy_client", client)
        # flwr.client.Client has the same method names, but takes messages instead of arrays.
        is_message_client = any(
            base.__name__ == "Client" and base.__module__.startswith("flwr.")
            for base in type(self._client).__mro__
        )
        if is_message_client or not hasattr(self._client, "fit"):
            raise ConfigurationError(
                f"client is a {type(client).__name__}, expected a NumPyClient or the result of its to_client()"
            )
        self._config = dict(config or {})
        self._names = None if names is None else list(names)
        self._initial_parameters = initial_parameters

    def get_initial_weights(self) -> Weights:
        parameters = self._initial_parameters or self._client.get_parameters(dict(self._config))
        if not parameters:
            raise ConfigurationError("the client's get_parameters returned no array; pass initial_parameters")
        return _assign_names(self._get_names(len(parameters)), parameters)

    def fit(self, weights: Weights, context: FitContext) -> FitResult | None:
        names = self._get_names(len(weights))
        if mismatched_names := set(names) ^ set(weights):
            raise ConfigurationError(
                f"tensor {min(mismatched_names)!r} is in only one of the fleet's model and the client's names"
            )
        parameters = [weights[name] for name in names]
        trained_round_count = count_trained_rounds(context)
        config = {**self._config, **context.config, "server_round": trained_round_count + 1}
        metrics: dict[str, Any] = {}
        evaluated_count = 0
        if trained_round_count > 0:  # As in Flower, no client evaluates the initial model.
            with suppress_evaluation_error(context):
                metrics, evaluated_count = self._evaluate(
                    parameters, config | {"server_round": trained_round_count}
                )
        metric_sample_counts = dict.fromkeys(metrics, evaluated_count)
        evaluation_names = set(metrics)
        trained, sample_count, training_metrics = self._client.fit(parameters, config)
        if sample_count == 0:
            return None
        preferred_names = {
            name: TRAINING_PREFIX + name.removeprefix(TRAINING_PREFIX) for name in training_metrics
        }
        for name, unique_name in assign_unique_names(preferred_names, metrics).items():
            metrics[unique_name], metric_sample_counts[unique_name] = training_metrics[name], sample_count
        selected = _select_metrics(metrics, evaluation_names)
        return FitResult(
            _assign_names(names, trained),
            sample_count,
            {convert_name(name): float(metrics[name]) for name in selected},
            {convert_name(name): metric_sample_counts[name] for name in selected},
        )

    def _evaluate(self, parameters: list[Array], config: dict[str, Any]) -> tuple[dict[str, Any], int]:
        """Return the metrics and their sample count, which is 0 for the inherited evaluate."""
        loss, sample_count, client_metrics = self._client.evaluate(
            [array.copy() for array in parameters], config
        )
        metrics = {**client_metrics, "loss": loss}
        if "loss" in client_metrics and client_metrics["loss"] != loss:
            unique_name = assign_unique_names({"loss": "loss"}, metrics, "evaluate_")["loss"]
            metrics[unique_name] = client_metrics["loss"]
        return (metrics, sample_count) if convert_count("num_examples", sample_count) else ({}, 0)

    def _get_names(self, tensor_count: int) -> list[str]:
        return self._names or list_default_names(tensor_count)


def count_trained_rounds(context: FitContext) -> int:
    """Return the Flower round that has ended with the base round. As in Flower, one without replies counts."""
    return context.base_round - context.admin_round_count


def _select_metrics(metrics: Mapping[str, Any], evaluation_names: Collection[str]) -> list[str]:
    """Return the names that an update can have: loss, then those of the smaller group, in the client's order."""
    names = [name for name, item in metrics.items() if isinstance(item, numbers.Real) and math.isfinite(item)]
    is_evaluation_larger = 2 * len(evaluation_names) > len(metrics)
    names.sort(key=lambda name: (name != "loss", (name in evaluation_names) == is_evaluation_larger))
    if omitted := names[MAX_METRIC_COUNT:]:
        _logger.warning(
            "an update can have %d metrics, so %r and %d more are omitted",
            MAX_METRIC_COUNT,
            omitted[0],
            len(omitted) - 1,
        )
    return names[:MAX_METRIC_COUNT]


def list_default_names(tensor_count: int) -> list[str]:
    return [f"parameter_{index}" for index in range(tensor_count)]


def _assign_names(names: Sequence[str], parameters: Sequence[Array]) -> Weights:
    if len(parameters) != len(names):
        raise ConfigurationError(f"the client returned {len(parameters)} arrays, expected {len(names)}")
    return dict(zip(names, parameters, strict=True))
