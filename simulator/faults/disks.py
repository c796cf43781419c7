"""Full, slow, wiped and corrupted disks, within the budget that the design assumes."""

from simulator import store
from simulator.faults.context import FaultContext, Steps
from simulator.filesystem import FileSystem
from simulator.fleet import Fleet
from simulator.host import Host


def list_intact_survivors(fleet: Fleet, targets: list[Host]) -> list[list[FileSystem]] | None:
    """Return the intact stores of each possible roster without targets, or None if those of one are no quorum.

    A host that is still fenced, or that has a flipped bit on its disk, is not intact, and one that has not
    joined is part of no quorum. The rosters are the current one, each that a pending change would
    install, and one that few peers know to be over.
    """
    membership, is_founded, groups = fleet.membership, fleet.is_founded or bool(fleet.start_orders), []
    for roster in (membership.get_version(fleet.history.latest_round), *membership.list_possible_versions()):
        others = [
            item.disk.files
            for item in roster.hosts
            if item not in targets and item.is_intact and (item.has_joined or not is_founded)
        ]
        if len(others) < roster.quorum_size:
            return None
        groups.append(others)
    return groups


def can_destroy_disk(fleet: Fleet, host: Host) -> bool:
    """Return whether a quorum of intact stores, and an archive copy of each archived round, survive host."""
    groups = None if fleet.history.destroyed_rounds else list_intact_survivors(fleet, [host])
    return groups is not None and all(
        store.has_other_archive_copies(host.disk.files, item) for item in groups
    )


def fill_disks(context: FaultContext) -> Steps:
    targets = context.select_targets()
    for host in targets:
        host.set_disk_full(True)
    yield context.draw_duration() + context.draw_duration()
    for host in targets:
        host.set_disk_full(False)


def slow_disks(context: FaultContext) -> Steps:
    targets = context.select_targets()
    for host in targets:
        host.set_extra_disk_latency(context.heartbeat * context.rng.choice((0.2, 1.0, 4.0)))
    yield context.draw_duration() + context.draw_duration()
    for host in targets:
        host.set_extra_disk_latency(0.0)


def wipe_disks(context: FaultContext) -> Steps:
    wiped = []
    for host in context.select_targets():
        if can_destroy_disk(context.fleet, host):
            host.wipe_disk()
            wiped.append(host)
    yield from restart_damaged_hosts(context, wiped)


def flip_bit(context: FaultContext) -> Steps:
    """Flip a bit in a random directory's file, so that the state file is hit as often as the archive."""
    host = context.select_targets()[0]
    directories: dict[str, list[str]] = {}
    for path, inode in host.disk.files.get_files().items():
        if inode.data and not inode.is_corrupt and not path.endswith(".tmp"):
            directories.setdefault(path.rpartition("/")[0], []).append(path)
    if directories and can_destroy_disk(context.fleet, host):
        host.flip_bit(context.rng.choice(context.rng.choice(list(directories.values()))))
        if context.rng.random() < 0.7:
            host.kill()
            yield from restart_damaged_hosts(context, [host])


def restart_damaged_hosts(context: FaultContext, hosts: list[Host]) -> Steps:
    """Half of the time, power fails again during the recovery: the fence must survive that."""
    yield context.rng.choice((0.0, context.draw_duration()))
    for host in hosts:
        host.start()
    if context.rng.random() < 0.5:
        yield (
            context.rng.choice((5 * context.fleet.config.disk_latency, 3 * context.heartbeat))
            * context.rng.random()
        )
        for host in hosts:
            host.lose_power()
            host.start()
