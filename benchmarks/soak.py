"""Run many rounds on real peer processes with restarts, and check that only the archive grows.

    python -m benchmarks.soak --peers 50 --rounds 2000

Every second peer runs from start to end, so that a leak accumulates in it. The others restart in turn.
Progress goes to stderr, and the last line on stdout is the result as JSON. The exit status is 1 if a round
is wrong or a measure grows. journal/soak.md describes the measures.
"""

import argparse
import asyncio
import itertools
import os
import statistics
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec
import psutil

from benchmarks.rounds import check_running, run_on_local_fleet, wait_for_round
from hubfleet.api.client.client import Client
from hubfleet.cluster.local_fleet import LocalFleet
from hubfleet.cluster.processes import ProcessGroup
from hubfleet.ledger.roster import Settings
from hubfleet.peer.peer import Peer
from hubfleet.runtime.tasks import run_concurrently
from hubfleet.service.process import run_peer
from testbed.recording import EventRecorder, read_timelines
from testbed.verification import verify_agreement, verify_rounds
from testbed.workload import TRAINER_SPEC

SAMPLE_COUNT = 100
"""Samples of each measure per run, and restarts."""
MASS_RESTART_INTERVAL = 10
"""Every tenth restart is of MASS_RESTART_SHARE of the peers, and the others of one peer."""
MASS_RESTART_SHARE = 0.3
ROUND_TIMEOUT_SECONDS = 600
UNCHECKED_MEASURES = (
    "bytes:data/archive",
    "files:data/archive",
    "bytes:logs",  # The peer's stderr, which this benchmark appends to a file. The peer keeps no log.
    "round_seconds",  # Wall times depend on the machine's other load, so the CPU times are checked instead.
    "startup_seconds",
)
DEFAULT_GROWTH_LIMIT = 0.1
GROWTH_LIMITS = {
    "private_bytes": 0.03,
    "python_blocks": 0.01,
    "startup_cpu_seconds": 0.25,
    "round_cpu_seconds": 0.25,
}
TRANSIENT_ENTRIES = ("data/rounds", "data/scratch", "data/updates")
"""Their size depends on the phase of the round, so they may differ by one model file per peer."""


class Sample(msgspec.Struct):
    round: int
    values: dict[str, float]


class SamplingRecorder(EventRecorder):
    """Also appends samples of the process to sample_path: its start-up, or its resources every interval."""

    def __init__(self, event_path: Path, sample_path: Path, interval: int, is_restarted: bool) -> None:
        super().__init__(event_path)
        self._sample_file = sample_path.open("ab", buffering=0)
        self._interval = interval
        self._is_restarted = is_restarted
        self._start_time = time.monotonic()

    async def run(self, peer: Peer) -> None:
        sampler = self._sample_startup(peer) if self._is_restarted else self._sample_resources(peer)
        await run_concurrently([super().run(peer), sampler])

    async def _sample_startup(self, peer: Peer) -> None:
        round_number = await peer.wait_for_round(0)
        seconds = time.monotonic() - self._start_time
        self._write_sample(round_number, startup_seconds=seconds, startup_cpu_seconds=time.process_time())

    async def _sample_resources(self, peer: Peer) -> None:
        process = psutil.Process()
        previous_round = await peer.wait_for_round(0)
        while True:
            previous_time, previous_cpu_time = time.monotonic(), time.process_time()
            round_number = await peer.wait_for_round(previous_round + self._interval)
            round_count, previous_round = round_number - previous_round, round_number
            self._write_sample(
                round_number,
                private_bytes=process.memory_full_info().uss,
                python_blocks=sys.getallocatedblocks(),
                descriptors=process.num_fds(),
                threads=process.num_threads(),
                tasks=len(asyncio.all_tasks()),
                round_seconds=(time.monotonic() - previous_time) / round_count,
                round_cpu_seconds=(time.process_time() - previous_cpu_time) / round_count,
            )

    def _write_sample(self, round_number: int, **values: float) -> None:
        self._sample_file.write(msgspec.json.encode(Sample(round_number, values)) + b"\n")


def measure_files(fleet: LocalFleet) -> dict[str, float]:
    """Return the mean bytes and files per peer in the logs, in each entry of data/, and beside data/."""
    totals: Counter[str] = Counter()
    for root in (fleet.log_directory, *fleet.peer_directories.values()):
        for directory, _, names in os.walk(root):
            for path in (Path(directory, name) for name in names):
                parts = path.relative_to(root).parts
                if root == fleet.log_directory:
                    entry = "logs"
                else:
                    entry = f"data/{parts[1].partition('.')[0]}" if parts[0] == "data" else "other"
                with suppress(FileNotFoundError):
                    totals.update({f"bytes:{entry}": path.stat().st_size, f"files:{entry}": 1})
    return {name: total / len(fleet.peer_directories) for name, total in totals.items()}


def compute_quarter_means(samples: Iterable[Sample], round_count: int) -> dict[str, list[float]]:
    """Return the mean of each measure in each quarter of the rounds, or 0 where it has no sample."""
    quarters: dict[str, list[list[float]]] = defaultdict(lambda: [[], [], [], []])
    for sample in samples:
        for name, value in sample.values.items():
            quarters[name][min(3, 4 * max(0, sample.round - 1) // round_count)].append(value)
    return {
        name: [round(statistics.fmean(values or [0]), 4) for values in quarters[name]]
        for name in sorted(quarters)
    }


def find_growing_measures(quarter_means: Mapping[str, list[float]], model_size: int) -> Iterator[str]:
    """Compare the last quarter with the second. In the first, the staleness window and the caches fill."""
    for name, (_, second, _, last) in quarter_means.items():
        unit, _, entry = name.partition(":")
        limit = GROWTH_LIMITS.get(name, DEFAULT_GROWTH_LIMIT) * second
        if entry in TRANSIENT_ENTRIES:
            limit = model_size if unit == "bytes" else 1
        if name not in UNCHECKED_MEASURES and last - second > limit:
            yield name


def run_benchmark(arguments: argparse.Namespace, fleet: LocalFleet) -> dict[str, Any]:
    event_directory, sample_directory = fleet.directory / "events", fleet.directory / "samples"
    event_directory.mkdir()
    sample_directory.mkdir()
    names = list(fleet.peer_directories)
    restarted_names = names[1::2]
    interval = max(arguments.min_interval, arguments.rounds // SAMPLE_COUNT)

    def run_sampled_peer(path: Path, _: str | None) -> None:
        recorder = SamplingRecorder(
            event_directory / f"{path.name}.jsonl",
            sample_directory / path.name,
            interval,
            path.name in restarted_names,
        )
        run_peer(path, TRAINER_SPEC, trainer_settings={"seed": arguments.seed}, observer=recorder)

    clients = {name: Client.from_peer_directory(path) for name, path in fleet.peer_directories.items()}
    client, restart_queue = clients[names[0]], itertools.cycle(restarted_names)
    samples, restart_count, start_time = [], 0, time.monotonic()
    with ProcessGroup(fleet.peer_directories, None, fleet.log_directory, run_sampled_peer) as group:
        group.start_all()
        for index, round_number in enumerate(range(interval, arguments.rounds, interval), 1):
            wait_for_round(group, client, round_number, time.monotonic() + ROUND_TIMEOUT_SECONDS)
            check_running(group)
            print(f"round {round_number}: {time.monotonic() - start_time:.1f} s", file=sys.stderr, flush=True)
            samples.append(Sample(round_number, measure_files(fleet)))
            count = 1 if index % MASS_RESTART_INTERVAL else round(MASS_RESTART_SHARE * len(names))
            selected = list(itertools.islice(restart_queue, count))
            (group.stop if index % 2 else group.kill)(*selected)
            group.start(*selected)
            restart_count += count
        for other_client in clients.values():
            wait_for_round(group, other_client, arguments.rounds, time.monotonic() + ROUND_TIMEOUT_SECONDS)
        seconds = time.monotonic() - start_time
        # Reading the history fills caches, so later samples would not be those of a running fleet.
        for path in sample_directory.iterdir():
            samples += msgspec.json.Decoder(Sample).decode_lines(path.read_bytes())
        views = [client.get_round(number) for number in range(arguments.rounds + 1)]
        verify_rounds(views, lambda n: client.get_model_file(n, views[n].model_hash), arguments.seed)
        model_size = len(client.get_model_file(0))
    verify_agreement(views, read_timelines(event_directory))

    quarter_means = compute_quarter_means(samples, arguments.rounds)
    return {
        "peers": len(names),
        "parameters": arguments.parameters,
        "verified_round_count": len(views) - 1,
        "restart_count": restart_count,
        "seconds": round(seconds, 1),
        "cores": len(os.sched_getaffinity(0)),
        "included_share": round(
            sum(len(view.updates) for view in views) / (arguments.rounds * len(names)), 5
        ),
        "rejected_update_count": sum(len(view.rejected) for view in views),
        "quarter_means": quarter_means,
        "growing_measures": list(find_growing_measures(quarter_means, model_size)),
    }


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--peers", type=int, default=50, help="peer processes (%(default)s)")
    parser.add_argument("--sites", type=int, default=8, help="sites, of uneven size (%(default)s)")
    parser.add_argument("--parameters", type=int, default=10_000, help="float32 parameters (%(default)s)")
    parser.add_argument("--rounds", type=int, default=2000, help="rounds (%(default)s)")
    parser.add_argument("--min-interval", type=int, default=5, help="fewest rounds per restart (%(default)s)")
    parser.add_argument("--seed", type=int, default=0, help="seed of the model and the deltas (%(default)s)")
    parser.add_argument(
        "--heartbeat-interval", type=float, default=Settings().heartbeat_interval, help="seconds"
    )
    parser.add_argument("--directory", type=Path, help="keep the fleet and its logs in this new directory")
    arguments = parser.parse_args()
    if not 1 <= arguments.min_interval <= arguments.rounds / 8:
        parser.error("--min-interval must be from 1 to an eighth of --rounds")
    if arguments.directory and arguments.directory.exists():
        parser.error(f"--directory {arguments.directory} exists")
    return arguments


def main() -> None:
    result = run_on_local_fleet(parse_arguments(), run_benchmark)
    sys.exit(1 if result["growing_measures"] else 0)


if __name__ == "__main__":
    main()
