"""A random run whose faults last long enough for the monitoring to describe them. See journal/monitoring-checker.md."""

import math
import random
from collections.abc import Callable, Collection, Iterable
from contextlib import suppress
from functools import partial
from typing import Any

from hubfleet.ledger.roster import ALL_SITES, Settings
from simulator.checkers.statements import StatementChecker
from simulator.config import FleetConfig, Site
from simulator.fault_log import FaultKind, FaultLog, LoggedFault
from simulator.faults.context import FaultContext
from simulator.host import Host
from simulator.simulation import Simulation
from simulator.viewer import Viewer

FIRST_MONITORING_SEED = 1_900_000_000
MONITORING_FAULT_NAME = "check_monitoring"
EPISODE_COUNT = 3
LINK_MBIT, SLOW_LINK_MBIT = 100.0, 0.5
MIN_MEMBER_COUNT = 5

Undo = Callable[[], object]


def has_monitoring(seed: int, fault_names: Collection[str]) -> bool:
    if fault_names:
        return MONITORING_FAULT_NAME in fault_names
    return seed >= FIRST_MONITORING_SEED and seed % 10 == 8


def generate_monitoring_config(rng: random.Random) -> FleetConfig:
    """Without a fault, every update is in time, so that each problem has a logged cause."""
    heartbeat = rng.choice((1.0, 2.0))
    sizes = [2, 2, *(rng.randint(1, 2) for _ in range(rng.randint(1, 3)))]
    return FleetConfig(
        tuple(Site(size, LINK_MBIT, LINK_MBIT) for size in sizes),
        Settings(
            round_period=heartbeat * rng.choice((3, 8, 8, 30)),
            collect_timeout=8 * heartbeat,
            heartbeat_interval=heartbeat,
        ),
        training_time=heartbeat * rng.choice((0.3, 1.0)),
        irregular_update_probability=0.0,
        has_timed_training=rng.random() < 0.5,
        scaled_model_bytes=heartbeat * 62_500,
        wan_latency=heartbeat * rng.choice((0.002, 0.015)),
    )


class MonitoringRun:
    def __init__(self, simulation: Simulation, fault_names: Collection[str] = ()) -> None:
        """fault_names, if any, are the only faults that start."""
        self._fault_names = fault_names
        self.started_faults: list[str] = []
        self._simulation = simulation
        self._context = FaultContext(simulation, "monitoring")
        self._rng = self._context.rng
        self._log = FaultLog()
        simulation.workload.sample_counts = [10**6] * len(simulation.all_hosts)  # So that none is capped.
        self.checker = StatementChecker(simulation, self._log)
        Viewer(simulation).callbacks.append(self.checker.check_statements)

    def run_phases(self) -> None:
        """Each episode injects one or two faults, and ends them together."""
        simulation, rng = self._simulation, self._rng
        simulation.start_all()
        simulation.wait_for_round(2, simulation.hosts)
        faults = [self._stop_hosts, self._cut_hosts] * 2
        faults += (
            self._slow_link,
            self._shift_clocks,
            self._drop_trainers,
            self._shift_clocks,
            self._pause_fleet,
            self._remove_host,
        )
        faults = [item for item in faults if item.__name__.lstrip("_") in self._fault_names] or faults
        if self._shift_clocks in faults and (self._fault_names or rng.random() < 0.3):
            self._shift_clocks()
        self._run_with_changes(3 * self._context.round_time)
        for _ in range(EPISODE_COUNT):
            undo_functions = []
            for inject in dict.fromkeys(rng.choices(faults, k=rng.randint(1, 2))):
                self._wait_for_trigger()
                self.started_faults.append(inject.__name__.lstrip("_"))
                undo_functions.append(inject())
            self._run_with_changes(rng.choice((0.1, 0.5, 1.5, 1.5)) * self.checker.settle_seconds)
            for undo in undo_functions:
                undo()
            self._run_with_changes(rng.choice((0.3, 1.5)) * self.checker.settle_seconds)
        simulation.finish()

    def _wait_for_trigger(self) -> None:
        """Wait until just after a commit, or for a random part of a round."""
        simulation, latest_round = self._simulation, self._simulation.history.latest_round
        deadline, waits_for_commit = simulation.now + self._context.round_time, self._rng.random() < 0.3
        while (
            waits_for_commit and simulation.history.latest_round == latest_round and simulation.now < deadline
        ):
            simulation.run_for(0.005)
        simulation.run_for(0.0 if waits_for_commit else self._rng.uniform(0, self._context.round_time))

    def _run_with_changes(self, seconds: float) -> None:
        simulation, rng, count = self._simulation, self._rng, self._rng.choice((0, 0, 1, 3))
        kinds: tuple[str, ...] = ("pin", "config", "rollback")
        if "repeat_changes" in self._fault_names:  # Every round that waits for a trainer then has a change.
            count, kinds = math.ceil(1.5 * seconds / simulation.settings.collect_timeout), ("config",)
        for _ in range(count):
            simulation.run_for(seconds / (count + 1))
            latest_round, kind = simulation.history.latest_round, rng.choice(kinds)
            if kind == "pin":
                self._submit_change(pins={ALL_SITES: latest_round})
            elif kind == "config":
                self._submit_change(config_patch={ALL_SITES: {"rate": rng.random()}})
            elif via := self._find_connected_host():
                simulation.operator.set_model(via, simulation.history.models[1], 1)
        simulation.run_for(seconds / (count + 1))

    def _find_connected_host(self) -> Host | None:
        simulation = self._simulation
        since = simulation.connectivity.connected_since
        hosts = [host for host in simulation.operator.list_current_hosts() if since[host.id] < math.inf]
        return self._rng.choice(hosts) if hosts else None

    def _submit_change(self, **fields: Any) -> None:
        if via := self._find_connected_host():
            with suppress(ValueError):  # The command refuses a round that is unknown to via.
                self._simulation.operator.submit(via, self._simulation.operator.sign_change(via, **fields))

    def _commit_change(self, is_committed: Callable[[], bool], **fields: Any) -> None:
        """Repeat the command for a limited time, since the fleet may have no quorum."""
        simulation, deadline = self._simulation, self._simulation.now + 4 * self.checker.settle_seconds
        while not is_committed() and simulation.now < deadline and self._find_connected_host():
            if not simulation.operator.has_pending_request():
                self._submit_change(**fields)
            simulation.run_for(self._context.heartbeat / 2)

    def _log_fault(self, kind: FaultKind, hosts: Iterable[Host], *undo_functions: Undo) -> Undo:
        self._log.append(fault := LoggedFault(kind, frozenset(hosts), self._simulation.now))

        def end_fault() -> None:
            for undo in undo_functions:
                undo()
            fault.end_time = self._simulation.now

        return end_fault

    def _select_hosts(self) -> list[Host]:
        """Return a minority, or sometimes a majority, without the hosts that are stopped or lack a trainer."""
        simulation, now = self._simulation, self._simulation.now
        hosts = self._context.select_targets()
        if self._rng.random() < 0.25:
            hosts = simulation.list_other_hosts(hosts)
        excluded = self._log.select_hosts(now, now, "stop", "no trainer")
        return [host for host in hosts if host not in excluded]

    def _stop_hosts(self) -> Undo:
        hosts, stop = self._select_hosts(), self._rng.choice((Host.kill, Host.lose_power, Host.pause))
        for host in hosts:
            stop(host)
        return self._log_fault("stop", hosts, *(item for host in hosts for item in (host.resume, host.start)))

    def _cut_hosts(self) -> Undo:
        simulation, hosts = self._simulation, self._select_hosts()
        cut_id = simulation.partition(hosts, set(simulation.all_hosts).difference(hosts))
        return self._log_fault("partition", hosts, partial(simulation.heal_partition, cut_id))

    def _slow_link(self) -> Undo:
        simulation, hosts = self._simulation, self._context.select_site()
        port = simulation.network.site_ports[simulation.config.site_indexes[hosts[0].id]]

        def set_rate(rate_mbit: float) -> None:
            for link in (port.uplink, port.downlink):
                assert link is not None
                link.set_rate(rate_mbit)
            simulation.record_fault("network", f"{hosts[0].site} has {rate_mbit} Mbit/s")

        set_rate(SLOW_LINK_MBIT)
        return self._log_fault("slow link", hosts, partial(set_rate, LINK_MBIT))

    def _drop_trainers(self) -> Undo:
        hosts, workload = self._select_hosts(), self._simulation.workload

        def restart_hosts(hosts_without_trainer: list[Host]) -> None:
            workload.hosts_without_trainer = set(hosts_without_trainer)
            for host in hosts:
                host.kill()
                host.start()
            self._log_fault("stop", hosts)()

        restart_hosts(hosts)
        return self._log_fault("no trainer", hosts, partial(restart_hosts, []))

    def _shift_clocks(self) -> Undo:
        """The clocks stay wrong."""
        for host in (hosts := self._select_hosts()):
            host.set_wall_clock_offset(self._rng.choice((-1, 1)) * self._rng.uniform(300, 40_000))
        self._log_fault("clock", hosts)()
        return lambda: None

    def _pause_fleet(self) -> Undo:
        simulation = self._simulation

        def set_paused(is_paused: bool) -> None:
            versions = simulation.membership.versions
            self._commit_change(lambda: versions[-1].is_paused == is_paused, is_paused=is_paused)

        if self._log.select(simulation.now, simulation.now, "stop", "partition"):
            return lambda: None
        undo = self._log_fault("pause", simulation.hosts)
        set_paused(True)
        simulation.run_for(self._rng.uniform(0.2, 1.5) * self.checker.settle_seconds)
        set_paused(False)
        undo()
        return lambda: None

    def _remove_host(self) -> Undo:
        """The host keeps running."""
        simulation, now = self._simulation, self._simulation.now
        if len(simulation.hosts) > MIN_MEMBER_COUNT and not self._log.select(now, now):
            host = self._rng.choice(simulation.hosts)
            self._commit_change(lambda: not host.is_enrolled, removed=[host])
            if not host.is_enrolled:
                self._log_fault("removal", [host])
        return lambda: None
