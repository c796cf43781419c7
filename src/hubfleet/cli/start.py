"""The start command: found a fleet, or activate the new peers of a recovery."""

import msgspec

from hubfleet.api.admin_client import AdminClient
from hubfleet.api.monitoring.diagnosis import format_count
from hubfleet.cli.changes import (
    SURVEY_TIMEOUT_SECONDS,
    AdminDirectoryOption,
    open_admin_directory,
    save_observation,
)
from hubfleet.cli.common import JsonOption, PeerDirectoryOption, escape_text, print_json
from hubfleet.errors import ConflictError
from hubfleet.ledger.epoch import Epoch
from hubfleet.ledger.ledger import Ledger
from hubfleet.membership.bootstrap import StartResult, sign_start_order
from hubfleet.provisioning.admin import AdminDirectory
from hubfleet.provisioning.admin_record import AdminRecord, read_record
from hubfleet.runtime.text import format_list


def start_fleet(
    peer_directory: PeerDirectoryOption, admin_directory: AdminDirectoryOption, as_json: JsonOption = False
) -> None:
    """Found a new fleet with the peers that run now, or activate the new peers of `recover --inventory`.

    Use it only if no round has committed since `init` or that recovery.
    """
    client = AdminClient.from_peer_directory(peer_directory, SURVEY_TIMEOUT_SECONDS)
    admin = open_admin_directory(admin_directory, peer_directory)
    start_status = client.get_start_status()
    genesis = msgspec.structs.replace(admin.read_genesis(), checkpoint=start_status.checkpoint)
    observed, result = AdminRecord.from_ledger(Ledger.from_genesis(genesis)), StartResult([], [])
    save_observation(admin, observed)
    if start_status.process_ids:
        _check_epoch_is_unused(admin, observed.newest_roster[0])
        result = client.bootstrap_fleet(sign_start_order(start_status, admin.sign))
    if as_json:
        print_json(
            {"is_changed": bool(result.founders), "founders": result.founders, "absent": result.absent}
        )
    elif not result.founders:
        print("The fleet has already started. Nothing changed.")
    else:
        print(f"Started the fleet with {format_count(len(result.founders), 'peer')}.")
        if result.absent:
            print(escape_text(f"These peers join when they start: {format_list(result.absent)}."))


def _check_epoch_is_unused(admin: AdminDirectory, epoch: Epoch) -> None:
    record = read_record(admin.path)
    if record.committed_epoch == epoch or record.newest_roster[0] > epoch:
        raise ConflictError(
            f"the fleet has already started: {admin.path} has seen later rounds than the running peers have, and "
            "founding it again would fork its history; run `hubfleet recover` through a peer that has those "
            "rounds, or create a new fleet with `hubfleet init` if every store is lost"
        )
