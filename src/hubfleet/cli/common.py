"""Options and output that several commands share."""

import contextlib
import sys
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Annotated, Any, TypeAlias

import msgspec
import typer

PEER_DIRECTORY_VARIABLE = "HUBFLEET_PEER_DIRECTORY"

PeerDirectoryOption: TypeAlias = Annotated[
    Path,
    typer.Option(
        "--peer-directory",
        envvar=PEER_DIRECTORY_VARIABLE,
        metavar="DIR",
        help="The directory of the peer to query, which gives its API address and token.",
    ),
]
JsonOption: TypeAlias = Annotated[bool, typer.Option("--json", help="Print one JSON object per line.")]
TrainerOption: TypeAlias = Annotated[
    str | None, typer.Option("--trainer", metavar="SPEC", help="synthetic, noop or MODULE:FACTORY.")
]


def select_given_options(arguments: Mapping[str, Any], names: Iterable[str]) -> dict[str, Any]:
    """Return those of a command's arguments, its locals(), that are in names and that the user has given."""
    return {name: arguments[name] for name in names if arguments.get(name) is not None}


def print_json(value: object) -> None:
    print(msgspec.json.encode(value).decode(), flush=True)


def print_table(rows: Iterable[Sequence[object]]) -> None:
    """Print left-aligned columns. None is shown as a dash, and no cell is wrapped or truncated."""
    cells = [["-" if value is None else escape_text(str(value)) for value in row] for row in rows]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    for row in cells:
        print("  ".join(map(str.ljust, row, widths)).rstrip())


def escape_text(text: str) -> str:
    """Replace control characters, which a terminal would interpret, by their escape sequences."""
    return "".join(character if character.isprintable() else repr(character)[1:-1] for character in text)


def format_metrics(metrics: Mapping[str, float]) -> str:
    return "  ".join(f"{escape_text(name)} {value:.4f}" for name, value in sorted(metrics.items()))


def print_diagnostic(message: str) -> None:
    """Print message to stderr. A write error, as on a full disk, must not interrupt the command."""
    with contextlib.suppress(OSError):
        print(message, file=sys.stderr, flush=True)


def print_warning(warning: str) -> None:
    print_diagnostic(f"Warning: {warning}.")
