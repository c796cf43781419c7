"""The arguments and the output format that the testbed's commands share."""

import json
from pathlib import Path
from typing import Annotated

import msgspec
import typer

ScenarioArgument = Annotated[Path, typer.Argument(metavar="SCENARIO")]
OverridesOption = Annotated[
    list[str] | None, typer.Option("--set", help="KEY=VALUE, such as faults.0.action=pause. Repeatable.")
]
SourceOption = Annotated[
    Path | None, typer.Option(help="Run the peers from this src directory of another checkout.")
]


def print_json(value: object) -> None:
    rounded = json.loads(msgspec.json.encode(value), parse_float=lambda text: round(float(text), 4))
    print(json.dumps(rounded, indent=2))
