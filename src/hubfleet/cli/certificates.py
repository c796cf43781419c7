"""The certificates commands: give running members new keys, and revoke the old ones."""

import math
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from hubfleet.cli.changes import ChangeCommand
from hubfleet.cli.common import print_diagnostic, print_json, print_table, print_warning
from hubfleet.cli.option_groups import expand_option_groups
from hubfleet.errors import ConfigurationError, UnavailableError
from hubfleet.ledger.roster import Member, Roster
from hubfleet.provisioning.admin_record import SELECTION_FILE_NAME, read_json_file
from hubfleet.provisioning.files import replace_path
from hubfleet.provisioning.renewal import SECONDS_PER_DAY, Outcome, RenewCertificate, renew_members

group = typer.Typer(no_args_is_help=True)


@group.command("renew", short_help="Give members new keys, and revoke the old ones.")
@expand_option_groups
def renew_certificates(
    command: ChangeCommand,
    names: Annotated[list[str] | None, typer.Argument(metavar="[NAME]...", show_default=False)] = None,
    older_than: Annotated[
        float,
        typer.Option(metavar="DAYS", help="Without NAME, skip members renewed or added since. 0 skips none."),
    ] = 30.0,
) -> None:
    """Give members new keys while they train, and revoke the old ones. Run it again for those that were off."""
    client, admin, roster = command.client, command.admin, command.ledger.roster
    members = _select_members(roster, names or [], older_than, admin.path)
    installed_count = 0

    def send_requests(requests: Sequence[RenewCertificate]) -> list[Outcome]:
        nonlocal installed_count
        if requests[0].certificate:
            installed_count += len(requests)
            print_diagnostic(f"Installing certificates: {installed_count} of {len(members)}")
        return client.send_renewal_requests(requests)

    accepted_generations = {member.id: roster.get_key_generation(member.id) for member in members}
    if members and not names:
        try:
            replace_path(admin.path / SELECTION_FILE_NAME, msgspec.json.encode(accepted_generations))
        except OSError as error:  # A read-only admin directory must not prevent a revocation.
            print_warning(f"cannot record the selected members ({error}), so a repetition must name them")
    result = renew_members(admin.authority, accepted_generations, send_requests)
    ledger = command.ledger = client.get_ledger()  # The roster may have changed meanwhile.
    key_generations = {
        peer_id: generation
        for peer_id, generation in result.key_generations.items()
        if peer_id in ledger.roster.by_id and generation > ledger.roster.get_key_generation(peer_id)
    }
    round_number = command.commit_change(key_generations=key_generations) if key_generations else None
    failures = {roster.get_name(peer_id): reason for peer_id, reason in sorted(result.failures.items())}
    if command.as_json:
        renewed = list(map(roster.get_name, result.key_generations))
        print_json({"round": round_number, "renewed": renewed, "failed": failures})
    else:
        if failures:
            print_table([("NOT RENEWED", "REASON"), *failures.items()])
        revocation = f" Round {round_number} revoked their old ones." if round_number else ""
        print(f"Renewed {len(result.key_generations)} of {len(members)} selected certificates.{revocation}")
    if failures:
        raise UnavailableError(
            f"{len(failures)} of {len(members)} certificates were not renewed and remain valid; "
            "run the command again when those members are reachable"
        )


def _select_members(
    roster: Roster, names: Sequence[str], older_than_days: float, admin_directory: Path
) -> list[Member]:
    if not (math.isfinite(older_than_days) and older_than_days >= 0):
        raise ConfigurationError(f"--older-than must be finite and at least 0, not {older_than_days:g}")
    for name in names:
        if name not in roster.by_name:
            raise ConfigurationError(f"no member is named {name!r}")
    if names:
        return [roster.by_name[name] for name in dict.fromkeys(names)]
    remedy = "delete it, and use --older-than 0"
    selection = read_json_file(admin_directory / SELECTION_FILE_NAME, dict[int, int], remedy)
    cutoff_generation = 1000 * (time.time() - older_than_days * SECONDS_PER_DAY)
    return [
        member
        for member in roster.members
        if not older_than_days
        or roster.get_key_generation(member.id) <= max(selection.get(member.id, 0), cutoff_generation)
    ]
