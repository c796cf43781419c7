"""Commits the edit of a members command, writes the directories of new peers, and prints the result."""

from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Self

from hubfleet.api.admin_client import AdminClient
from hubfleet.cli.changes import (
    commit_change,
    open_admin_directory,
)
from hubfleet.cli.common import (
    print_diagnostic,
    print_json,
    print_warning,
)
from hubfleet.cli.roster_warnings import iterate_nat_warnings, iterate_warnings
from hubfleet.errors import ConfigurationError
from hubfleet.ledger.errors import ChangeRefusedError, InvalidSignatureError
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.round_ranges import parse_ranges
from hubfleet.provisioning.admin import AdminDirectory
from hubfleet.provisioning.enrolment import Enrolment
from hubfleet.provisioning.roster_edit import RosterEdit


@dataclass(frozen=True)
class RosterOperation:
    client: AdminClient
    admin: AdminDirectory
    ledger: Ledger
    edit: RosterEdit
    timeout: float
    as_json: bool
    accepted_loss: dict[str, Any] = field(default_factory=dict)
    """Fields of Change."""

    @classmethod
    def start(cls, peer_directory: Path, admin_directory: Path, timeout: float, as_json: bool) -> Self:
        client = AdminClient.from_peer_directory(peer_directory)
        admin, ledger = open_admin_directory(admin_directory, peer_directory), client.get_ledger()
        return cls(client, admin, ledger, RosterEdit(ledger.roster), timeout, as_json)

    def accept_loss(self, rounds: str | None, owner_names: str | None) -> None:
        """Take the values of --accept-round-loss and --accept-update-loss. Raises ConfigurationError."""
        if rounds is not None:
            try:
                self.accepted_loss["abandoned_rounds"] = tuple(parse_ranges(rounds))
            except ValueError as error:
                raise ConfigurationError(f"--accept-round-loss: {error}") from None
        if owner_names is not None:
            names, members = set(owner_names.split(",")), self.ledger.roster.all_by_id.values()
            if unknown_names := names - {member.name for member in members}:
                raise ConfigurationError(f"--accept-update-loss: no peer is named {min(unknown_names)!r}")
            owners = tuple(member.id for member in members if member.name in names)
            self.accepted_loss["abandoned_update_owners"] = owners

    def commit(self, output_directory: Path | None = None, skips_drain: bool = False) -> None:
        edit = self.edit
        members, settings = edit.build_members(), edit.get_changed_settings()
        sites = edit.find_changed_outbound_only_sites()
        if not (members or settings or edit.removed or sites is not None):
            self.client.confirm_roster(self.ledger.roster.version)
            self._print_result(None, [], [])
            return
        fields: dict[str, Any] = {"members": members, "removed": tuple(edit.removed), "settings": settings}
        fields |= {"outbound_only_sites": sites, **self.accepted_loss}
        enrolment = None
        if edit.added:
            output_directory = output_directory or self.admin.default_output_directory
            enrolment = Enrolment(self.admin, self.ledger, edit.added, output_directory)
            enrolment.write_directories([member for member in members if member.id in edit.added])
            fields["key_generations"] = dict.fromkeys(edit.added, enrolment.key_generation)
        try:
            round_number = commit_change(
                self.client,
                self.admin,
                self.ledger,
                timeout=self.timeout,
                skips_drain=skips_drain,
                **fields,
            )
        except BaseException as error:
            if enrolment and isinstance(
                error, ChangeRefusedError | InvalidSignatureError | ConfigurationError
            ):
                enrolment.discard_directories()
            elif enrolment:
                message = f"If the change commits, the new directories are in {enrolment.pending_directory}."
                print_diagnostic(message)
            raise
        old_roster, roster = self.ledger.roster, edit.build_roster()
        updated = [
            member.name
            for member in roster.members
            if member.id not in edit.added
            and (member, roster.is_outbound_only(member.id))
            != (old_roster.by_id[member.id], old_roster.is_outbound_only(member.id))
        ]
        self._print_result(
            round_number, updated, enrolment.publish_directories(print_warning) if enrolment else []
        )

    def _print_result(self, round_number: int | None, updated: list[str], directories: list[Path]) -> None:
        edit, roster = self.edit, self.ledger.roster
        version = roster.version + (round_number is not None)
        names = {
            "added": [row.name for row in edit.added.values()],
            "removed": [roster.get_name(peer_id) for peer_id in edit.removed],
            "updated": updated,
        }
        layout = self.ledger.find_model_format(self.admin.read_genesis()).create_layout()
        known_warnings = set(iterate_warnings(roster, layout))
        is_only_removal = not (edit.added or updated or edit.get_changed_settings())
        new_roster = edit.build_roster()
        for warning in (
            iterate_nat_warnings(new_roster) if is_only_removal else iterate_warnings(new_roster, layout)
        ):
            if warning not in known_warnings:
                print_warning(warning)
        if self.as_json:
            paths = list(map(str, directories))
            print_json({"round": round_number, "roster_version": version, **names, "directories": paths})
        elif round_number is None:
            print(f"Roster version {version} already has these values. Nothing changed.")
        else:
            effects = [f"{len(value)} {key}" for key, value in names.items() if value]
            effects += ["new settings"] * bool(edit.get_changed_settings())
            print(f"Round {round_number} committed roster version {version}: {', '.join(effects)}.")
            for path in directories:
                print(f"Copy {path} to its box and start it with `hubfleet run`.")
