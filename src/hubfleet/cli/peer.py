"""The run command."""

import asyncio
from enum import StrEnum
from pathlib import Path
from typing import Annotated

import typer

from hubfleet.cli.common import TrainerOption
from hubfleet.service.process import check_peer, run_peer
from hubfleet.service.releases import VERSION


class LogLevel(StrEnum):
    DEBUG = "debug"
    INFO = "info"
    WARNING = "warning"
    ERROR = "error"


def run_in_foreground(
    peer_directory: Annotated[Path, typer.Argument(metavar="PEER_DIRECTORY")],
    trainer: TrainerOption = None,
    log_level: Annotated[LogLevel, typer.Option(help="The lowest level that is logged.")] = LogLevel.INFO,
    releases_directory: Annotated[
        Path | None,
        typer.Option(
            envvar="HUBFLEET_RELEASES_DIRECTORY",
            metavar="DIR",
            help="Has a virtual environment VERSION/ for each later release.",
            show_default="PEER_DIRECTORY/releases",
        ),
    ] = None,
    is_check: Annotated[
        bool, typer.Option("--check", help="Only check that this release could start, and print its version.")
    ] = False,
) -> None:
    """Run one peer until SIGTERM or SIGINT. Without --trainer, updates arrive through the HTTP API."""
    if is_check:
        asyncio.run(check_peer(peer_directory, trainer))
        print(VERSION)
    else:
        run_peer(peer_directory, trainer, log_level=log_level.name, releases_directory=releases_directory)
