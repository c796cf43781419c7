"""Rule S10: `hubfleet start` for a new fleet and by mistake, wrong wall clocks, and a re-imaged first roster."""

from contextlib import suppress

from hubfleet.errors import HubfleetError
from hubfleet.peer.peer import Peer
from simulator.faults import processes
from simulator.faults.changes import disturb_change
from simulator.faults.context import FaultContext, Steps
from simulator.faults.disks import restart_damaged_hosts
from simulator.operator import send_start_order

HOUR_SECONDS = 3600.0
EXPIRED_OFFSET_HOURS = (-50 * 8760, -72, 24.01, 8760)
"""Offsets with which a wall clock is outside the bootstrap window for a whole run."""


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


def bootstrap_without_minority(context: FaultContext) -> Steps:
    fleet = context.fleet
    absent = context.sample_hosts(context.rng.randint(1, len(fleet.hosts) - fleet.quorum_size))
    for host in absent:
        host.lose_power()
    yield from _repeat_start_command(context)
    yield context.draw_duration()
    yield from processes.restart_hosts(context, absent)


def bootstrap_after_window(context: FaultContext) -> Steps:
    """A new fleet starts late, with a wrong clock, or with an empty data directory on every host."""
    fleet, rng = context.fleet, context.rng
    if rng.random() < 0.3:
        for host in fleet.hosts:
            host.wipe_disk()
        yield from processes.restart_hosts(context, fleet.hosts)
    else:
        for host in rng.choice((fleet.hosts, context.sample_hosts(1))):
            host.set_wall_clock_offset(rng.choice(EXPIRED_OFFSET_HOURS) * HOUR_SECONDS)
    yield context.draw_duration()
    yield from _repeat_start_command(context)


def shift_wall_clocks(context: FaultContext) -> Steps:
    """A clock never returns into the bootstrap window, which the guarantees exclude for re-imaged founders."""
    for host in context.select_targets():
        host.set_wall_clock_offset(context.rng.choice(EXPIRED_OFFSET_HOURS) * HOUR_SECONDS)
        yield context.rng.uniform(0.0, context.heartbeat)


def reimage_first_roster(context: FaultContext) -> Steps:
    """Re-image every founder while the later members are off. All clocks but one may be reset to the creation.

    The fleet may then stall for good, but it must not be founded again.
    """
    fleet, rng = context.fleet, context.rng
    if not fleet.is_founded:
        return
    founders = list(fleet.membership.versions[0].hosts)
    later_members, late_host = fleet.list_other_hosts(founders), rng.choice(founders)
    fleet.has_lost_stores, reset_share = True, rng.choice((0.0, 1.0))
    for host in later_members:
        host.lose_power()
    for host in founders:
        is_reset = host is not late_host and rng.random() < reset_share
        host.set_wall_clock_offset(0.0 if is_reset else rng.choice(EXPIRED_OFFSET_HOURS) * HOUR_SECONDS)
        host.restore_unused_bundle()
    yield from restart_damaged_hosts(context, founders)
    yield 10 * context.heartbeat + context.draw_duration()
    yield from processes.restart_hosts(context, later_members)


def _repeat_start_command(context: FaultContext) -> Steps:
    for _ in range(3):
        if not context.fleet.is_founded:
            yield context.rng.uniform(0.0, 4 * context.heartbeat)
            yield from run_start_command(context)
