"""The delay that one fault adds to the rounds of a simulated fleet, at the default timeouts.

    python -m benchmarks.failover --fault frozen-hub --fault F2

Each trial forks from one warmed-up simulation, injects its fault at a share of the round's duration, and is compared
with the fork that has none.
"""

import io
import itertools
import logging
import multiprocessing
import statistics
import sys
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Annotated

import typer

from benchmarks.scale.meters import ArrivalMeter
from benchmarks.scale.results import Parameters
from benchmarks.scale.run import build_config
from simulator import Host
from simulator.large_fleet import LargeSimulation

WARM_UP_ROUND = 2
FAULTY_ROUND_COUNT = 2
HEALED_ROUND_COUNT = 2
STOPS = ("killed", "unpowered", "frozen")
CHUNKS_PER_HUB = 2
PAUSE_PERIOD_SECONDS = 1.0
RUNNING_SHARE = 0.04
FLAP_SECONDS = (2.0, 12.0)


class Faults:
    """Each fault returns the hosts that it affects."""

    def __init__(self, simulation: LargeSimulation) -> None:
        self.is_active = True
        self._simulation = simulation
        self._rng = simulation.create_rng("benchmark faults")
        self._sites: dict[str, list[Host]] = {}
        for host in simulation.hosts:
            self._sites.setdefault(host.site, []).append(host)

    def inject(self, name: str) -> list[Host]:
        action, _, role = name.partition("-")
        actions: dict[str, Callable[[Host], None]] = {
            "killed": Host.kill,
            "unpowered": Host.lose_power,
            "frozen": Host.pause,
            "starved": self._starve,
            "congested": lambda host: self._scale_links(host, 0.01),
        }
        if role:
            actions[action](host := self._find_role(role))
            return self._sites[host.site] if action == "congested" else [host]
        faults: dict[str, Callable[[], list[Host]]] = {
            "none": list,
            "F2": self._split_hubs,
            "F3": lambda: self._stop_sites([]),
            "F3+coordinator": lambda: self._stop_sites([self._find_role("coordinator").site]),
            "grey": self._degrade,
        }
        return faults[name]()

    def _list_hubs(self) -> list[Host]:
        """Return the coordinator first."""
        status = self._simulation.hosts[0].get_status()
        names = dict.fromkeys((status.coordinator, *status.hubs))
        return [self._simulation.hosts_by_name[name] for name in names]

    def _list_sites_without_hub(self) -> list[list[Host]]:
        """Return the largest first."""
        hub_sites = {hub.site for hub in self._list_hubs()}
        sites = (hosts for site, hosts in self._sites.items() if site not in hub_sites)
        return sorted(sites, key=len, reverse=True)

    def _find_role(self, role: str) -> Host:
        if role == "relay":
            routes = self._list_sites_without_hub()[0][0].peer.components.routes
            return self._simulation.hosts[routes.get_tree(self._simulation.history.latest_round).order[0]]
        return self._list_hubs()[{"coordinator": 0, "hub": -1}[role]]

    def _starve(self, host: Host) -> None:
        if self.is_active:
            host.pause()
            self._simulation.scheduler.call_later((1 - RUNNING_SHARE) * PAUSE_PERIOD_SECONDS, host.resume)
            self._simulation.scheduler.call_later(PAUSE_PERIOD_SECONDS, self._starve, host)

    def _scale_links(self, host: Host, factor: float) -> None:
        index = self._simulation.config.site_indexes[host.id]
        site, port = self._simulation.config.sites[index], self._simulation.network.site_ports[index]
        port.uplink.set_rate(factor * site.uplink_mbit)
        port.downlink.set_rate(factor * site.downlink_mbit)

    def _select_sites(self, share: float, included: list[str], excluded: list[str]) -> list[Host]:
        hosts = [host for site in included for host in self._sites[site]]
        others = [site for site in self._sites if site not in (*included, *excluded)]
        for site in self._rng.sample(others, len(others)):
            if len(hosts) + len(self._sites[site]) <= share * len(self._simulation.hosts):
                hosts += self._sites[site]
        return hosts

    def _split_hubs(self) -> list[Host]:
        hub_sites = [hub.site for hub in self._list_hubs()]
        minority = self._select_sites(0.45, hub_sites[::2], hub_sites[1::2])
        self._simulation.partition(minority, self._simulation.list_other_hosts(minority))
        return minority

    def _stop_sites(self, included: list[str]) -> list[Host]:
        self._simulation.apply_to_hosts(Host.lose_power, hosts := self._select_sites(0.3, included, []))
        return hosts

    def _flap(self, hosts: list[Host]) -> None:
        simulation = self._simulation
        if self.is_active:
            cut_id = simulation.partition(hosts, simulation.list_other_hosts(hosts))
            down_seconds, up_seconds = (self._rng.uniform(*FLAP_SECONDS) for _ in range(2))
            simulation.scheduler.call_later(down_seconds, simulation.heal_partition, cut_id)
            simulation.scheduler.call_later(down_seconds + up_seconds, self._flap, hosts)

    def _degrade(self) -> list[Host]:
        """A large site has a quarter of its rate, three small ones flap on long paths, and a hub is starved."""
        sites, hub = self._list_sites_without_hub(), self._find_role("hub")
        large_site = min(sites, key=lambda hosts: (hosts[0].member.uplink_mbit, -len(hosts)))
        self._scale_links(large_site[0], 0.25)
        flapping = [hosts for hosts in sites if hosts is not large_site][-3:]
        for hosts in flapping:
            self._flap(hosts)
            for host in hosts:
                self._simulation.network.peer_ports[host.id].send_delay = 0.6
        self._starve(hub)
        return [hub, *large_site, *(host for hosts in flapping for host in hosts)]


@dataclass
class Trial:
    round_seconds: list[float]
    """Of the rounds with the fault, and then of those after its end."""
    max_latency: float
    """The 99th percentile for the updates of the unaffected peers, in the round of the fault."""
    late_count: int
    """Those of these updates that missed that round."""
    uplink_models: float
    """The most that a site at the lowest rate has sent per round with the fault."""
    violations: list[str]


def _run_trial(fault: str, delay: float, log_path: Path | None) -> Trial:
    simulation, arrivals, timeline = _warmed_up
    history, sites, faults = simulation.history, simulation.config.sites, Faults(simulation)
    min_rate = min(site.uplink_mbit for site in sites)
    ports = [
        port
        for site, port in zip(sites, simulation.network.site_ports, strict=True)
        if site.uplink_mbit == min_rate
    ]
    start_bytes = [port.sent.byte_count for port in ports]
    simulation.run_for(delay)
    affected = {host.name for host in faults.inject(fault)}
    round_count = 1 if fault.startswith(STOPS) else FAULTY_ROUND_COUNT
    simulation.wait_for_round(last_round := WARM_UP_ROUND + round_count)
    sent_bytes = max(port.sent.byte_count - start for port, start in zip(ports, start_bytes, strict=True))
    if fault in ("none", "F2", "F3", "F3+coordinator", "grey"):
        faults.is_active = fault == "grey"
        if fault != "grey":
            simulation.heal_all()
        simulation.wait_for_round(last_round := last_round + HEALED_ROUND_COUNT)
    simulation.run_for(2.0)
    checker, latencies, late_count = simulation.monitor.exactly_once, [], 0
    for update_id, acknowledgement in checker.acknowledgements.items():
        submission = acknowledgement.submission
        if submission.base_round == WARM_UP_ROUND and submission.peer not in affected:
            number = checker.included_rounds.get(update_id, last_round + 1)
            late_count += number > WARM_UP_ROUND + 1
            arrival_time = arrivals.find_arrival_time(submission.peer, number) or simulation.now
            latencies.append(arrival_time - submission.submit_time)
    if log_path:
        log_path.write_text(timeline.getvalue(), encoding="utf-8")
    times = [history.reports[number].time for number in range(WARM_UP_ROUND, last_round + 1)]
    return Trial(
        [later - earlier for earlier, later in itertools.pairwise(times)],
        statistics.quantiles(latencies, n=100, method="inclusive")[-1],
        late_count,
        sent_bytes / round_count / simulation.config.scaled_model_bytes,
        simulation.violations,
    )


_warmed_up: tuple[LargeSimulation, ArrivalMeter, io.StringIO]


def compare_faults(
    fault: Annotated[
        list[str], typer.Option(help="ACTION-ROLE (see Faults.inject), F2, F3, F3+coordinator or grey.")
    ],
    share: Annotated[list[float] | None, typer.Option(help="Of the round, before the fault.")] = None,
    peers: int = 250,
    max_site_size: int = 3,
    model_bytes: float = 4e6,
    round_period: float = 0.0,
    training_time: float = 1.0,
    seed: int = 0,
    jobs: int = 4,
    log_directory: Path | None = None,
) -> None:
    global _warmed_up
    parameters = Parameters(
        peer_count=peers,
        max_site_size=max_site_size,
        model_bytes=model_bytes,
        round_period=round_period,
        training_time=training_time,
    )
    timeline = io.StringIO()
    config = build_config(parameters)
    config = replace(config, chunk_count=CHUNKS_PER_HUB * config.create_roster().hub_count)
    with LargeSimulation(config, seed, timeline) as simulation:
        logging.getLogger("hubfleet").setLevel(logging.DEBUG)
        simulation.workload.sample_counts = [100] * config.peer_count
        _warmed_up = simulation, ArrivalMeter(simulation, {}), timeline
        simulation.start_all()
        simulation.wait_for_round(WARM_UP_ROUND)
        sys.stdout.flush()
        with multiprocessing.get_context("fork").Pool(jobs, maxtasksperchild=1) as pool:
            baseline = pool.apply(_run_trial, ("none", 0.0, log_directory and log_directory / "none.log"))
            print(f"{config.peer_count} peers, {simulation.roster.hub_count} hubs")
            _print_trial("none", 0.0, baseline, baseline)
            cases = [(name, item) for name in fault for item in share or (0.1, 0.5, 0.8, 0.93)]
            results = [
                pool.apply_async(
                    _run_trial,
                    (
                        name,
                        item * baseline.round_seconds[0],
                        log_directory and log_directory / f"{name}-{item}.log",
                    ),
                )
                for name, item in cases
            ]
            for case, result in zip(cases, results, strict=True):
                _print_trial(*case, result.get(), baseline)


def _print_trial(fault: str, share: float, trial: Trial, baseline: Trial) -> None:
    delay = trial.round_seconds[0] - baseline.round_seconds[0]
    print(
        f"{fault:<22} at {share:.2f}: delay {delay:5.1f} s, p99 {trial.max_latency:5.1f} s, "
        f"{trial.late_count:3} late, {trial.uplink_models:.2f} up, rounds",
        *(f"{seconds:.1f}" for seconds in trial.round_seconds),
        *trial.violations[:1],
        flush=True,
    )


if __name__ == "__main__":
    typer.run(compare_faults)
