"""The commands that control a running fleet: pins, the trainers' config, the pause and signing keys."""

import itertools
import json
from collections.abc import Iterable
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Annotated, Any, TypeAlias

import msgspec
import typer

from hubfleet.api.admin_client import AdminClient
from hubfleet.cli.changes import ChangeCommand
from hubfleet.cli.common import JsonOption, PeerDirectoryOption, escape_text, print_json, print_table
from hubfleet.cli.option_groups import expand_option_groups
from hubfleet.errors import ConfigurationError, UnavailableError
from hubfleet.ledger.controls import ConfigPatch, check_config, merge_config, merge_pins
from hubfleet.ledger.errors import ChangeRefusedError, InvalidSignatureError
from hubfleet.ledger.roster import ALL_SITES
from hubfleet.provisioning.admin import AdminDirectory
from hubfleet.provisioning.signing_key import SigningKey

NameArgument: TypeAlias = Annotated[str, typer.Argument(metavar="NAME")]

config_group = typer.Typer(no_args_is_help=True)
keys_group = typer.Typer(no_args_is_help=True)


class ControlCommand(ChangeCommand):
    def commit_values(self, result: str, **fields: Any) -> None:
        """A change without an effect is not committed, since the log keeps every change."""
        roster, round_number = self.ledger.roster, None
        values: dict[str, Any] = fields | {"pins": merge_pins(roster.pins, fields.get("pins", {}))}
        values["config"] = merge_config(roster.config, values.pop("config_patch", {}))
        # The encodings differ where the values 1, 1.0 and True do not.
        if msgspec.structs.replace(roster, **values).encoded == roster.encoded:
            self.client.confirm_roster(roster.version)
        else:
            round_number = self.commit_change(**fields)
        if self.as_json:
            print_json({"round": round_number, "roster_version": self.roster_version})
        else:
            outcome = f"Round {round_number} committed" if round_number else "No change"
            print(escape_text(f"{outcome}: {result}."))


@dataclass
class SiteCommand(ControlCommand):
    """A change of pins or config, which a signing key may sign."""

    admin_directory: Annotated[
        Path | None,
        typer.Option(
            envvar="HUBFLEET_ADMIN_DIRECTORY", metavar="DIR", help="fleet/admin, unless --signing-key."
        ),
    ] = None  # type: ignore[assignment]
    signing_key: Annotated[
        Path | None,
        typer.Option(envvar="HUBFLEET_SIGNING_KEY", metavar="FILE", help="From `hubfleet keys issue`."),
    ] = None
    sites: Annotated[
        list[str] | None, typer.Option("--site", metavar="NAME", help="Only this site. May be repeated.")
    ] = None

    @cached_property
    def signer(self) -> AdminDirectory | SigningKey:
        if not (self.signing_key or self.admin_directory):
            raise ConfigurationError("give --admin-directory or --signing-key")
        return SigningKey(self.signing_key) if self.signing_key else self.admin

    def list_scopes(self, former_sites: Iterable[str] = ()) -> list[str]:
        """Check the key and the sites, and return keys of Roster.pins or config. former_sites need no members."""
        roster, signer = self.ledger.roster, self.signer
        if isinstance(signer, SigningKey) and signer.public_key not in roster.signing_keys.values():
            raise InvalidSignatureError(f"{self.signing_key} is revoked, or was never issued for this fleet")
        for site in self.sites or ():
            if site == ALL_SITES or site not in (*roster.by_site, *former_sites):
                raise ConfigurationError(f"no site is named {site!r}")
        return self.sites or [ALL_SITES]

    def format_sites(self) -> str:
        return ", ".join(self.sites or ["all sites"])


@expand_option_groups
def pin_round(
    round_number: Annotated[int, typer.Argument(metavar="ROUND", min=0)],
    command: SiteCommand,
    expected_round: Annotated[
        int | None,
        typer.Option("--if-pinned", metavar="ROUND", min=0, help="Refuse unless these sites have this pin."),
    ] = None,
) -> None:
    """Hold data/model.safetensors at ROUND while training goes on. Without --site, this replaces all pins."""
    pins = dict.fromkeys(command.list_scopes(), round_number)
    # The change is signed for this roster, so a later pin with the same or a higher priority makes it invalid.
    roster = command.ledger.roster
    for site in () if expected_round is None else command.sites or roster.by_site:
        if (pinned_round := roster.find_pinned_round(site)) != expected_round:
            pin = "no pin" if pinned_round is None else f"round {pinned_round} pinned"
            raise ChangeRefusedError(f"--if-pinned is {expected_round}, but site {site!r} has {pin}")
    if not command.client.get_holders(round_number):
        raise UnavailableError(f"no holder of round {round_number} can be reached")
    command.commit_values(f"round {round_number} is pinned for {command.format_sites()}", pins=pins)


@expand_option_groups
def unpin_round(command: SiteCommand) -> None:
    """Remove all pins. With --site, remove that site's own pin, so that it follows the other sites."""
    pins = dict.fromkeys(command.list_scopes(command.ledger.roster.pins))
    remaining = merge_pins(command.ledger.roster.pins, pins).get(ALL_SITES)
    served = "the latest round" if remaining is None else f"round {remaining}, the pin of all sites,"
    command.commit_values(f"{served} is served in {command.format_sites()}", pins=pins)


def parse_assignment(text: str) -> tuple[str, bool | int | float | str]:
    """A VALUE is a JSON number, boolean or string if it can be, and otherwise the text itself."""
    key, separator, value = text.partition("=")
    if not (key and separator and text.isprintable()) or key != key.strip():
        raise ConfigurationError(f"expected a printable KEY=VALUE, got {text!r}")
    try:
        parsed = msgspec.json.decode(value, type=bool | int | float | str)
        msgspec.msgpack.encode(parsed)
    except msgspec.DecodeError:
        return key, value
    except OverflowError:
        raise ConfigurationError(f"the value of {key!r} does not fit into 64 bits") from None
    return key, parsed


def _commit_config(command: SiteCommand, patch: ConfigPatch) -> None:
    config = command.ledger.roster.config
    try:
        check_config(config, merge_config(config, patch))
    except ValueError as error:
        raise ConfigurationError(str(error)) from None
    command.commit_values("the trainers have this config", config_patch=patch)


@config_group.command("set")
@expand_option_groups
def set_config(
    assignments: Annotated[list[str], typer.Argument(metavar="KEY=VALUE...")], command: SiteCommand
) -> None:
    """Set values for all trainers, or override them in a site."""
    values = dict(map(parse_assignment, assignments))
    _commit_config(command, {site: dict(values) for site in command.list_scopes()})


@config_group.command("unset")
@expand_option_groups
def unset_config(keys: Annotated[list[str], typer.Argument(metavar="KEY...")], command: SiteCommand) -> None:
    """Remove values of all trainers, or overrides of a site."""
    config = command.ledger.roster.config
    sites = command.list_scopes(config)
    for site, key in itertools.product(sites, keys):
        if key not in config.get(site, {}):
            raise ConfigurationError(f"{key!r} is not set for {site or 'all sites'}")
    _commit_config(command, {site: dict.fromkeys(keys) for site in sites})


@config_group.command("show")
def show_config(peer_directory: PeerDirectoryOption = Path(), as_json: JsonOption = False) -> None:
    """List the values of all trainers, and the overrides of each site."""
    config = AdminClient.from_peer_directory(peer_directory).get_ledger().roster.config
    rows = [(site or None, key, value) for site, values in config.items() for key, value in values.items()]
    for site, key, value in rows if as_json else ():
        print_json({"site": site, "key": key, "value": value})
    if not as_json:
        print_table(
            [("SITE", "KEY", "VALUE"), *((site, key, json.dumps(value)) for site, key, value in rows)]
        )


@expand_option_groups
def pause_fleet(command: ControlCommand) -> None:
    """Stop training. Empty rounds still commit, and updates are deferred until `hubfleet resume`."""
    command.commit_values("the fleet is paused", is_paused=True)


@expand_option_groups
def resume_fleet(command: ControlCommand) -> None:
    """Continue training after `hubfleet pause`."""
    command.commit_values("the fleet trains", is_paused=False)


@keys_group.command("issue")
@expand_option_groups
def issue_key(
    name: NameArgument,
    output: Annotated[Path, typer.Option("--output", "-o", metavar="FILE", help="The new private key.")],
    command: ControlCommand,
) -> None:
    """Write a key that can sign only pins and config."""
    if name in command.ledger.roster.signing_keys or not (name and name.isprintable()):
        raise ConfigurationError(f"NAME must be printable and unused, got {name!r}; see `hubfleet keys list`")
    keys = command.ledger.roster.signing_keys | {name: SigningKey.create(output).public_key}
    try:
        command.commit_values(f"{output} can sign pins and config", signing_keys=keys)
    except (ChangeRefusedError, ConfigurationError):
        output.unlink()
        raise


@keys_group.command("revoke")
@expand_option_groups
def revoke_key(name: NameArgument, command: ControlCommand) -> None:
    """Refuse every further change that the key signs."""
    keys = dict(command.ledger.roster.signing_keys)
    if not keys.pop(name, None):
        raise ConfigurationError(f"no signing key is named {name!r}; see `hubfleet keys list`")
    command.commit_values(f"the key {name} is revoked", signing_keys=keys)


@keys_group.command("list")
def list_keys(peer_directory: PeerDirectoryOption = Path(), as_json: JsonOption = False) -> None:
    """List the names of the valid signing keys."""
    for name in AdminClient.from_peer_directory(peer_directory).get_ledger().roster.signing_keys:
        print_json({"name": name}) if as_json else print(escape_text(name))
