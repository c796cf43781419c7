"""Writes a new fleet: admin/ and one directory under peers/ for each inventory row."""

import contextlib
import itertools
import os
import secrets
import shutil
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path

import msgspec

from hubfleet.errors import ConfigurationError
from hubfleet.ledger.genesis import Genesis
from hubfleet.ledger.roster import Member, Roster, Settings
from hubfleet.model.files import validate_model
from hubfleet.model.kinds import TensorKinds, resolve_kinds
from hubfleet.provisioning.admin import AdminDirectory
from hubfleet.provisioning.peer_directory import PeerConfig
from hubfleet.provisioning.validation import InventoryRow, validate_rows, validate_settings
from hubfleet.transport.address import ALL_INTERFACES, is_ip_address, parse_address

STAGING_NAME = ".incomplete"
_FLEET_ID_BYTES = 16
_API_PORT_RANGES = (range(20000, 32768), range(1024, 20000), range(32768, 65536))
"""In order of preference. Linux's ephemeral ports start at 32768."""


def create_fleet(
    rows: Sequence[InventoryRow],
    model: bytes,
    settings: Settings,
    output_directory: Path,
    sync_directory: Callable[[Path], None] = lambda directory: None,
    statistic_patterns: Sequence[str] = (),
) -> TensorKinds:
    """Provision one peer per row, with the row's index as its id and model as round 0.

    output_directory must be missing or empty. A failure raises ConfigurationError and leaves no fleet.
    That includes a failure of the last step, sync_directory(output_directory).
    """
    roster = build_roster(rows, settings)
    validate_model(model)
    kinds = resolve_kinds(model, statistic_patterns)
    configs = build_configs(rows, range(len(rows)))
    genesis = Genesis.create(secrets.token_bytes(_FLEET_ID_BYTES), roster, model)
    genesis = msgspec.structs.replace(genesis, statistics=kinds.statistics, ties=kinds.ties)
    genesis = msgspec.structs.replace(genesis, creation_time=time.time())
    try:
        with _stage_fleet(output_directory, sync_directory) as staging_directory:
            admin = AdminDirectory(staging_directory / "admin")
            admin.create(genesis, model)
            for config in configs:
                admin.issue_peer_directory(staging_directory / "peers" / config.name, config)
    except OSError as error:
        raise ConfigurationError(f"cannot write the fleet to {output_directory}: {error}") from error
    return kinds


def replace_settings(settings: Settings, values: Mapping[str, object]) -> Settings:
    """Return settings with values. 0 restores the default of a setting that has no value by default."""
    optional_names = "hub_count", "max_update_norm", "keep_rounds", "keep_every", "server_momentum"
    defaults = {name: getattr(Settings(), name) for name in optional_names if values.get(name) == 0}
    return msgspec.structs.replace(settings, **{**values, **defaults})


def build_roster(rows: Sequence[InventoryRow], settings: Settings) -> Roster:
    """Validate rows and settings."""
    validate_rows(rows)
    validate_settings(settings, len(rows))
    if settings.has_remote_acknowledgement and len({row.site for row in rows}) == 1:
        raise ConfigurationError(
            f"--acknowledgement remote needs a second site, but every peer would be in site {rows[0].site!r}; "
            "use --acknowledgement site"
        )
    uplinks = {row.site: float(row.uplink_mbit) for row in rows if row.uplink_mbit}
    downlinks = {row.site: float(row.downlink_mbit) for row in rows if row.downlink_mbit}
    members = tuple(
        Member(peer_id, row.name, row.site, row.address, uplinks.get(row.site), downlinks.get(row.site))
        for peer_id, row in enumerate(rows)
    )
    outbound_only_sites = tuple(sorted({row.site for row in rows if row.outbound_only}))
    roster = Roster(members, settings, outbound_only_sites=outbound_only_sites)
    if len(roster.by_site) > 1 and not roster.dialable_sites:
        raise ConfigurationError(
            f"all {len(roster.by_site)} sites would be outbound_only, so none could connect to another; "
            "at least one site needs addresses that the others can dial"
        )
    # Decoding converts int seconds to float, so that the digest equals the one that each peer computes.
    return msgspec.msgpack.decode(roster.encoded, type=Roster)


def build_configs(
    rows: Sequence[InventoryRow], peer_ids: Iterable[int], used_addresses: Iterable[str] = ()
) -> list[PeerConfig]:
    """A default api_address has a port that neither rows nor used_addresses have."""
    used_ports = {
        parse_address(address)[1]
        for address in itertools.chain(
            used_addresses, *((row.address, row.api_address, row.listen_address) for row in rows)
        )
        if address
    }
    free_ports = [port for port in itertools.chain(*_API_PORT_RANGES) if port not in used_ports]
    if not free_ports:
        raise ConfigurationError("the inventory uses every port, so none is left for api_address")
    # Ports follow the ids, and repeat only in a fleet that could not run on one machine anyway.
    return [
        PeerConfig(
            name=row.name,
            site=row.site,
            peer_id=peer_id,
            listen_address=row.listen_address or _choose_listen_address(row.address),
            api_address=row.api_address or f"127.0.0.1:{free_ports[peer_id % len(free_ports)]}",
        )
        for peer_id, row in zip(peer_ids, rows, strict=True)
    ]


def _choose_listen_address(address: str) -> str:
    """A box often resolves its own host name to loopback, where no other peer would reach it."""
    host, port = parse_address(address)
    return address if is_ip_address(host) or host == "localhost" else f"{ALL_INTERFACES}:{port}"


@contextlib.contextmanager
def _stage_fleet(output_directory: Path, sync_directory: Callable[[Path], None]) -> Iterator[Path]:
    """Yield a directory whose content moves to output_directory on success and is removed on failure.

    It is inside output_directory, which may be a mount point. Creating it excludes a concurrent init.
    """
    staging_directory = output_directory / STAGING_NAME
    with contextlib.ExitStack() as rollback:
        if not output_directory.exists():
            output_directory.mkdir(parents=True)
            rollback.callback(_remove_if_empty, output_directory)
        if staging_directory.exists():
            raise ConfigurationError(
                f"another init is writing to {output_directory}, or one was killed; "
                f"if none is running, remove {output_directory}"
            )
        staging_directory.mkdir(mode=0o700)
        rollback.callback(shutil.rmtree, staging_directory, ignore_errors=True)
        if os.listdir(output_directory) != [STAGING_NAME]:
            raise ConfigurationError(f"{output_directory} is not empty, and init never overwrites a fleet")
        yield staging_directory
        for name in ("admin", "peers"):
            (staging_directory / name).rename(output_directory / name)
            rollback.callback(shutil.rmtree, output_directory / name, ignore_errors=True)
        staging_directory.rmdir()
        sync_directory(output_directory)
        rollback.pop_all()


def _remove_if_empty(directory: Path) -> None:
    with contextlib.suppress(OSError):
        directory.rmdir()
