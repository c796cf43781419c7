"""The status command."""

from pathlib import Path

from hubfleet.api.client import Client
from hubfleet.api.schema import Status
from hubfleet.cli.common import JsonOption, PeerDirectoryOption, print_json, print_table


def show_status(peer_directory: PeerDirectoryOption = Path(), as_json: JsonOption = False) -> None:
    """Show the state of a running peer."""
    status = Client.from_peer_directory(peer_directory).get_status()
    if as_json:
        print_json(status)
        return
    errors = [
        ("fenced", status.fence_reason),
        ("storage error", status.storage_error),
        ("trainer error", status.trainer_error),
    ]
    print_table(
        [
            ("peer", f"{status.peer} in site {status.site}"),
            ("state", _describe_state(status)),
            ("voter", "yes" if status.is_voter else "no"),
            ("round", status.round),
            ("model hash", status.model_hash),
            ("coordinator", status.coordinator),
            ("hubs", " ".join(status.hubs) or None),
            ("roles", " ".join(status.roles) or None),
            ("held updates", status.held_update_count),
            *((label, error) for label, error in errors if error),
        ]
    )


def _describe_state(status: Status) -> str:
    return (
        f"{status.state}: hears {status.heard_peer_count:,} of {status.peer_count:,} peers, "
        f"needs {status.quorum_size:,}"
    )
