"""A PyTorch CNN with BatchNorm, trained on generated wheel images. From the repository root:

    hubfleet cluster up --peers 8 --trainer examples.wheel_cnn:create_trainer
    hubfleet cluster up --peers 10 --trainer examples.wheel_cnn:create_large_trainer

Settings, from the [trainer] table of peer.toml: hidden_width, learning_rate, sample_count, thread_count.
"""

from collections.abc import Mapping
from typing import Any

import torch
from torch import nn

from hubfleet import FitContext
from hubfleet.training import wheel_images
from hubfleet.training.pytorch import TorchTrainer
from hubfleet.training.seeds import create_generator

IMAGE_SIZE = 32
BATCH_SIZE = 32
DEFAULT_HIDDEN_WIDTH = 64
LARGE_HIDDEN_WIDTH = 9_750
"""Gives 20.0M parameters, or 80 MB."""


def create_model(hidden_width: int = DEFAULT_HIDDEN_WIDTH) -> nn.Module:
    return nn.Sequential(
        nn.Conv2d(1, 16, 5, stride=2, padding=2),
        nn.BatchNorm2d(16),
        nn.ReLU(),
        nn.Conv2d(16, 32, 3, stride=2, padding=1),
        nn.BatchNorm2d(32),
        nn.ReLU(),
        nn.Flatten(),
        nn.Linear(32 * (IMAGE_SIZE // 4) ** 2, hidden_width),
        nn.ReLU(),
        nn.Linear(hidden_width, len(wheel_images.CLASS_NAMES)),
    )


def create_trainer(name: str, site: str, settings: Mapping[str, Any]) -> TorchTrainer:
    # One thread suits a local fleet, whose peers share the cores.
    torch.set_num_threads(settings.get("thread_count", 1))
    torch.manual_seed(0)
    profile = wheel_images.SiteProfile.from_name(site)
    test_images, test_labels = wheel_images.create_test_set(60, IMAGE_SIZE)

    def train(model: nn.Module, context: FitContext) -> tuple[int, dict[str, float]]:
        generator = create_generator(name, context.base_round)
        labels = profile.draw_labels(settings.get("sample_count", 512), generator)
        images = torch.from_numpy(profile.render_images(labels, IMAGE_SIZE, generator))[:, None]
        indexes = torch.from_numpy(wheel_images.draw_balanced_indexes(labels, len(labels), generator))
        optimizer = torch.optim.SGD(model.parameters(), lr=settings.get("learning_rate", 0.1))
        losses = []
        for batch in indexes.split(BATCH_SIZE):
            loss = nn.functional.cross_entropy(model(images[batch]), torch.from_numpy(labels)[batch])
            loss.backward()
            nn.utils.clip_grad_norm_(model.parameters(), 1.0)
            optimizer.step()
            optimizer.zero_grad()
            losses.append(loss.item())
        return len(labels), {"train_loss": sum(losses) / len(losses)}

    def evaluate(model: nn.Module, context: FitContext) -> dict[str, float]:
        logits = model(torch.from_numpy(test_images)[:, None])
        loss = nn.functional.cross_entropy(logits, torch.from_numpy(test_labels)).item()
        return {"loss": loss, **wheel_images.score_predictions(logits.argmax(dim=1).numpy(), test_labels)}

    return TorchTrainer(create_model(settings.get("hidden_width", DEFAULT_HIDDEN_WIDTH)), train, evaluate)


def create_large_trainer(name: str, site: str, settings: Mapping[str, Any]) -> TorchTrainer:
    return create_trainer(name, site, {"hidden_width": LARGE_HIDDEN_WIDTH, **settings})
