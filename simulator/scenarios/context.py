"""The state of one scenario while it runs."""

import math
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

from hubfleet.views import RoundView
from simulator.host import Host
from simulator.scenarios.observer import Observer
from simulator.simulation import Simulation
from simulator.traffic import Transfer
from simulator.violation import Violation

POLLS_PER_HEARTBEAT = 20
VIEW_TIMEOUT_SECONDS = 10.0


class Measurement(NamedTuple):
    label: str
    value: float
    operator: str
    limit: float
    is_passed: bool

    def __str__(self) -> str:
        return f"{self.label}: {self.value:.4g} (limit {self.operator} {self.limit:.4g})"

    @property
    def margin(self) -> float:
        """The distance to limit as a share of it: negative on a failure, and infinite for an exact result."""
        distance = abs(self.value - self.limit) / (abs(self.limit) or 1.0)
        if not self.is_passed:
            return -distance - 1e-9
        return distance if distance > 1e-9 and self.limit else math.inf


class Checkpoint(NamedTuple):
    time: float
    round: int
    """The latest committed round."""
    transfer_count: int
    control_bytes: Counter[Host]


@dataclass(frozen=True)
class Relative:
    """A round number: offset after the round that was the latest at the Mark named mark."""

    offset: int = 0
    mark: str = "mark"


RoundNumber = int | Relative


class Context:
    def __init__(self, simulation: Simulation) -> None:
        self.simulation = simulation
        self.history = simulation.history
        self.observer = Observer(simulation)
        self.variables: dict[str, list[Host]] = {}
        self.checkpoints: dict[str, Checkpoint] = {}
        self.cut_ids: list[int] = []
        self.measurements: list[Measurement] = []
        self.set_checkpoint("start")
        self.set_checkpoint("mark")

    def set_checkpoint(self, name: str) -> None:
        observer = self.observer
        self.checkpoints[name] = Checkpoint(
            self.simulation.now,
            self.history.latest_round,
            len(observer.transfers),
            observer.control_bytes.copy(),
        )

    def list_transfers(self, since: str, until: str | None = None) -> list[Transfer]:
        end = self.checkpoints[until].transfer_count if until else None
        return self.observer.transfers[self.checkpoints[since].transfer_count : end]

    def resolve_round(self, round_number: RoundNumber) -> int:
        if isinstance(round_number, Relative):
            return self.checkpoints[round_number.mark].round + round_number.offset
        return round_number

    def get_view(self, round_number: RoundNumber) -> RoundView:
        """Return the record of a committed round. This may advance time until a peer has served it."""
        number, views = self.resolve_round(round_number), self.history.views
        self.wait_until(lambda: number in views, VIEW_TIMEOUT_SECONDS, f"the record of round {number}")
        return views[number]

    def list_views(self, first: RoundNumber, last: RoundNumber | None) -> list[RoundView]:
        """Return the records of the rounds first to last, which defaults to the latest."""
        last_number = self.history.latest_round if last is None else self.resolve_round(last)
        return [self.get_view(number) for number in range(self.resolve_round(first), last_number + 1)]

    def poll(self, predicate: Callable[[], object], timeout: float, follows_traffic: bool = False) -> float:
        """Return the seconds until predicate holds, or infinity after timeout.

        With follows_traffic, predicate is also evaluated at each transfer, before that has used any link time.
        """
        simulation = self.simulation
        self.observer.interrupts_on_transfer = follows_traffic
        start_time, interval = simulation.now, simulation.settings.heartbeat_interval / POLLS_PER_HEARTBEAT
        while not predicate():
            if simulation.now >= start_time + timeout:
                return math.inf
            simulation.advance_time(min(start_time + timeout, simulation.now + interval))
        return simulation.now - start_time

    def wait_until(
        self, predicate: Callable[[], object], timeout: float, description: str, follows_traffic: bool = True
    ) -> None:
        if self.poll(predicate, timeout, follows_traffic) == math.inf:
            raise Violation("timeout", f"waited {timeout:g} s for {description}", self.simulation.now)

    def record_measurement(self, measurement: Measurement) -> None:
        self.measurements.append(measurement)
        self.simulation.write_line("scenario", f"{'ok' if measurement.is_passed else 'FAILED'} {measurement}")
