"""Fine-tune a pretrained ResNet-18 on 9 boxes in 4 sites, and evaluate every committed model.

    ordinary         nothing unusual
    late             the updates of site a, a third of the samples, arrive 1 to 10 rounds late
    new-class        no box has class 8, until it is half of the samples of site d for the last third of the rounds
    learning-rate    box c-000 has a 100-fold learning rate
    sample-count     box c-000 reports its pixels as sample_count, and has wrong labels

It needs torch, timm and Debian's dataset-fashion-mnist. Each round is one line of JSON on stdout, and the last line
is the result. The exit status is 1 if a model has an output that is not finite.
"""

import argparse
import dataclasses
import json
import math
import random
import statistics
import tempfile
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks.learning.options import run_command
from benchmarks.learning.resnet_aggregators import PeerFleet, PlainAverage, Submission
from benchmarks.learning.resnet_task import LEARNING_RATES, ResNetTask
from benchmarks.learning.torch_task import BATCH_SIZE, Box, Conditions, Recipe, Tensors, TorchTask, list_boxes
from hubfleet.model.delta import compute_delta

SCENARIO_NAMES = ("ordinary", "late", "new-class", "learning-rate", "sample-count")
LATE_BOXES = ("a-000", "a-001", "a-002")
NEW_CLASS_SITE, MISTAKEN_BOX = "d", "c-000"
MAX_DELAY_ROUNDS = 10
PIXEL_COUNT = 28 * 28
SUMMARY_ROUND_COUNT = 5


def get_conditions(arguments: argparse.Namespace, box: Box, base_round: int) -> Conditions:
    if arguments.scenario == "new-class":
        has_class = box.site == NEW_CLASS_SITE and 3 * base_round >= 2 * arguments.rounds
        return Conditions(new_class_share=0.5 * has_class)
    is_mistaken = box.name == MISTAKEN_BOX
    return Conditions(
        learning_rate_factor=100 if is_mistaken and arguments.scenario == "learning-rate" else 1,
        has_wrong_labels=is_mistaken and arguments.scenario == "sample-count",
    )


def create_submission(
    arguments: argparse.Namespace, task: TorchTask, weights: Tensors, base_round: int, box: Box
) -> Submission:
    conditions = get_conditions(arguments, box, base_round)
    delta = compute_delta(task.train_box(weights, box, base_round, conditions), weights)
    sample_count = box.step_count * BATCH_SIZE * (PIXEL_COUNT if conditions.has_wrong_labels else 1)
    return Submission(box.name, base_round, sample_count, delta)


def measure_norms(tensors: Tensors) -> dict[str, float]:
    """Return the L2 norms of the parameters, of the running statistics and of the integer counters."""
    squares = dict.fromkeys(("parameters", "statistics", "counters"), 0.0)
    for name, tensor in tensors.items():
        kind = (
            "counters" if tensor.dtype.kind == "i" else "statistics" if ".running_" in name else "parameters"
        )
        squares[kind] += float(np.square(tensor, dtype=np.float64).sum())
    return {kind: math.sqrt(total) for kind, total in squares.items()}


def run_rounds(
    arguments: argparse.Namespace,
    task: TorchTask,
    aggregator: PeerFleet | PlainAverage,
    pool: ThreadPoolExecutor,
    first_evaluated_round: int = 1,
) -> Iterator[dict[str, Any]]:
    """Yield one row for each round. An update with a NaN or an infinity is dropped, as the API would refuse it."""
    weights, boxes, rng = task.initial_weights, list_boxes(), random.Random(arguments.seed)
    submissions_by_round: dict[int, list[Submission]] = defaultdict(list)
    for round_number in range(1, arguments.rounds + 1):
        create = partial(create_submission, arguments, task, weights, round_number - 1)
        delta_norms, delay = {}, rng.randint(1, MAX_DELAY_ROUNDS) if arguments.scenario == "late" else 0
        for box, submission in zip(boxes, pool.map(create, boxes), strict=True):
            norms = measure_norms(submission.delta)
            if all(map(math.isfinite, norms.values())):
                delta_norms[box.name] = norms
                submissions_by_round[round_number + delay * (box.name in arguments.late_boxes)].append(
                    submission
                )
        committed = aggregator.commit_round(round_number, submissions_by_round.pop(round_number, []))
        weights = committed.weights
        yield {
            "round": round_number,
            **(
                dataclasses.asdict(task.evaluate_model(weights))
                if round_number >= first_evaluated_round
                else {}
            ),
            "updates": committed.updates,
            "rejected_count": committed.rejected_count,
            "rounded_tensor_count": committed.rounded_tensor_count,
            "delta_norms": delta_norms,
            "model_norms": measure_norms(weights),
        }


def summarize_updates(rows: list[dict[str, Any]]) -> dict[str, Any]:
    updates = [(row["round"] - 1 - item["base_round"], item) for row in rows for item in row["updates"]]
    late_count = sum(item["sample_count"] for staleness, item in updates if staleness)
    non_finite_rounds = [row["round"] for row in rows if not row.get("is_finite", True)]
    return {
        "passed": not non_finite_rounds,
        "non_finite_rounds": non_finite_rounds,
        "late_sample_share": round(late_count / sum(item["sample_count"] for _, item in updates), 3),
        "max_staleness": max(staleness for staleness, _ in updates),
        "update_count": len(updates),
        "rejected_count": sum(row["rejected_count"] for row in rows),
        "clipped_count": sum(item.get("clip_factor", 1) < 1 for _, item in updates),
        "capped_count": sum(
            item.get("capped_sample_count", math.inf) < item["sample_count"] for _, item in updates
        ),
    }


def summarize_rows(rows: list[dict[str, Any]]) -> dict[str, Any]:
    return {
        **summarize_updates(rows),
        "min_variance": min(row["min_variance"] for row in rows),
        **{
            name: round(statistics.mean(row[name] for row in rows[-SUMMARY_ROUND_COUNT:]), 4)
            for name in ("accuracy", "new_class_recall")
        },
    }


def run_benchmark(arguments: argparse.Namespace) -> dict[str, Any]:
    task = ResNetTask(arguments.seed, Recipe(arguments.optimizer, LEARNING_RATES[arguments.optimizer]))
    rows = []
    with ExitStack() as stack:
        if arguments.offline:
            aggregator = PlainAverage(task.initial_weights)
        else:
            directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="resnet-")))
            aggregator = PeerFleet(task.initial_model, stack, directory, arguments.settings)
        for row in run_rounds(
            arguments, task, aggregator, stack.enter_context(ThreadPoolExecutor(arguments.threads))
        ):
            print(json.dumps(row), flush=True)
            rows.append(row)
    return summarize_rows(rows)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario", choices=SCENARIO_NAMES)
    parser.add_argument("--seed", type=int, default=1, help="(%(default)s)")
    parser.add_argument("--rounds", type=int, default=45, help="(%(default)s)")
    parser.add_argument("--optimizer", choices=tuple(LEARNING_RATES), default="sgd", help="(%(default)s)")
    parser.add_argument("--threads", type=int, default=4, help="boxes that train at a time (%(default)s)")
    parser.add_argument("--offline", action="store_true", help="average in this process, without peers")
    parser.add_argument(
        "--settings", type=json.loads, default={}, help="fields of the fleet's Settings, as JSON"
    )
    parser.set_defaults(late_boxes=LATE_BOXES)
    run_command(run_benchmark, parser.parse_args())
