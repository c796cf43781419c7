"""P2: a round is reported only once its model is durable on 3 peers, and it is never lost."""

import hashlib
import itertools
from collections.abc import Iterator

from hubfleet.runtime.buffers import Buffer
from hubfleet.views import RoundView
from simulator import store
from simulator.checkers.base import Checker
from simulator.disk import DEFAULT_FREE_BYTES
from simulator.fleet import Fleet
from simulator.host import Host

MIN_COPY_COUNT = 3
ARCHIVE_COPY_COUNT = 5
MIN_SYMBOL_FLEET_SIZE = 11
REQUIRED_SYMBOL_COUNT = 1056
MAX_CHAIN_LENGTH = 16
RECENT_ROUND_COUNT = 2
"""The latest rounds, which every peer stores."""


class DurabilityChecker(Checker):
    """A copy that a disk fault destroyed still counts: its replica did store it, and nobody can know yet."""

    name = "P2"

    def __init__(self, fleet: Fleet) -> None:
        super().__init__(fleet)
        self._known_replicas: dict[int, list[Host]] = {}  # Tried first, to avoid a scan of all hosts.
        self._released_rounds: set[int] = set()
        """A copy was deleted for a signed prune. That stands even if another change commits in its place."""
        fleet.remove_callbacks.append(self._check_removal)

    def check_new_round(self, round_number: int) -> None:
        self._check_copy_count(round_number, f"{self.history.reports[round_number].peer} reports it")
        key = round_number, self.history.reports[round_number].model_hash
        for offset, rule in enumerate(("S3", "S1")):  # The roster that decided the round, and the next one.
            roster = self.fleet.membership.get_version(round_number + offset)
            replicas = [host for host in roster.hosts if store.list_model_paths(host.synced_paths, *key)]
            if len(replicas) < roster.quorum_size:
                self.report_violation(
                    f"round {round_number} is reported, but only {replicas} ever stored it (rule {rule})"
                )
        for host in self._known_replicas[round_number]:
            if (chain := store.read_durable_chain(host.disk.files, *key)) and chain[1] > MAX_CHAIN_LENGTH:
                self.report_violation(
                    f"the checkpoint of round {round_number} on {host} is {chain[1]} rounds old"
                )

    def check_model(self, host: Host, view: RoundView, model: Buffer) -> None:
        if hashlib.sha256(model).hexdigest() != view.model_hash:
            self.report_violation(
                f"the model of round {view.round} from {host} does not match its model_hash"
            )

    def list_pending_conditions(self) -> list[str]:
        """Rule S9. A copy with a flipped bit counts until a peer reads it and finds the damage."""
        conditions = []
        for round_number, view in self.history.views.items():
            model_paths = store.get_model_paths(round_number, view.model_hash)
            record_paths = store.get_record_paths(round_number)
            replicas = [
                host
                for host in self.fleet.hosts
                if any(map(host.disk.files.find_inode, model_paths))
                and any(map(host.disk.files.find_inode, record_paths))
            ]
            if self.fleet.membership.is_pruned(round_number):
                paths = model_paths if self._is_record_kept(round_number) else (*model_paths, *record_paths)
                if hosts := [
                    host for host in self.fleet.hosts if any(map(host.disk.files.find_inode, paths))
                ]:
                    conditions.append(f"P2: the pruned round {round_number} still has files on {hosts}")
            elif self._is_expired(round_number):
                if replicas and round_number <= self.history.latest_round - RECENT_ROUND_COUNT:
                    conditions.append(f"P2: the expired round {round_number} still has models on {replicas}")
                count = sum(any(map(host.disk.files.find_inode, record_paths)) for host in self.fleet.hosts)
                if round_number > 0 and count < min(ARCHIVE_COPY_COUNT, len(self.fleet.hosts)):
                    conditions.append(
                        f"P2: the record of the expired round {round_number} has {count} copies"
                    )
            elif round_number > 0 and len(replicas) < min(ARCHIVE_COPY_COUNT, len(self.fleet.hosts)):
                conditions.append(f"P2: round {round_number} is stored only on {replicas} (rule S9)")
        return conditions or self._list_symbol_conditions()

    def _list_symbol_conditions(self) -> list[str]:
        """The quorum with the fewest symbols decodes each retained round, or else its record if that stays."""
        fleet, conditions = self.fleet, []
        host_counts = [store.count_symbols(host.disk.files) for host in fleet.hosts]
        record_counts = [store.count_record_symbols(host.disk.files) for host in fleet.hosts]
        for number in range(self.history.latest_round + 1 - RECENT_ROUND_COUNT):
            counts = sorted(item.get(number, 0) for item in host_counts)
            if fleet.membership.is_pruned(number) or self._is_expired(number):
                if any(counts):
                    conditions.append(f"P2: the pruned round {number} still has symbols of its model")
                counts = sorted(item.get(number, 0) for item in record_counts)
            if (
                (not fleet.membership.is_pruned(number) or self._is_record_kept(number))
                and len(counts) >= MIN_SYMBOL_FLEET_SIZE
                and sum(counts[: fleet.quorum_size]) < REQUIRED_SYMBOL_COUNT
            ):
                conditions.append(
                    f"P2: round {number} has the symbol counts {counts}, too few for a minority's loss"
                )
        return conditions

    def _is_expired(self, round_number: int) -> bool:
        return self.fleet.membership.is_expired(round_number, self.history.latest_round)

    def _is_record_kept(self, round_number: int) -> bool:
        """Return whether round_number was inside the staleness window of the round that committed the latest prune."""
        membership = self.fleet.membership
        count = membership.versions[-1].pruned_round_count
        prune_round = (
            next(item for item in membership.versions if item.pruned_round_count == count).first_round - 1
        )
        return membership.get_last_round(round_number) >= prune_round

    def _check_removal(self, host: Host, path: str) -> None:
        """A peer without working space may act on a signed prune that has not committed yet."""
        membership = self.fleet.membership
        versions = membership.list_possible_versions() if host.has_lacked_space else membership.versions
        released_count = max(version.pruned_round_count for version in versions)
        if store.is_symbol_path(path):
            self._check_record_symbols(host, path)
        is_round_file = store.is_symbol_path(path) or store.parse_model_path(path)
        if (
            is_round_file
            and host.is_running
            and membership.is_expired(store.parse_round(path), host.ledger.round)
        ):
            self._released_rounds.add(store.parse_round(path))
            return
        if store.is_symbol_path(path):
            if (number := store.parse_round(path)) >= released_count and not self._has_symbols(host, number):
                self.report_violation(f"{host} removes {path} without a prune or a replacement")
            return
        round_number, model_hash = store.parse_model_path(path) or (0, "")
        report = self.history.reports.get(round_number)
        if not report or report.model_hash != model_hash:
            return
        self._check_voter_state(host, path)
        if not path.endswith(".safetensors") and store.has_durable_model(
            host.disk.files, round_number, model_hash
        ):
            return
        if round_number < max(released_count, host.releasable_round_count):
            self._released_rounds.add(round_number)
        elif round_number not in self._released_rounds:
            self._check_copy_count(round_number, f"{host} removes {path}")
            if self._must_encode(host, round_number) and not self._has_symbols(host, round_number):
                self.report_violation(f"{host} removes {path} without symbols of that round (rule S9)")

    def _check_record_symbols(self, host: Host, path: str) -> None:
        """The symbols of a record outlast those of its model, but for one file after each segment without space."""
        number = store.parse_round(path)
        if (
            host.is_running
            and not (host.damage_count or host.rollback_count or host.has_had_hardware_fault)
            and host.ledger.roster.oldest_record_round <= number
            and number not in store.count_record_symbols(host.disk.files)
        ):
            if not host.may_remove_record_symbols:
                self.report_violation(f"{host} removes {path}, and has no symbols of that record (rule S9)")
            host.may_remove_record_symbols = False

    def _check_voter_state(self, host: Host, path: str) -> None:
        """Rule S3: no removal breaks the chain of the round that host holds, or of a model that it may vote for."""
        if host.damage_count or host.rollback_count or host.has_had_hardware_fault:
            return
        components = host.peer.components
        for number in range(components.disseminator.held_round, host.ledger.round + 2):
            for sha256 in components.store.list_models(number):
                is_dependent = number > store.parse_round(path) or (
                    path.endswith(".delta") and sha256.hex() in path.split("-")[1]
                )
                if is_dependent and not store.has_durable_model(host.disk.files, number, sha256.hex()):
                    self.report_violation(
                        f"{host} removes {path}, and cannot rebuild round {number} (rule S3)"
                    )

    def _has_lost_copy(self, host: Host, round_number: int, model_hash: str) -> bool:
        """Return whether a disk fault has hit the model on host, or a file of its chain."""
        if store.list_model_paths(host.destroyed_paths, round_number, model_hash):
            return True
        paths = store.list_model_paths(host.synced_paths, round_number, model_hash)
        keys = filter(None, map(store.parse_model_path, host.destroyed_paths))
        is_derived = any(path.endswith(".delta") for path in paths)
        return is_derived and any(0 < round_number - number <= MAX_CHAIN_LENGTH for number, _ in keys)

    def _has_symbols(self, host: Host, round_number: int) -> bool:
        return round_number in store.count_symbols(host.disk.files)

    def _must_encode(self, host: Host, round_number: int) -> bool:
        """Return whether host has the record in rounds/, and has had no fault that prevents a write of symbols."""
        is_faulty = host.has_lacked_space or host.has_had_hardware_fault or host.damage_count
        return (
            len(host.ledger.roster.members) >= MIN_SYMBOL_FLEET_SIZE
            and not (is_faulty or host.disk.free_bytes < DEFAULT_FREE_BYTES)
            and host.disk.files.find_inode(store.get_record_paths(round_number)[0]) is not None
        )

    def _iterate_hosts(self, round_number: int) -> Iterator[Host]:
        known = self._known_replicas.get(round_number, [])
        return itertools.chain(known, (host for host in self.fleet.all_hosts if host not in known))

    def _check_copy_count(self, round_number: int, event: str) -> None:
        model_hash = self.history.reports[round_number].model_hash
        all_replicas = (
            host
            for host in self._iterate_hosts(round_number)
            if store.has_durable_model(host.disk.files, round_number, model_hash)
            or self._has_lost_copy(host, round_number, model_hash)
        )
        replicas = self._known_replicas[round_number] = list(itertools.islice(all_replicas, MIN_COPY_COUNT))
        if len(replicas) < MIN_COPY_COUNT:
            self.report_violation(
                f"the model of round {round_number} is durable only on {replicas} when {event}"
            )
