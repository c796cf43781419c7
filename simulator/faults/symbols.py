"""The destruction of all replicas of an old round, and the operator who restores it from its symbols."""

from contextlib import suppress

from hubfleet.errors import PrunedError, UnavailableError
from simulator import store
from simulator.checkers.p2_durability import MIN_SYMBOL_FLEET_SIZE, REQUIRED_SYMBOL_COUNT
from simulator.faults.context import FaultContext, Steps
from simulator.faults.disks import list_intact_survivors, restart_damaged_hosts
from simulator.faults.processes import wait_until
from simulator.fleet import Fleet
from simulator.host import Host

RETRY_HEARTBEATS = 5


def _has_model(fleet: Fleet, round_number: int) -> bool:
    membership = fleet.membership
    return not (
        membership.is_pruned(round_number) or membership.is_expired(round_number, fleet.history.latest_round)
    )


def _list_replicas(fleet: Fleet, round_number: int) -> list[Host]:
    """Return the hosts with all that the fleet retains of round_number."""
    if _has_model(fleet, round_number):
        return fleet.list_round_replicas(round_number)
    return [host for host in fleet.hosts if store.has_durable_record(host.disk.files, round_number)]


def _list_destructible_replicas(fleet: Fleet) -> list[list[Host]]:
    """Return the replicas of each retained round or record for which they are a minority."""
    groups = [_list_replicas(fleet, number) for number in fleet.history.reports]
    return [hosts for hosts in groups if 0 < len(hosts) <= len(fleet.hosts) - fleet.quorum_size]


def _list_lost_rounds(fleet: Fleet, targets: list[Host]) -> set[int] | None:
    """Return the rounds that lose every copy with targets, or None if earlier faults make that more than a minority."""
    if (survivor_groups := list_intact_survivors(fleet, targets)) is None:
        return None
    lost_rounds = set()
    for number, view in fleet.history.views.items():
        has_model = _has_model(fleet, number)
        count_symbols = store.count_symbols if has_model else store.count_record_symbols
        for survivors in survivor_groups if has_model or _list_replicas(fleet, number) else ():
            if not any(
                store.has_durable_record(files, number)
                and (not has_model or store.has_durable_model(files, number, view.model_hash))
                for files in survivors
            ):
                lost_rounds.add(number)
                if sum(count_symbols(files).get(number, 0) for files in survivors) < REQUIRED_SYMBOL_COUNT:
                    return None
    # The history may have no view of the newest archived rounds yet.
    kept_paths = {path for host in targets for path in store.list_archive_paths(host.disk.files)}
    kept_paths = {path for path in kept_paths if store.parse_round(path) not in fleet.history.views}
    is_kept = all(
        any(files.read_durable(path) for files in group) for group in survivor_groups for path in kept_paths
    )
    return lost_rounds if is_kept else None


def destroy_replicas(context: FaultContext) -> Steps:
    """Wipe a minority with all replicas of a round. The operator then runs `hubfleet restore-round`."""
    fleet, rng = context.fleet, context.rng
    if len(fleet.hosts) < MIN_SYMBOL_FLEET_SIZE:
        return
    yield from wait_until(context, lambda: _list_destructible_replicas(fleet))
    if fleet.history.destroyed_rounds or not (groups := _list_destructible_replicas(fleet)):
        return
    replicas = rng.choice(groups)
    others = sorted(fleet.list_other_hosts(replicas), key=lambda host: (host.is_intact, rng.random()))
    max_count = len(fleet.hosts) - fleet.quorum_size - len(replicas)
    targets = replicas + others[: rng.choice((max_count, rng.randint(0, max_count)))]
    if lost_rounds := _list_lost_rounds(fleet, targets):
        fleet.record_event("fault", f"destroys every copy of rounds {sorted(lost_rounds)}")
        fleet.history.destroyed_rounds |= lost_rounds
        for host in targets:
            host.wipe_disk()
        fleet.scheduler.call_later(
            rng.uniform(0, RETRY_HEARTBEATS) * context.heartbeat, _restore_rounds, context
        )
        yield from restart_damaged_hosts(context, targets)


def _restore_rounds(context: FaultContext) -> None:
    """Repeat the command through random peers until every round is back, also after the faults have ended."""
    fleet = context.fleet

    async def restore_round(host: Host, round_number: int) -> None:
        with suppress(UnavailableError):
            with suppress(PrunedError):
                await host.peer.components.restorer.restore_round(round_number)
                if round_number and not _list_replicas(fleet, round_number):
                    return
            fleet.record_event("operator", f"has restored round {round_number} through {host}")
            fleet.history.destroyed_rounds.discard(round_number)

    for number in sorted(fleet.history.destroyed_rounds):
        if hosts := [
            host for host in fleet.hosts if host.is_responsive and (host.get_status().round or 0) > number
        ]:
            host = context.rng.choice(hosts)
            host.loop.spawn_task(restore_round(host, number), "restore-round")
    if fleet.history.destroyed_rounds:
        fleet.scheduler.call_later(RETRY_HEARTBEATS * context.heartbeat, _restore_rounds, context)
