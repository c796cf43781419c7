"""What the learning benchmarks' commands share."""

import argparse
import json
import sys
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from hubfleet.errors import HubfleetError
from hubfleet.service.limits import limit_blas_threads
from hubfleet.service.signals import raise_interrupt_on_signal
from testbed.scenario import Scenario, read_scenario
from testbed.verification import VerificationError

SCENARIO_DIRECTORY = Path(__file__).parent / "scenarios"


def create_parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3], help="(1 2 3)")
    parser.add_argument(
        "--set",
        action="append",
        default=[],
        dest="overrides",
        metavar="KEY=VALUE",
        help="override a key of the scenario, such as fleet.parameter_count=1000000; repeatable",
    )
    return parser


def read_seeded_scenario(name: str, seed: int, overrides: Sequence[str]) -> Scenario:
    return read_scenario(SCENARIO_DIRECTORY / f"{name}.toml", [*overrides, f"seed={seed}"])


def run_command(
    function: Callable[[argparse.Namespace], dict[str, Any]], arguments: argparse.Namespace
) -> None:
    """Print the result of function as JSON, and exit with 1 if it fails or the result has passed = false."""
    raise_interrupt_on_signal()
    limit_blas_threads()
    try:
        result = function(arguments)
    except (HubfleetError, VerificationError) as error:
        sys.exit(f"the benchmark failed: {error}")
    print(json.dumps(result))
    sys.exit(0 if result.get("passed", True) else 1)
