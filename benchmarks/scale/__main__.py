"""The command line: simulate one run, or summarize result files."""

import json
import sys
from pathlib import Path
from typing import Annotated

import typer

from benchmarks.scale.outages import FAULT_NAMES
from benchmarks.scale.results import Parameters, RunResult, read_result
from benchmarks.scale.run import HEALED_ROUND_COUNT, Run
from benchmarks.scale.summary import summarize_results

DEFAULTS = Parameters()

app = typer.Typer(add_completion=False, pretty_exceptions_enable=False, help="Simulated large fleets.")


@app.command("run")
def run_fleet(
    output: Annotated[Path, typer.Argument(help="The result file. The timeline goes beside it, as .log.")],
    sites: Annotated[Path, typer.Option(exists=True, dir_okay=False)] = Path(DEFAULTS.sites_file),
    peers: Annotated[int | None, typer.Option(min=10, help="Repeat or cut off the sites to this.")] = None,
    max_site_size: Annotated[int | None, typer.Option(min=1, help="Keep this many peers per site.")] = None,
    rounds: Annotated[
        int, typer.Option(min=HEALED_ROUND_COUNT, help="Measured rounds. One warm-up round precedes them.")
    ] = DEFAULTS.round_count,
    seed: int = DEFAULTS.seed,
    model_bytes: Annotated[float, typer.Option(min=1e6)] = DEFAULTS.model_bytes,
    round_period: Annotated[float, typer.Option(min=0)] = DEFAULTS.round_period,
    heartbeat: Annotated[float, typer.Option(min=0.1)] = DEFAULTS.heartbeat_interval,
    request_factor: Annotated[
        int, typer.Option(min=1, help="Multiplies block, piece and chunk sizes.")
    ] = DEFAULTS.request_factor,
    training_time: Annotated[float, typer.Option(min=0)] = DEFAULTS.training_time,
    fault: Annotated[list[str] | None, typer.Option(help="F1, F2 or F3. May be repeated.")] = None,
    daily_outages: Annotated[bool, typer.Option(help="Random power losses and link drops.")] = False,
    dense_outages: Annotated[bool, typer.Option(help="Interrupt the slowest sites' downloads.")] = False,
    message_types: Annotated[bool, typer.Option(help="Count the messages of each type.")] = False,
    time_limit: Annotated[
        float | None, typer.Option(min=1, help="Seconds of wall time. Stops without the audit.")
    ] = None,
) -> None:
    """Simulate one run and print its summary. Exits with 1 after a violation."""
    if unknown := set(fault or ()) - set(FAULT_NAMES):
        raise typer.BadParameter(
            f"expected one of {FAULT_NAMES}, got {sorted(unknown)}", param_hint="--fault"
        )
    parameters = Parameters(
        sites_file=str(sites),
        peer_count=peers,
        max_site_size=max_site_size,
        round_count=rounds,
        seed=seed,
        model_bytes=model_bytes,
        round_period=round_period,
        heartbeat_interval=heartbeat,
        request_factor=request_factor,
        training_time=training_time,
        faults=tuple(fault or ()),
        has_daily_outages=daily_outages,
        has_dense_outages=dense_outages,
        time_limit=time_limit,
        counts_message_types=message_types,
    )
    output.parent.mkdir(parents=True, exist_ok=True)
    with output.with_suffix(".log").open("w", buffering=1) as timeline:
        _print_summary([Run(parameters, output, timeline).execute()])


@app.command("summarize")
def summarize_files(paths: Annotated[list[Path], typer.Argument(exists=True, dir_okay=False)]) -> None:
    """Print the pooled figures of result files, finished or not. Exits with 1 if any has a violation."""
    _print_summary([read_result(path) for path in paths])


def _print_summary(results: list[RunResult]) -> None:
    try:
        summary = summarize_results(results)
    except ValueError as error:
        sys.exit(f"error: {error}")
    lines = (f"  {json.dumps(name)}: {json.dumps(value)}" for name, value in summary.items())
    print("{\n" + ",\n".join(lines) + "\n}")
    raise typer.Exit(int(any(result.violation_counts for result in results)))


if __name__ == "__main__":
    app()
