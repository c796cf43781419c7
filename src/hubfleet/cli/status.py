"""The status and dashboard commands."""

from pathlib import Path

from hubfleet.api.client.probing_client import ProbingClient
from hubfleet.api.monitoring.access import build_dashboard_url
from hubfleet.cli.common import JsonOption, PeerDirectoryOption, escape_text, print_json, print_table
from hubfleet.cli.disk_forecast import describe_disk
from hubfleet.provisioning.peer_directory import PeerDirectory


def show_status(peer_directory: PeerDirectoryOption = Path(), as_json: JsonOption = False) -> None:
    """Show the state of a running peer, and what its fleet is waiting for."""
    health = ProbingClient.from_peer_directory(peer_directory).get_health()
    if as_json:
        print_json(health)
        return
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
