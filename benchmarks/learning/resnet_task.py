"""Fine-tuning of a pretrained ResNet-18 on Fashion-MNIST, with labels and lighting that differ by site."""

import gzip
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import safetensors.torch
import timm
import torch

from benchmarks.learning.torch_task import (
    BATCH_SIZE,
    STEP_COUNTS_BY_SITE,
    Batch,
    Box,
    Conditions,
    Recipe,
    Tensors,
    TorchTask,
)

MODEL_NAME = "hf_hub:timm/resnet18.a1_in1k"
DATA_DIRECTORY = Path("/usr/share/datasets/fashion-mnist")
STAGE_COUNT = 4
CLASS_COUNT = 10
NEW_CLASS = 8
TEST_BATCH_SIZE = 250
LEARNING_RATES = {"sgd": 0.02, "adam": 0.0005}


@dataclass(frozen=True)
class Scores:
    is_finite: bool
    accuracy: float
    loss: float
    new_class_recall: float
    min_variance: float


def read_split(directory: Path, prefix: str) -> tuple[np.ndarray, np.ndarray]:
    """Return the images and labels of the split "train" or "t10k"."""
    images = gzip.decompress((directory / f"{prefix}-images-idx3-ubyte.gz").read_bytes())
    labels = gzip.decompress((directory / f"{prefix}-labels-idx1-ubyte.gz").read_bytes())
    return np.frombuffer(images, np.uint8, offset=16).reshape(-1, 28, 28), np.frombuffer(
        labels, np.uint8, offset=8
    ).astype(np.int64)


class ResNetTask(TorchTask):
    """pretrained_path is a safetensors file with the tensors of MODEL_NAME, which is otherwise downloaded."""

    def __init__(
        self,
        seed: int,
        recipe: Recipe,
        *,
        stage_count: int = STAGE_COUNT,
        test_image_count: int = 1000,
        data_directory: Path = DATA_DIRECTORY,
        pretrained_path: Path | None = None,
    ) -> None:
        self._stage_count, self._pretrained_path = stage_count, pretrained_path
        super().__init__(seed, recipe)
        self._images, self._labels = read_split(data_directory, "train")
        rng = np.random.default_rng(seed)
        self._class_shares = {site: rng.dirichlet([1.0] * CLASS_COUNT) for site in STEP_COUNTS_BY_SITE}
        self._lighting = {
            site: (rng.uniform(0.6, 1.4), rng.uniform(-0.3, 0.3)) for site in STEP_COUNTS_BY_SITE
        }
        images, self._test_labels = (array[:test_image_count] for array in read_split(data_directory, "t10k"))
        parts = zip(np.array_split(images, len(self._lighting)), self._lighting, strict=True)
        self._test_inputs = torch.cat([self._convert_images(*part) for part in parts])

    def _create_module(self, pretrained: bool = False) -> torch.nn.Module:
        module = timm.create_model(
            MODEL_NAME if pretrained else "resnet18", pretrained, num_classes=CLASS_COUNT
        )
        if self._stage_count < STAGE_COUNT:
            for number in range(self._stage_count + 1, STAGE_COUNT + 1):
                setattr(module, f"layer{number}", torch.nn.Identity())
            module.fc = torch.nn.Linear(module.feature_info[self._stage_count]["num_chs"], CLASS_COUNT)
        return module

    def _create_initial_module(self) -> torch.nn.Module:
        module = self._create_module(pretrained=self._pretrained_path is None)
        if self._pretrained_path:
            tensors, state = safetensors.torch.load_file(self._pretrained_path), module.state_dict()
            module.load_state_dict(
                state | {name: tensors[name] for name in state if not name.startswith("fc.")}
            )
        return module

    def _convert_images(self, images: np.ndarray, site: str) -> torch.Tensor:
        gain, offset = self._lighting[site]
        pixels = np.pad(images, ((0, 0), (2, 2), (2, 2))).astype(np.float32) / 255
        tensor = torch.from_numpy((pixels - 0.3) / 0.35 * gain + offset).to(
            self._recipe.device, torch.float32
        )
        return tensor[:, None].expand(-1, 3, -1, -1).contiguous(memory_format=torch.channels_last)

    def _draw_batches(self, box: Box, conditions: Conditions, rng: np.random.Generator) -> Iterator[Batch]:
        shares = self._class_shares[box.site].copy()
        if conditions.new_class_share is not None:
            shares[NEW_CLASS] = 0
            shares *= (1 - conditions.new_class_share) / shares.sum()
            shares[NEW_CLASS] = conditions.new_class_share
        probabilities = shares[self._labels]
        indices = rng.choice(
            len(self._labels), box.step_count * BATCH_SIZE, p=probabilities / probabilities.sum()
        )
        inputs = self._convert_images(self._images[indices], box.site)
        labels = torch.from_numpy((self._labels[indices] + conditions.has_wrong_labels) % CLASS_COUNT)
        return zip(inputs.split(BATCH_SIZE), labels.to(inputs.device).split(BATCH_SIZE), strict=True)

    def evaluate_model(self, weights: Tensors) -> Scores:
        """Score balanced test images, of which each site's lighting has an equal part."""
        module = self._load_module(weights).eval()
        with torch.no_grad():
            outputs = torch.cat([module(inputs) for inputs in self._test_inputs.split(TEST_BATCH_SIZE)]).cpu()
        is_finite = outputs.isfinite().all(dim=1).numpy()
        is_correct = (outputs.argmax(dim=1).numpy() == self._test_labels) & is_finite
        return Scores(
            bool(is_finite.all()),
            float(is_correct.mean()),
            float(torch.nn.functional.cross_entropy(outputs, torch.from_numpy(self._test_labels))),
            float(is_correct[self._test_labels == NEW_CLASS].mean()),
            min(float(tensor.min()) for name, tensor in weights.items() if name.endswith("running_var")),
        )
