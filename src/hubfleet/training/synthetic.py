"""The synthetic wheel-defect task: a multilayer perceptron with two hidden layers, trained by SGD."""

import functools
import itertools
import math
from collections.abc import Mapping
from typing import Any

import numpy as np

from hubfleet.model.header import Array
from hubfleet.training import wheel_images
from hubfleet.training.seeds import create_generator
from hubfleet.training.trainer import FitContext, FitResult, Weights

IMAGE_SIZE = 16
BATCH_SIZE = 32
LEARNING_RATE = 0.1
MAX_GRADIENT_NORM = 2.0

_INPUT_COUNT = IMAGE_SIZE**2
_CLASS_COUNT = len(wheel_images.CLASS_NAMES)
_LAYER_NAMES = ("input", "hidden", "output")
_TEST_IMAGES_PER_CLASS = 100
_GRADIENT_BLOCK_LENGTH = 2**16


def create_initial_weights(parameter_count: int, seed: int = 0) -> dict[str, Array]:
    """Return the model whose size is closest to parameter_count. The smallest has 1,073 parameters."""
    # parameter_count = width^2 + linear_factor * width + _CLASS_COUNT
    linear_factor = _INPUT_COUNT + _CLASS_COUNT + 2
    width = max(4, round((math.sqrt(linear_factor**2 + 4 * parameter_count) - linear_factor) / 2))
    generator = create_generator("initial weights", seed)
    weights = {}
    for name, shape in _get_shapes(width).items():
        weights[name] = np.zeros(shape, np.float32)
        if name.endswith(".weight"):
            generator.standard_normal(dtype=np.float32, out=weights[name])
            weights[name] *= math.sqrt(1 / shape[0])
    return weights


def evaluate_weights(weights: Weights, images_per_class: int = _TEST_IMAGES_PER_CLASS) -> dict[str, float]:
    """Return the loss, accuracy and defect_recall on a held-out test set of that size."""
    images, labels = _get_test_set(images_per_class)
    batches = np.array_split(images, 4)
    logits = np.concatenate([_compute_activations(weights, batch)[-1] for batch in batches])
    loss, _ = _compute_loss(logits, labels)
    return {"loss": loss, **wheel_images.score_predictions(logits.argmax(axis=1), labels)}


class SyntheticTrainer:
    """Trains on new images each round. They are a function of the peer's name, its site and the round."""

    def __init__(self, name: str, site: str, settings: Mapping[str, Any]) -> None:
        self._key = (name, int(settings.get("seed", 0)))
        self._profile = wheel_images.SiteProfile.from_name(site)
        self._mean_sample_count = np.clip(create_generator("traffic", name).lognormal(6.2, 0.5), 100, 1500)

    def fit(self, weights: Weights, context: FitContext) -> FitResult:
        shapes = _get_shapes(weights["hidden.bias"].size if "hidden.bias" in weights else 0)
        if {name: tensor.shape for name, tensor in weights.items()} != shapes:
            raise ValueError("the synthetic trainer needs the synthetic model, and this fleet has another")
        metrics = evaluate_weights(weights)
        sample_count, loss = self.train_weights(weights, context.base_round)
        return FitResult(weights, sample_count, {**metrics, "train_loss": loss})

    def draw_labels(self, base_round: int) -> tuple[Array, np.random.Generator]:
        """Return the labels of the samples for base_round, and the generator that continues with the images."""
        generator = create_generator("images", *self._key, base_round)
        return self._profile.draw_labels(generator.poisson(self._mean_sample_count), generator), generator

    def train_weights(self, weights: Weights, base_round: int) -> tuple[int, float]:
        """Train for one epoch in place, and return the sample count and the mean loss."""
        labels, generator = self.draw_labels(base_round)
        step_count = math.ceil(len(labels) / BATCH_SIZE)
        indexes = wheel_images.draw_balanced_indexes(labels, step_count * BATCH_SIZE, generator)
        used_indexes, batches = np.unique(indexes, return_inverse=True)
        used_labels = labels[used_indexes]
        images = self._profile.render_images(used_labels, IMAGE_SIZE, generator).reshape(-1, _INPUT_COUNT)
        losses = [
            _train_batch(weights, images[batch], used_labels[batch])
            for batch in batches.reshape(step_count, BATCH_SIZE)
        ]
        return len(labels), float(np.mean(losses))


def _get_shapes(width: int) -> dict[str, tuple[int, ...]]:
    shapes: dict[str, tuple[int, ...]] = {}
    sizes = itertools.pairwise((_INPUT_COUNT, width, width, _CLASS_COUNT))
    for name, (input_count, output_count) in zip(_LAYER_NAMES, sizes, strict=True):
        shapes |= {f"{name}.weight": (input_count, output_count), f"{name}.bias": (output_count,)}
    return shapes


@functools.cache
def _get_test_set(images_per_class: int) -> tuple[Array, Array]:
    images, labels = wheel_images.create_test_set(images_per_class, IMAGE_SIZE)
    return images.reshape(-1, _INPUT_COUNT), labels


def _compute_activations(weights: Weights, images: Array) -> list[Array]:
    """Return the input of each layer, and then the logits."""
    activations = [images]
    for name in _LAYER_NAMES:
        output = activations[-1] @ weights[f"{name}.weight"]
        output += weights[f"{name}.bias"]
        activations.append(output if name == _LAYER_NAMES[-1] else np.maximum(output, 0, out=output))
    return activations


def _compute_loss(logits: Array, labels: Array) -> tuple[float, Array]:
    """Return the mean cross-entropy, and its gradient with respect to logits."""
    rows = np.arange(len(labels))
    shifted = np.maximum(logits - logits.max(axis=1, keepdims=True), -30)  # avoids slow subnormal values
    log_probabilities = shifted - np.log(np.exp(shifted).sum(axis=1, keepdims=True))
    gradient = np.exp(log_probabilities)
    gradient[rows, labels] -= 1
    return float(-log_probabilities[rows, labels].mean()), gradient / len(labels)


def _train_batch(weights: Weights, images: Array, labels: Array) -> float:
    """Take one SGD step in place, and return the loss before it."""
    *inputs, logits = _compute_activations(weights, images)
    loss, gradient = _compute_loss(logits, labels)
    gradients = [gradient]
    for name, layer_input in zip(_LAYER_NAMES[:0:-1], inputs[:0:-1], strict=True):
        gradients.insert(0, (weights[f"{name}.weight"] @ gradients[0].T).T * (layer_input > 0))

    # The norm of X^T G follows from two batch-sized Gram matrices, so no model-sized gradient is stored.
    squared_norm = sum(
        float(((x @ x.T + 1) * (g @ g.T)).sum()) for x, g in zip(inputs, gradients, strict=True)
    )
    step_size = LEARNING_RATE * MAX_GRADIENT_NORM / math.sqrt(max(squared_norm, MAX_GRADIENT_NORM**2))
    for name, layer_input, gradient in zip(_LAYER_NAMES, inputs, gradients, strict=True):
        matrix, bias, step = weights[f"{name}.weight"], weights[f"{name}.bias"], gradient * step_size
        bias -= step.sum(axis=0)
        row_count = max(1, _GRADIENT_BLOCK_LENGTH // matrix.shape[1])
        for row in range(0, len(matrix), row_count):
            matrix[row : row + row_count] -= layer_input[:, row : row + row_count].T @ step
    return loss
