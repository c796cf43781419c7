"""Measure the effect of stale updates on the synthetic task.

    python -m benchmarks.learning.staleness site     a site returns after 250 rounds, on real processes
    python -m benchmarks.learning.staleness sweep    staleness and share of stale peers, in one process

The last line on stdout is the result as JSON. Scores are in percent, and their differences in points.
"""

import argparse
from collections.abc import Sequence
from typing import Any

from benchmarks.learning.fleet_run import run_fleet
from benchmarks.learning.load import create_process_pool
from benchmarks.learning.options import create_parser, read_seeded_scenario, run_command
from benchmarks.learning.references import run_federated_averaging
from benchmarks.learning.task import Scores, Task, Vector, convert_to_percent, subtract_scores
from testbed.scenario import Scenario
from testbed.verification import VerificationError

SCENARIO_NAME = "returning_site"


def measure_return(
    task: Task, vectors: dict[int, Vector], round_number: int, keys: Sequence[tuple[str, int]]
) -> dict[str, Scores]:
    """Return the effect of the stale updates among keys: the round with them, minus the round without.

    without_discount is the effect that they would have with the weight of a fresh update.
    """
    fresh_keys = [key for key in keys if key[1] == round_number - 1]
    reference = task.evaluate_vector(task.compute_round(vectors, round_number, fresh_keys))
    return {
        name: subtract_scores(
            task.evaluate_vector(task.compute_round(vectors, round_number, keys, exponent)), reference
        )
        for name, exponent in (("effect", 0.5), ("without_discount", 0.0))
    }


def measure_returning_site(scenario: Scenario) -> dict[str, Any]:
    (fault,) = scenario.faults
    run = run_fleet(scenario, {fault.round - 1: 2 * fault.delay})
    returns = []
    for view in run.views[1:]:
        stalenesses = [view.round - 1 - update.base_round for update in view.updates]
        if late := [staleness for staleness in stalenesses if staleness >= fault.duration_round_count]:
            keys = [(update.peer, update.base_round) for update in view.updates]
            effects = measure_return(run.task, run.vectors, view.round, keys)
            returns.append({"round": view.round, "update_count": len(keys), "stalenesses": late, **effects})
    expected_count = run.summary["faults"][0]["peer_count"]
    if (count := sum(len(row["stalenesses"]) for row in returns)) != expected_count:
        raise VerificationError(
            f"{count} updates of the returning site were included, expected {expected_count}"
        )
    curve, summary = run.summary.pop("curve"), run.summary
    del summary["update_counts"]
    centralized = run_federated_averaging(run.task, run.task.peers, run.views[-1].round)
    numbers = (returns[0]["round"] - 1, returns[-1]["round"], run.views[-1].round)
    return {
        "seed": scenario.seed,
        **summary,
        "returns": returns,
        "percent": {number: convert_to_percent(curve[number]) for number in numbers},
        "difference_from_centralized": {
            number: subtract_scores(curve[number], run.task.evaluate_vector(centralized[number]))
            for number in numbers
        },
    }


def measure_lag(task: Task, stale_peers: Sequence[str], staleness: int, round_count: int) -> Vector:
    """Return the last model if every update of stale_peers is included staleness rounds late.

    As in a peer, they train again only once their update is included.
    """
    vectors = {0: task.initial_vector}
    for number in range(1, round_count + 1):
        keys = [(peer, number - 1) for peer in task.peers if peer not in stale_peers]
        if number % (staleness + 1) == 0:
            keys += [(peer, number - 1 - staleness) for peer in stale_peers]
        vectors[number] = task.compute_round(vectors, number, keys)
    return vectors[round_count]


def sweep_share(
    scenario: Scenario, site_count: int, stalenesses: Sequence[int], round_count: int
) -> list[dict]:
    """The peers of the first site_count sites return once after each staleness, or lag by it throughout."""
    task, base_round = Task.from_scenario(scenario), scenario.faults[0].round - 1
    stale_peers = [peer for peers in list(task.peers_by_site.values())[:site_count] for peer in peers]
    other_peers = [peer for peer in task.peers if peer not in stale_peers]
    vectors = run_federated_averaging(task, task.peers, max(round_count, base_round))
    reference = task.evaluate_vector(vectors[round_count])
    for number in range(base_round + 1, base_round + max(stalenesses) + 1):
        vectors[number] = task.compute_round(vectors, number, [(peer, number - 1) for peer in other_peers])
    rows = []
    for staleness in stalenesses:
        keys = [(p, base_round if p in stale_peers else base_round + staleness) for p in task.peers]
        lag_scores = task.evaluate_vector(measure_lag(task, stale_peers, staleness, round_count))
        rows.append(
            {
                "seed": scenario.seed,
                "stale_share": len(stale_peers) / len(task.peers),
                "staleness": staleness,
                "return": measure_return(task, vectors, base_round + staleness + 1, keys),
                "lag": subtract_scores(lag_scores, reference),
            }
        )
    return rows


def run_benchmark(arguments: argparse.Namespace) -> dict[str, Any]:
    scenarios = [read_seeded_scenario(SCENARIO_NAME, seed, arguments.overrides) for seed in arguments.seeds]
    if arguments.mode == "site":
        return {"runs": list(map(measure_returning_site, scenarios))}
    with create_process_pool() as pool:
        futures = [
            pool.submit(sweep_share, scenario, site_count, arguments.stalenesses, arguments.rounds)
            for scenario in scenarios
            for site_count in arguments.site_counts
        ]
        return {"runs": [row for future in futures for row in future.result()]}


if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("mode", choices=("site", "sweep"))
    parser.add_argument(
        "--stalenesses", nargs="+", type=int, default=[1, 4, 16, 64, 250], help="of the sweep"
    )
    parser.add_argument("--site-counts", nargs="+", type=int, default=[1, 2], help="stale sites of the sweep")
    parser.add_argument("--rounds", type=int, default=60, help="of the sweep's runs with a lag (%(default)s)")
    run_command(run_benchmark, parser.parse_args())
