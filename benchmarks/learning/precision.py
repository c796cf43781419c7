"""Train a PyTorch task on 9 boxes until it levels off, for a comparison of two precisions.

    python -m benchmarks.learning.precision resnet --seed 1 --settings '{"precision": "compact"}' > compact-1.json

    resnet      the first stages of a pretrained ResNet-18 on Fashion-MNIST, with SGD
    language    a transformer with a tied embedding, with Adam

The learning rate decays to zero, and the last 20 models are evaluated. benchmarks.learning.differences compares the
results. The exit status is 1 if one of them has an output that is not finite.
"""

import argparse
import json
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from benchmarks.learning.differences import FINAL_ROUND_COUNT
from benchmarks.learning.language_task import LEARNING_RATE, LanguageTask
from benchmarks.learning.options import run_command
from benchmarks.learning.resnet import run_rounds, summarize_updates
from benchmarks.learning.resnet_aggregators import PeerFleet, PlainAverage
from benchmarks.learning.resnet_faults import OUTAGE_ROUND_COUNT, FaultyPeerFleet
from benchmarks.learning.resnet_task import DATA_DIRECTORY, LEARNING_RATES, ResNetTask
from benchmarks.learning.torch_task import Recipe, TorchTask

MIN_FAULT_ROUND_COUNT = 4 * (OUTAGE_ROUND_COUNT + 1)


def create_task(arguments: argparse.Namespace) -> TorchTask:
    if arguments.task == "language":
        return LanguageTask(arguments.seed, Recipe("adam", LEARNING_RATE, arguments.rounds, arguments.device))
    return ResNetTask(
        arguments.seed,
        Recipe("sgd", LEARNING_RATES["sgd"], arguments.rounds, arguments.device),
        stage_count=arguments.stages,
        test_image_count=10_000,
        data_directory=arguments.data_directory,
        pretrained_path=arguments.pretrained_file,
    )


def run_benchmark(arguments: argparse.Namespace) -> dict[str, Any]:
    task, rows, start_time = create_task(arguments), [], time.monotonic()
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="precision-")))
        fleet_arguments = task.initial_model, stack, directory, arguments.settings
        if arguments.offline:
            aggregator = PlainAverage(task.initial_weights)
        elif arguments.faults:
            aggregator = FaultyPeerFleet(*fleet_arguments, arguments.rounds)
        else:
            aggregator = PeerFleet(*fleet_arguments)
        pool = stack.enter_context(ThreadPoolExecutor(arguments.threads))
        for row in run_rounds(
            arguments, task, aggregator, pool, arguments.rounds - 2 * FINAL_ROUND_COUNT + 1
        ):
            rows.append(row)
            progress = f"round {row['round']}: {len(row['updates'])} updates"
            print(f"[{time.monotonic() - start_time:7.1f} s] {progress}", file=sys.stderr, flush=True)
    return {
        **summarize_updates(rows),
        "rounded_round_count": sum(row["rounded_tensor_count"] > 0 for row in rows),
        "update_counts": [len(row["updates"]) for row in rows],
        "curve": [
            {name: round(row[name], 5) for name in ("accuracy", "loss")} for row in rows if "loss" in row
        ],
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("task", choices=("resnet", "language"))
    parser.add_argument("--seed", type=int, default=1, help="(%(default)s)")
    parser.add_argument("--rounds", type=int, default=150, help="(%(default)s)")
    parser.add_argument(
        "--settings", type=json.loads, default={}, help="fields of the fleet's Settings, as JSON"
    )
    parser.add_argument(
        "--stages", type=int, choices=(1, 2, 3, 4), default=3, help="of the ResNet (%(default)s)"
    )
    group = parser.add_mutually_exclusive_group()
    group.add_argument("--faults", action="store_true", help="inject F1, F2 and F3; needs root")
    group.add_argument("--offline", action="store_true", help="average in this process, without peers")
    parser.add_argument("--device", default="cpu", help="such as cuda (%(default)s)")
    parser.add_argument("--threads", type=int, default=1, help="boxes that train at a time (%(default)s)")
    parser.add_argument("--data-directory", type=Path, default=DATA_DIRECTORY, help="(%(default)s)")
    parser.add_argument("--pretrained-file", type=Path, help="the ResNet's model.safetensors (downloaded)")
    parser.set_defaults(scenario="ordinary", late_boxes=())
    parsed = parser.parse_args()
    if parsed.faults and parsed.rounds < MIN_FAULT_ROUND_COUNT:
        parser.error(f"--rounds is {parsed.rounds}, and --faults needs at least {MIN_FAULT_ROUND_COUNT}")
    run_command(run_benchmark, parsed)
