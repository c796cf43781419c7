"""Update latency with timed training, on a simulated fleet with true link rates. See benchmarks/README.md."""

import json
from collections import defaultdict
from dataclasses import replace
from typing import Annotated, Any, NamedTuple

import numpy as np
import typer

from benchmarks.scale.meters import ArrivalMeter
from benchmarks.scale.results import Parameters
from benchmarks.scale.run import build_config
from hubfleet.peer.training_schedule import HISTORY_LENGTH
from simulator.history import Submission
from simulator.host import Host
from simulator.large_fleet import LargeSimulation

TRAINING_RANGE_SECONDS = (6.0, 66.0)
VARIATION = 0.1
SLOWDOWN_FACTOR = 5
SLOW_UPLINK_MBIT = 1.0
HUNG_SECONDS = 1e9
DOWNLOAD_SECONDS = 60.0
WARM_UP_ROUND_COUNT = 2  # At a short period, round 1 leaves the long trainers too little time for round 2.


class Sample(NamedTuple):
    """One included update."""

    host: Host
    latency: float
    training_seconds: float
    is_on_time: bool
    is_straggler: bool


class Trainers:
    """Gives each host a training time for each base round."""

    def __init__(
        self, simulation: LargeSimulation, is_normal: bool, straggler_share: float, history_length: int
    ) -> None:
        """Half of the stragglers hang for good, and the others are drawn in each round."""
        self.seconds: dict[tuple[Host, int], float] = {}
        self.straggling_keys: set[tuple[Host, int]] = set()
        self._simulation, self._is_normal, self._straggler_share = simulation, is_normal, straggler_share
        self._history_length = history_length
        self._rng = rng = simulation.create_rng("trainers")
        self._means = {host: rng.uniform(*TRAINING_RANGE_SECONDS) for host in simulation.hosts}
        self.hung_hosts = rng.sample(simulation.hosts, round(straggler_share * len(simulation.hosts) / 2))
        simulation.start_callbacks.append(lambda host: host.loop.spawn_task(self._draw_times(host), "times"))

    def _draw_seconds(self, host: Host) -> float:
        variation = self._rng.gauss(0, 1) if self._is_normal else self._rng.uniform(-1, 1)
        return self._means[host] * (1 + VARIATION * variation)

    async def _draw_times(self, host: Host) -> None:
        """A drawn history saves simulating its rounds."""
        rng, base_round = self._rng, 0
        config = self._simulation.config
        site = config.sites[config.site_indexes[host.id]]
        assert config.scaled_model_bytes and site.uplink_mbit
        copy_seconds = (site.peer_count == 1) * config.scaled_model_bytes / (site.uplink_mbit * 125_000)
        host.peer.schedule.durations.extend(
            self._draw_seconds(host) + copy_seconds for _ in range(self._history_length)
        )
        while True:
            seconds = self._draw_seconds(host)
            if base_round >= WARM_UP_ROUND_COUNT and host in self.hung_hosts:
                seconds = HUNG_SECONDS
            elif base_round >= WARM_UP_ROUND_COUNT and rng.random() < self._straggler_share / 2:
                seconds *= SLOWDOWN_FACTOR
                self.straggling_keys.add((host, base_round))
            self._simulation.workload.fixed_training_times[host] = self.seconds[host, base_round] = seconds
            # This task wakes before the host's trainer, which has a history and so waits for its start time.
            base_round = await host.peer.wait_for_round(base_round + 1)


def summarize_latencies(latencies: list[float]) -> dict[str, float]:
    quantiles = np.percentile(latencies or [np.nan], (50, 99, 100))
    return {
        name: round(float(value), 1) for name, value in zip(("p50", "p99", "max"), quantiles, strict=True)
    }


def measure_latency(
    peers: Annotated[int, typer.Option(min=10, help="Of benchmarks/fleets/sites-4000.csv.")] = 200,
    rounds: Annotated[int, typer.Option(min=1, help="Measured rounds.")] = 4,
    model_bytes: Annotated[float, typer.Option(min=1e6, help="On the links.")] = 4e6,
    round_period: float = 300.0,
    timed: Annotated[bool, typer.Option(help="Whether the trainers use the schedule.")] = True,
    normal: Annotated[
        bool, typer.Option(help="Vary by a standard deviation of 10%, not by up to 10%.")
    ] = False,
    stragglers: Annotated[float, typer.Option(help="The share of hung or five times slower trainers.")] = 0.0,
    slow_site: Annotated[bool, typer.Option(help="One site's uplink falls to 1 Mbit/s.")] = False,
    history: Annotated[int, typer.Option(help="Durations that each trainer starts with.")] = HISTORY_LENGTH,
    request_factor: int = 4,
    seed: int = 1,
) -> None:
    """Print the latencies of the updates that are neither a straggler's nor the slow site's."""
    parameters = Parameters(
        peer_count=peers, model_bytes=model_bytes, round_period=round_period, request_factor=request_factor
    )
    config = replace(build_config(parameters), has_timed_training=timed)
    slow_index = min(range(len(config.sites)), key=lambda index: config.sites[index].uplink_mbit or 0)
    with LargeSimulation(config, seed, request_factor=request_factor) as simulation:
        trainers, arrivals = Trainers(simulation, normal, stragglers, history), ArrivalMeter(simulation, {})
        simulation.start_all()
        simulation.wait_for_round(WARM_UP_ROUND_COUNT)
        if slow_site:
            simulation.network.site_ports[slow_index].uplink.set_rate(SLOW_UPLINK_MBIT)
        last_round = WARM_UP_ROUND_COUNT + rounds
        simulation.wait_for_round(last_round)
        checker = simulation.monitor.exactly_once

        def list_submissions() -> dict[str, Submission]:
            items = ((update_id, item.submission) for update_id, item in checker.acknowledgements.items())
            return {key: item for key, item in items if WARM_UP_ROUND_COUNT <= item.base_round < last_round}

        simulation.run_for(DOWNLOAD_SECONDS)
        while not list_submissions().keys() <= checker.included_rounds.keys():
            simulation.run_until(
                lambda: list_submissions().keys() <= checker.included_rounds.keys(), 3600, "the late updates"
            )
            simulation.run_for(DOWNLOAD_SECONDS)
        samples = []
        for update_id, submission in list_submissions().items():
            host, number = simulation.hosts_by_name[submission.peer], checker.included_rounds[update_id]
            key, arrival_time = (host, submission.base_round), arrivals.find_arrival_time(host.name, number)
            is_slow = key in trainers.straggling_keys or (
                slow_site and config.site_indexes[host.id] == slow_index
            )
            latency = (arrival_time or np.inf) - submission.submit_time
            is_on_time = number == submission.base_round + 1
            samples.append(Sample(host, latency, trainers.seconds[key], is_on_time, is_slow))
        print(json.dumps(summarize_samples(samples, rounds) | {"violations": simulation.violations}))


def summarize_samples(samples: list[Sample], round_count: int) -> dict[str, Any]:
    others = [sample for sample in samples if not sample.is_straggler]
    by_site: defaultdict[str, list[Sample]] = defaultdict(list)
    for sample in samples:
        by_site[sample.host.site].append(sample)
    site_shares = {
        site: {
            "on_time": round(sum(sample.is_on_time for sample in items) / len(items), 2),
            "included": round(len(items) / round_count / len({sample.host for sample in items}), 2),
        }
        for site, items in by_site.items()
    }
    return {
        "update_count": len(samples),
        "latency": summarize_latencies([sample.latency for sample in others]),
        "from_training_start": summarize_latencies([item.latency + item.training_seconds for item in others]),
        "on_time_share": round(sum(sample.is_on_time for sample in others) / len(others), 4),
        "straggler_latency": summarize_latencies([item.latency for item in samples if item.is_straggler]),
        "sites_below_1": {site: shares for site, shares in site_shares.items() if min(shares.values()) < 1},
    }


if __name__ == "__main__":
    typer.run(measure_latency)
