"""P4: a peer never adopts a lower round, and reaches the latest one within 60 s of reconnecting."""

from hubfleet.peer.views import StatusView
from simulator.checkers.base import Checker
from simulator.host import Host

CATCH_UP_TIMEOUT_SECONDS = 60.0


class CatchUpChecker(Checker):
    name = "P4"

    def check_status(self, host: Host, status: StatusView) -> None:
        if status.round is not None and status.round < host.reported_round:
            self.report_violation(f"{host} reports round {status.round} after round {host.reported_round}")

    def check_deadlines(self) -> None:
        """A peer connected to a majority for the last 60 s must report what was saved before those 60 s."""
        connectivity = self.fleet.connectivity
        window_start = self.fleet.now - CATCH_UP_TIMEOUT_SECONDS
        if connectivity.majority_since > window_start:
            return
        expected_round = self.history.get_latest_round_at(window_start)
        for host in self.fleet.hosts:
            since = connectivity.connected_since[host.id]
            if since > window_start:
                continue
            status = host.get_status()
            # Damage that a running peer finds late starts a new recovery, so the last report counts for it.
            held_round = status.round if host.is_intact else host.reported_round_since_start
            if held_round is None or held_round < expected_round:
                self.report_violation(
                    f"{host}, connected since {since:.3f} s, lacks round {expected_round}: {status}"
                )
