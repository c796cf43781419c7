"""The cluster commands, which run many peers on this machine."""

import asyncio
import signal
import time
from contextlib import suppress
from pathlib import Path
from typing import Annotated

import typer

from hubfleet.api.monitoring.diagnosis import format_count
from hubfleet.cli.common import JsonOption, TrainerOption, print_diagnostic, select_given_options
from hubfleet.cli.option_groups import SettingOptions, expand_option_groups
from hubfleet.cli.progress import JsonReporter, TextReporter
from hubfleet.cluster.local_fleet import FleetOptions, open_local_fleet
from hubfleet.cluster.monitor import FleetMonitor
from hubfleet.cluster.processes import ProcessGroup
from hubfleet.cluster.resources import check_resources
from hubfleet.cluster.share import find_share
from hubfleet.errors import ConfigurationError, HubfleetError
from hubfleet.provisioning.inventory import read_inventory
from hubfleet.provisioning.peer_directory import PeerDirectory
from hubfleet.service.signals import raise_interrupt_on_signal, run_until_signal
from hubfleet.training.loader import validate_trainer_spec

_DEFAULTS = FleetOptions()
_EXIT_POLL_SECONDS = 0.5

group = typer.Typer(no_args_is_help=True)


@group.command("up", short_help="Provision or resume a local fleet, and show its progress.")
@expand_option_groups
def run_local_fleet(
    settings: SettingOptions,
    peers: Annotated[int | None, typer.Option(help=f"Peer processes. [default: {_DEFAULTS.peers}]")] = None,
    sites: Annotated[
        int | None, typer.Option(help=f"Sites, of uneven size. [default: {_DEFAULTS.sites}]")
    ] = None,
    parameters: Annotated[
        int | None, typer.Option(min=1, help=f"Size of a built-in model. [default: {_DEFAULTS.parameters}]")
    ] = None,
    rounds: Annotated[
        int | None, typer.Option(min=1, help="Stop after this many further rounds. [default: until Ctrl-C]")
    ] = None,
    trainer: Annotated[
        str | None,
        typer.Option(metavar="SPEC", help="synthetic, noop or MODULE:FACTORY. [default: synthetic]"),
    ] = None,
    directory: Annotated[
        Path | None,
        typer.Option(metavar="DIR", help="Keep the fleet here, or resume the one here. [default: temporary]"),
    ] = None,
    seed: Annotated[int | None, typer.Option(min=0, help="Seed of the initial model. [default: 0]")] = None,
    as_json: JsonOption = False,
) -> None:
    """Provision or resume a local fleet, run one process per peer and show its progress."""
    given_options = select_given_options(locals(), FleetOptions.__struct_fields__) | settings.given_values
    raise_interrupt_on_signal()
    with open_local_fleet(directory, given_options) as fleet:
        reporter = JsonReporter() if as_json else TextReporter(fleet, is_temporary=directory is None)
        try:
            with ProcessGroup(
                fleet.peer_directories, fleet.options.trainer, fleet.log_directory
            ) as processes:
                processes.start_all()
                reporter.start()
                monitor = FleetMonitor(processes, reporter)
                start_round = None if fleet.is_resumed else 0
                is_interrupted = asyncio.run(
                    run_until_signal(monitor.run(start_round, rounds), has_blocking_output=True)
                )
        finally:
            reporter.finish()
    # Without --rounds, a signal is the ordinary way to stop.
    if is_interrupted and rounds is not None:
        raise typer.Exit(128 + signal.SIGINT)


@group.command("start", short_help="Run this machine's share of a provisioned fleet.")
def run_provisioned_peers(
    peer_directories: Annotated[list[Path] | None, typer.Argument(metavar="[PEER_DIRECTORY]...")] = None,
    inventory: Annotated[
        Path | None, typer.Option(help="Run the peers of this inventory whose address has --host.")
    ] = None,
    host: Annotated[str | None, typer.Option(help="This machine, as the inventory spells it.")] = None,
    fleet_directory: Annotated[
        Path | None, typer.Option(metavar="DIR", help="The directory that has their peers/NAME.")
    ] = None,
    trainer: TrainerOption = None,
    log_directory: Annotated[
        Path | None, typer.Option(metavar="DIR", help="Write NAME.log for each peer here. [default: stderr]")
    ] = None,
) -> None:
    """Run this machine's share of a provisioned fleet until SIGTERM or SIGINT."""
    if inventory and host and fleet_directory and not peer_directories:
        peer_directories = list(find_share(read_inventory(inventory), host, fleet_directory).values())
    elif inventory or host or fleet_directory or not peer_directories:
        raise ConfigurationError(
            "expected either peer directories, or all of --inventory, --host and --fleet-directory"
        )
    paths_by_name: dict[str, Path] = {}
    for path in peer_directories:
        name = PeerDirectory(path).config.name
        if name in paths_by_name:
            raise ConfigurationError(f"{paths_by_name[name]} and {path} are both peer {name}")
        paths_by_name[name] = path
    if trainer is not None:
        validate_trainer_spec(trainer)
    check_resources(len(paths_by_name), len(PeerDirectory(peer_directories[0]).read_initial_model()), None)
    raise_interrupt_on_signal()
    with suppress(KeyboardInterrupt), ProcessGroup(paths_by_name, trainer, log_directory) as processes:
        processes.start_all()
        print(f"Started {format_count(len(paths_by_name), 'peer')}.", flush=True)
        running_names = set(paths_by_name)
        while running_names:
            time.sleep(_EXIT_POLL_SECONDS)
            for name in sorted(running_names.difference(processes.list_running())):
                running_names.remove(name)
                print_diagnostic(f"warning: {processes.describe_exit(name)}")
        raise HubfleetError("every peer has exited")
