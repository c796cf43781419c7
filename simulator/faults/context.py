"""What the faults of one run share: the fleet, and the random choice of targets and durations."""

from collections.abc import Callable, Iterator
from typing import TypeAlias

from simulator.fleet import Fleet
from simulator.host import Host

Steps: TypeAlias = Iterator[float]


class FaultContext:
    def __init__(self, fleet: Fleet, purpose: str = "faults") -> None:
        self.fleet = fleet
        self.rng = fleet.create_rng(purpose)
        self.is_active = True
        """Once False, no fault may change the fleet any more."""
        self.heartbeat = fleet.settings.heartbeat_interval
        self.round_time = max(fleet.settings.round_period, 2 * fleet.config.training_time, 3 * self.heartbeat)
        """The approximate duration of a fault-free round."""

    def draw_duration(self) -> float:
        """Return a time below the failure timeout, around it, or of several rounds."""
        ranges = (
            (0.01 * self.heartbeat, self.heartbeat),
            (2 * self.heartbeat, 5 * self.heartbeat),
            (5 * self.heartbeat, 15 * self.heartbeat),
            (self.round_time, 5 * self.round_time),
        )
        return self.rng.uniform(*self.rng.choice(ranges))

    def sample_hosts(self, count: int) -> list[Host]:
        return self.rng.sample(self.fleet.hosts, count)

    def select_site(self) -> list[Host]:
        site = self.rng.choice(self.fleet.hosts).site
        return [host for host in self.fleet.hosts if host.site == site]

    def select_by_role(self, role: str) -> list[Host]:
        """Return one host with role, or any host if none has it."""
        return [self.rng.choice(self.fleet.find_hosts_with_role(role) or self.fleet.hosts)]

    def select_targets(self) -> list[Host]:
        fleet = self.fleet
        largest_minority = len(fleet.hosts) - fleet.quorum_size
        selectors: dict[str, Callable[[], list[Host]]] = {
            "any peer": lambda: self.sample_hosts(1),
            "the coordinator": lambda: self.select_by_role("coordinator"),
            "a hub": lambda: self.select_by_role("hub"),
            "every hub": lambda: fleet.find_hosts_with_role("hub") or self.sample_hosts(1),
            "a relay": lambda: self.select_by_role("relay"),
            "a site": self.select_site,
            "a minority": lambda: self.sample_hosts(self.rng.randint(1, largest_minority)),
            "the largest minority": lambda: self.sample_hosts(largest_minority),
        }
        description = self.rng.choice(list(selectors))
        targets = selectors[description]()
        fleet.record_event("fault", f"targets {description}: {targets}")
        return targets


Fault: TypeAlias = Callable[[FaultContext], Steps]
