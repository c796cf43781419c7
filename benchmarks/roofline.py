"""Measure the least time that this machine's disk and cores need for a round of 1M floats, and print JSON.

    python -m benchmarks.roofline --peers 1000

The unit costs are measured with every core busy, as in a round. The roofline is the larger of the two totals, so
it assumes that disk and cores overlap perfectly. Milliseconds per peer equal seconds per 1,000 peers.
"""

import argparse
import json
import multiprocessing
import os
import statistics
import tempfile
from pathlib import Path

import uvloop

from benchmarks.unit_costs import DATA_SIZE, measure_cpu_costs, measure_durable_writes
from hubfleet.service.limits import limit_blas_threads, tune_allocator

OPERATION_COUNTS = {
    "transfer": 2.15,  # The update, the model, and a share of the batches.
    "handshake": 1.2,
    "small_frame": 150,
    "hash": 5.3,  # Each vector when it is written and when it is read, and the model.
    "delta": 1,
    "sum_term": 1.15,
}
"""Per peer and round, in a fleet with about 13 peers per site."""


def measure_on_core(directory):
    directory.mkdir()
    return uvloop.run(measure_cpu_costs(directory, os.urandom(DATA_SIZE)))


def measure_roofline(directory, peer_count, round_count):
    core_count = len(os.sched_getaffinity(0))
    with multiprocessing.get_context("fork").Pool(core_count) as pool:
        results = pool.map(measure_on_core, [directory / f"core{index}" for index in range(core_count)], 1)
    costs = {name: statistics.fmean(result[name] for result in results) for name in OPERATION_COUNTS}
    disk_ms, write_cpu_ms = measure_durable_writes(directory, os.urandom(DATA_SIZE), peer_count, round_count)
    cpu_ms = write_cpu_ms + sum(count * costs[name] for name, count in OPERATION_COUNTS.items())
    return {
        **{f"{name}_cpu_ms": cost for name, cost in costs.items()},
        "writes_cpu_ms": write_cpu_ms,
        "total_cpu_ms": cpu_ms,
        "cores_ms_per_peer": cpu_ms / core_count,
        "disk_ms_per_peer": disk_ms,
        "roofline_ms_per_peer": max(disk_ms, cpu_ms / core_count),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--directory", help="a directory on the disk to measure (default: the temporary one)")
    parser.add_argument("--peers", type=int, default=100, help="processes that write at once (%(default)s)")
    parser.add_argument("--rounds", type=int, default=6, help="timed rounds of writes (%(default)s)")
    parser.add_argument("--repeats", type=int, default=3, help="(%(default)s)")
    arguments = parser.parse_args()
    if min(arguments.peers, arguments.rounds, arguments.repeats) < 1:
        parser.error("--peers, --rounds and --repeats must be at least 1")
    limit_blas_threads()
    tune_allocator()
    runs = []
    for _ in range(arguments.repeats):
        with tempfile.TemporaryDirectory(dir=arguments.directory) as name:
            runs.append(measure_roofline(Path(name), arguments.peers, arguments.rounds))
    print(json.dumps({name: sorted(round(run[name], 3) for run in runs) for name in runs[0]}))


if __name__ == "__main__":
    main()
