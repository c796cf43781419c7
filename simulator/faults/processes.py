"""Kills, pauses and power losses."""

from collections.abc import Callable

from simulator import store
from simulator.faults.context import FaultContext, Steps
from simulator.host import Host

Stop = Callable[[Host], None]


def stop_targets(context: FaultContext) -> Steps:
    """Stop hosts chosen by role: now, after a number of callbacks, or inside a disk function."""
    rng, targets, stop = context.rng, context.select_targets(), _select_stop(context)
    trigger = rng.choice(("now", "callback") if stop is Host.pause else ("now", "callback", "disk"))
    if trigger != "now":
        for host in targets:
            if trigger == "disk":
                host.crash_inside_disk_function(rng.randrange(12), stop)
            else:
                host.stop_after_steps(rng.randint(1, 200), stop)
        yield from wait_until(context, lambda: not any(host.is_responsive for host in targets))
    for host in targets:
        host.cancel_pending_faults()
        stop(host)
    yield context.draw_duration()
    yield from restart_hosts(context, targets)


def stop_replacements(context: FaultContext) -> Steps:
    """Stop the coordinator or every hub, and then their replacements."""
    role, stop = context.rng.choice(("coordinator", "hub")), _select_stop(context)
    stopped: list[Host] = []
    for _ in range(context.rng.randint(2, 3)):
        yield from wait_until(context, lambda: context.fleet.find_hosts_with_role(role))
        yield context.rng.uniform(0, context.heartbeat)
        for host in context.fleet.find_hosts_with_role(role):
            stop(host)
            stopped.append(host)
    yield context.draw_duration()
    yield from restart_hosts(context, stopped)


def stop_first_replicas(context: FaultContext) -> Steps:
    """Stop each of the first hosts that store a new model, before or just after it votes."""
    fleet, stop = context.fleet, _select_stop(context)
    replica_count = context.rng.choice((1, 2, 3, fleet.quorum_size))
    deadline = fleet.now + 2 * context.round_time
    replicas: list[Host] = []

    def stop_replica(host: Host, path: str) -> None:
        round_number, _ = store.parse_model_path(path) or (0, "")
        is_armed = len(replicas) < replica_count and fleet.now < deadline
        if is_armed and round_number > fleet.history.latest_round and host not in replicas:
            replicas.append(host)
            delay = context.rng.choice((0, 3, 20)) * fleet.config.disk_latency
            fleet.scheduler.call_later(delay, stop_unless_healed, host)

    def stop_unless_healed(host: Host) -> None:
        if context.is_active:
            stop(host)

    fleet.durable_callbacks.append(stop_replica)
    yield from wait_until(context, lambda: len(replicas) == replica_count)
    fleet.durable_callbacks.remove(stop_replica)
    yield context.heartbeat / 2 + context.draw_duration()
    yield from restart_hosts(context, replicas)


def stop_fleet(context: FaultContext) -> Steps:
    """Stop every host. A bare majority returns first."""
    stop = _select_stop(context)
    hosts = context.sample_hosts(len(context.fleet.hosts))
    for host in hosts:
        stop(host)
    quorum_size = context.fleet.quorum_size
    for group in (hosts[:quorum_size], hosts[quorum_size:]):
        yield context.draw_duration()
        yield from restart_hosts(context, group)


def crash_repeatedly(context: FaultContext) -> Steps:
    """Crash one host inside disk functions again and again, so that recovery is interrupted too."""
    host = context.select_targets()[0]
    for _ in range(context.rng.randint(2, 6)):
        host.start()
        stop = context.rng.choice((Host.kill, Host.lose_power))
        host.crash_inside_disk_function(context.rng.randrange(25), stop)
        yield from wait_until(context, lambda: not host.is_running)
    host.cancel_pending_faults()
    host.start()


def restart_hosts(context: FaultContext, hosts: list[Host]) -> Steps:
    """Start or resume hosts, all at once or one by one in a random order."""
    max_total_delay = context.rng.choice((0.0, 0.0, 2.0, 10.0)) * context.heartbeat
    for host in context.rng.sample(hosts, len(hosts)):
        host.resume()
        host.start()
        if max_total_delay:
            yield context.rng.uniform(0.0, max_total_delay / len(hosts))


def _select_stop(context: FaultContext) -> Stop:
    return context.rng.choice((Host.kill, Host.lose_power, Host.lose_power, Host.pause))


def wait_until(context: FaultContext, predicate: Callable[[], object]) -> Steps:
    """Wait for predicate, for at most two rounds."""
    deadline = context.fleet.now + 2 * context.round_time
    while not predicate() and context.fleet.now < deadline:
        yield context.heartbeat / 4
