"""P4: a peer never adopts a lower round, and reaches the latest one within 60 s of reconnecting."""

from hubfleet.views import StatusView
from simulator.checkers.base import Checker
from simulator.fleet import Fleet
from simulator.host import Host

CATCH_UP_TIMEOUT_SECONDS = 60.0


class CatchUpChecker(Checker):
    name = "P4"

    def __init__(self, fleet: Fleet) -> None:
        super().__init__(fleet)
        self.timeouts: dict[Host, float] = {}
        """Replaces CATCH_UP_TIMEOUT_SECONDS for a host whose downlink is outside the conditions of the promise."""

    def check_status(self, host: Host, status: StatusView) -> None:
        if status.round is not None and status.round < host.reported_round:
            self.report_violation(f"{host} reports round {status.round} after round {host.reported_round}")
        if status.round not in (None, host.reported_round_since_start) and self._is_due(host):
            # A deadline that passed between two samples shows only now.
            self._check_deadline(host, host.reported_round_since_start)

    def check_deadlines(self) -> None:
        for host in self.fleet.hosts:
            if self._is_due(host):
                # Damage that a running peer finds late starts a new recovery, so the last report counts for it.
                self._check_deadline(
                    host, host.get_status().round if host.is_intact else host.reported_round_since_start
                )

    def _is_due(self, host: Host) -> bool:
        connectivity = self.fleet.connectivity
        since = max(connectivity.majority_since, connectivity.connected_since[host.id])
        return since <= self.fleet.now - self.timeouts.get(host, CATCH_UP_TIMEOUT_SECONDS)

    def _check_deadline(self, host: Host, held_round: int | None) -> None:
        """A peer connected to a majority for the last 60 s must report what was saved before those 60 s."""
        timeout = self.timeouts.get(host, CATCH_UP_TIMEOUT_SECONDS)
        expected_round = self.history.get_latest_round_at(self.fleet.now - timeout)
        if held_round is None or held_round < expected_round:
            since = self.fleet.connectivity.connected_since[host.id]
            self.report_violation(
                f"{host}, connected since {since:.3f} s, lacks round {expected_round}: {host.get_status()}"
            )
