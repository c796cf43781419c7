"""Provisions and controls peer processes of any checkout, through testbed.supervisor."""

import json
import os
import subprocess
import sys
import threading
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec
import psutil

from hubfleet.errors import ConfigurationError
from hubfleet.ledger.roster import Settings
from testbed.history import Usage

REPOSITORY_ROOT = Path(__file__).resolve().parent.parent


class PeerProcesses:
    """source_directory is the src directory of the checkout that provisions and runs the peers. Thread-safe."""

    def __init__(self, source_directory: Path | None = None) -> None:
        source_directory = (source_directory or REPOSITORY_ROOT / "src").resolve()
        if not (source_directory / "hubfleet" / "__init__.py").is_file():
            raise ConfigurationError(f"source directory {source_directory} has no hubfleet package")
        self._lock = threading.RLock()
        self._paused: set[str] = set()
        self._supervisor = subprocess.Popen(
            [sys.executable, "-P", "-m", "testbed.supervisor"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            env={**os.environ, "PYTHONPATH": _build_search_path(source_directory)},
            start_new_session=True,  # Ctrl-C reaches only the harness, which then closes the pipe.
        )

    def provision_fleet(
        self, rows: Sequence[Mapping[str, Any]], model_path: Path, settings: Settings, output_directory: Path
    ) -> None:
        """Only the settings that differ from their defaults are passed, since a checkout may lack the others."""
        defaults = msgspec.to_builtins(Settings())
        changed = {k: v for k, v in msgspec.to_builtins(settings).items() if v != defaults.get(k)}
        arguments = {
            "rows": rows,
            "model_path": model_path,
            "settings": changed,
            "output_directory": output_directory,
        }
        self._send_request("provision_fleet", arguments)

    def create_group(
        self,
        peer_directories: Mapping[str, Path],
        namespace_paths: Mapping[str, str | None],
        log_directory: Path,
        workload: Mapping[str, Any] | None,
        disk_mb_per_second: float | None,
    ) -> None:
        """Name the peers that the other methods control, and start none.

        With a workload (seed, parameter_count and event_directory), the peers run the seeded trainer. If it
        has an entry_point (MODULE:FUNCTION), each peer process calls FUNCTION(peer_directory, workload) instead.
        """
        arguments = {
            "peer_directories": peer_directories,
            "namespace_paths": namespace_paths,
            "log_directory": log_directory,
            "workload": workload,
            "disk_mb_per_second": disk_mb_per_second,
        }
        self.package_directory = Path(self._send_request("create_group", arguments)).parent

    def start(self, *names: str) -> None:
        self._send_request("start", names)

    def start_all(self) -> None:
        """Fork every peer that is not running, and let them begin together."""
        self._send_request("start_all", [])

    def kill(self, *names: str) -> None:
        self._send_request("kill", names)

    def stop(self, *names: str) -> None:
        self._send_request("stop", names)

    def pause(self, *names: str) -> None:
        with self._lock:
            self._paused.update(names)
            self._send_request("pause", names)

    def resume(self, *names: str) -> None:
        with self._lock:
            self._paused.difference_update(names)
            self._send_request("resume", names)

    def stall(self, name: str, seconds: float) -> None:
        """Stop a peer for that long. A pause that overlaps the stall stays in force."""
        self._send_request("pause", [name])
        time.sleep(seconds)
        with self._lock:
            if name not in self._paused:
                self._send_request("resume", [name])

    def list_running(self) -> list[str]:
        return self._send_request("list_running", [])

    def describe_exits(self, *names: str) -> list[str]:
        return self._send_request("describe_exit", names)

    def read_usages(self, *names: str) -> dict[str, Usage]:
        """Return the counters of those of names that are running."""
        usages = {}
        for name, pid in zip(names, self._send_request("get_pid", names), strict=True):
            with suppress(FileNotFoundError, ProcessLookupError, psutil.NoSuchProcess):
                for line in Path(f"/proc/{pid}/status").read_text().splitlines():
                    if line.startswith("VmHWM:"):
                        process, peak_rss_bytes = psutil.Process(pid), int(line.split()[1]) * 1024
                        cpu_seconds = round(sum(process.cpu_times()[:2]), 3)
                        usages[name] = Usage(
                            pid, cpu_seconds, process.io_counters().write_bytes, peak_rss_bytes
                        )
        return usages

    def _send_request(self, method: str, arguments: object) -> Any:
        with self._lock:
            print(json.dumps([method, arguments], default=str), file=self._supervisor.stdin, flush=True)
            line = self._supervisor.stdout.readline()
        if not line:
            raise RuntimeError(f"the supervisor exited with status {self._supervisor.wait()}")
        reply = json.loads(line)
        if isinstance(reply, dict):
            raise ConfigurationError(reply["error"])
        return reply

    def close(self) -> None:
        """Kill every peer, and wait until they have exited."""
        with self._lock:
            if not self._supervisor.stdin.closed:
                self._supervisor.communicate()


def _build_search_path(source_directory: Path) -> str:
    """The inherited PYTHONPATH comes last, and may supply the dependencies."""
    paths = str(source_directory), str(REPOSITORY_ROOT), os.environ.get("PYTHONPATH")
    return os.pathsep.join(filter(None, paths))
