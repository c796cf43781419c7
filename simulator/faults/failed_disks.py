"""Disks that fail as a whole under a process that keeps running."""

import errno

from hubfleet.ledger.record import parse_update_key
from hubfleet.store.round_store import compute_disk_timeout
from simulator import store
from simulator.faults import processes
from simulator.faults.context import FaultContext, Steps
from simulator.faults.disks import can_destroy_disk, restart_damaged_hosts
from simulator.faults.hardware import LASTING_PROBABILITY
from simulator.host import Host

HUNG_DISK_SECONDS = 1e9
GROUP_SIZE = 3
"""Two replicas of an update, and one peer for a new copy."""
REPLACEMENT_HEARTBEATS = 10
"""The 7.5 heartbeats of promise P3, and one transfer."""


def fail_disks(context: FaultContext) -> Steps:
    """Later the disks work again or are replaced by empty ones, or they stay failed until the heal."""
    failed = [host for host in context.select_targets() if _fail_disk(context, host)]
    yield context.draw_duration() + context.draw_duration()
    if context.rng.random() >= LASTING_PROBABILITY:
        yield from _repair_disks(context, failed)


def fail_disk_of_isolated_replica(context: FaultContext) -> Steps:
    """Updates stay deferred in a cut-off group. Without a further fault, the group must replace a failed copy."""
    fleet = context.fleet
    if len(fleet.hosts) < 2 * GROUP_SIZE:
        return
    group = [*dict.fromkeys(context.select_site() + context.sample_hosts(GROUP_SIZE))][:GROUP_SIZE]
    cut_id = fleet.partition(group, fleet.list_other_hosts(group))
    yield from processes.wait_until(context, lambda: _list_shared_updates(group))
    yield 3 * context.heartbeat
    failed, *others = context.rng.sample(group, GROUP_SIZE)
    paths = [path for path in _list_shared_updates(group) if failed.disk.files.read_durable(path)]
    is_checked = fleet.network.get_cut_ids() == [cut_id] and all(map(_can_hold_copies, group))
    if _fail_disk(context, failed):
        fault_time, settings = fleet.now, fleet.settings
        hang_seconds = compute_disk_timeout(settings) if failed.disk.extra_latency else 0.0
        yield hang_seconds + REPLACEMENT_HEARTBEATS * settings.heartbeat_interval
        if is_checked and fleet.last_fault_time == fault_time and all(map(_can_hold_copies, others)):
            for path in paths:
                if sum(bool(host.disk.files.read_durable(path)) for host in others) == 1:
                    fleet.scheduler.report_violation("P3", f"the copy of {path} on {failed} is not replaced")
        yield from _repair_disks(context, [failed])
    fleet.heal_partition(cut_id)


def _can_hold_copies(host: Host) -> bool:
    is_sound = host.is_healthy and host.is_intact and not host.has_lacked_space
    return is_sound and host.is_enrolled and host.has_joined and not host.peer.components.drain.is_active


def _list_shared_updates(group: list[Host]) -> list[str]:
    """Return the paths of the updates of which group has two copies, and that are open on each of its hosts."""
    if not all(host.is_running for host in group):
        return []
    prefix = store.get_update_path("")
    paths = [path for host in group for path in host.disk.files.get_files() if path.startswith(prefix)]
    return [
        path
        for path in dict.fromkeys(paths)
        if (key := parse_update_key(path.removeprefix(prefix)))
        and paths.count(path) == 2
        and all(host.ledger.settled.is_open(key) for host in group)
    ]


def _fail_disk(context: FaultContext, host: Host) -> bool:
    """Let every read and fsync return EIO, or every operation hang. Return whether the disk may be lost."""
    if host.has_hardware_fault or not can_destroy_disk(context.fleet, host):
        return False
    if context.rng.random() < 0.3:
        host.has_had_hardware_fault = True
        host.set_extra_disk_latency(HUNG_DISK_SECONDS)
    else:
        host.corrupt_reads(errno.EIO)
        host.fail_syncs(errno.EIO)
    return True


def _repair_disks(context: FaultContext, hosts: list[Host]) -> Steps:
    replaced = []
    for host in hosts:
        if context.rng.random() < 0.5 and can_destroy_disk(context.fleet, host):
            host.wipe_disk()
            replaced.append(host)
        host.repair_reads()
        host.repair_syncs()
        host.set_extra_disk_latency(0.0)
    yield from restart_damaged_hosts(context, replaced)
