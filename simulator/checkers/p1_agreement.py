"""P1: one committed model per round number, and no commit without a majority."""

from hubfleet.views import RoundView, StatusView
from simulator.checkers.base import Checker
from simulator.host import Host

MAX_ROUNDS_IN_FLIGHT = 2
"""When the quorum is cut, one round may be decided but unreported, and the votes of the next in flight."""


class AgreementChecker(Checker):
    name = "P1"

    def check_status(self, host: Host, status: StatusView) -> None:
        self._check_model_hash(host, status.round, status.model_hash)
        if status.fork is not None:
            self.report_violation(f"{host} reports a fork: {status.fork}")

    def check_new_round(self, round_number: int) -> None:
        since = self.fleet.connectivity.quorum_impossible_since
        cut_off_rounds = [number for number, report in self.history.reports.items() if report.time > since]
        if len(cut_off_rounds) > MAX_ROUNDS_IN_FLIGHT:
            self.report_violation(f"rounds {cut_off_rounds} committed with no majority since {since:.3f} s")

    def check_round_view(self, host: Host, view: RoundView) -> None:
        self._check_model_hash(host, view.round, view.model_hash)
        views = self.history.views
        roster = self.fleet.membership.get_version(view.round)
        if view.round > 0 and len(set(view.voters) & roster.names) < roster.quorum_size:
            self.report_violation(
                f"{host} reports round {view.round} with voters {view.voters}, not a quorum"
            )
        max_staleness = self.fleet.membership.get_max_staleness(view.round)
        if (view.peer_count, view.max_staleness) != (len(roster.hosts), max_staleness):
            self.report_violation(f"{host} reports the wrong roster for round {view.round}: {view}")
        known = views.get(view.round, view)
        if (known.record_hash, known.updates, known.rejected) != (
            view.record_hash,
            view.updates,
            view.rejected,
        ):
            self.report_violation(f"{host} reports a second record for round {view.round}: {view} != {known}")
        for parent, child in ((views.get(view.round - 1), view), (view, views.get(view.round + 1))):
            if parent and child and child.parent_hash != parent.record_hash:
                self.report_violation(
                    f"the parent_hash of round {child.round} is not that of round {parent.round}"
                )

    def _check_model_hash(self, host: Host, round_number: int | None, model_hash: str | None) -> None:
        report = self.history.reports.get(round_number or 0)
        if report and report.model_hash != model_hash:
            self.report_violation(
                f"round {round_number} is {model_hash} on {host}, and {report.model_hash} on {report.peer}"
            )
