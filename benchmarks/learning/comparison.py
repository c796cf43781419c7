"""Compare the fleet's accuracy and defect recall with centralized federated averaging.

    python -m benchmarks.learning.comparison results --plot journal/learning.png

Each curve is written to RESULT_DIRECTORY/METHOD-SEED.json, and one that exists is not computed again. The
last line on stdout is the result as JSON. The exit status is 1 if a run is wrong or misses its tolerance.
"""

import argparse
import json
import sys
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from benchmarks.learning.fleet_run import run_fleet
from benchmarks.learning.load import count_rounds, create_process_pool
from benchmarks.learning.options import create_parser, read_seeded_scenario, run_command
from benchmarks.learning.references import REFERENCES
from benchmarks.learning.task import METRICS, Scores, Task, convert_to_percent, subtract_scores

TOLERANCE_POINTS = {"fleet": 0.5, "fleet_with_faults": 1.0}
"""For each method that runs on real processes, which is also the name of its scenario."""
METHODS = (*REFERENCES, *TOLERANCE_POINTS)


def compare_curves(curve: Sequence[Scores], reference: Sequence[Scores]) -> dict[str, Any]:
    """Return the last round's scores in percent, and their differences from reference in points."""
    differences = [subtract_scores(a, b) for a, b in zip(curve, reference, strict=True)]
    return {
        "percent": convert_to_percent(curve[-1]),
        "difference": differences[-1],
        "largest_difference_of_any_round": {
            name: max((d[name] for d in differences), key=abs) for name in METRICS
        },
    }


def summarize_results(results: Mapping[tuple[str, int], dict[str, Any]]) -> dict[str, Any]:
    rows = []
    for (method, seed), result in results.items():
        row = {"method": method, "seed": seed}
        row |= compare_curves(result["curve"], results["centralized", seed]["curve"])
        if method in TOLERANCE_POINTS:
            row["is_within_tolerance"] = max(map(abs, row["difference"].values())) <= TOLERANCE_POINTS[method]
        rows.append(
            row | {key: value for key, value in result.items() if key not in ("curve", "update_counts")}
        )
    return {"passed": all(row.get("is_within_tolerance", True) for row in rows), "runs": rows}


def run_comparison(arguments: argparse.Namespace) -> dict[str, Any]:
    directory: Path = arguments.result_directory
    directory.mkdir(parents=True, exist_ok=True)
    methods = dict.fromkeys(["centralized", *arguments.methods])
    paths = {(m, seed): directory / f"{m}-{seed}.json" for m in methods for seed in arguments.seeds}
    missing, prefix = [], "small_" if arguments.small else ""
    options = {"overrides": arguments.overrides, "is_small": arguments.small}
    for (method, seed), path in paths.items():
        if not path.exists():
            missing.append((method, seed))
        elif not options.items() <= json.loads(path.read_bytes()).items():
            sys.exit(f"{path} was computed with other --set or --small options; use another result directory")

    def write_result(key: tuple[str, int], result: Mapping[str, Any]) -> None:
        paths[key].write_text(json.dumps({**options, **result}))

    with create_process_pool() as pool:
        futures = {}
        for method, seed in missing:
            if method in REFERENCES:
                scenario = read_seeded_scenario(f"{prefix}fleet", seed, arguments.overrides)
                task = Task.from_scenario(scenario)
                futures[method, seed] = pool.submit(REFERENCES[method], task, count_rounds(scenario))
        for key, future in futures.items():
            write_result(key, {"curve": future.result()})
    for method, seed in missing:
        if method not in REFERENCES:
            print(f"{method}, seed {seed}", file=sys.stderr, flush=True)
            scenario = read_seeded_scenario(prefix + method, seed, arguments.overrides)
            write_result((method, seed), run_fleet(scenario).summary)

    results = {key: json.loads(path.read_bytes()) for key, path in paths.items()}
    if arguments.plot:
        from benchmarks.learning.plot import plot_curves  # matplotlib is optional.

        plot_curves(results, arguments.plot)
    return summarize_results(results)


if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("result_directory", type=Path)
    parser.add_argument("--methods", nargs="+", choices=METHODS, default=METHODS, help="(all)")
    parser.add_argument("--small", action="store_true", help="24 peers for 200 rounds, not 200 for 60")
    parser.add_argument("--plot", type=Path, help="write the curves to this image file; needs matplotlib")
    run_command(run_comparison, parser.parse_args())
