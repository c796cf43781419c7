"""The commands under python -m testbed machines."""

import csv
import sys
from contextlib import suppress
from pathlib import Path
from typing import Annotated

import typer

from hubfleet.cluster.share import find_share, group_by_host
from hubfleet.provisioning.inventory import read_inventory
from promise_check.record import RECORD_NAME
from testbed.cli_common import OverridesOption, ScenarioArgument, SourceOption, print_json
from testbed.machines.collection import Collector
from testbed.machines.conditions import parse_partition
from testbed.machines.faults import validate_scenario
from testbed.machines.merge import read_records
from testbed.machines.network import join_management_network
from testbed.machines.provisioning import MAX_PORT, build_inventory, provision_shares
from testbed.machines.report import build_report
from testbed.machines.runner import run_share
from testbed.machines.tables import format_breakdown
from testbed.scenario import Scenario, read_scenario

_COLUMNS = ("name", "site", "address", "api_address", "uplink_mbit", "downlink_mbit", "outbound_only")

InventoryOption = Annotated[Path, typer.Option(help="The inventory of the whole fleet.")]
HostOption = Annotated[str, typer.Option(help="This machine's host, as the inventory's addresses spell it.")]
FleetOption = Annotated[Path, typer.Option(help="The directory that has this machine's peers/NAME.")]
RecordOption = Annotated[Path, typer.Option(help="This machine's record and logs. Not on the peers' disk.")]
RecordsArgument = Annotated[list[Path], typer.Argument(metavar="RECORD_DIRECTORY...")]
PartitionsOption = Annotated[
    list[str] | None,
    typer.Option("--partition", metavar="START,END,HOST,...", help="In Unix times. Repeatable."),
]

app = typer.Typer(no_args_is_help=True, help="Run one fleet on several machines.")


def _read_scenario(path: Path, overrides: list[str] | None) -> Scenario:
    scenario = read_scenario(path, overrides or ())
    validate_scenario(scenario)
    return scenario


@app.command("inventory")
def print_inventory(
    scenario_path: ScenarioArgument,
    hosts: Annotated[list[str], typer.Argument(metavar="HOST...")],
    first_port: Annotated[int, typer.Option(min=1, max=MAX_PORT, help="Each peer takes two ports.")] = 8000,
    group_size: Annotated[
        int | None, typer.Option(min=1, help="No site spans two groups of this many consecutive hosts.")
    ] = None,
    overrides: OverridesOption = None,
) -> None:
    """Print an inventory that spreads the scenario's sites evenly over the hosts."""
    rows = build_inventory(_read_scenario(scenario_path, overrides), hosts, first_port, group_size)
    csv.writer(sys.stdout).writerows([_COLUMNS, *([getattr(row, c) for c in _COLUMNS] for row in rows)])


@app.command("provision")
def provision_fleet(
    scenario_path: ScenarioArgument,
    inventory: InventoryOption,
    output_directory: Annotated[Path, typer.Option(help="Where to write the fleet. Missing or empty.")],
    source_directory: SourceOption = None,
    overrides: OverridesOption = None,
) -> None:
    """Create the fleet, and print the path of each host's archive."""
    scenario = _read_scenario(scenario_path, overrides)
    print(
        *provision_shares(scenario, read_inventory(inventory), output_directory, source_directory), sep="\n"
    )


@app.command("run")
def run_machine(
    scenario_path: ScenarioArgument,
    inventory: InventoryOption,
    host: HostOption,
    fleet_directory: FleetOption,
    record_directory: RecordOption,
    source_directory: SourceOption = None,
    overrides: OverridesOption = None,
) -> None:
    """Run and record this machine's peers until SIGTERM or SIGINT. Repeat it after an outage."""
    scenario = _read_scenario(scenario_path, overrides)
    with suppress(KeyboardInterrupt):
        run_share(
            scenario, read_inventory(inventory), host, fleet_directory, record_directory, source_directory
        )


@app.command("collect")
def collect_machine(
    scenario_path: ScenarioArgument,
    inventory: InventoryOption,
    host: HostOption,
    fleet_directory: FleetOption,
    record_directory: RecordOption,
    last_round: Annotated[
        int | None,
        typer.Option(min=1, help="The same on every machine.", show_default="the scenario's last round"),
    ] = None,
    overrides: OverridesOption = None,
) -> None:
    """Wait for the last round, and add the final answers of this machine's running peers to its record."""
    scenario, rows = _read_scenario(scenario_path, overrides), read_inventory(inventory)
    last_round = last_round or scenario.load.warm_up_round_count + scenario.load.round_count
    share = find_share(rows, host, fleet_directory)
    rates = {row.name: row.downlink_mbit or 0 for row in rows if row.name in share}
    readers = [name for name, rate in rates.items() if rate == max(rates.values())]
    join_management_network(scenario, fleet_directory)
    collector = Collector(scenario, share, readers, last_round)
    hosts = list(group_by_host(rows))
    collection = collector.collect(record_directory, hosts.index(host), len(hosts))
    print(f"Collected {len(collection.final_states)} update states and {len(collection.rounds)} rounds.")


@app.command("check")
def check_records(
    scenario_path: ScenarioArgument,
    record_directories: RecordsArgument,
    inventory: InventoryOption,
    partitions: PartitionsOption = None,
    directory: Annotated[
        Path | None,
        typer.Option(exists=True, file_okay=False, help=f"Write the merged {RECORD_NAME} to this directory."),
    ] = None,
    overrides: OverridesOption = None,
) -> None:
    """Merge the records, and print the verdict and the measurements as JSON. Exits with 1 unless it passed."""
    scenario, rows = _read_scenario(scenario_path, overrides), read_inventory(inventory)
    parsed_partitions = [parse_partition(text) for text in partitions or ()]
    records, record_path = read_records(rows, record_directories), directory and directory / RECORD_NAME
    report = build_report(scenario, rows, records, parsed_partitions, record_path)
    print_json(report)
    raise typer.Exit(0 if report["passed"] else 1)


@app.command("phases")
def print_phases(
    scenario_path: ScenarioArgument,
    record_directories: RecordsArgument,
    inventory: InventoryOption,
    first_round: Annotated[
        int | None, typer.Option(min=1, show_default="the first after the warm-up")
    ] = None,
    last_round: Annotated[int | None, typer.Option(min=1, show_default="the last collected")] = None,
    partitions: PartitionsOption = None,
    overrides: OverridesOption = None,
) -> None:
    """Print as Markdown where the time of these rounds went, beside the limit of the hardware."""
    scenario, rows = _read_scenario(scenario_path, overrides), read_inventory(inventory)
    parsed_partitions = [parse_partition(text) for text in partitions or ()]
    records = read_records(rows, record_directories)
    first_round = first_round or scenario.load.warm_up_round_count + 1
    rounds = range(first_round, (last_round or records[0].collection.last_round) + 1)
    print(format_breakdown(scenario, rows, records, parsed_partitions, rounds))
