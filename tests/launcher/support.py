"""Runs the hubfleet command and small fleets for the tests of the API, the CLI and the launcher."""

import json
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psutil

from hubfleet import Client
from hubfleet.cluster.local_fleet import open_local_fleet
from hubfleet.cluster.processes import ProcessGroup

TIMEOUT_SECONDS = 120
HEARTBEAT_INTERVAL = 0.5
COMMAND = (sys.executable, "-m", "hubfleet")


def run_command(*arguments: object, cwd: Path | None = None) -> subprocess.CompletedProcess[str]:
    command = [*COMMAND, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS, cwd=cwd)


@contextmanager
def start_command(*arguments: object, cwd: Path | None = None) -> Iterator[subprocess.Popen[str]]:
    """Start the command in a process group of its own, as a shell does. A timeout ends a blocked readline."""
    with subprocess.Popen(
        [*COMMAND, *map(str, arguments)],
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
        process_group=0,
        cwd=cwd,
    ) as process:
        watchdog = threading.Timer(2 * TIMEOUT_SECONDS, process.kill)
        watchdog.start()
        try:
            yield process
        finally:
            watchdog.cancel()
            process.kill()


def parse_json_lines(result: subprocess.CompletedProcess[str]) -> list[Any]:
    assert result.returncode == 0, result.stderr
    return [json.loads(line) for line in result.stdout.splitlines()]


def assert_error_line(result: subprocess.CompletedProcess[str], expected_text: str) -> None:
    assert result.returncode == 1, result
    assert result.stderr.startswith("hubfleet: error: ") and result.stderr.count("\n") == 1, result.stderr
    assert expected_text in result.stderr


def wait_until(predicate: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not predicate():
        assert time.monotonic() < deadline, f"the condition was still false after {TIMEOUT_SECONDS} s"
        time.sleep(0.05)


def is_alive(process: psutil.Process) -> bool:
    with suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


@dataclass(frozen=True)
class RunningFleet:
    group: ProcessGroup
    paths: list[Path]
    clients: list[Client]


@contextmanager
def run_fleet(trainer_spec: str | None = None, **options: object) -> Iterator[RunningFleet]:
    """Run three peers with a small model, and wait until each reports a round."""
    defaults = {"peers": 3, "sites": 2, "parameters": 2000, "heartbeat_interval": HEARTBEAT_INTERVAL}
    with (
        open_local_fleet(None, defaults | options) as fleet,
        ProcessGroup(fleet.peer_directories, trainer_spec, fleet.log_directory) as group,
    ):
        group.start_all()
        paths = list(fleet.peer_directories.values())
        clients = [Client.from_peer_directory(path) for path in paths]
        for client in clients:
            client.wait_for_round(0, TIMEOUT_SECONDS)
        yield RunningFleet(group, paths, clients)
