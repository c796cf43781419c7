"""Commits the edit of a members command, writes the directories of new peers, and prints the result."""

from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Annotated, Any

import typer

from hubfleet.cli.changes import ChangeCommand
from hubfleet.cli.common import print_diagnostic, print_json, print_warning
from hubfleet.cli.roster_warnings import iterate_nat_warnings, iterate_warnings
from hubfleet.errors import ConfigurationError
from hubfleet.ledger.errors import ChangeRefusedError, InvalidSignatureError
from hubfleet.ledger.ledger import Ledger
from hubfleet.ledger.round_ranges import parse_ranges
from hubfleet.provisioning.enrolment import Enrolment
from hubfleet.provisioning.roster_edit import RosterEdit


class RosterCommand(ChangeCommand):
    @cached_property
    def edit(self) -> RosterEdit:
        return RosterEdit(self.ledger.roster)

    def commit_edit(self, output_directory: Path | None = None, **fields: Any) -> None:
        """fields has further arguments of commit_change."""
        edit = self.edit
        members, settings = edit.build_members(), edit.get_changed_settings()
        sites = edit.find_changed_outbound_only_sites()
        if not (members or settings or edit.removed or sites is not None):
            self.client.confirm_roster(self.ledger.roster.version)
            self._print_result(None, [], [])
            return
        fields |= {"members": members, "removed": tuple(edit.removed), "settings": settings}
        enrolment = None
        if edit.added:
            output_directory = output_directory or self.admin.default_output_directory
            enrolment = Enrolment(self.admin, self._fetch_whole_ledger(), edit.added, output_directory)
            enrolment.write_directories(members)
            fields["key_generations"] = enrolment.key_generations
        try:
            round_number = self.commit_change(outbound_only_sites=sites, **fields)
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

    def _fetch_whole_ledger(self) -> Ledger:
        """Return the ledger for a new member. Only pins and config may separate it from self.ledger."""
        ledger = self.client.get_whole_ledger()
        if ledger.admin_changes != self.ledger.admin_changes:
            raise ChangeRefusedError("the roster has changed meanwhile; run the command again")
        return ledger

    def _print_result(self, round_number: int | None, updated: list[str], directories: list[Path]) -> None:
        edit, roster = self.edit, self.ledger.roster
        version = self.roster_version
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


@dataclass
class RemovalCommand(RosterCommand):
    skip_hand_over: Annotated[
        bool,
        typer.Option("--skip-hand-over", help="Treat the leaving peers as unreachable, without a wait."),
    ] = False
    accept_round_loss: Annotated[
        str | None,
        typer.Option(metavar="ROUNDS", help="Accept losing the rounds that a refusal named, as in 1-3,7."),
    ] = None
    accept_update_loss: Annotated[
        str | None,
        typer.Option(metavar="NAMES", help="Accept losing the updates of the peers that a refusal named."),
    ] = None

    def commit_removal(self, output_directory: Path | None = None) -> None:
        try:
            rounds = () if self.accept_round_loss is None else tuple(parse_ranges(self.accept_round_loss))
        except ValueError as error:
            raise ConfigurationError(f"--accept-round-loss: {error}") from None
        names = set(() if self.accept_update_loss is None else self.accept_update_loss.split(","))
        members = self.ledger.roster.all_by_id.values()
        if unknown_names := names - {member.name for member in members}:
            raise ConfigurationError(f"--accept-update-loss: no peer is named {min(unknown_names)!r}")
        self.commit_edit(
            output_directory,
            skips_drain=self.skip_hand_over,
            abandoned_rounds=rounds,
            abandoned_update_owners=tuple(member.id for member in members if member.name in names),
        )
