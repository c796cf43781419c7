"""The end of a run on one machine: reads the state of its updates, and its part of the ledger and models."""

import time
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import msgspec

from hubfleet.audit.checks import Violation
from hubfleet.audit.live import fetch_claims, fetch_model, fetch_rounds
from hubfleet.errors import HubfleetError, UnavailableError
from hubfleet.provisioning.peer_directory import PeerDirectory
from testbed.client import CompatibleClient
from testbed.load import check_seeded_weights
from testbed.machines.probes import probe_model
from testbed.machines.record import COLLECTION_FILE_NAME, Acknowledged, Collection, EventReader
from testbed.scenario import Scenario
from testbed.workload import TRAINER_SPEC

RETRY_SECONDS = 0.5
READER_COUNT = 16


class Collector:
    """The peers of every machine must be running, and all faults healed.

    The rounds are read through readers, which should be the peers of share with the fastest downlink.
    """

    def __init__(
        self, scenario: Scenario, share: Mapping[str, Path], readers: Sequence[str], last_round: int
    ) -> None:
        self._scenario, self._readers = scenario, readers
        self._clients = {name: CompatibleClient.from_peer_directory(path) for name, path in share.items()}
        model_size = len(PeerDirectory(next(iter(share.values()))).read_initial_model())
        self._collection = Collection(last_round, model_size)

    def collect(self, record_directory: Path, host_index: int, host_count: int) -> Collection:
        """Each machine reads every host_count-th round, and the later rounds that include its updates."""
        collection, last_round = self._collection, self._collection.last_round
        reader = EventReader(record_directory)
        events = reader.read_new_events()
        self._wait_for_last_round()
        self._wait_until_voting(last_round)
        collection.time = time.time()
        update_ids: dict[int, set[str]] = {}
        for event in events + reader.read_new_events():
            if isinstance(event, Acknowledged) and event.base_round < last_round:
                update_ids.setdefault(event.base_round, set()).add(event.update_id)
                collection.final_states[event.update_id] = None
        with ThreadPoolExecutor(READER_COUNT) as pool:
            list(pool.map(self._read_final_states, update_ids, update_ids.values()))
            final_round = max((s.round or 0 for s in collection.final_states.values() if s), default=0)
            if final_round > last_round:
                self._wait_until_voting(final_round)
            numbers = [
                *range(host_index, last_round + 1, host_count),
                *range(last_round + 1, final_round + 1),
            ]
            list(pool.map(self._read_round, numbers))
        collection.claims = fetch_claims(self._clients)[0]
        (record_directory / COLLECTION_FILE_NAME).write_bytes(msgspec.json.encode(collection))
        return collection

    def _select_client(self, round_number: int) -> CompatibleClient:
        """One peer answers for a round, so that it fetches that record from the archive only once."""
        return self._clients[self._readers[round_number % len(self._readers)]]

    def _wait_for_last_round(self) -> None:
        round_number, timeout = -1, self._scenario.deadlines.commit_gap
        while round_number < self._collection.last_round:
            try:
                round_number = self._select_client(0).wait_for_round(round_number + 1, timeout).round
            except TimeoutError as error:
                message = f"the fleet stalled before round {self._collection.last_round}: {error}"
                raise UnavailableError(message) from None

    def _wait_until_voting(self, round_number: int) -> None:
        def is_voting(name: str) -> bool:
            with suppress(UnavailableError):
                status = self._clients[name].get_status()
                return status.is_voter and status.round is not None and status.round >= round_number
            return False

        timeout = self._scenario.deadlines.settle
        lagging, deadline = list(self._clients), time.monotonic() + timeout
        while lagging := [name for name in lagging if not is_voting(name)]:
            if time.monotonic() > deadline:
                message = f"{lagging[:10]} did not hold round {round_number} and vote within {timeout} s"
                self._collection.violations.append(Violation("P4", "rejoin", message))
                return
            time.sleep(RETRY_SECONDS)

    def _read_final_states(self, base_round: int, update_ids: set[str]) -> None:
        """The checker reports a state that is missing, or still deferred after deadlines.settle."""
        states, deadline = self._collection.final_states, time.monotonic() + self._scenario.deadlines.settle
        while True:
            for update_id in update_ids:
                with suppress(HubfleetError):
                    states[update_id] = self._select_client(base_round).get_update_status(update_id)
            update_ids = {i for i in update_ids if states[i] is None or states[i].state == "deferred"}
            if not update_ids or time.monotonic() > deadline:
                return
            time.sleep(RETRY_SECONDS)

    def _read_round(self, round_number: int) -> None:
        collection, client = self._collection, self._select_client(round_number)
        views, violations = fetch_rounds(client, range(max(0, round_number - 1), round_number + 1))
        collection.rounds.extend(view for view in views if view.round == round_number)
        models = {}
        for view in views:
            model, model_violations = fetch_model(client, view)
            violations += model_violations
            if model is not None:
                models[view.round] = model
        if self._scenario.load.trainer != TRAINER_SPEC:
            collection.model_probes.update({number: probe_model(model) for number, model in models.items()})
        elif len(models) == 2:
            violations += check_seeded_weights(views, models.__getitem__, self._scenario, [])
        collection.violations.extend(violations)
