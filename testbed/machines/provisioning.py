"""Spreads a scenario's sites over machines, and packs each machine's share of the fleet."""

import tarfile
from collections.abc import Sequence
from pathlib import Path

from hubfleet.cluster.ports import LOOPBACK_HOST
from hubfleet.cluster.share import group_by_host
from hubfleet.errors import ConfigurationError
from hubfleet.provisioning.fleet import create_fleet
from hubfleet.provisioning.inventory import InventoryRow
from hubfleet.training.loader import create_initial_model
from testbed.load import create_model
from testbed.runner import build_inventory_sites
from testbed.scenario import Scenario, build_sites

MAX_PORT = 65535


def build_inventory(scenario: Scenario, hosts: Sequence[str], first_port: int) -> list[InventoryRow]:
    """Assign whole sites, the largest first, each to the host with fewest peers. No port is used twice."""
    sites = build_inventory_sites(scenario, build_sites(scenario.fleet))
    if len(set(hosts)) < len(hosts) or not 1 <= len(hosts) <= len(sites):
        raise ConfigurationError(f"expected 1 to {len(sites)} different hosts, got {list(hosts)}")
    port_count = 2 * sum(site.peer_count for site in sites)
    if first_port + port_count - 1 > MAX_PORT:
        raise ConfigurationError(f"{port_count} ports from --first-port {first_port} exceed {MAX_PORT}")
    ports, peer_counts, rows = iter(range(first_port, MAX_PORT + 1)), dict.fromkeys(hosts, 0), []
    for site in sorted(sites, key=lambda site: -site.peer_count):
        host = min(hosts, key=peer_counts.__getitem__)
        peer_counts[host] += site.peer_count
        for name in site.list_peer_names():
            addresses = f"{host}:{next(ports)}", f"{LOOPBACK_HOST}:{next(ports)}"
            rows.append(InventoryRow(name, site.name, *addresses, site.uplink_mbit, site.downlink_mbit))
    return rows


def provision_shares(scenario: Scenario, rows: Sequence[InventoryRow], output_directory: Path) -> list[Path]:
    """Create the fleet, and return one archive per host, which has only that host's peers/NAME directories."""
    parameter_count = scenario.fleet.parameter_count
    if scenario.load.trainer == "synthetic":
        model = create_initial_model("synthetic", parameter_count, scenario.seed)
    else:
        model = create_model(parameter_count)
    create_fleet(rows, model, scenario.settings, output_directory)
    archive_directory = output_directory / "shares"
    archive_directory.mkdir(mode=0o700)  # The archives contain private keys.
    paths = []
    for host, names in group_by_host(rows).items():
        paths.append(archive_directory / f"{host}.tar")
        with tarfile.open(paths[-1], "w") as archive:
            for name in names:
                archive.add(output_directory / "peers" / name, f"peers/{name}")
    return paths
