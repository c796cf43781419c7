"""P3: every acknowledged update is in exactly one round, in the ledger and in the weights."""

import math
from dataclasses import dataclass

import numpy as np
import safetensors.numpy

from hubfleet.consensus.registry import get_incarnation_round
from hubfleet.errors import ConflictError, HubfleetError, PrunedError
from hubfleet.runtime.buffers import Buffer
from hubfleet.views import RoundView, UpdateView
from simulator import store
from simulator.checkers.base import Checker
from simulator.checkers.server_step import ServerStepModel
from simulator.checkers.update_limits import LimitModel
from simulator.deltas import NEGLIGIBLE_VALUE, TENSOR_NAME, compute_coordinate_value
from simulator.fleet import Fleet
from simulator.history import Submission
from simulator.host import Host

MAX_MISSED_ROUNDS = 1
"""An update may leave the staleness window only if it was reachable throughout at most this many fault-free rounds."""
REFUSED_LATER_KEY_COUNT = 16
"""An owner takes no update that has this many later ones. Each round up to its store's replacement counts as one."""
CLOSING_LATER_KEY_COUNT = 24
"""A key closes once this many later ones of its owner are settled, and have left the staleness window."""


@dataclass
class Acknowledgement:
    submission: Submission
    time: float
    decided_round: int
    """The latest round that was saved, or that the acknowledging peer knew to be committed."""
    damage_counts: dict[Host, int]
    """The hosts that had stored a copy, and their damage_count at the time. -1 if it was destroyed."""
    missed_rounds: tuple[int, ...] = ()

    def list_surviving_replicas(self) -> list[Host]:
        return [
            host
            for host, count in self.damage_counts.items()
            if host.damage_count == count and host.is_enrolled
        ]


class ExactlyOnceChecker(Checker):
    name = "P3"

    def __init__(self, fleet: Fleet) -> None:
        super().__init__(fleet)
        self.acknowledgements: dict[str, Acknowledgement] = {}
        self.included_rounds: dict[str, int] = {}
        """The round of each included update id."""
        self._included_ids: dict[tuple[str, int], str] = {}
        self.rejections: dict[str, tuple[int, str]] = {}
        """The round and the reason of each update id that a record rejects."""
        self._settling_rounds: dict[int, dict[int, int]] = {}
        """By peer id and base round, the round that has included or rejected the key."""
        self._unsettled: dict[str, Acknowledgement] = {}
        self._weights = np.zeros(fleet.config.coordinate_count)
        self._limits = LimitModel(fleet)
        self._server_step = ServerStepModel(fleet, self.report_violation)
        self._synced_hosts: dict[str, list[Host]] = {}
        fleet.durable_callbacks.append(self._note_copy)

    def _note_copy(self, host: Host, path: str) -> None:
        if path.startswith(store.get_update_path("")):
            self._synced_hosts.setdefault(path, []).append(host)

    def list_included_peers(self, last_round: int) -> list[str]:
        """Return the owners of the updates in the rounds up to last_round that have its model's history."""
        return [
            peer
            for (peer, base_round), update_id in self._included_ids.items()
            if self.included_rounds[update_id] <= last_round < self.history.find_replacement_round(base_round)
        ]

    def check_acknowledgement(self, submission: Submission, update_id: str, decided_round: int) -> None:
        if submission.update_id not in (None, update_id):
            self.report_violation(f"the retry of {submission} returned another id, {update_id}")
        submission.update_id = update_id
        if update_id in self.acknowledgements:
            if self.acknowledgements[update_id].submission is not submission:
                self.report_violation(f"two different updates were acknowledged as {update_id}")
            return
        path = store.get_update_path(update_id)
        damage_counts = {
            host: -1 if path in host.destroyed_paths else host.damage_count
            for host in self._synced_hosts.get(path, ())
        }
        acknowledgement = Acknowledgement(submission, self.fleet.now, decided_round, damage_counts)
        self.acknowledgements[update_id] = self._unsettled[update_id] = acknowledgement

    def check_refusal(
        self, host: Host, submission: Submission, error: HubfleetError, decided_round: int
    ) -> None:
        if isinstance(error, ConflictError):
            is_justified = len(self.history.submissions[submission.peer, submission.base_round]) > 1
        elif isinstance(error, PrunedError):
            is_justified = self.is_outcome_pruned(submission)
        else:
            is_in_future = submission.base_round > host.reported_round
            record_hash = submission.base_record_hash
            is_abandoned = record_hash is not None and host.ledger.is_conflicting(
                submission.base_round, record_hash
            )
            is_too_old = decided_round >= self.fleet.membership.get_last_round(submission.base_round)
            incarnation = host.peer and host.peer.components.state.incarnation
            keys = self.history.submissions
            base_rounds = {base_round for peer, base_round in keys if peer == submission.peer}
            base_rounds.update(range(min(decided_round, get_incarnation_round(incarnation or 0)) + 1))
            later_count = sum(base_round > submission.base_round for base_round in base_rounds)
            acknowledgement = self.acknowledgements.get(submission.update_id or "")
            is_new = acknowledgement is None or not self._has_owner_kept_copy(acknowledgement)
            is_justified = (
                not host.is_enrolled
                or is_in_future
                or is_abandoned
                or host.ledger.find_model_format(self.fleet.genesis, submission.base_round).header
                != host.peer.layout.header
                or (is_new and (is_too_old or later_count >= REFUSED_LATER_KEY_COUNT))
            )
        if not is_justified:
            self.report_violation(f"the valid {submission} was refused: {error!r}")

    def is_outcome_pruned(self, submission: Submission) -> bool:
        """Return whether a pruned round could have settled submission, and no retained round has."""
        is_pruned = self.fleet.membership.is_pruned
        if included_id := self._included_ids.get((submission.peer, submission.base_round)):
            return is_pruned(self.included_rounds[included_id])
        if rejection := self.rejections.get(submission.update_id or ""):
            return is_pruned(rejection[0])
        return is_pruned(submission.base_round + 1)

    def check_new_round(self, round_number: int) -> None:
        previous = self.history.reports.get(round_number - 1)
        if previous is None or self.fleet.last_fault_time >= previous.time:
            return
        if self.fleet.membership.get_version(round_number).is_paused:
            return
        for acknowledgement in self._unsettled.values():
            is_reachable = any(
                self.fleet.connectivity.connected_since[host.id] < previous.time
                and host.reported_round >= round_number - 1
                and host.is_intact
                for host in acknowledgement.list_surviving_replicas()
            )
            is_open = round_number <= self.get_closing_round(acknowledgement.submission)
            if is_reachable and is_open and acknowledgement.time < previous.time:
                acknowledgement.missed_rounds += (round_number,)

    def check_round_view(self, host: Host, view: RoundView) -> None:
        if view.round in self.history.views:
            return
        for update in view.updates:
            key = update.peer, update.base_round
            staleness = self.history.compute_staleness(update.base_round, view.round)
            submission = self.history.find_submission(*key, update.sample_count)
            if submission is None or submission.update_id not in (None, update.update_id):
                self.report_violation(f"round {view.round} includes {update}, which nobody submitted")
            elif key in self._included_ids:
                other_id = self._included_ids[key]
                self.report_violation(
                    f"round {view.round} includes {update.update_id}, and round "
                    f"{self.included_rounds[other_id]} includes {other_id} under the same key"
                )
            elif not update.base_round < view.round <= self.get_closing_round(submission):
                self.report_violation(f"round {view.round} includes {update} with staleness {staleness}")
            elif not math.isclose(
                update.weight, update.clip_factor * update.capped_sample_count / math.sqrt(1 + staleness)
            ):
                self.report_violation(f"round {view.round} gives the wrong weight to {update}")
            self._included_ids[key] = update.update_id
            self.included_rounds[update.update_id] = view.round
            self._note_settlement(update.update_id, view.round)
        for rejection in view.rejected:
            self.rejections[rejection.update_id] = view.round, rejection.reason
            self._note_settlement(rejection.update_id, view.round)

    def _note_settlement(self, update_id: str, round_number: int) -> None:
        peer_id, base_round = map(int, update_id.split("-")[:2])
        earlier_round = self._settling_rounds.setdefault(peer_id, {}).setdefault(base_round, round_number)
        if earlier_round != round_number:
            self.report_violation(f"rounds {earlier_round} and {round_number} settle the key of {update_id}")
        self._unsettled.pop(update_id, None)

    def check_model(self, host: Host, view: RoundView, model: Buffer) -> None:
        """Compare the weights with an independent computation of the aggregation formula."""
        for message in self._limits.check_round(view):
            self.report_violation(f"round {view.round} {message}")
        replacement = self.history.replacements.get(view.round)
        if view.is_replaced != (replacement is not None) or replacement not in (None, bytes(model)):
            self.report_violation(f"round {view.round} does not have the model that the operator has chosen")
        if replacement:
            self._weights = safetensors.numpy.load(replacement)[TENSOR_NAME].astype(np.float64)
        previous = self._weights
        mean, magnitude = np.zeros_like(previous), np.abs(previous)
        total_sample_count = sum(update.capped_sample_count for update in view.updates)
        for update in view.updates:
            if submission := self.history.find_submission(
                update.peer, update.base_round, update.sample_count
            ):
                staleness = self.history.compute_staleness(update.base_round, view.round)
                weight = update.clip_factor * update.capped_sample_count / math.sqrt(1 + staleness)
                term = weight * compute_coordinate_value(self.fleet.config, submission) / total_sample_count
                mean[submission.coordinate] += term
                magnitude[submission.coordinate] += abs(term)
        self._weights = safetensors.numpy.load(bytes(model))[TENSOR_NAME].astype(np.float64)
        change, magnitude = self._server_step.compute_change(view, previous, self._weights, mean, magnitude)
        expected = previous + change
        # Rounding errors scale with the terms, which may nearly cancel when a coordinate is used again.
        is_close = np.abs(self._weights - expected) <= 1e-6 * magnitude + NEGLIGIBLE_VALUE
        if not is_close.all():
            index = int(is_close.argmin())
            self.report_violation(
                f"weight {index} of round {view.round} is {self._weights[index]}, expected {expected[index]}"
            )

    def list_pending_conditions(self) -> list[str]:
        return [
            f"P3: update {update_id}, stored on {replicas}, is still not included"
            for update_id, acknowledgement in self._unsettled.items()
            if self._get_expected_state(update_id, max(self.history.views, default=0))[0] == "deferred"
            and (replicas := acknowledgement.list_surviving_replicas())
        ]

    def check_outcomes(self) -> None:
        """Check every acknowledged update, once history.views has all rounds."""
        for update_id, acknowledgement in self.acknowledgements.items():
            _, detail = self._get_expected_state(update_id, max(self.history.views))
            replicas = list(acknowledgement.damage_counts)
            replacement_round = self.history.find_replacement_round(acknowledgement.submission.base_round)
            settled_round = (
                self.included_rounds.get(update_id) or self.rejections.get(update_id, [replacement_round])[0]
            )
            if len(replicas) < 2 and settled_round > acknowledgement.decided_round:
                self.report_violation(
                    f"{update_id} was acknowledged at {acknowledgement.time:.3f} s, stored only on {replicas}"
                )
            if detail == "lost":
                if surviving := acknowledgement.list_surviving_replicas():
                    self.report_violation(
                        f"a record rejects {update_id} as lost, although {surviving} have it"
                    )
            elif update_id in self.rejections and abs(acknowledgement.submission.value) < 1e38:
                self.report_violation(f"a record rejects the valid {acknowledgement.submission}: {detail}")
            if detail == "expired" and self._has_owner_kept_copy(acknowledgement):
                self.report_violation(f"{update_id} expired, although its owner has kept its store")
            last_round = self.fleet.membership.get_last_round(acknowledgement.submission.base_round)
            missed_rounds = [number for number in acknowledgement.missed_rounds if number <= last_round]
            is_late = min(settled_round, max(self.history.views) + 1) > last_round
            if is_late and detail != "superseded" and len(missed_rounds) > MAX_MISSED_ROUNDS:
                self.report_violation(
                    f"{update_id} left the staleness window, although a copy on {replicas} was reachable "
                    f"throughout rounds {missed_rounds}"
                )

    def check_update_view(self, host: Host, update_id: str, view: UpdateView) -> None:
        """Compare a result of get_update with the ledger. history.views must reach view.as_of_round."""
        expected = self._get_expected_state(update_id, view.as_of_round)
        if (view.state, view.round or view.reason) != expected:
            self.report_violation(f"{host} reports {update_id} as {view}, but the ledger says {expected}")

    def _get_expected_state(self, update_id: str, as_of_round: int) -> tuple[str, int | str | None]:
        """Return the state of an acknowledged update, with its round or reason."""
        submission = self.acknowledgements[update_id].submission
        included_id = self._included_ids.get((submission.peer, submission.base_round))
        if included_id is not None and self.included_rounds[included_id] <= as_of_round:
            is_own = included_id == update_id
            return ("committed", self.included_rounds[update_id]) if is_own else ("rejected", "superseded")
        key_prefix = update_id.rpartition("-")[0] + "-"
        for rejected_id, (round_number, reason) in self.rejections.items():
            if rejected_id.startswith(key_prefix) and round_number <= as_of_round:
                return "rejected", reason if rejected_id == update_id else "superseded"
        expiry_round = self._get_expiry_round(submission)
        if self.history.find_replacement_round(submission.base_round) <= min(as_of_round, expiry_round):
            return "rejected", "model_replaced"
        return ("rejected", "expired") if as_of_round >= expiry_round else ("deferred", None)

    def _has_owner_kept_copy(self, acknowledgement: Acknowledgement) -> bool:
        owner = self.fleet.hosts_by_name[acknowledgement.submission.peer]
        return owner.damage_count == acknowledgement.damage_counts.get(owner, 0)

    def get_closing_round(self, submission: Submission) -> float:
        """Return the last round that can include submission, by the rounds seen so far. Usually infinite."""
        replacement_round = self.history.find_replacement_round(submission.base_round)
        return min(replacement_round - 1, self._get_expiry_round(submission))

    def _get_expiry_round(self, submission: Submission) -> float:
        settling_rounds = self._settling_rounds.get(self.fleet.hosts_by_name[submission.peer].id, {})
        later = [item for item in settling_rounds.items() if item[0] > submission.base_round]
        if len(later) < CLOSING_LATER_KEY_COUNT:
            return math.inf
        get_last_round = self.fleet.membership.get_last_round
        rounds = sorted(max(number, get_last_round(base_round)) for base_round, number in later)
        return rounds[CLOSING_LATER_KEY_COUNT - 1]
