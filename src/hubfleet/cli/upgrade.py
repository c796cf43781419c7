"""The upgrade command: switch the whole fleet to a release that its boxes have staged."""

import math
from typing import Annotated

import typer

from hubfleet.cli.changes import ChangeCommand
from hubfleet.cli.common import escape_text, print_json, print_warning
from hubfleet.cli.option_groups import expand_option_groups
from hubfleet.errors import ConfigurationError, HubfleetError, UnavailableError
from hubfleet.ledger.errors import ChangeRefusedError
from hubfleet.runtime.text import format_list
from hubfleet.upgrade.proof import Release, decode_release, encode_decision, is_order, sign_order
from hubfleet.upgrade.survey import UNFINISHED_ERROR

SURVEY_SECONDS = 40.0


@expand_option_groups
def upgrade_fleet(command: ChangeCommand, version: Annotated[str, typer.Argument(metavar="VERSION")]) -> None:
    """Restart every box into VERSION, once a quorum and half of the rest have staged it. This cannot be undone."""
    if (release := Release.parse(version)) is None or not any(release):
        raise ConfigurationError(
            f"VERSION must be MAJOR.MINOR.PATCH above 0.0.0, such as 0.6.0, not {version!r}"
        )
    round_number, unready = None, list[str]()
    steps = [b"", *(entry.signed.decode().upgrade for entry in command.ledger.admin_changes)]
    current = max(map(decode_release, steps))
    if release < current:
        raise ChangeRefusedError(f"the fleet was upgraded to {current}, and cannot return to {release}")
    if release not in map(decode_release, filter(is_order, steps)):
        unready, details = _check_staging(command, version)
        if release > current:
            command.commit_change(upgrade=encode_decision(release))
        if unready:
            print_warning(f"these members switch once they run and have staged release {version}: {details}")
        try:
            round_number = _commit_order(command, release)
        except HubfleetError as error:
            raise UnavailableError(
                f"the fleet has decided on release {release}, but its boxes may not have switched: {error}; "
                "repeat the command"
            ) from error
    if command.as_json:
        print_json({"round": round_number, "release": version, "unready": unready})
    else:
        print(f"{f'Round {round_number}' if round_number else 'The fleet'} has committed release {release}.")


def _commit_order(command: ChangeCommand, release: Release) -> int | None:
    """Return the round of the order, or None if the peer has switched before it answered."""
    ledger = command.ledger = command.client.get_ledger()
    if all(entry.signed.decode().upgrade != encode_decision(release) for entry in ledger.admin_changes):
        raise ChangeRefusedError("a recovery has abandoned that decision")
    must_switch = command.client.get_status().release != str(release)
    try:
        order = sign_order(release, ledger.epoch.generation, command.admin.sign)
        return command.commit_change(restarts_peers=must_switch, upgrade=order)
    except UnavailableError:  # The peer may now have formats that this command does not have.
        if not must_switch or command.client.get_status().release != str(release):
            raise
        return None


def _check_staging(command: ChangeCommand, version: str) -> tuple[list[str], str]:
    """Return the members that cannot vote in release version, and why. Raises ChangeRefusedError for too many."""
    roster, reports = command.ledger.roster, command.client.get_releases(SURVEY_SECONDS)
    causes: dict[str, list[str]] = {}
    for name in roster.by_name:
        if (report := reports.get(name)) is None:
            causes.setdefault("no answer", []).append(name)
        elif report.staging_error == UNFINISHED_ERROR or version not in (
            report.release,
            *report.staged_releases,
        ):
            causes.setdefault(report.staging_error or "not installed", []).append(name)
        elif not report.is_voter:
            causes.setdefault("no voter", []).append(name)
    unready = sorted(name for names in causes.values() for name in names)
    details = escape_text(format_list([f"{format_list(names)} ({cause})" for cause, names in causes.items()]))
    # Half of the members beyond a quorum, since boxes can fail during the switch.
    required_count = math.ceil((len(roster.members) + roster.quorum_size) / 2)
    if (ready_count := len(roster.members) - len(unready)) < required_count:
        raise ChangeRefusedError(
            f"{ready_count} of {len(roster.members)} members are ready for release {version}, and an upgrade needs "
            f"{required_count}; not ready: {details}"
        )
    dialable = {member.name for member in roster.members if not roster.is_outbound_only(member.id)}
    if dialable and 2 * (count := len(dialable.difference(unready))) <= len(dialable):
        raise ChangeRefusedError(
            f"{count} of the {len(dialable)} members that outbound-only sites can dial are ready for release "
            f"{version}, and an upgrade needs most of them; not ready: {details}"
        )
    return unready, details
