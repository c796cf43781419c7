"""The command line: python -m testbed run, calibrate and machines."""

import asyncio
import sys
import tempfile
from contextlib import nullcontext
from pathlib import Path
from typing import Annotated

import typer

from hubfleet.errors import ConfigurationError, HubfleetError
from hubfleet.service.signals import raise_interrupt_on_signal
from testbed.cli_common import OverridesOption, ScenarioArgument, SourceOption, print_json
from testbed.machines.cli import app as machines_app
from testbed.network.calibration import measure_link
from testbed.network.netns import find_unavailable_reason
from testbed.runner import run_scenario
from testbed.scenario import read_scenario

app = typer.Typer(add_completion=False, no_args_is_help=True, pretty_exceptions_enable=False)
app.add_typer(machines_app, name="machines")


@app.command("run")
def run_command(
    scenario_path: ScenarioArgument,
    overrides: OverridesOption = None,
    source_directory: SourceOption = None,
    directory: Annotated[
        Path | None, typer.Option(help="Keep the stores, logs, history and record in this new directory.")
    ] = None,
) -> None:
    """Run a scenario, and print the verdict and the measurements as JSON. Exits with 1 unless it passed."""
    scenario = read_scenario(scenario_path, overrides or ())
    if directory is not None:
        if directory.exists():
            raise ConfigurationError(f"--directory {directory} exists")
        directory.mkdir(parents=True)
    with nullcontext(directory) if directory else tempfile.TemporaryDirectory(prefix="testbed-") as path:
        result = run_scenario(scenario, Path(path).resolve(), source_directory)
    print_json(result)
    raise typer.Exit(0 if result["passed"] else 1)


@app.command("calibrate")
def calibrate_command(
    rate_mbit: Annotated[float, typer.Argument(min=0.1)],
    queue_seconds: Annotated[float, typer.Option(min=0.001)] = 0.1,
    duration: Annotated[float, typer.Option(min=0.1, help="Seconds of warm-up, and again of measuring.")] = 3,
) -> None:
    """Saturate a shaped link in each direction, and print the rates that it delivers."""
    if reason := find_unavailable_reason():
        raise ConfigurationError(reason)
    print_json([asyncio.run(measure_link(rate_mbit, way, queue_seconds, duration)) for way in ("up", "down")])


if __name__ == "__main__":
    raise_interrupt_on_signal()
    try:
        app()
    except HubfleetError as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(2 if isinstance(error, ConfigurationError) else 1)
