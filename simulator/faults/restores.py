"""An operator's mistakes with files: restored backups, re-imaged boxes, and writes to the stable path."""

from collections.abc import Callable
from functools import partial

from simulator import store
from simulator.backup import Backup, RestoreMethod
from simulator.faults import processes
from simulator.faults.context import FaultContext, Steps
from simulator.faults.disks import can_destroy_disk, restart_damaged_hosts
from simulator.fleet import Fleet
from simulator.host import Host

RESTORE_METHODS: tuple[RestoreMethod, ...] = ("copy", "move", "overwrite", "merge")


def restore_backups(context: FaultContext) -> Steps:
    """Back hosts up by copy or by hard links. Later, put back everything, the state file or any one file."""
    restores = {host: _prepare_restore(context, host) for host in context.select_targets()}
    yield context.draw_duration()
    yield from _erase_stores(context, restores)


def reimage_hosts(context: FaultContext) -> Steps:
    restores = {host: host.restore_unused_bundle for host in context.select_targets()}
    yield from _erase_stores(context, restores)


def move_store(context: FaultContext) -> Steps:
    """Move a store to a new disk. Later, restore a second copy from the time of the move."""
    host = context.select_targets()[0]
    if can_destroy_disk(context.fleet, host):
        host.kill()
        restore = partial(host.restore_backup, host.create_backup(), "copy")
        yield from _erase_stores(context, {host: restore})
        yield from processes.restart_hosts(context, [host])
        yield context.draw_duration()
        yield from _erase_stores(context, {host: restore})


def return_original_store(context: FaultContext) -> Steps:
    """Move a data directory away, run on a copy, and later move the original back."""
    host = context.select_targets()[0]
    if can_destroy_disk(context.fleet, host):
        original = host.create_backup(uses_hard_links=True)
        yield from _erase_stores(context, {host: partial(host.restore_backup, original, "copy")})
        yield 3 * context.round_time + context.draw_duration()
        yield from _erase_stores(context, {host: partial(host.restore_backup, original, "move")})


def erase_majority(context: FaultContext) -> Steps:
    """Restore or re-image enough hosts for a second quorum, while all that know of the later rounds are off.

    No quorum of intact stores may be left. The fleet may then stall for good, but it must not fork.
    """
    fleet, rng = context.fleet, context.rng
    hosts = context.sample_hosts(len(fleet.hosts))
    absent_count = rng.randint(0, len(hosts) - fleet.quorum_size)
    erased_count = rng.randint(fleet.quorum_size, len(hosts) - 1) - absent_count
    absent, erased = hosts[:absent_count], hosts[absent_count : absent_count + erased_count]
    reimaged_share = rng.choice((0.0, 0.5, 1.0))
    restores = {
        host: host.restore_unused_bundle if rng.random() < reimaged_share else _prepare_restore(context, host)
        for host in erased
    }
    for host in absent:
        host.lose_power()
    target_round = fleet.history.latest_round + rng.randint(0, 2)
    yield from processes.wait_until(context, lambda: fleet.history.latest_round >= target_round)
    witnesses = fleet.list_other_hosts([*absent, *erased])
    for host in witnesses:
        host.lose_power()
    yield from _erase_stores(context, restores, is_unlimited=True)
    yield from processes.restart_hosts(context, absent)
    yield 10 * context.heartbeat + context.draw_duration()
    yield from processes.restart_hosts(context, witnesses)


def overwrite_stable_path(context: FaultContext) -> Steps:
    """Copy an older model, or part of one, onto the published file of running or stopped peers."""
    fleet, rng = context.fleet, context.rng
    targets = rng.choice((fleet.hosts, context.select_targets()))
    model = rng.choice(list(fleet.history.models.values()))
    stopped = targets if rng.random() < 0.3 else []
    for host in stopped:
        host.kill()
    for host in targets:
        host.overwrite_stable_path(rng.choice((model, model[: len(model) // 2])))
    yield from processes.restart_hosts(context, stopped)


def _prepare_restore(context: FaultContext, host: Host) -> Callable[[], None]:
    """Back host up now, and return the function that restores it."""
    rng = context.rng
    backup: Backup = host.create_backup(uses_hard_links=rng.random() < 0.6)
    method, paths = rng.choice(RESTORE_METHODS), None
    if method in ("overwrite", "merge") and store.STATE_PATH in backup.inodes:
        paths = rng.choice((None, [store.STATE_PATH], [rng.choice(list(backup.inodes))]))
    return partial(host.restore_backup, backup, method, paths)


def _erase_stores(
    context: FaultContext, restores: dict[Host, Callable[[], None]], is_unlimited: bool = False
) -> Steps:
    fleet, erased = context.fleet, []
    for host, restore in restores.items():
        is_tolerated = can_destroy_disk(fleet, host)
        if (is_tolerated or is_unlimited) and _has_other_founder(fleet, host):
            fleet.has_lost_stores |= not is_tolerated
            restore()
            erased.append(host)
    yield from restart_damaged_hosts(context, erased)


def _has_other_founder(fleet: Fleet, host: Host) -> bool:
    """Within the bootstrap window, nothing tells a re-imaged first roster from a new fleet (rule S10)."""
    founders = fleet.membership.versions[0].hosts
    return not fleet.is_founded or any(
        other is not host and other.is_intact and other.has_joined for other in founders
    )
