"""Partitions, connection resets, lost acknowledgements and late frames."""

from hubfleet.runtime.buffers import Buffer
from simulator.faults.context import FaultContext, Steps
from simulator.host import Host

MAX_RECORDED_FRAMES = 200


def isolate_targets(context: FaultContext) -> Steps:
    targets = context.select_targets()
    yield from _hold_partition(context, targets, context.fleet.list_other_hosts(targets))


def split_evenly(context: FaultContext) -> Steps:
    """With an odd peer count, one side is a bare majority."""
    hosts = _shuffle_hosts(context)
    yield from _hold_partition(context, hosts[: len(hosts) // 2], hosts[len(hosts) // 2 :])


def split_bare_majority(context: FaultContext) -> Steps:
    """Put some of the hubs on each side."""
    hosts = _shuffle_hosts(context)
    for index, hub in enumerate(context.fleet.find_hosts_with_role("hub")):
        hosts.remove(hub)
        hosts.insert(0 if index % 2 else len(hosts), hub)
    quorum_size = context.fleet.quorum_size
    yield from _hold_partition(context, hosts[:quorum_size], hosts[quorum_size:])


def split_three_ways(context: FaultContext) -> Steps:
    hosts = _shuffle_hosts(context)
    first, second = sorted(context.rng.sample(range(1, len(hosts)), 2))
    yield from _hold_partition(context, hosts[:first], hosts[first:second], hosts[second:])


def cut_one_way(context: FaultContext) -> Steps:
    targets = context.select_targets()
    sides = context.rng.sample([targets, context.fleet.list_other_hosts(targets)], 2)
    yield from _hold_partition(context, *sides, is_one_way=True)


def cut_two_sites(context: FaultContext) -> Steps:
    """Two sites, or two halves of one, reach everyone but each other."""
    first, second = context.select_site(), context.select_site()
    sides = (first[::2], first[1::2]) if first == second else (first, second)
    yield from _hold_partition(context, *sides)


def split_with_bridge(context: FaultContext) -> Steps:
    """Two sides, neither a majority by itself, are connected only through one peer or one site."""
    bridge = context.select_site() if context.rng.random() < 0.4 else context.sample_hosts(1)
    hosts = [host for host in _shuffle_hosts(context) if host not in bridge]
    yield from _hold_partition(context, hosts[: len(hosts) // 2], hosts[len(hosts) // 2 :])


def drop_large_frames(context: FaultContext) -> Steps:
    """An MTU black hole, in one direction or both, between the targets and all others or one site."""
    targets = context.select_targets()
    others = context.select_site() if context.rng.random() < 0.3 else context.fleet.hosts
    sides = context.rng.sample([targets, [host for host in others if host not in targets]], 2)
    yield from _hold_partition(context, *sides, is_one_way=context.rng.random() < 0.6, is_black_hole=True)


def flap_targets(context: FaultContext) -> Steps:
    fleet, targets = context.fleet, context.select_targets()
    max_interval = context.heartbeat * context.rng.choice((0.5, 3.0, 6.0))
    for _ in range(context.rng.randint(3, 10)):
        cut_id = fleet.partition(targets, fleet.list_other_hosts(targets))
        yield context.rng.uniform(0.2, 1.0) * max_interval
        fleet.heal_partition(cut_id)
        yield context.rng.uniform(0.2, 1.0) * max_interval


def rotate_majority(context: FaultContext) -> Steps:
    """After each commit, choose a bare majority that shares as few members as possible with the last."""
    fleet, hosts = context.fleet, _shuffle_hosts(context)
    quorum_size = fleet.quorum_size
    for _ in range(context.rng.randint(2, 4)):
        cut_id = fleet.partition(hosts[:quorum_size], hosts[quorum_size:])
        start_round, deadline = (
            fleet.history.latest_round,
            fleet.now + context.round_time + 20 * context.heartbeat,
        )
        while fleet.history.latest_round == start_round and fleet.now < deadline:
            yield context.heartbeat / 20
        fleet.heal_partition(cut_id)
        hosts = hosts[quorum_size:] + context.rng.sample(hosts[:quorum_size], quorum_size)


def reset_connections(context: FaultContext) -> Steps:
    targets = context.select_targets()
    for _ in range(context.rng.randint(1, 8)):
        _reset_hosts(context, targets, context.rng.choice((0.3, 1.0)))
        yield context.rng.uniform(0.0, context.heartbeat)


def lose_acknowledgements(context: FaultContext) -> Steps:
    """The targets receive and execute requests, but their replies are never delivered."""
    fleet, targets = context.fleet, context.select_targets()
    cut_id = fleet.partition(targets, fleet.list_other_hosts(targets), is_one_way=True)
    yield context.rng.uniform(0.2, 3.0) * context.heartbeat
    _reset_hosts(context, targets, 1.0)
    fleet.heal_partition(cut_id)


def deliver_frames_late(context: FaultContext) -> Steps:
    """Record what some peers send during a round, and deliver it again several rounds later."""
    fleet = context.fleet
    source_ids = {host.id for host in context.select_targets()[:3]}
    streams: dict[tuple[int, int], list[tuple[bytes, bytes]]] = {}

    def record_frame(source_id: int, destination_id: int, header: bytes, payload: Buffer) -> None:
        if source_id in source_ids:
            frames = streams.setdefault((source_id, destination_id), [])
            if len(frames) < MAX_RECORDED_FRAMES:
                frames.append((header, bytes(payload)))

    fleet.network.taps.append(record_frame)
    yield context.round_time
    fleet.network.taps.remove(record_frame)
    yield context.rng.uniform(1.0, 8.0) * context.round_time
    fleet.record_fault("network", f"delivers old frames of peers {sorted(source_ids)} again")
    for (source_id, destination_id), frames in streams.items():
        fleet.network.inject_frames(source_id, destination_id, frames)


def _shuffle_hosts(context: FaultContext) -> list[Host]:
    """Return all hosts in a random order, which half of the time keeps sites together."""
    hosts = context.sample_hosts(len(context.fleet.hosts))
    if context.rng.random() < 0.5:
        sites = list(dict.fromkeys(host.site for host in hosts))
        hosts.sort(key=lambda host: sites.index(host.site))
    return hosts


def _hold_partition(context: FaultContext, *sides: list[Host], **options: bool) -> Steps:
    cut_id = context.fleet.partition(*sides, **options)
    yield context.draw_duration() + context.draw_duration()
    context.fleet.heal_partition(cut_id)


def _reset_hosts(context: FaultContext, hosts: list[Host], probability: float) -> None:
    context.fleet.record_fault("network", f"resets {probability:.0%} of the connections of {hosts}")
    for host in hosts:
        context.fleet.network.reset_connections(host.id, probability)
