"""The init command: provision a fleet from an inventory."""

from pathlib import Path
from typing import Annotated, TypeAlias

import typer

from hubfleet.cli.common import escape_text
from hubfleet.cli.disk_forecast import describe_archive_growth, print_round_forecast
from hubfleet.cli.option_groups import SettingOptions, expand_option_groups
from hubfleet.cli.roster_warnings import iterate_warnings
from hubfleet.errors import ConfigurationError
from hubfleet.ledger.roster import Settings
from hubfleet.model.header import extract_header
from hubfleet.model.kinds import TensorKinds, read_declaration
from hubfleet.model.layout import Layout
from hubfleet.provisioning.files import sync_file_system
from hubfleet.provisioning.fleet import build_roster, create_fleet, replace_settings
from hubfleet.provisioning.inventory import read_inventory
from hubfleet.provisioning.link_bound import compute_link_bound, estimate_round_sizes
from hubfleet.runtime.text import format_list
from hubfleet.storage.local_disk import measure_free_bytes

StatisticsOption: TypeAlias = Annotated[
    list[str] | None,
    typer.Option(metavar="PATTERN", help="Further tensors that are measured, such as '*.ema'. Repeatable."),
]


@expand_option_groups
def init_fleet(
    inventory: Annotated[Path, typer.Option(help="CSV file with the columns name, site and address.")],
    model: Annotated[Path, typer.Option(help="The safetensors file that becomes round 0.")],
    output_directory: Annotated[Path, typer.Option(help="Where to write the fleet. Missing or empty.")],
    options: SettingOptions,
    statistics: StatisticsOption = None,
) -> None:
    """Create a fleet's credentials and one directory to copy to each box."""
    settings = replace_settings(Settings(), options.given_values)
    rows = read_inventory(inventory)
    roster = build_roster(rows, settings)
    model_data = read_model_file(model)
    # The sync protects the CA key, which cannot be regenerated.
    kinds = create_fleet(rows, model_data, settings, output_directory, sync_file_system, statistics or ())
    typer.echo(f"Created a fleet in {output_directory} (peers: {len(rows)}, sites: {len(roster.by_site)}).")
    print_kinds(kinds)
    if read_declaration(model_data).statistics is None:
        typer.echo(
            "The model declares no statistics, so their names and values decided. If a buffer is missing from "
            "`hubfleet tensors`, run `init` again with --statistics."
        )
    layout, free_bytes = Layout(extract_header(model_data)), measure_free_bytes(output_directory)
    seconds = compute_link_bound(roster, *estimate_round_sizes(layout, settings.is_compact))
    typer.echo(
        f"Link bound: {seconds:.2f} s per round ({len(model_data) / 1e6:.1f} MB model, {roster.hub_count} hubs)."
    )
    print_round_forecast(roster, layout)
    typer.echo(describe_archive_growth(roster, layout.model_size, layout.vector_size, free_bytes))
    for warning in iterate_warnings(roster, layout):
        typer.echo(f"Warning: {warning}.")
    typer.echo(f"Copy {output_directory / 'peers'}/NAME to each box and start it with `hubfleet run`.")
    typer.echo(f"Keep {output_directory / 'admin'} private and backed up. No peer needs it.")


def read_model_file(path: Path) -> bytes:
    try:
        return path.read_bytes()
    except OSError as error:
        raise ConfigurationError(f"cannot read the model {path}: {error.strerror}") from error
    except MemoryError:
        raise ConfigurationError(f"cannot read the model {path}: it does not fit into memory") from None


def print_kinds(kinds: TensorKinds) -> None:
    ties = [" = ".join(view.name for view in tie) for tie in kinds.ties]
    for label, names in (("Statistics", kinds.statistics or ()), ("Tied tensors", ties)):
        typer.echo(escape_text(f"{label}: {format_list(names) or 'none'}."))
