"""The network of one machine's peers: shaped sites behind a tunnel, or the machine's own network."""

import dataclasses
import socket
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from hubfleet.errors import ConfigurationError
from hubfleet.provisioning.inventory import InventoryRow
from hubfleet.transport.address import parse_address
from testbed.network.loopback import LoopbackNetwork
from testbed.network.namespaces import NamespaceNetwork, Placement, build_parts
from testbed.network.netns import find_unavailable_reason, join_namespace
from testbed.network.provider import NetworkProvider
from testbed.scenario import Scenario, build_sites

NAMESPACE_FILE_NAME = "management-namespace"
"""In the fleet directory: a symbolic link to the running runner's management namespace."""


def _group_hosts_by_site(rows: Sequence[InventoryRow]) -> dict[str, list[str]]:
    hosts_by_site: dict[str, list[str]] = {}
    for site, host in dict.fromkeys((row.site, parse_address(row.address)[0]) for row in rows):
        hosts_by_site.setdefault(site, []).append(host)
    return hosts_by_site


def translate_addresses(rows: Sequence[InventoryRow]) -> list[InventoryRow]:
    """Replace the machines' addresses by those inside the sites' namespaces."""
    parts, translated = {(p.site, p.host): p for p in build_parts(_group_hosts_by_site(rows))}, []
    for row in rows:
        part = parts[row.site, parse_address(row.address)[0]]
        address, api_address = part.allocate_addresses()
        translated.append(dataclasses.replace(row, address=address, api_address=api_address))
    return translated


def create_machine_network(
    scenario: Scenario, rows: Sequence[InventoryRow], host: str, fleet_directory: Path
) -> NetworkProvider:
    """Each machine's end of the tunnel is the UDP port with the number of its first peer's port."""
    options = scenario.network
    if options.provider == "loopback":
        return LoopbackNetwork([])
    if reason := find_unavailable_reason():
        raise ConfigurationError(f'network.provider = "namespaces" is unavailable: {reason}')
    sites, hosts_by_site = build_sites(scenario.fleet), _group_hosts_by_site(rows)
    if differing := hosts_by_site.keys() ^ {site.name for site in sites}:
        raise ConfigurationError(
            f"the sites {sorted(differing)} are not in both the inventory and the scenario"
        )
    ports = dict(parse_address(row.address) for row in reversed(rows))
    endpoints = {name: (_resolve_host(name), port) for name, port in ports.items()}
    placement = Placement(hosts_by_site, endpoints, host)
    network = NamespaceNetwork(
        sites,
        options.queue_seconds,
        options.congestion_control,
        options.mtu,
        placement,
        options.nat_idle_seconds,
    )
    link_path = fleet_directory / NAMESPACE_FILE_NAME
    with suppress(FileNotFoundError):
        link_path.unlink()
    link_path.symlink_to(network.management_path)
    return network


def _resolve_host(host: str) -> str:
    try:
        return socket.gethostbyname(host)
    except OSError as error:
        raise ConfigurationError(f"cannot resolve the inventory's host {host!r}: {error}") from error


def join_management_network(scenario: Scenario, fleet_directory: Path) -> None:
    """Let the calling thread, and the threads that it starts, reach the APIs of this machine's peers."""
    if scenario.network.provider == "namespaces":
        try:
            join_namespace(str(fleet_directory / NAMESPACE_FILE_NAME))
        except OSError as error:
            raise ConfigurationError(f"no `machines run` is running in {fleet_directory}: {error}") from error
