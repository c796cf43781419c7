"""One simulated run: builds the fleet, measures each round, and ends with the simulator's audit."""

import csv
import itertools
import math
import resource
import time
from collections import defaultdict
from dataclasses import replace
from pathlib import Path
from typing import TextIO

import msgspec

from benchmarks.scale.meters import ArrivalMeter, ElectionMeter, LoadMeter
from benchmarks.scale.outages import Outages
from benchmarks.scale.results import Parameters, RoundResult, RunResult, Usage, write_result
from benchmarks.scale.roles import RoleMeter
from hubfleet.ledger.record import MAX_CHUNK_BYTES
from hubfleet.ledger.roster import Settings
from hubfleet.provisioning.link_bound import compute_link_bound
from simulator import FleetConfig, Site, Violation, store
from simulator.large_fleet import LargeSimulation

LAN_MBIT = 1000.0
DISK_SECONDS = 0.002
MAX_CLOCK_DRIFT = 1e-4
MIN_COORDINATE_COUNT = 2000
STATUS_SAMPLE_HEARTBEATS = 5
VIEWS_PER_ROUND = 20
HEALED_ROUND_COUNT = 2
"""Simulation.finish requires this many rounds without faults. They are the last of round_count."""


def read_sites(path: str, peer_count: int | None) -> tuple[Site, ...]:
    """Return the sites of path, repeated or cut off to peer_count peers. The file lists the largest first."""
    with open(path, newline="", encoding="utf-8") as file:
        rows = list(csv.DictReader(file))
    remaining_count = peer_count or sum(int(row["peer_count"]) for row in rows)
    sites = []
    # This order takes every part of the file in turn, so that a partial pass has sites of all sizes.
    for row in itertools.cycle(sorted(rows, key=lambda row: row["site"][::-1], reverse=True)):
        size = min(int(row["peer_count"]), remaining_count)
        rates = float(row["uplink_mbit"]), float(row["downlink_mbit"])
        sites.append(Site(size, *rates, round_trip_time=float(row["rtt_ms"]) / 1000))
        if not (remaining_count := remaining_count - size):
            break
    return tuple(sites)


def build_config(parameters: Parameters) -> FleetConfig:
    sites = read_sites(parameters.sites_file, parameters.peer_count)
    hub_count = None
    if max_size := parameters.max_site_size:
        hub_count = FleetConfig(sites, Settings()).create_roster().hub_count
        sites = tuple(replace(site, peer_count=min(site.peer_count, max_size)) for site in sites)
    peer_count = sum(site.peer_count for site in sites)
    return FleetConfig(
        sites,
        Settings(
            hub_count=hub_count,
            round_period=parameters.round_period,
            heartbeat_interval=parameters.heartbeat_interval,
        ),
        training_time=parameters.training_time,
        irregular_update_probability=0.0,
        coordinates_per_peer=math.ceil(MIN_COORDINATE_COUNT / peer_count),
        chunk_count=math.ceil(parameters.model_bytes / MAX_CHUNK_BYTES / parameters.request_factor),
        scaled_model_bytes=parameters.model_bytes,
        lan_mbit=LAN_MBIT,
        latency_jitter=0.1,
        disk_latency=DISK_SECONDS,
        max_clock_drift=MAX_CLOCK_DRIFT,
        status_sample_heartbeats=STATUS_SAMPLE_HEARTBEATS,
        round_view_stride=math.ceil(peer_count / VIEWS_PER_ROUND),
    )


class _TimeLimitError(Exception):
    pass


class Run:
    """Writes its result to output_path after every round, so that an interrupted run still has one."""

    def __init__(self, parameters: Parameters, output_path: Path, timeline: TextIO | None = None) -> None:
        self._parameters = parameters
        self._output_path = output_path
        self._deadline = time.monotonic() + (parameters.time_limit or math.inf)
        self._start_cpu_seconds = time.process_time()
        self.simulation = simulation = LargeSimulation(
            build_config(parameters), parameters.seed, timeline, parameters.request_factor
        )
        self._outages = Outages(simulation)
        self._load = LoadMeter(simulation)
        self._elections = ElectionMeter(simulation)
        self._roles = RoleMeter(simulation)
        self._arrivals = ArrivalMeter(simulation, self._outages.latest_kinds)
        self._rounds: list[RoundResult] = []
        self._first_usage = self._usage = self._load.read_usage()
        self._handled_counts = self._load.count_handled_messages()
        self._message_types: dict[str, tuple[int, float, int, float]] = {}

    def execute(self) -> RunResult:
        simulation, parameters = self.simulation, self._parameters
        faulty_round_count = parameters.round_count - HEALED_ROUND_COUNT
        with simulation, self._elections.observe_cycles(), self._roles.observe_peers():
            try:
                self._poll_rounds()
                simulation.start_all()
                simulation.wait_for_round(1)
                self._outages.start_faults(parameters.faults, faulty_round_count)
                if parameters.has_daily_outages:
                    self._outages.start_daily_outages()
                if parameters.has_dense_outages:
                    self._outages.start_dense_outages()
                simulation.wait_for_round(1 + faulty_round_count)
                self._outages.is_active = False
                simulation.finish()
            except Violation as violation:
                simulation.record_violation(violation)
                return self._write_result(is_audited=False)
            except _TimeLimitError:
                return self._write_result(is_audited=False)
            return self._write_result(is_audited=True)

    def _poll_rounds(self) -> None:
        number = len(self._rounds) + 1
        if number <= 1 + self._parameters.round_count and number in self.simulation.history.views:
            self._measure_round(number)
            self._write_result(is_audited=False)
        if time.monotonic() > self._deadline:
            raise _TimeLimitError
        self.simulation.scheduler.call_later(0.1, self._poll_rounds)

    def _measure_round(self, number: int) -> None:
        simulation, load = self.simulation, self._load
        usage, handled_counts = load.read_usage(), load.count_handled_messages()
        change, report = Usage(*(usage - self._usage)), simulation.history.reports[number]
        files = simulation.hosts_by_name[report.peer].disk.files
        result = RoundResult(
            round=number,
            commit_time=report.time,
            gap_seconds=report.time - (self._rounds[-1].commit_time if self._rounds else 0.0),
            update_count=len(simulation.history.views[number].updates),
            record_bytes=max(len(files.read_durable(path) or b"") for path in store.get_record_paths(number)),
            mean_sent_message_count=float(change.sent_message_count.mean()),
            max_handled_message_count=float((handled_counts - self._handled_counts).max()),
            max_handled_messages_per_second=load.pop_peak_rate(),
            max_wan_bytes=float((change.wan_sent_bytes + change.wan_received_bytes).max()),
            roles=self._roles.close_round(
                number, simulation.history.views[number].hubs, handled_counts - self._handled_counts
            ),
        )
        self._rounds.append(result)
        self._elections.close_round(number)
        self._usage, self._handled_counts = usage, handled_counts
        self._message_types = {name: tuple(totals) for name, totals in load.message_types.items()}
        if number == 1:
            self._first_usage = usage
            if self._parameters.counts_message_types:
                load.count_message_types()
        simulation.write_line(
            "result", f"{msgspec.to_builtins(result)} at {time.process_time():.0f} s of CPU"
        )

    def _write_result(self, is_audited: bool) -> RunResult:
        simulation, checker = self.simulation, self.simulation.monitor.exactly_once
        latencies: dict[str, list[float]] = defaultdict(list)
        acknowledged_count = included_count = on_time_count = 0
        for update_id, acknowledgement in checker.acknowledgements.items():
            submission = acknowledgement.submission
            if not 1 <= submission.base_round < len(self._rounds):
                continue
            acknowledged_count += 1
            if (number := checker.included_rounds.get(update_id)) is None:
                continue
            included_count += 1
            on_time_count += number == submission.base_round + 1
            if (arrival_time := self._arrivals.find_arrival_time(submission.peer, number)) is not None:
                site = simulation.hosts_by_name[submission.peer].site
                latencies[site].append(round(arrival_time - submission.submit_time, 2))
        result = RunResult(
            parameters=self._parameters,
            is_audited=is_audited,
            cpu_seconds=time.process_time() - self._start_cpu_seconds,
            peak_memory_bytes=resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024,
            link_bound_seconds=compute_link_bound(
                simulation.roster, *[4 * simulation.config.value_count] * 2
            ),
            sites=[host.site for host in simulation.hosts],
            rounds=self._rounds,
            elections=self._elections.results,
            outages=self._outages.log,
            usage=Usage(*(self._usage - self._first_usage).tolist()) if len(self._rounds) > 1 else None,
            latencies=latencies,
            acknowledged_count=acknowledged_count,
            included_count=included_count,
            on_time_count=on_time_count,
            catch_up_seconds=self._arrivals.catch_up_seconds,
            message_types=self._message_types,
            violation_counts=dict(simulation.violation_counts),
            violations=simulation.violations,
        )
        write_result(result, self._output_path)
        return result
