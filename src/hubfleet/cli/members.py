"""The members commands: show the roster, and change it with the admin key."""

import dataclasses
from collections import defaultdict
from pathlib import Path
from typing import Annotated, TypeAlias

import msgspec
import typer

from hubfleet.api.admin_client import AdminClient
from hubfleet.cli.changes import OutputOption
from hubfleet.cli.common import (
    PEER_DIRECTORY_VARIABLE,
    JsonOption,
    PeerDirectoryOption,
    escape_text,
    print_json,
    print_table,
    print_warning,
    select_given_options,
)
from hubfleet.cli.disk_forecast import print_round_forecast
from hubfleet.cli.option_groups import SettingOptions, expand_option_groups
from hubfleet.cli.roster_operation import RemovalCommand, RosterCommand
from hubfleet.cli.roster_warnings import iterate_nat_warnings
from hubfleet.cli.tie_check import check_ties_before_compact
from hubfleet.errors import ConfigurationError
from hubfleet.provisioning.inventory import read_inventory
from hubfleet.provisioning.validation import SITE_COLUMNS, InventoryRow
from hubfleet.runtime.text import format_list
from hubfleet.upgrade.survey import ReleaseReport

SURVEY_SECONDS = 8.0
FLAG_LABELS = {True: "yes", False: "no", None: None}

NameArgument: TypeAlias = Annotated[str | None, typer.Argument(metavar="[NAME]", show_default=False)]
InventoryOption: TypeAlias = Annotated[
    Path | None, typer.Option(metavar="CSV", help="Many peers at once, in the format of `init`.")
]
SiteOption: TypeAlias = Annotated[str | None, typer.Option(metavar="NAME")]
AddressOption: TypeAlias = Annotated[str | None, typer.Option(metavar="HOST:PORT")]
RateOption: TypeAlias = Annotated[float | None, typer.Option(metavar="MBIT", help="Of the whole site.")]
OutboundOnlyOption: TypeAlias = Annotated[
    bool | None, typer.Option(help="Whether the site accepts no connection from others, as behind NAT.")
]

group = typer.Typer()


@group.callback(invoke_without_command=True)
def _list_by_default(
    context: typer.Context,
    peer_directory: Annotated[
        Path | None, typer.Option(envvar=PEER_DIRECTORY_VARIABLE, metavar="DIR", help="As for `list`.")
    ] = None,
    site: SiteOption = None,
    as_json: JsonOption = False,
) -> None:
    if context.invoked_subcommand is None:
        if peer_directory is None:
            context.fail("Missing option '--peer-directory'.")
        list_members(peer_directory, site, as_json)
    elif site is not None or as_json or _is_given(context, "peer_directory"):
        context.fail(f"Options belong after the command '{context.invoked_subcommand}'.")


def _is_given(context: typer.Context, parameter_name: str) -> bool:
    source = context.get_parameter_source(parameter_name)
    return source is not None and source.name == "COMMANDLINE"


@group.command("list", short_help="List the members.")
def list_members(
    peer_directory: PeerDirectoryOption, site: SiteOption = None, as_json: JsonOption = False
) -> None:
    """List the members, whether each answered the latest round's liveness check, and their releases."""
    client = AdminClient.from_peer_directory(peer_directory)
    view = client.get_members()
    members = [member for member in view.members if site in (None, member.site)]
    if not members:
        raise ConfigurationError(f"no site is named {site!r}")
    reports = defaultdict(ReleaseReport, client.get_releases(SURVEY_SECONDS))
    if as_json:
        for member in members:
            print_json(msgspec.structs.asdict(member) | msgspec.structs.asdict(reports[member.name]))
        return
    header = "NAME", "SITE", "ADDRESS", "UP_MBIT", "DOWN_MBIT", "OUTBOUND_ONLY", "PRESENT"
    rows = [
        (item.name, item.site, item.address, item.uplink_mbit, item.downlink_mbit,
         FLAG_LABELS[item.outbound_only], FLAG_LABELS[item.is_present], report.release,
         ",".join(report.staged_releases) or None, report.trainer_version)
        for item in members
        for report in [reports[item.name]]
    ]  # fmt: skip
    print_table([(*header, "RELEASE", "STAGED", "TRAINER"), *rows])
    names_by_error = defaultdict[str, list[str]](list)
    for item in members:
        if error := reports[item.name].staging_error:
            names_by_error[error].append(item.name)
    for error, names in names_by_error.items():
        print_warning(escape_text(f"{format_list(names)}: {error}"))
    print(
        f"Roster version {view.roster_version} at round {view.round}: {len(view.members)} members, "
        f"quorum {view.quorum_size}."
    )
    unset_values = {
        "update_limits": True,
        "acknowledgement": "site",
        "max_update_norm": "none",
        "precision": "exact",
        "keep_rounds": "all",
        "keep_every": "none",
        "server_learning_rate": 1,
        "server_momentum": 0,
    }
    settings = [
        (name, unset_values[name] if value is msgspec.UNSET else value)
        for name, value in msgspec.structs.asdict(view.settings).items()
    ]
    print(
        "Settings:", ", ".join(f"{name} {'default' if value is None else value}" for name, value in settings)
    )
    ledger, genesis = client.get_ledger(), client.get_first_genesis()
    for pinned_site, round_number in sorted(ledger.roster.pins.items()):
        print(escape_text(f"Round {round_number} is pinned for {pinned_site or 'all sites'}."))
    print_round_forecast(ledger.roster, ledger.find_model_format(genesis).create_layout())
    for warning in iterate_nat_warnings(ledger.roster):
        print_warning(warning)


@group.command("add", short_help="Enrol peers, and write their directories.")
@expand_option_groups
def add_members(
    command: RosterCommand,
    name: NameArgument = None,
    site: SiteOption = None,
    address: AddressOption = None,
    api_address: AddressOption = None,
    listen_address: AddressOption = None,
    uplink_mbit: RateOption = None,
    downlink_mbit: RateOption = None,
    outbound_only: OutboundOnlyOption = None,
    inventory: InventoryOption = None,
    output_directory: OutputOption = None,
) -> None:
    """Enrol NAME, or every new row of an inventory, and write a directory to copy to each box."""
    cells = select_given_options(locals(), (field.name for field in dataclasses.fields(InventoryRow)))
    if inventory and not cells:
        rows = read_inventory(inventory, is_partial=True)
    elif name and site and address and not inventory:
        rows = [InventoryRow(**cells)]
    else:
        raise ConfigurationError("give either NAME with --site and --address, or only --inventory")
    for row in rows:
        command.edit.add_member(row)
    command.commit_edit(output_directory)


@group.command("remove")
@expand_option_groups
def remove_members(
    command: RemovalCommand,
    names: Annotated[list[str] | None, typer.Argument(metavar="[NAME]...", show_default=False)] = None,
    site: Annotated[list[str] | None, typer.Option(metavar="NAME", help="Every peer of this site.")] = None,
    inventory: InventoryOption = None,
) -> None:
    """Remove peers, and lock them out."""
    if not (names or site or inventory):
        raise ConfigurationError("give a NAME, --site or --inventory")
    listed = [row.name for row in read_inventory(inventory, is_partial=True)] if inventory else []
    listed += [name for site_name in site or () for name in command.edit.list_site_names(site_name)]
    for name in (*(names or ()), *listed):
        command.edit.remove_member(name)
    command.commit_removal()


@group.command("update", short_help="Change a site, an address, a link or the round settings.")
@expand_option_groups
def update_members(
    command: RosterCommand,
    settings: SettingOptions,
    name: NameArgument = None,
    site: Annotated[
        str | None, typer.Option(metavar="NAME", help="The new site of NAME, or else the site to update.")
    ] = None,
    address: AddressOption = None,
    uplink_mbit: RateOption = None,
    downlink_mbit: RateOption = None,
    outbound_only: OutboundOnlyOption = None,
    inventory: InventoryOption = None,
    allow_untied: Annotated[
        bool, typer.Option("--allow-untied", help="Let --precision compact round equal tensors apart.")
    ] = False,
) -> None:
    """Change a peer's site or address, a site's link, or the round settings."""
    link = select_given_options(locals(), SITE_COLUMNS)
    if (address is not None and name is None) or (link and name is None and site is None):
        raise ConfigurationError("--address needs NAME, and a link option needs NAME or --site")
    has_peer_value = name is not None and (site, address) != (None, None)
    if not (link or has_peer_value or inventory or settings.given_values):
        raise ConfigurationError("give a value to change; see `hubfleet members update --help`")
    rows = read_inventory(inventory, is_partial=True) if inventory else []
    edit = command.edit
    for row in rows:
        edit.update_member(row)
    if name is not None:
        row = edit.get_row(name)
        new_address = row.address if address is None else address
        edit.update_member(InventoryRow(name, row.site if site is None else site, new_address, **link))
    elif site is not None:
        edit.update_site(site, **link)
    edit.update_settings(**settings.given_values)
    if not allow_untied:
        check_ties_before_compact(command)
    command.commit_edit()


@group.command("replace", short_help="Lock out a box, and enrol a new one under its name.")
@expand_option_groups
def replace_member(
    command: RemovalCommand,
    name: Annotated[str, typer.Argument(metavar="NAME")],
    address: AddressOption = None,
    api_address: AddressOption = None,
    listen_address: AddressOption = None,
    output_directory: OutputOption = None,
) -> None:
    """Lock out the box NAME, and write a directory with new credentials for the box that takes its place."""
    member = command.edit.get_member(name)
    command.edit.remove_member(name)
    command.edit.add_member(
        InventoryRow(name, member.site, address or member.address, api_address, listen_address=listen_address)
    )
    command.commit_removal(output_directory)
