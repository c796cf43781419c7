"""Watches every peer through its public methods, and passes what it sees to the checkers."""

from contextlib import suppress

from hubfleet.errors import PrunedError, UnavailableError
from hubfleet.views import RoundView
from simulator import store
from simulator.checkers.base import Checker
from simulator.checkers.blame import BlameChecker
from simulator.checkers.controls import ControlChecker
from simulator.checkers.fencing import FencingChecker
from simulator.checkers.p1_agreement import AgreementChecker
from simulator.checkers.p2_durability import DurabilityChecker
from simulator.checkers.p3_exactly_once import ExactlyOnceChecker
from simulator.checkers.p4_catch_up import CatchUpChecker
from simulator.checkers.p5_progress import ProgressChecker
from simulator.checkers.removal import RemovalChecker
from simulator.checkers.rounded_tensor import RoundedTensorChecker
from simulator.checkers.stable_path import StablePathChecker
from simulator.fleet import Fleet
from simulator.history import RoundReport
from simulator.host import Host


class Monitor:
    def __init__(self, fleet: Fleet) -> None:
        self.exactly_once = ExactlyOnceChecker(fleet)
        self.progress = ProgressChecker(fleet)
        self.checkers: list[Checker] = [
            AgreementChecker(fleet),
            DurabilityChecker(fleet),
            self.exactly_once,
            RoundedTensorChecker(fleet),
            CatchUpChecker(fleet),
            self.progress,
            FencingChecker(fleet),
            RemovalChecker(fleet, self.exactly_once),
            StablePathChecker(fleet),
            ControlChecker(fleet),
            BlameChecker(fleet),
        ]
        self._fleet = fleet
        fleet.start_callbacks.append(lambda host: host.loop.spawn_task(self._watch_rounds(host), "monitor"))
        fleet.start_callbacks.append(self._watch_records)
        fleet.scheduler.call_later(0.0, self._sample_hosts)

    def _watch_records(self, host: Host) -> None:
        context, history = host.peer.components.context, self._fleet.history
        history.add_record(context.ledger.record.body)
        context.ledger_changed.subscribe(lambda: history.add_record(context.ledger.record.body))

    def observe_round_view(self, host: Host, view: RoundView) -> None:
        for checker in self.checkers:
            checker.check_round_view(host, view)
        self._fleet.history.views.setdefault(view.round, view)
        self._copy_model(view.round, view.model_hash)

    def _copy_model(self, round_number: int, model_hash: str) -> None:
        models = self._fleet.history.models
        for host in self._fleet.all_hosts:
            if round_number in models:
                return
            if model := store.read_durable_model(host.disk.files, round_number, model_hash):
                models[round_number] = model

    def list_pending_conditions(self) -> list[str]:
        return [condition for checker in self.checkers for condition in checker.list_pending_conditions()]

    async def _watch_rounds(self, host: Host) -> None:
        """Wakes in the same virtual instant as the report, before any other host runs."""
        round_number = -1
        while True:
            round_number = await host.peer.wait_for_round(round_number + 1)
            self._observe_status(host)
            is_sampled = (host.id + round_number) % self._fleet.config.round_view_stride == 0
            if is_sampled or round_number not in self._fleet.history.views:
                host.loop.spawn_task(self._fetch_round_view(host, round_number), f"get_round({round_number})")

    async def _fetch_round_view(self, host: Host, round_number: int) -> None:
        try:
            with suppress(UnavailableError):
                self.observe_round_view(host, await host.peer.get_round(round_number))
        except PrunedError:
            if not self._fleet.membership.is_pruned(round_number):
                raise

    def _sample_hosts(self) -> None:
        fleet = self._fleet
        for host in fleet.hosts:
            if host.is_responsive:
                self._observe_status(host)
        for checker in self.checkers:
            checker.check_deadlines()
        interval = fleet.config.status_sample_heartbeats * fleet.settings.heartbeat_interval
        fleet.scheduler.call_later(interval, self._sample_hosts)

    def _observe_status(self, host: Host) -> None:
        status, history = host.get_status(), self._fleet.history
        if status.round and status.round not in history.reports:
            history.reports[status.round] = RoundReport(self._fleet.now, host.name, status.model_hash or "")
            history.latest_round = max(history.latest_round, status.round)
            self._fleet.record_event(host.name, f"is the first to report round {status.round}")
            if self._fleet.settings.keep_rounds:  # The model may expire before a view arrives.
                self._copy_model(status.round, status.model_hash or "")
            for checker in self.checkers:
                checker.check_new_round(status.round)
        for checker in self.checkers:
            checker.check_status(host, status)
        if status.round is not None:
            host.reported_round = host.reported_round_since_start = status.round
        host.track_repair(status)
