"""P3 under removals: an update leaves the fleet with its replicas only if the operator has accepted that."""

import math

from simulator import store
from simulator.checkers.base import Checker
from simulator.checkers.p3_exactly_once import Acknowledgement, ExactlyOnceChecker
from simulator.fleet import Fleet


class RemovalChecker(Checker):
    name = "removal"

    def __init__(self, fleet: Fleet, exactly_once: ExactlyOnceChecker) -> None:
        super().__init__(fleet)
        self._exactly_once = exactly_once

    def list_pending_conditions(self) -> list[str]:
        checker = self._exactly_once
        settled_keys = {_get_key(update_id) for update_id in (*checker.included_rounds, *checker.rejections)}
        return [
            f"{self.name}: update {update_id} was lost with {list(item.damage_counts)}, without a refusal"
            for update_id, item in checker.acknowledgements.items()
            if _get_key(update_id) not in settled_keys and self._is_lost_by_removal(update_id, item)
        ]

    def _is_lost_by_removal(self, update_id: str, acknowledgement: Acknowledgement) -> bool:
        """A damaged copy is an excuse, unless it was gone before the removal was signed."""
        submission, path = acknowledgement.submission, store.get_update_path(update_id)
        replicas = [host for host in self.fleet.all_hosts if path in host.synced_paths]
        damaged = [host for host in replicas if path in host.destroyed_paths]
        replicas = [host for host in replicas if host not in damaged]
        is_replaced = self.history.find_replacement_round(submission.base_round) < math.inf
        if any(host.is_enrolled for host in replicas) or ((damaged or is_replaced) and not replicas):
            return False
        membership = self.fleet.membership
        removal = next(
            version
            for index, version in enumerate(membership.versions)
            if all(set(replicas).isdisjoint(later.hosts) for later in membership.versions[index:])
        )
        if any((host, path) not in removal.lost_copies for host in damaged):
            return False
        previous = membership.get_version(removal.first_round - 1)
        # The refusal names a silent replica itself, and the owner of a copy that its replica cannot read.
        is_accepted = all(
            host.name in removal.abandoned_owners
            or (host.has_had_hardware_fault and submission.peer in removal.abandoned_owners)
            for host in replicas
            if host in previous.hosts
        )
        return not is_accepted and removal.first_round <= self._exactly_once.get_closing_round(submission)


def _get_key(update_id: str) -> str:
    return update_id.rpartition("-")[0]
