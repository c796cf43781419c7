"""A model and deltas with the statistics of real training, which follow from a seed and cost three passes.

A delta is the sum of the peer's own noise and noise that all peers share in a round, as they share the mean
gradient. Each segment of a tensor reads both from a small table, at offsets and with a scale of its own. A
weighted sum of deltas is therefore the same function of the weighted sum of their tables, which lets
verification.py recompute every weight of a large fleet. journal/main-benchmark.md derives the constants.
"""

import functools
import math
import random
import re
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from hubfleet.training.loader import BUILT_IN_FACTORIES
from hubfleet.training.trainer import FitContext, FitResult, Weights

TRAINER_SPEC = "seeded"
RELATIVE_DELTA_RMS = 0.02
"""A peer's delta of a matrix, divided by the matrix's initial RMS. The median over the tensors."""
VECTOR_DELTA_RMS = 6e-4
SHARED_NOISE_RMS = 0.25
"""Relative to a peer's own noise. It is what remains in the mean of a large fleet."""
DELTA_DEGREES_OF_FREEDOM = 5.5
WEIGHT_DEGREES_OF_FREEDOM = 8
"""Of Student's t distribution. Fewer give heavier tails."""
TRAINING_TIME_VARIATION = 0.1
SLOWDOWN_FACTOR = 5
HUNG_FACTOR = 1e6
_SEGMENT_LENGTH = 2**15
_MAX_TABLE_PERIOD = 2**19
_RESNET_STAGES = ((1, 3), (2, 4), (4, 6), (8, 3))
"""ResNet-34: the width of each stage as a multiple of the first, and its number of blocks."""
_CLASS_COUNT = 10


class Profile(NamedTuple):
    """What the seeded trainers of a fleet have in common, besides the seed."""

    sample_count_range: Sequence[int] = (20, 2000)
    trained_pattern: str = ".*"
    """A regular expression for the whole names of the tensors that are not frozen."""

    def is_trained(self, name: str) -> bool:
        return re.fullmatch(self.trained_pattern, name) is not None


DEFAULT_PROFILE = Profile()


class _Segment(NamedTuple):
    start: int
    length: int
    own_offset: int
    shared_offset: int
    scale: np.float32


def _draw_heavy_tailed(
    rng: np.random.Generator, degrees_of_freedom: float, count: int
) -> NDArray[np.float32]:
    """Return count values with a variance of 1."""
    values = rng.standard_t(degrees_of_freedom, count)
    return (values * math.sqrt(1 - 2 / degrees_of_freedom)).astype(np.float32)


def _compute_initial_rms(shape: Sequence[int]) -> float:
    return 1 / math.sqrt(max(1, math.prod(shape[1:])))


def _iterate_resnet_shapes(width: int, adapter_rank: int) -> Iterator[tuple[str, tuple[int, ...]]]:
    """The names are those of parameters. A fleet would leave stale updates out of a statistic."""
    layers, channel_count = [("stem", (width, 3, 7, 7))], width
    for stage, (multiple, block_count) in enumerate(_RESNET_STAGES):
        if multiple > 1:
            layers.append((f"stage{stage}.shortcut", (multiple * width, channel_count, 1, 1)))
        for index in range(2 * block_count):
            layers.append((f"stage{stage}.{index}", (multiple * width, channel_count, 3, 3)))
            channel_count = multiple * width
    for name, shape in layers:
        yield f"{name}.conv.weight", shape
        yield f"{name}.conv.lora_a", (adapter_rank, math.prod(shape[1:]))
        yield f"{name}.conv.lora_b", (shape[0], adapter_rank)
        yield f"{name}.norm.weight", shape[:1]
        yield f"{name}.norm.bias", shape[:1]
    yield "classifier.weight", (_CLASS_COUNT, channel_count)


def build_shapes(parameter_count: int, adapter_rank: int = 0) -> dict[str, tuple[int, ...]]:
    """Return the widest ResNet-34 that fits, and a matrix and a vector that complete parameter_count."""
    shapes: dict[str, tuple[int, ...]] = {}
    width, remaining_count = 1, parameter_count
    while True:
        candidate = dict(_iterate_resnet_shapes(width, adapter_rank))
        if (count := sum(map(math.prod, candidate.values()))) > parameter_count:
            break
        shapes, width, remaining_count = candidate, width + 1, parameter_count - count
    row_count, bias_count = divmod(remaining_count, 8 * width)
    shapes |= {"head.weight": (row_count, 8 * width), "head.bias": (bias_count,)}
    return {name: shape for name, shape in shapes.items() if math.prod(shape)}


def create_seeded_model(seed: int, parameter_count: int, adapter_rank: int = 0) -> bytes:
    """Return a safetensors file with exactly parameter_count float32 values."""
    rng, tensors = np.random.default_rng([seed, 0]), {}
    for name, shape in build_shapes(parameter_count, adapter_rank).items():
        values = _draw_heavy_tailed(rng, WEIGHT_DEGREES_OF_FREEDOM, math.prod(shape)).reshape(shape)
        rms = _compute_initial_rms(shape) if len(shape) > 1 else 0.05
        tensors[name] = values * np.float32(rms) + np.float32(name.endswith(".norm.weight"))
    return safetensors.numpy.save(tensors)


def _compute_table_period(parameter_count: int) -> int:
    return min(_MAX_TABLE_PERIOD, max(_SEGMENT_LENGTH, parameter_count))


@functools.cache
def create_noise_table(seed: int, parameter_count: int) -> NDArray[np.float32]:
    """Return a row of own and a row of shared noise, both periodic. Forked peers share its pages."""
    period = _compute_table_period(parameter_count)
    rows = _draw_heavy_tailed(np.random.default_rng([seed, 1]), DELTA_DEGREES_OF_FREEDOM, 2 * period)
    rows = rows.reshape(2, period) * np.array([[1], [SHARED_NOISE_RMS]], np.float32)
    return np.concatenate([rows, rows, rows[:, :_SEGMENT_LENGTH]], axis=1)


def get_noise(seed: int, peer: str, base_round: int, parameter_count: int) -> list[NDArray[np.float32]]:
    """Return the own and the shared noise of one update, as views of the table."""
    period, keys = _compute_table_period(parameter_count), (f"{peer} {base_round}", f"{base_round}")
    offsets = (random.Random(f"{seed} {key}").randrange(period) for key in keys)
    rows = create_noise_table(seed, parameter_count)
    return [row[start : start + period + _SEGMENT_LENGTH] for row, start in zip(rows, offsets, strict=True)]


@functools.cache
def _list_segments(seed: int, name: str, shape: tuple[int, ...], period: int) -> list[_Segment]:
    rng, size = random.Random(f"{seed} {name}"), math.prod(shape)
    rms = RELATIVE_DELTA_RMS * _compute_initial_rms(shape) if len(shape) > 1 else VECTOR_DELTA_RMS
    rms *= rng.lognormvariate(0, 0.6)
    return [
        _Segment(
            start,
            min(_SEGMENT_LENGTH, size - start),
            rng.randrange(period),
            rng.randrange(period),
            np.float32(rms * rng.choice((-1, 1)) * rng.lognormvariate(0, 0.2)),
        )
        for start in range(0, size, _SEGMENT_LENGTH)
    ]


def add_delta(tensor: NDArray[Any], name: str, seed: int, noise: Sequence[NDArray[Any]]) -> None:
    """Add a delta to the contiguous tensor. noise is a result of get_noise, or a weighted sum of them."""
    values, (own, shared) = tensor.reshape(-1), noise
    segments = _list_segments(seed, name, tensor.shape, len(own) - _SEGMENT_LENGTH)
    for start, length, own_offset, shared_offset, scale in segments:
        delta = own[own_offset : own_offset + length] + shared[shared_offset : shared_offset + length]
        delta *= scale
        values[start : start + length] += delta


def compute_sample_count(seed: int, peer: str, base_round: int, profile: Profile = DEFAULT_PROFILE) -> int:
    """Return a count that is log-uniformly distributed in profile.sample_count_range."""
    low, high = profile.sample_count_range
    return round(low * (high / low) ** random.Random(f"{seed} {peer} {base_round} count").random())


def compute_training_seconds(seed: int, peer: str, base_round: int, range_seconds: Sequence[float]) -> float:
    """Return the peer's mean, drawn once from range_seconds, varied by up to TRAINING_TIME_VARIATION."""
    mean_seconds = random.Random(f"{seed} {peer} time").uniform(*range_seconds)
    variation = random.Random(f"{seed} {peer} {base_round} time").uniform(-1, 1)
    return mean_seconds * (1 + TRAINING_TIME_VARIATION * variation)


class Stragglers(NamedTuple):
    """From first_round on, hung_share of the peers never end a fit, and slow_share of all fits are slow."""

    hung_share: float = 0.0
    slow_share: float = 0.0
    first_round: int = 1

    def compute_slowdown(self, seed: int, peer: str, base_round: int) -> float:
        """Return the factor on the time of this fit."""
        if base_round + 1 < self.first_round:
            return 1.0
        if random.Random(f"{seed} {peer} hung").random() < self.hung_share:
            return HUNG_FACTOR
        is_slow = random.Random(f"{seed} {peer} {base_round} slow").random() < self.slow_share
        return SLOWDOWN_FACTOR if is_slow else 1.0


class SeededTrainer:
    """For float32 models. settings has "seed", and optionally "training_range_seconds", "profile" and "stragglers".

    on_fit receives the base round and the seconds of each fit, as it returns.
    """

    def __init__(
        self,
        name: str,
        site: str,
        settings: Mapping[str, Any],
        on_fit: Callable[[int, float], None] | None = None,
    ) -> None:
        self._seed, self._on_fit = settings["seed"], on_fit
        self._range_seconds = settings.get("training_range_seconds", (0, 0))
        self._profile = Profile(*settings.get("profile", ()))
        self._stragglers = Stragglers(*settings.get("stragglers", ()))

    def fit(self, weights: Weights, context: FitContext) -> FitResult:
        start_time, key = time.monotonic(), (self._seed, context.peer, context.base_round)
        noise = get_noise(*key, sum(tensor.size for tensor in weights.values()))
        for name in filter(self._profile.is_trained, weights):
            add_delta(weights[name], name, self._seed, noise)
        seconds = compute_training_seconds(*key, self._range_seconds) * self._stragglers.compute_slowdown(
            *key
        )
        time.sleep(max(0, start_time + seconds - time.monotonic()))
        if self._on_fit:
            self._on_fit(context.base_round, time.monotonic() - start_time)
        return FitResult(weights, compute_sample_count(*key, self._profile))


def register_trainer(on_fit: Callable[[int, float], None] | None = None) -> None:
    """Make TRAINER_SPEC a built-in trainer, so that it runs in a thread as noop does, not in a subprocess."""
    BUILT_IN_FACTORIES[TRAINER_SPEC] = functools.partial(SeededTrainer, on_fit=on_fit)
