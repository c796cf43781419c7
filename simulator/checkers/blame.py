"""No peer is named as faulty unless its reads, its files or its arithmetic have gone wrong."""

from hubfleet.views import StatusView
from simulator.checkers.base import Checker
from simulator.host import Host


class BlameChecker(Checker):
    name = "blame"

    def check_status(self, host: Host, status: StatusView) -> None:
        for peer_id in host.peer.components.context.faults.list_faulty_peers():
            named = self.fleet.all_hosts[peer_id]
            if not (named.has_had_hardware_fault or named.damage_count):
                self.report_violation(f"{host} names {named} as faulty, which has had no such fault")
