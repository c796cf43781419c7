"""The upgrade command: switch the whole fleet to a release that its boxes have staged."""

import math
from typing import Annotated

import typer

from hubfleet.cli.changes import ChangeCommand
from hubfleet.cli.common import escape_text, print_json, print_warning
from hubfleet.cli.option_groups import expand_option_groups
from hubfleet.errors import ConfigurationError, UnavailableError
from hubfleet.ledger.errors import ChangeRefusedError
from hubfleet.runtime.text import format_list
from hubfleet.upgrade.proof import Release, decode_release, sign_order
from hubfleet.upgrade.survey import UNFINISHED_ERROR

SURVEY_SECONDS = 40.0


@expand_option_groups
def upgrade_fleet(command: ChangeCommand, version: Annotated[str, typer.Argument(metavar="VERSION")]) -> None:
    """Restart every box into release VERSION, once three quarters of them have staged it. This cannot be undone."""
    if (release := Release.parse(version)) is None or not any(release):
        raise ConfigurationError(
            f"VERSION must be MAJOR.MINOR.PATCH above 0.0.0, such as 0.5.0, not {version!r}"
        )
    ledger, round_number, unready = command.ledger, None, list[str]()
    current = max(map(decode_release, [b"", *(entry.signed.decode().upgrade for entry in ledger.changes)]))
    if release < current:
        raise ChangeRefusedError(f"the fleet was upgraded to {current}, and cannot return to {release}")
    if release > current:
        unready = _check_staging(command, version)
        order = sign_order(release, ledger.epoch.generation, command.admin.sign)
        try:
            round_number = command.commit_change(upgrade=order)
        except UnavailableError:
            # The peer may have switched before it answered, and to formats that this command does not have.
            if command.client.get_status().release != version:
                raise
    if command.as_json:
        print_json({"round": round_number, "release": version, "unready": unready})
    else:
        print(f"{f'Round {round_number}' if round_number else 'The fleet'} has committed release {release}.")


def _check_staging(command: ChangeCommand, version: str) -> list[str]:
    """Return the members that cannot vote in release version. Raises ChangeRefusedError if they are too many."""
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
    if unready:
        print_warning(f"these members switch once they run and have staged release {version}: {details}")
    return unready
