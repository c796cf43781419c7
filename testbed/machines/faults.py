"""The scheduled faults of one machine. Each runner applies a fault to those of its targets that it runs."""

import random
import threading
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

from hubfleet import Client
from hubfleet.api.schema import Status
from hubfleet.errors import ConfigurationError, UnavailableError
from hubfleet.provisioning.inventory import InventoryRow
from testbed.machines.record import EventWriter, FaultEnded, FaultStarted
from testbed.network.provider import NetworkProvider
from testbed.processes import PeerProcesses
from testbed.scenario import Fault, Scenario
from testbed.targets import (
    PLAN_TARGETS,
    SEEDED_TARGETS,
    STATUS_TIMEOUT_SECONDS,
    select_plan_peers,
    select_seeded_peers,
)

POLL_SECONDS = 0.02
_TARGETS_BY_ACTION = {
    **dict.fromkeys(("kill", "pause", "starve"), (*PLAN_TARGETS, *SEEDED_TARGETS)),
    **dict.fromkeys(("throttle", "partition"), ("sites",)),
}


def validate_scenario(scenario: Scenario) -> None:
    """Raise ConfigurationError for what needs one process that controls the whole fleet."""
    if scenario.load.kind != "trainer" or scenario.random_faults:
        raise ConfigurationError('separate machines need load.kind = "trainer", and no [random_faults]')
    for index, fault in enumerate(scenario.faults):
        if fault.target not in _TARGETS_BY_ACTION.get(fault.action, ()):
            raise ConfigurationError(
                f"faults.{index}: separate machines cannot apply the action {fault.action!r} "
                f"to the target {fault.target!r}"
            )
        phases = ("open", "collect") if fault.target in PLAN_TARGETS else ("open",)
        if fault.round is None or fault.phase not in phases or fault.shape != "sides":
            raise ConfigurationError(
                f"faults.{index} must have a round, a phase from {phases} and no shape on separate machines"
            )


class LocalFaults:
    """Runners do not communicate, so a fault that misses its round does not move to the next."""

    def __init__(
        self,
        scenario: Scenario,
        rows: Sequence[InventoryRow],
        share: Mapping[str, Path],
        network: NetworkProvider,
        processes: PeerProcesses,
        writer: EventWriter,
        get_latest_round: Callable[[], int],
    ) -> None:
        self._scenario, self._site_by_peer = scenario, {row.name: row.site for row in rows}
        self._share, self._network, self._processes, self._writer = share, network, processes, writer
        self._get_latest_round = get_latest_round
        self._killed_peers: set[str] = set()
        self._lock = threading.Lock()
        """Keeps _killed_peers consistent with the running processes."""

    def list_exited_peers(self) -> set[str]:
        """Return the peers that do not run, although no fault has killed them."""
        with self._lock:
            return set(self._share).difference(self._processes.list_running(), self._killed_peers)

    def run_fault(self, index: int) -> None:
        """Block until the fault of the scenario with that index is over, or has no target on this machine."""
        fault = self._scenario.faults[index]
        names, held_update_count = self._wait_for_targets(index, fault)
        if not names:
            return
        time.sleep(fault.delay)
        end_time, last_round = time.monotonic() + fault.duration, fault.round - 1 + fault.duration_round_count

        def is_over() -> bool:
            return time.monotonic() >= end_time and self._get_latest_round() >= last_round

        flap_interval = fault.flap_interval if fault.action == "partition" else None
        while True:
            with self._apply_action(fault, names):
                self._writer.write(FaultStarted(index, names, held_update_count))
                time.sleep(flap_interval or 0)
                while not flap_interval and not is_over():
                    self._wait_one_period(fault, names)
                self._writer.write(FaultEnded(index))
            time.sleep(flap_interval or 0)
            if is_over():
                return

    def _wait_one_period(self, fault: Fault, names: list[str]) -> None:
        if fault.action != "starve":
            time.sleep(POLL_SECONDS)
            return
        period = fault.flap_interval or 1.0
        self._processes.pause(*names)
        time.sleep((1 - fault.factor) * period)
        self._processes.resume(*names)
        time.sleep(fault.factor * period)

    @contextmanager
    def _apply_action(self, fault: Fault, names: list[str]) -> Iterator[None]:
        processes, sites = self._processes, {self._site_by_peer[name] for name in names}
        match fault.action:
            case "kill":
                with self._lock:
                    processes.kill(*names)
                    self._killed_peers.update(names)
                yield
                with self._lock:
                    processes.start(*names)
                    self._killed_peers.difference_update(names)
            case "pause":
                processes.pause(*names)
                yield
                processes.resume(*names)
            case "throttle":
                for site in sites:
                    self._network.scale_link(site, fault.factor)
                yield
                for site in sites:
                    self._network.scale_link(site, 1.0)
            case "partition":
                self._network.set_links_connected(sites, False)
                yield
                self._network.set_links_connected(sites, True)
            case _:
                yield

    def _wait_for_targets(self, index: int, fault: Fault) -> tuple[list[str], int | None]:
        """Return the peers on which this machine acts, and the updates that the busiest of them holds."""
        while self._get_latest_round() < fault.round - 1:
            time.sleep(POLL_SECONDS)
        if fault.target in PLAN_TARGETS:
            return self._wait_for_plan_targets(fault)
        rng = random.Random(f"{self._scenario.seed} {index}")
        names = select_seeded_peers(fault, self._site_by_peer, rng)
        if fault.action not in ("throttle", "partition"):
            return [name for name in names if name in self._share], None
        sites = {self._site_by_peer[name] for name in names}
        modem_sites = {site for site in sites if self._network.read_byte_count(site)}
        return [name for name in names if self._site_by_peer[name] in modem_sites], None

    def _wait_for_plan_targets(self, fault: Fault) -> tuple[list[str], int | None]:
        """Only the first plan of the round counts, or this runner would also kill the successor of a killed hub."""
        targets: list[str] = []
        min_count = fault.min_held_update_count if fault.phase == "collect" else 0
        while self._get_latest_round() == fault.round - 1:
            if not targets and (plan := self._fetch_status(fault, random.choice(list(self._share)))):
                targets = select_plan_peers(fault.target, plan)
            names = [name for name in targets if name in self._share]
            counts = [
                status.held_update_count
                for status in (self._fetch_status(fault, name) for name in names)
                if status and status.peer in select_plan_peers(fault.target, status)
            ]
            if counts and max(counts) >= min_count:
                return names, max(counts)
            time.sleep(POLL_SECONDS)
        return [], None

    def _fetch_status(self, fault: Fault, name: str) -> Status | None:
        """Return the status of a peer for which the round of fault is open."""
        with suppress(UnavailableError):
            status = Client.from_peer_directory(self._share[name], STATUS_TIMEOUT_SECONDS).get_status()
            if status.round == fault.round - 1:
                return status
        return None
