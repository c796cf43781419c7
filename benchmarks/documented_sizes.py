"""Take a fleet whose boxes have only the documented memory and disk through a backlog, a `model set` and a restart.

    sudo unshare --mount python -m benchmarks.documented_sizes --parameters 20000000 --precision compact

Each peer runs in a memory cgroup (version 1) below that of this process, and has an ext4 image as its data/.
The last line on stdout is the result as JSON. The run fails if a peer exits, an acknowledged update is not settled
exactly once, or a weight is wrong. journal/capped-memory-and-disk.md has the results.
"""

import argparse
import itertools
import json
import math
import mmap
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks.operated_fleet import TIMEOUT_SECONDS, OperatedFleet
from hubfleet.errors import UnavailableError
from hubfleet.views import RoundView
from testbed.verification import VerificationError, verify_rounds
from testbed.workload import add_delta, build_shapes, compute_sample_count, create_seeded_model, get_noise

SEED = 0
BACKLOG_UPDATE_COUNT = 8
"""The most unsettled updates that a peer accepts."""
KEEP_ROUNDS = 4


def compute_memory_bytes(model_size: int) -> int:
    """Return the size in docs/deployment.md, in whole pages."""
    return math.ceil((135 * 10**6 + 7 * model_size) / mmap.PAGESIZE) * mmap.PAGESIZE


def compute_disk_bytes(model_size: int, peer_count: int) -> int:
    """Return the size in docs/deployment.md: the current work, the reserve, and the share of the archive."""
    archive_bytes = KEEP_ROUNDS * model_size * 5 // peer_count
    return 10 * model_size + max(32 * model_size, 256 * 2**20) + archive_bytes


@contextmanager
def create_memory_cgroup(name: str, limit_bytes: int) -> Iterator[Path]:
    entries = (line.split(":", 2) for line in Path("/proc/self/cgroup").read_text().splitlines())
    parents = [path for _, controllers, path in entries if controllers == "memory"]
    if not parents:
        raise RuntimeError("this process is in no memory cgroup of version 1")
    path = Path(f"/sys/fs/cgroup/memory{parents[0]}") / f"hubfleet-{os.getpid()}-{name}"
    path.mkdir()
    try:
        for file_name in ("memory.limit_in_bytes", "memory.memsw.limit_in_bytes"):
            (path / file_name).write_text(str(limit_bytes))
        yield path
    finally:
        path.rmdir()


@contextmanager
def mount_disk(path: Path, free_bytes: int) -> Iterator[None]:
    """Move path to a file system with free_bytes. A tmpfs would count as the peer's memory."""
    image_path, original_path = path.with_suffix(".img"), path.rename(path.with_suffix(".original"))
    path.mkdir()
    with image_path.open("wb") as image:
        image.truncate(free_bytes * 5 // 4 + 2**26)
    subprocess.run(["mkfs.ext4", "-q", "-m", "0", image_path], check=True)
    subprocess.run(["mount", "-o", "loop,discard", image_path, path], check=True)
    try:
        (path / "lost+found").rmdir()
        shutil.copytree(original_path, path, dirs_exist_ok=True)
        with (path / "padding").open("wb") as padding:
            os.posix_fallocate(padding.fileno(), 0, shutil.disk_usage(path).free - free_bytes)
        yield
    finally:
        subprocess.run(["umount", path], check=True)
        image_path.unlink()


class Run:
    def __init__(self, fleet: OperatedFleet, parameter_count: int) -> None:
        self.fleet, self.parameter_count = fleet, parameter_count
        self.client = fleet.create_client(fleet.names[0])
        self.views: list[RoundView] = []
        self.acknowledged_ids: set[str] = set()
        self.phases: dict[str, dict[str, float]] = {}
        self.cgroups: dict[str, Path] = {}
        self._peaks = Counter[str]()

    def get_model_path(self, round_number: int) -> Path:
        return self.fleet.directory / self.views[round_number].model_hash

    def collect_rounds(self) -> int:
        """Save the new rounds before their models expire, and return the latest round."""
        with suppress(UnavailableError):
            while len(self.views) <= (self.client.get_status().round or 0):
                view = self.client.get_round(len(self.views))
                if not (path := self.fleet.directory / view.model_hash).exists():
                    path.write_bytes(self.client.get_model_file(view.round))
                self.views.append(view)
        return len(self.views) - 1

    def submit_update(self, name: str, base_round: int) -> None:
        delta = {key: np.zeros(shape, "f4") for key, shape in build_shapes(self.parameter_count).items()}
        for key, tensor in delta.items():
            add_delta(tensor, key, SEED, get_noise(SEED, name, base_round, self.parameter_count))
        sample_count = compute_sample_count(SEED, name, base_round)
        update_id = self.fleet.create_client(name).submit_update(
            delta, base_round=base_round, sample_count=sample_count, timeout=TIMEOUT_SECONDS
        )
        self.acknowledged_ids.add(update_id)

    def run_on_peers(self, function: Callable[[str], None], names: list[str]) -> None:
        with ThreadPoolExecutor(len(names)) as executor:
            futures = [executor.submit(function, name) for name in names]
            try:
                self.fleet.wait_until(lambda: all(item.done() for item in futures), "the submissions")
            except RuntimeError as error:  # The executor waits for the requests' timeouts.
                print(error, file=sys.stderr, flush=True)
                raise
        for future in futures:
            future.result()

    def train(self, names: list[str]) -> None:
        """Download the latest model and submit an update, as a trainer does."""
        base_round = self.collect_rounds()

        def train_peer(name: str) -> None:
            self.fleet.create_client(name).wait_for_model(base_round, TIMEOUT_SECONDS)
            self.submit_update(name, base_round)

        self.run_on_peers(train_peer, names)

    def count_inclusions(self) -> Counter[str]:
        return Counter(update.update_id for view in self.views for update in view.updates)

    def wait_for_inclusions(self) -> None:
        """The peers skip each round that opens meanwhile, so that it does not wait for the collect timeout."""
        first_round, skipped_rounds = len(self.views) - 1, set()

        def is_included() -> bool:
            base_round = self.collect_rounds()
            if self.acknowledged_ids <= self.count_inclusions().keys():
                return True
            if (
                base_round > first_round
                and base_round not in skipped_rounds
                and self.fleet.has_round(base_round)
            ):
                skipped_rounds.add(base_round)
                for name in self.fleet.names:
                    self.fleet.create_client(name).skip_round(base_round, TIMEOUT_SECONDS)
            return False

        self.fleet.wait_until(is_included, "the inclusion of all acknowledged updates")
        self.fleet.wait_until(lambda: self.fleet.has_round(len(self.views) - 1), "the catch-up")

    def _sample_usage(self) -> None:
        for name, cgroup in self.cgroups.items():
            counters = dict(map(str.split, (cgroup / "memory.stat").read_text().splitlines()))
            data_path = self.fleet.get_peer_directory(name) / "data"
            used_bytes = shutil.disk_usage(data_path).used - (data_path / "padding").stat().st_size
            self._peaks |= Counter(anonymous_mb=int(counters["rss"]) // 10**6, disk_mb=used_bytes // 10**6)

    @contextmanager
    def measure_phase(self, name: str) -> Iterator[None]:
        """The peaks are those of any peer, sampled every 50 ms."""
        start_time, finished, self._peaks = time.monotonic(), threading.Event(), Counter()

        def sample_until_finished() -> None:
            while not finished.wait(0.05):
                self._sample_usage()

        (sampler := threading.Thread(target=sample_until_finished)).start()
        try:
            yield
        finally:
            finished.set()
            sampler.join()
            self.phases[name] = {"seconds": round(time.monotonic() - start_time, 1), **self._peaks}
            print(name, self.phases[name], file=sys.stderr, flush=True)


def run_phases(run: Run) -> int:
    """Return the round of the `model set`."""
    fleet, names = run.fleet, run.fleet.names
    with run.measure_phase("rounds"):
        fleet.start(*names)
        fleet.wait_until(lambda: fleet.has_round(0), "the founding")
        while run.collect_rounds() < BACKLOG_UPDATE_COUNT:
            run.train(names)
            run.wait_for_inclusions()
    with run.measure_phase("pause"):
        fleet.run_command("pause")
        stop_round = run.collect_rounds() + 1
        fleet.wait_until(lambda: fleet.has_round(stop_round - 1), "the pause")
    with run.measure_phase("backlog"):
        # A base round of the first phase has an update of every peer.
        while run.collect_rounds() < stop_round + BACKLOG_UPDATE_COUNT - 2:
            fleet.run_command(f"config set step={run.collect_rounds()}")
        for base_round in range(stop_round - 1, stop_round - 1 + BACKLOG_UPDATE_COUNT):
            run.run_on_peers(lambda name: run.submit_update(name, base_round), names)  # noqa: B023
    with run.measure_phase("resume"):
        fleet.run_command("resume")
        run.wait_for_inclusions()
    with run.measure_phase("model_set"):
        (fleet.directory / "replacement").write_bytes(create_seeded_model(SEED + 1, run.parameter_count))
        replacement_round = json.loads(fleet.run_command("model set --file replacement --json"))["round"]
        fleet.wait_until(lambda: run.collect_rounds() >= replacement_round, "the new model")
        run.train(names)
        run.wait_for_inclusions()
    for phase, restarted in (("restart_of_a_third", names[1::3]), ("restart_of_all", names)):
        with run.measure_phase(phase):
            run.train(names[:-1])
            fleet.kill(*restarted)
            fleet.start(*restarted)
            fleet.wait_until(lambda: fleet.has_round(0), "the restart")
            run.train(names[-1:])
            run.wait_for_inclusions()
    return replacement_round


def run_benchmark(arguments: argparse.Namespace, directory: Path) -> dict[str, Any]:
    model = create_seeded_model(SEED, arguments.parameters)
    memory_bytes = arguments.memory_mb * 10**6 or compute_memory_bytes(len(model))
    disk_bytes = compute_disk_bytes(len(model), sum(arguments.sites))
    options = f"--round-period 0 --keep-rounds {KEEP_ROUNDS} --precision {arguments.precision}"
    with OperatedFleet(directory, arguments.sites, model, options) as fleet:
        run = Run(fleet, arguments.parameters)
        for name in fleet.names:
            fleet.enter_context(mount_disk(fleet.get_peer_directory(name) / "data", disk_bytes))
            run.cgroups[name] = cgroup = fleet.enter_context(create_memory_cgroup(name, memory_bytes))
            fleet.launchers[name] = "sh", "-c", f'echo $$ > {cgroup}/cgroup.procs && exec "$@"', "sh"
        fleet.callback(fleet.kill_all)
        replacement_round = run_phases(run)
    if run.count_inclusions() != Counter(run.acknowledged_ids):
        raise VerificationError("the included updates are not the acknowledged ones, each once")
    for start, stop in itertools.pairwise((0, replacement_round, len(run.views))):
        verify_rounds(
            run.views[start:stop], lambda n: run.get_model_path(n).read_bytes(), SEED, arguments.precision
        )
    return {
        "memory_limit_mb": memory_bytes // 10**6,
        "disk_limit_mb": disk_bytes // 10**6,
        "update_count": len(run.acknowledged_ids),
        "phases": run.phases,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--sites", type=int, nargs="+", default=[3, 2, 1], help="the peers of each site")
    parser.add_argument("--parameters", type=int, default=20_000_000, help="float32 parameters (%(default)s)")
    parser.add_argument("--precision", choices=["exact", "compact"], default="exact")
    parser.add_argument("--memory-mb", type=int, default=0, help="replaces the documented memory")
    parser.add_argument("--log-directory", type=Path, help="keep the peers' logs in this directory")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        try:
            print(json.dumps(run_benchmark(arguments, Path(directory))))
        finally:
            for path in Path(directory).glob("*.log") if arguments.log_directory else ():
                shutil.copy(path, arguments.log_directory)


if __name__ == "__main__":
    main()
