"""Records what each peer reports, with one long poll of its status per round."""

import http.client
import itertools
import threading
import time
from contextlib import suppress

import msgspec

from hubfleet.audit.checks import MIN_COPY_COUNT, RoundClaim
from hubfleet.errors import NotFoundError, UnavailableError
from testbed.history import Sample
from testbed.run_state import RunState

LONG_POLL_SECONDS = 10
RETRY_SECONDS = 0.1
MAX_PEERS_FOR_RECORD_CLAIMS = 100
"""In a larger fleet, fetching every record from every peer would distort the measurement."""


class _Status(msgspec.Struct):
    round: int | None
    model_hash: str | None


class Monitor:
    def __init__(self, state: RunState) -> None:
        self._state = state
        self._lock = threading.Lock()
        self._site_rounds = dict.fromkeys(state.fleet.site_by_peer.values(), -1)

    def start(self) -> None:
        for name in self._state.fleet.names:
            self._state.start_thread(self._watch_peer, name)

    def _watch_peer(self, name: str) -> None:
        # Client.wait_for_round would hide a restart, and with it a lower round that is reported afterwards.
        state = self._state
        connection = http.client.HTTPConnection(state.fleet.clients[name].address, timeout=120)
        previous = unavailable = _Status(None, None)
        while not state.recording_stopped.is_set():
            min_round = 0 if previous.round is None else previous.round + 1
            try:
                if name in state.condition.stopped:
                    raise ConnectionRefusedError
                connection.request("GET", f"/v1/status?min_round={min_round}&wait={LONG_POLL_SECONDS}")
                status = msgspec.json.decode(connection.getresponse().read(), type=_Status)
            except (OSError, http.client.HTTPException):
                connection.close()
                status = unavailable
            if status != previous and not state.recording_stopped.is_set():
                self._record_status(name, status)
            previous = status
            if status is unavailable:
                time.sleep(RETRY_SECONDS)
        connection.close()

    def _record_status(self, name: str, status: _Status) -> None:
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
