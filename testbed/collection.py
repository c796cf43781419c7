"""The end of a run: waits for the healed fleet to settle, then reads the ledger, models and update states."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from hubfleet.audit.checks import Violation
from hubfleet.audit.live import MAX_CONCURRENT_REQUESTS, fetch_claims, fetch_model, fetch_rounds
from hubfleet.errors import HubfleetError
from hubfleet.views import RoundView
from testbed.history import Submission
from testbed.load import Load
from testbed.run_state import RunState

ACKNOWLEDGED_COPY_COUNT = 2
MAX_TRANSFERRED_MODEL_BYTES = 2**20
"""A larger model is read through a peer that has it on disk, which spares the shaped links."""


def _select_reader(state: RunState, round_number: int, index: int) -> str:
    """Return the index-th of the peers that know round_number to be committed."""
    names = [name for name in state.fleet.names if state.get_round(name) >= round_number]
    return (names or state.fleet.names)[index % len(names or state.fleet.names)]


def read_ledger(state: RunState) -> None:
    """Add the missing records to the history, each through another peer."""

    def read_round(number: int) -> None:
        client = state.fleet.clients[_select_reader(state, number, number)]
        state.history.rounds.update({view.round: view for view in fetch_rounds(client, [number])[0]})

    with ThreadPoolExecutor(MAX_CONCURRENT_REQUESTS) as pool:
        list(pool.map(read_round, set(range(state.latest_round + 1)).difference(state.history.rounds)))


def wait_until_settled(state: RunState, load: Load, timeout: float) -> None:
    """Wait until every update that can be included is, and every peer holds that round and votes."""
    history, deadline = state.history, time.monotonic() + timeout

    def is_pending(submission: Submission) -> bool:
        is_lost = len(history.destroyed_copies.get(submission.update_id, ())) >= ACKNOWLEDGED_COPY_COUNT
        return submission.update_id is not None and not is_lost

    while time.monotonic() < deadline:
        read_ledger(state)
        load.update_submissions(state)
        included = {update.update_id for view in history.rounds.values() for update in view.updates}
        if not any(s.update_id not in included and is_pending(s) for s in history.submissions):
            break
        time.sleep(0.5)
    final_round = state.latest_round
    while (
        lagging := {n for n in state.fleet.names if state.get_round(n) < final_round}
        | state.condition.damaged
    ):
        if time.monotonic() > deadline:
            message = (
                f"{sorted(lagging)[:10]} did not hold round {final_round} and vote, {timeout} s after healing"
            )
            history.violations.append(Violation("P4", "rejoin", message))
            break
        time.sleep(0.1)


def read_final_states(state: RunState) -> None:
    """Ask about each update and each peer's latest record. The ledger must be read again afterwards."""

    def read_state(index: int, submission: Submission) -> None:
        if submission.update_id is not None:
            client = state.fleet.clients[_select_reader(state, final_round, index)]
            with suppress(HubfleetError):  # The checker reports the missing state.
                submission.final_state = client.get_update_status(submission.update_id)

    final_round, submissions = min(map(state.get_round, state.fleet.names)), list(state.history.submissions)
    with ThreadPoolExecutor(MAX_CONCURRENT_REQUESTS) as pool:
        list(pool.map(read_state, range(len(submissions)), submissions))
    state.history.claims += fetch_claims(state.fleet.clients)[0]


def save_models(state: RunState, model_directory: Path) -> None:
    """Write the model of each round in the history to model_directory/ROUND, and check its holders."""
    fleet = state.fleet

    def save_model(view: RoundView) -> None:
        name = _select_reader(state, view.round, view.round + 1)
        if fleet.model_size > MAX_TRANSFERRED_MODEL_BYTES:
            current = (name for name in fleet.names if state.get_round(name) >= view.round)
            name = next((name for name in current if fleet.stores[name].has_candidate(view.round)), name)
        model, violations = fetch_model(fleet.clients[name], view)
        state.history.violations.extend(violations)
        if model is not None:
            (model_directory / str(view.round)).write_bytes(model)

    model_directory.mkdir()
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(save_model, state.history.rounds.values()))
