"""The commands that control a running fleet: pins, the trainers' config, the pause and signing keys."""

import json
from collections.abc import Iterable
from pathlib import Path
from typing import Annotated, Any, TypeAlias

import msgspec
import typer

from hubfleet.api.admin_client import AdminClient
from hubfleet.cli.changes import (
    DEFAULT_TIMEOUT_SECONDS,
    AdminDirectoryOption,
    TimeoutOption,
    commit_change,
    open_admin_directory,
)
from hubfleet.cli.common import JsonOption, PeerDirectoryOption, escape_text, print_json, print_table
from hubfleet.errors import ConfigurationError, UnavailableError
from hubfleet.ledger.change import merge_pins
from hubfleet.ledger.errors import ChangeRefusedError, InvalidSignatureError
from hubfleet.ledger.roster import ALL_SITES, Config
from hubfleet.provisioning.admin import AdminDirectory
from hubfleet.provisioning.signing_key import SigningKey

MAX_CONFIG_BYTES = 4096
"""Of one site's values as JSON, which must fit into an HTTP header."""

SitesOption: TypeAlias = Annotated[
    list[str] | None, typer.Option("--site", metavar="NAME", help="Only this site. May be repeated.")
]
OptionalAdminOption: TypeAlias = Annotated[
    Path | None,
    typer.Option(envvar="HUBFLEET_ADMIN_DIRECTORY", metavar="DIR", help="fleet/admin, unless --signing-key."),
]
SigningKeyOption: TypeAlias = Annotated[
    Path | None,
    typer.Option(envvar="HUBFLEET_SIGNING_KEY", metavar="FILE", help="From `hubfleet keys issue`."),
]
NameArgument: TypeAlias = Annotated[str, typer.Argument(metavar="NAME")]

config_group = typer.Typer(no_args_is_help=True)
keys_group = typer.Typer(no_args_is_help=True)


class _Operation:
    def __init__(
        self, peer_directory: Path, admin_directory: Path | None, key_path: Path | None, timeout: float
    ) -> None:
        self._signer: AdminDirectory | SigningKey
        if key_path:
            self._signer = SigningKey(key_path)
        elif admin_directory:
            self._signer = open_admin_directory(admin_directory, peer_directory)
        else:
            raise ConfigurationError("give --admin-directory or --signing-key")
        self._timeout = timeout
        self.client = AdminClient.from_peer_directory(peer_directory)
        self.ledger = self.client.get_ledger()
        self.roster = self.ledger.roster
        if (
            isinstance(self._signer, SigningKey)
            and self._signer.public_key not in self.roster.signing_keys.values()
        ):
            raise InvalidSignatureError(f"{key_path} is revoked, or was never issued for this fleet")

    def list_scopes(self, sites: list[str] | None, former_sites: Iterable[str] = ()) -> list[str]:
        """Return the keys of Roster.pins or Roster.config. former_sites need no members."""
        for site in sites or ():
            if site == ALL_SITES or site not in (*self.roster.by_site, *former_sites):
                raise ConfigurationError(f"no site is named {site!r}")
        return sites or [ALL_SITES]

    def commit(self, result: str, as_json: bool, **fields: Any) -> None:
        """A change without an effect is not committed, since the log keeps every change."""
        round_number, values = None, fields | {"pins": merge_pins(self.roster.pins, fields.get("pins", {}))}
        # The encodings differ where the values 1, 1.0 and True do not.
        if msgspec.structs.replace(self.roster, **values).encoded == self.roster.encoded:
            self.client.confirm_roster(self.roster.version)
        else:
            round_number = commit_change(
                self.client, self._signer, self.ledger, timeout=self._timeout, **fields
            )
        if as_json:
            print_json({"round": round_number, "roster_version": self.roster.version + bool(round_number)})
        else:
            print(
                escape_text(
                    f"Round {round_number} committed: {result}." if round_number else f"No change: {result}."
                )
            )


def pin_round(
    round_number: Annotated[int, typer.Argument(metavar="ROUND", min=0)],
    peer_directory: PeerDirectoryOption,
    sites: SitesOption = None,
    admin_directory: OptionalAdminOption = None,
    signing_key: SigningKeyOption = None,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Hold data/model.safetensors at ROUND while training goes on. Without --site, this replaces all pins."""
    operation = _Operation(peer_directory, admin_directory, signing_key, timeout)
    pins = dict.fromkeys(operation.list_scopes(sites), round_number)
    if not operation.client.get_holders(round_number):
        raise UnavailableError(f"no holder of round {round_number} can be reached")
    operation.commit(
        f"round {round_number} is pinned for {', '.join(sites or ['all sites'])}", as_json, pins=pins
    )


def unpin_round(
    peer_directory: PeerDirectoryOption,
    sites: SitesOption = None,
    admin_directory: OptionalAdminOption = None,
    signing_key: SigningKeyOption = None,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Remove all pins. With --site, remove that site's own pin, so that it follows the other sites."""
    operation = _Operation(peer_directory, admin_directory, signing_key, timeout)
    pins = dict.fromkeys(operation.list_scopes(sites, operation.roster.pins))
    remaining = merge_pins(operation.roster.pins, pins).get(ALL_SITES)
    served = "the latest round" if remaining is None else f"round {remaining}, the pin of all sites,"
    operation.commit(f"{served} is served in {', '.join(sites or ['all sites'])}", as_json, pins=pins)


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


def _commit_config(operation: _Operation, changed: dict[str, Config], as_json: bool) -> None:
    config = {site: values for site, values in sorted((operation.roster.config | changed).items()) if values}
    for site, values in config.items():
        if (size := len(json.dumps(config.get(ALL_SITES, {}) | values))) > MAX_CONFIG_BYTES:
            raise ConfigurationError(
                f"the config of {site or 'all sites'} has {size} bytes as JSON, and the limit is {MAX_CONFIG_BYTES}"
            )
    operation.commit("the trainers have this config", as_json, config=config)


@config_group.command("set")
def set_config(
    assignments: Annotated[list[str], typer.Argument(metavar="KEY=VALUE...")],
    peer_directory: PeerDirectoryOption,
    sites: SitesOption = None,
    admin_directory: OptionalAdminOption = None,
    signing_key: SigningKeyOption = None,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Set values for all trainers, or override them in a site."""
    values = dict(map(parse_assignment, assignments))
    operation = _Operation(peer_directory, admin_directory, signing_key, timeout)
    config = operation.roster.config
    _commit_config(
        operation, {site: config.get(site, {}) | values for site in operation.list_scopes(sites)}, as_json
    )


@config_group.command("unset")
def unset_config(
    keys: Annotated[list[str], typer.Argument(metavar="KEY...")],
    peer_directory: PeerDirectoryOption,
    sites: SitesOption = None,
    admin_directory: OptionalAdminOption = None,
    signing_key: SigningKeyOption = None,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Remove values of all trainers, or overrides of a site."""
    operation = _Operation(peer_directory, admin_directory, signing_key, timeout)
    config = operation.roster.config
    changed = {site: dict(config.get(site, {})) for site in operation.list_scopes(sites, config)}
    for site, values in changed.items():
        for key in set(keys):
            if values.pop(key, None) is None:
                raise ConfigurationError(f"{key!r} is not set for {site or 'all sites'}")
    _commit_config(operation, changed, as_json)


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


def pause_fleet(
    peer_directory: PeerDirectoryOption,
    admin_directory: AdminDirectoryOption,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Stop training. Empty rounds still commit, and updates are deferred until `hubfleet resume`."""
    _Operation(peer_directory, admin_directory, None, timeout).commit(
        "the fleet is paused", as_json, is_paused=True
    )


def resume_fleet(
    peer_directory: PeerDirectoryOption,
    admin_directory: AdminDirectoryOption,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Continue training after `hubfleet pause`."""
    _Operation(peer_directory, admin_directory, None, timeout).commit(
        "the fleet trains", as_json, is_paused=False
    )


@keys_group.command("issue")
def issue_key(
    name: NameArgument,
    output: Annotated[Path, typer.Option("--output", "-o", metavar="FILE", help="The new private key.")],
    peer_directory: PeerDirectoryOption,
    admin_directory: AdminDirectoryOption,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Write a key that can sign only pins and config."""
    operation = _Operation(peer_directory, admin_directory, None, timeout)
    if name in operation.roster.signing_keys or not (name and name.isprintable()):
        raise ConfigurationError(f"NAME must be printable and unused, got {name!r}; see `hubfleet keys list`")
    keys = operation.roster.signing_keys | {name: SigningKey.create(output).public_key}
    try:
        operation.commit(f"{output} can sign pins and config", as_json, signing_keys=keys)
    except (ChangeRefusedError, ConfigurationError):
        output.unlink()
        raise


@keys_group.command("revoke")
def revoke_key(
    name: NameArgument,
    peer_directory: PeerDirectoryOption,
    admin_directory: AdminDirectoryOption,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Refuse every further change that the key signs."""
    operation = _Operation(peer_directory, admin_directory, None, timeout)
    keys = dict(operation.roster.signing_keys)
    if not keys.pop(name, None):
        raise ConfigurationError(f"no signing key is named {name!r}; see `hubfleet keys list`")
    operation.commit(f"the key {name} is revoked", as_json, signing_keys=keys)


@keys_group.command("list")
def list_keys(peer_directory: PeerDirectoryOption = Path(), as_json: JsonOption = False) -> None:
    """List the names of the valid signing keys."""
    for name in AdminClient.from_peer_directory(peer_directory).get_ledger().roster.signing_keys:
        print_json({"name": name}) if as_json else print(escape_text(name))
