"""Records what the network, the disks and the peers' statuses show during a scenario."""

from collections import Counter, defaultdict
from typing import NamedTuple

from hubfleet.runtime.buffers import Buffer
from hubfleet.views import StatusView
from simulator import store
from simulator.checkers.base import Checker
from simulator.host import Host
from simulator.simulation import Simulation
from simulator.traffic import record_transfers


class Plan(NamedTuple):
    """The roles that a majority of the peers report in their statuses."""

    coordinator: str | None
    hubs: frozenset[str]


class Observer(Checker):
    """Interrupts the scheduler at each stored model and each new round of a peer, so that triggers are exact."""

    name = "scenario"

    def __init__(self, simulation: Simulation) -> None:
        super().__init__(simulation)
        self.transfers = record_transfers(simulation)
        self.interrupts_on_transfer = False
        self.control_bytes: Counter[Host] = Counter()
        """By destination, the bytes of the frames without a payload from other sites."""
        self.last_store_times: dict[int, float] = {}
        """By round number, when a disk last stored any model for it."""
        self.plans: defaultdict[int, list[Plan]] = defaultdict(list)
        """By open round, the distinct plans whose hubs received payload from other sites."""
        self._sampled_transfer_count = 0
        self._status_plans: dict[Host, Plan] = {}
        simulation.network.taps.append(self._record_frame)
        simulation.durable_callbacks.append(self._record_model)
        simulation.monitor.checkers.append(self)

    def check_status(self, host: Host, status: StatusView) -> None:
        if status.state == "active":
            self._status_plans[host] = Plan(status.coordinator, frozenset(status.hubs))
        if status.round != host.reported_round_since_start:
            self.fleet.scheduler.interrupt()

    def check_new_round(self, round_number: int) -> None:
        self._status_plans.clear()

    def check_deadlines(self) -> None:
        transfers = self.transfers[self._sampled_transfer_count :]
        self._sampled_transfer_count = len(self.transfers)
        receivers = {transfer.destination.name for transfer in transfers if transfer.is_wan}
        plans = self.plans[self.history.latest_round + 1]
        for plan, peer_count in Counter(self._status_plans.values()).items():
            if peer_count >= self.fleet.quorum_size and plan.hubs & receivers and plan not in plans:
                plans.append(plan)
        self._status_plans.clear()

    def _record_frame(self, source_id: int, destination_id: int, header: bytes, payload: Buffer) -> None:
        fleet = self.fleet
        source, destination = fleet.all_hosts[source_id], fleet.all_hosts[destination_id]
        if len(payload):
            if self.interrupts_on_transfer:
                fleet.scheduler.interrupt()
        elif source.site != destination.site:
            self.control_bytes[destination] += len(header)

    def _record_model(self, host: Host, path: str) -> None:
        if key := store.parse_model_path(path):
            self.last_store_times[key[0]] = self.fleet.now
            self.fleet.scheduler.interrupt()
