"""What the PyTorch tasks share: 9 uneven boxes in 4 sites, and their training loop."""

import math
import threading
from abc import ABC, abstractmethod
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any, TypeAlias

import numpy as np
import torch

from hubfleet.model.files import encode_weights
from hubfleet.training.pytorch import export_weights, load_weights
from hubfleet.training.pytorch_kinds import declare_kinds

BATCH_SIZE = 32
STEP_COUNTS_BY_SITE = {"a": (3, 5, 8), "b": (2, 12), "c": (4, 6), "d": (2, 6)}
"""The training steps per round of each box. Site a has a third of the samples."""

Tensors: TypeAlias = dict[str, np.ndarray]
Batch: TypeAlias = tuple[torch.Tensor, torch.Tensor]
"""Inputs and labels."""


@dataclass(frozen=True)
class Box:
    index: int
    name: str
    site: str
    step_count: int


@dataclass(frozen=True)
class Conditions:
    """How one box trains in one round."""

    new_class_share: float | None = None
    """The share of the ResNet task's NEW_CLASS in the samples. None keeps the site's own mix."""
    learning_rate_factor: float = 1.0
    has_wrong_labels: bool = False


@dataclass(frozen=True)
class Recipe:
    optimizer_name: str
    learning_rate: float
    decay_round_count: float = math.inf
    """The learning rate follows a cosine, and reaches zero at this base round."""
    device: str = "cpu"


def list_boxes() -> list[Box]:
    rows = [
        (f"{site}-{index:03d}", site, step_count)
        for site, step_counts in STEP_COUNTS_BY_SITE.items()
        for index, step_count in enumerate(step_counts)
    ]
    return [Box(index, *row) for index, row in enumerate(rows)]


class TorchTask(ABC):
    """Thread-safe. Every result follows from seed and the arguments."""

    def __init__(self, seed: int, recipe: Recipe) -> None:
        torch.set_num_threads(1)
        torch.backends.cudnn.deterministic = True
        torch.manual_seed(seed)
        self._seed, self._recipe = seed, recipe
        self._thread_state = threading.local()
        module = self._create_initial_module()
        self.initial_weights = export_weights(module)
        self.initial_model = encode_weights(self.initial_weights, declare_kinds(module).encode_metadata())

    @abstractmethod
    def _create_module(self) -> torch.nn.Module: ...

    def _create_initial_module(self) -> torch.nn.Module:
        return self._create_module()

    @abstractmethod
    def _draw_batches(
        self, box: Box, conditions: Conditions, rng: np.random.Generator
    ) -> Iterator[Batch]: ...

    @abstractmethod
    def evaluate_model(self, weights: Tensors) -> Any:
        """Return a dataclass with at least is_finite, accuracy and loss."""

    def _load_module(self, weights: Tensors) -> torch.nn.Module:
        if not hasattr(self._thread_state, "module"):
            self._thread_state.module = self._create_module().to(self._recipe.device)
        load_weights(self._thread_state.module, weights)
        return self._thread_state.module

    def train_box(self, weights: Tensors, box: Box, base_round: int, conditions: Conditions) -> Tensors:
        """Return the weights after the box's steps on new samples."""
        module, recipe = self._load_module(weights).train(), self._recipe
        decay = (1 + math.cos(math.pi * base_round / recipe.decay_round_count)) / 2
        learning_rate = recipe.learning_rate * decay * conditions.learning_rate_factor
        if recipe.optimizer_name == "sgd":
            optimizer = torch.optim.SGD(module.parameters(), learning_rate, momentum=0.9, fused=True)
        else:
            optimizer = torch.optim.Adam(module.parameters(), learning_rate, fused=True)
        rng = np.random.default_rng([self._seed, box.index, base_round])
        for inputs, labels in self._draw_batches(box, conditions, rng):
            optimizer.zero_grad()
            torch.nn.functional.cross_entropy(module(inputs), labels).backward()
            optimizer.step()
        return {name: tensor.copy() for name, tensor in export_weights(module).items()}
