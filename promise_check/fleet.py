"""A fleet of real processes on this machine, and the conditions that the scenario has put it in."""

import asyncio
import contextlib
import hashlib
import inspect
import itertools
import json
import os
import random
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

import psutil

from promise_check.auditor import Auditor
from promise_check.clients import Clients, wait_until
from promise_check.network import Network, run_program
from promise_check.observer import Observer
from promise_check.provisioning import provision_fleet, start_record
from promise_check.record import RUN_DIRECTORY_VARIABLE
from promise_check.settings import Settings, compute_quorum_size

TRAINER_SPEC = "promise_check.trainer:RecordingTrainer"
PRIORITY_BOOST = 20  # Without it, 1,000 busy peers starve the one process that runs their clients.


class ScenarioError(Exception):
    """A fault had no effect, or the fleet did not reach a state that the scenario needs."""


def require_condition(condition: object, message: str) -> None:
    if not condition:
        raise ScenarioError(message)


class Fleet:
    """A small fleet has one host per peer. A large one has one per site, run by `hubfleet cluster start`."""

    def __init__(
        self, settings: Settings, directory: Path, seed: int, command: list[str], old_command: list[str]
    ):
        self.settings, self.directory, self.random = (
            settings,
            directory,
            random.Random(f"{directory.name}/{seed}"),
        )
        self.command, self.old_command = command, old_command
        self.sites = settings.assign_sites()
        self.members = list(self.sites)
        self.old_release_peers = set(self.members if settings.starts_on_old_release else [])
        self.has_old_operator = settings.starts_on_old_release
        self.stopped, self.paused, self.impaired = set(self.members), set(), set()
        self.intact, self.cut_off = set(), set()  # As last recorded.
        self.blocked_host_pairs: set[tuple[str, str]] = set()
        self.processes: dict[str, psutil.Popen] = {}
        self.network = Network()
        addresses = {peer: self.network.add_host(self.get_host(peer)) for peer in self.members}
        for site in settings.nat_sites:
            self.network.add_nat(set(map(self.get_host, self.list_site_members(site))))
        provision_fleet(old_command if self.old_release_peers else command, settings, addresses, directory)
        self.recorder = start_record(directory, settings, seed)
        self.clients = Clients(settings, self.recorder, seed)
        self.clients.trainer_peers = set(self.members[::2] if settings.has_trainers else [])
        self.clients.on_new_round = self._record_copies
        self.auditor = Auditor(self.clients)
        self.observer = Observer(self.clients)
        (directory / "logs").mkdir()
        os.nice(-PRIORITY_BOOST)

    def get_host(self, peer: str) -> str:
        return self.sites[peer] if self.settings.is_large else peer

    def get_command(self, peer: str) -> list[str]:
        """Return the operator's command. It is that of `--old-source` until `peer` or the operator is upgraded."""
        is_old = self.has_old_operator and peer in self.old_release_peers
        return self.old_command if is_old else self.command

    def get_peer_directory(self, peer: str) -> Path:
        return self.directory / "fleet" / "peers" / peer

    def get_data_directory(self, peer: str) -> Path:
        return self.get_peer_directory(peer) / "data"

    def get_log_path(self, name: str) -> Path:
        return self.directory / "logs" / f"{name}.log"

    def list_other_members(self, peers: Iterable[str]) -> list[str]:
        return sorted(set(self.members) - set(peers))

    def list_site_members(self, site: str) -> list[str]:
        return [peer for peer in self.members if self.sites[peer] == site]

    def _record_copies(self, status: dict) -> None:
        def has_copy(
            peer: str, round_number: int = status["round"], model_hash: str = status["model_hash"]
        ) -> bool:
            """A copy is a whole model, or a delta whose parent has a copy."""
            directory, name = self.get_data_directory(peer), f"{round_number:010}-{model_hash}"
            for path in (
                f"rounds/{name}.safetensors",
                f"archive/{name}.safetensors",
                f"rounds/{name}.checkpoint",
            ):
                with contextlib.suppress(FileNotFoundError):
                    return hashlib.sha256((directory / path).read_bytes()).hexdigest() == model_hash
            parent_hashes = [path.name.split("-")[2] for path in directory.glob(f"rounds/{name}-*.delta")]
            return any(has_copy(peer, round_number - 1, item) for item in parent_hashes)

        copies = list(itertools.islice(filter(has_copy, self.sites), 5))
        self.recorder.append("copies", round=status["round"], copy_count=len(copies))

    def _find_quorum_component(self, peers: set[str]) -> set[str]:
        """Return those of `peers` that are connected to a quorum of them, directly or through each other."""
        hosts = set(map(self.get_host, peers))
        nat_sites = {
            self.get_host(peer): site
            for peer in peers
            if (site := self.sites[peer]) in self.settings.nat_sites
        }
        while hosts:
            component = [hosts.pop()]
            for host in component:
                neighbours = {other for other in hosts if (host, other) not in self.blocked_host_pairs}
                if site := nat_sites.get(host):  # Two sites behind NAT have no path between them.
                    neighbours = {other for other in neighbours if nat_sites.get(other, site) == site}
                hosts -= neighbours
                component += neighbours
            connected = {peer for peer in peers if self.get_host(peer) in component}
            if len(connected) >= compute_quorum_size(len(self.members)):
                return connected
        return set()

    def classify_peers(self) -> tuple[set[str], set[str]]:
        """Return the intact and the cut-off peers."""
        running = set(self.members) - self.stopped - self.paused
        cut_off = running - self._find_quorum_component(running) - self.clients.lost_peers
        return self._find_quorum_component(running - self.impaired), cut_off

    @contextlib.contextmanager
    def change_conditions(self, action: str, peers: Iterable[str] = ()) -> Iterator[None]:
        """Record the fleet's attributes as the new conditions, which the body then puts into effect.

        While the body runs, a peer is intact or cut off only if it is so both before and after.
        """
        peers = sorted(peers)
        name = " ".join([action, *(peers if len(peers) <= 8 else [f"{len(peers)} peers"])])
        intact, cut_off = self.classify_peers()
        self.recorder.append(
            "condition",
            name=name,
            intact=sorted(intact & self.intact),
            cut_off=sorted(cut_off & self.cut_off),
        )
        yield
        self.intact, self.cut_off = intact, cut_off
        self.recorder.append("condition", name=name, intact=sorted(intact), cut_off=sorted(cut_off))

    def record_conditions(self, action: str, peers: Iterable[str] = ()) -> None:
        """Record the fleet's attributes as conditions that are already in effect."""
        with self.change_conditions(action, peers):
            pass

    def start_peers(self, peers: Iterable[str]) -> None:
        peers = sorted(peers)
        self.stopped -= set(peers)
        with self.change_conditions("start", peers):
            for host, group in itertools.groupby(peers, self.get_host):
                self._start_process(host, list(group))

    def _start_process(self, host: str, peers: list[str]) -> None:
        directories = list(map(self.get_peer_directory, peers))
        arguments = ["run", *directories]
        if self.settings.is_large:
            arguments = ["cluster", "start", *directories, "--log-directory", self.directory / "logs"]
        if peers[0] in self.clients.trainer_peers:
            arguments += ["--trainer", TRAINER_SPEC]
        command = self.old_command if peers[0] in self.old_release_peers else self.command
        with self.get_log_path(host).open("ab") as log:
            process = psutil.Popen(
                ["nice", f"-n{PRIORITY_BOOST}", *self.network.get_command_prefix(host), *command, *arguments],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                cwd=Path(__file__).parent.parent,
                env={**os.environ, RUN_DIRECTORY_VARIABLE: str(self.directory)},
            )
        for directory in directories:
            self.processes[directory.name] = process
            self.clients.connect_peer(directory)
            if self.settings.is_observed:
                self.observer.watch_peer(directory)

    def find_processes(self, peers: Iterable[str]) -> list[psutil.Process]:
        """Return the peers' own processes. Under a launcher, a peer's stderr is its log."""
        if not self.settings.is_large:
            return [self.processes[peer] for peer in peers]
        by_log = {os.path.realpath(f"/proc/{process.pid}/fd/2"): process for process in psutil.process_iter()}
        return [by_log[str(self.get_log_path(peer))] for peer in peers]

    async def run_command(self, *arguments: str) -> dict:
        """Run an operator's command through a random intact peer, and return its JSON result."""
        peer = self.random.choice(sorted(self.intact.intersection(self.clients.list_active_peers())))
        output = await asyncio.to_thread(
            run_program,
            *self.get_command(peer),
            *arguments,
            f"--peer-directory={self.get_peer_directory(peer)}",
            f"--admin-directory={self.directory / 'fleet' / 'admin'}",
            "--timeout=90",
            "--json",
        )
        return json.loads(output.splitlines()[-1])

    async def start_command(
        self, peer: str, *arguments: str, stderr: int = subprocess.PIPE
    ) -> asyncio.subprocess.Process:
        return await asyncio.create_subprocess_exec(
            *self.get_command(peer),
            *arguments,
            f"--peer-directory={self.get_peer_directory(peer)}",
            "--json",
            stdout=subprocess.PIPE,
            stderr=stderr,
            env={**os.environ, "HUBFLEET_ADMIN_DIRECTORY": str(self.directory / "fleet" / "admin")},
        )

    async def try_command(self, peer: str, *arguments: str) -> dict:
        """Run a command through `peer`, and return its `exit_code`, its `stderr` and any JSON result."""
        process = await self.start_command(peer, *arguments)
        stdout, stderr = await asyncio.wait_for(process.communicate(), 120)
        result = json.loads(stdout.splitlines()[-1]) if stdout else {}
        return {**result, "exit_code": process.returncode, "stderr": stderr.decode()}

    async def observe_value(
        self, subject: str, expected: object, get_actual: Callable, timeout: float = 30
    ) -> None:
        """Record the result of the function or coroutine `get_actual` once it is `expected`, or at `timeout`."""
        deadline = time.monotonic() + timeout
        while True:
            actual = get_actual()
            actual = await actual if inspect.isawaitable(actual) else actual
            if actual == expected or time.monotonic() > deadline:
                return self.record_value(subject, expected, actual)
            await asyncio.sleep(0.2)

    def record_value(self, subject: str, expected: object, actual: object) -> None:
        self.recorder.append("observation", subject=subject, expected=expected, actual=actual)

    def list_reporting_peers(self, field: str) -> list[str]:
        """Return the peers whose status has a true or non-empty `field`."""
        return sorted(peer for peer, status in self.clients.statuses.items() if status.get(field))

    def read_log_entries(self, peer: str, **fields: object) -> list[dict]:
        """Return the JSON log entries of `peer` that have `fields`."""
        lines = self.get_log_path(peer).read_text(errors="replace").split("\n")[:-1]
        entries = [json.loads(line) for line in lines if line.startswith("{")]
        return [entry for entry in entries if fields.items() <= entry.items()]

    async def wait_for_progress(self) -> None:
        """Wait until every intact peer votes, holds a new round and has a new update included."""
        number = self.clients.latest_round + 1

        def list_lagging_peers() -> list[str]:
            active, included = set(self.clients.list_active_peers(number)), self.auditor.included_base_rounds
            return [peer for peer in self.intact if peer not in active or included.get(peer, -1) < number]

        timeout = 2 * self.settings.inclusion_limit
        has_progress = await wait_until(lambda: not list_lagging_peers(), timeout)
        require_condition(has_progress, f"{sorted(list_lagging_peers())[:9]} made no progress in {timeout} s")

    def shut_down(self) -> None:
        """Record each traceback in a log, and kill the processes that this one started."""
        for path in sorted((self.directory / "logs").iterdir()):
            _, marker, remainder = path.read_text(errors="replace").partition(
                "Traceback (most recent call last)"
            )
            if marker:
                self.recorder.append("error", message=f"{path.name} has a traceback: {remainder[:300]!r}")
        children = psutil.Process().children(recursive=True)
        for process in children:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()
        psutil.wait_procs(children, timeout=30)
