"""The start command: found a fleet without waiting for its absent peers."""

from hubfleet.api.founding_client import FoundingClient
from hubfleet.api.monitoring.diagnosis import format_count
from hubfleet.cli.changes import AdminDirectoryOption, open_admin_directory
from hubfleet.cli.common import JsonOption, PeerDirectoryOption, escape_text, print_json
from hubfleet.peer.founding import StartResult, sign_start_order
from hubfleet.runtime.text import format_list

REQUEST_TIMEOUT_SECONDS = 900.0
"""A survey waits for the timeout of every absent member, 256 at a time."""


def start_fleet(
    peer_directory: PeerDirectoryOption, admin_directory: AdminDirectoryOption, as_json: JsonOption = False
) -> None:
    """Found a new fleet with the peers that run now. Use it only if no absent peer has ever joined this fleet."""
    client = FoundingClient.from_peer_directory(peer_directory, REQUEST_TIMEOUT_SECONDS)
    admin = open_admin_directory(admin_directory, peer_directory)
    start_status = client.get_start_status()
    result = StartResult([], [])
    if start_status.process_ids:
        result = client.found_fleet(sign_start_order(start_status, admin.sign))
    if as_json:
        print_json(
            {"is_changed": bool(result.founders), "founders": result.founders, "absent": result.absent}
        )
    elif not result.founders:
        print("The fleet has already started. Nothing changed.")
    else:
        print(f"Founded the fleet with {format_count(len(result.founders), 'peer')}.")
        if result.absent:
            print(escape_text(f"These peers join when they start: {format_list(result.absent)}."))
