"""Time back-to-back rounds on real peer processes, with mutual TLS and fsync, and verify every round.

    python -m benchmarks.rounds --peers 100 --sites 10 --parameters 1000000 --rounds 10 --seed 1

A round ends when the last peer holds it. Warm-up rounds are verified, but not timed. Progress goes to
stderr, and the last line on stdout is the result as JSON. benchmarks/README.md describes its fields.
"""

import argparse
import itertools
import json
import os
import statistics
import sys
import time
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any

from hubfleet.api.client.client import Client
from hubfleet.cluster.local_fleet import LocalFleet, open_local_fleet
from hubfleet.cluster.processes import ProcessGroup
from hubfleet.errors import HubfleetError
from hubfleet.ledger.roster import Precision
from hubfleet.model.files import decode_file
from hubfleet.provisioning.peer_directory import PeerDirectory
from hubfleet.service.signals import raise_interrupt_on_signal
from hubfleet.views import RoundView
from testbed.recording import (
    PeerTimeline,
    compute_latencies,
    measure_pss_bytes,
    read_timelines,
    run_recorded_peer,
    summarize_latencies,
)
from testbed.verification import VerificationError, verify_agreement, verify_rounds
from testbed.workload import TRAINER_SPEC, create_noise_table, register_trainer

_LIVENESS_CHECK_SECONDS = 5.0
_MIB = 2**20


def run_benchmark(arguments: argparse.Namespace, fleet: LocalFleet) -> dict[str, Any]:
    last_round = arguments.warmup_rounds + arguments.rounds
    event_directory, model_directory = fleet.directory / "events", fleet.directory / "models"
    event_directory.mkdir()
    model_directory.mkdir()
    first_path = next(iter(fleet.peer_directories.values()))
    parameter_count = sum(
        tensor.size for tensor in decode_file(PeerDirectory(first_path).read_initial_model()).values()
    )
    create_noise_table(arguments.seed, parameter_count)

    with ProcessGroup(
        fleet.peer_directories,
        log_directory=fleet.log_directory,
        target=lambda path, _: run_recorded_peer(path, arguments.seed, event_directory),
    ) as group:
        start_time = time.monotonic()
        deadline = start_time + arguments.timeout
        group.start_all()
        client = Client.from_peer_directory(first_path)
        for round_number in range(1, last_round + 1):
            wait_for_round(group, client, round_number, deadline)
            print(f"round {round_number}: {time.monotonic() - start_time:.2f} s", file=sys.stderr, flush=True)
        for path in fleet.peer_directories.values():
            wait_for_round(group, Client.from_peer_directory(path), last_round, deadline)

        # The timed section has ended.
        views = [client.get_round(round_number) for round_number in range(last_round + 1)]
        for view in views:
            (model_directory / str(view.round)).write_bytes(
                client.get_model_file(view.round, view.model_hash)
            )
        check_running(group)
        group.pause(*fleet.peer_directories)
        pss_mib = [measure_pss_bytes(pid) / _MIB for pid in map(group.get_pid, fleet.peer_directories) if pid]
        group.kill(*fleet.peer_directories)

    timelines = read_timelines(event_directory)
    verify_agreement(views, timelines)
    round_errors = verify_rounds(
        views,
        lambda number: (model_directory / str(number)).read_bytes(),
        arguments.seed,
        arguments.precision,
    )
    sites = {name: PeerDirectory(path).config.site for name, path in fleet.peer_directories.items()}
    return {
        "peers": arguments.peers,
        "sites": fleet.options.sites,
        "parameters": parameter_count,
        "rounds": arguments.rounds,
        "warmup_rounds": arguments.warmup_rounds,
        "seed": arguments.seed,
        "precision": arguments.precision,
        "cores": len(os.sched_getaffinity(0)),
        "first_round_seconds": round(compute_end_time(timelines, 1) - start_time, 3),
        **summarize_rounds(timelines, views[arguments.warmup_rounds + 1 :], sites),
        "pss_mib_per_peer": summarize_values(pss_mib, 1),
        "verified_round_count": last_round,
        "max_weight_error": max(errors.max_error for errors in round_errors),
        "max_error_over_change": round(max(errors.error_over_change for errors in round_errors), 4),
        "max_bound_over_change": round(max(errors.bound_over_change for errors in round_errors), 4),
    }


def wait_for_round(group: ProcessGroup, client: Client, round_number: int, deadline: float) -> None:
    while True:
        try:
            client.wait_for_round(round_number, _LIVENESS_CHECK_SECONDS)
            return
        except TimeoutError:
            check_running(group)
            if time.monotonic() > deadline:
                raise TimeoutError(f"--timeout expired before round {round_number}") from None


def check_running(group: ProcessGroup) -> None:
    for name in group.peer_directories:
        if not group.is_running(name):
            raise HubfleetError(group.describe_exit(name))


def compute_end_time(timelines: Mapping[str, PeerTimeline], round_number: int) -> float:
    return max(timeline.get_arrival(round_number).time for timeline in timelines.values())


def summarize_rounds(
    timelines: Mapping[str, PeerTimeline], views: Sequence[RoundView], sites: Mapping[str, str]
) -> dict[str, Any]:
    """Summarize views, the timed rounds."""
    start_round, last_round = views[0].round - 1, views[-1].round
    end_times = [compute_end_time(timelines, number) for number in range(start_round, last_round + 1)]
    durations = [round(end - start, 4) for start, end in itertools.pairwise(end_times)]
    spans = [(line.get_arrival(start_round), line.get_arrival(last_round)) for line in timelines.values()]

    def summarize_counter(name: str, digit_count: int | None) -> dict[str, float]:
        rates = [
            (getattr(last, name) - getattr(first, name)) / (last.round - first.round)
            for first, last in spans
            if last.round > first.round
        ]
        return summarize_values(rates, digit_count)

    return {
        "update_latency_seconds": summarize_latencies(compute_latencies(timelines, views), sites),
        "included_share": round(sum(len(view.updates) for view in views) / (len(views) * len(sites)), 5),
        "stale_update_count": sum(
            update.base_round < view.round - 1 for view in views for update in view.updates
        ),
        "rejected_update_count": sum(len(view.rejected) for view in views),
        "median_round_seconds": round(statistics.median(durations), 4),
        "worst_round_seconds": max(durations),
        "round_seconds": durations,
        "sent_bytes_per_peer_per_round": summarize_counter("sent_bytes", None),
        "received_bytes_per_peer_per_round": summarize_counter("received_bytes", None),
        "sent_messages_per_peer_per_round": summarize_counter("sent_message_count", None),
        "cpu_seconds_per_peer_per_round": summarize_counter("cpu_seconds", 4),
    }


def summarize_values(values: Sequence[float], digit_count: int | None) -> dict[str, float]:
    return {"mean": round(statistics.fmean(values), digit_count), "max": round(max(values), digit_count)}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    integer_options = (
        ("peers", 20, 3, "peer processes"),
        ("sites", None, 1, "sites, of uneven size; 4 unless given"),
        ("parameters", 1_000_000, 1, "float32 parameters in the model, approximately"),
        ("rounds", 10, 1, "timed rounds"),
        ("warmup-rounds", 2, 1, "rounds before the timed ones"),
        ("seed", 0, 0, "seed of the initial model, the deltas and the sample counts"),
        ("timeout", 1800, 1, "seconds allowed for all rounds"),
    )
    for name, default, _, description in integer_options:
        parser.add_argument(f"--{name}", type=int, default=default, help=f"{description} (%(default)s)")
    parser.add_argument("--precision", type=Precision, choices=list(Precision), default=Precision.EXACT)
    parser.add_argument("--hub-count", type=int, help="hubs per round (by fleet size)")
    parser.add_argument("--heartbeat-interval", type=float, help="seconds (the product's default)")
    parser.add_argument("--directory", type=Path, help="keep the fleet and its logs in this new directory")
    arguments = parser.parse_args()
    for name, _, minimum, _ in integer_options:
        value = getattr(arguments, name.replace("-", "_"))
        if value is not None and value < minimum:
            parser.error(f"--{name} must be at least {minimum}")
    if arguments.directory and arguments.directory.exists():
        parser.error(f"--directory {arguments.directory} exists")
    return arguments


def run_on_local_fleet(
    arguments: argparse.Namespace, benchmark: Callable[[argparse.Namespace, LocalFleet], dict[str, Any]]
) -> dict[str, Any]:
    """Run benchmark on a fleet with the seeded trainer, and print and return its result. Exits if it fails."""
    raise_interrupt_on_signal()
    register_trainer()
    option_names = ("peers", "sites", "parameters", "seed", "hub_count", "heartbeat_interval", "precision")
    options = {name: value for name in option_names if (value := vars(arguments).get(name)) is not None}
    try:
        with open_local_fleet(arguments.directory, {**options, "trainer": TRAINER_SPEC}) as fleet:
            result = benchmark(arguments, fleet)
    except (HubfleetError, TimeoutError, VerificationError) as error:
        sys.exit(f"the benchmark failed: {error}")
    print(json.dumps(result))
    return result


def main() -> None:
    run_on_local_fleet(parse_arguments(), run_benchmark)


if __name__ == "__main__":
    main()
