"""Disks that fill with the archive, and the operator who prunes rounds."""

import itertools
from unittest import mock

from hubfleet.archive import space as archive_space
from hubfleet.ledger.roster import ALL_SITES
from simulator import store
from simulator.faults.changes import disturb_change
from simulator.faults.context import FaultContext, Steps
from simulator.host import Host
from simulator.operator import Operator

REACTION_HEARTBEATS = 5
"""The mean time between two looks of the operator at the status, and between two attempts to prune."""
FILES_PER_ROUND = 2
"""A model and a record. With the simulator's small models, each is at most a model's size."""
SPARE_ROUND_RANGE = (3, 8)
"""What a small disk holds besides the working space: the latest rounds, the state, updates and the archive."""


class RetentionFaults:
    """Each public method is a fault."""

    def __init__(self, context: FaultContext, operator: Operator) -> None:
        self._fleet = context.fleet
        self._rng = context.fleet.create_rng("retention")
        self._operator = operator
        self._interval = REACTION_HEARTBEATS * context.heartbeat
        self.released_count = self._hub_bytes = 0
        self._is_watching = False
        self._capacities: dict[Host, int] = {}

    def prune_rounds(self, context: FaultContext) -> Steps:
        """Prune up to any round, also inside the staleness window."""
        limit = self._get_prune_limit()
        self.released_count = max(
            self.released_count, context.rng.choice((limit, context.rng.randint(0, limit)))
        )
        self._start_watching()
        yield from disturb_change(context)

    def shrink_disks(self, context: FaultContext) -> Steps:
        """Until the heal, disks hold only a few rounds. The hosts stay healthy, since the operator prunes."""
        fleet, rng = context.fleet, context.rng
        for name in ("MIN_RESERVE_BYTES", "BLOCK_OVERHEAD_BYTES"):  # Both are far above a simulated model.
            fleet.patches.enter_context(mock.patch.object(archive_space, name, 0))
        for host in rng.choice((fleet.all_hosts, fleet.all_hosts, context.select_targets())):
            round_count = archive_space.WORKING_ROUND_COUNT + rng.randint(*SPARE_ROUND_RANGE)
            self._capacities[host] = round_count * self._estimate_round_bytes()
            host.set_disk_capacity(self._capacities[host])
        self._start_watching()
        yield 0.0

    def limit_disk_space(self, context: FaultContext) -> Steps:
        """Another program takes all but a few rounds' space for a while. Writes succeed as the peer deletes files."""
        targets = [host for host in context.select_targets() if host.disk.space_limit is None]
        for host in targets:
            free_bytes = context.rng.randrange(4 * self._estimate_round_bytes())
            host.set_space_limit(host.disk.files.count_used_bytes() + free_bytes)
        self._start_watching()
        yield context.draw_duration() + context.draw_duration()
        for host in targets:
            host.set_space_limit(None)

    def _estimate_round_bytes(self) -> int:
        return FILES_PER_ROUND * len(self._fleet.initial_model)

    def _compute_hub_bytes(self) -> int:
        """Return the working space beyond WORKING_ROUND_COUNT. No prune helps a disk that is smaller than that."""
        ledgers = [host.ledger for host in self._operator.list_current_hosts()]
        if ledgers:
            round_count = (
                archive_space.count_working_rounds(ledgers[0].roster) - archive_space.WORKING_ROUND_COUNT
            )
            self._hub_bytes = max(self._hub_bytes, round_count * len(self._fleet.initial_model))
        return self._hub_bytes

    def _start_watching(self) -> None:
        if not self._is_watching:
            self._is_watching = True
            self._watch_disks()

    def _watch_disks(self) -> None:
        """Prune when a disk is full, and repeat a prune until it commits, also after the faults have ended."""
        fleet = self._fleet
        pruned_count = fleet.membership.versions[-1].pruned_round_count
        hub_bytes = self._compute_hub_bytes()
        for host, capacity in self._capacities.items():
            if (
                host.disk.capacity_bytes is not None
            ):  # What no prune removes is negligible beside a real model.
                host.disk.capacity_bytes = (
                    capacity + hub_bytes + store.count_ledger_bytes(host.disk.files, pruned_count)
                )
        hosts = self._operator.list_current_hosts()
        if any(host.disk.max_bytes is not None and host.get_status().is_disk_full for host in hosts):
            self.released_count = max(self.released_count, self._get_prune_limit() - self._rng.randint(0, 1))
        if any(number < self.released_count for number in fleet.membership.versions[-1].pins.values()):
            if hosts:  # The prune would be refused.
                via = self._rng.choice(hosts)
                self._operator.submit(
                    via, self._operator.sign_change(via, pins={ALL_SITES: None}), outlasts_heal=True
                )
        elif self.released_count > pruned_count and (
            hosts := [host for host in hosts if host.ledger.round >= self.released_count]
        ):
            via = self._rng.choice(hosts)
            signed = self._operator.sign_change(via, pruned_round_count=self.released_count)
            self._operator.submit(via, signed, outlasts_heal=True)
        fleet.scheduler.call_later(self._interval * self._rng.uniform(0.5, 1.5), self._watch_disks)

    def _get_prune_limit(self) -> int:
        """The latest round stays, and so does every round of which the audit has no copy."""
        history = self._fleet.history
        first_missing = next(
            number
            for number in itertools.count()
            if number not in history.models or number not in history.views
        )
        return min(history.latest_round, first_missing)
