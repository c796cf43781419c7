"""A provisioned fleet of real peer processes on one network, controlled by peer name."""

import json
import os
import subprocess
import sys
import threading
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec

from hubfleet import Client
from hubfleet.errors import ConfigurationError
from hubfleet.ledger.roster import Settings
from testbed.network.provider import NetworkProvider, Site
from testbed.store import Store

REPOSITORY_ROOT = Path(__file__).resolve().parent.parent


class Fleet:
    """Provisions directory/fleet with the link rates of sites, and starts no peer. Thread-safe.

    With a workload (seed, parameter_count and event_directory), the peers run the benchmarks' trainer. If it
    has an entry_point (MODULE:FUNCTION), each peer process calls FUNCTION(peer_directory, workload) instead.
    source_directory is the src directory of the checkout that provisions and runs the peers.
    """

    def __init__(
        self,
        directory: Path,
        sites: Sequence[Site],
        network: NetworkProvider,
        model: bytes,
        settings: Settings,
        workload: Mapping[str, Any] | None = None,
        source_directory: Path | None = None,
    ) -> None:
        source_directory = (source_directory or REPOSITORY_ROOT / "src").resolve()
        if not (source_directory / "hubfleet" / "__init__.py").is_file():
            raise ConfigurationError(f"source directory {source_directory} has no hubfleet package")
        self.directory, self.network, self.settings = directory, network, settings
        self.model_size = len(model)
        rows = [self._build_row(site, name) for site in sites for name in site.list_peer_names()]
        self.site_by_peer: dict[str, str] = {row["name"]: row["site"] for row in rows}
        self.names = list(self.site_by_peer)
        model_path = directory / "initial.safetensors"
        model_path.write_bytes(model)
        search_path = {"PYTHONPATH": f"{source_directory}{os.pathsep}{REPOSITORY_ROOT}"}
        self._lock = threading.Lock()
        self._supervisor = subprocess.Popen(
            [sys.executable, "-P", "-m", "testbed.supervisor"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            env={**os.environ, **search_path},
            start_new_session=True,  # Ctrl-C reaches only the harness, which then closes the pipe.
        )
        try:
            reply = self._send_request(
                {
                    "directory": str(directory),
                    "rows": rows,
                    "model_path": str(model_path),
                    "settings": msgspec.to_builtins(settings),
                    "workload": workload,
                    "namespace_paths": {r["name"]: network.get_namespace_path(r["site"]) for r in rows},
                }
            )
            if "error" in reply:
                raise ConfigurationError(reply["error"])
            self.package_directory = Path(reply["package_path"]).parent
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
        }

    def get_peer_directory(self, name: str) -> Path:
        return self.directory / "fleet" / "peers" / name

    def create_client(self, name: str, request_timeout: float = 120.0) -> Client:
        return Client.from_peer_directory(self.get_peer_directory(name), request_timeout)

    def start(self, *names: str) -> None:
        self._send_request(["start", names])

    def found_fleet(self, name: str) -> None:
        """Run `hubfleet start` through a peer whose API answers. A fleet whose peers all start does not need it."""
        admin_directory = self.directory / "fleet" / "admin"
        options = ["--peer-directory", self.get_peer_directory(name), "--admin-directory", admin_directory]
        environment = {**os.environ, "PYTHONPATH": str(self.package_directory.parent)}
        command = [sys.executable, "-P", "-m", "hubfleet", "start", *options]
        subprocess.run(command, env=environment, stdout=subprocess.DEVNULL, check=True)

    def kill(self, *names: str) -> None:
        self._send_request(["kill", names])

    def stop(self, *names: str) -> None:
        self._send_request(["stop", names])

    def pause(self, *names: str) -> None:
        self._send_request(["pause", names])

    def resume(self, *names: str) -> None:
        self._send_request(["resume", names])

    def list_running(self) -> list[str]:
        return self._send_request(["list_running", []])

    def describe_exits(self, *names: str) -> list[str]:
        return self._send_request(["describe_exit", names])

    def read_peak_rss(self, *names: str) -> dict[str, int]:
        """Return the kernel's high-water mark of resident bytes, for those of names that are running."""
        peaks = {}
        for name, pid in zip(names, self._send_request(["get_pid", names]), strict=True):
            with suppress(FileNotFoundError, ProcessLookupError):
                for line in Path(f"/proc/{pid}/status").read_text().splitlines():
                    if line.startswith("VmHWM:"):
                        peaks[name] = int(line.split()[1]) * 1024
        return peaks

    def _send_request(self, request: object) -> Any:
        with self._lock:
            print(json.dumps(request), file=self._supervisor.stdin, flush=True)
            reply = self._supervisor.stdout.readline()
        if not reply:
            raise RuntimeError(f"the supervisor exited with status {self._supervisor.wait()}")
        return json.loads(reply)

    def close(self) -> None:
        """Kill every peer, and wait until they have exited."""
        with self._lock:
            if not self._supervisor.stdin.closed:
                self._supervisor.communicate()
