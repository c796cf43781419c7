"""With --acknowledgement remote, an update is on disks of two sites before it is acknowledged.

ExactlyOnceChecker then requires its inclusion, whichever one site is destroyed.
"""

from collections import defaultdict

from simulator import store
from simulator.checkers.base import Checker
from simulator.fleet import Fleet
from simulator.host import Host


class RemoteCopyChecker(Checker):
    name = "remote copy"

    def __init__(self, fleet: Fleet) -> None:
        super().__init__(fleet)
        self._replicas: defaultdict[str, set[Host]] = defaultdict(set)
        fleet.durable_callbacks.append(self._note_copy)

    def _note_copy(self, host: Host, path: str) -> None:
        if path.startswith(store.get_update_path("")):
            self._replicas[path].add(host)

    def check_acknowledgement(self, host: Host, base_round: int, update_id: str) -> None:
        """The setting and the sites are those of the roster that host knows. A settled update needs no copy."""
        ledger = host.ledger
        if ledger.roster.settings.has_remote_acknowledgement and ledger.settled.is_open(
            (host.id, base_round)
        ):
            replicas = self._replicas[store.get_update_path(update_id)]
            sites = {ledger.roster.all_by_id.get(item.id, item.member).site for item in replicas}
            if len(sites) < 2:
                self.report_violation(
                    f"{host} acknowledges {update_id}, which is stored only in sites {sites}"
                )
