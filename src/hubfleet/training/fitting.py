"""One call of Trainer.fit, from a model file to a vector. Shared by the thread and the process executor."""

import contextlib
import logging
import math
import numbers
import traceback
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from typing import Protocol

from hubfleet.aggregation.manifest import Metric
from hubfleet.errors import HubfleetError, InvalidUpdateError
from hubfleet.ledger.record import MAX_SAMPLE_COUNT
from hubfleet.model.layout import Layout
from hubfleet.runtime.buffers import Buffer
from hubfleet.training.trainer import FitContext, FitResult, Trainer

MAX_ERROR_LENGTH = 1000

_logger = logging.getLogger(__name__)


class TrainerError(Exception):
    """The trainer failed and has been discarded. The executor creates a new one for the next fit."""


class RoundFailedError(InvalidUpdateError):
    """An adapter has no update for this round. Its trainer stays, with the state that it holds."""


@dataclass(frozen=True)
class LocalUpdate:
    vector: Buffer
    sample_count: int
    metrics: dict[str, Metric]


class Executor(Protocol):
    """Runs a trainer outside the event loop."""

    version: str
    """Of the latest trainer. Empty for a built-in one."""
    warning: str | None
    """How the latest trainer contradicts the statistics and tied tensors of the fleet."""

    async def start(self) -> None:
        """Create the trainer, unless it exists. Raises TrainerError, also if it has ended since the last call."""

    async def fit(self, model: Buffer, context: FitContext) -> LocalUpdate | None:
        """Return None if the trainer has no new data. Raises TrainerError or RoundFailedError."""

    async def stop(self) -> None:
        """Discard the trainer."""


def compute_update(
    trainer: Trainer,
    layout: Layout,
    context: FitContext,
    model: Buffer,
    private_model: memoryview,
    output: memoryview | None,
) -> LocalUpdate | None:
    """Let trainer change private_model, a copy of model, and return the difference, in output if given."""
    result = trainer.fit(layout.decode_weights(private_model), context)
    if result is None:
        return None
    if not isinstance(result, FitResult):
        raise InvalidUpdateError(f"fit returned a {type(result).__name__}, expected a FitResult or None")
    if (sample_count := convert_count("sample_count", result.sample_count)) == 0:
        return None
    if not isinstance(result.weights, Mapping):
        raise InvalidUpdateError(f"weights is a {type(result.weights).__name__}, expected a mapping")
    metrics = _convert_metrics(result.metrics, result.metric_sample_counts)
    return LocalUpdate(layout.subtract_weights(result.weights, model, output), sample_count, metrics)


def convert_count(name: str, count: object) -> int:
    if not isinstance(count, numbers.Integral) or not 0 <= int(count) <= MAX_SAMPLE_COUNT:
        raise InvalidUpdateError(f"{name} is {count!r}, expected an integer from 0 to {MAX_SAMPLE_COUNT}")
    return int(count)


def _convert_metrics(metrics: Mapping[str, float], sample_counts: Mapping[str, int]) -> dict[str, Metric]:
    """Omit non-finite values: a recall without positive samples is no reason to lose an update."""
    converted: dict[str, Metric] = {}
    for name, value in metrics.items():
        try:
            if not math.isfinite(value):
                continue
        except (TypeError, ValueError):
            raise InvalidUpdateError(f"metric {name!r} is {value!r}, expected a number") from None
        if name not in sample_counts:
            converted[str(name)] = float(value)
        elif count := convert_count(f"metric_sample_counts[{name!r}]", sample_counts[name]):
            converted[str(name)] = float(value), count
    return converted


@contextlib.contextmanager
def suppress_evaluation_error(context: FitContext) -> Iterator[None]:
    try:
        yield
    except Exception:
        _logger.exception("evaluate failed on round %d, so its metrics are omitted", context.base_round)


def describe_error(error: BaseException) -> str:
    """Return the message of error and, for an error of the user's code, its type and location."""
    text = str(error)[:MAX_ERROR_LENGTH]
    if not isinstance(error, HubfleetError):
        frames = traceback.extract_tb(error.__traceback__)
        location = f" ({frames[-1].filename}:{frames[-1].lineno})" if frames else ""
        text = f"{type(error).__name__}: {text}{location}"
    # A message that quotes a file name may contain surrogates, which no message format accepts.
    return text.encode(errors="backslashreplace").decode()
