"""Spreads a scenario's sites over machines, and packs each machine's share of the fleet."""

import dataclasses
import math
import tarfile
from collections.abc import Sequence
from contextlib import closing
from pathlib import Path
from tempfile import TemporaryDirectory

from hubfleet.cluster.ports import LOOPBACK_HOST
from hubfleet.cluster.share import group_by_host
from hubfleet.errors import ConfigurationError
from hubfleet.provisioning.inventory import InventoryRow
from hubfleet.training.loader import create_initial_model
from testbed.machines.network import translate_addresses
from testbed.processes import PeerProcesses
from testbed.runner import build_inventory_sites
from testbed.scenario import Scenario, build_sites
from testbed.workload import create_seeded_model

MAX_PORT = 65535
MODEL_FILE_NAME = "initial.safetensors"


def build_inventory(
    scenario: Scenario, hosts: Sequence[str], first_port: int, group_size: int | None = None
) -> list[InventoryRow]:
    """Assign the sites, the largest first, each to the host with fewest peers. No port is used twice.

    A site with more peers than a host's even share is first cut into parts of that size. They stay in one group of
    group_size consecutive hosts, so a delay or a partition between groups never applies inside a site.
    """
    sites = build_inventory_sites(scenario, build_sites(scenario.fleet))
    peer_count = sum(site.peer_count for site in sites)
    if len(set(hosts)) < len(hosts) or not hosts:
        raise ConfigurationError(f"expected different hosts, got {list(hosts)}")
    if first_port + 2 * peer_count - 1 > MAX_PORT:
        raise ConfigurationError(f"{2 * peer_count} ports from --first-port {first_port} exceed {MAX_PORT}")
    part_size, group_size = math.ceil(peer_count / len(hosts)), group_size or len(hosts)
    groups = [hosts[start : start + group_size] for start in range(0, len(hosts), group_size)]
    ports, peer_counts, rows = iter(range(first_port, MAX_PORT + 1)), dict.fromkeys(hosts, 0), []
    for site in sorted(sites, key=lambda site: -site.peer_count):
        names, starts = site.list_peer_names(), range(0, site.peer_count, part_size)
        if not (fitting_groups := [group for group in groups if len(group) >= len(starts)]):
            raise ConfigurationError(
                f"site {site.name} needs {len(starts)} hosts, over --group-size {group_size}"
            )
        group = min(fitting_groups, key=lambda group: sum(sorted(map(peer_counts.get, group))[: len(starts)]))
        for start in starts:
            host = min(group, key=peer_counts.__getitem__)
            for name in names[start : start + part_size]:
                peer_counts[host] += 1
                addresses = f"{host}:{next(ports)}", f"{LOOPBACK_HOST}:{next(ports)}"
                rates, is_outbound_only = (
                    (site.uplink_mbit, site.downlink_mbit),
                    site.is_outbound_only or None,
                )
                rows.append(InventoryRow(name, site.name, *addresses, *rates, outbound_only=is_outbound_only))
    if (used_count := sum(map(bool, peer_counts.values()))) < len(hosts):
        raise ConfigurationError(f"the sites fill only {used_count} of the {len(hosts)} hosts")
    return rows


def provision_shares(
    scenario: Scenario, rows: Sequence[InventoryRow], output_directory: Path, source_directory: Path | None
) -> list[Path]:
    """Create the fleet, and return one archive per host, which has only that host's peers/NAME directories.

    Round 0 is beside the archives, in MODEL_FILE_NAME. They only have hard links to it, so extract each in a
    directory that has a copy.
    """
    parameter_count = scenario.fleet.parameter_count
    if scenario.load.trainer == "synthetic":
        model = create_initial_model("synthetic", parameter_count, scenario.seed)
    else:
        model = create_seeded_model(scenario.seed, parameter_count, scenario.fleet.adapter_rank)
    peer_rows = translate_addresses(rows) if scenario.network.provider == "namespaces" else rows
    columns = [{k: v for k, v in dataclasses.asdict(row).items() if v is not None} for row in peer_rows]
    with TemporaryDirectory() as directory, closing(PeerProcesses(source_directory)) as processes:
        Path(directory, MODEL_FILE_NAME).write_bytes(model)
        processes.provision_fleet(
            columns, Path(directory, MODEL_FILE_NAME), scenario.settings, output_directory
        )
    archive_directory = output_directory / "shares"
    archive_directory.mkdir(mode=0o700)  # The archives contain private keys.
    (archive_directory / MODEL_FILE_NAME).write_bytes(model)
    paths = []
    for host, names in group_by_host(rows).items():
        paths.append(archive_directory / f"{host}.tar")
        with tarfile.open(paths[-1], "w") as archive:
            for name in names:
                archive.add(output_directory / "peers" / name, f"peers/{name}", filter=_link_model)
    return paths


def _link_model(member: tarfile.TarInfo) -> tarfile.TarInfo:
    if Path(member.name).name == MODEL_FILE_NAME:
        member.type, member.linkname, member.size = tarfile.LNKTYPE, MODEL_FILE_NAME, 0
    return member
