"""`hubfleet start`: for a new fleet with absent peers, and by mistake for one that runs (rule S10)."""

from contextlib import suppress

from hubfleet.errors import HubfleetError
from hubfleet.peer.peer import Peer
from simulator.faults import processes
from simulator.faults.changes import disturb_change
from simulator.faults.context import FaultContext, Steps
from simulator.operator import send_start_order


def run_start_command(context: FaultContext) -> Steps:
    """With a majority re-imaged and the rest off, the order would found a second fleet, as it says it does."""

    fleet = context.fleet

    def confirm_order() -> bool:
        if fleet.has_lost_stores:
            return False
        # Peers that never started cannot replace founders that turn out to be damaged.
        fleet.has_lost_stores = not fleet.is_founded and any(host.may_find_damage for host in fleet.hosts)
        return True

    async def send_order(peer: Peer) -> None:
        fleet.start_orders.add(peer)
        with suppress(HubfleetError):
            await send_start_order(peer, confirm_order)
        fleet.start_orders.discard(peer)

    (via,) = context.sample_hosts(1)
    if via.is_responsive and via.peer not in fleet.start_orders:
        fleet.record_event("operator", f"runs start through {via}")
        via.loop.spawn_task(send_order(via.peer), "start")
        yield from disturb_change(context)


def found_without_minority(context: FaultContext) -> Steps:
    fleet = context.fleet
    absent = context.sample_hosts(context.rng.randint(1, len(fleet.hosts) - fleet.quorum_size))
    for host in absent:
        host.lose_power()
    for _ in range(3):
        if not fleet.is_founded:
            yield context.rng.uniform(0.0, 4 * context.heartbeat)
            yield from run_start_command(context)
    yield context.draw_duration()
    yield from processes.restart_hosts(context, absent)
