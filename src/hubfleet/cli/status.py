"""The status and dashboard commands."""

import time
from pathlib import Path
from typing import Annotated

import typer

from hubfleet.api.client.probing_client import ProbingClient
from hubfleet.api.monitoring.access import build_dashboard_url
from hubfleet.api.monitoring.views import Health, SiteView
from hubfleet.cli.common import JsonOption, PeerDirectoryOption, escape_text, print_json, print_table
from hubfleet.cli.disk_forecast import describe_disk
from hubfleet.provisioning.peer_directory import PeerDirectory
from hubfleet.runtime.text import format_list


def format_time(unix_time: float) -> str:
    return time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(unix_time))


def describe_outages(outages: Health | SiteView) -> str | None:
    """The longest outage comes first."""
    groups: dict[tuple[float, str], list[str]] = {}
    for label, times in (("since", outages.down_since), ("last heard", outages.last_heard)):
        for name, unix_time in sorted(times.items()):
            groups.setdefault((unix_time, label), []).append(name)
    texts = [
        f"{format_list(names, 3)} {label} {format_time(unix_time)}"
        for (unix_time, label), names in sorted(groups.items())
    ]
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
        print(f"Warning: {escape_text(' '.join(health.trainer_warning.split()))}.", end="\n\n")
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
            ("unreachable", describe_outages(health)),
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
