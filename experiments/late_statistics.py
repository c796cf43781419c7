"""Compares rules for the running statistics of a ResNet-18 under late updates. See journal/late-statistics.md.

python -m experiments.late_statistics RULE LATE_SHARE SEED
"""

import argparse
import math
import statistics
import sys
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

from benchmarks.learning.resnet import LATE_BOXES, run_rounds, summarize_rows
from benchmarks.learning.resnet_aggregators import CommittedRound, PlainAverage, Submission
from benchmarks.learning.resnet_task import LEARNING_RATES, ResNetTask
from benchmarks.learning.torch_task import Recipe, Tensors, list_boxes

ROUND_COUNT = 30
RULES = ("formula", "fresh-only", "same-denominator", "chosen", "all-vectors")
BOX_NAMES = [box.name for box in list_boxes()]
LATE_BOXES_BY_SHARE = {"third": LATE_BOXES, "most": set(BOX_NAMES) - {"d-000"}, "all": BOX_NAMES}


class RuleAverage(PlainAverage):
    def __init__(self, initial_weights: Tensors, rule: str) -> None:
        super().__init__(initial_weights)
        self._rule, self._change_round = rule, 0

    def commit_round(self, round_number: int, submissions: Sequence[Submission]) -> CommittedRound:
        previous = self._weights
        committed = super().commit_round(round_number, submissions)
        if self._rule == "formula":
            return committed
        min_base_round = round_number - 1 if self._rule == "fresh-only" else self._change_round
        included = [item for item in submissions if item.base_round >= min_base_round]
        count = sum(
            item.sample_count for item in (submissions if self._rule == "same-denominator" else included)
        )
        self._change_round = round_number if included else self._change_round
        for name, base in previous.items():
            if ".running_" in name or (self._rule == "all-vectors" and base.ndim == 1):
                committed.weights[name] = base + sum(
                    item.sample_count / math.sqrt(round_number - item.base_round) / count * item.delta[name]
                    for item in included
                )
        return committed


if __name__ == "__main__":
    rule, share, seed = sys.argv[1], sys.argv[2], int(sys.argv[3])
    if rule not in RULES:
        sys.exit(f"RULE is {rule!r}, expected one of {RULES}")
    arguments = argparse.Namespace(
        scenario="late", rounds=ROUND_COUNT, seed=seed, late_boxes=LATE_BOXES_BY_SHARE[share]
    )
    task = ResNetTask(seed, Recipe("sgd", LEARNING_RATES["sgd"]))
    with ThreadPoolExecutor(1) as pool:
        rows = list(run_rounds(arguments, task, RuleAverage(task.initial_weights, rule), pool))
    summary = summarize_rows(rows)
    mean_accuracy = statistics.mean(row["accuracy"] for row in rows)
    print(
        rule,
        share,
        seed,
        len(summary["non_finite_rounds"]),
        f"{mean_accuracy:.3f}",
        summary["accuracy"],
        sep=" | ",
    )
