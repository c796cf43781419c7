"""A fleet that is provisioned, started and changed only with the `hubfleet` command, as an operator would."""

import os
import subprocess
import sys
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path

from hubfleet.api.admin_client import AdminClient
from hubfleet.errors import UnavailableError
from hubfleet.ledger.roster import Settings
from testbed.network.loopback import LoopbackNetwork
from testbed.network.provider import Site
from testbed.store import Store
from tests.cluster.workload import TIMEOUT_SECONDS, wait_until

COMMAND_TIMEOUT_SECONDS = 4 * TIMEOUT_SECONDS


class OperatedFleet:
    """Has the attributes of testbed.fleet.Fleet that the testbed's monitor, load and collection read."""

    def __init__(self, directory: Path, site_sizes: Mapping[str, int], settings: Settings) -> None:
        """site_sizes also lists the sites that are added later."""
        self.directory, self.settings, self.model_size = directory, settings, 0
        self.network = LoopbackNetwork([Site(site, size) for site, size in site_sizes.items()])
        self.site_by_peer = {
            f"{site}-{number}": site for site, size in site_sizes.items() for number in range(1, size + 1)
        }
        self.names = list(self.site_by_peer)
        self.outbound_only_sites = frozenset()
        self.addresses = {name: self.network.allocate_addresses(name) for name in self.names}
        self.clients = {name: AdminClient(api_address) for name, (_, api_address) in self.addresses.items()}
        self.stores = {name: Store(self.get_peer_directory(name)) for name in self.names}
        self.environment = {
            **os.environ,
            "PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}",
            "HUBFLEET_PEER_DIRECTORY": str(self.get_peer_directory(self.names[0])),
            "HUBFLEET_ADMIN_DIRECTORY": str(directory / "fleet" / "admin"),
        }
        self._processes: dict[str, subprocess.Popen] = {}

    def get_peer_directory(self, name: str) -> Path:
        return self.directory / "fleet" / "peers" / name

    def write_inventory(self, file_name: str, names: Iterable[str]) -> Path:
        rows = [",".join((name, self.site_by_peer[name], *self.addresses[name])) for name in names]
        path = self.directory / file_name
        path.write_text("\n".join(["name,site,address,api_address", *rows]))
        return path

    def provision(self, names: Iterable[str], model: bytes) -> None:
        self.model_size, settings = len(model), self.settings
        (self.directory / "initial.safetensors").write_bytes(model)
        self.write_inventory("peers.csv", names)
        self.run_script(
            "hubfleet init --inventory peers.csv --model initial.safetensors --output-directory fleet "
            f"--round-period {settings.round_period} --collect-timeout {settings.collect_timeout} "
            f"--heartbeat-interval {settings.heartbeat_interval} --max-staleness {settings.max_staleness}"
        )

    def run_script(self, script: str, **variables: str) -> str:
        """Return the standard output of a script that must succeed."""
        result = subprocess.run(
            ["bash", "-e", "-c", script],
            cwd=self.directory,
            env=self.environment | variables,
            capture_output=True,
            text=True,
            timeout=COMMAND_TIMEOUT_SECONDS,
        )
        assert result.returncode == 0, f"{script}\n{result.stdout}{result.stderr}"
        return result.stdout

    def start(self, *names: str, trainer: str | None = None, wrapper: Sequence[str] = ()) -> None:
        for name in names:
            directory = self.get_peer_directory(name)
            self.clients[name] = AdminClient.from_peer_directory(directory)
            with (self.directory / f"{name}.log").open("a") as log_file:
                command = [*wrapper, sys.executable, "-m", "hubfleet", "run", directory]
                command += ["--trainer", trainer] if trainer else []
                self._processes[name] = subprocess.Popen(command, stdout=log_file, stderr=log_file)

    def stop(self, name: str) -> None:
        process = self._processes.pop(name)
        process.terminate()
        assert process.wait(TIMEOUT_SECONDS) == 0, (self.directory / f"{name}.log").read_text()

    def kill(self, name: str) -> None:
        process = self._processes.pop(name)
        process.kill()
        process.wait()

    def wait_until_voting(self, *names: str) -> None:
        def is_voting(name: str) -> bool:
            status = self.clients[name].get_status()
            return status.state == "active" and status.is_voter

        wait_until(lambda: all(map(is_voting, names)), f"{names} are active voters")

    def close(self) -> None:
        """pytest shows the statuses if the test has failed."""
        for name in list(self._processes):
            with suppress(UnavailableError):
                print(self.clients[name].get_status())
            self.kill(name)
        self.network.close()
