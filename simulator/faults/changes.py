"""Changes of the roster, the settings and the keys, also concurrent, replayed and forged ones."""

import re
from typing import Any

import msgspec

from hubfleet.ledger.change import Change, SignedChange
from hubfleet.ledger.roster import Acknowledgement, Precision
from hubfleet.updates.drain import MARKER_PATH
from simulator import store
from simulator.faults import disks, links, processes
from simulator.faults.context import FaultContext, Steps
from simulator.fleet import Fleet
from simulator.host import Host
from simulator.operator import Operator, Request

MIN_MEMBER_COUNT = 4
UPDATE_LOSS_PATTERN = re.compile(r"with --accept-update-loss (\S+)$")
"""A refusal that names only updates. The operator never accepts the loss of a round."""


def disturb_change(context: FaultContext) -> Steps:
    """Half of the time, stop or partition hosts while a change is being decided."""
    if context.rng.random() < 0.5:
        yield context.rng.uniform(0.0, 1.5 * context.heartbeat)
        disturb = context.rng.choice(
            (processes.stop_first_replicas, processes.stop_targets, links.split_bare_majority)
        )
        yield from disturb(context)


def _list_replica_groups(fleet: Fleet, prefix: str) -> list[list[Host]]:
    """Return the members that have each file under prefix, if they are several and a quorum can do without them."""
    replicas: dict[str, list[Host]] = {}
    for host in fleet.hosts:
        for path in host.disk.files.get_files():
            if path.startswith(prefix) and not path.endswith(".tmp"):
                replicas.setdefault(path, []).append(host)
    return [hosts for hosts in replicas.values() if 2 <= len(hosts) <= len(fleet.hosts) - fleet.quorum_size]


class ChangeFaults:
    """Each public method is a fault."""

    def __init__(self, context: FaultContext, operator: Operator) -> None:
        self._context = context
        self._operator = operator
        operator.commit_callbacks.append(self._on_commit)
        operator.refusal_callbacks.append(self._accept_update_loss)
        self._norm_rng = context.fleet.create_rng("max_update_norm")
        self._fields: dict[SignedChange, dict[str, Any]] = {}

    def add_members(self, context: FaultContext) -> Steps:
        yield from self._submit(added_count=context.rng.choice((1, 1, 2, 4)))

    def remove_members(self, context: FaultContext) -> Steps:
        targets = context.select_targets()
        if context.rng.random() < 0.15:  # The new roster may then share no quorum with the old one.
            targets = context.sample_hosts(len(context.fleet.hosts) - MIN_MEMBER_COUNT)
        yield from self._submit(removed=targets)

    def remove_replicas(self, context: FaultContext) -> Steps:
        """Remove all replicas of an update or of an archived round, while they run, are off or are cut off."""
        fleet, rng = context.fleet, context.rng
        prefix = rng.choice((store.get_update_path(""), "archive/"))
        yield from processes.wait_until(context, lambda: _list_replica_groups(fleet, prefix))
        replicas = rng.choice(_list_replica_groups(fleet, prefix) or [[]])
        absent = rng.choice((replicas, replicas, replicas[1:], []))
        if is_partitioned := rng.random() < 0.5:
            cut_id = fleet.partition(absent, fleet.list_other_hosts(absent))
        else:
            for host in absent:
                host.lose_power()
        yield rng.choice((0.0, context.draw_duration()))
        if replicas and all(host.is_enrolled for host in replicas):
            yield from self._submit(removed=replicas, added_count=rng.choice((0, 1)))
        yield 5 * context.heartbeat + context.draw_duration()
        if is_partitioned:
            fleet.heal_partition(cut_id)
        yield from processes.restart_hosts(context, absent)

    def interrupt_removal(self, context: FaultContext) -> Steps:
        """Remove most hosts, and cut them off from the others for some rounds once their drain has begun."""
        fleet = context.fleet
        leaving = context.sample_hosts(len(fleet.hosts) - MIN_MEMBER_COUNT)
        staying = fleet.list_other_hosts(leaving)
        # With the loss of updates accepted, the command goes on when the leaving hosts fall silent.
        owners = tuple(sorted(host.id for host in leaving)) if context.rng.random() < 0.7 else ()
        # Overlapping cuts would leave no quorum, and so no rounds during the outage.
        if (
            leaving
            and not fleet.network.get_cut_ids()
            and self._submit_now(removed=leaving, abandoned_update_owners=owners)
        ):
            deadline = fleet.now + 5 * context.heartbeat
            while fleet.now < deadline and not any(
                host.disk.files.find_inode(MARKER_PATH) for host in leaving
            ):
                yield context.heartbeat / 1000  # The change is offered one round trip later.
            cut_id = fleet.partition(leaving, staying)
            yield context.rng.uniform(2, 8) * context.round_time
            fleet.heal_partition(cut_id)

    def remove_partner_of_reimaged_host(self, context: FaultContext) -> Steps:
        """Two isolated hosts may acknowledge updates. One is re-imaged, before or while the other is removed."""
        fleet, rng = context.fleet, context.rng
        reimaged, dead = pair = [*dict.fromkeys(context.select_site() + context.sample_hosts(2))][:2]
        next_round = fleet.history.latest_round + 1
        yield from processes.wait_until(
            context, lambda: all(host.reported_round >= next_round for host in pair)
        )
        cut_id = fleet.partition(pair, fleet.list_other_hosts(pair))  # While they train.
        yield context.round_time + 5 * context.heartbeat
        dead.lose_power()
        if is_removed_first := rng.random() < 0.3:
            self._remove_enrolled_host(dead)
            yield rng.uniform(0, 5 * context.heartbeat)
        if disks.can_destroy_disk(fleet, reimaged):
            rng.choice((reimaged.wipe_disk, reimaged.restore_unused_bundle))()
        fleet.heal_partition(cut_id)
        reimaged.start()
        yield context.draw_duration()
        if not is_removed_first:
            self._remove_enrolled_host(dead)
        yield 10 * context.heartbeat + context.draw_duration()
        dead.start()

    def _remove_enrolled_host(self, host: Host) -> None:
        if host.is_enrolled:
            self._submit_now(removed=[host])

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
            if {model.id, member.id} & fleet.network.nat_peers:
                return  # The host stays in its LAN, so the roster would be wrong.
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
        # Ordinary norms are from 1 to 2, so these bounds scale down none, half or all of the updates.
        values["max_update_norm"] = self._norm_rng.choice((msgspec.UNSET, 2.0, 1.5, 0.5))
        names.append("max_update_norm")
        yield from self._submit(
            settings=msgspec.structs.replace(context.fleet.settings, **{name: values[name] for name in names})
        )

    def change_acknowledgement(self, context: FaultContext) -> Steps:
        settings = context.fleet.settings
        value = Acknowledgement.SITE if settings.has_remote_acknowledgement else Acknowledgement.REMOTE
        yield from self._submit(settings=msgspec.structs.replace(settings, acknowledgement=value))

    def change_precision(self, context: FaultContext) -> Steps:
        """Half of the time, a site stays cut off with updates of the earlier precision."""
        fleet, site = context.fleet, context.select_site()
        cut_id = None
        if context.rng.random() < 0.5 and (others := fleet.list_other_hosts(site)):
            cut_id = fleet.partition(site, others)
            yield context.round_time
        value = Precision.EXACT if fleet.settings.is_compact else Precision.COMPACT
        yield from self._submit(settings=msgspec.structs.replace(fleet.settings, precision=value))
        if cut_id is not None:
            yield context.draw_duration()
            fleet.heal_partition(cut_id)

    def renew_keys(self, context: FaultContext) -> Steps:
        """The change that revokes the old keys follows at once, or when the old connections have closed."""
        targets = context.rng.choice((context.fleet.hosts, context.select_targets()))
        renewed = [host for host in targets if host.is_responsive]
        for host in renewed:
            host.renew_key()
        yield context.rng.choice((0.0, 3 * context.heartbeat * context.rng.random()))
        yield from self._submit(renewed=[host for host in renewed if host.is_enrolled])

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

    def _select_peer(self) -> Host | None:
        hosts = self._operator.list_current_hosts()
        return self._context.rng.choice(hosts) if hosts else None

    def _submit(self, **fields: Any) -> Steps:
        if self._submit_now(**fields):
            yield from disturb_change(self._context)

    def _submit_now(self, **fields: Any) -> bool:
        context, via = self._context, self._select_peer()
        added = self._operator.list_spares()[: fields.get("added_count", 0)]
        if via is None or not self._can_change(fields.get("removed", []), added):
            return False
        if (fields.get("settings") or via.ledger.roster.settings).has_remote_acknowledgement:
            members = (
                *via.ledger.roster.members,
                *fields.get("updated", ()),
                *(host.member for host in added),
            )
            removed_ids = {host.id for host in fields.get("removed", ())}
            if len(set({item.id: item.site for item in members if item.id not in removed_ids}.values())) < 2:
                return False  # The command refuses a fleet of one site.
        signed = self._operator.sign_change(via, **fields)
        self._fields[signed] = fields
        self._operator.submit(via, signed, skips_drain=context.rng.random() < 0.1)
        for host in added:
            if context.rng.random() < 0.3:
                host.start()  # Before it is enrolled.
        return True

    def _accept_update_loss(self, request: Request) -> None:
        """Usually repeat a refused command with the option that the refusal names."""
        context, fleet = self._context, self._context.fleet
        match = UPDATE_LOSS_PATTERN.search(str(request.error))
        is_current = request.signed.data in fleet.membership.pending
        if match and is_current and context.is_active and context.rng.random() < 0.7:
            owners = tuple(fleet.hosts_by_name[name].id for name in match[1].split(","))
            self._submit_now(**self._fields[request.signed] | {"abandoned_update_owners": owners})

    def _can_change(self, removed: list[Host], added: list[Host]) -> bool:
        """Keep a quorum of intact stores, since no peer knows of a flipped bit that it has not read yet.

        Saved rounds and updates are not protected here: the fleet must hand them over, or refuse the change.
        """
        staying = self._context.fleet.list_other_hosts(removed)
        intact_count = sum(host.is_intact and host.has_joined for host in staying)
        return len(staying) >= MIN_MEMBER_COUNT and 2 * intact_count > max(5, len(staying) + len(added))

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
