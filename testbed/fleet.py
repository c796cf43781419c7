"""A provisioned fleet of real peer processes on one network, controlled by peer name."""

import os
import subprocess
import sys
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from hubfleet.ledger.roster import Settings
from testbed.client import CompatibleClient
from testbed.network.provider import NetworkProvider, Site
from testbed.processes import PeerProcesses
from testbed.store import Store


class Fleet(PeerProcesses):
    """Provisions directory/fleet with the link rates of sites, and starts no peer. Thread-safe."""

    def __init__(
        self,
        directory: Path,
        sites: Sequence[Site],
        network: NetworkProvider,
        model: bytes,
        settings: Settings,
        workload: Mapping[str, Any] | None = None,
        source_directory: Path | None = None,
        disk_mb_per_second: float | None = None,
    ) -> None:
        self.directory, self.network, self.settings = directory, network, settings
        self.model_size = len(model)
        rows = [self._build_row(site, name) for site in sites for name in site.list_peer_names()]
        self.site_by_peer: dict[str, str] = {row["name"]: row["site"] for row in rows}
        self.outbound_only_sites = frozenset(site.name for site in sites if site.is_outbound_only)
        self.names = list(self.site_by_peer)
        model_path = directory / "initial.safetensors"
        model_path.write_bytes(model)
        super().__init__(source_directory)
        try:
            self.provision_fleet(rows, model_path, settings, directory / "fleet")
            self.create_group(
                {name: self.get_peer_directory(name) for name in self.names},
                {name: network.get_namespace_path(site) for name, site in self.site_by_peer.items()},
                directory / "logs",
                workload,
                disk_mb_per_second,
            )
            self.clients = {name: self.create_client(name) for name in self.names}
            self.stores = {name: Store(self.get_peer_directory(name)) for name in self.names}
        except BaseException:
            self.close()
            raise

    def _build_row(self, site: Site, name: str) -> dict[str, Any]:
        address, api_address = self.network.allocate_addresses(site.name)
        return {
            "name": name,
            "site": site.name,
            "address": address,
            "api_address": api_address,
            "uplink_mbit": site.uplink_mbit,
            "downlink_mbit": site.downlink_mbit,
        } | (
            {"outbound_only": True} if site.is_outbound_only else {}
        )  # Older source directories lack the column.

    def get_peer_directory(self, name: str) -> Path:
        return self.directory / "fleet" / "peers" / name

    def create_client(self, name: str, request_timeout: float = 120.0) -> CompatibleClient:
        return CompatibleClient.from_peer_directory(self.get_peer_directory(name), request_timeout)

    def bootstrap_fleet(self, name: str) -> None:
        """Run `hubfleet start` through a peer whose API answers. A fleet whose peers all start does not need it."""
        admin_directory = self.directory / "fleet" / "admin"
        options = ["--peer-directory", self.get_peer_directory(name), "--admin-directory", admin_directory]
        environment = {**os.environ, "PYTHONPATH": str(self.package_directory.parent)}
        command = [sys.executable, "-P", "-m", "hubfleet", "start", *options]
        subprocess.run(command, env=environment, stdout=subprocess.DEVNULL, check=True)
