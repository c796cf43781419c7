"""The command line: run a range of random seeds or the table of scenarios, or replay one run."""

import itertools
import os
import re
import statistics
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, as_completed
from functools import partial
from typing import Annotated

import typer
from threadpoolctl import threadpool_limits

from simulator.deadlines.runner import run_deadline_seed
from simulator.faults.injector import list_fault_names
from simulator.runner import CHANGE_PROBABILITY, MAINTENANCE_PROBABILITY, SeedResult, run_seed
from simulator.scenarios.known_failures import KNOWN_FAILURES
from simulator.scenarios.runner import ScenarioResult, run_scenario, summarize_results
from simulator.scenarios.table import SCENARIOS

MAX_VIOLATION_CHARACTERS = 300
MIN_PEER_COUNT = 4

app = typer.Typer(add_completion=False, pretty_exceptions_enable=False, help="The hubfleet simulator.")
PeersOption = Annotated[str, typer.Option(help="The fleet size, as MIN:MAX with both included.")]
ChangesOption = Annotated[
    float, typer.Option(min=0, max=1, help="The share of seeds with roster and settings changes.")
]
MaintenanceOption = Annotated[
    float, typer.Option(min=0, max=1, help="The share of those that also renew keys and prune rounds.")
]
BlackHolesOption = Annotated[
    bool, typer.Option("--black-holes", help="Add paths that drop only large frames.")
]
OnlyOption = Annotated[str, typer.Option(metavar="NAME,...", help="Start only these faults.")]


@app.command("run")
def run_seeds(
    seeds: Annotated[str, typer.Option(help="FIRST:END, with END excluded.")] = "0:100",
    jobs: Annotated[int, typer.Option(min=1, help="The number of processes.")] = os.cpu_count() or 1,
    peers: PeersOption = "5:50",
    changes: ChangesOption = CHANGE_PROBABILITY,
    maintenance: MaintenanceOption = MAINTENANCE_PROBABILITY,
    black_holes: BlackHolesOption = False,
    only: OnlyOption = "",
) -> None:
    """Run many seeds, print each violation and a summary, and exit with 1 if there was a violation."""
    seed_range = _parse_seed_range(seeds)
    run_one_seed = partial(
        run_seed,
        peer_range=_parse_peer_range(peers),
        change_probability=changes,
        maintenance_probability=maintenance,
        has_black_holes=black_holes,
        fault_names=_parse_fault_names(only),
    )
    start_time = time.monotonic()
    results = []
    with ProcessPoolExecutor(jobs, initializer=threadpool_limits, initargs=(1,)) as executor:
        for result in executor.map(run_one_seed, seed_range):
            results.append(result)
            if result.violation:
                violation = result.violation[:MAX_VIOLATION_CHARACTERS]
                print(f"seed {result.seed} ({result.peer_count} peers): {violation}", flush=True)
    _print_summary(results)
    print(f"wall time: {time.monotonic() - start_time:.0f} s")
    raise typer.Exit(int(any(result.violation for result in results)))


@app.command("replay")
def replay_seed(
    seed: int,
    log: Annotated[bool, typer.Option("--log", help="Also print the peers' log lines.")] = False,
    peers: PeersOption = "5:50",
    changes: ChangesOption = CHANGE_PROBABILITY,
    maintenance: MaintenanceOption = MAINTENANCE_PROBABILITY,
    black_holes: BlackHolesOption = False,
    only: OnlyOption = "",
) -> None:
    """Run one seed, and print its timeline of faults and commits."""
    result = run_seed(
        seed,
        _parse_peer_range(peers),
        sys.stdout,
        log,
        changes,
        maintenance,
        black_holes,
        _parse_fault_names(only),
    )
    print(result.violation_traceback or "", end="")
    _print_summary([result])
    print(f"trace digest: {result.trace_digest}")
    print(result.violation or "no violation")
    raise typer.Exit(int(result.violation is not None))


@app.command("scenarios")
def run_scenarios(
    only: Annotated[str, typer.Option(metavar="PATTERN", help="A regular expression for the names.")] = "",
    seeds: Annotated[str, typer.Option(help="FIRST:END. By default, each scenario's seed in pytest.")] = "",
    jobs: Annotated[int, typer.Option(min=1, help="The number of processes.")] = os.cpu_count() or 1,
) -> None:
    """Run the table of scenarios, and exit with 1 if one fails that is no known failure."""
    seed_range = _parse_seed_range(seeds) if seeds else None
    seeds_by_name = {name: seed_range or [SCENARIOS[name].test_seed] for name in _match_scenarios(only)}
    runs = [(name, seed) for name, seed_list in seeds_by_name.items() for seed in seed_list]
    name_width = max(map(len, seeds_by_name))
    start_time, cpu_seconds, failed_names = time.monotonic(), 0.0, set()
    with ProcessPoolExecutor(jobs, initializer=threadpool_limits, initargs=(1,)) as executor:
        all_results = executor.map(_run_named_scenario, *zip(*runs, strict=True))
        for name, seed_list in seeds_by_name.items():
            results = list(itertools.islice(all_results, len(seed_list)))
            cpu_seconds += sum(result.cpu_seconds for result in results)
            if any(result.failures for result in results):
                failed_names.add(name)
            suffix = "  (known failure)" if name in KNOWN_FAILURES else ""
            print(f"{name:<{name_width}} {summarize_results(results)}{suffix}", flush=True)
    print(
        f"scenarios: {len(seeds_by_name)}, failed: {len(failed_names)}, "
        f"of which known: {len(failed_names & KNOWN_FAILURES)}, "
        f"CPU: {cpu_seconds:.0f} s, wall time: {time.monotonic() - start_time:.0f} s"
    )
    raise typer.Exit(int(bool(failed_names - KNOWN_FAILURES)))


@app.command("replay-scenario")
def replay_scenario(
    name: str,
    seed: int,
    log: Annotated[bool, typer.Option("--log", help="Also print the peers' log lines.")] = False,
) -> None:
    """Run one scenario with one seed, and print its steps, faults, commits and measurements."""
    if name not in SCENARIOS:
        similar_names = ", ".join(_match_scenarios(re.escape(name)))
        raise typer.BadParameter(f"{name!r} is no scenario; these contain it: {similar_names}")
    result = run_scenario(SCENARIOS[name], seed, sys.stdout, log)
    print("\n".join(result.failures) or "passed")
    raise typer.Exit(int(bool(result.failures)))


@app.command("deadlines")
def run_deadline_seeds(
    seeds: Annotated[str, typer.Option(help="FIRST:END, with END excluded.")] = "0:100",
    jobs: Annotated[int, typer.Option(min=1, help="The number of processes.")] = os.cpu_count() or 1,
) -> None:
    """Run fleets with slow links for which `init` gives no warning, and exit with 1 if one misses P4 or P5."""
    results = []
    with ProcessPoolExecutor(jobs, initializer=threadpool_limits, initargs=(1,)) as executor:
        futures = [executor.submit(run_deadline_seed, seed) for seed in _parse_seed_range(seeds)]
        for future in as_completed(futures):
            results.append(future.result())
            print(str(results[-1])[: 2 * MAX_VIOLATION_CHARACTERS], flush=True)
    failed_count = sum(result.violation is not None for result in results)
    print(
        f"seeds: {len(results)}, failed: {failed_count}, "
        f"longest lag: {max(result.max_lag for result in results):.0f} s, "
        f"longest commit gap: {max(result.longest_commit_gap for result in results):.0f} s, "
        f"CPU: {sum(result.cpu_seconds for result in results):.0f} s"
    )
    raise typer.Exit(int(failed_count > 0))


@app.command("replay-deadlines")
def replay_deadline_seed(
    seed: int, log: Annotated[bool, typer.Option("--log", help="Also print the peers' log lines.")] = False
) -> None:
    """Run one seed of `deadlines`, and print its timeline of faults, commands and commits."""
    print(result := run_deadline_seed(seed, sys.stdout, log))
    raise typer.Exit(int(result.violation is not None))


def _run_named_scenario(name: str, seed: int) -> ScenarioResult:
    return run_scenario(SCENARIOS[name], seed)


def _match_scenarios(pattern: str) -> list[str]:
    try:
        names = list(filter(re.compile(pattern).search, SCENARIOS))
    except re.error as error:
        raise typer.BadParameter(f"{pattern!r} is no regular expression: {error}") from error
    if not names:
        raise typer.BadParameter(f"{pattern!r} matches no scenario")
    return names


def _parse_seed_range(text: str) -> range:
    seed_range = range(*_parse_range(text, "--seeds"))
    if not seed_range:
        raise typer.BadParameter(f"{text!r} is an empty range", param_hint="--seeds")
    return seed_range


def _parse_range(text: str, option: str) -> tuple[int, int]:
    first, _, second = text.partition(":")
    if not (first.isdecimal() and second.isdecimal()):
        raise typer.BadParameter(f"expected two integers as A:B, got {text!r}", param_hint=option)
    return int(first), int(second)


def _parse_peer_range(text: str) -> tuple[int, int]:
    minimum, maximum = _parse_range(text, "--peers")
    if not MIN_PEER_COUNT <= minimum <= maximum:
        raise typer.BadParameter(
            f"expected {MIN_PEER_COUNT} <= MIN <= MAX, got {text!r}", param_hint="--peers"
        )
    return minimum, maximum


def _parse_fault_names(text: str) -> list[str]:
    names, known_names = text.split(",") if text else [], list_fault_names()
    for name in names:
        if name not in known_names:
            raise typer.BadParameter(f"{name!r} is none of {', '.join(known_names)}", param_hint="--only")
    return names


def _print_summary(results: list[SeedResult]) -> None:
    checkers = Counter(result.violation.split()[0].rstrip(":") for result in results if result.violation)
    cpu_times = [result.cpu_seconds for result in results]
    print(f"seeds: {len(results)}, failed: {checkers.total()} {dict(checkers) or ''}")
    print(
        f"rounds: {sum(result.round_count for result in results)}, "
        f"faults: {sum(len(result.faults) for result in results)}, "
        f"roster changes: {sum(result.change_count for result in results)}, "
        f"pruned rounds: {sum(result.pruned_round_count for result in results)}, "
        f"renewed peers: {sum(result.renewed_peer_count for result in results)}, "
        f"acknowledged updates: {sum(result.acknowledged_update_count for result in results)}, "
        f"of which included: {sum(result.included_update_count for result in results)}"
    )
    slowest = max(results, key=lambda result: result.longest_commit_gap)
    print(
        f"longest commit gap with a connected majority: {slowest.longest_commit_gap:.1f} s (seed {slowest.seed})"
    )
    print(
        f"virtual time: {sum(result.virtual_seconds for result in results):.0f} s, CPU per seed: "
        f"mean {statistics.mean(cpu_times):.2f} s, median {statistics.median(cpu_times):.2f} s, "
        f"max {max(cpu_times):.2f} s"
    )


if __name__ == "__main__":
    app()
