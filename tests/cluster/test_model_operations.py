"""An ML engineer's day with a running fleet: real processes, a training loop on each box, and one site off."""

import math
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass

import numpy as np

from hubfleet.api.admin_client import AdminClient
from hubfleet.audit.live import run_audit
from hubfleet.errors import InvalidUpdateError, UnavailableError
from hubfleet.model.files import decode_file, encode_weights
from tests.cluster.test_controls import commit, read_served_round, wait_for_served_round
from tests.cluster.workload import Tensors, wait_until

TARGET_VALUE = 3.0
DEFAULT_RATE = 0.1


@dataclass(frozen=True)
class SentUpdate:
    base_round: int
    sample_count: int
    rate: float
    delta: Tensors


class Trainers:
    """Each box moves every weight towards TARGET_VALUE, by the rate of its config. A bad site moves them away."""

    def __init__(self, fleet):
        self.fleet, self.bad_site, self.updates, self.refusals = fleet, None, {}, []
        self.is_stopped = threading.Event()

    @contextmanager
    def run(self):
        with ThreadPoolExecutor(len(self.fleet.names)) as executor:
            futures = [executor.submit(self._train, name) for name in self.fleet.names]
            try:
                yield self
            finally:
                self.is_stopped.set()
            for future in futures:
                future.result()

    def _train(self, name):
        client, min_round = self.fleet.create_client(name), 0
        while not self.is_stopped.is_set():
            with suppress(TimeoutError):
                model = client.wait_for_model(min_round, timeout=1)
                rate, min_round = model.config.get("rate", DEFAULT_RATE), model.round + 1
                factor = -6 * rate if self.fleet.site_by_peer[name] == self.bad_site else rate
                delta = {key: factor * (TARGET_VALUE - values) for key, values in model.weights.items()}
                self._submit(client, SentUpdate(model.round, 100 + self.fleet.names.index(name), rate, delta))

    def _submit(self, client, update):
        """Retry through an outage, so that no update with an unknown outcome remains."""
        while True:
            try:
                update_id = client.submit_update(
                    update.delta, base_round=update.base_round, sample_count=update.sample_count, timeout=1
                )
            except UnavailableError:
                if self.is_stopped.is_set() and not self._is_running(client):
                    return
            except InvalidUpdateError as error:
                self.refusals.append(str(error))
                return
            else:
                self.updates[update_id] = update
                return

    def _is_running(self, client):
        return any(self.fleet.clients[name].address == client.address for name in self.fleet.list_running())


def read_weights(client, round_number):
    return decode_file(client.get_model_file(round_number))


def measure_error(client, round_number):
    return float(np.abs(read_weights(client, round_number)["dense.weight"] - TARGET_VALUE).mean())


def check_history(client, updates, models_by_round, last_round):
    """Check every model against the formula or models_by_round, and return the round of each included update."""
    included_rounds, weights, first_base_round = {}, read_weights(client, 0), 0
    changed_rounds, model_hash = [], client.get_round(0).model_hash
    for number in range(1, last_round + 1):
        view, expected = client.get_round(number), {key: item.astype(float) for key, item in weights.items()}
        assert (view.is_replaced, view.rejected) == (number in models_by_round, [])
        if view.is_replaced:
            expected, first_base_round = decode_file(models_by_round[number]), number
        for item in view.updates:
            update = updates[item.update_id]
            assert included_rounds.setdefault(item.update_id, number) == number
            assert (item.base_round, item.sample_count) == (update.base_round, update.sample_count)
            assert update.base_round >= first_base_round
            staleness = sum(changed_round > update.base_round for changed_round in changed_rounds)
            weight = item.clip_factor * update.sample_count / math.sqrt(1 + staleness)
            for key, values in update.delta.items():
                expected[key] += weight * values / sum(other.sample_count for other in view.updates)
        if view.updates or view.model_hash != model_hash:
            changed_rounds.append(number)
        weights, model_hash = read_weights(client, number), view.model_hash
        assert weights.keys() == expected.keys()
        for key, values in expected.items():
            np.testing.assert_allclose(weights[key], values, rtol=1e-6, atol=1e-6, err_msg=str(view))
    return included_rounds


def test_pin_rollback_release_new_class_config_and_pause_under_load(create_workload, tmp_path):
    workload = create_workload(peer_count=9, site_count=4, round_period=0.3)
    fleet = workload.fleet
    client, names_by_site = fleet.clients[fleet.names[0]], {}
    for name in fleet.names:
        names_by_site.setdefault(fleet.site_by_peer[name], []).append(name)
    _, bad_site, trial_site, off_site = names_by_site
    running = [name for name in fleet.names if name not in names_by_site[off_site]]

    def run_rounds(count, names=running):
        return workload.wait_for_round(workload.wait_for_round(0, *names) + count, *names)

    with Trainers(fleet).run() as trainers:
        run_rounds(2, fleet.names)
        fleet.kill(*names_by_site[off_site])
        good_round = run_rounds(2)
        commit(fleet, "model", "pin", good_round)
        wait_for_served_round(fleet, good_round, running)

        good_error, trainers.bad_site = measure_error(client, good_round), bad_site
        wait_until(lambda: measure_error(client, run_rounds(1)) > 1.5 * good_error, "the model is damaged")
        assert {read_served_round(fleet, name) for name in running} == {good_round}
        trainers.bad_site = None
        rollback_round = commit(fleet, "model", "set", "--round", good_round)
        models_by_round = {rollback_round: client.get_model_file(good_round)}

        released_round = run_rounds(3)
        assert measure_error(client, released_round) < good_error
        commit(fleet, "model", "pin", released_round, "--site", trial_site)
        wait_for_served_round(fleet, released_round, names_by_site[trial_site])
        assert read_served_round(fleet, fleet.names[0]) == good_round
        commit(fleet, "model", "pin", released_round)
        wait_for_served_round(fleet, released_round, running)

        weights = read_weights(client, released_round)
        model = encode_weights({key: np.concatenate([item, 0 * item[:1]]) for key, item in weights.items()})
        (tmp_path / "new.safetensors").write_bytes(model)
        class_round = commit(fleet, "model", "set", "--file", tmp_path / "new.safetensors")
        models_by_round[class_round] = model
        config_round = commit(fleet, "config", "set", "rate=0.05")
        run_rounds(2)

        pause_round = commit(fleet, "pause")
        paused_round = workload.wait_for_round(pause_round + 2, *running)
        assert client.get_round(paused_round).model_hash == client.get_round(pause_round).model_hash
        resume_round = commit(fleet, "resume")

        fleet.start(*names_by_site[off_site])
        workload.wait_until_voting(*fleet.names)
        wait_for_served_round(fleet, released_round, fleet.names)
        wait_until(
            lambda: len({item.peer for item in client.get_round(run_rounds(1)).updates}) == len(fleet.names),
            "a round includes every box",
        )

    def find_final_states():
        states = {update_id: client.get_update_status(update_id) for update_id in trainers.updates}
        return all(item.state != "deferred" for item in states.values()) and states

    states = wait_until(find_final_states, "every update is settled")
    last_round = run_rounds(0, fleet.names)
    included_rounds = check_history(client, trainers.updates, models_by_round, last_round)
    for update_id, update in trainers.updates.items():
        state = states[update_id]
        assert update.rate == (0.05 if update.base_round >= config_round else DEFAULT_RATE)
        assert state.round == included_rounds.get(update_id)
        assert state.round or (state.reason == "model_replaced" and update.base_round < class_round)
    assert not any(pause_round < number <= resume_round for number in included_rounds.values())
    assert all(f"round {class_round} has replaced the model" in text for text in trainers.refusals)
    assert read_weights(client, last_round)["dense.bias"][-1] > 0  # The new class has been trained.
    clients = {name: AdminClient.from_peer_directory(fleet.get_peer_directory(name)) for name in fleet.names}
    report = run_audit(clients)
    assert (report.violations, report.skipped_peers) == ([], {}), report
