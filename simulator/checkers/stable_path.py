"""P1 and P4 for the inference program: a peer publishes only committed models, and an older one only if pinned."""

from simulator import store
from simulator.checkers.base import Checker
from simulator.fleet import Fleet
from simulator.host import Host


class StablePathChecker(Checker):
    name = "publication"

    def __init__(self, fleet: Fleet) -> None:
        super().__init__(fleet)
        self._unchecked: list[tuple[Host, str, int]] = []
        """A restarted peer may publish a round that it has stored and that nobody has reported yet."""
        fleet.rename_callbacks.append(self._note_publication)

    def check_deadlines(self) -> None:
        if not self._unchecked:
            return
        rounds_by_hash = {store.hash_model(self.fleet.initial_model): [0]}
        for known_rounds in (self.history.reports, self.history.views):
            for round_number, known in known_rounds.items():
                rounds_by_hash.setdefault(known.model_hash, []).append(round_number)
        for round_number, model in self.history.replacements.items():
            rounds_by_hash.setdefault(store.hash_model(model), []).append(round_number)
        publications, self._unchecked = self._unchecked, []
        waiting_hosts = set()
        pinned_rounds = {
            number for version in self.fleet.membership.versions for number in version.pins.values()
        }
        for host, model_hash, rollback_count in publications:
            rounds, published_round = rounds_by_hash.get(model_hash), host.published_round
            if rounds is None or host in waiting_hosts:
                waiting_hosts.add(host)
                self._unchecked.append((host, model_hash, rollback_count))
            elif rollback_count < host.rollback_count or not pinned_rounds.isdisjoint(rounds):
                continue
            elif max(rounds) < published_round:
                self.report_violation(f"{host} publishes round {max(rounds)} after round {published_round}")
            else:
                host.published_round = min(item for item in rounds if item >= published_round)

    def list_pending_conditions(self) -> list[str]:
        self.check_deadlines()
        conditions = [
            f"{self.name}: {host} has published {model_hash}, which is the model of no round"
            for host, model_hash, _ in self._unchecked
        ]
        for host in self.fleet.hosts:
            inode = host.disk.files.find_inode(store.STABLE_PATH)
            if self.fleet.membership.versions[-1].find_pin(host.site) is not None:
                continue  # ControlChecker covers it.
            if inode is None or store.hash_model(inode.data) != host.get_status().model_hash:
                conditions.append(f"{self.name}: {host} has not published the round that it reports")
        return conditions

    def _note_publication(self, host: Host, path: str) -> None:
        if path == store.STABLE_PATH:
            self._unchecked.append(
                (host, store.hash_model(host.disk.files.get_file(path).data), host.rollback_count)
            )
