"""Absences that outlast the staleness window, and owners that lose their copy meanwhile."""

from simulator import store
from simulator.checkers.p3_exactly_once import CLOSING_LATER_KEY_COUNT
from simulator.faults import disks, processes
from simulator.faults.context import FaultContext, Steps
from simulator.host import Host

MAX_ABSENT_ROUND_COUNT = CLOSING_LATER_KEY_COUNT + 12


def leave_with_updates(context: FaultContext) -> Steps:
    """Two isolated hosts acknowledge updates and stay away. One may lose its copies, return and train on."""
    fleet, rng = context.fleet, context.rng
    pair = [*dict.fromkeys(context.select_site() + context.sample_hosts(2))][:2]
    next_round = fleet.history.latest_round + 1
    while not all(host.reported_round >= next_round for host in pair):
        yield context.heartbeat / 20
    cut_id = fleet.partition(pair, fleet.list_other_hosts(pair))  # While they train.
    yield context.round_time + 5 * context.heartbeat
    damaged = rng.choice(([], [], pair[:1], pair[:1], pair))
    if damaged or rng.random() < 0.5:
        for host in pair:
            host.lose_power()
        fleet.heal_partition(cut_id)
        cut_id = None
    for host in damaged:
        if disks.can_destroy_disk(fleet, host):
            rng.choice((Host.wipe_disk, _damage_updates, _damage_updates))(host)
        host.start()
    last_round = fleet.history.latest_round + rng.choice((6, 20, MAX_ABSENT_ROUND_COUNT))
    while fleet.history.latest_round < last_round:
        yield context.heartbeat
    if cut_id is not None:
        fleet.heal_partition(cut_id)
    yield from processes.restart_hosts(context, pair)


def _damage_updates(host: Host) -> None:
    for path, inode in host.disk.files.get_files().items():
        if path.startswith(store.get_update_path("")) and inode.data and not path.endswith(".tmp"):
            host.flip_bit(path)
