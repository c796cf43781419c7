"""Commands that open a peer directory: run and prepare-move."""

import os
from contextlib import closing
from enum import StrEnum
from pathlib import Path
from typing import Annotated, TypeAlias

import typer

from hubfleet.cli.common import TrainerOption
from hubfleet.consensus.state import STATE_PATH, mark_portable
from hubfleet.provisioning.peer_directory import PeerDirectory
from hubfleet.service.process import run_peer
from hubfleet.storage.local_disk import LocalDisk

PeerDirectoryArgument: TypeAlias = Annotated[Path, typer.Argument(metavar="PEER_DIRECTORY")]


class LogLevel(StrEnum):
    DEBUG = "debug"
    INFO = "info"
    WARNING = "warning"
    ERROR = "error"


def run_in_foreground(
    peer_directory: PeerDirectoryArgument,
    trainer: TrainerOption = None,
    log_level: Annotated[LogLevel, typer.Option(help="The lowest level that is logged.")] = LogLevel.INFO,
) -> None:
    """Run one peer until SIGTERM or SIGINT. Without --trainer, updates arrive through the HTTP API."""
    run_peer(peer_directory, trainer, log_level=log_level.name)


def prepare_move(peer_directory: PeerDirectoryArgument) -> None:
    """Let a stopped peer's directory be moved to another disk once without being fenced."""
    directory = PeerDirectory(peer_directory)
    name = directory.config.name  # Fails before LocalDisk creates data/ in a wrong directory.
    with directory.lock(), closing(LocalDisk(directory.data_path)) as disk:
        mark_portable(disk)
        if os.geteuid() == 0:  # The peer's user could not read a state file of root.
            owner = directory.data_path.stat()
            os.chown(directory.data_path / STATE_PATH, owner.st_uid, owner.st_gid, follow_symlinks=False)
    print(f"Move {peer_directory} now. Once {name} starts at the destination, any other copy is fenced.")
