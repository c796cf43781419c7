"""The run command."""

from enum import StrEnum
from pathlib import Path
from typing import Annotated

import typer

from hubfleet.cli.common import TrainerOption
from hubfleet.service.process import run_peer


class LogLevel(StrEnum):
    DEBUG = "debug"
    INFO = "info"
    WARNING = "warning"
    ERROR = "error"


def run_in_foreground(
    peer_directory: Annotated[Path, typer.Argument(metavar="PEER_DIRECTORY")],
    trainer: TrainerOption = None,
    log_level: Annotated[LogLevel, typer.Option(help="The lowest level that is logged.")] = LogLevel.INFO,
) -> None:
    """Run one peer until SIGTERM or SIGINT. Without --trainer, updates arrive through the HTTP API."""
    run_peer(peer_directory, trainer, log_level=log_level.name)
