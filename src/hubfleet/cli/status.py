"""The status and dashboard commands."""

import time
from collections.abc import Mapping
from pathlib import Path
from typing import Annotated

import typer

from hubfleet.api.client.probing_client import ProbingClient
from hubfleet.api.monitoring.access import build_dashboard_url
from hubfleet.api.monitoring.views import Health
from hubfleet.cli.common import JsonOption, PeerDirectoryOption, escape_text, print_json, print_table
from hubfleet.cli.disk_forecast import describe_disk
from hubfleet.provisioning.peer_directory import PeerDirectory
from hubfleet.runtime.text import format_list


def format_time(unix_time: float) -> str:
    return time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(unix_time))


def describe_outages(down_since: Mapping[str, float]) -> str | None:
    """The longest outage comes first."""
    groups: dict[float, list[str]] = {}
    for name, unix_time in sorted(down_since.items(), key=lambda item: item[::-1]):
        groups.setdefault(unix_time, []).append(name)
    texts = [f"{format_list(names, 3)} since {format_time(item)}" for item, names in groups.items()]
    return "; ".join(texts[:3] + ["see `hubfleet sites --json` for more"] * (len(texts) > 3)) or None


def show_status(
    peer_directory: PeerDirectoryOption = Path(),
    checks: Annotated[bool, typer.Option("--check", help="Exit with 1 unless the level is healthy.")] = False,
    as_json: JsonOption = False,
) -> None:
    """Show the state of a running peer, and what its fleet is waiting for."""
    health = ProbingClient.from_peer_directory(peer_directory).get_health()
    if as_json:
        print_json(health)
    else:
        _print_health(health)
    if checks and health.level != "healthy":
        raise typer.Exit(1)


def _print_health(health: Health) -> None:
    print(escape_text(health.summary), end="\n\n")
    if health.trainer_warning:
        print(f"Warning: {escape_text(health.trainer_warning)}.", end="\n\n")
    print_table(
        [
            ("peer", f"{health.peer} in site {health.site}"),
            ("state", health.state),
            ("voter", "yes" if health.is_voter else "no"),
            ("round", health.round),
            ("model hash", health.model_hash),
            ("served round", health.served_round),
            ("pinned round", health.pinned_round),
            ("coordinator", health.coordinator),
            ("hubs", " ".join(health.hubs) or None),
            ("roles", " ".join(health.roles) or None),
            ("held updates", health.held_update_count),
            ("capped peers", " ".join(health.capped_peers) or None),
            ("clipped peers", " ".join(health.clipped_peers) or None),
            ("down", describe_outages(health.down_since)),
            ("roster version", health.roster_version),
            ("disk", describe_disk(health)),
        ]
    )


def print_dashboard_link(peer_directory: PeerDirectoryOption = Path(), as_json: JsonOption = False) -> None:
    """Print the link to a peer's dashboard. Its token can read the dashboard and nothing else."""
    directory = PeerDirectory(peer_directory)
    url = build_dashboard_url(directory.config.api_address, directory.read_token())
    if as_json:
        print_json({"url": url})
    else:
        print(url)
