"""Records what each peer reports and uses, which hubs are planned, and when the slowest uplinks are busy."""

import itertools
import threading
import time
from collections.abc import Sequence
from contextlib import suppress

from hubfleet.audit.checks import MIN_COPY_COUNT, RoundClaim
from hubfleet.errors import NotFoundError, UnavailableError
from testbed.history import Sample
from testbed.network.provider import Site
from testbed.run_state import RunState
from testbed.watchers import (
    SAMPLE_SECONDS,
    RoundReport,
    iterate_busy_seconds,
    iterate_planned_hubs,
    iterate_reports,
    select_slow_sites,
)

MAX_PEERS_FOR_RECORD_CLAIMS = 100
"""In a larger fleet, fetching every record from every peer would distort the measurement."""


class Monitor:
    """Records what the checker needs."""

    def __init__(self, state: RunState) -> None:
        self._state = state
        self._lock = threading.Lock()
        self._site_rounds = dict.fromkeys(state.fleet.site_by_peer.values(), -1)

    def start(self) -> None:
        for name in self._state.fleet.names:
            self._state.start_thread(self._watch_peer, name)

    def _watch_peer(self, name: str) -> None:
        state = self._state
        address = state.fleet.clients[name].address
        for status in iterate_reports(
            address, state.recording_stopped, lambda: name in state.condition.stopped
        ):
            self._record_status(name, status)

    def _record_status(self, name: str, status: RoundReport) -> None:
        state, history, now = self._state, self._state.history, time.monotonic()
        history.samples[name].append(Sample(now, status.round))
        if status.round is None or status.model_hash is None:
            return
        site = state.fleet.site_by_peer[name]
        with self._lock:
            new_rounds = range(state.latest_round + 1, status.round + 1)
            history.first_report_times.update(dict.fromkeys(new_rounds, now))
            state.latest_round = max(state.latest_round, status.round)
            is_new_in_site = status.round > self._site_rounds[site]
            self._site_rounds[site] = max(self._site_rounds[site], status.round)
        history.claims.append(RoundClaim(name, status.round, status.model_hash))
        if new_rounds and status.round > 0:
            self._count_copies(status.round, status.model_hash)
            state.log(f"round {status.round}")
        if is_new_in_site and (byte_count := state.fleet.network.read_byte_count(site)):
            history.byte_counts[site][status.round] = byte_count
        if len(state.fleet.names) <= MAX_PEERS_FOR_RECORD_CLAIMS:
            with suppress(UnavailableError, NotFoundError):  # The peer may have restarted meanwhile.
                view = state.fleet.clients[name].get_round(status.round)
                history.claims.append(RoundClaim(name, view.round, view.model_hash, view.record_hash))

    def _count_copies(self, round_number: int, model_hash: str) -> None:
        stores = self._state.fleet.stores.values()
        holders = (store for store in stores if store.has_model(round_number, model_hash))
        copy_count = len(list(itertools.islice(holders, MIN_COPY_COUNT)))
        damaged_count = len(self._state.condition.damaged)  # The harness may have destroyed their copies.
        self._state.history.missing_copy_counts[round_number] = max(
            0, MIN_COPY_COUNT - damaged_count - copy_count
        )


class MeasuringMonitor(Monitor):
    """Also records what the measurements need."""

    def __init__(self, state: RunState, sites: Sequence[Site]) -> None:
        super().__init__(state)
        self._sites = sites

    def start(self) -> None:
        super().start()
        self._state.start_thread(self._watch_hubs)
        self._state.start_thread(self._watch_uplinks)

    def _watch_hubs(self) -> None:
        state = self._state
        clients = [state.fleet.create_client(name, SAMPLE_SECONDS) for name in state.fleet.names]
        for round_number, hub in iterate_planned_hubs(clients, state.load_stopped):
            state.history.planned_hubs.setdefault(round_number, set()).add(hub)

    def _watch_uplinks(self) -> None:
        state, sites = self._state, select_slow_sites(self._sites)
        for seconds in iterate_busy_seconds(state.fleet.network, sites, state.load_stopped):
            state.history.upload_intervals.append((time.monotonic() - seconds, time.monotonic()))

    def _record_status(self, name: str, status: RoundReport) -> None:
        history = self._state.history
        super()._record_status(name, status)
        if status.round is None:
            return
        if usage := self._state.fleet.read_usages(name).get(name):
            history.usages.setdefault(name, {}).setdefault(status.round, usage)
        if status.coordinator:
            history.coordinator_reports.setdefault(status.round + 1, []).append(status.coordinator)
        if status.round not in history.first_copy_times:
            self._record_first_copy(status.round, status.model_hash)

    def _record_first_copy(self, round_number: int, model_hash: str) -> None:
        times = (
            store.get_write_time(round_number, model_hash) for store in self._state.fleet.stores.values()
        )
        if unix_time := min(filter(None, times), default=None):
            self._state.history.first_copy_times[round_number] = unix_time - time.time() + time.monotonic()
