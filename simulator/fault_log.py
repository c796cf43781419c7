"""The faults that a monitoring run has injected, against which its statements are checked."""

import math
from dataclasses import dataclass
from typing import Literal, TypeAlias

from simulator.host import Host

FaultKind: TypeAlias = Literal["stop", "partition", "slow link", "no trainer", "clock", "pause", "removal"]
DISCONNECTIONS: tuple[FaultKind, ...] = ("stop", "partition", "removal")


@dataclass
class LoggedFault:
    kind: FaultKind
    hosts: frozenset[Host]
    """Of a partition, one side."""
    start_time: float
    end_time: float = math.inf


class FaultLog(list[LoggedFault]):
    def select(self, start_time: float, end_time: float, *kinds: FaultKind) -> list[LoggedFault]:
        """Return the faults of kinds, by default of all, that were in effect at some time of the interval."""
        return [
            fault
            for fault in self
            if fault.start_time <= end_time
            and fault.end_time >= start_time
            and fault.kind in (kinds or [fault.kind])
        ]

    def select_hosts(self, start_time: float, end_time: float, *kinds: FaultKind) -> set[Host]:
        return {host for fault in self.select(start_time, end_time, *kinds) for host in fault.hosts}

    def list_transitions(self, *kinds: FaultKind) -> list[float]:
        """Return the times at which the faults of kinds have started or ended."""
        faults = self.select(-math.inf, math.inf, *kinds)
        return [time for fault in faults for time in (fault.start_time, fault.end_time) if time < math.inf]

    def is_connected(self, first: Host, second: Host, time: float) -> bool:
        for fault in self.select(time, time, *DISCONNECTIONS):
            count = (first in fault.hosts) + (second in fault.hosts)
            if count == 1 or (count and fault.kind != "partition"):
                return False
        return True
