"""The entry point: registers the commands and turns errors into one line on stderr."""

import atexit
import logging
import os
import signal
import sys
from collections.abc import Container
from importlib import import_module
from typing import Annotated, NamedTuple

import typer

from hubfleet.cli.common import escape_text
from hubfleet.errors import HubfleetError
from hubfleet.runtime.shared_stderr import shared_stderr
from hubfleet.service.limits import BLAS_THREAD_VARIABLE


class Command(NamedTuple):
    module_name: str
    attribute_name: str
    """Of a function, or of a Typer with subcommands."""
    summary: str


COMMANDS = {
    "cluster": Command("cluster", "group", "Run many peers on this machine."),
    "init": Command("init", "init_fleet", "Provision a fleet from an inventory."),
    "run": Command("peer", "run_in_foreground", "Run one peer."),
    "start": Command("start", "start_fleet", "Found a fleet, or activate the new peers of a recovery."),
    "status": Command("status", "show_status", "Show what a peer and its fleet are doing."),
    "dashboard": Command("status", "print_dashboard_link", "Print the link to a peer's dashboard."),
    "rounds": Command("history", "list_rounds", "List committed rounds."),
    "sites": Command("sites", "list_sites", "Show each site's share, arrival times, WAN bytes and metrics."),
    "updates": Command("history", "list_updates", "List updates and their states."),
    "export": Command("history", "export_model", "Write a round's model as a safetensors file."),
    "tensors": Command("tensors", "list_tensors", "List the model's tensors, and which are statistics."),
    "model": Command("model", "group", "Choose the model that the boxes serve or train."),
    "config": Command("controls", "config_group", "Show or change the values that the trainers read."),
    "pause": Command("controls", "pause_fleet", "Stop training, without losing an update."),
    "resume": Command("controls", "resume_fleet", "Continue training."),
    "keys": Command("controls", "keys_group", "Issue or revoke keys that sign only pins and config."),
    "audit": Command("audit", "audit_fleet", "Check a live fleet against its promises."),
    "members": Command("members", "group", "Show or change the roster and the round settings."),
    "certificates": Command("certificates", "group", "Renew the members' keys."),
    "upgrade": Command("upgrade", "upgrade_fleet", "Switch every box to a release that is staged."),
    "prune": Command("prune", "prune_rounds", "Remove old rounds from every peer."),
    "restore-round": Command("restore", "restore_rounds", "Rebuild lost rounds from erasure-code symbols."),
    "recover": Command("recover", "recover_fleet", "Continue after a majority is lost."),
}


def _exit_before_start(signal_number: int, frame: object) -> None:
    """Stop a peer whose event loop handles no signals yet. An import in progress could swallow SystemExit."""
    logging.getLogger(__name__).info("stopped")
    shared_stderr.drain()
    os._exit(0)


def _discard_unwritable_stderr() -> None:
    """Python replaces the exit code by 120 if its own last flush of sys.stderr fails."""
    try:
        print(end="", file=sys.stderr, flush=True)
    except OSError:
        sys.stderr = None


def _open_closed_streams() -> None:
    """Otherwise a socket or a file of the store would get a standard descriptor, and receive its output."""
    for name in ("stdin", "stdout", "stderr"):
        if getattr(sys, name) is None:
            descriptor = os.open(os.devnull, os.O_RDWR)  # The lowest free one, which is that of the stream.
            os.set_inheritable(descriptor, True)
            setattr(sys, name, os.fdopen(descriptor, "r+", errors="backslashreplace", closefd=False))


def main() -> None:
    _open_closed_streams()
    atexit.register(_discard_unwritable_stderr)
    if sys.argv[1:2] == ["run"]:  # Before its imports, which take most of the start-up time.
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            signal.signal(signal_number, _exit_before_start)
            signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal_number])  # An upgrade blocks it for its exec.
    # OpenBLAS starts one thread per core when NumPy is imported, so the commands are imported after this.
    os.environ.setdefault(BLAS_THREAD_VARIABLE, "1")
    try:
        create_application(sys.argv[1:])(prog_name="hubfleet")
    except (HubfleetError, OSError) as error:
        sys.exit(f"hubfleet: error: {escape_text(str(error))}")
    except KeyboardInterrupt:
        sys.exit(128 + signal.SIGINT)


def create_application(loaded_names: Container[str] = COMMANDS) -> typer.Typer:
    """Import only the commands in loaded_names, to save start-up time. The others are only listed in --help."""
    typer.core.HAS_RICH = False  # Otherwise typer 0.20 escapes the brackets in plain help.
    application = typer.Typer(
        help="Peer-to-peer federated training through rotating hubs.",
        callback=_declare_options,
        no_args_is_help=True,
        add_completion=False,
        rich_markup_mode=None,
        pretty_exceptions_enable=False,
    )
    for name, command in COMMANDS.items():
        target: object = typer.Typer()
        if name in loaded_names:
            target = getattr(import_module(f"hubfleet.cli.{command.module_name}"), command.attribute_name)
        if isinstance(target, typer.Typer):
            application.add_typer(target, name=name, help=command.summary)
        else:
            assert callable(target)
            application.command(name, short_help=command.summary)(target)
    return application


def _print_version(is_requested: bool) -> None:
    if is_requested:
        from importlib.metadata import version

        from hubfleet.api.formats import FORMATS

        print(f"hubfleet {version('hubfleet')} ({FORMATS})")
        raise typer.Exit


def _declare_options(
    version: Annotated[
        bool, typer.Option("--version", callback=_print_version, help="Show the version and exit.")
    ] = False,
) -> None:
    pass
