"""Provisions a fleet on loopback, or reopens a stopped one."""

import tempfile
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec

from hubfleet.cluster.ports import LOOPBACK_HOST, reclaim_ports, reserve_ports
from hubfleet.cluster.resources import check_resources
from hubfleet.errors import ConfigurationError
from hubfleet.ledger.roster import MIN_QUORUM_SIZE, Acknowledgement, Precision, Settings
from hubfleet.provisioning.fleet import create_fleet, replace_settings
from hubfleet.provisioning.inventory import InventoryRow
from hubfleet.provisioning.peer_directory import PeerDirectory
from hubfleet.training.loader import create_initial_model, validate_trainer_spec
from hubfleet.transport.address import parse_address

OPTIONS_FILE_NAME = "cluster.json"
DEFAULT_SITE_COUNT = 4
_FLOAT32_BYTES = 4


class FleetOptions(msgspec.Struct, frozen=True):
    """What a local fleet is created with. The names are those of the command's options."""

    peers: int = 20
    sites: int = DEFAULT_SITE_COUNT
    parameters: int = 1_000_000
    trainer: str = "synthetic"
    seed: int = 0
    round_period: float = 0.0
    collect_timeout: float = Settings().collect_timeout
    heartbeat_interval: float = Settings().heartbeat_interval
    hub_count: int | None = None
    max_staleness: int = Settings().max_staleness
    update_limits: bool = True
    acknowledgement: Acknowledgement = Acknowledgement.SITE
    max_update_norm: float = 0.0
    precision: Precision = Precision.EXACT
    keep_rounds: int = 0
    keep_every: int = 0
    server_learning_rate: float = 1.0
    server_momentum: float = 0.0


@dataclass(frozen=True)
class LocalFleet:
    directory: Path
    options: FleetOptions
    peer_directories: dict[str, Path]
    is_resumed: bool

    @property
    def log_directory(self) -> Path:
        return self.directory / "logs"


@contextmanager
def open_local_fleet(directory: Path | None, given_options: Mapping[str, Any]) -> Iterator[LocalFleet]:
    """Yield a provisioned fleet, whose ports are reserved until the context exits.

    given_options has the fields of FleetOptions that the user set. A fleet in directory is reopened, and
    they must then equal its own. Without a directory, the fleet is temporary.
    """
    with ExitStack() as resources:
        if directory is None:
            directory = (
                Path(resources.enter_context(tempfile.TemporaryDirectory(prefix="hubfleet-"))) / "fleet"
            )
        if (directory / OPTIONS_FILE_NAME).exists():
            yield _reopen_fleet(directory, given_options, resources)
        else:
            yield _provision_fleet(directory, given_options, resources)


def compute_site_sizes(peer_count: int, site_count: int) -> list[int]:
    """Return site_count sizes of at least 1 that sum to peer_count and fall off as a power law."""
    weights = [1 / (rank + 2) for rank in range(site_count)]
    scale = (peer_count - site_count) / sum(weights)
    sizes = [1 + int(scale * weight) for weight in weights]
    for index in range(peer_count - sum(sizes)):
        sizes[index] += 1
    return sizes


def _provision_fleet(directory: Path, given_options: Mapping[str, Any], resources: ExitStack) -> LocalFleet:
    options = FleetOptions(**given_options)
    if "sites" not in given_options:
        options = msgspec.structs.replace(options, sites=min(DEFAULT_SITE_COUNT, options.peers))
    if options.peers < MIN_QUORUM_SIZE:
        raise ConfigurationError(f"--peers must be at least {MIN_QUORUM_SIZE}, got {options.peers}")
    if not 1 <= options.sites <= options.peers:
        raise ConfigurationError(f"--sites must be from 1 to --peers ({options.peers}), got {options.sites}")
    if directory.exists() and any(directory.iterdir()):
        raise ConfigurationError(
            f"{directory} is not empty and has no {OPTIONS_FILE_NAME}; "
            "start a fleet from `hubfleet init` with `hubfleet cluster start`"
        )
    validate_trainer_spec(options.trainer)
    # Once before the model is allocated, and once with its true size, which a user's trainer decides.
    check_resources(options.peers, _FLOAT32_BYTES * options.parameters, directory)
    model = create_initial_model(options.trainer, options.parameters, options.seed)
    check_resources(options.peers, len(model), directory)

    addresses = (
        f"{LOOPBACK_HOST}:{port}" for port in resources.enter_context(reserve_ports(2 * options.peers))
    )
    rows: list[InventoryRow] = []
    for site_index, site_size in enumerate(compute_site_sizes(options.peers, options.sites)):
        for _ in range(site_size):
            name = f"peer{len(rows):0{len(str(options.peers - 1))}}"
            rows.append(InventoryRow(name, f"yard{site_index:03}", next(addresses), next(addresses)))
    values = {name: getattr(options, name) for name in Settings.__struct_fields__}
    create_fleet(rows, model, replace_settings(Settings(), values), directory)
    (directory / OPTIONS_FILE_NAME).write_bytes(msgspec.json.format(msgspec.json.encode(options)) + b"\n")
    paths_by_name = {row.name: directory / "peers" / row.name for row in rows}
    return LocalFleet(directory, options, paths_by_name, is_resumed=False)


def _reopen_fleet(directory: Path, given_options: Mapping[str, Any], resources: ExitStack) -> LocalFleet:
    options_path = directory / OPTIONS_FILE_NAME
    try:
        options = msgspec.json.decode(options_path.read_bytes(), type=FleetOptions)
    except msgspec.DecodeError as error:
        raise ConfigurationError(f"{options_path} is invalid: {error}") from None
    for name, given_value in given_options.items():
        if given_value != getattr(options, name):
            raise ConfigurationError(
                f"--{name.replace('_', '-')} {given_value} contradicts the fleet in {directory}, which has "
                f"{name} = {getattr(options, name)}; omit the option, or use a new --directory"
            )
    validate_trainer_spec(options.trainer)
    # The members commands keep retired and pending peer directories under names that start with a dot.
    peer_directories = [PeerDirectory(path) for path in sorted((directory / "peers").glob("[!.]*"))]
    if len(peer_directories) != options.peers:
        raise ConfigurationError(
            f"{directory / 'peers'} has {len(peer_directories)} peer directories, expected {options.peers}; "
            "start a fleet whose members have changed with `hubfleet cluster start`"
        )
    check_resources(options.peers, len(peer_directories[0].read_initial_model()), None)
    ports = [
        parse_address(address)[1]
        for peer_directory in peer_directories
        for address in (peer_directory.config.listen_address, peer_directory.config.api_address)
    ]
    resources.enter_context(reclaim_ports(ports))
    paths_by_name = {peer_directory.config.name: peer_directory.path for peer_directory in peer_directories}
    return LocalFleet(directory, options, paths_by_name, is_resumed=True)
