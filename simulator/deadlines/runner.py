"""One run: an outage and operator commands at random times, under all checkers. Every frame takes link time."""

import math
import random
import time
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass
from typing import TextIO
from unittest import mock

from hubfleet.ledger import record
from simulator.checkers.p4_catch_up import CATCH_UP_TIMEOUT_SECONDS
from simulator.checkers.p5_progress import MAX_COMMIT_GAP_SECONDS
from simulator.deadlines.commands import CommandSeries
from simulator.deadlines.fleets import describe_config, draw_config
from simulator.large_fleet import scale_flow_control
from simulator.link_costs import patch_frame_costs, patch_handshake_costs
from simulator.simulation import Simulation
from simulator.violation import Violation

STEP_SECONDS = 0.5
OUTAGE_NAMES = (
    *["the slowest site is cut off"] * 3,
    *["the slowest site loses power"] * 2,
    "the slowest site is paused",
    "all peers lose power",
    "all peers lose power, and a minority stays off",
    "the fastest minority loses power",
)


@dataclass
class DeadlineResult:
    seed: int
    description: str
    violation: str | None = None
    max_lag: float = 0.0
    """The longest time for which a connected peer lacked a committed round."""
    longest_commit_gap: float = 0.0
    cpu_seconds: float = 0.0

    def __str__(self) -> str:
        outcome = self.violation or f"lag {self.max_lag:.0f} s, commit gap {self.longest_commit_gap:.0f} s"
        return f"seed {self.seed}: {self.description}: {outcome}"


def run_deadline_seed(
    seed: int, timeline: TextIO | None = None, has_peer_logs: bool = False
) -> DeadlineResult:
    rng, start_time = random.Random(f"{seed}/deadlines"), time.process_time()
    config = draw_config(rng)
    result = DeadlineResult(seed, describe_config(config))
    with ExitStack() as stack:
        stack.enter_context(patch_frame_costs())
        stack.enter_context(patch_handshake_costs())
        if config.scaled_model_bytes:
            stack.enter_context(scale_flow_control(config.byte_scale))
            chunk_size = math.ceil(
                4 * config.value_count / config.chunk_count
            )  # For the model of `model set`.
            stack.enter_context(mock.patch.object(record, "compute_chunk_size", lambda size: chunk_size))
        simulation = stack.enter_context(Simulation(config, seed, timeline, has_peer_logs))
        try:
            _Run(simulation, rng, result).run_outage()
        except Violation as violation:
            result.violation = str(violation)
        result.longest_commit_gap = simulation.monitor.progress.longest_gap
    result.cpu_seconds = time.process_time() - start_time
    return result


class _Run:
    def __init__(self, simulation: Simulation, rng: random.Random, result: DeadlineResult) -> None:
        self._simulation = simulation
        self._rng = rng
        self._result = result
        self._commands: CommandSeries | None = None

    def run_outage(self) -> None:
        simulation, rng = self._simulation, self._rng
        period, outage_name = simulation.settings.round_period, rng.choice(OUTAGE_NAMES)
        simulation.start_all()
        self._run_until(lambda: simulation.history.latest_round >= 1)
        commit_time = simulation.now
        start_time = commit_time + rng.uniform(0, 30 + period)
        end_time = start_time + rng.uniform(5, 60 + 1.5 * period)
        if period >= CATCH_UP_TIMEOUT_SECONDS and rng.random() < 0.5:  # Shortly before a commit.
            end_time += (commit_time - end_time) % period - rng.uniform(0, 30)
            end_time += period * (end_time < start_time)
        commands = self._commands = CommandSeries(simulation, rng, end_time + rng.uniform(-30, 30))
        self._result.description += f"; {outage_name}; commands: {', '.join(commands.names) or 'none'}"

        self._run_until(lambda: simulation.now >= start_time)
        end_outage = self._start_outage(outage_name)
        self._run_until(lambda: simulation.now >= end_time)
        end_outage()

        self._run_until(lambda: commands.is_finished)
        last_round = simulation.history.latest_round + 1
        self._run_until(lambda: simulation.history.latest_round >= last_round)
        deadline = simulation.now + CATCH_UP_TIMEOUT_SECONDS + 2 * simulation.settings.heartbeat_interval
        self._run_until(lambda: simulation.now >= deadline)

    def _start_outage(self, name: str) -> Callable[[], None]:
        """Return the function that ends it."""
        simulation, hosts = self._simulation, self._simulation.hosts
        site = hosts[: simulation.config.sites[0].peer_count]
        minority = hosts[simulation.quorum_size :]
        if name == "the slowest site is cut off":
            simulation.partition(site, [host for host in simulation.all_hosts if host.site != site[0].site])
            return self._heal_partitions
        if name == "the slowest site is paused":
            for host in site:
                host.pause()
        stopped = {"the slowest site is paused": [], "the slowest site loses power": site}.get(name, hosts)
        if name == "the fastest minority loses power":
            stopped = minority
        for host in stopped:
            host.lose_power()
        is_minority_off = name == "all peers lose power, and a minority stays off"

        def start_hosts() -> None:
            for host in simulation.list_other_hosts(minority if is_minority_off else ()):
                host.resume()
                host.start()

        return start_hosts

    def _heal_partitions(self) -> None:
        for cut_id in self._simulation.network.get_cut_ids():
            self._simulation.heal_partition(cut_id)

    def _run_until(self, predicate: Callable[[], bool]) -> None:
        simulation = self._simulation
        deadline = simulation.now + 3 * MAX_COMMIT_GAP_SECONDS
        while not predicate():
            if simulation.now > deadline:
                raise Violation("timeout", "a command or a commit is still pending", simulation.now)
            if self._commands:
                self._commands.start_due_command()
            simulation.run_for(STEP_SECONDS)
            self._result.max_lag = max(self._result.max_lag, self._measure_lag())

    def _measure_lag(self) -> float:
        simulation, connectivity = self._simulation, self._simulation.connectivity
        lags = [
            simulation.now
            - max(report.time, connectivity.majority_since, connectivity.connected_since[host.id])
            for host in simulation.hosts
            if (report := simulation.history.reports.get(max(0, host.reported_round) + 1))
        ]
        return max(lags, default=0.0)
