"""A small transformer with a tied embedding, which learns the source code of Python's standard library.

Each site has other modules, so the sites' vocabularies differ.
"""

import math
import re
import sysconfig
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np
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
from testbed.verification import VerificationError

LEARNING_RATE = 0.004
VOCABULARY_SIZE, WINDOW_LENGTH, WIDTH = 2048, 16, 64
TEST_INTERVAL = 20
"""Every 20th window is a test window."""
TEST_BATCH_SIZE = 512
EXCLUDED_PACKAGES = {"site-packages", "dist-packages", "test", "idlelib", "lib2to3", "encodings"}


@dataclass(frozen=True)
class Scores:
    is_finite: bool
    accuracy: float
    loss: float


def read_windows() -> np.ndarray:
    """Return rows of WINDOW_LENGTH + 1 token ids. The id 0 stands for every rare token."""
    root = Path(sysconfig.get_path("stdlib"))
    paths = sorted(
        p for p in (*root.glob("*.py"), *root.glob("*/*.py")) if p.parent.name not in EXCLUDED_PACKAGES
    )
    text = "\n".join(path.read_text("utf-8", "replace") for path in paths)
    tokens = re.findall(r"[a-z]+|\d|\S|\n", text.lower())
    ids = {
        token: index for index, (token, _) in enumerate(Counter(tokens).most_common(VOCABULARY_SIZE - 1), 1)
    }
    length = len(tokens) - len(tokens) % (WINDOW_LENGTH + 1)
    return np.array([ids.get(token, 0) for token in tokens[:length]]).reshape(-1, WINDOW_LENGTH + 1)


class Transformer(torch.nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.embedding = torch.nn.Embedding(VOCABULARY_SIZE, WIDTH)
        torch.nn.init.normal_(self.embedding.weight, std=0.02)
        self.positions = torch.nn.Parameter(0.02 * torch.randn(WINDOW_LENGTH, WIDTH))
        self.layers = torch.nn.ModuleList(
            torch.nn.TransformerEncoderLayer(
                WIDTH, 4, 4 * WIDTH, dropout=0, batch_first=True, norm_first=True
            )
            for _ in range(2)
        )
        self.norm = torch.nn.LayerNorm(WIDTH)
        self.head = torch.nn.Linear(WIDTH, VOCABULARY_SIZE, bias=False)
        self.head.weight = self.embedding.weight

    def forward(self, ids: torch.Tensor) -> torch.Tensor:
        """Return one row of logits for each of ids."""
        mask = torch.nn.Transformer.generate_square_subsequent_mask(WINDOW_LENGTH, ids.device)
        states = self.embedding(ids) + self.positions
        for layer in self.layers:
            states = layer(states, mask, is_causal=True)
        return self.head(self.norm(states)).flatten(0, 1)


class LanguageTask(TorchTask):
    def __init__(self, seed: int, recipe: Recipe) -> None:
        super().__init__(seed, recipe)
        windows = read_windows()
        is_test = np.arange(len(windows)) % TEST_INTERVAL == 0
        self._test_windows = windows[is_test]
        parts = np.array_split(windows[~is_test], len(STEP_COUNTS_BY_SITE))
        self._windows_by_site = dict(zip(STEP_COUNTS_BY_SITE, parts, strict=True))

    def _create_module(self) -> torch.nn.Module:
        return Transformer()

    def _split_windows(self, windows: np.ndarray, batch_size: int) -> Iterator[Batch]:
        batches = torch.from_numpy(windows).to(self._recipe.device).split(batch_size)
        return ((batch[:, :-1], batch[:, 1:].flatten()) for batch in batches)

    def _draw_batches(self, box: Box, conditions: Conditions, rng: np.random.Generator) -> Iterator[Batch]:
        windows = rng.choice(self._windows_by_site[box.site], box.step_count * BATCH_SIZE)
        return self._split_windows(windows, BATCH_SIZE)

    def evaluate_model(self, weights: Tensors) -> Scores:
        """Score the prediction of each next token. Raises VerificationError if the tied tensors differ."""
        if not np.array_equal(weights["embedding.weight"], weights["head.weight"]):
            raise VerificationError("the tied tensors embedding.weight and head.weight differ")
        module, correct_count, loss_sum = self._load_module(weights).eval(), 0, 0.0
        with torch.no_grad():
            for inputs, labels in self._split_windows(self._test_windows, TEST_BATCH_SIZE):
                outputs = module(inputs)
                correct_count += int((outputs.argmax(dim=1) == labels).sum())
                loss_sum += float(torch.nn.functional.cross_entropy(outputs, labels, reduction="sum"))
        token_count = len(self._test_windows) * WINDOW_LENGTH
        return Scores(math.isfinite(loss_sum), correct_count / token_count, loss_sum / token_count)
