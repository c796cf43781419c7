"""Rule S7: a wiped or restored peer is fenced, and an ordinary reboot never is."""

from hubfleet.views import StatusView
from simulator.checkers.base import Checker
from simulator.host import Host


class FencingChecker(Checker):
    name = "fencing"

    def check_status(self, host: Host, status: StatusView) -> None:
        if host.is_intact and status.fence_reason is not None:
            self.report_violation(f"{host} is fenced with an undamaged store: {status.fence_reason}")
        if _is_active_voter(status) and (status.round or 0) <= host.erased_round:
            self.report_violation(
                f"{host} is a voter at round {status.round}, although it may have voted in round "
                f"{host.erased_round + 1} before it lost its store"
            )

    def list_pending_conditions(self) -> list[str]:
        statuses = [host.get_status() for host in self.fleet.hosts]
        return [
            f"fencing: {status.peer} is not an active voter: {status}"
            for status in statuses
            if not _is_active_voter(status) or status.fence_reason or status.storage_error
        ]


def _is_active_voter(status: StatusView) -> bool:
    return status.state == "active" and status.is_voter
