"""Rule S11 in a run with recoveries, which may abandon rounds: the promises hold within each epoch."""

from collections import Counter
from functools import partial

from hubfleet.ledger.epoch import Epoch
from hubfleet.ledger.ledger import Ledger
from hubfleet.provisioning.recovery import RecoveryDraft
from hubfleet.views import RoundView, StatusView
from simulator.checkers.base import Checker
from simulator.fleet import Fleet
from simulator.host import Host


class EpochChecker(Checker):
    name = "epochs"

    def __init__(self, fleet: Fleet) -> None:
        super().__init__(fleet)
        self.ledgers: dict[Epoch, Ledger] = {}
        """The latest ledger that any peer has adopted in each epoch."""
        self._last_rounds: dict[Epoch, int] = {}
        """For an epoch that a recovery has ended, the last round that may have been decided before."""
        self._suspended_ledgers: dict[Host, Ledger] = {}
        fleet.start_callbacks.append(self._watch_host)

    def _watch_host(self, host: Host) -> None:
        self._suspended_ledgers.pop(host, None)
        host.peer.components.context.ledger_changed.subscribe(partial(self._check_ledger, host))

    def _check_ledger(self, host: Host) -> None:
        ledger = host.ledger
        earlier, later = sorted((self.ledgers.get(ledger.epoch, ledger), ledger), key=lambda item: item.round)
        self.ledgers[ledger.epoch] = later
        if not later.may_descend_from(earlier):
            self.report_violation(f"{host} shows a fork by round {earlier.round} inside {ledger.epoch}")
        if ledger.round > self._last_rounds.get(ledger.epoch, ledger.round):
            self.report_violation(
                f"{host} has round {ledger.round} of {ledger.epoch}, which a recovery has ended"
            )
        suspended = self._suspended_ledgers.pop(host, None)
        if suspended and ledger.epoch <= suspended.epoch:
            self.report_violation(f"{host} has adopted round {ledger.round} while it was suspended")

    def check_status(self, host: Host, status: StatusView) -> None:
        if status.fork:
            self.report_violation(f"{host} reports a fork without a rollback: {status.fork}")
        if status.suspension_reason:
            self._suspended_ledgers[host] = host.ledger
            if status.is_voter or status.round is not None:
                self.report_violation(f"{host} is suspended, but votes or reports a round: {status}")

    def check_draft(self, draft: RecoveryDraft) -> None:
        """Called once every survivor of draft has obeyed its freeze order."""
        parent = draft.parent
        latest = self.ledgers.get(parent.epoch, parent)
        if draft.is_history_complete:
            if latest.round > parent.round:
                self.report_violation(
                    f"a complete recovery after round {parent.round} lacks round {latest.round}"
                )
            self._last_rounds[parent.epoch] = parent.round
        elif not draft.edit.removed and parent.roster.version == latest.roster.version:
            self._last_rounds.setdefault(parent.epoch, max(latest.round, parent.round) + 1)

    def check_history(self, ledger: Ledger, views: list[RoundView]) -> None:
        """The continuing history includes each key once, and no delta that was trained on an abandoned round."""
        updates = [update for view in views for update in view.updates]
        for key, count in Counter((update.peer, update.base_round) for update in updates).items():
            if count > 1:
                self.report_violation(f"the update of {key} is included {count} times")
        for update in updates:
            submission = self.history.find_submission(update.peer, update.base_round, update.sample_count)
            if not submission or submission.base_record_hash != ledger.find_record_hash(update.base_round):
                self.report_violation(f"{update.update_id} is included, but was trained on another record")
