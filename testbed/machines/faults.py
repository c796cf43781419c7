"""The scheduled faults of one machine. Each runner applies a fault to those of its targets that it runs."""

import random
import time
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

from hubfleet import Client
from hubfleet.api.schema import Status
from hubfleet.errors import ConfigurationError, UnavailableError
from testbed.machines.record import EventWriter, FaultEnded, FaultStarted
from testbed.processes import PeerProcesses
from testbed.scenario import Fault, Scenario
from testbed.targets import PLAN_TARGETS, STATUS_TIMEOUT_SECONDS, select_plan_peers


def validate_scenario(scenario: Scenario) -> None:
    """Raise ConfigurationError for what needs one process that controls the whole fleet."""
    if scenario.load.kind != "trainer" or scenario.random_faults:
        raise ConfigurationError('separate machines need load.kind = "trainer", and no [random_faults]')
    for index, fault in enumerate(scenario.faults):
        is_supported = fault.action in ("kill", "pause") and fault.target in PLAN_TARGETS
        if not is_supported or fault.round is None or fault.phase != "collect" or fault.delay:
            raise ConfigurationError(
                f'faults.{index} must have the action "kill" or "pause", a target from {PLAN_TARGETS}, '
                'a round, the phase "collect" and no delay on separate machines'
            )


class LocalFault:
    """Runners do not communicate, so a fault that misses its round does not move to the next."""

    def __init__(
        self, index: int, fault: Fault, share: Mapping[str, Path], group: PeerProcesses, writer: EventWriter
    ) -> None:
        self._index, self._fault, self._group, self._writer = index, fault, group, writer
        self._share = share
        self._start_time: float | None = None
        self._targets: list[str] = []
        """From the first plan of the round, or this runner would also kill the successor of a killed hub."""
        self.peers: list[str] = []
        """The local peers on which the fault is in force."""

    def advance(self, latest_round: int) -> None:
        fault = self._fault
        if self._start_time is None:
            if latest_round == fault.round - 1:
                self._start_if_due()
        elif (
            self.peers
            and time.monotonic() >= self._start_time + fault.duration
            and latest_round + 1 - fault.round >= fault.duration_round_count
        ):
            self._writer.write(FaultEnded(self._index))
            (self._group.start if fault.action == "kill" else self._group.resume)(*self.peers)
            self.peers = []

    def _start_if_due(self) -> None:
        fault, group = self._fault, self._group
        if not self._targets:
            plan = self._fetch_status(random.choice(list(self._share)))
            self._targets = select_plan_peers(fault.target, plan) if plan else []
        names = [name for name in self._targets if name in self._share]
        statuses = [
            status
            for status in map(self._fetch_status, names)
            if status and status.peer in select_plan_peers(fault.target, status)
        ]
        held_update_count = max((status.held_update_count for status in statuses), default=0)
        if held_update_count >= fault.min_held_update_count:
            (group.kill if fault.action == "kill" else group.pause)(*names)
            self.peers, self._start_time = names, time.monotonic()
            self._writer.write(FaultStarted(self._index, names, held_update_count))

    def _fetch_status(self, name: str) -> Status | None:
        """Return the status of a peer for which the fault's round is open."""
        with suppress(UnavailableError):
            client = Client.from_peer_directory(self._share[name], STATUS_TIMEOUT_SECONDS)
            status = client.get_status()
            if status.round == self._fault.round - 1:
                return status
        return None
