"""The server's learning rate and momentum, from the settings and the observed models of one tensor."""

from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from hubfleet.views import RoundView
from simulator.fleet import Fleet

Values = NDArray[np.float64]


class ServerStepModel:
    def __init__(self, fleet: Fleet, report_violation: Callable[[str], None]) -> None:
        self._fleet = fleet
        self._report_violation = report_violation
        self._last: tuple[int, Values, Values] | None = None
        """The round of the last change, with the tensor before and after it."""

    def _may_be_lost(self, round_number: int) -> bool:
        """A quorum stores a change before its commit, or just after it if that round turns the momentum on."""
        fleet = self._fleet
        return not fleet.membership.get_version(round_number).settings.server_momentum or any(
            host.damage_count
            or host.has_lacked_space
            or host.has_had_hardware_fault
            or (host.was_enrolled and host.id >= fleet.config.peer_count)
            for host in fleet.all_hosts
        )

    def compute_change(
        self, view: RoundView, previous: Values, weights: Values, mean: Values, magnitude: Values
    ) -> tuple[Values, Values]:
        """Return the expected change, and the magnitude of its terms. Call it for each round in order."""
        settings = self._fleet.membership.get_version(view.round).settings
        rate, momentum = settings.server_learning_rate or 1.0, settings.server_momentum or 0.0
        last = self._last if momentum and not (view.is_replaced or view.is_recovered) else None
        self._last = (view.round, previous, weights) if view.updates else last
        if not view.updates:
            return mean, magnitude
        expected = rate, momentum, last[0] if last and not view.is_momentum_lost else None
        if (view.server_learning_rate, view.server_momentum, view.momentum_round) != expected:
            self._report_violation(f"round {view.round} does not have the server step {expected}")
        if last and view.is_momentum_lost and not self._may_be_lost(last[0]):
            self._report_violation(
                f"round {view.round} has lost the change of round {last[0]}, with intact disks"
            )
        if last is None or view.is_momentum_lost:
            return rate * mean, max(1.0, rate) * magnitude
        _, before, after = last
        return rate * mean + momentum * (after - before), max(1.0, rate) * magnitude + np.abs(
            before
        ) + np.abs(after)
