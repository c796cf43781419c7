"""Changes of the roster, the settings, the keys and the retention, also concurrent, replayed and forged ones."""

import itertools
from typing import Any

import msgspec

from hubfleet.ledger.change import Change, SignedChange
from simulator import store
from simulator.faults import links, processes
from simulator.faults.context import FaultContext, Steps
from simulator.host import Host
from simulator.operator import Operator

MIN_MEMBER_COUNT = 4


class ChangeFaults:
    """Each public method is a fault. About half of the changes are disturbed while they are being decided."""

    def __init__(self, context: FaultContext, operator: Operator) -> None:
        self._context = context
        self._operator = operator
        operator.commit_callbacks.append(self._on_commit)

    def add_members(self, context: FaultContext) -> Steps:
        yield from self._submit(added_count=context.rng.choice((1, 1, 2, 4)))

    def remove_members(self, context: FaultContext) -> Steps:
        targets = context.select_targets()
        if context.rng.random() < 0.15:  # The new roster may then share no quorum with the old one.
            targets = context.sample_hosts(len(context.fleet.hosts) - MIN_MEMBER_COUNT)
        yield from self._submit(removed=targets)

    def replace_members(self, context: FaultContext) -> Steps:
        targets = context.select_targets()[:2]
        yield from self._submit(removed=targets, added_count=len(targets))

    def update_members(self, context: FaultContext) -> Steps:
        """Give hosts new addresses, or move one to another site of the roster."""
        fleet, rng = context.fleet, context.rng
        targets = context.select_targets()[: (len(fleet.hosts) - 1) // 2]
        updated = [
            msgspec.structs.replace(host.member, address=f"{host.name}.invalid:{rng.randrange(1, 2**16)}")
            for host in targets
        ]
        if rng.random() < 0.3:
            model = rng.choice(fleet.hosts).member
            member = targets[0].member
            updated = [msgspec.structs.replace(model, id=member.id, name=member.name, address=member.address)]
        yield from self._submit(updated=updated)

    def change_settings(self, context: FaultContext) -> Steps:
        """Times stay within a factor of 2 of those for which the run's latencies and trainers were drawn."""
        first, rng = context.fleet.config.settings, context.rng
        values: dict[str, Any] = {
            "round_period": rng.choice((0.0, first.round_period, 6 * context.heartbeat)),
            "collect_timeout": first.collect_timeout * rng.choice((0.75, 1.0, 1.5)),
            "hub_count": rng.choice((None, 1, 3)),
            "max_staleness": rng.choice((288, 8, 4, 1)),
            "heartbeat_interval": min(2.0, context.heartbeat * rng.choice((0.5, 1.0, 2.0))),
        }
        names = rng.sample(list(values), rng.randint(1, len(values)))
        yield from self._submit(
            settings=msgspec.structs.replace(context.fleet.settings, **{name: values[name] for name in names})
        )

    def renew_keys(self, context: FaultContext) -> Steps:
        """The change that revokes the old keys follows at once, or when the old connections have closed."""
        targets = context.rng.choice((context.fleet.hosts, context.select_targets()))
        renewed = [host for host in targets if host.is_responsive]
        for host in renewed:
            host.renew_key()
        yield context.rng.choice((0.0, 3 * context.heartbeat * context.rng.random()))
        yield from self._submit(renewed=[host for host in renewed if host.is_enrolled])

    def prune_rounds(self, context: FaultContext) -> Steps:
        """Like `hubfleet prune`, spare the staleness window. Only rounds that the audit has copies of are pruned."""
        fleet, history = context.fleet, context.fleet.history
        limit = min((host.ledger.settled.oldest_base_round for host in self._list_current_hosts()), default=0)
        copied_count = next(
            number
            for number in itertools.count()
            if number not in history.models or number not in history.views
        )
        counts = range(fleet.membership.versions[-1].pruned_round_count + 1, min(limit, copied_count) + 1)
        if counts:
            yield from self._submit(
                pruned_round_count=context.rng.choice((counts[-1], context.rng.choice(counts)))
            )

    def race_changes(self, context: FaultContext) -> Steps:
        for fields in ({"added_count": 1}, {"removed": context.sample_hosts(1)}, {"added_count": 2}):
            self._submit_now(**fields)
        yield 0.0

    def replay_change(self, context: FaultContext) -> Steps:
        """Submit an earlier change again, or one without the admin's signature. The operator checks the log."""
        if (via := self._select_peer()) is None:
            return
        roster = via.ledger.roster
        change = Change(roster.version, roster.digest, 2**40, removed=(context.fleet.hosts[0].id,))
        forged = SignedChange(msgspec.msgpack.encode(change), bytes(64))
        self._operator.submit(
            via, context.rng.choice([forged, *(item.signed for item in self._operator.requests)])
        )
        yield 0.0

    def _list_current_hosts(self) -> list[Host]:
        return [host for host in self._context.fleet.hosts if host.is_responsive and self._is_current(host)]

    def _select_peer(self) -> Host | None:
        hosts = self._list_current_hosts()
        return self._context.rng.choice(hosts) if hosts else None

    def _is_current(self, host: Host) -> bool:
        return host.ledger.roster.version == len(self._context.fleet.membership.versions) - 1

    def _submit(self, **fields: Any) -> Steps:
        context = self._context
        if self._submit_now(**fields) and context.rng.random() < 0.5:
            yield context.rng.uniform(0.0, 1.5 * context.heartbeat)
            disturb = context.rng.choice(
                (processes.stop_first_holders, processes.stop_targets, links.split_bare_majority)
            )
            yield from disturb(context)

    def _submit_now(self, **fields: Any) -> bool:
        context, via = self._context, self._select_peer()
        added = self._operator.list_spares()[: fields.get("added_count", 0)]
        if via is None or not self._can_change(fields.get("removed", []), added):
            return False
        self._operator.submit(via, self._operator.sign_change(via, **fields))
        for host in added:
            if context.rng.random() < 0.3:
                host.start()  # Before it is enrolled.
        return True

    def _can_change(self, removed: list[Host], added: list[Host]) -> bool:
        """Stay within the budget of can_destroy_disk. A leaving host may be unable to hand anything over."""
        staying = self._context.fleet.list_other_hosts(removed)
        intact = [host for host in staying if host.is_intact]
        return (
            len(staying) >= MIN_MEMBER_COUNT
            and 2 * len(intact) > max(5, len(staying) + len(added))
            and all(
                store.has_other_archive_copies(host.disk.files, [item.disk.files for item in intact])
                for host in removed
            )
        )

    def _on_commit(self, added: list[Host], removed: list[Host]) -> None:
        context, fleet = self._context, self._context.fleet
        for host in added:
            delay = context.rng.choice((0.0, context.draw_duration())) * context.is_active
            fleet.scheduler.call_later(delay, host.start)
        for host in removed:
            if context.is_active and context.rng.random() < 0.6:
                fleet.scheduler.call_later(context.draw_duration(), self._switch_off, host)

    def _switch_off(self, host: Host) -> None:
        """Until the new roster has committed a round, host may be the only one that knows of the change."""
        fleet = self._context.fleet
        if self._context.is_active:
            host.lose_power()
            host.is_retired = fleet.history.latest_round >= fleet.membership.versions[-1].first_round
