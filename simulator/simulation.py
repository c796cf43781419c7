"""The library interface: a fleet under load and under the checkers, which a scenario drives."""

import asyncio
import gc
import itertools
import logging
from collections.abc import Awaitable, Callable, Iterable
from contextlib import ExitStack, suppress
from typing import Self, TextIO, TypeVar
from unittest import mock

from hubfleet.errors import HubfleetError, NotFoundError, PrunedError, UnavailableError
from hubfleet.overlay import failure_detector, gateways
from hubfleet.peer.peer import Peer
from hubfleet.runtime.buffers import Buffer
from hubfleet.views import RoundView, UpdateView
from simulator.checkers.p4_catch_up import CATCH_UP_TIMEOUT_SECONDS
from simulator.checkers.p5_progress import MAX_COMMIT_GAP_SECONDS
from simulator.config import FleetConfig
from simulator.fleet import Fleet
from simulator.host import Host
from simulator.logs import capture_logs
from simulator.monitor import Monitor
from simulator.operator import Operator, send_start_order
from simulator.violation import Violation
from simulator.workload import Workload

ResultT = TypeVar("ResultT")

HEALED_ROUND_COUNT = 8
"""The healed phase may take this many rounds, and at least MAX_COMMIT_GAP_SECONDS."""
AUDITED_UPDATE_COUNT = 16
"""How many included updates the audit looks up with get_update, besides all that are not included."""
STALLED_HEARTBEAT_COUNT = 40
STEPS_PER_COLLECTION = 1_000_000


class Simulation(Fleet):
    """Use as a context manager. Every method that advances time raises Violation when a check fails."""

    def __init__(
        self, config: FleetConfig, seed: int = 0, timeline: TextIO | None = None, has_peer_logs: bool = False
    ) -> None:
        """timeline receives the faults and commits, and with has_peer_logs also the peers' log lines."""
        super().__init__(config, seed, timeline)
        self.monitor = Monitor(self)
        self.workload = Workload(self, self.monitor.exactly_once)
        self.operator = Operator(self)
        self._audit_rng = self.create_rng("audit")
        self._log_level = logging.DEBUG if has_peer_logs else logging.ERROR
        self._exit_stack = ExitStack()
        self._collection_step_count = 0

    def __enter__(self) -> Self:
        gc.collect()  # Frees the previous simulation of this process.
        self._exit_stack.enter_context(capture_logs(self, self._log_level))
        # The roster's rates are divided by byte_scale, and control traffic keeps its true size.
        gateway_rate = gateways.GATEWAY_BYTES_PER_SECOND / self.config.byte_scale
        self._exit_stack.enter_context(mock.patch.object(gateways, "GATEWAY_BYTES_PER_SECOND", gateway_rate))
        # A virtual process computes in no time.
        self._exit_stack.enter_context(mock.patch.object(failure_detector, "process_time", lambda: 0.0))
        # A collection can report an unretrieved exception, so it must happen at reproducible points.
        if gc.isenabled():
            gc.disable()
            self._exit_stack.callback(gc.enable)
        self._exit_stack.callback(self.close)
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._exit_stack.close()

    def allow_several_histories(self) -> None:
        """Turn off the checkers and the operator's view of the roster, which assume one history. Call it first."""
        self.monitor.checkers.clear()
        self.start_callbacks.remove(self.operator.watch_roster)
        self.scheduler.ignored_checkers |= {"P2", "P3"}  # The disks and the workload call these directly.

    def start_all(self) -> None:
        for host in self.hosts:
            host.start()

    def bootstrap_fleet(self, via: Host) -> None:
        """Run `hubfleet start` through via."""
        self.call_peer(via, send_start_order)

    def run_for(self, seconds: float) -> None:
        deadline = self.now + seconds
        while self.now < deadline:
            self.advance_time(min(deadline, self.now + 10.0))

    def advance_time(self, deadline: float) -> None:
        """Run until deadline, or until a call of scheduler.interrupt."""
        self.scheduler.run_until(deadline)
        if self.scheduler.step_count >= self._collection_step_count + STEPS_PER_COLLECTION:
            self._collection_step_count = self.scheduler.step_count
            gc.collect()

    def run_until(self, predicate: Callable[[], object], timeout: float, description: str) -> float:
        """Run until predicate holds, polled 20 times per heartbeat, and return the time that this took."""
        start_time = self.now
        while not predicate():
            if self.now - start_time > timeout:
                raise Violation("timeout", f"waited {timeout:g} s for {description}", self.now)
            self.run_for(self.settings.heartbeat_interval / 20)
        return self.now - start_time

    def wait_for_round(self, round_number: int, hosts: Iterable[Host] = ()) -> float:
        """Run until round_number is saved and each of hosts reports it. Return the time that this took."""
        waiting_hosts = list(hosts)
        return self.run_until(
            lambda: (
                self.history.latest_round >= round_number
                and all(
                    (host.get_status().round or 0) >= round_number
                    for host in waiting_hosts
                    if host.is_enrolled
                )
            ),
            (MAX_COMMIT_GAP_SECONDS + CATCH_UP_TIMEOUT_SECONDS)
            * max(1, round_number - self.history.latest_round),
            f"round {round_number} on {waiting_hosts or 'any peer'}",
        )

    def call_peer(self, host: Host, request: Callable[[Peer], Awaitable[ResultT]]) -> ResultT:
        """Run request(host.peer) in the process of host, and return its result or raise its exception."""

        async def send_request() -> ResultT:
            return await request(host.peer)

        task = host.loop.create_task(send_request())
        self.scheduler.run_until(self.now)
        self.run_until(task.done, MAX_COMMIT_GAP_SECONDS, f"a request to {host} to return")
        return task.result()

    def finish(self) -> None:
        """Heal every fault, require progress and convergence, and audit the whole history."""
        self.record_event("scenario", "the healed phase begins")
        self.operator.is_waiting = False
        self.heal_all()
        if self.has_lost_stores:
            self._finish_without_progress()
            return
        self._found_waiting_fleet()
        self.wait_for_round(self.history.latest_round + 2)
        self.workload.is_submitting = False
        self.wait_for_round(self.history.latest_round, self.hosts)
        self._wait_for_convergence()
        self.record_event("scenario", "the audit begins")
        self._audit_history()
        self.scheduler.run_until(self.now)

    def _found_waiting_fleet(self) -> None:
        """A new fleet founds itself once all its peers run, unless one has lost its unused store or is late."""
        deadline = self.now + CATCH_UP_TIMEOUT_SECONDS
        is_automatic = all(
            host.is_intact and self.genesis.is_recent(self.unix_time + host.wall_clock_offset)
            for host in self.hosts
        )
        while not self.is_founded and not is_automatic and self.now < deadline:
            with suppress(HubfleetError):
                self.bootstrap_fleet(max(self.hosts, key=lambda host: host.is_intact))
            self.run_for(self.settings.heartbeat_interval)

    def _finish_without_progress(self) -> None:
        """Give a fork the time to show, and check the weights of the rounds that were seen."""
        self.run_for(STALLED_HEARTBEAT_COUNT * self.settings.heartbeat_interval)
        views, models = self.history.views, self.history.models
        for number in itertools.takewhile(lambda item: item in views and item in models, itertools.count()):
            for checker in self.monitor.checkers:
                checker.check_model(self.hosts[0], views[number], models[number])
        self.scheduler.run_until(self.now)

    def _wait_for_convergence(self) -> None:
        timeout = max(MAX_COMMIT_GAP_SECONDS, HEALED_ROUND_COUNT * self.settings.round_period)
        deadline = self.now + timeout
        while True:
            self._fetch_round_views(self.history.latest_round)
            conditions = self.monitor.list_pending_conditions()
            if not conditions:
                return
            if self.now > deadline:
                checker, _, message = conditions[0].partition(": ")
                raise Violation(checker, f"{timeout:g} s after the heal, {message}", self.now)
            self.run_for(self.settings.heartbeat_interval)

    def _audit_history(self) -> None:
        exactly_once = self.monitor.exactly_once
        last_round = max(self.history.views)
        included_ids = [key for key in exactly_once.acknowledgements if key in exactly_once.included_rounds]
        update_ids = [key for key in exactly_once.acknowledgements if key not in exactly_once.included_rounds]
        update_ids += self._audit_rng.sample(included_ids, min(AUDITED_UPDATE_COUNT, len(included_ids)))
        exactly_once.check_outcomes()

        async def fetch_round(peer: Peer, round_number: int) -> tuple[RoundView, Buffer]:
            view = None
            try:
                result = (view := await peer.get_round(round_number)), await peer.get_model(round_number)
            except PrunedError:
                if view and self.membership.is_expired(round_number, peer.components.context.ledger.round):
                    return view, self.history.models[round_number]
                if self.membership.is_pruned(round_number):
                    return self.history.views[round_number], self.history.models[round_number]
                raise
            if self.membership.is_pruned(round_number):
                raise NotFoundError("the peer still serves the pruned round")  # Retried, as it may lag.
            return result

        async def fetch_update(peer: Peer, update_id: str) -> UpdateView | None:
            try:
                return await peer.get_update(update_id)
            except PrunedError:
                submission = exactly_once.acknowledgements[update_id].submission
                are_records_kept = submission.base_round >= peer.components.context.roster.oldest_record_round
                if exactly_once.is_outcome_pruned(submission) and not are_records_kept:
                    return None
                raise

        for host, (view, model) in self._fetch_all("P2", fetch_round, range(last_round + 1)):
            self.monitor.observe_round_view(host, view)
            for checker in self.monitor.checkers:
                checker.check_model(host, view, model)
        results = self._fetch_all("P3", fetch_update, update_ids)
        for update_id, (host, update_view) in zip(update_ids, results, strict=True):
            if update_view:
                self._fetch_round_views(update_view.as_of_round)
                exactly_once.check_update_view(host, update_id, update_view)

    def _fetch_round_views(self, last_round: int) -> None:
        missing_rounds = [number for number in range(last_round + 1) if number not in self.history.views]
        for host, view in self._fetch_all("P2", lambda peer, number: peer.get_round(number), missing_rounds):
            self.monitor.observe_round_view(host, view)

    def _fetch_all(
        self, checker: str, request: Callable[..., Awaitable[ResultT]], keys: Iterable[object]
    ) -> list[tuple[Host, ResultT]]:
        """Return (host, result) of request(peer, key) for each key, run concurrently on random hosts."""

        async def fetch_with_retries(host: Host, key: object) -> ResultT:
            deadline = self.now + CATCH_UP_TIMEOUT_SECONDS
            while True:
                try:
                    return await request(host.peer, key)
                except (NotFoundError, UnavailableError) as error:
                    if self.now > deadline:
                        self.scheduler.report_violation(checker, f"{host} cannot fetch {key}: {error!r}")
                await asyncio.sleep(self.settings.heartbeat_interval)

        requests = [(self._audit_rng.choice(self.hosts), key) for key in keys]
        tasks = [(host, host.loop.create_task(fetch_with_retries(host, key))) for host, key in requests]
        self.run_until(lambda: all(task.done() for _, task in tasks), MAX_COMMIT_GAP_SECONDS, "the audit")
        return [(host, task.result()) for host, task in tasks]
