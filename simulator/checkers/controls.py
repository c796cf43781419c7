"""A box serves only what a pin allows, all trainers of a site get one config, and a paused round includes nothing."""

import itertools
import math

from hubfleet.ledger.roster import ALL_SITES
from hubfleet.views import RoundView, StatusView
from simulator import store
from simulator.checkers.base import Checker
from simulator.fleet import Fleet
from simulator.host import Host


class ControlChecker(Checker):
    name = "controls"

    def __init__(self, fleet: Fleet) -> None:
        super().__init__(fleet)
        self._min_versions: dict[tuple[Host, int], int] = {}
        """By host and rollback_count, the oldest roster version whose pins the host may still follow."""
        self._sites: dict[Host, set[str]] = {}
        """A host that moves may follow the pin of either site."""
        self._violations: list[str] = []
        fleet.start_callbacks.append(self._note_start)
        fleet.rename_callbacks.append(self._check_publication)

    def _note_start(self, host: Host) -> None:
        """A store without a state file must first learn of every change that was reported before its start."""
        self._sites.setdefault(host, set()).add(host.site)
        if not host.disk.files.find_inode(store.STATE_PATH):
            versions = self.fleet.membership.versions[1:]
            count = sum(version.first_round - 1 <= self.history.latest_round for version in versions)
            self._min_versions[host, host.rollback_count] = count

    def _check_publication(self, host: Host, path: str) -> None:
        if path != store.DESCRIPTION_PATH:
            return
        files, versions = host.disk.files, self.fleet.membership.versions
        round_number, model_hash = store.read_description(files)
        report, inode = self.history.reports.get(round_number), files.find_inode(store.STABLE_PATH)
        if inode is None or (report and report.model_hash != model_hash):
            self._violations.append(f"{host} describes round {round_number} with the hash {model_hash}")
        key, sites = (host, host.rollback_count), self._sites[host]
        sites.add(host.site)
        stop_rounds = [version.first_round - 1 for version in versions[1:]] + [math.inf]
        for index, site in itertools.product(range(self._min_versions.get(key, 0), len(versions)), sites):
            pin = versions[index].find_pin(site)
            pinned_indexes = [item for item in range(index) if versions[item].find_pin(site) is not None]
            start_round = stop_rounds[pinned_indexes[-1]] if pinned_indexes else 0
            if pin == round_number or (pin is None and start_round <= round_number < stop_rounds[index]):
                self._min_versions[key] = index
                return
        self._violations.append(f"{host} serves round {round_number} despite the pins {versions[-1].pins}")

    def check_deadlines(self) -> None:
        """The callbacks only collect violations, since a scenario with several histories removes this checker."""
        while self._violations:
            self.report_violation(self._violations.pop(0))

    def check_status(self, host: Host, status: StatusView) -> None:
        if status.round is not None and status.round <= host.ledger.round:
            config = self.fleet.membership.get_version(status.round + 1).config
            expected = config.get(ALL_SITES, {}) | config.get(status.site, {})
            if (actual := host.peer.get_config(status.round)) != expected:
                self.report_violation(
                    f"{host} has the config {actual} for round {status.round}, not {expected}"
                )

    def check_round_view(self, host: Host, view: RoundView) -> None:
        if view.updates and self.fleet.membership.get_version(view.round).is_paused:
            self.report_violation(f"round {view.round} includes updates, although the fleet is paused")

    def list_pending_conditions(self) -> list[str]:
        conditions = []
        for host in self.fleet.hosts:
            pin = self.fleet.membership.versions[-1].find_pin(host.site)
            expected_round = host.get_status().round if pin is None else pin
            inode = host.disk.files.find_inode(store.STABLE_PATH)
            if not inode or store.read_description(host.disk.files) != (
                expected_round,
                store.hash_model(inode.data),
            ):
                conditions.append(f"{self.name}: {host} does not serve and describe round {expected_round}")
        return conditions
