"""Compare the final scores of two sets of runs, seed by seed.

    python -m benchmarks.learning.differences --reference exact-*.json --candidate compact-*.json

The files are results of benchmarks.learning.comparison or benchmarks.learning.precision. A score is the mean of the
last 10 rounds. The exit status is 1 if the accuracy of a seed differs by more than 0.3 points.
"""

import argparse
import json
import statistics
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from benchmarks.learning.options import run_command
from benchmarks.learning.task import Scores

FINAL_ROUND_COUNT = 10
TOLERANCE_POINTS = 0.3
SCALES = {"accuracy": 100, "defect_recall": 100, "loss": 1}


def compute_final_score(curve: Sequence[Scores], name: str) -> float:
    return SCALES[name] * statistics.fmean(scores[name] for scores in curve[-FINAL_ROUND_COUNT:])


def compare_runs(
    references: Sequence[Sequence[Scores]], candidates: Sequence[Sequence[Scores]]
) -> dict[str, Any]:
    """final_gain is the reference's score minus that of the rounds before, which shows whether it has levelled off."""
    result: dict[str, Any] = {}
    for name in filter(references[0][0].__contains__, SCALES):
        rows = []
        for reference, candidate in zip(references, candidates, strict=True):
            score, earlier_score = (
                compute_final_score(c, name) for c in (reference, reference[:-FINAL_ROUND_COUNT])
            )
            rows.append((score, compute_final_score(candidate, name) - score, score - earlier_score))
        columns = zip(("reference", "difference", "final_gain"), zip(*rows, strict=True), strict=True)
        result[name] = {key: [round(value, 4) for value in values] for key, values in columns}
        result[name]["mean_difference"] = round(statistics.fmean(result[name]["difference"]), 4)
    return {"passed": max(map(abs, result["accuracy"]["difference"])) <= TOLERANCE_POINTS, **result}


def compare_files(arguments: argparse.Namespace) -> dict[str, Any]:
    path_lists = arguments.reference, arguments.candidate
    return compare_runs(*([json.loads(path.read_bytes())["curve"] for path in paths] for paths in path_lists))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for option in ("--reference", "--candidate"):
        parser.add_argument(
            option, nargs="+", type=Path, required=True, help="one file per seed, in the same order"
        )
    parsed = parser.parse_args()
    if len(parsed.reference) != len(parsed.candidate):
        parser.error(
            f"--reference has {len(parsed.reference)} files, and --candidate has {len(parsed.candidate)}"
        )
    run_command(compare_files, parsed)
