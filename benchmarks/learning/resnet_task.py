"""Fine-tuning of a pretrained ResNet-18 on Fashion-MNIST, with labels and lighting that differ by site."""

import gzip
import threading
from dataclasses import dataclass
from pathlib import Path
from typing import TypeAlias

import numpy as np
import timm
import torch

from hubfleet.training.pytorch import export_weights, load_weights

MODEL_NAME = "hf_hub:timm/resnet18.a1_in1k"
DATA_DIRECTORY = Path("/usr/share/datasets/fashion-mnist")
CLASS_COUNT = 10
NEW_CLASS = 8
BATCH_SIZE = 32
TEST_IMAGE_COUNT = 1000
LEARNING_RATES = {"sgd": 0.02, "adam": 0.0005}
STEP_COUNTS_BY_SITE = {"a": (3, 5, 8), "b": (2, 12), "c": (4, 6), "d": (2, 6)}
"""The training steps per round of each box. Site a has a third of the samples."""

Tensors: TypeAlias = dict[str, np.ndarray]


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
    """The share of NEW_CLASS in the samples. None keeps the site's own mix."""
    learning_rate_factor: float = 1.0
    has_wrong_labels: bool = False


@dataclass(frozen=True)
class Scores:
    is_finite: bool
    accuracy: float
    new_class_recall: float
    min_variance: float


def list_boxes() -> list[Box]:
    rows = [
        (f"{site}-{index:03d}", site, step_count)
        for site, step_counts in STEP_COUNTS_BY_SITE.items()
        for index, step_count in enumerate(step_counts)
    ]
    return [Box(index, *row) for index, row in enumerate(rows)]


def read_split(prefix: str) -> tuple[np.ndarray, np.ndarray]:
    """Return the images and labels of the split "train" or "t10k"."""
    images = gzip.decompress((DATA_DIRECTORY / f"{prefix}-images-idx3-ubyte.gz").read_bytes())
    labels = gzip.decompress((DATA_DIRECTORY / f"{prefix}-labels-idx1-ubyte.gz").read_bytes())
    return np.frombuffer(images, np.uint8, offset=16).reshape(-1, 28, 28), np.frombuffer(
        labels, np.uint8, offset=8
    )


class ResNetTask:
    """Thread-safe. Every result follows from seed and the arguments."""

    def __init__(self, seed: int, optimizer_name: str) -> None:
        torch.set_num_threads(1)
        torch.manual_seed(seed)
        self._seed, self._optimizer_name = seed, optimizer_name
        self._thread_state = threading.local()
        self._images, self._labels = read_split("train")
        self._test_images, self._test_labels = (array[:TEST_IMAGE_COUNT] for array in read_split("t10k"))
        rng = np.random.default_rng(seed)
        self._class_shares = {site: rng.dirichlet([1.0] * CLASS_COUNT) for site in STEP_COUNTS_BY_SITE}
        self._lighting = {
            site: (rng.uniform(0.6, 1.4), rng.uniform(-0.3, 0.3)) for site in STEP_COUNTS_BY_SITE
        }
        self.initial_weights = export_weights(
            timm.create_model(MODEL_NAME, pretrained=True, num_classes=CLASS_COUNT)
        )

    def _load_module(self, weights: Tensors) -> torch.nn.Module:
        if not hasattr(self._thread_state, "module"):
            self._thread_state.module = timm.create_model("resnet18", num_classes=CLASS_COUNT)
        load_weights(self._thread_state.module, weights)
        return self._thread_state.module

    def _convert_images(self, images: np.ndarray, site: str) -> torch.Tensor:
        gain, offset = self._lighting[site]
        pixels = np.pad(images, ((0, 0), (2, 2), (2, 2))).astype(np.float32) / 255
        return torch.from_numpy((pixels - 0.3) / 0.35 * gain + offset).float()[:, None].expand(-1, 3, -1, -1)

    def _draw_indices(self, box: Box, conditions: Conditions, rng: np.random.Generator) -> np.ndarray:
        shares = self._class_shares[box.site].copy()
        if conditions.new_class_share is not None:
            shares[NEW_CLASS] = 0
            shares *= (1 - conditions.new_class_share) / shares.sum()
            shares[NEW_CLASS] = conditions.new_class_share
        probabilities = shares[self._labels]
        return rng.choice(
            len(self._labels), (box.step_count, BATCH_SIZE), p=probabilities / probabilities.sum()
        )

    def train_box(self, weights: Tensors, box: Box, base_round: int, conditions: Conditions) -> Tensors:
        """Return the weights after the box's steps on new samples."""
        module = self._load_module(weights).train()
        learning_rate = LEARNING_RATES[self._optimizer_name] * conditions.learning_rate_factor
        if self._optimizer_name == "sgd":
            optimizer = torch.optim.SGD(module.parameters(), learning_rate, momentum=0.9, fused=True)
        else:
            optimizer = torch.optim.Adam(module.parameters(), learning_rate, fused=True)
        rng = np.random.default_rng([self._seed, box.index, base_round])
        for indices in self._draw_indices(box, conditions, rng):
            labels = (self._labels[indices].astype(np.int64) + conditions.has_wrong_labels) % CLASS_COUNT
            outputs = module(self._convert_images(self._images[indices], box.site))
            optimizer.zero_grad()
            torch.nn.functional.cross_entropy(outputs, torch.from_numpy(labels)).backward()
            optimizer.step()
        return {name: tensor.copy() for name, tensor in export_weights(module).items()}

    def evaluate_model(self, weights: Tensors) -> Scores:
        """Score balanced test images, of which each site's lighting has an equal part."""
        module = self._load_module(weights).eval()
        parts = zip(np.array_split(self._test_images, len(self._lighting)), self._lighting, strict=True)
        with torch.no_grad():
            outputs = torch.cat([module(self._convert_images(*part)) for part in parts]).numpy()
        is_correct = (outputs.argmax(axis=1) == self._test_labels) & np.isfinite(outputs).all(axis=1)
        return Scores(
            bool(np.isfinite(outputs).all()),
            float(is_correct.mean()),
            float(is_correct[self._test_labels == NEW_CLASS].mean()),
            min(float(tensor.min()) for name, tensor in weights.items() if name.endswith("running_var")),
        )
