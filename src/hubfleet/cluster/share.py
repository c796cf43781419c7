"""One machine's share of a fleet: the peers whose inventory address has that machine's host."""

from collections.abc import Sequence
from pathlib import Path

from hubfleet.errors import ConfigurationError
from hubfleet.provisioning.inventory import InventoryRow
from hubfleet.provisioning.peer_directory import PeerDirectory
from hubfleet.transport.address import parse_address

_MAX_LISTED_HOSTS = 10


def group_by_host(rows: Sequence[InventoryRow]) -> dict[str, list[str]]:
    """Return the peer names of each host, both in the order of rows."""
    names_by_host: dict[str, list[str]] = {}
    for row in rows:
        names_by_host.setdefault(parse_address(row.address)[0], []).append(row.name)
    return names_by_host


def find_share(rows: Sequence[InventoryRow], host: str, fleet_directory: Path) -> dict[str, Path]:
    """Return the directory of each peer of host. Raises ConfigurationError if there is none, or one is missing."""
    names_by_host = group_by_host(rows)
    if host not in names_by_host:
        hosts = ", ".join(list(names_by_host)[:_MAX_LISTED_HOSTS])
        raise ConfigurationError(
            f"no address in the inventory has the host {host!r}; its {len(names_by_host)} hosts include {hosts}"
        )
    paths = {name: fleet_directory / "peers" / name for name in names_by_host[host]}
    for name, path in paths.items():
        if (actual_name := PeerDirectory(path).config.name) != name:
            raise ConfigurationError(f"{path} belongs to peer {actual_name}, expected {name}")
    return paths
