"""The init command: provision a fleet from an inventory."""

import ipaddress
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated

import typer

from hubfleet.errors import ConfigurationError
from hubfleet.ledger.roster import DEFAULT_LINK_MBIT, Roster, Settings
from hubfleet.provisioning.files import sync_file_system
from hubfleet.provisioning.fleet import build_roster, create_fleet
from hubfleet.provisioning.inventory import read_inventory
from hubfleet.provisioning.link_bound import (
    compute_catch_up_delay,
    compute_link_bound,
    count_late_sites,
    find_slow_sites,
)
from hubfleet.provisioning.validation import CATCH_UP_SECONDS, COMMIT_INTERVAL_SECONDS
from hubfleet.transport.address import parse_address

_DEFAULTS = Settings()


def init_fleet(
    inventory: Annotated[Path, typer.Option(help="CSV file with the columns name, site and address.")],
    model: Annotated[Path, typer.Option(help="The safetensors file that becomes round 0.")],
    output_directory: Annotated[Path, typer.Option(help="Where to write the fleet. Missing or empty.")],
    round_period: Annotated[
        float, typer.Option(help="Minimum seconds between the openings of two rounds.")
    ] = _DEFAULTS.round_period,
    collect_timeout: Annotated[
        float, typer.Option(help="Maximum seconds that a round waits for updates.")
    ] = _DEFAULTS.collect_timeout,
    hub_count: Annotated[
        int | None, typer.Option(help="Hubs per round.", show_default="about sqrt(peers / 10)")
    ] = None,
    max_staleness: Annotated[
        int, typer.Option(help="Rounds after which an update that was not included expires.")
    ] = _DEFAULTS.max_staleness,
    heartbeat_interval: Annotated[
        float, typer.Option(help="Seconds between heartbeats. The protocol's timeouts are multiples of it.")
    ] = _DEFAULTS.heartbeat_interval,
) -> None:
    """Create a fleet's credentials and one directory to copy to each box."""
    settings = Settings(
        round_period=round_period,
        collect_timeout=collect_timeout,
        hub_count=hub_count,
        max_staleness=max_staleness,
        heartbeat_interval=heartbeat_interval,
    )
    rows = read_inventory(inventory)
    roster = build_roster(rows, settings)
    try:
        model_data = model.read_bytes()
    except OSError as error:
        raise ConfigurationError(f"cannot read the model {model}: {error.strerror}") from error
    create_fleet(rows, model_data, settings, output_directory)
    try:
        sync_file_system(output_directory)  # The CA key cannot be regenerated.
    except OSError as error:
        raise ConfigurationError(f"cannot sync the fleet in {output_directory}: {error.strerror}") from error
    typer.echo(f"Created a fleet in {output_directory} (peers: {len(rows)}, sites: {len(roster.by_site)}).")
    typer.echo(
        f"Link bound: {compute_link_bound(roster, len(model_data)):.2f} s per round "
        f"({len(model_data) / 1e6:.1f} MB model, {roster.hub_count} hubs)."
    )
    for warning in iterate_warnings(roster, len(model_data)):
        typer.echo(f"Warning: {warning}.")
    typer.echo(f"Copy {output_directory / 'peers'}/NAME to each box and start it with `hubfleet run`.")
    typer.echo(f"Keep {output_directory / 'admin'} private and backed up. No peer needs it.")


def iterate_warnings(roster: Roster, model_size: int) -> Iterator[str]:
    settings = roster.settings
    unrated_sites = {
        member.site for member in roster.members if None in (member.uplink_mbit, member.downlink_mbit)
    }
    if unrated_sites:
        yield (
            f"uplink_mbit or downlink_mbit is missing for {len(unrated_sites)} of {len(roster.by_site)} "
            f"sites; assuming {DEFAULT_LINK_MBIT:g} Mbit/s"
        )
    local_names = [member.name for member in roster.members if _is_loopback(member.address)]
    if 0 < len(local_names) < len(roster.members):
        yield f"other machines cannot dial the loopback address of {local_names[0]}"
    if 0 < settings.round_period < compute_link_bound(roster, model_size):
        yield f"the link bound exceeds --round-period {settings.round_period:g}"
    if 0 < settings.round_period < settings.collect_timeout:
        yield (
            f"--collect-timeout {settings.collect_timeout:g} exceeds --round-period "
            f"{settings.round_period:g}, so one late peer makes a round longer than the period"
        )
    if max(settings.round_period, settings.collect_timeout) >= COMMIT_INTERVAL_SECONDS:
        yield (
            f"with --round-period {settings.round_period:g} and --collect-timeout "
            f"{settings.collect_timeout:g}, commits can be over {COMMIT_INTERVAL_SECONDS:g} s apart (P5)"
        )
    if late_site_count := count_late_sites(roster, model_size):
        yield (
            f"with --heartbeat-interval {settings.heartbeat_interval:g}, timeouts can add "
            f"{compute_catch_up_delay(settings):g} s to the download of a model, so {late_site_count} of "
            f"{len(roster.by_site)} sites may not catch up within {CATCH_UP_SECONDS:g} s (P4)"
        )
    for slow in find_slow_sites(roster, model_size):
        if slow.is_too_slow_for_round:
            yield (
                f"site {slow.site} is too slow for the round: {slow.upload_seconds:.1f} s to upload an "
                f"update and {slow.download_seconds:.1f} s to download the model"
            )
        if slow.is_too_slow_for_catch_up:
            yield (
                f"site {slow.site} is too slow to catch up within {CATCH_UP_SECONDS:g} s (P4): "
                f"{slow.download_seconds:.1f} s to download the model"
            )


def _is_loopback(address: str) -> bool:
    host, _ = parse_address(address)
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host.lower() == "localhost"
