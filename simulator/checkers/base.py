"""The events that a checker can observe."""

from hubfleet.runtime.buffers import Buffer
from hubfleet.views import RoundView, StatusView
from simulator.fleet import Fleet
from simulator.host import Host


class Checker:
    name: str

    def __init__(self, fleet: Fleet) -> None:
        self.fleet = fleet
        self.history = fleet.history

    def report_violation(self, message: str) -> None:
        self.fleet.scheduler.report_violation(self.name, message)

    def check_status(self, host: Host, status: StatusView) -> None:
        """Called for each new round of host and once per heartbeat, before host.reported_round is set."""

    def check_new_round(self, round_number: int) -> None:
        """Called at the instant when round_number is first reported by any peer."""

    def check_round_view(self, host: Host, view: RoundView) -> None:
        """Called for each result of get_round, before it is added to history.views."""

    def check_deadlines(self) -> None:
        """Called once per heartbeat."""

    def check_model(self, host: Host, view: RoundView, model: Buffer) -> None:
        """Called by the final audit for each round in order, from round 0."""

    def list_pending_conditions(self) -> list[str]:
        """Return what must still happen before the healed phase may end."""
        return []
