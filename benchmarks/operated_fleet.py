"""A fleet on loopback that is provisioned, started and changed only through the `hubfleet` command."""

import csv
import os
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import TypeVar

from hubfleet import Client
from hubfleet.cluster.ports import LOOPBACK_HOST, reserve_ports
from hubfleet.errors import HubfleetError
from hubfleet.views import StatusView

HUBFLEET = sys.executable, "-m", "hubfleet"
TIMEOUT_SECONDS = 600.0
ResultT = TypeVar("ResultT")


class OperatedFleet(ExitStack):
    """Provisions directory/fleet, and starts no peer. Leaving the context kills every peer."""

    def __init__(self, directory: Path, site_sizes: Sequence[int], model: bytes, init_options: str) -> None:
        super().__init__()
        self.directory, self.admin_directory = directory, directory / "fleet" / "admin"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.launchers: dict[str, Sequence[str]] = {}
        """The command that precedes `hubfleet run`, by peer name."""
        sites = {f"s{site}-{index}": f"s{site}" for site, n in enumerate(site_sizes) for index in range(n)}
        self.names = list(sites)
        with (directory / "peers.csv").open("w") as file:
            writer = csv.writer(file)
            writer.writerow(["name", "site", "address", "api_address"])
            writer.writerows([name, site, *self.allocate_addresses()] for name, site in sites.items())
        (directory / "model").write_bytes(model)
        options = f"init --inventory peers.csv --model model --output-directory fleet {init_options}"
        subprocess.run([*HUBFLEET, *options.split()], cwd=directory, capture_output=True, check=True)
        self.callback(self.kill_all)

    def allocate_addresses(self) -> list[str]:
        return [f"{LOOPBACK_HOST}:{port}" for port in self.enter_context(reserve_ports(2))]

    def get_peer_directory(self, name: str) -> Path:
        return self.directory / "fleet" / "peers" / name

    def create_client(self, name: str) -> Client:
        return Client.from_peer_directory(self.get_peer_directory(name))

    def start(self, *names: str, trainer: str | None = None) -> None:
        for name in names:
            command = [*self.launchers.get(name, ()), *HUBFLEET, "run", self.get_peer_directory(name)]
            with (self.directory / f"{name}.log").open("ab") as log_file:
                self.processes[name] = subprocess.Popen(
                    [*command, *(["--trainer", trainer] if trainer else [])], stdout=log_file, stderr=log_file
                )

    def kill(self, *names: str) -> None:
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes.pop(name).wait()

    def kill_all(self) -> None:
        self.kill(*self.processes)

    def find_status(self, name: str) -> StatusView | None:
        try:
            return self.create_client(name).get_status()
        except HubfleetError:
            return None

    def has_round(self, round_number: int, *names: str) -> bool:
        """Return whether each of names, by default each running peer, votes and holds at least round_number."""
        statuses = map(self.find_status, names or list(self.processes))
        return all(s and s.state == "active" and s.is_voter and s.round >= round_number for s in statuses)

    def wait_until(self, get_result: Callable[[], ResultT], description: str) -> ResultT:
        """Return the first true result. Raises RuntimeError if a peer exits, or after TIMEOUT_SECONDS."""
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not (result := get_result()):
            if exits := {name: item.poll() for name, item in list(self.processes.items()) if item.poll()}:
                raise RuntimeError(f"peers have exited before {description}: {exits}")
            if time.monotonic() > deadline:
                raise RuntimeError(f"{TIMEOUT_SECONDS:g} s have passed before {description}")
            time.sleep(0.05)
        return result

    def run_command(self, arguments: str) -> str:
        """Run a command through the first peer, and return its stdout. Raises RuntimeError if it fails."""
        environment = os.environ | {
            "HUBFLEET_PEER_DIRECTORY": str(self.get_peer_directory(self.names[0])),
            "HUBFLEET_ADMIN_DIRECTORY": str(self.admin_directory),
        }
        result = subprocess.run(
            [*HUBFLEET, *arguments.split()],
            cwd=self.directory,
            env=environment,
            capture_output=True,
            text=True,
            check=False,
        )
        if result.returncode:
            raise RuntimeError(f"`hubfleet {arguments}` has failed: {result.stdout}{result.stderr}")
        return result.stdout
